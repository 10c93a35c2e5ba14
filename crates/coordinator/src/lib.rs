//! The coordinator: it keeps the cluster map and hands out move permits. It does no I/O.
//!
//! # The problem
//!
//! Two things need agreement across the whole cluster: which servers form which cells (the *map*),
//! and how many items may move in a minute (the *budget*). Neither may be on the path of a read or
//! a write. So the coordinator is a control plane: a small state machine on its own Raft group
//! ([`Replica`]), which never sees an item or a query. While it is down, only moves and changes to
//! the cluster stop.
//!
//! # A reconciliation loop, with one entry in flight
//!
//! Its leader gathers servers' heartbeats (`liveness`), cells' reports (`bids`) and operators'
//! orders (`pending_orders`) in memory. In each *cycle* it compares them with the committed state,
//! and proposes at most one log entry with all that it decided (`leader`, `state`). The next cycle
//! waits until that entry is applied, so every decision is made on the whole state. A quiet cluster
//! logs nothing.
//!
//! # The budget: a sliding-window rate limit
//!
//! The budget is a fixed number of *permits*, each good for moving one item. A spent permit *cools*
//! for a minute, counted from when its cell reports the move (`permits`):
//!
//! ```text
//!   free = budget - outstanding at cells - cooling
//! ```
//!
//! For example, with a budget of 1,000, cell A holds 100 permits and 600 are cooling, so 300 are
//! free. Cell B asks for 500, and is granted at most 300. It reports 250 moves and returns 50.
//! Those 50 are free at once, and the 250 about 62 seconds later: a minute, plus allowances for
//! clock drift and batching. If A is paused, its 100 stay outstanding, since it may yet spend them.
//!
//! # Invariants
//!
//! - Every map and every grant that leaves here is committed.
//! - No 60 seconds see more moves than the budget (`permits`).
//! - A lower capacity or budget is promised only once nothing can pass it (`limits`).
//! - A setting or a user is confirmed only once it would outlast the coordinator (`confirming`).
//! - A delayed order never undoes a later one (`tickets`, `pending_orders`).
//! - A format becomes active only on an order, and once no seated server can go back (`upgrading`).
//! - A roll stops at most one server of a group, and only while all others are ready (`waves`).
//! - A seat gets a new holder only while its group's other two are caught up (`seat_assignment`).
//!   If its holder runs, the new one has first copied the cell, unless an operator says not to wait (`successions`).
//! - A seat that moves by itself never leaves its group in fewer domains, unless its holder is dead (`domains`).
//!
//! It leaves out the choice of which cell gets the free permits (`huddle-placement`), and the moves
//! themselves (`huddle-cell`). The journal has the reasons: `permits.md`, `lowering-limits.md`,
//! `drains.md` and `recovery.md`.

mod accounting;
mod agreement;
mod bids;
mod census;
mod confirming;
mod counting;
mod data_ports;
mod domains;
mod draining;
mod epochs;
mod health_record;
mod homes;
mod layout;
mod leader;
mod limits;
mod liveness;
mod orders;
mod pending_orders;
mod permits;
mod rebuilding;
mod recovery;
mod seat_assignment;
mod slow_servers;
mod spread;
mod state;
mod successions;
mod tickets;
mod unconfirmed;
mod upgrading;
mod waves;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_replica::{Event, Replica};
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Heartbeat, Order, OrderTicket, Overview, Report};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::{ConnectionId, Map, RequestId, ServerEntry, ServerId, Settings};

use crate::leader::{Context, Leader};
pub use crate::rebuilding::write_rebuilt_state;
use crate::state::State;
pub use crate::state::Stored;
use crate::unconfirmed::Unconfirmed;

/// How often servers send heartbeats, and cells reports, when they have no news. Guessed.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A server or a cell that hasn't been heard from for this long is silent. Derived: three
/// heartbeats.
pub const SILENCE: Duration = Duration::from_secs(3);

/// How one replica of the coordinator starts.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server.
    pub me: ServerId,
    /// The first cells are formed once this many servers have registered.
    pub founders: usize,
    /// The settings of the first map.
    pub settings: Settings,
    /// As in the first map.
    pub places_by_tag: bool,
    /// A server that stays silent this long loses its seats; none never replaces one.
    pub replace_after: Option<Duration>,
    /// Whether the caller makes the calls of [`Coordinator::poll_data_port_call`]. If not, data addresses are trusted.
    pub calls_data_ports: bool,
}

/// One replica of the coordinator.
pub struct Coordinator {
    config: Config,
    replica: Replica,
    state: State,
    leader: Option<Leader>,
    unconfirmed: Unconfirmed,
    outputs: VecDeque<Output>,
}

