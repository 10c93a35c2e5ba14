//! Which reads are one query, as the client sees it, and how many servers that has contacted.
//!
//! A query may be sent in several batches, and some of those may be dropped. The servers of them all count.
//! Reads inside a commit or a program count the servers that were sent their keys.

use std::collections::BTreeSet;

use huddle_commands::only_reads;
use huddle_router::Contact;
use huddle_wire::ServerId;

use super::cutting::data;
use super::{Connection, Kind};
use crate::request::{Data, Request, may_read};

#[derive(Default)]
pub(super) struct Fanout {
    /// The query that the next read joins.
    open: u64,
    /// The last one that was answered, and the distinct servers that it contacted.
    answered: u64,
    servers: Vec<ServerId>,
    /// The servers of commits and of dropped tries, by query, until that is answered.
    dropped: BTreeSet<(u64, ServerId)>,
    /// The same for the queries of one batch that have their values, and wait for a join.
    set_aside: BTreeSet<(u64, ServerId)>,
    /// The last one that was counted as an answer.
    counted: Option<u64>,
}

impl Fanout {
    /// The query of the next request. In a backlog, each read of several keys has its own caller.
    #[inline]
    pub fn number(&mut self, request: &Request, is_backlog: bool) -> u64 {
        let is_own_query = match request {
            _ if request.ends_query() => true,
            Request::Plain(_, keys) => is_backlog && keys.len() > 1,
            Request::Unit(unit) => is_backlog && !unit.writes && unit.data_len() > 1,
            _ => false,
        };
        self.open += 2 * u64::from(is_own_query);
        self.open - u64::from(is_own_query)
    }

    /// The queries from `first` on are now a part of `last`.
    pub fn merge(&mut self, first: u64, last: u64) {
        let renumber =
            |(query, server)| (if (first..last).contains(&query) { last } else { query }, server);
        self.dropped = self.dropped.iter().copied().map(renumber).collect();
    }

    pub fn end_query(&mut self) {
        self.open += 1;
        self.dropped.clear();
    }

    pub fn note_answered(&mut self, number: u64, servers: &[ServerId]) {
        if std::mem::replace(&mut self.answered, number) != number {
            self.servers.clear();
        } else if servers.is_empty() && self.dropped.is_empty() {
            return;
        }
        self.servers.extend(servers);
        while let Some(&(query, server)) = self.dropped.first().filter(|it| it.0 <= number) {
            self.servers.extend((query == number).then_some(server));
            self.dropped.pop_first();
        }
        self.servers.sort_unstable();
        self.servers.dedup();
    }

    /// A query that takes several batches is one answer.
    pub fn is_first_answer(&mut self, number: u64) -> bool {
        self.counted.replace(number) != Some(number)
    }

    pub fn note_dropped(&mut self, number: u64, servers: &[ServerId]) {
        self.dropped.extend(servers.iter().map(|&server| (number, server)));
    }

    /// A read of that query has its values, but is answered only after a join, which may ask more servers.
    pub fn set_aside(&mut self, number: u64) {
        self.note_answered(number, &[]);
        self.set_aside.extend(self.servers.iter().map(|&server| (number, server)));
    }

    /// Their batch has ended.
    pub fn put_back(&mut self) {
        self.dropped.append(&mut self.set_aside);
    }

    /// A read has been refused, and contacted no server.
    pub fn note_shed(&mut self) {
        self.servers.clear();
    }

    pub fn last(&self) -> usize {
        self.servers.len()
    }
}

impl Connection {
    /// The commit or program that is under way has sent these requests.
    pub fn note_contacts(&mut self, contacts: &[Contact]) {
        let Some(running) = self.running else { return };
        let entries = self.queue.range(..running.span).filter(|it| !it.request.is_ready());
        // The query of each step or part that is a read.
        let mut queries = Vec::new();
        for entry in entries {
            match data(&entry.request) {
                Some(Data::Steps(steps)) => queries.extend(
                    steps.iter().map(|it| (entry.reads && only_reads(it)).then_some(entry.query)),
                ),
                Some(Data::Parts(parts)) if running.kind == Kind::Program => {
                    let reads = |part| entry.reads && may_read(part);
                    queries.extend(parts.iter().map(|it| reads(it).then_some(entry.query)))
                }
                None if running.kind == Kind::Program => {}
                _ => {
                    queries.extend(entry.request.keys().map(|_| entry.reads.then_some(entry.query)))
                }
            }
        }
        for Contact { server, positions } in contacts {
            let own = positions.iter().filter_map(|&position| *queries.get(position as usize)?);
            self.fanout.dropped.extend(own.map(|query| (query, *server)));
        }
    }
}
