//! The move feed: it tells routers which items have arrived in this cell, and what `signs` its servers have announced.
//!
//! Its positions are log indexes, so a router can resume it at any replica. Routers use it only for
//! hints, so no answer depends on it. It therefore keeps only the latest arrivals, in memory, and a
//! router that falls behind is told of the gap.
//!
//! News goes to the subscribers in a *pass*, a few at a time, so that they don't hold up the leader's
//! reads. When they are many, they turn to *relays* (`node/src/relay`), and are sent nothing from here.
//!
//! News may be seconds old when a router resumes. It leaves out the items that have left again, since
//! it would otherwise undo what the router has heard from their next cell.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::{SeededMap, Time};
use huddle_wire::control::Notice;
use huddle_wire::feed::News;
use huddle_wire::signs::Sign;
use huddle_wire::{ConnectionId, KeyHash};

use crate::Cell;
use crate::locate::signs::{self, HeardSigns};
use crate::log::context::Context;

/// Arrivals wait at most this long, to share a message. Guessed.
const BATCH_INTERVAL: Duration = Duration::from_millis(40);
/// Derived: signs then cause at most 800 notices a second, which is about 1% of a core.
const SUBSCRIBERS_PER_SIGN_INTERVAL: usize = 4;
/// A pass sends to this many subscribers, and then pauses. Derived: at 15 µs a message the leader
/// is held up for half a millisecond, and up to 128 routers get news every [`BATCH_INTERVAL`].
const SUBSCRIBERS_AT_ONCE: usize = 32;
const PAUSE_IN_A_PASS: Duration = Duration::from_millis(10);
/// Without arrivals, an empty notice is sent this often as a heartbeat. Guessed.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// How many arrivals are kept. Guessed.
const TAIL_ITEMS_MAX: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct Feed {
    subscribers: BTreeMap<ConnectionId, Told>,
    /// Former subscribers that now use a relay. They are only counted.
    relayed: BTreeSet<ConnectionId>,
    tail: Tail,
    pub signs: HeardSigns,
    /// These three are as of the start of the latest pass.
    sent_signs: u64,
    sent_map_version: u64,
    sent_at: Time,
    /// Where and when an unfinished pass goes on.
    rest_of_pass: Option<(ConnectionId, Time)>,
    has_news: bool,
}

/// How much of one replica's feed somebody has been told.
#[derive(Clone, Copy, Debug)]
pub struct Told {
    /// A log index.
    through: u64,
    signs: Option<u64>,
    skips_arrivals: bool,
}

impl Told {
    /// Nothing yet. It begins after the log index `after`, or else now.
    pub fn nothing(after: Option<u64>) -> Self {
        Self { through: after.unwrap_or(u64::MAX), signs: None, skips_arrivals: false }
    }
}

/// The latest arrivals.
#[derive(Debug, Default)]
struct Tail {
    /// Every arrival after the entry `starts_after`, with its index; none for an item that has left.
    arrivals: VecDeque<(u64, Option<KeyHash>)>,
    starts_after: u64,
    /// How many have been dropped from the front.
    dropped: usize,
    /// Where each item that is still here is listed, counting the dropped ones.
    positions: SeededMap<KeyHash, usize>,
}

impl Feed {
    pub fn new(applied: u64) -> Self {
        Self { tail: Tail { starts_after: applied, ..Tail::default() }, ..Self::default() }
    }

    /// The table has jumped to `applied`, and what arrived meanwhile is unknown.
    pub fn restart(&mut self, applied: u64) {
        let Self { subscribers, relayed, signs, .. } = std::mem::take(self);
        *self = Self { subscribers, relayed, signs, ..Self::new(applied) };
    }

    pub fn subscribe(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        after: Option<u64>,
    ) {
        self.relayed.remove(&connection);
        self.notify(context, connection, Told::nothing(after));
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId) {
        self.subscribers.remove(&connection);
        self.relayed.remove(&connection);
    }

    pub fn leave_to_relay(&mut self, connection: ConnectionId) {
        self.subscribers.remove(&connection);
        self.relayed.insert(connection);
    }

    pub fn skip_arrivals(&mut self, connection: ConnectionId) {
        self.subscribers.entry(connection).and_modify(|told| told.skips_arrivals = true);
    }

    pub fn subscriber_count(&self) -> u32 {
        (self.subscribers.len() + self.relayed.len()) as u32
    }

    pub fn record(&mut self, index: u64, arrived: KeyHash) {
        self.has_news = true;
        self.tail.push(index, arrived);
    }

    /// The item has left this cell.
    pub fn forget(&mut self, item: KeyHash) {
        self.tail.forget(item);
    }

