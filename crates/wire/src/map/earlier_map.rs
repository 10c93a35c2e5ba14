//! Decodes the maps that formats 5 to 7 stored. All of them are of the first generation.

use serde::Deserialize;

use crate::generation::Ancestry;
use crate::recovery::Losses;
use crate::version::{FormatVersion, Formats};
use crate::{CellEntry, Homes, Map, Promised, Seats, ServerEntry, Settings};

/// A [`Map`] without what format 8 added.
#[derive(Clone, Deserialize)]
pub struct EarlierMap {
    version: u64,
    format_version: FormatVersion,
    servers: Vec<ServerEntry>,
    cells: Vec<CellEntry>,
    coordinator: Seats,
    homes: Homes,
    settings: Settings,
    capacity_serial: u64,
    promised: Promised,
    losses: Losses,
}

impl From<EarlierMap> for Map {
    fn from(map: EarlierMap) -> Self {
        // It shows neither an order, nor that a successor has served and may assume one.
        let is_budget_ordered = map.cells.iter().any(|cell| cell.seats.change.is_some());
        Self {
            version: map.version,
            formats: Formats::at(map.format_version),
            servers: map.servers,
            cells: map.cells,
            coordinator: map.coordinator,
            homes: map.homes,
            settings: map.settings,
            capacity_serial: map.capacity_serial,
            promised: map.promised,
            losses: map.losses,
            is_budget_ordered,
            ancestry: Ancestry::default(),
            seating: Default::default(),
            places_by_tag: false,
            ordered: Default::default(),
            service: Default::default(),
        }
    }
}
