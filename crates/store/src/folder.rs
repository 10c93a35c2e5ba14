//! Opens the real disk in a folder.
//!
//! ```text
//! lock                  held by the one process that has the disk open
//! current/manifest      the format and the table's file; written last, and replaced atomically
//! current/log/          the log, on raft-engine
//! current/table-N       the table, on LMDB
//! current/damage        why a running process gave the disk up
//! damaged/              the last `current` that was discarded; an operator may delete it
//! ```
//!
//! A disk that opens has been read and checked in full. Its log and its table also each record how
//! far the other had got, so one can't go back in time alone. Both going back together can't be
//! seen from here: that is an old disk, which the replica handles.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::Disk;
use crate::log::FileLog;
use crate::manifest::Manifest;
use crate::table::FileTable;

const CURRENT: &str = "current";
const DAMAGE_NOTE: &str = "damage";
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// Why a disk can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// The files are corrupt, cut short or partly missing. Call [`discard`], and start empty.
    #[error("the disk is damaged: {0}")]
    Damaged(String),
    /// A read, write or sync failed, perhaps because the disk is full. The files may be fine.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The files are in a format that this version doesn't know. They must be left alone.
    #[error("the files are in format {0}, which this version can't read")]
    UnknownFormat(u32),
}

/// How to open a real disk.
#[derive(Clone)]
pub struct Options {
    /// A folder for the store alone. It is created if need be.
    pub folder: PathBuf,
    /// The most bytes of keys and values that the table will hold. It only sizes address space.
    pub table_bytes_max: u64,
    /// Called from a background thread whenever a ticket is reached.
    pub on_progress: Arc<dyn Fn() + Send + Sync>,
    /// Called from any thread when the open disk fails or proves damaged. It should log the error
    /// and end the process. If it returns, a failed write never reaches its ticket, and a failed
    /// read panics. Damage is recorded first, so that the next [`open`] reports it too.
    pub on_failure: Arc<dyn Fn(DiskError) + Send + Sync>,
}

/// What the log, the table and their threads share.
pub(crate) struct Context {
    pub options: Options,
    /// The folder with the files in use.
    pub current: PathBuf,
    /// How many commits each has made durable, over all lives.
    pub log_commits: AtomicU64,
    pub table_commits: AtomicU64,
    _lock: File,
}

/// How many commits the log and the table had made, as one of them recorded it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Commits {
    pub log: u64,
    pub table: u64,
}

/// Opens or creates a disk, and checks all of it. Call it on the thread that will use the disk.
pub fn open(options: Options) -> Result<Disk, DiskError> {
    let lock = lock(&options.folder)?;
    let current = options.folder.join(CURRENT);
    let context = Arc::new(Context {
        options,
        current,
        log_commits: 0.into(),
        table_commits: 0.into(),
        _lock: lock,
    });
    if !context.current.try_exists()? {
        return create(context);
    }

    let manifest = Manifest::read(&context.current)?;
    if let Ok(note) = fs::read(context.current.join(DAMAGE_NOTE)) {
        return Err(DiskError::Damaged(String::from_utf8_lossy(&note).into_owned()));
    }
    let (table, by_table) = FileTable::open(context.clone(), manifest)?;
    let (log, by_log) = FileLog::open(context)?;
    require(by_table.table >= by_log.table, "the table is older than the log says")?;
    require(by_log.log >= by_table.log, "the log is older than the table says")?;
    Ok(Disk { log: Box::new(log.start()?), table: Box::new(table) })
}

fn create(context: Arc<Context>) -> Result<Disk, DiskError> {
    fs::create_dir(&context.current)?;
    let manifest = Manifest { table_generation: 1 };
    let table = FileTable::create(context.clone(), manifest)?;
    let log = FileLog::create(context.clone())?.start()?;
    manifest.write(&context.current)?;
    // The folder may be new, and so may those above it. One that we can't read is not ours.
    for folder in context.options.folder.canonicalize()?.ancestors() {
        File::open(folder).map_or(Ok(()), |folder| folder.sync_all()).or_else(ignore_read_only)?;
    }
    Ok(Disk { log: Box::new(log), table: Box::new(table) })
}

