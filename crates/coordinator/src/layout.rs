//! The *layout*: the cluster map, the state that the coordinator needs to maintain it, and each
//! change that can be made to them.
//!
//! A cell only moves forward through its stages, unless its drain is cancelled. The *goal* says
//! which cell each slot should have as its home, and always shares the slots among the cells that
//! are active or founding. Whether a change is allowed is decided in `orders`, `draining` and
//! `seat_assignment`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_base::Time;
use huddle_replica::Position;
use huddle_wire::coordination::Report;
use huddle_wire::seating::Succession;
use huddle_wire::version::Formats;
use huddle_wire::{
    CellEntry, CellId, CellStage, EarlierMap, Group, Homes, Map, Promised, SeatChange, Seats,
    ServerEntry, ServerId, Settings,
};
use serde::{Deserialize, Serialize};

use crate::homes::{self, ALL_SLOTS, HandoverCounts};
use crate::liveness::Liveness;
use crate::{draining, seat_assignment};

/// No slot changes hands this often before the coordinator hears of it. Derived: it asks for each.
const UNREPORTED_HANDOVERS_MAX: u32 = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout<M = Map> {
    pub map: Arc<M>,
    /// Where the slots should be.
    pub goal: Homes,
    /// The same, but draining cells still have their slots. A cancelled drain gets those back,
    /// because their items are the ones that are still in the cell.
    goal_without_drains: Homes,
    /// The draining cells that may seal themselves, whose drains can no longer be cancelled.
    pub final_drains: BTreeSet<CellId>,
    /// Servers that lost a seat and have had none in a cell since. Somebody may be about to switch them off.
    pub replaced: BTreeSet<ServerId>,
    /// The most bytes that any removed cell ever held. An old disk may still have them.
    pub removed_peak_bytes: u64,
    handover_counts: HandoverCounts,
}

impl From<Layout<EarlierMap>> for Layout {
    fn from(layout: Layout<EarlierMap>) -> Self {
        Self {
            map: Arc::new(Arc::unwrap_or_clone(layout.map).into()),
            goal: layout.goal,
            goal_without_drains: layout.goal_without_drains,
            final_drains: layout.final_drains,
            replaced: layout.replaced,
            removed_peak_bytes: layout.removed_peak_bytes,
            handover_counts: layout.handover_counts,
        }
    }
}

/// A cycle's layout: the committed one until something changes it.
pub(crate) type Draft<'a> = Cow<'a, Layout>;

impl Layout {
    /// The first layout. The `founders` lowest ids of `servers`, which is sorted, form its cells.
    pub fn found(
        servers: Vec<ServerEntry>,
        founders: usize,
        coordinator: Seats,
        settings: Settings,
        places_by_tag: bool,
        formats: Formats,
    ) -> Self {
        let trios = seat_assignment::form_trios(&servers[..founders]);
        let homes =
            Homes::even(u16::try_from(trios.len()).expect("the number of servers is bounded"));
        let cells = trios.into_iter().zip(homes.runs()).map(|(servers, (slots, _))| CellEntry {
            seats: Seats::new(0, servers),
            stage: CellStage::New,
            founding_slots: Some(slots),
        });
        let (cells, goal): (Vec<_>, _) = (cells.collect(), homes.clone());
        let promised = Promised::at_founding(&settings, cells.len());
        let map = Map {
            version: 1,
            formats,
            servers,
            cells,
            coordinator,
            homes,
            settings,
            capacity_serial: 0,
            losses: Default::default(),
            promised,
            is_budget_ordered: false,
            ancestry: Default::default(),
            seating: Default::default(),
            places_by_tag,
            ordered: Default::default(),
            service: Default::default(),
        };
        Self {
            map: Arc::new(map),
            goal_without_drains: goal.clone(),
            goal,
            final_drains: BTreeSet::new(),
            replaced: BTreeSet::new(),
            removed_peak_bytes: 0,
            handover_counts: HandoverCounts::default(),
        }
    }

    /// The layout of a coordinator that has only this map to start from: see `rebuilding`.
    pub fn rebuild(map: Arc<Map>) -> Self {
        let draining = map.live_cells().filter(|(_, entry)| entry.stage == CellStage::Draining);
        let mut layout = Self {
            goal: map.homes.clone(),
            goal_without_drains: map.homes.clone(),
            final_drains: draining.map(|(cell, _)| cell).collect(),
            replaced: BTreeSet::new(),
            removed_peak_bytes: 0,
            handover_counts: HandoverCounts::default(),
            map,
        };
        layout.handover_counts.set(ALL_SLOTS, layout.map.losses.handover_count);
        let members = layout.members();
        let even: Vec<_> = members.iter().map(|&cell| (cell, 0)).collect();
        let homes: BTreeSet<_> = layout.goal.runs().map(|(_, home)| home).collect();
        for leaver in homes.into_iter().filter(|it| !members.is_empty() && !members.contains(it)) {
            layout.goal = homes::share_by_room(&layout.goal, leaver, &even);
        }
        for &cell in &members {
            let share = homes::fair_share(&layout.goal, cell, members.len());
            let lacking: usize = share.iter().copied().map(homes::slot_count).sum();
            if lacking * 2 > homes::SLOT_COUNT / members.len() {
                share.into_iter().for_each(|slots| layout.goal.assign(slots, cell));
            }
        }
        layout.goal_without_drains = layout.goal.clone();
        layout
    }

