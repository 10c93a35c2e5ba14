//! What a run that is guessing may take a missing key to hold.
//!
//! A loop that relies on each of its keys fails on one that is absent, and so would find one key in each run.
//! But its keys are mostly alike. So a missing one gets the record of a key that the same command has just
//! read, and whose name is the most like its own.

use std::collections::{BinaryHeap, VecDeque};

use bytes::Bytes;
use huddle_base::{SeededMap, SeededSet};

/// How many of the latest reads are remembered. Guessed: more than one turn of a loop has.
const RECENT_MAX: usize = 16;
/// A run is going round in a circle if it comes to no new key, and uses a stand-in so many times more than it
/// used the keys that it was given. Guessed.
const EXTRA_USES_MAX: usize = 16;

pub(crate) struct StandIns<'a> {
    records: SeededMap<&'a Bytes, &'a Bytes>,
    /// Each command's name, key and record, the latest last.
    recent: VecDeque<(&'static str, &'a Bytes, &'a Bytes)>,
    stood_in: SeededSet<Bytes>,
    /// How often each key has been used since the run last came to a missing one.
    uses: SeededMap<Bytes, usize>,
    /// How often the run used its second busiest key before it guessed. The busiest may serve every turn of a loop.
    usual_uses: usize,
}

impl<'a> StandIns<'a> {
    pub fn new(records: &'a [(Bytes, Option<Bytes>)]) -> Self {
        let existing = records.iter().filter_map(|(key, stored)| Some((key, stored.as_ref()?)));
        Self {
            records: existing.collect(),
            recent: VecDeque::new(),
            stood_in: SeededSet::default(),
            uses: SeededMap::default(),
            usual_uses: 0,
        }
    }

    pub fn note(&mut self, command: &'static str, key: &Bytes) {
        let Some((&key, &record)) = self.records.get_key_value(key) else { return };
        self.recent.retain(|it| (it.0, it.1) != (command, key));
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back((command, key, record));
    }

    /// Counts a command on these keys. In a chain, a stand-in is the record that named it, and so names itself.
    pub fn is_circling(&mut self, keys: &[Bytes]) -> bool {
        keys.iter().any(|key| {
            let uses = self.uses.entry(key.clone()).or_default();
            *uses += 1;
            *uses > self.usual_uses + EXTRA_USES_MAX && self.stood_in.contains(key)
        })
    }

    pub fn record_for(&mut self, command: &str, key: &Bytes) -> Option<Bytes> {
        let uses = std::mem::take(&mut self.uses);
        if self.stood_in.is_empty() {
            let mut counts = BinaryHeap::from_iter(uses.into_values());
            counts.pop();
            self.usual_uses = counts.pop().unwrap_or(0);
        }
        self.stood_in.insert(key.clone());
        let candidates = self.recent.iter().filter(|it| it.0 == command);
        candidates.max_by_key(|it| likeness(it.1, key)).map(|it| it.2.clone())
    }
}

/// Whether two names differ only in their numbers, whether only in words that have a digit, as most ids do, and how many
/// bytes they share at their starts and at their ends.
fn likeness(one: &[u8], other: &[u8]) -> (bool, bool, usize) {
    let [letters, other_letters] =
        [one, other].map(|it| it.iter().filter(|it| !it.is_ascii_digit()));
    let [words, other_words] = [one, other].map(|name| {
        name.split(|it| !it.is_ascii_alphanumeric()).filter(|it| !it.iter().any(u8::is_ascii_digit))
    });
    let is_same = |(left, right): &(&u8, &u8)| left == right;
    let shared_bytes = one.iter().zip(other).take_while(is_same).count()
        + one.iter().rev().zip(other.iter().rev()).take_while(is_same).count();
    (letters.eq(other_letters), words.eq(other_words), shared_bytes)
}
