//! Which cluster a server belongs to and which formats it uses, and so whose messages it accepts.
//!
//! A folder gets a cluster's id in one of two ways. `huddle init` gives a new id to the three hosts
//! of the coordinator (see `init`). Every other empty server is *invited* by a member.
//!
//! Invariants:
//! - The id is synced before anything else is stored or sent under it, and never changes.
//! - The folder's format version is raised before any message from a server with a higher one is
//!   handled, and before a map with a higher one is used.
//! - Only servers with the same id and generation exchange Raft messages, moves or maps.
//! - A coordinator starts from three empty disks only in an incarnation in which `init` asked for
//!   that, and never on a server that knows its cluster to be founded.
//! - A server that no other member has answered since it started invites nobody, and gives no
//!   router its map. So one folder from another cluster can't spread its id, nor an old one its map.
//!
//! It can't tell which of two *running* clusters an empty server was meant for, if both have the
//! same name and both know its address. It prefers the one that `--coordinators` names.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::founding::{Affiliation, ClusterId, FoundingStatus, Host, Sender, Stranger};
use huddle_wire::generation::Generation;
use huddle_wire::version::{FormatVersion, Supported, Versions};
use huddle_wire::{ServerEntry, ServerId};

use crate::{Config, Storage};

/// For this long after it starts, an empty server listens only to the hosts that `--coordinators`
/// names. Guessed: hosts that are up answer in milliseconds.
const HOSTS_ONLY_PERIOD: Duration = Duration::from_secs(1);
/// How long a call from a member keeps `init` from founding. Guessed: a member calls its hosts
/// every second, and one that has been stopped shouldn't hold `init` up for long.
const CALL_MEMORY: Duration = Duration::from_secs(5);
/// How many empty callers are remembered. Guessed: two hosts, and many spares that start beside them.
const EMPTY_CALLERS_KEPT: usize = 64;

/// Whether the sender of a message belongs to this server's cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    /// Both have the same id.
    SameCluster,
    /// They have different ids, or one can't read the other's formats.
    Foreign,
    /// They have the same id, and different generations.
    OtherGeneration,
    /// The sender has no id.
    SenderIsEmpty,
    /// The sender has this id, and this server has none.
    ReceiverIsEmpty(ClusterId),
}

pub(crate) struct Identity {
    me: ServerId,
    hosts: [Host; 3],
    founders: usize,
    started_at: Time,
    affiliation: Affiliation,
    generation: Generation,
    versions: Versions,
    started_with_disks: bool,
    /// Whether another server with the same id has answered this incarnation.
    was_answered: bool,
    /// Whether `init` has asked, in this incarnation, for the cluster to be founded.
    was_asked_to_found: bool,
    /// The servers heard before the founding, this one included. At most `founders` of them.
    servers_heard: BTreeSet<ServerId>,
    last_call: Option<(Time, ServerId, ClusterId)>,
    last_stranger: Option<(Time, Stranger)>,
    /// Who invited it, if that was in this incarnation.
    invited_by: Option<(ServerId, ClusterId)>,
    /// The last few servers that called with an empty folder, and when. The latest is last.
    empty_callers: VecDeque<(Time, ServerId)>,
}

impl Identity {
    pub fn new(config: &Config, storage: &mut dyn Storage, now: Time) -> Self {
        let Supported { oldest, newest } = Supported::by_this_build();
        // Only a folder of a release that this one can't run beside is raised.
        let least = if planted::is_on(Bug::RaiseFolderAtStart) { newest } else { oldest };
        if storage.format_version().is_some_and(|stored| stored < least) {
            storage.save_format_version(least);
        }
        Self {
            me: config.server.id,
            hosts: config.coordinators.clone(),
            founders: config.founders,
            started_at: now,
            affiliation: storage.affiliation(),
            versions: Versions {
                supported: Supported::by_this_build(),
                minimum: storage.format_version(),
            },
            generation: storage.generation(),
            started_with_disks: !storage.groups().is_empty(),
            was_answered: false,
            was_asked_to_found: false,
            servers_heard: BTreeSet::from([config.server.id]),
            last_call: None,
            last_stranger: None,
            invited_by: None,
            empty_callers: VecDeque::new(),
        }
    }

