//! Clients that use hashes, counters, expiries, pipelines and `MULTI`, and one that scans and flushes.
//!
//! They work in a database of their own, on one set of keys at a time, which they also move about. A
//! set gives way to the next once its history is long, or has too many writes of unknown outcome.
//!
//! A scan counts as an `EXISTS` of every key, and a flush as a delete of every key, each at some
//! instant between the start and the end of the whole.

mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use huddle_history::commands::{Call, Command, Reply, Span, draw_reads, draw_writes, search};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use redis::Value;

use super::{Session, skewed};
use crate::Audit;
use crate::report::Promise;
use crate::status::Status;
use words::{Heard, hear, words};

pub const CLIENTS: u32 = 3;
pub const DATABASE: u8 = 9;
const SET_KEYS: usize = 18;
/// Guessed, so that a set outlives most of its expiries, and its histories are quick to search.
const SET_USES: u32 = 4000;
/// Each client may add one more before it notices. Together they stay within what can be searched.
const UNKNOWN_CALLS_PER_KEY: usize = 2;

/// A set's number, and a place in it.
type Key = (u32, usize);

/// What those clients sent and got.
pub struct Commands {
    /// Whether the cluster is the audit's own. Only then is it flushed, and its clocks are ours.
    is_ours: bool,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    set: u32,
    uses: u32,
    /// Earlier sets that have been deleted.
    deleted_sets: u32,
    histories: BTreeMap<Key, Vec<Call>>,
    flushes: Vec<Call>,
    /// Each whole scan, as a call without a reply, and the keys that it returned.
    scans: Vec<(Call, BTreeSet<String>)>,
}

/// When a call began, on the audit's clock and in Unix milliseconds.
#[derive(Clone, Copy)]
struct Start(u64, i64);

impl Commands {
    pub fn new(is_ours: bool) -> Self {
        Self { is_ours, notes: Mutex::default() }
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("nothing panics while holding it")
    }

    /// One client's next turn.
    pub fn act(&self, audit: &Audit, session: &mut Session, random: &mut SmallRng) {
        sleep(Duration::from_micros(random.random_range(0..4000)));
        let set = self.use_set();
        let key = (set, skewed(random, SET_KEYS as u32) as usize);
        let mut some: Vec<_> = keys_of(set).filter(|_| random.random_ratio(1, 2)).collect();
        match random.random_range(0..100) {
            0..25 => self.read(audit, session, random, &some),
            25..50 => self.read(audit, session, random, &[key]),
            50..99 => self.write(audit, session, key, draw_writes(random, key.1, unix_millis())),
            _ => {
                let status = Status::ask(session).ok();
                let Some(cell) = status.as_ref().and_then(|it| it.cells.choose(random)) else {
                    return;
                };
                some.truncate(4);
                let mut words = vec!["HUDDLE.MOVE".to_owned(), cell.id.to_string()];
                words.extend(some.iter().map(|&key| name(audit, key)));
                drop(session.call(&words));
            }
        }
    }

    /// The scanning client's next turn. It also deletes the sets that are no longer used.
    pub fn survey(&self, audit: &Audit, session: &mut Session, random: &mut SmallRng) {
        sleep(Duration::from_millis(random.random_range(0..200)));
        if self.is_ours && random.random_ratio(1, 40) {
            self.flush(audit, session);
        }
        self.scan(audit, session, random);
        let (set, deleted_sets) = {
            let notes = self.notes();
            (notes.set, notes.deleted_sets)
        };
        if deleted_sets < set {
            self.read(audit, session, random, &Vec::from_iter(keys_of(deleted_sets)));
            keys_of(deleted_sets)
                .for_each(|key| self.write(audit, session, key, vec![Command::Del]));
            self.notes().deleted_sets += 1;
        }
    }

    fn use_set(&self) -> u32 {
        let mut notes = self.notes();
        notes.uses += 1;
        if notes.uses >= SET_USES {
            (notes.set, notes.uses) = (notes.set + 1, 0);
        }
        notes.set
    }

