//! Messages from other servers. Only those from a member of the same cluster reach a replica: an
//! empty server takes part only in its invitation, and any other sender is ignored.

use std::sync::Arc;

use super::Node;
use crate::joining::identity::Relation;
use crate::joining::roll_call::Answer;
use crate::replicas::replica_message;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::Replica;
use huddle_wire::coordination::HeartbeatReply;
use huddle_wire::founding::{ClusterId, Sender};
use huddle_wire::peer::{CellMessage, Forwarded, PeerMessage};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::vouching::{FenceMessage, Finding};
use huddle_wire::{CellId, Group, Map, ServerEntry, ServerId};

impl Node {
    /// Takes a message from another server.
    pub fn handle_peer(&mut self, now: Time, sender: Sender, message: PeerMessage) {
        let from = sender.server;
        self.note_any_pause(now);
        let identity = &mut self.membership.identity;
        let relation = identity.classify_sender(now, sender, &mut *self.replicas.storage);
        match relation {
            Relation::Foreign => self.handle_refused_peer(sender),
            Relation::OtherGeneration => self.handle_outsider(now, sender, message),
            Relation::SameCluster if self.replicas.are_stopped() => {
                self.handle_outsider(now, sender, message)
            }
            _ if self.replicas.are_stopped() || !self.duplicates.admit(now, sender) => {}
            Relation::SameCluster => self.handle_member(now, sender, message),
            Relation::SenderIsEmpty => self.handle_empty_server(now, from, message),
            Relation::ReceiverIsEmpty(id) => self.consider_joining(now, sender, id, message),
        }
    }

    /// Takes note of a caller that would keep `init` from founding, were this server's folder empty.
    pub fn handle_stranger(&mut self, now: Time, stranger: huddle_wire::founding::Stranger) {
        self.membership.identity.note_stranger(now, stranger);
    }

    /// Takes note of a server whose call was refused. If the cluster's format has moved beyond one of
    /// the two, that one must stop: it hears nobody who knows better, and its folder may be a backup.
    pub fn handle_refused_peer(&mut self, sender: Sender) {
        let own = self.as_sender();
        if own.cluster_id.is_none() || own.cluster_id != sender.cluster_id {
            return;
        }
        let (own, theirs) = (own.versions, sender.versions);
        if let Some(version) = theirs.minimum.filter(|&it| it > own.supported.newest) {
            self.replicas.close_as_outdated(version);
        } else if own.minimum > Some(theirs.supported.newest) {
            self.send(sender.server, self.membership.greeting());
        }
    }

    /// An id under which two machines are speaking. The shell should warn of it.
    pub fn poll_duplicate_id(&mut self) -> Option<ServerId> {
        self.duplicates.take_warning()
    }

    /// An empty server is invited. Before the founding there is nothing to invite it to, and its
    /// heartbeat puts it into the first map.
    fn handle_empty_server(&mut self, now: Time, from: ServerId, message: PeerMessage) {
        let Some(server) = message.introduction().filter(|server| server.id == from) else {
            return;
        };
        let identity = &mut self.membership.identity;
        identity.note_empty_caller(now, from);
        let invites_anybody = planted::is_on(Bug::TrustEmptiedServer) && identity.is_member();
        if identity.may_invite() || invites_anybody {
            self.membership.note_address(server);
            self.send(from, PeerMessage::Invitation { server: self.membership.me().clone() });
        } else if let PeerMessage::Heartbeat(heartbeat) = message
            && let Some(coordinator) = &mut self.replicas.coordinator
            && !self.membership.identity.is_member()
        {
            coordinator.handle_heartbeat(now, heartbeat);
        }
    }

    /// An empty server greets any member that calls it. The answer is an invitation, and the
    /// answer to its next greeting is the map.
    fn consider_joining(&mut self, now: Time, sender: Sender, id: ClusterId, message: PeerMessage) {
        let from = sender.server;
        let identity = &mut self.membership.identity;
        let member = message.introduction().filter(|it| it.id == from);
        let Some(member) = member.filter(|it| identity.may_join(now, it)) else { return };
        if matches!(message, PeerMessage::Invitation { .. }) {
            identity.join(from, id, sender.generation, &mut *self.replicas.storage);
            self.replicas.follow_map(now, &self.membership);
            self.membership.schedule_heartbeat_soon();
        }
        self.membership.note_address(member);
        self.send(from, self.membership.greeting());
    }

