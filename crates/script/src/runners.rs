//! The child processes that run a gateway's Lua, and the messages to and from them.
//!
//! Lua 5.1 can't be interrupted inside a pattern match, and a pattern can overflow its stack. In a
//! process of its own, the worst that a script can do is to end that process.
//!
//! Most runners are *small*: the system ends one that takes more than a little memory, which no script can
//! catch. Its script is then run by a large one.
//!
//! Invariants: running a script has no effect but its answer, so it may be repeated or given up at any
//! point. Runners are started when needed, and each exits with the gateway.

use std::io;
use std::process::Stdio;
use std::sync::Mutex;

use bytes::Bytes;
use huddle_client::Client;
use huddle_wire::commit::COMMIT_BYTES_MAX;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::lock;
use crate::performing::crashed;
use crate::work::{Ending, Ran, Task, Work};

/// Guessed: a few scripts that never end leave most of them free.
const SMALL_RUNNERS_MAX: usize = 16;
/// Derived: the fewest with which a script that never ends delays no other.
const LARGE_RUNNERS_MAX: usize = 2;
/// A guess that outgrows a small runner with fewer keys may grow for ever, so it gets no large one. Guessed.
const LARGE_GUESS_KEYS_MIN: usize = 64;
/// Derived: a few copies of the largest hash, beside the program's own data and a thread's stack.
const SMALL_RUNNER_BYTES_MAX: u64 = 12 << 20;
/// Derived: twice what a union of the most short members that a run may read takes.
const LARGE_RUNNER_BYTES_MAX: u64 = 2 << 30;
/// Derived: the records that a run was given, what it may add to them, and its replies.
const ANSWER_BYTES_MAX: usize = 4 * COMMIT_BYTES_MAX;
/// A larger record ends a scout's run. Guessed: little enough to need no room in the gateway.
const SCOUTED_RECORD_BYTES_MAX: usize = 256 << 10;

/// Tells a runner its limit.
pub const BYTES_MAX_VARIABLE: &str = "HUDDLE_RUNNER_BYTES_MAX";

const LATE: &str = "the script couldn't be run before its deadline";

/// What a runner says of its work.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// This holds if the runner ends before it says more.
    IfNeverEnding(Ending),
    /// It scouts, and waits for what a [`Scout`](crate::overlay::Scout) gives for this key.
    Lacks(Bytes),
    /// The last report.
    Ran(Ran),
}

/// What a run needs of its caller while it goes on.
#[derive(Default)]
pub struct Caller<'a> {
    /// Is told when a runner takes the work.
    pub begun: Notify,
    /// Reads records for a scout.
    pub client: Option<&'a Client>,
}

pub struct Runners {
    small: Pool,
    large: Pool,
    /// Guesses leave a large runner to the scripts that are known to need one.
    large_guesses: Semaphore,
}

struct Pool {
    idle: Mutex<Vec<Runner>>,
    places: Semaphore,
    /// What the system lets each runner allocate.
    bytes_max: u64,
}

struct Runner {
    /// Dropping it kills the process.
    _child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

/// A message after its length.
pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("plain data always encodes");
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame
}

impl Default for Runners {
    fn default() -> Self {
        Self {
            small: Pool::new(SMALL_RUNNERS_MAX, SMALL_RUNNER_BYTES_MAX),
            large: Pool::new(LARGE_RUNNERS_MAX, LARGE_RUNNER_BYTES_MAX),
            large_guesses: Semaphore::new(LARGE_RUNNERS_MAX - 1),
        }
    }
}

impl Runners {
    /// The error says why the work couldn't be run.
    pub async fn run(
        &self,
        work: &Work,
        caller: &Caller<'_>,
        deadline: Instant,
    ) -> Result<Ran, String> {
        let ran = timeout_at(deadline, self.run_on_any(work, caller)).await.map_err(|_| LATE)?;
        ran.map_err(|error| format!("can't start Lua: {error}"))
    }

    async fn run_on_any(&self, work: &Work, caller: &Caller<'_>) -> io::Result<Ran> {
        let ending = match self.small.run(work, caller).await? {
            Ok(ran) => return Ok(ran),
            Err(ending) => ending,
        };
        // A guess that gets no large runner goes on from the keys that it has found.
        let _guess = match &ending {
            Ending::Wants { keys, .. } => match self.large_guesses.try_acquire() {
                Ok(place) if keys.len() >= LARGE_GUESS_KEYS_MIN => Some(place),
                _ => return Ok(ending.into()),
            },
            _ => None,
        };
        Ok(self.large.run(work, caller).await?.unwrap_or_else(Ran::from))
    }
}

