//! What work costs, and how a noisy machine gets through it.
//!
//! `journal/large-run.md` derives the figures from the run on separate machines.

use std::time::Duration;

use huddle_base::Time;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The least time between two machines, which is how far the engine's threads may run apart. Chosen for that.
pub(crate) const LATENCY_MIN: Duration = Duration::from_millis(1);
/// The mean of the rest. Fitted to a bare round trip's p50.
const JITTER_MICROS: f64 = 720.0;
/// The share of the time for which a machine's host takes it away. Measured: 11 to 22%.
const STALLED: f64 = 0.16;
/// The mean length of such a stall. Fitted to a bare round trip's p90, p99 and p99.9.
const STALL_MICROS: f64 = 8100.0;
/// How long a disk takes to sync. Guessed.
pub(crate) const SYNC: Duration = Duration::from_millis(2);

/// Microseconds of a core at full speed. Messages and packets cost as much to send as to receive.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Prices, in microseconds", about = None, long_about = None)]
pub(crate) struct Prices {
    /// A packet, in the network of a server's machine. Messages of one turn for one process share a packet
    #[arg(long, default_value_t = 40)]
    pub server_packet: u16,
    /// The same in that of four gateways, where packets come in bursts
    #[arg(long, default_value_t = 24)]
    pub gateway_packet: u16,
    /// 1,000 bytes in either
    #[arg(long, default_value_t = 15)]
    pub network_kilobyte: u16,
    /// A message, in a server
    #[arg(long, default_value_t = 18)]
    pub server_message: u16,
    /// A message, in a gateway
    #[arg(long, default_value_t = 11)]
    pub gateway_message: u16,
    /// 1,000 bytes in either
    #[arg(long, default_value_t = 4)]
    pub kilobyte: u16,
    /// A turn of a server or a gateway
    #[arg(long, default_value_t = 15)]
    pub turn: u16,
    /// A client's command, in a gateway
    #[arg(long, default_value_t = 100)]
    pub command: u16,
}

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Servers,
    Gateways,
}

impl Prices {
    pub fn in_process(&self, side: Side, bytes: usize) -> u64 {
        let message = [self.server_message, self.gateway_message][side as usize];
        u64::from(message) + bytes as u64 * u64::from(self.kilobyte) / 1000
    }

    pub fn in_network(&self, side: Side, bytes: usize, opens_packet: bool) -> u64 {
        let packet = [self.server_packet, self.gateway_packet][side as usize];
        u64::from(opens_packet) * u64::from(packet)
            + bytes as u64 * u64::from(self.network_kilobyte) / 1000
    }
}

/// One of many independent generators that a run's seed gives.
pub(crate) fn generator(seed: u64, purpose: &str, number: usize) -> SmallRng {
    let name = format!("{seed} {purpose} {number}");
    SmallRng::seed_from_u64(huddle_wire::KeyHash::of(name.as_bytes()).0)
}

fn exponential(random: &mut SmallRng, mean_micros: f64) -> Duration {
    Duration::from_micros((-mean_micros * (1.0 - random.random::<f64>()).ln()) as u64)
}

pub(crate) fn latency(random: &mut SmallRng) -> Duration {
    LATENCY_MIN + exponential(random, JITTER_MICROS)
}

/// Every tenth machine has half the speed.
pub(crate) fn is_half_speed(seed: u64, machine: usize) -> bool {
    machine as u64 % 10 == seed % 10
}

/// Does one thing at a time. Clones are other cores of the same machine, and stall at the same times.
#[derive(Clone)]
pub(crate) struct Core {
    /// When it has done all that it has been given.
    pub now: Time,
    /// For how long it has worked, and for how long it had work and was stalled.
    pub worked: Duration,
    pub held_up: Duration,
    /// For how long it has been stalled in all.
    pub stalled: Duration,
    /// How many times longer work takes, by a fault.
    pub slowdown: u64,
    is_half_speed: bool,
    stall: std::ops::Range<Time>,
    random: SmallRng,
}

impl Core {
    pub fn of_machine(seed: u64, machine: usize) -> Self {
        Self {
            now: Time::ZERO,
            worked: Duration::ZERO,
            held_up: Duration::ZERO,
            stalled: Duration::ZERO,
            slowdown: 1,
            is_half_speed: is_half_speed(seed, machine),
            stall: Time::ZERO..Time::ZERO,
            random: generator(seed, "stalls", machine),
        }
    }

    /// It has work from `at` on. Says whether it can begin that at once.
    pub fn wake(&mut self, at: Time) -> bool {
        self.now = self.now.max(at);
        while self.stall.end <= self.now {
            self.draw_next_stall();
        }
        if self.stall.start <= self.now {
            self.held_up += self.stall.end - self.now;
            self.now = self.stall.end;
        }
        self.now == at
    }

    /// Does work of this price, after [`Self::wake`]. Says for how long it ran.
    pub fn work(&mut self, micros: u64) -> Duration {
        let span = Duration::from_micros((micros * self.slowdown) << u8::from(self.is_half_speed));
        self.worked += span;
        let mut end = self.now + span;
        while self.stall.start < end {
            let lost = self.stall.end - self.stall.start.max(self.now);
            (self.held_up, end) = (self.held_up + lost, end + lost);
            self.draw_next_stall();
        }
        self.now = end;
        span
    }

    fn draw_next_stall(&mut self) {
        self.stalled += self.stall.end - self.stall.start;
        let gap = exponential(&mut self.random, STALL_MICROS * (1.0 - STALLED) / STALLED);
        let start = self.stall.end + gap;
        self.stall = start..start + exponential(&mut self.random, STALL_MICROS);
    }
}
