//! What servers say to each other, and what a server's logic asks its shell to send.
//!
//! Any of these messages may be lost, repeated or reordered.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use serde::{Deserialize, Serialize};

use crate::control::Notice;
use crate::control::survey::Charter;
use crate::coordination::{Directive, Heartbeat, HeartbeatReply, Question, Report};
use crate::copies::{ToGrantor, ToHolder};
use crate::data::Reply;
use crate::feed::FeedMessage;
use crate::founding::Sender;
use crate::looks::LookMessage;
use crate::moves::MoveMessage;
use crate::replica::{Body, Position, RaftMessage, ReplicaMessage};
use crate::signs::SignMessage;
use crate::stamps::{AskStamps, Issued};
use crate::vouching::FenceMessage;
use crate::{CellId, ConnectionId, Map, RequestId, ServerEntry, ServerId};

/// From one server to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum PeerMessage {
    /// For the receiver's replica of `cell`.
    Cell { cell: CellId, message: CellMessage },
    /// Between the coordinator's replicas.
    CoordinatorReplica(ReplicaMessage),
    /// To the coordinator.
    Heartbeat(Heartbeat),
    /// From the coordinator.
    HeartbeatReply(HeartbeatReply),
    /// To the coordinator.
    Report(Report),
    /// The sender has just become the coordinator's leader.
    CoordinatorLeads,
    /// Says where the sender is and which map it has, so that whoever is behind can catch up.
    Greeting { server: ServerEntry, map_version: u64 },
    /// To a server with an empty folder: the sender's cluster is founded, and it may join.
    Invitation { server: ServerEntry },
    /// To the other servers of a cell: what is the time of day?
    AskTimeOfDay { asked_at: Time },
    /// The answer.
    TimeOfDay(TimeOfDay),
    /// To a server of another generation: a map of the sender's, and its charter if it has that.
    Generation { map: Arc<Map>, charter: Option<Arc<Charter>> },
    /// A newer map than the receiver had.
    Map(Arc<Map>),
    /// From a server that holds copies.
    ToGrantor(ToGrantor),
    /// To one.
    ToHolder(ToHolder),
    /// About the end of its session.
    Fence(FenceMessage),
    /// Between a relay and a cell.
    Feed(FeedMessage),
    /// A greeting that asks which map the receiver has.
    AskMapVersion { server: ServerEntry, map_version: u64, nonce: u64 },
    /// The answer to that `nonce`. For the time of `pass`, the sender may serve without a roll call. It knows
    /// that the asker's cell has `reached` this entry, and `has_disk` if its own cell's log isn't empty.
    MapVersion {
        map_version: u64,
        nonce: u64,
        pass: std::time::Duration,
        has_disk: bool,
        /// Whether it has been neither off nor paused since it had a pass.
        has_run_on: bool,
        reached: Option<(CellId, Position)>,
    },
    /// From a cell's leader: it has applied this entry, which is of this term or an earlier one.
    Reached(CellId, Position),
    /// To a server of the cell, which may have forgotten that: it had reached this entry.
    Recalled(CellId, Position),
    /// To a server that has moved: the new peer addresses of the coordinator's hosts, as far as the sender has
    /// heard them.
    HostAddresses(Vec<(ServerId, String)>),
    /// To or from the coordinator's leader, by way of another host.
    Forwarded(Box<Forwarded>),
    /// From a cell's leader to the coordinator's, which publishes them.
    Events(crate::channels::Announcement),
    /// The answer to a [`Tally`].
    ClockVote(TimeOfDay),
    /// The sender's [`TimeOfDay::foremost_micros`] has leapt ahead to this.
    Foremost(i64),
    /// From a cell's leader to a counter.
    AskStamps(AskStamps),
    /// The answer.
    Issued(Issued),
    /// About hot items.
    Look(LookMessage),
    /// From a cell's leader to a collector, which merges it with others for this counter.
    CollectStamps(ServerId, AskStamps),
    /// Its part of that counter's answer.
    Collected(ServerId, Issued),
    /// From the made-up next release.
    MadeUp(crate::version::made_up::MadeUp<Heartbeat>),
}

/// What a host of the coordinator passes on for those who have no link to its leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Forwarded {
    /// To the leader.
    Heartbeat(Sender, Heartbeat),
    /// To the leader.
    Report(Sender, Report),
    /// From the leader, for the server `to`.
    HeartbeatReply { to: ServerId, reply: HeartbeatReply },
    /// From the leader, for the replica of `cell` on the server `to`.
    Directive { to: ServerId, cell: CellId, message: CellMessage },
    /// To the leader: what an operator asks.
    Question { nonce: u64, id: RequestId, question: Question },
    /// From the leader: the answer to the question with that `nonce`.
    Answer { nonce: u64, notice: Notice },
}

/// A server's time of day, in microseconds since 1970 began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeOfDay {
    /// From the question.
    pub asked_at: Time,
    /// By its own clock.
    pub own_micros: i64,
    /// The time that it last believed, carried forward by its monotonic clock: the least and the most.
    pub remembered_micros: Option<(i64, i64)>,
    /// The time by which it takes keys for expired. With a tally, it is the latest of any server's.
    pub foremost_micros: Option<i64>,
    /// Only the coordinator's servers add this, and only in a large cluster. A vote hands it back, with the last
    /// majority that its sender was told.
    pub tally: Option<Tally>,
}

