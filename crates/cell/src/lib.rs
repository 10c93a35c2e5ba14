//! One replica of a cell, as a state machine without I/O.
//!
//! # The problem
//!
//! A *cell* is three servers that hold the same items. `huddle-replica` gives them one log, and
//! a way to show that one of them is current. This crate gives the log's entries their
//! meaning. Its hard part is that an item changes cells while it is being read and written, and
//! while any server may crash. It must have exactly one owner throughout, and always be found.
//!
//! # Finding an item: a directory with forwarding pointers
//!
//! A key hashes to a slot, and each slot has a *home* cell. An item starts there. A cell that gives
//! an item away keeps a *pointer* to the new owner, and the home keeps one for as long as the item
//! is away. So a cell answers for a key in one of four ways (`read`):
//!
//! | it holds | it answers |
//! |---|---|
//! | the item | the value |
//! | a pointer | "ask that cell" |
//! | nothing, and it is the home | "absent" |
//! | nothing | "ask the home" |
//!
//! A server never forwards a read. Routers avoid the detour by *hints*, which each cell's `feed` of
//! arrivals keeps fresh. An item's *epoch* rises with each change of owner, so a late message can't
//! turn a pointer back.
//!
//! # Moving an item: two-phase commit, with optimistic concurrency control
//!
//! The leader's *ledger* (`huddle-placement`) sees every query that reads the cell's items, and says
//! which should move, and where. A move is a two-phase commit between two Raft groups. The target
//! prepares (*Stage*), the source decides (*Release*), and the target learns the decision
//! (*Settle*). Nothing is locked. The Release instead checks that the item's *version*, the index
//! of the entry that last wrote it, is still the one that was offered:
//!
//! ```text
//! release the item   if   version now = version offered,  and a permit is free
//! ```
//!
//! ## An example
//!
//! Cell A is the home and the owner of `x`, at version 40 and epoch 1. Queries keep reading `x`
//! together with items of cell B.
//!
//! | step | where | what happens |
//! |---|---|---|
//! | 1 | A's leader | The ledger expects `x` to save more visits at B than a move costs. The coordinator has granted A a *permit*. A offers B the value, with version 40. |
//! | 2 | B's log | **Stage.** There is room, so B stores the value as its move 7. It doesn't serve it, and asks A for a decision until it has one. |
//! | 3 | A's log | **Release.** `x` is still at version 40, so A spends the permit, and replaces `x` by a pointer to B with epoch 2. *B is now the owner,* although it doesn't know yet. |
//! | 4 | a router | It asks A for `x`, and is sent to B with a *proof*: "move 7". On that proof B logs that it **adopts** `x`, and serves it. |
//! | 5 | B's log | **Settle.** B adopts all that was released, and B's feed tells the routers. |
//! | 6 | A's log | **Close.** B has confirmed, so A forgets the move. Had A not been the home, it would first have told the home (**Repoint**), and now dropped its pointer. |
//!
//! Had a client written `x` between steps 1 and 3, the Release would have released nothing, and B
//! would have dropped the staged value at step 5. Had A's leader crashed before step 3, its
//! successor would have cancelled the move. B never drops a staged item on a timeout, since it may
//! be the only one.
//!
//! # Making moves cheap: group commit
//!
//! A set of items comes from many cells, so most moves carry one item. A leader therefore puts the
//! steps of all its moves into one entry (`round`), and its messages for another cell into one frame
//! (`outbox`).
//!
//! # Writes: commits
//!
//! A write is a *commit*: steps on any keys, with an id (`huddle_wire::commit`). One whose keys are all here
//! is one log entry (`write`). Ownership, its conditions and the capacity are judged when it is
//! *applied* (`applying`), because a Release may have landed first. The entry also records the outcome, so
//! the router may send it again. Until then its keys are `pending`: a follower makes their readers wait.
//!
//! Before it enters the log, it waits until routers and servers have given up their `copies` of its keys,
//! and while the log holds as much work as can be applied in a moment (`backlog`).
//!
//! A commit across cells is a two-phase commit too, but with locks. Each cell but one *prepares* its share,
//! the last *decides*, and the others *settle*. Whoever wants a locked key waits (`committing`).
//!
//! # Using it
//!
//! One thread owns a [`Cell`], so nothing changes during a call. The caller must read its clock
//! *after* it received the input that it hands in, so that expiries are judged by a time at which the
//! request was already waiting. Other threads may answer reads from a [`Reader`].
//!
//! Only `huddle-state` is durable, and only it upholds the promises. Everything in `moves` may be lost or
//! wrong: a new leader works it out again, and each entry is judged when it is applied. The crate
//! leaves out sockets and disks (`huddle-server`), and what is worth moving (`huddle-placement`).
//!
//! The journal has the reasons: `moving.md`, `commits.md`, `cheap-moves.md`, `follower-reads-and-copies.md` and
//! `expiry.md`.

