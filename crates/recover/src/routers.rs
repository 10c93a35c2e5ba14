//! Whether servers that are given up, but still run, could serve any router.
//!
//! A router believes a cell in one of two ways, and each takes half of the cells of its own map. Either they have
//! answered it since its operation began, which no locked server does. Or they have enrolled it
//! (`huddle_wire::enrolment`). If the cells that aren't whole can't be half of any map, it is then on the roster of a whole
//! one. So no charter is written until all on those rosters have withdrawn, or the operator has vouched for the servers.

use huddle_base::planted::{self, Bug};
use huddle_wire::control::survey::{CellDisk, Source, Survey};
use huddle_wire::enrolment::Named;
use huddle_wire::seeding::Condition;
use huddle_wire::{CellStage, Map, ServerId};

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

/// Whether the servers that are given up could pass a roll call once they boot, though two of some cell were reached.
/// If none were, no roll call could tell this from a power cut, and the promises say so.
pub(crate) fn would_pass_roll_call(map: &Map, cells: &[Judged], surveys: &[Survey]) -> bool {
    // Only two disks of one cell have surely heard of all growth. With more cells, a roll call does without more.
    // But a draining cell may have been removed unawares. It then hears of nothing, and no roll call misses it.
    let may_have_left =
        |it: &Judged| map.cell(it.cell).is_some_and(|it| it.stage == CellStage::Draining);
    let is_silent = |server| survey_of(server, surveys).is_none();
    let may_have_grown = cells.iter().all(|it| could_go_on(it, surveys) || may_have_left(it))
        && cells.iter().flat_map(|it| it.seats.servers).any(is_silent)
        && !planted::is_on(Bug::CountOnNewcomers);
    let are_too_few = |counts: &dyn Fn(&Judged, ServerId) -> bool| {
        let has_two = |cell: &Judged, counts: &dyn Fn(&Judged, ServerId) -> bool| {
            cell.seats.servers.into_iter().filter(|&it| counts(cell, it)).count() >= 2
        };
        let surely_counts =
            |cell: &Judged, it| counts(cell, it) && is_in_every_map(map, cell, it, surveys);
        cells.iter().any(|it| has_two(it, counts))
            && (may_have_grown
                || cells.iter().filter(|it| has_two(it, &surely_counts)).count()
                    <= map.cells_ever_spared_by_roll_call())
    };
    // An empty server is silenced too, unless it is a second machine. Either may be so.
    (are_too_few(&|cell, server| disk_of(server, cell, surveys).is_some())
        || are_too_few(&|_, server| survey_of(server, surveys).is_some()))
        && cells.iter().any(|it| could_go_on(it, surveys))
        && !planted::is_on(Bug::RecoverFromSparedCells)
}

/// Whether no roll call passes by a map that lacks this holder. An added cell starts only once two servers of every cell know
/// of it, and a successor catches up only once two of the earlier holders do.
fn is_in_every_map(map: &Map, judged: &Judged, holder: ServerId, surveys: &[Survey]) -> bool {
    map.cell(judged.cell).is_some_and(|it| !it.is_being_added())
        && is_established(judged, holder, surveys)
        || planted::is_on(Bug::CountOnNewcomers)
}

/// False for a successor that hasn't caught up. Two earlier holders may not know of it.
fn is_established(judged: &Judged, holder: ServerId, surveys: &[Survey]) -> bool {
    let has_caught_up = |it: &CellDisk| it.log.condition == Condition::Sound;
    judged.seats.change.is_none_or(|it| it.successor != holder)
        || disk_of(holder, judged, surveys).is_some_and(has_caught_up)
        || planted::is_on(Bug::CountOnNewcomers)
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
    let established =
        judged.seats.servers.into_iter().filter(|&it| is_established(judged, it, surveys));
    established.filter_map(|it| disk_of(it, judged, surveys)).count() < 2
}

fn disk_of<'a>(server: ServerId, judged: &Judged, surveys: &'a [Survey]) -> Option<&'a CellDisk> {
    let is_its = |it: &&CellDisk| it.cell == judged.cell && it.log.last.index > 0;
    survey_of(server, surveys)?.disks.iter().find(is_its)
}

fn survey_of(server: ServerId, surveys: &[Survey]) -> Option<&Survey> {
    surveys.iter().find(|it| it.server.id == server)
}
