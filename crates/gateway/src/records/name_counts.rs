//! Counts by names that clients can choose, such as those of unknown commands.
//!
//! Invariants: the names are few, short, and safe to put in a log, a metric or `INFO`. All others are
//! counted together.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

/// As in Redis's `INFO errorstats`.
const NAMES_MAX: usize = 128;
/// Guessed: longer than any command of Redis with its subcommand.
const NAME_BYTES_MAX: usize = 40;
const OTHER: &str = "other";

#[derive(Debug, Default)]
pub struct NameCounts(Mutex<BTreeMap<String, u64>>);

impl NameCounts {
    /// The first time, it returns the name under which it counted.
    pub fn add<'a>(&self, name: &'a str, count: u64) -> Option<&'a str> {
        let mut counts = self.counts();
        let is_plain = (1..=NAME_BYTES_MAX).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-|".contains(&byte));
        let has_room = counts.len() < NAMES_MAX || counts.contains_key(name);
        let name = if is_plain && has_room { name } else { OTHER };
        if let Some(total) = counts.get_mut(name) {
            *total += count;
            return None;
        }
        counts.insert(name.to_owned(), count);
        Some(name)
    }

    pub fn all(&self) -> BTreeMap<String, u64> {
        self.counts().clone()
    }

    fn counts(&self) -> MutexGuard<'_, BTreeMap<String, u64>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_are_odd_or_too_many_are_counted_together() {
        let counts = NameCounts::default();
        assert_eq!([counts.add("lpush", 1), counts.add("lpush", 2)], [Some("lpush"), None]);
        assert_eq!(counts.add("a\"b", 1), Some(OTHER));
        (0..1000).for_each(|number| _ = counts.add(&number.to_string(), 1));
        counts.add("lpush", 1);
        let all = counts.all();
        assert_eq!((all.len(), all["lpush"], all.values().sum()), (NAMES_MAX, 4, 1005));
    }
}
