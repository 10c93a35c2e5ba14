//! Lets many changes share each rewrite of a leaf.
//!
//! Keys begin with a hash, so in a large tree each change of a commit would rewrite a leaf of its own:
//! 4 KiB for 90 bytes. So a commit writes its entries end to end instead, as a *run*, and keeps them in
//! memory (`deferred`). A *sweep* goes round and round the keys, and *folds* what it meets into the
//! tree, just fast enough to keep that memory within its bound. It always meets the entries that have
//! gathered for longest, which lie twice as densely as the mean. A run is deleted once the sweep has
//! been all the way round since it was written. Runs are read only at open.
//!
//! Invariant: the tree, with the runs replayed over it in order, is the table. While there are any
//! runs, every change is in one, even if it has reached the tree too, as each deletion has.

use std::collections::VecDeque;

use bytes::Bytes;

use super::deferred::Deferred;
use super::lmdb_format::Meta;

/// The deferred entries may take this share of the tree's size. Derived: the sweep then meets about
/// ten for each leaf. Measured in journal/full-servers.md.
const TREE_BYTES_PER_DEFERRED_BYTE: usize = 8;
/// Derived: about five for each leaf, with 15 million items.
const DEFERRED_BYTES_MAX: usize = 128 << 20;
/// The runs may take so many times as much. Derived: they take twice as much if no key changes twice.
const RUN_BYTES_PER_DEFERRED_BYTE: usize = 3;
/// A run counts as at least this long, which bounds their number. Guessed.
const RUN_BYTES_MIN: usize = 256;

#[derive(Default)]
pub(super) struct Sweep {
    at: Position,
    /// Oldest first.
    runs: VecDeque<Run>,
    run_bytes: usize,
    /// The sum of their checksums.
    digest: u64,
}

#[derive(Clone, Default, PartialEq, PartialOrd)]
struct Position {
    lap: u64,
    /// The lowest key that this lap has not passed.
    key: Vec<u8>,
}

struct Run {
    number: u64,
    checksum: u64,
    bytes: usize,
    needed_until: Position,
}

pub(super) fn deferred_bytes_max(meta: &Meta) -> usize {
    // Every commit rewrites the summary's leaf, so a tree of that page alone has nothing to gain.
    let tree_bytes = (meta.tree_pages.saturating_sub(1) as usize).saturating_mul(meta.page_bytes);
    DEFERRED_BYTES_MAX.min(tree_bytes / TREE_BYTES_PER_DEFERRED_BYTE)
}

impl Sweep {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn next_number(&self) -> u64 {
        self.runs.back().map_or(0, |last| last.number + 1)
    }

    /// Its entries are among the deferred ones by now, or in the tree.
    pub fn note_run(&mut self, number: u64, checksum: u64, bytes: usize) {
        let needed_until = Position { lap: self.at.lap + 1, key: self.at.key.clone() };
        let bytes = bytes.max(RUN_BYTES_MIN);
        self.runs.push_back(Run { number, checksum, bytes, needed_until });
        self.run_bytes += bytes;
        self.digest = self.digest.wrapping_add(checksum);
    }

    /// Takes the blocks that a commit must fold, which has just added entries of `new_bytes`.
    pub fn advance(
        &mut self,
        deferred: &mut Deferred,
        new_bytes: usize,
        bytes_max: usize,
    ) -> Vec<Bytes> {
        let (mut blocks, mut kept_bytes) = (Vec::new(), bytes_max);
        if new_bytes >= 2 * bytes_max {
            // They are as dense as any that the sweep meets, so a run would gain nothing.
            kept_bytes = 0;
        } else if self.run_bytes > RUN_BYTES_PER_DEFERRED_BYTE * bytes_max {
            // A few keys that change again and again never fill the memory.
            let folded_bytes = 2 * new_bytes.max(RUN_BYTES_MIN);
            kept_bytes = bytes_max.min(deferred.bytes().saturating_sub(folded_bytes));
        }
        while deferred.bytes() > kept_bytes {
            let (taken, next) = deferred.take_from(&self.at.key, deferred.bytes() - kept_bytes);
            let lap = self.at.lap + u64::from(next.is_none());
            self.at = Position { lap, key: next.unwrap_or_default() };
            blocks.extend(taken);
        }
        // With nothing to meet, a lap takes no time.
        self.at.lap += u64::from(deferred.bytes() == 0);
        blocks
    }

    /// Forgets a run that is no longer needed, if there is one, and returns its number.
    pub fn take_passed_run(&mut self) -> Option<u64> {
        let run = self.runs.pop_front_if(|run| run.needed_until <= self.at)?;
        self.run_bytes -= run.bytes;
        self.digest = self.digest.wrapping_sub(run.checksum);
        Some(run.number)
    }
}
