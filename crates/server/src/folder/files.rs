//! A folder's small files. Each ends with a checksum, and is replaced whole.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use xxhash_rust::xxh3::xxh3_64;

/// A file ends with a line of sixteen hexadecimal digits, between two newlines.
const CHECKSUM_BYTES: usize = 18;

/// The most that a disk is sure to write whole.
const SECTOR_BYTES: usize = 512;

/// A file that other threads write too.
#[derive(Default)]
pub(super) struct SyncedFile {
    /// The latest contents that are to be written.
    wanted: Mutex<Option<Vec<u8>>>,
    /// Held throughout a write, so that none replaces a later one.
    writing: Mutex<()>,
    /// Whether it need only outlast the process, and so waits for no sync.
    is_hasty: bool,
}

impl SyncedFile {
    pub(super) fn hasty() -> Self {
        Self { is_hasty: true, ..Self::default() }
    }

    /// Says whether no other contents were waiting.
    pub(super) fn want(&self, encoded: Vec<u8>) -> bool {
        self.wanted.lock().expect("nothing panics with it").replace(encoded).is_none()
    }

    /// Returns once what was last wanted is synced, by this thread or another. A failure is acted on
    /// before any other writer may take the file for synced.
    pub(super) fn write(&self, folder: &Path, name: &str, on_failure: impl FnOnce(io::Error)) {
        let _writing = self.writing.lock().expect("nothing panics with it");
        let wanted = self.wanted.lock().expect("nothing panics with it").take();
        if let Some(encoded) = wanted {
            let save = if self.is_hasty { write } else { write_and_sync };
            let saved = overwrite(folder, name, &encoded).and_then(|file| match file {
                Some(_) if self.is_hasty => Ok(()),
                Some(file) => file.sync_data(),
                None => save(folder, name, &encoded),
            });
            saved.unwrap_or_else(on_failure);
        }
    }

    /// Writes `encoded` on another thread. At most one writes and one waits, however slow the disk is.
    pub(super) fn write_soon(
        self: &Arc<Self>,
        folder: &Path,
        name: &'static str,
        encoded: Vec<u8>,
        on_failure: fn(io::Error) -> !,
    ) {
        if self.want(encoded) {
            let (file, folder) = (Arc::clone(self), folder.to_owned());
            let write = move || file.write(&folder, name, |it| on_failure(it));
            let thread = std::thread::Builder::new().name("sync-file".into());
            thread.spawn(write).unwrap_or_else(|error| on_failure(error));
        }
    }

    pub(super) fn is_unsynced(&self) -> bool {
        let SyncedFile { wanted, writing, .. } = self;
        // In this order, since a writer holds the second before it empties the first.
        wanted.lock().expect("nothing panics with it").is_some() || writing.try_lock().is_err()
    }
}

/// Replaces a file in place, if it keeps its length and lies in one sector. That can't tear, and costs far less.
fn overwrite(folder: &Path, name: &str, contents: &[u8]) -> io::Result<Option<File>> {
    let length = contents.len() + CHECKSUM_BYTES;
    let Some(file) = or_missing(File::options().write(true).open(folder.join(name)))? else {
        return Ok(None);
    };
    if length > SECTOR_BYTES || file.metadata()?.len() != length as u64 {
        return Ok(None);
    }
    file.write_all_at(&[contents, checksum(contents).as_bytes()].concat(), 0)?;
    Ok(Some(file))
}

/// A file's contents; none if it is missing or fails its checksum.
pub(super) fn read(folder: &Path, name: &str) -> io::Result<Option<Vec<u8>>> {
    Ok(or_missing(fs::read(folder.join(name)))?.and_then(unseal))
}

/// A power loss may take it back, or damage the file.
pub(super) fn write(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    fs::rename(draft(folder, name, contents)?.1, folder.join(name))
}

/// A crash leaves either the old file or the new one.
pub(super) fn write_and_sync(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let (file, draft) = draft(folder, name, contents)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(name))?;
    File::open(folder)?.sync_all()
}

/// Writes what is to replace a file, beside it.
fn draft(folder: &Path, name: &str, contents: &[u8]) -> io::Result<(File, PathBuf)> {
    let draft = folder.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&[contents, checksum(contents).as_bytes()].concat())?;
    Ok((file, draft))
}

pub(super) fn unseal(mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let found = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
    (found == checksum(&bytes).as_bytes()).then_some(bytes)
}

pub(super) fn checksum(contents: &[u8]) -> String {
    format!("\n{:016x}\n", xxh3_64(contents))
}

/// Turns "no such file" into none.
pub(super) fn or_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
