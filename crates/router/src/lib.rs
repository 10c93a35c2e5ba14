//! The router splits queries and writes by cell, and finds each item. It does no I/O.
//!
//! A shell gives it any number of inputs, calls [`Router::advance`], and then carries out every
//! [`Output`] before it gives the next input. Connections deliver in order, or close.

#![allow(unused_variables, dead_code)]

mod options;
mod types;

use std::sync::Arc;

use bytes::Bytes;
use huddle_wire::control::Notice;
use huddle_wire::data::Reply;
use huddle_wire::{Map, RequestId, RouterId, ServerId, Time};

pub use options::{Options, Reads};
pub use types::*;

/// One router.
pub struct Router {
    map: Arc<Map>,
}

impl Router {
    /// `id` must be new for each life of a router. It also seeds its choices.
    pub fn new(id: RouterId, options: Options, map: Arc<Map>, now: Time) -> Self {
        Self { map }
    }
    /// Begins a query.
    pub fn read(&mut self, now: Time, keys: Vec<Bytes>, want: Want) -> Result<Ticket, Rejected> {
        Err(Rejected::Overloaded)
    }
    /// Begins a write.
    pub fn write(&mut self, now: Time, changes: Vec<Change>) -> Result<Ticket, Rejected> {
        Err(Rejected::Overloaded)
    }
    /// A connection has opened.
    pub fn handle_connected(&mut self, now: Time, server: ServerId, port: Port) {}
    /// A connection has closed, or failed to open.
    pub fn handle_closed(&mut self, now: Time, server: ServerId, port: Port) {}
    /// No byte of a request was written, and none ever will be.
    pub fn handle_unsent(&mut self, now: Time, id: RequestId) {}
    /// A reply has come.
    pub fn handle_reply(&mut self, now: Time, server: ServerId, reply: Reply) {}
    /// A notice has come.
    pub fn handle_notice(&mut self, now: Time, server: ServerId, notice: Notice) {}
    /// Acts on the inputs so far, and on the time.
    pub fn advance(&mut self, now: Time) {}
    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }
    /// When to call [`Self::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Time {
        Time::NEVER
    }
    /// The newest map seen.
    pub fn map(&self) -> &Arc<Map> {
        &self.map
    }
    /// Totals so far.
    pub fn counters(&self) -> Counters {
        Counters::default()
    }
}
