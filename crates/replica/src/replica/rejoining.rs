//! Takes a replica from its start to joining. The rules are in [`crate::catch_up::rejoin`].

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::replica::{ExclusionStage as Stage, Position, ReplicaStatus};

use super::Replica;
use crate::catch_up::rejoin::{Answers, OVERRIDE_TERM_GAP, Phase, Plan};
use crate::exclusion::Exclusions;
use crate::fencing::Fencing;
use crate::log::recovery::FIRST_CALLER_KEY;
use crate::{Seat, Wait, consensus, third_seat};

impl Replica {
    /// Leaves every quorum, and begins to rejoin as if the process had just started.
    pub(super) fn begin_incarnation(&mut self) {
        self.leave_quorums();
        if self.is_halted() {
            return;
        }
        self.fencing = Fencing::new(&mut self.random);
        self.guards.note_new_incarnation();
        self.old_programs.shown_at = [None; 3];
        self.old_programs.tokens = Default::default();
        self.former_lives = Default::default();
        self.exclusions = Exclusions::new(self.now, self.config.timing, self.exclusions.records());
        match self.state.seats.seat_of(self.config.me) {
            Some(seat) if self.state.is_forked => (self.seat, self.phase) = (seat, Phase::Forked),
            Some(seat) => (self.seat, self.phase) = (seat, Phase::Asking(Answers::none(self.now))),
            None => {
                probe::hit("replica: it has lost its seat");
                self.seat = self.state.seats.seat_left_by(self.config.me).unwrap_or(self.seat);
            }
        }
    }

    fn leave_quorums(&mut self) {
        self.phase = Phase::Unseated;
        (self.has_known_leader, self.life) = (false, None);
        self.leader_leases = None;
        self.follower_leases.drop_read_lease();
        self.sender.forget_all();
        self.receiver.stop(&mut *self.table);
    }

    pub(super) fn advance_rejoin(&mut self) {
        // The override lapses once the group serves. Left on, it would let a peer that later loses
        // its disk rejoin with this replica's answer alone.
        if self.config.trust_own_disk && self.may_read(self.now) {
            self.config.trust_own_disk = false;
        }
        if matches!(self.phase, Phase::CatchingUp { .. } | Phase::Joined) && self.is_stopped() {
            probe::hit("replica: the third has stopped it, and it leaves");
            self.begin_incarnation();
        }
        if let Phase::Asking(answers) = self.phase {
            self.judge_answers(answers);
        }
        let Phase::CatchingUp { answers, source, needs_table, target, needed } = self.phase else {
            return;
        };
        if !self.receiver.is_idle() {
            return;
        }
        if needs_table {
            probe::hit("replica: its blank disk copies the table");
            self.receiver.request_table(self.now, source);
            return self.advance_receiver();
        }
        if self.log().last() < target {
            probe::hit("replica: it pulls entries");
            self.receiver.request_entries(self.now, source, self.consensus.log().last());
            return self.advance_receiver();
        }
        if self.lacks(needed) {
            return self.ask_again();
        }
        (self.state.trusted, self.state.floor, self.state.is_new_holder) = (true, None, false);
        (self.state.standing, self.state.was_trusted, self.state.start) = (None, false, None);
        // It may have voted in this term and forgotten for whom. A vote for itself prevents another.
        self.state.vote = consensus::vote_for(self.seat);
        self.write_log();
        if self.writer.is_synced() && !self.has_unwritten() {
            let had_both_answers = self.peers().into_iter().all(|peer| answers.has_answered(peer));
            let is_unchecked = self.life.is_none() && !had_both_answers && self.has_excluded_peer();
            if is_unchecked && self.must_claim() {
                // The upgrade has ended since it made its plan, which didn't wait for the third.
                return self.begin_incarnation();
            }
            if is_unchecked {
                self.note_unchecked_join();
            }
            self.phase = Phase::Joined;
            self.restart_consensus();
            if self.campaigns_first() {
                self.election_timer.campaign_now(self.now);
            } else {
                self.election_timer.wait_one_lease(self.now, &mut self.random);
            }
        }
    }

    pub(super) fn table_is_empty(&self) -> bool {
        let mut is_empty = true;
        self.table.scan(FIRST_CALLER_KEY, &mut |_, _| {
            is_empty = false;
            false
        });
        is_empty
    }

    /// What this replica tells a peer that is rejoining.
    pub(super) fn status(&self) -> ReplicaStatus {
        ReplicaStatus {
            term: self.state.term,
            last: self.log().last(),
            trusted: self.state.trusted,
            is_blank: self.table_is_empty()
                && self.unapplied(0).all(|entry| entry.command.is_empty()),
            overrides: self.config.trust_own_disk && !self.is_override_held,
            leads: self.is_leader() && self.may_read(self.now),
            saw_seat_change: false,
            start: self.state.start,
        }
    }

