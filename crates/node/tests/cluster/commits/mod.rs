//! Commits take effect whole and once. This file has what their tests share.

mod across_cells;
mod contention;
mod counters;
mod expiry;
mod last_moment;
mod limits;
mod once;
mod own_expiries;
mod panics;
mod recoveries;
mod script_times;
mod seen_writes;
mod silence;
mod snapshots;
mod stamps;
pub mod watches;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::{Command, Reply};
use huddle_router::{Found, Output, Ticket, Uncommitted, Want};
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::commit::{Commit, Committed};
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::keyspace::Database;
use huddle_wire::step::Step;
use huddle_wire::{CellId, ConnectionId, KeyHash};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

pub type Ended = Result<Committed, Uncommitted>;

/// The step of a command on one key.
pub fn step(name: &str, key: &Bytes, words: &[&str]) -> Step {
    let words = words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes()));
    let (row, words) =
        (huddle_commands::find(name.as_bytes()).unwrap(), [key.clone()].into_iter().chain(words));
    Command::new(row, Database::default(), words.collect()).unwrap().into_steps().0.remove(0)
}

/// The same command on each key.
pub fn on_all(name: &str, keys: &[Bytes], words: &[&str]) -> Commit {
    Commit::of(keys.iter().map(|key| step(name, key, words)).collect())
}

pub fn replies(ended: Ended) -> Vec<Reply> {
    ended.unwrap().replies.into_iter().map(Reply::decode).collect()
}

pub fn request_in(packet: &Packet) -> Option<(CellId, &CommitRequest)> {
    match packet {
        Packet::Request(_, Request { cell, body: RequestBody::Commit(request), .. }) => {
            Some((*cell, request))
        }
        _ => None,
    }
}

pub fn is_decide(packet: &Packet) -> bool {
    matches!(request_in(packet), Some((_, CommitRequest::Decide { .. })))
}

pub fn is_settle(packet: &Packet) -> bool {
    matches!(request_in(packet), Some((_, CommitRequest::Settle { .. })))
}

impl Shop {
    /// Keys that don't exist yet, and whose home is `cell`.
    pub fn keys_of(&self, cell: u16, count: usize) -> Vec<Bytes> {
        let (map, keys) = (self.map(), (0..).map(|it: u32| Bytes::from(format!("key:{it}"))));
        keys.filter(|key| map.home(KeyHash::of(key)) == CellId(cell)).take(count).collect()
    }

    /// One for each cell, in order.
    pub fn spread_keys(&self) -> Vec<Bytes> {
        self.map().live_cells().flat_map(|(cell, _)| self.keys_of(cell.0, 1)).collect()
    }

    pub fn begin(&mut self, commit: Commit) -> Ticket {
        let now = self.now;
        self.router().commit(now, commit, Time::NEVER).unwrap()
    }

    pub fn end(&mut self, ticket: Ticket) -> Ended {
        let Output::Committed(_, ended, _) = self.finish(ticket) else { unreachable!() };
        ended
    }

    pub fn commit(&mut self, commit: Commit) -> Ended {
        let ticket = self.begin(commit);
        self.end(ticket)
    }

    /// Runs a commit until it has taken effect, and its router sends the first Settle.
    pub fn decide(&mut self, commit: Commit) -> Ticket {
        self.wait_until("no Settle is on its way", |shop| !shop.network.iter().any(is_settle));
        let ticket = self.begin(commit);
        self.wait_until("it is decided", |shop| shop.network.iter().any(is_settle));
        ticket
    }

    /// Each key's string, `-` if it is absent, or `?` if it can't be reached.
    pub fn values(&mut self, keys: &[Bytes]) -> Vec<String> {
        let text = |found| match found {
            Found::Value(value) => String::from_utf8_lossy(&value).into(),
            Found::Absent(_) => "-".into(),
            _ => "?".into(),
        };
        self.query_keys(keys.to_vec(), Want::Values).found.into_iter().map(text).collect()
    }

    /// Waits for a request of some kind, and takes it off the network.
    pub fn intercept(&mut self, is_it: impl Fn(&Packet) -> bool) -> Request {
        self.wait_until("it is sent", |shop| shop.network.iter().any(&is_it));
        let at = self.network.iter().position(is_it).unwrap();
        let Some(Packet::Request(_, request)) = self.network.remove(at) else { unreachable!() };
        request
    }

    /// Hands a request to its cell's leader as if over some other connection, and lets it act.
    pub fn deliver_late(&mut self, request: Request) {
        let (now, leader) = (self.now, self.leader_of(request.cell).unwrap());
        self.node(leader).handle_request(now, ConnectionId(now.micros << 8), request);
        self.run(seconds(1));
    }

    /// The most shares that any replica holds prepared, and the most outcomes that any records.
    pub fn commit_counts(&self) -> (usize, usize) {
        let counts = self.nodes().filter_map(|(_, node)| Some(node.cell()?.commit_counts()));
        counts.fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
    }

    pub fn kill_cell(&mut self, cell: u16) -> [u32; 3] {
        let servers = self.map().cell(CellId(cell)).unwrap().seats.servers.map(|it| it.0);
        servers.into_iter().for_each(|server| self.kill(server));
        servers
    }
}
