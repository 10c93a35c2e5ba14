//! Whether a leader takes a proposal: not while its own log is backed up, and only slowly while a
//! peer would otherwise never catch up, or a table would fill.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::replica::{Body, Position, RebuildNeeds};
use rand::Rng;

use super::{Replica, SLOW_DISK_PINGS};
use crate::catch_up::lag::{Laggard, Leaseless, patience};
use crate::catch_up::relief::Backlog;
use crate::catch_up::throttle::is_large;
use crate::{ProposeError, Seat};

impl Replica {
    /// Adds a command to the log. It took effect if and only if the entry that is applied at that
    /// index has that term.
    pub fn propose(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        self.propose_work(command.len(), command)
    }

    /// The same, for a command that handles about `work_bytes` when it is applied.
    pub fn propose_work(
        &mut self,
        work_bytes: usize,
        command: Bytes,
    ) -> Result<Position, ProposeError> {
        if !self.takes_proposals() {
            return Err(ProposeError::NotLeader);
        }
        let is_throttled = self.needs_throttle(work_bytes);
        self.openings.note_offer(self.now, is_throttled);
        if self.is_too_busy_for(work_bytes) {
            return Err(ProposeError::Busy);
        }
        if is_throttled {
            self.throttle.spend(self.now, work_bytes, self.config.log_bytes_max);
        }
        self.parcels.note_proposed(&command);
        self.consensus.append(command);
        self.take_raft_output();
        self.openings.note_proposed(self.now, self.last_index());
        Ok(self.log().last())
    }

    /// Says since when the oldest command has waited for room, if any does. No slow peer keeps it waiting for long.
    pub fn set_waiting_since(&mut self, now: Time, since: Option<Time>) {
        let is_throttled = since.is_some() && self.needs_throttle(usize::MAX);
        self.openings.note_queue(now, since.unwrap_or(now), is_throttled);
    }

    /// Sends the followers a long string that the next long command will hold. Other commands needn't wait for
    /// it, if that one is proposed only once it is no longer [under way](Self::is_sending_ahead).
    pub fn send_ahead(&mut self, now: Time, bytes: &Bytes) {
        if self.takes_proposals() && !self.parcels.has(bytes) {
            let id = self.random.random();
            self.parcels.put(now, id, bytes.clone());
            self.peers()
                .into_iter()
                .for_each(|it| self.send(it, Body::Parcel { id, bytes: bytes.clone() }));
        }
    }

    /// Whether that string is still on its way to both followers.
    pub fn is_sending_ahead(&self, now: Time) -> bool {
        self.parcels.is_under_way(now)
    }

    pub(super) fn handle_parcel(&mut self, peer: Seat, term: u64, id: u64, bytes: Bytes) {
        if term == self.state.term && !self.is_leader() {
            self.parcels.put(self.now, id, bytes);
            self.send(peer, Body::HasParcel { id });
        }
    }

    /// Whether such a proposal would be refused as [`ProposeError::Busy`].
    pub fn is_too_busy_for(&self, work_bytes: usize) -> bool {
        let (config, log) = (&self.config, self.log());
        if !self.takes_proposals() {
            return false;
        }
        if log.bytes_after(self.applied.index) >= config.unapplied_bytes_max() {
            probe::hit("replica: a proposal is refused as too much is unapplied");
            return true;
        }
        if log.bytes_after(self.consensus.synced_index()) >= config.unsynced_log_bytes_max() {
            probe::hit("replica: a proposal is refused as the leader's disk is far behind");
            return true;
        }
        let works_off_backlog = self.relief.pace(self.now).is_some_and(|it| it.has_backlog());
        let is_open = (works_off_backlog || self.openings.is_open(self.now))
            && !self.table_is_crowded()
            && !self.is_ahead_of_pace();
        if !is_open
            && self.needs_throttle(work_bytes)
            && !self.throttle.allows(self.now, work_bytes, config.log_bytes_max)
        {
            probe::hit("replica: a proposal is refused for a rebuilding peer's sake");
            return true;
        }
        false
    }

    /// Says whether heavy entries are queued in this leader's log. A transfer then gets breaks.
    pub fn set_backed_up(&mut self, now: Time, is_backed_up: bool) {
        let starves_transfer = is_backed_up && self.rebuild_needs(now).any(|it| it.breaks);
        self.throttle.note_backed_up(now, starves_transfer);
    }

    /// A follower has been pinged by `leader`.
    pub(super) fn report_rebuilds(&mut self, leader: Seat) {
        let needs = self.sender.needs(self.now, &self.config, self.log());
        if needs != RebuildNeeds::default() {
            self.send(leader, Body::Rebuilding(needs));
        }
    }

