//! How raft-engine reaches its files, and how its failures are reported.
//!
//! The engine's own file layer drops the operating system's reason for an error, and answers a full
//! disk by creating more files. Ours keeps the reason, and the first failure is final.
//!
//! The engine answers a failed sync with a panic, which ends the process at once. It syncs its folder
//! without going through the file layer, so only a panic hook can turn all of those into reports.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::panic::{self, PanicHookInfo};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, Weak};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use rustix::fs::{FallocateFlags, fallocate};

use crate::DiskError;
use crate::context::{Context, sync_folder};

/// Holds the bytes that a recovery last cut from the end of a file.
pub(crate) const CUT_FILE: &str = "last-cut";
/// The first write to each allocated block makes its sync write the file system's own records too. So
/// an append up to this size writes zeroes ahead of itself. Guessed: for a larger one, writing every byte
/// twice would cost more.
const SMALL_APPEND_BYTES_MAX: usize = 16 << 10;
/// Derived: a disk writes this about as fast as one page.
const ZEROED_AHEAD_BYTES: u64 = 64 << 10;

thread_local! {
    /// The disk whose engine this thread called last.
    static DISK: RefCell<Weak<Context>> = const { RefCell::new(Weak::new()) };
}

/// From now on, a panic of the engine on this thread is reported as a failure of this disk.
pub(crate) fn report_panics_to(context: &Arc<Context>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier_hook = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if let Some(context) = disk_of(panic) {
                context.report(failure_of(panic));
            }
            earlier_hook(panic);
        }));
    });
    DISK.set(Arc::downgrade(context));
}

fn disk_of(panic: &PanicHookInfo<'_>) -> Option<Arc<Context>> {
    panic.location().filter(|location| location.file().contains("raft-engine"))?;
    DISK.try_with(|disk| disk.borrow().upgrade()).ok()?
}

fn failure_of(panic: &PanicHookInfo<'_>) -> DiskError {
    let text = panic.payload_as_str().unwrap_or_default();
    // This is how `unwrap` prints an error of the operating system.
    let code =
        text.split_once("Os { code: ").and_then(|(_, rest)| rest.split(',').next()?.parse().ok());
    DiskError::Failed(match code.map(io::Error::from_raw_os_error) {
        Some(error) => format!("the log could not be synced: {error}"),
        None => format!("the log: {text}"),
    })
}

pub(crate) struct PlainFiles;

pub(crate) struct OpenFile {
    file: File,
    path: PathBuf,
}

/// A reader or a writer, with a position of its own.
pub(crate) struct Cursor {
    open: Arc<OpenFile>,
    offset: u64,
    /// How far a writer has allocated the file, and how far it has written to it, zeroes included.
    allocated_end: u64,
    written_end: u64,
}

impl Cursor {
    fn new(open: Arc<OpenFile>) -> Self {
        Self { open, offset: 0, allocated_end: 0, written_end: 0 }
    }
}

impl FileSystem for PlainFiles {
    type Handle = OpenFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<OpenFile> {
        let file = File::options().read(true).write(true).create_new(true).open(&path)?;
        Ok(OpenFile { file, path: path.as_ref().to_owned() })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<OpenFile> {
        let is_writable = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(is_writable).open(&path)?;
        Ok(OpenFile { file, path: path.as_ref().to_owned() })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn new_reader(&self, open: Arc<OpenFile>) -> io::Result<Cursor> {
        Ok(Cursor::new(open))
    }

    fn new_writer(&self, open: Arc<OpenFile>) -> io::Result<Cursor> {
        Ok(Cursor::new(open))
    }
}

impl Handle for OpenFile {
    /// Only recovery calls this, at the first record that it can't read. That is usually a torn write,
    /// but it may be damage, with the last copy of acknowledged writes behind it.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let bytes = fs::read(&self.path)?;
        let cut = bytes.get(offset..).unwrap_or_default();
        if let Some(last) = cut.iter().rposition(|byte| *byte != 0) {
            let mut copy = File::create(self.path.with_file_name(CUT_FILE))?;
            copy.write_all(&cut[..=last])?;
            copy.sync_all()?;
            // Its seals may be the only sign of damage, so its name must outlast the cut.
            self.path.parent().map_or(Ok(()), sync_folder)?;
        }
        self.file.set_len(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        crate::sync_times::timed(|| self.file.sync_data())
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.open.file.read_at(buffer, self.offset).inspect(|count| self.offset += *count as u64)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let end = self.offset + bytes.len() as u64;
        let mut written = Cow::Borrowed(bytes);
        if bytes.len() <= SMALL_APPEND_BYTES_MAX && end > self.written_end {
            let zeroes = ZEROED_AHEAD_BYTES.min(self.allocated_end.saturating_sub(end));
            written.to_mut().resize(bytes.len() + zeroes as usize, 0);
        }
        let count = self.open.file.write_at(&written, self.offset)?;
        self.written_end = self.written_end.max(self.offset + count as u64);
        self.offset = end.min(self.offset + count as u64);
        Ok(count.min(bytes.len()))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.offset = match position {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(step) => self.offset.saturating_add_signed(step),
            SeekFrom::End(step) => self.open.file.metadata()?.len().saturating_add_signed(step),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        [self.offset, self.allocated_end, self.written_end] = [offset as u64; 3];
        self.open.file.set_len(self.offset)
    }

    /// The engine carries on if this fails, as it does on a file system that can't allocate ahead.
    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        fallocate(&self.open.file, FallocateFlags::empty(), offset as u64, bytes as u64)?;
        self.allocated_end = (offset + bytes) as u64;
        Ok(())
    }
}
