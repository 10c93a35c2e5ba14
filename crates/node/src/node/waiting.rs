//! Confirms the seats of replicas whose disks are empty, and says what the server is waiting for.

use huddle_base::Time;
use huddle_cell::Cell;
use huddle_replica::Wait;
use huddle_wire::founding::Affiliation;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{Group, ServerId};

use super::Node;
use crate::witnesses::{self, Witnesses};

impl Node {
    /// Why its replicas take no part or may not grow, a sentence for each. An operator may have to act.
    pub fn waits(&self, now: Time) -> Vec<String> {
        let is_doubted = |cell| {
            let entry = self.map().and_then(|map| Some((map, map.cell(cell)?)));
            entry.is_some_and(|(map, it)| map.may_have_started(it))
        };
        let doubt = |cell| {
            format!(
                "cell {cell} may have started before the coordinator was rebuilt or overridden, so it \
                 can't start empty: bring its disks back, or stop its servers and write it off"
            )
        };
        let waits = self.replicas.each().filter_map(|(group, replica)| {
            let wait = replica.wait()?;
            Some(match group {
                Group::Cell(cell) if is_doubted(cell) && wait == Wait::SoundDisk => doubt(cell),
                Group::Cell(cell) => format!("its replica of cell {cell} waits: {wait}"),
                Group::Coordinator => format!("its replica of the coordinator waits: {wait}"),
            })
        });
        let uninvited = self.membership.identity.uninvited(now).min().map(|server| {
            format!(
                "server {server} has an empty folder, and isn't invited: no other server has \
                 answered this one, so its folder may be old"
            )
        });
        let has_joined = self.cell().is_some_and(|cell| cell.replica().joined());
        let misses_override = self.cell().is_some_and(|cell| cell.replica().misses_override());
        let overridden = if self.cell().is_some_and(Cell::has_taken_number) {
            Some(
                "two overrides of its cell got the same number: to keep this disk, use the \
                 override again",
            )
        } else if self.is_left_behind() && has_joined {
            Some("an override has left its disk behind: stop it, and move its folder aside")
        } else if misses_override {
            Some(
                "--trust-own-disk is ignored, since this folder is from before its cell's last \
                 override: to use it even so, first start once without it",
            )
        } else if self.override_starts.is_refused && !self.is_ready(now) {
            Some(
                "--trust-own-disk is ignored, since this folder is from before it was last given: \
                 to use it even so, first start once without it",
            )
        } else if self.awaits_reconciling() && self.cell().is_some_and(Cell::is_behind_override) {
            Some(
                "it has yet to catch up with its cell's override. If that lasts, its disk has \
                 writes that the override gave up: stop it, and move its folder aside",
            )
        } else {
            self.awaits_reconciling().then_some(
                "its cell was overridden, and may hold keys that it gave away: it waits for a \
                 recovery, which needs the coordinator and every cell. Start them, or rebuild the \
                 one and write off the others",
            )
        };
        let kept = self.replicas.unreleased(now).map(|group| {
            let group = match group {
                Group::Cell(cell) => format!("cell {cell}"),
                Group::Coordinator => "the coordinator".to_owned(),
            };
            format!(
                "it keeps its disk of {group}, since no servers have shown that they have \
                 all its writes: see \"A disk that is kept\" in operating.md"
            )
        });
        let revived = self.cell().into_iter().flat_map(Cell::revived_cells).map(|cell| {
            format!(
                "cell {cell} was written off, but a rebuilt coordinator has it: stop its servers, \
                 and write it off again"
            )
        });
        let unsigned = self.lacks_countersigns(now).then_some(
            "too few other cells confirm that its cell wasn't written off, so its answers wait: \
             bring them back, or write them off",
        );
        let is_short = self.cell().is_some_and(|cell| cell.replica().table().is_short_of_space());
        let short = is_short.then_some(
            "its disk is short of space, so its cell may refuse new keys, and a drain may wait: \
             enlarge the disk, delete keys, or add a cell",
        );
        waits
            .chain(short.map(str::to_owned))
            .chain(unsigned.map(str::to_owned))
            .chain(uninvited)
            .chain(overridden.map(str::to_owned))
            .chain(kept)
            .chain(revived)
            .chain(self.coordinator().and_then(|it| it.revival_wait()))
            .chain(self.coordinator().and_then(|it| it.cell_held_back()).map(doubt))
            .chain(self.coordinator().and_then(|it| it.drain_wait(now)).map(str::to_owned))
            .collect()
    }

