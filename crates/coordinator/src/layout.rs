//! The map with what it takes to keep it, and each change that can be made to it.
//!
//! A cell only moves forward through its stages. The goal always shares the slots among the cells
//! that are active or founding. Whether a change is wise is decided in `orders` and `seating`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_wire::coordination::Report;
use huddle_wire::{
    CellEntry, CellId, CellStage, Group, Homes, Map, Promised, Seats, ServerEntry, ServerId,
    Settings, Time, probe,
};
use serde::{Deserialize, Serialize};

use crate::homes::{self, Hands};
use crate::roster::Roster;
use crate::seating;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub map: Arc<Map>,
    /// Where the slots should be.
    pub goal: Homes,
    /// Servers that lost a seat and have had none since. Somebody may be about to switch them off.
    pub replaced: BTreeSet<ServerId>,
    /// The most bytes that any removed cell ever held. An old disk may still have them.
    pub removed_peak_bytes: u64,
    hands: Hands,
}

/// A round's layout: the committed one until something changes it.
pub(crate) type Draft<'a> = Cow<'a, Layout>;

impl Layout {
    /// The first layout. The `founders` lowest ids of `servers`, which is sorted, form its cells.
    pub fn found(
        servers: Vec<ServerEntry>,
        founders: usize,
        coordinator: Seats,
        settings: Settings,
    ) -> Self {
        let trios = seating::form_trios(&servers[..founders]);
        let homes = Homes::even(u16::try_from(trios.len()).expect("the roster is bounded"));
        let cells = trios.into_iter().zip(homes.runs()).map(|(servers, (slots, _))| CellEntry {
            seats: Seats { generation: 0, servers },
            stage: CellStage::New,
            founding_slots: Some(slots),
        });
        let (cells, goal) = (cells.collect(), homes.clone());
        let promised = Promised::from(&settings);
        let map = Map {
            version: 1,
            servers,
            cells,
            coordinator,
            homes,
            settings,
            capacity_serial: 0,
            promised,
        };
        Self {
            map: Arc::new(map),
            goal,
            replaced: BTreeSet::new(),
            removed_peak_bytes: 0,
            hands: Hands::default(),
        }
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
        let seats = Seats { generation: 0, servers };
        self.map_mut().cells.push(CellEntry { seats, stage: CellStage::New, founding_slots: None });
    }

    pub fn set_stage(&mut self, cell: CellId, stage: CellStage) {
        let members_before = self.members();
        self.map_mut().cells[usize::from(cell.0)].stage = stage;
        let members = self.members();
        if members != members_before {
            self.goal = homes::share_out(&self.goal, &members);
        }
    }

    /// The cells that should be homes.
    pub fn members(&self) -> Vec<CellId> {
        let cells = self.map.live_cells().filter(|(_, cell)| match cell.stage {
            CellStage::New => cell.founding_slots.is_some(),
            stage => stage == CellStage::Active,
        });
        cells.map(|(id, _)| id).collect()
    }

    pub fn reseat(&mut self, group: Group, leaver: ServerId, successor: ServerId) {
        self.replaced.insert(leaver);
        self.replaced.remove(&successor);
        let seats = match group {
            Group::Coordinator => &mut self.map_mut().coordinator,
            Group::Cell(cell) => &mut self.map_mut().cells[usize::from(cell.0)].seats,
        };
        seats.generation += 1;
        seats.servers = seats.servers.map(|held| if held == leaver { successor } else { held });
    }
}

/// Makes a cell the home of the slots that it has been handed, and says whether there were any.
pub(crate) fn follow_slots(draft: &mut Draft<'_>, report: &Report) -> bool {
    let mut changed = false;
    for &(slots, count) in &report.slots {
        for news in draft.hands.below(slots, count) {
            let layout = draft.to_mut();
            layout.hands.set(news, count);
            layout.map_mut().homes.assign(news, report.cell);
            changed = true;
        }
    }
    changed
}

/// Moves a cell on to the stage that its report shows it to have reached.
pub(crate) fn follow_stage(draft: &mut Draft<'_>, now: Time, roster: &Roster, report: &Report) {
    // A new cell's seats may change at any time, so a report may come from its former holders.
    let has_begun = |seats: Seats| {
        let is_ready =
            |&&holder: &&_| roster.is_ready(now, holder, Group::Cell(report.cell), seats);
        seats.servers.iter().filter(is_ready).count() >= 2
    };
    match draft.map.cell(report.cell).map(|cell| (cell.stage, cell.seats)) {
        Some((CellStage::New, seats)) if has_begun(seats) => {
            draft.to_mut().set_stage(report.cell, CellStage::Active)
        }
        // Until the map knows its slots' new homes, routers still need this cell's redirects.
        Some((CellStage::Draining, _))
            if report.drained && draft.map.homes.runs().all(|(_, home)| home != report.cell) =>
        {
            probe::hit("coordinator: removed a drained cell");
            let layout = draft.to_mut();
            layout.removed_peak_bytes = layout.removed_peak_bytes.max(report.peak_bytes);
            layout.set_stage(report.cell, CellStage::Removed);
        }
        _ => {}
    }
}

/// The layout to log, if it differs from the committed one. A changed map gets the next version.
pub(crate) fn finish(draft: Draft<'_>, committed: &Layout) -> Option<Layout> {
    let Cow::Owned(mut layout) = draft else { return None };
    if layout.map != committed.map {
        layout.map_mut().version += 1;
    }
    (layout != *committed).then_some(layout)
}

/// The servers that should hear of a new map at once. The rest get it at their next heartbeat.
pub(crate) fn concerned(before: Option<&Map>, after: &Map) -> BTreeSet<ServerId> {
    let Some(before) = before.filter(|before| before.settings == after.settings) else {
        return after.servers.iter().map(|server| server.id).collect();
    };
    let cells = (0..).map(CellId).take(after.cells.len());
    let changed_cells =
        cells.filter(|&cell| before.cell(cell) != after.cell(cell)).map(Group::Cell);
    let changed_hosts = (before.coordinator != after.coordinator).then_some(Group::Coordinator);
    let seats =
        changed_cells.chain(changed_hosts).flat_map(|it| [before.seats(it), after.seats(it)]);
    seats.flatten().flat_map(|seats| seats.servers).collect()
}
