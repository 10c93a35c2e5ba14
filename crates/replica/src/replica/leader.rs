//! What a leader does: sends entries and pings, tells followers what it has
//! applied, and hands over.
//!
//! It hands over when it resigns, when it is asked to, and when its disk falls behind both
//! followers'. It frees them from their promises only after all its leases are over. When nobody
//! answers it, it steps down, and names no successor.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, Ping, Position, RaftMessage};

use super::Replica;
use crate::catch_up::openings::Openings;
use crate::leases::LeaderLeases;
use crate::stragglers::Stragglers;
use crate::{Seat, third_seat};

/// A checkpoint may take this many times as long as a log write before the disk counts as stalled.
/// Guessed: it writes megabytes all over a file, where a log write appends.
const CHECKPOINT_STALL_FACTOR: u32 = 10;
/// A leader's log counts as stalled only if it takes this many times as long as its followers'.
/// Derived: twice the syncs of a write that begins a new file, so that equally slow disks never do.
const SLOWER_THAN_FOLLOWERS_FACTOR: u32 = 8;
/// A follower's turn is a ping's if it comes so soon after it. Guessed.
const BEAT_SPAN: Duration = Duration::from_millis(2);

impl Replica {
    /// How long this leader may promise something to a third party, who counts from when it asked.
    /// No other leader is elected, nor does this one hand over, before that has run out.
    pub fn grant_span(&mut self, now: Time) -> Option<Duration> {
        if !self.leads() {
            return None;
        }
        self.leader_leases.as_mut()?.grant_span(now)
    }

    /// If this replica leads, it hands over once its leases have run out: to `preferred`, unless the
    /// other follower has more of the log. Unlike after [`Replica::resign`], it may lead again.
    pub fn transfer_leadership(&mut self, now: Time, preferred: ServerId) {
        let seat = self.state.seats.seat_of(preferred);
        if let Some(leases) = &mut self.leader_leases {
            leases.begin_handover(now);
            leases.prefer_successor(seat);
        }
    }

    /// The same, but it waits a moment for `successor` to have the whole log.
    pub fn return_leadership(&mut self, now: Time, successor: ServerId) {
        self.transfer_leadership(now, successor);
        self.leader_leases.iter_mut().for_each(LeaderLeases::wait_for_successor);
    }

    /// The group has been asked something, so its leader pings at the usual pace.
    pub fn note_use(&mut self, now: Time) {
        self.leader_leases.iter_mut().for_each(|leases| leases.note_use(now));
    }

    /// A chore that is due before this time should be done now. It then shares a wake-up with a ping, and often a packet.
    pub fn chores_horizon(&self, now: Time) -> Time {
        match &self.leader_leases {
            Some(it) if it.is_ping_due(now) || it.has_just_pinged(now) => now + it.interval(now),
            None if now - self.beat.0 < BEAT_SPAN => self.beat.1.max(now),
            _ => now,
        }
    }

    /// If this replica leads, it grants `follower` no read lease until then.
    pub fn withhold_read_leases(&mut self, follower: ServerId, until: Time) {
        if let Some((leases, seat)) =
            self.leader_leases.as_mut().zip(self.state.seats.seat_of(follower))
        {
            leases.withhold(seat, until);
        }
    }

    /// Says to which servers entries may still be waiting, behind pings that have overtaken them. A pong
    /// of theirs doesn't show that anything was lost, so nothing is sent again for it.
    pub fn note_backed_up_links(&mut self, is_backed_up: impl Fn(ServerId) -> bool) {
        if self.is_leader() {
            self.backed_up_links = self.state.seats.servers.map(is_backed_up);
        }
    }

    /// If this replica leads two sound followers, and can only wait for them: the last committed entry, and when one
    /// is late. An answer of theirs that leaves this as it was needs no [`Replica::advance`].
    pub fn resting_at(&self, now: Time) -> Option<(Position, Time)> {
        let leases = self.leader_leases.as_ref()?;
        let is_resting = self.leads()
            && self.events.is_empty()
            && self.applied.index == self.consensus.committed_index()
            && leases.are_followers_sound(now)
            && !leases.is_handing_over()
            // Work may be waiting for a late follower to catch up.
            && now < self.stragglers.late_at()
            && self.peers().into_iter().all(|peer| self.consensus.has_sent_all(peer));
        is_resting.then_some((self.applied, self.stragglers.late_at()))
    }

    /// Times the followers' disks. It must not wait for a turn.
    pub(super) fn note_followers_progress(&mut self) {
        let synced_indexes = self.peers().map(|peer| self.consensus.matched_index(peer));
        self.stragglers.note_progress(self.now, self.last_index(), synced_indexes);
    }

