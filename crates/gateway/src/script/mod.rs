//! Lua scripts on one key: `EVAL`, `EVALSHA`, their `_RO` forms, and `SCRIPT`.
//!
//! A script runs beside the gateway, on a snapshot of its item. What it changed is then written only if
//! the item is still as it was read; if not, the script runs again. Servers never run Lua.
//!
//! | module | what it does |
//! |---|---|
//! | `cache` | scripts by their SHA-1 |
//! | `turns` | each key's queue, and the loop of read, run and swap |
//! | `clock` | gives each script a `TIME` of its own |
//! | `room` | the limit on the items and replies that scripts keep |
//! | `runners` | the child processes that run Lua, and the messages to them |
//! | `runner` | one such process: its limits on time and on what it may open |
//! | `lua`, `calls`, `cjson`, `random` | the sandbox, `redis.call`, JSON and `math.random` |
//!
//! Invariants: a script takes effect at one instant and at most once. One that passes a limit of
//! Huddle's own, such as by touching a second key, changes nothing. No script runs on a gateway's thread.

mod cache;
mod calls;
mod cjson;
mod clock;
mod lua;
mod random;
mod room;
mod runner;
mod runners;
mod side_by_side;
#[cfg(test)]
mod tests;
mod turns;

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use huddle_client::{Database, Rejected};
use huddle_item::Scratch;
use huddle_wire::limits::KEY_BYTES_MAX;
use tokio::time::Instant;

use crate::chunk::Chunk;
use crate::command::Refusal;
use crate::command::words::{echoed, integer, is, unknown_subcommand};
use crate::gateway::Worker;
use crate::one_key::Key;
use crate::outlet::{Link, Outlet};
use crate::queue::Queue;
use crate::resp::{Outbox, Protocol, Reply, Words};
use crate::step::{Step, Task};
use cache::{Cache, Origin};
use clock::Clock;
use room::Room;
pub use runner::serve_scripts;
use runners::{Ending, Ran, Runners, Script, Work};
use turns::{Turns, Unrun};

/// So many consecutive scripts of one pipeline run side by side. Guessed.
const PIPELINED_SCRIPTS_MAX: usize = 32;
/// A script chooses no further key in the last one of this many parts of its time. Guessed.
const LAST_CHOICE_DIVISOR: u32 = 4;
/// The most that a script's text may take. Guessed.
const TEXT_BYTES_MAX: usize = 1 << 20;
/// The most that its keys and arguments may take. Guessed: a few of the largest values.
const ARGUMENTS_BYTES_MAX: usize = 8 << 20;

const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
const NO_ROOM: &str = "the gateway has no room for the script's item or reply just now";

/// What a gateway's threads share.
pub struct Scripts {
    cache: Mutex<Cache>,
    turns: Turns,
    clock: Clock,
    runners: Runners,
    room: Room,
}

/// How a command names its script.
#[derive(Debug)]
pub enum Source {
    Text(Bytes),
    Digest(Bytes),
}

/// One `EVAL`, or one of its relatives.
#[derive(Debug)]
pub struct Call {
    source: Source,
    pub keys: Vec<Bytes>,
    arguments: Vec<Bytes>,
    pub may_write: bool,
    /// Whether it may touch a key that isn't among `keys`.
    pub may_choose_key: bool,
}

/// One `SCRIPT`.
#[derive(Debug)]
pub enum CacheRequest {
    Load(Bytes),
    Exists(Vec<Bytes>),
    Flush,
}

/// `EVAL script count key... argument...`
pub fn parse(words: Words, source: fn(Bytes) -> Source, may_write: bool) -> Result<Task, Refusal> {
    let (keys, arguments) = words[2..].split_at(key_count(&words)?);
    Ok(Task::Script(Box::new(Call {
        source: source(words[0].clone()),
        keys: keys.to_vec(),
        arguments: arguments.to_vec(),
        may_write,
        may_choose_key: keys.is_empty(),
    })))
}

/// How many keys the arguments of an `EVAL` declare.
pub fn key_count(words: &[Bytes]) -> Result<usize, Refusal> {
    match usize::try_from(integer(&words[1])?) {
        Ok(count) if count <= words.len() - 2 => Ok(count),
        Ok(_) => Err("ERR Number of keys can't be greater than number of args".into()),
        Err(_) => Err("ERR Number of keys can't be negative".into()),
    }
}

