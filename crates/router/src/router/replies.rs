//! What the connections bring: replies, refusals, and their own opening and closing.
//!
//! Each first corrects what the router believes of the server and of its cell's leader, and then
//! goes to the operation that sent the request. A request is answered or failed only once.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::commit::shares::CommitReply;
use huddle_wire::data::{COLD_BIT, Refusal, Reply, ReplyBody};
use huddle_wire::snapshot::{Dates, Entry};
use huddle_wire::{RequestId, ServerId};

use super::Router;
use super::sweep::SIGN_OF_LIFE;
use crate::fresh::user_news::HUMOURED_FOR;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::{Failure, Operation};
use crate::shared::Shared;
use crate::{Port, Ticket};

impl Router {
    /// A connection has opened.
    pub fn handle_connected(&mut self, now: Time, server: ServerId, port: Port) {
        let cluster = &mut self.shared.cluster;
        if port == Port::Data {
            cluster.server(server).opened();
            self.sweep_at = now;
        } else if let Some(background) = &mut self.background {
            background.handle_connected(now, server, &mut self.shared);
        }
    }

    /// A connection has closed, or failed to open.
    pub fn handle_closed(&mut self, now: Time, server: ServerId, port: Port) {
        let cluster = &mut self.shared.cluster;
        if port == Port::Data {
            cluster.server(server).closed(now);
            self.sweep_at = now;
            for id in self.shared.in_flight.to_server(server) {
                self.fail(now, id, Failure::Lost);
            }
        } else if let Some(background) = &mut self.background {
            background.handle_closed(now, server, cluster);
        }
    }

    /// No byte of a request was written, and none ever will be.
    pub fn handle_unsent(&mut self, now: Time, id: RequestId) {
        probe::hit("router: a request never left");
        self.fail(now, id, Failure::Unsent);
    }

    /// A request has to wait for its connection. It doesn't count in fan-out until [`Self::release`].
    pub fn handle_held(&mut self, id: RequestId) {
        if let Some(sent) = self.shared.in_flight.get(id)
            && let Some(operation) = self.operations.get_mut(&sent.ticket)
        {
            operation.set_counted(sent.server, false);
        }
    }

    /// Says whether a held request is still wanted. If so, write it now, or else report it as unsent.
    pub fn release(&mut self, now: Time, id: RequestId) -> bool {
        let Some(sent) = self.shared.in_flight.get(id) else { return id == SIGN_OF_LIFE };
        match self.operations.get_mut(&sent.ticket) {
            Some(operation) => operation.set_counted(sent.server, true),
            None if matches!(sent.purpose, Purpose::Ping) => {}
            // Its query has reported its fan-out.
            None if sent.is_read() => return self.take_in_flight(now, id, false).is_none(),
            None => {}
        }
        true
    }

    /// The operation that an unanswered request was sent for, so that a shell can trace its waits.
    pub fn ticket_of(&self, id: RequestId) -> Option<Ticket> {
        let sent = self.shared.in_flight.get(id)?;
        (!matches!(sent.purpose, Purpose::Ping)).then_some(sent.ticket)
    }

    /// The data connection to `server` has lost one packet several times over.
    pub fn handle_lost_packets(&mut self, now: Time, server: ServerId) {
        self.shared.cluster.silences.blame_network(now, server);
    }

    /// A part of a long request has been taken by `server`, or a part of a long reply has come.
    pub fn handle_progress(&mut self, now: Time, server: ServerId) {
        self.shared.cluster.server(server).progressed(now);
    }

