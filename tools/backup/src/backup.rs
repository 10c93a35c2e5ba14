//! `huddle backup`: every item of a running cluster, into one file or stream, or one for each of several machines.
//!
//! Invariant: a file is marked complete only if each of its parts was read to its end, at one instant
//! of one cluster, and no cell was lost or salvaged meanwhile.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use huddle_wire::dump::entries;
use indicatif::HumanBytes;

use crate::file::stream::{self, Patient};
use crate::file::{Draft, Origin, Page, Writer, delivery};
use crate::link::{Cluster, Lapsed, Link, Options};
use crate::progress;
use crate::shard::Shard;
use crate::shard_command;
use crate::snapshot::{ATTEMPT_GAP, Bookmark, Plan, Snapshot, repeat_during};

/// An interrupted backup can be resumed for this much longer than it has run. Guessed.
const GRACE_MIN: Duration = Duration::from_secs(120);
/// How often the file is synced, so that the disk works beside the reading. Guessed.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_VARIABLE: &str = "HUDDLE_SNAPSHOT";

const EXAMPLES: &str = "\
Examples:
  huddle backup --gateway shop.example:6379 --to shop.backup
  huddle backup --gateway a.example:6379,b.example:6379 --to shop.backup --resume
  huddle backup --to - | age -r KEY > shop-$(date -Iseconds).backup.age
  huddle backup --run 'seq 8 | xargs -P 8 -I % ssh host% huddle backup \\
      --snapshot $HUDDLE_SNAPSHOT --shard %/8 --to monday'";

/// The options of `huddle backup`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The file to write, or a folder for it; an earlier one is replaced only once the new one is
    /// complete. It may also be a named pipe, or - for standard output
    #[arg(long, value_name = "PATH", required_unless_present = "run")]
    to: Option<PathBuf>,
    // Gains all that an interrupted run had copied. Off because the file is then of that run's
    // instant, and lacks later writes. Turn it on to finish a long backup. See journal/backups.md.
    /// Finish an interrupted backup, at its own instant, if the cells still keep that
    #[arg(long)]
    resume: bool,
    /// Write no file: hold one instant while this shell command starts the shards, and give it
    /// that instant as $HUDDLE_SNAPSHOT
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["to", "resume", "shard"])]
    run: Option<String>,
    /// Write only this share of the backup; other machines write the others
    #[arg(long, value_name = "K/N", requires = "snapshot")]
    shard: Option<Shard>,
    /// The instant that --run holds
    #[arg(long, env = SNAPSHOT_VARIABLE, value_parser = parse_snapshot)]
    snapshot: Option<Origin>,
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    path: String,
    #[serde(flatten)]
    copied: Copied,
    bytes: u64,
    seconds: f64,
    earlier_backup_kept_as: Option<String>,
}

#[derive(serde::Serialize)]
struct Copied {
    items: u64,
    /// Those that an interrupted run had copied.
    resumed_items: u64,
    #[serde(flatten)]
    origin: Origin,
}

/// A part of the status.
#[derive(serde::Deserialize)]
struct Losses {
    generation: String,
    lost_cells: Vec<u16>,
    may_miss_losses: bool,
}

/// Makes the backup, and returns once it is on the disk, or its stream has been read.
pub fn run(args: Args) -> anyhow::Result<()> {
    let Some(to) = &args.to else {
        return hold_for(args.run.as_deref().expect("clap requires one"), &args.options);
    };
    let failure = |to: &Path| format!("no backup to {}", to.display());
    // First, so that a pipe's reader sees its end whatever fails.
    if let Some(output) = stream::open_output(to).with_context(|| failure(to))? {
        let report = send(&output, to, &args).with_context(|| failure(to))?;
        return match stream::is_standard_output(&output)? {
            true => progress::print_to(io::stderr(), &report, args.options.json),
            false => progress::print(&report, args.options.json),
        };
    }
    let name = args.shard.map_or("huddle".into(), |it| it.to_string().replace('/', "-of-"));
    let to = &if to.is_dir() { to.join(name + ".backup") } else { to.clone() };
    let report = make(to, &args).with_context(|| failure(to))?;
    progress::print(&report, args.options.json)
}

fn hold_for(script: &str, options: &Options) -> anyhow::Result<()> {
    let cluster = Cluster::find(options)?;
    let (origin, snapshot) = (origin_now(&cluster)?, Snapshot::take(&cluster)?);
    let origin = serde_json::to_vec(&Origin { snapshot: Some(snapshot.clone()), ..origin })?;
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).env(SNAPSHOT_VARIABLE, hex::encode(origin));
    let ran = snapshot.keep_during(&cluster, |_| Duration::ZERO, || shard_command::run(&mut shell));
    let saved = ran.and_then(|()| snapshot.check_saved(&cluster));
    snapshot.end(&cluster);
    saved.context("the backup is incomplete")
}

