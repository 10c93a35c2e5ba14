//! Items that no client has deleted: evicting them, and telling subscribers of those that were evicted or have expired.
//!
//! Invariant: an item is evicted only if the rules in the cell's own log allow that. They never go back to earlier ones.

use bytes::Bytes;
use huddle_base::probe;
use huddle_wire::Map;
use huddle_wire::channels::{Publication, TopicKind};
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::service::{Events, RemovalRules};
use serde::{Deserialize, Serialize};

use super::fill::Lack;
use super::layout::{self, Header, ItemKey, Section};
use super::{Applier, State};

/// More events than this between two turns are dropped. Derived: two for each key of the largest sweep.
const UNSENT_MAX: usize = 1 << 17;

/// A map's rules for eviction and events, as a cell logs them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoggedRules {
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
pub(crate) struct Removals {
    pub wanted: Events,
    /// The events that it has yet to send to the hub.
    pub unsent: Vec<Publication>,
    /// The log index at which an item was last evicted, which a restore asks for.
    pub last_eviction: u64,
    /// Of the writes that wait for room, the one that needs most.
    pub lack: Option<Lack>,
    /// Since this was last reset.
    pub evicted_bytes: u64,
}

impl Removals {
    pub(super) fn note_expired(&mut self, key: &[u8]) {
        if self.wanted.expired {
            self.note(key, "expired");
        }
    }

    fn note(&mut self, key: &[u8], kind: &'static str) {
        let (database, key) =
            (Database::of(key).number(), unqualified(&Bytes::copy_from_slice(key)));
        let by_key = ([format!("__keyspace@{database}__:").as_bytes(), &key].concat(), kind.into());
        let by_kind = (format!("__keyevent@{database}__:{kind}").into(), key);
        for (is_wanted, (channel, message)) in
            [(self.wanted.by_key, by_key), (self.wanted.by_kind, by_kind)]
        {
            if is_wanted && self.unsent.len() < UNSENT_MAX {
                self.unsent
                    .push(Publication { channel: (TopicKind::Channel, channel.into()), message });
            }
        }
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
                self.state.changes.note_joint(self.index, key.hash);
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
