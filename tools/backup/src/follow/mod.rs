//! `huddle import --follow`: copies a Redis, and then each key that changes there, until it is stopped.
//!
//! Redis only names the keys that change, and each is read again. So no command is replayed, and
//! copying a key twice does no harm. Whenever a change may have gone unheard, as in a failover, a new
//! session compares all keys of both sides. `journal/following.md` has the reasons.
//!
//! Invariant: it succeeds only once the cluster has every change that Redis made before the signal.

mod copier;
mod listener;
mod session;

use std::fmt::{self, Display};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::copier::{Copier, Fatal};
use self::listener::Flushed;
use self::session::Session;
use crate::link::Cluster;
use crate::progress::{self, StatusLine};
use crate::redis_side::{Address, Layout, Skipped};
use crate::snapshot::repeat_during;

/// The least time for a round, once the pass is over. Guessed: a busy key is copied no more often.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// Guessed: far longer than a usual slot takes to move.
const STUCK_AFTER: Duration = Duration::from_secs(5);
const STUCK: &str = "some keys wait for a slot of the Redis Cluster that is half moved, or has no \
    node. If a resharding was interrupted, run `redis-cli --cluster fix`";
/// After this many passes in a row were broken off, another counts as no progress. Guessed.
const BROKEN_PASSES_MAX: u32 = 3;
/// Redis may come back from a break with this much fewer keys. Guessed: above ordinary deletes.
const LOSS_PERCENT_MAX: u64 = 20;
/// Unless it was flushed, so few don't count. Guessed.
const FEW_KEYS: u64 = 100;

/// What the user allows.
pub struct Rights {
    pub replace: bool,
    pub prune: bool,
    pub skip: bool,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    passes: u64,
    passed: u64,
    through: Option<Instant>,
}

/// What is shown each second.
#[derive(serde::Serialize)]
struct Status {
    state: &'static str,
    lag_seconds: Option<f64>,
    passes: u64,
    compared: u64,
    written: u64,
    deleted: u64,
    extra: u64,
    #[serde(skip)]
    is_stopping: bool,
}

#[derive(serde::Serialize)]
struct Report {
    written: u64,
    deleted: u64,
    extra: u64,
    passes: u64,
    #[serde(flatten)]
    skipped: Skipped,
    nodes: usize,
    seconds: f64,
}

struct Follower<'a> {
    cluster: &'a Cluster<'a>,
    copier: Copier,
    standing: Mutex<Standing>,
    is_stopping: Arc<AtomicBool>,
}

pub fn run(cluster: &Cluster, from: Address, rights: &Rights, as_json: bool) -> anyhow::Result<()> {
    let (started, is_stopping) = (Instant::now(), Arc::<AtomicBool>::default());
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 1, is_stopping.clone())?;
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    let (may_replace, may_prune) = (rights.replace, rights.prune);
    let seed = RandomState::new().hash_one(0);
    let copier = Copier { may_replace, may_prune, seed, ..Copier::default() };
    let follower = Follower { cluster, copier, standing: Mutex::default(), is_stopping };
    let line = StatusLine::new(as_json);
    let show = || line.show(&follower.status());
    let nodes = repeat_during(STATUS_INTERVAL, show, || follower.follow(from, &line))?;
    drop(line);

    let (Status { written, deleted, extra, passes, .. }, mut skipped) =
        (follower.status(), Skipped::default());
    follower.copier.record().skipped.iter().for_each(|((_, key), why)| skipped.count(key, why));
    let seconds = started.elapsed().as_secs_f64();
    let report = Report { written, deleted, extra, passes, skipped, nodes, seconds };
    progress::print(&report, as_json)?;
    report.skipped.check(rights.skip)
}

