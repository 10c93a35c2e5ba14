//! Whether a disk has the room to let its table grow.
//!
//! A server stops when its disk is full, a cell's three disks fill together, and the file never
//! shrinks. So growth must end while there is room to go on: for checkpoints, which deletes need
//! too, for the log, and for a second table, as when one is copied from a peer.

use std::fs::File;
use std::time::{Duration, Instant};

use huddle_wire::coordination::DiskUse;

use super::lmdb_format::Meta;
use crate::error::FULL_BELOW_BYTES;

/// A checkpoint copies each page that it changes, which with small items may be the whole tree. The
/// old pages are reused only some commits later, so this many copies may lie beside the last.
const OLD_TREES: u64 = 3;
/// What one checkpoint copies of a large tree. Guessed: a page for each of 260,000 keys.
const CHANGED_TREE_BYTES_MAX: u64 = 1 << 30;
/// Packs are written only as values change. Derived: four checkpoints of a server's largest size.
const OLD_PACK_BYTES_MAX: u64 = 128 << 20;
/// Derived: a server's log of 16 MiB, in files that are purged at four times that. A small disk
/// keeps only a share of itself, or it would take no write at all.
const LOG_BYTES: u64 = 64 << 20;
const LOG_SHARE_MAX: u64 = 8;
/// A change in memory takes up to this many times its size in the file. Guessed.
const STORED_PER_CHANGED_BYTE: u64 = 2;
/// Derived: 32 MiB of changes raise what is needed by 128 MiB, and a log takes a moment to shrink.
const SPARE_BYTES_MIN: u64 = 256 << 20;

/// The address space for a table. Its file takes up to three times the capacity, so that may be raised
/// fivefold before a restart is needed. Guessed.
pub(super) fn map_bytes(capacity_bytes: u64, file_bytes: u64) -> u64 {
    let wanted = capacity_bytes.saturating_mul(32).max(file_bytes.saturating_mul(4));
    wanted.clamp(32 << 30, 8 << 40).next_multiple_of(1 << 30)
}

/// What a file system has said of itself.
#[derive(Clone, Copy)]
pub(super) struct DiskSpace {
    bytes: u64,
    free_bytes: u64,
    asked_at: Instant,
}

impl DiskSpace {
    /// Derived: a table writes about a megabyte in this time, and a leader takes dozens of writes.
    const LASTS: Duration = Duration::from_millis(2);

    /// Asks the file system of `neighbour`. Some don't say.
    pub fn measure(neighbour: &File) -> Option<Self> {
        let disk = rustix::fs::fstatvfs(neighbour).ok().filter(|it| it.f_blocks > 0)?;
        let [bytes, free_bytes] =
            [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        Some(Self { bytes, free_bytes, asked_at: Instant::now() })
    }

    pub fn is_fresh(&self) -> bool {
        self.asked_at.elapsed() < Self::LASTS
    }
}

/// A table and its disk, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Space {
    disk: u64,
    free: u64,
    file: u64,
    /// The last commit's branches and leaves.
    tree: u64,
    /// Its other pages.
    packs: u64,
    /// The changes that the file doesn't hold yet.
    changes: u64,
}

impl Space {
    /// The end of the map counts as the disk's.
    pub fn new(disk: DiskSpace, meta: &Meta, changes: usize, map_bytes: u64) -> Self {
        // Pages are numbered in 32 bits, so this also keeps a damaged count from overflowing.
        let bytes = |pages: u64| pages.min(u32::MAX.into()) * meta.page_bytes as u64;
        let unmapped = map_bytes.saturating_sub(bytes(meta.last_page)).max(FULL_BELOW_BYTES);
        Self {
            disk: disk.bytes,
            free: disk.free_bytes.min(unmapped),
            file: bytes(meta.last_page),
            tree: bytes(meta.tree_pages),
            packs: bytes(meta.overflow_pages),
            changes: changes as u64,
        }
    }

    /// Whether growth must end. A disk that has no room at all isn't short but failed: something
    /// else has filled it, its server is about to stop, and the cell must go on without it.
    pub fn is_short(self) -> bool {
        (FULL_BELOW_BYTES..self.needed()).contains(&self.free)
    }

    /// Whether a longer log would leave that room alone.
    pub fn has_spare(self) -> bool {
        self.free >= self.needed() + SPARE_BYTES_MIN
    }

    /// The file's unused pages take more of the table, but none of its copy, which is up to half of the need.
    pub fn disk_use(self) -> DiskUse {
        let spare = self.free.saturating_sub(self.needed());
        let unused = self.file.saturating_sub(self.table() + self.old_pages());
        DiskUse {
            needed_bytes: 2 * self.table() + self.old_pages(),
            room_bytes: spare + unused.min(spare),
        }
    }

    fn table(self) -> u64 {
        self.tree + self.packs + STORED_PER_CHANGED_BYTE * self.changes
    }

    fn old_pages(self) -> u64 {
        OLD_TREES * self.tree.min(CHANGED_TREE_BYTES_MAX) + self.packs.min(OLD_PACK_BYTES_MAX)
    }

    fn needed(self) -> u64 {
        let table = self.table();
        let file_growth = (table + self.old_pages()).saturating_sub(self.file);
        let log = LOG_BYTES.min(self.disk / LOG_SHARE_MAX);
        file_growth + table + log
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A table alone on its disk.
    fn space(disk: u64, file: u64, tree: u64, packs: u64) -> Space {
        let [disk, file, tree, packs] = [disk, file, tree, packs].map(|it| it * MIB);
        Space { disk, free: disk - file, file, tree, packs, changes: 0 }
    }

    #[test]
    fn room_is_kept_for_checkpoints_and_a_copy() {
        assert!(!space(384, 60, 60, 0).is_short());
        assert!(space(384, 70, 70, 0).is_short());
        assert!(Space { changes: 16 * MIB, ..space(384, 60, 60, 0) }.is_short());
        assert!(!space(70_000, 30_000, 1_000, 27_000).is_short());
        assert!(space(70_000, 35_000, 1_000, 34_000).is_short());
    }

    #[test]
    fn a_disk_takes_another_table_if_its_room_is_above_that_ones_need() {
        for (tree, packs) in (1..60).flat_map(|it| [(it, 0), (1, 3 * it)]) {
            let needed = space(384, tree + packs, tree, packs).disk_use().needed_bytes;
            let fits = space(384, 30, 30, 0).disk_use().room_bytes >= needed;
            assert_eq!(fits, !space(384, 30 + tree + packs, 30 + tree, packs).is_short());
        }
    }

    #[test]
    fn a_long_log_must_go_well_before_the_disk_is_short() {
        let with_log = |log: u64| {
            let space = space(1500, 250, 0, 250);
            Space { free: space.free - log * MIB, ..space }
        };
        assert!(with_log(500).has_spare() && !with_log(600).has_spare());
        assert!(!Space { changes: 32 * MIB, ..with_log(600) }.is_short());
    }

    #[test]
    fn deletes_make_room_although_the_file_never_shrinks() {
        assert!(space(384, 280, 70, 0).is_short());
        assert!(!space(384, 280, 35, 0).is_short());
    }

    #[test]
    fn a_small_table_grows_on_a_small_disk_or_a_fairly_full_one() {
        assert!(!space(32, 1, 1, 0).is_short());
        assert!(!Space { free: 200 * MIB, ..space(250_000, 10, 5, 5) }.is_short());
    }

    #[test]
    fn a_disk_that_something_else_has_filled_is_left_to_fail() {
        assert!(!Space { free: MIB, ..space(2_000, 10, 5, 5) }.is_short());
    }
}
