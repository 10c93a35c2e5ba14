//! A router's choice of items to keep leased copies of.

use std::collections::BTreeSet;

use huddle_wire::{KeyHash, Time};

/// Decides which copies a router asks for and which it drops. The router holds the copies.
#[derive(Debug)]
pub struct CopyChooser {
    copies_max: usize,
    advised: BTreeSet<KeyHash>,
    kept: BTreeSet<KeyHash>,
}

impl CopyChooser {
    /// A chooser that keeps at most `copies_max` copies.
    pub fn new(copies_max: usize) -> Self {
        Self { copies_max, advised: BTreeSet::new(), kept: BTreeSet::new() }
    }

    /// Whether to ask for a copy of an item that is about to be read from a server.
    pub fn wants(&mut self, _now: Time, hash: KeyHash) -> bool {
        self.advised.contains(&hash)
    }

    /// A cell answered a read of this item with the advice to copy it.
    pub fn advised(&mut self, _now: Time, hash: KeyHash) {
        if self.advised.len() >= self.copies_max {
            self.advised.pop_first();
        }
        if self.copies_max > 0 {
            self.advised.insert(hash);
        }
    }

    /// The router now keeps a copy of this item. It must drop the one returned, which may be the
    /// same.
    pub fn granted(&mut self, _now: Time, hash: KeyHash) -> Option<KeyHash> {
        self.kept.insert(hash);
        if self.kept.len() > self.copies_max { self.kept.pop_first() } else { None }
    }

    /// A read was served from this copy.
    pub fn hit(&mut self, _now: Time, _hash: KeyHash) {}

    /// A write or a move revoked this copy.
    pub fn revoked(&mut self, _now: Time, hash: KeyHash) {
        self.kept.remove(&hash);
    }

    /// The router dropped this copy for a reason that says nothing of the item, such as the end of
    /// a lease.
    pub fn dropped(&mut self, hash: KeyHash) {
        self.kept.remove(&hash);
    }
}
