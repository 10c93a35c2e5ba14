//! The workload of transactions: commits on keys of any cells, and queries, which must be snapshots.
//!
//! | keys | a transaction | what every query must find |
//! |---|---|---|
//! | accounts | moves an amount from one to another | they add up to nothing |
//! | seats | takes one, and deletes the others | exactly one exists |
//! | lists | reads some, and appends its number to some | no cycle (`cycles`) |
//!
//! All are strings, so that copies and bundles answer too. The workload of expiries adds `twins`, and judges their
//! `lives`. That of clocks does so through `clock_plots`, and that of `overwrites` uses those keys in its own way.

mod clock_plots;
mod cycles;
mod lives;
mod overwrites;
mod twins;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_commands::{Command, Reply};
use huddle_router::{
    Answered, Dating, Found, Output, QueryRequest, Resolution, Ticket, Uncommitted, Want,
};
use huddle_wire::CellId;
use huddle_wire::ask::Ask;
use huddle_wire::commit::{Commit, Committed};
use huddle_wire::keyspace::Database;
use huddle_wire::step::Step;
use rand::Rng;
use rand::seq::IteratorRandom;

use self::cycles::Call;
use self::lives::{Lives, WrongClock, true_millis};
pub(crate) use self::twins::wall_clock;
use crate::Workload;
use crate::checks::{Checked, Promise, Violation, ensure};
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, World};

const ACCOUNTS: Range<usize> = 0..4;
const SEATS: Range<usize> = 4..7;
const LISTS: Range<usize> = 7..13;
/// No commit begins while so many are open, as if each client waited for its answer.
const OPEN_COMMITS_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Transactions {
    pub has_twins: bool,
    overwrites: bool,
    pub seed: u64,
    lives: Option<Lives>,
    calls: Vec<Call>,
    /// Each with its call, and the keys that it reads.
    queries: BTreeMap<(usize, Ticket), (usize, Vec<usize>)>,
    commits: BTreeMap<(usize, Ticket), OpenCommit>,
    /// Those whose outcome is unknown, each with its call.
    unresolved: BTreeMap<(usize, Ticket), usize>,
    /// When a seat was first known to be taken.
    seated_at: Option<usize>,
    /// The lists, as the last query that reached all keys found them.
    lists: Option<BTreeMap<usize, Vec<usize>>>,
    /// Each router's query that ended last.
    last_answers: BTreeMap<usize, (usize, Dating)>,
    /// Pairs of queries whose answers a connection would have given out in this order.
    in_order: Vec<[usize; 2]>,
    instant: usize,
}

struct OpenCommit {
    call: usize,
    /// The lists that its first steps read.
    reads: Vec<usize>,
    takes_seat: bool,
}

impl Transactions {
    /// Operations come often, so that many overlap.
    pub fn plan(scenario: &mut Scenario, workload: Workload, seed: u64) -> Self {
        let (has_twins, overwrites) = (
            matches!(workload, Workload::Expiries | Workload::Clocks),
            workload == Workload::Overwrites,
        );
        scenario.keys = LISTS.end + if has_twins || overwrites { twins::COUNT } else { 0 };
        scenario.operation_gap /= 4;
        scenario.settings.capacity_bytes *= 4;
        scenario.write_odds = if overwrites { 0.7 } else { scenario.write_odds / 2.0 };
        let lives = has_twins.then(|| match workload {
            Workload::Clocks => Lives::plan(scenario, seed),
            _ => Lives::of_steady_clocks(seed),
        });
        Self { has_twins, overwrites, seed, lives, ..Self::default() }
    }

    pub fn wrong_clock(&self) -> Option<&WrongClock> {
        self.lives.as_ref()?.wrong_clock.as_ref()
    }

    pub fn is_idle(&self) -> bool {
        self.queries.is_empty() && self.commits.is_empty()
    }

    /// A router has died.
    pub fn abandon(&mut self, router: usize) {
        self.queries.retain(|at, _| at.0 != router);
        self.commits.retain(|at, _| at.0 != router);
        self.unresolved.retain(|at, _| at.0 != router);
    }

    fn tick(&mut self) -> usize {
        self.instant += 1;
        self.instant
    }

