//! `huddle import --follow`: copies a Redis, and then each key that changes there, until it is stopped.
//!
//! Redis only names the keys that change, and each is read again. So no command is replayed, and
//! copying a key twice does no harm. Whenever a change may have gone unheard, as in a failover, a new
//! session compares all keys of both sides. `journal/following.md` has the reasons.
//!
//! Invariants: it succeeds only once the cluster has every change that Redis made before the signal.
//! And it changes nothing on the word of a Redis that may have lost keys, before a `survey` has passed.

mod copier;
mod listener;
mod reading;
mod session;
mod survey;
mod trace;

use std::fmt::{self, Display};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::copier::{Copier, Fatal};
use self::session::Session;
use crate::clock::Skewed;
use crate::link::Cluster;
use crate::progress::{self, StatusLine};
use crate::redis_side::{Address, HALF_MOVED, Heirs, History, Layout, Skipped};
use crate::snapshot::repeat_during;

/// The least time for a round, once the pass is over. Guessed: a busy key is copied no more often.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// Guessed: far longer than a usual slot takes to move.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// After this many passes in a row were broken off, another counts as no progress. Guessed.
const BROKEN_PASSES_MAX: u32 = 3;

/// What the user allows.
pub struct Rights {
    pub replace: bool,
    pub prune: bool,
    pub prune_up_to: Option<u64>,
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
    let &Rights { replace: may_replace, prune: may_prune, prune_up_to, .. } = rights;
    let seed = RandomState::new().hash_one(0);
    let copier = Copier { may_replace, may_prune, prune_up_to, seed, ..Copier::default() };
    let follower = Follower { cluster, copier, standing: Mutex::default(), is_stopping };
    let line = StatusLine::new(as_json);
    let show = || line.show(&follower.status());
    let follow = || cluster.without_losses(|| follower.follow(from, &line));
    let (nodes, in_other_databases) = repeat_during(STATUS_INTERVAL, show, follow)?;
    drop(line);

    let (Status { written, deleted, extra, passes, .. }, mut skipped) =
        (follower.status(), Skipped::default());
    follower.copier.record().skipped.iter().for_each(|((_, key), why)| skipped.count(key, why));
    skipped.in_other_databases = in_other_databases;
    skipped.count_evicted(follower.copier.record().evicted);
    let seconds = started.elapsed().as_secs_f64();
    let report = Report { written, deleted, extra, passes, skipped, nodes, seconds };
    progress::print(&report, as_json)?;
    report.skipped.check(rights.skip)
}

impl Follower<'_> {
    /// Runs one session after another, and says how many nodes the last one had, and how many keys it left out.
    fn follow(&self, from: Address, line: &StatusLine) -> anyhow::Result<(usize, u64)> {
        let mut session = Session::start(self.cluster, &self.copier, Layout::present(&from)?, &[])?;
        Heirs::check_rights(&session.layout)?;
        let mut heirs = Heirs::default();
        let (mut broken_passes, mut lost_at) = (0, Instant::now());
        loop {
            let error = match self.run_session(&mut session, &mut heirs, line) {
                Ok(()) => {
                    if !session.layout.is_cluster() {
                        heirs.check(&from, &session.histories()[0]).context(Fatal)?;
                    }
                    return Ok((session.layout.nodes().len(), session.layout.keys_left_out()?));
                }
                Err(error) if error.is::<Fatal>() || error.is::<Skewed>() => return Err(error),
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
            let earlier = session.end();
            session = self.reconnect(&entries, &earlier, lost_at, error)?;
        }
    }

    fn reconnect(
        &self,
        entries: &[Address],
        earlier: &[History],
        lost_at: Instant,
        mut why: anyhow::Error,
    ) -> anyhow::Result<Session<'_>> {
        for entry in entries.iter().cycle() {
            self.cluster.link().pause(lost_at, why.context("Redis")).context(Fatal)?;
            let start = |layout| Session::start(self.cluster, &self.copier, layout, earlier);
            match Layout::present(entry).and_then(start) {
                Ok(session) => return Ok(session),
                Err(error) => why = error,
            }
        }
        unreachable!("there is an entry")
    }

    /// Returns once all that came before a signal has been copied.
    fn run_session(
        &self,
        session: &mut Session,
        heirs: &mut Heirs,
        line: &StatusLine,
    ) -> anyhow::Result<()> {
        let (passes, mut stopped_at, mut was_stuck) = (self.status().passes + 1, None, false);
        loop {
            let started = Instant::now();
            if stopped_at.is_none() && self.is_stopping.load(Relaxed) {
                stopped_at = Some(Instant::now());
                session.compare_again()?;
            }
            heirs.note(&session.histories()[0]);
            let is_passing = session.round()?;
            let (passed, through) = (session.passed, session.copied_through());
            *self.standing.lock().expect("no thread panics") = Standing { passes, passed, through };
            if stopped_at.is_some() && through >= stopped_at {
                return Ok(());
            }
            // A large slot may take long, so it waits for one that is on its way, unless told to end.
            let is_stuck = session.progressed_at.elapsed() > STUCK_AFTER;
            let since = stopped_at.and(Some(session.progressed_at)).or(session.layout.abandoned_at);
            if let (true, Some(since)) = (is_stuck, since) {
                self.cluster.link().pause(since, anyhow!(HALF_MOVED)).context(Fatal)?;
            }
            if !std::mem::replace(&mut was_stuck, is_stuck) && is_stuck {
                line.say(HALF_MOVED);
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
            (true, _) => write!(output, "; comparing all keys to finish (Ctrl-C again gives up)"),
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
