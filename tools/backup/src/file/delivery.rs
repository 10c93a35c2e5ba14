//! Whether what was written to a stream has arrived. A small backup fits in the kernel's buffers, so no
//! write fails if its reader ends early.

#![allow(unsafe_code, reason = "only an ioctl tells what a socket has yet to deliver")]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileTypeExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::sockopt;

/// How often a stream is asked whether its reader has taken everything. Guessed.
const INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// Returns once all of these `bytes` have been read, or are on the disk.
pub fn wait_for(stream: &File, bytes: u64) -> io::Result<()> {
    let metadata = stream.metadata()?;
    if metadata.is_file() {
        return match metadata.len() == bytes {
            true => stream.sync_all(),
            false => Err(io::Error::other("something else has written to the file too")),
        };
    }
    if metadata.file_type().is_fifo() {
        return drain(stream, || rustix::io::ioctl_fionread(stream));
    }
    drain(stream, || unsent_bytes(stream))?;
    // A reader that leaves bytes unread resets the connection, which also empties the queue.
    Ok(sockopt::socket_error(stream)??)
}

fn drain(stream: &File, queued: impl Fn() -> rustix::io::Result<u64>) -> io::Result<()> {
    let mut has_reader = true;
    while queued()? > 0 {
        if !has_reader {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        has_reader = poll(&mut [PollFd::new(stream, PollFlags::empty())], Some(&INTERVAL))? == 0;
    }
    Ok(())
}

fn unsent_bytes(socket: &File) -> rustix::io::Result<u64> {
    // SAFETY: on a socket this request is `SIOCOUTQ`, which writes one `int` and nothing else.
    let bytes = unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, i32>::new()) };
    bytes.map(|it| it as u64)
}