    pub(super) fn handle_rebuilding(&mut self, peer: Seat, needs: RebuildNeeds) {
        // The next report comes with the next pong, which may be a little late.
        self.followers_rebuilds[peer] = (needs, self.now + self.config.timing.renew * 2);
    }

    /// What rebuilds need, whichever replica they copy from.
    fn rebuild_needs(&self, now: Time) -> impl Iterator<Item = RebuildNeeds> {
        let reported = self.followers_rebuilds.into_iter().filter(move |&(_, until)| now < until);
        reported.map(|(needs, _)| needs).chain([self.sender.needs(now, &self.config, self.log())])
    }

    /// A follower has been pinged by `leader`, which has applied `leaders_index`.
    pub(super) fn report_lag(&mut self, leader: Seat, leaders_index: u64) {
        let report =
            self.own_lag.report(self.now, self.config.timing, leaders_index, self.applied.index);
        // A new leader sends one whose log hangs only a page a ping, which must not set the pace.
        let log_hangs = self.writer.delay(self.now) >= patience(self.config.timing);
        // A transfer has its own throttle.
        if let Some(applied_index) = report
            && !log_hangs
            && self.receiver.is_idle()
        {
            self.send(leader, Body::Behind { applied_index });
        }
    }

    pub(super) fn handle_behind(&mut self, peer: Seat, term: u64, applied_index: Option<u64>) {
        if self.is_leader() && term == self.state.term {
            let (knew, timing) = (self.laggards[peer], self.config.timing);
            // One that has fallen off the log needs a transfer, and gains nothing from this throttle.
            let held = self.leader_leases.as_ref().map_or(0, |it| it.held_index(peer));
            self.laggards[peer] = applied_index
                .filter(|_| held >= self.log().trimmed().index)
                .map(|it| Laggard::after_report(knew, self.now, timing, self.applied.index, it));
        }
    }

    /// A follower has been pinged by `leader`.
    pub(super) fn report_slow_checkpoint(&mut self, leader: Seat) {
        let (delay, timing) = (self.checkpoints.delay(self.now), self.config.timing);
        if delay >= timing.renew * SLOW_DISK_PINGS
            && self.table.unsynced_bytes() >= self.config.crowded_table_bytes() / 4
        {
            self.send(leader, Body::SlowCheckpoint { delay, is_crowded: self.table_is_crowded() });
        }
    }

    pub(super) fn handle_slow_checkpoint(
        &mut self,
        peer: Seat,
        term: u64,
        delay: Duration,
        is_crowded: bool,
    ) {
        if self.is_leader() && term == self.state.term {
            self.slow_tables.note_report(self.now, self.config.timing, peer, delay, is_crowded);
        }
    }

    pub(super) fn table_is_crowded(&self) -> bool {
        self.table.unsynced_bytes() >= self.config.crowded_table_bytes()
    }

    /// This leader is about to ping a follower.
    pub(super) fn watch_lag(&mut self, peer: Seat, is_granted: bool) {
        let Some(leases) = &self.leader_leases else { return };
        let (log, held_index) = (self.consensus.log(), leases.held_index(peer));
        let uncommitted_bytes = log.bytes_after(self.consensus.committed_index());
        let lacks_much =
            log.bytes_after(held_index) > uncommitted_bytes + self.config.unheld_bytes_max();
        if is_granted {
            self.leaseless[peer] = Leaseless::default();
        } else {
            let lags = leases.wants_lease(peer) && lacks_much;
            self.leaseless[peer].note_ping(self.now, self.config.timing, lags, held_index);
        }
        if lacks_much || held_index < log.trimmed().index {
            let is_copying = self.rebuild_needs(self.now).any(|it| it.breaks);
            self.relief.backlogs[peer].note(self.now, self.config.timing, held_index, is_copying);
        } else {
            self.relief.backlogs[peer] = Backlog::default();
        }
    }

    fn takes_proposals(&self) -> bool {
        self.leader_leases.as_ref().is_some_and(|leases| leases.accepts_proposals(self.now))
    }

    fn needs_throttle(&self, work_bytes: usize) -> bool {
        let (now, config) = (self.now, &self.config);
        let slows_large = self.throttle.is_break(now)
            || self.table_is_crowded()
            || self.slow_tables.is_any_crowded(now);
        (slows_large && is_large(work_bytes, config.log_bytes_max))
            || self.is_ahead_of_pace()
            || self.rebuild_needs(now).any(|it| it.throttle)
            || self.leaseless.iter().any(|it| it.needs_throttle(now))
            || self.laggards.iter().flatten().any(|it| it.needs_throttle(now, config.timing))
    }
}
