//! `huddle import`: the keys of a running Redis, with their expiries.
//!
//! It only reads from Redis, by `SCAN` and pipelines of bounded size, over one connection to each
//! primary. If that breaks it fails, since a cursor means nothing to a Redis that has restarted.
//!
//! Invariant: each key that exists throughout is written with a value and an expiry that it had at one
//! instant, or is counted as skipped, which fails the import unless the user allows it.

use std::fmt::{self, Display};
use std::time::Instant;

use anyhow::{Context, bail, ensure};

use crate::follow::{self, Rights};
use crate::link::{Cluster, Link, Options};
use crate::loader::{self, Mode, Sink, Totals};
use crate::progress;
use crate::redis_side::{
    Alarm, Found, FromOptions, Layout, Memory, Partition, RESHARDED, Share, Skipped, Source,
    while_steady,
};
use crate::{notes, shared_import};

const EXAMPLES: &str = "\
Examples:
  huddle import --gateway 127.0.0.1:6400 --from redis://127.0.0.1:6379
  huddle import --from redis://cache.example --follow
  huddle import --from rediss://reader@cache.example/2 --from-password-file pw.txt --from-ca ca.pem";

/// The options of `huddle import`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    from: FromOptions,
    // Gains a switch that stops writers for one comparison. Off because it never ends by itself, and
    // needs more rights. Turn it on to move a store that is in use. See journal/following.md.
    /// Go on copying Redis's changes. Ctrl-C or SIGTERM copies the last of them, and ends it
    #[arg(long, conflicts_with_all = ["one_node", "only_missing"])]
    follow: bool,
    // Gains an exact copy over an earlier import. Off because it deletes keys that may have no other
    // copy. Turn it on to follow again after an interruption. See journal/following.md.
    /// Delete every key that Redis lacks [default: only those that this run has copied]
    #[arg(long, requires_all = ["follow", "replace"])]
    prune: bool,
    // Gains an exact copy of a Redis that has shrunk much. Off because the other keys may be another
    // Redis's. Turn it on once `verify` shows none that matters. See journal/tools-that-know.md.
    /// Let --prune delete so many keys [default: a fifth of each database]
    #[arg(long, value_name = "KEYS", requires = "prune")]
    prune_up_to: Option<u64>,
    // Gains a copy from a cluster that can't be checked as a whole; no speed was measured. Off
    // because it leaves out the other nodes' keys. Turn it on when the whole import is refused,
    // once for each primary. See journal/bugs/26-partial-import.md.
    /// Of a Redis Cluster, copy only the node that is named. Until all are copied, the key
    /// huddle:import-by-nodes notes them, so that a run fails if slots have moved between two [default: every primary]
    #[arg(long)]
    one_node: bool,
    #[command(flatten)]
    mode: Mode,
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    totals: Totals,
    #[serde(flatten)]
    skipped: Skipped,
    /// The Redis servers that were read.
    nodes: usize,
    /// With `--one-node`, the primaries that aren't known to be copied.
    nodes_left: usize,
    seconds: f64,
}

/// Copies the keys, and returns once they are saved.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (started, address) = (Instant::now(), args.from.address()?);
    let (cluster, skip) = (Cluster::find(&args.options)?, args.from.allow_skipped);
    if args.follow {
        let Args { prune, prune_up_to, .. } = args;
        let rights = Rights { replace: args.mode.replace, prune, prune_up_to, skip };
        return follow::run(&cluster, address, &rights, args.options.json);
    }
    let layout = if args.one_node { Layout::single(&address) } else { Layout::settled(&address)? };
    let (mut skipped, mut partition) = (Skipped::default(), None);
    let mut copy_all = |sink: &mut Sink, alarm: &Alarm| {
        for node in layout.nodes() {
            let source = &mut layout.connect_unchanged(node)?;
            let share =
                |source: &_| args.one_node.then(|| Share::ask(source, &address)).transpose();
            let before = share(source)?;
            copy((source, alarm), address.database, &mut cluster.link(), sink, &mut skipped)
                .with_context(|| layout.address(node).host_and_port)?;
            let asked = before.is_some().then(|| Partition::ask(source, &address));
            ensure!(share(source)? == before, RESHARDED);
            partition = asked.transpose()?;
        }
        skipped.in_other_databases = layout.keys_left_out()?;
        Ok(())
    };
    let produce = |sink: &mut Sink| while_steady(&layout, &cluster, |alarm| copy_all(sink, alarm));
    let ((), totals) = (cluster.without_losses(|| loader::load(&cluster, &args.mode, produce)))
        .context("the import is incomplete, and can be run again")?;
    let noted = partition.map(|it| shared_import::finish(&mut cluster.link(), it));
    let nodes_left = noted.transpose()?.unwrap_or(0);
    if layout.is_cluster() {
        notes::delete(&mut cluster.link(), notes::IMPORT_KEY)?;
    }
    let (nodes, seconds) = (layout.nodes().len(), started.elapsed().as_secs_f64());
    let report = Report { totals, skipped, nodes, nodes_left, seconds };
    progress::print(&report, args.options.json)?;
    report.skipped.check(skip)
}

fn copy(
    (source, alarm): (&mut Source, &Alarm),
    only: Option<usize>,
    link: &mut Link,
    sink: &mut Sink,
    skipped: &mut Skipped,
) -> anyhow::Result<()> {
    let evicted = |source: &Source| {
        Memory::ask(source.connection()).map(|it| it.map_or(0, |memory| memory.evicted))
    };
    let (identity, evicted_before) = (source.establish()?, evicted(source)?);
    let databases = source.databases(only).context("Redis")?;
    let bar = progress::bar("importing", databases.iter().map(|&(_, keys)| keys).sum());
    for (database, _) in databases {
        let copied = source.scan(database, || link.clock(), &mut |found| {
            // After a swap, every further key would go to the wrong database.
            alarm.check()?;
            bar.inc(1);
            match found {
                Found::Entry(entry) => sink.push(&entry)?,
                Found::Skipped(key, reason) => skipped.count(&key, &reason),
                Found::Elsewhere(_) => bail!(RESHARDED),
            }
            Ok(())
        });
        copied.with_context(|| format!("Redis, database {database}"))?;
    }
    ensure!(source.establish()? == identity, "the Redis has failed over meanwhile");
    skipped.count_evicted(evicted(source)?.saturating_sub(evicted_before));
    Ok(())
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { totals, skipped, nodes, nodes_left, seconds } = self;
        let from = if *nodes > 1 { format!(", from {nodes} primaries") } else { String::new() };
        write!(output, "{totals}{from}, in {seconds:.1} s\n{skipped}")?;
        if *nodes_left > 0 {
            write!(output, "\n{nodes_left} other primaries aren't known to be imported")?;
        }
        Ok(())
    }
}
