//! `huddle restore`: the items of a backup, into a cluster of any size.
//!
//! Invariant: nothing is written until every file has been checked, and they are shown to be one whole
//! backup. Each is then read again through the same descriptor, and checked again, so a newer backup
//! that takes its name changes nothing. A stream can be read only once, so it is kept in a temporary file.
//!
//! Keys that the backup doesn't have are left alone. Placement isn't restored: items start at home.

use std::fmt::{self, Display};
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;

use crate::file::{Origin, Reader, stream};
use crate::link::{Cluster, Options};
use crate::loader::{Loader, Mode, Totals};
use crate::notes::is_note;
use crate::progress;
use crate::shard::Shard;
use crate::shared_restore::{self, SharedRestore};

const INCOMPLETE: &str = "the restore is incomplete, and can be run again";
const EXAMPLES: &str = "\
Examples:
  huddle restore --gateway shop.example:6379 --from shop.backup
  huddle restore --from shop.backup --replace
  huddle restore --from monday --shard 3/8
  age -d -i KEY shop.backup.age | huddle restore --from -
  huddle restore --from monday --check";

/// The options of `huddle restore`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The file that `huddle backup` wrote, or a folder whose *.backup files are one backup. It
    /// may also be a named pipe, or - for standard input
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    // Gains a test of the file without a cluster; no speed was measured. Off because it restores
    // nothing. Turn it on to try a backup after copying it. journal/backups.md has the design,
    // though not this option.
    /// Only check that the backup is whole; this needs no cluster
    #[arg(long)]
    check: bool,
    /// Restore only this share of the backup; other machines restore the others
    #[arg(long, value_name = "K/N")]
    shard: Option<Shard>,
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
    /// Those of other machines that aren't known to be restored.
    shards_left: Vec<Shard>,
    seconds: f64,
}

struct Input {
    path: PathBuf,
    file: File,
    bytes: u64,
    origin: Origin,
    /// How many items it has, if it has been checked already.
    items: Option<u64>,
}

/// Restores the backup, and returns once every item is saved.
pub fn run(Args { from, check, shard, mode, options }: Args) -> anyhow::Result<()> {
    let started = Instant::now();
    let refusal = || format!("can't use {}, and nothing was written", from.display());
    // First, so that a pipe's writer fails too if there is no cluster.
    let stream = stream::open_input(&from).with_context(refusal)?;
    let cluster = (!check).then(|| Cluster::find(&options)).transpose()?;
    let inputs = match stream {
        Some(stream) => Input::receive(&from, stream, check).map(|it| vec![it]),
        None => open_all(&from),
    };
    let inputs = inputs.and_then(|all| one_backup(all, shard)).with_context(refusal)?;
    let items = count_items(&inputs, &from).with_context(refusal)?;
    let origin = Origin { shard, ..inputs[0].origin.clone() };
    let (mut totals, mut shards_left) = (None, Vec::new());
    if let Some(cluster) = &cluster {
        let join = |shard| SharedRestore::join(&mut cluster.link(), &origin, shard);
        let shared = shard.map(join).transpose().with_context(refusal)?;
        let loaded = cluster.without_losses(|| load(cluster, &inputs, shard, &mode));
        let totals = totals.insert(loaded.context(INCOMPLETE)?);
        match shared {
            Some(it) => shards_left = it.finish(&mut cluster.link(), totals).context(INCOMPLETE)?,
            None => shared_restore::forget(&mut cluster.link()).context(INCOMPLETE)?,
        }
        cluster.check_not_recovered().context(INCOMPLETE)?;
    }
    let seconds = started.elapsed().as_secs_f64();
    progress::print(&Report { items, origin, totals, shards_left, seconds }, options.json)
}

fn open_all(from: &Path) -> anyhow::Result<Vec<Input>> {
    let mut inputs = Vec::new();
    if from.is_dir() {
        for entry in fs::read_dir(from)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "backup") {
                inputs.push(Input::open(&path).with_context(|| path.display().to_string())?);
            }
        }
    } else {
        inputs.push(Input::open(from)?);
    }
    Ok(inputs)
}

