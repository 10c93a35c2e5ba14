//! Writing to a cluster that evicts.
//!
//! Invariants: no write is sent for which a cell might have to evict a key that was there before; and
//! a load fails if any cell has evicted during it, or is about to, since the items that go may be its own.
//!
//! Other tools may be loading too. So each write is announced to the cluster before the room is measured.

use std::hash::{BuildHasher, RandomState};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{bail, ensure};
use huddle_wire::dump::Entry;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;
use redis::cmd;

use crate::link::Link;

/// The pause before the room is measured again, while earlier writes may take it. Guessed.
const PAUSE: Duration = Duration::from_millis(20);
const CURE: &str = "Raise the capacity or maxmemory, add a cell, or set maxmemory-policy to \
    noeviction meanwhile";

/// The reply to `HUDDLE.CLUSTER ROOM`.
pub type Rooms = Vec<(u16, i64, bool, u64, u64)>;

#[derive(Default)]
pub struct Evicting {
    /// Before the first write.
    start: OnceLock<Rooms>,
}

/// A write that the cluster lists, if any key is at stake. One that isn't withdrawn soon lapses.
pub struct Announced(Option<u64>);

impl Announced {
    /// Waits until there is room for these encoded entries, whichever cell they go to.
    pub fn await_room(link: &mut Link, entries: &[u8]) -> anyhow::Result<Self> {
        let evicting = &link.cluster.evicting;
        if entries.is_empty() || evicting.start.get().is_some_and(Vec::is_empty) {
            return Ok(Self(None));
        } else if !evicting.has_keys_at_stake() {
            return evicting.check(&link.rooms()?).map(|_| Self(None));
        }
        let charge = |entry: Entry| {
            let bytes = entry.key.len() + huddle_commands::dump::stored_of(&entry.item).len();
            bytes as u64 + 2 * RECORD_OVERHEAD_BYTES
        };
        let bytes: u64 =
            huddle_wire::dump::entries(entries.to_vec().into()).flatten().map(charge).sum();
        let id = RandomState::new().hash_one(()) >> 1;
        loop {
            let ahead_bytes: u64 = link.read(&announcement(id, bytes))?;
            let room_bytes = evicting.check(&link.rooms()?)?;
            if room_bytes >= ahead_bytes + bytes {
                return Ok(Self(Some(id)));
            } else if room_bytes < bytes {
                Self(Some(id)).withdraw(link);
                bail!("a cell is FULL, and would evict keys to take more. {CURE}");
            }
            std::thread::sleep(PAUSE);
        }
    }

    /// The write can add nothing more.
    pub fn withdraw(self, link: &mut Link) {
        self.0.into_iter().for_each(|id| _ = link.try_once::<u64>(&announcement(id, 0)));
    }
}

fn announcement(id: u64, bytes: u64) -> redis::Cmd {
    cmd("HUDDLE.LOAD").arg("announce").arg(id).arg(bytes).clone()
}

impl Evicting {
    fn has_keys_at_stake(&self) -> bool {
        self.start.get().is_none_or(|cells| cells.iter().any(|it| it.2))
    }

    /// Fails if a cell has evicted since the first call. It says how much more may be written.
    pub fn check(&self, cells: &Rooms) -> anyhow::Result<u64> {
        let start = self.start.get_or_init(|| cells.clone());
        for &(cell, room_bytes, may_evict, _, last_eviction) in cells {
            let first_index = start.iter().find(|it| it.0 == cell).map_or(0, |it| it.3);
            ensure!(
                last_eviction <= first_index && !(may_evict && room_bytes < 0),
                "cell {cell} is FULL, and evicts keys, so some may be missing. {CURE}"
            );
        }
        let least = cells.iter().map(|it| it.1.max(0) as u64).min();
        Ok(least.filter(|_| self.has_keys_at_stake()).unwrap_or(u64::MAX))
    }
}
