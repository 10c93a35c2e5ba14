//! Chooses the servers for a new cell, and the successor to a server that leaves a Raft group.
//!
//! A group's seats are spread over as many failure domains as the servers at hand allow. A seat
//! changes hands only while the other two holders are caught up, because its new holder starts
//! with an empty disk and needs them both. So a group never has two seats changing at once.
//! If another holder fails just afterwards, the former holder's disk stands in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::{CellStage, Group, Map, ServerEntry, ServerId};

use crate::draining;
use crate::liveness::Liveness;

/// The most servers that a refusal names. Guessed.
const REASONS_MAX: usize = 6;

/// Forms as many trios as it can from `servers`, which is sorted by id. Where domains leave a
/// choice, they are taken in order. A cell's first seat leads first, so the trios begin in each domain in turn.
pub(crate) fn form_trios<'a>(
    servers: impl IntoIterator<Item = &'a ServerEntry>,
) -> Vec<[ServerId; 3]> {
    let mut domains = BTreeMap::<&str, VecDeque<ServerId>>::new();
    for server in servers {
        domains.entry(&server.domain).or_default().push_back(server.id);
    }
    let mut queues: Vec<_> = domains.into_values().collect();
    let count = queues.iter().map(VecDeque::len).sum::<usize>() / 3;
    let mut leaders = vec![0; queues.len()];
    (0..count).map(|_| take_trio(&mut queues, &mut leaders)).collect()
}

/// Drawing from the fullest domains first leaves the most choice for later trios.
fn take_trio(queues: &mut [VecDeque<ServerId>], leaders: &mut [usize]) -> [ServerId; 3] {
    let mut drawn = vec![0; queues.len()];
    let mut trio = [(); 3].map(|()| {
        let stocked = (0..queues.len()).filter(|&domain| !queues[domain].is_empty());
        let rank =
            |&domain: &usize| (drawn[domain], Reverse(queues[domain].len()), queues[domain][0]);
        let domain = stocked.min_by_key(rank).expect("three servers are left");
        drawn[domain] += 1;
        (queues[domain].pop_front().expect("the domain is stocked"), domain)
    });
    trio.sort_unstable_by_key(|&(server, domain)| (leaders[domain], server));
    leaders[trio[0].1] += 1;
    trio.map(|(server, _)| server)
}

/// The servers as they are at one instant.
#[derive(Clone, Copy)]
pub(crate) struct SeatAssigner<'a> {
    pub now: Time,
    /// A seat changes hands only on heartbeats that came after this. An earlier one may be from a
    /// server that had already failed when the change was asked for.
    pub asked_at: Time,
    /// What Raft says of the coordinator's own hosts, which is fresher than their heartbeats.
    pub hosts_caught_up: [Option<ServerId>; 3],
    pub map: &'a Map,
    pub replaced: &'a BTreeSet<ServerId>,
    pub liveness: &'a Liveness,
    /// Whether a spare must have answered at its data address.
    pub needs_data_port: bool,
    /// Whether a sound holder's seat is withheld from a server with a disk that the group hasn't
    /// released. That server may take no part, rather than overwrite it.
    pub avoids_kept_disks: bool,
}

impl<'a> SeatAssigner<'a> {
    /// The groups in which `server` has a seat, its cell first.
    pub fn groups_of(self, server: ServerId) -> Vec<Group> {
        let hosts = self.map.coordinator.servers.contains(&server);
        let cell = self.map.cell_of(server).map(Group::Cell);
        cell.into_iter().chain(hosts.then_some(Group::Coordinator)).collect()
    }

