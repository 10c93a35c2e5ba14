//! The first lines of a report: whether Huddle would help with this traffic, in plain words.

use crate::{Config, Outcome, PolicyName};

/// Guessed: hashing must cost this many times as much for the answer to be yes, or a little.
const GAIN_CLEAR: f64 = 1.5;
const GAIN_SLIGHT: f64 = 1.1;
/// Guessed: with fewer queries, little has been gathered by the time that counting starts.
const SHORT_TRACE_QUERIES: u64 = 20_000;

pub fn verdict(config: &Config, outcome: &Outcome) -> String {
    let Outcome { fanout, fanout_hashed, visits_saved, .. } = *outcome;
    let touches = format!("a query touches {fanout:.1} servers");
    if config.policy == PolicyName::Hash {
        return format!(
            "Verdict: with hashing, {touches}. Omit --policy to see what Huddle saves."
        );
    }
    // Queries that touch one server can't be gathered, whatever copies might save.
    let gain = fanout_hashed / (fanout_hashed - visits_saved).max(1.0);
    let figures = format!(
        "Once it has learned, {touches}, where hashing touches {fanout_hashed:.1}. With the cost \
         of moves and copies counted, that saves {:.0}% of the visits to servers.",
        100.0 * visits_saved / fanout_hashed
    );
    let answer = if gain >= GAIN_CLEAR {
        "yes, Huddle would help."
    } else if gain >= GAIN_SLIGHT {
        "Huddle would help a little."
    } else if fanout_hashed < GAIN_SLIGHT {
        "no, Huddle would not help: these queries touch only one server as it is."
    } else {
        "no, Huddle would not help on this trace."
    };
    let is_short = outcome.queries < SHORT_TRACE_QUERIES && fanout >= GAIN_CLEAR;
    let caveat = match config.passes {
        Some(2..) => "\nThe same queries were repeated, so traffic that changes would gain less.",
        _ if is_short => {
            "\nThe trace is short, and Huddle learns from repeats. Try a longer one, or --passes 20 \
             to see the gain if these queries keep coming."
        }
        _ => "",
    };
    format!("Verdict: {answer}\n{figures}{caveat}")
}
