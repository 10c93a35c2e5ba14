//! Why a run makes no plan, or doesn't carry one out. Each says what the operator can do.

use std::fmt;

use huddle_wire::{CellId, ServerId};

/// Why a run has stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Obstacle {
    /// No seed answers.
    NoAnswer,
    /// No server that answers has a map.
    NoMap,
    /// These two seeds belong to different clusters.
    TwoClusters(ServerId, ServerId),
    /// The seeds belong to clusters with these names.
    TwoNames([String; 2]),
    /// Two processes have this id, at these addresses.
    TwoMachines(ServerId, [String; 2]),
    /// These two servers have histories that can't be joined: of `cell`, or else of the cluster.
    TwoHistories { cell: Option<CellId>, servers: [ServerId; 2] },
    /// The operator wants to keep the history of this server, which has shown none.
    NothingToKeep(ServerId),
    /// No cell that could take the keys has a disk.
    NothingLeft,
    /// Only one server is left for this cell, or for the coordinator.
    TooFewServers(Option<CellId>),
    /// This server would refuse to join the running cluster, for this reason.
    OwnLimit(ServerId, String),
    /// These servers, at these addresses, are still checking disks that the plan would go on from.
    Checking(Vec<(ServerId, String)>),
    /// The tool can't reach `server`, though `by` hears it.
    StillRunning { server: ServerId, by: ServerId },
    /// The server at this address answers as one of an earlier release.
    EarlierRelease(String),
    /// Something runs at this address, but doesn't take the call that other servers take.
    Refuses(String),
    /// The plan is safe only if the silent servers are off, and the operator hasn't said so.
    OthersMayRun,
    /// It is safe only if their folders are gone, and the operator hasn't said so.
    OthersMayBoot,
    /// This server didn't take the lock. Others have.
    NotLocked(ServerId),
    /// No server has shown that it has entered the new generation.
    NotCommitted,
}

const IF_A_STRANGER: &str = "Only if it belongs to another cluster, add its address to --strangers";

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoAnswer => write!(
                formatter,
                "no seed answers. Start the servers that are left, and name their peer ports in --seeds"
            ),
            Self::NoMap => write!(
                formatter,
                "no server that answers has a map of the cluster. Start one whose folder is whole, \
                 and name it in --seeds. If there is none, found a new cluster and restore a backup"
            ),
            Self::TwoClusters(one, other) => write!(
                formatter,
                "servers {one} and {other} belong to different clusters. Name only one in --seeds"
            ),
            Self::TwoNames([one, other]) => write!(
                formatter,
                "the seeds belong to different clusters, {one:?} and {other:?}. Name yours in --cluster"
            ),
            Self::TwoMachines(server, [one, other]) => write!(
                formatter,
                "two machines answer as server {server}, at {one} and {other}. Stop one of them"
            ),
            Self::TwoHistories { cell, servers: [one, other] } => {
                let what = cell.map_or("the cluster".into(), |cell| format!("cell {cell}"));
                write!(
                    formatter,
                    "servers {one} and {other} have two histories of {what}, which can't be joined. \
                     Each may have writes that the other lacks. Run it with --keep {one}, and with \
                     --keep {other}, and apply the plan that you prefer"
                )
            }
            Self::NothingToKeep(server) => write!(
                formatter,
                "--keep names server {server}, which doesn't answer or has no map"
            ),
            Self::NothingLeft => write!(
                formatter,
                "no server that answers has a disk with data. Start more servers on their own \
                 folders. If all disks are lost, found a new cluster and restore a backup"
            ),
            Self::TooFewServers(cell) => {
                let what = cell.map_or("the coordinator".into(), |cell| format!("cell {cell}"));
                write!(
                    formatter,
                    "{what} needs two servers that run, and no spare is left. Start another server \
                     on an empty folder, with a new id or a lost one's, and name it in --seeds too"
                )
            }
            Self::OwnLimit(server, reason) => {
                write!(formatter, "server {server} can't take part: {reason}")
            }
            Self::Checking(servers) => write!(
                formatter,
                "server {} is still checking the values on its disk, which the plan would rely on. \
                 Run this again",
                servers[0].0
            ),
            Self::StillRunning { server, by } => write!(
                formatter,
                "server {server} doesn't answer here, but server {by} still hears it. Stop it, or \
                 run this command on a machine that reaches it"
            ),
            Self::EarlierRelease(address) => write!(
                formatter,
                "the server at {address} still runs an earlier release, and its disk may be sound. \
                 Start it on this release, or stop it. {IF_A_STRANGER}"
            ),
            Self::Refuses(address) => write!(
                formatter,
                "the server at {address} runs, and its disk may be sound, but it refuses the call. \
                 Mend that, as by giving it and this command the same certificates, or stop it. \
                 {IF_A_STRANGER}"
            ),
            Self::OthersMayRun => write!(
                formatter,
                "the old machines of the silent or empty servers could serve by themselves, since \
                 they are many or a gateway is silent too. Make sure that none of those runs out of reach, and then add --others-are-off"
            ),
            Self::OthersMayBoot => write!(
                formatter,
                "so few cells have two servers left that the silent servers would serve again if \
                 they booted. Start more of them. Or make sure that their folders are emptied or \
                 destroyed, and then add --others-are-gone"
            ),
            Self::NotLocked(server) => write!(
                formatter,
                "server {server} has restarted, fallen silent or been locked by another run. The \
                 other servers are paused: run huddle recover again"
            ),
            Self::NotCommitted => write!(
                formatter,
                "no server has confirmed the new generation, and they may be paused: run huddle \
                 recover again"
            ),
        }
    }
}

impl std::error::Error for Obstacle {}