    /// What keeps it from taking part, once its peers have had time to answer.
    pub fn wait(&self) -> Option<Wait> {
        let suspect = self.peers().into_iter().find(|&it| self.is_suspect(it));
        let suspect = suspect.map(|it| Wait::OldDisk(self.server(it)));
        let answers = match &self.phase {
            Phase::Forked => return Some(Wait::Forked),
            Phase::Asking(_) if self.farewells.keeps_disk => return Some(Wait::KeptDisk),
            Phase::Asking(answers) if answers.are_overdue(self.now, self.config.timing) => answers,
            Phase::Joined if self.superseded_peer().is_some() => {
                return self.superseded_peer().map(Wait::Superseded);
            }
            Phase::Joined if self.leader().is_none() => {
                let former = self.state.contested_by.into_iter().flatten().next();
                let voucher = self.peers().into_iter().find(|&it| self.guards.wants_welcome(it));
                let voucher = voucher.map(|it| Wait::Answer(self.server(it)));
                return suspect.or(former.map(Wait::FormerHolder)).or(voucher);
            }
            _ => return None,
        };
        let silent = self
            .peers()
            .into_iter()
            .find(|&peer| !answers.has_answered(peer) || self.guards.awaits_echo(peer));
        let silent = silent.map(|peer| {
            let is_excluded = self.exclusions.stage(peer) == Stage::Excluded;
            let has_partner = answers.has_answered(third_seat(self.seat, peer));
            match is_excluded && has_partner && self.is_behind_milestone(peer, answers) {
                true => Wait::LastSoundDisk(self.server(peer)),
                false => Wait::Answer(self.server(peer)),
            }
        });
        let third = (self.held_back_by(self.last()))
            .filter(|&it| answers.has_answered(third_seat(self.seat, it)))
            .map(|it| Wait::HeldBack(self.server(it)));
        self.reason_to_keep_quiet().or(suspect).or(third).or(silent).or(Some(Wait::SoundDisk))
    }

    /// Whether it can't go on before [`Replica::confirm_seats`], unless a leader answers it.
    pub fn needs_confirmation(&self) -> bool {
        self.reason_to_keep_quiet() == Some(Wait::Confirmation)
    }

    /// Says how many overrides the group is known to have had. The next is numbered above them.
    pub fn set_override_floor(&mut self, count: u64) {
        self.override_floor = count;
    }

    /// Says that the cluster has given up each history with fewer overrides than `count`.
    pub fn set_history(&mut self, count: u64) {
        self.history = count;
    }

    /// Says that a peer which is up may go unheard `until` then. A restarted pair waits that long.
    pub fn await_excluded_peer(&mut self, until: Time) {
        self.awaits_excluded_until = until;
    }

    /// Keeps the operator's override from acting, or lets it act.
    pub fn hold_override(&mut self, is_held: bool) {
        self.is_override_held = is_held;
    }

    /// Whether it has the operator's override, and hasn't begun to use it.
    pub fn has_unused_override(&self) -> bool {
        matches!(self.phase, Phase::Asking(_)) && self.config.trust_own_disk
    }

    /// Does without the operator's override from now on, unless it has begun to use it.
    pub fn withdraw_override(&mut self) {
        if self.has_unused_override() {
            probe::hit("replica: its override was withdrawn");
            (self.config.trust_own_disk, self.is_override_withdrawn) = (false, true);
        }
    }

    /// Whether it waits, and [`Replica::withdraw_override`] may be why.
    pub fn misses_override(&self) -> bool {
        self.is_override_withdrawn && !self.joined()
    }

    /// Whether it has the override, can't rejoin without, and may not use it yet.
    pub fn awaits_override(&self) -> bool {
        self.config.trust_own_disk && self.is_override_held && !self.joined()
    }