    /// Reads the keys in one pipeline.
    fn read(&self, audit: &Audit, session: &mut Session, random: &mut SmallRng, keys: &[Key]) {
        let draw = |&key: &Key| draw_reads(random, key.1).into_iter().map(move |read| (key, read));
        let reads: Vec<_> = keys.iter().flat_map(draw).collect();
        let lines: Vec<_> =
            reads.iter().map(|(key, read)| words(read, &name(audit, *key))).collect();
        let start = start(audit);
        let Ok(values) = session.pipeline(&lines) else { return };
        for ((key, read), value) in reads.into_iter().zip(&values) {
            let heard = hear(&read, value);
            let makes_sense = matches!(heard, Heard::Reply(_) | Heard::NotApplied);
            audit
                .findings
                .check(Promise::Complete, makes_sense, || format!("{read:?} got {value:?}"));
            if let Heard::Reply(reply) = heard {
                let call = self.call(audit, start, vec![read], Some(vec![reply]));
                self.notes().histories.entry(key).or_default().push(call);
            }
        }
    }

    fn write(&self, audit: &Audit, session: &mut Session, key: Key, commands: Vec<Command>) {
        let Some(call) = self.send(audit, session, &name(audit, key), commands) else { return };
        let mut notes = self.notes();
        let history = notes.histories.entry(key).or_default();
        history.push(call);
        let unknown_calls = history.iter().filter(|call| call.replies.is_none()).count();
        if unknown_calls >= UNKNOWN_CALLS_PER_KEY && key.0 == notes.set {
            notes.uses = SET_USES;
        }
    }

    fn flush(&self, audit: &Audit, session: &mut Session) {
        let Some(call) = self.send(audit, session, "", vec![Command::Flushdb]) else { return };
        let mut notes = self.notes();
        if call.replies.is_none() {
            notes.uses = SET_USES;
        }
        notes.flushes.push(call);
    }

    /// Sends one command, or several inside `MULTI`. None if they were certainly not applied.
    fn send(
        &self,
        audit: &Audit,
        session: &mut Session,
        key: &str,
        commands: Vec<Command>,
    ) -> Option<Call> {
        let mut lines: Vec<_> = commands.iter().map(|command| words(command, key)).collect();
        let is_multi = lines.len() > 1;
        if is_multi {
            lines.insert(0, vec!["MULTI".into()]);
            lines.push(vec!["EXEC".into()]);
        }
        if !session.is_connected() {
            return None;
        }
        let start = start(audit);
        let values = match session.pipeline(&lines).map(|mut values| values.pop()) {
            Ok(Some(Value::Array(values))) if is_multi => values,
            Ok(Some(value)) => vec![value; commands.len()],
            Ok(None) | Err(_) => return Some(self.call(audit, start, commands, None)),
        };
        let heard: Vec<_> =
            commands.iter().zip(&values).map(|(it, value)| hear(it, value)).collect();
        let are_all = |outcome: Heard| heard.iter().all(|heard| *heard == outcome);
        let (is_refused, is_unknown) = (are_all(Heard::NotApplied), are_all(Heard::Unknown));
        let reply = |heard| if let Heard::Reply(reply) = heard { Some(reply) } else { None };
        let replies: Option<Vec<_>> = heard.into_iter().map(reply).collect();
        let makes_sense = is_refused || is_unknown || replies.is_some();
        audit
            .findings
            .check(Promise::Complete, makes_sense, || format!("{commands:?} got {values:?}"));
        (!is_refused).then(|| self.call(audit, start, commands, replies))
    }

    /// Scans to the end, going on at any gateway after each step or failure.
    fn scan(&self, audit: &Audit, session: &mut Session, random: &mut SmallRng) {
        let (start, pattern) = (start(audit), format!("{}:*", audit.prefix));
        let count = [2, 10, 1000].choose(random).expect("there are three").to_string();
        let (mut cursor, mut found) = (0_u64, BTreeSet::new());
        while audit.is_running() {
            session.use_gateway(random.random_range(0..audit.gateways.len()));
            let step =
                session.call(&["SCAN", &cursor.to_string(), "MATCH", &pattern, "COUNT", &count]);
            let Ok(Ok((next, keys))) = step.map(redis::from_redis_value::<(u64, Vec<String>)>)
            else {
                sleep(Duration::from_millis(20));
                continue;
            };
            found.extend(keys);
            cursor = next;
            if cursor == 0 {
                let call = self.call(audit, start, vec![Command::Exists], None);
                return self.notes().scans.push((call, found));
            }
        }
    }

