//! `huddle import`: the strings, hashes and sets of a running Redis, with their expiries.
//!
//! It only reads from Redis, by `SCAN` and pipelines of bounded size, over one connection to each
//! primary. If that breaks it fails, since a cursor means nothing to a Redis that has restarted.
//!
//! Invariant: each key that exists throughout is written with a value and an expiry that it had at one
//! instant, or is counted as skipped, which fails the import unless the user allows it. Later changes in Redis are not followed.

mod address;
mod identity;
mod kept_alive;
mod nodes;
mod recent_keys;
mod source;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use huddle_launch::Tls;

use crate::link::{Cluster, Options};
use crate::loader::{self, Mode, Sink, Totals};
use crate::progress;
use address::Address;
use source::{Found, Skip, Source};

const EXAMPLES: &str = "\
Examples:
  huddle import --gateway 127.0.0.1:6400 --from redis://127.0.0.1:6379
  huddle import --from rediss://reader@cache.example/2 --from-password-file pw.txt --from-ca ca.pem";

/// The options of `huddle import`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]; without a database, all are copied
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is the help text")]
    #[arg(long, value_name = "URL")]
    from: String,
    /// A file with Redis's password, which keeps it off the command line
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Use TLS to Redis, and trust the certificates in this file [default for rediss://: the system's]
    #[arg(long, value_name = "FILE")]
    from_ca: Option<PathBuf>,
    /// Use TLS to Redis, and show it this certificate
    #[arg(long, value_name = "FILE", requires = "from_key")]
    from_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
    // Gains an import from a Redis that also has what Huddle can't hold. Off because those keys are
    // left behind. Turn it on once the report shows none that matters. See journal/whole-imports.md.
    /// Succeed even if keys that Huddle can't hold were skipped
    #[arg(long)]
    allow_skipped: bool,
    // Gains a copy from a cluster that can't be checked as a whole; no speed was measured. Off
    // because it leaves out the other nodes' keys. Turn it on when the whole import is refused,
    // once for each primary. See journal/bugs/26-partial-import.md.
    /// Of a Redis Cluster, copy only the node that is named [default: every primary]
    #[arg(long)]
    one_node: bool,
    #[command(flatten)]
    mode: Mode,
    #[command(flatten)]
    options: Options,
}

/// The keys that Huddle can't hold, by reason.
#[derive(Default, serde::Serialize)]
struct Skipped {
    skipped: u64,
    skipped_by_reason: BTreeMap<String, u64>,
    /// The start of one key for each reason.
    skipped_examples: BTreeMap<String, String>,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    totals: Totals,
    #[serde(flatten)]
    skipped: Skipped,
    /// The Redis servers that were read.
    nodes: usize,
    seconds: f64,
}

/// Copies the keys, and returns once they are saved.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (started, mut address) = (Instant::now(), Address::parse(&args.from)?);
    if let Some(path) = &args.from_password_file {
        address.password = Some(huddle_net::read_password(path)?.to_vec());
    }
    let (authorities, own) =
        (args.from_ca.as_deref(), args.from_cert.as_deref().zip(args.from_key.as_deref()));
    if address.wants_tls || authorities.is_some() || own.is_some() {
        address.tls = Some(Tls::new(authorities, own)?);
    }
    let cluster = Cluster::find(&args.options)?;
    let mut source = Source::connect(&address)?;
    let is_whole_cluster = source.identity()?.is_cluster_node && !args.one_node;
    let primaries = is_whole_cluster.then(|| nodes::primaries(&address)).transpose()?;
    let mut skipped = Skipped::default();
    let copy_all = |sink: &mut Sink| {
        let Some(primaries) = &primaries else {
            return copy(&mut source, address.database, sink, &mut skipped);
        };
        for primary in primaries {
            let mut source = primary.connect(&address)?;
            copy(&mut source, address.database, sink, &mut skipped)
                .with_context(|| primary.host_and_port.clone())?;
        }
        nodes::check_unchanged(primaries, &address)
    };
    let ((), totals) = loader::load(&cluster, &args.mode, copy_all)
        .context("the import is incomplete, and can be run again")?;
    let nodes = primaries.map_or(1, |primaries| primaries.len());
    let report = Report { totals, skipped, nodes, seconds: started.elapsed().as_secs_f64() };
    progress::print(&report, args.options.json)?;
    let skipped = report.skipped.skipped;
    ensure!(
        skipped == 0 || args.allow_skipped,
        "{skipped} keys were skipped, since Huddle can't hold them. All others were copied. If \
         they can stay behind, give --allow-skipped"
    );
    Ok(())
}

fn copy(
    source: &mut Source,
    only: Option<usize>,
    sink: &mut Sink,
    skipped: &mut Skipped,
) -> anyhow::Result<()> {
    let identity = source.establish()?;
    let databases = source.databases(only).context("Redis")?;
    let bar = progress::bar("importing", databases.iter().map(|&(_, keys)| keys).sum());
    for (database, _) in databases {
        let copied = source.scan(database, &mut |found| {
            bar.inc(1);
            match found {
                Found::Entry(entry) => sink.push(&entry)?,
                Found::Skipped(key, reason) => skipped.count(&key, &reason),
            }
            Ok(())
        });
        copied.with_context(|| format!("Redis, database {database}"))?;
    }
    ensure!(source.establish()? == identity, "the Redis has failed over meanwhile");
    Ok(())
}

impl Skipped {
    const EXAMPLE_BYTES_MAX: usize = 60;

    fn count(&mut self, key: &[u8], reason: &Skip) {
        let example = || key[..key.len().min(Self::EXAMPLE_BYTES_MAX)].escape_ascii().to_string();
        self.skipped += 1;
        *self.skipped_by_reason.entry(reason.to_string()).or_default() += 1;
        self.skipped_examples.entry(reason.to_string()).or_insert_with(example);
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Skipped { skipped, skipped_by_reason, skipped_examples } = &self.skipped;
        let Self { totals, nodes, seconds, .. } = self;
        let from = if *nodes > 1 { format!(", from {nodes} primaries") } else { String::new() };
        write!(output, "{totals}{from}, in {seconds:.1} s\nskipped {skipped} keys")?;
        for ((reason, count), example) in skipped_by_reason.iter().zip(skipped_examples.values()) {
            write!(output, "\n  {count:>9}  {}, such as \"{example}\"", reason.replace('_', " "))?;
        }
        Ok(())
    }
}
