//! Servers witness each other's starts with `--trust-own-disk`.
//!
//! The option may be left in a command, and the folder then be restored from before it was given.
//! Such a folder numbers its start like the one that it has forgotten. A witness that has that one
//! says so, and the server does without the option.
//!
//! It leaves out witnesses that are all down, since the override must work without any.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::peer::PeerMessage;
use huddle_wire::recovery::OverrideStart;

use super::Node;
use crate::Storage;

/// How long the option waits for witnesses. Guessed: a server that is up answers in milliseconds.
const WAIT: Duration = Duration::from_secs(1);
/// How often it asks meanwhile. Guessed.
const ASK_INTERVAL: Duration = Duration::from_millis(200);
/// How often it then tells those that haven't answered. Guessed.
const TELL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct OverrideStarts {
    /// The latest of this server, and of each of the map. They are saved.
    known: BTreeMap<ServerId, OverrideStart>,
    /// The servers of the map that have answered this process.
    answered: BTreeSet<ServerId>,
    next_round: Time,
    waits_until: Time,
    /// Whether this process has the option, and no witness has objected.
    is_trusted: bool,
    /// Whether one has.
    pub is_refused: bool,
}

impl OverrideStarts {
    pub fn load(storage: &dyn Storage) -> Self {
        Self { known: storage.load_override_starts(), ..Self::default() }
    }

    /// Notes that this process has the option.
    pub fn begin(&mut self, now: Time, me: ServerId, name: u64, storage: &mut dyn Storage) {
        let count = self.known.get(&me).map_or(1, |last| last.count.saturating_add(1));
        (self.is_trusted, self.waits_until) = (true, now + WAIT);
        self.save(me, OverrideStart { count, name }, storage);
    }

    /// Whether its replicas must hear nothing yet. A peer that was offered the override would use it.
    pub fn awaits_witnesses(&self, now: Time) -> bool {
        now < self.waits_until
    }

    fn save(&mut self, server: ServerId, start: OverrideStart, storage: &mut dyn Storage) {
        self.known.insert(server, start);
        storage.sync_override_starts(&self.known);
    }
}

impl Node {
    /// It needs no timer, since heartbeats and hellos wake the server.
    pub(super) fn tell_override_start(&mut self, now: Time) {
        let (me, starts) = (self.id(), &self.override_starts);
        let Some(&own) = starts.known.get(&me).filter(|_| now >= starts.next_round) else { return };
        let Some(map) = self.map() else {
            return;
        };
        let others = map.servers.iter().map(|it| it.id).filter(|&it| it != me);
        let untold = Vec::from_iter(others.filter(|it| !starts.answered.contains(it)));
        let starts = &mut self.override_starts;
        if untold.is_empty() {
            starts.waits_until = Time::ZERO;
        }
        starts.next_round =
            now + if starts.awaits_witnesses(now) { ASK_INTERVAL } else { TELL_INTERVAL };
        untold.into_iter().for_each(|to| self.send(to, PeerMessage::TellOverrideStart(own)));
    }

    pub(super) fn witness_override_start(&mut self, from: ServerId, start: OverrideStart) {
        let is_listed = self.map().is_some_and(|map| map.server(from).is_some());
        let starts = &mut self.override_starts;
        if is_listed && starts.known.get(&from).is_none_or(|last| last.count < start.count) {
            starts.save(from, start, &mut *self.replicas.storage);
        }
        self.remind_of_override_start(from);
    }

    /// A folder that was emptied or restored so learns its count, before the option is next given.
    pub(super) fn remind_of_override_start(&mut self, server: ServerId) {
        if let Some(&start) = self.override_starts.known.get(&server) {
            self.send(server, PeerMessage::KnownOverrideStart(start));
        }
    }

    pub(super) fn handle_known_override_start(&mut self, from: ServerId, start: OverrideStart) {
        let (me, is_listed) = (self.id(), self.map().is_some_and(|map| map.server(from).is_some()));
        let starts = &mut self.override_starts;
        let own = starts.known.get(&me).copied();
        if own.is_some_and(|own| own.count > start.count) {
            return;
        }
        starts.answered.extend(is_listed.then_some(from));
        if own.is_none_or(|own| own.count < start.count) {
            starts.save(me, start, &mut *self.replicas.storage);
        }
        if own != Some(start) && std::mem::take(&mut starts.is_trusted) {
            probe::hit("node: a witness knows that the override was given before");
            starts.is_refused = true;
            self.replicas.withdraw_override();
            self.roll_call.stand_in.end();
        }
    }
}
