//! Starts the server again after a memory fault.
//!
//! The table is a memory map, and its engine trusts its pages. If the file is damaged or cut short
//! under a running server, an access can fault before any checksum is compared. Starting again makes
//! the store check the whole file, and give it up if need be.
//!
//! It can't tell such a fault from a bug, so a bug restarts the server too, as a supervisor would.

#![allow(unsafe_code, reason = "it installs a signal handler")]

use std::ffi::{CString, c_int};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::{io, ptr};

const MESSAGE: &[u8] = b"a memory fault, perhaps from a damaged table file: starting again\n";
/// Bounds the rate of restarts, should the fault come back every time. Guessed.
const PAUSE: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 200_000_000 };

/// The program, and then its arguments and a null, as addresses: a handler may not allocate.
static COMMAND: OnceLock<Vec<usize>> = OnceLock::new();

/// From now on, a memory fault replaces this process with a fresh run of the same command.
pub fn restart_on_fault() -> io::Result<()> {
    let words = [std::env::current_exe()?.into_os_string()].into_iter().chain(std::env::args_os());
    let mut command = Vec::new();
    for word in words {
        command.push(CString::new(word.into_vec())?.into_raw().expose_provenance());
    }
    command.push(0);
    COMMAND.get_or_init(|| command);

    // SAFETY: all zeroes are a valid `sigaction`, and the handler is safe to run at any point.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = restart as *const () as libc::sighandler_t;
        // A blocked signal would stay blocked after the `exec`.
        action.sa_flags = libc::SA_ONSTACK | libc::SA_NODEFER;
        for signal in [libc::SIGSEGV, libc::SIGBUS] {
            if libc::sigaction(signal, &action, ptr::null_mut()) != 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    Ok(())
}

extern "C" fn restart(_: c_int) {
    // SAFETY: these calls are all allowed in a signal handler. The addresses are those of strings
    // that are never freed, and the list of them ends with a null.
    unsafe {
        libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
        libc::nanosleep(&PAUSE, ptr::null_mut());
        if let Some([program, arguments @ ..]) = COMMAND.get().map(Vec::as_slice) {
            libc::execv(ptr::with_exposed_provenance(*program), arguments.as_ptr().cast());
        }
        libc::_exit(1)
    }
}
