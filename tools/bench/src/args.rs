//! The options of `huddle bench`.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, ValueEnum};
use huddle_wire::limits::VALUE_BYTES_MAX;

use crate::checker::VALUE_BYTES_MIN;
use crate::{Interval, Part};

const EXAMPLES: &str = "\
Examples:
  huddle bench builtin:tallow,scale=0.1 --gateway 127.0.0.1:7000 --rate 2000 --warmup 30
  huddle bench queries.trace.xz --gateway 127.0.0.1:7000 --direct --find-peak --json
  huddle bench builtin:steady --redis 127.0.0.1:6379,127.0.0.1:6380 --pre-placed --load read

It writes the trace's keys, and refuses to start if one of them holds other data.";

/// Replays a trace from many independent clients, and checks every answer.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("target").required(true).args(["gateway", "redis", "bare_socket"])))]
#[allow(missing_docs, reason = "the comments are the help text")]
pub struct Args {
    /// A query log, in any form that `simulate` reads, or builtin:NAME[,scale=X][,seed=N][,hours=N].
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is the help text")]
    pub trace: PathBuf,
    #[command(flatten)]
    pub input: huddle_workload::InputOptions,
    /// Huddle's gateways. The clients are dealt out among them.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub gateway: Vec<String>,
    // The switches of this command choose what is measured. Where no figure is given, their gain
    // wasn't measured. This one gains the library's rate, without a gateway's hop. Off because most
    // applications use a gateway. Turn it on to measure the library, or the servers' limit. See
    // journal/benchmark.md.
    /// Let each client read the servers itself, asking the gateway only where the cluster is.
    #[arg(long, conflicts_with_all = ["redis", "bare_socket"])]
    pub direct: bool,
    /// Which servers those clients read from [default: the library's choice].
    #[arg(long, requires = "direct")]
    pub reads: Option<ReadsFrom>,
    /// Only so that it can be refused with the reason.
    #[arg(long, hide = true)]
    pub trust_clocks: bool,
    /// Memory for each of those clients' hints [default: the library's choice].
    #[arg(long, value_name = "BYTES", requires = "direct")]
    #[arg(value_parser = huddle_base::bytes_from::<usize, 0>)]
    pub hint_bytes: Option<usize>,
    /// The certificates for those clients, if the cluster uses TLS.
    #[arg(long, value_name = "DIR", requires = "direct")]
    pub certs: Option<PathBuf>,
    /// A file with the password for the gateways or the Redis servers.
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Measure these Redis servers instead, with the keys hashed among them.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub redis: Vec<String>,
    // Gains the best that Redis could do. Off because it uses hindsight that no application has.
    // Turn it on for an upper bound on that rival. See journal/benchmark.md.
    /// Put each of the trace's read groups whole on one Redis server.
    #[arg(long, conflicts_with_all = ["gateway", "bare_socket"])]
    pub pre_placed: bool,
    // Gains the machine's own floor: a p99 of 0.45 ms at 80,000 a second. Off because it measures
    // no store. Turn it on to see whether the machine is the limit. See journal/benchmark.md.
    /// Measure a bare socket that sends as many bytes, with no store and no checks.
    #[arg(long)]
    pub bare_socket: bool,

