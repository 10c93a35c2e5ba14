//! [`Replica`], which passes inputs to its parts, and one part's results to the next.
//!
//! This file has its inputs, its timers, and the path of an entry from Raft to the disk and the
//! table. `peers` admits messages, `greetings`, `proposals`, `leader` and `follower` act on them, and `queries` only looks.
//! `catch_up`, `read_checks`, `lineage` and `exclusion` each have a driver here, which connects that part to
//! the rest of the replica. `succession` decides when a seat's new holder may be answered,
//! `farewells` when its former holder's disk may be deleted, and `seeding`
//! halts it, and starts it again from a seed. In `understudy` a spare copies the group, and `guests` serves it.

mod catch_up_driver;
mod exclusion_driver;
mod farewells;
mod follower;
mod greetings;
mod guests;
mod lead_proofs;
mod leader;
mod lineage_driver;
mod peers;
mod proposals;
mod queries;
mod read_check_driver;
mod rejoining;
mod relieving;
mod seeding;
mod succession;
mod understudy;

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, WallClock, probe};
use huddle_store::{Disk, LogEntry, Table};
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, Position, RaftMessage, RebuildNeeds, ReplicaMessage};
use huddle_wire::stamps::StampNews;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::lead_proofs::LeadProof;
use crate::catch_up::lag::{Laggard, Leaseless, OwnLag};
use crate::catch_up::openings::Openings;
use crate::catch_up::receiver::Receiver;
use crate::catch_up::rejoin::Phase;
use crate::catch_up::relief::Relief;
use crate::catch_up::sender::Sender;
use crate::catch_up::slow_tables::SlowTables;
use crate::catch_up::throttle::Throttle;
use crate::completeness::Completeness;
use crate::consensus::{Consensus, Role};
use crate::election_timer::ElectionTimer;
use crate::exclusion::Exclusions;
use crate::fencing::Fencing;
use crate::leases::{FollowerLeases, LatePings, LeaderLeases};
use crate::log::blank_disks;
use crate::log::checkpoints::Checkpoints;
use crate::log::memory_log::MemoryLog;
use crate::log::recovery::{self, HardState, SavedState};
use crate::log::writer::LogWriter;
use crate::parcels::Parcels;
use crate::read_checks::ReadChecks;
use crate::resignation::Resignation;
use crate::stragglers::Stragglers;
use crate::{Config, Event, ReadCheck, Seat, peers_of};
use farewells::Farewells;
use follower::LeaderProgress;
use guests::Guest;
use seeding::Halt;
use succession::FormerLives;
pub use understudy::Understudy;

/// A disk counts as slow while a log write or a read has taken this many ping intervals. Guessed.
const SLOW_DISK_PINGS: u32 = 2;

/// One replica.
pub struct Replica {
    config: Config,
    /// The time of the latest input.
    now: Time,
    random: SmallRng,
    events: VecDeque<Event>,

    seat: Seat,
    phase: Phase,
    halt: Option<Halt>,
    /// While the replica has joined, the term and the vote here are copies of Raft's.
    state: HardState,
    fencing: Fencing,
    exclusions: Exclusions,
    /// When the former holders of contested seats are next greeted.
    greet_former_at: Time,
    /// Whether its seats await a confirmation. It matters only while its disk is empty.
    doubts_seats: bool,
    /// The life that this incarnation has claimed.
    life: Option<u64>,
    is_too_old_to_tell: bool,
    former_lives: FormerLives,
    farewells: Farewells,

    consensus: Consensus,
    parcels: Parcels,
    writer: LogWriter,
    /// The highest index that this process has synced, or held when it rejoined.
    acknowledged_index: u64,
    was_welcomed: bool,
    /// Whether this incarnation has led or followed since it joined. Read checks wait for that.
    has_known_leader: bool,
    table: Box<dyn Table>,
    /// About how much the table holds, as the caller says.
    table_bytes: u64,
    /// How long applying has waited for a read of the disk, as the caller says.
    read_delay: Duration,
    applied: Position,
    checkpoints: Checkpoints,
    completeness: Completeness,

