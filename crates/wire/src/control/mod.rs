//! What routers and operators say to a server on its peer port, and what it tells them.
//!
//! Nothing here is sent on behalf of one query, so nothing here counts toward fan-out.

pub mod channels;
pub mod coordination;
pub mod enrolment;
pub mod founding;
pub mod rolling;
pub mod seeding;
pub mod survey;
pub mod waits;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::survey::{RecoverRequest, Survey};
use crate::backup::{BackupId, BackupReply, BackupRequest};
use crate::bundles::BundleCounts;
use crate::channels::{FromHub, ToHub};
use crate::coordination::{Effect, Order, OrderTicket, Overview, Question};
use crate::enrolment::{FromRouter, Named, ToRouter};
use crate::feed::News;
use crate::flush::{FlushId, FlushReply, FlushRequest};
use crate::founding::{ClusterId, FoundingStatus};
use crate::keyspace::{DATABASES, KeyCount};
use crate::policy::ClusterPrices;
use crate::signs::{SignNews, SignRequest};
use crate::waits::Wait;
use crate::{CellId, KeyHash, Map, RequestId, RouterId, ServerId};

/// From a router or an operator to a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Control {
    /// Asks any server for a [`Notice::Map`], if it has a version above `known_version`.
    GetMap { known_version: u64 },
    /// Asks any server for its [`Notice::FoundingStatus`].
    GetFoundingStatus,
    /// Tells a host of the coordinator to found a cluster, unless it has restarted since it gave
    /// this `incarnation`. The answer is its [`Notice::FoundingStatus`].
    Found { incarnation: u64, cluster_id: ClusterId },
    /// Asks a cell's leader for its [`Notice::ClusterPrices`].
    GetClusterPrices,
    /// Asks a replica for its cell's move feed, for as long as the connection lasts. It resumes
    /// after the log index `after`, or starts now. A new subscription replaces the last.
    Subscribe { after: Option<u64> },
    /// Asks for a page of the list of displaced items that this cell owns, from the hash `from`
    /// upward.
    GetHints { from: KeyHash },
    /// Asks any replica of that server's cell for some of its [`Notice::Signs`].
    GetSigns(SignRequest),
    /// Tells any replica that the router has had no answer from `leader` for so long, although it
    /// needs one. The leader may then hand over. There is no reply.
    LeaderUnreachable { leader: ServerId, silent_for: Duration },
    /// Asks a leader to move those of `keys` that it owns to `target`.
    Move { id: RequestId, target: CellId, keys: Vec<Bytes> },
    /// Asks it to send copies of them to the server `holder`.
    Copy { id: RequestId, holder: ServerId, keys: Vec<Bytes> },
    /// Asks a leader what its ledger holds for `key`.
    Explain { id: RequestId, key: Bytes },
    /// Asks a leader how many keys its cell owns.
    CountKeys { id: RequestId },
    /// Asks any server about itself.
    GetStatus { id: RequestId },
    /// Asks the coordinator's leader what it knows of the cluster.
    GetOverview { id: RequestId },
    /// Asks the coordinator's leader to change the cluster. If the ticket is no longer good, nothing is done,
    /// and the answer is a new [`Notice::Ticket`].
    Order { id: RequestId, ticket: OrderTicket, order: Order },
    /// Asks a host of the coordinator to pass a question on to its leader.
    Forward { id: RequestId, question: Question },
    /// Asks any server for a [`Notice::Survey`], and may first lock it or make it enter a generation.
    Recover(RecoverRequest),
    /// Asks a leader for the [`Notice::CopyHolders`] of an item.
    GetCopyHolders { id: RequestId, item: KeyHash },
    /// Asks a leader for the number of its [`Notice::Subscribers`].
    CountSubscribers,
    /// Asks any server for [`Notice::Relayed`], for as long as the connection lasts.
    SubscribeToRelay,
    /// Stops a replica's feed until the next `Subscribe`, since a relay brings the same.
    UsesRelay,
    /// Has a feed or a relay leave out the items that arrive, until the next subscription. Signs still come.
    SkipArrivals,
    /// As [`Self::LeaderUnreachable`], when TCP shows that the router's packets are lost.
    LeaderLosesPackets { leader: ServerId },
    /// Tells any server of a gateway in cluster mode, and asks for its [`Notice::Gateways`].
    AnnounceGateway { address: String, has_tls: bool },
    /// Asks a leader for a step of a backup.
    Backup { id: RequestId, backup: BackupId, request: BackupRequest },
    /// From a gateway to the coordinator's leader.
    Channels(ToHub),
    /// A step of a flush, for a cell's leader.
    Flush { id: RequestId, flush: FlushId, request: FlushRequest },
    /// A client on `machine` has just reached this gateway. Any server names the first that it reached.
    ClaimClient { machine: std::net::IpAddr, address: String, has_tls: bool },
    /// Asks the coordinator's leader for a [`Notice::Ticket`].
    GetTicket { id: RequestId },
    /// A router calls, enrols or withdraws.
    Enrolment(FromRouter),
    /// Tells a leader that these are off, and asks for its [`Notice::OverdueRouters`].
    ForgetRouters { id: RequestId, routers: Vec<RouterId> },
}

