//! Names the server whose counter all leaders ask for stamps.
//!
//! Each change costs queries a moment of stamps that can't be compared. So a counter stays until it is silent, dismissed
//! or blamed, or until a spare can relieve a server that has other work.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::counting::{CounterFinding, counter_candidates};
use huddle_wire::{Map, ServerId};

use crate::SILENCE;
use crate::layout::Draft;
use crate::orders::Observations;

/// A process that was blamed is the last choice for this long. Guessed: trying it again costs writes about a second.
const BLAMED_FOR: Duration = Duration::from_secs(600);
/// The pause after a blame doubles between these, so that neither an overload nor one leader's bad links keep the
/// counter moving. Guessed.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(crate) struct Counting {
    /// Each server's last blame: its incarnation then, and when that was.
    blamed: BTreeMap<ServerId, (Option<u64>, Time)>,
    pause: Duration,
    pauses_until: Time,
}

impl Counting {
    /// Has the draft keep the `committed` map's counter, whatever else it changes, or name a better one.
    pub fn advance(&mut self, seen: Observations<'_>, committed: &Map, draft: &mut Draft<'_>) {
        // The only cell stamps its own entries.
        if draft.map.live_cells().nth(1).is_none() || planted::is_on(Bug::NameNoCounter) {
            return;
        }
        let candidates = counter_candidates(committed);
        let (counter, Observations { now, liveness, .. }) = (candidates[0], seen);
        self.hear_complaints(seen, committed, counter);
        // Leaders that have left a silent counter are with the next candidate already.
        let servers = candidates.into_iter().chain(draft.map.servers.iter().map(|it| it.id));
        // A new leader takes nobody for silent at first, and mustn't turn to a server that it has yet to hear.
        let may_run = |it| it == counter || liveness.alive(now, it).is_some();
        let listed = servers.filter(|&it| draft.map.server(it).is_some() && may_run(it));
        let best = listed.min_by_key(|&it| self.drawbacks(seen, &draft.map, it));
        if best.is_some() && best != counter_candidates(&draft.map).first().copied() {
            probe::hit("coordinator: it named a counter");
            draft.to_mut().map_mut().ordered.counter = best;
        }
    }

    /// One leader that misses the counter is enough, since it then asks another. Slowness takes half of those that ask.
    fn hear_complaints(&mut self, seen: Observations<'_>, map: &Map, counter: ServerId) {
        let now = seen.now;
        self.blamed.retain(|_, (_, at)| now - *at < BLAMED_FOR);
        let reports = map.live_cells().filter_map(|(cell, _)| seen.bids.recent(now, cell));
        let findings = reports.filter_map(|it| it.counter.finding).filter(|it| it.0 == counter);
        let findings = Vec::from_iter(findings.map(|it| it.1));
        let count = |wanted| findings.iter().filter(|&&it| it == wanted).count();
        let is_slow = count(CounterFinding::Slow) >= count(CounterFinding::Prompt).max(1);
        if now >= self.pauses_until && (is_slow || count(CounterFinding::Silent) > 0) {
            let was_calm = now - self.pauses_until > PAUSE_MAX;
            self.pause =
                if was_calm { PAUSE_MIN } else { (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX) };
            self.pauses_until = now + self.pause;
            self.blamed.insert(counter, (seen.liveness.incarnation(counter), now));
        }
    }

    /// The worst comes first.
    fn drawbacks(&self, seen: Observations<'_>, map: &Map, server: ServerId) -> impl Ord + use<> {
        let (now, liveness, seating) = (seen.now, seen.liveness, &map.seating);
        let incarnation = liveness.incarnation(server);
        let is_silent = liveness.silent_for(now, server) >= SILENCE;
        let blamed_at = self.blamed.get(&server).filter(|it| it.0 == incarnation).map(|it| it.1);
        let is_dismissed = seating.dismissed.contains_key(&server);
        let is_idle = map.cell_of(server).is_none() && seating.cell_copied_by(server).is_none();
        (is_silent, blamed_at, is_dismissed, !is_idle)
    }
}
