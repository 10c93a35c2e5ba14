//! When a committed change of a setting or a user may be confirmed.
//!
//! A recovery takes the settings from the servers' maps, and not from the coordinator's log. So a change
//! must be *saved* as a write is, by two servers of each cell. It must also be *in force*, which for
//! some settings takes more.

use huddle_base::planted::{self, Bug};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::service::Change;
use huddle_wire::{CellEntry, Map, MoveBudget, ServerId};

use crate::SILENCE;
use crate::orders::Observations;

/// The first map that had an order's change. Later ones needn't be waited for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stamp {
    version: u64,
    capacity_serial: u64,
}

impl Stamp {
    pub fn of(map: &Map) -> Self {
        Self { version: map.version, capacity_serial: map.capacity_serial }
    }
}

/// Every order does, unless it is about cells or seats.
pub(crate) fn changes_a_setting(order: &Order) -> bool {
    !matches!(
        order,
        Order::AddCell
            | Order::AddCells(_)
            | Order::DrainCell(_)
            | Order::CancelDrain(_)
            | Order::Replace(_)
            | Order::ReplaceAtOnce(_)
            | Order::Retire(_)
    )
}

impl Observations<'_> {
    /// The answer to a committed order for a setting, unless it is worth waiting for a better.
    pub fn confirm_setting(self, committed: &Map, order: &Order, stamp: Stamp) -> Option<Effect> {
        let (settings, asked) = (&committed.settings, committed.asked_move_budget());
        let still_stands = match *order {
            Order::SetCapacity(bytes) => committed.promised.capacity_bytes == bytes,
            Order::SetMoveBudget(items) => settings.move_budget == MoveBudget::Items(items),
            Order::SetAutomaticMoveBudget => settings.move_budget == MoveBudget::Auto,
            Order::SetReadLimit(limit) => settings.read_limit == limit,
            Order::SetMovePrice(price) => settings.move_price == price,
            Order::SetEvidenceBytes(bytes) => settings.evidence_bytes == bytes,
            Order::PauseMoves(paused) => settings.moves_paused == paused,
            _ => true,
        };
        let is_lowering = matches!(order, Order::SetMoveBudget(_) | Order::SetAutomaticMoveBudget)
            && committed.promised.move_budget != asked;
        if !still_stands || (is_lowering && self.permits_taken > asked) {
            return Some(Effect::Pending);
        }
        let is_done = !is_lowering
            && self.is_saved(committed, order, stamp.version)
            && self.is_obeyed(committed, order, stamp);
        is_done.then_some(Effect::Done)
    }

    /// Operators must be able to steer a cluster that has a dead cell, so their settings pass over up to half
    /// of the cells. Users and eviction don't, since that cell may be all that a recovery finds.
    fn is_saved(self, map: &Map, order: &Order, version: u64) -> bool {
        let has_two = |cell: &CellEntry, holds: &dyn Fn(ServerId) -> bool| {
            cell.seats.servers.into_iter().filter(|&it| holds(it)).count() >= 2
        };
        let may_lack_it = |cell| {
            !matches!(order, Order::Configure(_))
                && has_two(cell, &|it| self.liveness.silent_for(self.now, it) >= SILENCE)
        };
        let cells = map.live_cells().map(|(_, cell)| cell);
        let (saved, lacking): (Vec<_>, Vec<_>) =
            cells.partition(|cell| has_two(cell, &|it| self.has_synced(it, version)));
        (lacking.len() <= saved.len() && lacking.into_iter().all(may_lack_it))
            || (planted::is_on(Bug::ConfirmUnsavedSetting) && !matches!(order, Order::Configure(_)))
    }

    fn is_obeyed(self, map: &Map, order: &Order, stamp: Stamp) -> bool {
        let is_known_to_all = || self.unaware_of(map, stamp.version).is_none();
        match order {
            // A server that hasn't heard of a pause may lead, now or later, and spend its cell's permits.
            Order::PauseMoves(true) => !self.has_permits_out || is_known_to_all(),
            Order::Finalize => self.is_finalized(map),
            Order::Configure(changes) => changes.iter().all(|change| match change {
                Change::User { .. } => true,
                // Even a cell that is salvaged from any one disk must not evict keys that are no longer a cache's.
                _ if change.chooses_victims() && !is_known_to_all() => false,
                _ => self.reports(map).is_ok_and(|reports| {
                    reports.iter().all(|it| it.rules_serial >= stamp.capacity_serial)
                }),
            }),
            _ => true,
        }
    }

    /// A server with a seat in a cell that isn't known to have synced that version of the map.
    pub fn unaware_of(self, map: &Map, version: u64) -> Option<ServerId> {
        let mut seated = map.live_cells().flat_map(|(_, entry)| entry.seats.servers);
        seated.find(|&it| !self.has_synced(it, version))
    }

    fn has_synced(self, server: ServerId, version: u64) -> bool {
        self.liveness.alive(self.now, server).is_some_and(|it| it.map_version >= version)
    }
}