    /// A reply has come.
    pub fn handle_reply(&mut self, now: Time, server: ServerId, reply: Reply) {
        let Shared { cluster, in_flight, common, .. } = &mut self.shared;
        if common.enrolment.note_floor(reply.floor) {
            common.background.wake();
        }
        cluster.cutoffs.hear(now, server, reply.cutoffs, cluster.routers());
        if reply.body == ReplyBody::Refused(Refusal::OverCutoff) {
            return self.handle_over_cutoff(now, server, reply.id);
        }
        let known = cluster.server(server);
        known.replied(now, reply.load & !COLD_BIT);
        known.is_cold = reply.load & COLD_BIT != 0;
        let Some(sent) = in_flight.get(reply.id).filter(|sent| sent.server == server) else {
            return;
        };
        if let ReplyBody::Refused(Refusal::HasUsers { map_version }) = reply.body {
            common.user_news.hear(map_version);
            if map_version <= cluster.map().version && !common.user_news.are_ignored() {
                cluster.behind_on_users.insert(server, now + HUMOURED_FOR);
                return self.fail(now, reply.id, Failure::Refused);
            }
            (cluster.map_is_old, self.sweep_at) = (true, now);
        }
        // A server that has lost its seat reports another cell's term and leader.
        let seated = !matches!(reply.body, ReplyBody::Refused(Refusal::WrongCell));
        let (term, leader) = if seated { (reply.term, reply.leader) } else { (0, None) };
        if cluster.learn_leader(now, sent.cell, server, term, leader) {
            cluster.suspect_leader(sent.cell);
        }
        cluster.map_is_old |= !seated;
        if !seated {
            self.disagreeing = Some(server);
        }
        if let ReplyBody::Refused(refusal) = reply.body {
            cluster.server(server).refused_at = Some(now);
            // A follower that turns a write away may serve reads perfectly well. A leader that is
            // too busy for one is still the only server that can take it.
            if sent.is_read()
                || !matches!(refusal, Refusal::NotLeader | Refusal::Overloaded | Refusal::Blocked)
            {
                cluster.server(server).fail(now);
            }
            if sent.is_read() {
                cluster.server(server).note_refused_read();
            }
            if sent.is_read() && refusal == Refusal::Overloaded {
                self.admission.note_overloaded_server(now, sent.cell);
                self.shared.holders.note_overloaded(now, server);
            }
            return self.fail(now, reply.id, Failure::Refused);
        }
        // Servers that an override left behind may not have heard so.
        if cluster.map().losses.has_left_behind(sent.cell, reply.term) {
            cluster.server(server).fail(now);
            return self.fail(now, reply.id, Failure::Lost);
        }
        if sent.is_read() {
            let waited = Duration::from_millis(reply.waited_millis.into());
            self.admission.note_answer(sent.cell, waited);
        }
        let Some(sent) = self.take_in_flight(now, reply.id, false) else { return };
        if let ReplyBody::Read { dates: Dates { applied: index, .. }, .. }
        | ReplyBody::Commit(CommitReply { applied: index, .. }) = reply.body
        {
            self.shared.common.progress.note(Entry { cell: sent.cell, index });
        }
        if let ReplyBody::Read { stamps: Some(stamps), .. } = &reply.body {
            stamps.highest().into_iter().for_each(|it| self.shared.common.progress.note_stamp(it));
        }
        let mut needs_witness = false;
        if let (true, ReplyBody::Read { word, .. }) = (sent.is_vouched(), &reply.body) {
            needs_witness = sent.is_lone && !word.is_checked;
            self.shared.guard.note_answer(now, &sent, word, needs_witness);
        }
        if matches!(sent.purpose, Purpose::Ping) {
            let cluster = &mut self.shared.cluster;
            if needs_witness && cluster.median_latency.is_slow(now - sent.sent_at, 0) {
                cluster.server(server).slowness.note_slow_ping(now);
            }
            return cluster.server(server).served_read();
        }
        match (&sent.purpose, &reply.body) {
            (purpose, ReplyBody::Commit(body)) => {
                let Shared { lanes, closings, cluster, .. } = &mut self.shared;
                lanes.hear(&sent, body);
                match *purpose {
                    Purpose::Closing { attempt, part } => {
                        closings.handle_reply(attempt, part, body, cluster)
                    }
                    // Commits wait for it.
                    Purpose::Mark => self.sweep_at = now,
                    _ => {}
                }
            }
            _ => self.fail_in_background(now, reply.id, &sent),
        }
        if let Some(service) = sent.service() {
            self.shared.outages.note_answer(now, sent.cell, service);
        }
        if sent.is_read() {
            let (cluster, latency) = (&mut self.shared.cluster, now - sent.sent_at);
            self.shared.in_flight.measure(latency);
            let patience = self.admission.patience(now);
            let was_slow =
                cluster.median_latency.observe(latency, sent.positions.len()) && latency > patience;
            let server = cluster.server(server);
            server.latency = Some((latency, now));
            server.slowness.record_reply(now, sent.sent_at, was_slow);
            self.shared.holders.note_reply(sent.server, server, latency);
            server.served_read();
            self.shared.hedge_budget.earn();
            self.shared.fallback_budget.earn();
        }
        self.to_advance.push(sent.ticket);
        if !needs_witness {
            self.give_reply(now, sent, reply);
        } else if self.operations.contains_key(&sent.ticket) {
            self.held.add(sent, reply, now + self.shared.in_flight.read_timeout());
        }
    }

