//! The last phase of some runs: the network or the servers get a limited capacity, and the routers
//! are offered several times that.
//!
//! A closed loop first measures the capacity. During the surge most of it must go to answers, and no
//! cell may hold an election. Two seconds after the load has come back to 70%, every query must be
//! answered again, and promptly. Nothing is written meanwhile, so each key has one right answer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_router::{Answered, Found, Ticket, Want};
use huddle_wire::coordination::Order;
use huddle_wire::cutoff::Rank;
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::scenario::pick;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// One seed in this many ends with a surge.
pub(crate) const SEEDS_PER_SURGE: u64 = 40;

/// What one reply takes of the network, or one request of its server.
const NETWORK_COST: Micros = MILLISECOND;
const SERVER_COST: Micros = 4 * MILLISECOND;
/// A server refuses a read that has waited this long, at this part of the cost, as a real one does.
const QUEUE_DELAY_MAX: Micros = 100 * MILLISECOND;
const REFUSAL_COST_DIVISOR: Micros = 10;
/// While there are faults, each server's cutoffs take it to be full for so long, a quarter of the time.
const FULL_SPELL: Micros = 500 * MILLISECOND;
/// The wait that they see then. Even a few requests make a long queue of that.
const FULL_WAIT: Micros = 5 * SECOND;

const QUERY_KEYS: usize = 200;
/// So many of those keys are absent and new, so that no copy can answer the whole query.
const ABSENT_KEYS: usize = 8;
const CLOSED_LOOP_QUERIES_PER_ROUTER: usize = 6;
/// The share of capacity that must go to answers.
const ANSWERED_SHARE_MIN: f64 = 0.8;
const PROMPT: Micros = 500 * MILLISECOND;

enum Bottleneck {
    /// All replies and all messages between servers wait in one queue, which is empty at this time.
    Network(Micros),
    /// Each server's requests wait in a queue of its own.
    Servers(Vec<Micros>),
}

/// What becomes of a request in its server's queue.
#[derive(Default)]
pub(crate) struct Queued {
    pub waited: Micros,
    /// That wait, and the server's work on it.
    pub delay: Micros,
    pub is_old: bool,
    pub is_over_cutoff: bool,
}

struct Answer {
    began: Micros,
    ended: Micros,
}

pub(crate) struct Surge {
    bottleneck: Bottleneck,
    /// When each unanswered query began.
    open: BTreeMap<(usize, Ticket), Micros>,
    answered: Vec<Answer>,
    right_answers: BTreeMap<Bytes, Option<Bytes>>,
    queries_begun: usize,
}

impl World {
    pub fn run_surge(&mut self) -> Checked {
        self.steady_costs()?;
        let bottleneck = match self.random.random() {
            true => Bottleneck::Network(0),
            false => Bottleneck::Servers(vec![0; self.servers.len()]),
        };
        let (open, answered, right_answers) = Default::default();
        self.surge = Some(Surge { bottleneck, open, answered, right_answers, queries_begun: 0 });
        let capacity = self.measure_capacity()?;
        let (terms, times) = (self.terms(), pick(&mut self.random, &[2.0, 5.0]));

        let began = self.now;
        self.offer(times * capacity, 4 * SECOND)?;
        let share = self.answers_per_second(began + SECOND) / capacity;
        self.note(format_args!("at {times} times {capacity:.0} a second, {share:.2} was answered"));
        ensure(share >= ANSWERED_SHARE_MIN, Promise::Overload, || {
            format!("offered {times} times its capacity, it answered {share:.2} of it")
        })?;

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
        ensure(self.terms() == terms, Promise::Overload, || "a surge caused an election".into())
    }

    /// There is one capacity only if all queries cost about the same. Moves would change their
    /// fan-out, and a quorum read costs twice what others do.
    fn steady_costs(&mut self) -> Checked {
        self.give(Order::PauseMoves(true))?;
        let reads = self.scenario.routers[0].reads;
        for router in 1..self.routers.len() {
            self.scenario.routers[router].reads = reads;
            self.crash_router(router);
        }
        self.run_for(2 * SECOND)
    }

    fn surge(&mut self) -> &mut Surge {
        self.surge.as_mut().expect("a surge is under way")
    }

