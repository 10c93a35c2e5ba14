//! Turns a plan into the charter of a new generation: its first map, and each group's seed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_base::planted::{self, Bug};
use huddle_wire::control::survey::{Attempt, Charter, Survey};
use huddle_wire::generation::{Ancestry, Generation};
use huddle_wire::recovery::first_version_above;
use huddle_wire::replica::Position;
use huddle_wire::seeding::{DiskSurvey, SEED_TERM_GAP, Seed};
use huddle_wire::version::{Formats, Supported};
use huddle_wire::{CellEntry, CellStage, Group, Map, Seats};

use crate::history::{maps_of, with_disks_set_aside};
use crate::plan::Drawn;
use crate::verdicts::{Judged, Verdict};

/// The `surveys` must be those of locked servers, from which the plan was `drawn`.
pub(crate) fn write(drawn: &Drawn, surveys: &[Survey], attempt: Attempt) -> Charter {
    let versions = surveys.iter().flat_map(maps_of).map(|map| map.version);
    let interrupted = interrupted(drawn, surveys, attempt);
    let highest = versions.max().unwrap_or(0);
    let version = (0..=interrupted.len()).fold(highest, |version, _| first_version_above(version));
    let seeds = seeds(drawn, &with_disks_set_aside(surveys), version);

    let mut map = Map {
        version,
        formats: formats(drawn, surveys),
        coordinator: seeds[&Group::Coordinator].seats,
        // A cell may have logged a later capacity than any map has.
        capacity_serial: drawn.plan.map.capacity_serial_at(version),
        seating: Default::default(),
        ..Map::clone(&drawn.plan.map)
    };
    map.settings.capacity_bytes = map.promised.capacity_bytes;
    if planted::is_on(Bug::RecoverWithoutSetting) {
        map.settings.move_price = huddle_wire::MovePrice::Auto;
    }
    let entries = map.servers.iter().chain(surveys.iter().map(|it| &it.server));
    map.servers =
        BTreeMap::from_iter(entries.map(|it| (it.id, it.clone()))).into_values().collect();
    seat_cells(&mut map, &drawn.cells, &seeds);
    map.ancestry = ancestry(drawn, &drawn.met | &interrupted, attempt);
    // Also if all cells are whole, since no survey shows that one has been rolled back.
    begin_mend(&mut map, &drawn.cells);
    let kept = BTreeMap::from_iter(drawn.cells.iter().flat_map(|it| it.kept.clone()));
    let members = drawn.plan.answering.iter().map(|&it| (it, kept.get(&it).copied())).collect();
    Charter { attempt, hash: drawn.plan.hash, map: Arc::new(map), seeds, members }
}

/// A recovery finalizes nothing, and undoes no step of that.
fn formats(drawn: &Drawn, surveys: &[Survey]) -> Formats {
    if planted::is_on(Bug::CharterByProgram) {
        return Formats::at(Supported::by_this_build().newest);
    }
    let own = drawn.plan.map.formats.spoken();
    let minimums = surveys.iter().flat_map(maps_of).map(|map| map.formats.minimum);
    Formats { minimum: minimums.fold(own.minimum, Ord::max), ..own }
}

/// The coordinator's log starts at the map's `version`, which is above all that an earlier one had.
fn seeds(drawn: &Drawn, surveys: &[Survey], version: u64) -> BTreeMap<Group, Seed> {
    let hosts = drawn.groups[&Group::Coordinator];
    let coordinator = Seed {
        seats: Seats::new(version, hosts.servers),
        term: version,
        floor: Position { term: version, index: version },
        absent: hosts.absent,
    };
    let seed = |judged: &Judged| {
        let group = Group::Cell(judged.cell);
        let seating = drawn.groups.get(&group)?;
        let logs = surveys.iter().flat_map(|survey| {
            // No disk may be left that has the terms of the generations since its own.
            let missed = drawn.plan.map.generation().count.saturating_sub(survey.generation.count);
            let gap = u64::from(missed) * SEED_TERM_GAP;
            let disks = survey.disks.iter().filter(|it| it.cell == judged.cell);
            disks.map(move |it| DiskSurvey { term: it.log.term.saturating_add(gap), ..it.log })
        });
        let seats = Seats::new(judged.seats.generation, seating.servers);
        Some((group, Seed::new(seats, seating.absent, judged.floor, &Vec::from_iter(logs))))
    };
    drawn.cells.iter().filter_map(seed).chain([(Group::Coordinator, coordinator)]).collect()
}

fn seat_cells(map: &mut Map, cells: &[Judged], seeds: &BTreeMap<Group, Seed>) {
    let is_draining = |it: &Judged| map.cells[usize::from(it.cell.0)].stage == CellStage::Draining;
    let are_all_leaving = cells.iter().filter(|it| it.verdict != Verdict::Lost).all(is_draining);
    for judged in cells {
        let entry = &mut map.cells[usize::from(judged.cell.0)];
        let Some(seed) = seeds.get(&Group::Cell(judged.cell)) else {
            entry.stage = CellStage::Removed;
            continue;
        };
        entry.seats = seed.seats;
        entry.founding_slots.take_if(|it| *it == CellEntry::IN_DOUBT);
        // A cell that the map calls new has started, since it has entries.
        if entry.stage == CellStage::New || are_all_leaving {
            entry.stage = CellStage::Active;
        }
    }
}

/// The generations that earlier runs may have begun on servers that are silent now. Only their locks show.
fn interrupted(drawn: &Drawn, surveys: &[Survey], attempt: Attempt) -> BTreeSet<Generation> {
    let mut locks = BTreeSet::from_iter(surveys.iter().flat_map(|it| it.enrolment.locks()));
    locks.retain(|&&lock| lock != attempt && drawn.met.iter().all(|it| it.id != lock.id));
    locks.iter().map(|lock| Generation { count: next_count(drawn), id: lock.id }).collect()
}

/// Skipping a count shows later recoveries that a history was passed over.
fn next_count(drawn: &Drawn) -> u32 {
    let least = drawn.plan.map.generation().count.saturating_add(drawn.passes_over_rerun.into());
    drawn.met.last().map_or(0, |it| it.count).max(least).saturating_add(1)
}

fn ancestry(drawn: &Drawn, ancestors: BTreeSet<Generation>, attempt: Attempt) -> Ancestry {
    let Drawn { plan, cells, .. } = drawn;
    let count = next_count(drawn);
    // Even a spare's folder may have a disk of a cell that no surveyed map knows.
    let has_whole_cell = |server| {
        cells.iter().any(|it| it.verdict == Verdict::Whole && it.seats.servers.contains(server))
    };
    let mut given_up = plan.map.ancestry.given_up.clone();
    given_up.retain(|it, _| !plan.answering.contains(it));
    given_up.extend(plan.silent.iter().filter(|it| !has_whole_cell(it)).map(|&it| (it, count)));
    Ancestry {
        generation: Generation { count, id: attempt.id },
        ancestors,
        given_up,
        salvaged: plan.map.ancestry.salvaged.clone(),
    }
}

fn begin_mend(map: &mut Map, cells: &[Judged]) {
    let begun = cells.iter().map(|it| it.table.mend_serial).max().unwrap_or(0);
    let lost = cells.iter().filter(|it| it.verdict == Verdict::Lost).map(|it| it.cell);
    map.losses.begin_mend(begun, lost);
    let may_be_old =
        |it: &&Judged| matches!(it.verdict, Verdict::Salvaged { .. }) || it.table.is_unmended;
    let serial = map.losses.serial();
    map.ancestry.salvaged.extend(cells.iter().filter(may_be_old).map(|it| (it.cell, serial)));
}
