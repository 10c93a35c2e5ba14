//! A server's part in `huddle recover`, and what it does when it meets another generation.
//!
//! Servers of two generations exchange only greetings, and a message that shows the later one's map.
//! A server that learns in this way that it is of an earlier generation does one of three things:
//!
//! - If it is locked, and the charter takes it in, it enters with its disk.
//! - If it may have the only copy of a write, it is *left behind*: it stops, and keeps its disks.
//! - Otherwise it sets its disks aside, and joins as an empty server would.
//!
//! Invariants:
//! - A lock is synced before it is answered, and nothing but another generation ends it.
//! - Nothing that was made in one generation is sent in the next: the node starts again in between.

use std::sync::Arc;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::control::Notice;
use huddle_wire::control::survey::{
    Attempt, Charter, Enrolment, NAMED_KEYS_MAX, RecoverRequest, RouterSurvey, Source, Survey,
};
use huddle_wire::founding::{Affiliation, ClusterId, Sender};
use huddle_wire::generation::Generation;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::seeding::Condition;
use huddle_wire::{ConnectionId, Group, Map, ServerId};

use super::Node;
use crate::Storage;
use crate::memory_folder::SharedFolder;
use crate::replicas::change_generation;

/// A server of an unrelated generation is named for this long after its last call. Guessed.
const RIVAL_MEMORY: Duration = Duration::from_secs(10);
/// The most runs of the tool that wait for a lock. Guessed: one that is dropped asks again.
const ASKERS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Generations {
    /// Those who are owed a survey, once a halted replica is at rest.
    askers: Vec<ConnectionId>,
    /// The last server of an unrelated generation that called, and when.
    rival: Option<(Time, ServerId)>,
    /// How many rounds of greetings it has sent while it was locked.
    searches: usize,
}

/// Ends whatever a crash has left undone of entering under a charter. Call it before the map is loaded.
pub(super) fn resume_entering(me: ServerId, storage: &mut dyn Storage) {
    let Enrolment::Entering(charter) = storage.load_enrolment() else { return };
    if charter.takes_in(me, storage.generation()) {
        let keeps = charter.map.cell_of(me).zip(charter.members[&me]);
        change_generation(storage, &charter.map, keeps);
    }
    if storage.generation() != charter.map.generation() {
        // The folder was put together from pieces of two generations.
        storage.sync_enrolment(&Enrolment::Joined);
    } else if storage.load_map().is_none() {
        storage.sync_map(&charter.map);
    }
}

impl Node {
    pub(super) fn handle_recover(
        &mut self,
        now: Time,
        asker: ConnectionId,
        request: RecoverRequest,
    ) {
        match request {
            RecoverRequest::Survey => {}
            RecoverRequest::Lock { incarnation, cluster_id, attempt } => {
                if incarnation == self.membership.incarnation() {
                    self.lock(now, cluster_id, attempt);
                }
            }
            RecoverRequest::Commit { charter, has_entered } => {
                if self.lock_held().is_some_and(|it| has_entered || it == charter.attempt) {
                    self.enter(now, charter);
                }
            }
        }
        if self.generations.askers.len() < ASKERS_MAX {
            self.generations.askers.push(asker);
        }
        self.answer_surveys(now);
    }

    pub(super) fn answer_surveys(&mut self, now: Time) {
        if !self.replicas.come_to_rest(now) || self.generations.askers.is_empty() {
            return;
        }
        let survey = Box::new(self.survey(now));
        for asker in std::mem::take(&mut self.generations.askers) {
            self.outputs.push_back(Output::Notice(asker, Notice::Survey(survey.clone())));
        }
    }

