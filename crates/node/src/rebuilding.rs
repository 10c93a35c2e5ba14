//! Whether a server obeys an operator's order to host a new coordinator.
//!
//! The new coordinator's log starts far above the old one's, and its seats have a far higher
//! generation. So old hosts that return learn that they have lost their seats, and a replica with
//! an old disk catches up as usual.

use std::time::Duration;

use huddle_base::Time;
use huddle_coordinator::Coordinator;
use huddle_wire::Map;

use crate::membership::Membership;

/// A server refuses unless the old coordinator has been silent for this long. Derived: one that
/// works answers every server at least every five seconds.
const SILENCE_MIN: Duration = Duration::from_secs(10);
/// Far below the highest term and index that a replica accepts. Derived from that limit.
const VERSION_MAX: u64 = 1 << 60;

/// Whether the server should make a new disk from `map`, or has one already; or why it refuses.
pub(crate) fn is_needed(
    now: Time,
    map: &Map,
    membership: &Membership,
    coordinator: Option<&Coordinator>,
) -> Result<bool, String> {
    let (me, hosts) = (membership.me().id, map.coordinator.servers);
    let is_sound = map.is_rebuilt()
        && map.version < VERSION_MAX
        && map.format_version.is_readable()
        && map.coordinator.generation == map.version
        && hosts.iter().filter(|&&host| host == me).count() == 1;
    if !is_sound || membership.map().is_none() {
        return Err(format!("server {me} has no part in such a coordinator"));
    }
    // Earlier releases also start from too few servers' maps.
    if !map.was_rebuilt_by_0_5() {
        return Err(format!("server {me} takes this order only from a gateway of 0.5 or later"));
    }
    if coordinator.is_some_and(|it| it.replica().applied() >= map.version) {
        return Ok(false);
    }
    // It may have heard of the new coordinator from the other two hosts already.
    if membership.hosts() == map.coordinator {
        return Ok(true);
    }
    if membership.map_version() >= map.version {
        return Err(format!("server {me} knows of a newer coordinator"));
    }
    // Its own map may be the last that has the setting, and must stay on its disk until then.
    if membership.map().is_some_and(|held| map.lacks_settings_of(held)) {
        return Err(format!("server {me} has just heard of a later setting"));
    }
    if membership.coordinator_silence(now) < SILENCE_MIN {
        let seconds = SILENCE_MIN.as_secs();
        return Err(format!("server {me} hasn't been without a coordinator for {seconds} s yet"));
    }
    Ok(true)
}
