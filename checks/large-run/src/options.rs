//! What a run is asked to do.

use std::num::NonZeroUsize;
use std::str::FromStr;
use std::time::Duration;

use clap::{Parser, value_parser};
use huddle_base::Time;
use huddle_workload::{Mix, Workload};

use crate::START;
use crate::hardware::{self, Prices};
use crate::machine::Layout;

/// Times are kept as 32 bits of microseconds.
const SECONDS_MAX: u64 = 3600;
/// The size for which the defaults are made.
const FULL_SERVERS: f64 = 399.0;

/// Runs a large cluster under load in virtual time, from a cold start, and prints a timeline.
///
/// The same options give the same figures, on any machine and with any number of threads.
/// An INTERVAL is START+LENGTH, in whole seconds.
#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// Each has a machine, in one of three zones
    #[arg(long, default_value_t = 399, value_parser = value_parser!(u32).range(9..=3000))]
    pub(crate) servers: u32,
    /// Four share a machine
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u32).range(1..=3000))]
    pub(crate) gateways: u32,
    /// Draws the traffic, the machines' stalls and the processes' choices
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// The kind of traffic
    #[arg(long, value_name = "NAME", default_value = "tallow")]
    pub(crate) workload: Mix,
    /// The workload's scale [default: 10 for 399 servers, and in proportion]
    #[arg(long, value_parser = huddle_workload::parse_scale)]
    scale: Option<f64>,
    /// The size of every value
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u16).range(8..))]
    pub(crate) value_bytes: u16,
    /// Queries a second at some seconds, with straight lines between them. It starts from none, and
    /// ends at the last. Writes and moves follow in proportion
    #[arg(long, value_name = "SECOND:RATE,...", value_delimiter = ',')]
    #[arg(default_value = "15:60000,110:60000")]
    rates: Vec<Point>,
    /// Items that are ordered to move, for each query. They are scattered, and go in tens
    #[arg(long, default_value_t = 0.17)]
    pub(crate) moves: f64,
    /// Multiplies the rate for a while. It may be given several times
    #[arg(long, value_name = "INTERVAL")]
    surge: Vec<Interval>,
    /// By how much
    #[arg(long, default_value_t = 2.0)]
    surge_times: f64,
    /// One read group takes a third of all queries and writes
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) loud: Option<Interval>,
    /// A quarter of all queries read one more key, whose home is the cell of the faults
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) hot_key: Option<Interval>,
    /// Its writes a second
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..=100_000))]
    pub(crate) hot_writes: u32,
    /// Those servers in the first seat of a cell that forward looks at the hot key have no power
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) dead_forwarders: Option<Interval>,
    /// The machines of one cell run at a tenth of their speed
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) slow_cell: Option<Interval>,
    /// The machine of one cell's leader has no power
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) dead_leader: Option<Interval>,
    /// The cell of those two faults, unless there is a hot key
    #[arg(long, default_value_t = 1)]
    pub(crate) cell: u16,
    /// The servers of one zone have no power
    #[arg(long, value_name = "INTERVAL")]
    pub(crate) dead_zone: Option<Interval>,
    /// Seconds in each line
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=SECONDS_MAX))]
    pub(crate) step: u64,
    /// Names the busiest servers as each second ends, with the messages that they sent and received
    #[arg(long)]
    pub(crate) busiest: bool,
    /// They change no figure [default: the cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    pub(crate) prices: Prices,
}

#[derive(Clone, Copy, Debug, Default)]
struct Point {
    second: u32,
    rate: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Interval {
    pub start: Time,
    pub end: Time,
}

fn two_numbers(text: &str, between: char) -> Option<(u32, u32)> {
    let (first, second) = text.split_once(between)?;
    first.parse().ok().zip(second.parse().ok())
}

impl FromStr for Point {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (second, rate) = two_numbers(text, ':').ok_or("expected SECOND:RATE")?;
        Ok(Self { second, rate })
    }
}

impl FromStr for Interval {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (start, length) = two_numbers(text, '+').ok_or("expected START+LENGTH")?;
        let start = START + Duration::from_secs(start.into());
        Ok(Self { start, end: start + Duration::from_secs(length.into()) })
    }
}

impl Interval {
    pub fn contains(&self, time: Time) -> bool {
        (self.start..self.end).contains(&time)
    }
}

impl Options {
    pub(crate) fn check(&self) -> Result<(), String> {
        let rules = [
            (self.servers.is_multiple_of(3), "--servers must be a multiple of three"),
            (u32::from(self.cell) < self.servers / 3, "there is no such --cell"),
            (self.rates.is_sorted_by_key(|it| it.second), "the seconds of --rates must rise"),
            ((1..=SECONDS_MAX).contains(&self.seconds()), "a run lasts from 1 to 3600 seconds"),
            ((0.0..=10.0).contains(&self.moves), "--moves must be from 0 to 10"),
            ((0.0..=100.0).contains(&self.surge_times), "--surge-times must be from 0 to 100"),
        ];
        rules.iter().find(|it| !it.0).map_or(Ok(()), |it| Err(it.1.into()))
    }

    pub(crate) fn seconds(&self) -> u64 {
        self.rates.last().map_or(0, |it| it.second.into())
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    /// Whether the operation at this position is given to a gateway on a machine of full speed.
    pub(crate) fn has_fast_gateway(&self, position: usize) -> bool {
        let Self { servers, gateways, seed, .. } = *self;
        let address = servers + (position % gateways as usize) as u32;
        !hardware::is_half_speed(seed, Layout { servers, gateways }.machine_of(address))
    }

    /// Its size, as a share of the full one.
    pub(crate) fn share(&self) -> f64 {
        f64::from(self.servers) / FULL_SERVERS
    }

    pub(crate) fn recipe(&self) -> Workload {
        let scale = self.scale.unwrap_or(10.0 * self.share());
        Workload { mix: self.workload, scale, seed: self.seed, hours: Some(24) }
    }

    /// The queries a second that are offered at that time.
    pub(crate) fn rate_at(&self, time: Time) -> f64 {
        let second = (time - START).as_secs_f64();
        let next = self.rates.partition_point(|it| f64::from(it.second) <= second);
        let Some(to) = self.rates.get(next) else { return 0.0 };
        let from = next.checked_sub(1).map_or(Point::default(), |it| self.rates[it]);
        let along = (second - f64::from(from.second)) / f64::from(to.second - from.second);
        let rate = f64::from(from.rate) * (1.0 - along) + f64::from(to.rate) * along;
        if self.surge.iter().any(|it| it.contains(time)) { rate * self.surge_times } else { rate }
    }
}
