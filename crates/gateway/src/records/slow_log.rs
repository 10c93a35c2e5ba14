//! `SLOWLOG`: the gateway's latest slow batches, and what each waited for.
//!
//! Commands that were sent together are carried out together, so they make one entry, under the
//! first of them. An entry has exactly Redis's six fields, since some clients fail on more. What
//! Huddle adds follows the client's name, which can't contain a space.
//!
//! Only names and keys are kept: never a value or a password. The log's memory is bounded.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicUsize};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use huddle_client::{Contact, LongestWait, Waits};
use huddle_commands::{Error, Reply};
use huddle_redis::Settings;
use huddle_redis::tasks::{SlowLogRequest, SlowLogSetting};

/// These four are as in Redis.
const DEFAULT_THRESHOLD_MICROS: i64 = 10_000;
const DEFAULT_LENGTH: usize = 128;
const WORDS_MAX: usize = 32;
const WORD_BYTES_MAX: usize = 128;

const HELP: [&str; 10] = [
    "SLOWLOG <subcommand> [<arg> ...]. Subcommands are:",
    "GET [<count>]",
    "    This gateway's latest <count> slow commands (10 by default; -1 for all). Each has an id,",
    "    a time, microseconds, the command and its keys, the client's address, and its name",
    "    followed by what it cost and the server that was waited for longest.",
    "LEN",
    "    The number of entries.",
    "RESET",
    "    Forgets all entries.",
    "HELP",
];

/// What a batch's queries cost. Of several, it has the waits of the one that waited longest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub fanout: usize,
    pub requests: u32,
    pub servers_waited_for: u32,
    pub waits: Waits,
}

/// A batch that has just been answered.
pub struct Finished<'a> {
    pub took: Duration,
    pub commands: usize,
    pub cost: Cost,
    /// The requests of a write.
    pub contacts: &'a [Contact],
    pub client_address: SocketAddr,
    pub settings: &'a Settings,
}

/// One gateway's log, which all its threads share.
pub struct SlowLog {
    /// A negative one turns the log off.
    threshold_micros: AtomicI64,
    length_max: AtomicUsize,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    next_id: i64,
    newest_first: VecDeque<Entry>,
}

/// A full gateway logs nearly every batch, and few entries are ever read. So an entry takes few
/// allocations, and becomes a reply only when it is asked for.
struct Entry {
    id: i64,
    unix_seconds: i64,
    micros: i64,
    words: ShownWords,
    client_address: SocketAddr,
    details: String,
}

/// The start of each of a command's first words. They are copied, since a slice would keep the
/// connection's whole buffer alive.
struct ShownWords {
    /// One after another.
    starts: Vec<u8>,
    /// The whole length of each.
    lengths: Vec<usize>,
    omitted: usize,
}

impl Default for SlowLog {
    fn default() -> Self {
        Self {
            threshold_micros: DEFAULT_THRESHOLD_MICROS.into(),
            length_max: DEFAULT_LENGTH.into(),
            entries: Mutex::default(),
        }
    }
}

impl SlowLog {
    /// `SLOWLOG`
    pub fn answer(&self, words: &[Bytes]) -> Result<Reply, Error> {
        let entries = &mut self.entries().newest_first;
        Ok(match SlowLogRequest::parse(words)? {
            SlowLogRequest::Get(count) => {
                Reply::Array(entries.iter().take(count).map(Entry::reply).collect())
            }
            SlowLogRequest::Length => Reply::count(entries.len()),
            SlowLogRequest::Reset => {
                *entries = VecDeque::new();
                Reply::OK
            }
            SlowLogRequest::Help => Reply::Array(HELP.map(Reply::status).into()),
        })
    }

