//! A former holder's disk may be the last sound one: two old disks can go on without it, and give its
//! seat away. So it is deleted only once all three present holders have *released* it.
//!
//! Old disks go on without a seated server only by a [`PairStart`]. A successor that finds one in the
//! exclusion of its former holder records a [`Departure`]. If the former holder was readmitted more
//! often than that says, both disks were old, and the group stops. If its past is merely unknown to
//! the group, its disk is kept. So it is if it was ever readmitted, and left before departures were recorded.

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::replica::{
    Departure, ExclusionStage as Stage, Lineage, PairStart, ReplicaMessage, Standing,
};
use huddle_wire::seeding::SEED_TERM_GAP;

use super::Replica;
use crate::catch_up::rejoin::Answers;
use crate::{Event, lineage};

/// What a former holder has heard since it started.
#[derive(Default)]
pub(super) struct Farewells {
    /// By seat.
    released_by: [Option<ServerId>; 3],
    next_at: Time,
}

/// As a former holder.
impl Replica {
    /// Whether it has no seat, and its disk holds nothing that its successors may lack.
    pub fn is_released(&self) -> bool {
        !self.is_seated()
            && !self.is_halted()
            && (self.state.standing.is_none()
                || self.farewells.released_by == self.state.seats.servers.map(Some))
    }

    /// Whether this disk has returned from an exclusion. Only then can two old ones have left it behind.
    pub fn was_readmitted(&self) -> bool {
        let seated = self.is_seated().then(|| self.exclusions.records()[self.seat].readmissions);
        seated.max(self.state.standing.map(|it| it.readmissions)) > Some(0)
    }

    pub(super) fn farewell_timeout(&self) -> Time {
        let is_due = !self.state.is_forked && !self.is_seated() && !self.is_released();
        if is_due { self.farewells.next_at } else { Time::NEVER }
    }

    pub(super) fn advance_farewells(&mut self) {
        if self.now >= self.farewell_timeout() {
            self.farewells.next_at = self.now + self.config.timing.lease;
            self.state.seats.servers.into_iter().for_each(|holder| self.send_farewell(holder));
        }
    }

    pub(super) fn send_farewell(&mut self, to: ServerId) {
        let farewell = self.state.standing.map(ReplicaMessage::Farewell);
        self.events.extend(farewell.map(|it| Event::Send(to, it)));
    }

    pub(super) fn handle_release(&mut self, from: ServerId, standing: Standing) {
        let seat = self.state.seats.seat_of(from).filter(|_| self.state.standing == Some(standing));
        seat.into_iter().for_each(|seat| self.farewells.released_by[seat] = Some(from));
    }

    /// Whether it has got a seat again, in a group that went on from older disks than this one.
    pub(super) fn disproves(&self, theirs: &Lineage) -> bool {
        self.state.standing.is_some_and(|it| lineage::is_disproved(theirs, self.config.me, it))
    }
}

/// As a present holder.
impl Replica {
    /// Call it once it has begun an era.
    pub(super) fn note_pair_start(&mut self, answers: &Answers) {
        for seat in self.peers().into_iter().filter(|&it| !answers.has_answered(it)) {
            let (record, known) = (self.exclusions.records()[seat], &mut self.state.lineage);
            if record.stage == Stage::Excluded && !answers.is_any_joined() {
                let start = PairStart { readmissions: record.readmissions, era: known.eras[0] };
                known.pair_starts[seat] = known.pair_starts[seat].max(Some(start));
            }
        }
    }

    /// Call it on a successor's first disk, before the seat can be readmitted.
    pub(super) fn note_departure(&mut self, answers: &Answers) {
        let Some(change) = self.state.seats.change else { return };
        let is_starting =
            self.peers().into_iter().all(|it| answers.has_answered(it)) && !answers.is_any_joined();
        let (record, known) = (self.exclusions.records()[self.seat], &mut self.state.lineage);
        let readmissions = record.readmissions;
        // A pair that is still starting can't tell it of that start.
        let may_be_old = is_starting
            || known.pair_starts[self.seat].is_some_and(|it| it.readmissions == readmissions);
        if record.stage == Stage::Excluded && may_be_old && answers.include_a_sound_disk() {
            let (generation, seat) = (self.state.seats.generation, self.seat as u8);
            let departure = Departure { generation, server: change.former, seat, readmissions };
            lineage::add_departure(known, departure);
        }
    }

    /// Whether it has joined by a pair's start, in an exclusion that this disk shows to have ended
    /// before. No successor has recorded a departure yet, and none may ever come.
    fn went_on_without(&self, standing: Standing) -> bool {
        let seat = usize::from(standing.seat);
        let Some(&record) = self.exclusions.records().get(seat) else { return false };
        let start = self.state.lineage.pair_starts[seat];
        self.joined()
            && record.stage == Stage::Excluded
            && record.readmissions < standing.readmissions
            && start.is_some_and(|it| it.readmissions == record.readmissions)
    }

    pub(super) fn handle_farewell(&mut self, from: ServerId, standing: Standing) {
        if !self.is_seated() || self.state.is_forked {
            return;
        }
        let known = &self.state.lineage;
        if lineage::is_disproved(known, from, standing) || self.went_on_without(standing) {
            // An operator may have given that disk up in format 7, which made the term leap.
            if standing.leaps == self.state.term / SEED_TERM_GAP {
                probe::hit("replica: a former holder shows that it has forked");
                self.state.is_forked = true;
                self.begin_incarnation();
            }
        } else if self.joined()
            && self.state.seats.generation > standing.generation
            && lineage::remembers(known, standing)
            && !lineage::may_hide_departure(known, standing)
        {
            self.events.push_back(Event::Send(from, ReplicaMessage::Release(standing)));
        }
    }
}
