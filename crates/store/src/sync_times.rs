//! How long the syncs of this process's logs take, for its metrics.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

static OBSERVER: OnceLock<fn(Duration)> = OnceLock::new();

/// From now on `observer` hears of each sync. Only the first call counts.
pub fn observe_syncs(observer: fn(Duration)) {
    OBSERVER.get_or_init(|| observer);
}

pub(crate) fn timed<T>(sync: impl FnOnce() -> T) -> T {
    let (started, result) = (Instant::now(), sync());
    OBSERVER.get().inspect(|observer| observer(started.elapsed()));
    result
}
