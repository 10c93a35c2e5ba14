//! The move feed: it tells routers which items have arrived in this cell.
//!
//! Its positions are log indexes, so a router can resume it at any replica. Routers use it only for
//! hints, so no answer depends on it. It therefore keeps only the latest arrivals, in memory, and a
//! router that falls behind is told of the gap.
//!
//! News goes to the subscribers in a *pass*, a few at a time, so that hundreds of routers neither
//! hold up the leader's reads nor take much of its CPU. They get it less often instead.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_wire::control::Notice;
use huddle_wire::{ConnectionId, KeyHash, Time};

use crate::context::Context;

/// Arrivals wait at most this long, to share a message. Guessed.
const BATCH_INTERVAL: Duration = Duration::from_millis(40);
/// A pass sends to this many subscribers, and then pauses. Derived: at 15 µs a message the leader
/// is held up for half a millisecond, and up to 128 routers get news every [`BATCH_INTERVAL`].
const SUBSCRIBERS_AT_ONCE: usize = 32;
const PAUSE_IN_A_PASS: Duration = Duration::from_millis(10);
/// Without arrivals, an empty notice is sent this often as a heartbeat. Guessed.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// How many arrivals are kept for routers that resume. Guessed.
const TAIL_ITEMS_MAX: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct Feed {
    /// Each with the log index through which it has been told.
    subscribers: BTreeMap<ConnectionId, u64>,
    /// Every arrival after the entry `tail_after`, with its index.
    tail: VecDeque<(u64, KeyHash)>,
    tail_after: u64,
    /// These two are as of the start of the latest pass.
    sent_map_version: u64,
    sent_at: Time,
    /// Where and when an unfinished pass goes on.
    rest_of_pass: Option<(ConnectionId, Time)>,
    has_news: bool,
}

impl Feed {
    pub fn new(applied: u64) -> Self {
        Self { tail_after: applied, ..Self::default() }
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
        self.subscribers.insert(connection, context.replica.applied());
        let notice = self.notice(context, after.unwrap_or(u64::MAX));
        context.notify(connection, notice);
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId) {
        self.subscribers.remove(&connection);
    }

    pub fn record(&mut self, index: u64, arrived: KeyHash) {
        self.has_news = true;
        self.tail.push_back((index, arrived));
        if self.tail.len() > TAIL_ITEMS_MAX {
            (self.tail_after, _) = self.tail.pop_front().expect("the tail is long");
        }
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
                self.has_news = false;
                self.subscribers.range(..)
            }
        };
        let waiting = waiting.map(|(&connection, &after)| (connection, after));
        let mut waiting: Vec<_> = waiting.take(SUBSCRIBERS_AT_ONCE + 1).collect();
        if waiting.len() > SUBSCRIBERS_AT_ONCE {
            self.rest_of_pass = waiting.pop().map(|(next, _)| (next, now + PAUSE_IN_A_PASS));
        }
        for (connection, after) in waiting {
            let notice = self.notice(context, after);
            context.notify(connection, notice);
            self.subscribers.insert(connection, context.replica.applied());
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if let Some((_, at)) = self.rest_of_pass {
            return at;
        }
        match (self.has_news, self.subscribers.is_empty()) {
            (true, _) => self.sent_at + BATCH_INTERVAL,
            (false, false) => self.sent_at + IDLE_INTERVAL,
            (false, true) => Time::NEVER,
        }
    }

    fn notice(&self, context: &Context, after: u64) -> Notice {
        let through = context.replica.applied();
        let after = after.max(self.tail_after).min(through);
        let first = self.tail.partition_point(|&(index, _)| index <= after);
        let arrived = self.tail.range(first..).map(|&(_, hash)| hash).collect();
        Notice::Feed {
            cell: context.state.id,
            map_version: context.map.version,
            after,
            through,
            arrived,
        }
    }
}
