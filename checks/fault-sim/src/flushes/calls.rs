//! The transactions and queries that run beside flushes.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Resolution, Uncommitted, Want};
use huddle_wire::commit::Commit;
use huddle_wire::step::Step;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::history::{Read, Write};
use crate::checks::Checked;
use crate::scenario::pick;
use crate::transactions::{numbers_in, step};
use crate::world::{Micros, World};

/// No commit begins while so many are open, as if each client waited for its answer.
const OPEN_COMMITS_MAX: usize = 16;

/// An operation that a router has begun.
pub(super) struct Open {
    start: Micros,
    reads: Vec<usize>,
    write: Option<usize>,
}

impl World {
    pub fn operate_beside_flushes(&mut self) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        if self.flushes().next_at <= self.now {
            let gap = self.flushes().gap;
            self.flushes().next_at = self.now + self.random.random_range(0..2 * gap);
            let database = pick(&mut self.random, &[None, Some(0), Some(0), Some(1)]);
            return self.begin_flush(router, database.map(super::database));
        }
        if let Some(keys) = self.aim_at_new_cell() {
            return if keys.len() < 2 {
                Ok(())
            } else {
                self.append_to_lists(router, Vec::new(), keys)
            };
        }
        let all = 0..self.clients.keys.len();
        if self.random.random_bool(0.3) {
            let keys = Vec::from_iter(all.filter(|_| self.random.random_bool(0.8)));
            return self.query_lists(router, keys);
        }
        let count = pick(&mut self.random, &[1, 1, 1, 2, 3, 4]);
        let keys = all.clone().choose_multiple(&mut self.random, count);
        let reads = match self.random.random_range(0..8) {
            0 => all.collect(),
            1..4 => keys.clone(),
            _ => Vec::new(),
        };
        self.append_to_lists(router, reads, keys)
    }

    pub(super) fn query_lists(&mut self, router: usize, mut reads: Vec<usize>) -> Checked {
        // One router's open queries share no key, which is how the observer tells them apart.
        reads.retain(|&key| !self.checks.fanout.is_asked(router, &self.clients.keys[key]));
        let names = Vec::from_iter(reads.iter().map(|&key| self.clients.keys[key].clone()));
        let request = QueryRequest::new(names.clone(), Want::Values);
        if !reads.is_empty()
            && let Some(Ok(ticket)) = self.give_router(router, |it, now| it.query(now, request))
        {
            self.checks.fanout.began(router, ticket, names);
            let open = Open { start: self.now, reads, write: None };
            self.flushes().open.insert((router, ticket), open);
        }
        self.run_router(router)
    }

    pub(super) fn append_to_lists(
        &mut self,
        router: usize,
        reads: Vec<usize>,
        keys: Vec<usize>,
    ) -> Checked {
        let number = self.flushes().history.writes.len();
        let open = self.flushes().open.values().filter(|it| it.write.is_some()).count();
        let word = u16::try_from(number).ok().filter(|_| open < OPEN_COMMITS_MAX);
        let Some(word) = word.map(u16::to_le_bytes) else { return Ok(()) };
        let mut steps = Vec::from_iter(reads.iter().map(|&key| self.step_on("get", key, None)));
        for &key in &keys {
            steps.push(self.step_on("append", key, Some(word.into())));
            if self.flushes().history.keys[key].1 {
                let life = self.random.random_range(1..1500).to_string();
                steps.push(self.step_on("pexpire", key, Some(life.into())));
            }
        }
        let (commit, start) = (Commit::of(steps), self.now);
        if let Some(Ok(ticket)) =
            self.give_router(router, |it, now| it.commit(now, commit, Time::NEVER))
        {
            self.note(format_args!(
                "write {number}: router {router} appends to {keys:?} as {ticket:?}"
            ));
            let flushes = self.flushes();
            flushes.history.writes.push(Write { keys, start, done_by: None, is_refused: false });
            flushes.open.insert((router, ticket), Open { start, reads, write: Some(number) });
        }
        self.run_router(router)
    }

    fn step_on(&self, name: &str, key: usize, word: Option<Vec<u8>>) -> Step {
        let key = self.clients.keys[key].clone();
        Step { key, ..step(name, &"any".into(), word) }
    }

    /// Takes the end of a query or of a commit.
    pub fn call_beside_flushes_ended(&mut self, router: usize, output: Output) -> Checked {
        self.note(format_args!("router {router}: {output:?}"));
        self.tally.operations += 1;
        let end = self.now;
        if let Output::Answered(ticket, answered) = &output {
            self.checks.fanout.ended(router, *ticket, Some(answered))?;
        }
        let flushes = self.flushes();
        match output {
            Output::Answered(ticket, answered) => {
                let Open { start, reads, .. } =
                    flushes.open.remove(&(router, ticket)).expect("it began");
                let found = reads.into_iter().zip(&answered.found);
                let lists = BTreeMap::from_iter(found.filter_map(|(key, found)| match found {
                    Found::Value(list) => Some((key, numbers_in(list))),
                    Found::Absent(_) => Some((key, Vec::new())),
                    _ => None,
                }));
                flushes.failures += usize::from(lists.len() < answered.found.len());
                let must_be_whole = flushes.is_concluding;
                flushes.history.add_read(Read { start, end, lists, must_be_whole });
            }
            Output::Committed(ticket, ended, _) => {
                let Open { start, reads, write } =
                    flushes.open.remove(&(router, ticket)).expect("it began");
                let number = write.expect("it is a commit");
                flushes.failures +=
                    usize::from(!matches!(ended, Ok(_) | Err(Uncommitted::Full { .. })));
                match ended {
                    Ok(committed) => {
                        flushes.history.writes[number].done_by.get_or_insert(end);
                        let seen =
                            committed.replies.into_iter().map(|it| match Reply::decode(it) {
                                Reply::Bulk(list) => numbers_in(&list),
                                _ => Vec::new(),
                            });
                        let lists = reads.into_iter().zip(seen).collect();
                        flushes.history.add_read(Read { start, end, lists, must_be_whole: true });
                    }
                    Err(Uncommitted::Unknown { .. }) => {
                        _ = flushes.unresolved.insert((router, ticket), number)
                    }
                    Err(_) => flushes.history.writes[number].is_refused = true,
                }
            }
            Output::Resolved(ticket, resolution) => {
                let number = flushes.unresolved.remove(&(router, ticket)).expect("it was unknown");
                let write = &mut flushes.history.writes[number];
                write.is_refused = resolution == Resolution::NotCommitted;
                write.done_by =
                    write.done_by.or((resolution == Resolution::Committed).then_some(end));
            }
            _ => unreachable!("nothing else is begun"),
        }
        Ok(())
    }
}
