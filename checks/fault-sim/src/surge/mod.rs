//! The last phase of some runs: the network or the servers get a limited capacity, and the routers
//! are offered several times that.
//!
//! A closed loop first measures the capacity. During the surge most of it must go to answers, and no
//! cell may hold an election. Two seconds after the load has come back to 70%, every query must be
//! answered again, and promptly. Nothing is written meanwhile, so each key has one right answer.
//!
//! A router without hints needs more requests for a query, and may get more of the capacity in the surge than before it. So
//! each answer counts as the requests that its router's answers took in the closed loop. Waste in the surge counts for nothing.
//!
//! Where the servers are the limit, `uneven` then loads them unevenly.

mod elections;
mod queues;
mod uneven;

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_commands::changes::{Change, commit_of};
use huddle_router::{Answered, Found, Reads, Ticket, Want};
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, KeyHash};
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::scenario::pick;
use crate::world::{MILLISECOND, Micros, SECOND, World};
use elections::Returns;
pub(crate) use queues::Queued;
use queues::{Bottleneck, Queue};

/// One seed in this many ends with a surge.
pub(crate) const SEEDS_PER_SURGE: u64 = 40;

const QUERY_KEYS: usize = 200;
/// So many of those keys are absent and new, so that no copy can answer the whole query.
const ABSENT_KEYS: usize = 8;
const CLOSED_LOOP_QUERIES_PER_ROUTER: usize = 6;
/// The share of capacity that must go to answers.
const ANSWERED_SHARE_MIN: f64 = 0.8;
/// Derived: longer than a sound server waits before it claims the lead.
const LEADS_RETURN: Micros = 8 * SECOND;
const PROMPT: Micros = 500 * MILLISECOND;

/// What a client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    /// Keys of all cells.
    Wide,
    /// So many new keys of one cell.
    Read(CellId, usize),
    /// A delete of one.
    Write(CellId),
}

struct Answer {
    call: Call,
    began: Micros,
    ended: Micros,
    router: usize,
    /// Those that a query sent.
    requests: u32,
}

pub(crate) struct Surge {
    bottleneck: Bottleneck,
    /// The calls that haven't ended, and when each began.
    open: BTreeMap<(usize, Ticket), (Call, Micros)>,
    answered: Vec<Answer>,
    failed: Vec<Answer>,
    right_answers: BTreeMap<Bytes, Option<Bytes>>,
    queries_begun: usize,
    returns: Returns,
}

impl World {
    pub fn run_surge(&mut self) -> Checked {
        self.steady_costs()?;
        let bottleneck = match self.random.random() {
            true => Bottleneck::Network(0),
            false => Bottleneck::Servers(vec![Queue::default(); self.servers.len()]),
        };
        let (open, answered, failed, right_answers, queries_begun, returns) = Default::default();
        self.surge = Some(Surge {
            bottleneck,
            open,
            answered,
            failed,
            right_answers,
            queries_begun,
            returns,
        });
        let since = self.run_closed_loop()?;
        let costs = self.requests_per_answer(since);
        let (capacity, work) =
            (self.per_second(since, |_| 1.0), self.per_second(since, |it| costs[it.router]));
        let (terms, times) = (self.terms(), pick(&mut self.random, &[2.0, 5.0]));

        let began = self.now;
        self.offer(times * capacity, 4 * SECOND)?;
        let share = self.per_second(began + SECOND, |it| costs[it.router]) / work;
        self.note(format_args!("at {times} times {capacity:.0} a second, {share:.2} was answered"));
        ensure(share >= ANSWERED_SHARE_MIN, Promise::Overload, || {
            format!("offered {times} times its capacity, it answered {share:.2} of it")
        })?;
        if self.least_share_of_a_router(began + SECOND) < 0.5 {
            probe::hit("sim: a router got under half of an even share of a surge");
        }

        self.offer(0.7 * capacity, 2 * SECOND)?;
        let calm_since = self.now;
        let offered = self.offer(0.7 * capacity, SECOND)?;
        self.run_for(PROMPT)?;
        let is_prompt = |it: &&Answer| it.began >= calm_since && it.ended - it.began <= PROMPT;
        let prompt = self.surge().answered.iter().filter(is_prompt).count();
        ensure(prompt == offered, Promise::Overload, || {
            format!("after the surge, only {prompt} of {offered} queries were answered promptly")
        })?;
        probe::hit("sim: a surge was survived");
        if matches!(self.surge().bottleneck, Bottleneck::Servers(_)) {
            self.load_unevenly()?;
        }
        self.check_no_election_since(&terms)
    }

    /// There is one capacity only if all queries cost about the same. Moves would change their
    /// fan-out, and a quorum read costs twice what others do.
    fn steady_costs(&mut self) -> Checked {
        self.give(Order::PauseMoves(true))?;
        // A lead that is about to return to its first seat would spoil the measurement.
        let returned_by = self.now + LEADS_RETURN;
        while self.now < returned_by && !self.do_first_seats_lead() {
            self.run_for(100 * MILLISECOND)?;
        }
        self.restart_routers(1, self.scenario.routers[0].reads)
    }

    fn do_first_seats_lead(&self) -> bool {
        let mut replicas = self.nodes().filter_map(|(_, node)| Some(node.cell()?.replica()));
        replicas.all(|it| it.leader() == Some(it.seats().servers[0]))
    }

