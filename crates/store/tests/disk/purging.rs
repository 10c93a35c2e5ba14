//! The log's files stay in proportion to its entries, however long it is used.

use std::path::Path;

use bytes::Bytes;
use huddle_store::{Disk, LogEntry, LogWrite};

use crate::{open, wait_until};

const ENTRY_BYTES: usize = 1 << 20;

fn write(disk: &mut Disk, index: u64, discard_through: Option<u64>) {
    let entries = vec![LogEntry { index, term: 1, command: Bytes::from(vec![7; ENTRY_BYTES]) }];
    let ticket = disk.log.write(LogWrite { clear: false, entries, state: None, discard_through });
    wait_until(|| disk.log.synced() >= ticket);
}

fn log_mebibytes(folder: &Path) -> u64 {
    let files = std::fs::read_dir(folder.join("current/log")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum::<u64>() >> 20
}

#[test]
fn entries_that_a_purge_copied_leave_the_disk_once_they_are_discarded() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    for first in (1..100).step_by(4) {
        // Three entries outlive their files while the fourth is overwritten, so a purge copies them.
        (first..first + 3).for_each(|index| write(&mut disk, index, Some(first - 1)));
        (0..30).for_each(|_| write(&mut disk, first + 3, None));
        let used = log_mebibytes(folder.path());
        assert!(used < 40, "{used} MiB of files hold 4 MiB of entries");
    }
    drop(disk);
    assert_eq!(open(folder.path()).unwrap().log.recover().entries.len(), 4);
}
