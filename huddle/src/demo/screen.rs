//! What the demo prints: a line a second, so that it reads the same in a terminal and in a file.

use std::io::{self, IsTerminal, Write};

use huddle_bench::Report;

const BAR_COLUMNS: usize = 20;
const BOLD: &str = "1";
const RED: &str = "31";
const GREEN: &str = "32";
const YELLOW: &str = "33";

/// Unlike `println!`, it doesn't panic on a closed pipe, which would skip the cleaning up.
pub fn say(line: &str) -> io::Result<()> {
    writeln!(io::stdout(), "{line}")
}

pub struct Screen {
    /// The fan-out of a full bar.
    cells: f64,
    has_colour: bool,
    seconds: u32,
}

impl Screen {
    pub fn new(cells: u32) -> Self {
        let has_colour = io::stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none();
        Self { cells: f64::from(cells), has_colour, seconds: 0 }
    }

    pub fn announce(&self, title: &str) -> io::Result<()> {
        say(&format!("\n{}", self.paint(BOLD, title)))?;
        say(&format!(
            "      {:26}   moved  copied    median  waits for  requests",
            "servers read per query"
        ))
    }

    pub fn show_second(&mut self, report: &Report) -> io::Result<()> {
        self.seconds += 1;
        let (moved, copied) = (moved(report), copied(report));
        let bar = self.bar(report.fanout);
        let [servers, requests] =
            [report.servers_waited_for, report.requests_per_query].map(Option::unwrap_or_default);
        let (seconds, p50_ms) = (self.seconds, report.p50_ms);
        say(&format!(
            "{seconds:3} s {bar} {moved:7} {copied:7} {p50_ms:6.2} ms {servers:10.1} {requests:9.1}"
        ))
    }

    /// The reports are one a second.
    pub fn sum_up(
        &self,
        hashed: &[Report],
        seasons: &[Vec<Report>],
        wrong_answers: u64,
    ) -> io::Result<()> {
        let adaptive = || seasons.iter().flatten();
        say(&format!("\n{}", self.paint(BOLD, "Servers read per query, in sum")))?;
        for (label, fanout) in [
            ("hashing", mean_fanout(hashed.iter())),
            ("Huddle, learning included", mean_fanout(adaptive())),
            (
                "Huddle, at each season's end",
                mean_fanout(seasons.iter().filter_map(|it| it.last())),
            ),
        ] {
            say(&format!("      {} {label}", self.bar(fanout)))?;
        }
        let total = |count: fn(&Report) -> u64| adaptive().chain(hashed).map(count).sum::<u64>();
        let (queries, writes) = (total(|report| report.queries), total(|report| report.writes));
        let (moved, copied) = (total(moved), total(copied));
        let errors = total(|report| report.errors);
        say(&format!(
            "\nHuddle moved {moved} items and copied {copied}, during {queries} queries and {writes} writes."
        ))?;
        say(&format!("Every value was checked: {wrong_answers} wrong answers, {errors} errors."))
    }

    fn bar(&self, fanout: f64) -> String {
        let share = (fanout / self.cells).min(1.0);
        let bar = "█".repeat((share * BAR_COLUMNS as f64).round() as usize);
        let colour = match share {
            ..0.15 => GREEN,
            ..0.6 => YELLOW,
            _ => RED,
        };
        format!("{fanout:5.2} {}", self.paint(colour, &format!("{bar:BAR_COLUMNS$}")))
    }

    fn paint(&self, code: &str, text: &str) -> String {
        if self.has_colour { format!("\x1b[{code}m{text}\x1b[0m") } else { text.to_owned() }
    }
}

fn moved(report: &Report) -> u64 {
    (report.moves_per_query.unwrap_or(0.0) * report.queries as f64).round() as u64
}

fn copied(report: &Report) -> u64 {
    (report.copies_per_query.unwrap_or(0.0) * report.queries as f64).round() as u64
}

fn mean_fanout<'a>(reports: impl Iterator<Item = &'a Report>) -> f64 {
    let (visits, queries) = reports.fold((0.0, 0), |(visits, queries), report| {
        (visits + report.fanout * report.queries as f64, queries + report.queries)
    });
    visits / queries.max(1) as f64
}
