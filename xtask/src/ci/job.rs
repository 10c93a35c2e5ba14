//! One command of a run, which is a check or a case, and how it is run and measured.
//!
//! A check lists its cases by printing a line for each: `case`, and a [`Job`] in JSON.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::shell;

/// The exit code by which a script says that it could not run here, as in Automake.
const COULD_NOT_RUN: i32 = 77;
/// The exit code of `timeout`.
const TIMED_OUT: i32 = 124;
/// Whatever takes longer has hung. Many cases have shorter limits of their own.
const SECONDS_MAX: u32 = 1800;
/// The namespace of processes ends whatever a case leaves running.
const UNSHARE: &str = "unshare --net --pid --mount-proc --kill-child";
const MEASURE: &str = r#"TIMEFORMAT=$'\nseconds (wall, user, system): %R %U %S'; time "$@""#;

/// How a job shares the machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lane {
    /// Others wait for it, so it starts at once.
    Urgent,
    /// It has no timeouts. It starts at once, at a low priority.
    Background,
    /// It runs in virtual time, on whatever the builds leave of the cores.
    Idle,
    /// The same, but it may be put off, to run on the cores that the last lane leaves.
    Long,
    /// It has real timeouts, so it starts after those four lanes, when there are cores for it.
    #[default]
    Timed,
    /// The same, and it pins its processes to certain cores, so one runs at a time.
    Pinned,
    /// It needs a few cores without delay, so only others of its lane run beside it.
    Calm,
    /// It needs quick syncs or many cores, so no other timed job runs beside it.
    Alone,
    /// It would disturb timed jobs, as by flooding the disk, so it starts when they have ended.
    Last,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Job {
    /// A case's name begins with its check's and a slash, which a listing leaves out.
    pub name: String,
    pub command: Vec<String>,
    pub folder: Option<PathBuf>,
    pub environment: BTreeMap<String, String>,
    pub lane: Lane,
    /// Otherwise it gets a network of its own, where the machine allows that.
    pub shares_network: bool,
    #[serde(skip)]
    pub lists_cases: bool,
    /// The programs without which it can't run.
    #[serde(skip)]
    pub needs: &'static [&'static str],
    /// A command that fetches what it needs from the network. If that fails, it can't run.
    #[serde(skip)]
    pub download: Option<&'static str>,
    /// The checks whose products it uses. They run first, and must pass.
    #[serde(skip)]
    pub uses: &'static [&'static str],
    /// The checks that it waits for, if they are part of the run.
    #[serde(skip)]
    pub after: &'static [&'static str],
    #[serde(skip)]
    pub seconds_max: Option<u32>,
    /// It is kept to this many of the machine's cores.
    #[serde(skip)]
    pub cores_max: Option<usize>,
}

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Passed,
    Failed(String),
    NotRun(String),
}

#[derive(Clone, Copy, Default)]
pub struct Time {
    pub wall_seconds: f64,
    pub cpu_seconds: f64,
}

pub struct Report {
    pub name: String,
    pub outcome: Outcome,
    pub time: Time,
    pub ended: Instant,
    pub log: PathBuf,
}

/// What all jobs of a run have in common.
pub struct Workplace {
    logs: PathBuf,
    /// A copy of this program, since a build replaces its file.
    pub xtask: PathBuf,
    has_namespaces: bool,
}

impl Workplace {
    pub fn prepare(logs: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(logs)?;
        let xtask = logs.canonicalize()?.join("xtask");
        fs::copy(std::env::current_exe()?, &xtask)?;
        Ok(Self { logs: logs.into(), xtask, has_namespaces: has_namespaces() })
    }
}

fn has_namespaces() -> bool {
    let probe = shell::command(&format!("{UNSHARE} true")).stderr(Stdio::null()).status();
    probe.is_ok_and(|status| status.success())
}

impl Job {
    pub fn check(name: &str, line: &str) -> Self {
        let command = line.split_whitespace().map(String::from).collect();
        let lane = Lane::Background;
        Self { name: name.into(), command, lane, shares_network: true, ..Self::default() }
    }

    /// Runs it, unless a check that it uses is `lacking`. Returns the selected cases that it lists.
    pub fn run(
        &self,
        workplace: &Workplace,
        lacking: Option<String>,
        select: impl Fn(&str, Vec<Job>) -> anyhow::Result<Vec<Job>>,
    ) -> (Report, Vec<Job>) {
        let log = workplace.logs.join(format!("{}.log", self.name));
        fs::remove_file(&log).ok();
        let mut outcome = match lacking {
            Some(check) => Outcome::NotRun(format!("it uses `{check}`, which didn't pass")),
            None => self.try_run(workplace, &log).unwrap_or_else(failure),
        };
        let output = String::from_utf8_lossy(&fs::read(&log).unwrap_or_default()).into_owned();
        let mut cases = Vec::new();
        if self.lists_cases && outcome == Outcome::Passed {
            match self.cases_in(&output).and_then(|all| select(&self.name, all)) {
                Ok(selected) => cases = selected,
                Err(error) => outcome = failure(error),
            }
        }
        let time = time_in(&output).unwrap_or_default();
        (Report { name: self.name.clone(), outcome, time, ended: Instant::now(), log }, cases)
    }

