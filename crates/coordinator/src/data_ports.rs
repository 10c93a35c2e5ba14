//! Whether a server without a seat answers at the data address that it gives.
//!
//! Heartbeats show only that its peer port works. So the leader has each such server called, as a
//! router would: once in each incarnation, and again for as long as that fails. Nothing is replicated.
//!
//! A firewall may keep all servers from each other's data ports, and then a call shows nothing. The
//! coordinator's other hosts are called too, to find that out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::coordination::Heartbeat;
use huddle_wire::{ServerEntry, ServerId};

/// The pause after a failed call. Derived: the next heartbeat then brings another.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

struct Port {
    incarnation: u64,
    address: String,
    /// None until a call has ended.
    result: Option<Result<(), String>>,
    next_call: Time,
}

/// It has at most one entry, and one call, for each server that the leader has heard.
pub(crate) struct DataPorts {
    me: ServerId,
    ports: BTreeMap<ServerId, Port>,
    calls: VecDeque<ServerEntry>,
}

impl DataPorts {
    pub fn new(me: ServerId) -> Self {
        Self { me, ports: BTreeMap::new(), calls: VecDeque::new() }
    }

    /// A server without a seat in a cell has been heard, or a host of the coordinator.
    pub fn watch(&mut self, now: Time, Heartbeat { server, incarnation, .. }: &Heartbeat) {
        let (incarnation, address) = (*incarnation, || server.address.clone());
        let new = || Port { incarnation, address: address(), result: None, next_call: now };
        let port = self.ports.entry(server.id).or_insert_with(new);
        if (port.incarnation, &port.address) != (incarnation, &server.address) {
            *port = new();
        }
        if port.next_call <= now {
            port.next_call = Time::NEVER;
            self.calls.push_back(server.clone());
        }
    }

    pub fn poll_call(&mut self) -> Option<ServerEntry> {
        self.calls.pop_front()
    }

    /// Says whether the result is news.
    pub fn record(&mut self, now: Time, server: &ServerEntry, result: Result<(), String>) -> bool {
        let port = self.ports.get_mut(&server.id).filter(|it| it.address == server.address);
        port.is_some_and(|port| {
            port.next_call = if result.is_ok() { Time::NEVER } else { now + RETRY_PAUSE };
            port.result.replace(result) != port.result
        })
    }

    /// Why routers may be unable to reach `server`, if they may.
    pub fn problem(&self, server: &ServerEntry) -> Option<String> {
        let port = self.ports.get(&server.id).filter(|it| it.address == server.address);
        let address = &server.address;
        match port.and_then(|it| it.result.as_ref()) {
            Some(Ok(())) => None,
            Some(Err(_)) if self.are_all_closed() => None,
            Some(Err(why)) => Some(format!("doesn't answer at its data address {address} ({why})")),
            None => Some(format!("hasn't answered at its data address {address} yet")),
        }
    }

    /// Whether several other servers were called, each at an address of its own, and none has answered.
    fn are_all_closed(&self) -> bool {
        let mut addresses = BTreeSet::new();
        let is_closed =
            |(&id, port): (&ServerId, &Port)| id == self.me || matches!(port.result, Some(Err(_)));
        self.ports.len() >= 3
            && self.ports.iter().all(is_closed)
            && self.ports.values().all(|port| addresses.insert(&port.address))
    }
}
