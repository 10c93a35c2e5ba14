//! The clients: they read and write a few keys through the routers, and record what they get.
//!
//! Queries are parts of overlapping sets, so that ledgers find items to gather and to copy.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, Edit, Written, commit_of, written};
use huddle_commands::only_reads;
use huddle_history::{Action, Call, Condition};
use huddle_router::{Answered, Found, Resolution, Ticket, Uncommitted, Want};
use huddle_wire::commit::Committed;
use huddle_wire::data;
use rand::Rng;

use crate::checks::{Checked, Promise, Violation, ensure};
use crate::rollbacks::{self, Risk, Try};
use crate::scenario::{VALUE_BYTES_MAX, pick};
use crate::wholeness::{Attempt, Saved, add_commits};
use crate::world::{Event, MILLISECOND, Micros, World};

/// Each key has this many writers, who wait for their answers. It bounds the checker's search.
const WRITERS_PER_KEY: usize = 4;

pub(crate) struct Clients {
    pub keys: Vec<Bytes>,
    /// All but the commits.
    histories: Vec<Vec<Call>>,
    risks: Vec<Vec<Risk>>,
    /// When each commit was under way, whatever became of it.
    tries: Vec<Vec<Try>>,
    /// The instant at which the last call ended, by true time.
    instants: BTreeMap<Micros, u64>,
    /// Every value written. Its position is its number, which it starts with.
    values: Vec<Bytes>,
    /// The value that a client last saw for each key, to make conditions likely to hold.
    last_seen: Vec<u64>,
    reads: BTreeMap<(usize, Ticket), (u64, Vec<usize>)>,
    writes: BTreeMap<(usize, Ticket), Write>,
    commits: Vec<Saved>,
    /// The positions of those whose router has yet to say how they have ended.
    unresolved: BTreeMap<(usize, Ticket), usize>,
    keys_unreachable: u64,
    /// Orders every start and end.
    instant: u64,
}

/// A commit that a router has begun.
struct Write {
    start: u64,
    began_at: Micros,
    attempts: Vec<Attempt>,
    /// Whether it doesn't ask what its keys held.
    is_blind: bool,
    orphans: Vec<usize>,
}

impl Clients {
    pub fn new(seed: u64, keys: usize) -> Self {
        Self {
            keys: (0..keys).map(|key| format!("{seed}:{key}").into()).collect(),
            histories: vec![Vec::new(); keys],
            tries: vec![Vec::new(); keys],
            risks: vec![Vec::new(); keys],
            instants: BTreeMap::new(),
            values: vec![Bytes::from_static(&[0; 8])],
            last_seen: vec![0; keys],
            reads: BTreeMap::new(),
            writes: BTreeMap::new(),
            commits: Vec::new(),
            unresolved: BTreeMap::new(),
            keys_unreachable: 0,
            instant: 0,
        }
    }

    /// Those first eight bytes make the hash ignore the next eight of a key of 64.
    pub fn make_keys_collide(&mut self, seed: u64) {
        for (number, key) in (0..).zip(&mut self.keys) {
            let words = [0xBE4B_A423_396C_FEB8, number % 3, number / 3, seed, 0, 0, 0, 0];
            *key = words.map(u64::to_le_bytes).concat().into();
        }
        let hash = |key: &Bytes| huddle_wire::KeyHash::of(key);
        assert!(self.keys.chunks(3).all(|keys| keys.iter().all(|it| hash(it) == hash(&keys[0]))));
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty()
    }

    fn has_free_writer(&self, key: usize) -> bool {
        let open = self.writes.values().flat_map(|write| &write.attempts);
        open.filter(|attempt| attempt.key == key).count() < WRITERS_PER_KEY
    }

    pub fn tick(&mut self) -> u64 {
        self.instant += 1;
        self.instant
    }

    fn note_tries(&mut self, start: u64, attempts: &[Attempt]) {
        for &Attempt { key, value, .. } in attempts {
            self.tries[key].push(Try { start, end: self.instant + 1, value });
        }
    }

    fn change(&self, attempt: &Attempt) -> Change {
        let bytes_of = |number: u64| self.values[number as usize].clone();
        let condition = match attempt.condition {
            Condition::Always => data::Condition::Always,
            Condition::Absent => data::Condition::Absent,
            Condition::Present => data::Condition::Present,
            Condition::Equals(number) => data::Condition::Equals(bytes_of(number)),
        };
        Change {
            key: self.keys[attempt.key].clone(),
            edit: Edit::Replace { value: attempt.value.map(bytes_of), condition },
        }
    }

