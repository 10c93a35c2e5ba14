//! The items that a leader keeps still for queries that writes have overtaken again and again.
//!
//! No commit on such an item enters the log, and it is neither swept nor released. Any number of
//! queries may hold one item. Writers can't starve, since a query asks for a hold only while they
//! get through. A backup holds all items, for its cut. No answer depends on any of this.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{SeededMap, Time, probe};
use huddle_wire::snapshot::{HOLD_SPAN_MAX, Hold};
use huddle_wire::{ConnectionId, KeyHash};

/// No further items are held. Derived: four of the largest queries.
const ITEMS_MAX: usize = 1 << 18;
/// How often holds are looked at. Guessed: half of the time for which a share may be in their way.
const REVIEW_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct ReadHolds {
    /// Each query's items, with whether it holds them strictly, and the end of its hold.
    queries: BTreeMap<(ConnectionId, u64), (SeededMap<KeyHash, bool>, Time)>,
    /// How many queries hold each item, and how many of those strictly.
    counts: SeededMap<KeyHash, (u32, u32)>,
    items: usize,
    all_until: Option<Time>,
    review_at: Time,
}

impl ReadHolds {
    pub fn is_empty(&self) -> bool {
        self.queries.is_empty() && self.all_until.is_none()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.all_until.is_some() || !self.is_empty() && self.counts.contains_key(&KeyHash::of(key))
    }

    pub fn has_strictly(&self, key: &[u8]) -> bool {
        self.all_until.is_some()
            || !self.is_empty() && self.counts.get(&KeyHash::of(key)).is_some_and(|it| it.1 > 0)
    }

    /// Holds every item strictly, until the first [`Self::review`] from `until` on.
    pub fn hold_all(&mut self, now: Time, until: Time) {
        self.all_until = Some(until);
        self.review_at = self.review_at.min(until).min(now + REVIEW_INTERVAL);
    }

    /// Begins, extends or ends a query's hold. It ends at the next [`Self::review`].
    pub fn set(
        &mut self,
        now: Time,
        connection: ConnectionId,
        Hold { query, span, is_strict }: Hold,
        items: impl Iterator<Item = KeyHash>,
    ) {
        if span.is_zero() {
            self.queries.entry((connection, query)).and_modify(|(_, until)| *until = now);
            self.review_at = now;
            return;
        }
        for item in items.take(ITEMS_MAX - self.items) {
            probe::hit("cell: an item was held for a query");
            let (held, until) = self.queries.entry((connection, query)).or_default();
            *until = now + span.min(HOLD_SPAN_MAX);
            let (was, (all, strict)) =
                (held.insert(item, is_strict), self.counts.entry(item).or_default());
            *all += u32::from(was.is_none());
            *strict = *strict + u32::from(is_strict) - u32::from(was == Some(true));
            self.items += usize::from(was.is_none());
        }
    }

    /// Ends the holds that have run out. None if it isn't time to look, or else whether any has.
    pub fn review(&mut self, now: Time) -> Option<bool> {
        if now < self.poll_timeout() {
            return None;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let items_before = self.items;
        for (_, (held, _)) in self.queries.extract_if(.., |_, (_, until)| *until <= now) {
            self.items -= held.len();
            for (item, is_strict) in held {
                let (all, strict) = self.counts.get_mut(&item).expect("it was counted");
                (*all, *strict) = (*all - 1, *strict - u32::from(is_strict));
                if *all == 0 {
                    self.counts.remove(&item);
                }
            }
        }
        Some(self.all_until.take_if(|until| *until <= now).is_some() || self.items < items_before)
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.review_at }
    }
}