    fn begin(&mut self, appends: Vec<usize>) -> usize {
        let start = self.tick();
        self.calls.push(Call { start, appends, ..Call::default() });
        self.calls.len() - 1
    }

    fn end(&mut self, call: usize, took_effect: Option<bool>) {
        (self.calls[call].end, self.calls[call].took_effect) = (Some(self.tick()), took_effect);
    }

    fn committed(&mut self, at: (usize, Ticket), ended: Result<Committed, Uncommitted>) {
        let OpenCommit { call, reads, takes_seat } = self.commits.remove(&at).expect("it began");
        match ended {
            Ok(Committed { replies, .. }) => {
                let seen = replies.into_iter().map(|reply| match Reply::decode(reply) {
                    Reply::Bulk(list) => numbers_in(&list),
                    _ => Vec::new(),
                });
                self.calls[call].reads = reads.into_iter().zip(seen).collect();
                self.end(call, Some(true));
                self.seated_at = self.seated_at.or(takes_seat.then_some(self.instant));
            }
            Err(Uncommitted::Unknown { .. }) => _ = self.unresolved.insert(at, call),
            Err(_) => self.end(call, Some(false)),
        }
    }

    fn answered(&mut self, at: (usize, Ticket), answered: &Answered) -> Result<(), String> {
        let (call, keys) = self.queries.remove(&at).expect("it began");
        let values = keys.into_iter().zip(&answered.found).filter_map(|(key, found)| match found {
            Found::Value(value) => Some((key, &value[..])),
            Found::Absent(_) => Some((key, &[][..])),
            _ => None,
        });
        let mut values = BTreeMap::from_iter(values);
        let twins = values.split_off(&LISTS.end);
        if twins.values().min() != twins.values().max() {
            return Err(format!("the twins differ: {twins:?}"));
        }
        let all = |keys: Range<usize>| keys.map(|key| values.get(&key)).collect::<Option<Vec<_>>>();
        let balance = |value: &&[u8]| String::from_utf8_lossy(value).parse().unwrap_or(0);
        if all(ACCOUNTS).is_some_and(|all| all.into_iter().map(balance).sum::<i64>() != 0) {
            return Err(format!("the accounts don't add up: {:?}", answered.found));
        }
        let taken = values.range(SEATS).filter(|(_, value)| !value.is_empty()).count();
        let is_seated = self.seated_at.is_some_and(|at| at < self.calls[call].start);
        if taken > 1 || taken == 0 && is_seated && all(SEATS).is_some() {
            return Err(format!("{taken} seats are taken: {:?}", answered.found));
        }
        let lists =
            BTreeMap::from_iter(values.range(LISTS).map(|(&key, it)| (key, numbers_in(it))));
        cycles::check_wholeness(&self.calls, &lists)?;
        self.calls[call].reads = lists.clone().into_iter().collect();
        if !answered.dating.held_at_start() {
            self.calls[call].precedes.clear();
        }
        self.end(call, Some(true));
        self.note_order(at.0, call, &answered.dating);
        if values.len() == LISTS.end {
            self.lists = Some(lists);
        }
        Ok(())
    }

    /// Any two queries might have been of one pipeline, in either order, since either may have waited for its turn.
    fn note_order(&mut self, router: usize, call: usize, dating: &Dating) {
        if let Some((last, other)) = self.last_answers.insert(router, (call, dating.clone())) {
            for (calls, pair) in
                [([last, call], [&other, dating]), ([call, last], [dating, &other])]
            {
                self.in_order
                    .extend((Dating::count_in_order(pair.into_iter()) == 2).then_some(calls));
            }
        }
    }
}

pub(crate) fn numbers_in(list: &[u8]) -> Vec<usize> {
    list.as_chunks().0.iter().map(|&number| u16::from_le_bytes(number).into()).collect()
}

pub(crate) fn step(name: &str, key: &Bytes, words: impl IntoIterator<Item = Vec<u8>>) -> Step {
    let row = huddle_commands::find(name.as_bytes()).expect("it is a command");
    let words = [key.clone()].into_iter().chain(words.into_iter().map(Bytes::from)).collect();
    Command::new(row, Database::default(), words)
        .expect("it is well formed")
        .into_steps()
        .0
        .remove(0)
}

