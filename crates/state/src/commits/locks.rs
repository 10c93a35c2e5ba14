//! The keys of prepared shares. Nobody else reads, writes, expires, copies or moves them.
//!
//! Shares that only overwrite their keys, and that one cell decides, may hold a key together. They
//! depend on nothing that it holds, and that cell's log puts them in order. So pipelines that load
//! the same keys don't wait for each other.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::CellId;
use serde::{Deserialize, Serialize};

/// Whom a share lets hold its keys too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sharing {
    Nobody,
    /// The next, as format 8 logged it. Such a share has no claims, but reserves all its values whole.
    /// It outdoes earlier ones even on keys that it leaves alone.
    OldOverwriters(CellId),
    /// Shares that only overwrite, as this one does, and that this cell decides.
    Overwriters(CellId),
    /// Nobody, and it reserves no room of its own.
    Pool,
    /// As `Overwriters`, but in a pool. It gets no credit for what its keys hold, since others may change that.
    PooledOverwriters(CellId),
}

impl Sharing {
    pub fn is_pooled(self) -> bool {
        self != self.of_keys()
    }

    /// The same, apart from its room.
    pub fn of_keys(self) -> Self {
        match self {
            Self::Pool => Self::Nobody,
            Self::PooledOverwriters(decider) => Self::Overwriters(decider),
            _ => self,
        }
    }
}

/// How many shares hold each key, and on what terms.
#[derive(Clone, Debug, Default)]
pub struct Locks(SeededMap<Bytes, (u32, Sharing)>);

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn has(&self, key: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains_key(key)
    }

    /// Whether somebody who would hold `key` on these terms must wait.
    pub fn excludes(&self, key: &[u8], sharing: Sharing) -> bool {
        let sharing = sharing.of_keys();
        !self.0.is_empty()
            && self.0.get(key).is_some_and(|it| sharing == Sharing::Nobody || it.1 != sharing)
    }

    pub fn add(&mut self, key: &Bytes, sharing: Sharing) {
        match self.0.get_mut(key) {
            Some((holders, _)) => *holders += 1,
            None => _ = self.0.insert(key.clone(), (1, sharing.of_keys())),
        }
    }

    /// Says whether another share still holds the key.
    pub fn remove(&mut self, key: &[u8]) -> bool {
        let (holders, _) = self.0.get_mut(key).expect("only what was added is removed");
        *holders -= 1;
        *holders > 0 || self.0.remove(key).is_none()
    }
}
