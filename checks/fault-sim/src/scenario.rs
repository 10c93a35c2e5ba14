//! What a seed chooses before its run begins. Each seed leaves out some kinds of fault (swarm
//! testing), because a few kinds at a high rate reach states that all kinds at a low rate don't.

use std::time::Duration;

use huddle_node::Timing;
use huddle_router::Reads;
use huddle_wire::{Placement, Settings};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::faults::Fault;
use crate::world::{MILLISECOND, Micros, SECOND};

/// The longest value that clients write.
pub(crate) const VALUE_BYTES_MAX: usize = 120;

#[derive(Clone, Debug)]
pub(crate) struct Scenario {
    pub founders: usize,
    pub spares: usize,
    /// The servers that first host the coordinator.
    pub hosts: [usize; 3],
    pub routers: Vec<huddle_router::Options>,
    pub keys: usize,
    pub settings: Settings,
    pub log_bytes_max: usize,
    pub fault_phase: Micros,
    /// The mean times between clients' operations, operators' moves, and faults.
    pub operation_gap: Micros,
    pub move_gap: Micros,
    pub fault_gap: Micros,
    pub write_odds: f64,
    pub faults: Vec<Fault>,
    /// The odds of a crash at the very moment when a move takes a step.
    pub move_crash_odds: f64,
    pub loss_odds: f64,
    pub repeat_odds: f64,
    /// The odds that a message is held up for long enough to be overtaken by its own retry.
    pub long_delay_odds: f64,
    pub latency_max: Micros,
    pub sync_max: Micros,
    /// Whether operators add and drain cells, and change settings.
    pub reshapes: bool,
    /// Whether spares take over seats, at random and for silent servers. Only in the wide mode does
    /// such a run spoil disks as well.
    pub replaces: bool,
    /// Whether each cell has a server in each of three zones, so that bundles get twins.
    pub has_zones: bool,
    /// Whether faults are aimed at the founding, before the fault phase.
    pub has_founding_faults: bool,
    /// Whether the run ends with the three first hosts emptied at once.
    pub empties_first_hosts: bool,
    /// Faults last 5 s at most, so some runs exclude a silent replica sooner than a server would.
    pub timing: Timing,
}

impl Scenario {
    pub fn choose(random: &mut SmallRng) -> Self {
        let cells = pick(random, &[2, 2, 3, 3, 3, 4]);
        let keys = pick(random, &[4, 10, 24, 40]);
        // Only a run of over a minute sees a permit used again.
        let is_long = random.random_bool(0.04);
        let pace = if is_long { 6 } else { 1 };
        let (reshapes, replaces) = (random.random_bool(0.25), random.random_bool(0.12));
        let mut faults = Fault::ALL.to_vec();
        faults.retain(|fault| random.random_bool(0.5) && !(replaces && fault.replaces_disk()));
        let mut scenario = Self {
            founders: 3 * cells,
            spares: 3 * usize::from(reshapes) + usize::from(replaces),
            hosts: [0, 3, 5],
            routers: (0..random.random_range(2..=3)).map(|_| router_options(random)).collect(),
            settings: settings(random, keys / cells, is_long),
            keys,
            log_bytes_max: pick(random, &[1 << 10, 16 << 10, 1 << 20]),
            fault_phase: if is_long { 100 * SECOND } else { random.random_range(6..14) * SECOND },
            operation_gap: pace * pick(random, &[10, 25, 60]) * MILLISECOND,
            move_gap: pace * pick(random, &[40, 150, 600]) * MILLISECOND,
            fault_gap: pace * pick(random, &[400, 1000, 2500]) * MILLISECOND,
            write_odds: pick(random, &[0.1, 0.4, 0.7]),
            faults,
            move_crash_odds: pick(random, &[0.0, 0.0, 0.01, 0.04]) / pace as f64,
            loss_odds: pick(random, &[0.0, 0.0, 0.01, 0.08]),
            repeat_odds: pick(random, &[0.0, 0.01, 0.08]),
            long_delay_odds: pick(random, &[0.0, 0.003, 0.03]),
            latency_max: pick(random, &[200, 2000, 15_000]),
            sync_max: pick(random, &[300, 5000, 40_000]),
            reshapes,
            replaces,
            has_zones: false,
            timing: timing(random),
            has_founding_faults: random.random_bool(0.25),
            empties_first_hosts: random.random_bool(0.08),
        };
        // No seat moves by itself any sooner.
        scenario.fault_phase += u64::from(scenario.has_domains()) * 10 * SECOND;
        scenario
    }

    pub fn servers(&self) -> usize {
        self.founders + self.spares
    }

    /// In half of the runs with replacements, a cell and the coordinator begin with two seats in one
    /// domain, so that seats also move by themselves.
    pub fn has_domains(&self) -> bool {
        self.replaces && self.keys.is_multiple_of(10)
    }

    pub fn domain(&self, server: usize) -> &'static str {
        match server {
            _ if self.has_zones => ["a", "b", "c"][server % 3],
            _ if !self.has_domains() => "",
            2 => "a",
            _ if server >= self.founders => "c",
            _ => ["a", "b", "c"][server % 3],
        }
    }

    /// So few holders would never make a leader batch its revocations. It does in the runs with the
    /// shortest timers.
    pub fn revocation_interval(&self) -> Duration {
        let batches = self.timing.exclude_after < Duration::from_secs(1);
        if batches { Duration::from_millis(250) } else { huddle_cell::REVOCATION_INTERVAL_DEFAULT }
    }
}

fn timing(random: &mut SmallRng) -> Timing {
    let usual = Timing::default();
    let [short, long] = [300, 1000].map(Duration::from_millis);
    Timing { exclude_after: pick(random, &[short, long, usual.exclude_after]), ..usual }
}

fn settings(random: &mut SmallRng, keys_per_cell: usize, is_long: bool) -> Settings {
    let tight_bytes = ((keys_per_cell + 2) * VALUE_BYTES_MAX * 2 / 3) as u64;
    Settings {
        placement: if random.random_bool(0.8) { Placement::Adaptive } else { Placement::Hash },
        capacity_bytes: pick(random, &[tight_bytes, 2 * tight_bytes, 1 << 20, 1 << 20]),
        move_budget: pick(random, if is_long { &[5, 40] } else { &[5, 60, 60_000, 60_000] }).into(),
        inbound_bytes_per_second: pick(random, &[2000, 1 << 20, 1 << 20]),
        ..Settings::default()
    }
}

fn router_options(random: &mut SmallRng) -> huddle_router::Options {
    huddle_router::Options {
        reads: pick(random, &[Reads::Leader, Reads::AnyReplica, Reads::AnyReplica, Reads::Leader]),
        hint_bytes_max: pick(random, &[0, 80, 1 << 16, 1 << 16]),
        ..Default::default()
    }
}

pub(crate) fn pick<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).expect("there is something to choose from")
}
