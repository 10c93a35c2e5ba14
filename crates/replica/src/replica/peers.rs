//! Whose messages a replica acts on: the sender must hold a seat, and carry the current fencing
//! token. Greetings, changes of seats and reports of exclusions are handled here.

use huddle_wire::replica::{
    Body, Exclusion, ExclusionReport, ExclusionStage as Stage, Incarnation, ReplicaMessage, Token,
};
use huddle_wire::{Seats, ServerId, Time, probe};

use super::Replica;
use crate::catch_up::rejoin::Phase;
use crate::exclusion::{Disks, Records};
use crate::log::memory::{NUMBER_MAX, is_possible};
use crate::{Event, Seat, third_seat};

impl Replica {
    /// Takes note that seats have changed hands. Ignored unless the generation is higher.
    pub fn set_seats(&mut self, seats: Seats) {
        let former = self.state.seats;
        if seats.generation <= former.generation {
            return;
        }
        self.state.seats = seats;
        let kept_seat = seats.servers[self.seat] == self.config.me
            && former.servers[self.seat] == self.config.me;
        self.state.trusted &= kept_seat;
        // In a generation that this replica never saw, another server may have had its seat.
        if !kept_seat || seats.generation > former.generation + 1 || !self.joined() {
            return self.begin_incarnation();
        }
        for peer in self.peers() {
            if seats.servers[peer] != former.servers[peer] {
                probe::hit("replica: a peer's seat has a new holder");
                self.fence(peer);
            }
        }
    }

    /// Deals with greetings, and returns any other message that may be acted on, with its term.
    pub(super) fn admit(
        &mut self,
        from: ServerId,
        message: ReplicaMessage,
    ) -> Option<(Seat, u64, Body)> {
        let peer = self.identify(from, &message)?;
        match message {
            ReplicaMessage::Linked { token, term, body } => {
                if token == self.fencing.incoming_token(peer) {
                    return (term < NUMBER_MAX).then_some((peer, term, body));
                }
                self.refuse_token(from, token);
            }
            ReplicaMessage::StaleToken(token) => self.fencing.note_stale_token(peer, token),
            ReplicaMessage::Unseated(_) => {}
            ReplicaMessage::Hello { incarnation, token, .. } => {
                self.handle_hello(peer, incarnation, token);
            }
            ReplicaMessage::Welcome { incarnation, token, seats, status, exclusions } => {
                let is_sound = status.term < NUMBER_MAX && is_possible(status.last, status.term);
                let is_current =
                    incarnation == self.fencing.incarnation() && seats == self.state.seats;
                if is_sound && is_current {
                    self.fencing.note_welcome(peer, token);
                    self.was_welcomed = true;
                    self.adopt_exclusions(exclusions);
                    if let Phase::Asking(answers) = &mut self.phase {
                        answers.note(peer, status);
                    }
                }
            }
        }
        None
    }

    pub(super) fn send(&mut self, peer: Seat, body: Body) {
        self.events.extend(self.address(peer, self.state.term, body));
    }

    /// Puts the peer's token on a message. None if the two haven't greeted each other yet.
    pub(super) fn address(&self, peer: Seat, term: u64, body: Body) -> Option<Event> {
        let token = self.fencing.outgoing_token(peer)?;
        Some(Event::Send(self.server(peer), ReplicaMessage::Linked { token, term, body }))
    }

    pub(super) fn send_hellos(&mut self) {
        for peer in self.peers() {
            if self.is_seated() && self.now >= self.hello_due(peer) {
                self.fencing.postpone_hello(peer, self.now + self.config.timing.renew);
                let (incarnation, seats) = (self.fencing.incarnation(), self.state.seats);
                let token = self.fencing.incoming_token(peer);
                let hello = ReplicaMessage::Hello { incarnation, token, seats };
                self.events.push_back(Event::Send(self.server(peer), hello));
            }
        }
    }

    /// When the next hello or report of exclusions is due.
    pub(super) fn peers_timeout(&self) -> Time {
        let due = |peer| self.hello_due(peer).min(self.exclusions.report_due(peer));
        let [first, second] = self.peers().map(due);
        if self.is_seated() { first.min(second) } else { Time::NEVER }
    }

