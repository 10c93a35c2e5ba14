//! Connects the parts in [`crate::catch_up`] to the log, the table and Raft.
//!
//! Entries are dropped only where they conflict with a log that reaches the target, or with a
//! peer's table. Such entries were never committed.

use huddle_store::LogEntry;
use huddle_wire::planted::{self, Bug};
use huddle_wire::probe;
use huddle_wire::replica::{
    Body, EntryRange, ExclusionStage as Stage, Page, Position, Pull, Pulled, ReplicaStatus,
};

use super::Replica;
use crate::catch_up::receiver::{Action, is_possible_page};
use crate::catch_up::rejoin::{Answers, OVERRIDE_TERM_GAP, Phase, Plan};
use crate::catch_up::sender::{Sender, Source};
use crate::exclusion::Exclusions;
use crate::fencing::Fencing;
use crate::log::checkpoints::Checkpoints;
use crate::log::memory_log::is_possible_range;
use crate::log::recovery::FIRST_CALLER_KEY;
use crate::{Event, Seat, consensus};

/// Rejoining.
impl Replica {
    /// Leaves every quorum, and begins to rejoin as if the process had just started.
    pub(super) fn begin_incarnation(&mut self) {
        self.leave_quorums();
        self.fencing = Fencing::new(&mut self.random);
        self.exclusions = Exclusions::new(self.now, self.config.timing, self.exclusions.records());
        match self.state.seats.seat_of(self.config.me) {
            Some(seat) => (self.seat, self.phase) = (seat, Phase::Asking(Answers::none(self.now))),
            None => {
                probe::hit("replica: it has lost its seat");
                self.seat = self.state.seats.seat_left_by(self.config.me).unwrap_or(self.seat);
            }
        }
    }

    fn leave_quorums(&mut self) {
        self.phase = Phase::Unseated;
        self.has_known_leader = false;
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
        if let Phase::Asking(answers) = self.phase {
            self.judge_answers(answers);
        }
        let Phase::CatchingUp { source, target, needed, .. } = self.phase else { return };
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
        self.state.trusted = true;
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
        let mut table_is_empty = true;
        self.table.scan(FIRST_CALLER_KEY, &mut |_, _| {
            table_is_empty = false;
            false
        });
        ReplicaStatus {
            term: self.state.term,
            last: self.log().last(),
            trusted: self.state.trusted,
            is_blank: table_is_empty && self.unapplied(0).all(|entry| entry.command.is_empty()),
            overrides: self.config.trust_own_disk,
            leads: self.is_leader(),
            saw_seat_change: false,
        }
    }

    fn judge_answers(&mut self, answers: Answers) {
        let own = self.status();
        if planted::is_on(Bug::VoteFromOldDisk) && own.trusted {
            self.follow_plan(Answers::none(self.now).plan(own.term), Position::default());
        } else if let Some(plan) = self.safe_plan(answers, own) {
            self.follow_plan(plan, self.seat_change_entry());
        } else if answers.are_overridden(self.now, own, self.config.timing) {
            // The override also does without the missing replica's consent to a readmission.
            for seat in 0..3 {
                let is_present = seat == self.seat || answers.has_answered(seat);
                if is_present && self.exclusions.stage(seat) != Stage::Included {
                    self.set_exclusion_stage(seat, Stage::Included);
                }
            }
            let plan = answers.plan(own.term);
            self.follow_plan(
                Plan { term: plan.term + OVERRIDE_TERM_GAP, ..plan },
                Position::default(),
            );
        }
    }

    fn safe_plan(&self, answers: Answers, own: ReplicaStatus) -> Option<Plan> {
        // A log that lacks the entry which made these seats is old, whatever its disk says.
        // A later term doesn't prove that a peer's log has it, so this is checked again on joining.
        let entry = self.seat_change_entry();
        let is_recent = |plan: &Plan| {
            if plan.target > own.last { plan.target >= entry } else { !self.lacks(entry) }
        };
        let is_excluded = |peer: &Seat| self.exclusions.stage(*peer) == Stage::Excluded;
        let excluded_peers = self.peers().into_iter().filter(is_excluded);
        let suffice = answers.suffice(own, self.config.may_bootstrap, excluded_peers);
        if let Some(plan) = suffice.then(|| answers.plan(own.term)).filter(is_recent) {
            return Some(plan);
        }
        let with_earlier = answers.plan_with_earlier(own, self.config.may_bootstrap);
        if let Some(plan) = with_earlier.filter(is_recent) {
            probe::hit("replica: it relies on an answer from before it asked again");
            return Some(plan);
        }
        let are_overdue = answers.are_overdue(self.now, self.config.timing);
        // Beside an excluded seat, an earlier incarnation could have joined with one answer.
        let all_count = (0..3).all(|seat| self.exclusions.stage(seat) == Stage::Included);
        let with_former = answers.plan_with_former(own, self.seat, are_overdue && all_count);
        let plan = with_former.filter(is_recent)?;
        probe::hit("replica: it relies on the disk of its seat's former holder");
        Some(plan)
    }

    fn seat_change_entry(&self) -> Position {
        self.state.seats.change.map(|change| change.entry).unwrap_or_default()
    }

    fn follow_plan(&mut self, Plan { term, target, source }: Plan, needed: Position) {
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

    fn restart_consensus(&mut self) {
        let (term, vote) = (self.state.term, self.state.vote);
        self.consensus.restart(&self.config, self.seat, term, vote, self.applied.index);
    }
}

/// Receiving entries, or a table.
impl Replica {
    /// Whether this replica is without a committed entry.
    pub(super) fn lacks(&self, committed: Position) -> bool {
        committed.index > self.applied.index && !self.log().contains(committed)
    }

