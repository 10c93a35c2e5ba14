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
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::Disk;
use crate::context::{Context, DAMAGE_NOTE, Options, sync_folder};
use crate::error::{DiskError, require};
use crate::log::FileLog;
use crate::manifest::Manifest;
use crate::table::FileTable;

const CURRENT: &str = "current";
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// Opens or creates a disk, and checks all of it. Call it on the thread that will use the disk.
pub fn open(options: Options) -> Result<Disk, DiskError> {
    let lock = lock(&options.folder)?;
    let current = options.folder.join(CURRENT);
    let context = Arc::new(Context::new(options, current, lock));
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
        let (current, lock) = (folder.into(), lock(folder).unwrap());
        Arc::new(Context::new(options, current, lock))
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
