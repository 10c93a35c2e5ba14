//! The items that a leader keeps still for queries that writes have overtaken again and again.
//!
//! No younger commit on such an item enters the log, and it is neither swept nor gathered. Nor is it deleted for a
//! reader whose time of day is later than the query's, so the query with the earliest time waits for no other. Queries are ranked
//! among commits, by when they began. So each waits only for those that were under way by then, and neither
//! starves. A backup holds all items, for its cut. No answer depends on any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::{SeededMap, Time, UnixMillis, probe};
use huddle_wire::commit::Rank;
use huddle_wire::snapshot::{HOLD_SPAN_MAX, Hold};
use huddle_wire::{ConnectionId, KeyHash};

/// No further items are held. Derived: four of the largest queries.
const ITEMS_MAX: usize = 1 << 18;
/// How often holds are looked at. Guessed: half of the time for which a share may be in their way.
const REVIEW_INTERVAL: Duration = Duration::from_millis(5);

type QueryId = (ConnectionId, u64);

#[derive(Debug)]
struct Holding {
    /// Each with whether it is held strictly.
    items: SeededMap<KeyHash, bool>,
    rank: Rank,
    /// Its query's time of day.
    time: UnixMillis,
    until: Time,
}

#[derive(Debug, Default)]
pub(crate) struct ReadHolds {
    queries: BTreeMap<QueryId, Holding>,
    /// The same by item, by strictness, and by rank.
    by_item: BTreeSet<(KeyHash, bool, Rank, QueryId)>,
    all_until: Option<Time>,
    review_at: Time,
}

impl ReadHolds {
    pub fn is_empty(&self) -> bool {
        self.queries.is_empty() && self.all_until.is_none()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.has_before(key, &[false, true], Rank::of_query(u64::MAX))
    }

    /// Whether the commit of this rank must leave the key to a query.
    pub fn keeps_from(&self, key: &[u8], rank: Rank) -> bool {
        self.has_before(key, &[false, true], rank)
    }

    /// The same, counting only strict holds.
    pub fn keeps_strictly_from(&self, key: &[u8], rank: Rank) -> bool {
        self.has_before(key, &[true], rank)
    }

    /// Whether a query holds the key as of an earlier time of day.
    pub fn keeps_alive(&self, key: &[u8], time: UnixMillis) -> bool {
        let item = KeyHash::of(key);
        let holds = self.by_item.range((item, false, Rank::default(), (ConnectionId(0), 0))..);
        holds.take_while(|it| it.0 == item).any(|it| self.queries[&it.3].time < time)
    }

    fn has_before(&self, key: &[u8], strictnesses: &[bool], end: Rank) -> bool {
        self.all_until.is_some()
            || !self.is_empty() && {
                let (item, first) = (KeyHash::of(key), (ConnectionId(0), 0));
                let holds = |&it| {
                    self.by_item.range((item, it, Rank::default(), first)..(item, it, end, first))
                };
                strictnesses.iter().flat_map(holds).next().is_some()
            }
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
        (rank, time): (Rank, UnixMillis),
        items: impl Iterator<Item = KeyHash>,
    ) {
        let id = (connection, query);
        if span.is_zero() {
            self.queries.entry(id).and_modify(|it| it.until = now);
            self.review_at = now;
            return;
        }
        for item in items.take(ITEMS_MAX - self.by_item.len()) {
            probe::hit("cell: an item was held for a query");
            let new = || Holding { items: SeededMap::default(), rank, time, until: now };
            let holding = self.queries.entry(id).or_insert_with(new);
            (holding.time, holding.until) = (time, now + span.min(HOLD_SPAN_MAX));
            if let Some(was_strict) = holding.items.insert(item, is_strict) {
                self.by_item.remove(&(item, was_strict, holding.rank, id));
            }
            self.by_item.insert((item, is_strict, holding.rank, id));
        }
    }

    /// Ends every query's hold at once, but not a backup's.
    pub fn end_those_of_queries(&mut self) {
        self.queries.clear();
        self.by_item.clear();
    }

    /// Ends the holds that have run out. None if it isn't time to look, or else whether any has.
    pub fn review(&mut self, now: Time) -> Option<bool> {
        if now < self.poll_timeout() {
            return None;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let items_before = self.by_item.len();
        for (id, Holding { items, rank, .. }) in
            self.queries.extract_if(.., |_, it| it.until <= now)
        {
            for (item, is_strict) in items {
                self.by_item.remove(&(item, is_strict, rank, id));
            }
        }
        Some(
            self.all_until.take_if(|until| *until <= now).is_some()
                || self.by_item.len() < items_before,
        )
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.review_at }
    }
}
