//! The coordinator: it keeps the cluster map and hands out move permits.
//!
//! It is a small state machine on a [`Replica`]. Its leader gathers heartbeats, reports and orders
//! in memory, and turns them into at most one log entry a *round*. Only one entry is in flight at a
//! time, so every decision is made on the whole of the state. A quiet cluster logs nothing.
//!
//! Invariants:
//! - Every map and every grant that leaves here is committed.
//! - No 60 seconds see more moves than the budget (`permits`).
//! - A lower capacity or budget is promised only once nothing can pass it (`limits`).
//! - The format version rises only once every server supports the next (`upgrading`).
//! - A seat changes hands only while its group's other two holders are caught up (`seating`).
//!
//! It never sees an item or a query, and no answer depends on it: while it is down, only moves and
//! changes to the cluster stop. Which cell gets the free permits is `huddle_placement`'s choice.

mod accounting;
mod bids;
mod docket;
mod draining;
mod homes;
mod layout;
mod leader;
mod limits;
mod orders;
mod permits;
mod rebuilding;
mod recovery;
mod roster;
mod seating;
mod state;
mod upgrading;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_replica::{Event, Replica};
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Heartbeat, Order, Overview, Report};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::{ConnectionId, Map, RequestId, ServerId, Settings, Time};

use crate::leader::{Context, Leader};
pub use crate::rebuilding::write_rebuilt_state;
use crate::state::State;

/// How often servers send heartbeats, and cells reports, when nothing hurries them.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A server or a cell that hasn't been heard from for this long is silent.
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
    /// A server that stays silent this long loses its seats; none never replaces one.
    pub replace_after: Option<Duration>,
}

/// One replica of the coordinator.
pub struct Coordinator {
    config: Config,
    replica: Replica,
    state: State,
    leader: Option<Leader>,
    outputs: VecDeque<Output>,
}

impl Coordinator {
    /// Starts from what the replica's table holds.
    pub fn new(config: Config, replica: Replica) -> Self {
        let state = State::load(replica.table());
        Self { config, replica, state, leader: None, outputs: VecDeque::new() }
    }

    /// Takes a message from another of the coordinator's replicas.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: ReplicaMessage) {
        self.replica.handle_message(now, from, message);
    }

    /// Takes a server's heartbeat. Only the leader heeds it.
    pub fn handle_heartbeat(&mut self, now: Time, heartbeat: Heartbeat) {
        if let Some((leader, mut context)) = self.leading(now) {
            leader.handle_heartbeat(&mut context, heartbeat);
        }
    }

    /// Takes a cell's report. Only the leader heeds it.
    pub fn handle_report(&mut self, now: Time, from: ServerId, report: Report) {
        if let Some((leader, mut context)) = self.leading(now) {
            leader.handle_report(&mut context, from, report);
        }
    }

    /// Takes an operator's order, and answers once it is committed or refused.
    pub fn handle_order(
        &mut self,
        now: Time,
        connection: ConnectionId,
        id: RequestId,
        order: Order,
    ) {
        if let Some((leader, mut context)) = self.leading(now) {
            leader.handle_order(&mut context, connection, id, order);
        } else {
            let notice = Notice::NotLeader { id: Some(id), leader: self.replica.leader() };
            self.outputs.push_back(Output::Notice(connection, notice));
        }
    }

    /// Does whatever is due. Call it after each batch of inputs.
    pub fn advance(&mut self, now: Time) {
        let version_before = self.state.format_version();
        self.apply_committed(now);
        // The server must save a new format version before anything is logged in it.
        if self.state.format_version() != version_before {
            return;
        }
        if self.leader.is_none() && self.replica.leads() {
            let leader = Leader::new(now, self.replica.term(), &self.state, &mut self.outputs);
            self.leader = Some(leader);
        }
        let round =
            self.leading(now).and_then(|(leader, mut context)| leader.advance(&mut context));
        if let Some(round) = round {
            let position = self.replica.propose(round.encode(self.state.format_version()).into());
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

    /// When [`Coordinator::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        let round = self.leader.as_ref().map_or(Time::NEVER, Leader::poll_timeout);
        round.min(self.replica.poll_timeout())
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

    fn leading(&mut self, now: Time) -> Option<(&mut Leader, Context<'_>)> {
        self.notice_deposal();
        let context = Context {
            now,
            leased: self.replica.may_read(now),
            seats: self.replica.seats(),
            hosts_in_step: self.replica.holders_in_step(now),
            config: &self.config,
            state: &self.state,
            outputs: &mut self.outputs,
        };
        Some((self.leader.as_mut()?, context))
    }

    /// What a leader gathered is good for its own term only.
    fn notice_deposal(&mut self) {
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