impl Follower<'_> {
    /// Runs one session after another, and says how many nodes the last one had.
    fn follow(&self, from: Address, line: &StatusLine) -> anyhow::Result<usize> {
        let mut session = Session::start(self.cluster, &self.copier, Layout::present(&from)?)?;
        let (mut broken_passes, mut lost_at) = (0, Instant::now());
        loop {
            let error = match self.run_session(&mut session, line) {
                Ok(()) => return Ok(session.layout.nodes().len()),
                Err(error) if error.is::<Fatal>() => return Err(error),
                Err(error) if format!("{error:#}").contains("NOPERM") => return Err(error),
                Err(error) => error,
            };
            broken_passes = if session.copied_through().is_some() { 0 } else { broken_passes + 1 };
            if broken_passes <= BROKEN_PASSES_MAX {
                lost_at = Instant::now();
            }
            self.standing.lock().expect("no thread panics").through = None;
            line.say(&format!("lost track of Redis, so all keys are compared again: {error:#}"));
            let mut entries = vec![from.clone()];
            entries.extend(session.layout.nodes().map(|node| session.layout.address(node)));
            drop(session);
            session = self.reconnect(&entries, lost_at, error)?;
        }
    }

    fn reconnect(
        &self,
        entries: &[Address],
        lost_at: Instant,
        mut why: anyhow::Error,
    ) -> anyhow::Result<Session<'_>> {
        let few = if why.is::<Flushed>() { 0 } else { FEW_KEYS };
        for entry in entries.iter().cycle() {
            self.cluster.link().pause(lost_at, why.context("Redis")).context(Fatal)?;
            let start = || {
                let mut session =
                    Session::start(self.cluster, &self.copier, Layout::present(entry)?)?;
                anyhow::Ok((session.key_counts()?, session))
            };
            let (counts, session) = match start() {
                Ok(started) => started,
                Err(error) => {
                    why = error;
                    continue;
                }
            };
            // A Redis that was emptied, or restarted without its data, mustn't take the only copy along.
            for (database, copied) in self.copier.record().copied.iter().enumerate() {
                let (copied, left) = (copied.len() as u64, *counts.get(&database).unwrap_or(&0));
                let lost = copied.saturating_sub(left);
                ensure!(
                    self.copier.may_prune || lost <= few || lost * 100 <= copied * LOSS_PERCENT_MAX,
                    "Redis was flushed, or has lost data: database {database} has only {left} of its \
                     {copied} keys. Huddle keeps them, and follows no more. To delete them there too, \
                     give --replace --prune"
                );
            }
            return Ok(session);
        }
        unreachable!("there is an entry")
    }

    /// Returns once all that came before a signal has been copied.
    fn run_session(&self, session: &mut Session, line: &StatusLine) -> anyhow::Result<()> {
        let (passes, mut stopped_at, mut was_stuck) = (self.status().passes + 1, None, false);
        loop {
            let started = Instant::now();
            stopped_at = stopped_at.or(self.is_stopping.load(Relaxed).then_some(started));
            let is_passing = session.round()?;
            let (passed, through) = (session.passed, session.copied_through());
            *self.standing.lock().expect("no thread panics") = Standing { passes, passed, through };
            if stopped_at.is_some() && through >= stopped_at {
                return Ok(());
            }
            // A large slot may take long, so only a user who waits for the end is given up on.
            let is_stuck = session.progressed_at.elapsed() > STUCK_AFTER;
            if is_stuck && stopped_at.is_some() {
                self.cluster.link().pause(session.progressed_at, anyhow!(STUCK)).context(Fatal)?;
            }
            if !std::mem::replace(&mut was_stuck, is_stuck) && is_stuck {
                line.say(STUCK);
            }
            if !is_passing {
                std::thread::sleep(ROUND_INTERVAL.saturating_sub(started.elapsed()));
            }
        }
    }

    fn status(&self) -> Status {
        let Standing { passes, passed, through } = *self.standing.lock().expect("no thread panics");
        let record = self.copier.record();
        Status {
            state: if through.is_some() { "following" } else { "copying" },
            lag_seconds: through.map(|it| it.elapsed().as_secs_f64()),
            passes,
            compared: passed,
            written: record.written,
            deleted: record.deleted,
            extra: record.extra.count,
            is_stopping: self.is_stopping.load(Relaxed),
        }
    }
}

impl Display for Status {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { compared, written, deleted, .. } = self;
        match self.lag_seconds {
            Some(lag) => write!(output, "following, lag {lag:.1} s")?,
            None => write!(output, "copying, {compared} keys compared")?,
        }
        write!(output, "; wrote {written} items, deleted {deleted}")?;
        match (self.is_stopping, self.lag_seconds) {
            (true, _) => write!(output, "; finishing (Ctrl-C again gives up)"),
            (false, Some(_)) => write!(output, "; to switch, stop the writers and press Ctrl-C"),
            (false, None) => Ok(()),
        }
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { written, deleted, extra, skipped, seconds, .. } = self;
        writeln!(
            output,
            "caught up: wrote {written} items and deleted {deleted}, in {seconds:.1} s"
        )?;
        if *extra > 0 {
            writeln!(
                output,
                "left {extra} keys that only Huddle has; --replace --prune deletes them"
            )?;
        }
        write!(output, "{skipped}")
    }
}