    fn try_run(&self, workplace: &Workplace, log: &Path) -> anyhow::Result<Outcome> {
        if let Some(missing) = self.needs.iter().find(|program| !shell::is_installed(program)) {
            return Ok(Outcome::NotRun(format!("{missing} isn't installed")));
        }
        fs::create_dir_all(log.parent().expect("a log is in a folder"))?;
        let log = File::create(log)?;
        let run = |mut command: Command| {
            command.stdout(log.try_clone()?).stderr(log.try_clone()?).status()
        };
        if let Some(download) = self.download
            && !run(shell::command(download))?.success()
        {
            return Ok(Outcome::NotRun(format!("`{download}` could not download what it needs")));
        }
        let seconds_max = self.seconds_max.unwrap_or(SECONDS_MAX);
        let status = run(self.wrapped(workplace, seconds_max)?)?;
        Ok(match status.code() {
            Some(0) => Outcome::Passed,
            Some(COULD_NOT_RUN) => Outcome::NotRun("its log says why".into()),
            Some(TIMED_OUT) => Outcome::Failed(format!("no end in {seconds_max} s")),
            _ => Outcome::Failed(status.to_string()),
        })
    }

    fn wrapped(&self, workplace: &Workplace, seconds_max: u32) -> anyhow::Result<Command> {
        let priority = match self.lane {
            Lane::Background => "nice -n 15",
            Lane::Idle | Lane::Long => "chrt --idle 0",
            Lane::Urgent | Lane::Timed | Lane::Pinned | Lane::Calm | Lane::Alone | Lane::Last => "",
        };
        let is_apart =
            workplace.has_namespaces && !self.shares_network && shell::is_installed("ip");
        let (unshare, set_up) =
            if is_apart { (UNSHARE, "ip link set lo up || exit; ") } else { ("", "") };
        let taskset = match self.cores_max {
            Some(count) => {
                let status = fs::read_to_string("/proc/self/status")?;
                format!("taskset -c {}", first_cores(&status, count).context("no list of cores")?)
            }
            None => String::new(),
        };
        let mut command = shell::command(&format!("{priority} {taskset} {unshare} bash -c"));
        command.args([&format!("{set_up}{MEASURE}"), "bash"]);
        command.args(["timeout", "--foreground", "--kill-after=10", &seconds_max.to_string()]);
        command.args(&self.command).envs(&self.environment);
        command.current_dir(self.folder.as_deref().unwrap_or(Path::new(".")));
        Ok(command)
    }

    fn cases_in(&self, output: &str) -> anyhow::Result<Vec<Job>> {
        let mut cases = BTreeMap::new();
        for line in output.lines().filter_map(|line| line.strip_prefix("case ")) {
            let mut case: Job = serde_json::from_str(line).context("it listed a bad case")?;
            case.name = format!("{}/{}", self.name, case.name);
            let twin = cases.insert(case.name.clone(), case).map(|twin| twin.name);
            ensure!(twin.is_none(), "it listed {} twice", twin.unwrap_or_default());
        }
        ensure!(!cases.is_empty(), "it listed no case");
        Ok(cases.into_values().collect())
    }
}

fn failure(error: anyhow::Error) -> Outcome {
    Outcome::Failed(format!("{error:#}"))
}

/// The first cores that a process with this `status` may use, as `taskset` takes them.
fn first_cores(status: &str, count: usize) -> Option<String> {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let mut cores = Vec::<u32>::new();
    for range in list.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<u32>().ok()?..=last.parse().ok()?);
    }
    Some(Vec::from_iter(cores.iter().take(count).map(u32::to_string)).join(","))
}

/// Reads what [`MEASURE`] printed.
fn time_in(output: &str) -> Option<Time> {
    let figures = output.rsplit_once("seconds (wall, user, system):")?.1.replace(',', ".");
    let mut seconds = figures.split_whitespace().map(|figure| figure.parse::<f64>().ok());
    Some(Time { wall_seconds: seconds.next()??, cpu_seconds: seconds.next()?? + seconds.next()?? })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_job_is_kept_to_cores_that_this_process_may_use() {
        let status = "Name:\txtask\nCpus_allowed_list:\t2,8-15\n";
        assert_eq!(super::first_cores(status, 3).unwrap(), "2,8,9");
    }
}
