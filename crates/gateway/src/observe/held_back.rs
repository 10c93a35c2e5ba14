//! Says when a limit that an operator can raise is what keeps placement from saving more.
//!
//! It reads only the cluster's status and this gateway's counters, and changes nothing.

use huddle_admin::ClusterStatus;
use huddle_client::Counters;
use huddle_placement::move_room_bytes;
use huddle_wire::coordination::{Overview, Report};
use huddle_wire::policy::Reason;
use huddle_wire::{Map, MoveBudget, Placement};
use serde::{Deserialize, Serialize};

/// The budget is short once a move must save this many times its price to win a permit. Guessed: the
/// moves that are left out below that would save little.
const SHORT_TIMES_PRICE: f32 = 1.5;
/// A cell is full if it has no room for a set of this many items, and can't make any.
const SET_ITEMS: u16 = 200;
/// Evidence is short if reads are forgotten sooner. Guessed: many read groups come back less often.
const EVIDENCE_SECONDS_MIN: f32 = 60.0;

/// One limit that holds the gain back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBack {
    /// `budget`, `capacity`, or the `memory for evidence`, `for bundles` or `for signs`.
    pub limit: String,
    /// What shows it, as a clause.
    pub reason: String,
    /// The command that raises the limit.
    pub command: String,
}

/// The limits that hold the gain back now.
pub(super) fn held_back(cluster: &ClusterStatus, counters: &Counters) -> Vec<HeldBack> {
    let ClusterStatus { map, overview: Some(overview), .. } = cluster else { return Vec::new() };
    let is_placing = map.settings.placement == Placement::Adaptive && !map.settings.moves_paused;
    if !is_placing || overview.accounts.per_second.if_hashed < 1.0 {
        return Vec::new();
    }
    let limits = [
        by_budget(map, overview),
        by_capacity(map, &overview.reports),
        by_evidence(&overview.reports),
        by_bundle_memory(cluster),
        by_signs(counters),
    ];
    limits.into_iter().flatten().collect()
}

fn by_evidence(reports: &[Report]) -> Option<HeldBack> {
    let is_short = |it: &&Report| {
        it.demand.evidence_seconds.is_some_and(|seconds| seconds < EVIDENCE_SECONDS_MIN)
    };
    let (short, all) = (reports.iter().filter(is_short).count(), reports.len());
    (2 * short > all).then(|| HeldBack {
        limit: "memory for evidence".into(),
        reason: format!("{short} of {all} cells forget a read within {EVIDENCE_SECONDS_MIN} s"),
        command: "huddle admin evidence-bytes 64MiB".into(),
    })
}

fn by_bundle_memory(cluster: &ClusterStatus) -> Option<HeldBack> {
    let counts = cluster.servers.iter().filter_map(|it| Some(it.replica.as_ref()?.bundles));
    let full = Vec::from_iter(counts.clone().filter_map(|it| it.full_memory_bytes));
    let (larger_mebibytes, all) = (full.iter().max()?.div_ceil(1 << 19), counts.count());
    (2 * full.len() > all).then(|| HeldBack {
        limit: "memory for bundles".into(),
        reason: format!(
            "{} of {all} servers have filled it, and need a restart for more",
            full.len()
        ),
        command: format!("huddle server --bundle-memory {larger_mebibytes}MiB"),
    })
}

fn by_signs(counters: &Counters) -> Option<HeldBack> {
    // The signs of shared items have a quarter of the memory, and may be the ones that are full.
    let larger_mebibytes = counters.sign_bytes.div_ceil(1 << 17);
    counters.are_signs_full.then(|| HeldBack {
        limit: "memory for signs".into(),
        reason: "this gateway forgets where bundles are, and needs a restart for more".into(),
        command: format!("huddle gateway --sign-bytes {larger_mebibytes}MiB"),
    })
}

fn by_budget(map: &Map, overview: &Overview) -> Option<HeldBack> {
    let (price, scarcity_price) = (overview.accounts.move_price, overview.accounts.scarcity_price);
    let budget = map.asked_move_budget();
    // Permits are also withheld while moves don't pay, and a larger budget would not change that.
    let is_used = overview.moved_last_minute + overview.paid_for_copies_last_minute >= budget / 2;
    let larger = match MoveBudget::Auto.items(map.live_cells().count()) / 2 >= budget {
        true => MoveBudget::Auto,
        false => MoveBudget::Items(budget.saturating_mul(2)),
    };
    (is_used && scarcity_price > SHORT_TIMES_PRICE * price).then(|| HeldBack {
        limit: "budget".into(),
        reason: format!(
            "a move costs {price:.0} visits, but must save {scarcity_price:.0} to fit in it"
        ),
        command: format!("huddle admin move-budget {larger}"),
    })
}

fn by_capacity(map: &Map, reports: &[Report]) -> Option<HeldBack> {
    let capacity_bytes = map.settings.capacity_bytes;
    let bytes = reports.iter().fold(0_u64, |sum, it| sum.saturating_add(it.bytes));
    let mean_bytes = bytes / reports.len().max(1) as u64;
    let limit_bytes = move_room_bytes(capacity_bytes, mean_bytes, Reason::Gather);
    // A cell also has no room once it holds too large a share of the items, whatever its capacity.
    let is_full = |it: &&Report| {
        let set_bytes = (it.bytes / it.items.max(1)).saturating_mul(SET_ITEMS.into());
        let is_near_capacity = it.bytes.saturating_add(set_bytes) > limit_bytes / 12 * 11;
        is_near_capacity && it.demand.room_items < SET_ITEMS && !it.demand.holds_cold_items
    };
    let full: Vec<_> = reports.iter().filter(is_full).map(|report| report.cell).collect();
    let mut queues = reports.iter().flat_map(|report| &report.demand.queues);
    // Routers choose no anchor that is full, so nothing queues once most cells are.
    let is_felt = 2 * full.len() > reports.len() || queues.any(|it| full.contains(&it.target));
    let larger_mebibytes = (capacity_bytes / 4).saturating_mul(5).div_ceil(1 << 20);
    (is_felt && reports.len() > 1).then(|| HeldBack {
        limit: "capacity".into(),
        reason: format!("{} of {} cells have no room for another set", full.len(), reports.len()),
        command: format!("huddle admin capacity {larger_mebibytes}MiB"),
    })
}
