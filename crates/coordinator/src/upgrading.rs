//! Raises the cluster's format version once every server supports a higher one.
//!
//! This only chooses a good moment. Safety doesn't depend on it: a server that went back to an
//! older build just before the raise is refused by the others (see [`huddle_wire::version`]).

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::version::{FormatVersion, Supported};
use huddle_wire::{Map, ServerId};

use crate::layout::Draft;
use crate::liveness::Liveness;

/// A server without a seat holds an upgrade back until it has been silent for this long. The map
/// lists servers that are gone for good. Guessed: longer than a restart takes.
const SPARE_SILENCE: Duration = Duration::from_secs(60);

/// Raises the version in the draft, if it can be raised.
pub(crate) fn raise_version(draft: &mut Draft<'_>, now: Time, liveness: &Liveness) {
    // No server that speaks less can take part, so none is waited for.
    let oldest = Supported::by_this_build().oldest;
    if draft.map.format_version < oldest {
        draft.to_mut().map_mut().format_version = oldest;
    }
    // Asked first, since it is false in nearly every cycle and the rest looks at every seat.
    if !is_under_way(&draft.map, now, liveness) {
        return;
    }
    // A server that is down may come back on any build, so it counts as `None`, which is below
    // every version.
    let common = offers(&draft.map, now, liveness).map(|(_, newest)| newest).min().flatten();
    if let Some(version) = common.filter(|&version| version > draft.map.format_version) {
        probe::hit("coordinator: raised the format version");
        draft.to_mut().map_mut().format_version = version;
    }
}

/// The servers that keep the version from being raised, while any server supports a higher one.
pub(crate) fn awaited(map: &Map, now: Time, liveness: &Liveness) -> Vec<ServerId> {
    if !is_under_way(map, now, liveness) {
        return Vec::new();
    }
    let behind =
        offers(map, now, liveness).filter(|&(_, newest)| newest <= Some(map.format_version));
    behind.map(|(server, _)| server).collect()
}

fn is_under_way(map: &Map, now: Time, liveness: &Liveness) -> bool {
    let mut alive = liveness.heartbeats().filter(|it| liveness.alive(now, it.server.id).is_some());
    alive.any(|heartbeat| heartbeat.newest_version > map.format_version)
}

/// Each server that counts, with the newest version that it supports if it is up.
fn offers(
    map: &Map,
    now: Time,
    liveness: &Liveness,
) -> impl Iterator<Item = (ServerId, Option<FormatVersion>)> {
    let mut gone = liveness.silent(now, map, SPARE_SILENCE);
    gone.retain(|&server| {
        map.cell_of(server).is_none() && !map.coordinator.servers.contains(&server)
    });
    let counted = map.servers.iter().filter(move |it| gone.binary_search(&it.id).is_err());
    counted.map(move |it| {
        (it.id, liveness.alive(now, it.id).map(|heartbeat| heartbeat.newest_version))
    })
}
