//! Fills the seats of the cells that go on, and of the new coordinator.
//!
//! A server that answers keeps its seat. A silent one's goes to a spare, if one answers, and
//! otherwise stays its own, as *absent*. A group can do without one server, and no more.

use std::collections::{BTreeMap, BTreeSet};

use huddle_wire::{CellId, Group, Map, ServerEntry, ServerId};

use crate::obstacle::Obstacle;
use crate::verdicts::{Judged, Verdict};

/// Who sits in a group of the new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seating {
    pub servers: [ServerId; 3],
    /// The one of them that doesn't run.
    pub absent: Option<ServerId>,
}

type Draft = [Option<ServerId>; 3];

/// Seats every group but the lost cells. `running` has the servers that answer.
pub(crate) fn seat_groups(
    map: &Map,
    cells: &[Judged],
    running: &BTreeMap<ServerId, &ServerEntry>,
) -> Result<BTreeMap<Group, Seating>, Obstacle> {
    let cells = Vec::from_iter(cells.iter().filter(|it| it.verdict != Verdict::Lost));
    let mut free = BTreeSet::from_iter(running.keys().copied());
    free.retain(|server| cells.iter().all(|it| !it.kept.contains_key(server)));
    let mut drafts = Vec::from_iter(cells.iter().map(|it| keep_holders(it, &mut free)));
    // No cell gets its third server while another lacks its second.
    for count in [2, 3] {
        drafts.iter_mut().for_each(|draft| fill(draft, count, &mut free, running, |_| false));
    }
    let mut silent = BTreeSet::from_iter(map.servers.iter().map(|it| it.id));
    silent.retain(|it| !running.contains_key(it));

    let mut hosts = map.coordinator.servers.map(|it| running.contains_key(&it).then_some(it));
    let mut others = BTreeSet::from_iter(running.keys().copied());
    others.retain(|&it| !hosts.contains(&Some(it)));
    // A spare may be switched off at any time.
    fill(&mut hosts, 3, &mut others, running, |it| free.contains(&it));
    let hosts = finish(hosts, map.coordinator.servers, &mut silent.clone(), None)?;

    let mut groups = BTreeMap::from([(Group::Coordinator, hosts)]);
    for (judged, draft) in cells.into_iter().zip(drafts) {
        let seating = finish(draft, judged.seats.servers, &mut silent, Some(judged.cell))?;
        groups.insert(Group::Cell(judged.cell), seating);
    }
    Ok(groups)
}

/// Seats those whose disks are kept, and the other holders that are `free`.
fn keep_holders(judged: &Judged, free: &mut BTreeSet<ServerId>) -> Draft {
    let holders = judged.seats.servers;
    let mut draft = holders.map(|it| judged.kept.contains_key(&it).then_some(it));
    for &former in judged.kept.keys().filter(|it| !holders.contains(it)) {
        let vacant = (0..3).filter(|&seat| draft[seat].is_none());
        let seat = vacant.min_by_key(|&seat| free.contains(&holders[seat]));
        draft[seat.expect("at most three disks are kept")] = Some(former);
    }
    for (seat, holder) in draft.iter_mut().zip(holders).filter(|(seat, _)| seat.is_none()) {
        *seat = free.take(&holder);
    }
    draft
}

/// Takes servers from `free` until `count` seats are filled, in different domains if it can.
fn fill(
    draft: &mut Draft,
    count: usize,
    free: &mut BTreeSet<ServerId>,
    running: &BTreeMap<ServerId, &ServerEntry>,
    is_last_choice: impl Fn(ServerId) -> bool,
) {
    while draft.iter().flatten().count() < count {
        let neighbours = |server: ServerId| {
            draft
                .iter()
                .flatten()
                .filter(|it| running[it].domain == running[&server].domain)
                .count()
        };
        let best = free.iter().copied().min_by_key(|&it| (is_last_choice(it), neighbours(it)));
        let Some(best) = best else { return };
        *draft.iter_mut().find(|it| it.is_none()).expect("a seat is vacant") = free.take(&best);
    }
}

/// Leaves a vacant seat to one of the group's former `holders` that is `silent`.
fn finish(
    draft: Draft,
    holders: [ServerId; 3],
    silent: &mut BTreeSet<ServerId>,
    cell: Option<CellId>,
) -> Result<Seating, Obstacle> {
    let vacant = Vec::from_iter((0..3).filter(|&seat| draft[seat].is_none()));
    let absent = match vacant[..] {
        [] => None,
        [seat] => {
            let absent = [holders[seat]].iter().chain(&holders).find_map(|it| silent.take(it));
            Some(absent.ok_or(Obstacle::TooFewServers(cell))?)
        }
        _ => return Err(Obstacle::TooFewServers(cell)),
    };
    let servers = draft.map(|it| it.or(absent).expect("only the absent one's seat is vacant"));
    Ok(Seating { servers, absent })
}