    /// Whether a router has yet to say how a commit has ended.
    pub fn has_unresolved(&self) -> bool {
        !self.unresolved.is_empty()
    }

    fn number_of(&self, value: &Bytes) -> Option<u64> {
        let number = u64::from_le_bytes(*value.first_chunk()?);
        (self.values.get(number as usize) == Some(value)).then_some(number)
    }
}

impl World {
    pub fn operate(&mut self) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        if self.random.random_bool(self.scenario.write_odds) && !self.holds_writes_back() {
            return self.write(router);
        }
        let count = self.clients.keys.len();
        let (set, sets) = (self.random.random_range(0..count.div_ceil(10)), count.div_ceil(10));
        // The first two keys belong to every set.
        let mut keys: Vec<_> = (0..count).filter(|key| *key < 2 || key % sets == set).collect();
        keys.retain(|_| self.random.random_bool(0.8));
        let want = if self.random.random_bool(0.9) { Want::Values } else { Want::Presence };
        self.read(router, keys, want)
    }

    pub fn follow_up_read(&mut self, key: usize) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        match self.commands {
            Some(_) => self.send_reads(router, vec![key]),
            None => self.read(router, vec![key], Want::Values),
        }
    }

    pub fn read_all_at(&mut self, router: usize) -> Checked {
        let keys = Vec::from_iter(0..self.clients.keys.len());
        match (&self.transactions, &self.commands) {
            (Some(_), _) => self.transact(),
            (_, Some(_)) => self.send_reads(router, keys),
            (None, None) => self.read(router, keys, Want::Values),
        }
    }

    fn read(&mut self, router: usize, mut keys: Vec<usize>, want: Want) -> Checked {
        // One router's open queries share no key, which is how the observer tells them apart.
        keys.retain(|&key| !self.checks.fanout.is_asked(router, &self.clients.keys[key]));
        let names: Vec<_> = keys.iter().map(|&key| self.clients.keys[key].clone()).collect();
        if names.is_empty() {
            return Ok(());
        }
        let asked = names.clone();
        if let Some(Ok(ticket)) = self.give_router(router, |it, now| it.read(now, asked, want)) {
            self.note(format_args!("router {router} reads {names:?} as {ticket:?}"));
            let start = self.clients.tick();
            self.clients.reads.insert((router, ticket), (start, keys));
            self.checks.fanout.began(router, ticket, names);
        }
        self.run_router(router)?;
        if self.witnesses.is_some() {
            self.keep_busy(router);
        }
        Ok(())
    }

    fn write(&mut self, router: usize) -> Checked {
        let count = self.clients.keys.len();
        let first = self.random.random_range(0..count);
        let keys =
            (0..pick(&mut self.random, &[1, 1, 1, 4])).map(|offset| (first + offset) % count);
        let keys: Vec<_> = keys.filter(|&key| self.clients.has_free_writer(key)).collect();
        let attempts: Vec<_> = keys.into_iter().map(|key| self.attempt(key)).collect();
        if attempts.is_empty() {
            return Ok(());
        }
        let changes = Vec::from_iter(attempts.iter().map(|attempt| self.clients.change(attempt)));
        let mut commit = commit_of(&changes);
        let is_blind =
            attempts.iter().all(|it| it.condition == Condition::Always) && self.random.random();
        commit.steps.retain(|step| !is_blind || !only_reads(step));
        if let Some(Ok(ticket)) =
            self.give_router(router, |it, now| it.commit(now, commit, Time::NEVER))
        {
            self.note(format_args!("router {router} commits {changes:?} as {ticket:?}"));
            let (start, began_at) = (self.clients.tick(), self.now);
            let write = Write { start, began_at, attempts, is_blind, orphans: Vec::new() };
            self.clients.writes.insert((router, ticket), write);
        }
        self.run_router(router)
    }

    fn attempt(&mut self, key: usize) -> Attempt {
        let value = self.random.random_bool(0.85).then(|| {
            let number = self.clients.values.len() as u64;
            let mut value = number.to_le_bytes().to_vec();
            value.resize(self.random.random_range(8..=VALUE_BYTES_MAX), b'.');
            self.clients.values.push(value.into());
            number
        });
        let equals = Condition::Equals(self.clients.last_seen[key]);
        let condition = match self.random.random_bool(0.3) {
            true => {
                pick(&mut self.random, &[Condition::Absent, Condition::Present, equals, equals])
            }
            false => Condition::Always,
        };
        Attempt { key, value, condition }
    }

    /// A read has stayed over a cutoff, so it must have sent nothing.
    pub fn refused(&mut self, router: usize, ticket: Ticket) -> Checked {
        self.clients.reads.remove(&(router, ticket)).expect("it was begun");
        self.checks.fanout.ended(router, ticket, None)
    }

    pub fn answered(&mut self, router: usize, ticket: Ticket, answered: &Answered) -> Checked {
        self.note(format_args!("router {router} answers {ticket:?}: {answered:?}"));
        self.checks.fanout.ended(router, ticket, Some(answered))?;
        let (start, keys) = self.clients.reads.remove(&(router, ticket)).expect("it was begun");
        ensure(answered.found.len() == keys.len(), Promise::Latest, || "a key was dropped".into())?;
        let end = self.clients.tick();
        for (key, found) in keys.into_iter().zip(&answered.found) {
            let action = match found {
                Found::Value(value) => {
                    let garbled = || Violation::new(Promise::Latest, "a value that nobody wrote");
                    let number = self.clients.number_of(value).ok_or_else(garbled)?;
                    if std::mem::replace(&mut self.clients.last_seen[key], number) < number {
                        self.schedule_within(50, Event::FollowUpRead(key));
                    }
                    Action::Read(Some(number))
                }
                Found::NotAString
                | Found::Replied { .. }
                | Found::Framed { .. }
                | Found::Record(_) => {
                    unreachable!("only strings are written")
                }
                Found::Present(_) => Action::Exists,
                Found::Absent(_) => Action::Read(None),
                Found::Unreachable => {
                    self.clients.keys_unreachable += 1;
                    continue;
                }
            };
            self.record(key, Call { start, end, action });
        }
        Ok(())
    }

    pub fn committed(
        &mut self,
        router: usize,
        ticket: Ticket,
        ended: Result<Committed, Uncommitted>,
    ) {
        self.note(format_args!("router {router} ended {ticket:?}: {ended:?}"));
        let Write { start, began_at, attempts, is_blind, orphans } =
            self.clients.writes.remove(&(router, ticket)).expect("it was begun");
        self.clients.note_tries(start, &attempts);
        let changes = Vec::from_iter(attempts.iter().map(|attempt| self.clients.change(attempt)));
        let action = |(&Attempt { value, condition, .. }, result)| match (result, condition) {
            _ if is_blind => Action::Applied { value, condition },
            (Written::Applied { existed }, Condition::Always) => {
                let condition = if existed { Condition::Present } else { Condition::Absent };
                Action::Applied { value, condition }
            }
            (Written::Applied { .. }, _) => Action::Applied { value, condition },
            (Written::ConditionFailed, _) => Action::Failed(condition),
            (other, _) => panic!("a change that was committed ended as {other:?}"),
        };
        let actions = match ended {
            Ok(_) => Some(attempts.iter().zip(written(&changes, ended)).map(action).collect()),
            Err(Uncommitted::Unknown { .. }) => {
                self.clients.unresolved.insert((router, ticket), self.clients.commits.len());
                None
            }
            Err(Uncommitted::Full { .. } | Uncommitted::Unreachable { .. }) => return,
            Err(other) => panic!("a commit ended as {other:?}"),
        };
        let (is_certain, end) = (actions.is_some(), self.clients.tick());
        for attempt in &attempts {
            self.digest((attempt.key, start, end));
            self.tally.operations += 1;
            if self.random.random() {
                self.schedule_within(50, Event::FollowUpRead(attempt.key));
            }
        }
        self.clients.instants.insert(self.now, end);
        let end = is_certain.then_some(end);
        let saved = Saved { start, began_at, attempts, actions, end, is_certain, orphans };
        self.clients.commits.push(saved);
    }

    pub fn resolved(&mut self, router: usize, ticket: Ticket, resolution: Resolution) {
        self.note(format_args!("router {router} resolved {ticket:?}: {resolution:?}"));
        let position = self.clients.unresolved.remove(&(router, ticket)).expect("it was unknown");
        let end = self.clients.tick();
        let commit = &mut self.clients.commits[position];
        (commit.end, commit.is_certain) = (Some(end), resolution == Resolution::Committed);
        if resolution == Resolution::NotCommitted {
            let (start, attempts) = (commit.start, std::mem::take(&mut commit.attempts));
            self.clients.note_tries(start, &attempts);
        }
    }

    /// From now until `until`, the key may once have become absent, or got any value again that it has
    /// had since `back_to`.
    pub fn allow_rollback(&mut self, key: usize, may_vanish: bool, back_to: Option<Micros>) {
        let (instant, _) = (self.clients.tick(), self.clients.tick());
        self.clients.risks[key].push(Risk { instant, may_vanish, back_to });
    }

    /// A commit that has one of these keys, and began by the time beside it, may lose its share of any key that has had no
    /// commit since.
    pub fn allow_orphans(&mut self, keys: &BTreeMap<usize, Micros>) {
        let Clients { commits, writes, .. } = &mut self.clients;
        let mut last_starts = BTreeMap::<usize, u64>::new();
        for commit in commits.iter().filter(|it| it.is_certain) {
            for attempt in &commit.attempts {
                let last = last_starts.entry(attempt.key).or_default();
                *last = commit.start.max(*last);
            }
        }
        let ended =
            commits.iter_mut().map(|it| (&it.attempts, it.began_at, it.end, &mut it.orphans));
        let open = writes.values_mut().map(|it| (&it.attempts, it.began_at, None, &mut it.orphans));
        for (attempts, began_at, end, orphans) in ended.chain(open) {
            let is_at_risk = |key| keys.get(&key).is_some_and(|&until| began_at <= until);
            for key in attempts.iter().map(|it| it.key) {
                let is_last = end.is_none_or(|end| last_starts.get(&key) < Some(&end));
                if is_last && attempts.iter().any(|it| it.key != key && is_at_risk(it.key)) {
                    orphans.push(key);
                }
            }
        }
    }

    fn record(&mut self, key: usize, call: Call) {
        self.clients.instants.insert(self.now, call.end);
        self.digest((key, call.start, call.end));
        self.tally.operations += 1;
        self.clients.histories[key].push(call);
    }

    /// A router has died: its reads have no answer, and its writes have unknown outcomes.
    pub fn abandon_operations(&mut self, router: usize) {
        if self.commands.is_some() {
            self.abandon_commands(router);
        }
        self.clients.reads.retain(|&(at, _), _| at != router);
        self.checks.fanout.forget(router);
        let open = self.clients.writes.iter().filter(|((at, _), _)| *at == router);
        for ticket in Vec::from_iter(open.map(|(at, _)| at.1)) {
            self.committed(router, ticket, Err(Uncommitted::Unknown { keys: Vec::new() }));
        }
        self.clients.unresolved.retain(|&(at, _), _| at != router);
    }

    /// Reads every key through every router. Keys may be unreachable.
    pub fn try_reading_everything(&mut self) -> Checked {
        self.clients.keys_unreachable = 0;
        for router in 0..self.routers.len() {
            self.read(router, (0..self.clients.keys.len()).collect(), Want::Values)?;
        }
        for _ in 0..100 {
            if !self.clients.is_idle() {
                self.run_for(100 * MILLISECOND)?;
            }
        }
        Ok(())
    }

    /// Once the cluster is quiescent, every router must reach every key.
    pub fn read_everything(&mut self) -> Checked {
        self.try_reading_everything()?;
        let is_whole = self.clients.is_idle() && self.clients.keys_unreachable == 0;
        ensure(is_whole, Promise::Rest, || "some keys can't be read with everything up".into())
    }

    pub fn check_histories(&self) -> Checked {
        let mut histories = self.clients.histories.clone();
        add_commits(&mut histories, &self.clients.commits, &self.clients.risks);
        let Clients { keys, risks, tries, instants, .. } = &self.clients;
        keys.iter().zip(histories).enumerate().try_for_each(|(at, (key, mut history))| {
            let rollbacks = rollbacks::of(&history, &tries[at], &risks[at], instants);
            ensure(rollbacks::is_explained(&mut history, &rollbacks), Promise::Latest, || {
                history.iter().for_each(|call| self.note(format_args!("{call:?}")));
                rollbacks.iter().for_each(|it| self.note(format_args!("{it:?}")));
                format!("the history of {key:?} isn't linearizable")
            })
        })
    }
}