    /// Raft says that this replica leads.
    pub(super) fn note_leading(&mut self) {
        if !self.is_leader() {
            self.follower_leases.drop_read_lease();
            self.election_timer.note_leader_elected();
            self.receiver.stop(&mut *self.table);
            self.stragglers = Stragglers::default();
            self.released = Position::default();
            self.laggards = [None; 3];
            self.relief.note_elected();
            self.openings = Openings::default();
        }
        let (now, timing, peers) = (self.now, self.config.timing, self.peers());
        let leases = self.leader_leases.get_or_insert_with(|| LeaderLeases::new(now, timing));
        peers.into_iter().for_each(|it| leases.note_held(it, self.consensus.matched_index(it)));
    }

    /// Raft says that it doesn't.
    pub(super) fn note_not_leading(&mut self) {
        if let Some(leases) = self.leader_leases.take() {
            // A leader's lease rests on two replicas not voting for another: one follower, and the
            // leader itself. Followers may still be reading under that lease, so this replica must
            // not vote until it ends.
            self.follower_leases.promise_not_to_vote(leases.lease_until());
            self.election_timer.wait_one_lease(self.now, &mut self.random);
        }
    }

    pub(super) fn advance_leader(&mut self) {
        let (now, table_is_full) = (self.now, self.table_is_full());
        self.note_followers_progress();
        self.openings.advance(now, self.applied.index);
        let disk_is_behind = self.disk_is_behind_followers();
        let read_is_late = self.read_delay >= self.config.timing.disk_stall;
        let is_stuck = table_is_full || read_is_late;
        let last_index = self.last_index();
        let has_no_more_to_apply = is_stuck || self.applied.index == last_index;
        let is_table_to_blame = (table_is_full
            && !self.slow_tables.have_both_stalled(now, self.config.timing.lease))
            || (self.table_is_crowded() && !self.slow_tables.was_any_slow(now));
        let Some(leases) = &mut self.leader_leases else { return };
        leases.note_turn(now, self.consensus.log().last().index);
        leases.note_table(now, is_table_to_blame, self.table.strides());
        if leases.is_unheard(now) {
            probe::hit("replica: an unheard leader steps down");
            let others_can_elect = leases.has_heard_both_lately(now);
            let has_lease = now < leases.lease_until();
            self.step_down(0);
            // It follows the pings that are still on their way, and lifts the promises that those will get.
            for peer in self.peers().into_iter().filter(|_| !has_lease) {
                self.send(peer, Body::Resigned { successor: false });
            }
            if others_can_elect {
                self.election_timer.let_others_go_first(now, &mut self.random);
            }
            return;
        }
        // Followers whose reads are slow too have given their leases up by then.
        let reads_hang = read_is_late && leases.are_followers_sound(now);
        let is_stalled = disk_is_behind || reads_hang || leases.is_blocked_by_own_table(now);
        if is_stalled {
            probe::hit("replica: a leader's disk has stalled");
        }
        if is_stalled || self.resignation.has_begun() {
            leases.begin_handover(now);
        }
        let is_ready = has_no_more_to_apply && !leases.awaits_successor(now, last_index);
        let hands_over = !leases.accepts_proposals(now) && (is_ready || leases.must_hand_over(now));
        let pings = leases.is_ping_due(now) && !hands_over;
        let announced = self.applied.max(self.released);
        let has_applied_more = leases.note_announced(announced.index);

        self.peers().into_iter().for_each(|peer| self.consensus.send_entries(peer));
        self.take_raft_output();
        // A ping says that too, but carries no stamps.
        for peer in self.peers().into_iter().filter(|_| has_applied_more) {
            self.send(peer, Body::Applied(announced, None));
        }
        if pings {
            self.send_pings();
        }
        if hands_over {
            self.hand_over();
        } else if now >= self.stragglers.late_at() {
            self.ask_late_followers();
        }
    }

    pub(super) fn handle_pong(
        &mut self,
        peer: Seat,
        term: u64,
        (sent, promises): (Time, bool),
        last: Position,
        asked: Option<Time>,
    ) {
        let Some(leases) = &mut self.leader_leases else { return };
        if term != self.state.term || sent > self.now {
            return;
        }
        if promises {
            leases.note_promise(self.now, sent);
        }
        let is_first_answer = leases.note_pong(self.now, peer, sent, asked);
        if self.consensus.log().contains(last) {
            leases.note_held(peer, last.index);
            self.consensus.note_held(peer, last.index);
            if planted::is_on(Bug::CountHeldAsSynced) {
                self.consensus.step(peer, term, RaftMessage::Accepted { index: last.index });
            }
        }
        if is_first_answer && !self.backed_up_links[peer] {
            self.consensus.step_pong(peer, term, last);
        }
        self.take_raft_output();
    }

