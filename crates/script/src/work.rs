//! One run of some commands and scripts on given records, and how it ended. A gateway and its runners
//! send each other these.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Access, Command, Error, TimeUse, only_reads};
use huddle_wire::KeyHash;
use huddle_wire::commit::COMMIT_BYTES_MAX;
use huddle_wire::keyspace::Database;
use huddle_wire::step::Step;
use serde::{Deserialize, Serialize};

/// For each task that has missed a key, in order, its place and the first such key.
pub type Lacks = Vec<(usize, Bytes)>;

/// One call of a script.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Script {
    /// The SHA-1 of its text.
    pub digest: String,
    /// Its Lua.
    pub text: Bytes,
    /// The one that it begins in.
    pub database: Database,
    /// Those that it declares, qualified.
    pub keys: Vec<Bytes>,
    /// Its `ARGV`.
    pub arguments: Vec<Bytes>,
    /// Whether its command isn't one of the `_RO` forms.
    pub may_write: bool,
    /// What its caller may do, unless that is everything.
    pub access: Option<Arc<Access>>,
    /// Every run draws the same random numbers, or it might choose other keys each time.
    pub seed: u64,
    /// What it lacks, as far as that has been counted: it may run several times.
    #[serde(skip)]
    pub counted: Arc<Mutex<BTreeSet<String>>>,
}

/// A part, ready to run. Each has one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// A data command.
    Command(Command),
    /// A data command's work on one key.
    Step(Step),
    /// A script.
    Script(Arc<Script>),
    /// Only finds out whether a script is valid.
    Compile(Bytes),
    /// Only gives this reply, which is encoded.
    Answered(Bytes),
}

/// All that a run depends on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// They run in order, and see each other's changes.
    pub tasks: Arc<[Task]>,
    /// Qualified keys, and their items as stored. They include all that the tasks declare.
    pub records: Vec<(Bytes, Option<Bytes>)>,
    /// The time of day, which stands still.
    pub time: UnixMillis,
    /// What `TIME` adds to that in the first task. Each later task gets one more.
    pub micros: u16,
    /// For commands that choose at random.
    pub seed: u64,
    /// The most that all replies may take.
    pub reply_bytes_max: usize,
    /// Whether a key that it wasn't given is taken to be like one that it was, and not for absent.
    pub uses_stand_ins: bool,
    /// Whether a runner may ask its gateway for each such key, which is then only a better stand-in.
    pub may_scout: bool,
    /// If a task would do more work than this, the run is stopped as at the limit on work.
    pub task_bytes_max: Option<usize>,
}

/// What a run gave.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ran {
    /// How it ended.
    pub ending: Ending,
    /// What scripts asked for that Huddle lacks or refuses: the task's place, and the name to count.
    pub lacks: BTreeSet<(usize, String)>,
    /// The places of the scripts that don't compile.
    pub invalid: Vec<usize>,
    /// If there are several tasks, each item with the place of each that touched it.
    pub uses: Vec<(KeyHash, u32)>,
}

/// How a run ended. Only the first way can change anything.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// As it would have in Redis, perhaps with errors.
    Done {
        /// One for each task, encoded.
        replies: Vec<Bytes>,
        /// What it changed.
        steps: Vec<Step>,
        /// Each key that it touched, and the last task to do so.
        touched: Vec<(Bytes, usize)>,
        /// Pairs of tasks that touched some key one after the other.
        ties: BTreeSet<(usize, usize)>,
        /// How far it depends on the time.
        time_use: TimeUse,
        /// The first expiry that it has set, and then found still to come.
        own_expiry: Option<UnixMillis>,
        /// Whether the first task wouldn't have had that expiry by itself.
        is_expiry_shared: bool,
    },
    /// It touched a key that it wasn't given.
    Wants {
        /// All that it touched. It took the missing ones for absent and went on, so it may not need all.
        keys: Vec<Bytes>,
        /// Which tasks missed some.
        lacks: Lacks,
        /// Whether they may be named after the time.
        has_read_clock: bool,
    },
    /// It passed a limit of Huddle's own.
    Stopped(Stop),
}

/// A task that passed a limit, so that none may take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    /// Its place.
    pub task: usize,
    /// Its reply.
    pub error: Error,
}

impl Task {
    /// The keys that it is known to need, qualified.
    pub fn keys(&self) -> &[Bytes] {
        match self {
            Self::Command(command) => command.keys(),
            Self::Step(step) => std::slice::from_ref(&step.key),
            Self::Script(script) => &script.keys,
            Self::Compile(_) | Self::Answered(_) => &[],
        }
    }

    pub(crate) fn may_write(&self) -> bool {
        match self {
            Self::Command(command) => command.row().writes,
            Self::Step(step) => !only_reads(step),
            Self::Script(script) => script.may_write,
            Self::Compile(_) | Self::Answered(_) => false,
        }
    }

    /// Whether only a runner may run it.
    pub fn is_lua(&self) -> bool {
        matches!(self, Self::Script(_) | Self::Compile(_))
    }
}

impl Ending {
    pub(crate) fn stopped(task: usize, error: impl Into<Error>) -> Self {
        Self::Stopped(Stop { task, error: error.into() })
    }
}

impl From<Ending> for Ran {
    fn from(ending: Ending) -> Self {
        Self { ending, lacks: BTreeSet::new(), invalid: Vec::new(), uses: Vec::new() }
    }
}

/// The error of commands that would `read` or `write` more than one commit may take.
pub(crate) fn too_much(verb: &str) -> Error {
    format!("ERR the commands would {verb} more than {} MiB", COMMIT_BYTES_MAX >> 20).into()
}