    /// That is no failure of the server's, and says nothing of its cell.
    fn handle_over_cutoff(&mut self, now: Time, server: ServerId, id: RequestId) {
        let known = self.shared.cluster.server(server);
        known.replied(now, known.last_report().1);
        let is_ranked =
            |it: &SentRequest| it.server == server && matches!(it.purpose, Purpose::Read { .. });
        if self.shared.in_flight.get(id).is_some_and(is_ranked)
            && let Some(sent) = self.take_in_flight(now, id, true)
            && let Some(Operation::Query(query)) = self.operations.get_mut(&sent.ticket)
        {
            probe::hit("router: a read was over its server's cutoff");
            self.shared.cluster.server(server).latency = Some((now - sent.sent_at, now));
            self.shared.counters.retries += 1;
            self.to_advance.push(sent.ticket);
            query.handle_over_cutoff(id, &sent, &self.shared);
        }
    }

    pub(super) fn give_reply(&mut self, now: Time, sent: SentRequest, reply: Reply) {
        if let Some(operation) = self.operations.get_mut(&sent.ticket) {
            let ticket = sent.ticket;
            operation.handle_reply(now, sent, reply, &mut self.shared);
            self.shared.learn_places();
            if matches!(operation, Operation::Query(query) if query.is_crowded_out()) {
                self.make_room_for(now, ticket);
            }
        }
    }

    /// Queries that wait for a silent cell keep the values of their other keys. They end, the oldest
    /// first, before one that needs only healthy cells is refused for want of that memory.
    fn make_room_for(&mut self, now: Time, ticket: Ticket) {
        let Some(Operation::Query(mut crowded)) = self.operations.remove(&ticket) else { return };
        for (&other, operation) in &mut self.operations {
            if let Operation::Query(query) = operation
                && query.give_way_if_stranded(now, &mut self.shared)
            {
                probe::hit("router: a stranded query gave way");
                self.to_advance.push(other);
                crowded.check_size(&self.shared);
                if !crowded.is_crowded_out() {
                    break;
                }
            }
        }
        self.operations.insert(ticket, Operation::Query(crowded));
    }

    fn take_in_flight(
        &mut self,
        now: Time,
        id: RequestId,
        was_refused: bool,
    ) -> Option<SentRequest> {
        let sent = self.shared.in_flight.take(id)?;
        *self.shared.cluster.server(sent.server).awaited(sent.is_read()) -= 1;
        self.shared.write_windows.note_ended(now, id, was_refused);
        Some(sent)
    }

    /// The request has come to nothing. This tells whoever sent it, if that is no operation.
    fn fail_in_background(&mut self, now: Time, id: RequestId, sent: &SentRequest) {
        let Shared { lanes, closings, cluster, .. } = &mut self.shared;
        match sent.purpose {
            Purpose::Closing { attempt, .. } => closings.handle_failure(now, id, attempt, cluster),
            Purpose::Mark if lanes.handle_failure(now, id, sent.cell, cluster) => {
                self.sweep_at = now
            }
            _ => {}
        }
    }

    pub(super) fn fail(&mut self, now: Time, id: RequestId, failure: Failure) {
        let Some(sent) = self.take_in_flight(now, id, failure == Failure::Refused) else { return };
        self.fail_in_background(now, id, &sent);
        if let Some(operation) = self.operations.get_mut(&sent.ticket) {
            self.shared.counters.retries += 1;
            self.to_advance.push(sent.ticket);
            operation.handle_failure(now, id, &sent, failure, &mut self.shared);
            if let (Operation::Query(query), Failure::Refused) = (operation, failure) {
                query.return_to_holder(&sent, &self.shared);
            }
        }
    }
}