impl Pool {
    fn new(places: usize, bytes_max: u64) -> Self {
        Self { idle: Mutex::default(), places: Semaphore::new(places), bytes_max }
    }

    /// The inner error is what holds since the work has ended its runner.
    async fn run(&self, work: &Work, caller: &Caller<'_>) -> io::Result<Result<Ran, Ending>> {
        let _place = self.places.acquire().await;
        caller.begun.notify_one();
        let (request, idle) = (frame(work), lock(&self.idle).pop());
        let first = || crashed(work.tasks.iter().position(Task::is_lua).unwrap_or(0));
        // An idle runner may have been killed, so only a new one's end is blamed on the script.
        let mut ending = first();
        if let Some(runner) = idle {
            match self.ask(runner, &request, caller, &mut ending).await {
                Ok(ran) => return Ok(Ok(ran)),
                Err(_) if matches!(ending, Ending::Wants { .. }) => return Ok(Err(ending)),
                Err(_) => ending = first(),
            }
        }
        let ran = self.ask(Runner::start(self.bytes_max)?, &request, caller, &mut ending).await;
        Ok(ran.map_err(|_| ending))
    }

    async fn ask(
        &self,
        mut runner: Runner,
        request: &[u8],
        caller: &Caller<'_>,
        if_never_ending: &mut Ending,
    ) -> io::Result<Ran> {
        runner.input.write_all(request).await?;
        loop {
            let length = runner.output.read_u32_le().await? as usize;
            if length > ANSWER_BYTES_MAX {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let mut report = vec![0; length];
            runner.output.read_exact(&mut report).await?;
            match postcard::from_bytes(&report).map_err(io::Error::other)? {
                Report::IfNeverEnding(ending) => *if_never_ending = ending,
                Report::Lacks(key) => {
                    runner.input.write_all(&frame(&caller.record(key).await)).await?
                }
                Report::Ran(ran) => {
                    lock(&self.idle).push(runner);
                    return Ok(ran);
                }
            }
        }
    }
}

impl Caller<'_> {
    async fn record(&self, key: Bytes) -> Option<Option<Bytes>> {
        let mut all = self.client?.records(vec![key], SCOUTED_RECORD_BYTES_MAX).await.ok()?;
        Some(all.pop()??.stored)
    }
}

impl Runner {
    fn start(bytes_max: u64) -> io::Result<Self> {
        // On Linux this is the running program, even once an upgrade has replaced its file.
        let is_linux = cfg!(target_os = "linux");
        let program = if is_linux { "/proc/self/exe".into() } else { std::env::current_exe()? };
        let mut command = Command::new(program);
        command.arg0("huddle").arg("script-runner").env_clear().kill_on_drop(true);
        command.env(BYTES_MAX_VARIABLE, bytes_max.to_string());
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        Ok(Self { _child: child, input, output: BufReader::new(output) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the pool an idle runner that makes this report, and then breaks.
    async fn prepare(pool: &Pool, report: Report) {
        let mut echo = Command::new("cat");
        echo.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = echo.spawn().unwrap();
        let (mut input, output) = child.stdin.take().zip(child.stdout.take()).unwrap();
        input.write_all(&[frame(&report), vec![0xff; 4]].concat()).await.unwrap();
        lock(&pool.idle).push(Runner { _child: child, input, output: BufReader::new(output) });
    }

    #[tokio::test]
    async fn a_guess_of_few_keys_takes_no_large_runner() {
        let (runners, keys) = (Runners::default(), vec!["step".into()]);
        let wants = Ending::Wants { keys, lacks: Default::default(), has_read_clock: false };
        prepare(&runners.small, Report::IfNeverEnding(wants)).await;
        prepare(&runners.large, Report::Ran(crashed(0).into())).await;
        let ran = runners.run_on_any(&Work::default(), &Caller::default()).await.unwrap();
        assert!(matches!(ran.ending, Ending::Wants { .. }), "{ran:?}");
    }

    #[tokio::test]
    async fn only_one_guess_at_a_time_gets_a_large_runner() {
        let runners = Runners::default();
        for is_taken in [true, false] {
            let keys = Vec::from_iter((0..LARGE_GUESS_KEYS_MIN).map(|it| it.to_string().into()));
            let wants = Ending::Wants { keys, lacks: Default::default(), has_read_clock: false };
            prepare(&runners.small, Report::IfNeverEnding(wants)).await;
            prepare(&runners.large, Report::Ran(crashed(0).into())).await;
            let _other = is_taken.then(|| runners.large_guesses.try_acquire().unwrap());
            let ran = runners.run_on_any(&Work::default(), &Caller::default()).await.unwrap();
            assert_eq!(matches!(ran.ending, Ending::Wants { .. }), is_taken, "{ran:?}");
        }
    }
}
