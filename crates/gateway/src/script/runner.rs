//! `huddle script-runner`: a gateway's child, which runs one script at a time from its standard input.
//!
//! Invariants: it exits when its input ends, and when a script has used [`CPU_TIME_MAX`], so it never
//! outlives its gateway for long. It holds no password or key. Unless it is root's, it can open no file
//! or socket.

use std::io::{self, Read, Write};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use super::lua;
use super::runners::{BYTES_MAX_VARIABLE, Ending, Ran, Work, frame};

/// Guessed: thousands of times what a lock or a rate limiter takes, and well within a deadline.
const CPU_TIME_MAX: Duration = Duration::from_secs(1);
/// How often the time is looked at while a script runs. Guessed.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Runs scripts until the gateway that started this process has gone.
pub fn serve_scripts() -> io::Result<()> {
    let (notes, noted) = channel();
    std::thread::spawn(move || keep_time(&noted));
    // This is for a script that breaks out of Lua. The pipes are open already.
    for resource in [Resource::Nofile, Resource::Nproc, Resource::Core] {
        setrlimit(resource, Rlimit { current: Some(0), maximum: Some(0) })?;
    }
    // Elsewhere this limit is not on what is allocated.
    if let Some(bytes) =
        std::env::var(BYTES_MAX_VARIABLE).ok().filter(|_| cfg!(target_os = "linux"))
    {
        let bytes = Some(bytes.parse().map_err(io::Error::other)?);
        setrlimit(Resource::Data, Rlimit { current: bytes, maximum: bytes })?;
    }
    let mut input = io::stdin().lock();
    let mut length = [0; 4];
    while input.read_exact(&mut length).is_ok() {
        let mut request = vec![0; u32::from_le_bytes(length) as usize];
        input.read_exact(&mut request)?;
        let work = postcard::from_bytes(&request).map_err(io::Error::other)?;
        notes.send(()).map_err(io::Error::other)?;
        let ran = match &work {
            Work::Compile(text) => lua::compile(text).into(),
            Work::Run(script, item) => lua::run(script, item.as_ref()),
        };
        notes.send(()).map_err(io::Error::other)?;
        answer(&ran)?;
    }
    Ok(())
}

/// Is sent one note when a script starts, and one when it ends. It counts CPU time, so that a busy
/// machine stops no script.
fn keep_time(noted: &Receiver<()>) {
    let cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    while noted.recv().is_ok() {
        let started = cpu_time();
        while noted.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if cpu_time() - started > CPU_TIME_MAX {
                let error =
                    format!("ERR the script ran for over {CPU_TIME_MAX:?}, and changed nothing");
                // The lock is kept, so that no second answer can follow.
                let _output = io::stdout().lock();
                std::process::exit(answer(&Ending::Stopped(error).into()).map_or(1, |()| 0));
            }
        }
    }
}

fn answer(ran: &Ran) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&frame(ran))?;
    output.flush()
}
