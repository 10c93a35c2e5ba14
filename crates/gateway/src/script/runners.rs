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

use std::collections::BTreeSet;
use std::io;
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use huddle_item::{Scratch, TimeUse};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::lock;
use crate::resp::Protocol;

/// Guessed: a few scripts that never end leave most of them free.
const SMALL_RUNNERS_MAX: usize = 16;
/// Derived: the fewest with which a script that never ends delays no other.
const LARGE_RUNNERS_MAX: usize = 2;
/// Derived: a few copies of the largest item, beside the program's own data and a thread's stack.
const SMALL_RUNNER_BYTES_MAX: u64 = 12 << 20;
/// Derived: twice the largest reply and item.
const ANSWER_BYTES_MAX: usize = 2 * (super::lua::REPLY_BYTES_MAX + (1 << 20));

/// Tells a small runner its limit.
pub const BYTES_MAX_VARIABLE: &str = "HUDDLE_RUNNER_BYTES_MAX";

const CRASHED: &str = "ERR the script crashed its interpreter, and changed nothing";
const LATE: &str = "UNAVAILABLE (the script couldn't be run before its deadline)";

/// One call of a script.
#[derive(Debug, Serialize, Deserialize)]
pub struct Script {
    pub digest: String,
    pub text: Bytes,
    pub keys: Vec<Bytes>,
    pub arguments: Vec<Bytes>,
    pub may_write: bool,
    /// The client's, in which the reply is encoded.
    pub protocol: Protocol,
    /// Every run draws the same random numbers, or it might choose another key each time.
    pub seed: u64,
    /// What it lacks, as far as that has been counted: it may run several times.
    #[serde(skip)]
    pub counted: Mutex<BTreeSet<String>>,
}

/// The one key that a script may touch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Item {
    pub key: Bytes,
    pub scratch: Scratch,
    /// What `TIME` adds to the snapshot's time, which is in whole milliseconds.
    pub micros: u16,
}

/// What a runner is asked.
#[derive(Debug, Serialize, Deserialize)]
pub enum Work {
    Compile(Bytes),
    Run(Arc<Script>, Option<Item>),
}

/// What a runner answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ran {
    pub ending: Ending,
    pub notes: Notes,
}

/// What a script asked for on its way, however it ended.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    pub has_touched_key: bool,
    /// Only of a script that has replied.
    pub time_use: TimeUse,
    /// What Huddle lacks or refuses, by the names that are counted.
    pub lacks: BTreeSet<String>,
}

/// How a script ended. Only the first way can change anything.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ending {
    /// As it would have in Redis, perhaps with an error.
    Replied { reply: Bytes, changed: Option<Scratch> },
    /// It touched this key, which it wasn't given.
    Wants(Bytes),
    /// It doesn't compile.
    Invalid(String),
    /// It passed a limit of Huddle's own.
    Stopped(String),
}

pub struct Runners {
    small: Pool,
    large: Pool,
}

struct Pool {
    idle: Mutex<Vec<Runner>>,
    places: Semaphore,
    /// What the system lets each runner allocate.
    bytes_max: Option<u64>,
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

impl From<Ending> for Ran {
    fn from(ending: Ending) -> Self {
        Self { ending, notes: Notes::default() }
    }
}

impl Default for Runners {
    fn default() -> Self {
        Self {
            small: Pool::new(SMALL_RUNNERS_MAX, Some(SMALL_RUNNER_BYTES_MAX)),
            large: Pool::new(LARGE_RUNNERS_MAX, None),
        }
    }
}

impl Runners {
    pub async fn run(&self, work: &Work, deadline: Instant) -> Ran {
        let ran = timeout_at(deadline, self.run_on_any(work)).await;
        ran.unwrap_or_else(|_| Ending::Stopped(LATE.into()).into())
    }

    async fn run_on_any(&self, work: &Work) -> Ran {
        if let Some(ran) = self.small.run(work).await {
            return ran;
        }
        self.large.run(work).await.unwrap_or_else(|| Ending::Stopped(CRASHED.into()).into())
    }
}

impl Pool {
    fn new(places: usize, bytes_max: Option<u64>) -> Self {
        Self { idle: Mutex::default(), places: Semaphore::new(places), bytes_max }
    }

    /// None if the script ended its runner.
    async fn run(&self, work: &Work) -> Option<Ran> {
        let _place = self.places.acquire().await;
        let (request, idle) = (frame(work), lock(&self.idle).pop());
        // An idle runner may have been killed, so only a new one's end is blamed on the script.
        if let Some(runner) = idle
            && let Ok(ran) = self.ask(runner, &request).await
        {
            return Some(ran);
        }
        match Runner::start(self.bytes_max) {
            Ok(new) => self.ask(new, &request).await.ok(),
            Err(error) => {
                Some(Ending::Stopped(format!("UNAVAILABLE (can't start Lua: {error})")).into())
            }
        }
    }

    async fn ask(&self, mut runner: Runner, request: &[u8]) -> io::Result<Ran> {
        runner.input.write_all(request).await?;
        let length = runner.output.read_u32_le().await? as usize;
        if length > ANSWER_BYTES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut answer = vec![0; length];
        runner.output.read_exact(&mut answer).await?;
        let ran = postcard::from_bytes(&answer).map_err(io::Error::other)?;
        lock(&self.idle).push(runner);
        Ok(ran)
    }
}

impl Runner {
    fn start(bytes_max: Option<u64>) -> io::Result<Self> {
        // On Linux this is the running program, even once an upgrade has replaced its file.
        let is_linux = cfg!(target_os = "linux");
        let program = if is_linux { "/proc/self/exe".into() } else { std::env::current_exe()? };
        let mut command = Command::new(program);
        command.arg0("huddle").arg("script-runner").env_clear().kill_on_drop(true);
        command.envs(bytes_max.map(|bytes| (BYTES_MAX_VARIABLE, bytes.to_string())));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        Ok(Self { _child: child, input, output: BufReader::new(output) })
    }
}