    /// Present exactly while Raft says that this replica leads.
    leader_leases: Option<LeaderLeases>,
    /// Of use only while it leads.
    stragglers: Stragglers,
    backed_up_links: [bool; 3],
    follower_leases: FollowerLeases,
    late_pings: LatePings,
    /// When the last regular ping came, and when the next should.
    beat: (Time, Time),
    read_checks: ReadChecks,
    check_messages: u64,
    /// The last entry that counts as applied for readers, though this leader has yet to apply it.
    kept_for: Position,
    /// The last entry that its followers may apply, though it has yet to.
    released: Position,
    lead_proofs: [Option<LeadProof>; 3],
    leader_progress: LeaderProgress,
    election_timer: ElectionTimer,
    relief: Relief,
    resignation: Resignation,

    receiver: Receiver,
    sender: Sender,
    guest: Option<Guest>,
    throttle: Throttle,
    openings: Openings,
    own_lag: OwnLag,
    /// Of use only while it leads.
    laggards: [Option<Laggard>; 3],
    leaseless: [Leaseless; 3],
    slow_tables: SlowTables,
    /// What each follower last reported, and until when that holds.
    followers_rebuilds: [(RebuildNeeds, Time); 3],
}

impl Replica {
    /// Starts from what is on `disk`. It is in no quorum until it has rejoined.
    pub fn new(config: Config, mut disk: Disk, now: Time) -> Self {
        let recovered = recovery::recover(&mut disk, &config);
        let mut random = SmallRng::seed_from_u64(config.seed);
        let fencing = Fencing::new(&mut random);
        let mut replica = Self {
            now,
            events: VecDeque::new(),
            seat: 0,
            phase: Phase::Unseated,
            halt: None,
            state: recovered.state.hard,
            read_checks: ReadChecks::new(fencing.incarnation()),
            check_messages: 0,
            kept_for: Position::default(),
            released: Position::default(),
            lead_proofs: [None; 3],
            receiver: Receiver::new(fencing.incarnation()),
            follower_leases: FollowerLeases::new(fencing.incarnation()),
            fencing,
            exclusions: Exclusions::new(now, config.timing, recovered.state.exclusions),
            greet_former_at: now,
            doubts_seats: config.doubts_seats,
            life: None,
            is_too_old_to_tell: false,
            former_lives: FormerLives::default(),
            farewells: Farewells::default(),
            acknowledged_index: 0,
            was_welcomed: false,
            has_known_leader: false,
            consensus: Consensus::new(&config, 0, recovered.log),
            parcels: Parcels::default(),
            writer: LogWriter::new(disk.log, recovered.state_on_disk),
            table: disk.table,
            table_bytes: 0,
            read_delay: Duration::ZERO,
            applied: recovered.applied,
            checkpoints: Checkpoints::new(recovered.applied.index),
            completeness: Completeness::new(recovered.state.hard.complete_at),
            leader_leases: None,
            stragglers: Stragglers::default(),
            backed_up_links: [false; 3],
            leader_progress: LeaderProgress::default(),
            election_timer: ElectionTimer::new(config.timing),
            relief: Relief::default(),
            resignation: Resignation::default(),
            sender: Sender::default(),
            guest: None,
            throttle: Throttle::default(),
            openings: Openings::default(),
            late_pings: LatePings::default(),
            beat: Default::default(),
            own_lag: OwnLag::default(),
            laggards: [None; 3],
            leaseless: Default::default(),
            slow_tables: SlowTables::default(),
            followers_rebuilds: Default::default(),
            random,
            config,
        };
        replica.begin_incarnation();
        replica
    }

    /// Says that the seats were still the group's when it last [needed](Replica::needs_confirmation)
    /// to know.
    pub fn confirm_seats(&mut self) {
        self.doubts_seats = false;
    }

