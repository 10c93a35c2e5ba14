//! The built-in workloads: a shop with a thousandth of the target's items and traffic.
//!
//! At scale 1 there are 2 million items, 600 sets, and two hours of 300 queries a second. A scale
//! shrinks all three together, so that each set is read as often as before. The same mix, scale
//! and seed give the same trace on every machine.

use std::ops::Range;
use std::str::FromStr;

use clap::ValueEnum;

use crate::{Catalogue, Operation, Trace, bazaar, drawn, hard, services, shop};

const ITEMS: f64 = 2_000_000.0;
const QUERIES_PER_HOUR: f64 = 1_080_000.0;

/// What the shop's customers do. The first six are the reference, the last five model
/// services, and those between are meant to hurt. `--help` shows only the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mix {
    /// Separate read groups that last for ever.
    Steady,
    /// Read groups that last about an hour, and are partly built from the remains of earlier ones.
    Drift,
    /// Lasting read groups, read together with a few items that everyone wants.
    Popular,
    /// Drift and best-sellers, with stray items and writes.
    Tallow,
    /// Queries with nothing in common, so that no move can pay.
    Random,
    /// Read groups that are read 3 to 10,000 times, with members that change, among one-off queries.
    Bazaar,
    /// Every read group starts with a third of its items on the same cell, so all want to gather there.
    #[value(hide = true)]
    Storm,
    /// Read groups that die after six reads, just as they seem worth buying.
    #[value(hide = true)]
    Fleeting,
    /// Lasting read groups, which teach early buying; from half time, read groups that die after three reads.
    #[value(hide = true)]
    Bait,
    /// One read group takes 30% of the queries.
    #[value(hide = true)]
    Hot,
    /// Each minute a new read group takes 20% of the queries, and is then forgotten.
    #[value(hide = true)]
    Flash,
    /// Two halves of the read groups take turns, for twenty minutes each.
    #[value(hide = true)]
    Diurnal,
    /// Read groups of 6,000 items, more than a cell has room for.
    #[value(hide = true)]
    Giant,
    /// Read groups of 1,000 items, of which a query reads about a tenth.
    #[value(hide = true)]
    Sparse,
    /// A query reads a stretch of one long ring, so there are no read groups to find.
    #[value(hide = true)]
    Chain,
    /// A query reads three small read groups that have nothing else to do with each other.
    #[value(hide = true)]
    Overlap,
    /// The same items are grouped in two unrelated ways, which take turns every five minutes.
    #[value(hide = true)]
    FlipFlop,
    /// Read groups of two to four items.
    #[value(hide = true)]
    Tiny,
    /// One query in twenty reads over a thousand items; the others read a few of the same.
    #[value(hide = true)]
    Huge,
    /// Lasting read groups, read with best-sellers that are written after every other query.
    #[value(hide = true)]
    Contended,
    /// A quarter of each query is stray items.
    #[value(hide = true)]
    Noisy,
    /// Items drawn independently, some far more often than others.
    #[value(hide = true)]
    Skewed,
    /// Every item is in a read group, and most read groups are seldom read.
    #[value(hide = true)]
    LongTail,
    /// A query merges 8 to 20 users' pages of 15 items, as a shared connection does.
    #[value(hide = true)]
    Merged,
    /// A pipeline of 100 unrelated keys, of which a few are very popular.
    #[value(hide = true)]
    Unrelated,
    /// Each seed draws its own sizes, overlap, noise and kinds of drift.
    #[value(hide = true)]
    Drawn,
    /// A shop's lasting category pages, beside carts that are read in one quick burst.
    #[value(hide = true)]
    Storefront,
    /// Users read their friends in sessions, and return. Friends are shared within communities.
    #[value(hide = true)]
    Feed,
    /// Users pan over a map of tiles, starting near towns.
    #[value(hide = true)]
    Tiles,
    /// Dashboards that refresh for seconds or for hours, beside searches that never return.
    #[value(hide = true)]
    Dashboards,
    /// A recommender reads a third of a segment's changing candidates, and some trending items.
    #[value(hide = true)]
    Features,
}

/// A recipe for a trace. As text: `NAME[,scale=X][,seed=N][,hours=N]`.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct Workload {
    /// The kind of traffic. journal/runs/placement.md names more, which model services or are meant to hurt.
    #[arg(value_name = "NAME")]
    pub mix: Mix,
    /// Multiplies the numbers of items, read groups and queries (0.001 to 100).
    #[arg(long, default_value_t = 1.0, value_parser = parse_scale)]
    pub scale: f64,
    /// Chooses among traces with the same statistics.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long the shop is open. A read group that drifts lives for about one of these hours
    /// [default: 2, or 1 for bazaar].
    #[arg(long, value_parser = parse_hours)]
    pub hours: Option<usize>,
}

