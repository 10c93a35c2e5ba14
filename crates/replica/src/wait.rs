//! Why a replica takes no part in its group, in words for an operator.

use std::fmt;

use huddle_wire::ServerId;

/// What a replica is waiting for. Going on without it could lose saved writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It has restarted, and this peer hasn't answered.
    Answer(ServerId),
    /// Its peers have answered, and between them lack a disk that can be relied on.
    SoundDisk,
    /// A witness has shown that its disk and its partner's are old. This is the third server.
    LastSoundDisk(ServerId),
    /// This peer's disk is from before the replica's readmission, and may have gone on under an old program.
    OldDisk(ServerId),
    /// This peer runs an old program, and doesn't know that a stand-in has had its seat.
    Superseded(ServerId),
    /// It has a seat again, and lost its last during an upgrade, perhaps to two old disks.
    KeptDisk,
    /// This excluded peer takes the other two disks for old ones.
    HeldBack(ServerId),
    /// It is a seat's new holder, and can't tell what this former holder had saved.
    FormerDisk(ServerId),
    /// A peer's seat has changed hands, and this former holder may not know.
    FormerHolder(ServerId),
    /// Its disk is empty, and nobody has confirmed that it still has its seat.
    Confirmation,
    /// It went on in a group of old disks, and has met the proof, or can't show otherwise. It never joins again.
    Forked,
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Answer(server) => write!(
                formatter,
                "it can't tell whether its disk is old until server {server} answers"
            ),
            Self::SoundDisk => formatter.write_str(
                "two of the group's disks are empty or old, or lack what a missing server had saved",
            ),
            Self::LastSoundDisk(server) => write!(
                formatter,
                "another server knows that the group got further than this disk and its partner's, \
                 and server {server} doesn't answer"
            ),
            Self::OldDisk(server) => write!(
                formatter,
                "server {server} has an old disk, which may have served under an earlier release, \
                 and may lack writes that only this one has"
            ),
            Self::Superseded(server) => write!(
                formatter,
                "server {server} runs an earlier release, and another machine has had its id since \
                 it started: it doesn't count until it is restarted"
            ),
            Self::KeptDisk => formatter.write_str(
                "it keeps its disk from an earlier seat, since no servers have shown that they have \
                 all its writes: see \"A disk that is kept\" in operating.md",
            ),
            Self::HeldBack(server) => write!(
                formatter,
                "server {server} may have writes that this disk and its partner's lack: see that \
                 server's status"
            ),
            Self::FormerDisk(server) => write!(
                formatter,
                "server {server} had this seat, may have the only copy of a write, and doesn't answer"
            ),
            Self::FormerHolder(server) => write!(
                formatter,
                "server {server} may not know that it has lost its seat, and doesn't answer"
            ),
            Self::Confirmation => formatter.write_str(
                "its disk is empty, its group has no leader, and no server outside the group has \
                 confirmed that it wasn't replaced: start the coordinator, or if that is the group, \
                 any other server of the map, even a retired one; if none can start, restart one \
                 of the group that has its disk with --trust-own-disk",
            ),
            Self::Forked => formatter.write_str(
                "its disk went on from an old state, or was in an upgrade and can't show that it \
                 didn't, and another server has saved writes that it lacks: move this server's \
                 folder aside, and start it on an empty one",
            ),
        }
    }
}
