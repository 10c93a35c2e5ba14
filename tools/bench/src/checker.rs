//! Makes values that can be checked, and remembers how old an answer may be.
//!
//! A value is its version, followed by fixed noise mixed with a stamp of the key and that version.
//! So every word of it shows whose it is, and checking costs one pass and no memory per value.
//!
//! Versions rise in the order in which writes begin, and from run to run. Once a write is
//! acknowledged, every write that ended before it began is history: the item's *floor* rises above
//! those. Writes that overlapped it may still win, and one with an unknown outcome may land at any
//! time. A read must return a version no lower than the floor at its start.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use huddle_workload::{Catalogue, Item};
use xxhash_rust::xxh3::xxh3_64;

const WORD_BYTES: usize = 8;
/// A version and one word that depends on the key.
pub const VALUE_BYTES_MIN: usize = 2 * WORD_BYTES;
const FLAWS_SHOWN_MAX: u64 = 10;

/// What is wrong with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The key was loaded, and is said not to exist.
    Absent,
    /// The value is damaged, or is another key's.
    Garbled,
    /// The value had been replaced before the read began.
    Stale { version: u64, floor: u64 },
    /// The reply has the wrong number of values.
    Miscounted,
}

/// What a read must find for one item, noted as the read begins.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub item: Item,
    pub key: &'static [u8],
    key_hash: u64,
    floor: u64,
}

/// A write that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Draft {
    pub item: Item,
    pub key: &'static [u8],
    version: u64,
    floor_once_saved: u64,
}

#[repr(align(32))]
struct Entry {
    key: &'static [u8],
    key_hash: u64,
    floor: AtomicU64,
}

#[derive(Default)]
struct History {
    last_version: u64,
    unfinished: BTreeSet<(Item, u64)>,
    unknown: BTreeSet<(Item, u64)>,
}

/// Shared by all clients.
pub struct Checker {
    entries: Vec<Entry>,
    noise: Vec<u8>,
    history: Mutex<History>,
    wrong_answers: AtomicU64,
}

impl Checker {
    pub fn new(catalogue: &Catalogue, value_bytes: usize) -> Self {
        assert!(value_bytes >= VALUE_BYTES_MIN);
        // Keys that live for ever can be handed to every client with no copy and no shared count.
        let mut rest: &'static [u8] =
            catalogue.keys().flatten().copied().collect::<Vec<_>>().leak();
        let entries = catalogue.keys().map(|key| {
            let key = rest.split_off(..key.len()).expect("every key was copied");
            Entry { key, key_hash: xxh3_64(key), floor: AtomicU64::new(0) }
        });
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let history = History { last_version: since_epoch.as_nanos() as u64, ..History::default() };
        Self {
            entries: entries.collect(),
            noise: noise().take(value_bytes - WORD_BYTES).collect(),
            history: Mutex::new(history),
            wrong_answers: AtomicU64::new(0),
        }
    }

    pub fn value_bytes(&self) -> usize {
        WORD_BYTES + self.noise.len()
    }

    pub fn expect(&self, item: Item) -> Expected {
        let Entry { key, key_hash, ref floor } = self.entries[item as usize];
        Expected { item, key, key_hash, floor: floor.load(Ordering::Acquire) }
    }

    pub fn check(&self, expected: &Expected, value: Option<&[u8]>) -> Result<(), Flaw> {
        let (version, body) =
            value.ok_or(Flaw::Absent)?.split_first_chunk().ok_or(Flaw::Garbled)?;
        let version = u64::from_le_bytes(*version);
        if !is_stamped(body, &self.noise, stamp(expected.key_hash, version)) {
            return Err(Flaw::Garbled);
        }
        if version < expected.floor && !self.history().unknown.contains(&(expected.item, version)) {
            return Err(Flaw::Stale { version, floor: expected.floor });
        }
        Ok(())
    }

    /// Counts a query with a wrong answer, and describes the first few.
    pub fn report(&self, key: &[u8], flaw: Flaw) {
        if self.wrong_answers.fetch_add(1, Ordering::Relaxed) < FLAWS_SHOWN_MAX {
            eprintln!("wrong answer for key {}: {flaw:?}", key.escape_ascii());
        }
    }

    pub fn wrong_answers(&self) -> u64 {
        self.wrong_answers.load(Ordering::Relaxed)
    }

    pub fn begin_writes(&self, items: &[Item]) -> Vec<Draft> {
        let mut history = self.history();
        let begin = |&item: &Item| {
            history.last_version += 1;
            let version = history.last_version;
            history.unfinished.insert((item, version));
            let oldest = history.unfinished.range((item, 0)..).next().map_or(version, |old| old.1);
            Draft { item, key: self.entries[item as usize].key, version, floor_once_saved: oldest }
        };
        items.iter().map(begin).collect()
    }

    /// Ends writes. Those not known to be `saved` may land at any later time.
    pub fn end_writes(&self, drafts: &[Draft], saved: bool) {
        let mut history = self.history();
        for draft in drafts {
            history.unfinished.remove(&(draft.item, draft.version));
            if saved {
                let floor = &self.entries[draft.item as usize].floor;
                floor.fetch_max(draft.floor_once_saved, Ordering::Release);
            } else {
                history.unknown.insert((draft.item, draft.version));
            }
        }
    }

