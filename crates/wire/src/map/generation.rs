//! Generations: each recovery begins one, and two of them never exchange data.
//!
//! A generation *descends* from all that its recovery met, or whose locks it met. Servers and routers follow a descendant
//! of their own, and never go back. Two of which neither descends from the other are two clusters.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CellId, ServerId};

/// One generation of a cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation {
    /// Above that of every generation that its recovery met. One of which it met only the locks has the same,
    /// and maps of lower versions.
    pub count: u32,
    /// Drawn at random, since two recoveries that know nothing of each other get one count.
    pub id: u64,
}

impl Generation {
    /// The one that `huddle init` begins.
    pub const FIRST: Self = Self { count: 0, id: 0 };
}

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::FIRST => formatter.write_str("0"),
            Self { count, id } => write!(formatter, "{count}-{id:016x}"),
        }
    }
}

/// A map's generation, and what the recoveries before it decided. It is the same in all its maps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The generation.
    pub generation: Generation,
    /// Those that it descends from.
    pub ancestors: BTreeSet<Generation>,
    /// The servers whose folders may hold the only copy of a write, each with the count of the
    /// generation that gave it up.
    pub given_up: BTreeMap<ServerId, u32>,
    /// Each cell that was ever salvaged, with the [serial](crate::recovery::Losses::serial) of the
    /// mend that it must finish before it serves.
    pub salvaged: BTreeMap<CellId, u32>,
}

impl Ancestry {
    /// Whether this generation took the place of `other`, at once or through others.
    pub fn descends_from(&self, other: Generation) -> bool {
        self.ancestors.contains(&other)
    }

    /// Whether a folder that `server` has of the ancestor `generation` was given up.
    pub fn has_given_up(&self, server: ServerId, generation: Generation) -> bool {
        let was_interrupted = generation.count == self.generation.count;
        self.given_up.get(&server).is_some_and(|&count| generation.count < count || was_interrupted)
    }
}