    /// Queries a second, with waits counted from the scheduled send [default: a closed loop].
    #[arg(long, value_name = "N", value_parser = positive)]
    pub rate: Option<f64>,
    /// Raise the rate evenly from nothing during the first S seconds, warm-up or not.
    #[arg(long, value_name = "S", default_value = "0", value_parser = seconds, requires = "rate")]
    pub ramp: Duration,
    /// Send twice the rate for LENGTH seconds, from START seconds after the warm-up begins.
    #[arg(long, value_name = "START+LENGTH", requires = "rate")]
    pub surge: Option<Interval>,
    /// Let one of the workload's read groups take a third of the queries and writes for that time.
    #[arg(long, value_name = "START+LENGTH", requires_all = ["rate", "draw_part"])]
    #[arg(conflicts_with = "settle")]
    pub loud: Option<Interval>,
    /// Seconds of load before measuring.
    #[arg(long, value_name = "S", default_value = "5", value_parser = seconds)]
    pub warmup: Duration,
    /// Seconds to measure; with --find-peak, for each rate that is tried.
    #[arg(long, value_name = "S", default_value = "10", value_parser = positive_seconds)]
    pub seconds: Duration,
    /// Before the warm-up, run closed-loop until the fan-out stops falling, for at most this long.
    #[arg(long, value_name = "S", default_value = "0", value_parser = seconds)]
    pub settle: Duration,
    // Gains the highest rate within the limit. Off because it runs many rates in turn. Turn it on
    // on a quiet machine. See journal/benchmark.md.
    /// After a closed-loop run, search for the highest rate within the p99 limit and with no error.
    #[arg(long, conflicts_with = "rate")]
    pub find_peak: bool,
    /// The limit for --find-peak.
    #[arg(long, value_name = "MS", default_value_t = 10.0, value_parser = positive)]
    pub p99_limit_ms: f64,
    /// How many clients there are, each with its own thread and connections.
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = between(1, 4096))]
    pub clients: usize,

    /// Which items to write before the run.
    #[arg(long, default_value = "all")]
    pub load: Load,
    // Gains a run on a store that has other values under the trace's keys. Off because it destroys
    // them. Turn it on for a store that holds nothing of worth. See journal/tools-that-overwrite.md.
    /// Overwrite the trace's keys, even if they hold data that the benchmark didn't write.
    #[arg(long)]
    pub replace: bool,
    // Gains one load for many runs. Off because it measures nothing. Turn it on before several
    // machines play one trace. See journal/best-sellers.md.
    /// Stop after loading.
    #[arg(long)]
    pub load_only: bool,
    /// The size of every value.
    #[arg(long, value_name = "BYTES", default_value_t = 2048)]
    #[arg(value_parser = value_bytes)]
    pub value_bytes: usize,
    /// Use only the trace's first N queries.
    #[arg(long, value_name = "N", value_parser = between(1, usize::MAX))]
    pub queries: Option<usize>,
    /// Start at this query, such as an earlier run's next_query.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = between(0, 1 << 40))]
    pub from: usize,
    /// Load and play one share of the trace, so that several machines can play it together.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    pub part: Part,
    // Gains a workload too long for one machine to draw. Off because one machine can usually draw
    // it all. Turn it on for runs across many machines. See journal/best-sellers.md.
    /// Draw only this part's queries, for a built-in workload that is too long for one machine.
    #[arg(long, requires = "part", conflicts_with = "pre_placed")]
    pub draw_part: bool,
    /// Start to play at this time, in seconds since 1970, so that the parts start together.
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u64>,
    // Gains a check that no write was lost. Off because it lengthens the run. Turn it on for runs
    // with faults. See journal/benchmark.md.
    /// At the end, read back every item that this run wrote.
    #[arg(long)]
    pub read_back: bool,
    // Gains a check that no item was lost, as by a move. Off because only a run that follows a load of
    // the whole catalogue can pass it. Turn it on for those. See journal/runs/0.6-scale.md.
    /// Read back this part's other items too.
    #[arg(long, requires = "read_back")]
    pub whole_catalogue: bool,

    /// Keep setting the cluster's move budget to this many moves for each query offered.
    #[arg(long, value_name = "X", value_parser = positive, conflicts_with_all = ["redis", "bare_socket"])]
    pub moves_per_query: Option<f64>,
    /// Order this many items a second to move, as whole read groups, while the clients run.
    #[arg(long, value_name = "N", value_parser = positive, conflicts_with_all = ["redis", "bare_socket"])]
    pub force_moves: Option<f64>,
    // Gains the cost of moving single items. Off because whole read groups are what is read. Turn it on to
    // measure moves at their dearest. See journal/cheap-moves.md.
    /// Order those moves for items drawn from the whole catalogue, instead of for read groups.
    #[arg(long, requires = "force_moves")]
    pub scattered: bool,
    /// How many scattered items, of one home, always move together.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = between(1, 100), requires = "scattered")]
    pub together: usize,
    // Gains percentiles across machines. Off because it makes the JSON long. Turn it on with
    // --part. See journal/benchmark.md.
    /// Give each second's histograms in the JSON, so that several parts' can be added up.
    #[arg(long, requires = "json")]
    pub histograms: bool,
    /// Print one JSON object.
    #[arg(long)]
    pub json: bool,
}

/// Which items to write before the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Load {
    /// The whole catalogue.
    All,
    /// Only those that some query reads.
    Read,
    /// None: an earlier run has loaded them, with values of the same size.
    None,
}

/// Which servers answer reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ReadsFrom {
    /// Each cell's leader.
    Leader,
    /// Any of a cell's servers.
    Any,
}

fn value_bytes(text: &str) -> Result<usize, String> {
    huddle_base::parse_bytes(text, VALUE_BYTES_MIN as u64..=VALUE_BYTES_MAX as u64)
}

fn between(least: usize, most: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(least as u64..=most as u64)
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e8).contains(number));
    number.ok_or("expected a number from 0.001 to 100000000")
}

fn positive_seconds(text: &str) -> Result<Duration, &'static str> {
    positive(text).map(Duration::from_secs_f64)
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    if text.parse() == Ok(0.0) { Ok(Duration::ZERO) } else { positive_seconds(text) }
}
