//! Items that no client has deleted: evicting them, and telling subscribers of those that were evicted or have expired.
//!
//! Invariant: an item is evicted only if the rules in the cell's own log allow that. They never go back to earlier ones.

use bytes::Bytes;
use huddle_base::probe;
use huddle_wire::Map;
use huddle_wire::channels::{EVENT_PREFIXES, EventPlace, Publication, TopicKind};
use huddle_wire::coordination::Removed;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::service::{Events, RemovalRules};
use serde::{Deserialize, Serialize};

use super::lacks::Lack;
use super::layout::{self, Header, ItemKey, Section};
use super::{Applier, State};

/// More events than this between two turns are dropped. Derived: two for each key of the largest sweep.
const UNSENT_MAX: usize = 1 << 17;

/// A map's rules for eviction and events, as a cell logs them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoggedRules {
    /// Zero until the cell has logged any.
    map_version: u64,
    /// That map's `capacity_serial`.
    pub serial: u64,
    pub rules: RemovalRules,
}

impl LoggedRules {
    /// What is to be logged after these, if the map has news.
    pub fn successor(&self, map: &Map) -> Option<Self> {
        let (serial, rules) = (map.capacity_serial, map.service.removal_rules());
        let is_news =
            map.version > self.map_version && (serial, rules) != (self.serial, self.rules);
        is_news.then_some(Self { map_version: map.version, serial, rules })
    }

    /// Format 8 logged evictions, but no rules.
    fn allow_eviction(&self, key: &[u8], has_expiry: bool) -> bool {
        self.map_version == 0 || self.rules.may_evict(Database::of(key), has_expiry)
    }
}

/// What entries leave for the leader to act on. Nothing here is stored.
#[derive(Debug, Default)]
pub struct Removals {
    wanted: Events,
    /// That of the next event, and whether this replica is the one to announce it.
    next: (EventPlace, bool),
    /// No event has been made after this. None until an entry has been applied.
    pub last: Option<EventPlace>,
    /// The events that are yet to be sent to the hub, each with the place before it and its own.
    pub unsent: Vec<(EventPlace, EventPlace, Publication)>,
    /// The log index at which an item was last evicted, which a restore asks for.
    pub last_eviction: u64,
    /// Of the writes that wait for room, that of the one that needs most.
    pub lack: Option<Lack>,
    /// The last entry whose commit of one share was refused for lack of room, and the fill at which it would fit.
    pub refused: Option<(u64, u64)>,
    /// Since this was last reset.
    pub evicted_bytes: u64,
    /// Since the state was loaded.
    pub counts: Removed,
}

impl State {
    /// Every replica counts an entry's events, but only the one that proposed it `announces` them.
    pub fn begin_events(&mut self, index: u64, announces: bool) {
        let removals = &mut self.removals;
        (removals.wanted, removals.next) = (self.logged.rules.events, ((index, 0), announces));
        removals.last.get_or_insert((index - 1, u32::MAX));
    }
}

impl Removals {
    pub(super) fn note_expired(&mut self, key: &[u8]) {
        self.counts.expired += 1;
        if self.wanted.expired {
            self.note(key, "expired");
        }
    }

    fn note(&mut self, key: &[u8], kind: &'static str) {
        let (database, key) =
            (Database::of(key).number(), unqualified(&Bytes::copy_from_slice(key)));
        let [keyspace, keyevent] = EVENT_PREFIXES;
        let by_key = ([format!("{keyspace}{database}__:").as_bytes(), &key].concat(), kind.into());
        let by_kind = (format!("{keyevent}{database}__:{kind}").into(), key);
        for (is_wanted, (channel, message)) in
            [(self.wanted.by_key, by_key), (self.wanted.by_kind, by_kind)]
        {
            if is_wanted {
                self.add(Publication { channel: (TopicKind::Channel, channel.into()), message });
            }
        }
    }

    fn add(&mut self, event: Publication) {
        let (place, announces) = self.next;
        let after = self.last.replace(place).unwrap_or_default();
        self.next.0.1 += 1;
        // What is sent together must have no gap.
        if self.unsent.len() == UNSENT_MAX {
            self.unsent.clear();
        }
        self.unsent.extend(announces.then_some((after, place, event)));
    }
}

impl Applier<'_> {
    pub(super) fn set_rules(&mut self, logged: LoggedRules) {
        if logged.map_version > self.state.logged.map_version {
            self.state.logged = logged;
            layout::save(self.table, Section::Rules, (), &logged);
        }
    }

    /// One that has been written since it was chosen stays, since it may have lost its expiry.
    pub(super) fn evict(&mut self, items: &[(Bytes, u64)]) {
        for (name, version) in items {
            let key = ItemKey::new(name);
            let item = State::header(self.table, key).and_then(Header::owned);
            if item.is_some_and(|it| it.exists && it.version == *version)
                && item.is_some_and(|it| {
                    self.state.logged.allow_eviction(name, it.expires_at.is_some())
                })
                && !self.state.shares.locks().has(name)
            {
                probe::hit("cell: an item was evicted");
                self.state.removals.last_eviction = self.index;
                self.state.removals.counts.evicted += 1;
                self.store(key, item, None, None);
                self.state.removals.evicted_bytes +=
                    item.map_or(0, |it| Header::Owned(it).charge_bytes(name));
                if self.state.removals.wanted.evicted {
                    self.state.removals.note(name, "evicted");
                }
            }
        }
    }
}