/// The files of one whole backup, or else the one that has the `wanted` shard. There is at least one.
fn one_backup(mut inputs: Vec<Input>, wanted: Option<Shard>) -> anyhow::Result<Vec<Input>> {
    inputs.sort_by_key(|input| input.origin.shard);
    for [one, other] in inputs.array_windows() {
        let (a, b) = (one.path.display(), other.path.display());
        let is_alike = Origin { shard: one.origin.shard, ..other.origin.clone() } == one.origin;
        ensure!(is_alike, "{a} and {b} are of different backups");
        ensure!(one.origin.shard != other.origin.shard, "{a} and {b} have the same items");
    }
    let Some(first) = inputs.first().context("the folder has no file named *.backup")?.origin.shard
    else {
        return Ok(inputs);
    };
    inputs.retain(|input| wanted.is_none_or(|it| input.origin.shard == Some(it)));
    let is_missing = |shard: &Shard| inputs.iter().all(|it| it.origin.shard != Some(*shard));
    match wanted.map_or_else(|| first.all().find(is_missing), |it| Some(it).filter(is_missing)) {
        Some(missing) => bail!(
            "shard {missing} is missing: name a folder with all of the backup's shards, or restore \
             each by itself, as with --shard {first}"
        ),
        None => Ok(inputs),
    }
}

fn count_items(inputs: &[Input], from: &Path) -> anyhow::Result<u64> {
    let bar = progress::bar("checking", inputs.iter().map(|it| it.bytes).sum());
    let count = |input: &Input| match input.reader(&bar)?.for_each(drop) {
        Err(error) if input.path != from => Err(error.context(input.path.display().to_string())),
        counted => counted,
    };
    inputs.iter().map(|input| input.items.map_or_else(|| count(input), Ok)).sum()
}

/// Each connection unpacks and writes one page at a time. A page's keys are neighbours in the order
/// of hashes, so it mostly goes to one cell, and the next to another.
fn load(
    cluster: &Cluster,
    inputs: &[Input],
    shard: Option<Shard>,
    mode: &Mode,
) -> anyhow::Result<Totals> {
    let bar = progress::bar("restoring", inputs.iter().map(|it| it.bytes).sum());
    let loader = Loader::new(mode);
    for input in inputs {
        let (reader, shard) = (input.reader(&bar)?, shard.filter(|_| input.origin.shard.is_none()));
        cluster.in_parallel(|link| {
            while let Some((number, page)) = reader.next_page()? {
                if shard.is_none_or(|shard| shard.has(number)) {
                    let mut entries = page.entries()?;
                    entries.retain(|it| !is_note(it));
                    loader.write(link, entries)?;
                }
            }
            Ok(())
        })?;
    }
    loader.finish()
}

impl Input {
    fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(fs::metadata(path)?.is_file(), "it is not an ordinary file");
        let file = File::open(path)?;
        let (bytes, origin) = (file.metadata()?.len(), Reader::new(&file)?.1);
        Ok(Self { path: path.to_owned(), file, bytes, origin, items: None })
    }

    /// Checks all of a stream. Unless that is all that is wanted, it keeps a copy to read again.
    fn receive(path: &Path, stream: File, only_checks: bool) -> anyhow::Result<Self> {
        let ((origin, items), file) = if only_checks {
            (stream::receive(&stream, io::sink())?, stream)
        } else {
            let copy = tempfile::tempfile().context("can't keep it in $TMPDIR")?;
            (stream::receive(&stream, &copy)?, copy)
        };
        let bytes = file.metadata()?.len();
        Ok(Self { path: path.to_owned(), file, bytes, origin, items: Some(items) })
    }

    fn reader(&self, bar: &ProgressBar) -> anyhow::Result<Reader<impl Read + Send>> {
        (&self.file).rewind()?;
        Ok(Reader::new(BufReader::new(bar.wrap_read(&self.file)))?.0)
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { items, origin, totals, shards_left, seconds } = self;
        let what = if origin.shard.is_some() { "file" } else { "backup" };
        write!(output, "the {what} is whole: {items} items of cluster {}", origin.cluster_id)?;
        totals.iter().try_for_each(|totals| write!(output, "\n{totals}, in {seconds:.1} s"))?;
        let left = Vec::from_iter(shards_left.iter().map(Shard::to_string)).join(", ");
        if left.is_empty() { Ok(()) } else { write!(output, "\nnot known to be restored: {left}") }
    }
}
