//! The values that overwriters are yet to write, each of which is a *claim* on its key.
//!
//! A key holds one value at a time, however many shares wait to write it, and in whatever order. So it
//! counts toward capacity as the largest of its record and its claims.
//!
//! Invariant: what that adds to the record is reserved in the totals, and nothing more.

use bytes::Bytes;
use huddle_base::SeededMap;
use smallvec::SmallVec;

use crate::Totals;

#[derive(Debug, Default)]
pub struct Claims(SeededMap<Bytes, Claimed>);

/// What one key's record counts toward capacity, and what each claim would.
#[derive(Debug)]
struct Claimed {
    record_bytes: u64,
    claims: SmallVec<[u64; 2]>,
}

impl Claimed {
    fn reserved_bytes(&self) -> u64 {
        self.claims.iter().max().map_or(0, |most| most.saturating_sub(self.record_bytes))
    }

    fn change(&mut self, totals: &mut Totals, change: impl FnOnce(&mut Self)) {
        let before = self.reserved_bytes();
        change(self);
        let after = self.reserved_bytes();
        totals.bytes = totals.bytes + after - before;
        totals.staged_bytes = totals.staged_bytes + after - before;
    }
}

impl Claims {
    pub fn has(&self, key: &[u8]) -> bool {
        self.0.contains_key(key)
    }

    /// What is reserved for one key.
    pub fn reserved_for(&self, key: &[u8]) -> u64 {
        self.0.get(key).map_or(0, Claimed::reserved_bytes)
    }

    /// The same for all.
    pub fn reserved_bytes(&self) -> u64 {
        self.0.values().map(Claimed::reserved_bytes).sum()
    }

    pub fn add(&mut self, totals: &mut Totals, key: &Bytes, record_bytes: u64, bytes: u64) {
        let unclaimed = Claimed { record_bytes, claims: SmallVec::new() };
        self.0.entry(key.clone()).or_insert(unclaimed).change(totals, |it| it.claims.push(bytes));
    }

    pub fn remove(&mut self, totals: &mut Totals, key: &[u8], bytes: u64) {
        const ADDED: &str = "only what was added is removed";
        let claimed = self.0.get_mut(key).expect(ADDED);
        let place = claimed.claims.iter().position(|&it| it == bytes).expect(ADDED);
        claimed.change(totals, |it| _ = it.claims.swap_remove(place));
        if claimed.claims.is_empty() {
            self.0.remove(key);
        }
    }

    /// The key's record has been replaced by one that counts for so much.
    pub fn note_record(&mut self, totals: &mut Totals, key: &[u8], record_bytes: u64) {
        if let Some(claimed) = self.0.get_mut(key) {
            claimed.change(totals, |it| it.record_bytes = record_bytes);
        }
    }
}
