//! The child processes. None outlives this one, and only they are ever signalled.

#![allow(unsafe_code, reason = "it runs code between fork and exec")]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

/// A process that hasn't stopped this long after being asked is killed.
const STOP_WAIT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The variables of ours that children do get.
const INHERITED: [&str; 3] = ["HUDDLE_LOG_LEVEL", "HUDDLE_LOG_FORMAT", "HUDDLE_PLANTED_BUG"];

/// One of a cluster's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// The gateway with this index.
    Gateway(usize),
    /// The server with this id.
    Server(u32),
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Gateway(index) => write!(formatter, "gateway-{index}"),
            Self::Server(id) => write!(formatter, "server-{id}"),
        }
    }
}

/// The processes that have been started and not yet found to have ended.
pub struct Processes {
    logs: PathBuf,
    running: BTreeMap<Process, Child>,
    /// Linux ties a child to the *thread* that started it, so one thread starts them all.
    commands: Sender<Command>,
    children: std::sync::Mutex<Receiver<io::Result<Child>>>,
}

impl Processes {
    /// None yet. Their output will go to files in `logs`.
    pub fn new(logs: PathBuf) -> Self {
        let (commands, to_start) = mpsc::channel::<Command>();
        let (started, children) = mpsc::channel();
        thread::spawn(move || {
            to_start.into_iter().all(|mut command| started.send(command.spawn()).is_ok())
        });
        Self { logs, running: BTreeMap::new(), commands, children: children.into() }
    }

    /// Where a process's output goes.
    pub fn log_path(&self, process: Process) -> PathBuf {
        self.logs.join(format!("{process}.log"))
    }

    /// Starts a process, killing its last incarnation if need be, and returns its id.
    pub fn start(&mut self, process: Process, words: &[String]) -> anyhow::Result<u32> {
        self.kill(process);
        fs::create_dir_all(&self.logs)?;
        let log = File::options().create(true).append(true).open(self.log_path(process))?;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Options meant for another cluster mustn't leak in: a command must say all that it needs.
        for (name, _) in std::env::vars_os() {
            if name.to_str().is_some_and(|it| it.starts_with("HUDDLE_") && !INHERITED.contains(&it))
            {
                command.env_remove(name);
            }
        }
        die_with_parent(&mut command);
        self.commands.send(command)?;
        let child = self.children.get_mut().expect("it is never locked").recv()?;
        let child = child.with_context(|| format!("can't start {process}"))?;
        Ok(self.running.entry(process).or_insert(child).id())
    }

    /// Signals a process, if it is running.
    pub fn signal(&self, process: Process, signal: Signal) {
        if let Some(child) = self.running.get(&process) {
            // It can only fail if the process has just ended.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Kills a process and waits for it.
    pub fn kill(&mut self, process: Process) {
        self.signal(process, Signal::KILL);
        self.wait(process);
    }

    /// Waits for a process to end; none if it wasn't running.
    pub fn wait(&mut self, process: Process) -> Option<ExitStatus> {
        self.running.remove(&process)?.wait().ok()
    }

    /// Whether a process is running, or paused.
    pub fn is_running(&mut self, process: Process) -> bool {
        let child = self.running.get_mut(&process);
        let running = child.is_some_and(|child| matches!(child.try_wait(), Ok(None)));
        if !running {
            // Its id may now go to a stranger, who must never be signalled.
            self.running.remove(&process);
        }
        running
    }

    /// The processes that have ended since the last call.
    pub fn reap(&mut self) -> Vec<(Process, ExitStatus)> {
        let mut ended = Vec::new();
        self.running.retain(|&process, child| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (process, status)));
            status.is_none()
        });
        ended
    }

    /// Stops them all. When every server stops, there is nobody to hand over to.
    pub fn stop(&mut self) {
        let deadline = Instant::now() + STOP_WAIT;
        while !self.running.is_empty() && Instant::now() < deadline {
            // Repeated, because a shell's background job ignores SIGINT until it has a handler.
            for &process in self.running.keys() {
                self.signal(process, Signal::INT);
                self.signal(process, Signal::CONT);
            }
            thread::sleep(POLL_INTERVAL);
            self.reap();
        }
        while let Some(&process) = self.running.keys().next() {
            self.kill(process);
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.stop();
    }
}

#[cfg(target_os = "linux")]
fn die_with_parent(command: &mut Command) {
    use std::os::unix::process::CommandExt;
    let arrange = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: between fork and exec, this makes one system call and allocates nothing.
    unsafe { command.pre_exec(arrange) };
}

#[cfg(not(target_os = "linux"))]
fn die_with_parent(_: &mut Command) {}
