//! One of the three replicas of a Raft group, as a state machine without I/O.
//!
//! TiKV's `raft` elects leaders and replicates the log. This crate adds what a store needs around
//! it: coming back with an old or empty disk, leases on a real clock, checkpoints and snapshots.
//! The group has three fixed *seats*, and a new server takes one over exactly as a wiped server
//! comes back, so Raft's configuration never changes.
//!
//! The caller passes in messages and proposals, calls [`Replica::advance`], applies what
//! [`Replica::next_to_apply`] returns, calls `advance` again, and drains [`Replica::poll_event`].
//!
//! Invariants, while at most one disk at a time is old or empty and clocks keep their stated rate:
//! - An entry is applied anywhere only once two disks have synced it, and it is never lost.
//! - Whoever [may read](Replica::may_read) holds every entry that has been applied anywhere,
//!   either in its table or among its [unapplied](Replica::unapplied) entries. A leader holds them
//!   all in its table.
//!
//! It leaves out the meaning of commands, and peers that lie: their messages can't panic a
//! replica, but can mislead it.

mod checkpoints;
mod coming_back;
mod config;
mod consensus;
mod exclusion;
mod following;
mod leadership;
mod leading;
mod links;
mod pacing;
mod proposing;
mod pulling;
mod recovery;
mod retained;
mod saver;
mod serving;
mod transfer;

use std::collections::VecDeque;
use std::time::Duration;

use huddle_store::{Disk, LogEntry, Table};
use huddle_wire::planted::{self, Bug};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::{Seats, ServerId, Time, probe};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use checkpoints::Checkpoints;
use coming_back::ComingBack;
use exclusion::Contacts;
use following::{Following, Resignation};
use leadership::Leadership;
use links::Links;
use pulling::Pulling;
use recovery::State;
use retained::RetainedLog;
use saver::Saver;
use serving::Rebuild;

pub use config::{Config, Timing};
pub use huddle_wire::replica::Position;
pub use recovery::last_applied;

/// A place in [`Seats::servers`].
type Seat = usize;

/// Why a command wasn't added to the log. It will certainly never be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This replica doesn't lead, or is about to hand over.
    #[error("this replica doesn't lead")]
    NotLeader,
    /// Too much is waiting to be applied, or for a peer that is being rebuilt.
    #[error("too many commands are waiting")]
    Busy,
}

/// Something that the caller must act on.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Send this.
    Send(ServerId, ReplicaMessage),
    /// Some unapplied entries were dropped or replaced: read [`Replica::unapplied`] afresh.
    Truncated,
    /// The table is now a peer's snapshot: forget all that was derived from it or from the log.
    TableReplaced,
}

/// Whether a replica counts toward quorums.
enum Phase {
    /// Another server has its seat.
    Unseated,
    ComingBack(ComingBack),
    Joined,
}

/// One replica. Each module adds the methods of one concern.
pub struct Replica {
    config: Config,
    /// The time of the latest input.
    now: Time,
    random: SmallRng,
    phase: Phase,
    seat: Seat,
    /// What is saved beside the log. While joined, its term and vote mirror Raft's.
    state: State,
    /// It owns the log, but is stepped only while joined, and never ticked.
    raft: raft::Raft<RetainedLog>,
    saver: Saver,
    table: Box<dyn Table>,
    /// About how much the table holds, as the caller says.
    table_bytes: u64,
    applied: Position,
    /// The highest index that this life has synced, or named in a pong. It never falls.
    vouched_index: u64,
    checkpoints: Checkpoints,
    links: Links,
    contacts: Contacts,
    following: Following,
    /// Present exactly while Raft says that this replica leads.
    leadership: Option<Leadership>,
    resignation: Resignation,
    pulling: Option<Pulling>,
    transfers_begun: u64,
    /// The snapshots that peers are pulling from this replica.
    transfers: [Option<Rebuild>; 3],
    /// The commands that a leader let through while it was slowing them are paid for by then.
    trickled_until: [Time; 2],
    events: VecDeque<Event>,
}

impl Replica {
    /// Starts a life from what is on `disk`. It is in no quorum until it has come back.
    pub fn new(config: Config, mut disk: Disk, now: Time) -> Self {
        let recovered = recovery::recover(&mut disk, &config);
        let recovered_last_index = recovered.log.last().index;
        let mut random = SmallRng::seed_from_u64(config.seed);
        let mut replica = Self {
            now,
            phase: Phase::Unseated,
            seat: 0,
            state: recovered.state,
            raft: consensus::new_raft(&config, 0, recovered.log),
            saver: Saver::new(disk.log, recovered.saved_state),
            table: disk.table,
            table_bytes: 0,
            applied: recovered.applied,
            vouched_index: recovered_last_index,
            checkpoints: Checkpoints::new(recovered.applied.index),
            links: Links::new(&mut random),
            contacts: Contacts::new(now, config.timing),
            following: Following::default(),
            leadership: None,
            resignation: Resignation::None,
            pulling: None,
            transfers_begun: 0,
            transfers: [None, None, None],
            trickled_until: [Time::ZERO; 2],
            events: VecDeque::new(),
            random,
            config,
        };
        replica.come_back();
        replica
    }