    fn survey(&mut self, now: Time) -> Survey {
        let (cluster_id, map) = match self.replicas.storage.recall() {
            Some((cluster_id, map)) => (Some(cluster_id), Some(Arc::new(map))),
            None => (self.affiliation().cluster_id(), self.map().cloned()),
        };
        let reports = self.coordinator().and_then(|it| it.overview(now)).map(|it| it.reports);
        let disks = self.replicas.survey(map.as_deref());
        // Opening a disk takes seconds, in which a server would answer no client.
        let has_sound_disk = (disks.iter().map(|it| it.log))
            .any(|it| it.condition == Condition::Sound && it.last.index > 0);
        let routers = RouterSurvey {
            rosters: self.replicas.survey_rosters(map.as_deref()),
            heard: self.callers.heard_lately(now),
            withdrawn: self.callers.withdrawn(),
        };
        let lost_keys = disks.iter().filter(|it| it.table.lost_items > 0).map(|it| {
            let keys = self.replicas.storage.lost_keys(it.cell).iter().take(NAMED_KEYS_MAX);
            (it.cell, keys.cloned().collect())
        });
        Survey {
            lost_keys: lost_keys.collect(),
            routers,
            server: self.membership.me().clone(),
            incarnation: self.membership.incarnation(),
            cluster_id,
            generation: map.as_ref().map_or(self.generation(), |it| it.generation()),
            own_limits: self.replicas.storage.unchecked_limits(),
            enrolment: self.replicas.enrolment.clone(),
            set_aside: (map.as_deref().filter(|_| !has_sound_disk))
                .and_then(|map| self.replicas.survey_set_aside(map)),
            disks,
            serves: self.status(now).cell.filter(|_| self.is_ready(now)).map(|it| it.id),
            heard: self.duplicates.heard_lately(now).collect(),
            newcomers: self.membership.newcomers(),
            item_counts: reports.map(|all| all.iter().map(|it| (it.cell, it.items)).collect()),
            map,
        }
    }

    fn lock_held(&self) -> Option<Attempt> {
        self.replicas.enrolment.locks().last().copied()
    }

    fn lock(&mut self, now: Time, cluster_id: ClusterId, attempt: Attempt) {
        let (me, storage) = (self.id(), &*self.replicas.storage);
        let recalled = storage.recall();
        let own = recalled.as_ref().map(|it| it.0).or(storage.affiliation().cluster_id());
        if own.is_some_and(|it| it != cluster_id) || self.lock_held() >= Some(attempt) {
            return;
        }
        probe::hit("node: it is locked");
        let (storage, identity) = (&mut *self.replicas.storage, &mut self.membership.identity);
        if identity.affiliation() == Affiliation::Empty {
            let generation = recalled.as_ref().map_or(Generation::FIRST, |it| it.1.generation());
            identity.join(me, cluster_id, generation, storage);
        }
        // Answers that are ready needn't be lost.
        self.collect_outputs();
        self.replicas.stop(now, self.replicas.enrolment.locked_by(attempt));
        self.outputs.extend(self.callers.recall());
        recalled.into_iter().for_each(|(_, map)| self.adopt(now, &Arc::new(map)));
    }

    fn enter(&mut self, now: Time, charter: Arc<Charter>) {
        let me = self.id();
        if !charter.takes_in(me, self.generation()) || !charter.is_sound() {
            return;
        }
        let keeps = charter.map.cell_of(me).zip(charter.members[&me]);
        self.replicas.halted.take_if(|(cell, _)| keeps != Some((*cell, Source::Current)));
        let minimum = charter.map.formats.minimum;
        self.membership.identity.raise_version(minimum, &mut *self.replicas.storage);
        self.replicas.storage.sync_enrolment(&Enrolment::Entering(charter));
        self.start_again(now);
    }

    /// Becomes a new incarnation, from what its folder holds now.
    fn start_again(&mut self, now: Time) {
        let storage =
            std::mem::replace(&mut self.replicas.storage, Box::new(SharedFolder::empty()));
        let (config, halted) = (self.replicas.next_config(), self.replicas.halted.take());
        let old = std::mem::replace(self, Self::with_replica(config, storage, halted, now));
        self.set_wall_clock(old.time_of_day.own());
        self.generations.askers = old.generations.askers;
        (self.stopping, self.rolling) = (old.stopping, old.rolling);
    }

