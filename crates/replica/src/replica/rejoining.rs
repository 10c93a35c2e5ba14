//! Takes a replica from its start to joining. The rules are in [`crate::catch_up::rejoin`].

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::replica::{ExclusionStage as Stage, Position, ReplicaStatus};

use super::Replica;
use crate::catch_up::rejoin::{Answers, Phase, Plan};
use crate::exclusion::Exclusions;
use crate::fencing::Fencing;
use crate::{Seat, Wait, consensus};

impl Replica {
    /// Leaves every quorum, and begins to rejoin as if the process had just started.
    pub(super) fn begin_incarnation(&mut self) {
        self.leave_quorums();
        if self.is_halted() {
            return;
        }
        self.fencing = Fencing::new(&mut self.random);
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
        self.guest = None;
        self.receiver.stop(&mut *self.table);
    }

    pub(super) fn advance_rejoin(&mut self) {
        if let Phase::Asking(answers) = self.phase {
            self.judge_answers(answers);
        }
        let Phase::CatchingUp { source, target, needed, .. } = self.phase else {
            return;
        };
        if !self.receiver.is_idle() {
            return;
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
        (self.state.standing, self.state.start) = (None, None);
        // It may have voted in this term and forgotten for whom. A vote for itself prevents another.
        self.state.vote = consensus::vote_for(self.seat);
        self.write_log();
        if self.writer.is_synced() && !self.has_unwritten() {
            self.phase = Phase::Joined;
            self.restart_consensus();
            if self.campaigns_first() {
                self.election_timer.campaign_now(self.now);
            } else {
                self.election_timer.wait_one_lease(self.now, &mut self.random);
            }
        }
    }

    /// What this replica tells a peer that is rejoining.
    pub(super) fn status(&self) -> ReplicaStatus {
        ReplicaStatus {
            term: self.state.term,
            last: self.log().last(),
            trusted: self.state.trusted,
            leads: self.is_leader() && self.may_read(self.now),
            saw_seat_change: false,
            start: self.state.start,
        }
    }

    /// What keeps it from taking part, once its peers have had time to answer.
    pub fn wait(&self) -> Option<Wait> {
        let answers = match &self.phase {
            Phase::Forked => return Some(Wait::Forked),
            Phase::Asking(_) if self.state.is_disputed => return Some(Wait::SoundDisk),
            Phase::Asking(answers) if answers.are_overdue(self.now, self.config.timing) => answers,
            Phase::Joined if self.leader().is_none() => {
                return self.state.contested_by.into_iter().flatten().next().map(Wait::Answer);
            }
            _ => return None,
        };
        let silent = self.peers().into_iter().find(|&peer| !answers.has_answered(peer));
        self.reason_to_keep_quiet()
            .or(Some(silent.map_or(Wait::SoundDisk, |it| Wait::Answer(self.server(it)))))
    }

    /// Whether it can't go on before [`Replica::confirm_seats`], unless a leader answers it.
    pub fn needs_confirmation(&self) -> bool {
        self.reason_to_keep_quiet() == Some(Wait::Confirmation)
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
        let Some(plan) = self.safe_plan(answers, own) else { return };
        match self.life {
            None => self.claim_life(answers),
            Some(_) => self.follow_plan(plan, self.seat_change_entry()),
        }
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
        // The peers would have said that an earlier disk took the seat up.
        let is_first_disk = self.state.floor.is_some();
        // If both partners have restarted, both disks may be old, and the third may no longer be excluded.
        let is_partner_sound = answers.is_any_joined() || planted::is_on(Bug::RestartedPairGoesOn);
        // Two disks must record that a seat is taken up, or one empty disk could hide it.
        let may_do_without = is_partner_sound && (!is_first_disk || answers.has_former());
        let is_absent =
            |peer: Seat| answers.were_seeded_without(own, peer) && self.readmissions()[peer] == 0;
        let excluded_peers = self.peers().into_iter().filter(|&peer| {
            self.exclusions.stage(peer) == Stage::Excluded && (may_do_without || is_absent(peer))
        });
        let suffice = answers.suffice(own, excluded_peers);
        if let Some(plan) = suffice.then(|| answers.plan(own.term)).filter(is_recent) {
            return Some(plan);
        }
        let with_earlier = answers.plan_with_earlier(own);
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
        let Plan { term, target, source } = plan;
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
        self.phase = Phase::CatchingUp { answers, source, target, needed };
    }

    pub(super) fn restart_consensus(&mut self) {
        let (term, vote) = (self.state.term, self.state.vote);
        self.consensus.restart(&self.config, self.seat, term, vote, self.applied.index);
    }
}