    pub fn map_mut(&mut self) -> &mut Map {
        Arc::make_mut(&mut self.map)
    }

    /// Adds a server, or records its new address.
    pub fn register(&mut self, server: ServerEntry) {
        let servers = &mut self.map_mut().servers;
        match servers.binary_search_by_key(&server.id, |known| known.id) {
            Ok(position) => servers[position] = server,
            Err(position) => servers.insert(position, server),
        }
    }

    pub fn add_cell(&mut self, servers: [ServerId; 3]) {
        self.replaced.retain(|server| !servers.contains(server));
        self.map_mut().seating.dismissed.retain(|server, _| !servers.contains(server));
        let seats = Seats::new(0, servers);
        self.map_mut().cells.push(CellEntry { seats, stage: CellStage::New, founding_slots: None });
    }

    fn set_stage(&mut self, cell: CellId, stage: CellStage) {
        let entry = &mut self.map_mut().cells[usize::from(cell.0)];
        entry.stage = stage;
        entry.founding_slots.take_if(|it| *it == CellEntry::IN_DOUBT);
    }

    /// Makes a new cell active. Unless it was founded with slots, it takes a fair share of them.
    pub fn activate(&mut self, cell: CellId) {
        let was_member = self.members().contains(&cell);
        self.set_stage(cell, CellStage::Active);
        if was_member {
            return;
        }
        let is_draining = |(_, entry): &(_, &CellEntry)| entry.stage == CellStage::Draining;
        let count = self.members().len() + self.map.live_cells().filter(is_draining).count();
        for slots in homes::fair_share(&self.goal_without_drains, cell, count) {
            self.goal_without_drains.assign(slots, cell);
            self.goal.assign(slots, cell);
        }
        // Its share is larger if the drains are carried out.
        for slots in homes::fair_share(&self.goal, cell, self.members().len()) {
            self.goal.assign(slots, cell);
        }
    }

    pub fn begin_drain(&mut self, cell: CellId, rooms: &[(CellId, u64)]) {
        self.set_stage(cell, CellStage::Draining);
        self.goal = homes::share_by_room(&self.goal, cell, rooms);
    }

    pub fn cancel_drain(&mut self, cell: CellId) {
        self.set_stage(cell, CellStage::Active);
        let members = self.members();
        for (slots, home) in self.goal_without_drains.runs() {
            if members.contains(&home) {
                self.goal.assign(slots, home);
            }
        }
    }

    pub fn remove_cell(&mut self, cell: CellId, peak_bytes: u64) {
        self.removed_peak_bytes = self.removed_peak_bytes.max(peak_bytes);
        self.replaced.extend(self.map.cells[usize::from(cell.0)].seats.servers);
        self.final_drains.remove(&cell);
        self.set_stage(cell, CellStage::Removed);
        self.map_mut().seating.successions.remove(&cell);
        let mut settled = self.goal.clone();
        for (slots, home) in self.goal_without_drains.runs() {
            if self.map.cell(home).is_some_and(|entry| entry.stage == CellStage::Draining) {
                settled.assign(slots, home);
            }
        }
        self.goal_without_drains = settled;
    }

    /// Sets every slot's home, with a handover count so high that no delayed report can undo it.
    pub fn fix_homes(&mut self, homes: Homes) {
        let count = self.handover_counts.highest().saturating_add(UNREPORTED_HANDOVERS_MAX);
        self.handover_counts.set(ALL_SLOTS, count);
        let map = self.map_mut();
        (map.homes, map.losses.handover_count) = (homes, count);
    }

    /// The cells that should be homes.
    pub fn members(&self) -> Vec<CellId> {
        let cells = self.map.live_cells().filter(|(_, cell)| match cell.stage {
            CellStage::New => !cell.is_being_added(),
            stage => stage == CellStage::Active,
        });
        cells.map(|(id, _)| id).collect()
    }

    pub fn plan_succession(&mut self, cell: CellId, succession: Succession) {
        // Its disk is then known to be this cell's, and can be deleted if it never gets the seat.
        self.replaced.extend(succession.successor);
        self.map_mut().seating.successions.insert(cell, succession);
    }