/// What a server has heard of all the cluster's clocks. It also asks for the receiver's [`PeerMessage::ClockVote`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// By the sender's monotonic clock.
    pub asked_at: Time,
    /// The least and the most of the time on which over half of the seated servers' clocks agree.
    pub majority_micros: Option<(i64, i64)>,
    /// Whether every running server has had time to vote, and half of all seats have. Until then, the lack of a
    /// majority says nothing.
    pub is_complete: bool,
}

/// Where a message goes in a link's queue. That bears only on speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// It is short, and its delay would pass for a fault. It overtakes all bulk.
    Urgent,
    /// It overtakes only what is [unordered](Self::Unordered).
    InOrder,
    /// If it is long, later messages may overtake it.
    Unordered,
    /// It overtakes nothing.
    Last,
}

impl PeerMessage {
    /// Where it goes in a link's queue.
    pub fn precedence(&self) -> Precedence {
        match self {
            Self::Cell {
                message: CellMessage::Replica(ReplicaMessage::Linked { body, .. }),
                ..
            }
            | Self::CoordinatorReplica(ReplicaMessage::Linked { body, .. }) => match body {
                Body::Raft(RaftMessage::Append { .. }) | Body::Applied(..) | Body::Pulled(_) => {
                    Precedence::InOrder
                }
                Body::Parcel { .. } => Precedence::Unordered,
                Body::AppendParcel(_) => Precedence::Last,
                _ => Precedence::Urgent,
            },
            Self::Cell { message: CellMessage::Replica(_), .. }
            | Self::CoordinatorReplica(_)
            | Self::Heartbeat(_)
            | Self::MadeUp(_)
            | Self::Fence(_)
            | Self::AskTimeOfDay { .. }
            | Self::TimeOfDay(_)
            | Self::ClockVote(_)
            | Self::AskStamps(_)
            // The answer to the request that it leaves with counts as its receipt.
            | Self::Reached(..)
            | Self::Issued(_)
            | Self::CollectStamps(..)
            | Self::Collected(..)
            | Self::Foremost(_) => Precedence::Urgent,
            _ => Precedence::InOrder,
        }
    }

    /// The sender's description of itself, if this kind of message has one.
    pub fn introduction(&self) -> Option<&ServerEntry> {
        match self {
            Self::Heartbeat(Heartbeat { server, .. })
            | Self::Greeting { server, .. }
            | Self::AskMapVersion { server, .. }
            | Self::Invitation { server } => Some(server),
            Self::MadeUp(heartbeat) => Some(&heartbeat.0.server),
            _ => None,
        }
    }
}

/// For one replica of a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum CellMessage {
    /// From another replica of the same cell.
    Replica(ReplicaMessage),
    /// From `sender`, which leads the cell `from` in `term`. A follower passes it to its leader, once.
    Move { from: CellId, term: u64, sender: ServerId, messages: Vec<MoveMessage> },
    /// From a follower to its leader: queries that the follower served, as the cell encodes them, and
    /// how many items it has served in all since the last such message.
    Evidence { queries: Bytes, items_served: u64 },
    /// From a follower: keys that keep being read, though they don't exist.
    Missed(Vec<Bytes>),
    /// From a follower to its leader: a router has had no answer from the leader for so long.
    LeaderUnreachable { silent_for: Duration },
    /// From the coordinator.
    Directive(Directive),
    /// From the coordinator: also how many items the cell would own with hashing.
    DirectiveWithShare { directive: Directive, share_items: u64 },
    /// From a follower to its leader, for as long as its disk has no room for growth.
    ShortOfSpace,
    /// From a follower to its leader, which evicts other items first: it has served these.
    Reads(Vec<crate::KeyHash>),
    /// A follower passes on that a router's packets to the leader are lost.
    LeaderLosesPackets,
    /// From another replica, whose table has these pairs together, and may need its disk for reads.
    Packed { names: crate::keys::Keys, is_cold: bool },
    /// From a leader to its followers: it gets only this share of a core.
    Starved { share_per_mille: u16 },
    /// The answer of a follower that gets far more.
    OffersToLead,
    /// From another replica of the same cell.
    Signs(SignMessage),
    /// From a leader to a follower, which sends `messages` to the server `to` of `cell` as its own.
    Detour { cell: CellId, to: ServerId, messages: Vec<MoveMessage> },
    /// From the holder of the first seat to the leader: it is fit to lead.
    ClaimsLead,
    /// From a leader to its followers: it gives up the lead of `term` only because it stops.
    Stops { term: u64 },
    /// From a former leader to its successor: a page of its ledger, as the cell encodes that.
    Ledger(Bytes),
    /// From another replica of the same cell.
    Gift(crate::bundles::GiftMessage),
}

impl CellMessage {
    /// Whether it is the question of a peer's check.
    pub fn is_check(&self) -> bool {
        matches!(self, Self::Replica(ReplicaMessage::Linked { body: Body::AskLogEnd { .. }, .. }))
    }
}

/// Something for the shell to send.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// To a server's peer port.
    Peer(ServerId, PeerMessage),
    /// Down a connection to this server's data port.
    Reply(ConnectionId, Reply),
    /// Down a connection that a router or an operator opened to this server's peer port.
    Notice(ConnectionId, Notice),
}
