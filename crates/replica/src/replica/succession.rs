//! A seat changes hands: when the stayers may answer its new holder, and what that one must fetch.
//!
//! A replica tells a seat's new holder nothing while the former holder could still revive the old group.
//! A former holder that hasn't heard of the change answers hellos. A server that comes back with an
//! old or empty disk needs that answer, and either the third's or an exclusion of the third. So a
//! peer's seat is *contested* from the change until one of these holds:
//!
//! - the former holder has saved the new seats;
//! - the third has saved them, and isn't excluded;
//! - the new holder has caught up before, for which one of those two must have held.
//!
//! Invariant: until then the new holder gets no answer and no exclusion record from this replica, so
//! it can neither join nor consent to a readmission. It may still rely on the former holder's answer.
//!
//! The new holder answers for its seat, so it needs a *floor*: a position that covers all that was saved
//! with the former holder's help. It names that in its answers, and reaches it before it joins. Once it
//! has *taken the seat up*, the former holder's disk may be out of date, and stands in for no later disk.
//! Nor does the disk of a machine that another with its id had superseded.

use huddle_base::{Time, probe};
use huddle_wire::replica::{ExclusionStage as Stage, Lineage, ReplicaMessage, ReplicaStatus};
use huddle_wire::{Seats, ServerId};

use super::Replica;
use crate::catch_up::rejoin::Answers;
use crate::{Event, Seat, third_seat};

/// What a seat's new holder has heard, in this incarnation, of its former holder's lives.
#[derive(Clone, Copy, Default)]
pub(super) struct FormerLives {
    /// The lowest that a machine with the former holder's id has shown.
    shown: Option<u64>,
    /// The latest that anybody knows of.
    latest: u64,
}

impl FormerLives {
    /// Whether another machine may have saved writes in that seat which the one that answers lacks.
    pub fn show_stand_in(self) -> bool {
        self.shown.is_some_and(|it| it < self.latest)
    }

    /// Whether they would show that. Disks of formats 5 and 6 have no life.
    pub fn are_known(self) -> bool {
        self.shown > Some(0)
    }
}

/// As a replica that keeps its seat, or has lost it.
impl Replica {
    /// Whether a seat is waiting for its former holder to hear that it was replaced.
    pub fn awaits_former_holder(&self, server: ServerId) -> bool {
        self.state.contested_by.contains(&Some(server))
    }

    /// While it waits, the former holders whose answers may end that.
    pub fn awaited_former_holders(&self) -> impl Iterator<Item = ServerId> {
        let all = self.state.contested_by.into_iter().chain([self.wanted_former_holder()]);
        all.flatten().filter(|_| self.wait().is_some())
    }

    pub(super) fn is_contested(&self, seat: Seat) -> bool {
        self.state.contested_by[seat].is_some()
    }

    /// Whether a peer's answer could settle a contested seat.
    pub(super) fn has_contested_seat(&self) -> bool {
        self.peers().into_iter().any(|peer| self.is_contested(peer))
    }

    pub(super) fn advance_succession(&mut self) {
        // One that has forked answers as an empty disk would.
        if self.state.is_forked {
            self.state.contested_by = [None; 3];
        }
        // Disks of formats 5 and 6 have no record of that.
        if self.state.trusted {
            self.take_up_seat();
        }
        if self.now < self.succession_timeout() {
            return;
        }
        self.greet_former_at = self.now + self.config.timing.renew;
        for seat in self.peers() {
            // One that has another seat now is greeted as a peer.
            let former = self.state.contested_by[seat];
            let former = former.filter(|it| !self.state.seats.servers.contains(it));
            self.events.extend(former.map(|former| Event::Send(former, self.hello(seat))));
        }
    }

    pub(super) fn succession_timeout(&self) -> Time {
        if self.has_contested_seat() { self.greet_former_at } else { Time::NEVER }
    }

    /// A replica without a seat answers a hello from one that has, once it has saved the seats.
    pub(super) fn confirm_leaving(&mut self, to: ServerId) {
        self.writer.hold(Event::Send(to, ReplicaMessage::Unseated(self.state.seats)));
    }

    /// `server` has said that it has saved these seats.
    pub(super) fn note_seats_saved(&mut self, server: ServerId, seats: Seats) {
        if seats.generation == self.state.seats.generation && self.awaits_former_holder(server) {
            probe::hit("replica: a former holder confirms that it has left");
            self.state.contested_by =
                self.state.contested_by.map(|it| it.filter(|&it| it != server));
        }
    }

    /// A peer has answered this incarnation, with the present seats.
    pub(super) fn note_welcome_for_succession(&mut self, peer: Seat, status: ReplicaStatus) {
        self.note_seats_saved(self.state.seats.servers[peer], self.state.seats);
        if status.trusted {
            self.state.contested_by[peer] = None;
            self.note_taken_up_by(self.state.seats.servers[peer]);
        }
        if !self.is_contested(peer) && self.exclusions.stage(peer) == Stage::Included {
            self.state.contested_by[third_seat(self.seat, peer)] = None;
        }
    }
}

/// As a seat's new holder.
impl Replica {
    /// The server that had this seat last, until this replica has first caught up.
    pub(super) fn wanted_former_holder(&self) -> Option<ServerId> {
        let change = self.state.seats.change.filter(|change| change.successor == self.config.me)?;
        let has_left = self.state.seats.seat_left_by(change.former).is_some();
        (has_left && self.is_seated() && !self.state.trusted).then_some(change.former)
    }

    pub(super) fn is_seat_taken_up(&self) -> bool {
        self.state.lineage.taken_up >= self.state.seats.generation
    }

    pub(super) fn take_up_seat(&mut self) {
        self.note_taken_up_by(self.config.me);
    }

    fn note_taken_up_by(&mut self, server: ServerId) {
        let (seats, lineage) = (self.state.seats, &mut self.state.lineage);
        if seats.change.is_some_and(|change| change.successor == server) {
            lineage.taken_up = lineage.taken_up.max(seats.generation);
        }
    }

    /// A successor's claim hides the former holder's life, and comes with the mark that the seat is taken up.
    pub(super) fn note_former_life(&mut self, peer: Seat, theirs: &Lineage) {
        if theirs.taken_up < self.state.seats.generation {
            let (life, known) = (theirs.lives[self.seat], &mut self.former_lives);
            known.latest = known.latest.max(life);
            if peer == self.seat {
                known.shown = Some(known.shown.map_or(life, |it| it.min(life)));
            }
        }
    }

    /// Takes the lowest floor that the answers allow.
    pub(super) fn learn_floor(&mut self, answers: &Answers) {
        let is_excluded = |seat: Seat| self.exclusions.stage(seat) == Stage::Excluded;
        let Some(floor) = answers.floor(self.seat, is_excluded) else { return };
        let is_first_disk = self.state.floor.is_some() || !self.is_seat_taken_up();
        if is_first_disk && (self.state.is_new_holder || self.wanted_former_holder().is_some()) {
            self.note_departure(answers);
            // Its answers also stand for the former holder's votes.
            self.state.term = answers.highest_term().max(self.state.term);
            self.state.floor = Some(self.state.floor.map_or(floor, |it| it.min(floor)));
        }
    }
}
