//! How far the cells have come since a plan was applied.

use huddle_wire::control::survey::Survey;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, Map};

/// What is left of a recovery.
#[derive(Clone, Debug, PartialEq)]
pub struct Progress {
    /// The cells that don't serve all their keys yet.
    pub waiting: Vec<CellId>,
    /// The step of the mend, if one is under way.
    pub step: Option<RecoveryStep>,
    /// The peer addresses of the servers to ask next.
    pub addresses: Vec<String>,
}

impl Progress {
    /// Judges `surveys` of the generation that began with the map `first`, or of later ones.
    pub fn of(first: &Map, surveys: &[Survey]) -> Self {
        let current = surveys.iter().filter_map(|it| Some((it.map.as_deref()?, it.serves)));
        let current = current.filter(|(map, _)| {
            map.generation() == first.generation() || map.ancestry.descends_from(first.generation())
        });
        let maps = current.clone().map(|it| it.0);
        let map = maps.max_by_key(|it| (it.generation(), it.version)).unwrap_or(first);
        let holding = Vec::from_iter(map.live_cells().filter(|it| !it.1.is_being_added()));
        let waits = |cell: &CellId| {
            map.losses.step.is_some() || current.clone().all(|it| it.1 != Some(*cell))
        };
        let seated = holding.iter().flat_map(|it| it.1.seats.servers);
        Self {
            waiting: holding.iter().map(|it| it.0).filter(waits).collect(),
            step: map.losses.step,
            addresses: seated.filter_map(|it| Some(map.server(it)?.peer_address.clone())).collect(),
        }
    }
}
