//! The first lines of a report: whether Huddle would help with this traffic, in plain words, what
//! limits the gain, and what the application uses that Huddle lacks.

use huddle_workload::{Capture, Input};

use crate::{Config, Outcome, PolicyName, limits};

/// Guessed: hashing must cost this many times as much for the answer to be yes, or a little.
const GAIN_CLEAR: f64 = 1.5;
const GAIN_SLIGHT: f64 = 1.1;
/// Guessed: below this fan-out, nothing is worth calling a limit.
const FANOUT_GATHERED: f64 = 1.25;
/// Guessed: with fewer queries, a set that is read now and then hasn't been seen often enough.
const SHORT_TRACE_QUERIES: u64 = 20_000;
/// Guessed: a cluster needs about this long to gather anything, whatever the rate.
const LEARNING_SECONDS_MIN: f64 = 10.0;

pub fn verdict(config: &Config, input: &Input, outcome: &Outcome) -> anyhow::Result<String> {
    let Outcome { fanout, fanout_hashed, visits_saved, .. } = *outcome;
    let touches = format!("a query touches {fanout:.1} servers");
    if config.policy == PolicyName::Hash {
        return Ok(format!(
            "Verdict: with hashing, {touches}. Omit --policy to see what Huddle saves."
        ));
    }
    let doubts = input.capture.as_ref().map_or(&[][..], |capture| &capture.doubts);
    let lacking = input.capture.as_ref().and_then(describe_lacking);
    let but = if lacking.is_some() { " But it lacks some of your commands." } else { "" };
    let mut lines = vec![format!("Verdict: {}{but}", answer(outcome, !doubts.is_empty()))];
    lines.extend_from_slice(doubts);
    lines.push(format!(
        "In the second half, {touches}, where hashing touches {fanout_hashed:.1}. With the cost \
         of moves and copies counted, that saves {}% of the visits to servers.",
        (100.0 * visits_saved / fanout_hashed).round() as i64
    ));
    if config.policy == PolicyName::Adaptive {
        if fanout >= FANOUT_GATHERED && doubts.is_empty() {
            lines.extend(limits::explain(config, &input.trace, outcome)?);
        }
        lines.extend(limits::doubt_price(config, &input.trace, outcome)?);
    }
    lines.extend(caveat(config, outcome).map(str::to_owned));
    lines.extend(lacking);
    Ok(lines.join("\n"))
}

fn answer(outcome: &Outcome, is_doubtful: bool) -> &'static str {
    let Outcome { fanout_hashed, visits_saved, .. } = *outcome;
    // Queries that touch one server can't be gathered, whatever copies might save.
    let gain = fanout_hashed / (fanout_hashed - visits_saved).max(1.0);
    let seconds = outcome.timeline.last().map_or(0.0, |sample| sample.seconds);
    let is_too_short = seconds < LEARNING_SECONDS_MIN || limits::still_learning(outcome).is_some();
    match gain {
        GAIN_CLEAR.. if is_doubtful => "probably yes, but this capture can't tell by how much.",
        GAIN_CLEAR.. => "yes, Huddle would help.",
        _ if is_doubtful => "can't tell from this capture.",
        _ if fanout_hashed < GAIN_SLIGHT => {
            "no, Huddle would not help: these queries touch only one server as it is."
        }
        _ if is_too_short => "can't tell yet: the trace ends before Huddle has learned from it.",
        GAIN_SLIGHT.. => "Huddle would help a little.",
        _ => "no, Huddle would not help on this trace.",
    }
}

fn caveat(config: &Config, outcome: &Outcome) -> Option<&'static str> {
    let is_short = outcome.queries < SHORT_TRACE_QUERIES && outcome.fanout >= GAIN_CLEAR;
    match config.passes {
        Some(2..) => {
            Some("The same queries were repeated, so traffic that changes would gain less.")
        }
        _ => is_short.then_some(
            "The trace is short, and Huddle learns from repeats. Try a longer one, or --passes 20 \
             to see the gain if these queries keep coming.",
        ),
    }
}

fn describe_lacking(capture: &Capture) -> Option<String> {
    let (commands, named) = (capture.commands, capture.describe_lacking()?);
    Some(format!(
        "Of the {commands} commands, Huddle lacks these: {named}. Keep their keys on Redis, or \
         change that code."
    ))
}