    /// Takes a message from a server of another generation, or any message while it is stopped.
    pub(super) fn handle_outsider(&mut self, now: Time, sender: Sender, message: PeerMessage) {
        if let PeerMessage::Generation { map, charter } = message {
            return self.meet_generation(now, sender.server, map, charter);
        }
        let Some(server) = message.introduction().filter(|it| it.id == sender.server) else {
            return;
        };
        // Its id may have gone to another machine, which must get what is sent under that id.
        if self.duplicates.is_taken(now, sender) {
            return;
        }
        let latest = match &self.replicas.enrolment {
            Enrolment::LeftBehind(later) => Some(later),
            _ => self.map(),
        };
        let answer = match latest.filter(|it| it.generation().count >= sender.generation.count) {
            Some(map) if map.generation() == sender.generation => return,
            Some(map) => {
                let (map, charter) = (Arc::clone(map), self.replicas.enrolment.charter().cloned());
                if !map.ancestry.descends_from(sender.generation) {
                    self.generations.rival = Some((now, sender.server));
                }
                PeerMessage::Generation { map, charter }
            }
            None if sender.generation.count > self.generation().count => self.membership.greeting(),
            None => return,
        };
        self.membership.note_address(server);
        self.send(sender.server, answer);
    }

    pub(super) fn meet_generation(
        &mut self,
        now: Time,
        from: ServerId,
        map: Arc<Map>,
        charter: Option<Arc<Charter>>,
    ) {
        let (me, own) = (self.id(), self.generation());
        if !map.formats.minimum.is_readable() {
            return self.replicas.close_as_outdated(map.formats.minimum);
        }
        if !map.ancestry.descends_from(own) {
            let is_known = |held: &Arc<Map>| held.ancestry.descends_from(map.generation());
            if map.generation() != own && !self.map().is_some_and(is_known) {
                self.generations.rival = Some((now, from));
            }
            return;
        }
        match (self.lock_held(), charter) {
            (Some(attempt), Some(charter)) if attempt == charter.attempt => {
                return self.enter(now, charter);
            }
            // Its disk may be the one that a cell goes on from. Only the tool may end a later lock.
            (Some(_), charter) if charter.as_ref().is_none_or(|it| it.takes_in(me, own)) => return,
            _ => {}
        }
        let is_given_up = map.server(me).is_none() || map.ancestry.has_given_up(me, own);
        if is_given_up && self.replicas.has_cell_disks() {
            if !matches!(self.replicas.enrolment, Enrolment::LeftBehind(_)) {
                probe::hit("node: it was left behind");
                self.replicas.stop(now, Enrolment::LeftBehind(map));
            }
            return;
        }
        self.replicas.close();
        let storage = &mut *self.replicas.storage;
        self.membership.identity.raise_version(map.formats.minimum, storage);
        storage.sync_enrolment(&Enrolment::Joined);
        change_generation(storage, &map, None);
        storage.sync_map(&map);
        self.start_again(now);
    }

    /// A locked server looks for one that has the charter: among its former peers, and in turn among all.
    pub(super) fn search_for_charter(&mut self, now: Time) {
        let is_due = self.membership.take_heartbeat(now, now) && self.lock_held().is_some();
        let Some(map) = self.map().filter(|_| is_due).cloned() else { return };
        let (me, turn) = (self.id(), self.generations.searches);
        self.generations.searches += 1;
        let groups = map.cell_of(me).map(Group::Cell).into_iter().chain([Group::Coordinator]);
        let peers = groups.filter_map(|group| map.seats(group)).flat_map(|seats| seats.servers);
        let next = map.servers.get(turn % map.servers.len().max(1)).map(|it| it.id);
        for peer in peers.chain(next).filter(|&it| it != me) {
            self.send(peer, self.membership.greeting());
        }
    }

    /// A server that has lately called from a generation which is unrelated to this one.
    pub(super) fn rival(&self, now: Time) -> Option<ServerId> {
        self.generations.rival.filter(|&(at, _)| now - at < RIVAL_MEMORY).map(|(_, server)| server)
    }
}
