//! Once faults stop, groups spread over the domains as far as the spares allow, and then seats stay put.

use huddle_wire::{Group, Map};

use crate::checks::{Checked, Promise, ensure};
use crate::world::{SECOND, World};

/// Longer than the coordinator watches a server before it moves a seat there.
const STILL_FOR: u64 = 13 * SECOND;
const ROUNDS_MAX: usize = 4;

impl World {
    pub fn await_spread(&mut self) -> Checked {
        if !self.scenario.has_domains() {
            return Ok(());
        }
        let changes = |map: &Map| {
            map.coordinator.generation + map.cells.iter().map(|it| it.seats.generation).sum::<u64>()
        };
        for _ in 0..ROUNDS_MAX {
            let before = self.newest_map();
            self.run_for(STILL_FOR)?;
            self.await_quiescence()?;
            if let Some(map) =
                self.newest_map().filter(|it| Some(changes(it)) == before.as_deref().map(changes))
            {
                return self.check_spread(&map);
            }
        }
        ensure(false, Promise::Rest, || "seats go on moving".into())
    }

    fn check_spread(&self, map: &Map) -> Checked {
        let spares = Vec::from_iter(map.servers.iter().filter(|it| {
            self.servers[it.id.0 as usize].folder.borrow().disks.is_empty()
                && !map.seating.dismissed.contains_key(&it.id)
        }));
        let could_be_helped = |&group: &Group| {
            let domains = map.domains_of(map.seats(group).into_iter().flat_map(|it| it.servers));
            spares.iter().any(|spare| !domains.contains(&*spare.domain))
        };
        let group = map.crowded_groups().find(could_be_helped);
        ensure(group.is_none(), Promise::Rest, || {
            format!("{group:?} stays crowded beside {spares:?}")
        })
    }
}
