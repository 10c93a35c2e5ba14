//! With one server dead for good and all other faults over, every group serves again, or is in one
//! of the waits that `docs/promises.md` names.
//!
//! Whether a group may wait is judged from what happened to it: which servers restarted, and which
//! answers were delivered. A replica's own account of what it still needs is never enough.

mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_base::probe;
use huddle_node::Node;
use huddle_replica::Replica;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Exclusion, ExclusionStage, Incarnation, ReplicaMessage, ReplicaStatus};
use huddle_wire::{Group, Map, Seats, ServerId};

use super::{Checked, Promise, Violation};
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// Long enough for the last pause to end, a copy to be given up and made again, and an election.
const SERVES_WITHIN: Micros = 30 * SECOND;

/// What has happened to each group.
#[derive(Default)]
pub(crate) struct Survival {
    started_at: BTreeMap<usize, Micros>,
    /// Since when a server's present process has taken part in a group, or did until it was replaced.
    joined_at: BTreeMap<(usize, Group), Micros>,
    /// The groups in which a server's present process has ever taken part.
    has_joined: BTreeSet<(usize, Group)>,
    /// The latest generation of seats in which any of its processes has.
    joined_in: BTreeMap<(usize, Group), u64>,
    /// The latest answer to a hello, by asker, group and answerer: to whom, and what it said.
    answers: BTreeMap<(usize, Group, usize), (Incarnation, ReplicaStatus)>,
    /// The last life that each server has claimed.
    lives: BTreeMap<(usize, Group), u64>,
    seat_moves: BTreeMap<Group, SeatMove>,
    map: Option<Arc<Map>>,
}

struct SeatMove {
    former: usize,
    successor: usize,
    at: Micros,
}

impl World {
    pub fn note_start_for_survival(&mut self, server: usize) {
        if let Some(death) = &mut self.death {
            death.survival.started_at.insert(server, self.now);
            death.survival.joined_at.retain(|&(at, _), _| at != server);
            death.survival.has_joined.retain(|&(at, _)| at != server);
        }
    }

    /// Notes a message that is about to reach a server.
    pub fn note_message_for_survival(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let Some(death) = &mut self.death else { return };
        let Some((group, message)) = replica_message(message) else { return };
        let asker = self.servers[to].node.as_ref().and_then(|node| replica_of(node, group));
        // Only the answer to a claim counts, and none from before its sender's own claim.
        let lives =
            [asker.and_then(Replica::life), death.survival.lives.get(&(from, group)).copied()];
        if let (ReplicaMessage::Welcome(welcome), Some(asker)) = (message, asker)
            && (asker.incarnation(), asker.seats()) == (welcome.incarnation, welcome.seats)
            && lives[0].is_some()
            && lives.iter().flatten().all(|it| welcome.lineage.lives.contains(it))
            && !precedes_readmission(welcome.exclusions, asker, to)
        {
            death.survival.answers.insert((to, group, from), (welcome.incarnation, welcome.status));
        }
        self.aim_death_at_copy(group, message);
    }

    /// Notes what a server that has just worked takes part in, and which seats have moved.
    pub fn note_step_for_survival(&mut self, server: usize) {
        let node = self.servers[server].node.as_ref().filter(|_| !self.is_foreign(server));
        let (Some(node), Some(death)) = (node, &mut self.death) else { return };
        let (survival, Some(map)) = (&mut death.survival, node.map()) else { return };
        for (group, _) in groups(map) {
            let Some(replica) = replica_of(node, group) else { continue };
            survival.lives.extend(replica.life().map(|life| ((server, group), life)));
            if replica.joined() {
                survival.has_joined.insert((server, group));
                survival.joined_at.entry((server, group)).or_insert(self.now);
                survival.joined_in.insert((server, group), replica.seats().generation);
            } else if holders(replica.seats()).contains(&server) {
                survival.joined_at.remove(&(server, group));
            }
        }
        for group in survival.note_map(map, self.now) {
            self.aim_death_at_seat_move(group);
        }
    }

    /// Runs until every group serves, and judges those that don't.
    pub fn check_survival(&mut self) -> Checked {
        let Some(dead) = self.dead_server() else { return Ok(()) };
        let deadline = self.now + SERVES_WITHIN;
        let mut served_at = BTreeMap::new();
        loop {
            self.run_for(130 * MILLISECOND)?;
            let maps = self.nodes().filter_map(|(_, node)| node.map());
            let Some(map) = maps.max_by_key(|map| map.version).cloned() else { return Ok(()) };
            let (up, mut down): (Vec<_>, Vec<_>) =
                groups(&map).partition(|&(group, seats)| self.serves(group, seats));
            if down.is_empty() {
                probe::hit("sim: every group serves beside a dead server");
                return Ok(());
            }
            served_at.extend(up.into_iter().map(|(group, _)| (group, self.now)));
            if self.now > deadline {
                // A group that serves has an entry under way at some instants.
                down.retain(|(group, _)| {
                    served_at.get(group).is_none_or(|at| at + SECOND < self.now)
                });
                return down
                    .into_iter()
                    .try_for_each(|(group, seats)| self.judge(&map, group, seats, dead));
            }
        }
    }