    pub fn advance(&mut self, now: Time, context: &mut Context) {
        self.has_news |= self.sent_map_version != context.map.version;
        if now < self.poll_timeout() {
            return;
        }
        let waiting = match self.rest_of_pass.take() {
            Some((next, _)) => self.subscribers.range(next..),
            None => {
                (self.sent_at, self.sent_map_version) = (now, context.map.version);
                (self.has_news, self.sent_signs) = (false, self.signs.count());
                self.subscribers.range(..)
            }
        };
        let waiting = waiting.map(|(&connection, &told)| (connection, told));
        let mut waiting: Vec<_> = waiting.take(SUBSCRIBERS_AT_ONCE + 1).collect();
        if waiting.len() > SUBSCRIBERS_AT_ONCE {
            self.rest_of_pass = waiting.pop().map(|(next, _)| (next, now + PAUSE_IN_A_PASS));
        }
        for (connection, told) in waiting {
            self.notify(context, connection, told);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if let Some((_, at)) = self.rest_of_pass {
            return at;
        }
        // Many sets soon end, so a few subscribers hear of them sooner.
        if self.sent_signs != self.signs.count() && !self.subscribers.is_empty() {
            let turns = self.subscribers.len().div_ceil(SUBSCRIBERS_PER_SIGN_INTERVAL) as u32;
            return self.sent_at + (signs::BATCH_INTERVAL * turns).min(BATCH_INTERVAL);
        }
        match (self.has_news, self.subscribers.is_empty()) {
            (true, _) => self.sent_at + BATCH_INTERVAL,
            (false, false) => self.sent_at + IDLE_INTERVAL,
            (false, true) => Time::NEVER,
        }
    }

    fn notify(&mut self, context: &mut Context, connection: ConnectionId, told: Told) {
        let (cell, through) = (context.state.id, context.replica.applied());
        let after = told.through.max(self.tail.starts_after).min(through);
        let arrived = if told.skips_arrivals { Vec::new() } else { self.tail.since(after) };
        let (map_version, signs) = (context.map.version, self.signs.since(told.signs));
        context
            .notify(connection, Notice::Feed { cell, map_version, after, through, arrived, signs });
        self.subscribers
            .insert(connection, Told { through, signs: Some(self.signs.count()), ..told });
    }
}

impl Cell {
    /// What is new since `told`, as far as that is still known. It then counts as told.
    pub fn tell_news(&self, told: &mut Told) -> News {
        let (cell, through) = (self.context.state.id, self.context.replica.applied());
        let before = std::mem::replace(
            told,
            Told { through, signs: Some(self.feed.signs.count()), ..*told },
        );
        let (arrived, signs) =
            (self.feed.tail.since(before.through), self.feed.signs.since(before.signs));
        News { cell, through, arrived, signs }
    }

    /// Whether there is any.
    pub fn has_news(&self, told: Told) -> bool {
        self.feed.tail.arrivals.back().is_some_and(|&(index, _)| told.through < index)
            || told.signs != Some(self.feed.signs.count())
    }

    /// Tells routers of this server's signs. One that stands already costs nothing.
    pub fn announce(&mut self, signs: impl IntoIterator<Item = Sign>) {
        signs.into_iter().for_each(|sign| self.signs.announce(sign));
    }
}

impl Tail {
    fn push(&mut self, index: u64, item: KeyHash) {
        self.forget(item);
        self.positions.insert(item, self.dropped + self.arrivals.len());
        self.arrivals.push_back((index, Some(item)));
        if self.arrivals.len() > TAIL_ITEMS_MAX {
            let (index, oldest) = self.arrivals.pop_front().expect("the tail is long");
            (self.starts_after, self.dropped) = (index, self.dropped + 1);
            oldest.and_then(|oldest| self.positions.remove(&oldest));
        }
    }

    fn forget(&mut self, item: KeyHash) {
        if let Some(position) = self.positions.remove(&item) {
            self.arrivals[position - self.dropped].1 = None;
        }
    }

    fn since(&self, after: u64) -> Vec<KeyHash> {
        let first = self.arrivals.partition_point(|&(index, _)| index <= after);
        self.arrivals.range(first..).filter_map(|&(_, item)| item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_leaves_out_an_item_that_has_left_until_it_comes_back() {
        let mut tail = Tail::default();
        (1..=20_000).for_each(|index| tail.push(index, KeyHash(index)));
        tail.forget(KeyHash(19_999));
        assert_eq!(tail.since(19_997), [19_998, 20_000].map(KeyHash));
        tail.push(20_001, KeyHash(19_999));
        assert_eq!(tail.since(19_997), [19_998, 20_000, 19_999].map(KeyHash));
        assert!(tail.positions.len() <= TAIL_ITEMS_MAX);
    }
}
