//! What lets a server's peers speak for its copies. `huddle-copies` has the protocol.

use serde::{Deserialize, Serialize};

use crate::{CellId, RouterId, ServerId};

/// One run of a server in one seat. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// The server.
    pub server: ServerId,
    /// Stands for its data folder and its address. Two processes with the same never run at once.
    pub folder: u64,
    /// Random. It is also the holder of its sessions.
    pub id: RouterId,
}

/// The peers whose word a server takes for its copies. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// It rises with each change, throughout the holder's process.
    pub revision: u32,
    /// The holder.
    pub holder: Process,
    /// Those that it hears.
    pub peers: [Option<Process>; 2],
}

/// Between a holder, its peers and the owners of its copies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FenceMessage {
    /// To a peer, now and then. The sender may have copies if it `holds`, and has `fenced` the receiver's sessions up
    /// to that number.
    Present { process: Process, holds: bool, fenced: u32, wants_answer: bool },
    /// From the leader of `owner`: `process` is to fence the sessions of `holder`, up to the number `through`. Unless
    /// the owner `is_sure`, it does so only if it can't hear the holder either.
    Ask { owner: CellId, process: Process, holder: ServerId, through: u32, is_sure: bool },
    /// To the leader of `owner`. A follower passes it on.
    Report { owner: CellId, holder: ServerId, finding: Finding },
}

/// What a server has to say of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Finding {
    /// The process `by` will never again speak for its sessions up to the number `through`, nor lend in them.
    Fenced { by: RouterId, through: u32 },
    /// A peer has stopped hearing it. That proves nothing.
    Missing,
    /// The sender has heard the owner's doubt. So somebody in the holder's cell is alive, and will judge.
    Watched,
}