    fn handle_member(&mut self, now: Time, sender: Sender, message: PeerMessage) {
        let from = sender.server;
        match message {
            PeerMessage::Cell { cell, message } => {
                self.handle_cell_message(now, from, cell, message)
            }
            PeerMessage::CoordinatorReplica(message) => {
                if let ReplicaMessage::Hello { seats, .. } = message
                    && self.membership.note_hosts(seats)
                {
                    self.replicas.follow_map(now, &self.membership);
                }
                if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_message(now, from, message);
                    if coordinator.replica().was_welcomed() {
                        self.membership.identity.note_answer(from);
                    }
                } else {
                    self.handle_without_seat(now, from, Group::Coordinator, message);
                }
            }
            PeerMessage::Report(report) => {
                self.with_hub(|hub| hub.note_report(now, &report));
                if let Some(leader) = self.followed_host() {
                    self.forward(leader, Forwarded::Report(sender, report));
                } else if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_report(now, from, report);
                }
            }
            PeerMessage::Heartbeat(heartbeat) if heartbeat.server.id == from => {
                self.compare_maps(&heartbeat.server, heartbeat.map_version);
                if let Some(leader) = self.followed_host() {
                    self.forward(leader, Forwarded::Heartbeat(sender, heartbeat));
                } else if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_heartbeat(now, heartbeat);
                }
            }
            PeerMessage::Greeting { server, map_version } if server.id == from => {
                self.compare_maps(&server, map_version);
                if let Some(news) = self.membership.news_of_hosts(from) {
                    self.send(from, news);
                }
            }
            PeerMessage::AskMapVersion { server, map_version, nonce } if server.id == from => {
                self.compare_maps(&server, map_version);
                let map_version = self.membership.map_version();
                let pass = self.roll_call.pass(now);
                let reached = self.map().and_then(|map| self.reached.by(map.cell_of(from)?));
                let (has_disk, has_run_on) =
                    (self.roll_call.has_own_disk, self.roll_call.has_run_on(now));
                self.send(
                    from,
                    PeerMessage::MapVersion {
                        map_version,
                        nonce,
                        pass,
                        has_disk,
                        has_run_on,
                        reached,
                    },
                );
            }
            PeerMessage::Reached(cell, entry) => {
                if self.map().is_some_and(|map| map.cell_of(from) == Some(cell)) {
                    self.reached.note(cell, entry);
                }
                if let Some((_, known)) =
                    self.reached.by(cell).filter(|it| it.1.index > entry.index)
                {
                    self.send(from, PeerMessage::Recalled(cell, known));
                }
            }
            PeerMessage::Recalled(id, entry) => {
                // A follower that is merely behind a sound leader must go on serving.
                let must_know = |it: &Replica| it.leads() || !it.may_read(now);
                if let Some(cell) =
                    self.cell_mut().filter(|it| it.id() == id && must_know(it.replica()))
                {
                    cell.note_reached(entry);
                }
            }
            PeerMessage::MapVersion { map_version, nonce, pass, has_disk, has_run_on, reached } => {
                let asked_at = self.time_of(nonce);
                self.note_map_version(now, from, map_version, asked_at);
                // A later map may have further cells, which the roll call must hear too.
                let counts = |map: &Arc<Map>| {
                    map.server(from).is_some() && (map_version <= map.version || !pass.is_zero())
                };
                if asked_at <= now && self.map().is_some_and(counts) {
                    self.roll_call.handle_answer(from, Answer { asked_at, pass, has_disk });
                }
                if asked_at <= now && has_run_on && self.cell_peers().contains(&from) {
                    self.roll_call.note_running_peer(now, asked_at);
                }
                reached.filter(|_| asked_at <= now).into_iter().for_each(|it| self.recall(it));
            }
            PeerMessage::Heartbeat(_)
            | PeerMessage::Greeting { .. }
            | PeerMessage::AskMapVersion { .. }
            | PeerMessage::Invitation { .. } => {}
            PeerMessage::HeartbeatReply(reply) => {
                if self.membership.handle_heartbeat_reply(now, from, &reply) {
                    self.obey_coordinator(now, from, reply);
                }
            }
            PeerMessage::Events(events) => {
                self.with_hub(|hub| hub.announce(now, events));
            }
            PeerMessage::Forwarded(forwarded) => self.handle_forwarded(now, from, *forwarded),
            PeerMessage::HostAddresses(addresses) => self.membership.note_host_addresses(addresses),
            PeerMessage::AskTimeOfDay { asked_at } => self.answer_for_clock(now, from, asked_at),
            PeerMessage::TimeOfDay(answer) => self.handle_time_of_day(now, from, answer),
            PeerMessage::ClockVote(vote) => self.census.handle_vote(now, from, vote),
            PeerMessage::Foremost(micros) => self.handle_leap(now, from, micros),
            PeerMessage::CoordinatorLeads => {
                self.membership.handle_new_leader(from);
                self.cell_mut().into_iter().for_each(|it| it.handle_new_hub());
            }
            PeerMessage::ToHolder(message) => {
                if let Some(cell) = self.cell_mut() {
                    cell.handle_grantor(now, from, message);
                }
            }
            PeerMessage::Look(message) => {
                if let Some(seat) = self.serving_seat() {
                    seat.cell.handle_look(now, from, message);
                }
            }
            PeerMessage::ToGrantor(message) => {
                if let Some(seat) = self.serving_seat() {
                    seat.cell.handle_holder(now, from, message);
                }
            }
            PeerMessage::Fence(FenceMessage::Ask { owner, process, holder, through, .. })
                if self.replicas.has_ended(process) =>
            {
                let finding = Finding::Fenced { by: process.id, through };
                self.send(
                    from,
                    PeerMessage::Fence(FenceMessage::Report { owner, holder, finding }),
                );
            }
            PeerMessage::Fence(message) => self
                .cell_mut()
                .into_iter()
                .for_each(|it| it.handle_fence_message(now, from, message)),
            PeerMessage::AskStamps(request) => self.issue_stamps(now, from, request),
            PeerMessage::Issued(issued) => self.handle_issued(now, from, issued),
            PeerMessage::CollectStamps(counter, request) => {
                self.collector.add(from, counter, request)
            }
            PeerMessage::Collected(counter, issued) => self.take_stamps(now, counter, issued),
            PeerMessage::MadeUp(heartbeat) => {
                self.handle_member(now, sender, PeerMessage::Heartbeat(*heartbeat.0))
            }
            PeerMessage::Feed(message) => self.handle_feed_message(now, from, message),
            PeerMessage::Map(map) => self.adopt(now, &map),
            PeerMessage::Generation { map, charter } => {
                self.meet_generation(now, from, map, charter)
            }
        }
    }

    /// The group may be waiting to hear that this server has left it. If its replica is closed, the
    /// map answers instead: one that took a seat away was synced before anything else was done.
    fn handle_without_seat(
        &mut self,
        now: Time,
        from: ServerId,
        group: Group,
        message: ReplicaMessage,
    ) {
        if let Some(replica) = self.replicas.former_replica(group) {
            replica.handle_message(now, from, message);
            return;
        }
        let ReplicaMessage::Hello { seats, .. } = message else { return };
        let mapped = self.map().and_then(|map| map.seats(group));
        if mapped == Some(seats) && !seats.servers.contains(&self.id()) {
            self.send(from, replica_message(group, ReplicaMessage::Unseated(seats)));
        }
    }

    fn handle_cell_message(
        &mut self,
        now: Time,
        from: ServerId,
        cell: CellId,
        message: CellMessage,
    ) {
        if let CellMessage::Replica(ReplicaMessage::Linked {
            time: Some(time), idle_through, ..
        }) = message
            && self.cell().is_some_and(|it| it.id() == cell)
            && !planted::is_on(Bug::IgnorePeersClock)
        {
            self.time_of_day.note_peers_time(now, time);
            self.tell_time_of_day();
            if let Some((cell, idle)) = self.cell_mut().zip(idle_through) {
                cell.note_idle_through(idle);
            }
        }
        let is_from_successor =
            || self.map().is_some_and(|it| it.seating.successor_in(cell) == Some(from));
        let message = match message {
            // A holder serves only the spare that its own map names.
            CellMessage::Replica(ReplicaMessage::Preparation(answer)) if !is_from_successor() => {
                if let Some((_, it)) = self.replicas.understudy.as_mut().filter(|it| it.0 == cell) {
                    it.handle_message(now, from, *answer);
                }
                return;
            }
            message => message,
        };
        if let Some(seat) = self.replicas.seat.as_mut().filter(|seat| seat.id == cell) {
            let is_check = message.is_check();
            seat.cell.handle_message(now, from, message);
            if seat.cell.replica().was_welcomed() {
                self.membership.identity.note_answer(from);
            }
            if is_check {
                self.advanced_at = now;
                self.collect_outputs();
            }
        } else if let CellMessage::Replica(message) = message {
            self.handle_without_seat(now, from, Group::Cell(cell), message);
        }
    }

    /// Whichever of the two servers has the older map is helped to the newer.
    fn compare_maps(&mut self, other: &ServerEntry, map_version: u64) {
        let catch_up = self.membership.compare_maps(other, map_version);
        catch_up.into_iter().for_each(|message| self.send(other.id, message));
    }

    /// Acts on a reply that is meant for this incarnation.
    pub(super) fn obey_coordinator(&mut self, now: Time, from: ServerId, reply: HeartbeatReply) {
        self.membership.identity.note_answer(from);
        self.replicas.seed_new_cell(now, &self.membership);
        // The rest of the reply is about seats, which may differ under another map.
        if reply.map_version == self.membership.map_version() {
            if reply.map_version > 0 {
                self.confirm_seats();
            }
            if let Some(map) = self.membership.map() {
                for group in reply.discard {
                    self.replicas.discard_if_released(now, group, map);
                }
            }
            if reply.vacate {
                self.replicas.vacate(now);
            }
            reply.stop.into_iter().for_each(|stop| self.obey_stop(stop));
        }
    }
}
