//! What servers and cells tell the coordinator, and what it tells them.
//!
//! Permits are counted in running totals, so that a lost or repeated message changes nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::census::{Call, Tally};
use crate::channels::{Landings, LastEvent};
use crate::counting::CounterReport;
use crate::enrolment::{RosterReport, Turnover};
use crate::generation::Generation;
use crate::policy::{ClusterPrices, Demand, ShelfReport};
use crate::recovery::Progress;
use crate::rolling::{Mark, Mismatch, Program, Run, Stop, Wave};
use crate::usage::{Accounts, Usage};
use crate::version::FormatVersion;
use crate::{CellId, Group, ServerEntry, ServerId, SlotRange};

/// Every server sends this once a second, and sooner when it changes. The first one registers it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The server.
    pub server: ServerEntry,
    /// Drawn at random each time that the server starts.
    pub incarnation: u64,
    /// The version of its map, or of the one before while that is being synced; zero if it has none.
    pub map_version: u64,
    /// What it runs.
    pub program: Program,
    /// Some of the latest of its replica of a cell, in order. Its peers' have some of the same indexes.
    pub marks: Vec<Mark>,
    /// The groups in which it has caught up, each with the generation of the seats that it knows. A
    /// spare names the cell of which it has a current copy.
    pub ready: Vec<(Group, u64)>,
    /// The new cell for which it has seeded its disk, with the generation of the seats.
    pub seeded: Option<(CellId, u64)>,
    /// The groups of which it keeps a disk, whether or not it still has a seat there. It
    /// lists a second time each that it guards: see [`Self::guards_disk`].
    pub disks: Vec<Group>,
    /// Whether it has done as [`HeartbeatReply::vacate`] asked.
    pub vacated: bool,
    /// Whether it wants a reply even if the coordinator has nothing to say.
    pub wants_reply: bool,
    /// Its latest reading of its CPU time, if it has a seat in a cell.
    pub usage: Option<Usage>,
    /// The same of its disk, unless the file system doesn't say.
    pub disk: Option<DiskUse>,
    /// Its reads and its bundles since its last heartbeat, if it has a seat in a cell.
    pub shelf: Option<ShelfReport>,
    /// How it fares in its cell, if it has joined one and knows its leader.
    pub health: Option<Health>,
}

/// How a server fares in its cell, at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// It keeps up, and could do more.
    Sound,
    /// It is given all the work that it can do, so another server would do no better.
    Full,
    /// Its disk is slow, or it lags though it isn't full.
    Slow,
}

/// Bytes of a disk, counting the room that a table needs for checkpoints and for a copy of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// What the cell's table calls for.
    pub needed_bytes: u64,
    /// How much more it may call for, before the disk is short of space.
    pub room_bytes: u64,
}

impl Heartbeat {
    /// Whether the server keeps its disk of `group` against the coordinator's word, and may refuse to
    /// overwrite it if it gets a seat there again.
    pub fn guards_disk(&self, group: Group) -> bool {
        self.disks.iter().filter(|&&it| it == group).count() > 1
    }
}

/// The answer to a heartbeat. Only a leader that holds its lease sends one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The heartbeat's, so that a reply of a former incarnation is ignored.
    pub incarnation: u64,
    /// The version of the latest map; zero before the cluster is founded.
    pub map_version: u64,
    /// The server is about to lose its seat in a cell, and should first finish its work there.
    pub vacate: bool,
    /// Disks that it no longer needs, because the present holders have all caught up.
    pub discard: Vec<Group>,
    /// Its process is to end.
    pub stop: Option<Stop>,
}

/// A cell's leader sends this once a second, and sooner when it needs permits. It describes the
/// cell's applied state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The cell.
    pub cell: CellId,
    /// The log index that the report describes. One with a lower index than the last is old.
    pub applied: u64,
    /// Whether the cell has taken up its founding slots. It does so once the map calls it active.
    pub founded: bool,
    /// The format in its log.
    pub format: FormatVersion,
    /// Bytes that count toward capacity.
    pub bytes: u64,
    /// The most bytes that it has ever held.
    pub peak_bytes: u64,
    /// The map's `capacity_serial`, as of the last capacity in its log.
    pub capacity_serial: u64,
    /// The same, as of the rules of eviction and events in its log.
    pub rules_serial: u64,
    /// Its answer to the census, if it has one.
    pub tally: Option<Tally>,
    /// By this the hub notices that it has missed an event.
    pub last_event: LastEvent,
    /// By these it notices that the commit of a lost turn has taken effect.
    pub landings: Landings,
    /// Items owned, tombstones included.
    pub items: u64,
    /// Whether it holds nothing, is home to nothing, has no move open, and has sealed itself
    /// against new ones for good. Only a draining cell does.
    pub drained: bool,
    /// Permits granted, ever, by any coordinator.
    pub granted_total: u64,
    /// Permits spent on moves, ever: one for each item released.
    pub moved_total: u64,
    /// Permits spent on copies, ever.
    pub paid_for_copies: u64,
    /// Permits given back unspent, ever.
    pub returned_total: u64,
    /// Permits wanted now for moves that no ledger chose: operators', tombstones', and growth.
    pub permits_needed: u32,
    /// Whether it knows that moves are paused. It then needs permits only for guests whose room a write waits for.
    pub is_paused: bool,
    /// Since its leader began to lead.
    pub removed: Removed,
    /// Permits that the ledger wants, and the cell's load.
    pub demand: Demand,
    /// The slots that it is home to, each with its handover count: how often it has had a new home.
    pub slots: Vec<(SlotRange, u32)>,
    /// How far it has got, while it takes part in a recovery.
    pub recovery: Option<Progress>,
    /// Its routers.
    pub routers: RosterReport,
    /// How its entries get their stamps.
    pub counter: CounterReport,
    /// Of its disk with the least room. The coordinator fills this in, from heartbeats.
    pub disk: Option<DiskUse>,
}

