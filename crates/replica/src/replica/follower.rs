//! What a follower does: answers pings, votes and campaigns. Raft's own messages also enter here.

use huddle_base::{Time, probe, stretched};
use huddle_wire::replica::{Body, Ping, Position, RaftMessage};

use super::Replica;
use crate::Seat;
use crate::consensus::Role;
use crate::resignation::Resignation;

/// A follower takes no more entries with this many times the leader's limit unapplied. Guessed: it
/// only has to be more than one, since the follower applies after the leader.
const BACKLOG_FACTOR: usize = 4;

/// How far leaders have said that they are.
#[derive(Default)]
pub(super) struct LeaderProgress {
    applied_index: u64,
    trimmed_index: u64,
    /// One lease after the last ping at which this replica held all that the leader had applied.
    matched_until: Time,
}

impl LeaderProgress {
    /// The highest index that any leader is known to have applied or released. It holds for every later term.
    pub fn applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn was_matched_lately(&self, now: Time) -> bool {
        now < self.matched_until
    }

    pub fn trimmed_index(&self) -> u64 {
        self.trimmed_index
    }
}

impl Replica {
    /// Prepares to stop without making anybody wait. It serves on until it
    /// [has resigned](Replica::has_resigned), and doesn't campaign.
    pub fn resign(&mut self, now: Time) {
        if self.resignation.has_begun() {
            return;
        }
        self.resignation = if self.is_leader() {
            Resignation::of_leader()
        } else if self.joined() {
            self.consensus.abandon_campaign();
            Resignation::of_follower(now, self.config.timing)
        } else {
            Resignation::done()
        };
    }

    /// Until then it asks for no read lease as a follower.
    pub fn decline_read_leases(&mut self, until: Time) {
        self.follower_leases.decline_until(until);
    }

    /// Takes back [`Replica::resign`]. A leader's handover that has begun still runs to its end.
    pub fn withdraw_resignation(&mut self) {
        self.resignation = Resignation::default();
    }

    pub(super) fn handle_raft(&mut self, peer: Seat, term: u64, message: RaftMessage) {
        if !self.consensus.is_safe_to_step(term, &message) {
            return probe::hit("replica: an impossible message is dropped");
        }
        match message {
            RaftMessage::RequestVote { .. } if !self.may_vote() => {
                return probe::hit("replica: a promise withholds a vote");
            }
            RaftMessage::Append { .. } if !self.has_room_for_entries() => {
                return probe::hit("replica: entries are dropped for lack of room");
            }
            _ => {}
        }
        let is_append = matches!(message, RaftMessage::Append { .. });
        let former_vote = (self.state.term, self.state.vote);
        self.consensus.step(peer, term, message);
        self.take_raft_output();

        let has_voted = self.state.vote != 0 && (self.state.term, self.state.vote) != former_vote;
        match self.consensus.role() {
            Role::Follower if term == self.state.term && (is_append || has_voted) => {
                self.election_timer.wait_one_lease(self.now, &mut self.random);
            }
            Role::Candidate if has_voted => {
                self.election_timer.wait_for_votes(self.now, &mut self.random);
            }
            Role::Leader => self.note_followers_progress(),
            _ => {}
        }
    }

    pub(super) fn handle_ping(&mut self, peer: Seat, term: u64, ping: Ping) {
        if term == 0 {
            return;
        }
        let committed = if ping.committed <= self.last_index() { ping.committed } else { 0 };
        self.consensus.step_ping(peer, term, committed);
        self.take_raft_output();
        if term != self.state.term || self.consensus.role() != Role::Follower {
            return;
        }
        let promises =
            self.late_pings.delay_of(self.now, term, ping.sent) < self.config.timing.lease;
        self.election_timer.note_leader_elected();
        if promises {
            self.promise_for_one_lease();
            self.election_timer.wait_one_lease(self.now, &mut self.random);
        } else {
            probe::hit("replica: a late ping gets no promise");
            self.election_timer.wait_for_next_ping(self.now, &mut self.random);
        }
        if let Some(wait) = ping.next_in {
            self.beat = (self.now, self.now + wait.min(self.config.timing.renew * 2));
        }
        self.leader_progress.trimmed_index = ping.trimmed.index;
        self.handle_applied(term, ping.applied);
        if !self.lacks(ping.applied) {
            self.leader_progress.matched_until = self.now + self.config.timing.lease;
        }
        if let Some(until) = ping.grant.and_then(|it| self.follower_leases.take_grant(self.now, it))
        {
            self.read_checks.forget_failures();
            if !self.lacks(ping.applied) {
                self.completeness.note_lease(until);
            }
        }
        if ping.misses_third {
            self.consider_excluding_third(peer);
        }
        let asked = self.follower_leases.request(self.now, self.wants_read_lease());
        self.send(peer, Body::Pong { sent: ping.sent, last: self.log().last(), asked, promises });
        self.report_lag(peer, ping.applied.index);
        self.report_slow_checkpoint(peer);
        self.report_rebuilds(peer);
        self.report_stop(peer);
        // With a hung disk it would only make the leader begin a transfer that can't go on.
        if self.receiver.is_idle() && self.lacks(ping.trimmed) && self.writer.is_synced() {
            self.receiver.request_table(self.now, peer);
        }
    }

