//! What is remembered of each item that was copied.

use huddle_base::UnixMillis;
use huddle_wire::dump::{Digest, Entry};

use crate::clock::{Clock, SKEW_MILLIS_MAX};

/// Enough of an item to notice that it has changed, on either side.
#[derive(Clone, Copy)]
pub struct Trace {
    pub digest: [u8; 4],
    /// Of a digest that leaves the expiry out.
    pub contents: [u8; 4],
    pub expiry: Expiry,
}

impl Trace {
    pub const NONE: Self = Self { digest: [0; 4], contents: [0; 4], expiry: Expiry(u32::MAX) };

    /// It also gives the whole digest.
    pub fn of(mut entry: Entry) -> (Self, Digest) {
        let (whole, start) = (entry.clone().into_digest(), |[a, b, c, d, ..]: Digest| [a, b, c, d]);
        let expiry = entry.item.expires_at.take();
        let contents = start(if expiry.is_some() { entry.into_digest() } else { whole });
        (Self { digest: start(whole), contents, expiry: Expiry::of(expiry) }, whole)
    }

    /// Whether both may be readings of one item. Before Redis 7, each gives a slightly different expiry.
    pub fn is_like(&self, other: &Self) -> bool {
        self.contents == other.contents && self.expiry.0.abs_diff(other.expiry.0) <= 2
    }
}

/// In seconds since 1970, rounded down. The highest stands for never.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry(u32);

impl Expiry {
    fn of(time: Option<UnixMillis>) -> Self {
        Self(time.and_then(|at| (at.0.max(0) / 1000).try_into().ok()).unwrap_or(u32::MAX))
    }

    /// By the cluster's time.
    pub fn has_passed(self, clock: Clock) -> bool {
        self < Self::of(Some(clock.earliest()))
    }

    /// On either side, and in any cell.
    pub fn may_have_passed(self, clock: Clock) -> bool {
        self <= Self::of(Some(clock.latest().plus(SKEW_MILLIS_MAX)))
    }
}
