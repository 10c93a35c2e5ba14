//! One simulated server: a replica with its disk and its clock, driven as a shell would drive it.

use huddle_base::Time;
use huddle_replica::{Config, Event, ReadCheck, Replica};
use huddle_store::memory_disk::{MemoryDisk, Writes};
use huddle_wire::ServerId;
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::seeding::Seed;

use crate::checker::{Checker, apply};

pub struct Server {
    pub config: Config,
    pub disk: MemoryDisk,
    pub replica: Option<Replica>,
    pub inbox: Vec<(ServerId, ReplicaMessage)>,
    /// Reads that wait for a check, each with what had been applied anywhere when it arrived.
    pub reads: Vec<(ReadCheck, u64)>,
    pub paused: bool,
    /// Whether it is known to have another history than the checker's.
    pub is_unchecked: bool,
    /// Whether a leader's empty entry leaves the table as it is, as it does in a cell.
    pub skips_empty_entries: bool,
    pub sync_millis: u64,
    pub table_stalled: bool,
    /// The most messages that it takes in a millisecond.
    pub reads_max: usize,
    /// The most entries that it applies in a millisecond.
    pub applies_max: usize,
    /// Microseconds on its clock for each true millisecond.
    pub clock_rate: u64,
    pub now: Time,
    pub wake_ups: u64,
    pub syncs: u64,
    /// The writes that the running sync covers, and how long it has run.
    syncing: Option<(Writes, u64)>,
    disk_signalled: bool,
    has_backlog: bool,
}

impl Server {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            disk: MemoryDisk::new(),
            replica: None,
            inbox: Vec::new(),
            reads: Vec::new(),
            paused: false,
            is_unchecked: false,
            skips_empty_entries: false,
            sync_millis: 2,
            table_stalled: false,
            reads_max: usize::MAX,
            applies_max: usize::MAX,
            clock_rate: 1000,
            now: Time::ZERO,
            wake_ups: 0,
            syncs: 0,
            syncing: None,
            disk_signalled: false,
            has_backlog: false,
        }
    }

    /// One whose disk has been seeded.
    pub fn of_new_group(config: Config) -> Self {
        let server = Self::new(config.clone());
        let seed = Seed::of_new_group(config.seats);
        let mut replica = Replica::new(config, server.disk.open(), Time::ZERO);
        replica.seed(Time::ZERO, &seed);
        replica.halt(Time::ZERO);
        server.disk.sync(server.disk.unsynced());
        server
    }

    pub fn start(&mut self, seed: u64) {
        self.crash();
        (self.config.seed, self.config.defers_leader_syncs) = (seed, true);
        let replica = Replica::new(self.config.clone(), self.disk.open(), self.now);
        self.replica = Some(replica);
    }

    /// Cuts the power.
    pub fn crash(&mut self) {
        self.replica = None;
        self.reads.clear();
        self.paused = false;
        self.syncing = None;
        self.disk.crash(Writes::default());
    }

    /// Lets a millisecond pass on its clock and its disk.
    pub fn tick(&mut self) {
        self.now.micros += self.clock_rate;
        // As a node does. One of another history stays stopped, so that a test can see that.
        if !self.is_unchecked && self.replica.as_ref().is_some_and(Replica::is_too_old_to_tell) {
            self.disk.wipe();
            self.start(!self.config.seed);
        }
        let mut queued = self.disk.unsynced();
        if self.table_stalled {
            queued.table = 0;
        }
        if self.syncing.is_none() && queued != Writes::default() {
            self.syncing = Some((queued, 0));
        }
        let Some((writes, millis)) = &mut self.syncing else { return };
        *millis += 1;
        if *millis >= self.sync_millis {
            self.disk_signalled |= self.disk.sync(*writes);
            self.syncs += 1;
            self.syncing = None;
        }
    }

    /// Runs the replica only if it has a reason to wake, and returns what it sends.
    pub fn run(&mut self, checker: &mut Checker) -> Vec<(ServerId, ReplicaMessage)> {
        let (now, mut sent) = (self.now, Vec::new());
        let Some(replica) = self.replica.as_mut().filter(|_| !self.paused) else { return sent };
        let disk_signalled = std::mem::take(&mut self.disk_signalled);
        if self.inbox.is_empty()
            && !disk_signalled
            && !self.has_backlog
            && replica.poll_timeout() > now
        {
            return sent;
        }
        self.wake_ups += 1;
        for (from, message) in self.inbox.drain(..self.inbox.len().min(self.reads_max)) {
            replica.handle_message(now, from, message);
        }
        replica.advance(now);
        let limit_index = replica.applied().saturating_add(self.applies_max as u64);
        while let Some(entry) = replica.next_to_apply(now, limit_index) {
            if !self.is_unchecked {
                checker.note_applied(&entry);
            }
            if !(self.skips_empty_entries && entry.command.is_empty()) {
                apply(replica.table_mut(), &entry);
            }
        }
        self.has_backlog = replica.applied() == limit_index;
        replica.advance(now);
        for (check, applied) in self.reads.extract_if(.., |(check, _)| replica.has_passed(*check)) {
            assert!(checker.holds(replica, applied), "stale read: {check:?} passed too soon");
            assert!(
                replica.horizon_of(check) >= Some(applied),
                "stale read: its horizon is too near"
            );
        }
        while let Some(event) = replica.poll_event() {
            match event {
                Event::Send(to, message) => sent.push((to, message)),
                Event::TableReplaced if !self.is_unchecked => checker.check_table(replica),
                Event::TableReplaced | Event::Truncated => {}
            }
        }
        assert!(replica.poll_timeout() > now, "a replica would spin");
        sent
    }
}
