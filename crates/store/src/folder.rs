//! Opens the real disk in a folder, and sets aside one that is given up.
//!
//! ```text
//! lock                  held by the one process that has the disk open
//! current/manifest      the format and the table's file; replaced atomically
//! current/log/          the log, on raft-engine
//! current/log-synced    how far the log is known to be synced
//! current/table-N       the table, on LMDB
//! current/damage        why a running process gave the disk up
//! draft/                a disk that is being made; it is renamed to `current` once it is whole
//! kept/                 a disk that was given up, while its replacement has not caught up
//! replaced/             the same disk afterwards; an operator may delete it
//! abandoned/            the last replacement that was given up before it caught up; likewise
//! ```
//!
//! `kept` may be the last copy of its data. Nothing here changes, overwrites or deletes it.
//!
//! A disk that opens has been read and checked in full. Its log and its table also each record how
//! far the other had got, so one can't go back in time alone. Both going back together can't be
//! seen from here: that is an old disk, which the replica handles.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::context::{
    Context, DAMAGE_NOTE, LOG_FILE_BYTES, OPENED_WHOLE_BYTES_MAX, Options, sync_folder,
};
use crate::error::{DiskError, require};
use crate::log::FileLog;
use crate::manifest::Manifest;
use crate::table::FileTable;
use crate::{Disk, LogWrite};

const LOCK: &str = "lock";
const CURRENT: &str = "current";
pub(crate) const DRAFT: &str = "draft";
pub(crate) const KEPT: &str = "kept";
const REPLACED: &str = "replaced";
const ABANDONED: &str = "abandoned";
/// How often a held lock is tried. Guessed: with the pause, that is two seconds.
const LOCK_TRIES: u32 = 100;
/// The wait between those tries. Guessed.
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// Opens or creates a disk, and checks all of it: the values of a large table in the background, and each when it is read. Call it on the thread that will use the disk.
pub fn open(options: Options) -> Result<Disk, DiskError> {
    let folder = options.folder.clone();
    let sizes = Sizes::default();
    open_with(sizes, options).map_err(|error| error.explained(&folder))
}

/// Like [`open`], but it has checked every value when it returns.
pub fn open_checked(options: Options) -> Result<Disk, DiskError> {
    let folder = options.folder.clone();
    let sizes = Sizes { opened_whole_bytes_max: u64::MAX, ..Sizes::default() };
    open_with(sizes, options).map_err(|error| error.explained(&folder))
}

/// The sizes at which a disk changes its ways.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// The log begins a new file at this size.
    pub log_file_bytes: u64,
    /// A longer table is served before all of it has been read.
    pub opened_whole_bytes_max: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { log_file_bytes: LOG_FILE_BYTES, opened_whole_bytes_max: OPENED_WHOLE_BYTES_MAX }
    }
}

/// Like [`open`], for tests that want a small disk to act as a large one.
pub fn open_with(sizes: Sizes, options: Options) -> Result<Disk, DiskError> {
    let lock = lock(&options.folder)?;
    let current = options.folder.join(CURRENT);
    if !current.try_exists()? {
        create(&options, &lock)?;
    }
    let mut context = Context::new(options, current, lock);
    Sizes {
        log_file_bytes: context.log_file_bytes,
        opened_whole_bytes_max: context.opened_whole_bytes_max,
    } = sizes;
    let context = Arc::new(context);

    let manifest = Manifest::read(&context.current)?;
    if manifest.owner != context.options.owner {
        return Err(DiskError::Foreign);
    }
    if let Ok(note) = fs::read(context.current.join(DAMAGE_NOTE)) {
        return Err(DiskError::Damaged(String::from_utf8_lossy(&note).into_owned()));
    }
    let (table, by_table) = FileTable::open(context.clone(), manifest)?;
    let (log, by_log) = FileLog::open(context)?;
    require(by_table.table >= by_log.table, "the table is older than the log says")?;
    require(by_log.log >= by_table.log, "the log is older than the table says")?;
    Ok(Disk { log: Box::new(log.start()?), table: Box::new(table) })
}

/// A crash meanwhile leaves no `current`, and so nothing that could be taken for damage.
fn create(options: &Options, lock: &File) -> Result<(), DiskError> {
    let draft = empty_draft(&options.folder)?;
    let context = Arc::new(Context::new(options.clone(), draft, lock.try_clone()?));
    let manifest = Manifest { table_generation: 1, owner: options.owner };
    FileTable::create(context.clone(), manifest)?;
    FileLog::create(context.clone(), LogWrite::default())?;
    manifest.write(&context.current)?;
    promote_draft(&options.folder)
}

pub(crate) fn empty_draft(folder: &Path) -> Result<PathBuf, DiskError> {
    let draft = folder.join(DRAFT);
    remove_if_present(&draft)?;
    fs::create_dir(&draft)?;
    Ok(draft)
}

pub(crate) fn promote_draft(folder: &Path) -> Result<(), DiskError> {
    rename(folder, DRAFT, CURRENT)
}

/// Syncs a folder and all above it. One that we can't read is not ours.
pub fn sync_names(folder: &Path) -> io::Result<()> {
    let (real, given) = (folder.canonicalize()?, std::path::absolute(folder)?);
    // A link on the way has a name too.
    for folder in real.ancestors().chain(given.ancestors().filter(|it| !real.starts_with(it))) {
        File::open(folder).map_or(Ok(()), |folder| folder.sync_all()).or_else(ignore_read_only)?;
    }
    Ok(())
}