    /// For `CONFIG GET`.
    pub fn settings(&self) -> [(&'static str, String); 2] {
        [
            (SlowLogSetting::Threshold.name(), self.threshold_micros.load(Relaxed).to_string()),
            (SlowLogSetting::Length.name(), self.length_max.load(Relaxed).to_string()),
        ]
    }

    /// For `CONFIG SET`.
    pub fn set(&self, setting: SlowLogSetting, value: i64) {
        match setting {
            SlowLogSetting::Threshold => self.threshold_micros.store(value, Relaxed),
            SlowLogSetting::Length => {
                self.length_max.store(value as usize, Relaxed);
                self.entries().newest_first.truncate(value as usize);
            }
        }
    }

    /// Logs a batch if it was slow. `words` are the name and the keys of its first command.
    pub fn observe(&self, batch: Finished, words: impl Iterator<Item = Bytes>) {
        let micros = batch.took.as_micros() as i64;
        if !(0..=micros).contains(&self.threshold_micros.load(Relaxed)) {
            return;
        }
        let (words, details) = (ShownWords::new(words.collect()), details(&batch));
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();

        let mut entries = self.entries();
        let (id, unix_seconds) = (entries.next_id, now.as_secs() as i64);
        let client_address = batch.client_address;
        entries.next_id += 1;
        entries.newest_first.push_front(Entry {
            id,
            unix_seconds,
            micros,
            words,
            client_address,
            details,
        });
        entries.newest_first.truncate(self.length_max.load(Relaxed));
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("no holder of the lock panics")
    }
}

impl Cost {
    pub fn add(&mut self, Self { fanout, requests, servers_waited_for, waits }: Self) {
        let longest = |waits: Waits| waits.longest.map(|wait| wait.duration);
        self.fanout += fanout;
        self.requests += requests;
        self.servers_waited_for += servers_waited_for;
        if longest(waits) > longest(self.waits) {
            self.waits = waits;
        }
    }
}

impl Entry {
    fn reply(&self) -> Reply {
        let numbers = [self.id, self.unix_seconds, self.micros].map(Reply::Integer);
        let texts = [self.client_address.to_string(), self.details.clone()].map(Reply::bulk);
        Reply::Array(numbers.into_iter().chain([self.words.reply()]).chain(texts).collect())
    }
}

impl ShownWords {
    fn new(words: Vec<Bytes>) -> Self {
        let shown = &words[..if words.len() > WORDS_MAX { WORDS_MAX - 1 } else { words.len() }];
        let starts = Vec::from_iter(shown.iter().map(|it| &it[..it.len().min(WORD_BYTES_MAX)]));
        Self {
            starts: starts.concat(),
            lengths: shown.iter().map(|word| word.len()).collect(),
            omitted: words.len() - shown.len(),
        }
    }

    /// Says what was left out, as Redis does.
    fn reply(&self) -> Reply {
        let mut rest = &self.starts[..];
        let shortened = |&length: &usize| {
            let start;
            (start, rest) = rest.split_at(length.min(WORD_BYTES_MAX));
            let mut shown = start.to_vec();
            if length > start.len() {
                shown.extend(format!("... ({} more bytes)", length - start.len()).bytes());
            }
            Reply::bulk(shown)
        };
        let more = (self.omitted > 0)
            .then(|| Reply::bulk(format!("... ({} more arguments)", self.omitted)));
        Reply::Array(self.lengths.iter().map(shortened).chain(more).collect())
    }
}

fn details(batch: &Finished) -> String {
    let commands = batch.commands;
    let Cost { fanout, requests, servers_waited_for, waits: Waits { rounds, longest } } =
        batch.cost;
    let name = String::from_utf8_lossy(batch.settings.name.as_deref().unwrap_or_default());
    let space = if name.is_empty() { "" } else { " " };
    if !batch.contacts.is_empty() {
        let servers = BTreeSet::from_iter(batch.contacts.iter().map(|it| it.server));
        let (fanout, requests) = (servers.len(), batch.contacts.len());
        let servers = Vec::from_iter(servers.iter().map(|it| it.0.to_string())).join(",");
        return format!(
            "{name}{space}commands={commands} fanout={fanout} requests={requests} server={servers}"
        );
    }
    let mut details = format!(
        "{name}{space}commands={commands} fanout={fanout} rounds={rounds} requests={requests} \
         servers_waited_for={servers_waited_for}"
    );
    if let Some(LongestWait { server, leads, duration }) = longest {
        let (role, micros) = (if leads { "leader" } else { "follower" }, duration.as_micros());
        write!(details, " server={} role={role} waited_micros={micros}", server.0)
            .expect("a string takes anything");
    }
    details
}
