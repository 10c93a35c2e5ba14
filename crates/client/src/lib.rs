//! The async client library for Huddle.

#![allow(unused_variables)]

mod types;

use std::sync::Arc;

pub use bytes::Bytes;
pub use huddle_router::{Change, Counters, Options as RouterOptions, Reads, Rejected, Written};
pub use huddle_wire::coordination::Order;
pub use huddle_wire::data::Condition;
pub use huddle_wire::{CellId, Map, ServerId};
pub use types::*;

/// A handle on one router. Clones share it. It runs as a task on the runtime that connected it.
#[derive(Clone)]
pub struct Client {}

impl Client {
    /// Gets the map from any of `seeds`: the `HOST:PORT` of servers' peer ports.
    pub async fn connect(seeds: &[impl AsRef<str>], options: Options) -> Result<Self, Error> {
        Err(Error::Stopped)
    }
    /// The latest value of each key; none where it is known to be absent.
    pub async fn fetch(&self, keys: Vec<Bytes>) -> Result<Fetched, Error> {
        Err(Error::Stopped)
    }
    /// Whether each key exists.
    pub async fn exists(&self, keys: Vec<Bytes>) -> Result<Fetched<bool>, Error> {
        Err(Error::Stopped)
    }
    /// The cell that owns each key, confirmed by that cell. An absent key gives the cell that said so.
    pub async fn locate(&self, keys: Vec<Bytes>) -> Result<Fetched<CellId>, Error> {
        Err(Error::Stopped)
    }
    /// Sets one key if `condition` holds.
    pub async fn set(
        &self,
        key: Bytes,
        value: Bytes,
        condition: Condition,
    ) -> Result<Written, Error> {
        Err(Error::Stopped)
    }
    /// Deletes one key.
    pub async fn delete(&self, key: Bytes) -> Result<Written, Error> {
        Err(Error::Stopped)
    }
    /// Makes many changes, not atomically. Changes to one key are applied in order.
    pub async fn write(&self, changes: Vec<Change>) -> Result<Vec<Written>, Error> {
        Err(Error::Stopped)
    }
    /// Moves keys to `target`, and says how many moved.
    pub async fn move_to(&self, target: CellId, keys: Vec<Bytes>) -> Result<u64, Error> {
        Err(Error::Stopped)
    }
    /// Says where an item is, and the rent for moving it.
    pub async fn explain(&self, key: Bytes) -> Result<Explanation, Error> {
        Err(Error::Stopped)
    }
    /// Asks every server and the coordinator. It takes about a second if any is silent.
    pub async fn status(&self) -> ClusterStatus {
        ClusterStatus { map: self.map(), moves: 0, servers: Vec::new(), overview: None }
    }
    /// Has the coordinator change the cluster.
    pub async fn order(&self, order: Order) -> Result<(), Error> {
        Err(Error::Stopped)
    }
    /// The newest map seen.
    pub fn map(&self) -> Arc<Map> {
        unreachable!("no client can be made yet")
    }
    /// The router's totals so far.
    pub fn counters(&self) -> Counters {
        Counters::default()
    }
}