    fn judge_answers(&mut self, answers: Answers) {
        self.learn_floor(&answers);
        if self.reason_to_keep_quiet().is_some() {
            return;
        }
        let own = self.status();
        if planted::is_on(Bug::VoteFromOldDisk) && own.trusted {
            return self.follow_plan(Answers::none(self.now).plan(own.term), Position::default());
        }
        let floor = self.overrides_known().saturating_mul(OVERRIDE_TERM_GAP);
        // On a history that an earlier override left behind, this one must begin a new one. Without
        // one it waits, since its claim would supersede a machine that has its id in the new history.
        let judge = |replica: &Self, answers: Answers| {
            let plan = (replica.safe_plan(answers, own))
                .filter(|plan| replica.held_back_by(plan.target.max(own.last)).is_none())
                .filter(|plan| plan.term / OVERRIDE_TERM_GAP >= replica.history)
                .filter(|plan| plan.term >= floor || !replica.config.trust_own_disk);
            let is_overridden = answers.are_overridden(replica.now, own, replica.config.timing);
            (plan.is_some() || is_overridden).then_some(plan)
        };
        if judge(self, answers).is_none() || self.waits_for_blank_disk(&answers, own) {
            return;
        }
        if self.must_claim() {
            return self.claim_life(answers);
        }
        let answers = if self.life.is_some() { answers } else { self.echoed(answers) };
        let Some(safe_plan) = judge(self, answers) else { return };
        if let Some(plan) = safe_plan {
            self.note_plan_without_life(&answers, own);
            return self.follow_plan(plan, self.seat_change_entry());
        }
        let plan = answers.plan(own.term);
        let term = plan.term.max(floor) + OVERRIDE_TERM_GAP;
        for seat in 0..3 {
            self.renew_record(seat, term, seat == self.seat || answers.has_answered(seat));
        }
        self.follow_plan(Plan { term, ..plan }, Position::default());
    }

    fn safe_plan(&self, answers: Answers, own: ReplicaStatus) -> Option<Plan> {
        // A log that lacks the entry which made these seats is old, whatever its disk says.
        // A later term doesn't prove that a peer's log has it, so this is checked again on joining.
        let entry = self.seat_change_entry();
        let floor = self.state.floor.unwrap_or_default().max(answers.seed_floor(own));
        let is_recent = |plan: &Plan| {
            plan.target.max(own.last) >= floor
                && if plan.target > own.last { plan.target >= entry } else { !self.lacks(entry) }
        };
        let timing = self.config.timing;
        let has_lives = self.format_version.is_at_least_0_5();
        // Only with lives would the peers have said that an earlier disk took the seat up.
        let is_first_disk = has_lives && self.state.floor.is_some();
        // If both partners have restarted, both disks may be old, and the third may no longer be excluded.
        let has_waited = answers.is_any_joined()
            || (answers.have_waited(self.now, timing.exclude_after)
                && self.now >= self.awaits_excluded_until);
        // Two disks must record that a seat is taken up, or one empty disk could hide it.
        let may_do_without = has_waited && (!is_first_disk || answers.has_former());
        let is_excluded = |&peer: &Seat| {
            self.exclusions.stage(peer) == Stage::Excluded
                && !self.is_behind_milestone(peer, &answers)
        };
        let is_absent =
            |&peer: &Seat| answers.were_seeded_without(own, peer) && self.readmissions()[peer] == 0;
        let excluded_peers = self
            .peers()
            .into_iter()
            .filter(|it| (may_do_without || is_absent(it)) && is_excluded(it));
        let suffice = answers.suffice(own, self.config.may_bootstrap, excluded_peers);
        if let Some(plan) = suffice.then(|| answers.plan(own.term)).filter(is_recent) {
            return Some(plan);
        }
        let with_earlier = answers.plan_with_earlier(own, self.config.may_bootstrap);
        if let Some(plan) = with_earlier.filter(is_recent) {
            probe::hit("replica: it relies on an answer from before it asked again");
            return Some(plan);
        }
        let may_do_with_one =
            answers.are_overdue(self.now, timing) && self.former_lives.are_known();
        let stands_in = answers.suffice_with_former(own, is_first_disk, may_do_with_one)
            && !self.former_lives.show_stand_in();
        let with_former = answers.plan_with_former(own, self.seat).filter(|_| suffice || stands_in);
        let plan = with_former.filter(is_recent)?;
        probe::hit("replica: it relies on the disk of its seat's former holder");
        Some(plan)
    }

    fn seat_change_entry(&self) -> Position {
        self.state.seats.change.map(|change| change.entry).unwrap_or_default()
    }

    fn follow_plan(&mut self, plan: Plan, needed: Position) {
        let (Plan { term, target, source, .. }, needs_table) = (plan, self.needs_table_for(&plan));
        let Phase::Asking(answers) = self.phase else {
            unreachable!("a plan follows from answers")
        };
        self.state.term = term;
        // Counted from now, not from the start: a former holder could promise until it was fenced.
        // In term zero there has never been a leader to promise anything to.
        if term > 0 {
            self.promise_for_one_lease();
        }
        let source = source.unwrap_or(self.seat);
        self.phase = Phase::CatchingUp { answers, source, needs_table, target, needed };
    }

    pub(super) fn restart_consensus(&mut self) {
        let (term, vote) = (self.state.term, self.state.vote);
        self.consensus.restart(&self.config, self.seat, term, vote, self.applied.index);
    }
}