impl Coordinator {
    /// Starts from what the replica's table holds.
    pub fn new(config: Config, replica: Replica) -> Self {
        let state = State::load(replica.table());
        Self {
            config,
            replica,
            state,
            leader: None,
            unconfirmed: Unconfirmed::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Takes a message from another of the coordinator's replicas.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: ReplicaMessage) {
        self.replica.handle_message(now, from, message);
    }

    /// Takes a server's heartbeat. Only the leader acts on it.
    pub fn handle_heartbeat(&mut self, now: Time, heartbeat: Heartbeat) {
        if let Some((leader, mut context)) = self.leading(now) {
            let first = context.outputs.len();
            leader.handle_heartbeat(&mut context, heartbeat);
            self.unconfirmed.hold(now, &mut self.replica, &mut self.outputs, first);
        }
    }

    /// Takes a cell's report. Only the leader acts on it.
    pub fn handle_report(&mut self, now: Time, from: ServerId, report: Report) {
        if let Some((leader, mut context)) = self.leading(now) {
            leader.handle_report(&mut context, from, report);
        }
    }

    /// A ticket for one order, if it leads.
    pub fn issue_ticket(&mut self) -> Option<OrderTicket> {
        Some(self.leader.as_mut()?.issue_ticket(&self.state))
    }

    /// Takes an operator's order, and answers once it is committed or refused.
    pub fn handle_order(
        &mut self,
        now: Time,
        connection: ConnectionId,
        id: RequestId,
        ticket: OrderTicket,
        order: Order,
    ) {
        if let Some((leader, mut context)) = self.leading(now) {
            leader.handle_order(&mut context, connection, id, ticket, order);
        } else {
            let notice = Notice::NotLeader { id: Some(id), leader: self.replica.leader() };
            self.outputs.push_back(Output::Notice(connection, notice));
        }
    }

    /// Does whatever is due. Call it after each batch of inputs.
    pub fn advance(&mut self, now: Time) {
        self.apply_committed(now);
        self.unconfirmed.advance(now, &mut self.replica, &mut self.outputs);
        if self.leader.is_none() && self.replica.leads() {
            let leader =
                Leader::new(now, self.replica.term(), &self.config, &self.state, &mut self.outputs);
            self.leader = Some(leader);
        }
        let Some((leader, mut context)) = self.leading(now) else { return };
        let first = context.outputs.len();
        let decisions = leader.advance(&mut context);
        self.unconfirmed.hold(now, &mut self.replica, &mut self.outputs, first);
        if let Some(decisions) = decisions {
            let position = self.replica.propose(decisions.encode(self.state.format()).into());
            if let Some(leader) = &mut self.leader {
                leader.proposed(position.ok(), &mut self.outputs);
            }
            self.apply_committed(now);
        }
    }

    /// The next thing to send. It may be addressed to this server itself.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The next server whose data port is to be called. Every call must get its result.
    pub fn poll_data_port_call(&mut self) -> Option<ServerEntry> {
        self.leader.as_mut()?.data_ports()?.poll_call()
    }

    /// Takes the result of such a call, and says whether it is news.
    pub fn handle_data_port_call(
        &mut self,
        now: Time,
        server: &ServerEntry,
        result: Result<(), String>,
    ) -> bool {
        self.leader.as_mut().is_some_and(|it| it.handle_data_port_call(now, server, result))
    }

    /// When [`Coordinator::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        let cycle = self.leader.as_ref().map_or(Time::NEVER, Leader::poll_timeout);
        cycle.min(self.replica.poll_timeout())
    }

    /// The latest map that this replica has applied; none before the cluster is founded.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.state.map()
    }

    /// What it knows of the cluster, if it leads and holds its lease.
    pub fn overview(&self, now: Time) -> Option<Overview> {
        let leader = self.leader.as_ref().filter(|_| self.replica.may_read(now))?;
        (!leader.is_outdated(now, &self.state)).then(|| leader.overview(now, &self.state))
    }

    /// If it leads: why a host of the coordinator has been unable to leave a draining cell.
    pub fn drain_wait(&self, now: Time) -> Option<&str> {
        self.leader.as_ref()?.drain_wait(now)
    }

    /// Whether it leads, and decides nothing because a server has a later map than its log.
    pub fn is_outdated(&self, now: Time) -> bool {
        self.leader.as_ref().is_some_and(|it| it.is_outdated(now, &self.state))
    }

    /// Whether this replica leads.
    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    /// Its replica.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Its replica, to set its seats or to make it resign.
    pub fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    /// Its replica alone, for a server that is no longer a host. Every order that it has taken is answered.
    pub fn into_replica(mut self, last_words: &mut VecDeque<Output>) -> Replica {
        self.leader.into_iter().for_each(|leader| leader.step_down(None, &mut self.outputs));
        last_words.extend(self.outputs.into_iter().filter(|it| matches!(it, Output::Notice(..))));
        self.replica
    }

    fn leading(&mut self, now: Time) -> Option<(&mut Leader, Context<'_>)> {
        self.step_down_if_deposed();
        let context = Context {
            now,
            leased: self.replica.may_read(now),
            seats: self.replica.seats(),
            next_index: self.replica.last_index() + 1,
            hosts_caught_up: self.replica.holders_in_step(now),
            config: &self.config,
            state: &self.state,
            outputs: &mut self.outputs,
        };
        Some((self.leader.as_mut()?, context))
    }

    /// What a leader gathered is good for its own term only.
    fn step_down_if_deposed(&mut self) {
        let (leads, term) = (self.replica.leads(), self.replica.term());
        if let Some(leader) = self.leader.take_if(|leader| !leads || leader.term() != term) {
            leader.step_down(self.replica.leader(), &mut self.outputs);
        }
    }

    fn apply_committed(&mut self, now: Time) {
        loop {
            self.replica.advance(now);
            while let Some(event) = self.replica.poll_event() {
                match event {
                    Event::Send(to, message) => {
                        let message = PeerMessage::CoordinatorReplica(message);
                        self.outputs.push_back(Output::Peer(to, message));
                    }
                    Event::Truncated => {}
                    Event::TableReplaced => self.state = State::load(self.replica.table()),
                }
            }
            let Some(entry) = self.replica.next_to_apply(now, u64::MAX) else { return };
            let map_before = self.state.map().cloned();
            self.state.apply(&entry.command, self.replica.table_mut());
            if let Some((leader, mut context)) = self.leading(now) {
                leader.applied(&mut context, entry.index, map_before.as_deref());
            }
        }
    }
}
