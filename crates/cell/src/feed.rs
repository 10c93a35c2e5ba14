//! The move feed: it tells routers which items have arrived in this cell.
//!
//! Its positions are log indexes, so a router can resume it at any replica. Routers use it only for
//! hints, so no answer depends on it. It therefore keeps only the latest arrivals, in memory, and a
//! router that falls behind is told of the gap.
//!
//! News reaches a router in two ways, and neither takes more packets as routers are added:
//!
//! - A router that is reading asks for it in the packet of a read, at whichever replica that goes to.
//! - Subscribers are sent it in a *pass*, a few at a time and at a fixed rate. The more there are,
//!   the less often each hears.
//!
//! So news may be seconds old. It leaves out the items that have left again, since it would
//! otherwise undo what the router has heard from their next cell.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use huddle_wire::control::Notice;
use huddle_wire::data::News;
use huddle_wire::{CellId, ConnectionId, KeyHash, Time, probe};
use rustc_hash::FxHashMap;

use crate::context::Context;

/// Notices are sent at most this often. Guessed.
const BATCH_INTERVAL: Duration = Duration::from_millis(40);
/// They then go to this many subscribers. Derived: 200 notices a second, at 15 µs each, are under
/// half a percent of a core, and 2,000 routers each get one before they suspect the leader.
const SUBSCRIBERS_AT_ONCE: usize = 8;
/// Without arrivals, an empty notice is sent this often as a heartbeat. Guessed.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// How many arrivals are kept. Guessed.
const TAIL_ITEMS_MAX: usize = 16_384;
/// A router that lacks more arrivals than this gets none with its read, and waits for its notice.
/// Guessed: they would delay the read by a third of a millisecond.
const ITEMS_WITH_A_READ_MAX: usize = 2048;

#[derive(Debug, Default)]
pub(crate) struct Feed {
    /// Each with the log index through which it has been told.
    subscribers: BTreeMap<ConnectionId, u64>,
    pub tail: SharedTail,
    /// As of the start of the latest pass.
    sent_map_version: u64,
    sent_at: Time,
    /// Where an unfinished pass goes on.
    rest_of_pass: Option<ConnectionId>,
    has_news: bool,
}

/// The latest arrivals. Reading threads use them too.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedTail(Arc<Mutex<Tail>>);

#[derive(Debug, Default)]
struct Tail {
    /// Every arrival after the entry `starts_after`, with its index; none for an item that has left.
    arrivals: VecDeque<(u64, Option<KeyHash>)>,
    starts_after: u64,
    /// How many have been dropped from the front.
    dropped: usize,
    /// Where each item that is still here is listed, counting the dropped ones.
    positions: FxHashMap<KeyHash, usize>,
}

impl Feed {
    pub fn new(applied: u64) -> Self {
        let feed = Self::default();
        feed.tail.lock().starts_after = applied;
        feed
    }

    /// The table has jumped to `applied`, and what arrived meanwhile is unknown.
    pub fn restart(&mut self, applied: u64) {
        *self = Self { subscribers: std::mem::take(&mut self.subscribers), ..Self::new(applied) };
    }

    pub fn subscribe(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        after: Option<u64>,
    ) {
        self.notify(context, connection, after.unwrap_or(u64::MAX));
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId) {
        self.subscribers.remove(&connection);
    }

    pub fn record(&mut self, index: u64, arrived: KeyHash) {
        self.has_news = true;
        self.tail.lock().push(index, arrived);
    }

    /// The item has left this cell.
    pub fn forget(&mut self, item: KeyHash) {
        self.tail.lock().forget(item);
    }