fn ignore_read_only(error: io::Error) -> io::Result<()> {
    if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) {
        Ok(())
    } else {
        Err(error)
    }
}

/// Sets a damaged disk's contents aside, so that the next [`open`] finds it empty.
pub fn discard(folder: &Path) -> Result<(), DiskError> {
    let _lock = lock(folder)?;
    let (current, damaged) = (folder.join(CURRENT), folder.join("damaged"));
    if current.try_exists()? {
        if damaged.try_exists()? {
            fs::remove_dir_all(&damaged)?;
        }
        fs::rename(current, damaged)?;
    }
    Ok(sync_folder(folder)?)
}

fn lock(folder: &Path) -> Result<File, DiskError> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join("lock"))?;
    // A process that was just killed holds its lock a little longer.
    for _ in 0..LOCK_TRIES {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
    Err(DiskError::Failed(format!("{} is already in use", folder.display())))
}

impl Context {
    pub fn commits(&self) -> Commits {
        Commits {
            log: self.log_commits.load(Ordering::Acquire),
            table: self.table_commits.load(Ordering::Acquire),
        }
    }

    /// Tells the owner that the open disk is of no more use.
    pub fn report(&self, error: DiskError) {
        if let DiskError::Damaged(reason) = &error {
            // Without the note, the next open still finds any damage that has reached the disk.
            let _ = fs::write(self.current.join(DAMAGE_NOTE), reason);
        }
        (self.options.on_failure)(error);
    }

    /// The result of a read. There is no right answer to give in place of a failed one.
    pub fn or_stop<T>(&self, result: Result<T, DiskError>) -> T {
        result.unwrap_or_else(|error| {
            self.report(error.clone());
            panic!("{error}")
        })
    }
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
                Self::Damaged(format!("part of it is missing: {error}"))
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// Reports damage unless `condition` holds.
pub(crate) fn require(condition: bool, otherwise: &str) -> Result<(), DiskError> {
    if condition { Ok(()) } else { Err(damaged(otherwise)) }
}

pub(crate) fn damaged(reason: &str) -> DiskError {
    DiskError::Damaged(reason.to_owned())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Log, LogContents, LogEntry, LogWrite};

    fn context_in(folder: &Path) -> Arc<Context> {
        let options = Options {
            folder: folder.into(),
            table_bytes_max: 0,
            on_progress: Arc::new(|| {}),
            on_failure: Arc::new(|error| panic!("{error}")),
        };
        let (current, _lock) = (folder.into(), lock(folder).unwrap());
        Arc::new(Context {
            options,
            current,
            log_commits: 0.into(),
            table_commits: 0.into(),
            _lock,
        })
    }

    /// A log is found damaged, or has lost at most its tail, as it may in a crash.
    #[test]
    fn fuzz_logs() {
        let scratch = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let folder = scratch();
        let entry = |index| LogEntry { index, term: 1, command: "command".into() };
        let entries: Vec<_> = (1..=3).map(entry).collect();
        let mut log = FileLog::create(context_in(folder.path())).unwrap().start().unwrap();
        for entry in &entries {
            let ticket = log.write(LogWrite { entries: vec![entry.clone()], ..Default::default() });
            while log.synced() < ticket {
                std::thread::yield_now();
            }
        }
        drop(log);
        let file = Path::new("log/0000000000000001.raftlog");
        let sound = fs::read(folder.path().join(file)).unwrap();

        huddle_fuzz::fuzz_batches("log files", |random| {
            let folder = scratch();
            let context = context_in(folder.path());
            fs::create_dir(folder.path().join("log")).unwrap();
            huddle_fuzz::mutants(random, &[&sound], |bytes| {
                fs::write(folder.path().join(file), bytes).unwrap();
                match FileLog::open(context.clone()) {
                    Ok((log, _)) => {
                        let LogContents { state, entries: found } = log.recovered;
                        assert!(state.is_none() && entries.starts_with(&found));
                        true
                    }
                    Err(DiskError::Damaged(_)) => false,
                    Err(error) => panic!("damage was taken for a failing disk: {error}"),
                }
            })
        });
    }
}