/// A count of keys that no client has deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removed {
    /// For lack of room.
    pub evicted: u64,
    /// At the end of their lives.
    pub expired: u64,
}

impl Removed {
    /// What has been added to an `earlier` count. None if this one can't have gone on from that.
    pub fn since(self, earlier: Self) -> Option<Self> {
        let evicted = self.evicted.checked_sub(earlier.evicted)?;
        Some(Self { evicted, expired: self.expired.checked_sub(earlier.expired)? })
    }

    /// Counts those too.
    pub fn add(&mut self, more: Self) {
        self.evicted = self.evicted.saturating_add(more.evicted);
        self.expired = self.expired.saturating_add(more.expired);
    }
}

impl Report {
    /// Permits spent, ever.
    pub fn spent_total(&self) -> u64 {
        self.moved_total.saturating_add(self.paid_for_copies)
    }
}

/// The coordinator's answer to a report. It describes committed state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The cell.
    pub cell: CellId,
    /// Permits granted to it, ever.
    pub granted_total: u64,
    /// Slots that it should hand to another cell, if it is still their home. It may take several
    /// moves to do so.
    pub handover: Option<(SlotRange, CellId)>,
    /// Prices and loads, cluster-wide.
    pub prices: Arc<ClusterPrices>,
    /// Empty unless the cell is draining.
    pub drain: Drain,
    /// None unless the cluster has a `maxmemory`.
    pub census: Option<Call>,
    /// How far routers have got from one epoch to the next.
    pub turnover: Turnover,
}

/// What a draining cell needs to know.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drain {
    /// How many more bytes a drain should put into each active cell that has reported lately.
    pub rooms: Vec<(CellId, u64)>,
    /// The drain can no longer be cancelled, so the cell may seal itself (refuse all moves for
    /// good) once it is empty. Once this has been true, it is true in every later state of the
    /// coordinator.
    pub may_seal: bool,
}

/// An order's place among all orders, which the coordinator's leader gives out before the order is sent.
/// No leader takes the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTicket {
    /// That of the leader's map, since a recovery starts the terms anew.
    pub generation: Generation,
    /// The leader's.
    pub term: u64,
    /// Counts from 1 in each term.
    pub number: u64,
}

/// What an operator may have a host of the coordinator pass on to its leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// What it knows of the cluster.
    Overview,
    /// A ticket for an order.
    Ticket,
    /// A change to the cluster.
    Order(OrderTicket, Order),
}

/// An operator's change to the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Fixes the move budget.
    SetMoveBudget(u64),
    /// Sets every server's capacity, in bytes.
    SetCapacity(u64),
    /// Sets or lifts the read limit.
    SetReadLimit(crate::ReadLimit),
    /// Fixes the price of a move, or leaves it to be measured.
    SetMovePrice(crate::MovePrice),
    /// Stops or resumes moves.
    PauseMoves(bool),
    /// Forms a cell from three spares, and gives it a fair share.
    AddCell,
    /// The same for several cells: all of them, or none.
    AddCells(u16),
    /// Empties a cell, moves the coordinator off its servers, and then makes spares of them.
    DrainCell(CellId),
    /// Makes a draining cell active again, and gives it back its slots.
    CancelDrain(CellId),
    /// Gives a server's seats away. If it runs, it keeps them until a spare has copied its cell.
    Replace(ServerId),
    /// The same, but the spare copies the cell only once it has the seat.
    ReplaceAtOnce(ServerId),
    /// Lets the move budget follow the number of cells.
    SetAutomaticMoveBudget,
    /// Takes a stopped server that has no seat out of the map.
    Retire(ServerId),
    /// Changes eviction, events or users: all of these, or none.
    Configure(Vec<crate::service::Change>),
    /// Has every cell give up the [times](crate::commit::UsedTimes) from before its clocks were set back.
    AcceptClocks,
    /// Sets the most memory for one cell's evidence.
    SetEvidenceBytes(u64),
    /// Admits a wave. It is pending until its servers are back, and must be repeated meanwhile.
    Restart(Wave),
    /// Takes the cluster to the format that all its programs speak, for good.
    Finalize,
}

/// What became of an order that wasn't refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The map has the change.
    Done,
    /// The map has the new setting, but it isn't in force yet. Grants obey a lower budget while the
    /// permits already taken don't fit in it, or a cell may not have heard of a pause. Or a spare is
    /// still copying the cell of a server that is being replaced.
    Pending,
    /// The leader was deposed before it knew whether the order was committed.
    Unknown,
}

/// What the coordinator knows of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// As far as cells have told this leader.
    pub removed: Removed,
    /// Items moved, ever, as far as cells have reported.
    pub moved_total: u64,
    /// Items moved whose permits can't be used again yet: those of the last minute.
    pub moved_last_minute: u64,
    /// The permits that copies have taken in the same time.
    pub paid_for_copies_last_minute: u64,
    /// Permits granted, and neither spent nor given back.
    pub permits_outstanding: u64,
    /// Prices, and what placement has saved.
    pub accounts: Accounts,
    /// Each cell's latest report.
    pub reports: Vec<Report>,
    /// The servers that haven't been heard from lately.
    pub silent: Vec<ServerId>,
    /// What the others run, in order of id.
    pub programs: Vec<(Run, Program)>,
    /// The last that this leader has seen, even if its replica has been rebuilt since.
    pub mismatch: Option<Mismatch>,
}
