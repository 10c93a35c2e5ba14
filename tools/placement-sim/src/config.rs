//! What a replay is asked to model.

use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use huddle_base::Time;
use huddle_placement::MOVE_PRICE_RANGE_VISITS;
use huddle_wire::{MoveBudget, ReadLimit, Settings};
use huddle_workload::{Input, Item};
use rustc_hash::FxHashSet;

use crate::PolicyName;
use crate::memory::{MemoryArgs, Scale};

const AUTO_PERCENT_OF_MEAN: u16 = 300;
const DIRECT_ROUTERS_MAX: usize = 64;
/// For a log that has no clock.
const USUAL_RATE: f64 = 300.0;
/// A cluster is sized with at least this much spare room.
const USUAL_SLACK: f64 = 0.25;
/// What a move usually costs, in visits, once a cluster has measured it. Measured (journal/verdicts.md).
const USUAL_MOVE_PRICE: f32 = 5.0;

/// The modelled cluster, and how the trace is played to it.
#[derive(Clone, Debug, Parser)]
pub struct Config {
    /// Servers in the cluster. Each three form a cell; any left over are spares.
    #[arg(long)]
    pub servers: u32,
    /// What decides where items go.
    #[arg(long, value_enum, default_value_t = PolicyName::Adaptive)]
    pub policy: PolicyName,
    /// Queries a second [default: a MONITOR capture's own clock, or else 300].
    #[arg(long)]
    pub rate: Option<f64>,
    /// Items that the whole cluster may move in any 60 seconds. As in a real cluster, auto is 7500
    /// for each server in a cell, and at least 60000.
    #[arg(long, default_value_t = Settings::default().move_budget, value_name = "auto|N")]
    pub move_budget: MoveBudget,
    /// A cell's spare room, as a share of what the mean cell holds. Every cell still has room for
    /// what hashing gives it [default: 0.25, or more if a real server's default capacity leaves more].
    #[arg(long)]
    pub slack: Option<f64>,
    /// Items a second that gathering may put on one server; or a multiple of the mean, such as
    /// 1.5x; or off. Without --visit-micros there is no CPU to measure, so auto is 3x.
    #[arg(long, default_value_t = Settings::default().read_limit, value_name = "auto|off|N|Nx")]
    pub read_limit: ReadLimit,
    /// What moving one item costs, in visits to a server. A real cluster measures its own
    /// [default: 5, which is a usual result].
    #[arg(long, value_name = "VISITS")]
    pub move_price: Option<f32>,
    /// What one copy on a server takes from the move budget, as a share of a move.
    #[arg(long, default_value_t = huddle_wire::bundles::COPY_PRICE, value_name = "SHARE")]
    pub copy_price: f32,
    // Gains nothing, so it is off. Turn it on to see what moves alone do. See journal/bundle-policy.md.
    /// Make no copies on servers.
    #[arg(long)]
    pub no_bundles: bool,
    /// The limits on memory.
    #[command(flatten)]
    pub memory: MemoryArgs,
    #[arg(long, hide = true)]
    pub(crate) mirrors: Option<String>,
    /// Replay the trace this often, shuffled [default: once, in order].
    #[arg(long)]
    pub passes: Option<u32>,
    /// Leave every Nth line out of the replay, and report what those queries would touch at its end.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..))]
    pub unseen_every: Option<u32>,
    /// Gateways, each with its own hints. Each operation goes to one at random.
    #[arg(long, default_value_t = 1)]
    pub routers: usize,
    /// Zones, over which each cell's servers and the gateways are spread. Each gateway knows its own.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub zones: u16,
    /// The size of every value.
    #[arg(long, default_value_t = 2048)]
    #[arg(value_parser = huddle_base::bytes_from::<u64, 0>)]
    pub value_bytes: u64,
    /// The keys are moved but never copied, as are large collections. A MONITOR capture shows which keys are so
    /// because they are read with TTL, or in scripts and transactions that write.
    #[arg(long)]
    pub no_copies: bool,
    /// Give each server one core, on which a visit takes this long. The read limit auto then works
    /// as in a real cluster, and the JSON has the 99th percentile of queries' waits.
    #[arg(long, value_name = "MICROS")]
    pub visit_micros: Option<f64>,
    /// With --visit-micros: what each item of a visit adds.
    #[arg(long, default_value_t = 2.0, value_name = "MICROS", requires = "visit_micros")]
    pub item_micros: f64,
    /// How often the `periodic` policy repartitions.
    #[arg(long, default_value_t = 60, hide = true)]
    pub period_seconds: u64,
    // Gains a cause for each visit; what that costs wasn't measured. Off because the verdict
    // doesn't need it. Turn it on to see why a fan-out stays high. See journal/held-out.md.
    /// Also say why queries touch more than one server.
    #[arg(long)]
    pub causes: bool,
    /// Seeds the shuffles and the choice of gateways.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// When each query comes, if not evenly. `rate` is then the mean.
    #[arg(skip)]
    pub query_micros: Option<Arc<[u64]>>,
    /// The items that are never copied.
    #[arg(skip)]
    pub uncopied: Arc<FxHashSet<Item>>,
}

