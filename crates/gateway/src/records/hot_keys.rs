//! `HUDDLE.HOTKEYS`: counts the keys that this gateway's commands name, for a few seconds.
//!
//! No command waits for the count. One that finds it locked is left out, and the others stand for it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_commands::words::number;
use huddle_commands::{Error, Reply};
use huddle_redis::table::Spec;
use huddle_redis::{Right, Settings};
use huddle_wire::keyspace::Database;
use serde_json::{Value, json};

/// At this many keys, the colder half is forgotten. Guessed: a few megabytes at most.
const KEYS_MAX: usize = 1 << 14;
/// Derived: under the time for which `huddle` waits for a reply.
const SECONDS_MAX: u64 = 20;
const NAMED_MAX: usize = 1000;

#[derive(Debug, Default)]
pub struct HotKeys {
    is_counting: AtomicBool,
    keys_missed: AtomicU64,
    tally: Mutex<Tally>,
}

#[derive(Debug, Default)]
struct Tally {
    /// Reads and writes.
    counts: SeededMap<(Database, Box<[u8]>), [u64; 2]>,
    keys: u64,
}

/// Ends a count, even if its client has gone.
struct Counting<'a>(&'a AtomicBool);

impl Drop for Counting<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl HotKeys {
    #[inline]
    pub fn observe(&self, settings: &Settings, spec: &Spec, arguments: &[Bytes]) {
        if self.is_counting.load(Relaxed) && settings.right != Right::Unauthenticated {
            self.add(settings.database.unwrap_or_default(), spec, arguments);
        }
    }

    #[cold]
    fn add(&self, database: Database, spec: &Spec, arguments: &[Bytes]) {
        let Some(keys) = spec.keys_in(arguments) else { return };
        match self.tally.try_lock() {
            Ok(mut tally) => keys.for_each(|key| tally.add(database, key, spec.writes())),
            Err(_) => _ = self.keys_missed.fetch_add(keys.len() as u64, Relaxed),
        }
    }

    /// `HUDDLE.HOTKEYS seconds count`
    pub async fn answer(&self, words: &[Bytes]) -> Result<Reply, Error> {
        let (seconds, count) = (number(&words[0])?, number(&words[1])?);
        if !(1..=SECONDS_MAX).contains(&seconds) || count > NAMED_MAX {
            return Err(
                format!("ERR it takes 1 to {SECONDS_MAX} s, and up to {NAMED_MAX} keys").into()
            );
        } else if self.is_counting.swap(true, Relaxed) {
            return Err("ERR this gateway's keys are being counted already".into());
        }
        let (_counting, _stragglers) = (Counting(&self.is_counting), self.take());
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        let (tally, missed) = self.take();
        let weight = (tally.keys + missed) as f64 / (tally.keys.max(1) * seconds) as f64;
        let [read, written] = [0, 1].map(|kind| tally.hottest(kind, count, weight));
        Ok(Reply::bulk(json!({ "read": read, "written": written }).to_string()))
    }

    fn take(&self) -> (Tally, u64) {
        let mut tally = self.tally.lock().expect("no holder of the lock panics");
        (std::mem::take(&mut tally), self.keys_missed.swap(0, Relaxed))
    }
}

impl Tally {
    fn add(&mut self, database: Database, key: &[u8], writes: bool) {
        if self.counts.len() == KEYS_MAX {
            // Writes are fewer, and mustn't be crowded out by reads.
            let floors = [0, 1].map(|kind| {
                let mut counts = Vec::from_iter(self.counts.values().map(|it| it[kind]));
                *counts.select_nth_unstable(KEYS_MAX * 3 / 4).1
            });
            self.counts.retain(|_, counts| counts[0] > floors[0] || counts[1] > floors[1]);
        }
        let key = &key[..key.len().min(huddle_wire::limits::KEY_BYTES_MAX)];
        self.counts.entry((database, key.into())).or_default()[usize::from(writes)] += 1;
        self.keys += 1;
    }

    fn hottest(&self, kind: usize, count: usize, weight: f64) -> Vec<Value> {
        let mut all = Vec::from_iter(self.counts.iter().filter(|(_, counts)| counts[kind] > 0));
        all.sort_unstable_by_key(|&(place, counts)| (std::cmp::Reverse(counts[kind]), place));
        let describe = |((database, key), counts): (&(Database, Box<[u8]>), &[u64; 2])| {
            let (key, rate) = (key.escape_ascii().to_string(), counts[kind] as f64 * weight);
            json!({ "key": key, "database": database.number(), "per_second": rate })
        };
        all.into_iter().take(count).map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_keeps_its_count_among_more_keys_than_fit() {
        let (mut tally, database) = (Tally::default(), Database::default());
        for number in 0..200_000_u32 {
            tally.add(database, &(number / 4).to_le_bytes(), false);
            (number % 100 == 0).then(|| tally.add(database, b"tea", false));
            (number % 50_000 == 0).then(|| tally.add(database, b"stock", true));
        }
        assert!(tally.counts.len() <= KEYS_MAX);
        let hot = |key, rate| [json!({ "key": key, "database": 0, "per_second": rate })];
        assert_eq!(tally.hottest(0, 1, 0.5), hot("tea", 1000.0));
        assert_eq!(tally.hottest(1, 9, 0.5), hot("stock", 2.0));
    }
}
