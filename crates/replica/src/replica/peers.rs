//! Whose messages a replica acts on: the sender must hold a seat, and carry the current fencing
//! token. Changes of seats are handled here.
//!
//! A seat's former holder and its successor address each other by that seat's own index. The
//! successor greets and pulls, and the former holder only answers.

use huddle_base::{Time, probe};
use huddle_wire::replica::{Body, ReplicaMessage, Token};
use huddle_wire::{Seats, ServerId};

use super::Replica;
use crate::catch_up::rejoin::Phase;
use crate::log::memory_log::NUMBER_MAX;
use crate::{Event, Seat};

impl Replica {
    /// Takes note that seats have changed hands. Ignored unless the generation is higher, or they
    /// correct the first seats of a replica that has never joined.
    pub fn set_seats(&mut self, seats: Seats) {
        if self.is_halted() {
            return;
        }
        let former = self.state.seats;
        // The first seats come from a command line, which may have been wrong. No peer has then
        // answered it, so it has promised nothing.
        let is_blank = !self.state.trusted && self.last_index() == 0 && !self.joined();
        if is_blank && (seats.generation, former.generation) == (0, 0) && seats != former {
            self.state.seats = seats;
            return self.begin_incarnation();
        }
        if seats.generation <= former.generation {
            return;
        }
        self.state.change_seats(self.config.me, seats, self.exclusions.records());
        // In a generation that this replica never saw, another server may have had its seat.
        if seats.generation > former.generation + 1 || !self.joined() {
            return self.begin_incarnation();
        }
        if seats.servers[self.seat] != self.config.me {
            self.begin_incarnation();
            if seats.seat_left_by(self.config.me).is_some() {
                self.fencing.expect_successor(self.seat);
            }
            return;
        }
        for peer in self.peers() {
            if seats.servers[peer] != former.servers[peer] {
                probe::hit("replica: a peer's seat has a new holder");
                self.fence(peer);
                self.fencing.expect_successor(peer);
            }
        }
    }

    /// Deals with greetings, and returns any other message that may be acted on, with its term.
    pub(super) fn admit(
        &mut self,
        from: ServerId,
        message: ReplicaMessage,
    ) -> Option<(Seat, u64, Body)> {
        match message {
            ReplicaMessage::Unseated(seats) => self.note_seats_saved(from, seats),
            ReplicaMessage::Farewell(standing) => self.handle_farewell(from, standing),
            ReplicaMessage::Release(standing) => self.handle_release(from, standing),
            ReplicaMessage::Preparation(message) => {
                self.handle_guest(from, *message);
                return None;
            }
            _ => {}
        }
        let peer = self.identify(from, &message)?;
        match message {
            ReplicaMessage::Hello { .. } | ReplicaMessage::Linked { .. }
                if self.is_contested(peer) =>
            {
                probe::hit("replica: a seat's new holder isn't answered yet");
            }
            ReplicaMessage::Linked { token, term, body, .. } => {
                if token == self.fencing.incoming_token(peer) {
                    return (term < NUMBER_MAX).then_some((peer, term, body));
                }
                self.refuse_token(from, token);
            }
            ReplicaMessage::StaleToken(token) => self.fencing.note_stale_token(peer, token),
            // A former holder whose replica still runs would have sent a welcome.
            ReplicaMessage::Unseated(seats) if peer == self.seat && seats == self.state.seats => {
                if let Phase::Asking(answers) = &mut self.phase {
                    answers.note_former_without_disk();
                }
            }
            ReplicaMessage::Unseated(_)
            | ReplicaMessage::Farewell(_)
            | ReplicaMessage::Release(_)
            | ReplicaMessage::Preparation(_) => {}
            ReplicaMessage::Hello { incarnation, token, .. } => {
                self.handle_hello(peer, incarnation, token);
            }
            ReplicaMessage::Welcome(welcome) => self.handle_welcome(peer, *welcome),
        }
        None
    }

    pub(super) fn send(&mut self, peer: Seat, body: Body) {
        self.events.extend(self.address(peer, self.state.term, body));
    }

    /// Puts the peer's token on a message. None if the two haven't greeted each other yet, or
    /// the peer's seat is contested. All that could make a quorum waits for the peer's welcome.
    pub(super) fn address(&self, peer: Seat, term: u64, body: Body) -> Option<Event> {
        let token = self.fencing.outgoing_token(peer).filter(|_| !self.is_contested(peer))?;
        let may_precede_welcome =
            matches!(body, Body::Pull(_) | Body::Pulled(_) | Body::Exclusions(_));
        (may_precede_welcome || self.fencing.is_answered(peer)).then(|| {
            Event::Send(
                self.server(peer),
                ReplicaMessage::Linked { token, term, body, time: None, idle_through: None },
            )
        })
    }

    /// When the next hello or report of exclusions is due.
    pub(super) fn peers_timeout(&self) -> Time {
        let due = |peer| self.hello_due(peer).min(self.exclusions.report_due(peer));
        let [first, second] = self.peers().map(due);
        if self.is_seated() {
            first.min(second).min(self.hello_due(self.seat))
        } else {
            Time::NEVER
        }
    }

    /// The sender's seat. Whichever of the two knows newer seats tells the other.
    fn identify(&mut self, from: ServerId, message: &ReplicaMessage) -> Option<Seat> {
        let their_seats = match message {
            ReplicaMessage::Hello { seats, .. } | ReplicaMessage::Unseated(seats) => Some(*seats),
            ReplicaMessage::Welcome(welcome) => Some(welcome.seats),
            _ => None,
        };
        if let Some(seats) = their_seats
            && (seats.servers.contains(&from) || self.state.seats.servers.contains(&from))
        {
            self.set_seats(seats);
        }
        let (seats, me) = (self.state.seats, self.config.me);
        let is_successor = seats.seat_left_by(me).is_some_and(|seat| seats.servers[seat] == from);
        if is_successor || self.wanted_former_holder() == Some(from) {
            return Some(self.seat);
        }
        if self.state.seats.servers.contains(&from) {
            if !self.is_seated() && matches!(message, ReplicaMessage::Hello { .. }) {
                self.confirm_leaving(from);
            }
            let peer = self.peers().into_iter().find(|peer| self.server(*peer) == from);
            return peer.filter(|_| self.is_seated());
        }
        // Replaced servers that never learnt of it could form their old group with one old disk.
        if !matches!(message, ReplicaMessage::Unseated(_)) {
            self.events.push_back(Event::Send(from, ReplicaMessage::Unseated(self.state.seats)));
        }
        // Or it has a seat in a generation that this replica has forgotten. Its hello will say so.
        if let ReplicaMessage::Linked { token, .. } = *message {
            self.refuse_token(from, token);
        }
        None
    }

    fn refuse_token(&mut self, from: ServerId, token: Token) {
        probe::hit("replica: a fenced message is dropped");
        self.events.push_back(Event::Send(from, ReplicaMessage::StaleToken(token)));
    }

    /// Forgets all that a seat has said so far, and refuses whatever it still has under way.
    pub(super) fn fence(&mut self, peer: Seat) {
        self.fencing.fence(peer, &mut self.random);
        self.sender.note_fenced(peer);
        self.exclusions.forget(self.now, peer);
        self.forget_progress(peer);
    }

    pub(super) fn is_seated(&self) -> bool {
        !matches!(self.phase, Phase::Unseated)
    }

    pub(super) fn server(&self, seat: Seat) -> ServerId {
        let former = self.wanted_former_holder().filter(|_| seat == self.seat);
        former.unwrap_or(self.state.seats.servers[seat])
    }
}
