//! What a caller may ask a replica. Nothing here changes it.

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_store::{LogEntry, Table};
use huddle_wire::replica::{ExclusionStage, Incarnation, Position};
use huddle_wire::{Seats, ServerId};

use super::{Replica, SLOW_DISK_PINGS};
use crate::catch_up::rejoin::Phase;
use crate::log::blank_disks;

impl Replica {
    /// Whether it has a lease, and so is probably up to date. Only a second server's word shows that it is.
    pub fn may_read(&self, now: Time) -> bool {
        self.may_read_until().is_some_and(|until| now < until)
    }

    /// When the lease that [`Replica::may_read`] relies on runs out, if there is one.
    pub fn may_read_until(&self) -> Option<Time> {
        let until = match &self.leader_leases {
            Some(leases) => self.leads().then(|| leases.lease_until())?,
            None => self.follower_leases.may_read_until(self.applied.index)?,
        };
        Some(if planted::is_on(Bug::ReadOnExpiredLease) { Time::NEVER } else { until })
    }

    /// Whether it leads, and its pings show that no queue delays what it sends or hears.
    pub fn hears_promptly(&self, now: Time) -> bool {
        self.leader_leases.as_ref().is_some_and(|leases| leases.hears_promptly(now))
    }

    /// The entries above both `after_index` and [`Replica::applied`]. They may yet be dropped.
    pub fn unapplied(&self, after_index: u64) -> impl Iterator<Item = &LogEntry> {
        self.log().after(after_index.max(self.applied.index))
    }

    /// The state that entries have been applied to. Keys that start with byte 0 are the replica's.
    pub fn table(&self) -> &dyn Table {
        &*self.table
    }

    /// Which server has which seat. It may be newer than what the caller has set.
    pub fn seats(&self) -> Seats {
        self.state.seats
    }

    /// The highest term that this replica has seen.
    pub fn term(&self) -> u64 {
        self.state.term
    }

    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        self.applied.index
    }

    /// The index of the last entry that it knows to be committed.
    pub fn committed(&self) -> u64 {
        self.consensus.committed_index()
    }

    /// If it has won an election, the entry with which it [leads](Replica::leads), or any later one that it has applied.
    pub fn start_of_lead(&self) -> Option<u64> {
        if self.leads() {
            return Some(self.applied.index);
        }
        let mut unapplied = self.is_leader().then(|| self.unapplied(0))?;
        unapplied.find(|it| it.term == self.state.term).map(|it| it.index)
    }

    /// The index of the last entry in the log.
    pub fn last_index(&self) -> u64 {
        self.log().last().index
    }

    /// The bytes of log held in memory. The disk holds about as many.
    pub fn log_bytes(&self) -> usize {
        self.log().bytes_after(0)
    }

    /// Whether a peer has answered a hello that this replica sent since it started.
    pub fn was_welcomed(&self) -> bool {
        self.was_welcomed
    }

    /// Whether this replica has rejoined since it started, and so votes and acknowledges.
    pub fn joined(&self) -> bool {
        matches!(self.phase, Phase::Joined)
    }

    /// Whether it holds no command, applied or not. It may have leaders' empty first entries.
    pub fn is_blank(&self) -> bool {
        blank_disks::is_blank(&*self.table, self.unapplied(0))
    }

    /// Whether the group could rely on this replica if it lost another: it has joined, holds what
    /// the leader has applied, is heard and counted, and its disk keeps up. A replica that has
    /// joined may be far behind.
    pub fn is_caught_up(&self, now: Time) -> bool {
        let is_level = self.is_leader()
            || (self.leader_progress.was_matched_lately(now) && self.receiver.is_idle());
        let stall = self.config.timing.disk_stall;
        let is_counted =
            self.exclusions.counts(self.seat) && self.follower_leases.ungranted_for(now) < stall;
        let disk_keeps_up =
            self.writer.delay(now).max(self.checkpoints.delay(now)).max(self.read_delay) < stall;
        self.leader().is_some() && is_level && is_counted && disk_keeps_up
    }

    /// Whether a write to its log or a read of its table has been under way for long.
    pub fn has_slow_disk(&self, now: Time) -> bool {
        self.writer.delay(now).max(self.read_delay) >= self.config.timing.renew * SLOW_DISK_PINGS
    }

    /// Whether it leads, and sends more than its links to both followers take.
    pub fn are_both_links_backed_up(&self) -> bool {
        self.is_leader() && self.peers().into_iter().all(|peer| self.backed_up_links[peer])
    }

    /// Whether it has long been applying what its leader applied earlier. It may have a read lease all the same.
    pub fn is_behind(&self) -> bool {
        self.own_lag.is_behind(self.applied.index)
    }

    /// The seats that this replica doesn't count toward quorums, each with its holder and stage.
    pub fn exclusions(&self) -> impl Iterator<Item = (ServerId, ExclusionStage)> {
        let stages = self.exclusions.records().map(|record| record.stage);
        let all = self.state.seats.servers.into_iter().zip(stages);
        all.filter(|&(_, stage)| stage != ExclusionStage::Included)
    }

    /// How often each seat has been readmitted, as far as this replica knows.
    pub fn readmissions(&self) -> [u64; 3] {
        self.exclusions.records().map(|it| it.readmissions)
    }

    /// The number that its hellos carry, and that the answers must.
    pub fn incarnation(&self) -> Incarnation {
        self.fencing.incarnation()
    }

    /// The life that it has claimed since it started. Only answers that show this one count.
    pub fn life(&self) -> Option<u64> {
        self.life
    }

    /// The end of its log.
    pub fn last(&self) -> Position {
        self.log().last()
    }

    /// Who leads, as far as this replica knows.
    pub fn leader(&self) -> Option<ServerId> {
        let seat = self.consensus.leader().filter(|_| self.joined())?;
        Some(self.state.seats.servers[seat])
    }

    /// Whether this replica leads and has applied everything from earlier terms.
    pub fn leads(&self) -> bool {
        self.is_leader() && self.applied.term == self.state.term
    }

    /// For each seat, its holder if this replica leads, and knows that holder to be running with
    /// every entry of the log.
    pub fn holders_in_step(&self, now: Time) -> [Option<ServerId>; 3] {
        [0, 1, 2].map(|seat| {
            let leases = self.leader_leases.as_ref()?;
            let in_step = seat == self.seat || leases.is_in_step(now, seat, self.last_index());
            in_step.then_some(self.state.seats.servers[seat])
        })
    }

    /// Whether this replica leads, and `seat` is its own or that of a follower with a read lease.
    pub fn is_serving(&self, now: Time, seat: usize) -> bool {
        self.leader_leases.as_ref().is_some_and(|it| seat == self.seat || it.has_lease(now, seat))
    }

    /// Whether it has been told to [resign](Replica::resign).
    pub fn is_resigning(&self) -> bool {
        self.resignation.has_begun()
    }

    /// Whether a replica that was told to [resign](Replica::resign) may stop now.
    pub fn has_resigned(&self) -> bool {
        self.resignation.is_done()
    }
}