    /// Whether it has a leader with nothing left to commit, and every running holder answers.
    fn serves(&self, group: Group, seats: Seats) -> bool {
        let mut living = holders(seats).into_iter().filter(|&it| Some(it) != self.dead_server());
        let is_led = living
            .clone()
            .filter_map(|server| self.replica(server, group))
            .any(|it| it.leads() && it.seats() == seats && it.applied() == it.last_index());
        is_led
            && living.all(|server| {
                let host = &self.servers[server];
                let now = host.clock.read(self.now);
                self.replica(server, group).is_some_and(|replica| replica.may_read(now))
            })
    }

    fn judge(&self, map: &Map, group: Group, seats: Seats, dead: usize) -> Checked {
        if let Some(wait) = self.named_wait(map, group, seats, dead) {
            probe::hit(wait.probe());
            return Ok(());
        }
        let states = holders(seats).map(|server| {
            let it = self.replica(server, group)?;
            Some((it.joined(), it.last(), Vec::from_iter(it.exclusions()), it.wait()))
        });
        let why = format!("{group:?} stays down without server {dead}: {seats:?}, {states:?}");
        Err(Violation::new(Promise::Survival, why))
    }

    pub fn replica(&self, server: usize, group: Group) -> Option<&Replica> {
        replica_of(self.servers[server].node.as_ref().filter(|_| !self.is_foreign(server))?, group)
    }
}

impl Survival {
    /// Takes the map if it is the latest, and returns the groups in which a seat has moved.
    fn note_map(&mut self, map: &Arc<Map>, now: Micros) -> Vec<Group> {
        if self.map.as_ref().is_some_and(|known| known.version >= map.version) {
            return Vec::new();
        }
        let Some(before) = self.map.replace(map.clone()) else { return Vec::new() };
        let moved = groups(map).filter_map(|(group, seats)| {
            let mut pairs = holders(before.seats(group)?).into_iter().zip(holders(seats));
            let (former, successor) = pairs.find(|(former, successor)| former != successor)?;
            self.has_joined.remove(&(successor, group));
            // What it was told in a seat that it had earlier says nothing of what was saved since.
            self.answers.retain(|&(asker, it, _), _| (asker, it) != (successor, group));

            self.seat_moves.insert(group, SeatMove { former, successor, at: now });
            Some(group)
        });
        moved.collect()
    }
}

/// What one replica says to another, and in which group.
pub(crate) fn replica_message(message: &PeerMessage) -> Option<(Group, &ReplicaMessage)> {
    match message {
        PeerMessage::CoordinatorReplica(message) => Some((Group::Coordinator, message)),
        PeerMessage::Cell { cell, message: CellMessage::Replica(message) } => {
            Some((Group::Cell(*cell), message))
        }
        _ => None,
    }
}

/// If a message answers a hello: whose, and what it says.
pub(crate) fn answer_in(message: &ReplicaMessage) -> Option<(Incarnation, ReplicaStatus)> {
    let ReplicaMessage::Welcome(welcome) = message else { return None };
    Some((welcome.incarnation, welcome.status))
}

pub(crate) fn groups(map: &Map) -> impl Iterator<Item = (Group, Seats)> {
    let cells = map.live_cells().map(|(cell, entry)| (Group::Cell(cell), entry.seats));
    cells.chain([(Group::Coordinator, map.coordinator)])
}

pub(crate) fn holders(seats: Seats) -> [usize; 3] {
    seats.servers.map(|server| server.0 as usize)
}

fn replica_of(node: &Node, group: Group) -> Option<&Replica> {
    match group {
        Group::Coordinator => Some(node.coordinator()?.replica()),
        Group::Cell(id) => Some(node.cell().filter(|cell| cell.id() == id)?.replica()),
    }
}

/// Whether an answer with these records is from before the asker was readmitted. Two old disks would
/// give the same.
fn precedes_readmission(records: [Exclusion; 3], asker: &Replica, server: usize) -> bool {
    asker.seats().seat_of(ServerId(server as u32)).is_some_and(|seat| {
        records[seat].stage == ExclusionStage::Excluded
            && records[seat].readmissions < asker.readmissions()[seat]
    })
}