    /// Says whether the word is of its own leader.
    pub(super) fn handle_applied(&mut self, term: u64, position: Position) -> bool {
        if term != self.state.term || self.is_leader() {
            return false;
        }
        self.leader_progress.applied_index = self.leader_progress.applied_index.max(position.index);
        if self.log().contains(position) {
            self.consensus.commit_to(position.index);
        }
        true
    }

    pub(super) fn handle_resigned(&mut self, term: u64, is_successor: bool) {
        if term != self.state.term || self.consensus.role() != Role::Follower {
            return;
        }
        self.step_down(term);
        self.follower_leases.release();
        if is_successor {
            self.election_timer.campaign_now(self.now);
        } else {
            self.election_timer.wait_one_ping(self.now, &mut self.random);
        }
    }

    pub(super) fn advance_follower(&mut self) {
        if self.consensus.role() == Role::Candidate && self.writer.is_synced() {
            self.election_timer.note_own_vote_synced(self.now, &mut self.random);
        }
        if self.now < self.election_timer.campaign_at() {
            return;
        }
        if self.resignation.has_begun() || self.receiver.is_swapping_table() || self.is_held_up() {
            self.step_down(0);
        } else if self.own_lag.yields(self.now, self.config.timing, self.applied.index) {
            probe::hit("replica: a follower with a backlog puts off its campaign");
        } else if self.may_vote() && self.writer.is_synced() {
            self.campaign();
        }
        if self.campaigns_first() {
            self.election_timer.wait_briefly(self.now);
        } else {
            self.election_timer.wait_one_ping(self.now, &mut self.random);
        }
    }

    pub(super) fn promise_for_one_lease(&mut self) {
        self.follower_leases.promise_not_to_vote(self.now + stretched(self.config.timing.lease));
    }

    /// In a new group the first seat campaigns first, so that the first election has no split vote.
    pub(super) fn campaigns_first(&self) -> bool {
        self.state.term == 0 && self.seat == 0
    }

    fn campaign(&mut self) {
        if self.consensus.role() == Role::Candidate {
            probe::hit("replica: an election has no result");
            self.election_timer.note_failed_campaign();
        }
        self.consensus.campaign();
        self.take_raft_output();
    }

    fn may_vote(&self) -> bool {
        !self.is_leader() && self.follower_leases.may_vote(self.now)
    }

    /// With a slow disk it would keep its readers waiting.
    fn wants_read_lease(&self) -> bool {
        !self.resignation.has_begun() && !self.log_disk_is_slow() && !self.is_held_up()
    }

    /// Whether the disk and the caller keep up well enough to take more entries.
    fn has_room_for_entries(&self) -> bool {
        let applicable = self.leader_progress.applied_index.min(self.consensus.committed_index());
        let backlog_bytes = self.log().bytes_after(self.applied.index);
        let is_backed_up = applicable > self.applied.index
            && backlog_bytes > BACKLOG_FACTOR * self.config.unapplied_bytes_max();
        let unsynced_bytes = self.log().bytes_after(self.consensus.synced_index());
        let disk_is_behind =
            self.writer.is_full() || unsynced_bytes > self.config.unsynced_log_bytes_max();
        !is_backed_up && !disk_is_behind && !self.receiver.is_swapping_table()
    }
}
