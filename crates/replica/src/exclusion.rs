//! Two replicas agree to leave a dead third out of every quorum, as Kafka shrinks its in-sync set.
//!
//! A replica that restarts normally needs an answer from both peers, because it may have formed a
//! quorum with either and forgotten it. While one seat is *excluded*, every quorum consists of the
//! other two. Each of them then knows all that the other did, and one answer is enough.
//!
//! Each seat has an [`Exclusion`] record that only moves forward. Replicas save all three records,
//! send them to each other, and keep the later of two. The other two seats, which are called
//! *partners* here, move a record through these stages:
//!
//! | stage | it begins when | do the seat's votes and acknowledgements count? |
//! |---|---|---|
//! | `Excluding` | neither partner has heard from the seat for [`Timing::exclude_after`] | no |
//! | `Excluded` | both partners' disks hold `Excluding`, and every committed entry | no |
//! | `Readmitting` | a partner hears from the seat, and from the other partner | no |
//! | `Included` | both partners' disks hold `Readmitting` | yes |
//!
//! Invariant: at most one of the partners' disks is old, so one of them holds the latest stage that
//! was on both. If the later of their two records says `Excluded`, then `Readmitting` was never on
//! both, and the seat has been in no quorum since both held every committed entry.
//!
//! It leaves out readmission by one partner alone, which can't be made safe: see
//! `journal/exclusion.md`.

use huddle_wire::planted::{self, Bug};
use huddle_wire::replica::{Body, Exclusion, ExclusionReport, ExclusionStage as Stage};
use huddle_wire::{Time, probe};

use crate::{Phase, Replica, Seat, Timing};

/// When a replica last heard from each peer, and what each has saved. None of it outlasts a restart.
pub(crate) struct Contacts {
    timing: Timing,
    peers: [Contact; 3],
}

#[derive(Clone, Copy, Default)]
struct Contact {
    heard_at: Option<Time>,
    /// Silence is counted from here.
    expected_since: Time,
    /// The records on its disk, and its term when it last reported them.
    saved: [Exclusion; 3],
    term: u64,
    report_at: Time,
}

impl Contacts {
    pub fn new(now: Time, timing: Timing) -> Self {
        Self { timing, peers: [Contact { expected_since: now, ..Contact::default() }; 3] }
    }

    pub fn note_heard(&mut self, now: Time, peer: Seat) {
        self.peers[peer].heard_at = Some(now);
        self.peers[peer].expected_since = now;
    }

    /// The peer has restarted or been replaced, so its disk may no longer hold what it reported.
    pub fn forget(&mut self, now: Time, peer: Seat) {
        self.peers[peer] = Contact { expected_since: now, ..Contact::default() };
    }

    /// Whether the peer has been silent for long enough to be excluded.
    pub fn is_missing(&self, now: Time, peer: Seat) -> bool {
        now - self.peers[peer].expected_since >= self.timing.exclude_after
    }

    fn is_heard(&self, now: Time, peer: Seat) -> bool {
        let recently = self.timing.lease.min(self.timing.exclude_after);
        self.peers[peer].heard_at.is_some_and(|heard_at| now - heard_at < recently)
    }

    /// When to send `records` to the peer: until it has them, and while a change is under way.
    fn report_due(&self, peer: Seat, records: &[Exclusion; 3]) -> Time {
        let is_changing =
            |it: &Exclusion| matches!(it.stage, Stage::Excluding | Stage::Readmitting);
        let contact = &self.peers[peer];
        let is_wanted = contact.saved != *records || records.iter().any(is_changing);
        if is_wanted { contact.report_at } else { Time::NEVER }
    }
}

/// The seat that is neither of these two.
pub(crate) fn third_seat(one: Seat, other: Seat) -> Seat {
    3 - one - other
}

impl Replica {
    /// Whether the seat's votes, acknowledgements and heartbeats may be acted on.
    pub(crate) fn is_included(&self, seat: Seat) -> bool {
        self.stage(seat) == Stage::Included || planted::is_on(Bug::CountExcludedReplica)
    }

    pub(crate) fn is_excluded(&self, seat: Seat) -> bool {
        self.stage(seat) == Stage::Excluded
    }

    /// The leader says that it misses the third replica. If this follower does too, they begin.
    pub(crate) fn consider_excluding_third(&mut self, leader: Seat) {
        let third = third_seat(self.seat, leader);
        if self.stage(third) == Stage::Included && self.contacts.is_missing(self.now, third) {
            self.set_stage(third, Stage::Excluding);
        }
    }

