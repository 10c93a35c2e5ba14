//! One router against a fake cluster. Every query's fan-out is checked against what was sent.

mod bundles;
mod cold_cells;
mod costs;
mod crowds;
mod cutoffs;
mod failover;
mod fake_cluster;
mod finding;
mod guard;
mod hints;
mod outages;
mod overload;
mod preferring;
mod restarting;
mod siblings;
mod silences;
mod surging;
mod windows;
mod witnesses;
mod writing;

use bytes::Bytes;
use huddle_router::{Answered, Found, Options, Reads};

fn reading(reads: Reads) -> Options {
    Options { reads, ..Options::default() }
}

fn plain() -> Options {
    reading(Reads::Leader)
}

/// The fake cluster makes each key its own value.
#[track_caller]
fn assert_whole(answered: &Answered) {
    let own_value = |key: &Bytes| Found::Value(key.clone());
    assert_eq!(answered.found, answered.keys.to_vec().iter().map(own_value).collect::<Vec<_>>());
}
