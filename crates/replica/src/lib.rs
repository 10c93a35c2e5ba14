//! One of the three replicas of a Raft group, as a state machine without I/O.
//!
//! # The problem
//!
//! A cell keeps its items on three servers. A write must survive the loss of any one of them, and
//! a read must be answered by *one* server alone, since every further server adds to a query's
//! fan-out. Raft (TiKV's `raft` library, wrapped in `consensus`) elects a leader and replicates a
//! log. It leaves two things open, and this crate is mostly about those:
//!
//! 1. Raft has no safe way for a single replica to answer a read. We have a second one **vouch** for it.
//! 2. Raft assumes that a disk never forgets, but operators restore backups and replace disks. We
//!    add a **rejoin** protocol with fencing tokens, which every start runs.
//!
//! The group has three fixed *seats*, which are Raft's three voters for ever. A new server takes
//! over a seat exactly as a server with an empty disk rejoins, so Raft's configuration never changes.
//! If the change is planned, it fetches nearly everything beforehand, as an [`Understudy`].
//!
//! # Why a read is safe: two servers' word
//!
//! Raft commits an entry once two of three disks have it. The leader then applies it to its *table*, or keeps
//! its readers waiting for it, and only then do the followers apply it. So any two replicas include one that has every acknowledged write. A replica therefore
//! answers only once it knows, from after the read began, where a peer's log ends, and its own is as up to date.
//! It may ask that peer itself, in a *check* (`read_checks`). Or else both give the reader their
//! [word](Replica::word), and the reader compares them. Neither way reads a clock.
//!
//! The replica may not have applied all that it holds. Readers of the keys of such entries wait, or ask the leader
//! (`huddle-cell` does that, since this crate knows no keys).
//!
//! ## An example
//!
//! A leads, B and C follow, `x = 1`, and all logs end with entry 7.
//!
//! 1. The network cuts C off from A.
//! 2. A client writes `x = 2`. It becomes entry 8, which A and B sync. A applies it, and acknowledges the write.
//! 3. C is asked for `x`. B says that its log ends with entry 8, so C's `x = 1` doesn't count.
//! 4. B is asked. C's log ends earlier, so B has all that matters. It answers `x = 2` once it has applied entry 8.
//!
//! # Who is in step: leases
//!
//! Every 100 ms the leader sends a *ping*, or every 200 while nobody uses the group. A follower that answers it promises not to vote for
//! 612 ms from when it *received* the ping. The leader takes a lease of 600 ms from when it *sent*
//! the ping. The 12 ms cover clocks that differ in speed by 2%. So no other leader is elected during that lease,
//! unless a clock stands still.
//!
//! The leader grants a *read lease* to each follower that keeps up, which ends no later than its own. No answer
//! rests on a lease. It says which replicas are ready, and paces floods: a leader stops applying while a follower with a
//! lease lacks a megabyte of its log.
//!
//! # Why an old disk is safe: rejoining
//!
//! A replica can't tell from its own disk whether that disk is old. But every quorum that it was
//! ever part of included one of its two peers. So after *every* start it votes and acknowledges
//! nothing until it has done this (`catch_up::rejoin`):
//!
//! 1. It greets both peers with a new *incarnation* number. Each draws a new *fencing token*, which
//!    messages must carry from then on, so those of its former incarnations no longer count.
//! 2. Each answers with its term and the end of its log, even while it is rejoining itself. The
//!    replica then claims a new *life*, so that no paused process of its seat counts again, and they
//!    answer once more.
//! 3. It fetches entries, or a copy of the table, until its log is as up to date as both answers.
//! 4. It treats the highest term as one that it has voted in, and withholds its vote for one lease,
//!    since it may have promised that and forgotten.
//!
//! If one peer has been dead for some seconds, the other two *exclude* it from their quorums, as
//! Kafka shrinks its in-sync set. While that holds, the answer of a partner that has joined is enough
//! (`exclusion`). If both restart they wait for the third, since two old disks would look the same.
//!
//! # How a group starts: seeds
//!
//! Empty disks, or too few, can't start a group. The caller gives every seat the same seed, which
//! names the seats and the log to go on from ([`Replica::seed`]). They then rejoin as above.
//!
//! # Using it
//!
//! The caller passes in messages and proposals, calls [`Replica::advance`], applies what
//! [`Replica::next_to_apply`] returns, calls `advance` again, and drains [`Replica::poll_event`].
//! These hold while at most one disk at a time is old or empty, and clocks keep their stated rate:
//!
//! - An entry is applied anywhere only once two disks have synced it, and it is never lost.
//! - Whoever has [passed a check](Replica::has_passed) holds every entry that had been applied anywhere before it,
//!   in its table or among its [unapplied](Replica::unapplied) entries.
//!
//! It leaves out the meaning of commands, and peers that lie: their messages can't make a replica
//! panic, but can mislead it.
//!
//! # The modules
//!
//! `replica` connects the parts. Every other module keeps its own state private, and can't see
//! [`Replica`]'s.
//!
//! | module | what it keeps |
//! |---|---|
//! | `consensus` | the Raft library, which no other file uses |
//! | `leases` | a leader's lease and grants; a follower's promise and read lease |
//! | `election_timer`, `resignation` | when to campaign; how far a graceful stop has got |
//! | `read_checks` | reads that rely on no clock, for which a peer vouches |
//! | `stragglers` | how long followers take to sync, and whether one is late |
//! | `parcels` | a long string that is sent ahead of its entry |
//! | `fencing` | incarnations and tokens |
//! | `lineage` | lives and eras, which show a superseded process and a revived old group |
//! | `surveys`, `completeness` | what a recovery learns of disks, and which of them it may rely on |
//! | `wait` | why a replica takes no part, for an operator |
//! | `exclusion` | which seats count toward a quorum |
//! | `catch_up` | rejoining, both ends of a transfer of the table, and the throttle on writes meanwhile |
//! | `log` | the log in memory, its writes to disk, recovery, and checkpoints of the table |
//!
//! The journal has the reasons: `leases.md`, `coming-back.md`, `exclusion.md`, `seats.md`,
//! `former-holders.md`, `rejoining.md` and `transfers.md`.

mod catch_up;
mod completeness;
mod config;
mod consensus;
mod election_timer;
mod exclusion;
mod fencing;
mod leases;
mod lineage;
mod log;
mod parcels;
mod read_checks;
mod replica;
mod resignation;
mod stragglers;
mod surveys;
mod wait;

use huddle_wire::ServerId;
use huddle_wire::replica::ReplicaMessage;

pub use config::{CHORE_GRACE, Config, Timing};
pub use huddle_wire::replica::Position;
pub use log::recovery::last_applied;
pub use read_checks::{READ_CHECK_TIMEOUT, ReadCheck};
pub use replica::{Replica, Understudy};
pub use surveys::{Judgement, follows, judge, survey, unapplied};
pub use wait::Wait;

/// An index into [`huddle_wire::Seats::servers`].
type Seat = usize;

/// The two seats other than this one.
fn peers_of(seat: Seat) -> [Seat; 2] {
    [(seat + 1) % 3, (seat + 2) % 3]
}

/// The seat that is neither of these two.
fn third_seat(one: Seat, other: Seat) -> Seat {
    3 - one - other
}

/// Why a command wasn't added to the log. It will certainly never be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This replica doesn't lead, or is about to hand over.
    #[error("this replica doesn't lead")]
    NotLeader,
    /// Too much is waiting to be applied, or synced, or sent to a peer that is being rebuilt.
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
    /// The table is now a copy of a peer's: forget all that was derived from it or from the log.
    TableReplaced,
}
