//! Confirms the seats of replicas whose disks are empty, and that no recovery has given the server up.

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::Replica;
use huddle_wire::founding::Affiliation;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::replica::Position;
use huddle_wire::{CellId, CellStage, ServerId};

use super::Node;
use crate::joining::rollbacks::keepers;
use crate::joining::witnesses::{self, Witnesses};

impl Node {
    /// The coordinator's leader has just said that this server's map is the latest.
    pub(super) fn confirm_seats(&mut self) {
        if let Some(cell) = self.cell_mut() {
            cell.replica_mut().confirm_seats();
        }
        if let Some(coordinator) = &mut self.replicas.coordinator {
            coordinator.replica_mut().confirm_seats();
        }
    }

    /// A cell's replica asks the coordinator, and the coordinator's asks all other servers.
    pub(super) fn seek_confirmation(&mut self, now: Time) {
        let is_needed = self.cell().is_some_and(|cell| cell.replica().needs_confirmation());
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

    pub(super) fn call_roll(&mut self, now: Time) {
        let Some(map) = self.membership.map() else { return };
        let has_lease = self.cell().is_some_and(|cell| cell.replica().may_read(now));
        // Its cell's earlier holders may all be unaware of a new one, and a recovery counts on their silence.
        let is_new =
            |it: &Replica| it.is_new_holder() && !planted::is_on(Bug::AnswerRollCallAsNewHolder);
        let replica = self.cell().map(|it| it.replica());
        self.roll_call.has_own_disk = replica.is_some_and(|it| it.last_index() > 0 && !is_new(it));
        let servers = self.roll_call.advance(now, &self.membership, map, has_lease);
        self.ask_for_later_maps(now, Vec::from_iter(servers));
    }

    /// Takes a keeper's word of how far `id` had got. The cell's other servers may reach no keeper.
    pub(super) fn recall(&mut self, (id, entry): (CellId, Position)) {
        self.reached.note(id, entry);
        let Some(cell) = self.cell_mut().filter(|cell| cell.id() == id) else { return };
        cell.note_reached(entry);
        if cell.is_short_of_reached() {
            self.cell_peers()
                .into_iter()
                .for_each(|it| self.send(it, PeerMessage::Recalled(id, entry)));
        }
    }

    /// If it leads, and its keepers may be told: its cell, and the last entry that is in effect there.
    fn reached_entry(&self) -> Option<(CellId, Position)> {
        let (map, seat) = self.membership.map().zip(self.replicas.seat.as_ref())?;
        let replica = seat.cell.replica();
        // A new cell may yet start again from empty disks.
        let has_started = || map.cell(seat.id).is_some_and(|it| it.stage != CellStage::New);
        (replica.leads() && self.may_serve() && has_started())
            .then(|| (seat.id, Position { term: replica.term(), index: replica.in_effect() }))
    }

    /// The word shares a packet with the request of that `number`.
    pub(super) fn tell_counter(&mut self, counter: ServerId, number: u64) {
        let is_outside = |cell| self.map().is_some_and(|map| map.cell_of(counter) != Some(cell));
        if let Some((id, entry)) = self.reached_entry().filter(|it| is_outside(it.0)) {
            self.told.note_question(number, entry.index);
            self.send(counter, PeerMessage::Reached(id, entry));
            self.cell_mut().into_iter().for_each(|cell| cell.note_told(entry));
        }
    }

    /// The word leaves before the replies to the writes that it covers, since this process may die after those.
    pub(super) fn tell_keepers(&mut self, now: Time, is_heartbeat: bool) {
        let Some(replica) = self.cell().map(|it| it.replica()) else { return };
        if !replica.leads() {
            return self.told.forget();
        }
        if (is_heartbeat || replica.applied() > self.told.index)
            && let Some(((id, entry), map)) = self.reached_entry().zip(self.membership.map())
        {
            let all = keepers(map, id);
            let chosen = match is_heartbeat {
                true => self.told.choose_for_heartbeat(entry, &all),
                false => self.told.choose(now, entry.index, &all),
            };
            for keeper in chosen {
                self.outputs.push_front(Output::Peer(keeper, PeerMessage::Reached(id, entry)));
            }
            self.cell_mut().into_iter().for_each(|cell| cell.note_told(entry));
        }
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

    /// Names a question, so that its answer shows which incarnation asked, and when.
    fn nonce(&self, now: Time) -> u64 {
        self.membership.incarnation().wrapping_add(now.micros)
    }

    /// When this incarnation drew `nonce`. For another's it is no time that has passed.
    pub(super) fn time_of(&self, nonce: u64) -> Time {
        Time { micros: nonce.wrapping_sub(self.membership.incarnation()) }
    }
}