impl Config {
    /// Takes in what the input knows beside its queries. That is never a default, which would make the result
    /// depend on the format.
    pub(crate) fn take_facts(&mut self, input: &Input) {
        if let Some(capture) = &input.capture {
            if let [_, .., last_micros @ (1..)] = capture.query_micros[..]
                && self.rate.is_none()
            {
                let gaps = (capture.query_micros.len() - 1) as f64;
                self.rate = Some((gaps * 1e6 / last_micros as f64).min(1e9));
                self.query_micros = Some(capture.query_micros.as_slice().into());
            }
            self.uncopied = capture.uncopied.clone().into();
        }
        if self.no_copies {
            self.uncopied = Arc::new((0..input.trace.catalogue().len() as Item).collect());
        }
    }

    /// Queries a second, on average.
    pub fn rate(&self) -> f64 {
        self.rate.unwrap_or(USUAL_RATE)
    }

    pub(crate) fn move_price(&self) -> f32 {
        self.move_price.unwrap_or(USUAL_MOVE_PRICE)
    }

    /// What a server may hold, if the mean cell holds `mean_bytes`.
    pub(crate) fn capacity_bytes(&self, mean_bytes: f64, scale: Scale) -> u64 {
        let with = |slack: f64| (mean_bytes * (1.0 + slack)) as u64;
        // A log has only the keys in use. A real cell makes room for them by moving others out.
        self.slack
            .map_or(with(USUAL_SLACK).max(scale.shrink(Settings::default().capacity_bytes)), with)
    }

    pub(crate) fn cells(&self) -> usize {
        self.servers as usize / 3
    }

    /// Whether routers are so many that they hear through relays.
    pub(crate) fn has_crowd(&self) -> bool {
        self.routers > DIRECT_ROUTERS_MAX
    }

    /// The move budget, as a number of items.
    pub fn move_budget_items(&self) -> u64 {
        self.move_budget.items(self.cells())
    }

    /// When the query with this number comes. Each pass follows the same clock.
    pub(crate) fn time_of(&self, query: u64) -> Time {
        let even_micros = |queries: u64| (queries as f64 * 1e6 / self.rate()) as u64;
        let micros = self.query_micros.as_ref().map_or(even_micros(query), |times| {
            let within_pass = query % times.len() as u64;
            even_micros(query - within_pass) + times[within_pass as usize]
        });
        Time { micros }
    }

    /// The read limit, with `auto` replaced by what it means here.
    pub(crate) fn modelled_read_limit(&self) -> ReadLimit {
        match self.read_limit {
            ReadLimit::Auto if self.visit_micros.is_none() => {
                ReadLimit::PercentOfMean(AUTO_PERCENT_OF_MEAN)
            }
            given => given,
        }
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!((3..=30_000).contains(&self.servers), "--servers must be from 3 to 30000");
        ensure!((0.01..=1e9).contains(&self.rate()), "--rate must be from 0.01 to 1000000000");
        ensure!(
            self.slack.is_none_or(|it| (0.0..=1e6).contains(&it)),
            "--slack must be from 0 to 1000000"
        );
        ensure!((1..=4096).contains(&self.routers), "--routers must be from 1 to 4096");
        ensure!(
            (1..=86_400).contains(&self.period_seconds),
            "--period-seconds must be from 1 to 86400"
        );
        ensure!(
            self.visit_micros.iter().chain([&self.item_micros]).all(|it| (0.0..=1e6).contains(it)),
            "--visit-micros and --item-micros must be from 0 to 1000000"
        );
        ensure!((0.001..=1.0).contains(&self.copy_price), "--copy-price must be from 0.001 to 1");
        ensure!(
            self.mirrors.is_none(),
            "remove --mirrors: servers now hold bundles, which --no-bundles leaves out"
        );
        ensure!(self.passes != Some(0), "--passes must be at least 1");
        let (least, most) = MOVE_PRICE_RANGE_VISITS;
        ensure!(
            (least..=most).contains(&self.move_price()),
            "--move-price must be from {least} to {most}"
        );
        ensure!(
            self.memory.evidence_bytes <= huddle_placement::EVIDENCE_BYTES_MAX,
            "--evidence-bytes must be at most 64 MiB"
        );
        ensure!(
            self.memory.sign_bytes.unwrap_or(0).max(self.memory.hint_bytes) <= 64 << 30,
            "--sign-bytes and --hint-bytes must be at most 64 GiB"
        );
        let value_bytes_max = huddle_wire::limits::VALUE_BYTES_MAX as u64;
        ensure!(
            self.value_bytes <= value_bytes_max,
            "--value-bytes must be at most {value_bytes_max}"
        );
        Ok(())
    }
}