    pub fn advance(&mut self, now: Time, context: &mut Context) {
        self.has_news |= self.sent_map_version != context.map.version;
        if now < self.poll_timeout() {
            return;
        }
        self.sent_at = now;
        let waiting = match self.rest_of_pass.take() {
            Some(next) => self.subscribers.range(next..),
            None => {
                (self.sent_map_version, self.has_news) = (context.map.version, false);
                self.subscribers.range(..)
            }
        };
        let mut waiting = waiting.map(|(&connection, &after)| (connection, after));
        let batch: Vec<_> = waiting.by_ref().take(SUBSCRIBERS_AT_ONCE).collect();
        self.rest_of_pass = waiting.next().map(|(next, _)| next);
        batch.into_iter().for_each(|(connection, after)| self.notify(context, connection, after));
    }

    pub fn poll_timeout(&self) -> Time {
        match (self.has_news || self.rest_of_pass.is_some(), self.subscribers.is_empty()) {
            (true, false) => self.sent_at + BATCH_INTERVAL,
            (false, false) => self.sent_at + IDLE_INTERVAL,
            (_, true) => Time::NEVER,
        }
    }

    fn notify(&mut self, context: &mut Context, connection: ConnectionId, after: u64) {
        let (cell, through) = (context.state.id, context.replica.applied());
        let tail = self.tail.lock();
        let after = after.max(tail.starts_after).min(through);
        let arrived = tail.between(after, through).flatten().collect();
        let map_version = context.map.version;
        context.notify(connection, Notice::Feed { cell, map_version, after, through, arrived });
        self.subscribers.insert(connection, through);
    }
}

impl SharedTail {
    /// What to send with a read, to a router that has heard of the arrivals up to `after`.
    pub fn news(&self, cell: CellId, after: u64, applied: u64) -> News {
        let tail = self.lock();
        let arrivals = tail.between(after, applied);
        if after < tail.starts_after || arrivals.len() > ITEMS_WITH_A_READ_MAX {
            probe::hit("cell: a router lacked too much news to get it with a read");
            return News { cell, through: after, arrived: Vec::new() };
        }
        News { cell, through: applied, arrived: arrivals.flatten().collect() }
    }

    fn lock(&self) -> MutexGuard<'_, Tail> {
        self.0.lock().expect("nothing panics under this lock")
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

    fn between(&self, after: u64, through: u64) -> impl ExactSizeIterator<Item = Option<KeyHash>> {
        let [first, end] = [after, through.max(after)]
            .map(|bound| self.arrivals.partition_point(|&(index, _)| index <= bound));
        self.arrivals.range(first..end).map(|&(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The item `n` arrived in the entry `n`.
    fn having_taken(count: u64) -> Feed {
        let mut feed = Feed::new(0);
        (1..=count).for_each(|index| feed.record(index, KeyHash(index)));
        feed
    }

    fn news(feed: &Feed, after: u64, applied: u64) -> (u64, Vec<u64>) {
        let News { through, arrived, .. } = feed.tail.news(CellId(0), after, applied);
        (through, arrived.into_iter().map(|hash| hash.0).collect())
    }

    #[test]
    fn news_leaves_out_an_item_that_has_left_until_it_comes_back() {
        let mut feed = having_taken(20_000);
        feed.forget(KeyHash(19_999));
        assert_eq!(news(&feed, 19_997, 20_000), (20_000, vec![19_998, 20_000]));
        feed.record(20_001, KeyHash(19_999));
        assert_eq!(news(&feed, 19_997, 20_001), (20_001, vec![19_998, 20_000, 19_999]));
        assert!(feed.tail.lock().positions.len() <= TAIL_ITEMS_MAX);
    }

    #[test]
    fn news_never_takes_a_router_past_an_arrival_that_it_wasnt_told_of() {
        let mut feed = having_taken(5000);
        assert_eq!(news(&feed, 10, 5000), (10, vec![]));
        assert_eq!(news(&feed, 10, 12), (12, vec![11, 12]));
        assert_eq!(news(&feed, 10, 8), (8, vec![]));
        feed.restart(6000);
        assert_eq!(news(&feed, 5000, 6000), (5000, vec![]));
    }
}
