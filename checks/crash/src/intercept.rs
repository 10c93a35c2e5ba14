//! Holds the system calls that can change a file, with seccomp's user notification.
//!
//! The filter is set on one new thread, and inherited by every thread and process that it starts.

#![allow(unsafe_code, reason = "seccomp has no safe interface")]

use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{io, mem, thread};

use libc::{c_long, sock_filter};

/// What a system call does to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Makes a file or a folder, or empties a file.
    Create,
    /// Writes bytes.
    Write,
    /// Truncates or allocates.
    Resize,
    /// Makes a file's bytes, or a folder's names, durable.
    Sync,
    /// Changes a name.
    Rename,
    /// Removes a name.
    Delete,
}

/// Which arguments name a call's file.
#[derive(Clone, Copy)]
enum Target {
    Descriptor(usize),
    Path,
    FolderAndPath,
}

const CALLS: &[(c_long, Kind, Target)] = &[
    (libc::SYS_openat, Kind::Create, Target::FolderAndPath),
    (libc::SYS_mkdirat, Kind::Create, Target::FolderAndPath),
    (libc::SYS_write, Kind::Write, Target::Descriptor(0)),
    (libc::SYS_writev, Kind::Write, Target::Descriptor(0)),
    (libc::SYS_pwrite64, Kind::Write, Target::Descriptor(0)),
    (libc::SYS_pwritev, Kind::Write, Target::Descriptor(0)),
    (libc::SYS_copy_file_range, Kind::Write, Target::Descriptor(2)),
    (libc::SYS_ftruncate, Kind::Resize, Target::Descriptor(0)),
    (libc::SYS_fallocate, Kind::Resize, Target::Descriptor(0)),
    (libc::SYS_fsync, Kind::Sync, Target::Descriptor(0)),
    (libc::SYS_fdatasync, Kind::Sync, Target::Descriptor(0)),
    (libc::SYS_renameat, Kind::Rename, Target::FolderAndPath),
    (libc::SYS_renameat2, Kind::Rename, Target::FolderAndPath),
    (libc::SYS_unlinkat, Kind::Delete, Target::FolderAndPath),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, Kind::Create, Target::Path),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, Kind::Rename, Target::Path),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, Kind::Delete, Target::Path),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, Kind::Delete, Target::Path),
];

/// A system call that is being held.
pub struct Call {
    /// What it does.
    pub kind: Kind,
    pub(crate) number: c_long,
    pub(crate) arguments: [u64; 6],
    target: Target,
    thread: u32,
}

/// What becomes of a call.
pub enum Reply {
    /// The kernel performs it.
    Continue,
    /// It returns this, and the kernel does nothing.
    Return(i64),
    /// It fails with this error number, and the kernel does nothing.
    Fail(i32),
}

impl Call {
    /// The file or folder that it acts on. None if its caller has died, or has given a bad argument.
    pub fn path(&self) -> Option<PathBuf> {
        match self.target {
            Target::Descriptor(place) => self.open_file(self.arguments[place]),
            Target::Path => self.resolve(libc::AT_FDCWD as u64, self.arguments[0]),
            Target::FolderAndPath => self.resolve(self.arguments[0], self.arguments[1]),
        }
    }

    fn open_file(&self, descriptor: u64) -> Option<PathBuf> {
        let link = match descriptor as i32 {
            libc::AT_FDCWD => format!("/proc/{}/cwd", self.thread),
            descriptor => format!("/proc/{}/fd/{descriptor}", self.thread),
        };
        fs::read_link(link).ok()
    }

    fn resolve(&self, folder: u64, address: u64) -> Option<PathBuf> {
        let mut bytes = [0; libc::PATH_MAX as usize];
        File::open(format!("/proc/{}/mem", self.thread)).ok()?.read_at(&mut bytes, address).ok()?;
        let path = OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes).ok()?.to_bytes());
        Some(self.open_file(folder)?.join(path))
    }
}