fn parse_snapshot(text: &str) -> Result<Origin, &'static str> {
    let origin = hex::decode(text).ok().and_then(|it| serde_json::from_slice::<Origin>(&it).ok());
    origin.filter(|it| it.snapshot.is_some()).ok_or("it must be the $HUDDLE_SNAPSHOT of --run")
}

fn origin_now(cluster: &Cluster) -> anyhow::Result<Origin> {
    let mut link = cluster.link();
    let Losses { lost_cells, generation, .. } = link.status()?;
    Ok(Origin {
        cluster_id: cluster.id.clone(),
        lost_cells,
        generation: Some(generation),
        started_unix_millis: link.clock()?.earliest().0,
        ..Origin::default()
    })
}

fn make(to: &Path, args: &Args) -> anyhow::Result<Report> {
    let (started, cluster) = (Instant::now(), Cluster::find(&args.options)?);
    let mut draft = if args.resume { Draft::reopen(to)? } else { Draft::create(to)? };
    let copied = match fill(&cluster, &draft, args) {
        Ok(copied) => copied,
        Err(error) if error.is::<Lapsed>() || error.is::<Unwritten>() || !draft.has_pages() => {
            return Err(error);
        }
        Err(error) => {
            draft.is_kept = true;
            return Err(error.context("it was interrupted, and --resume may finish it"));
        }
    };
    let bytes = draft.file.metadata()?.len();
    let kept = draft.commit(&copied.origin)?;
    tell_holder(&cluster, args);
    Ok(Report {
        path: to.display().to_string(),
        copied,
        bytes,
        seconds: started.elapsed().as_secs_f64(),
        earlier_backup_kept_as: kept.map(|path| path.display().to_string()),
    })
}

/// Makes one attempt, since a stream can't begin again.
fn send(output: &File, to: &Path, args: &Args) -> anyhow::Result<Report> {
    ensure!(!args.resume, "--resume needs a file, since a stream can't be read back");
    let (started, cluster) = (Instant::now(), Cluster::find(&args.options)?);
    let origin = match args.snapshot.clone() {
        Some(given) => Origin { shard: args.shard, ..given },
        None => with_new_snapshot(&cluster, origin_now(&cluster)?)?,
    };
    let snapshot = origin.snapshot.as_ref().expect("both have one");
    let plan = Plan { shard: origin.shard, ..Plan::default() };
    let begin = || Writer::new(Patient(output), &origin).map_err(Unwritten);
    let copy = || copy(&cluster, snapshot, &plan, begin()?);
    let writer = snapshot.keep_during(&cluster, |_| Duration::ZERO, copy);
    if args.snapshot.is_none() {
        snapshot.end(&cluster);
    }
    let writer = writer?;
    // Before the last frame, by which whoever has the stream takes it for whole.
    check_nothing_was_lost(&mut cluster.link(), &origin)?;
    let (bytes, items) = (writer.final_bytes(), writer.finish().map_err(Unwritten)?);
    delivery::wait_for(output, bytes).map_err(Unwritten)?;
    tell_holder(&cluster, args);
    Ok(Report {
        path: to.display().to_string(),
        copied: Copied { items, resumed_items: 0, origin },
        bytes,
        seconds: started.elapsed().as_secs_f64(),
        earlier_backup_kept_as: None,
    })
}

fn with_new_snapshot(cluster: &Cluster, origin: Origin) -> anyhow::Result<Origin> {
    Ok(Origin { snapshot: Some(Snapshot::take(cluster)?), ..origin })
}

/// Tells the process of `--run`, if there is one, that this part is saved.
fn tell_holder(cluster: &Cluster, args: &Args) {
    if let Some(held) = args.snapshot.as_ref().and_then(|it| it.snapshot.as_ref())
        && let Err(error) = held.note_saved(cluster, args.shard)
    {
        eprintln!("the file is saved, but --run can't be told so: {error:#}");
    }
}

