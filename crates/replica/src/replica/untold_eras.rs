//! What shows a fork while the cluster's format can't carry [eras](crate::lineage).
//!
//! - A start without a leader still begins an era, which nobody can be told yet. It is named after
//!   the incarnations that take part, so each of them comes to the same name.
//! - That era ends when a successor is heard. A disk that took entries in it, and then misses two
//!   changes of seats, has forked: a seat moves only while the other two holders are ready. Changes of
//!   one seat that it hears of in turn count as one.
//! - A replica that joins on the word of a partner that may be old too is *unchecked*, until that
//!   exclusion ends. If it turns out to have ended before, both disks were old.
//!
//! It can't tell a backup of such a disk from a fork, until the upgrade has ended (bug 127).

use huddle_base::probe;
use huddle_wire::replica::{Era, Lineage, Pull, ReplicaStatus};

use super::Replica;
use super::upgrade_guards::ECHO_TERM;
use crate::catch_up::rejoin::{Answers, Phase};
use crate::lineage::{self, NO_NAME};
use crate::{Seat, fencing};

impl Replica {
    /// Call it before acting on any input, and after a change of seats.
    pub(super) fn advance_untold_eras(&mut self) {
        if !self.is_seated() || self.config.trust_own_disk {
            self.end_untold_era();
        } else if self.has_missed_two_changes() && !self.state.is_forked {
            probe::hit("replica: it has missed two changes of seats, and stops");
            self.state.is_forked = true;
            self.begin_incarnation();
        }
        if !self.guards.is_unchecked && !self.state.wrote_unchecked {
            return;
        }
        if !self.has_excluded_peer() {
            (self.guards.is_unchecked, self.state.wrote_unchecked) = (false, false);
        } else if self.must_claim() && self.joined() {
            // An upgrade ends only while all three are up, so its disk is likely to be from before that.
            self.begin_incarnation();
        }
    }

    /// These may be a backup from before the upgrade, and former members of its group.
    pub(super) fn note_plan_without_life(&mut self, answers: &Answers, own: ReplicaStatus) {
        let has_data = !own.is_blank || answers.any(|it| !it.is_blank);
        let may_be_old = !own.trusted || answers.is_any_rejoining();
        let may_revive = has_data && may_be_old && !answers.any(|it| it.leads);
        let may_start_anew = self.config.may_bootstrap && self.config.doubts_bootstrap;
        if self.life.is_none() && (may_revive || may_start_anew) {
            self.begin_untold_era();
        }
    }

    /// A peer that asks for an echo may go on with this replica's answer, and have a leader by the
    /// time that this one joins.
    pub(super) fn note_pull_without_life(&mut self, peer: Seat, pull: Pull) {
        let is_echo = matches!(pull, Pull::Entries(after) if after.term == ECHO_TERM);
        let is_asking = matches!(self.phase, Phase::Asking(_)) && self.life.is_none();
        if is_echo && is_asking && peer != self.seat && self.state.trusted {
            self.begin_untold_era();
        }
    }

    /// It has joined without an excluded peer's answer.
    pub(super) fn note_unchecked_join(&mut self) {
        let partners = self.peers().into_iter().filter(|&it| self.exclusions.counts(it));
        if partners.filter_map(|it| self.fencing.outgoing_token(it)).any(fencing::shows_checked) {
            return;
        }
        self.guards.is_unchecked = true;
        self.begin_untold_era();
    }

    /// A message from this peer has come over the present token.
    pub(super) fn note_linked_without_life(&mut self, peer: Seat) {
        let seats = self.state.seats;
        // A coordinator of 0.3 names no successor.
        if seats.change.is_none_or(|it| it.successor == seats.servers[peer]) {
            self.end_untold_era();
        }
    }

    /// That peer has been in one group with it all along, so no era that it lacks can be a fork.
    pub(super) fn forget_untold_era(&mut self, theirs: &Lineage) {
        if self.is_left_behind_by(theirs) {
            self.state.written_era = Era::default();
        }
    }

    /// Lives show that eras were told: the caller may not have named the format yet.
    fn has_told_no_era(&self) -> bool {
        !self.format_version.is_at_least_0_5() && self.state.lineage.lives == [0; 3]
    }

    fn has_missed_two_changes(&self) -> bool {
        let era = self.state.written_era;
        self.has_told_no_era()
            && era.name != NO_NAME
            && era.generation + 1 < self.state.seats.generation
    }

    fn begin_untold_era(&mut self) {
        let peers = self.peers().map(|it| self.fencing.welcomed(it));
        let own = self.fencing.incarnation().0;
        let name = peers.into_iter().flatten().fold(own, |all, it| all ^ it.0) as u32;
        if self.state.lineage.eras[0].name != name {
            lineage::begin_era(&mut self.state.lineage, self.state.seats.generation, name);
        }
    }

    /// The era stays known, since a former holder or a backup may be of it.
    fn end_untold_era(&mut self) {
        let (latest, generation) = (self.state.lineage.eras[0], self.state.seats.generation);
        // The upgrade may end just before the successor's first message, which then knows no era.
        let is_just_late = self.joined()
            && self.state.lineage.lives == [0; 3]
            && self.state.written_era.generation + 1 == generation;
        let is_untold = self.has_told_no_era() || is_just_late;
        let is_over = |era: Era| is_untold && era.name != NO_NAME && era.generation < generation;
        if is_over(latest) {
            lineage::begin_era(&mut self.state.lineage, generation, NO_NAME);
        }
        // A start among the new seats may have begun another, in which it has taken no entries yet.
        if is_over(latest) || is_over(self.state.written_era) {
            self.state.written_era = Era::default();
        }
    }
}
