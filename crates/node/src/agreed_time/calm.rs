//! While all clocks agree, a round asks only a third of those outside the cell.
//!
//! A rival needs five of the six outsiders, so any two include one of its clocks. An answer that disagrees, or any
//! change in the cell, brings a whole round at once, and silence does at the next. `journal/calm-servers.md` has the
//! argument.

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::ServerId;

use super::verdict::{Span, TOLERANCE_MICROS};
use super::{ANSWER_DELAY_MAX, AgreedTime, Reading};

/// Everybody is asked once in so many rounds. Derived: a teller keeps a vote for longer.
const ROUNDS: usize = 3;
/// Derived: two clocks that are each this near to a third are within the tolerance.
const ALIKE_MICROS: i64 = TOLERANCE_MICROS / 2;

impl AgreedTime {
    /// Whether the cluster has tellers, and no reading shows anything but this server's own time.
    fn do_all_agree(&self) -> bool {
        let own = Span::point(self.own);
        let is_alike = |span: Span| span.distance(own) <= ALIKE_MICROS;
        let agrees = |it: &Reading| {
            !it.is_left
                && !it.is_counting
                && is_alike(it.clock.shown)
                && it.foremost.is_none_or(|it| it <= self.own.saturating_add(ALIKE_MICROS))
        };
        let has_majority =
            |it| self.readings.get(it).and_then(|it| it.majority).is_some_and(is_alike);
        !self.tellers.is_empty()
            && self.agreed.is_some_and(is_alike)
            && self.readings.values().all(agrees)
            && self.tellers.iter().all(has_majority)
    }

    pub(super) fn end_calm_unless_all_agree(&mut self) {
        self.is_alarmed |= self.was_calm && !self.do_all_agree() && !planted::is_on(Bug::StayCalm);
    }

    /// Whom to ask in a calm round. None unless all agree, and those of the round at `last` have answered it.
    pub(super) fn take_calm_turn(&mut self, now: Time, last: Time) -> Option<Vec<ServerId>> {
        let answered = |it: &ServerId| self.readings.get(it).map(|it| it.asked_at);
        let is_known = |it| answered(it).is_some_and(|at| now - at <= ANSWER_DELAY_MAX);
        let is_calm = self.do_all_agree()
            && self.all_asked().iter().all(is_known)
            && self.asked_in_turn().iter().all(|it| answered(it) >= Some(last));
        is_calm.then(|| {
            self.turn += 1;
            self.asked_in_turn()
        })
    }

    /// Its peers, a teller, and an outsider in each of the next two cells.
    fn asked_in_turn(&self) -> Vec<ServerId> {
        let mut asked = self.peers.clone();
        for servers in [&self.outsiders, &self.tellers] {
            asked.extend(servers.iter().skip(self.turn % ROUNDS).step_by(ROUNDS));
        }
        asked.sort_unstable();
        asked.dedup();
        asked
    }
}
