//! The latest time of day by which a replica is known to have had every confirmed write. After a
//! disaster it tells the operator what a surviving disk may lack.
//!
//! A leader with a lease has all that was applied when it asked for that. So has a follower that holds what its leader
//! had applied at the grant. So the replica notes the time of day, and believes that note once it has such a lease
//! that it asked for later. The time of day
//! at which a lease is held wouldn't do: a machine that was frozen wakes with its lease, at a later time.
//!
//! A confirmed write may also wait in the table for a later entry to settle it. A disk without that entry may
//! lose the write, so the note must also wait until all that was held by then is applied and settled.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, WallClock};

/// How far the saved time may fall behind while entries are written. Guessed: it costs a record of a
/// few hundred bytes in a write that is made anyway.
const SAVE_INTERVAL_MILLIS: i64 = 1000;

pub(crate) struct Completeness {
    /// None until the caller has said.
    pub wall_clock: Option<WallClock>,
    /// A reading of both clocks that no lease has confirmed yet.
    noted: Option<(Time, UnixMillis)>,
    lease_until: Time,
    /// A time that a lease has confirmed, and the log's last index then.
    confirmed: Option<(UnixMillis, u64)>,
    /// Whether the table has an unsettled write of an entry up to that one.
    is_unsettled: bool,
    latest: Option<UnixMillis>,
}

impl Completeness {
    pub fn new(saved: Option<UnixMillis>) -> Self {
        Self {
            wall_clock: None,
            noted: None,
            lease_until: Time::ZERO,
            confirmed: None,
            is_unsettled: false,
            latest: saved,
        }
    }

    pub fn latest(&self) -> Option<UnixMillis> {
        self.latest
    }

    pub fn note_lease(&mut self, until: Time) {
        self.lease_until = until;
    }

    pub fn note_unsettled(&mut self, has_any_through: impl FnOnce(u64) -> bool) {
        self.is_unsettled = self.confirmed.is_some_and(|(_, index)| has_any_through(index));
    }

    /// No lease is longer than `lease`. The log ends with the entry `last`.
    pub fn advance(&mut self, now: Time, lease: Duration, applied: u64, last: u64) {
        if let Some((time, _)) = self.confirmed.take_if(|it| it.1 <= applied && !self.is_unsettled)
        {
            self.latest = Some(time);
        }
        let is_confirmed =
            |at: Time| self.lease_until > at + lease || planted::is_on(Bug::CompleteWithoutLease);
        if let Some((_, time)) = self.noted.take_if(|(at, _)| is_confirmed(*at)) {
            self.confirmed.get_or_insert((time, last));
        }
        self.noted = self.noted.or(self.wall_clock.map(|clock| (now, clock.at(now))));
    }

    /// The time to save with new entries, in place of `saved`.
    pub fn to_save(&self, saved: Option<UnixMillis>) -> Option<UnixMillis> {
        let is_recent = (saved.zip(self.latest)).is_some_and(|(saved, latest)| {
            (0..SAVE_INTERVAL_MILLIS).contains(&(latest.0 - saved.0))
        });
        if is_recent { saved } else { self.latest }
    }
}
