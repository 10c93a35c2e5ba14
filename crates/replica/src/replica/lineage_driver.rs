//! Claiming a life, and comparing a peer's past with this replica's. The rules are in
//! [`crate::lineage`].
//!
//! Invariant: a replica votes, acknowledges and leads only over a token that came in a welcome. So
//! it has compared pasts with a peer since that peer last greeted another process in its seat.

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::replica::{Body, ExclusionStage as Stage, Lineage, Pulled};
use huddle_wire::seeding::SEED_TERM_GAP;
use rand::Rng;

use super::Replica;
use crate::Seat;
use crate::catch_up::rejoin::{Answers, Phase};
use crate::exclusion::Records;
use crate::lineage::{self, Past};

impl Replica {
    /// Whether it has stopped only because nobody remembers its disk's era. It may be a mere backup, so
    /// the caller must start it again on an empty disk.
    pub fn is_too_old_to_tell(&self) -> bool {
        self.is_too_old_to_tell
    }

    /// Supersedes every earlier process of its seat, and asks again. Until the peers know of that,
    /// such a process could still save a write that their answers lack.
    pub(super) fn claim_life(&mut self, answers: Answers) {
        let own = self.status();
        let known = &mut self.state.lineage;
        // A group that starts anew has a far higher generation. Its lives must be above those on its
        // former disks, or one of those would pass for a stand-in's.
        let latest = known.lives[self.seat].max(self.state.seats.generation);
        let life = lineage::next_life(latest, &mut self.random);
        (known.lives[self.seat], self.life) = (life, Some(life));
        known.lives_since.get_or_insert(self.state.seats.generation);
        if answers.could_be_from_an_old_group(own) {
            lineage::begin_era(known, self.state.seats.generation, self.random.random());
            self.note_pair_start(&answers);
        }
        self.take_up_seat();
        self.phase = Phase::Asking(answers.without_any());
        self.peers().into_iter().chain([self.seat]).for_each(|peer| self.send_claim(peer));
    }

    /// It saves its claim first, or that would later be taken for another disk's.
    pub(super) fn send_claim(&mut self, peer: Seat) {
        let claim = self.address(peer, self.state.term, Body::Claim(Box::new(self.state.lineage)));
        claim.into_iter().for_each(|claim| self.writer.hold(claim));
    }

    pub(super) fn handle_claim(&mut self, peer: Seat, term: u64, lineage: Lineage) {
        if self.compare_pasts(term, self.exclusions.records(), &lineage) {
            self.welcome(peer);
        }
    }

    /// A replica that has forked only keeps track of lives, so that its answers still count.
    pub(super) fn handle_after_fork(&mut self, peer: Seat, body: &Body) {
        let theirs = match body {
            Body::Claim(lineage) => lineage,
            Body::Exclusions(report) => &report.lineage,
            _ => &self.state.lineage,
        };
        self.state.lineage.lives = lineage::merge(&self.state.lineage, theirs).lives;
        match *body {
            Body::Claim(_) => self.welcome(peer),
            Body::Pull(pull) => self.send(peer, Body::Pulled(Pulled::Refused(pull))),
            _ => {}
        }
    }

    /// Whether a peer that says this may have forked. Nothing is then taken from it until it has
    /// compared pasts itself, and has either stopped or taken over this replica's.
    pub(super) fn may_have_forked(&self, peer: Seat, records: Records, lineage: &Lineage) -> bool {
        let (theirs, own) = (records[self.seat], self.exclusions.records()[self.seat]);
        (theirs.stage == Stage::Excluded && theirs.readmissions < own.readmissions)
            || lineage::is_left_behind(Some(peer), lineage.eras[0], lineage, &self.state.lineage)
    }

    /// Takes in what a peer knows of the group's past. False if that has ended this incarnation.
    pub(super) fn compare_pasts(&mut self, term: u64, records: Records, lineage: &Lineage) -> bool {
        let missed =
            self.peers().into_iter().find(|&it| self.past().has_missed_return(it, records));
        let proven = missed.filter(|_| !self.is_before_leap(term));
        if self.is_seated() && self.past().has_forked(proven, lineage) {
            probe::hit("replica: it has forked, and stops");
            let Past { seat, era, lineage: own, .. } = self.past();
            self.is_too_old_to_tell =
                lineage::is_left_behind(seat, era, own, lineage) && lineage::knows(lineage, era);
            self.state.is_forked = true;
            self.begin_incarnation();
            return false;
        }
        let is_superseded = self.merge_lineage(lineage);
        let has_begun = self.life.is_some() || !matches!(self.phase, Phase::Asking(_));
        let must_rejoin = (is_superseded || missed.is_some()) && has_begun && self.is_seated();
        if must_rejoin {
            probe::hit("replica: it has been left behind, and rejoins");
            self.adopt_exclusions(records);
            self.begin_incarnation();
        }
        !must_rejoin
    }

    /// Says whether the peer knows of a later life in this replica's seat.
    fn merge_lineage(&mut self, theirs: &Lineage) -> bool {
        let own = self.state.lineage;
        self.state.lineage = lineage::merge(&own, theirs);
        let has_later_life = theirs.lives[self.seat] > own.lives[self.seat];
        if theirs.taken_up >= self.state.seats.generation
            && (has_later_life || own.taken_up < theirs.taken_up)
        {
            // Another disk has taken this seat up, and may have saved more than the former holder's.
            self.state.floor = None;
        }
        has_later_life && !planted::is_on(Bug::IgnoreLaterLife)
    }

    /// Whether a peer's `term` shows that an operator has chosen another history since. In format 7 that
    /// readmitted seats without asking, and this disk was given up.
    fn is_before_leap(&self, term: u64) -> bool {
        self.state.term / SEED_TERM_GAP < term / SEED_TERM_GAP
    }

    fn past(&self) -> Past<'_> {
        let (lineage, era) = (&self.state.lineage, self.state.written_era);
        Past { seat: Some(self.seat), lineage, era, records: self.exclusions.records() }
    }

    /// The disk has taken entries, or a table.
    pub(super) fn note_written(&mut self) {
        self.state.written_era = self.state.lineage.eras[0];
    }
}
