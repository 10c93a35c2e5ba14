//! What the commands show: a bar on standard error if that is a terminal, and a report at the end.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// How often the bar is drawn while nothing advances it. Guessed.
const REDRAW_PERIOD: Duration = Duration::from_millis(250);

/// A bar of `length` steps, which goes away when it is dropped.
pub fn bar(activity: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent:>3}%, {eta} left");
    let bar = ProgressBar::new(length)
        .with_style(style.expect("the template is well formed"))
        .with_prefix(activity)
        .with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(REDRAW_PERIOD);
    }
    bar
}

/// Prints a report, for people or for programs.
pub fn print(report: &(impl Display + serde::Serialize), as_json: bool) -> anyhow::Result<()> {
    print_to(io::stdout(), report, as_json)
}

/// The same, somewhere else than on standard output.
pub fn print_to(
    mut output: impl Write,
    report: &(impl Display + serde::Serialize),
    as_json: bool,
) -> anyhow::Result<()> {
    let text = if as_json { serde_json::to_string(report)? } else { report.to_string() };
    Ok(writeln!(output, "{text}")?)
}

/// How work without an end stands. A terminal gets one line that changes, and a log gets each.
pub struct StatusLine {
    spinner: ProgressBar,
    as_json: bool,
}

impl StatusLine {
    pub fn new(as_json: bool) -> Self {
        Self { spinner: ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear), as_json }
    }

    pub fn show(&self, status: &(impl Display + serde::Serialize)) {
        match self.spinner.is_hidden() {
            true => self.log(status, serde_json::json!(status)),
            false => self.spinner.set_message(status.to_string()),
        }
    }

    /// Something that stays on the screen.
    pub fn say(&self, notice: &str) {
        self.spinner.suspend(|| self.log(&notice, serde_json::json!({ "notice": notice })));
    }

    fn log(&self, text: &dyn Display, json: serde_json::Value) {
        let _the_work_goes_on =
            writeln!(io::stderr(), "{}", if self.as_json { &json } else { text });
    }
}
