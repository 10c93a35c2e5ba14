//! What the audit finds, and its verdict on each promise. One that nothing tested is not "kept".

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::Serialize;

const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durable,
    Latest,
    Complete,
    OneOwner,
    Capacity,
    Budget,
    Fanout,
    ComesBack,
    OneDown,
    TwoDown,
}

/// Each promise, its words, and what one check of it is.
const PROMISES: [(Promise, &str, &str); 10] = [
    (Promise::Durable, "saved writes survive", "keys read at the end"),
    (Promise::Latest, "reads return the latest saved value", "operations on one key"),
    (Promise::Complete, "replies hold every key, or name it", "replies"),
    (Promise::OneOwner, "no item has two owners", "keys asked of every server"),
    (Promise::Capacity, "no server passes its capacity", "readings"),
    (Promise::Budget, "moves stay within the budget", "sliding minutes"),
    (Promise::Fanout, "reported fan-out is what the traffic shows", "queries"),
    (Promise::ComesBack, "every process comes back, and none crashes", "faults"),
    (Promise::OneDown, "a cell serves with one server down", "drills"),
    (Promise::TwoDown, "with two down, errors name exactly its keys", "drills"),
];

#[derive(Default, Serialize)]
struct Tally {
    checks: u64,
    breaches: u64,
    examples: Vec<String>,
}

#[derive(Default)]
struct Notes {
    tallies: BTreeMap<Promise, Tally>,
    figures: BTreeMap<&'static str, u64>,
    faults: BTreeMap<String, u64>,
    times_ms: BTreeMap<String, Vec<u64>>,
}

/// Written to by every thread.
#[derive(Default)]
pub struct Findings(Mutex<Notes>);

#[derive(Serialize)]
pub struct Report {
    /// Whether no promise was broken.
    pub kept: bool,
    seed: u64,
    promises: Vec<Verdict>,
    figures: BTreeMap<&'static str, u64>,
    faults: BTreeMap<String, u64>,
    /// Every measurement, in rising order.
    times_ms: BTreeMap<String, Vec<u64>>,
}

#[derive(Serialize)]
struct Verdict {
    promise: Promise,
    verdict: &'static str,
    #[serde(flatten)]
    tally: Tally,
}

impl Findings {
    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("nothing panics while holding it")
    }

    pub fn checked(&self, promise: Promise, checks: usize) {
        self.notes().tallies.entry(promise).or_default().checks += checks as u64;
    }

    pub fn breach(&self, promise: Promise, evidence: String) {
        let mut notes = self.notes();
        let tally = notes.tallies.entry(promise).or_default();
        tally.breaches += 1;
        if tally.examples.len() < EXAMPLES_MAX {
            eprintln!("broken ({promise:?}): {evidence}");
            tally.examples.push(evidence);
        }
    }

    /// One check, and a breach unless it `holds`.
    pub fn check(&self, promise: Promise, holds: bool, evidence: impl FnOnce() -> String) {
        self.checked(promise, 1);
        if !holds {
            self.breach(promise, evidence());
        }
    }

    /// Figures show that the run did what makes the checks worth having.
    pub fn count(&self, figure: &'static str, amount: u64) {
        *self.notes().figures.entry(figure).or_default() += amount;
    }

    pub fn peak(&self, figure: &'static str, value: u64) {
        let mut notes = self.notes();
        let peak = notes.figures.entry(figure).or_default();
        *peak = value.max(*peak);
    }

    pub fn fault(&self, name: String) {
        self.checked(Promise::ComesBack, 1);
        *self.notes().faults.entry(name).or_default() += 1;
    }

    pub fn time(&self, what: &str, took: Duration) {
        self.notes().times_ms.entry(what.to_owned()).or_default().push(took.as_millis() as u64);
    }

    pub fn take_report(&self, seed: u64) -> Report {
        let Notes { mut tallies, figures, faults, mut times_ms } =
            std::mem::take(&mut *self.notes());
        times_ms.values_mut().for_each(|times| times.sort_unstable());
        let kept = tallies.values().all(|tally| tally.breaches == 0);
        let promises = PROMISES.map(|(promise, ..)| {
            let tally = tallies.remove(&promise).unwrap_or_default();
            let verdict = match tally {
                Tally { breaches: 1.., .. } => "broken",
                Tally { checks: 0, .. } => "not checked",
                _ => "kept",
            };
            Verdict { promise, verdict, tally }
        });
        Report { kept, seed, promises: promises.into(), figures, faults, times_ms }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (Verdict { verdict, tally, .. }, (_, words, unit)) in self.promises.iter().zip(PROMISES)
        {
            writeln!(out, "{verdict:<12} {words:<44} {:>9} {unit}", tally.checks)?;
            tally.examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        let faults: Vec<_> =
            self.faults.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(
            out,
            "\nfaults: {}",
            if faults.is_empty() { "none".to_owned() } else { faults.join(", ") }
        )?;
        for (figure, value) in &self.figures {
            writeln!(out, "{}: {value}", figure.replace('_', " "))?;
        }
        for (what, times) in &self.times_ms {
            let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
            writeln!(
                out,
                "{}: median {median} ms, worst {worst} ms, of {}",
                what.replace('_', " "),
                times.len()
            )?;
        }
        write!(out, "seed: {}", self.seed)
    }
}
