//! Servers witness how far other groups have got, so that two old disks don't go on as their group.
//!
//! A leader tells a few servers outside its group, which save that. Replicas that would go on without
//! an excluded peer ask every server meanwhile. A milestone only ever makes them wait, so an answer
//! needn't be fresh, and none is waited for.
//!
//! A cell's override lapses if a witness's answers show that the other two still save writes.
//!
//!
//! It leaves out the last moments before two disks were restored, and witnesses that are all down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::peer::PeerMessage;
use huddle_wire::replica::Milestone;
use huddle_wire::{Group, Map, Seats, ServerId};

use super::Node;

/// How many servers a leader tells. Guessed: two cells, and two more.
const WITNESSES: usize = 8;
/// How often a replica asks, and a leader tells of new entries. Guessed: several times in the 9 s
/// that a restarted pair waits.
const INTERVAL: Duration = Duration::from_secs(1);
/// How often a leader repeats itself, for witnesses that were down or are new. Guessed.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Milestones {
    /// The latest of each group of the map. They are saved.
    known: BTreeMap<Group, Milestone>,
    /// For each group in which it has a seat: when it last told or asked, and what it told.
    sent: BTreeMap<Group, (Time, Option<Milestone>)>,
    /// The servers of the map that have answered while its cell's override waited.
    answered: BTreeSet<ServerId>,
    /// Whether one of them has then shown that the cell serves without it.
    pub has_seen_cell_serve: bool,
}

impl Milestones {
    pub fn new(known: BTreeMap<Group, Milestone>) -> Self {
        Self { known, sent: BTreeMap::new(), answered: BTreeSet::new(), has_seen_cell_serve: false }
    }
}

impl Node {
    /// Call it before the replicas advance. It needs no timer, since heartbeats wake the server.
    pub(super) fn exchange_milestones(&mut self, now: Time) {
        for group in self.replicas.seated_groups().into_iter().flatten() {
            let known = self.milestones.known.get(&group).copied();
            let Some(replica) = self.replicas.seated_replica(group) else { continue };
            known.into_iter().for_each(|known| replica.set_milestone(known));
            let (reached, asks, seats) =
                (replica.milestone(), replica.wants_milestone(), replica.seats());
            if reached.is_none() && !asks {
                continue;
            }
            let is_due = self.milestones.sent.get(&group).is_none_or(|&(at, told)| {
                let returns = |it: Option<Milestone>| it.map(|it| (it.overrides, it.readmissions));
                let interval = if asks || told != reached { INTERVAL } else { REPEAT_INTERVAL };
                returns(told) != returns(reached) || now - at >= interval
            });
            let Some(map) = self.map().filter(|_| is_due) else { continue };
            let receivers: Vec<_> = match asks {
                true => map.servers.iter().map(|it| it.id).filter(|&it| it != self.id()).collect(),
                false => witnesses(map, seats),
            };
            self.milestones.sent.insert(group, (now, reached));
            let milestone = reached.or(known).unwrap_or_default();
            let message = PeerMessage::Milestone { group, milestone, is_reply: false };
            receivers.into_iter().for_each(|to| self.send(to, message.clone()));
        }
    }

    /// Call it before [`Node::note_milestone`]. A witness's first answer may be of writes from before
    /// the override, which the operator has given up. What it learns after that is newer.
    pub(super) fn watch_milestone_rise(&mut self, from: ServerId, group: Group, told: Milestone) {
        let is_listed = self.map().is_some_and(|map| map.server(from).is_some());
        let Some(replica) = self.replicas.seated_replica(group) else { return };
        if group == Group::Coordinator || !is_listed || !replica.has_unused_override() {
            return;
        }
        let known = self.milestones.known.get(&group).copied().unwrap_or_default();
        // Peers that serve by this very override have a higher count.
        let has_risen = told.overrides == known.overrides && told.applied > known.applied;
        if !self.milestones.answered.insert(from) && has_risen {
            probe::hit("node: its cell serves without it, and the override lapses");
            replica.withdraw_override();
            self.roll_call.stand_in.end();
            self.milestones.has_seen_cell_serve = true;
        }
    }

    /// Returns the latest milestone that it knows of the group.
    pub(super) fn note_milestone(&mut self, group: Group, told: Milestone) -> Milestone {
        let known = self.milestones.known.get(&group).copied().unwrap_or_default();
        let Some(seats) = self.map().and_then(|map| map.seats(group)) else { return known };
        // Former holders may have revived their old group.
        let counts = told.generation >= seats.generation || seats.servers.contains(&self.id());
        let latest = if counts { known.merge(told) } else { known };
        if latest != known {
            self.milestones.known.insert(group, latest);
            self.replicas.storage.sync_milestones_soon(&self.milestones.known);
        }
        latest
    }
}

/// The servers outside `seats` that follow them in the map. Those with a seat come first, since the
/// map also lists servers that are gone for good.
fn witnesses(map: &Map, seats: Seats) -> Vec<ServerId> {
    let holders = map.live_cells().flat_map(|(_, cell)| cell.seats.servers);
    let mut chosen = Vec::from_iter(holders.filter(|it| !seats.servers.contains(it)));
    chosen.sort_unstable_by_key(|&it| (it < seats.servers[0], it));
    chosen.truncate(WITNESSES);
    for server in map.servers.iter().rev().map(|it| it.id) {
        if chosen.len() < WITNESSES && !chosen.contains(&server) && !seats.servers.contains(&server)
        {
            chosen.push(server);
        }
    }
    chosen
}
