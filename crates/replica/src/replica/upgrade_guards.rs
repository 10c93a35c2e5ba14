//! What stands in for [lives and eras](crate::lineage) while the cluster's format has neither.
//!
//! - A replica that has long heard no peer may have had a stand-in. Any stand-in has greeted its
//!   peers, so it goes on only if a peer still has the same token for it.
//! - One that joined on its partner's word is *unchecked* until that exclusion ends. If it turns out
//!   to have ended before, both disks were old.
//! - One that joins beside an empty disk and no leader begins an era, which it can tell nobody yet.
//!   So it drops that era if a seat changes hands before the upgrade has ended.
//!
//! It leaves out two processes with one id that rejoin at once.

use huddle_wire::replica::{ExclusionStage as Stage, ReplicaStatus, Token};
use huddle_wire::{Time, probe};

use super::Replica;
use crate::catch_up::rejoin::Answers;
use crate::{Seat, lineage};

/// After this many leases without a peer, a replica suspects a stand-in. Derived: less than the 3 s
/// after which its peers listen to another machine with its id.
const SOLITUDE_LEASES: u32 = 4;

pub(super) struct UpgradeGuards {
    /// When it suspects a stand-in, unless it hears from a peer first.
    pub solitude_ends: Time,
    /// While it does: the tokens with which its peers had welcomed it.
    tokens_before_solitude: Option<[Option<Token>; 3]>,
    /// Whether this process has joined without an excluded peer's answer.
    pub is_unchecked: bool,
}

impl Default for UpgradeGuards {
    fn default() -> Self {
        Self { solitude_ends: Time::NEVER, tokens_before_solitude: None, is_unchecked: false }
    }
}

impl UpgradeGuards {
    pub fn note_new_incarnation(&mut self) {
        self.tokens_before_solitude = None;
    }

    /// Takes a peer's welcome, and says whether a stand-in may have greeted that peer.
    pub fn shows_stand_in(&mut self, peer: Seat, token: Token) -> bool {
        self.tokens_before_solitude.take().is_some_and(|tokens| tokens[peer] != Some(token))
    }
}

impl Replica {
    pub(super) fn note_peer_heard(&mut self) {
        self.guards.solitude_ends = match self.format_version.is_at_least_0_5() {
            true => Time::NEVER,
            false => self.now + self.config.timing.lease * SOLITUDE_LEASES,
        };
    }

    /// Call it before acting on any input.
    pub(super) fn advance_upgrade_guards(&mut self) {
        if self.now >= self.guards.solitude_ends {
            self.guards.solitude_ends = Time::NEVER;
            self.suspect_stand_in();
        }
        let latest = self.state.lineage.eras[0];
        let is_outdated = latest.count > 0 && latest.generation < self.state.seats.generation;
        // Lives show that these eras were shared: the caller may not have named the format yet.
        if is_outdated
            && !self.format_version.is_at_least_0_5()
            && self.state.lineage.lives == [0; 3]
        {
            (self.state.lineage.eras, self.state.written_era) = Default::default();
        }
        if !self.guards.is_unchecked && !self.state.wrote_unchecked {
            return;
        }
        if !self.has_excluded_peer() {
            (self.guards.is_unchecked, self.state.wrote_unchecked) = (false, false);
        } else if self.format_version.is_at_least_0_5() && self.joined() && self.life.is_none() {
            // An upgrade ends only while all three are up, so its disk is likely to be from before that.
            self.begin_incarnation();
        }
    }

    /// These may be a backup from before the upgrade, and former members of its group.
    pub(super) fn begin_era_without_life(&mut self, answers: &Answers, own: ReplicaStatus) {
        let has_empty_disk = !own.trusted || answers.any(|it| !it.trusted);
        let has_data = !own.is_blank || answers.any(|it| !it.is_blank);
        if self.life.is_none() && has_empty_disk && has_data && !answers.any(|it| it.leads) {
            let generation = self.state.seats.generation;
            lineage::begin_era(&mut self.state.lineage, generation, &mut self.random);
        }
    }

    pub(super) fn has_excluded_peer(&self) -> bool {
        self.peers().into_iter().any(|peer| self.exclusions.stage(peer) == Stage::Excluded)
    }

    fn suspect_stand_in(&mut self) {
        if !self.is_seated() {
            return;
        }
        probe::hit("replica: a stand-in may have had its seat");
        // No stand-in need have greeted an excluded peer. Beside one, a restart costs nothing.
        if self.has_excluded_peer() {
            self.guards.is_unchecked = false;
            return self.begin_incarnation();
        }
        let tokens = self.fencing.forget_answers();
        self.guards.tokens_before_solitude.get_or_insert(tokens);
    }
}