    /// For the operator's override, which does without the missing partner's consent.
    pub(crate) fn include_unconditionally(&mut self, seat: Seat) {
        if self.stage(seat) != Stage::Included {
            self.set_stage(seat, Stage::Included);
        }
    }

    pub(crate) fn handle_exclusions(&mut self, peer: Seat, term: u64, report: ExclusionReport) {
        // A replaced server must learn that it was replaced before it learns of a readmission, or
        // it could form a quorum with the readmitted server.
        if report.seats != self.state.seats {
            return self.set_seats(report.seats);
        }
        self.adopt_exclusions(report.records);
        let contact = &mut self.contacts.peers[peer];
        (contact.saved, contact.term) = (report.records, term);
        if !report.is_reply {
            self.report_exclusions(peer, true);
        }
    }

    /// Keeps the later of each record.
    pub(crate) fn adopt_exclusions(&mut self, records: [Exclusion; 3]) {
        for (seat, record) in records.into_iter().enumerate() {
            if record <= self.state.exclusions[seat] {
                continue;
            }
            self.state.exclusions[seat] = record;
            self.contacts.peers.iter_mut().for_each(|contact| contact.report_at = self.now);
            if seat != self.seat && !self.is_included(seat) {
                self.forget_progress(seat);
            }
        }
    }

    pub(crate) fn advance_exclusions(&mut self) {
        if matches!(self.phase, Phase::Unseated) {
            return;
        }
        for seat in self.peers() {
            if let Some(stage) = self.next_stage(seat) {
                self.set_stage(seat, stage);
            }
        }
        for peer in self.peers() {
            if self.now >= self.contacts.report_due(peer, &self.state.exclusions) {
                self.contacts.peers[peer].report_at = self.now + self.config.timing.renew;
                self.report_exclusions(peer, false);
            }
        }
    }

    pub(crate) fn exclusions_timeout(&self) -> Time {
        if matches!(self.phase, Phase::Unseated) {
            return Time::NEVER;
        }
        let [first, second] =
            self.peers().map(|peer| self.contacts.report_due(peer, &self.state.exclusions));
        first.min(second)
    }

    fn next_stage(&self, seat: Seat) -> Option<Stage> {
        let partner = third_seat(self.seat, seat);
        let hears = |peer| self.contacts.is_heard(self.now, peer);
        match self.stage(seat) {
            Stage::Excluding | Stage::Excluded
                if hears(seat) && hears(partner) && !planted::is_on(Bug::CountExcludedReplica) =>
            {
                Some(Stage::Readmitting)
            }
            Stage::Excluding if self.both_saved(partner) && self.both_hold_commits(partner) => {
                probe::hit("replica: a silent peer is excluded");
                Some(Stage::Excluded)
            }
            Stage::Readmitting if self.both_saved(partner) => {
                probe::hit("replica: an excluded peer is readmitted");
                Some(Stage::Included)
            }
            _ => None,
        }
    }

    /// Whether this replica's records are on its own disk and on its partner's.
    fn both_saved(&self, partner: Seat) -> bool {
        let records = self.state.exclusions;
        self.contacts.peers[partner].saved == records
            && self.saver.synced_state().is_some_and(|state| state.exclusions == records)
    }

    /// Whether both disks hold every entry that the third replica can have helped to commit.
    ///
    /// The partner was in this leader's term after it had stopped counting the third, so no later
    /// term has had a quorum. Entries of earlier terms precede this leader's first committed one.
    fn both_hold_commits(&self, partner: Seat) -> bool {
        let log = &self.raft.raft_log;
        self.leads()
            && self.contacts.peers[partner].term == self.state.term
            && [self.seat, partner].into_iter().all(|seat| self.stage(seat) == Stage::Included)
            && log.persisted.min(self.matched(partner)) >= log.committed
    }

    fn stage(&self, seat: Seat) -> Stage {
        self.state.exclusions[seat].stage
    }

    fn set_stage(&mut self, seat: Seat, stage: Stage) {
        let mut records = self.state.exclusions;
        let round = records[seat].round.saturating_add(u64::from(stage == Stage::Included));
        records[seat] = Exclusion { round, stage };
        self.adopt_exclusions(records);
    }

    /// The report leaves only once the records are synced.
    fn report_exclusions(&mut self, peer: Seat, is_reply: bool) {
        let (seats, records) = (self.state.seats, self.state.exclusions);
        let body = Body::Exclusions(ExclusionReport { seats, records, is_reply });
        if let Some(message) = self.linked(peer, self.state.term, body) {
            self.saver.hold(message);
        }
    }
}
