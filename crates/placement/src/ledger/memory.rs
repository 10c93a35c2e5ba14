//! How much memory a ledger's evidence takes. The setting is only the most: a ledger starts small, and takes more once
//! its tables are crowded, as far as its cell's items could use it.

use huddle_base::Time;

use super::Ledger;
use super::holdout::Holdout;
use super::survival::SurvivalSample;
use super::table::Table;

/// A leader fills this memory in one go, and must be done within its lease.
/// Measured: with a third of a core, 256 MiB was in time and 512 MiB wasn't.
pub const EVIDENCE_BYTES_MAX: u64 = 64 << 20;
/// What a new leader starts with. Measured: enough for 15,000 items (`journal/real-proportions.md`).
const FIRST_BYTES: u64 = 2 << 20;
/// Derived: every item can then have an entry, and several rents.
const BYTES_PER_ITEM: u64 = 256;
/// It takes more once this part of a table has been filled. Guessed: little is forgotten that early.
const CROWDED_PART: f32 = 0.25;
/// The recency filter and the survival sample get one part in this many of the memory. Guessed.
const RECENCY_FILTER_PART: usize = 8;
const SURVIVAL_SAMPLE_PART: usize = 24;
/// How fast the tables fill is measured over this long. Guessed.
const PACE_SECONDS: f32 = 5.0;

#[derive(Debug, Default)]
pub(super) struct Memory {
    bytes_max: u64,
    bytes: u64,
    /// When the pace was last measured, and how often the tables had been filled by then.
    measured: (Time, f64),
    fillings_per_second: f32,
}

impl Ledger {
    pub(super) fn limit_memory(&mut self, bytes_max: u64) {
        self.memory.bytes_max = bytes_max.min(EVIDENCE_BYTES_MAX);
        let bytes = self.memory.bytes.max(FIRST_BYTES).min(self.memory.bytes_max);
        if bytes != self.memory.bytes {
            self.resize(bytes);
        }
    }

    /// Takes more memory if it needs to. If only the setting stops that, it says for how many seconds it remembers a
    /// read.
    pub(super) fn fit_memory(&mut self, now: Time, items: u64) -> Option<f32> {
        let fillings = self.table.fillings().max(self.buyer.fillings());
        let memory = &mut self.memory;
        let seconds = (now - memory.measured.0).as_secs_f32();
        if seconds >= PACE_SECONDS {
            memory.fillings_per_second = (fillings - memory.measured.1).max(0.0) as f32 / seconds;
            memory.measured = (now, fillings);
        }
        // By powers of two, so that a growing cell seldom has to forget.
        let useful = 1
            << items.saturating_mul(BYTES_PER_ITEM).clamp(FIRST_BYTES, EVIDENCE_BYTES_MAX).ilog2();
        let (allowed, pace) = (memory.bytes_max.min(useful), memory.fillings_per_second);
        if allowed > memory.bytes && fillings >= f64::from(CROWDED_PART) {
            self.resize(allowed);
        }
        (allowed < useful && pace > 0.0).then(|| 1.0 / pace)
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory.bytes
    }

    /// Takes as much memory as an earlier leader had, if it may. Says whether it has exactly that much.
    pub(super) fn grow_to(&mut self, bytes: u64) -> bool {
        if self.memory.bytes < bytes && bytes <= self.memory.bytes_max {
            self.resize(bytes);
        }
        self.memory.bytes == bytes
    }

    /// Forgets all evidence.
    fn resize(&mut self, bytes: u64) {
        (self.memory.bytes, self.memory.measured.1) = (bytes, 0.0);
        let (for_copies, for_moves) = (bytes as usize / 2, bytes as usize / 2);
        self.buyer.resize(for_copies);
        self.survival = SurvivalSample::new(for_moves / SURVIVAL_SAMPLE_PART);
        let bytes = for_moves.saturating_sub(self.survival.bytes() + size_of::<Holdout>());
        self.recency.resize(bytes / RECENCY_FILTER_PART);
        self.table = Table::new(bytes - bytes / RECENCY_FILTER_PART);
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::{CellId, KeyHash, Settings};

    use super::*;

    fn ledger(evidence_bytes: u64) -> Ledger {
        Ledger::new(CellId(0), &Settings { evidence_bytes, ..Settings::default() }, Time::ZERO)
    }

    fn crowd(ledger: &mut Ledger) {
        (0..20_000_u32).for_each(|key| _ = ledger.table.insert(KeyHash::of(&key.to_le_bytes()), 0));
    }

    #[test]
    fn a_leader_takes_only_what_its_reads_and_its_items_need() {
        let mut ledger = ledger(1 << 30);
        ledger.fit_memory(Time::ZERO, 15_000_000);
        assert_eq!(ledger.memory.bytes, 2 << 20);
        for (items, bytes) in [(10_000, 2 << 20), (40_000, 8 << 20), (15_000_000, 64 << 20)] {
            crowd(&mut ledger);
            assert_eq!(ledger.fit_memory(Time::ZERO, items), None);
            assert_eq!(ledger.memory.bytes, bytes);
        }
        ledger.set_settings(&Settings { evidence_bytes: 4 << 20, ..Settings::default() });
        assert_eq!(ledger.memory.bytes, 4 << 20);
    }

    #[test]
    fn it_says_when_the_setting_holds_it_back_and_follows_a_higher_one() {
        let (mut ledger, later) = (ledger(2 << 20), Time { micros: 10_000_000 });
        crowd(&mut ledger);
        assert!(ledger.fit_memory(later, 15_000_000).is_some_and(|seconds| seconds < 10.0));
        ledger.set_settings(&Settings::default());
        assert_eq!(ledger.fit_memory(later, 15_000_000), None);
        assert_eq!(ledger.memory.bytes, 64 << 20);
    }
}
