//! Messages from routers and operators, on either port. The node answers those about itself and its
//! map, passes the rest to a replica, and refuses if it has no such replica.

use super::Node;
use crate::replicas::Seat;
use huddle_base::{Time, probe};
use huddle_cell::{Arrival, Cell, Reader, Served};
use huddle_store::Fetch;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::OrderTicket;
use huddle_wire::data::{Refusal, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::enrolment::{Ban, FromRouter};
use huddle_wire::peer::Output;
use huddle_wire::usage::Packets;
use huddle_wire::{ConnectionId, RequestId, ServerEntry, ServerId};

impl Node {
    /// Takes a request from the data port.
    pub fn handle_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        self.roll_call.expire(now);
        let is_write = matches!(request.body, RequestBody::Commit(_));
        if let RequestBody::Commit(write) = &request.body
            && !self.last_writes.is_new(connection, request.id, write)
        {
            // Even a refusal would be wrong: the first copy may have been applied.
            return probe::hit("node: a repeated write was ignored");
        }
        if let Some(stopping) = self.stopping.as_mut().filter(|_| is_write) {
            stopping.note_write(now);
        }
        // A replica that is resigning or has resigned refuses for itself, and names its successor.
        let is_ours = self.is_of_history(request.history);
        let misses_users = is_ours && self.admission.misses_users(now, request.history);
        if let Some(seat) =
            self.serving_seat().filter(|it| is_ours && !misses_users && it.id == request.cell)
        {
            seat.cell.handle_request(now, connection, request);
            // At once, so that the shell sees how many bytes of replies are queued for a caller
            // before it reads more.
            return self.collect_outputs();
        }
        let knows_cell = self.map().is_some_and(|map| map.cell(request.cell).is_some());
        let is_elsewhere = knows_cell
            && !self.replicas.are_stopped()
            && (self.cell().is_none() || self.may_serve());
        let refusal = if let Some(map) = self.map().filter(|_| misses_users) {
            Refusal::HasUsers { map_version: map.version }
        } else if is_elsewhere || (!is_ours && self.map().is_some()) {
            Refusal::WrongCell
        } else {
            Refusal::NotReady
        };
        let body = ReplyBody::Refused(refusal);
        let reply = Reply {
            id: request.id,
            term: 0,
            leader: None,
            load: 0,
            waited_millis: 0,
            cutoffs: None,
            floor: Default::default(),
            body,
        };
        self.outputs.push_back(Output::Reply(connection, reply));
    }

    /// Takes a request that has waited long. A read is refused: its router has asked elsewhere or
    /// given up by now, and answering it would only make the next one late too.
    pub fn handle_old_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        match (self.serving_seat(), &request.body) {
            (Some(seat), RequestBody::Read(_)) if seat.id == request.cell => {
                seat.cell.turn_away(connection, request.id);
                self.collect_outputs();
            }
            _ => self.handle_request(now, connection, request),
        }
    }

    /// The server's cutoff holds reads back, so work that no client waits for gives way for a while.
    pub fn note_full(&mut self, now: Time) {
        self.serving_seat().into_iter().for_each(|seat| seat.cell.note_full(now));
        self.relay.note_full(now);
    }

    /// Begins a check for the reads that reading threads have received, up to the `last`.
    pub fn handle_arrivals(&mut self, now: Time, last: Arrival) {
        self.serving_seat().into_iter().for_each(|seat| seat.cell.handle_arrivals(now, last));
    }

    /// Takes note of a read that a [`Reader`] has answered.
    pub fn handle_served(&mut self, now: Time, served: Served) {
        if let Some(cell) = self.cell_mut() {
            cell.handle_served(now, served);
        }
    }

    /// What other threads may answer reads from, if it has a seat in a cell. Publish a new one, or
    /// the lack of one, before sending any output.
    pub fn reader(&mut self) -> Option<Reader> {
        let own_clock = self.time_of_day.own();
        self.serving_seat().map(|seat| seat.cell.reader(own_clock))
    }

    /// Work for a thread that may wait for the disk. Advance the node when it has been done.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.cell_mut()?.poll_fetch()
    }

    /// These connections have many replies unsent. Until the next call, none of their writes enters the log.
    pub fn set_backed_up_routers(&mut self, connections: Vec<ConnectionId>) {
        if let Some(cell) = self.cell_mut() {
            cell.set_backed_up_routers(connections);
        }
    }

    /// Call it before advancing. If a router has complained of this leader, it asks `are_lost` whether the
    /// network is losing replies on the data port.
    pub fn check_replies(&mut self, now: Time, are_lost: impl FnOnce() -> bool) {
        if let Some(cell) = self.cell_mut() {
            cell.check_replies(now, are_lost);
        }
    }

    /// Call it before advancing. Now and then, a leader asks how its link to each follower has fared.
    pub fn check_links(&mut self, now: Time, take_packets: impl FnMut(ServerId) -> Packets) {
        if let Some(cell) = self.cell_mut() {
            cell.check_links(now, take_packets);
        }
    }

    /// Says to which servers bulk is waiting, so that urgent messages overtake it.
    pub fn note_backed_up_links(&mut self, is_backed_up: impl Fn(ServerId) -> bool) {
        if let Some(cell) = self.cell_mut() {
            cell.note_backed_up_links(is_backed_up);
        }
    }

    /// What was on its way to that server may have been lost with a connection.
    pub fn handle_broken_link(&mut self, server: ServerId) {
        self.route.handle_broken_link(server);
        if let Some(cell) = self.cell_mut() {
            cell.handle_broken_link(server);
        }
    }

    /// A call has found nobody listening at that server's peer port.
    pub fn handle_closed_port(&mut self, server: ServerId) {
        if let Some(cell) = self.cell_mut() {
            cell.handle_closed_port(server);
        }
    }

    /// The next server whose data port the coordinator wants called. Every call must get its result.
    pub fn poll_data_port_call(&mut self) -> Option<ServerEntry> {
        self.replicas.coordinator.as_mut()?.poll_data_port_call()
    }

    /// Takes the result of such a call, and says whether it is news.
    pub fn handle_data_port_call(
        &mut self,
        now: Time,
        server: &ServerEntry,
        result: Result<(), String>,
    ) -> bool {
        let coordinator = self.replicas.coordinator.as_mut();
        coordinator.is_some_and(|it| it.handle_data_port_call(now, server, result))
    }

    /// As in [`Cell::ban`].
    pub fn ban(&mut self, ban: Ban) -> bool {
        self.cell_mut().is_some_and(|cell| cell.ban(ban))
    }

    /// A ticket for one order, if this server leads the coordinator.
    pub fn issue_ticket(&mut self) -> Option<OrderTicket> {
        self.replicas.coordinator.as_mut()?.issue_ticket()
    }

    /// Takes a router's or an operator's message from the peer port.
    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, control: Control) {
        let notice = match control {
            Control::GetMap { known_version } => self
                .map_for_routers()
                .filter(|map| map.version > known_version)
                .cloned()
                .map(Notice::Map),
            Control::GetFoundingStatus => {
                Some(Notice::FoundingStatus(self.founding_status(now).into()))
            }
            Control::Found { incarnation, cluster_id } => {
                if incarnation == self.membership.incarnation() {
                    self.membership
                        .identity
                        .begin_founding(cluster_id, &mut *self.replicas.storage);
                    self.replicas.follow_map(now, &self.membership);
                }
                return self.handle_control(now, connection, Control::GetFoundingStatus);
            }
            Control::GetStatus { id } => {
                Some(Notice::Status { id, status: self.status(now), waits: self.waits(now) })
            }
            Control::SubscribeToRelay => {
                if self.map_for_routers().is_some() {
                    self.relay.subscribe(connection);
                }
                None
            }
            Control::SkipArrivals if self.relay.skip_arrivals(connection) => None,
            Control::GetOverview { id } => match self.coordinator().and_then(|it| it.overview(now))
            {
                Some(overview) => Some(Notice::Overview { id, overview }),
                None => Some(self.not_coordinator(now, id)),
            },
            Control::GetTicket { id } => match self.issue_ticket() {
                Some(ticket) => Some(Notice::Ticket { id, ticket }),
                None => Some(self.not_coordinator(now, id)),
            },
            Control::Order { id, ticket, order } => match &mut self.replicas.coordinator {
                Some(it) if it.leads() => {
                    return it.handle_order(now, connection, id, ticket, order);
                }
                _ => Some(self.not_coordinator(now, id)),
            },
            Control::Forward { id, question } => {
                return self.forward_question(now, connection, id, question);
            }
            Control::AnnounceGateway { address, has_tls } => {
                Some(Notice::Gateways(self.gateways.announce(now, address, has_tls)))
            }
            Control::ClaimClient { machine, address, has_tls } => {
                Some(Notice::Gateways(vec![self.gateways.claim(now, (machine, has_tls), address)]))
            }
            Control::Channels(request) => return self.ask_hub(now, connection, request),
            Control::Recover(request) => return self.handle_recover(now, connection, request),
            Control::Enrolment(message) => return self.handle_enrolment(now, connection, message),
            control => match self.serving_seat() {
                Some(seat) => return seat.cell.handle_control(now, connection, control),
                None => Some(Notice::NotLeader { id: request_id(&control), leader: None }),
            },
        };
        notice.into_iter().for_each(|notice| self.notify(connection, notice));
    }

    fn handle_enrolment(&mut self, now: Time, connection: ConnectionId, message: FromRouter) {
        let mut notice = Some(Notice::NotLeader { id: None, leader: None });
        if self.map().is_some_and(|it| it.has_losses_of(message.history)) {
            self.callers.note(now, connection, &message);
            if !self.replicas.enrolment.locks().is_empty() {
                notice = self.callers.answer_while_locked(message);
            } else if let Some(seat) = self.serving_seat() {
                return seat.cell.handle_control(now, connection, Control::Enrolment(message));
            }
        }
        notice.into_iter().for_each(|notice| self.notify(connection, notice));
    }

    /// Forgets a connection to either port.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.last_writes.forget(connection);
        self.callers.handle_closed(connection);
        self.publishing.handle_closed(connection);
        self.relay.unsubscribe(connection);
        if let Some(seat) = &mut self.replicas.seat {
            seat.cell.handle_closed(connection);
        }
    }

    fn is_of_history(&self, history: u64) -> bool {
        self.map().is_some_and(|map| self.admission.admits(map, history))
    }

    pub(super) fn serving_seat(&mut self) -> Option<&mut Seat> {
        let may_serve = self.may_serve();
        self.replicas.seat.as_mut().filter(|_| may_serve)
    }

    pub(super) fn may_serve(&self) -> bool {
        self.time_of_day.is_settled()
            && !self.cell().is_some_and(Cell::may_hold_given_keys)
            && !self.is_left_behind()
            && self.has_pass()
            && !self.cell().is_some_and(Cell::is_short_of_reached)
    }

    pub(super) fn has_pass(&self) -> bool {
        !self.roll_call.pass(self.advanced_at).is_zero()
    }

    pub(super) fn is_left_behind(&self) -> bool {
        self.cell().is_some_and(Cell::is_left_behind)
    }

    /// A host that is cut off names no leader, or it would be asked to pass the question on.
    fn not_coordinator(&self, now: Time, id: RequestId) -> Notice {
        let leader = match self.coordinator() {
            Some(coordinator) => {
                coordinator.replica().leader().filter(|_| coordinator.replica().is_caught_up(now))
            }
            None => self.membership.leader(),
        };
        Notice::NotLeader { id: Some(id), leader }
    }
}

fn request_id(control: &Control) -> Option<RequestId> {
    match control {
        Control::Move { id, .. }
        | Control::Copy { id, .. }
        | Control::Explain { id, .. }
        | Control::CountKeys { id }
        | Control::GetCopyHolders { id, .. }
        | Control::ForgetRouters { id, .. }
        | Control::Flush { id, .. }
        | Control::Backup { id, .. } => Some(*id),
        _ => None,
    }
}
