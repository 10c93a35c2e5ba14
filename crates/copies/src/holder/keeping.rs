//! Which copies a holder keeps, as placement's [`Shelf`] decides. No answer depends on it.

use huddle_base::{SeededMap, Time, probe};
use huddle_placement::{Homes, Shelf};
use huddle_wire::KeyHash;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;
use huddle_wire::policy::Terms;

#[derive(Default)]
pub(crate) struct Keeper {
    pub shelf: Shelf,
    /// Those that keep their place on it until their new value has come, each with the reads that have missed it.
    pub awaited: SeededMap<KeyHash, u8>,
    /// Those that a peer has listed, and that have been asked for.
    pub gifts: SeededMap<KeyHash, (Terms, Homes)>,
    /// Whether the shelf has its usual room.
    pub may_grow: bool,
}

impl Keeper {
    /// A copy has come, with terms if it was pushed. Returns those that must go, which may include it.
    pub fn keep(
        &mut self,
        now: Time,
        item: KeyHash,
        bytes: u64,
        terms: Option<Terms>,
    ) -> Vec<KeyHash> {
        self.awaited.remove(&item);
        let is_only_gift = terms.is_none() && !self.shelf.has(item);
        // One that would displace another only for now is asked for again.
        let gift = if self.may_grow || !is_only_gift { self.gifts.remove(&item) } else { None };
        let terms = terms.or(self.shelf.has(item).then(Terms::default));
        let terms = terms.or(gift.map(|it| Terms { is_announced: false, ..it.0 }));
        let bytes = bytes + RECORD_OVERHEAD_BYTES;
        let is_kept = terms.is_some_and(|terms| self.shelf.admit(now, item, bytes, terms));
        match gift {
            Some((_, homes)) if is_only_gift => self.shelf.keep_only_for(item, homes),
            Some((_, homes)) => _ = self.shelf.keep_also_for(item, homes),
            None => {}
        }
        let mut unwanted = self.shelf.take_dropped();
        if !is_kept {
            probe::hit("bundles: a copy was turned down");
            unwanted.push(item);
        }
        unwanted
    }

    /// Whether a copy that has been revoked should be sent the new value.
    pub fn wants_refill(&mut self, item: KeyHash) -> bool {
        let has_credit = self.shelf.written(item);
        self.awaited.extend(has_credit.then_some((item, 0)));
        has_credit
    }

    /// That value won't come.
    pub fn miss_refill(&mut self, item: KeyHash) {
        // Another cell may have become its owner, and pushed it meanwhile.
        if self.awaited.remove(&item).is_some() {
            self.shelf.remove(item);
        }
    }

    /// A copy is gone for another reason.
    pub fn lose(&mut self, item: KeyHash) {
        self.awaited.remove(&item);
        self.shelf.remove(item);
    }
}
