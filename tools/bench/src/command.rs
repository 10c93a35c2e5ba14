//! A run of `huddle bench` from start to end: connect, load, warm up, measure, print.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use huddle_client::{Options, Reads};
use huddle_workload::{Input, Item, Trace, Workload};
use serde::Serialize;

use crate::args::{Load, ReadsFrom};
use crate::mover::Mover;
use crate::peak::Search;
use crate::{Args, Endpoint, Fleet, Pace, Phase, Report, Script, Target, foreign_keys, sets};

const SETTLE_STEP: Duration = Duration::from_secs(2);
/// The fan-out has settled when this many steps in a row bring it down by less than 3%.
const SETTLED_STEPS: u32 = 3;
const FIRST_GUESS_OF_CLOSED_LOOP: f64 = 0.7;

/// Everything that a run found.
#[derive(Serialize)]
pub struct Outcome {
    /// The run that was asked for; with a search, the closed-loop run before it.
    #[serde(flatten)]
    pub report: Report,
    /// The fastest of the probes that passed.
    pub peak: Option<Report>,
    /// Each rate that the search tried, in order, without its timeline.
    pub probes: Vec<Report>,
    /// Reads that failed while reading back.
    pub read_back_errors: Option<u64>,
}

/// Runs the command. A wrong answer makes it fail, after the figures are printed.
pub fn run(args: Args) -> anyhow::Result<()> {
    let Some(outcome) = measure(&args)? else {
        args.json.then(|| println!("{{}}"));
        return Ok(());
    };
    if args.json {
        println!("{}", serde_json::to_string(&outcome)?);
    } else {
        println!("{outcome}");
    }
    ensure!(outcome.report.wrong_answers == 0, "there were wrong answers");
    Ok(())
}

/// Does what the options say. There is no outcome if they say only to load.
pub fn measure(args: &Args) -> anyhow::Result<Option<Outcome>> {
    ensure!(!args.trust_clocks, "remove --trust-clocks: no read relies on a clock");
    let script = Arc::new(open_script(args)?);
    let target = choose_target(args, script.trace())?;
    let gateway = target.gateway().cloned();
    let loaded = match args.load {
        Load::All if !args.bare_socket => script.all_items(),
        Load::Read if !args.bare_socket => script.items_read(),
        _ => Vec::new(),
    };
    if !args.replace {
        let mut written = Vec::from_iter(script.items_written().chain(loaded.iter().copied()));
        written.sort_unstable();
        written.dedup();
        foreign_keys::refuse(&target, &script, &written)?;
    }
    let mut fleet = Fleet::connect(Arc::clone(&script), target, args.clients, args.value_bytes)?;
    fleet.next_step = args.from as u64;
    fleet.shows_progress = true;
    if !loaded.is_empty() {
        load(&fleet, loaded)?;
    }
    if args.load_only {
        return Ok(None);
    }
    let together = args.scattered.then_some(args.together);
    let plan = |(gateway, rate)| Mover::plan(gateway, script, rate, together);
    let mover = gateway.as_ref().zip(args.force_moves).map(plan).transpose()?;
    if let Some(unix_seconds) = args.start_at {
        wait_until(unix_seconds)?;
    }
    let mut run = Run { args, fleet, gateway };
    run.settle()?;
    let mover = mover.map(|mover| mover.start(args.ramp));
    let mut outcome = Outcome {
        report: run.main_phase()?,
        peak: None,
        probes: Vec::new(),
        read_back_errors: None,
    };
    if args.find_peak {
        run.find_peak(&mut outcome)?;
    }
    drop(mover);
    let read_back = || run.fleet.read_back(args.whole_catalogue);
    outcome.read_back_errors = args.read_back.then(read_back).transpose()?;
    outcome.report.wrong_answers = run.fleet.wrong_answers();
    outcome.report.next_query = run.fleet.next_step;
    Ok(Some(outcome))
}

fn open_script(args: &Args) -> anyhow::Result<Script> {
    let mut trace = if args.draw_part { draw_part(args)? } else { open_trace(args)? };
    trace.truncate(args.queries.unwrap_or(usize::MAX));
    let script = if args.draw_part { Script::of_share } else { Script::new };
    Ok(script(trace, args.part))
}

fn open_trace(args: &Args) -> anyhow::Result<Trace> {
    let input = Input::open(&args.trace, &args.input)?;
    eprintln!("{}", input.describe());
    Ok(input.trace)
}

fn draw_part(args: &Args) -> anyhow::Result<Trace> {
    let name = args.trace.to_str().and_then(|text| text.strip_prefix("builtin:"));
    let workload = name.map(str::parse::<Workload>).transpose().map_err(anyhow::Error::msg)?;
    let loud = args.rate.zip(args.loud);
    let loud_steps = loud.map_or(0..0, |(rate, loud)| main_phase_of(args).steps_in(rate, loud));
    let loud_steps = args.from + loud_steps.start..args.from + loud_steps.end;
    let trace = workload.and_then(|workload| args.part.draw(&workload, loud_steps));
    trace.context("--draw-part needs builtin:steady, drift, popular, tallow or random")
}

fn main_phase_of(args: &Args) -> Phase {
    let Args { rate, warmup, ramp, seconds, .. } = *args;
    let surge = args.surge.unwrap_or_default();
    Phase { warmup, ramp, surge, ..Phase::new(rate.map_or(Pace::Closed, Pace::Open), seconds) }
}

fn wait_until(unix_seconds: u64) -> anyhow::Result<()> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    match Duration::from_secs(unix_seconds).checked_sub(now) {
        Some(left) => std::thread::sleep(left),
        None => eprintln!("starting {} s late", now.as_secs() - unix_seconds),
    }
    Ok(())
}