/// `SCRIPT LOAD script`, `EXISTS digest...`, `FLUSH [SYNC | ASYNC]` or `KILL`
pub fn parse_cache_request(words: Words) -> Result<Task, Refusal> {
    Ok(Task::ScriptCache(match &words[..] {
        [verb, text] if is(verb, "load") => CacheRequest::Load(text.clone()),
        [verb, _, ..] if is(verb, "exists") => CacheRequest::Exists(words[1..].to_vec()),
        [verb] if is(verb, "flush") => CacheRequest::Flush,
        [verb, mode] if is(verb, "flush") && (is(mode, "sync") || is(mode, "async")) => {
            CacheRequest::Flush
        }
        // A script that runs for long is stopped without being asked, and holds nobody up meanwhile.
        [verb] if is(verb, "kill") => {
            return Err("NOTBUSY No scripts in execution right now.".into());
        }
        _ => return Err(unknown_subcommand("SCRIPT", &words[0])),
    }))
}

/// Carries out a `SCRIPT`.
pub async fn manage(worker: &Worker, request: &CacheRequest) -> Reply {
    let scripts = &worker.gateway.scripts;
    match request {
        CacheRequest::Load(text) => load(worker, text).await.map_or_else(Reply::Error, Reply::bulk),
        CacheRequest::Exists(digests) => {
            let exists = |digest: &Bytes| lock(&scripts.cache).get(digest).is_some();
            Reply::Array(digests.iter().map(|it| Reply::Integer(exists(it).into())).collect())
        }
        CacheRequest::Flush => {
            *lock(&scripts.cache) = Cache::default();
            Reply::OK
        }
    }
}

async fn load(worker: &Worker, text: &Bytes) -> Result<String, Refusal> {
    let (scripts, deadline) = (&worker.gateway.scripts, Instant::now() + worker.gateway.deadline());
    check_size("a script", text.len(), TEXT_BYTES_MAX)?;
    match scripts.runners.run(&Work::Compile(text.clone()), deadline).await.ending {
        Ending::Invalid(error) | Ending::Stopped(error) => Err(error),
        Ending::Replied { .. } | Ending::Wants(_) => {
            Ok(lock(&scripts.cache).add(text, Origin::Loaded).0)
        }
    }
}

/// Runs and answers the scripts at the front of `queue`, and says how many. Those that declare just one
/// key run side by side, in order for each key. Any other runs alone, since its key isn't known yet.
pub async fn run_pipeline(
    chunk: &Chunk<'_>,
    queue: &Queue,
    outlet: &mut Outlet<'_, impl Link>,
) -> usize {
    let mut calls = queue.iter().map_while(|step| match step {
        Step::Task(database, Task::Script(call)) => Some((*database, &**call)),
        _ => None,
    });
    let protocol = outlet.outbox.protocol;
    let prepare = |(database, call): (Database, &Call)| {
        let key = Key { database, name: Bytes::copy_from_slice(call.only_key()?) };
        Some((key, call.script(chunk.worker, protocol)))
    };
    let scripts: Vec<_> = calls.clone().take(PIPELINED_SCRIPTS_MAX).map_while(prepare).collect();
    side_by_side::run(chunk, &scripts, outlet).await;
    if let Some((database, call)) = calls.next().filter(|_| scripts.is_empty()) {
        let deadline = Instant::now() + chunk.worker.gateway.deadline();
        write(run_alone(chunk, database, call, protocol, deadline).await, outlet.outbox);
    }
    scripts.len().max(1)
}

/// Runs it once without any item, to see which key it touches first. If that is named after the
/// time, it may want another by its turn.
async fn run_alone(
    chunk: &Chunk<'_>,
    database: Database,
    call: &Call,
    protocol: Protocol,
    deadline: Instant,
) -> Result<Bytes, Refusal> {
    let (worker, script) = (chunk.worker, call.script(chunk.worker, protocol)?);
    let mut name = match run(worker, &script, None, deadline).await.ending {
        Ending::Replied { reply, .. } => return Ok(reply),
        Ending::Invalid(error) | Ending::Stopped(error) => return Err(error),
        Ending::Wants(name) => name,
    };
    loop {
        if !call.may_choose_key && !call.keys.contains(&name) {
            return Err(refuse_key(worker, &script, &name));
        }
        name = match Turns::join(chunk, Key { database, name }, script.clone(), deadline).await {
            Ok(reply) => return Ok(reply),
            Err(Unrun::Refused(error)) => return Err(error),
            Err(Unrun::Wants(other)) => other,
        };
        if Instant::now() + worker.gateway.deadline() / LAST_CHOICE_DIVISOR >= deadline {
            break;
        }
        worker.gateway.scripts.clock.skip();
    }
    count_lack(worker, &script, "eval|limit");
    Err("ERR this script chose another key each time that it ran, and changed nothing".into())
}

