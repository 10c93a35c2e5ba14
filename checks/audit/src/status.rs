//! The part of `HUDDLE.STATUS` that the audit reads.

use anyhow::bail;
use serde::Deserialize;

use crate::clients::Session;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub moves: u64,
    pub move_budget: u64,
    pub capacity: u64,
    pub map_version: u64,
    pub coordinator: Coordinator,
    pub cells: Vec<Cell>,
    pub servers: Vec<Server>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Coordinator {
    pub up: bool,
    pub servers: [u32; 3],
}

#[derive(Clone, Debug, Deserialize)]
pub struct Cell {
    pub id: u16,
    pub stage: String,
    pub health: String,
    pub servers: [u32; 3],
    pub leader: Option<u32>,
    pub bytes: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Server {
    pub id: u32,
    pub cell: Option<u16>,
    pub bytes: u64,
    pub capacity: u64,
    pub staged_bytes: u64,
    pub open_moves: u32,
}

impl Status {
    pub fn ask(session: &mut Session) -> anyhow::Result<Self> {
        match session.call(&["HUDDLE.STATUS"])? {
            redis::Value::BulkString(json) => Ok(serde_json::from_slice(&json)?),
            other => bail!("the gateway answered {other:?}"),
        }
    }

    /// Whether every group has a leader, and every cell has three servers that have caught up.
    pub fn is_whole(&self) -> bool {
        self.coordinator.up
            && self.cells.iter().all(|cell| cell.health == "healthy" && cell.leader.is_some())
    }
}