    /// A leader doesn't wait for its slower follower, unless a flood would leave that one far behind.
    pub(super) fn apply_limit(&self, leases: &LeaderLeases) -> u64 {
        let held = leases.held_by_all(self.now).min(self.last_index());
        if self.log().bytes_after(held) > self.config.unheld_bytes_max() { held } else { u64::MAX }
    }

    /// Whether this leader writes new entries without syncing them. Its followers' two disks commit
    /// them, so it syncs only when it pings, or when a follower is late. That spares the busiest
    /// server of the three a sync and its wake-ups for each entry.
    pub(super) fn puts_off_sync(&self) -> bool {
        let Some(leases) = &self.leader_leases else { return false };
        self.config.defers_leader_syncs
            && leases.are_followers_sound(self.now)
            && !leases.has_just_pinged(self.now)
            && self.now < self.stragglers.late_at()
    }

    /// The last entry that all followers hold which answer this leader, and can go on from its log. One that is
    /// catching up counts though its full link makes its answers late.
    pub(super) fn held_by_heard_followers(&self) -> u64 {
        let held = |peer| {
            let leases = self.leader_leases.as_ref()?;
            let moving =
                self.relief.is_catching_up(self.now, peer).then(|| leases.held_index(peer));
            moving.or(leases.held_index_if_heard(self.now, peer))
        };
        let indexes = self.peers().into_iter().filter_map(held);
        indexes.filter(|&index| index >= self.log().trimmed().index).fold(u64::MAX, u64::min)
    }

    /// Stops counting on anything that a seat has acknowledged.
    pub(super) fn forget_progress(&mut self, peer: Seat) {
        if let Some(leases) = &mut self.leader_leases {
            leases.fence(self.now, peer);
            self.laggards[peer] = None;
            self.consensus.forget_progress(peer);
        }
    }

    /// A slow log counts only if both followers have synced what it hasn't, and far sooner. When every
    /// disk is slow, an election would only add to the wait.
    fn disk_is_behind_followers(&self) -> bool {
        let stall = self.config.timing.disk_stall;
        let followers_wait = self.stragglers.longest_wait(self.now);
        let log_stall = stall.max(followers_wait * SLOWER_THAN_FOLLOWERS_FACTOR);
        let log_is_behind = self.writer.delay(self.now) >= log_stall
            && self.consensus.committed_index() > self.consensus.synced_index();
        let checkpoint_has_stalled = self.checkpoints.delay(self.now)
            >= stall * CHECKPOINT_STALL_FACTOR
            && !self.slow_tables.have_both_stalled(self.now, stall * CHECKPOINT_STALL_FACTOR);
        log_is_behind || (checkpoint_has_stalled && self.table_is_full())
    }

    fn send_pings(&mut self) {
        let (now, leads, committed) = (self.now, self.leads(), self.consensus.committed_index());
        for peer in self.peers() {
            let misses_third = self.exclusions.misses_only_third(now, self.seat, peer)
                && self.may_begin_excluding(third_seat(self.seat, peer));
            let granting = self.leader_leases.as_mut().filter(|_| leads);
            let ping = Ping {
                grant: granting.and_then(|leases| leases.grant(now, peer, self.applied.index)),
                misses_third,
                next_in: self.leader_leases.as_ref().map(|it| it.interval(now)),
                ..self.plain_ping(peer)
            };
            self.watch_lag(peer, ping.grant.is_some());
            self.send(peer, Body::Ping(ping));
        }
        self.advance_relief();
        self.leader_leases.iter_mut().for_each(|leases| leases.note_pinged(now, committed));
    }

    /// The answer to a ping says what a follower holds, and doesn't wait for its disk.
    fn ask_late_followers(&mut self) {
        let (now, last_index) = (self.now, self.last_index());
        for peer in self.peers() {
            let Some(leases) = &mut self.leader_leases else { return };
            if leases.take_question(now, peer, last_index) {
                probe::hit("replica: a late follower is asked what it holds");
                self.send(peer, Body::Ping(self.plain_ping(peer)));
            }
        }
    }

    fn plain_ping(&self, peer: Seat) -> Ping {
        Ping {
            sent: self.now,
            committed: self.consensus.committed_index().min(self.consensus.matched_index(peer)),
            applied: self.applied,
            trimmed: self.log().trimmed(),
            grant: None,
            misses_third: false,
            next_in: None,
        }
    }

    fn hand_over(&mut self) {
        probe::hit("replica: a leader hands over");
        let longest = self.leader_leases.as_ref().and_then(|it| it.best_successor(self.peers()));
        let successor = self.relief.sound_follower.or(longest);
        self.step_down(0);
        self.follower_leases.release();
        for peer in self.peers() {
            self.send(peer, Body::Resigned { successor: Some(peer) == successor });
        }
    }
}
