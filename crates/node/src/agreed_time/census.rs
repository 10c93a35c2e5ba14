//! What all the clocks of a large cluster show, for cells that hear only a few themselves.
//!
//! The coordinator's three servers are the *tellers*. Every seated server asks them for the time, and gives its own
//! in return. So hearing all clocks takes a few messages for each server, however many there are.
//!
//! A majority stands until half of the seats vote against it. Each vote hands back the last one that its server was
//! told, so a teller that has restarted gets that back.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_wire::peer::{Tally, TimeOfDay};
use huddle_wire::{Map, ServerId};

use super::outsiders::{ALIKE_MICROS, OUTSIDERS_MAX};
use super::verdict::{Span, TOLERANCE_MICROS, median};
use super::{AGREEMENT_SPAN, ANSWER_DELAY_MAX, URGENT_INTERVAL};

/// None if every server hears all the others itself.
pub(crate) fn tellers(map: &Map) -> &[ServerId] {
    let hosts = &map.coordinator.servers;
    if map.servers.len() > hosts.len() + OUTSIDERS_MAX { hosts } else { &[] }
}

/// One server's answer, in offsets from the teller's monotonic clock.
struct Vote {
    heard_at: Time,
    shown: Span,
    last_majority: Option<Span>,
    foremost: Option<i64>,
}

/// A teller's part. The map bounds its votes.
#[derive(Default)]
pub(crate) struct Census {
    votes: BTreeMap<ServerId, Vote>,
    /// It stands while the servers that are silent could still make it one.
    majority: Option<Span>,
    foremost: Option<i64>,
    is_complete: bool,
    /// When those three are next worked out.
    counts_at: Time,
    /// The map's count of orders to accept the clocks.
    orders: Option<u64>,
    /// Whether such an order has come since half of the seats last voted. The rest then count alone.
    is_accepted: bool,
    /// Since when it has been asked without a break, such as a restart, a pause or the end of a majority.
    open_since: Option<Time>,
}

impl Census {
    pub fn handle_vote(&mut self, now: Time, from: ServerId, it: TimeOfDay) {
        if it.asked_at <= now {
            let shown = Span::read((it.own_micros, it.own_micros), it.asked_at, now);
            let foremost = it.foremost_micros.map(|it| it.saturating_sub_unsigned(now.micros));
            let handed_back = it.tally.and_then(|it| it.majority_micros);
            let last_majority = handed_back.map(|micros| Span::read(micros, it.asked_at, now));
            self.votes.insert(from, Vote { heard_at: now, shown, last_majority, foremost });
        }
    }

    /// Takes a server's new foremost time, and returns those to whom it must be passed on.
    pub fn handle_leap(&mut self, now: Time, from: ServerId, micros: i64) -> Vec<ServerId> {
        let Some(vote) = self.votes.get_mut(&from) else { return Vec::new() };
        let offset = micros.saturating_sub_unsigned(now.micros);
        let is_news = self.foremost < Some(offset.saturating_sub(TOLERANCE_MICROS));
        (vote.foremost, self.foremost) = (Some(offset), self.foremost.max(Some(offset)));
        self.votes.keys().copied().filter(|_| is_news).collect()
    }

    /// Adds what it knows to its own `answer`.
    pub fn tell(&mut self, now: Time, map: &Map, answer: &mut TimeOfDay) {
        self.open_since.take_if(|_| now - self.counts_at > AGREEMENT_SPAN);
        let has_had_time = now - *self.open_since.get_or_insert(now) >= AGREEMENT_SPAN;
        if now >= self.counts_at {
            self.count(now, map, has_had_time);
        }
        let at = |offset: i64| offset.saturating_add_unsigned(now.micros);
        let majority_micros = self.majority.map(|it| (at(it.least), at(it.most)));
        answer.tally =
            Some(Tally { asked_at: now, majority_micros, is_complete: self.is_complete });
        answer.foremost_micros = answer.foremost_micros.max(self.foremost.map(at));
    }

    fn count(&mut self, now: Time, map: &Map, has_had_time: bool) {
        self.counts_at = now + URGENT_INTERVAL;
        self.votes.retain(|_, it| now - it.heard_at <= ANSWER_DELAY_MAX);
        let fresh = self.votes.values().filter(|it| now - it.heard_at <= AGREEMENT_SPAN);
        self.foremost = fresh.filter_map(|it| it.foremost).max();
        let shown = Vec::from_iter(self.votes.values().map(|it| it.shown));
        let seats: usize = map.live_cells().map(|it| it.1.seats.servers.len()).sum();
        let backers = |time| shown.iter().filter(|it| it.distance(time) <= ALIKE_MICROS).count();
        let found =
            (!shown.is_empty()).then(|| median(&shown)).filter(|&it| 2 * backers(it) > seats);
        let (orders, hears_half) = (map.ordered.clocks_accepted, 2 * shown.len() >= seats);
        let is_ordered = self.orders.replace(orders).is_some_and(|known| known < orders);
        self.is_accepted = (self.is_accepted || is_ordered) && !hears_half;
        self.majority.take_if(|_| self.is_accepted);
        self.is_complete = has_had_time && (hears_half || self.is_accepted);
        // Until then the servers keep theirs, and the first few votes may be from before a freeze.
        let handed_back = || {
            let all = Vec::from_iter(self.votes.values().filter_map(|it| it.last_majority));
            (has_had_time && hears_half && !all.is_empty()).then(|| median(&all))
        };
        let stands = |&last: &Span| 2 * (shown.len() - backers(last)) < seats;
        let majority = found.or_else(|| self.majority.or_else(handed_back).filter(stands));
        // Its clocks may all have moved, as they seem to after a freeze, and only some have said so yet.
        if std::mem::replace(&mut self.majority, majority).is_some() && majority.is_none() {
            (self.open_since, self.is_complete) = (Some(now), false);
        }
    }
}