mod applying;
mod brief_turns;
mod copies;
mod health;
mod hot;
mod inputs;
mod inspect;
mod locate;
mod log;
mod moves;
mod read;
mod routers;
mod stamps;
mod stopping;
mod upkeep;
mod write;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::{CellClock, Time};
use huddle_copies::Bundles;
pub use huddle_copies::{BundleConfig, BundleMemory};
use huddle_replica::Replica;
use huddle_store::Fetch;
use huddle_wire::coordination::Report;
use huddle_wire::peer::Output;
use huddle_wire::vouching::Process;
use huddle_wire::{CellId, Map, RouterId, ServerId};

use copies::Copies;
pub use copies::REVOCATION_INTERVAL_DEFAULT;
use copies::vouching::Vouching;
use health::first_seat::FirstSeat;
use health::losses::Losses;
use health::reachability::Reachability;
use health::starvation::Starvation;
pub use hot::HeatConfig;
pub use huddle_placement::LARGE_CELLS_MIN;
pub use inspect::{Inspection, TABLE_CONTENTS, survey_routers, survey_table};
use locate::feed::Feed;
pub use locate::feed::Told;
use locate::signs::OwnSigns;
use log::context::Context;
use log::pending::Pending;
use moves::Leader;
use moves::ledger_handover::LedgerHandover;
pub use read::{Arrival, Attempt, Reader, Served, WaitCounts};
use read::{Borrowers, LockedOut, Reading, Traffic, Unchecked, WaitingReads};
pub use stamps::HISTORY_BYTES_DEFAULT;
use upkeep::backing_up::BackingUp;
use upkeep::expiry::Expiry;
use write::Writing;
use write::backlog::Backlog;
use write::committing::Committing;

/// Which replica this is.
#[derive(Clone, Copy, Debug)]
pub struct CellConfig {
    /// The cell.
    pub id: CellId,
    /// This server.
    pub me: ServerId,
    /// Random, and different each time: it names the holder of this server's bundles.
    pub seed: u64,
    /// As in a [`Process`].
    pub folder: u64,
    /// A leader that sends revocations more often than this sends them in batches.
    pub revocation_interval: Duration,
    /// How this server keeps copies of other cells' items.
    pub bundles: BundleConfig,
    /// When items count as hot.
    pub heat: HeatConfig,
    /// The memory for recent changes, from which it answers as of a stamp.
    pub history_bytes: usize,
}

/// One replica of a cell. Hand it a batch of inputs, call [`Cell::advance`], and drain
/// [`Cell::poll_output`] and [`Cell::poll_report`].
pub struct Cell {
    context: Context,
    pending: Pending,
    copies: Copies,
    routers: routers::Routers,
    bundles: Bundles,
    vouching: Vouching,
    borrowers: Borrowers,
    hot: hot::Hot,
    backlog: Backlog,
    feed: Feed,
    signs: OwnSigns,
    traffic: Traffic,
    unchecked: Unchecked,
    waiting_reads: WaitingReads,
    locked_out: LockedOut,
    expiry: Expiry,
    eviction: upkeep::eviction::Eviction,
    flushing: upkeep::flushing::Flushing,
    announcing: upkeep::announcing::Announcing,
    packing: upkeep::packing::Packing,
    reachability: Reachability,
    losses: Losses,
    starvation: Starvation,
    first_seat: FirstSeat,
    /// Until then it counts as full, because its cutoff has held reads back.
    full_until: Time,
    /// Since its last heartbeat.
    had_slow_disk: bool,
    ledger_handover: LedgerHandover,
    leader: Option<Leader>,
    /// There is one while there is a leader.
    committing: Option<Committing>,
    /// Likewise.
    backing_up: Option<BackingUp>,
    /// Whether the last turn left entries that could have been applied.
    has_backlog: bool,
    /// If so, when that turn began.
    full_turn_began: Option<Time>,
    /// As the last whole turn left it.
    standing: brief_turns::Standing,
    has_news_for_bundles: bool,
    /// Requests since the last turn.
    requests: usize,
}