    pub(super) fn advance_receiver(&mut self) {
        if self.receiver.is_idle() {
            return;
        }
        let (synced, table_is_full) = (self.table.synced(), self.table_is_full());
        let (retry_wait, token_of) =
            (self.config.timing.renew, |source| self.fencing.outgoing_token(source));
        match self.receiver.poll(self.now, synced, table_is_full, retry_wait, token_of) {
            Some(Action::Send(source, pull)) => self.send(source, Body::Pull(pull)),
            Some(Action::GiveUp) => self.give_up_receiving(),
            Some(Action::TableReplaced(applied)) => self.note_table_replaced(applied),
            None => {}
        }
    }

    pub(super) fn handle_pulled(&mut self, peer: Seat, term: u64, pulled: Pulled) {
        if !self.receiver.awaits(peer, &pulled) {
            return;
        }
        // What it takes in may have been committed in the source's term, so it must never again
        // acknowledge anything to the leader of an earlier one.
        if term > self.state.term && self.joined() {
            self.step_down(term);
        }
        self.state.term = self.state.term.max(term);
        match pulled {
            Pulled::Entries { range, last } => self.take_entries(peer, range, last),
            Pulled::Page(page) => self.take_page(peer, page),
            // Its unapplied entries may differ from the source's, but the applied ones can't.
            Pulled::Refused(Pull::Entries(after)) if after != self.applied => {
                self.receiver.request_entries(self.now, peer, self.applied);
            }
            Pulled::Refused(Pull::Entries(_)) => self.receiver.request_table(self.now, peer),
            Pulled::Refused(Pull::Page { .. }) => self.give_up_receiving(),
        }
    }

    fn give_up_receiving(&mut self) {
        probe::hit("replica: a pull is given up");
        self.receiver.stop(&mut *self.table);
        self.ask_again();
    }

    fn ask_again(&mut self) {
        if let Phase::CatchingUp { answers, .. } = self.phase {
            self.phase = Phase::Asking(answers.ask_again(self.now));
        }
    }

    fn take_entries(&mut self, source: Seat, range: EntryRange, source_last: Position) {
        let is_sound = is_possible_range(&range, self.state.term)
            && !range.entries.is_empty()
            && self.log().first_conflict(&range).is_none_or(|index| index > self.applied.index);
        let target = match self.phase {
            Phase::CatchingUp { target, .. } if is_sound && source_last >= target => target,
            _ => return self.give_up_receiving(),
        };
        let mut after = range.after;
        for (term, command) in range.entries {
            after = Position { term, index: after.index + 1 };
            if self.lacks(after) {
                self.put_entry(LogEntry { index: after.index, term, command });
            }
        }
        self.receiver.stop(&mut *self.table);
        if self.log().last() < target {
            self.receiver.request_entries(self.now, source, after);
        }
    }

    fn take_page(&mut self, source: Seat, page: Page) {
        if !is_possible_page(&page, self.state.term) {
            return self.give_up_receiving();
        }
        if !self.lacks(page.applied) {
            return self.pull_entries_instead(source, page.applied);
        }
        self.receiver.take_page(self.now, source, page, &mut *self.table);
        if self.receiver.is_swapping_table() && self.joined() {
            // A campaign under way must not succeed while nothing can be applied.
            self.step_down(0);
        }
    }

    /// The source's table holds nothing that this log lacks. If the two logs conflict further on, and
    /// the source has dropped what this replica would apply next, no other request can succeed.
    fn pull_entries_instead(&mut self, source: Seat, source_applied: Position) {
        let is_catching_up = matches!(self.phase, Phase::CatchingUp { .. });
        if !is_catching_up || source_applied.index <= self.applied.index {
            return self.give_up_receiving();
        }
        probe::hit("replica: it pulls entries instead of a table that it doesn't need");
        self.receiver.stop(&mut *self.table);
        self.receiver.request_entries(self.now, source, source_applied);
    }

    fn note_table_replaced(&mut self, applied: Position) {
        probe::hit("replica: a snapshot replaces the table");
        self.applied = applied;
        self.checkpoints = Checkpoints::new(applied.index);
        self.consensus.log_mut().restart_after(applied);
        // Peers that it was rebuilding would need the entries that have just been dropped.
        self.sender.forget_all();
        self.restart_consensus();
        self.events.push_back(Event::TableReplaced);
    }
}

/// Sending them.
impl Replica {
    pub(super) fn handle_pull(&mut self, peer: Seat, pull: Pull) {
        if self.sender.is_out_of_order(peer, pull) {
            probe::hit("replica: a pull of an earlier transfer fences its sender");
            return self.fence(peer);
        }
        let (sender, source) = self.sender_and_source();
        if let Some(pulled) = sender.handle_pull(peer, pull, source) {
            self.send(peer, Body::Pulled(pulled));
        }
    }

    pub(super) fn advance_sender(&mut self) {
        self.sender.note_changed_keys(&mut *self.table);
        for peer in 0..3 {
            if !self.sender.is_rebuilding(peer) {
                continue;
            }
            let matched = if self.is_leader() { self.consensus.matched_index(peer) } else { 0 };
            let (sender, source) = self.sender_and_source();
            if let Some(page) = sender.advance(peer, matched, source) {
                self.send(peer, Body::Pulled(Pulled::Page(page)));
            }
        }
    }

    fn sender_and_source(&mut self) -> (&mut Sender, Source<'_>) {
        let source = Source {
            now: self.now,
            config: &self.config,
            log: self.consensus.log(),
            table: &mut *self.table,
            applied: self.applied,
            is_swapping_table: self.receiver.is_swapping_table(),
        };
        (&mut self.sender, source)
    }
}
