//! How long each job took when it was last recorded. This only orders and weighs the jobs.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Context;

use super::job::{Outcome, Report, Time};

pub const RECORDED: &str = ".ci/times.tsv";
const HEADING: &str =
    "# Name, wall seconds, CPU seconds. To renew this, copy target/ci/times.tsv after a whole run.";
/// Most tests are quicker than this, and are left out to keep the record short.
const RECORDED_SECONDS_MIN: f64 = 2.0;
/// A job without a record is quick or new, and a new one may be long.
const UNRECORDED: Time = Time { wall_seconds: 60.0, cpu_seconds: 30.0 };

#[derive(Default)]
pub struct Times(BTreeMap<String, Time>);

impl Times {
    pub fn read() -> anyhow::Result<Self> {
        Self::parse(&fs::read_to_string(RECORDED)?).context(RECORDED)
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let parse_row = |line: &str| {
            let [name, wall, cpu] = line.split('\t').collect::<Vec<_>>()[..] else { return None };
            let time = Time { wall_seconds: wall.parse().ok()?, cpu_seconds: cpu.parse().ok()? };
            (time.wall_seconds > 0.0).then(|| (name.to_owned(), time))
        };
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        let rows = lines.map(|line| parse_row(line).with_context(|| format!("a bad row: {line}")));
        Ok(Self(rows.collect::<anyhow::Result<_>>()?))
    }

    pub fn expected(&self, name: &str) -> Time {
        self.0.get(name).copied().unwrap_or(UNRECORDED)
    }

    /// Takes the times of the jobs that passed. A whole run also drops those that no longer exist.
    pub fn update(&mut self, reports: &[Report], is_whole_run: bool) {
        if is_whole_run {
            self.0.retain(|name, _| reports.iter().any(|report| report.name == *name));
        }
        for report in reports.iter().filter(|report| report.outcome == Outcome::Passed) {
            self.0.insert(report.name.clone(), report.time);
        }
        self.0.retain(|_, time| time.wall_seconds >= RECORDED_SECONDS_MIN);
    }

    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut text = format!("{HEADING}\n");
        for (name, time) in &self.0 {
            writeln!(text, "{name}\t{:.0}\t{:.0}", time.wall_seconds, time.cpu_seconds)?;
        }
        Ok(fs::write(path, text)?)
    }
}
