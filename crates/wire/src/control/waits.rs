//! What a server waits for. There are five kinds, each with one thing for an operator to do, and
//! `docs/recovery.md` explains each.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One thing that holds a server up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// What ends it.
    pub need: Need,
    /// Why, as a clause about the server.
    pub cause: String,
}

/// What ends a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Nothing but time.
    Time,
    /// Another server must run.
    Server,
    /// This server's disk must have more room.
    Space,
    /// This server must start again on an empty folder.
    EmptyFolder,
    /// `huddle recover`.
    Recovery,
}

impl Need {
    /// A wait of this kind.
    pub fn because(self, cause: impl Into<String>) -> Wait {
        Wait { need: self, cause: cause.into() }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (word, remedy) = match self.need {
            Need::Time => ("TIME", "It ends by itself"),
            Need::Server => {
                ("SERVER", "Start what is down. If it is lost for good, run huddle recover")
            }
            Need::Space => ("SPACE", "Enlarge the disk, delete keys, or add a cell"),
            Need::EmptyFolder => (
                "EMPTY-FOLDER",
                "Stop it, move its folder aside, and start it again. To go back to its data instead, \
                 run huddle recover with --keep",
            ),
            Need::Recovery => ("RECOVERY", "Run huddle recover"),
        };
        write!(formatter, "NEEDS-{word}: {}. {remedy}", self.cause)
    }
}