    /// The live servers without a seat in a cell, each with why it can't have one, if it can't.
    /// One may have no cell's data but `wanted`'s: a second cell's could take it past its capacity.
    fn unseated(self, wanted: Option<Group>) -> Vec<(&'a ServerEntry, Option<String>)> {
        let seated: BTreeSet<_> =
            self.map.live_cells().flat_map(|(_, cell)| cell.seats.servers).collect();
        let is_allowed = |&disk: &Group| disk == Group::Coordinator || Some(disk) == wanted;
        // Routers reach only one of the servers that give the same data address.
        let mut claims = BTreeMap::<&str, usize>::new();
        for server in &self.map.servers {
            if self.liveness.alive(self.now, server.id).is_some() {
                *claims.entry(&server.address).or_default() += 1;
            }
        }
        let judge = |server: &'a ServerEntry| {
            let heartbeat = self.liveness.alive(self.now, server.id)?;
            let copied = self.map.seating.cell_copied_by(server.id);
            let obstacle = if claims[&*server.address] > 1 {
                Some(format!("gives the data address {}, as another does", server.address))
            } else if let Some(cell) = copied.filter(|&it| wanted != Some(Group::Cell(it))) {
                Some(format!("is about to get a seat in cell {cell}"))
            } else if !heartbeat.disks.iter().all(is_allowed)
                || (heartbeat.map_version < self.map.version
                    && self.is_relied_on(server.id, wanted))
            {
                Some("still has another cell's disk".to_owned())
            } else if wanted
                .is_some_and(|it| heartbeat.disks.contains(&it) && !self.trusts_disk(server.id, it))
            {
                let reason = "has a disk that may be of another cell with this number: stop that \
                              server, and move its folder aside";
                Some(reason.to_owned())
            } else {
                self.liveness.data_port_problem(server).filter(|_| self.needs_data_port)
            };
            Some((server, obstacle))
        };
        self.map.servers.iter().filter(|it| !seated.contains(&it.id)).filter_map(judge).collect()
    }

    /// Whether a spare's disk is surely `group`'s. After a recovery, two cells may have
    /// had one number, and the other's terms and seats could outrank this one's.
    fn trusts_disk(self, spare: ServerId, group: Group) -> bool {
        !self.map.is_rebuilt()
            || self.map.seating.cell_copied_by(spare).map(Group::Cell) == Some(group)
            || self.map.seats(group).is_some_and(|seats| seats.seat_left_by(spare).is_some())
    }

    /// Whether another cell than `wanted` has given the server's seat to one that isn't ready. Its last
    /// heartbeat may be from before it had that seat, and name no disk.
    fn is_relied_on(self, server: ServerId, wanted: Option<Group>) -> bool {
        self.map.live_cells().any(|(id, cell)| {
            let group = Group::Cell(id);
            let change =
                cell.seats.change.filter(|it| it.former == server && Some(group) != wanted);
            change.is_some_and(|it| {
                !self.liveness.is_ready(self.now, it.successor, group, cell.seats)
            })
        })
    }

    pub fn spares(self, wanted: Option<Group>) -> Vec<&'a ServerEntry> {
        let fit = self.unseated(wanted).into_iter().filter(|(_, obstacle)| obstacle.is_none());
        fit.map(|(server, _)| server).collect()
    }

    /// Adds to a `shortage` of spares why some servers were passed over.
    fn explain(self, shortage: String, wanted: Option<Group>) -> String {
        let reasons = self.unseated(wanted).into_iter();
        let reasons = reasons.filter_map(|(it, why)| Some(format!("; server {} {}", it.id, why?)));
        std::iter::once(shortage).chain(reasons.take(REASONS_MAX)).collect()
    }

    /// Three spares for each of `count` new cells, or why there are too few.
    pub fn new_trios(self, count: usize) -> Result<Vec<[ServerId; 3]>, String> {
        let spares = self.spares(None);
        let unreplaced = spares.iter().copied().filter(|spare| !self.replaced.contains(&spare.id));
        let trios = [form_trios(unreplaced), form_trios(spares.iter().copied())];
        let domains = |trio: &[ServerId; 3]| {
            let servers = spares.iter().filter(|spare| trio.contains(&spare.id));
            servers.map(|server| &server.domain).collect::<BTreeSet<_>>().len()
        };
        let firsts = trios.iter().filter_map(|trios| trios.get(..count));
        let best = firsts.min_by_key(|trios| Reverse(trios.iter().map(domains).sum::<usize>()));
        best.map(<[_]>::to_vec).ok_or_else(|| {
            let need =
                if count == 1 { "a cell needs".into() } else { format!("{count} cells need") };
            self.explain(
                format!("{need} {} spare servers, and there are {}", 3 * count, spares.len()),
                None,
            )
        })
    }

    /// Whether the group's other holders were heard all through `span` of a server's silence. If
    /// not, the coordinator itself may have been cut off, or the whole group may be restarting.
    pub fn is_silent_alone(self, group: Group, server: ServerId, span: Duration) -> bool {
        let holders = self.map.seats(group).into_iter().flat_map(|seats| seats.servers);
        let mut others = holders.filter(|&holder| holder != server);
        !self.is_new(group) && others.all(|other| self.liveness.heard_for(self.now, other) >= span)
    }

    /// Whether `group` can do without `leaver` now, or why not.
    pub fn check_stayers(self, group: Group, leaver: ServerId) -> Result<(), String> {
        let seats = self.map.seats(group).expect("the leaver sits in the group");
        let others = || seats.servers.into_iter().filter(|&holder| holder != leaver);
        let lagging =
            others().find(|&other| !self.liveness.is_ready(self.now, other, group, seats));
        if let Some(other) = lagging.filter(|_| !self.is_new(group)) {
            let reason = format!("server {other}, which shares its group, is down or catching up");
            return Err(self.explain_doubt(reason, group));
        }
        let unheard = others().find(|&other| !self.is_answering(group, other));
        if let Some(other) = unheard.filter(|_| !self.is_new(group)) {
            return Err(format!("server {other}, which shares its group, has stopped answering"));
        }
        Ok(())
    }

    /// Who may take `leaver`'s seat in `group` now, or why nobody may.
    pub fn successor(self, group: Group, leaver: ServerId) -> Result<ServerId, String> {
        self.successor_among(group, leaver, |_| true)
    }

    /// The same, of the servers that `suit`.
    pub fn successor_among(
        self,
        group: Group,
        leaver: ServerId,
        suit: impl Fn(&ServerEntry) -> bool,
    ) -> Result<ServerId, String> {
        self.check_stayers(group, leaver)?;
        let seats = self.map.seats(group).expect("the leaver sits in the group");
        let others = || seats.servers.into_iter().filter(|&holder| holder != leaver);
        let mut candidates = match group {
            Group::Cell(_) => self.spares(Some(group)),
            Group::Coordinator => (self.map.servers.iter())
                .filter(|server| self.liveness.alive(self.now, server.id).is_some())
                .filter(|server| !seats.servers.contains(&server.id))
                .collect(),
        };
        candidates.retain(|it| suit(it));
        if self.avoids_kept_disks && self.liveness.is_ready(self.now, leaver, group, seats) {
            self.drop_keepers(&mut candidates, group)?;
        }
        let domain_conflicts = |candidate: &&ServerEntry| {
            let holders = others().filter_map(|other| self.map.server(other));
            holders.filter(|holder| holder.domain == candidate.domain).count()
        };
        // Or the loss of one cell would take the coordinator with it.
        let cell_conflicts = |candidate: &&ServerEntry| {
            let cell = self.map.cell_of(candidate.id);
            others().filter(|&other| cell.is_some() && self.map.cell_of(other) == cell).count()
        };
        // A cell's seat goes to a spare, which at worst was once replaced. The coordinator's may go
        // to a server that is being drained, and so is about to be switched off.
        let best = candidates.iter().min_by_key(|it| match group {
            Group::Cell(cell) => {
                let lacks_copy = self.map.seating.successor_in(cell) != Some(it.id);
                (domain_conflicts(it), lacks_copy.into(), self.shutdown_risk(it.id).into())
            }
            Group::Coordinator => {
                // A spare that is copying a cell counts as replaced until it has the seat, but will stay.
                let is_copying = self.map.seating.cell_copied_by(it.id).is_some();
                let risk = if is_copying { 1 } else { self.shutdown_risk(it.id) };
                (risk.into(), domain_conflicts(it), cell_conflicts(it))
            }
        });
        let shortage = || self.explain("there is no spare server".to_owned(), Some(group));
        best.map(|server| server.id).ok_or_else(shortage)
    }

    /// Drops the candidates that guard a disk of `group`, or says why that leaves none.
    fn drop_keepers(self, candidates: &mut Vec<&ServerEntry>, group: Group) -> Result<(), String> {
        let Some(first) = candidates.first().map(|it| it.id) else { return Ok(()) };
        candidates.retain(|candidate| {
            let heartbeat = self.liveness.alive(self.now, candidate.id);
            heartbeat.is_some_and(|it| !it.guards_disk(group))
        });
        if candidates.is_empty() {
            return Err(format!(
                "server {first} keeps a disk from an earlier seat in this group, and might take no \
                 part: add an empty spare, or see \"Disks that are kept\" in recovery.md"
            ));
        }
        Ok(())
    }

    fn is_answering(self, group: Group, holder: ServerId) -> bool {
        self.liveness.is_heard_since(self.asked_at, holder)
            && (group != Group::Coordinator || self.hosts_caught_up.contains(&Some(holder)))
    }

    /// How likely a server is to be switched off soon. The lowest is the best choice for a seat.
    fn shutdown_risk(self, server: ServerId) -> u8 {
        match draining::stage_of_server(self.map, server) {
            Some(CellStage::Active) => 0,
            Some(CellStage::Draining) => 3,
            _ if self.replaced.contains(&server) => 2,
            _ => 1,
        }
    }

    /// A new cell holds nothing, and can't become ready at all while one of its servers is dead.
    /// So an operator, though not a timer, may change its seats regardless.
    fn is_new(self, group: Group) -> bool {
        let Group::Cell(cell) = group else { return false };
        let entry = self.map.cell(cell);
        entry.is_some_and(|it| it.stage == CellStage::New && !self.map.may_have_started(it))
    }

    /// Adds the way out for a cell that is called new, and isn't treated so.
    fn explain_doubt(self, reason: String, group: Group) -> String {
        match group {
            Group::Cell(cell)
                if self.map.cell(cell).is_some_and(|it| self.map.may_have_started(it)) =>
            {
                format!(
                    "{reason}. Cell {cell} may have started unseen: start its servers, or run huddle recover"
                )
            }
            _ => reason,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trios(domains: &str) -> Vec<[u32; 3]> {
        let entry = |(id, domain): (u32, char)| ServerEntry {
            id: ServerId(id),
            address: String::new(),
            peer_address: String::new(),
            domain: domain.into(),
        };
        let servers: Vec<_> = (0..).zip(domains.chars()).map(entry).collect();
        form_trios(&servers).into_iter().map(|trio| trio.map(|server| server.0)).collect()
    }

    #[test]
    fn servers_are_taken_in_order_unless_domains_say_otherwise() {
        assert_eq!(trios("aaaaaaa"), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(trios("fedcba"), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(trios("abcabcabc"), [[0, 1, 2], [4, 5, 3], [8, 6, 7]]);
        assert_eq!(trios("aabbcc"), [[0, 2, 4], [3, 5, 1]]);
        assert_eq!(trios("abcdee"), [[0, 1, 4], [2, 3, 5]]);
    }
}
