//! How full each pack is, and which to empty next.
//!
//! A pack never changes. A value that is overwritten, deleted or moved leaves a hole, as in a
//! log-structured file system. Once the holes of all packs pass a share of the data, the emptiest
//! pack's values are written again elsewhere and it is deleted: *greedy cleaning*.
//!
//! None of this is stored. Opening a table counts it from the locators.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use rustc_hash::FxHashMap;

use crate::DiskError;
use crate::error::{damaged, require};

/// Holes may add this much to the live bytes. Measured: see journal/packs.md.
const HOLES_PERCENT_MAX: u64 = 30;
/// Guessed: cleaning a table with fewer bytes of holes isn't worth a write.
const HOLES_BYTES_MIN: u64 = 256 << 10;
/// Derived: while there are too many holes, some pack is emptier than this. Few are listed so.
const SPARSE_PERCENT: u64 = 100 * 100 / (100 + HOLES_PERCENT_MAX) + 1;
/// Derived: the numbers last for two billion starts.
const SKIPPED_NUMBERS_MAX: u64 = 1 << 32;

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The frames that locators point to.
    live_bytes: u32,
    /// What the pack takes on disk; zero until it is stored.
    disk_bytes: u32,
}

impl Usage {
    fn percent_if_sparse(self) -> Option<u8> {
        let percent = (u64::from(self.live_bytes) * 100).checked_div(self.disk_bytes.into())?;
        let rank = if self.live_bytes == 0 { 0 } else { percent.max(1) };
        (percent < SPARSE_PERCENT).then_some(rank as u8)
    }
}

/// The packs of one file.
#[derive(Default)]
pub(super) struct Packs {
    usage: FxHashMap<u64, Usage>,
    /// By the percentage that is live, which is zero only if nothing is.
    sparse: BTreeSet<(u8, u64)>,
    live_bytes: u64,
    disk_bytes: u64,
    last_number: u64,
}

impl Packs {
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// A crash may have taken packs back, whose pages are still in the file. If a later pack got the number of one, and
    /// its write was lost, the earlier would pass for it. So each opening of a file numbers its packs from a random place.
    pub fn skip_numbers(&mut self) {
        self.last_number += RandomState::new().hash_one(()) % SKIPPED_NUMBERS_MAX;
    }

    pub fn note_stored(&mut self, pack: u64, disk_bytes: usize) {
        self.last_number = self.last_number.max(pack);
        self.disk_bytes += disk_bytes as u64;
        self.change(pack, |usage| usage.disk_bytes = disk_bytes as u32);
    }

    pub fn note_frame_added(&mut self, pack: u64, frame_bytes: usize) {
        self.live_bytes += frame_bytes as u64;
        let frame_bytes = frame_bytes as u32;
        self.change(pack, |usage| usage.live_bytes = usage.live_bytes.saturating_add(frame_bytes));
    }

    pub fn note_frame_dropped(&mut self, pack: u64, frame_bytes: usize) -> Result<(), DiskError> {
        let live_bytes = self.usage.get(&pack).map_or(0, |usage| usage.live_bytes);
        let left = live_bytes.checked_sub(frame_bytes as u32);
        let left = left.ok_or_else(|| damaged("a pack has more locators than values"))?;
        self.live_bytes -= frame_bytes as u64;
        self.change(pack, |usage| usage.live_bytes = left);
        Ok(())
    }

    /// Forgets a pack that no locator points to, if there is one, and returns its number.
    pub fn take_empty(&mut self) -> Option<u64> {
        let &(_, pack) = self.sparse.first().filter(|(percent, _)| *percent == 0)?;
        self.sparse.pop_first();
        self.disk_bytes -= u64::from(self.usage.remove(&pack)?.disk_bytes);
        Some(pack)
    }

    /// The emptiest packs, for as long as there would be too many holes, until they take `bytes_min`.
    pub fn next_to_clean(&self, bytes_min: usize) -> Vec<u64> {
        let allowed_bytes = HOLES_BYTES_MIN.max(self.live_bytes * HOLES_PERCENT_MAX / 100);
        let mut excess_bytes = self.disk_bytes.saturating_sub(self.live_bytes + allowed_bytes);
        let mut bytes = 0;
        let is_needed = |pack: &u64| {
            let Usage { live_bytes, disk_bytes } = self.usage[pack];
            let is_needed = excess_bytes > 0 && bytes < bytes_min;
            excess_bytes =
                excess_bytes.saturating_sub(disk_bytes.saturating_sub(live_bytes).into());
            bytes += disk_bytes as usize;
            is_needed
        };
        self.sparse.iter().map(|&(_, pack)| pack).take_while(is_needed).collect()
    }

    pub fn is_empty(&self, pack: u64) -> bool {
        self.usage.get(&pack).is_none_or(|usage| usage.live_bytes == 0)
    }

    /// Adds what another thread has counted of the same file.
    pub fn absorb(&mut self, other: Self) {
        for (pack, Usage { live_bytes, disk_bytes }) in other.usage {
            self.note_frame_added(pack, live_bytes as usize);
            if disk_bytes > 0 {
                self.note_stored(pack, disk_bytes as usize);
            }
        }
    }

    /// The highest that any pack has had.
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// After a whole file has been counted: every locator must have its pack.
    pub fn check(&mut self) -> Result<(), DiskError> {
        // The tree's outdated locators may have named packs that are gone.
        self.usage.retain(|_, usage| usage.live_bytes > 0 || usage.disk_bytes > 0);
        let is_whole = self.usage.values().all(|usage| usage.live_bytes <= usage.disk_bytes);
        require(is_whole, "a pack is missing")
    }

    fn change(&mut self, pack: u64, change: impl FnOnce(&mut Usage)) {
        let usage = self.usage.entry(pack).or_default();
        if let Some(percent) = usage.percent_if_sparse() {
            self.sparse.remove(&(percent, pack));
        }
        change(usage);
        self.sparse.extend(usage.percent_if_sparse().map(|percent| (percent, pack)));
    }
}