    /// Appends the value that a write stores.
    pub fn append_value(&self, draft: &Draft, output: &mut Vec<u8>) {
        let stamp = stamp(self.entries[draft.item as usize].key_hash, draft.version);
        output.reserve(self.value_bytes());
        output.extend_from_slice(&draft.version.to_le_bytes());
        let (words, tail) = self.noise.as_chunks::<WORD_BYTES>();
        output.extend(
            words.iter().flat_map(|word| (u64::from_le_bytes(*word) ^ stamp).to_le_bytes()),
        );
        output.extend_from_slice(tail);
    }

    /// Whether this run has saved a value for the item.
    pub fn is_written(&self, item: Item) -> bool {
        self.expect(item).floor > 0
    }

    fn history(&self) -> std::sync::MutexGuard<'_, History> {
        self.history.lock().expect("no client panics while it holds the history")
    }
}

/// Whether the first bytes of a key's value show that some run of the benchmark wrote it.
pub fn is_own_value(key: &[u8], start: &[u8]) -> bool {
    start.split_first_chunk().is_some_and(|(version, body)| {
        let noise: Vec<_> = noise().take(VALUE_BYTES_MIN - WORD_BYTES).collect();
        is_stamped(body, &noise, stamp(xxh3_64(key), u64::from_le_bytes(*version)))
    })
}

fn noise() -> impl Iterator<Item = u8> {
    (0u64..).flat_map(|word| xxh3_64(&word.to_le_bytes()).to_le_bytes())
}

fn stamp(key_hash: u64, version: u64) -> u64 {
    key_hash ^ version.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Has no early exit, so that the compiler turns it into vector instructions.
fn is_stamped(body: &[u8], noise: &[u8], stamp: u64) -> bool {
    let (words, tail) = body.as_chunks::<WORD_BYTES>();
    let (noise_words, noise_tail) = noise.as_chunks::<WORD_BYTES>();
    let differences = words.iter().zip(noise_words).fold(0, |differences, (word, noise)| {
        differences | (u64::from_le_bytes(*word) ^ u64::from_le_bytes(*noise) ^ stamp)
    });
    differences == 0 && words.len() == noise_words.len() && tail == noise_tail
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(checker: &Checker, item: Item) -> (Vec<Draft>, Vec<u8>) {
        let (drafts, mut value) = (checker.begin_writes(&[item]), Vec::new());
        checker.append_value(&drafts[0], &mut value);
        (drafts, value)
    }

    fn save(checker: &Checker, item: Item) -> Vec<u8> {
        let (drafts, value) = begin(checker, item);
        checker.end_writes(&drafts, true);
        value
    }

    fn accepts(checker: &Checker, value: &[u8]) -> bool {
        checker.check(&checker.expect(0), Some(value)).is_ok()
    }

    #[test]
    fn any_damage_is_noticed() {
        let checker = Checker::new(&Catalogue::numbered(2), 101);
        let value = save(&checker, 0);
        assert!(accepts(&checker, &value));
        assert!(!accepts(&checker, &save(&checker, 1)));
        assert_eq!(checker.check(&checker.expect(0), None), Err(Flaw::Absent));
        for position in 0..value.len() {
            let mut damaged = value.clone();
            damaged[position] ^= 1;
            assert!(!accepts(&checker, &damaged));
            assert!(!accepts(&checker, &value[..position]));
        }
    }

    #[test]
    fn a_replaced_value_is_stale_only_for_later_reads() {
        let checker = Checker::new(&Catalogue::numbered(1), 64);
        let old = save(&checker, 0);
        let earlier_read = checker.expect(0);
        let new = save(&checker, 0);
        assert_eq!(checker.check(&earlier_read, Some(&old)), Ok(()));
        assert!(accepts(&checker, &new) && !accepts(&checker, &old));
    }

    #[test]
    fn overlapping_writes_may_land_in_either_order() {
        let checker = Checker::new(&Catalogue::numbered(1), 64);
        let loaded = save(&checker, 0);
        let (slow, slow_value) = begin(&checker, 0);
        let fast_value = save(&checker, 0);
        checker.end_writes(&slow, true);
        assert!(accepts(&checker, &slow_value) && accepts(&checker, &fast_value));
        assert!(!accepts(&checker, &loaded));
        save(&checker, 0);
        assert!(!accepts(&checker, &slow_value) && !accepts(&checker, &fast_value));
    }

    #[test]
    fn an_unknown_write_may_land_late_and_excuses_no_other() {
        let checker = Checker::new(&Catalogue::numbered(1), 64);
        let (lost, lost_value) = begin(&checker, 0);
        checker.end_writes(&lost, false);
        let replaced = save(&checker, 0);
        save(&checker, 0);
        assert!(accepts(&checker, &lost_value) && !accepts(&checker, &replaced));
    }
}