    /// The coordinator's leader has just said that this server's map is the latest.
    pub(super) fn confirm_seats(&mut self) {
        if let Some(cell) = self.cell_mut() {
            cell.confirm_map();
        }
        if let Some(coordinator) = &mut self.replicas.coordinator {
            coordinator.replica_mut().confirm_seats();
        }
    }

    /// A cell's replica asks the coordinator, and the coordinator's asks all other servers.
    pub(super) fn seek_confirmation(&mut self, now: Time) {
        let is_needed = self
            .cell()
            .is_some_and(|cell| cell.replica().needs_confirmation() || cell.needs_latest_map());
        self.membership.want_reply(is_needed);
        // Before the founding no seat has ever changed hands.
        let is_founding = matches!(self.affiliation(), Affiliation::Founding(_));
        let coordinator = self.replicas.coordinator.as_mut().map(|it| it.replica_mut());
        let Some(replica) = coordinator.filter(|it| it.needs_confirmation()) else {
            self.witnesses = Witnesses::default();
            return;
        };
        let (me, map) = (self.membership.me().id, self.membership.map());
        let mut servers = witnesses::servers_to_ask(me, replica.seats(), map.map(|map| &**map));
        let peers = Vec::from_iter(replica.peers_heard().filter(|it| !servers.contains(it)));
        if is_founding || (self.witnesses.confirm(&servers) && self.witnesses.confirm(&peers)) {
            replica.confirm_seats();
            self.witnesses = Witnesses::default();
            return;
        }
        servers.extend(peers);
        let unanswered = self.witnesses.advance(now, servers);
        self.ask_for_later_maps(now, unanswered);
    }

    /// A host whose two peers are empty has nobody to answer it, and may invite nobody before that.
    /// So it asks the other servers, as an empty host does.
    pub(super) fn seek_leave_to_invite(&mut self, now: Time) {
        // Its replica may know of a change of seats that its map lacks.
        let seats = self.coordinator().map(|it| it.replica().seats());
        let (me, hosts) = (self.id(), seats.unwrap_or(self.membership.hosts()));
        let uninvited = self.membership.identity.uninvited(now);
        let empty_peers = uninvited.filter(|&it| it != me && hosts.servers.contains(&it)).count();
        let Some(map) = self.membership.map().filter(|_| empty_peers == 2) else {
            self.inviting = Witnesses::default();
            return;
        };
        let servers = witnesses::servers_to_ask(me, hosts, Some(map));
        if let Some(witness) = self.inviting.confirmed_by(&servers) {
            self.inviting = Witnesses::default();
            return self.membership.identity.note_answer(witness);
        }
        let unanswered = self.inviting.advance(now, servers);
        self.ask_for_later_maps(now, unanswered);
    }

    /// Takes the answer to a question that was asked at `asked_at`.
    pub(super) fn note_map_version(
        &mut self,
        now: Time,
        from: ServerId,
        map_version: u64,
        asked_at: Time,
    ) {
        for asker in [&mut self.witnesses, &mut self.inviting] {
            if asker.has_asked_at(asked_at, now) {
                asker.handle_answer(self.membership.map_version(), from, map_version);
            }
        }
    }

    fn ask_for_later_maps(&mut self, now: Time, servers: Vec<ServerId>) {
        for to in servers {
            let server = self.membership.me().clone();
            let (map_version, nonce) = (self.membership.map_version(), self.nonce(now));
            self.send(to, PeerMessage::AskMapVersion { server, map_version, nonce });
        }
    }
}
