//! The command line: options in, progress and figures out.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use huddle_placement::COPY_WRITE_VISITS;
use huddle_workload::{Input, InputOptions};

use crate::assumed::Assumed;
use crate::verdict::verdict;
use crate::{Causes, Config, Outcome, Sample, replay, report};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Replays a query log on a modelled cluster, to show what Huddle would save.
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  huddle simulate queries.trace --servers 120 --html report.html
  huddle simulate queries.trace --servers 120 --policy hash --json
  timeout 60 redis-cli MONITOR | huddle simulate - --servers 39
  huddle simulate node1.txt node2.txt node3.txt --servers 39
  huddle simulate builtin:tallow --servers 399 --stands-for-items 2000000000 --move-budget 3000")]
pub struct Args {
    /// A file with one query a line, a Redis MONITOR capture or CSV, each plain, gzip or xz; `-` for
    /// standard input; or a workload such as builtin:tallow,scale=0.1. Give one capture for each
    /// node of a Redis Cluster, all made at the same time. Other inputs are played in turn.
    #[arg(required = true, value_name = "TRACE")]
    traces: Vec<String>,
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    input: InputOptions,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    /// Also write a report, with plots of fan-out, moves and load over time.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Json<'a> {
    verdict: &'a str,
    input: &'a str,
    assumed: &'a Assumed,
    #[serde(flatten)]
    outcome: &'a Outcome,
}

/// Runs `huddle simulate`.
pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.config.check()?;
    let input = Input::open_all(&args.traces, &args.input)?;
    args.config.take_facts(&input);
    let understood = input.describe();
    if args.json {
        eprintln!("{understood}");
    }
    // A bad path should be known before a long replay, not after it.
    let create = |path| File::create(path).with_context(|| format!("cannot write {path:?}"));
    let html = args.html.as_ref().map(create).transpose()?;
    let started = Instant::now();
    let mut shown = started;
    let outcome = replay(&input.trace, &args.config, |done, sample| {
        if shown.elapsed() >= PROGRESS_INTERVAL {
            shown = Instant::now();
            show_progress(done, sample);
        }
    })?;
    let pace = outcome.queries as f64 / started.elapsed().as_secs_f64();
    eprintln!("replayed {} queries, {pace:.0} a second", outcome.queries);
    let verdict = verdict(&args.config, &input, &outcome)?;
    let (assumed, figures) =
        (Assumed::new(&args.config, &outcome), describe(&args.config, &outcome));
    let hosts = input.capture.as_ref().map_or(0, |capture| capture.hosts);
    let details = format!("{understood}\n\n{}\n\n{figures}", assumed.describe(hosts));
    if let Some(mut file) = html {
        let page =
            report::page(&args.traces.join(" "), &args.config, &outcome, &verdict, &details)?;
        file.write_all(page.as_bytes()).context("cannot write the report")?;
    }
    let text = if args.json {
        serde_json::to_string(&Json {
            verdict: &verdict,
            input: &understood,
            assumed: &assumed,
            outcome: &outcome,
        })?
    } else {
        format!("{verdict}\n\n{details}")
    };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn show_progress(done: f64, sample: Sample) {
    let Sample { seconds, fanout, moves_per_query, copies_per_query, .. } = sample;
    let percent = done * 100.0;
    eprintln!(
        "{percent:3.0}%  at {seconds:.0} s: fan-out {fanout:.2}, {moves_per_query:.3} moves and \
         {copies_per_query:.2} copies a query"
    );
}

fn describe(config: &Config, outcome: &Outcome) -> String {
    let Outcome { fanout, fanout_hashed, fanout_p99, moves_per_query, fanout_whole, moves, .. } =
        outcome;
    let Outcome { busiest_server_reads, mean_server_reads, peak_moves_per_minute, .. } = outcome;
    let Outcome { busiest_server_work, mean_server_work, .. } = outcome;
    let (peak_percent, most_moves) = (outcome.peak_fill * 100.0, outcome.most_moves_of_one_item);
    let (saved, price) = (outcome.visits_saved, config.move_price());
    let (revocations, delayed) = (outcome.revocations_per_query, outcome.writes_delayed * 100.0);
    let (copies, copy_price) = (outcome.copies_per_query, outcome.copy_price);
    let copy_mib = outcome.copy_bytes as f64 / f64::from(1 << 20);
    let unseen = outcome
        .fanout_unseen
        .map(|fanout| format!("\n  unseen queries  {fanout:.2} servers a query, at the end"));
    let unseen = unseen.unwrap_or_default();
    let causes = outcome.causes.map(describe_causes).unwrap_or_default();
    let zones = outcome.fanout_without_a_zone.map_or(String::new(), |fanout| {
        let percent = 100.0 * outcome.crossing_share;
        format!("\n  zones           {percent:.1}% of the items cross; a zone's death takes the fan-out to {fanout:.2}")
    })
;
    format!(
        "Second half of the queries
  fan-out         {fanout:.2} servers a query (p99 {fanout_p99}); hashing would touch {fanout_hashed:.2}{causes}{zones}
  moves           {moves_per_query:.4} items a query
  copies          {copies:.4} a query, at {copy_price} of a move each; {copy_mib:.1} MiB at the end
  revocations     {revocations:.4} a query; {delayed:.1}% of writes wait for one
  saved           {saved:.2} visits a query, less {price} for each move's worth and {COPY_WRITE_VISITS} for each revocation
  busiest server  {busiest_server_reads:.0} items a second (mean {mean_server_reads:.0}); all its work comes to {busiest_server_work:.1} visits a second (mean {mean_server_work:.1})
Whole run
  fan-out         {fanout_whole:.2} servers a query
  moves           {moves} items, at most {most_moves} of one item
  budget used     at most {peak_moves_per_minute} in a minute
  fullest server  {peak_percent:.1}% of capacity{unseen}"
    )
}

fn describe_causes(Causes { scattered, new, shared, waiting, redirects }: Causes) -> String {
    format!(
        "
    {scattered:6.2}  in queries that have not gathered
    {new:6.2}  for items never read before
    {shared:6.2}  for items last read in other company
    {waiting:6.2}  for items that have yet to join their company
    {redirects:6.2}  for wrong hints"
    )
}
