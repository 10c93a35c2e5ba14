//! Checks and repairs the log's files before raft-engine opens them.
//!
//! The engine creates a file first, and writes its header afterwards, so a crash can leave the newest
//! file without one. The engine would repair that itself, but with the header of an older version,
//! and it would also empty a file full of records whose header has a flipped bit. No checksum covers
//! a header, and the engine allocates as much memory as its alignment field says.
//!
//! So the engine only ever sees files with exactly our header. A newest file that holds no record
//! gets that header. Any other file without it is damage, and is left as it is.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use huddle_base::planted::{self, Bug};

use crate::DiskError;
use crate::context::sync_folder;
use crate::error::require;

/// The engine's magic string, version 2, and an alignment of zero.
const HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
/// The extensions of the engine's two sequences of files: new records, and those a purge has copied.
const QUEUES: [&str; 2] = ["raftlog", "rewrite"];
const LOCK_FILE: &str = "LOCK";

/// Checks every header, and finishes a file whose creation a crash interrupted.
pub(crate) fn prepare(folder: &Path) -> Result<(), DiskError> {
    if !folder.try_exists()? {
        return Ok(());
    }
    // The disk's own lock keeps others out. The engine's may outlive its holder by a moment, and the
    // engine wouldn't wait for it.
    if folder.join(LOCK_FILE).try_exists()? {
        fs::remove_file(folder.join(LOCK_FILE))?;
    }
    for queue in QUEUES {
        let files = files_of(folder, queue)?;
        for path in &files {
            if !has_header(path)? {
                let is_unfinished = files.last() == Some(path) && holds_no_record(path)?;
                require(is_unfinished, "a log file's header is corrupt")?;
                if planted::is_on(Bug::LeaveLogFileWithoutHeader) {
                    continue;
                }
                let file = File::options().write(true).open(path)?;
                file.write_all_at(HEADER, 0)?;
                file.set_len(HEADER.len() as u64)?;
            }
        }
    }
    Ok(())
}

/// Gives every file the right header, whatever it had. Only for a copy of a damaged log.
pub(crate) fn overwrite_headers(folder: &Path) -> Result<(), DiskError> {
    for queue in QUEUES {
        for path in files_of(folder, queue)? {
            File::options().write(true).open(path)?.write_all_at(HEADER, 0)?;
        }
    }
    Ok(())
}

/// Makes durable what the engine has just read or created. After a kill, the newest files and their
/// names may be only in the kernel's cache, and the engine doesn't sync the first file of a queue.
///
/// The bytes are written again first. If the last incarnation stopped at a failed sync, Linux has
/// marked its pages as clean: they can be read, but no later sync would save them.
pub(crate) fn sync(folder: &Path) -> Result<(), DiskError> {
    for queue in QUEUES {
        if let Some(newest) = files_of(folder, queue)?.last() {
            let file = File::options().write(true).open(newest)?;
            file.write_all_at(&fs::read(newest)?, 0)?;
            file.sync_all()?;
        }
    }
    Ok(sync_folder(folder)?)
}

/// Oldest first: the names are numbers of a fixed width.
fn files_of(folder: &Path, queue: &str) -> Result<Vec<PathBuf>, DiskError> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == queue) {
            files.push(path);
        }
    }
    files.sort_unstable();
    Ok(files)
}

fn has_header(path: &Path) -> Result<bool, DiskError> {
    let mut start = Vec::new();
    File::open(path)?.take(HEADER.len() as u64).read_to_end(&mut start)?;
    Ok(start == HEADER)
}

fn holds_no_record(path: &Path) -> Result<bool, DiskError> {
    Ok(fs::read(path)?.iter().skip(HEADER.len()).all(|byte| *byte == 0))
}
