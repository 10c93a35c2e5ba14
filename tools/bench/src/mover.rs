//! Forces moves at a steady rate, to show what moving costs the reads beside it.
//!
//! It sends the trace's own sets, whole and in turn, to other cells. So the items that move are
//! being read, and a gathered cluster stays gathered. Or it sends scattered items, drawn from this
//! part's share of the catalogue, which is the dearest kind of move. The cluster's budget still applies.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::ensure;
use huddle_wire::KeyHash;
use huddle_workload::Item;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::control::call;
use crate::sets::{self, Set};
use crate::{Endpoint, Pace, Phase, Script};

/// A move takes several synced writes, so it needs many at once to reach a high rate.
const MOVES_AT_ONCE: usize = 32;
/// As many as a typical set has.
const SCATTERED_ITEMS: usize = 100;
/// A later order is left out, so that no flood of them follows a stall.
const LATENESS_MAX: Duration = Duration::from_secs(2);

enum Cargo {
    Sets(Vec<Set>),
    /// The items are in the order of their hashes, so those that move `together` share a home.
    Scattered {
        items: Vec<Item>,
        together: usize,
    },
}

struct Plan {
    script: Arc<Script>,
    cargo: Cargo,
    cells: Vec<u16>,
    /// Differs from run to run, or a second run would send the sets to where they already are.
    salt: u64,
    turns_per_second: f64,
    next_turn: AtomicUsize,
    is_stopped: AtomicBool,
}

/// Moves from its start until it is dropped.
pub struct Mover {
    plan: Arc<Plan>,
    streams: Vec<TcpStream>,
    threads: Vec<JoinHandle<()>>,
}

impl Mover {
    /// It moves sets, unless it is told how many scattered items go `together`.
    pub fn plan(
        gateway: &Endpoint,
        script: Arc<Script>,
        items_per_second: f64,
        together: Option<usize>,
    ) -> anyhow::Result<Self> {
        let servers = gateway.status()?.servers;
        let cells: BTreeSet<_> = servers.iter().filter_map(|server| server.cell).collect();
        ensure!(cells.len() > 1, "moves need at least two cells");
        let (mean_items, cargo) = if let Some(together) = together {
            let mut items = script.all_items();
            ensure!(items.len() >= together, "there are too few items to move");
            items.sort_by_cached_key(|&item| KeyHash::of(script.trace().catalogue().key(item)));
            (SCATTERED_ITEMS / together * together, Cargo::Scattered { items, together })
        } else {
            let sets = sets::find(script.trace());
            (sets.iter().map(|set| set.items.len()).sum::<usize>() / sets.len(), Cargo::Sets(sets))
        };
        let plan = Arc::new(Plan {
            script,
            cargo,
            cells: cells.into_iter().collect(),
            salt: RandomState::new().hash_one(()),
            turns_per_second: items_per_second / mean_items as f64,
            next_turn: AtomicUsize::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let streams = (0..MOVES_AT_ONCE).map(|_| gateway.open()).collect::<Result<_, _>>()?;
        Ok(Self { plan, streams, threads: Vec::new() })
    }

    /// The rate rises evenly from nothing during `ramp`.
    pub fn start(mut self, ramp: Duration) -> Self {
        let (start, phase) = (Instant::now(), Phase { ramp, ..Phase::new(Pace::Closed, ramp) });
        for mut stream in self.streams.drain(..) {
            let plan = Arc::clone(&self.plan);
            self.threads.push(thread::spawn(move || {
                while let Some((cell, keys)) = plan.wait_for_turn(start, &phase) {
                    let words = [&[b"HUDDLE.MOVE", cell.as_bytes()], keys.as_slice()].concat();
                    // The report gives the moves that really happened, so a refusal needs no count.
                    _ = call(&mut stream, &words);
                }
            }));
        }
        self
    }
}

impl Plan {
    fn wait_for_turn(&self, start: Instant, phase: &Phase) -> Option<(String, Vec<&[u8]>)> {
        let (turn, due) = std::iter::repeat_with(|| self.next_turn.fetch_add(1, Ordering::Relaxed))
            .map(|turn| (turn, start + phase.due(self.turns_per_second, turn as u64)))
            .find(|(_, due)| due.elapsed() < LATENESS_MAX)?;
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
        let key = |&item: &Item| self.script.trace().catalogue().key(item);
        let (cell, keys) = match &self.cargo {
            Cargo::Sets(sets) => {
                // Each lap sends a set one cell further, so that only its first move can be idle.
                let (lap, index) = (turn / sets.len(), turn % sets.len());
                (
                    random(index) % self.cells.len() + lap,
                    sets[index].items.iter().map(key).collect(),
                )
            }
            Cargo::Scattered { items, together } => {
                let group = |seed| {
                    &items[random(seed) % (items.len() / together) * together..][..*together]
                };
                let seeds = (turn * SCATTERED_ITEMS..).take(SCATTERED_ITEMS / together);
                (random(!turn), seeds.flat_map(group).map(key).collect())
            }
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