/// Runs `work`, and lists what it syncs. It is for code that makes links, which `record` can't follow.
pub fn note_syncs<T: Send>(work: impl FnOnce() -> T + Send) -> (T, Vec<PathBuf>) {
    let mut synced = Vec::new();
    let result = intercept(work, |call| {
        if call.kind != Kind::Sync {
            return Reply::Continue;
        }
        synced.extend(call.path());
        Reply::Return(0)
    });
    (result.unwrap(), synced)
}

/// Runs `work` on a new thread, and asks `decide` about each of its calls, one at a time. It returns
/// once that thread, and all the threads and processes that it started, are gone.
pub fn intercept<T: Send>(
    work: impl FnOnce() -> T + Send,
    mut decide: impl FnMut(&Call) -> Reply,
) -> thread::Result<T> {
    let (sender, receiver) = mpsc::channel();
    thread::scope(|scope| {
        let worker = scope.spawn(move || {
            sender
                .send(install_filter().expect("this kernel has no seccomp notification"))
                .unwrap();
            work()
        });
        // If `decide` panics, the listener closes, and held calls fail instead of hanging.
        if let Ok(listener) = receiver.recv() {
            prefer_same_processor(&listener);
            while wait_for_call(&listener) {
                answer(&listener, &mut decide);
            }
        }
        worker.join()
    })
}

fn install_filter() -> io::Result<OwnedFd> {
    let mut program = filter();
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    // SAFETY: the program outlives the call, and the descriptor that it returns is new.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
            -1 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
        }
    }
}

/// Holds the [`CALLS`], but for an open that changes nothing: `malloc` makes one with its lock held.
fn filter() -> Vec<sock_filter> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let hold = step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0);
    let allow = step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0);
    let mut program = vec![
        load(mem::offset_of!(libc::seccomp_data, nr)),
        step(BPF_JMP | BPF_JEQ, libc::SYS_openat as u32, 0, 4),
        load(mem::offset_of!(libc::seccomp_data, args) + 2 * size_of::<u64>()),
        step(BPF_JMP | BPF_JSET, (libc::O_CREAT | libc::O_TRUNC) as u32, 0, 1),
        hold,
        allow,
    ];
    for (number, ..) in CALLS {
        program.extend([step(BPF_JMP | BPF_JEQ, *number as u32, 0, 1), hold]);
    }
    program.push(allow);
    program
}

/// Makes each call several times cheaper, from Linux 6.6 on. An older kernel refuses, to no harm.
fn prefer_same_processor(listener: &OwnedFd) {
    const SECCOMP_IOCTL_NOTIF_SET_FLAGS: libc::Ioctl = 0x4008_2104;
    const SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP: u64 = 1;
    let (request, flags) = (SECCOMP_IOCTL_NOTIF_SET_FLAGS, SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP);
    // SAFETY: the request takes its argument by value.
    unsafe { libc::ioctl(listener.as_raw_fd(), request, flags) };
}

/// False once no thread has the filter.
fn wait_for_call(listener: &OwnedFd) -> bool {
    let mut poll = libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: it is given one valid `pollfd`.
    while unsafe { libc::poll(&mut poll, 1, -1) } != 1 || poll.revents == libc::POLLERR {}
    poll.revents & libc::POLLIN != 0
}

/// Either request fails if the caller has been killed meanwhile, which needs no handling.
fn answer(listener: &OwnedFd, decide: &mut impl FnMut(&Call) -> Reply) {
    // SAFETY: all zeroes are a valid notice, and the kernel requires them.
    let mut notice: libc::seccomp_notif = unsafe { mem::zeroed() };
    // SAFETY: the request writes one notice.
    if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice) }
        != 0
    {
        return;
    }
    let found = CALLS.iter().find(|(number, ..)| *number == c_long::from(notice.data.nr));
    let &(number, kind, target) = found.expect("the filter holds only these calls");
    let call = Call { kind, number, arguments: notice.data.args, target, thread: notice.pid };
    let (val, error, flags) = match decide(&call) {
        Reply::Continue => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        Reply::Return(value) => (value, 0, 0),
        Reply::Fail(error) => (0, -error, 0),
    };
    let response = libc::seccomp_notif_resp { id: notice.id, val, error, flags };
    // SAFETY: the request reads one response.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
}
