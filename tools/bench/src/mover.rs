//! Forces moves at a steady rate, to show what moving costs the reads beside it.
//!
//! It sends the trace's own sets, whole and in turn, to other cells. So the items that move are
//! being read, and a gathered cluster stays gathered. Or it sends scattered items, drawn from the
//! whole catalogue, which is the dearest kind of move. The cluster's budget still applies.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::ensure;
use huddle_workload::Item;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::control::call;
use crate::sets::{self, Set};
use crate::{Endpoint, Script};

/// A move takes several synced writes, so it needs many at once to reach a high rate.
const MOVES_AT_ONCE: usize = 32;
/// As many as a typical set has.
const SCATTERED_ITEMS: usize = 100;

struct Plan {
    script: Arc<Script>,
    /// None for scattered items.
    sets: Option<Vec<Set>>,
    cells: Vec<u16>,
    /// Differs from run to run, or a second run would send the sets to where they already are.
    salt: u64,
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
        is_scattered: bool,
    ) -> anyhow::Result<Self> {
        let servers = gateway.status()?.servers;
        let cells: BTreeSet<_> = servers.iter().filter_map(|server| server.cell).collect();
        ensure!(cells.len() > 1, "moves need at least two cells");
        let sets = (!is_scattered).then(|| sets::find(script.trace()));
        let mean_items = sets.as_ref().map_or(SCATTERED_ITEMS, |sets| {
            sets.iter().map(|set| set.items.len()).sum::<usize>() / sets.len()
        });
        let plan = Arc::new(Plan {
            script,
            sets,
            cells: cells.into_iter().collect(),
            salt: RandomState::new().hash_one(()),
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
                return Some(self.order(turn));
            };
            thread::park_timeout(left);
        }
        None
    }

    /// A cell, and the keys to send there.
    fn order(&self, turn: usize) -> (String, Vec<&[u8]>) {
        let random = |seed: usize| xxh3_64_with_seed(&seed.to_le_bytes(), self.salt) as usize;
        let catalogue = self.script.trace().catalogue();
        let (cell, keys) = if let Some(sets) = &self.sets {
            // Each lap sends a set one cell further, so that only its first move can be idle.
            let (lap, index) = (turn / sets.len(), turn % sets.len());
            let keys = sets[index].items.iter().map(|&item| catalogue.key(item));
            (random(index) % self.cells.len() + lap, keys.collect())
        } else {
            let seeds = turn * SCATTERED_ITEMS..(turn + 1) * SCATTERED_ITEMS;
            let keys = seeds.map(|seed| catalogue.key((random(seed) % catalogue.len()) as Item));
            (random(!turn), keys.collect())
        };
        (self.cells[cell % self.cells.len()].to_string(), keys)
    }
}

impl Drop for Mover {
    fn drop(&mut self) {
        self.plan.is_stopped.store(true, Ordering::Release);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
