//! Backups on their way to or from another program: standard output or input, or a pipe with a name.
//!
//! A stream can't be taken back, so its last frame is all that tells a whole backup from a failed one.

use std::fs::{self, File};
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::ensure;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Origin, Reader};

/// How often a pipe is asked whether its reader has taken everything. Guessed.
const DRAIN_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// The stream that `--to` names, if it names one. This waits for a pipe's reader.
pub fn open_output(path: &Path) -> anyhow::Result<Option<File>> {
    let output = open(path, io::stdout().as_fd(), File::options().write(true))?;
    if let Some(it) = output.as_ref().map(File::metadata).transpose()? {
        // Rust's runtime puts /dev/null in the place of a closed descriptor.
        let is_null = fs::metadata("/dev/null").is_ok_and(|null| is_same(&it, &null));
        ensure!(!is_null, "standard output is closed, or is /dev/null");
        ensure!(
            !is_same(&it, &metadata_of(io::stderr().as_fd())?),
            "standard error goes there too, as with 2>&1 or nohup, and would damage the backup"
        );
    }
    Ok(output)
}

/// The stream that `--from` names, if it names one. This waits for a pipe's writer.
pub fn open_input(path: &Path) -> anyhow::Result<Option<File>> {
    open(path, io::stdin().as_fd(), File::options().read(true))
}

fn open(
    path: &Path,
    standard: BorrowedFd<'_>,
    options: &fs::OpenOptions,
) -> anyhow::Result<Option<File>> {
    if path.as_os_str() == "-" {
        ensure!(!standard.is_terminal(), "it is a terminal: use a pipe, or name a file");
        return Ok(Some(standard.try_clone_to_owned()?.into()));
    }
    let is_pipe = fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo());
    Ok(is_pipe.then(|| options.open(path)).transpose()?)
}

/// Whether a report on standard output would land in this stream, as with `/dev/stdout`.
pub fn is_standard_output(stream: &File) -> io::Result<bool> {
    Ok(is_same(&stream.metadata()?, &metadata_of(io::stdout().as_fd())?))
}

fn metadata_of(descriptor: BorrowedFd<'_>) -> io::Result<fs::Metadata> {
    File::from(descriptor.try_clone_to_owned()?).metadata()
}

fn is_same(one: &fs::Metadata, other: &fs::Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

/// Returns once all that was written has been read from the pipe, or is on the disk. A small backup
/// fits in a pipe's buffer, so no write fails if its reader ends early.
pub fn wait_for_delivery(stream: &File) -> io::Result<()> {
    let kind = stream.metadata()?.file_type();
    if kind.is_file() {
        return stream.sync_all();
    }
    let mut has_reader = true;
    while kind.is_fifo() && rustix::io::ioctl_fionread(stream)? > 0 {
        if !has_reader {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        has_reader =
            poll(&mut [PollFd::new(stream, PollFlags::empty())], Some(&DRAIN_INTERVAL))? == 0;
    }
    Ok(())
}

/// Checks a whole backup as it comes, passes its bytes on to `copy`, and says how many items it has.
pub fn receive(stream: &File, copy: impl Write + Send) -> anyhow::Result<(Origin, u64)> {
    let (reader, origin) = Reader::new(BufReader::new(Copying { stream, copy }))?;
    Ok((origin, reader.for_each(drop)?))
}

struct Copying<'a, W> {
    stream: &'a File,
    copy: W,
}

impl<W: Write> Read for Copying<'_, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.stream.read(buffer)?;
        self.copy.write_all(&buffer[..count]).map_err(|error| {
            io::Error::other(format!("can't keep it in $TMPDIR until it is checked: {error}"))
        })?;
        Ok(count)
    }
}
