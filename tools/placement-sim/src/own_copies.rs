//! The copies that each modelled router keeps for itself, chosen as a live one chooses them.

use huddle_placement::{CopyChooser, Workload};
use huddle_wire::KeyHash;
use rustc_hash::FxHashSet;

use crate::cluster::Place;

pub struct OwnCopies {
    chooser: CopyChooser,
    copies: FxHashSet<KeyHash>,
}

impl OwnCopies {
    pub fn new(copies_max: usize) -> Self {
        Self { chooser: CopyChooser::new(copies_max), copies: FxHashSet::default() }
    }

    pub fn count_query(
        &mut self,
        workload: Workload,
        hashes: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) {
        self.chooser.count_query(workload, hashes);
    }

    /// Whether a copy answers this read.
    pub fn hit(&mut self, hash: KeyHash) -> bool {
        let is_held = self.copies.contains(&hash);
        if is_held && self.chooser.hit(hash).is_none() {
            self.copies.remove(&hash);
            return false;
        }
        is_held
    }

    /// Whether the router takes a copy of an item that it had none of.
    pub fn take(&mut self, place: Place) -> bool {
        let is_wanted = self.chooser.wants(place.owner, place.hash).is_some();
        if is_wanted {
            self.keep(place.hash);
        }
        is_wanted
    }

    pub fn advised(&mut self, place: Place) {
        self.chooser.advised(place.owner, place.hash);
    }

    /// Whether there was a copy to revoke. After a write, one that had paid is refilled.
    pub fn revoke(&mut self, hash: KeyHash, is_written: bool) -> bool {
        let was_held = self.copies.remove(&hash);
        if was_held && self.chooser.revoked(hash, 1) && is_written {
            self.keep(hash);
        }
        was_held
    }

    fn keep(&mut self, hash: KeyHash) {
        self.copies.insert(hash);
        if let Some(evicted) = self.chooser.granted(hash) {
            self.copies.remove(&evicted);
        }
    }
}