    /// Says what the time of day is. Only its [survey](Replica::survey) depends on that.
    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.completeness.wall_clock = Some(wall_clock);
    }

    /// Says about how much the table holds, which decides how much log is worth keeping.
    pub fn set_table_bytes(&mut self, bytes: u64) {
        self.table_bytes = bytes;
    }

    /// Says how long applying has waited for one read of the disk. A replica that is stuck there
    /// takes no read lease, doesn't campaign, and hands over.
    pub fn set_read_delay(&mut self, delay: Duration) {
        self.read_delay = delay;
    }

    /// Takes in a message from another replica of the group. Gives any stamps in it, if they [count](Replica::release).
    pub fn handle_message(
        &mut self,
        now: Time,
        from: ServerId,
        message: ReplicaMessage,
    ) -> Option<Box<StampNews>> {
        self.now = now;
        if self.is_silent() {
            return None;
        }
        let (peer, term, body) = self.admit(from, message)?;
        self.exclusions.note_heard(now, peer);
        match body {
            _ if self.state.is_forked => self.handle_after_fork(peer, &body),
            Body::Claim(lineage) => self.handle_claim(peer, term, *lineage),
            Body::Pull(pull) => self.handle_pull(peer, pull),
            Body::Pulled(pulled) => self.handle_pulled(peer, term, pulled),
            // A seat's former holder and its successor only copy a disk.
            _ if peer == self.seat => {}
            Body::Exclusions(report) => self.handle_exclusions(peer, term, *report),
            _ if !self.joined() || !self.exclusions.counts(peer) => {}
            // The peer may take this replica for a process that has superseded it.
            _ if !self.fencing.is_answered(peer) => {}
            Body::Raft(message) => self.handle_raft(peer, term, message),
            Body::Parcel { id, bytes } => self.handle_parcel(peer, term, id, bytes),
            Body::HasParcel { id } => self.parcels.note_delivered(id),
            Body::AppendParcel(append) => match self.parcels.fill_in(*append) {
                Some(message) => self.handle_raft(peer, term, message),
                None => probe::hit("replica: an entry is dropped for lack of its parcel"),
            },
            Body::Ping(ping) => self.handle_ping(peer, term, ping),
            Body::Pong { sent, last, asked, promises } => {
                self.handle_pong(peer, term, (sent, promises), last, asked)
            }
            Body::Behind { applied_index } => self.handle_behind(peer, term, applied_index),
            Body::SlowCheckpoint { delay, is_crowded } => {
                self.handle_slow_checkpoint(peer, term, delay, is_crowded)
            }
            Body::Rebuilding(needs) => self.handle_rebuilding(peer, needs),
            Body::Needed(is_needed) => self.relief.note_needed(now, self.config.timing, is_needed),
            Body::WaitsToStop => self.handle_waits_to_stop(peer),
            Body::Stops => self.handle_stops(peer),
            Body::Applied(position, news) => {
                let counts = self.handle_applied(term, position);
                return news.filter(|_| counts || planted::is_on(Bug::TakeDeposedStamps));
            }
            Body::Resigned { successor } => self.handle_resigned(term, successor),
            Body::AskLogEnd { check } => self.answer_read_check(peer, check),
            Body::LogEnd { check, last, applied, .. } => {
                self.handle_log_end((peer, term), ReadCheck(check), last, applied)
            }
        }
        None
    }

    /// Acts on the inputs so far, on timers and on the disk's progress. Everything added to the
    /// log since the last call shares one write.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        if self.state.is_clearing {
            self.advance_clearing();
        }
        if self.is_silent() {
            return self.advance_halted();
        }
        if let Some(until) = self.may_read_until().filter(|_| self.leads()) {
            self.completeness.note_lease(until);
        }
        self.completeness.advance(now, self.config.timing.lease, self.applied(), self.last_index());
        self.advance_succession();
        self.advance_farewells();
        self.parcels.forget_old(now);
        self.write_log();
        self.advance_receiver();
        self.advance_rejoin();
        self.send_hellos();
        if self.is_leader() {
            self.advance_leader();
        } else if self.joined() {
            self.advance_follower();
        }
        self.advance_read_checks();
        self.send_owed_welcomes();
        self.advance_exclusions();
        let (is_leader, knows_leader) = (self.is_leader(), self.leader().is_some());
        self.resignation.advance(now, self.config.timing, is_leader, knows_leader);
        self.advance_sender();
        self.advance_guest();
        if !self.receiver.is_swapping_table() {
            let (log, table) = (self.consensus.log(), &mut *self.table);
            self.checkpoints.advance(now, &self.config, log, table, self.applied, &mut self.random);
            self.trim_log();
        }
        self.write_log();
    }

    /// The next thing that the caller must act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// When to call [`Replica::advance`] next, unless an input comes or the disk progresses first.
    pub fn poll_timeout(&self) -> Time {
        if self.is_silent() {
            return if self.has_unwritten() { self.now } else { Time::NEVER };
        }
        let role_timeout = match &self.leader_leases {
            Some(leases) => {
                let timeout = leases.timeout(self.now, self.consensus.committed_index());
                timeout.min(self.stragglers.timeout(self.now))
            }
            None if self.joined() => self.election_timer.campaign_at(),
            None => Time::NEVER,
        };
        let timeouts = [
            if self.has_unwritten() { self.now } else { Time::NEVER },
            role_timeout,
            self.peers_timeout(),
            self.succession_timeout(),
            self.farewell_timeout(),
            self.read_checks.timeout(),
            self.resignation.timeout(),
            self.receiver.timeout(),
            self.sender.timeout(),
            if self.receiver.is_swapping_table() {
                Time::NEVER
            } else {
                self.checkpoints.timeout()
            },
        ];
        timeouts.into_iter().fold(Time::NEVER, Time::min).max(self.now)
    }

    /// Whether the next entry waits for nothing but the table, and isn't above `limit_index`.
    pub fn may_apply(&self, limit_index: u64) -> bool {
        // No replica need wait for its own disk: a committed entry is on two.
        let role_limit = || match &self.leader_leases {
            Some(leases) => self.apply_limit(leases),
            None if planted::is_on(Bug::ApplyBeforeLeader) => u64::MAX,
            None => self.leader_progress.applied_index(),
        };
        self.joined()
            && self.applied.index < limit_index.min(self.consensus.committed_index())
            && self.applied.index < role_limit()
    }

    /// The next entry, if it may be applied and isn't above `limit_index`. It counts as applied,
    /// so the caller must apply it before any other call. Its command may be empty.
    pub fn next_to_apply(&mut self, now: Time, limit_index: u64) -> Option<LogEntry> {
        self.now = now;
        if !self.may_apply(limit_index) {
            return None;
        }
        let index = self.applied.index + 1;
        if self.receiver.is_swapping_table() || self.table_is_full() {
            probe::hit("replica: applying waits for the table");
            return None;
        }
        let entry = self.log().after(self.applied.index).next()?.clone();
        self.applied = Position { term: entry.term, index };
        self.consensus.note_applied(index);
        Some(entry)
    }

    /// Only for applying the entry that [`Replica::next_to_apply`] has just returned.
    pub fn table_mut(&mut self) -> &mut dyn Table {
        &mut *self.table
    }

    /// Says how many bytes applying that entry has handled. A restart must do it again, until a
    /// checkpoint covers it.
    pub fn note_work(&mut self, bytes: usize) {
        self.checkpoints.note_work(bytes);
    }

    fn advance_clearing(&mut self) {
        self.write_log();
        self.state.is_clearing = !(self.writer.is_synced()
            && blank_disks::clear_table(self.now, &mut self.checkpoints, &mut *self.table));
    }

    /// Acts on whatever the last call into Raft produced. Only a leader's appends are sent at once:
    /// every other message claims something about this disk, and waits until that is synced.
    fn take_raft_output(&mut self) {
        self.consensus.take_entries().for_each(|entry| self.put_entry(entry));
        if self.state.term != self.consensus.term() {
            self.follower_leases.drop_read_lease();
        }
        (self.state.term, self.state.vote) = (self.consensus.term(), self.consensus.vote());
        if self.consensus.role() == Role::Leader {
            self.note_leading();
        } else {
            self.note_not_leading();
        }
        for (peer, term, message) in self.consensus.take_messages() {
            let is_append = matches!(message, RaftMessage::Append { .. });
            let body = self.parcels.leave_out(peer, message);
            match self.address(peer, term, body) {
                Some(event) if is_append => self.events.push_back(event),
                Some(event) => self.writer.hold(event),
                None => {}
            }
        }
    }

    /// Becomes a follower that knows no leader, in `term` or its own if that is higher.
    fn step_down(&mut self, term: u64) {
        self.consensus.step_down(term.max(self.state.term));
        self.take_raft_output();
    }

    fn put_entry(&mut self, entry: LogEntry) {
        assert!(entry.index > self.applied.index, "an applied entry was replaced");
        if entry.index <= self.last_index() {
            probe::hit("replica: the log is truncated");
            self.events.push_back(Event::Truncated);
        }
        self.consensus.log_mut().put(entry);
        self.state.complete_at = self.completeness.to_save(self.state.complete_at);
        self.note_written();
    }

    /// Hands the log's changes to the disk, and sends whatever was waiting for a sync.
    fn write_log(&mut self) {
        let (state, puts_off_sync) = (self.state_to_save(), self.puts_off_sync());
        self.writer.write(self.now, self.consensus.log_mut(), &state, puts_off_sync);
        while let Some((last, held)) = self.writer.pop_synced(self.now) {
            self.acknowledged_index = self.acknowledged_index.max(last.index);
            // Raft must hear of the sync before any peer does: it may win an election next.
            if self.joined() {
                self.consensus.note_synced(last);
                self.consensus.note_applied(self.applied.index);
                self.take_raft_output();
            }
            self.events.extend(held);
        }
    }

    /// Entries that all three replicas hold go as soon as a checkpoint covers them. The others stay
    /// while they fit, or while a peer that is being rebuilt needs them. More fit for a follower that
    /// merely lags, or it would need the whole table.
    fn trim_log(&mut self) {
        let held_by_all = if self.is_leader() {
            let [first, second] = self.peers().map(|peer| self.consensus.matched_index(peer));
            first.min(second)
        } else {
            self.leader_progress.trimmed_index()
        };
        let durable_index = self.checkpoints.durable_index().min(self.consensus.synced_index());
        let limit = durable_index.min(self.sender.pinned_after());
        let absent_bytes_max = self.config.absent_log_bytes_max(self.table_bytes);
        let held_by_all = held_by_all.min(self.guest_needs_after());
        let held_by_heard = self.held_by_heard_followers().min(self.guest_needs_after());
        let log = self.consensus.log_mut();
        log.trim(limit.min(held_by_all), 0);
        log.trim(limit.min(held_by_heard), absent_bytes_max);
        log.trim(limit, self.config.lagging_log_bytes_max(self.table_bytes));
        // Or one follower's fault would make this disk short of space, and the cell refuse to grow.
        let is_long = log.trimmed().index < limit && log.bytes_after(0) > absent_bytes_max;
        if is_long && !self.table.has_space_to_spare() {
            log.trim(limit, absent_bytes_max);
        }
    }

    fn state_to_save(&self) -> SavedState {
        SavedState { hard: self.state, exclusions: self.exclusions.records() }
    }

    fn has_unwritten(&self) -> bool {
        self.writer.is_behind(self.log(), &self.state_to_save())
    }

    fn log_disk_is_slow(&self) -> bool {
        self.writer.delay(self.now) >= self.config.timing.renew * SLOW_DISK_PINGS
    }

    /// Whether applying waits for this replica's own disk.
    fn is_held_up(&self) -> bool {
        self.table_is_full() || self.read_delay >= self.config.timing.renew * SLOW_DISK_PINGS
    }

    /// Whether too much of the table is only in memory to add more.
    fn table_is_full(&self) -> bool {
        self.table.unsynced_bytes() >= self.config.unsynced_table_bytes_max()
    }

    fn is_silent(&self) -> bool {
        self.is_halted() || self.state.is_disputed || self.state.is_clearing
    }

    /// Whether it has won an election. It may not [serve](Replica::leads) yet.
    fn is_leader(&self) -> bool {
        self.leader_leases.is_some()
    }

    fn log(&self) -> &MemoryLog {
        self.consensus.log()
    }

    fn peers(&self) -> [Seat; 2] {
        peers_of(self.seat)
    }
}
