//! One replica of a cell, without I/O.
//!
//! Every replica applies the log to the cell's `state`, serves reads while it holds a lease, and
//! feeds routers the items that arrive. The `leader` also takes writes, drives moves, keeps the
//! ledger and reports to the coordinator. Only `state` is durable: a new leader works out the rest
//! from it.
//!
//! One thread owns a [`Cell`], so nothing changes during a call. The caller must read its clock
//! *after* it received the input that it hands in: a lease that holds at `now` then shows that the
//! state was current at an instant when the request was already waiting.

mod applying;
mod base;
mod copies;
mod evidence;
mod expiry;
mod feed;
mod fetching;
mod hints;
mod inspect;
mod item;
mod leader;
mod listing;
mod mail;
mod meter;
mod pending;
mod proposal;
mod reachability;
mod reading;
mod round;
mod state;
mod writing;

use std::sync::Arc;

use huddle_replica::Replica;
use huddle_store::Fetch;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Report;
use huddle_wire::data::{Refusal, Request, RequestBody};
use huddle_wire::peer::{CellMessage, Output};
use huddle_wire::{CellId, ConnectionId, Map, RequestId, ServerId, Time, WallClock, probe};

use base::Base;
use copies::Copies;
use evidence::Evidence;
use expiry::Expiry;
use feed::Feed;
use hints::Recent;
pub use inspect::Inspection;
use leader::Leader;
use meter::Meter;
use pending::Pending;
use proposal::Asker;
use reachability::Reachability;
use reading::Advised;
pub use reading::{Reader, Served};
use round::Round;

/// Which replica this is.
#[derive(Clone, Copy, Debug)]
pub struct CellConfig {
    /// The cell.
    pub id: CellId,
    /// This server.
    pub me: ServerId,
    /// For choices that only need to be spread out.
    pub seed: u64,
}

/// One replica of a cell. Hand it a batch of inputs, call [`Cell::advance`], and drain
/// [`Cell::poll_output`] and [`Cell::poll_report`].
pub struct Cell {
    base: Base,
    pending: Pending,
    last_writes: writing::LastWrites,
    copies: Copies,
    feed: Feed,
    recent: Recent,
    advised: Advised,
    evidence: Evidence,
    meter: Meter,
    expiry: Expiry,
    wall_clock: WallClock,
    reachability: Reachability,
    leader: Option<Leader>,
    /// Whether the last turn left entries that could have been applied.
    has_backlog: bool,
    /// Requests since the last turn.
    requests: usize,
}

impl Cell {
    /// Starts from whatever the replica's table holds.
    pub fn new(config: CellConfig, replica: Replica, map: Arc<Map>, now: Time) -> Self {
        let mut cell = Self {
            feed: Feed::new(replica.applied()),
            base: Base::new(config, replica, map.clone()),
            recent: Recent::new(now),
            advised: Advised::default(),
            pending: Pending::default(),
            last_writes: writing::LastWrites::default(),
            copies: Copies::default(),
            evidence: Evidence::default(),
            meter: Meter::default(),
            expiry: Expiry::default(),
            wall_clock: WallClock::default(),
            reachability: Reachability::default(),
            leader: None,
            has_backlog: false,
            requests: 0,
        };
        cell.set_map(map);
        cell
    }

    /// Takes a newer map.
    pub fn set_map(&mut self, map: Arc<Map>) {
        if let Some(entry) = map.cell(self.base.state.id) {
            self.base.replica.set_seats(entry.seats);
        }
        self.base.map = map;
        if let Some(leader) = &mut self.leader {
            leader.map_changed(&self.base);
        }
    }

