//! The plan: all that a recovery would do, drawn from one set of surveys.
//!
//! Its hash covers what the operator decides on, and the processes that were surveyed. It leaves out
//! what changes while a cluster serves, so that a plan can be confirmed under load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_wire::control::survey::{PlanHash, Source, Survey};
use huddle_wire::enrolment::Named;
use huddle_wire::generation::Generation;
use huddle_wire::own_limits::Conflict;
use huddle_wire::{CellId, CellStage, Group, Map, ServerId};
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{History, with_disks_set_aside};
use crate::obstacle::Obstacle;
use crate::routers;
use crate::seating::{Seating, seat_groups};
use crate::verdicts::{Judged, Verdict, judge_cells};

/// What a recovery would do.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// What the operator confirms.
    pub hash: PlanHash,
    /// The map that the new generation starts from. Its settings are the new ones.
    pub map: Arc<Map>,
    /// Every cell of that map.
    pub cells: Vec<CellPlan>,
    /// The new coordinator's hosts.
    pub hosts: [ServerId; 3],
    /// The servers that answered. All of them enter the new generation.
    pub answering: Vec<ServerId>,
    /// The servers that didn't.
    pub silent: Vec<ServerId>,
    /// Those of them that sat in a cell which is salvaged or lost. They must stay stopped.
    pub given_up: Vec<ServerId>,
    /// Disks with entries that aren't used. Each is set aside on its server.
    pub set_aside: Vec<(ServerId, CellId)>,
    /// Disks that their servers have found damaged, and whose replacements haven't caught up.
    pub damaged: Vec<(ServerId, CellId)>,
    /// The servers whose disks are of another history than the one that goes on.
    pub passed_over: Vec<ServerId>,
    /// The routers that may go on believing the servers which are given up, and that no server hears.
    pub silent_routers: Named,
    /// Whether the missing servers could serve those, or any router, so that the operator must vouch for them.
    pub needs_others_off: bool,
    /// Whether they could also serve after they have been off, so that the operator must vouch for their folders too.
    pub needs_others_gone: bool,
    /// Whether nothing shows that the cluster needs a recovery.
    pub is_needless: bool,
    /// Whether an earlier run has locked servers, which serve nothing until a plan is applied.
    pub is_paused: bool,
}

/// What becomes of one cell.
#[derive(Clone, Debug, PartialEq)]
pub struct CellPlan {
    /// The cell.
    pub cell: CellId,
    /// What is saved of it.
    pub verdict: Verdict,
    /// The items on the disk that it goes on from. For a lost cell, the last count that is known.
    pub items: Option<u64>,
    /// How many more that disk has lost to damaged values.
    pub lost_items: u64,
    /// The first of their keys, with their databases.
    pub lost_keys: Vec<Bytes>,
    /// Whether it is known to have gone on from old disks already.
    pub is_rolled_back: bool,
    /// Who sat in it.
    pub former_servers: [ServerId; 3],
    /// Who will; none if it is lost.
    pub servers: Option<[ServerId; 3]>,
    /// The one of those that doesn't run.
    pub absent: Option<ServerId>,
}

/// A plan, with what the charter needs beside it.
pub(crate) struct Drawn {
    pub plan: Plan,
    pub cells: Vec<Judged>,
    pub groups: BTreeMap<Group, Seating>,
    pub met: BTreeSet<Generation>,
    pub passes_over_rerun: bool,
}

