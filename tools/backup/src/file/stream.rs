//! Backups on their way to or from another program: standard output or input, or a pipe with a name.
//!
//! A stream can't be taken back, so its last frame is all that tells a whole backup from a failed one.

use std::fs::{self, File};
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::ensure;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{AddressFamily, SocketType};

use super::{Origin, Reader};

/// The stream that `--to` names, if it names one. This waits for a pipe's reader.
pub fn open_output(path: &Path) -> anyhow::Result<Option<File>> {
    let output = open(path, io::stdout().as_fd(), File::options().write(true))?;
    output.as_ref().map(check_output).transpose()?;
    Ok(output)
}

/// Fails unless it would hold the backup and nothing else, and can show that it has taken it all.
fn check_output(output: &File) -> anyhow::Result<()> {
    let metadata = output.metadata()?;
    // Rust's runtime puts /dev/null in the place of a closed descriptor.
    let is_null = fs::metadata("/dev/null").is_ok_and(|null| is_same(&metadata, &null));
    ensure!(!is_null, "standard output is closed, or is /dev/null");
    ensure!(
        !is_same(&metadata, &metadata_of(io::stderr().as_fd())?),
        "standard error goes there too, as with 2>&1 or nohup, and would damage the backup"
    );
    let kind = metadata.file_type();
    ensure!(
        !kind.is_file() || metadata.len() == 0,
        "standard output is a file that isn't empty, and was left as it is: name it with --to"
    );
    ensure!(
        kind.is_file() || kind.is_fifo() || socket_type(output) == Ok(SocketType::STREAM),
        "standard output is a device, or takes datagrams: use a pipe, or name a file"
    );
    // TCP confirms only that a kernel has the bytes, and a reader may send its end before it reads.
    ensure!(
        !kind.is_socket() || socket_domain(output)? == AddressFamily::UNIX,
        "standard output is a network connection, which can't show that its reader took it all: \
         pipe the backup into a program that confirms that, such as ssh"
    );
    Ok(())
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

/// A stream that waits for its other end. Any process that shares it can make it non-blocking.
#[derive(Clone, Copy)]
pub struct Patient<'a>(pub &'a File);

impl Patient<'_> {
    fn once_ready(
        self,
        readiness: PollFlags,
        mut act: impl FnMut(&File) -> io::Result<usize>,
    ) -> io::Result<usize> {
        loop {
            match act(self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    poll(&mut [PollFd::new(self.0, readiness)], None)?;
                }
                result => return result,
            }
        }
    }
}

impl Read for Patient<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.once_ready(PollFlags::IN, |mut it| it.read(buffer))
    }
}

impl Write for Patient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.once_ready(PollFlags::OUT, |mut it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
        let count = Patient(self.stream).read(buffer)?;
        self.copy.write_all(&buffer[..count]).map_err(|error| {
            io::Error::other(format!("can't keep it in $TMPDIR until it is checked: {error}"))
        })?;
        Ok(count)
    }
}
