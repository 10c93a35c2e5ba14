//! What the log and the table of one open disk share, and how each records the other's progress.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::error::{DiskError, damaged};

pub(crate) const DAMAGE_NOTE: &str = "damage";
/// Guessed. Small, since each file is allocated in full and a thousand servers may share a disk.
pub(crate) const LOG_FILE_BYTES: u64 = 2 << 20;
/// A longer file is served before the pass over it has ended. Derived: a disk reads this in a second or so.
pub(crate) const OPENED_WHOLE_BYTES_MAX: u64 = 256 << 20;

/// How to open a real disk.
#[derive(Clone)]
pub struct Options {
    /// A folder for the store alone. It is created if need be.
    pub folder: PathBuf,
    /// Names whose disk this is. A disk that was made for another owner is refused, and left as it is.
    pub owner: u64,
    /// The most bytes of keys and values that the table will hold. It only sizes address space.
    pub table_bytes_max: u64,
    /// Called from a background thread whenever a ticket is reached.
    pub on_progress: Arc<dyn Fn() + Send + Sync>,
    /// Called from any thread when the open disk fails or proves damaged. It should log the error
    /// and end the process. If it returns, a failed write never reaches its ticket, and a failed
    /// read panics. Damage is recorded first, so that the next [`crate::open`] reports it too.
    pub on_failure: Arc<dyn Fn(DiskError) + Send + Sync>,
}

/// What the log, the table and their threads share.
pub(crate) struct Context {
    pub options: Options,
    /// The folder with the files in use.
    pub current: PathBuf,
    /// The size at which the log begins a new file.
    pub log_file_bytes: u64,
    /// A table of more bytes is served before all of it has been read. A salvaged one never is.
    pub opened_whole_bytes_max: u64,
    /// Whether the table has packs that haven't been read since it was opened, and whether somebody waits for that.
    pub has_unchecked_packs: AtomicBool,
    pub is_check_awaited: AtomicBool,
    /// The address space of the table that was opened last, beyond which its file can't grow.
    pub map_bytes: AtomicU64,
    /// How many commits each has made durable, over all incarnations. Each append to the log is one.
    pub log_commits: AtomicU64,
    pub table_commits: AtomicU64,
    /// How many pairs, and KiB of them, the table's writer has handled.
    pub table_steps: Arc<AtomicU64>,
    /// The folder's lock.
    pub lock: File,
}

/// How many commits the log and the table had made, as one of them recorded it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Commits {
    pub log: u64,
    pub table: u64,
}

impl Context {
    pub fn new(options: Options, current: PathBuf, lock: File) -> Self {
        let log_file_bytes = LOG_FILE_BYTES;
        Self {
            options,
            current,
            log_file_bytes,
            opened_whole_bytes_max: u64::MAX,
            has_unchecked_packs: false.into(),
            is_check_awaited: false.into(),
            map_bytes: Default::default(),
            log_commits: 0.into(),
            table_commits: 0.into(),
            table_steps: Arc::default(),
            lock,
        }
    }

    pub fn commits(&self) -> Commits {
        Commits {
            log: self.log_commits.load(Ordering::Acquire),
            table: self.table_commits.load(Ordering::Acquire),
        }
    }

    /// Reports through [`Options::on_failure`] that the open disk can no longer be used.
    pub fn report(&self, error: DiskError) {
        if let DiskError::Damaged(reason) = &error {
            // Without the note, the next open still finds any damage that has reached the disk.
            let _ = fs::write(self.current.join(DAMAGE_NOTE), reason);
        }
        (self.options.on_failure)(error.explained(&self.options.folder));
    }

    /// The result of a read. There is no right answer to give in place of a failed one.
    pub fn or_stop<T>(&self, result: Result<T, DiskError>) -> T {
        result.unwrap_or_else(|error| {
            self.report(error.clone());
            panic!("{error}")
        })
    }
}

/// Makes the names in a folder durable.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub(crate) fn encode_numbers(numbers: &[u64]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_le_bytes()).collect()
}

/// The numbers at the start of a record, and the rest of it.
pub(crate) fn decode_numbers<const COUNT: usize>(
    record: &[u8],
) -> Result<([u64; COUNT], &[u8]), DiskError> {
    let (numbers, rest) =
        record.split_at_checked(COUNT * 8).ok_or_else(|| damaged("a record is too short"))?;
    Ok((std::array::from_fn(|place| u64::from_le_bytes(numbers.as_chunks().0[place])), rest))
}
