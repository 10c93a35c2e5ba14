//! Which server's counter a leader asks: the first of the map's candidates that is known to answer.
//!
//! A leader leaves one by itself only while that is silent. It reports a slow one, so that all leaders leave it together.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::counting::{CounterFinding, CounterReport, counter_candidates};
use huddle_wire::{Map, ServerId};

/// A candidate that is preferred and silent is called this often. Guessed.
const CALL_INTERVAL: Duration = Duration::from_millis(250);
/// The first is reported once it has had so many calls in a row. Derived: it has then had 0.75 s to answer.
const SILENT_CALLS: u32 = 4;
/// Guessed: far longer than a sync, and than a round trip between zones.
const SLOW_WAIT: Duration = Duration::from_millis(100);
/// One slow answer shows nothing.
const SLOW_WAITS_MIN: u32 = 2;

#[derive(Default)]
pub(super) struct Counters {
    map_version: u64,
    /// In order of preference, each with whether it has answered since a request was last given up.
    candidates: Vec<(ServerId, bool)>,
    call_at: Time,
    /// The calls that the first has had since it last answered.
    calls: u32,
    /// The waits for the first that have yet to be reported.
    prompt: Waits,
    slow: Waits,
    pub has_unstamped: bool,
}

#[derive(Default)]
struct Waits {
    count: u32,
    total: Duration,
}

impl Counters {
    pub fn follow(&mut self, map: &Map) {
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            let answers = |server| (server, self.candidates.contains(&(server, true)));
            let (candidates, before) = (counter_candidates(map), self.first());
            self.candidates = candidates.into_iter().map(answers).collect();
            if self.first() != before {
                (self.call_at, self.calls, self.prompt, self.slow) = Default::default();
            }
        }
    }

    fn first(&self) -> Option<ServerId> {
        self.candidates.first().map(|it| it.0)
    }

    pub fn chosen(&self) -> Option<ServerId> {
        self.candidates.iter().find(|it| it.1).map(|it| it.0)
    }

    pub fn note_answer(&mut self, from: ServerId) {
        self.candidates.iter_mut().for_each(|it| it.1 |= it.0 == from);
        if Some(from) == self.first() {
            self.calls = 0;
        }
    }

    /// Entries have waited so long for that counter, which has then answered or been given up.
    pub fn note_wait(&mut self, counter: ServerId, wait: Duration) {
        if Some(counter) == self.first() {
            let waits = if wait < SLOW_WAIT { &mut self.prompt } else { &mut self.slow };
            (waits.count, waits.total) = (waits.count.saturating_add(1), waits.total + wait);
        }
    }

    pub fn doubt(&mut self, server: ServerId) {
        self.candidates.iter_mut().for_each(|it| it.1 &= it.0 != server);
    }

    /// The others may have gone with the chosen one, and no write is to wait for a second.
    pub fn doubt_all(&mut self) {
        self.candidates.iter_mut().for_each(|it| it.1 = false);
        self.call_at = Time::ZERO;
    }

    /// Those that are to be asked now whether they answer. A leader is advanced often enough without a timer.
    pub fn take_calls(&mut self, now: Time) -> impl Iterator<Item = ServerId> {
        let is_due = self.call_at <= now;
        if is_due {
            self.call_at = now + CALL_INTERVAL;
            self.calls = self.calls.saturating_add((self.chosen() != self.first()).into());
        }
        self.candidates.iter().take_while(move |it| is_due && !it.1).map(|it| it.0)
    }

    /// A lone slow wait is kept for the next report, so that a cell which is seldom written finds a slow counter too.
    pub fn take_report(&mut self) -> CounterReport {
        let is_mostly_slow = self.slow.total > self.prompt.total;
        let finding = match is_mostly_slow {
            _ if self.calls >= SILENT_CALLS => Some(CounterFinding::Silent),
            true => (self.slow.count >= SLOW_WAITS_MIN).then_some(CounterFinding::Slow),
            false => (self.prompt.count > 0).then_some(CounterFinding::Prompt),
        };
        if finding.is_some() || self.prompt.count > 0 {
            (self.prompt, self.slow) = Default::default();
        }
        let has_unstamped = std::mem::take(&mut self.has_unstamped);
        CounterReport { finding: self.first().zip(finding), has_unstamped }
    }
}
