//! `huddle restore`: the items of a backup, into a cluster of any size.
//!
//! Invariant: nothing is written until the whole file has been checked. It is then read again through
//! the same descriptor, and checked again, so a newer backup that takes its name changes nothing.
//!
//! Keys that the backup doesn't have are left alone. Placement isn't restored: items start at home.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use huddle_wire::dump::Entry;

use crate::file::{Origin, Reader};
use crate::link::{Cluster, Options};
use crate::loader::{self, Mode, Totals};
use crate::progress;

const EXAMPLES: &str = "\
Examples:
  huddle restore --gateway shop.example:6379 --from shop.backup
  huddle restore --from shop.backup --replace
  huddle restore --from shop.backup --check";

/// The options of `huddle restore`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The file that `huddle backup` wrote
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    // Gains a test of the file without a cluster; no speed was measured. Off because it restores
    // nothing. Turn it on to try a backup after copying it. journal/backups.md has the design,
    // though not this option.
    /// Only check that the file is whole; this needs no cluster
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    mode: Mode,
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    items: u64,
    #[serde(flatten)]
    origin: Origin,
    /// None under `--check`.
    #[serde(flatten)]
    totals: Option<Totals>,
    seconds: f64,
}

/// Restores the backup, and returns once every item is saved.
pub fn run(Args { from, check, mode, options }: Args) -> anyhow::Result<()> {
    let started = Instant::now();
    let cluster = (!check).then(|| Cluster::find(&options)).transpose()?;
    let refusal = || format!("can't use {}, and nothing was written", from.display());
    let file = File::open(&from).with_context(refusal)?;
    let (origin, items) = read(&file, "checking", |_| Ok(())).with_context(refusal)?;

    let loaded = cluster.map(|cluster| {
        loader::load(&cluster, &mode, |sink| read(&file, "restoring", |entry| sink.push(&entry)))
    });
    let loaded = loaded.transpose().context("the restore is incomplete, and can be run again")?;
    let (totals, seconds) = (loaded.map(|(_, totals)| totals), started.elapsed().as_secs_f64());
    progress::print(&Report { items, origin, totals, seconds }, options.json)
}

/// One pass over the whole file.
fn read(
    mut file: &File,
    activity: &'static str,
    visit: impl FnMut(Entry) -> anyhow::Result<()>,
) -> anyhow::Result<(Origin, u64)> {
    let metadata = file.metadata()?;
    ensure!(metadata.is_file(), "it is not an ordinary file");
    file.rewind()?;
    let input = BufReader::new(progress::bar(activity, metadata.len()).wrap_read(file));
    let (reader, origin) = Reader::new(input)?;
    Ok((origin, reader.for_each(visit)?))
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { items, origin, totals, seconds } = self;
        write!(output, "the backup is whole: {items} items of cluster {}", origin.cluster_id)?;
        totals.iter().try_for_each(|totals| write!(output, "\n{totals}, in {seconds:.1} s"))
    }
}