    /// Starts a group anew from what the caller has put into an empty disk's table, as if that were
    /// a snapshot at `position`. Every replica that is started so must get the same table. If the
    /// position is above all that the group ever reached, its former disks merely count as old.
    pub fn from_snapshot(config: Config, mut disk: Disk, position: Position, now: Time) -> Self {
        disk.table.put(recovery::APPLIED_KEY, recovery::encode_applied(position));
        let mut replica = Self::new(config, disk, now);
        replica.state.trusted = true;
        // An exclusion on a former disk says nothing about the quorums of this group.
        replica.state.exclusions.iter_mut().for_each(|record| record.round = position.term);
        replica.start_checkpoint();
        replica
    }

    /// Who sits where. It may be newer than what the caller has set.
    pub fn seats(&self) -> Seats {
        self.state.seats
    }

    /// Changes [`Config::may_bootstrap`].
    pub fn allow_bootstrap(&mut self, allowed: bool) {
        self.config.may_bootstrap = allowed;
    }

    /// Says about how much the table holds, which decides how much log is worth keeping.
    pub fn set_table_bytes(&mut self, bytes: u64) {
        self.table_bytes = bytes;
    }

    /// Takes in a message from another replica of the group.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: ReplicaMessage) {
        self.now = now;
        let Some((peer, term, body)) = self.admit(from, message) else { return };
        self.contacts.note_heard(now, peer);
        match body {
            Body::Exclusions(report) => self.handle_exclusions(peer, term, report),
            Body::Pull(pull) => self.handle_pull(peer, pull),
            Body::Pulled(pulled) => self.handle_pulled(peer, term, pulled),
            _ if !self.joined() || !self.is_included(peer) => {}
            Body::Raft(message) => self.handle_raft(peer, term, message),
            Body::Ping(ping) => self.handle_ping(peer, term, ping),
            Body::Pong { sent, last, asked } => self.handle_pong(peer, term, sent, last, asked),
            Body::Applied(position) => self.handle_applied(term, position),
            Body::Resigned { successor } => self.handle_resigned(term, successor),
        }
    }

    /// Acts on the inputs so far, on timers and on the disk's progress. Everything added to the
    /// log since the last call shares one write.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.save();
        self.advance_pulling();
        self.advance_coming_back();
        self.send_hellos();
        if self.leadership.is_some() {
            self.advance_leading();
        } else if self.joined() {
            self.advance_following();
        }
        self.advance_exclusions();
        self.advance_resignation();
        self.advance_transfers();
        self.advance_checkpoints();
        self.save();
    }

    /// The next thing that the caller must act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// When to call [`Replica::advance`] next, unless an input comes or the disk progresses first.
    pub fn poll_timeout(&self) -> Time {
        let unsaved = self.saver.is_behind(self.log(), &self.state);
        let timeouts = [
            if unsaved { self.now } else { Time::NEVER },
            self.hello_timeout(),
            self.pulling.as_ref().map_or(Time::NEVER, Pulling::timeout),
            self.role_timeout(),
            self.exclusions_timeout(),
            self.resignation.timeout(),
            self.transfers_timeout(),
            self.checkpoint_timeout(),
        ];
        timeouts.into_iter().min().unwrap_or(Time::NEVER).max(self.now)
    }

    /// The next entry, if it may be applied and isn't above `limit_index`. It counts as applied,
    /// so the caller must apply it before any other call. Its command may be empty.
    pub fn next_to_apply(&mut self, now: Time, limit_index: u64) -> Option<LogEntry> {
        self.now = now;
        // A leader needn't wait for its own disk: a committed entry is on two.
        let released = match &self.leadership {
            Some(leadership) => leadership.apply_limit(now),
            None => self.following.leader_applied.min(self.raft.raft_log.persisted),
        };
        let durable = self.raft.raft_log.committed;
        let index = self.applied.index + 1;
        if !self.joined() || index > limit_index.min(released).min(durable) {
            return None;
        }
        if self.is_swapping_table() || self.table_is_full() {
            probe::hit("replica: applying waits for the table");
            return None;
        }
        let entry = self.log().after(self.applied.index).next()?.clone();
        self.applied = Position { term: entry.term, index };
        self.report_applied();
        Some(entry)
    }

    /// The entries above both `after_index` and [`Replica::applied`]. They may yet be dropped.
    pub fn unapplied(&self, after_index: u64) -> impl Iterator<Item = &LogEntry> {
        self.log().after(after_index.max(self.applied.index))
    }

    /// No leader has been told that this replica holds any entry above this one. So while a
    /// follower [may read](Replica::may_read), no such entry has been applied anywhere.
    pub fn vouched_index(&self) -> u64 {
        if self.leadership.is_some() { self.last_index() } else { self.vouched_index }
    }

    /// The state that entries have been applied to. Keys that start with byte 0 are the replica's.
    pub fn table(&self) -> &dyn Table {
        &*self.table
    }

    /// Only for applying the entry that [`Replica::next_to_apply`] has just returned.
    pub fn table_mut(&mut self) -> &mut dyn Table {
        &mut *self.table
    }

    /// The highest term that this replica has seen.
    pub fn term(&self) -> u64 {
        self.state.term
    }

    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        self.applied.index
    }

    /// The index of the last entry in the log.
    pub fn last_index(&self) -> u64 {
        self.log().last().index
    }

    /// The bytes of log held in memory. The disk holds about as many.
    pub fn log_bytes(&self) -> usize {
        self.log().bytes_after(0)
    }

    /// Who leads, as far as this replica knows.
    pub fn leader(&self) -> Option<ServerId> {
        let seat = consensus::seat_of(self.raft.leader_id).filter(|_| self.joined())?;
        Some(self.state.seats.servers[seat])
    }

    /// Whether this replica leads and has applied everything from earlier terms.
    pub fn leads(&self) -> bool {
        self.leadership.is_some() && self.applied.term == self.state.term
    }

    /// For each seat, its holder if this replica leads, and knows that holder to be running with
    /// every entry of the log.
    pub fn holders_in_step(&self, now: Time) -> [Option<ServerId>; 3] {
        [0, 1, 2].map(|seat| {
            let leadership = self.leadership.as_ref()?;
            let in_step = seat == self.seat || leadership.is_in_step(now, seat, self.last_index());
            in_step.then_some(self.state.seats.servers[seat])
        })
    }

    /// Whether this replica has come back, and so votes and acknowledges.
    pub fn joined(&self) -> bool {
        matches!(self.phase, Phase::Joined)
    }

    /// For reads that use no clock: if a leader and one other replica give the same stamp after a
    /// read began, no later leader had been elected by then. The term alone wouldn't do, because a
    /// server that has lost its seat may not know it.
    pub fn quorum_stamp(&self) -> Option<u64> {
        self.joined().then_some(self.state.seats.generation << 44 ^ self.state.term)
    }

    /// Whether a lease covers a read at `now`. A follower must still not answer for a key that
    /// an unapplied entry touches, if it has [vouched](Replica::vouched_index) for that entry.
    pub fn may_read(&self, now: Time) -> bool {
        self.may_read_until().is_some_and(|until| now < until)
    }

    /// When the lease that [`Replica::may_read`] relies on runs out, if there is one.
    pub fn may_read_until(&self) -> Option<Time> {
        let until = match (&self.leadership, self.following.lease) {
            (Some(leadership), _) if self.leads() => leadership.lease_until(),
            (None, Some(lease)) if self.applied.index >= lease.floor => lease.until,
            _ => return None,
        };
        Some(if planted::is_on(Bug::ReadOnExpiredLease) { Time::NEVER } else { until })
    }

    /// How long this leader may promise something to a third party, who counts from when it asked.
    /// No other leader is elected, nor does this one resign, before that has run out.
    pub fn grant_span(&mut self, now: Time) -> Option<Duration> {
        if !self.leads() {
            return None;
        }
        self.leadership.as_mut()?.grant_span(now)
    }

    fn log(&self) -> &RetainedLog {
        self.raft.store()
    }

    fn peers(&self) -> [Seat; 2] {
        [(self.seat + 1) % 3, (self.seat + 2) % 3]
    }

    fn role_timeout(&self) -> Time {
        match &self.leadership {
            Some(leadership) => leadership.timeout(self.now, self.raft.raft_log.committed),
            None if self.joined() => self.following.campaign_at,
            None => Time::NEVER,
        }
    }

    /// Hands the log's changes to the disk, and sends whatever was waiting for a sync.
    fn save(&mut self) {
        self.saver.write(self.now, self.raft.mut_store(), &self.state);
        while let Some(synced) = self.saver.pop_synced() {
            self.vouched_index = self.vouched_index.max(synced.last.index);
            // Raft must hear of the sync before any peer does: it may win an election next.
            if self.joined() {
                self.raft.on_persist_entries(synced.last.index, synced.last.term);
                self.report_applied();
                self.absorb_raft();
            }
            self.events.extend(synced.held);
        }
    }
}