fn ignore_read_only(error: io::Error) -> io::Result<()> {
    if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) {
        Ok(())
    } else {
        Err(error)
    }
}

/// Sets a disk that can't be trusted aside, so that the next [`open`] finds an empty one.
pub fn give_up(folder: &Path) -> Result<(), DiskError> {
    let _lock = lock(folder)?;
    set_current_aside(folder)
}

/// Whether a disk was given up here, and its replacement has not caught up yet.
pub fn has_kept_disk(folder: &Path) -> Result<bool, DiskError> {
    Ok(folder.join(KEPT).try_exists()?)
}

/// Whether the disk here is seen to be another owner's. [`open`] and [`delete`] check for themselves.
pub fn is_foreign(folder: &Path, owner: u64) -> bool {
    Manifest::read(&folder.join(CURRENT)).is_ok_and(|manifest| manifest.owner != owner)
}

/// Notes that the open disk has caught up, so that the kept one is no longer the better of the two.
pub fn note_caught_up(folder: &Path) -> Result<(), DiskError> {
    if has_kept_disk(folder)? {
        // Usually gone already, which keeps this quick.
        remove_if_present(&folder.join(REPLACED))?;
        rename(folder, KEPT, REPLACED)?;
    }
    Ok(())
}

/// Deletes a disk that its group no longer needs. A kept disk stays, since it may be the last copy
/// of some data. It refuses a disk of another owner, or whose owner can't be read just now.
pub fn delete(folder: &Path, owner: u64) -> Result<(), DiskError> {
    match Manifest::read(&folder.join(CURRENT)) {
        Ok(manifest) if manifest.owner != owner => return Err(DiskError::Foreign),
        Ok(_) | Err(DiskError::Damaged(_)) => {}
        Err(error) => return Err(error),
    }
    let _lock = lock(folder)?;
    if folder.join(CURRENT).try_exists()? {
        // Renamed first, so that a crash doesn't leave half a disk in use.
        remove_if_present(&folder.join(DRAFT))?;
        rename(folder, CURRENT, DRAFT)?;
    }
    if has_kept_disk(folder)? {
        return remove_if_present(&folder.join(DRAFT));
    }
    remove_if_present(folder)
}

pub(crate) fn set_current_aside(folder: &Path) -> Result<(), DiskError> {
    if !folder.join(CURRENT).try_exists()? {
        return Ok(());
    }
    remove_if_present(&folder.join(ABANDONED))?;
    if has_kept_disk(folder)? {
        return rename(folder, CURRENT, ABANDONED);
    }
    // The disk that is being given up had caught up beyond this one.
    remove_if_present(&folder.join(REPLACED))?;
    rename(folder, CURRENT, KEPT)
}

fn rename(folder: &Path, from: &str, to: &str) -> Result<(), DiskError> {
    fs::rename(folder.join(from), folder.join(to))?;
    Ok(sync_folder(folder)?)
}

pub(crate) fn remove_if_present(folder: &Path) -> Result<(), DiskError> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => Ok(result?),
    }
}

/// Also syncs the folder's names. An earlier incarnation may have changed them and died before it
/// could, and a power loss must not undo a rename that this incarnation has acted on.
pub(crate) fn lock(folder: &Path) -> Result<File, DiskError> {
    fs::create_dir_all(folder)?;
    let file = File::options().write(true).create(true).truncate(false).open(folder.join(LOCK))?;
    // A process that was just killed holds its lock a little longer.
    for _ in 0..LOCK_TRIES {
        match file.try_lock() {
            Ok(()) => return Ok(sync_names(folder).map(|()| file)?),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
    Err(DiskError::Failed(format!("{} is already in use", folder.display())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Log, LogContents, LogEntry};

    fn context_in(folder: &Path) -> Arc<Context> {
        let options = Options {
            folder: folder.into(),
            owner: 0,
            table_bytes_max: 0,
            on_progress: Arc::new(|| {}),
            on_failure: Arc::new(|error| panic!("{error}")),
        };
        let (current, lock) = (folder.into(), lock(folder).unwrap());
        Arc::new(Context::new(options, current, lock))
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_failure_on_a_full_disk_says_that_it_is_full() {
        let (folder, (reports, reported)) =
            (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let mut context = Arc::into_inner(context_in(folder.path())).unwrap();
        // That file system never has room.
        context.options.folder = "/proc".into();
        context.options.on_failure = Arc::new(move |error| reports.send(error).unwrap());
        context.report(DiskError::Failed("the table: Input/output error".into()));
        assert!(reported.recv().unwrap().to_string().contains("it is full"));
    }

    /// A log is found damaged, or has lost at most its tail, as it may in a crash.
    #[test]
    #[ignore = "long"]
    fn fuzz_logs() {
        let scratch = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let folder = scratch();
        let entry = |index| LogEntry { index, term: 1, command: "command".into() };
        let entries: Vec<_> = (1..=3).map(entry).collect();
        FileLog::create(context_in(folder.path()), LogWrite::default()).unwrap();
        let mut log = FileLog::open(context_in(folder.path())).unwrap().0.start().unwrap();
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
