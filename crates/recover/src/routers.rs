//! Whether servers that are given up, but still run, could serve any router.
//!
//! A router believes a cell in one of two ways, and each takes half of the cells of its own map. Either they have
//! answered it since its operation began, which no locked server does. Or they have enrolled it
//! (`huddle_wire::enrolment`). If the cells that aren't whole can't be half of any map, it is then on the roster of a whole
//! one. So no charter is written until all on those rosters have withdrawn, or the operator has vouched for the servers.

use huddle_base::planted::{self, Bug};
use huddle_wire::control::survey::{CellDisk, Source, Survey};
use huddle_wire::enrolment::Named;
use huddle_wire::{Map, ServerId};

use crate::verdicts::{Judged, Verdict};

/// Whether most servers are silent, or as many cells as any router needs could go on without the rest.
pub(crate) fn may_serve_alone(map: &Map, cells: &[Judged], surveys: &[Survey]) -> bool {
    let holders = cells.iter().flat_map(|it| it.seats.servers);
    let is_stray = |it: &&Judged| {
        could_go_on(it, surveys) || !has_roster(it) && !planted::is_on(Bug::TrustSalvagedRoster)
    };
    2 * holders.filter(|&it| survey_of(it, surveys).is_none()).count() > 3 * cells.len()
        || cells.iter().any(|it| could_go_on(it, surveys))
            && map.could_fool_a_router(cells.iter().filter(is_stray).map(|it| it.cell).collect())
}

/// The routers that must withdraw, and haven't yet.
pub(crate) fn awaited(cells: &[Judged], surveys: &[Survey]) -> Named {
    if !cells.iter().any(|it| could_go_on(it, surveys)) || planted::is_on(Bug::RecoverPastRouters) {
        return Named::new();
    }
    let rosters = cells.iter().filter(|it| has_roster(it)).flat_map(|judged| {
        let is_latest = |it: &CellDisk| {
            (it.cell, it.source, it.log.last) == (judged.cell, Source::Current, judged.floor)
        };
        let kept = judged.kept.keys().filter_map(|&it| survey_of(it, surveys));
        let latest = kept.filter(move |it| it.disks.iter().any(is_latest));
        latest.filter_map(|it| it.routers.rosters.get(&judged.cell)).flatten()
    });
    let mut awaited = Named::new();
    rosters.for_each(|(&router, name)| _ = awaited.entry(router).or_insert_with(|| name.clone()));
    awaited.retain(|router, _| !surveys.iter().any(|it| it.routers.withdrawn.contains(router)));
    awaited
}

/// Those of them that no server has heard lately.
pub(crate) fn silent(cells: &[Judged], surveys: &[Survey]) -> Named {
    let mut silent = awaited(cells, surveys);
    silent.retain(|router, _| !surveys.iter().any(|it| it.routers.heard.contains(router)));
    silent
}

/// Any other cell may have forgotten an enrolment.
fn has_roster(judged: &Judged) -> bool {
    judged.verdict == Verdict::Whole && !judged.table.is_unmended
}

/// A holder that answers without its disk may be a second machine, while the first still runs.
fn could_go_on(judged: &Judged, surveys: &[Survey]) -> bool {
    let is_its = |it: &CellDisk| it.cell == judged.cell && it.log.last.index > 0;
    let has_disk = |&server: &ServerId| {
        survey_of(server, surveys).is_some_and(|it| it.disks.iter().any(is_its))
    };
    judged.seats.servers.into_iter().filter(has_disk).count() < 2
}

fn survey_of(server: ServerId, surveys: &[Survey]) -> Option<&Survey> {
    surveys.iter().find(|it| it.server.id == server)
}
