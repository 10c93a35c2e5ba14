//! What it costs to open a table, which is most of a restart.

use huddle_store::Disk;

use crate::{Failures, checkpoint, open, open_as_large};

/// Only this thread's, so that neither other tests nor the check that follows a start count.
fn bytes_read_by(open: impl FnOnce() -> Disk) -> usize {
    let so_far = || -> usize {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let (before, _disk) = (so_far(), open());
    so_far() - before
}

/// Bug 337.
#[test]
fn a_large_table_is_opened_without_reading_its_packs() {
    let (folder, items, value_bytes) = (tempfile::tempdir().unwrap(), 5000, 4000);
    let mut disk = open(folder.path()).unwrap();
    (0..items).for_each(|item: usize| disk.table.put(&item.to_be_bytes(), vec![7; value_bytes]));
    checkpoint(&mut disk);
    drop(disk);
    let as_small = bytes_read_by(|| open(folder.path()).unwrap());
    assert!(as_small > items * value_bytes, "set-up: packs aren't read on this thread");
    let as_large = bytes_read_by(|| open_as_large(folder.path(), Failures::default()).unwrap());
    assert!(as_large < as_small / 10, "it read {as_large} of {as_small} bytes");
}
