//! The clients. Each has a thread, a runtime and connections of its own, and keeps them from one
//! phase to the next, so that what its router has learned stays learned.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use huddle_wire::KeyHash;
use huddle_workload::Item;
use tokio::sync::mpsc::{Receiver, Sender, channel};

use crate::checker::Checker;
use crate::drive::{Cue, Driver};
use crate::meter::Meter;
use crate::report::Sample;
use crate::tally::Tally;
use crate::timer::Timer;
use crate::{Pace, Phase, Report, Script, Target};

const LOAD_ROUNDS_MAX: u32 = 10;
/// Each such read may visit a hundred servers, so more at once from many parts would overload a cluster.
const READ_BACK_CLIENTS_MAX: usize = 8;
/// Lets every client hear of a phase before it starts.
const LEAD_TIME: Duration = Duration::from_millis(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

enum Job {
    Play(Cue),
    Load(Cue, Vec<Item>),
    ReadBack(Cue, Vec<Item>),
}

/// Independent clients, connected to one target.
pub struct Fleet {
    script: Arc<Script>,
    checker: Arc<Checker>,
    target: Target,
    meters: Vec<Meter>,
    jobs: Vec<Sender<Job>>,
    threads: Vec<JoinHandle<()>>,
    tallies: mpsc::Receiver<anyhow::Result<Tally>>,
    /// The step of the script that the next phase starts with.
    pub next_step: u64,
    /// Whether to print a line to standard error every second.
    pub shows_progress: bool,
}

impl Fleet {
    /// Starts `client_count` clients, and waits until all are connected.
    pub fn connect(
        script: Arc<Script>,
        target: Target,
        client_count: usize,
        value_bytes: usize,
    ) -> anyhow::Result<Self> {
        let needed = (client_count * (target.sockets_per_client() + 9) + 100) as u64;
        let allowed = huddle_net::raise_open_file_limit();
        ensure!(needed <= allowed, "these clients need {needed} open files; {allowed} are allowed");
        let checker = Arc::new(Checker::new(script.trace().catalogue(), value_bytes));
        let (results, tallies) = mpsc::sync_channel(client_count);
        let (meter_sender, meters) = mpsc::sync_channel(client_count);
        let (mut jobs, mut threads) = (Vec::new(), Vec::new());
        for index in 0..client_count {
            let (sender, receiver) = channel(1);
            let (script, checker) = (Arc::clone(&script), Arc::clone(&checker));
            let (target, results) = (target.clone(), results.clone());
            let meter_sender = meter_sender.clone();
            let connect = async move || {
                let connection = target.connect(index).await?;
                _ = meter_sender.send(Meter::for_client(&target, index, &connection));
                Ok(Driver {
                    index,
                    client_count,
                    script,
                    checker,
                    connection,
                    timer: Timer::new()?,
                })
            };
            let thread = thread::Builder::new().name(format!("client-{index}"));
            threads.push(thread.spawn(move || {
                if let Err(error) = serve(connect, receiver, &results) {
                    _ = results.send(Err(error));
                }
            })?);
            jobs.push(sender);
        }
        let mut fleet = Self {
            script,
            checker,
            target,
            meters: Vec::new(),
            jobs,
            threads,
            tallies,
            next_step: 0,
            shows_progress: false,
        };
        fleet.collect(Duration::ZERO, || ())?;
        fleet.meters.extend(meters.try_iter().flatten());
        Ok(fleet)
    }

    /// Gives each of `items` a value, trying again where that fails.
    pub fn load(&self, mut items: Vec<Item>) -> anyhow::Result<()> {
        // In this order a batch goes to one cell, and different clients load different cells.
        items.sort_by_cached_key(|&item| KeyHash::of(self.script.trace().catalogue().key(item)));
        // Nor do the parts of a run all begin with the same cells.
        let first = self.script.part().start_among(items.len());
        items.rotate_left(first);
        for _ in 0..LOAD_ROUNDS_MAX {
            let cue = self.cue(Phase::new(Pace::Closed, Duration::ZERO));
            self.share_out(&items, usize::MAX, |share| Job::Load(cue.clone(), share))?;
            self.collect(Duration::ZERO, || {
                let sent = cue.progress.steps.load(Ordering::Relaxed);
                eprintln!("loading: {sent} of {} items", items.len());
            })?;
            let count_before = items.len();
            items.retain(|&item| !self.checker.is_written(item));
            if items.is_empty() {
                return Ok(());
            }
            if items.len() == count_before {
                thread::sleep(Duration::from_secs(1));
            }
        }
        bail!("{} items could not be loaded", items.len())
    }

    /// Reads every item that this run has saved, so that a lost write shows as a wrong answer even
    /// if the trace never reads it again, and if asked the others too. Returns how many reads failed.
    pub fn read_back(&self, others_too: bool) -> anyhow::Result<u64> {
        let mut items = self.script.all_items();
        items.retain(|&item| others_too || self.checker.is_written(item));
        items.sort_by_cached_key(|&item| KeyHash::of(self.script.trace().catalogue().key(item)));
        let cue = self.cue(Phase::new(Pace::Closed, Duration::ZERO));
        self.share_out(&items, READ_BACK_CLIENTS_MAX, |share| Job::ReadBack(cue.clone(), share))?;
        Ok(self.collect(Duration::ZERO, || ())?.measured.queries.failed())
    }

    /// Plays the next steps of the script, and waits for their answers.
    pub fn play(&mut self, phase: Phase) -> anyhow::Result<Report> {
        // Asking every server costs a little, so it is kept out of a phase where that is possible.
        let target = self.script.part().asks_for_totals().then_some(&self.target);
        let early_sample = phase.warmup.is_zero().then(|| Sample::take(target));
        let cue = self.cue(phase);
        for jobs in &self.jobs {
            jobs.blocking_send(Job::Play(cue.clone())).ok().context("a client has stopped")?;
        }
        let mut meters = std::mem::take(&mut self.meters);
        let (before, tally) = thread::scope(|scope| {
            // Each has a thread, so that a frozen gateway delays no other's readings.
            let (stops, watchers): (Vec<_>, Vec<_>) = (meters.iter_mut())
                .map(|meter| {
                    let (cue, (stop, stopped)) = (&cue, mpsc::sync_channel(0));
                    (stop, scope.spawn(move || meter.watch(cue, &stopped)))
                })
                .unzip();
            let sampler = scope.spawn(|| {
                thread::sleep((cue.start + phase.warmup).saturating_duration_since(Instant::now()));
                early_sample.unwrap_or_else(|| Sample::take(target))
            });
            let mut tally = self.collect(phase.warmup, progress_printer(&cue));
            drop(stops);
            let rises =
                watchers.into_iter().flat_map(|it| it.join().expect("a meter doesn't panic"));
            if let Ok(tally) = &mut tally {
                rises.for_each(|(from, costs)| tally.add_costs(from, costs));
            }
            (sampler.join().expect("sampling doesn't panic"), tally)
        });
        self.meters = meters;
        let mut report = Report::new(&cue, &tally?, &before, &Sample::take(target));
        self.next_step += cue.progress.steps.load(Ordering::Relaxed);
        report.next_query = self.next_step;
        report.passes = self.script.passes(self.next_step);
        report.wrong_answers = self.wrong_answers();
        Ok(report)
    }

    /// Queries with a wrong answer since the clients connected.
    pub fn wrong_answers(&self) -> u64 {
        self.checker.wrong_answers()
    }

    fn cue(&self, phase: Phase) -> Cue {
        let start = Instant::now() + LEAD_TIME;
        Cue { phase, start, first_step: self.next_step, progress: Arc::default() }
    }

    fn share_out(
        &self,
        items: &[Item],
        clients_max: usize,
        job: impl Fn(Vec<Item>) -> Job,
    ) -> anyhow::Result<()> {
        let clients = self.jobs.len().min(clients_max);
        let edge = |index: usize| index.min(clients) * items.len() / clients;
        for (index, jobs) in self.jobs.iter().enumerate() {
            let share = items[edge(index)..edge(index + 1)].to_vec();
            jobs.blocking_send(job(share)).ok().context("a client has stopped")?;
        }
        Ok(())
    }

    /// Waits for every client to finish its job.
    fn collect(&self, warmup: Duration, mut show: impl FnMut()) -> anyhow::Result<Tally> {
        let mut total = Tally::new(warmup);
        let mut next_line = Instant::now() + PROGRESS_INTERVAL;
        let mut finished = 0;
        while finished < self.jobs.len() {
            match self.tallies.recv_timeout(next_line.saturating_duration_since(Instant::now())) {
                Ok(tally) => {
                    total.add(&tally?);
                    finished += 1;
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    next_line += PROGRESS_INTERVAL;
                    self.shows_progress.then(&mut show);
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => bail!("the clients have stopped"),
            }
        }
        Ok(total)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.meters.clear();
        self.jobs.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// A client's thread. It sends one tally once it is connected, and one for each job.
fn serve(
    connect: impl AsyncFnOnce() -> anyhow::Result<Driver>,
    mut jobs: Receiver<Job>,
    results: &mpsc::SyncSender<anyhow::Result<Tally>>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let driver = connect().await?;
        let mut tally = Tally::new(Duration::ZERO);
        while results.send(Ok(tally)).is_ok() {
            tally = match jobs.recv().await {
                Some(Job::Play(cue)) => driver.play(&cue).await,
                Some(Job::ReadBack(cue, items)) => driver.read_back(&cue, &items).await,
                Some(Job::Load(cue, items)) => {
                    driver.load(&cue, &items).await;
                    Tally::new(Duration::ZERO)
                }
                None => break,
            };
        }
        Ok(())
    })
}

fn progress_printer(cue: &Cue) -> impl FnMut() {
    let (mut answered_before, mut fanout_before) = (0, 0);
    move || {
        let answered = cue.progress.answered.load(Ordering::Relaxed);
        let fanout = cue.progress.fanout.load(Ordering::Relaxed);
        let count = answered - std::mem::replace(&mut answered_before, answered);
        let visits = fanout - std::mem::replace(&mut fanout_before, fanout);
        let seconds = cue.start.elapsed().as_secs_f64().round();
        let stage = if seconds <= cue.phase.warmup.as_secs_f64() { "warm-up" } else { "measuring" };
        let mean = visits as f64 / count.max(1) as f64;
        eprintln!("{stage:>9} {seconds:4} s {count:8} queries/s   fan-out {mean:.2}");
    }
}