fn choose_target(args: &Args, trace: &Trace) -> anyhow::Result<Target> {
    let password = args.password_file.as_deref().map(huddle_net::read_password).transpose()?;
    let endpoint =
        |address: &String| Endpoint { address: address.clone(), password: password.clone() };
    if args.bare_socket {
        Ok(Target::BareSocket)
    } else if !args.redis.is_empty() {
        let place = if args.pre_placed { sets::by_hand } else { sets::hashed };
        let servers = args.redis.iter().map(endpoint).collect();
        Ok(Target::Redis { servers, placement: place(trace, args.redis.len()).into() })
    } else if args.direct {
        direct_target(args, endpoint(&args.gateway[0]))
    } else {
        Ok(Target::Gateways(args.gateway.iter().map(endpoint).collect()))
    }
}

fn direct_target(args: &Args, gateway: Endpoint) -> anyhow::Result<Target> {
    let cluster = gateway.cluster()?;
    let mut options = Options::default();
    options.cluster_id = Some(cluster.cluster_id.parse()?);
    options.security =
        huddle_net::Security::load(args.certs.as_deref(), args.password_file.as_deref())?;
    options.router.hint_bytes_max = args.hint_bytes.unwrap_or(options.router.hint_bytes_max);
    options.router.reads = match args.reads {
        None => options.router.reads,
        Some(ReadsFrom::Leader) => Reads::Leader,
        Some(ReadsFrom::Any) => Reads::AnyReplica,
    };
    let server_count = gateway.status()?.servers.len();
    Ok(Target::Direct { gateway, seeds: cluster.seeds, options: options.into(), server_count })
}

fn load(fleet: &Fleet, items: Vec<Item>) -> anyhow::Result<()> {
    let (count, start) = (items.len(), Instant::now());
    fleet.load(items)?;
    eprintln!("loaded {count} items in {:.1} s", start.elapsed().as_secs_f64());
    Ok(())
}

struct Run<'a> {
    args: &'a Args,
    fleet: Fleet,
    gateway: Option<Endpoint>,
}

impl Run<'_> {
    fn settle(&mut self) -> anyhow::Result<()> {
        let (start, mut lowest, mut flat_steps) = (Instant::now(), f64::INFINITY, 0);
        while start.elapsed() < self.args.settle && flat_steps < SETTLED_STEPS {
            let report = self.play_quietly(Phase::new(Pace::Closed, SETTLE_STEP))?;
            let Report { queries_per_second, fanout, .. } = report;
            eprintln!(" settling {queries_per_second:15.0} queries/s   fan-out {fanout:.2}");
            if fanout < lowest * 0.97 {
                (lowest, flat_steps) = (fanout, 0);
            } else {
                flat_steps += 1;
            }
        }
        Ok(())
    }

    fn main_phase(&mut self) -> anyhow::Result<Report> {
        if self.args.moves_per_query.is_some() {
            let rate = match self.args.rate {
                Some(rate) => rate,
                None => {
                    self.play_quietly(Phase::new(Pace::Closed, SETTLE_STEP))?.queries_per_second
                }
            };
            self.fit_budget_to(rate)?;
        }
        let report = self.fleet.play(main_phase_of(self.args))?;
        Ok(self.with_histograms_if_asked(report))
    }

    fn with_histograms_if_asked(&self, mut report: Report) -> Report {
        if !self.args.histograms {
            report.timeline.iter_mut().for_each(|second| second.histograms = None);
        }
        report
    }

    fn find_peak(&mut self, outcome: &mut Outcome) -> anyhow::Result<()> {
        let p99_limit = Some(Duration::from_secs_f64(self.args.p99_limit_ms / 1000.0));
        let mut search =
            Search::new(outcome.report.queries_per_second * FIRST_GUESS_OF_CLOSED_LOOP);
        while let Some(rate) = search.next_rate() {
            self.fit_budget_to(rate)?;
            let phase = Phase { p99_limit, ..Phase::new(Pace::Open(rate), self.args.seconds) };
            let probe = self.play_quietly(phase)?;
            // A probe that was cut short may look fine as far as it went.
            let is_whole = probe.queries as f64 >= rate * self.args.seconds.as_secs_f64();
            let passed = is_whole && probe.errors == 0 && probe.p99_ms <= self.args.p99_limit_ms;
            let verdict = if passed { "passes" } else { "fails" };
            let Report { p99_ms, errors, .. } = probe;
            eprintln!("{rate:8} queries/s {verdict}: p99 {p99_ms:.2} ms, {errors} errors");
            search.record(rate, passed);
            outcome.probes.push(Report { timeline: Vec::new(), ..probe.clone() });
            if passed {
                outcome.peak = Some(self.with_histograms_if_asked(probe));
            }
        }
        Ok(())
    }

    fn fit_budget_to(&self, rate: f64) -> anyhow::Result<()> {
        match self.gateway.as_ref().zip(self.args.moves_per_query) {
            Some((gateway, moves)) => gateway.set_move_budget((rate * moves * 60.0) as u64),
            None => Ok(()),
        }
    }

    fn play_quietly(&mut self, phase: Phase) -> anyhow::Result<Report> {
        self.fleet.shows_progress = false;
        let report = self.fleet.play(phase);
        self.fleet.shows_progress = true;
        report
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{}", self.report)?;
        if let Some(errors) = self.read_back_errors {
            write!(output, "\nread back with {errors} errors")?;
        }
        match &self.peak {
            Some(peak) => write!(output, "\n\nAt the highest rate within the limit:\n{peak}"),
            None if self.probes.is_empty() => Ok(()),
            None => write!(output, "\n\nNo rate that was tried was within the limit."),
        }
    }
}