    pub fn reseat(&mut self, group: Group, leaver: ServerId, successor: ServerId) {
        self.replaced.insert(leaver);
        if group != Group::Coordinator {
            self.replaced.remove(&successor);
        }
        let map = self.map_mut();
        let seats = match group {
            Group::Coordinator => &mut map.coordinator,
            Group::Cell(cell) => {
                map.seating.dismissed.remove(&successor);
                // An order for another seat still stands, but its copy was made under the former seats.
                let planned = map.seating.successions.remove(&cell);
                if let Some(it) = planned.filter(|it| it.is_ordered && it.leaver != leaver) {
                    map.seating.successions.insert(cell, Succession { successor: None, ..it });
                }
                let entry = &mut map.cells[usize::from(cell.0)];
                // The change is in no entry of the cell's own log.
                let change = SeatChange { former: leaver, successor, entry: Position::default() };
                entry.seats.change = Some(change);
                &mut entry.seats
            }
        };
        seats.generation += 1;
        seats.servers = seats.servers.map(|held| if held == leaver { successor } else { held });
    }
}

/// Makes a cell the home of the slots that it has been handed, and says whether there were any.
pub(crate) fn follow_slots(draft: &mut Draft<'_>, report: &Report) -> bool {
    let mut changed = false;
    for &(slots, count) in &report.slots {
        for news in draft.handover_counts.below(slots, count) {
            let layout = draft.to_mut();
            layout.handover_counts.set(news, count);
            layout.map_mut().homes.assign(news, report.cell);
            changed = true;
        }
    }
    changed
}

/// Whether a new cell can serve: all three holders have seeded their disks, or it is in doubt, and
/// two of them have shown that it has started.
pub(crate) fn has_begun(now: Time, liveness: &Liveness, cell: CellId, seats: Seats) -> bool {
    let is_seeded = |&holder: &_| {
        liveness.alive(now, holder).is_some_and(|it| it.seeded == Some((cell, seats.generation)))
    };
    let is_ready = |&&holder: &&_| liveness.is_ready(now, holder, Group::Cell(cell), seats);
    seats.servers.iter().all(is_seeded) || seats.servers.iter().filter(is_ready).count() >= 2
}

/// Lets the new cells run that can. One that was added stays new, and so holds nothing, until the map
/// `is_spread`.
pub(crate) fn activate_cells(
    draft: &mut Draft<'_>,
    now: Time,
    liveness: &Liveness,
    is_spread: bool,
) {
    let may_run = |&(cell, entry): &(CellId, &CellEntry)| {
        entry.stage == CellStage::New
            && (is_spread || !entry.is_being_added())
            && has_begun(now, liveness, cell, entry.seats)
    };
    for cell in Vec::from_iter(draft.map.live_cells().filter(may_run).map(|(cell, _)| cell)) {
        draft.to_mut().activate(cell);
    }
}

/// Moves a draining cell on to the stage that its report shows it to have reached.
pub(crate) fn follow_drain(draft: &mut Draft<'_>, report: &Report) {
    if draft.map.cell(report.cell).is_some_and(|it| it.stage == CellStage::Draining) {
        draining::follow(draft, report);
    }
}

/// The layout to log, if it differs from the committed one. A changed map gets the next version.
/// `entry` is where it will go in the log.
pub(crate) fn finish(draft: Draft<'_>, committed: &Layout, entry: Position) -> Option<Layout> {
    let Cow::Owned(mut layout) = draft else { return None };
    let mut hosts =
        committed.map.coordinator.servers.into_iter().zip(layout.map.coordinator.servers);
    if let Some((former, successor)) = hosts.find(|(before, after)| before != after) {
        layout.map_mut().coordinator.change = Some(SeatChange { former, successor, entry });
    }
    if layout.map != committed.map {
        layout.map_mut().version += 1;
    }
    (layout != *committed).then_some(layout)
}

/// The servers that should hear of a new map at once. The rest get it at their next heartbeat.
pub(crate) fn servers_to_notify(before: Option<&Map>, after: &Map) -> BTreeSet<ServerId> {
    let is_alike = |it: &&Map| it.has_same_essentials(after) && it.losses == after.losses;
    let Some(before) = before.filter(is_alike) else {
        return after.servers.iter().map(|server| server.id).collect();
    };
    let cells = (0..).map(CellId).take(after.cells.len());
    let successors = |cell| [before, after].map(|it| it.seating.successor_in(cell));
    let has_changed = |&cell: &_| {
        before.cell(cell) != after.cell(cell) || successors(cell)[0] != successors(cell)[1]
    };
    let spares = cells.clone().filter(has_changed).flat_map(successors).flatten();
    let changed_cells = cells.filter(has_changed).map(Group::Cell);
    let changed_hosts = (before.coordinator != after.coordinator).then_some(Group::Coordinator);
    let seats =
        changed_cells.chain(changed_hosts).flat_map(|it| [before.seats(it), after.seats(it)]);
    seats.flatten().flat_map(|seats| seats.servers).chain(spares).collect()
}