    fn restart_routers(&mut self, first: usize, reads: Reads) -> Checked {
        for router in first..self.routers.len() {
            self.scenario.routers[router].reads = reads;
            self.crash_router(router);
        }
        self.run_for(2 * SECOND)
    }

    fn surge(&mut self) -> &mut Surge {
        self.surge.as_mut().expect("a surge is under way")
    }

    /// Returns since when it has been steady.
    fn run_closed_loop(&mut self) -> Checked<Micros> {
        let began = self.now;
        while self.now < began + 3 * SECOND / 2 {
            self.keep_open(Call::Wide, CLOSED_LOOP_QUERIES_PER_ROUTER)?;
            self.run_for(MILLISECOND)?;
        }
        Ok(began + SECOND / 2)
    }

    /// By router.
    fn requests_per_answer(&mut self, since: Micros) -> Vec<f64> {
        let mut sums = vec![(0, 0); self.routers.len()];
        for it in self.surge().answered.iter().filter(|it| it.ended >= since) {
            sums[it.router] = (sums[it.router].0 + it.requests, sums[it.router].1 + 1);
        }
        sums.into_iter()
            .map(|(requests, answers)| f64::from(requests) / f64::from(answers.max(1)))
            .collect()
    }

    /// The fewest answers that a router got, over the mean. All are offered the same.
    fn least_share_of_a_router(&mut self, since: Micros) -> f64 {
        let (routers, all) = (self.routers.len(), self.per_second(since, |_| 1.0));
        let rates =
            (0..routers).map(|own| self.per_second(since, |it| f64::from(it.router == own)));
        rates.fold(all, f64::min) * routers as f64 / all
    }

    /// Each router has so many clients that make this call again as soon as it has ended.
    fn keep_open(&mut self, call: Call, clients: usize) -> Checked {
        for router in 0..self.routers.len() {
            let open = self.surge().open.iter().filter(|(at, it)| at.0 == router && it.0 == call);
            (open.count()..clients).try_for_each(|_| self.begin_call(router, call))?;
        }
        Ok(())
    }

    /// The sum of the answers' weights, for each second.
    fn per_second(&mut self, since: Micros, weight: impl Fn(&Answer) -> f64) -> f64 {
        let sum: f64 =
            self.surge().answered.iter().filter(|it| it.ended >= since).map(weight).sum();
        sum * SECOND as f64 / (self.now - since) as f64
    }

    /// Begins queries at a steady rate, whatever the answers do, and says how many.
    fn offer(&mut self, per_second: f64, span: Micros) -> Checked<usize> {
        let count = (per_second * span as f64 / SECOND as f64) as usize;
        for number in 0..count {
            self.begin_call(number % self.routers.len(), Call::Wide)?;
            self.run_for(span / count as Micros)?;
        }
        Ok(count)
    }

    fn begin_call(&mut self, router: usize, call: Call) -> Checked {
        let (number, now) = (self.surge().queries_begun, self.now);
        self.surge().queries_begun += 1;
        let absent = (0..).map(|key| Bytes::from(format!("absent:{number}:{key}")));
        let map = self.newest_map().expect("the cluster has come to rest").clone();
        let at_home = |cell| absent.clone().filter(move |key| map.home(KeyHash::of(key)) == cell);
        let keys = match call {
            Call::Wide => {
                let known = self.clients.keys.iter().cycle().cloned();
                Vec::from_iter(absent.clone().take(ABSENT_KEYS).chain(known).take(QUERY_KEYS))
            }
            Call::Read(cell, keys) => at_home(cell).take(keys).collect(),
            Call::Write(cell) => at_home(cell).take(1).collect(),
        };
        let begun = self.give_router(router, |it, at| match call {
            Call::Write(_) => {
                it.commit(at, commit_of(&[Change::delete(keys[0].clone())]), Time::NEVER)
            }
            _ => it.read(at, keys.into_iter().collect(), Want::Values),
        });
        match begun {
            Some(Ok(ticket)) => _ = self.surge().open.insert((router, ticket), (call, now)),
            _ => self.surge().failed.push(Answer {
                call,
                began: now,
                ended: now,
                router,
                requests: 0,
            }),
        }
        self.run_router(router)
    }

    pub fn end_surge_call(&mut self, router: usize, ticket: Ticket, has_succeeded: bool) {
        self.close_call((router, ticket), has_succeeded, 0);
    }

    fn close_call(
        &mut self,
        (router, ticket): (usize, Ticket),
        has_succeeded: bool,
        requests: u32,
    ) {
        let ended = self.now;
        let Surge { open, answered, failed, .. } = self.surge();
        let (call, began) = open.remove(&(router, ticket)).expect("it was begun");
        if has_succeeded { answered } else { failed }.push(Answer {
            call,
            began,
            ended,
            router,
            requests,
        });
    }

    pub fn end_surge_query(
        &mut self,
        router: usize,
        ticket: Ticket,
        answered: Answered,
    ) -> Checked {
        let Answered { keys, found, requests, .. } = answered;
        self.close_call((router, ticket), !found.contains(&Found::Unreachable), requests);
        let surge = self.surge();
        for (key, found) in keys.to_vec().into_iter().zip(found).skip(ABSENT_KEYS) {
            let value = match found {
                Found::Unreachable => continue,
                Found::Value(value) => Some(value),
                _ => None,
            };
            let is_right = *surge.right_answers.entry(key).or_insert(value.clone()) == value;
            ensure(is_right, Promise::Latest, || "a key changed though nobody wrote".into())?;
        }
        Ok(())
    }
}