    /// Says what the time of day is, from now until the next call.
    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.wall_clock = wall_clock;
    }

    /// Takes a message from another server.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: CellMessage) {
        let base = &mut self.base;
        match (message, &mut self.leader) {
            (CellMessage::Replica(message), _) => base.replica.handle_message(now, from, message),
            (CellMessage::Move { from: cell, sender, messages }, Some(leader))
                if cell != base.state.id =>
            {
                base.mail.heard(cell, sender);
                messages.into_iter().for_each(|it| leader.handle_move(now, base, cell, it));
            }
            (message @ CellMessage::Move { sender, .. }, None) if sender == from => {
                base.send_to_leader(message);
            }
            (CellMessage::Evidence { queries, items_served }, Some(leader)) => {
                leader.ledger.served(items_served);
                self.meter.work.items_observed += items_served.min(u32::MAX.into());
                evidence::decode(&queries, |summary, items| {
                    leader.ledger.observe(now, summary, items)
                });
            }
            (CellMessage::Directive(directive), Some(leader)) => leader.direct(now, directive),
            (CellMessage::LeaderUnreachable { silent_for }, Some(_)) => {
                self.handle_complaint(now, from, self.base.config.me, silent_for);
            }
            (CellMessage::Move { .. }, _) | (_, None) => {}
        }
    }

    /// Takes a request from the data port.
    pub fn handle_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        let asker = Asker { connection, id: request.id };
        self.requests += 1;
        self.reachability.note_request(now);
        match request.body {
            _ if request.cell != self.base.state.id => self.base.refuse(asker, Refusal::WrongCell),
            RequestBody::Read(read) => self.read(now, asker, read),
            RequestBody::Write(writes) => self.write(now, asker, writes),
            RequestBody::List(list) => self.list(now, asker, list),
        }
    }

    /// Refuses a request unseen, because the server is too far behind.
    pub fn turn_away(&mut self, connection: ConnectionId, id: RequestId) {
        probe::hit("cell: an old read was turned away");
        self.base.refuse(Asker { connection, id }, Refusal::Overloaded);
    }

    /// Takes a router's or an operator's message that concerns the cell.
    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, control: Control) {
        let base = &mut self.base;
        match (control, &mut self.leader) {
            (Control::Subscribe { after }, _) => self.feed.subscribe(base, connection, after),
            (Control::GetHints { list, from }, _) => {
                base.notify(connection, hints::page(base, &self.recent, list, from));
            }
            (Control::Revoked { router, stamp }, _) => self.copies.confirm(router, stamp),
            (Control::LeaderUnreachable { leader, silent_for }, _) => {
                self.handle_complaint(now, self.base.config.me, leader, silent_for);
            }
            (Control::RenewCopies { router, asked_at }, Some(_)) => {
                self.copies.revoke_expiring(base, router, self.wall_clock.at(now));
                self.copies.renew(now, base, connection, router, asked_at);
            }
            (Control::GetOutlook, Some(leader)) => {
                base.notify(connection, Notice::Outlook(leader.outlook()));
            }
            (Control::Move { id, target, keys }, Some(leader)) => {
                leader.order(now, base, Asker { connection, id }, target, keys);
            }
            (Control::Explain { id, key }, Some(leader)) => {
                base.notify(connection, leader.explain(id, &key));
            }
            (Control::CountKeys { id }, Some(_)) if base.replica.may_read(now) => {
                let counts = Box::new(base.state.totals.key_counts);
                base.notify(connection, Notice::KeyCounts { id, counts });
            }
            (Control::Move { id, .. } | Control::Explain { id, .. }, None)
            | (Control::CountKeys { id }, _) => {
                base.notify_not_leader(connection, Some(id));
            }
            _ => base.notify_not_leader(connection, None),
        }
    }

    /// Forgets a connection to either port.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.feed.unsubscribe(connection);
        self.last_writes.forget(connection);
    }

    /// Does whatever is due. Call it after each batch of inputs, at [`Cell::poll_timeout`], and
    /// when the disk has made progress.
    pub fn advance(&mut self, now: Time) {
        self.base.replica.set_table_bytes(self.base.state.totals.bytes);
        let shares_write = std::mem::take(&mut self.base.has_proposed);
        self.base.end_round_if_due(now, shares_write);
        self.advance_replica(now);
        let applied_any = self.apply_entries(now);
        self.follow_role(now);
        self.advance_expiry(now);
        if let Some(leader) = &mut self.leader {
            leader.advance(now, &mut self.base);
        }
        self.base.end_round_if_due(now, false);
        self.base.post_mail(now);
        if std::mem::take(&mut self.base.has_proposed) || applied_any {
            self.advance_replica(now);
        }
        let replica = &self.base.replica;
        self.reachability.note_progress(now, replica.applied(), replica.last_index());
        self.feed.advance(now, &mut self.base);
    }

    /// The next thing to send.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.base.outputs.pop_front()
    }

    /// What to read from the disk, on another thread, before the cell can get on with some
    /// work. Advance it when that has been done. A table in memory never asks for any.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.base.fetching.poll_fetch()
    }

    /// The next report for the coordinator.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.leader.as_mut()?.take_report()
    }

    /// When [`Cell::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        if self.has_backlog {
            return Time::ZERO;
        }
        (self.base.replica.poll_timeout())
            .min(self.leader.as_ref().map_or(Time::NEVER, Leader::poll_timeout))
            .min(self.copies.poll_timeout())
            .min(self.feed.poll_timeout())
            .min(self.sweep_at())
            .min(self.base.round.poll_timeout())
            .min(self.base.mail.poll_timeout())
    }

    /// The replica that the cell runs on.
    pub fn replica(&self) -> &Replica {
        &self.base.replica
    }

    /// The same, to let it bootstrap or resign.
    pub fn replica_mut(&mut self) -> &mut Replica {
        &mut self.base.replica
    }

    fn follow_role(&mut self, now: Time) {
        let replica = &self.base.replica;
        let term = replica.leads().then(|| replica.term());
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.base.round = Round::default();
            self.leader = term.map(|term| Leader::new(now, term, &self.base));
        }
    }
}