/// Writes the whole draft. It begins again whenever a cell has given its own snapshot up.
fn fill(cluster: &Cluster, draft: &Draft, args: &Args) -> anyhow::Result<Copied> {
    let given = args.snapshot.clone().map(|origin| Origin { shard: args.shard, ..origin });
    let (now, mut first_lapse) = (origin_now(cluster)?, None);
    let is_wanted = |origin: &Origin| match &given {
        Some(given) => origin == given,
        None => origin.is_of_same_history(&now) && origin.shard.is_none(),
    };
    let mut begun = draft.progress()?.filter(|(origin, ..)| is_wanted(origin));
    loop {
        let (origin, plan, writer) = match (begun.take(), &given) {
            (Some(begun), _) => begun,
            (None, Some(given)) => {
                let plan = Plan { shard: given.shard, ..Plan::default() };
                (given.clone(), plan, draft.begin(given)?)
            }
            (None, None) => {
                // A disk that can't be written shows before the cluster's writes are made to wait.
                draft.begin(&now)?;
                let origin = with_new_snapshot(cluster, now.clone())?;
                (origin.clone(), Plan::default(), draft.begin(&origin)?)
            }
        };
        let snapshot = origin.snapshot.as_ref().expect("all three have one");
        let resumed_items = writer.items();
        let copy = || {
            // A draft that has every page would else be saved however old it is.
            if given.is_none() && resumed_items > 0 {
                snapshot.check_kept(cluster)?;
            }
            finish_syncing(&draft.file, || copy(cluster, snapshot, &plan, writer))
        };
        let copied = snapshot.keep_during(cluster, |taken| taken + GRACE_MIN, copy);
        let is_resumable =
            |error: &anyhow::Error| !error.is::<Lapsed>() && !error.is::<Unwritten>();
        if given.is_none() && !copied.as_ref().is_err_and(is_resumable) {
            snapshot.end(cluster);
        }
        match copied {
            Ok(items) => {
                check_nothing_was_lost(&mut cluster.link(), &origin)?;
                return Ok(Copied { items, resumed_items, origin });
            }
            Err(error) if error.is::<Lapsed>() && given.is_none() => {
                cluster.link().pause(*first_lapse.get_or_insert_with(Instant::now), error)?;
            }
            Err(error) => return Err(error),
        }
        std::thread::sleep(ATTEMPT_GAP);
    }
}

/// Marks an error of the backup's own disk or stream.
#[derive(Debug, thiserror::Error)]
#[error("can't write it")]
struct Unwritten(#[from] io::Error);

/// Writes the pages that are left, but not the last frame.
fn copy<W: Write + Send>(
    cluster: &Cluster,
    snapshot: &Snapshot,
    plan: &Plan,
    writer: Writer<W>,
) -> anyhow::Result<Writer<W>> {
    let writer = Mutex::new(writer);
    let add = |encoded: Bytes, bookmark: &Bookmark| {
        let count = entries(encoded.clone()).try_fold(0, |count, entry| {
            ensure!(entry?.is_within_limits(), "an item is too large to be restored");
            Ok(count + 1)
        })?;
        let page = Page::new(&encoded, count, bookmark)?;
        Ok(writer.lock().expect("no thread panics").add(&page).map_err(Unwritten)?)
    };
    snapshot.read(cluster, "backing up", plan, || add)?;
    Ok(writer.into_inner().expect("no thread panics"))
}

/// Syncs the file while `copy` runs, ends it, and says how many items it has.
fn finish_syncing<'a>(
    file: &File,
    copy: impl FnOnce() -> anyhow::Result<Writer<&'a File>>,
) -> anyhow::Result<u64> {
    let failed_sync = OnceLock::new();
    // The kernel reports a failed write to one sync only.
    let sync = || _ = file.sync_data().map_err(|error| failed_sync.set(error));
    let writer = repeat_during(SYNC_INTERVAL, sync, copy)?;
    Ok(failed_sync.into_inner().map_or_else(|| writer.finish(), Err).map_err(Unwritten)?)
}

/// It needs every cell, as the reading did, but not the coordinator.
fn check_nothing_was_lost(link: &mut Link, origin: &Origin) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let Losses { may_miss_losses, .. } = link.status()?;
        ensure!(
            Some(link.cluster.current_generation()?) == origin.generation,
            anyhow!("the cluster was recovered meanwhile, so some items could be missing or old")
                .context(Lapsed)
        );
        if !may_miss_losses {
            return Ok(());
        }
        link.pause(started, anyhow!("a cell is out of reach, and may have been given up"))?;
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, copied: Copied { items, resumed_items, .. }, bytes, seconds, .. } = self;
        write!(output, "saved {items} items to {path}: {}, in {seconds:.1} s", HumanBytes(*bytes))?;
        if *resumed_items > 0 {
            write!(
                output,
                "\nit is of the interrupted run's instant, and had {resumed_items} items"
            )?;
        }
        if let Some(kept) = &self.earlier_backup_kept_as {
            write!(
                output,
                "\nthe earlier backup is kept as {kept}: it has many keys that this one lacks, \
                 or it is of another cluster, from before a recovery, a shard, or unreadable"
            )?;
        }
        Ok(())
    }
}