impl Control {
    /// The question as it is put to the coordinator's leader itself.
    pub fn asking(id: RequestId, question: Question) -> Self {
        match question {
            Question::Overview => Self::GetOverview { id },
            Question::Ticket => Self::GetTicket { id },
            Question::Order(ticket, order) => Self::Order { id, ticket, order },
        }
    }
}

/// From a server to a router or an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Notice {
    /// The server's map.
    Map(Arc<Map>),
    /// What `init` needs to know of the server.
    FoundingStatus(Box<FoundingStatus>),
    /// What the coordinator last told this cell about prices and loads.
    ClusterPrices(Arc<ClusterPrices>),
    /// Items that `cell` adopted in the log entries `after + 1 ..= through`. If `after` is beyond
    /// what the router has seen, the rest is lost. A subscription is confirmed by one of these at
    /// once, and an idle feed repeats one every few seconds. The first says how far each server's `signs` have got.
    Feed {
        cell: CellId,
        map_version: u64,
        after: u64,
        through: u64,
        arrived: Vec<KeyHash>,
        signs: Vec<SignNews>,
    },
    /// A page of the list of displaced items that `cell` owns, and where the next page starts.
    Hints { cell: CellId, owned: Vec<KeyHash>, next: Option<KeyHash> },
    /// The answer to [`Control::GetSigns`].
    Signs(SignNews),
    /// How many items a [`Control::Move`] moved or a [`Control::Copy`] paid for, and which keys this cell didn't own.
    Moved { id: RequestId, count: u32, not_owned: Vec<Bytes> },
    /// In visits: the rent that an item has paid toward other cells, what moving it is expected to
    /// save, what that must be for it to move, and the cluster's price of a move.
    Explained {
        id: RequestId,
        rents: Vec<(CellId, f32)>,
        expected_gain: f32,
        price: f32,
        move_price: f32,
    },
    /// How many keys of each database the cell owns.
    KeyCounts {
        id: RequestId,
        counts: Box<[KeyCount; DATABASES]>,
        calm: Option<crate::keyspace::Calm>,
    },
    /// The server's own state, and what holds it up.
    Status { id: RequestId, status: ServerStatus, waits: Vec<Wait> },
    /// What `huddle recover` needs to know of the server.
    Survey(Box<Survey>),
    /// The coordinator's view.
    Overview { id: RequestId, overview: Overview },
    /// An order was committed, or refused for the reason given.
    Ordered { id: RequestId, result: Result<Effect, String> },
    /// This server doesn't lead the group that was asked. `id` is the request's, if it had one.
    NotLeader { id: Option<RequestId>, leader: Option<ServerId> },
    /// Who holds copies of an item.
    CopyHolders { id: RequestId, holders: Vec<ServerId> },
    /// How many routers subscribe to this replica's feed, or have left it for a relay.
    Subscribers(u32),
    /// The latest parts of any cells' feeds, though some may have been lost. Without news, an empty
    /// one comes every second.
    Relayed(Arc<[News]>),
    /// The addresses of a few other gateways of that kind, which have lately announced themselves.
    Gateways(Vec<String>),
    /// The answer to a step of a backup.
    Backup { id: RequestId, reply: BackupReply },
    /// To a gateway that publishes or subscribes.
    Channels(FromHub),
    /// The answer to a step of a flush.
    Flush { id: RequestId, reply: FlushReply },
    /// What one order must be sent with.
    Ticket { id: RequestId, ticket: OrderTicket },
    /// To a router that has called or enrolled.
    Enrolment(ToRouter),
    /// Those for which a ban has long been waiting.
    OverdueRouters { id: RequestId, routers: Named },
}

/// What a server says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Its id.
    pub id: ServerId,
    /// The version of its map.
    pub map_version: u64,
    /// Its replica of a cell; none for a spare.
    pub cell: Option<CellStatus>,
}

/// One replica's view of its cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellStatus {
    /// The cell.
    pub id: CellId,
    /// Whether this replica has caught up and takes part in a cell that can serve.
    pub ready: bool,
    /// Whether it leads.
    pub leads: bool,
    /// Its Raft term.
    pub term: u64,
    /// The last log index that it has applied.
    pub applied: u64,
    /// Bytes that count toward capacity, staged ones included.
    pub bytes: u64,
    /// The staged part of those.
    pub staged_bytes: u64,
    /// The capacity at this place in the log.
    pub capacity_bytes: u64,
    /// The map's `capacity_serial` that goes with it.
    pub capacity_serial: u64,
    /// Items that the cell owns, and that exist.
    pub items: u64,
    /// Items that have left the cell, ever.
    pub moved: u64,
    /// This server's copies of other cells' items.
    pub bundles: BundleCounts,
    /// The cell's keys that this process has seen removed.
    pub removed: crate::coordination::Removed,
    /// Moves that have begun here and not ended.
    pub open_moves: u32,
    /// Items that this process has served.
    pub items_served: u64,
    /// Routers' questions without keys that it has answered.
    pub pings: u64,
    /// Other servers' [looks](crate::looks) at its hot items that it has answered.
    pub looks: u64,
    /// The questions and answers of checks that it has sent.
    pub check_messages: u64,
    /// How far this server's time of day is ahead of the one on which its cell agrees.
    pub clock_skew_millis: i64,
    /// How long it will take that to pass the times from before clocks were set back.
    pub set_back_millis: u64,
}
