//! Says what holds the server up, in the five kinds of wait that an operator knows.

use std::time::Duration;

use huddle_base::Time;
use huddle_replica::Wait as ReplicaWait;
use huddle_wire::Group;
use huddle_wire::control::survey::Enrolment;
use huddle_wire::waits::{Need, Wait};

use super::Node;
use crate::joining::rollbacks::seated_keepers;

/// A map that it has refused is named for this long. Guessed: its sender offers it every second.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);

impl Node {
    /// Why its replicas take no part or may not grow. An operator may have to act.
    pub fn waits(&self, now: Time) -> Vec<Wait> {
        match &self.replicas.enrolment {
            Enrolment::Locked(_) | Enrolment::LockedAgain(_) => {
                return vec![Need::Recovery.because("a recovery has locked it, and has not ended")];
            }
            Enrolment::LeftBehind(later) => {
                let generation = later.generation();
                return vec![Need::EmptyFolder.because(format!(
                    "generation {generation} went on without it, and its disks may have writes that \
                     were given up"
                ))];
            }
            _ => {}
        }
        let mut waits = Vec::from_iter(
            self.replicas
                .each()
                .filter_map(|(group, replica)| Some(self.describe_wait(group, replica.wait()?))),
        );
        waits.extend(self.roll_call_wait(now));
        waits.extend(self.cell_waits());
        waits.extend(self.router_wait(now));
        waits.extend(self.history_waits(now));
        waits.extend(self.membership.identity.uninvited(now).min().map(|server| {
            Need::Server.because(format!(
                "no other server has answered it, so its folder may be old, and it doesn't invite \
                 server {server}"
            ))
        }));
        waits.extend(self.replicas.unreleased(now).map(|group| {
            Need::EmptyFolder.because(format!(
                "it keeps a disk of {}, since no servers have shown that they have all its writes",
                name(group)
            ))
        }));
        let drain = self.coordinator().and_then(|it| it.drain_wait(now));
        waits.extend(drain.map(|cause| Need::Server.because(cause)));
        waits
    }

    fn describe_wait(&self, group: Group, wait: ReplicaWait) -> Wait {
        let (need, cause) = match wait {
            ReplicaWait::Answer(server) => {
                (Need::Server, format!("may lack writes until server {server} answers"))
            }
            ReplicaWait::Confirmation => {
                (Need::Server, "is empty, and no other server has confirmed its seat".into())
            }
            ReplicaWait::SoundDisk => {
                (Need::Recovery, "has no two sound disks to go on from".into())
            }
            ReplicaWait::Forked => (
                Need::EmptyFolder,
                "went on from an old disk, in another history than its peers'".into(),
            ),
        };
        need.because(format!("its replica of {} {cause}", name(group)))
    }

    fn roll_call_wait(&self, now: Time) -> Option<Wait> {
        let map = self.map().filter(|_| self.cell().is_some() && !self.has_pass())?;
        if self.roll_call.awaits_keepers(now) {
            let keepers = seated_keepers(map, self.cell()?.id()).map(|it| it.to_string());
            return Some(Need::Server.because(format!(
                "its cell's disks may all be old, unless two of the servers {} answer",
                Vec::from_iter(keepers).join(", ")
            )));
        }
        let cell = self.roll_call.unheard_cell(now, &self.membership, map)?;
        Some(Need::Server.because(format!(
            "a recovery may have given it up while it was away, unless more servers of cell {cell} answer"
        )))
    }

    fn router_wait(&self, now: Time) -> Option<Wait> {
        let names = Vec::from_iter(self.cell()?.overdue_routers(now).into_values());
        (!names.is_empty()).then(|| {
            Need::Server.because(format!(
                "some writes wait for a silent server that holds copies, or else for {}. If that is \
                 off for good, run huddle admin confirm-off",
                names.join(", ")
            ))
        })
    }

    fn cell_waits(&self) -> impl Iterator<Item = Wait> {
        let state = self.cell().and_then(|cell| {
            let id = cell.id();
            Some(if cell.is_left_behind() {
                Need::EmptyFolder
                    .because(format!("cell {id} has given up the history that its disk has"))
            } else if cell.awaits_recovery() && cell.replica().leads() {
                Need::Recovery
                    .because(format!("cell {id} went on from an old disk, and was never mended"))
            } else if cell.may_hold_given_keys() {
                Need::Time.because(format!(
                    "cell {id} was salvaged, and serves once all cells have gone through their keys"
                ))
            } else {
                return None;
            })
        });
        let is_short = self.cell().is_some_and(|cell| cell.replica().table().is_short_of_space());
        let short = is_short.then(|| {
            Need::Space.because("its disk is short of space, so its cell may refuse new keys")
        });
        state.into_iter().chain(short)
    }

    /// What shows that the cluster has two histories.
    fn history_waits(&self, now: Time) -> impl Iterator<Item = Wait> {
        let rival = self.rival(now).map(|server| {
            format!("server {server} belongs to a generation that is unrelated to its own")
        });
        let refused = self.refused_map_at.filter(|&at| now - at < REFUSAL_MEMORY);
        let refused =
            refused.map(|_| "it refuses a map that has forgotten a cell, a seat or a loss".into());
        let is_outdated = self.coordinator().is_some_and(|it| it.is_outdated(now));
        let outdated = is_outdated.then(|| "the coordinator is older than the servers' map".into());
        [rival, refused, outdated]
            .into_iter()
            .flatten()
            .map(|it: String| Need::Recovery.because(it))
    }
}

fn name(group: Group) -> String {
    match group {
        Group::Cell(cell) => format!("cell {cell}"),
        Group::Coordinator => "the coordinator".to_owned(),
    }
}
