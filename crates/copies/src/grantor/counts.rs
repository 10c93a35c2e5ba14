//! A multiset of items.

use huddle_base::SeededMap;
use huddle_wire::KeyHash;

/// How often each item has been added, and not removed.
#[derive(Debug, Default)]
pub struct Counts {
    counts: SeededMap<KeyHash, u32>,
    /// Whether the last of some item has gone, since the user cleared this.
    pub(super) has_shrunk: bool,
}

impl Counts {
    /// Adds each once.
    pub fn add(&mut self, items: &[KeyHash]) {
        items.iter().for_each(|&item| *self.counts.entry(item).or_default() += 1);
    }

    /// Removes what was added.
    pub fn remove(&mut self, items: &[KeyHash]) {
        for item in items {
            let count = self.counts.get_mut(item).expect("only what was added is removed");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(item);
                self.has_shrunk = true;
            }
        }
    }

    /// Whether all that was added has been removed.
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// Whether it has any of them.
    pub fn has_any(&self, items: &[KeyHash]) -> bool {
        !self.counts.is_empty() && items.iter().any(|item| self.counts.contains_key(item))
    }
}
