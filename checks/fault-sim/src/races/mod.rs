//! The workload of races: transactions that are aimed at moments of a few milliseconds.
//!
//! In `offers` they race an expiry, beside a cell that is a little ahead. In `watches` they race a key that comes and
//! goes.

mod offers;
mod watches;

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Ticket, Want};
use huddle_wire::commit::Commit;
use rand::Rng;

use self::offers::Offers;
use crate::checks::{Checked, Promise, ensure};
use crate::scenario::Scenario;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// No commit begins while so many are open, as if each client waited for its answer.
const OPEN_COMMITS_MAX: usize = 12;

#[derive(Default)]
pub(crate) struct Races {
    pub offers: Offers,
    /// Each with its start.
    open: BTreeMap<(usize, Ticket), (Micros, Asked)>,
    has_failed_read: bool,
}

#[derive(Debug)]
enum Asked {
    Read(usize),
    Offer(u16),
    Buy(u16),
    Change,
    Watch {
        flag: usize,
    },
    /// With the count of changes when the watch began.
    Watched(Reply),
}

/// Each three servers stay one cell, which has one time of day.
pub(crate) fn plan(scenario: &mut Scenario) -> Races {
    (scenario.keys, scenario.settings.capacity_bytes) = (watches::KEYS.end, 1 << 20);
    (scenario.spares, scenario.reshapes, scenario.replaces) = (0, false, false);
    (scenario.operation_gap, scenario.move_gap) = (8 * MILLISECOND, 4 * scenario.move_gap);
    scenario.fault_phase = scenario.fault_phase.min(10 * SECOND);
    scenario.latency_max = scenario.latency_max.min(2 * MILLISECOND);
    Races::default()
}

impl Races {
    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// A router has died.
    pub fn abandon(&mut self, router: usize) {
        self.open.retain(|at, _| at.0 != router);
    }
}

impl World {
    fn races(&mut self) -> &mut Races {
        self.races.as_mut().expect("this is their workload")
    }

    pub fn race(&mut self) -> Checked {
        self.race_expiry()?;
        if self.random.random_bool(0.15) { self.race_watch() } else { Ok(()) }
    }

    /// Reads one key through any router.
    pub fn look_at(&mut self, key: usize) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        let names = vec![self.clients.keys[key].clone()];
        let (start, request) = (self.now, QueryRequest::new(names.clone(), Want::Values));
        // One router's open queries share no key, which is how the observer tells them apart.
        if !self.checks.fanout.is_asked(router, &names[0])
            && let Some(Ok(ticket)) = self.give_router(router, |it, now| it.query(now, request))
        {
            self.note(format_args!("router {router} reads key {key} as {ticket:?}"));
            self.checks.fanout.began(router, ticket, names);
            self.races().open.insert((router, ticket), (start, Asked::Read(key)));
        }
        self.run_router(router)
    }

    fn send_racer(&mut self, commit: Commit, asked: Asked) -> Checked {
        let (start, router) = (self.now, self.random.random_range(0..self.routers.len()));
        let commits = self.races().open.values().filter(|it| !matches!(it.1, Asked::Read(_)));
        if commits.count() < OPEN_COMMITS_MAX
            && let Some(Ok(ticket)) =
                self.give_router(router, |it, now| it.commit(now, commit, Time::NEVER))
        {
            self.note(format_args!("router {router} sends {asked:?} as {ticket:?}"));
            self.races().open.insert((router, ticket), (start, asked));
        }
        // This may be called while that router takes its turn.
        self.wake_router_at(router, self.now);
        Ok(())
    }

    /// Takes the end of a query or of a commit.
    pub fn race_ended(&mut self, router: usize, output: Output) -> Checked {
        self.note(format_args!("router {router}: {output:?}"));
        let (Output::Answered(ticket, _) | Output::Committed(ticket, ..)) = output else {
            return Ok(());
        };
        self.tally.operations += 1;
        let (start, asked) = self.races().open.remove(&(router, ticket)).expect("it began");
        match (output, asked) {
            (Output::Answered(_, answered), Asked::Read(key)) => {
                self.checks.fanout.ended(router, ticket, Some(&answered))?;
                match &answered.found[0] {
                    Found::Value(value) => self.note_sight(start, key, value),
                    Found::Absent(_) => self.note_sight(start, key, &Bytes::new()),
                    _ => self.races().has_failed_read = true,
                }
            }
            (Output::Committed(_, Ok(committed), _), asked) => {
                let first = Reply::decode(committed.replies[0].clone());
                match asked {
                    Asked::Offer(number) => self.note_offer(number, &first),
                    Asked::Buy(number) => self.races().offers.note_purchase(number, &first),
                    Asked::Watch { flag } => {
                        return self.run_watched(flag, committed.versions[0], first);
                    }
                    Asked::Watched(before) => return watches::judge(&before, &first),
                    Asked::Change | Asked::Read(_) => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Once the cluster is quiescent, every key must be readable.
    pub fn conclude_races(&mut self) -> Checked {
        self.races().has_failed_read = false;
        (0..self.clients.keys.len()).try_for_each(|key| self.look_at(key))?;
        while !self.races().is_idle() {
            self.run_for(100 * MILLISECOND)?;
        }
        ensure(!self.races().has_failed_read, Promise::Rest, || {
            "some keys can't be read with everything up".into()
        })?;
        self.races().offers.judge()
    }
}
