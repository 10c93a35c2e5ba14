//! Probes prove that a rare path ran. They count per thread, and vanish from release builds.

use std::cell::RefCell;
use std::collections::BTreeMap;

thread_local! {
    static HITS: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Notes that the path called `name` ran.
#[inline]
pub fn hit(name: &'static str) {
    if cfg!(debug_assertions) {
        HITS.with_borrow_mut(|hits| *hits.entry(name).or_default() += 1);
    }
}

/// Returns this thread's counts, and starts them afresh.
pub fn take() -> BTreeMap<&'static str, u64> {
    HITS.take()
}
