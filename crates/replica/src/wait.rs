//! Why a replica takes no part in its group, in words for an operator.

use std::fmt;

use huddle_wire::ServerId;

/// What a replica is waiting for. Going on without it could lose saved writes. A recovery ends each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// This peer, or former holder of a seat, hasn't answered.
    Answer(ServerId),
    /// Its disk is empty, and nobody has confirmed that it still has its seat.
    Confirmation,
    /// Its peers have answered, and between them lack a disk that can be relied on.
    SoundDisk,
    /// It went on in a group of old disks, and has met the proof. It never joins again.
    Forked,
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Answer(server) => write!(
                formatter,
                "it can't tell that no write is missing until server {server} answers: start that \
                 server, or run `huddle recover` if it is lost"
            ),
            Self::Confirmation => formatter.write_str(
                "its disk is empty, and no leader or other server has confirmed that it still has \
                 its seat: start the other servers, or run `huddle recover` if they are lost",
            ),
            Self::SoundDisk => formatter.write_str(
                "two of the group's three disks are empty or old: run `huddle recover`",
            ),
            Self::Forked => formatter.write_str(
                "its disk went on from an old state, and another server has saved writes that it \
                 lacks: move its folder aside and start it on an empty one, or run `huddle recover`",
            ),
        }
    }
}
