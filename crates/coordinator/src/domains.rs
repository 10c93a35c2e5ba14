//! Moves seats until each group is spread over as many failure domains as the servers allow.
//!
//! A dead server's seat goes to a spare of any domain, since a third disk is worth having anywhere. That
//! leaves the group *crowded*, and this mends it once a better server has run for a while. A cell's seat
//! moves as by an order (`successions`), so that takes a spare, though one in any domain may do.
//!
//! Invariant: no move leaves a group in fewer domains. Each spreads one over more, or frees the server for that.

use std::time::Duration;

use huddle_base::probe;
use huddle_wire::seating::Succession;
use huddle_wire::{CellId, CellStage, Group, Map, ServerEntry, ServerId};

use crate::draining;
use crate::layout::Draft;
use crate::orders::Observations;
use crate::seat_assignment::SeatAssigner;

/// How long a server must have been heard before it gets a sound one's seat. Guessed: a zone that has
/// only just returned may go again, and its servers have yet to delete their old disks.
const STEADY_FOR: Duration = Duration::from_secs(10);

impl Observations<'_> {
    /// Begins to move one seat, if that would help a crowded group.
    pub fn spread_groups(self, draft: &mut Draft<'_>) {
        let is_sound = |&group: &Group| self.is_settled(&draft.map, group);
        let crowded = Vec::from_iter(draft.map.crowded_groups().filter(is_sound));
        if crowded.is_empty() || draft.map.losses.step.is_some() {
            return;
        }
        if let Some((cell, leaver, spare)) = self.plan_for_cells(draft, &crowded) {
            probe::hit("coordinator: a seat is to move to spread a cell");
            let succession = Succession { leaver, successor: Some(spare), is_ordered: false };
            draft.to_mut().plan_succession(cell, succession);
        } else if crowded.contains(&Group::Coordinator)
            && let Some((leaver, successor)) = self.plan_for_hosts(draft)
        {
            probe::hit("coordinator: moved one of its seats to another domain");
            draft.to_mut().reseat(Group::Coordinator, leaver, successor);
        }
    }

    /// The coordinator's table is so small that its seat needs no copy beforehand.
    fn plan_for_hosts(self, draft: &Draft<'_>) -> Option<(ServerId, ServerId)> {
        let (map, hosts) = (&draft.map, draft.map.coordinator.servers);
        let assigner = SeatAssigner { avoids_kept_disks: true, ..self.assigner(draft) };
        hosts.into_iter().rev().find_map(|leaver| {
            let suits = |it: &ServerEntry| {
                self.is_steady(map, it.id)
                    && gain(map, hosts, leaver, it.id) > 0
                    && draining::stage_of_server(map, it.id) != Some(CellStage::Draining)
            };
            Some((leaver, assigner.successor_among(Group::Coordinator, leaver, suits).ok()?))
        })
    }

    /// A cell, the server that should leave it, and the spare that should come.
    fn plan_for_cells(
        self,
        draft: &Draft<'_>,
        crowded: &[Group],
    ) -> Option<(CellId, ServerId, ServerId)> {
        let map = &*draft.map;
        let mut spares = self.assigner(draft).spares(None);
        spares.retain(|it| self.is_steady(map, it.id));
        spares.sort_by_key(|it| (&it.domain, draft.replaced.contains(&it.id)));
        spares.dedup_by_key(|it| &it.domain);
        let settled = map.live_cells().filter(|&(id, _)| self.is_settled(map, Group::Cell(id)));
        let seats = Vec::from_iter(settled.flat_map(|(id, cell)| {
            cell.seats.servers.into_iter().rev().map(move |holder| (id, cell.seats.servers, holder))
        }));
        let wanting =
            Vec::from_iter(seats.iter().filter(|it| crowded.contains(&Group::Cell(it.0))));
        let place_for =
            |server| wanting.iter().find(|&&&(_, all, leaver)| gain(map, all, leaver, server) > 0);
        let direct = spares
            .iter()
            .find_map(|it| place_for(it.id).map(|&&(cell, _, leaver)| (cell, leaver, it.id)));
        if direct.is_some() || spares.is_empty() || !map.seating.successions.is_empty() {
            return direct;
        }
        // No spare is in a domain that is wanted. So one frees a server that is, unless that is about to be a spare.
        let mut domains = Vec::from_iter(&map.servers);
        domains.sort_by_key(|it| &it.domain);
        domains.dedup_by_key(|it| &it.domain);
        let wanted =
            map.domains_of(domains.iter().map(|it| it.id).filter(|&it| place_for(it).is_some()));
        let is_wanted = |id| map.server(id).is_some_and(|it| wanted.contains(&*it.domain));
        let is_coming =
            |id| is_wanted(id) && map.cell_of(id).is_none() && self.is_available(map, id);
        if map.servers.iter().any(|it| is_coming(it.id)) {
            return None;
        }
        seats.iter().filter(|it| is_wanted(it.2)).find_map(|&(cell, all, leaver)| {
            let spare = spares.iter().find(|it| gain(map, all, leaver, it.id) >= 0)?;
            Some((cell, leaver, spare.id))
        })
    }

    /// Whether all three holders have caught up, and no other change is under way.
    fn is_settled(self, map: &Map, group: Group) -> bool {
        let is_idle = match group {
            Group::Coordinator => draining::leaving_hosts(map).is_empty(),
            Group::Cell(id) => {
                map.cell(id).is_some_and(|it| it.stage == CellStage::Active)
                    && !map.seating.successions.contains_key(&id)
            }
        };
        is_idle
            && map.seats(group).is_some_and(|seats| {
                seats.servers.iter().all(|&it| self.liveness.is_ready(self.now, it, group, seats))
            })
    }

    /// Whether a server runs, and no operator has replaced it since it started.
    fn is_available(self, map: &Map, server: ServerId) -> bool {
        let heartbeat = self.liveness.alive(self.now, server);
        heartbeat.is_some_and(|it| map.seating.dismissed.get(&server) != Some(&it.incarnation))
    }

    pub fn is_steady(self, map: &Map, server: ServerId) -> bool {
        self.is_available(map, server) && self.liveness.heard_for(self.now, server) >= STEADY_FOR
    }
}

/// In how many more domains `holders` would be, with `successor` in the place of `leaver`.
pub(crate) fn gain(
    map: &Map,
    holders: [ServerId; 3],
    leaver: ServerId,
    successor: ServerId,
) -> isize {
    let after = holders.map(|holder| if holder == leaver { successor } else { holder });
    map.domains_of(after).len() as isize - map.domains_of(holders).len() as isize
}
