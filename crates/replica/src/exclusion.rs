//! Two replicas agree to leave a dead third out of every quorum, as Kafka shrinks its in-sync set.
//!
//! A replica that restarts normally needs an answer from both peers, because it may have formed a
//! quorum with either and forgotten it. While one seat is *excluded*, every quorum consists of the
//! other two. Each of them then knows all that the other did, and one answer is enough,
//! if it is from a replica that has joined. Two that have restarted may both have old disks.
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

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::replica::{Era, Exclusion, ExclusionStage as Stage};

use crate::{Seat, Timing, third_seat};

/// For how many leases a replica that has just started puts a readmission off. Guessed: a partner that
/// runs has joined by then, unless it has much to fetch.
const PARTNER_WAIT_LEASES: u32 = 2;

/// One for each seat.
pub(crate) type Records = [Exclusion; 3];

/// This replica's records, and what it knows of its peers'. Only its own are saved.
pub(crate) struct Exclusions {
    timing: Timing,
    records: Records,
    /// The latest [era](crate::lineage), which travels with the records.
    era: Era,
    peers: [Peer; 3],
    /// When this incarnation first put a readmission off.
    put_off_at: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    heard_at: Option<Time>,
    /// Silence is counted from here.
    expected_since: Time,
    /// The records on its disk, and its term when it last reported them.
    saved: Records,
    term: u64,
    era: Era,
    report_at: Time,
}

/// What the rest of the replica knows about the two partners' disks.
pub(crate) struct Disks {
    /// The records on this replica's own.
    pub synced_records: Option<Records>,
    /// This replica's term, if it leads, has applied an entry of that term, and knows every
    /// committed entry to be on both.
    pub term_fully_on_both: Option<u64>,
}

impl Exclusions {
    pub fn new(now: Time, timing: Timing, records: Records) -> Self {
        Self {
            timing,
            records,
            era: Era::default(),
            peers: [Peer { expected_since: now, ..Peer::default() }; 3],
            put_off_at: None,
        }
    }

    pub fn records(&self) -> Records {
        self.records
    }

    /// Whether the seat's votes, acknowledgements and pings may be acted on.
    pub fn counts(&self, seat: Seat) -> bool {
        self.stage(seat) == Stage::Included || planted::is_on(Bug::CountExcludedReplica)
    }

    pub fn stage(&self, seat: Seat) -> Stage {
        self.records[seat].stage
    }

    /// Whether the peer has been silent for long enough to be excluded.
    pub fn is_missing(&self, now: Time, peer: Seat) -> bool {
        now - self.peers[peer].expected_since >= self.timing.exclude_after
    }

    /// Whether this replica hears `partner`, and misses the third. One that hears neither may
    /// itself have been paused, and would otherwise have each of its followers exclude the other.
    pub fn misses_only_third(&self, now: Time, me: Seat, partner: Seat) -> bool {
        self.is_heard(now, partner) && self.is_missing(now, third_seat(me, partner))
    }

    pub fn note_heard(&mut self, now: Time, peer: Seat) {
        self.peers[peer].heard_at = Some(now);
        self.peers[peer].expected_since = now;
    }

    pub fn note_report(&mut self, peer: Seat, term: u64, saved: Records) {
        (self.peers[peer].saved, self.peers[peer].term) = (saved, term);
    }

    /// A claim may have reached only this replica. Its era would later pass for a fork, unless the
    /// peers are told.
    pub fn note_own_era(&mut self, era: Era) {
        self.era = era;
    }

    pub fn note_peers_era(&mut self, peer: Seat, era: Era) {
        self.peers[peer].era = era;
    }

    /// The peer has restarted or been replaced, so its disk may no longer hold what it reported.
    pub fn forget(&mut self, now: Time, peer: Seat) {
        self.peers[peer] = Peer { expected_since: now, ..Peer::default() };
    }

    /// Keeps the later of two records for a seat. Says whether that was the new one.
    pub fn adopt(&mut self, now: Time, seat: Seat, record: Exclusion) -> bool {
        let is_later = record > self.records[seat];
        if is_later {
            self.records[seat] = record;
            self.peers.iter_mut().for_each(|peer| peer.report_at = now);
        }
        is_later
    }

    /// The seat's record as it will be at this stage. Being included counts as a readmission.
    pub fn record_at(&self, seat: Seat, stage: Stage) -> Exclusion {
        let readmissions =
            self.records[seat].readmissions.saturating_add(u64::from(stage == Stage::Included));
        Exclusion { readmissions, stage }
    }

    /// The stage to which this replica, in the seat `me`, may now move a peer's record.
    pub fn next_stage(&self, now: Time, me: Seat, seat: Seat, disks: &Disks) -> Option<Stage> {
        let partner = third_seat(me, seat);
        let hears_both = self.is_heard(now, seat) && self.is_heard(now, partner);
        let both_saved =
            self.peers[partner].saved == self.records && disks.synced_records == Some(self.records);
        // The partner was in this leader's term after it had stopped counting the seat, so no later
        // term has had a quorum. Entries of earlier terms precede this leader's first committed
        // one.
        let both_hold_commits = disks.term_fully_on_both == Some(self.peers[partner].term)
            && [me, partner].into_iter().all(|seat| self.stage(seat) == Stage::Included);
        match self.stage(seat) {
            Stage::Excluding | Stage::Excluded
                if hears_both && !planted::is_on(Bug::CountExcludedReplica) =>
            {
                Some(Stage::Readmitting)
            }
            Stage::Excluding if both_saved && both_hold_commits => {
                probe::hit("replica: a silent peer is excluded");
                Some(Stage::Excluded)
            }
            Stage::Readmitting if both_saved => {
                probe::hit("replica: an excluded peer is readmitted");
                Some(Stage::Included)
            }
            _ => None,
        }
    }

    /// Whether the seat's readmission must wait for the partner to join. That one may not hear the seat,
    /// and can do without its answer only while the record says `Excluded`.
    pub fn put_off_readmission(&mut self, now: Time, seat: Seat) -> bool {
        self.stage(seat) == Stage::Excluded
            && now < *self.put_off_at.get_or_insert(now) + self.timing.lease * PARTNER_WAIT_LEASES
    }

    /// When to send the records to a peer: until it has them, and while a change is under way.
    pub fn report_due(&self, peer: Seat) -> Time {
        let is_changing =
            |it: &Exclusion| matches!(it.stage, Stage::Excluding | Stage::Readmitting);
        let is_wanted = self.peers[peer].saved != self.records
            || self.peers[peer].era < self.era
            || self.records.iter().any(is_changing);
        if is_wanted { self.peers[peer].report_at } else { Time::NEVER }
    }

    pub fn note_report_sent(&mut self, now: Time, peer: Seat) {
        self.peers[peer].report_at = now + self.timing.renew;
    }

    pub fn is_heard(&self, now: Time, peer: Seat) -> bool {
        let recently = self.timing.lease.min(self.timing.exclude_after);
        self.peers[peer].heard_at.is_some_and(|heard_at| now - heard_at < recently)
    }
}
