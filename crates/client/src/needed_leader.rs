//! Asking a cell's leader so that one which this client can't reach hands over.
//!
//! A leader does that only when a router misses it, and the router knows nothing of calls to the peer port.

use std::convert::Infallible;
use std::time::Duration;

use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellId, Group, KeyHash};
use tokio::time::sleep;

use crate::Client;
use crate::peer_calls::Unanswered;

/// While an answer is awaited, the cell's leader is read from after each such pause. Guessed: several syncs.
const LEADER_READ_INTERVAL: Duration = Duration::from_millis(100);
/// A cell that drains may be home to no key. Derived: many times the most cells.
const KEY_TRIES_MAX: u32 = 10_000;

impl Client {
    pub(crate) async fn ask_needed_leader(
        &self,
        cell: CellId,
        control: &Control,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        tokio::select! {
            answer = self.ask_leader(Group::Cell(cell), control, wait_max) => answer,
            never = keep_reading(self, cell) => match never {},
        }
    }
}

async fn keep_reading(client: &Client, cell: CellId) -> Infallible {
    sleep(LEADER_READ_INTERVAL).await;
    let (map, mut keys) =
        (client.map(), (0..KEY_TRIES_MAX).map(|it| format!("huddle.leader.{it}")));
    if let Some(key) = keys.find(|key| map.home(KeyHash::of(key.as_bytes())) == cell) {
        loop {
            _ = client.records(vec![key.clone().into()], 0).await;
            sleep(LEADER_READ_INTERVAL).await;
        }
    }
    std::future::pending().await
}
