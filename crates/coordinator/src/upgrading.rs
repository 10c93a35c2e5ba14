//! Finalizes an upgrade, in two steps.
//!
//! 1. An operator's order raises the map's *minimum* format. Each server syncs that to its folder, and disconnects the
//!    programs that lack it.
//! 2. Once all say so, the format becomes *active*, and each cell's leader logs it.
//!
//! So no byte of the new format exists until every seated server can read it, and can no longer go back. The second
//! step needs only the map, so any leader resumes it.

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::coordination::Heartbeat;
use huddle_wire::version::{FormatVersion, Formats, Supported};
use huddle_wire::{Map, ServerId};

use crate::agreement::Agreement;
use crate::layout::Draft;
use crate::liveness::Liveness;
use crate::orders::Observations;
use crate::orders::Refusal::{self, Never, NotYet};

/// A new cluster has nothing to go back to, so it begins by finalizing what all its founders speak.
pub(crate) fn founding_formats(liveness: &Liveness) -> Formats {
    let active = Supported::by_this_build().oldest;
    let common = liveness.heartbeats().map(|it| it.program.newest()).min();
    Formats { active, minimum: common.unwrap_or(active).max(active) }
}

impl<'a> Observations<'a> {
    /// The first step. It does nothing if no program is newer than the minimum.
    pub fn finalize(self, draft: &mut Draft<'_>) -> Result<(), Refusal> {
        let heard = self.hear_all(&draft.map).map_err(|server| {
            NotYet(format!("server {server} is down: start it on the new release, or replace it"))
        })?;
        let newest = heard.iter().map(|it| it.program.newest()).max();
        let Some(format) = newest.filter(|&it| it > draft.map.formats.minimum) else {
            return Ok(());
        };
        for Heartbeat { server, program, .. } in heard {
            let (server, release) = (server.id, &program.release);
            if program.newest() < format {
                return Err(Never(format!(
                    "server {server} still runs {release}: install the new release, and run huddle admin roll"
                )));
            }
            if program.oldest_caller.is_some_and(|it| it < format) {
                return Err(NotYet(format!(
                    "a gateway or a tool of the earlier release is connected to server {server}: upgrade or stop it"
                )));
            }
        }
        for (cell, _) in draft.map.live_cells() {
            if let Agreement::Differs(_) = self.liveness.agreement(self.now, &draft.map, cell) {
                return Err(NotYet(format!("the replicas of cell {cell} differ")));
            }
        }
        probe::hit("coordinator: raised the minimum format");
        draft.to_mut().map_mut().formats.minimum = format;
        Ok(())
    }

    /// Takes the second step, once it is due.
    pub fn advance_formats(self, draft: &mut Draft<'_>) {
        let mut formats = draft.map.formats.spoken();
        // A recovery may have gone on from a map that lacked the first step. Only an order can have raised a folder.
        let folders = self.liveness.heartbeats().filter_map(|it| it.program.versions.minimum);
        formats.minimum = folders.fold(formats.minimum, FormatVersion::max);
        if formats.active < formats.minimum && self.have_all_synced(&draft.map, formats.minimum) {
            probe::hit("coordinator: activated a format");
            formats.active = formats.minimum;
        }
        if formats != draft.map.formats {
            draft.to_mut().map_mut().formats = formats;
        }
    }

    fn have_all_synced(self, map: &Map, minimum: FormatVersion) -> bool {
        let has_synced = |Heartbeat { program, .. }: &&Heartbeat| {
            program.versions.minimum >= Some(minimum)
                && program.oldest_caller.is_none_or(|it| it >= minimum)
        };
        planted::is_on(Bug::ActivateEarly)
            || self.hear_all(map).is_ok_and(|heard| heard.iter().all(has_synced))
    }

    /// Whether both steps are done, and every cell has logged the format.
    pub fn is_finalized(self, map: &Map) -> bool {
        let Formats { active, minimum } = map.formats;
        let has_logged =
            self.reports(map).is_ok_and(|all| all.iter().all(|it| it.format >= active));
        active == minimum && has_logged
    }

    /// The heartbeats of all servers that run, or else one that isn't heard and may be sent log entries. A spare
    /// that is down holds nothing up: the handshake or the map gives it the minimum before it gets any work.
    fn hear_all(self, map: &Map) -> Result<Vec<&'a Heartbeat>, ServerId> {
        let is_heard = |&server: &ServerId| {
            self.liveness.alive(self.now, server).is_some()
                && self.liveness.is_heard_since(self.asked_at, server)
        };
        let copying = map.seating.successions.values().filter_map(|it| it.successor);
        if let Some(server) = map.seated().chain(copying).find(|it| !is_heard(it)) {
            return Err(server);
        }
        Ok(map.servers.iter().filter_map(|it| self.liveness.alive(self.now, it.id)).collect())
    }
}
