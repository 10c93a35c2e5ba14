//! One server's logic, without I/O.
#![allow(unused_variables, dead_code)]

mod config;

use std::sync::Arc;

pub use config::{Config, Host, Storage};
pub use huddle_replica::Timing;
pub use huddle_wire::Group;
use huddle_wire::control::{Control, ServerStatus};
use huddle_wire::data::Request;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::{ConnectionId, Map, ServerId, Time};

/// One server. Hand it a batch of inputs, call [`Node::advance`], and drain [`Node::poll_output`].
pub struct Node {
    config: Config,
    storage: Box<dyn Storage>,
}

impl Node {
    /// Starts a life of the server, from whatever `storage` holds.
    pub fn new(config: Config, storage: Box<dyn Storage>, now: Time) -> Self {
        Self { config, storage }
    }

    /// Takes a message from another server.
    pub fn handle_peer(&mut self, now: Time, from: ServerId, message: PeerMessage) {}

    /// Takes a request from the data port.
    pub fn handle_request(&mut self, now: Time, connection: ConnectionId, request: Request) {}

    /// Takes a router's or an operator's message from the peer port.
    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, control: Control) {}

    /// Forgets a connection to either port.
    pub fn handle_closed(&mut self, connection: ConnectionId) {}

    /// Does whatever is due. Call it after each batch of inputs, at [`Node::poll_timeout`], and
    /// when a disk has made progress.
    pub fn advance(&mut self, now: Time) {}

    /// The next thing to send. It is never addressed to this server itself.
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }

    /// When [`Node::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    /// Where a server's peer port is. A message for a server without one is dropped.
    pub fn peer_address(&self, server: ServerId) -> Option<&str> {
        None
    }

    /// What the server says of itself.
    pub fn status(&self, now: Time) -> ServerStatus {
        ServerStatus { id: self.config.server.id, map_version: 0, cell: None }
    }

    /// Whether it has a map, and is either a spare or a caught-up replica of a cell that serves.
    pub fn is_ready(&self, now: Time) -> bool {
        false
    }

    /// Its map, if it has one yet.
    pub fn map(&self) -> Option<&Arc<Map>> {
        None
    }

    /// Starts stopping gracefully: it hands over leadership, and refuses new work.
    pub fn resign(&mut self, now: Time) {}

    /// Whether it has resigned and owes nobody an answer. Flush its output, then exit.
    pub fn may_exit(&self, now: Time) -> bool {
        true
    }
}