    /// The sender's seat. Whichever of the two knows newer seats tells the other.
    fn identify(&mut self, from: ServerId, message: &ReplicaMessage) -> Option<Seat> {
        if let ReplicaMessage::Hello { seats, .. }
        | ReplicaMessage::Welcome { seats, .. }
        | ReplicaMessage::Unseated(seats) = *message
            && (seats.servers.contains(&from) || self.state.seats.servers.contains(&from))
        {
            self.set_seats(seats);
        }
        if self.state.seats.servers.contains(&from) {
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

    fn hello_due(&self, peer: Seat) -> Time {
        self.fencing.hello_due(peer, matches!(self.phase, Phase::Asking(_)))
    }

    fn handle_hello(&mut self, peer: Seat, incarnation: Incarnation, token: Token) {
        if !self.fencing.has_welcomed(peer, incarnation) {
            self.fence(peer);
        }
        self.fencing.note_hello(peer, incarnation, token);
        let welcome = ReplicaMessage::Welcome {
            incarnation,
            token: self.fencing.incoming_token(peer),
            seats: self.state.seats,
            status: self.status(),
            exclusions: self.exclusions.records(),
        };
        // Sent only after a sync, so that a crash can't make this replica accept a former holder again.
        self.writer.hold(Event::Send(self.server(peer), welcome));
    }

    /// Forgets all that a seat has said so far, and refuses whatever it still has under way.
    fn fence(&mut self, peer: Seat) {
        self.fencing.fence(peer, &mut self.random);
        self.sender.forget(peer);
        self.exclusions.forget(self.now, peer);
        self.forget_progress(peer);
    }

    fn is_seated(&self) -> bool {
        !matches!(self.phase, Phase::Unseated)
    }

    fn server(&self, seat: Seat) -> ServerId {
        self.state.seats.servers[seat]
    }
}

/// Excluding a silent peer, and readmitting it. The rules are in `exclusion`.
impl Replica {
    /// The leader says that it misses the third replica. If this follower does too, they begin.
    pub(super) fn consider_excluding_third(&mut self, leader: Seat) {
        let third = third_seat(self.seat, leader);
        if self.exclusions.stage(third) == Stage::Included
            && self.exclusions.is_missing(self.now, third)
        {
            self.set_exclusion_stage(third, Stage::Excluding);
        }
    }

    pub(super) fn handle_exclusions(&mut self, peer: Seat, term: u64, report: ExclusionReport) {
        // A replaced server must learn that it was replaced before it learns of a readmission, or
        // it could form a quorum with the readmitted server.
        if report.seats != self.state.seats {
            return self.set_seats(report.seats);
        }
        self.adopt_exclusions(report.records);
        self.exclusions.note_report(peer, term, report.records);
        if !report.is_reply {
            self.report_exclusions(peer, true);
        }
    }

    pub(super) fn advance_exclusions(&mut self) {
        if !self.is_seated() {
            return;
        }
        for seat in self.peers() {
            if self.exclusions.stage(seat) != Stage::Included {
                let disks = self.disks_beside(seat);
                let next = self.exclusions.next_stage(self.now, self.seat, seat, &disks);
                next.into_iter().for_each(|stage| self.set_exclusion_stage(seat, stage));
            }
        }
        for peer in self.peers() {
            if self.now >= self.exclusions.report_due(peer) {
                self.exclusions.note_report_sent(self.now, peer);
                self.report_exclusions(peer, false);
            }
        }
    }

    pub(super) fn set_exclusion_stage(&mut self, seat: Seat, stage: Stage) {
        self.adopt_exclusion(seat, self.exclusions.record_at(seat, stage));
    }

    fn adopt_exclusions(&mut self, records: Records) {
        (0..3).for_each(|seat| self.adopt_exclusion(seat, records[seat]));
    }

    fn adopt_exclusion(&mut self, seat: Seat, record: Exclusion) {
        let is_news = self.exclusions.adopt(self.now, seat, record);
        if is_news && seat != self.seat && !self.exclusions.counts(seat) {
            self.forget_progress(seat);
        }
    }

    /// What is on the disks of the two replicas other than `excluded`.
    fn disks_beside(&self, excluded: Seat) -> Disks {
        let partner_index = self.consensus.matched_index(third_seat(self.seat, excluded));
        let on_both_index = self.consensus.synced_index().min(partner_index);
        let is_fully_on_both = self.leads() && on_both_index >= self.consensus.committed_index();
        Disks {
            synced_records: self.writer.synced_state().map(|state| state.exclusions),
            term_fully_on_both: is_fully_on_both.then_some(self.state.term),
        }
    }

    /// The report is sent only once the records are synced.
    fn report_exclusions(&mut self, peer: Seat, is_reply: bool) {
        let (seats, records) = (self.state.seats, self.exclusions.records());
        let body = Body::Exclusions(ExclusionReport { seats, records, is_reply });
        if let Some(message) = self.address(peer, self.state.term, body) {
            self.writer.hold(message);
        }
    }
}
