//! An item that is changed outside its cell, by a script, and then swapped in if it hasn't changed.
//!
//! The steps are: read a [`Snapshot`]; run operations on its [`Scratch`]; and send the swap. If the cell
//! yields a newer snapshot, start again from that. If the outcome is unknown, stop: nothing is repeated.
//!
//! Invariants: the operations take effect at the instant of the swap, or of the read if they changed
//! nothing. They see one time of day, the snapshot's, which is the leader's. A time to live that they set
//! runs from the swap, so it is never cut short by their own delay. But if they have seen the time, or
//! the item's expiry, it runs from the snapshot: one that is read and written back would otherwise grow.
//! The exception is a short life for a key that had no expiry, which always runs from the swap.
//! Operations that have used the time are saved only if nothing has happened to the key since the snapshot.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::data::Edit;
use huddle_wire::guard::{Basis, Place, PlacedSwap, Snapshot, Swap};
use serde::{Deserialize, Serialize};

use crate::{Draft, Stored};

/// A life up to this long could be over before its swap. A lock would then never be held.
/// Guessed: several of a gateway's deadlines.
const SHORT_LIFE_MILLIS_MAX: i64 = 30_000;

/// How far some operations depend on the time of day. Each is more than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TimeUse {
    /// On the same bytes, they would do the same at any time.
    #[default]
    None,
    /// They have seen it, or been judged by it, only through an expiry.
    Expiry,
    /// They have read it.
    Clock,
}

/// A snapshot, with the changes so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scratch {
    stored: Option<Bytes>,
    wall_time: UnixMillis,
    is_changed: bool,
    is_expiry_relative: bool,
}

impl Scratch {
    /// Nothing is changed yet.
    pub fn of(snapshot: &Snapshot) -> Self {
        let Snapshot { stored, wall_time } = snapshot.clone();
        Self { stored, wall_time, is_changed: false, is_expiry_relative: false }
    }

    /// The item as it is stored, for a caller that accounts for memory. It must not change the bytes.
    pub fn stored_mut(&mut self) -> Option<&mut Bytes> {
        self.stored.as_mut()
    }

    /// What to run more operations on.
    pub fn draft(&self) -> Draft<'_> {
        let mut draft = Draft::new(self.stored.as_deref().map(Stored::parse), self.wall_time);
        draft.is_expiry_relative = self.is_expiry_relative;
        draft
    }

    /// What a draft has become. None if it is unchanged.
    pub fn changed_to(draft: &Draft<'_>) -> Option<Self> {
        let wall_time = draft.wall_time;
        let lives_long = draft.expires_at > Some(wall_time.plus(SHORT_LIFE_MILLIS_MAX));
        let has_shown_time = draft.has_shown_time || draft.has_shown_clock && lives_long;
        // Even a script that only reads can fix an expiry, which an earlier one has set.
        let is_changed = draft.is_changed || draft.is_expiry_relative && has_shown_time;
        let is_expiry_relative = draft.is_expiry_relative && !has_shown_time;
        is_changed.then(|| {
            let stored = draft.encode().map(Bytes::from);
            Self { stored, wall_time, is_changed, is_expiry_relative }
        })
    }

    /// The write that ends operations which began from this snapshot. None if they need none.
    pub fn into_edit(self, snapshot: &Snapshot, place: Place, time_use: TimeUse) -> Option<Edit> {
        let swap = self.into_swap(snapshot);
        let basis = match time_use {
            TimeUse::None => Basis::Bytes,
            _ => Basis::Time { place, existed: snapshot.stored.is_some() },
        };
        (swap.is_some() || time_use == TimeUse::Clock)
            .then(|| Edit::PlacedSwap(PlacedSwap { swap, basis }.into()))
    }

    /// The changes, given the snapshot that they began from. None if there are none.
    pub fn into_swap(self, snapshot: &Snapshot) -> Option<Swap> {
        let expires_at = self.stored.as_deref().and_then(|it| Stored::parse(it).expires_at);
        let lifetime_millis = expires_at
            .filter(|_| self.is_expiry_relative)
            .map(|time| time.0.saturating_sub(self.wall_time.0));
        let swap =
            Swap { expected: snapshot.stored.clone(), replacement: self.stored, lifetime_millis };
        self.is_changed.then_some(swap)
    }
}
