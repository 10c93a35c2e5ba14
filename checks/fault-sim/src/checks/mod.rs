//! The checks, one for each promise. They see every server's state, as no client can.
//!
//! A cell's state is taken from whichever replica has applied the most. Promise 2, that reads are
//! linearizable, is checked from the clients' records instead.

mod domains;
mod drains;
mod durability;
pub(crate) mod entries;
mod fanout;
mod identity;
mod limits;
mod losses;
mod ownership;
mod quiescence;
mod settings;
pub(crate) mod survival;

use std::collections::BTreeSet;
use std::fmt;

use huddle_wire::Group;
use huddle_wire::copies::GrantorSays;
use huddle_wire::peer::PeerMessage;

use crate::scenario::Scenario;
use crate::seat_moves::SeatMoves;
use crate::world::{Micros, SECOND, World};
pub(crate) use ownership::MoveEvent;

/// What a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// 1: an entry is applied, and so acknowledged, only once two disks have it.
    Durable,
    /// 2: a read returns the latest saved value, and drops no key.
    Latest,
    /// Transactions are whole, queries are snapshots, and all have an order that agrees with time.
    Serializable,
    /// 3: each item has exactly one owner.
    OneOwner,
    /// 4: no server passes its capacity.
    Capacity,
    /// 4: no minute passes the move budget.
    Budget,
    /// 5: a query's fan-out is what an observer counts.
    Fanout,
    /// 6: replicas agree, and one that comes back has caught up before it takes part.
    ComingBack,
    /// 6: a cluster is founded once, and shares nothing with another.
    OneCluster,
    /// Until an upgrade is finalized, the earlier release can read all that is sent and stored.
    WayBack,
    /// Liveness: once faults stop, every move ends, nothing has leaked, and every key can be read.
    Rest,
    /// Liveness: beside one server that is dead for good, every group serves or may wait.
    Survival,
    /// Overload is survived: most of the capacity goes to answers, and they come back after it.
    Overload,
    /// No assertion in the code fails.
    Invariants,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

impl Violation {
    pub(crate) fn new(promise: Promise, detail: impl Into<String>) -> Self {
        Self { promise, detail: detail.into() }
    }

    pub(crate) fn at(self, now: Micros) -> Self {
        Self {
            detail: format!("{}, at {}.{:06} s", self.detail, now / SECOND, now % SECOND),
            ..self
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.detail)
    }
}

pub(crate) fn ensure(holds: bool, promise: Promise, detail: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(Violation::new(promise, detail())) }
}

pub(crate) struct Checks {
    pub durability: durability::Durability,
    pub fanout: fanout::Observer,
    pub identity: identity::Identity,
    /// The replicas that have caught up since their disk was last replaced.
    pub current_disks: BTreeSet<(usize, Group)>,
    pub seat_moves: SeatMoves,
    pub losses: losses::Losses,
    pub ownership: ownership::Ownership,
    pub settings: settings::Settings,
    limits: limits::Limits,
}

impl Checks {
    /// Takes note of a message that a server sends to another.
    pub fn note_sent(&mut self, now: Micros, message: &PeerMessage) {
        if matches!(message, PeerMessage::ToHolder(it) if matches!(it.body, GrantorSays::Push(..)))
        {
            self.limits.pushed_at.push_back(now);
        }
    }

    pub fn new(scenario: &Scenario) -> Self {
        Self {
            durability: durability::Durability::default(),
            fanout: fanout::Observer::default(),
            identity: identity::Identity::default(),
            current_disks: BTreeSet::new(),
            seat_moves: SeatMoves::default(),
            losses: losses::Losses::default(),
            ownership: ownership::Ownership::default(),
            settings: settings::Settings::default(),
            limits: limits::Limits::new(huddle_wire::Promised::at_founding(&scenario.settings, 0)),
        }
    }
}

impl World {
    /// Checks a server that has just worked. Says so if it was the first to apply a step of a move.
    pub fn check_server(&mut self, server: usize) -> Checked<Option<MoveEvent>> {
        if let Some(map) = &self.servers[server].folder.borrow().synced_map {
            self.checks.settings.note_synced(server, map);
        }
        if !self.follow_generation(server)? {
            return Ok(None);
        }
        self.watch_for_revival(server);
        if self.has_revival() {
            return Ok(None);
        }
        let is_foreign = self.is_foreign(server);
        let (host, checks) = (&self.servers[server], &mut self.checks);
        let Some(node) = &host.node else { return Ok(None) };
        if is_foreign {
            identity::check_foreign(node, server, &self.foreign_folders)?;
            return Ok(None);
        }
        checks.identity.check_server(node)?;
        node.map().into_iter().for_each(|map| checks.settings.note_committed(map));
        checks.settings.check_power_cut()?;
        if let Some(wide) = &mut self.wide {
            // A lease outlasts a freeze, and no read relies on it alone.
            let now = (!self.has_freezes).then(|| host.clock.read(self.now));
            wide.entries.check(server, node, now)?;
        }
        if let Some(map) = node.map() {
            checks.limits.note_map(self.now, map)?;
        }
        if node.coordinator().is_some_and(|coordinator| coordinator.replica().joined()) {
            checks.current_disks.insert((server, Group::Coordinator));
        }
        // If it gets a seat again, its disk is old or gone.
        if node.coordinator().is_some() {
            checks.seat_moves.sound_former_hosts.remove(&server);
        } else if checks.current_disks.remove(&(server, Group::Coordinator)) {
            checks.seat_moves.sound_former_hosts.insert(server);
        }
        let Some(cell) = node.cell() else {
            return Ok(None);
        };
        let status = cell.status(host.clock.read(self.now));
        let group = Group::Cell(status.id);
        checks.limits.note_bundles(&status)?;
        if cell.replica().joined() {
            checks.current_disks.insert((server, group));
        }
        checks.durability.check_return(
            server,
            group,
            cell.replica().joined(),
            cell.replica().last_index(),
        )?;
        if !checks.ownership.has_new_entries(server, &status) {
            return Ok(None);
        }
        checks.durability.check_applied(server, group, status.applied)?;
        let counted = cell.count_bytes();
        let fits = counted == status.bytes && counted <= status.capacity_bytes;
        ensure(fits, Promise::Capacity, || format!("server {server} holds {counted}: {status:?}"))?;
        ensure(
            self.commands.is_none() || cell.key_counts_are_correct(),
            Promise::Invariants,
            || {
                format!(
                    "server {server}'s counts of keys or index of expiries don't match its items"
                )
            },
        )?;
        self.tally.moves +=
            checks.limits.note_replica(self.now, &status, cell.may_hold_given_keys())?;
        let is_mending = checks.losses.is_mending();
        let event = checks.ownership.note(cell, &status, &self.clients.keys, is_mending)?;
        if self.wide.is_some() {
            checks.losses.note_keys(self.now, status.id, checks.ownership.keys_of(status.id));
        }
        Ok(event)
    }
}
