//! `huddle script-runner`: a gateway's child, which runs one piece of work at a time from its standard input.
//!
//! Invariants: it exits when its input ends, and when a script has used [`CPU_TIME_MAX`], so it never
//! outlives its gateway for long. It holds no password or key. Unless it is root's, it can open no file
//! or socket.

use std::io::{self, BufRead, Read, Write};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;

use crate::performing::perform_with;
use crate::runners::{BYTES_MAX_VARIABLE, Report, frame};
use crate::work::{Ending, Task, Work};

/// Guessed: thousands of times what a lock or a rate limiter takes, and well within a deadline.
pub(crate) const CPU_TIME_MAX: Duration = Duration::from_secs(1);
/// The same once it is guessing, until it has found twice as many keys. Guessed: more than all the commands take that
/// it may then run.
const GUESSING_TIME_MAX: Duration = Duration::from_millis(200);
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
    while !io::stdin().lock().fill_buf()?.is_empty() {
        let work: Work = receive()?;
        let first = work.tasks.iter().position(Task::is_lua);
        let if_never_ending = |ending: Ending| {
            // The gateway assumes this one, which spares most scripts a message.
            if !matches!(&ending, Ending::Stopped(stop) if Some(stop.task) == first) {
                drop(report(&Report::IfNeverEnding(ending.clone())));
            }
            drop(notes.send(Some(ending)));
        };
        let scout = |key: &Bytes| {
            report(&Report::Lacks(key.clone())).and_then(|()| receive()).ok().flatten()
        };
        let ran = perform_with(&work, &if_never_ending, work.may_scout.then_some(&scout));
        notes.send(None).map_err(io::Error::other)?;
        report(&Report::Ran(ran))?;
    }
    Ok(())
}

/// Is sent what holds if the work never ends, whenever a script starts or its guess gets further, and none
/// when it has ended. It counts CPU time, so that a busy machine stops no script.
fn keep_time(noted: &Receiver<Option<Ending>>) {
    let cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (mut running, mut started) = (None, Duration::ZERO);
    loop {
        let wait = if running.is_some() { LOOK_INTERVAL } else { Duration::MAX };
        match noted.recv_timeout(wait) {
            Ok(note) => (running, started) = (note, cpu_time()),
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {}
        }
        let ending = match &running {
            Some(wants @ Ending::Wants { .. }) if cpu_time() - started > GUESSING_TIME_MAX => {
                wants.clone()
            }
            Some(Ending::Stopped(stop)) if cpu_time() - started > CPU_TIME_MAX => {
                let error =
                    format!("ERR the script ran for over {CPU_TIME_MAX:?}, and changed nothing");
                Ending::stopped(stop.task, error)
            }
            _ => continue,
        };
        // The lock is kept, so that no second answer can follow. A note comes before any first one.
        let _output = io::stdout().lock();
        if let Ok(note) = noted.try_recv() {
            (running, started) = (note, cpu_time());
            continue;
        }
        let reported = report(&Report::Ran(ending.into()));
        std::process::exit(reported.map_or(1, |()| 0));
    }
}

fn receive<T: DeserializeOwned>() -> io::Result<T> {
    let (mut input, mut length) = (io::stdin().lock(), [0; 4]);
    input.read_exact(&mut length)?;
    let mut message = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}

fn report(report: &Report) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&frame(report))?;
    output.flush()
}