async fn run(
    worker: &Worker,
    script: &Arc<Script>,
    item: Option<runners::Item>,
    deadline: Instant,
) -> Ran {
    let scripts = &worker.gateway.scripts;
    let Ran { ending, notes } =
        scripts.runners.run(&Work::Run(script.clone(), item), deadline).await;
    notes.lacks.iter().for_each(|name| count_lack(worker, script, name));
    if notes.lacks.is_empty() && matches!(&ending, Ending::Stopped(it) if it.starts_with("ERR")) {
        count_lack(worker, script, "eval|limit");
    }
    Ran { ending: scripts.admit(script, ending), notes }
}

/// The error for a script that touches a key which isn't its own.
fn refuse_key(worker: &Worker, script: &Script, key: &[u8]) -> Refusal {
    count_lack(worker, script, "eval|second-key");
    format!(
        "ERR a script on Huddle may touch only one key, which it declares; this one also touched '{}', \
         and changed nothing",
        echoed(key)
    )
}

/// Libraries swallow a script's errors, and so may the script.
fn count_lack(worker: &Worker, script: &Script, name: &str) {
    if lock(&script.counted).insert(name.to_owned()) {
        worker.gateway.metrics.count_unsupported_in_script(name, &script.digest);
    }
}

fn write(reply: Result<Bytes, Refusal>, outbox: &mut Outbox) {
    match reply {
        Ok(encoded) => outbox.encoded(&encoded),
        Err(error) => outbox.error(&error),
    }
}

impl Scripts {
    pub fn new(room_bytes: usize) -> Self {
        let (cache, turns, clock, runners) = Default::default();
        Self { cache, turns, clock, runners, room: Room::new(room_bytes) }
    }

    /// Finds room for what a script has made, and forgets one that doesn't compile.
    fn admit(&self, script: &Script, ending: Ending) -> Ending {
        match ending {
            Ending::Replied { mut reply, mut changed } => {
                let item = changed.as_mut().and_then(Scratch::stored_mut);
                match item.is_none_or(|it| self.room.admit(it)) && self.room.admit(&mut reply) {
                    true => Ending::Replied { reply, changed },
                    false => Ending::Stopped(format!("UNAVAILABLE ({NO_ROOM})")),
                }
            }
            invalid @ Ending::Invalid(_) => {
                lock(&self.cache).remove(&script.digest);
                invalid
            }
            other => other,
        }
    }
}

impl Call {
    fn only_key(&self) -> Option<&Bytes> {
        self.keys.first().filter(|_| self.keys.len() == 1)
    }

    /// Checks the limits that show before it runs.
    pub fn check_limits(&self) -> Result<(), Refusal> {
        if let Source::Text(text) = &self.source {
            check_size("a script", text.len(), TEXT_BYTES_MAX)?;
        }
        if self.keys.iter().any(|key| key.len() > KEY_BYTES_MAX) {
            return Err(format!("ERR {}", Rejected::KeyTooLong));
        }
        let argument_bytes = self.keys.iter().chain(&self.arguments).map(Bytes::len).sum();
        check_size("a script's arguments", argument_bytes, ARGUMENTS_BYTES_MAX)
    }

    /// Finds its text, or caches it for the commands after it.
    fn script(&self, worker: &Worker, protocol: Protocol) -> Result<Arc<Script>, Refusal> {
        let Self { source, keys, arguments, may_write, .. } = self;
        let cache = &worker.gateway.scripts.cache;
        let (digest, text) = match source {
            Source::Digest(digest) => lock(cache).get(digest).ok_or(NO_SCRIPT)?,
            Source::Text(text) => lock(cache).add(text, Origin::Evaluated),
        };
        let (keys, arguments, may_write) = (keys.clone(), arguments.clone(), *may_write);
        let (seed, counted) = (RandomState::new().hash_one(0), Mutex::default());
        Ok(Arc::new(Script { digest, text, keys, arguments, may_write, protocol, seed, counted }))
    }
}

fn check_size(what: &str, bytes: usize, bytes_max: usize) -> Result<(), Refusal> {
    if bytes > bytes_max {
        Err(format!("ERR {what} may take at most {bytes_max} bytes"))
    } else {
        Ok(())
    }
}

/// Nothing is ever left half done under these locks, so poisoning can be ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
