//! `cargo xtask ci`: everything that must pass before a change is merged.
//!
//! The checks (`checks`) and the cases that they list (`job`) all run from one queue (`queue`),
//! which goes by the time that each took before (`times`). Everything is tried once, whatever
//! became of the rest. What could not run, for want of a tool, of root or of the network, is
//! reported as NOT RUN and never as passed. It fails the run only under `--strict`.

pub mod cargo_tests;
mod checks;
mod job;
mod queue;
mod selection;
mod summary;
mod times;

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use self::job::{Job, Outcome, Report, Workplace};
use self::queue::Queue;
use self::selection::Selection;
use self::times::Times;

const PROGRESS_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Run only these: a check, such as `clippy`, or CHECK/TEXT for the cases of a check whose
    /// names contain the text, such as `test/backups::`. What they use is built first.
    only: Vec<String>,
    /// Run only the linters, and the tests that aren't marked as long. This is for use during work.
    #[arg(long, conflicts_with = "only")]
    quick: bool,
    // Gains certainty that every check ran. Off because a machine may lack a tool, root or the
    // network. Turn it on where it has all three. See journal/ci.md.
    /// Fail if anything could not run.
    #[arg(long)]
    strict: bool,
    // Gains a first run on a fresh machine. Off because it changes the machine. `.ci/run` turns it
    // on. See journal/ci.md.
    /// Install the tools that the checks need, beside the builds.
    #[arg(long)]
    install: bool,
    /// Give this program to `known-bugs` and `guide`, in place of a new release build.
    #[arg(long)]
    program: Option<PathBuf>,
    /// The folder for the logs and the times.
    #[arg(long, default_value = "target/ci", hide = true)]
    logs: PathBuf,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let workplace = Workplace::prepare(&args.logs)?;
    let all = checks::all(&workplace.xtask, args)?;
    let only = if args.quick { checks::QUICK.map(String::from).into() } else { args.only.clone() };
    let selection = Selection::new(&only, &all)?;
    let mut times = Times::read()?;
    let cores = std::thread::available_parallelism()?.get();
    println!("== running on {cores} cores; the logs are in {}", args.logs.display());

    let reports = run_all(selection.checks(all), &selection, &workplace, &times, cores);
    times.update(&reports, only.is_empty());
    let record = args.logs.join(if only.is_empty() { "times.tsv" } else { "part.tsv" });
    times.write(&record)?;
    if only.is_empty() {
        println!("\nTo renew the recorded times: cp {} {}", record.display(), times::RECORDED);
    }
    summary::print(&reports, began, args.program.as_deref());
    summary::conclude(&reports, args.strict)
}

fn run_all(
    checks: Vec<Job>,
    selection: &Selection,
    workplace: &Workplace,
    times: &Times,
    cores: usize,
) -> Vec<Report> {
    let mut queue = Queue::new(cores, times);
    queue.add(checks);
    let mut reports = Vec::<Report>::new();
    let (sender, ended) = mpsc::channel();
    let mut shown = Instant::now();
    std::thread::scope(|scope| {
        while !queue.is_empty() {
            while let Some(job) = queue.start_next() {
                let is_lacking = |it: &&Report| {
                    job.uses.contains(&it.name.as_str()) && it.outcome != Outcome::Passed
                };
                let lacking = reports.iter().find(is_lacking).map(|it| it.name.clone());
                let sender = sender.clone();
                let select = |check: &str, all| selection.cases(check, all);
                scope.spawn(move || sender.send(job.run(workplace, lacking, select)).ok());
            }
            if let Ok((report, cases)) = ended.recv_timeout(PROGRESS_EVERY) {
                queue.add(cases);
                queue.end(&report.name);
                summary::print_progress(&report);
                reports.push(report);
            }
            if shown.elapsed() >= PROGRESS_EVERY {
                println!("        {} have ended; {queue}", reports.len());
                shown = Instant::now();
            }
        }
    });
    reports
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a run of these checks succeeds, without and with `--strict`.
    fn verdicts(checks: Vec<Job>) -> [bool; 2] {
        let logs = tempfile::tempdir().unwrap();
        let workplace = Workplace::prepare(logs.path()).unwrap();
        let selection = Selection::new(&[], &checks).unwrap();
        let reports = run_all(checks, &selection, &workplace, &Times::default(), 2);
        [false, true].map(|strict| summary::conclude(&reports, strict).is_ok())
    }

    fn check(line: &str) -> Job {
        Job::check("example", line)
    }

    fn listing(case: &str) -> Job {
        Job { lists_cases: true, ..check(&format!("echo case {case}")) }
    }

    #[test]
    fn a_check_that_could_not_run_fails_only_a_strict_run() {
        assert_eq!(verdicts(vec![check("true")]), [true, true]);
        assert_eq!(verdicts(vec![check("false")]), [false, false]);
        assert_eq!(verdicts(vec![check("./no-such-script")]), [false, false]);
        assert_eq!(verdicts(vec![Job { needs: &["no-such"], ..check("false") }]), [true, false]);
        let offline = Job { download: Some("false"), ..check("false") };
        assert_eq!(verdicts(vec![offline]), [true, false]);
    }

    #[test]
    fn a_listed_case_runs_without_a_recorded_time_and_decides_the_run() {
        assert_eq!(verdicts(vec![listing(r#"{"name":"a","command":["true"]}"#)]), [true, true]);
        assert_eq!(verdicts(vec![listing(r#"{"name":"a","command":["false"]}"#)]), [false, false]);
    }

    #[test]
    fn a_list_that_is_empty_or_unreadable_fails_the_run() {
        assert_eq!(verdicts(vec![Job { lists_cases: true, ..check("true") }]), [false, false]);
        assert_eq!(verdicts(vec![listing("nonsense")]), [false, false]);
    }

    #[test]
    fn a_check_that_hangs_fails_the_run() {
        let hanging = Job { seconds_max: Some(1), ..check("sleep 600") };
        assert_eq!(verdicts(vec![hanging]), [false, false]);
    }
}
