//! `huddle hot-keys`: the keys that clients read and write most often.

use std::collections::BTreeMap;
use std::io::{self, Write};

use huddle_launch::Target;
use serde::{Deserialize, Serialize};

/// Each gateway names this many, since a key may be hot only in the sum. Derived: its limit.
const ASKED_KEYS: u16 = 1000;

/// The options of `huddle hot-keys`.
#[derive(clap::Args)]
#[command(after_help = "It counts the commands of the gateways that are named.\n\n\
    Examples:\n  huddle hot-keys --gateway a.example:6379,b.example:6379")]
pub struct Args {
    /// How long to count
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=20))]
    seconds: u8,
    /// How many keys to name of each kind
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=ASKED_KEYS.into()))]
    count: u16,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize, Deserialize)]
struct Report {
    read: Vec<HotKey>,
    written: Vec<HotKey>,
}

#[derive(Serialize, Deserialize)]
struct HotKey {
    key: String,
    database: u8,
    per_second: f64,
}

/// Has all the gateways count together, and prints the sums.
pub fn run(Args { seconds, count, json, target }: Args) -> anyhow::Result<()> {
    let words = ["HUDDLE.HOTKEYS".into(), seconds.to_string(), ASKED_KEYS.to_string()];
    let ask = |mut gateway: huddle_launch::Gateway| {
        let words = words.clone();
        std::thread::spawn(move || gateway.json(&words))
    };
    let (mut read, mut written) = (Vec::new(), Vec::new());
    for thread in Vec::from_iter(target.connect_to_each()?.into_iter().map(ask)) {
        let report: Report = serde_json::from_value(thread.join().expect("no thread panics")?)?;
        read.extend(report.read);
        written.extend(report.written);
    }
    let report = Report { read: hottest(read, count), written: hottest(written, count) };
    let mut output = io::stdout().lock();
    if json {
        return Ok(writeln!(output, "{}", serde_json::to_string(&report)?)?);
    }
    for (what, keys) in [("reads", report.read), ("writes", report.written)] {
        match keys.is_empty() {
            true => writeln!(output, "no {what} in {seconds} s")?,
            false => writeln!(output, "{what:>8}/s  database  key")?,
        }
        for HotKey { key, database, per_second } in keys {
            writeln!(output, "{per_second:>10.1}  {database:>8}  {key}")?;
        }
    }
    Ok(())
}

fn hottest(all: Vec<HotKey>, count: u16) -> Vec<HotKey> {
    let mut sums = BTreeMap::<_, f64>::new();
    all.into_iter().for_each(|it| *sums.entry((it.database, it.key)).or_default() += it.per_second);
    let join = |((database, key), per_second)| HotKey { key, database, per_second };
    let mut keys = Vec::from_iter(sums.into_iter().map(join));
    keys.sort_by(|one, other| other.per_second.total_cmp(&one.per_second));
    keys.truncate(count.into());
    keys
}