impl Cell {
    /// Starts from whatever the replica's table holds.
    pub fn new(config: CellConfig, replica: Replica, map: Arc<Map>) -> Self {
        let me = Process { server: config.me, folder: config.folder, id: RouterId(config.seed) };
        let mut cell = Self {
            feed: Feed::new(replica.applied()),
            signs: OwnSigns::default(),
            context: Context::new(config, replica, map.clone()),
            traffic: Traffic::new(),
            unchecked: Unchecked::default(),
            waiting_reads: WaitingReads::default(),
            pending: Pending::default(),
            copies: Copies::new(config.revocation_interval),
            bundles: Bundles::new(me, config.bundles),
            vouching: Vouching::default(),
            routers: Default::default(),
            borrowers: Borrowers::default(),
            hot: hot::Hot::new(config.heat, config.seed),
            backlog: Backlog::default(),
            expiry: Expiry::default(),
            eviction: Default::default(),
            flushing: Default::default(),
            announcing: Default::default(),
            packing: Default::default(),
            reachability: Reachability::default(),
            losses: Losses::default(),
            starvation: Starvation::default(),
            first_seat: FirstSeat::default(),
            full_until: Time::ZERO,
            had_slow_disk: false,
            ledger_handover: LedgerHandover::default(),
            leader: None,
            committing: None,
            backing_up: None,
            locked_out: LockedOut::default(),
            has_backlog: false,
            full_turn_began: None,
            standing: Default::default(),
            has_news_for_bundles: false,
            requests: 0,
        };
        cell.context.floor = cell.pending.floor(&cell.context.state);
        cell.context.forget_stamps();
        cell.set_map(map);
        cell
    }

    /// Takes a newer map.
    pub fn set_map(&mut self, map: Arc<Map>) {
        if let Some(entry) = map.cell(self.context.state.id) {
            self.context.replica.set_seats(entry.seats);
        }
        if map.mark_of_losses() != self.context.map.mark_of_losses() {
            self.context.forget_stamps();
            self.hot.forget_versions();
        }
        self.context.map = map;
        if let Some(leader) = &mut self.leader {
            leader.map_changed(&self.context);
        }
    }

    /// Says what the time of day is, from now until the next call.
    pub fn set_clock(&mut self, clock: CellClock) {
        self.context.clock = clock;
        self.context.replica.set_wall_clock(clock.earliest);
    }

    /// Does whatever is due. Call it after each batch of inputs, at [`Cell::poll_timeout`], and
    /// when the disk has made progress.
    pub fn advance(&mut self, now: Time) {
        self.context.replica.set_table_bytes(self.context.state.totals.bytes);
        self.context.replica.set_read_delay(self.context.fetching.delay(now));
        self.had_slow_disk |= self.context.replica.has_slow_disk(now);
        self.advance_looks(now);
        self.writing().advance(now);
        self.writing().advance_commits(now);
        let shares_write = self.context.take_has_proposed();
        self.context.end_round_if_due(now, shares_write);
        self.advance_replica(now);
        if self.context.has_unpromised_capacity() {
            self.context.cramped_through = self.context.replica.last_index();
        }
        self.context.advance_stamps(now, &self.pending);
        let applied_any = self.apply_entries(now);
        self.follow_role(now);
        self.claim_lead(now);
        self.ledger_handover.advance(now, &mut self.context);
        self.context.warn_leader_of_space(now);
        let clock = self.context.clock;
        self.context.advance_idle_through(now);
        if self.leader.is_some() {
            self.context.follow_clocks_back(now);
            self.context.silence_followers_if_rolled_back();
        }
        if let Some(backing_up) = &mut self.backing_up {
            backing_up.advance(now, &mut self.context, clock.at(now).earliest);
        }
        self.advance_bundles(now);
        self.reading().advance(now);
        self.advance_heat(now);
        self.evict(now);
        if self.leader.is_some() {
            self.flushing.advance(now, &mut self.context, &mut self.copies);
        }
        self.copies.advance(now, &mut self.context, clock.latest());
        // The first call asks for bans, and the second takes those that have been confirmed.
        self.pursue_bans();
        self.advance_routers(now);
        self.pursue_bans();
        if let Some(leader) = &mut self.leader {
            leader.backpressure.note_served(now, self.traffic.evidence.items_served);
            leader.advance(now, &mut self.context);
        }
        self.traffic.absences.advance(now, &mut self.context, self.leader.as_ref());
        self.context.end_round_if_due(now, false);
        // Only now, so that the cell's own entries get their share of the room that has come free.
        self.writing().propose_backlog(now);
        self.writing().advance_commits(now);
        self.context.flush_outbox(now);
        if self.context.take_has_proposed() || applied_any {
            self.advance_replica(now);
        }
        let replica = &self.context.replica;
        self.reachability.note_progress(now, replica.applied(), replica.last_index());
        if self.copies.has_waiting_changes()
            || self.backlog.has_waiting_writes()
            || self.committing.as_ref().is_some_and(|it| it.gate.has_waiters())
        {
            self.reachability.note_waiting_write(now);
        } else {
            debug_assert!(!self.has_stray_claim(), "an item is claimed, though no change waits");
        }
        self.traffic.gathered.news.drain(..).for_each(|sign| self.signs.announce(sign));
        self.signs.advance(now, &mut self.context, &mut self.feed.signs);
        self.packing.advance(now, &mut self.context);
        self.traffic.evidence.send_if_due(now, &mut self.context);
        self.feed.advance(now, &mut self.context);
        self.standing = self.standing(now);
    }