/// Reads a [`Workload::scale`].
pub fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|scale| (0.001..=100.0).contains(scale));
    scale.ok_or_else(|| format!("scale `{text}` is not a number from 0.001 to 100"))
}

fn parse_hours(text: &str) -> Result<usize, String> {
    let hours = text.parse().ok().filter(|hours| (1..=24).contains(hours));
    hours.ok_or_else(|| format!("hours `{text}` is not a number from 1 to 24"))
}

impl FromStr for Workload {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parts = text.split(',');
        let name = parts.next().unwrap_or_default();
        let mix = Mix::from_str(name, false).map_err(|_| {
            let values = Mix::value_variants().iter().filter_map(Mix::to_possible_value);
            let names: Vec<_> = values.map(|value| value.get_name().to_owned()).collect();
            format!("no workload `{name}`; there are {}", names.join(", "))
        })?;
        let mut workload = Self { mix, scale: 1.0, seed: 1, hours: None };
        for part in parts {
            match part.split_once('=') {
                Some(("scale", scale)) => workload.scale = parse_scale(scale)?,
                Some(("hours", hours)) => workload.hours = Some(parse_hours(hours)?),
                Some(("seed", seed)) => {
                    workload.seed = seed.parse().map_err(|_| format!("bad seed `{seed}`"))?;
                }
                _ => return Err(format!("`{part}` is not scale=X, seed=N or hours=N")),
            }
        }
        Ok(workload)
    }
}

impl Workload {
    /// The size of the catalogue.
    pub fn item_count(&self) -> u32 {
        (ITEMS * self.scale) as u32
    }

    /// The whole trace, in memory.
    pub fn trace(&self) -> Trace {
        let mut trace = Trace::new(Catalogue::numbered(self.item_count()));
        let Ok(()) = self.generate(|operation| {
            trace.push(operation);
            Ok::<(), std::convert::Infallible>(())
        });
        trace
    }

    /// One of `count` shares of a trace with the same statistics, for traces too long to hold.
    ///
    /// The share writes only items whose number is `index` modulo `count`. Only the first five
    /// mixes have shares. During the share's queries numbered `loud`, one set takes a third of the
    /// traffic.
    pub fn share(&self, index: usize, count: usize, loud: Range<usize>) -> Option<Trace> {
        self.can_be_loud().then(|| {
            let mut trace = Trace::new(Catalogue::numbered(self.item_count()));
            shop::generate_share(self, index, count, loud, &mut trace);
            trace
        })
    }

    /// Whether it is one of the first five mixes, in which a set can be made loud.
    pub fn can_be_loud(&self) -> bool {
        matches!(self.mix, Mix::Steady | Mix::Drift | Mix::Popular | Mix::Tallow | Mix::Random)
    }

    /// Hands each operation to `sink`, stopping at its first error.
    pub fn generate<E>(&self, sink: impl FnMut(Operation<'_>) -> Result<(), E>) -> Result<(), E> {
        self.generate_with_loud(0..0, sink)
    }

    /// The same. If it [can be](Self::can_be_loud), one set takes a third of the queries numbered `loud`.
    pub fn generate_with_loud<E>(
        &self,
        loud: Range<usize>,
        sink: impl FnMut(Operation<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        use Mix::{Drift, Popular, Random, Steady, Tallow};
        match self.mix {
            Steady | Drift | Popular | Tallow | Random => shop::generate(self, loud, sink),
            Mix::Bazaar => bazaar::generate(self, sink),
            Mix::Drawn => drawn::generate(self, sink),
            Mix::Storefront | Mix::Feed | Mix::Tiles | Mix::Dashboards | Mix::Features => {
                services::generate(self, sink)
            }
            _ => hard::generate(self, sink),
        }
    }

    pub(crate) fn hours(&self) -> usize {
        self.hours.unwrap_or(if self.mix == Mix::Bazaar { 1 } else { 2 })
    }

    pub(crate) fn query_count(&self) -> usize {
        self.hours() * self.queries_per_hour()
    }

    pub(crate) fn queries_per_hour(&self) -> usize {
        (QUERIES_PER_HOUR * self.scale) as usize
    }

    /// A number of things that is right for scale 1, at this scale.
    pub(crate) fn scaled(&self, count: usize) -> usize {
        ((count as f64 * self.scale) as usize).max(2)
    }
}
