//! What it costs to open a table, which is most of a restart.

use std::time::Duration;

use crate::{checkpoint, open};

const TABLE_BYTES: usize = 24 << 20;
const KEY_BYTES: usize = 40;

/// Only this thread's, so that other work on the machine doesn't count.
fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap()
}

fn work_to_open(value_bytes: usize) -> Duration {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    for number in 0..TABLE_BYTES / (KEY_BYTES + value_bytes) {
        disk.table.put(format!("{number:KEY_BYTES$}").as_bytes(), vec![7; value_bytes]);
    }
    checkpoint(&mut disk);
    drop(disk);
    let once = |_| {
        let began = cpu_time();
        let _disk = open(folder.path()).unwrap();
        cpu_time() - began
    };
    (0..3).map(once).min().unwrap()
}

// Expected to fail: bug 337.
#[test]
#[should_panic(expected = "small values take")]
fn the_work_depends_on_the_bytes_and_not_on_the_number_of_items() {
    let (small, large) = (work_to_open(60), work_to_open(2000));
    assert!(small < large * 3 / 2, "small values take {small:?}, and large ones {large:?}");
}
