//! Gives a spare the seat of a server whose disk or link stays slow.
//!
//! Each heartbeat says how its server fares. Only a fault of one machine is cured by another, so a server is replaced
//! only if its two peers have been sound all the while, few others are slow, and its cell hasn't just had that cure.
//!
//! Invariant: the cell is never the weaker for it. The slow server keeps its seat until the spare has copied the cell
//! (`successions`), and the cell stays in as many domains.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::seating::Succession;
use huddle_wire::{CellId, CellStage, Group, ServerEntry, ServerId};

use crate::domains::gain;
use crate::layout::Draft;
use crate::orders::Observations;
use crate::seat_assignment::SeatAssigner;

/// If more servers are slow than one for so many cells, and than the next number, they share a cause. Guessed.
const CELLS_PER_SLOW_SERVER: usize = 10;
const SLOW_SERVERS_ALLOWED: usize = 2;
/// If a cell has another slow server this soon, its load is the likelier cause. Guessed.
const CURE_INTERVAL: Duration = Duration::from_secs(3600);

/// When this leader last planned such a change in each cell, and whose seat it was.
pub(crate) type Cures = BTreeMap<CellId, (Time, ServerId)>;

impl Observations<'_> {
    /// Begins to move one slow server's seat, unless another seat is moving without an order.
    pub fn replace_slow(self, draft: &mut Draft<'_>, cures: &mut Cures) {
        cures.retain(|_, (at, _)| self.now - *at < CURE_INTERVAL);
        let Some((cell, leaver, spare)) = self.plan_cure(draft, cures) else { return };
        probe::hit("coordinator: a slow server's seat is to move");
        cures.insert(cell, (self.now, leaver));
        let succession = Succession { leaver, successor: Some(spare), is_ordered: false };
        draft.to_mut().plan_succession(cell, succession);
        // Or it would soon be given another seat, to spread a cell or to relieve a server that is less slow.
        let dismissed = self.liveness.incarnation(leaver).map(|it| (leaver, it));
        draft.to_mut().map_mut().seating.dismissed.extend(dismissed);
    }

    fn plan_cure(self, draft: &Draft<'_>, cures: &Cures) -> Option<(CellId, ServerId, ServerId)> {
        let (map, record) = (&draft.map, |server| self.liveness.record_of(self.now, server));
        let seated = map.live_cells().flat_map(|(_, cell)| cell.seats.servers);
        let slow_count = seated.filter(|&it| record(it).is_often_slow()).count();
        let allowed = SLOW_SERVERS_ALLOWED.max(map.live_cells().count() / CELLS_PER_SLOW_SERVER);
        if !(1..=allowed).contains(&slow_count)
            || map.losses.step.is_some()
            || map.seating.successions.values().any(|it| !it.is_ordered)
            || planted::is_on(Bug::KeepSlowServer)
        {
            return None;
        }
        let is_settled = |cell, stage| {
            stage == CellStage::Active && !map.seating.successions.contains_key(&cell)
        };
        map.live_cells().filter(|&(cell, it)| is_settled(cell, it.stage)).find_map(
            |(cell, entry)| {
                let holders = entry.seats.servers;
                let leaver = holders.into_iter().find(|&it| record(it).is_slow())?;
                let is_alone = holders.iter().all(|&it| it == leaver || record(it).is_sound())
                    || planted::is_on(Bug::ReplaceBesideSlowPeers);
                // The same server is still there if its spare has failed.
                let is_untried = cures.get(&cell).is_none_or(|it| it.1 == leaver);
                let suits = |it: &ServerEntry| {
                    self.is_steady(map, it.id)
                        && (gain(map, holders, leaver, it.id) >= 0
                            || planted::is_on(Bug::ReplaceIntoCrowdedDomain))
                };
                let assigner = SeatAssigner { avoids_kept_disks: true, ..self.assigner(draft) };
                let spare = (is_alone && is_untried)
                    .then(|| assigner.successor_among(Group::Cell(cell), leaver, suits).ok())??;
                Some((cell, leaver, spare))
            },
        )
    }
}
