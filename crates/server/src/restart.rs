//! Replaces this process with a fresh run of the same command, under the same process id. To the
//! rest of the cluster that is a crash and a restart. It follows damage to a disk, or a memory fault.
//!
//! The table is a memory map, and its engine trusts its pages. If the file is damaged or cut short
//! under a running server, an access can fault, or the engine abort, before any checksum is compared.
//! Starting again makes the store check the whole file, and give it up if need be.
//!
//! It can't tell such a fault from a bug, so a bug restarts the server too, as a supervisor would.

#![allow(unsafe_code, reason = "it installs a signal handler, and calls `exec` from there")]

use std::ffi::{CString, OsString, c_int};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::sync::OnceLock;
use std::{env, fs, io, ptr, thread};

const MESSAGE: &[u8] = b"a memory fault, perhaps from a damaged table file: starting again\n";
/// Bounds the rate of restarts, should the fault come back every time. Guessed.
const PAUSE: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 200_000_000 };
/// In the environment of a process that started itself again.
const RESTARTED: &str = "HUDDLE_RESTARTED_ITSELF";
/// On Linux: the running program, even once an upgrade has replaced its file.
const OWN_PROGRAM: &str = "/proc/self/exe";

/// Made beforehand, since a signal handler may not allocate.
static COMMAND: OnceLock<Command> = OnceLock::new();

struct Command {
    program: CString,
    /// The addresses of strings, and then a null. So is `environment`.
    arguments: Vec<usize>,
    environment: Vec<usize>,
    /// The descriptors that the process was started with. An option may name one.
    inherited: Vec<c_int>,
}

/// Whether this process began with [`start_again`], and so not at anybody's wish.
fn has_restarted_itself() -> bool {
    env::var_os(RESTARTED).is_some()
}

/// Notes how the process was started. Call it before any disk is opened.
pub fn prepare() -> io::Result<()> {
    let program =
        if Path::new(OWN_PROGRAM).exists() { OWN_PROGRAM.into() } else { env::current_exe()? };
    let variables = env::vars_os().filter(|(name, _)| name != RESTARTED);
    let variables = variables.chain([(RESTARTED.into(), "1".into())]);
    let command = Command {
        program: CString::new(program.into_os_string().into_vec())?,
        arguments: addresses(env::args_os())?,
        environment: addresses(variables.map(|(name, value)| [name, value].join("=".as_ref())))?,
        inherited: inherited_descriptors(),
    };
    COMMAND.get_or_init(|| command);
    if has_restarted_itself()
        && let Some(name) = Path::new(&env::args_os().next().unwrap_or_default()).file_name()
    {
        // Or else `ps` would call it `exe`.
        _ = fs::write("/proc/self/comm", name.as_bytes());
    }
    Ok(())
}

fn addresses(words: impl Iterator<Item = OsString>) -> io::Result<Vec<usize>> {
    let leak = |word: OsString| Ok(CString::new(word.into_vec())?.into_raw().expose_provenance());
    words.map(leak).chain([Ok(0)]).collect()
}

fn inherited_descriptors() -> Vec<c_int> {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let open = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: it only reads a flag, or fails.
    open.filter(|&descriptor| unsafe { libc::fcntl(descriptor, libc::F_GETFD) } == 0).collect()
}

/// Returns only if it fails. It is safe to call from a signal handler.
pub fn start_again() -> io::Error {
    let Some(command) = COMMAND.get() else { return io::ErrorKind::Unsupported.into() };
    // SAFETY: these calls are all allowed in a signal handler. The addresses are those of strings
    // that are never freed, and each list of them ends with a null.
    unsafe {
        // LMDB's descriptor would outlast the `exec`, and keep a deleted table's space.
        #[cfg(target_os = "linux")]
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
        for &descriptor in &command.inherited {
            libc::fcntl(descriptor, libc::F_SETFD, 0);
        }
        let (arguments, environment) = (command.arguments.as_ptr(), command.environment.as_ptr());
        libc::execve(command.program.as_ptr(), arguments.cast(), environment.cast());
    }
    io::Error::last_os_error()
}

/// From now on, a memory fault, or an abort that is no panic, starts the process again.
pub fn on_memory_fault() -> io::Result<()> {
    // SAFETY: all zeroes are a valid `sigaction`, and the handler is safe to run at any point.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as libc::sighandler_t;
        // A blocked signal would stay blocked after the `exec`.
        action.sa_flags = libc::SA_ONSTACK | libc::SA_NODEFER;
        for signal in [libc::SIGSEGV, libc::SIGBUS, libc::SIGABRT] {
            if libc::sigaction(signal, &action, ptr::null_mut()) != 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    Ok(())
}

extern "C" fn handle_fault(signal: c_int) {
    // A panic ends the process, as `abort` does once this returns.
    if signal == libc::SIGABRT && thread::panicking() {
        return;
    }
    // SAFETY: these calls are all allowed in a signal handler.
    unsafe {
        libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
        libc::nanosleep(&PAUSE, ptr::null_mut());
        start_again();
        libc::_exit(1)
    }
}