/// No check asks which cell has found a key absent.
fn take_string_of_item(found: &mut Found) {
    if let Found::Record(seen) = found {
        let string =
            |it: &Bytes| Found::Value(it.slice_ref(huddle_commands::Stored::parse(it).payload));
        *found = seen.stored.as_ref().map_or(Found::Absent(CellId(0)), string);
    }
}

impl World {
    fn transactions(&mut self) -> &mut Transactions {
        self.transactions.as_mut().expect("this is their workload")
    }

    pub fn transact(&mut self) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        if self.random.random_bool(self.scenario.write_odds) {
            return self.begin_transaction(router);
        }
        let mut keys = Vec::from_iter(LISTS.filter(|_| self.random.random_bool(0.7)));
        keys.extend([ACCOUNTS, SEATS].into_iter().filter(|_| self.random.random()).flatten());
        if self.transactions().has_twins || self.transactions().overwrites {
            keys.extend(LISTS.end..LISTS.end + twins::COUNT);
        }
        // Some come in two halves, as from one connection's pipeline.
        let half = if self.random.random_bool(0.2) { keys.len() / 2 } else { 0 };
        let rest = keys.split_off(half);
        [keys, rest].into_iter().try_for_each(|keys| self.query_together(router, keys))
    }

    fn query_together(&mut self, router: usize, mut keys: Vec<usize>) -> Checked {
        // One router's open queries share no key, which is how the observer tells them apart.
        keys.retain(|&key| !self.checks.fanout.is_asked(router, &self.clients.keys[key]));
        let names = Vec::from_iter(keys.iter().map(|&key| self.clients.keys[key].clone()));
        let asks = vec![Ask::Item; if self.reads_items { names.len() } else { 0 }];
        let request = QueryRequest { asks, ..QueryRequest::new(names.clone(), Want::Values) };
        if !keys.is_empty()
            && let Some(Ok(ticket)) = self.give_router(router, |it, now| it.query(now, request))
        {
            self.checks.fanout.began(router, ticket, names);
            let (start, all) = (true_millis(self.now), self.transactions());
            let call = all.begin(Vec::new());
            all.lives.iter_mut().for_each(|it| it.begin(call, start, None));
            for (_, &(earlier, _)) in all.queries.iter().filter(|(at, _)| at.0 == router) {
                all.calls[earlier].precedes.push(call);
            }
            all.queries.insert((router, ticket), (call, keys.clone()));
            self.note(format_args!("call {call}: router {router} reads {keys:?} as {ticket:?}"));
        }
        self.run_router(router)
    }

    fn begin_transaction(&mut self, router: usize) -> Checked {
        let (open, number) = (self.transactions().commits.len(), self.transactions().calls.len());
        let open_max = OPEN_COMMITS_MAX << u8::from(self.has_hot_keys);
        let Some(number) = u16::try_from(number).ok().filter(|_| open < open_max) else {
            return Ok(());
        };
        if self.has_hot_keys && !self.transactions().has_twins && self.random.random_bool(0.7) {
            let list = self.random.random_range(LISTS);
            let append =
                step("append", &self.clients.keys[list], Some(number.to_le_bytes().into()));
            return self.commit_steps(router, vec![append], (Vec::new(), vec![list]), false);
        }
        if self.transactions().overwrites && self.random.random_bool(0.9) {
            let steps =
                overwrites::steps(&mut self.random, &self.clients.keys[LISTS.end..], number);
            return self.commit_steps(router, steps, Default::default(), false);
        }
        let has_twins = self.transactions().has_twins;
        let life_scale = if self.transactions().wrong_clock().is_some() { 10 } else { 1 };
        let (keys, random) = (&self.clients.keys, &mut self.random);
        let mut some_lists = |counts: &[usize]| {
            let count = pick(random, counts);
            let mut lists = LISTS.choose_multiple(random, count);
            lists.sort_unstable();
            lists
        };
        let (reads, appends) = (some_lists(&[0, 0, 0, 1, 2]), some_lists(&[0, 1, 1, 2, 3]));
        let mut steps = Vec::from_iter(reads.iter().map(|&list| step("get", &keys[list], None)));
        let append = |&list: &usize| step("append", &keys[list], Some(number.to_le_bytes().into()));
        steps.extend(appends.iter().map(append));
        let takes_seat = appends.is_empty() && random.random();
        if takes_seat {
            let seat = random.random_range(SEATS);
            steps.push(step("set", &keys[seat], Some(b"taken".into())));
            steps.extend(SEATS.filter(|&it| it != seat).map(|it| step("del", &keys[it], None)));
        } else if appends.is_empty() || random.random_bool(0.1) {
            let amount: i64 = random.random_range(1..100);
            let add = |(account, amount): (usize, i64)| {
                step("incrby", &keys[account], Some(amount.to_string().into()))
            };
            let accounts = ACCOUNTS.choose_multiple(random, 2);
            steps.extend(accounts.into_iter().zip([amount, -amount]).map(add));
        }
        if has_twins {
            let (more, life_millis) = twins::steps(random, &keys[LISTS.end..], life_scale);
            steps.extend(more);
            let start = true_millis(self.now);
            self.transactions()
                .lives
                .iter_mut()
                .for_each(|it| it.begin(number.into(), start, life_millis));
        }
        self.commit_steps(router, steps, (reads, appends), takes_seat)
    }

    fn commit_steps(
        &mut self,
        router: usize,
        steps: Vec<Step>,
        (reads, appends): (Vec<usize>, Vec<usize>),
        takes_seat: bool,
    ) -> Checked {
        let (commit, number) = (Commit::of(steps), self.transactions().calls.len());
        if let Some(Ok(ticket)) =
            self.give_router(router, |it, now| it.commit(now, commit, Time::NEVER))
        {
            self.note(format_args!(
                "call {number}: router {router} appends to {appends:?} as {ticket:?}"
            ));
            let call = self.transactions().begin(appends);
            self.transactions()
                .commits
                .insert((router, ticket), OpenCommit { call, reads, takes_seat });
        }
        self.run_router(router)
    }

    /// Takes the end of a query or of a commit.
    pub fn transaction_ended(&mut self, router: usize, mut output: Output) -> Checked {
        if let Output::Answered(_, answered) = &mut output {
            answered.found.iter_mut().for_each(take_string_of_item);
        }
        self.note(format_args!("router {router}: {output:?}"));
        let instant = self.transactions().instant;
        self.digest(instant);
        self.tally.operations += 1;
        let end = true_millis(self.now);
        self.transactions()
            .judge_lives(router, &output, end)
            .map_err(|it| Violation::new(Promise::Latest, it))?;
        match output {
            Output::Answered(ticket, answered) => {
                self.checks.fanout.ended(router, ticket, Some(&answered))?;
                self.transactions().answered((router, ticket), &answered).map_err(not_atomic)?;
            }
            Output::Committed(ticket, ended, _) => {
                if let Some(committed) =
                    ended.as_ref().ok().filter(|_| self.transactions().has_twins)
                {
                    twins::judge(&committed.replies).map_err(not_atomic)?;
                }
                self.transactions().committed((router, ticket), ended)
            }
            Output::Resolved(ticket, resolution) => {
                probe::hit("sim: a transaction's outcome was learned later");
                let call = self.transactions().unresolved.remove(&(router, ticket));
                let took_effect = (resolution != Resolution::Forgotten)
                    .then_some(resolution == Resolution::Committed);
                self.transactions().end(call.expect("it was unknown"), took_effect);
            }
            _ => unreachable!("nothing else is begun"),
        }
        Ok(())
    }

    /// Once the cluster is quiescent, every router must reach every key.
    pub fn conclude_transactions(&mut self) -> Checked {
        for router in 0..self.routers.len() {
            self.transactions().lists = None;
            self.query_together(router, (0..LISTS.end).collect())?;
            while !self.transactions().is_idle() {
                self.run_for(100 * MILLISECOND)?;
            }
            let is_whole = self.transactions().lists.is_some();
            ensure(is_whole, Promise::Rest, || {
                "some keys can't be read with everything up".into()
            })?;
        }
        let Transactions { calls, lists, in_order, instant, .. } = self.transactions();
        for &[first, second] in &*in_order {
            let start = calls[first].start.min(calls[second].start);
            calls.push(Call { start, precedes: vec![second], ..calls[first].clone() });
        }
        cycles::judge(calls, &lists.take().unwrap_or_default(), *instant).map_err(not_atomic)
    }
}

fn not_atomic(detail: String) -> Violation {
    Violation::new(Promise::Serializable, detail)
}