    /// The next thing to send.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.poll_output()
    }

    /// What to read from the disk, on another thread, before the cell can get on with some
    /// work. Advance it when that has been done. A table in memory never asks for any.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.context.fetching.poll_fetch()
    }

    /// For a cell in which no write waits for copies, the log or the gate.
    fn has_stray_claim(&self) -> bool {
        self.copies.has_claims_elsewhere()
            && self.committing.as_ref().is_none_or(|it| it.watches.is_empty())
            && self.leader.as_ref().is_none_or(|it| it.deciding.len() == 0)
    }

    fn advance_routers(&mut self, now: Time) {
        self.leader.iter().for_each(|leader| self.routers.lead(now, leader.term));
        if self.routers.advance(now, &mut self.context) {
            self.leader.iter_mut().for_each(Leader::report_now);
        }
    }

    fn evict(&mut self, now: Time) {
        let (context, term) = (&mut self.context, self.leader.as_ref().map(|leader| leader.term));
        self.announcing.advance(now, &mut context.state, term);
        self.eviction.follow(
            now,
            context,
            (&mut self.traffic.evidence.reads, &mut self.copies),
            term,
        );
        let evicted_bytes = std::mem::take(&mut context.state.removals.evicted_bytes);
        if let Some(leader) = &mut self.leader {
            leader.follow_census(now, &context.state, evicted_bytes);
            let wanted = self.committing.as_mut().map(|it| &mut it.wanted);
            let lacking_bytes = wanted.map_or(0, |it| it.lacking_bytes(&context.state));
            self.eviction.advance(now, context, &mut self.copies, leader, lacking_bytes);
        }
    }

    /// The events of keys that have expired or been evicted, for the hub.
    pub fn take_events(&mut self) -> Vec<huddle_wire::channels::Announcement> {
        std::mem::take(&mut self.announcing.ready)
    }

    /// A new hub closes its subscribers when it first hears of earlier hubs' turns. That is best done before it has any.
    pub fn handle_new_hub(&mut self) {
        if let Some(leader) = &mut self.leader
            && self.context.state.landings.earliest_after(0).is_some()
        {
            leader.report_now();
        }
    }

    /// The next report for the coordinator.
    pub fn poll_report(&mut self) -> Option<Report> {
        let leader = self.leader.as_mut()?;
        let mut report = leader.take_report()?;
        let unsent = leader.permits_of_unsent_copies(self.copies.waiting_pushes());
        report.paid_for_copies = match report.drained {
            // Once the cell is removed, every permit that it hasn't reported counts as unused.
            true => self.context.state.paid_for_copies,
            false => report.paid_for_copies.saturating_sub(unsent),
        };
        let routers = self.routers.report(&self.context);
        let counter = self.context.stamps.take_report();
        Some(Report { last_event: self.announcing.last, routers, counter, ..report })
    }

    /// When [`Cell::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        if self.has_backlog {
            return Time::ZERO;
        }
        let sweep_at = || self.expiry.sweep_at(&self.context.state, self.context.clock.earliest);
        (self.context.poll_timeout())
            .min(self.leader.as_ref().map_or(Time::NEVER, Leader::poll_timeout))
            .min(self.committing.as_ref().map_or(Time::NEVER, Committing::poll_timeout))
            .min(self.backing_up.as_ref().map_or(Time::NEVER, BackingUp::poll_timeout))
            .min(self.ledger_handover.poll_timeout())
            .min(self.locked_out.poll_timeout())
            .min(self.context.pause.poll_timeout())
            .min(self.context.read_locks.poll_timeout())
            .min(self.copies.poll_timeout(self.context.clock.latest()))
            .min(self.routers.poll_timeout())
            .min(self.bundles.poll_timeout())
            .min(self.borrowers.poll_timeout())
            .min(self.hot.poll_timeout())
            .min(self.traffic.evidence.poll_timeout())
            .min(self.unchecked.poll_timeout())
            .min(self.waiting_reads.poll_timeout())
            .min(self.signs.poll_timeout())
            .min(self.feed.poll_timeout())
            .min(self.flushing.poll_timeout())
            .min(self.eviction.poll_timeout())
            .min(if self.leader.is_some() { sweep_at() } else { Time::NEVER })
            .min(self.backlog.poll_timeout())
            .min(self.context.stamps.poll_timeout())
    }

    /// Which cell this is a replica of.
    pub fn id(&self) -> CellId {
        self.context.state.id
    }

    /// The format of the entries that it applies next.
    pub fn format(&self) -> huddle_wire::version::FormatVersion {
        self.context.state.format.version
    }

    /// What shows whether its peers have got the same results from the log.
    pub fn marks(&self) -> Vec<huddle_wire::rolling::Mark> {
        self.context.state.format.marks(self.context.replica.applied())
    }

    /// The replica that the cell runs on.
    pub fn replica(&self) -> &Replica {
        &self.context.replica
    }

    /// The same, to seed it or let it resign.
    pub fn replica_mut(&mut self) -> &mut Replica {
        &mut self.context.replica
    }

    /// Its replica alone, for a server that has lost its seat. Every order that it has taken is answered.
    pub fn into_replica(mut self, last_words: &mut VecDeque<Output>) -> Replica {
        self.leader.into_iter().for_each(|leader| _ = leader.step_down(&mut self.context));
        let outputs = std::iter::from_fn(|| self.context.poll_output());
        last_words.extend(outputs.filter(|it| matches!(it, Output::Notice(..))));
        self.context.replica
    }

    fn reading(&mut self) -> Reading<'_> {
        Reading {
            context: &mut self.context,
            pending: &self.pending,
            unchecked: &mut self.unchecked,
            waiting_reads: &mut self.waiting_reads,
            locked_out: &mut self.locked_out,
            expiry: &mut self.expiry,
            copies: &mut self.copies,
            leader: self.leader.as_mut(),
            committing: self.committing.as_mut(),
            traffic: &mut self.traffic,
            bundles: &mut self.bundles,
            vouching: &self.vouching,
            borrowers: &mut self.borrowers,
            hot: &mut self.hot,
        }
    }

    fn writing(&mut self) -> Writing<'_> {
        Writing {
            context: &mut self.context,
            copies: &mut self.copies,
            backlog: &mut self.backlog,
            eviction: &mut self.eviction,
            pending: &mut self.pending,
            leader: self.leader.as_mut(),
            committing: self.committing.as_mut(),
        }
    }

    /// Refuses whatever waits for a leader, and forgets what only a leader keeps.
    fn stop_leading(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.ledger_handover.keep(leader.term, leader.step_down(&mut self.context));
        }
        self.routers.stop_leading();
        self.context.abandon_round();
        std::mem::take(&mut self.flushing).refuse_waiting(&mut self.context);
        self.writing().refuse_waiting();
        if let Some(committing) = self.committing.take() {
            committing.refuse_waiting(&mut self.context);
        }
    }

    fn follow_role(&mut self, now: Time) {
        let replica = &self.context.replica;
        let term = replica.leads().then(|| replica.term());
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.stop_leading();
            self.committing = term.map(|_| Committing::new(now, &self.context));
            self.context.decided_at = now;
            self.context.cramped_through = self.context.replica.last_index();
            let backing_up = term.map(|term| BackingUp::new(now, term));
            if let Some(former) = std::mem::replace(&mut self.backing_up, backing_up) {
                former.refuse_waiting(now, &mut self.context);
            }
            term.into_iter().for_each(|term| self.copies.begin_leading(now, term, &self.context));
            self.leader = term.map(|term| Leader::new(now, term, &self.context));
        }
    }
}
