//! Whether the cluster has what 0.4 added, or is still being upgraded from 0.3.
//!
//! A new cluster also starts in 0.3's formats. It leaves them before its cells serve, but a router's
//! map can be a second old. So the first commands that need the new formats wait for a newer map.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use huddle_client::Client;

use crate::gateway::Worker;

/// Derived: a router asks for a newer map every second.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Guessed.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// A gateway waits once in its life, so that it isn't slow throughout an upgrade.
#[derive(Default)]
pub struct Upgrade {
    wait_ends_at: OnceLock<Instant>,
    /// It spares each chunk a look at the map.
    was_complete: AtomicBool,
}

impl Upgrade {
    /// Never waits.
    pub fn is_known_complete(&self, worker: &Worker) -> bool {
        if !self.was_complete.load(Relaxed)
            && let Some(client) = worker.gateway.clients[worker.index].get()
            && client.map().format_version.is_at_least_0_4()
        {
            self.was_complete.store(true, Relaxed);
        }
        self.was_complete.load(Relaxed)
    }

    pub async fn is_complete(&self, client: &Client) -> bool {
        while !client.map().format_version.is_at_least_0_4() {
            if Instant::now() >= *self.wait_ends_at.get_or_init(|| Instant::now() + WAIT_MAX) {
                return false;
            }
            Box::pin(tokio::time::sleep(LOOK_INTERVAL)).await;
        }
        true
    }
}
