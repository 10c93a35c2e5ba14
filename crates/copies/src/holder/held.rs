//! The copies themselves: all that a query needs to be answered from them.
//!
//! They have a readers-writer lock of their own, so that a gateway's threads read them side by side.
//! Only [`Copies`](super::Copies) changes them, one item or one session at a time, and they are right
//! after each such step.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, UnixMillis};
use huddle_wire::KeyHash;
use huddle_wire::copies::Session;
use huddle_wire::snapshot::Origin;

/// One copy.
pub struct Copy {
    pub(super) key: Bytes,
    /// The number of the session that it was granted to.
    pub(super) session: u32,
    /// The item's value.
    pub value: Bytes,
    /// Its owner, and how new it is.
    pub origin: Origin,
    /// When it expires.
    pub expires_at: UnixMillis,
}

/// What a query needs of a holder's copies.
#[derive(Default)]
pub struct Held {
    pub(super) session: Session,
    /// Those of earlier sessions are kept only to be asked for by their versions.
    pub(super) copies: SeededMap<KeyHash, Copy>,
    pub(super) awaited: Awaited,
}

/// Until when a fill is awaited, by a part of the item's hash. A collision costs a look, or a visit.
pub(super) struct Awaited(Box<[AtomicU64; Self::SLOTS]>);

impl Awaited {
    /// Guessed: far more than the fills that are usually under way.
    const SLOTS: usize = 4096;

    fn slot(&self, hash: KeyHash) -> &AtomicU64 {
        &self.0[hash.0 as usize % Self::SLOTS]
    }

    pub fn set(&self, hash: KeyHash, until: Time) {
        self.slot(hash).store(until.micros, Relaxed);
    }
}

impl Default for Awaited {
    fn default() -> Self {
        Self(Box::new([const { AtomicU64::new(0) }; Self::SLOTS]))
    }
}

impl Held {
    /// Whether the item's value seems to be on its way. Only then need a query ask [`Copies`](super::Copies).
    #[inline]
    pub fn may_be_refilling(&self, now: Time, hash: KeyHash) -> bool {
        now.micros < self.awaited.slot(hash).load(Relaxed)
    }

    /// The item's copy. It is the latest value only if the [session](Self::session) has no fence.
    #[inline]
    pub fn get(&self, hash: KeyHash, key: &[u8]) -> Option<&Copy> {
        self.copies.get(&hash).filter(|copy| copy.key == key && self.is_current(copy))
    }

    /// The present session.
    pub fn session(&self) -> Session {
        self.session
    }

    #[inline]
    pub(super) fn is_current(&self, copy: &Copy) -> bool {
        copy.session == self.session.number || planted::is_on(Bug::UseCopyOfEndedSession)
    }
}