    fn terms(&self) -> Vec<Option<u64>> {
        self.nodes().map(|(_, node)| node.cell().map(|cell| cell.replica().term())).collect()
    }

    fn measure_capacity(&mut self) -> Checked<f64> {
        let began = self.now;
        while self.now < began + 3 * SECOND / 2 {
            for router in 0..self.routers.len() {
                let open = self.surge().open.keys().filter(|(at, _)| *at == router).count();
                (open..CLOSED_LOOP_QUERIES_PER_ROUTER)
                    .try_for_each(|_| self.begin_query(router))?;
            }
            self.run_for(MILLISECOND)?;
        }
        Ok(self.answers_per_second(began + SECOND / 2))
    }

    fn answers_per_second(&mut self, since: Micros) -> f64 {
        let count = self.surge().answered.iter().filter(|it| it.ended >= since).count();
        count as f64 * SECOND as f64 / (self.now - since) as f64
    }

    /// Begins queries at a steady rate, whatever the answers do, and says how many.
    fn offer(&mut self, per_second: f64, span: Micros) -> Checked<usize> {
        let count = (per_second * span as f64 / SECOND as f64) as usize;
        for number in 0..count {
            self.begin_query(number % self.routers.len())?;
            self.run_for(span / count as Micros)?;
        }
        Ok(count)
    }

    fn begin_query(&mut self, router: usize) -> Checked {
        let (number, now) = (self.surge().queries_begun, self.now);
        self.surge().queries_begun += 1;
        let absent = (0..ABSENT_KEYS).map(|key| format!("absent:{number}:{key}").into());
        let keys = absent.chain(self.clients.keys.iter().cycle().cloned()).take(QUERY_KEYS);
        let keys = keys.collect();
        if let Some(Ok(ticket)) = self.give_router(router, |it, at| it.read(at, keys, Want::Values))
        {
            self.surge().open.insert((router, ticket), now);
        }
        self.run_router(router)
    }

    /// A query of the surge has ended. It has no answer if it was refused.
    pub fn end_surge_query(
        &mut self,
        router: usize,
        ticket: Ticket,
        answered: Option<Answered>,
    ) -> Checked {
        let now = self.now;
        let surge = self.surge();
        let began = surge.open.remove(&(router, ticket)).expect("it was begun");
        let Some(Answered { keys, found, .. }) = answered else { return Ok(()) };
        if !found.contains(&Found::Unreachable) {
            surge.answered.push(Answer { began, ended: now });
        }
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

    /// How long a message waits for the network. Only replies to routers take any of it up.
    pub fn network_delay(&mut self, is_reply: bool) -> Micros {
        let Some(Surge { bottleneck: Bottleneck::Network(free_at), .. }) = &mut self.surge else {
            return 0;
        };
        *free_at = self.now.max(*free_at) + if is_reply { NETWORK_COST } else { 0 };
        *free_at - self.now
    }

    pub fn join_queue(&mut self, server: usize, rank: Rank) -> Queued {
        let now = self.now;
        let mut is_over_cutoff = |turn_at, waited| {
            let (turn_at, waited) = (Time { micros: turn_at }, Duration::from_micros(waited));
            !self.cutoffs[server].admits(turn_at, rank, waited)
        };
        let Some(Surge { bottleneck: Bottleneck::Servers(free_at), .. }) = &mut self.surge else {
            let seems_full = self.has_full_servers
                && self.is_fault_phase
                && (now / FULL_SPELL + server as u64).is_multiple_of(4);
            let is_over_cutoff = is_over_cutoff(now, if seems_full { FULL_WAIT } else { 0 });
            return Queued { is_over_cutoff, ..Queued::default() };
        };
        let waited = free_at[server].saturating_sub(now);
        let (is_old, is_over_cutoff) =
            (waited > QUEUE_DELAY_MAX, is_over_cutoff(now + waited, waited));
        let is_refused = is_old || is_over_cutoff;
        let delay =
            waited + if is_refused { SERVER_COST / REFUSAL_COST_DIVISOR } else { SERVER_COST };
        free_at[server] = now + delay;
        Queued { waited, delay, is_old, is_over_cutoff }
    }
}
