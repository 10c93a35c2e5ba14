//! Relays: a few followers that merge every cell's feed into one stream.
//!
//! Leaders' own feeds take cells times routers messages. So when routers are many, each leaves those
//! for one relay, which it picks by itself (`router/src/background/relay.rs`). Messages then number
//! cells times relays, plus routers, and no leader sends them.
//!
//! Any server is a relay for as long as a router subscribes to it. Relays agree on nothing and store
//! nothing. News that they lose costs a router a redirect. This file is the relay's side, and
//! `supplier` is the cell's.
//!
//! Invariant: the messages that a server sends and takes for this each second are bounded, however
//! many cells and routers there are, but for one question to each cell every [`ASKING_INTERVAL`].

mod supplier;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::control::Notice;
use huddle_wire::feed::{FeedMessage, News};
use huddle_wire::{CellId, ConnectionId, Map, ServerId};

pub(crate) use supplier::Supplier;

/// News waits at most this long at each of its two steps, if there are few to tell. Derived: both
/// together then take as long as a leader's feed.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// With more subscribers, a relay waits this long for each. Derived: 800 notices a second, at 15 µs
/// each, are about 1% of a core.
const INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(1250);
/// At a server that is full, news comes and goes only this often. Derived: a tenth of the usual messages.
const FULL_INTERVAL: Duration = Duration::from_millis(200);
/// Without news, an empty notice is sent this often as a heartbeat. Guessed.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// How often each cell is asked to go on, and how long a replica has to answer. Guessed.
const ASKING_INTERVAL: Duration = Duration::from_secs(2);
/// Guessed: ten times a relay's share of 400 routers. Any more hear nothing, and try elsewhere.
const SUBSCRIBERS_MAX: usize = 256;
/// More news than this, in one batch, is dropped. Guessed: a notice is then at most 160 KB.
const BATCH_ITEMS_MAX: usize = 16_384;

/// This server as a relay.
#[derive(Debug, Default)]
pub(crate) struct Relay {
    /// Each with whether it wants only the signs.
    subscribers: BTreeMap<ConnectionId, bool>,
    sources: BTreeMap<CellId, Source>,
    batch: Vec<News>,
    batch_items: usize,
    sent_at: Time,
    ask_at: Time,
    full_until: Time,
}

/// Where one cell's news comes from.
#[derive(Debug)]
struct Source {
    /// Counts up, and so goes round the cell's seats.
    seat: usize,
    /// Whether that seat has answered the last question, and as a follower.
    is_fit: bool,
    heard_through: Option<u64>,
}

impl Relay {
    pub fn subscribe(&mut self, connection: ConnectionId) {
        if self.subscribers.len() < SUBSCRIBERS_MAX {
            self.subscribers.insert(connection, false);
        }
    }

    /// Says whether the connection is a subscriber's.
    pub fn skip_arrivals(&mut self, connection: ConnectionId) -> bool {
        self.subscribers.get_mut(&connection).map(|skips| *skips = true).is_some()
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId) {
        if self.subscribers.remove(&connection).is_some() && self.subscribers.is_empty() {
            *self = Self::default();
        }
    }

    /// Its server's cutoff holds reads back, so news gives way, until the next question.
    pub fn note_full(&mut self, now: Time) {
        if self.full_until <= now {
            self.ask_at = now;
            // They have had no time to answer the last question.
            self.sources.values_mut().for_each(|it| it.is_fit = true);
        }
        self.full_until = now + ASKING_INTERVAL;
    }

    /// Takes a [`FeedMessage::Tell`].
    pub fn handle_news(&mut self, from: ServerId, mut news: News, leads: bool, map: &Map) {
        let Some(source) = self.sources.get_mut(&news.cell) else { return };
        // A replica that is no longer asked goes on sending for a while.
        if source.server(news.cell, map) == Some(from) {
            source.is_fit = !leads;
        } else {
            news.signs.clear();
        }
        if source.heard_through >= Some(news.through) {
            news.arrived.clear();
        }
        source.heard_through = source.heard_through.max(Some(news.through));
        let signs: usize = news.signs.iter().map(|it| it.signs.len() + 1).sum();
        let items = news.arrived.len() + signs;
        if items > 0 && self.batch_items + items <= BATCH_ITEMS_MAX {
            self.batch_items += items;
            self.batch.push(news);
        }
    }

    /// The questions that are due.
    pub fn ask(&mut self, now: Time, me: ServerId, map: &Map) -> Vec<(ServerId, FeedMessage)> {
        if self.subscribers.is_empty() || now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASKING_INTERVAL;
        let question = |(cell, _)| {
            let first = || Source { seat: me.0 as usize % 3, is_fit: true, heard_through: None };
            let source = self.sources.entry(cell).or_insert_with(first);
            if !std::mem::take(&mut source.is_fit) {
                probe::hit("node: a relay turned to another replica");
                source.seat += 1;
            }
            Some((
                source.server(cell, map)?,
                FeedMessage::Ask {
                    cell,
                    after: source.heard_through,
                    is_full: now < self.full_until,
                },
            ))
        };
        map.live_cells().filter_map(question).collect()
    }

    /// The notices that are due.
    pub fn notify(&mut self, now: Time) -> Vec<(ConnectionId, Notice)> {
        if now < self.notify_at() {
            return Vec::new();
        }
        (self.sent_at, self.batch_items) = (now, 0);
        let batch: Arc<[News]> = std::mem::take(&mut self.batch).into();
        let only_signs =
            |news: &News| News { arrived: Vec::new(), signs: news.signs.clone(), ..*news };
        let signs: Arc<[News]> = batch.iter().map(only_signs).collect();
        let notice = |skips| Notice::Relayed(Arc::clone(if skips { &signs } else { &batch }));
        self.subscribers.iter().map(|(&to, &skips)| (to, notice(skips))).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.subscribers.is_empty()).then(|| self.ask_at.min(self.notify_at()))
    }

    fn notify_at(&self) -> Time {
        match self.subscribers.len() as u32 {
            0 => Time::NEVER,
            _ if self.batch.is_empty() => self.sent_at + IDLE_INTERVAL,
            count => {
                let least =
                    if self.sent_at < self.full_until { FULL_INTERVAL } else { BATCH_INTERVAL };
                self.sent_at + least.max(INTERVAL_PER_SUBSCRIBER * count)
            }
        }
    }
}

impl Source {
    fn server(&self, cell: CellId, map: &Map) -> Option<ServerId> {
        let servers = map.cell(cell)?.seats.servers;
        Some(servers[self.seat % servers.len()])
    }
}