/// Draws the plan for `surveys`, which are of one cluster, and sorted by their servers.
pub(crate) fn draw(surveys: &[Survey], keep: &[ServerId]) -> Result<Drawn, Obstacle> {
    let history = History::choose(surveys, keep)?;
    surveys.iter().try_for_each(|it| check_own_limits(it, &history.map))?;
    let (own, others): (Vec<_>, Vec<_>) = surveys.iter().partition(|it| history.includes(it));
    let cells =
        judge_cells(&history.map, &own, &history.earlier(&with_disks_set_aside(surveys)), keep)?;
    let History { map, met, passes_over_rerun } = history;
    let can_inherit = |it: &Judged| {
        let is_draining = map.cell(it.cell).is_some_and(|it| it.stage == CellStage::Draining);
        it.verdict != Verdict::Lost && (!is_draining || it.table.items > 0)
    };
    if !cells.iter().any(can_inherit) {
        return Err(Obstacle::NothingLeft);
    }
    let running = BTreeMap::from_iter(surveys.iter().map(|it| (it.server.id, &it.server)));
    let groups = seat_groups(&map, &cells, &running)?;

    let is_silent = |server: &ServerId| !running.contains_key(server);
    let damaged = Vec::from_iter(cells.iter().filter(|it| it.verdict != Verdict::Whole));
    let given_up = damaged.iter().flat_map(|it| it.seats.servers).filter(is_silent);
    let counts = own.iter().find_map(|it| it.item_counts.as_ref());
    let needs_mend = !damaged.is_empty()
        || map.losses.step.is_some()
        || cells
            .iter()
            .any(|it| it.table.is_unmended || it.table.mend_serial > map.losses.serial());
    let is_paused = surveys.iter().any(|it| !it.enrolment.locks().is_empty());
    let set_aside = unused_disks(surveys, &cells);
    let has_unused_disk = |server: &ServerId| set_aside.iter().any(|it| it.0 == *server);
    let passed_over = Vec::from_iter(others.iter().map(|it| it.server.id).filter(has_unused_disk));
    let silent_routers = routers::silent(&cells, surveys);
    let may_serve = routers::may_serve_alone(&map, &cells, surveys) || !silent_routers.is_empty();
    let plan = Plan {
        hash: hash(surveys, &map, &cells, &groups, keep),
        cells: cells.iter().map(|it| plan_cell(it, &groups, counts, surveys)).collect(),
        hosts: groups[&Group::Coordinator].servers,
        answering: running.keys().copied().collect(),
        silent: map.servers.iter().map(|it| it.id).filter(is_silent).collect(),
        given_up: BTreeSet::from_iter(given_up).into_iter().collect(),
        set_aside,
        damaged: damaged_disks(surveys),
        needs_others_off: may_serve && !planted::is_on(Bug::NeverAskForOthersOff),
        needs_others_gone: routers::would_pass_roll_call(&map, &cells, surveys),
        silent_routers,
        is_needless: !needs_mend && !is_paused && counts.is_some() && passed_over.is_empty(),
        is_paused,
        passed_over,
        map,
    };
    Ok(Drawn { plan, cells, groups, met, passes_over_rerun })
}

/// A charter lists every server that answers, so a new one could no longer tell that it is new.
fn check_own_limits(survey: &Survey, map: &Map) -> Result<(), Obstacle> {
    let mut conflicts = survey.own_limits.iter().flat_map(|it| it.conflicts(map, true));
    conflicts.try_for_each(|conflict| match conflict {
        Conflict::Refused(reason) => Err(Obstacle::OwnLimit(survey.server.id, reason)),
        Conflict::Overruled(_) => Ok(()),
    })
}

fn plan_cell(
    judged: &Judged,
    groups: &BTreeMap<Group, Seating>,
    counts: Option<&BTreeMap<CellId, u64>>,
    surveys: &[Survey],
) -> CellPlan {
    let mut sources =
        surveys.iter().filter(|it| judged.kept.get(&it.server.id) == Some(&Source::Damaged));
    let lost_keys = sources.find_map(|it| it.lost_keys.get(&judged.cell));
    let seating = groups.get(&Group::Cell(judged.cell));
    let reported = || counts?.get(&judged.cell).copied();
    CellPlan {
        cell: judged.cell,
        verdict: judged.verdict,
        items: seating.map(|_| judged.table.items).or_else(reported),
        lost_items: judged.table.lost_items,
        lost_keys: lost_keys.cloned().unwrap_or_default(),
        is_rolled_back: judged.table.is_unmended,
        former_servers: judged.seats.servers,
        servers: seating.map(|it| it.servers),
        absent: seating.and_then(|it| it.absent),
    }
}

fn unused_disks(surveys: &[Survey], cells: &[Judged]) -> Vec<(ServerId, CellId)> {
    let is_kept = |&(server, cell): &(ServerId, CellId)| {
        cells.iter().any(|it| it.cell == cell && it.kept.contains_key(&server))
    };
    let disks = surveys.iter().flat_map(|survey| {
        let filled = survey.disks.iter().filter(|it| it.log.last.index > 0);
        filled.map(|it| (survey.server.id, it.cell))
    });
    BTreeSet::from_iter(disks.filter(|it| !is_kept(it))).into_iter().collect()
}

fn damaged_disks(surveys: &[Survey]) -> Vec<(ServerId, CellId)> {
    let disks = surveys.iter().flat_map(|it| it.disks.iter().map(|disk| (it.server.id, disk)));
    let damaged = disks.filter(|(_, disk)| disk.source == Source::Damaged);
    damaged.map(|(server, disk)| (server, disk.cell)).collect()
}

fn hash(
    surveys: &[Survey],
    map: &Map,
    cells: &[Judged],
    groups: &BTreeMap<Group, Seating>,
    keep: &[ServerId],
) -> PlanHash {
    let processes = Vec::from_iter(surveys.iter().map(|it| (it.server.id, it.incarnation)));
    let source = |it: &Judged| it.kept.values().max().copied();
    let verdicts = Vec::from_iter(cells.iter().map(|it| (it.cell, it.verdict.word(), source(it))));
    let seats = Vec::from_iter(groups.values().map(|it| (it.servers, it.absent)));
    let keep = BTreeSet::from_iter(keep);
    let decided =
        (map.generation(), (&map.settings, &map.service), processes, verdicts, seats, keep);
    PlanHash(xxh3_64(&postcard::to_stdvec(&decided).expect("plain data always encodes")))
}