    pub fn affiliation(&self) -> Affiliation {
        self.affiliation
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn versions(&self) -> Versions {
        self.versions
    }

    /// Raises the folder's format version, unless it is as high already.
    pub fn raise_version(&mut self, version: FormatVersion, storage: &mut dyn Storage) {
        if Some(version) > self.versions.minimum && self.versions.supported.contains(version) {
            storage.save_format_version(version);
            self.versions.minimum = Some(version);
        }
    }

    pub fn is_member(&self) -> bool {
        matches!(self.affiliation, Affiliation::Member(_))
    }

    /// Whether it may pass its cluster's id on to empty servers and new routers.
    pub fn may_invite(&self) -> bool {
        self.is_member() && self.was_answered
    }

    pub fn note_empty_caller(&mut self, now: Time, server: ServerId) {
        self.empty_callers.retain(|&(_, caller)| caller != server);
        self.empty_callers.push_back((now, server));
        if self.empty_callers.len() > EMPTY_CALLERS_KEPT {
            self.empty_callers.pop_front();
        }
    }

    pub fn note_stranger(&mut self, now: Time, stranger: Stranger) {
        self.last_stranger = Some((now, stranger));
    }

    /// The servers that have called lately with an empty folder, and that this member may not invite.
    pub fn uninvited(&self, now: Time) -> impl Iterator<Item = ServerId> {
        let may_not = self.is_member() && !self.was_answered;
        let callers =
            self.empty_callers.iter().filter(move |it| may_not && now - it.0 < CALL_MEMORY);
        callers.map(|&(_, server)| server)
    }

    /// Whether the coordinator may start from three empty disks.
    pub fn may_found(&self) -> bool {
        self.was_asked_to_found && !self.is_member()
    }

    /// Notes that a message has come, and says how to treat it.
    pub fn classify_sender(
        &mut self,
        now: Time,
        sender: Sender,
        storage: &mut dyn Storage,
    ) -> Relation {
        // Handshakes check this too, but a connection may be older than this server's version.
        if !self.versions.suit(sender.versions) {
            probe::hit("node: ignored a server of another format version");
            return Relation::Foreign;
        }
        let is_host = self.is_host(sender.server);
        if !self.is_member() && self.servers_heard.len() < self.founders {
            self.servers_heard.insert(sender.server);
        }
        let Some(theirs) = sender.cluster_id else { return Relation::SenderIsEmpty };
        let ours = self.affiliation.cluster_id();
        if ours == Some(theirs) || (ours.is_some() && planted::is_on(Bug::IgnoreClusterId)) {
            sender.versions.minimum.into_iter().for_each(|it| self.raise_version(it, storage));
            if sender.generation != self.generation {
                return Relation::OtherGeneration;
            }
            // Only hosts have the id before the cluster is founded.
            if !is_host {
                self.note_founded(storage);
            }
            return Relation::SameCluster;
        }
        if !is_host {
            self.last_call = Some((now, sender.server, theirs));
        }
        if ours.is_none() {
            return Relation::ReceiverIsEmpty(theirs);
        }
        probe::hit("node: ignored a server of another cluster");
        Relation::Foreign
    }

    /// Notes that a member has answered a message of this incarnation. Any other message may be a
    /// late one, from a server that stopped before this one started.
    pub fn note_answer(&mut self, from: ServerId) {
        self.was_answered |= from != self.me;
    }

    /// Whether this empty server may join the cluster of `member` now.
    pub fn may_join(&self, now: Time, member: &ServerEntry) -> bool {
        let is_named =
            |host: &Host| host.id == member.id && host.peer_address == member.peer_address;
        self.hosts.iter().any(is_named) || now - self.started_at >= HOSTS_ONLY_PERIOD
    }

    /// Makes an empty server a member.
    pub fn join(
        &mut self,
        by: ServerId,
        cluster_id: ClusterId,
        generation: Generation,
        storage: &mut dyn Storage,
    ) {
        assert_eq!(self.affiliation, Affiliation::Empty, "a folder's id never changes");
        probe::hit("node: an empty server was invited");
        self.invited_by = Some((by, cluster_id));
        self.was_answered = true;
        if std::mem::replace(&mut self.generation, generation) != generation {
            storage.save_generation(generation);
        }
        self.save(Affiliation::Member(cluster_id), storage);
    }

    /// Takes `init`'s order. A host that has another id keeps it.
    pub fn begin_founding(&mut self, cluster_id: ClusterId, storage: &mut dyn Storage) {
        if self.affiliation == Affiliation::Empty && self.is_host(self.me) {
            self.save(Affiliation::Founding(cluster_id), storage);
        }
        self.was_asked_to_found |= self.affiliation == Affiliation::Founding(cluster_id);
    }

    /// Records that the cluster has been founded. It must precede any use of a map.
    pub fn note_founded(&mut self, storage: &mut dyn Storage) {
        if let Affiliation::Founding(cluster_id) = self.affiliation {
            self.save(Affiliation::Member(cluster_id), storage);
        }
    }

    pub fn status(&self, now: Time, incarnation: u64, map_version: u64) -> FoundingStatus {
        let recent_call = self.last_call.filter(|&(at, ..)| now - at < CALL_MEMORY);
        FoundingStatus {
            server: self.me,
            incarnation,
            uptime: now - self.started_at,
            affiliation: self.affiliation,
            is_established: self.may_invite() && map_version > 1,
            has_unclaimed_disks: self.started_with_disks && self.affiliation == Affiliation::Empty,
            hosts: self.hosts.clone(),
            founders_missing: self.founders.saturating_sub(self.servers_heard.len()) as u32,
            called_by: self.invited_by.or(recent_call.map(|(_, server, id)| (server, id))),
            sought_by: self
                .last_stranger
                .filter(|&(at, _)| self.affiliation == Affiliation::Empty && now - at < CALL_MEMORY)
                .map(|(_, stranger)| stranger),
        }
    }

    fn is_host(&self, server: ServerId) -> bool {
        self.hosts.iter().any(|host| host.id == server)
    }

    fn save(&mut self, affiliation: Affiliation, storage: &mut dyn Storage) {
        // From now on it stores things, in this format at least.
        self.raise_version(self.versions.supported.oldest, storage);
        storage.save_affiliation(affiliation);
        self.affiliation = affiliation;
    }
}
