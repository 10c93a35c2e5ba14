//! Other tools may be loading too. So each write to a cluster that evicts is announced before the room is measured.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::bail;
use huddle_wire::dump::Entry;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;
use redis::cmd;

use crate::evicting::CURE;
use crate::link::Link;

/// The pause before the room is measured again, while earlier writes may take it. Guessed.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
#[error("a cell is FULL, and would evict keys to take more. {CURE}")]
pub struct NoRoom;

/// The id and bytes of a write that the cluster lists, if any key is at stake. One that isn't withdrawn soon lapses.
pub struct Announced(Option<(u64, u64)>);

impl Announced {
    /// Waits until there is room for these encoded entries, whichever cell they go to.
    pub fn await_room(link: &mut Link, entries: &[u8]) -> anyhow::Result<Self> {
        let evicting = &link.cluster.evicting;
        if entries.is_empty() || evicting.has_no_policy() {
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
                return Ok(Self(Some((id, bytes))));
            } else if room_bytes < bytes {
                Self(Some((id, bytes))).withdraw(link);
                bail!(NoRoom);
            }
            std::thread::sleep(PAUSE);
        }
    }

    /// What lets the gateway confirm the room once the write has arrived.
    pub fn words(&self) -> Option<(u64, u64)> {
        self.0
    }

    /// The write can add nothing more.
    pub fn withdraw(self, link: &mut Link) {
        self.0.into_iter().for_each(|(id, _)| _ = link.try_once::<u64>(&announcement(id, 0)));
    }
}

fn announcement(id: u64, bytes: u64) -> redis::Cmd {
    cmd("HUDDLE.LOAD").arg("announce").arg(id).arg(bytes).clone()
}