    fn call(
        &self,
        audit: &Audit,
        start: Start,
        commands: Vec<Command>,
        replies: Option<Vec<Reply>>,
    ) -> Call {
        // Guessed: how far another machine's clock may be from ours.
        let error_millis = if self.is_ours { 2 } else { 1000 };
        let clocks = Span(start.1 - error_millis, unix_millis() + error_millis);
        Call { start: start.0, end: audit.now_micros(), clocks, commands, replies }
    }

    /// Reads the last set once more, and checks every key's history.
    pub fn check(&self, audit: &Audit) {
        let mut session = Session::new(audit, 0).in_database(DATABASE);
        let keys = Vec::from_iter(keys_of(self.notes().set));
        self.read(audit, &mut session, &mut audit.random("last reader", 0), &keys);

        let Notes { histories, flushes, scans, .. } = std::mem::take(&mut *self.notes());
        audit.findings.count("scans_checked", scans.len() as u64);
        audit.findings.count("flushes_checked", flushes.len() as u64);
        for (key, mut calls) in histories {
            audit.findings.count("commands_on_hashes_counters_and_expiries", calls.len() as u64);
            let (name, first) = (name(audit, key), calls.iter().map(|call| call.start).min());
            let last = calls.iter().map(|call| call.end).max();
            let overlaps = |call: &Call| Some(call.end) >= first && Some(call.start) <= last;
            calls.extend(flushes.iter().filter(|flush| overlaps(flush)).cloned());
            for (scan, found) in scans.iter().filter(|(scan, _)| overlaps(scan)) {
                let replies = Some(vec![Reply::Integer(found.contains(&name).into())]);
                calls.push(Call { replies, ..scan.clone() });
            }
            audit.findings.checked(Promise::Latest, calls.len());
            match search(&calls) {
                Some(true) => {}
                Some(false) => audit.findings.breach(Promise::Latest, explain(&name, &calls)),
                None => {
                    audit.findings.breach(Promise::Latest, format!("the search gave up on {name}"))
                }
            }
        }
    }
}

/// The last calls up to the first reply that can't be explained.
fn explain(name: &str, calls: &[Call]) -> String {
    const CALLS_SHOWN: usize = 10;
    let as_of = |time: u64| {
        let known =
            |call: &&Call| call.end <= time || !call.commands.iter().all(Command::only_reads);
        let begun = calls.iter().filter(|call| call.start <= time).filter(known);
        let so_far = |call: &Call| Call {
            replies: call.replies.clone().filter(|_| call.end <= time),
            ..call.clone()
        };
        Vec::from_iter(begun.map(so_far))
    };
    let mut ends: Vec<u64> = calls.iter().map(|call| call.end).collect();
    ends.sort_unstable();
    let sound = ends.partition_point(|&end| search(&as_of(end)) == Some(true));
    let mut known = as_of(ends[sound.min(ends.len() - 1)]);
    known.sort_unstable_by_key(|call| call.end);
    let shown = known[known.len().saturating_sub(CALLS_SHOWN)..].iter();
    let lines: String = shown.map(|call| format!("\n      {call:?}")).collect();
    format!("no order explains the replies for {name}:{lines}")
}

fn keys_of(set: u32) -> impl Iterator<Item = Key> {
    (0..SET_KEYS).map(move |place| (set, place))
}

fn name(audit: &Audit, (set, place): Key) -> String {
    format!("{}:Mixed-{set}.{place}", audit.prefix)
}

fn start(audit: &Audit) -> Start {
    Start(audit.now_micros(), unix_millis())
}

fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64)
}
