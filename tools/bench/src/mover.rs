//! Forces moves at a steady rate, to show what moving costs the reads beside it.
//!
//! It sends the trace's own sets, whole and in turn, to other cells. So the items that move are
//! being read, and a gathered cluster stays gathered. The cluster's budget still applies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::ensure;
use xxhash_rust::xxh3::xxh3_64;

use crate::control::call;
use crate::sets::{self, Set};
use crate::{Endpoint, Script};

/// A move takes several synced writes, so it needs many at once to reach a high rate.
const MOVES_AT_ONCE: usize = 32;

struct Plan {
    script: Arc<Script>,
    sets: Vec<Set>,
    cells: Vec<u16>,
    /// Differs from run to run, or a second run would send the sets to where they already are.
    salt: usize,
    turn_interval: Duration,
    start: Instant,
    next_turn: AtomicUsize,
    is_stopped: AtomicBool,
}

/// Moves until it is dropped.
pub struct Mover {
    plan: Arc<Plan>,
    threads: Vec<JoinHandle<()>>,
}

impl Mover {
    pub fn start(
        gateway: &Endpoint,
        script: Arc<Script>,
        items_per_second: f64,
    ) -> anyhow::Result<Self> {
        let servers = gateway.status()?.servers;
        let cells: BTreeSet<_> = servers.iter().filter_map(|server| server.cell).collect();
        ensure!(cells.len() > 1, "moves need at least two cells");
        let sets = sets::find(script.trace());
        let mean_items = sets.iter().map(|set| set.items.len()).sum::<usize>() / sets.len();
        let plan = Arc::new(Plan {
            script,
            sets,
            cells: cells.into_iter().collect(),
            salt: std::process::id() as usize,
            turn_interval: Duration::from_secs_f64(mean_items as f64 / items_per_second),
            start: Instant::now(),
            next_turn: AtomicUsize::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let mut mover = Self { plan, threads: Vec::new() };
        for _ in 0..MOVES_AT_ONCE {
            let (plan, mut stream) = (Arc::clone(&mover.plan), gateway.open()?);
            mover.threads.push(thread::spawn(move || {
                while let Some((cell, keys)) = plan.wait_for_turn() {
                    let words = [&[b"HUDDLE.MOVE", cell.as_bytes()], keys.as_slice()].concat();
                    // The report gives the moves that really happened, so a refusal needs no count.
                    _ = call(&mut stream, &words);
                }
            }));
        }
        Ok(mover)
    }
}

impl Plan {
    fn wait_for_turn(&self) -> Option<(String, Vec<&[u8]>)> {
        let turn = self.next_turn.fetch_add(1, Ordering::Relaxed);
        let due = self.start + self.turn_interval.mul_f64(turn as f64);
        while !self.is_stopped.load(Ordering::Acquire) {
            let Some(left) = due.checked_duration_since(Instant::now()) else {
                // Each lap sends a set one cell further, so that only its first move can be idle.
                let (lap, index) = (turn / self.sets.len(), turn % self.sets.len());
                let first_cell =
                    xxh3_64(&(index ^ (self.salt << 8)).to_le_bytes()) as usize % self.cells.len();
                let cell = self.cells[(first_cell + lap) % self.cells.len()];
                let catalogue = self.script.trace().catalogue();
                let keys = self.sets[index].items.iter().map(|&item| catalogue.key(item));
                return Some((cell.to_string(), keys.collect()));
            };
            thread::park_timeout(left);
        }
        None
    }
}

impl Drop for Mover {
    fn drop(&mut self) {
        self.plan.is_stopped.store(true, Ordering::Release);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
