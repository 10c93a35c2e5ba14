//! What a server knows of the time of day, from the three clocks of its cell. Keys expire by it, so
//! that one wrong clock neither deletes them early nor keeps them late.
//!
//! Each server asks its two peers and a few `outsiders` for their time, and `verdict` makes one span of the
//! answers. That is mostly a point. If it is wider, the time is *in doubt*, and whatever depends on
//! the difference waits.
//!
//! After a start, or a step of its own clock, a server can't tell whether that is wrong or has just
//! been set right, as after a freeze. It serves nobody until a peer has answered. If no peer
//! remembers a time, as after a power cut, it gives all the others a moment to answer too.

mod calm;
mod census;
mod outsiders;
mod verdict;

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{CellClock, Time, UnixMillis, WallClock, probe};
use huddle_replica::CHORE_GRACE;
use huddle_wire::ServerId;
use huddle_wire::peer::{Tally, TimeOfDay};

pub(crate) use self::census::{Census, tellers};
use self::outsiders::APART_MICROS;
pub(crate) use self::outsiders::outsiders;
use self::verdict::{Belief, Clock, Clocks, Span, TOLERANCE_MICROS, median, verdict};

/// Guessed. A wrong clock is noticed at once, and the interval only bounds how old a reading is.
const ASK_INTERVAL: Duration = Duration::from_secs(2);
/// The same while nobody is served, or the time is in doubt. Guessed: under a router's wait before it
/// asks again.
const URGENT_INTERVAL: Duration = Duration::from_millis(50);
/// It is also urgent once its own two clocks have drifted this far apart, or the next agreement would leap by all
/// their drift. Derived: the unit of expiries.
const OWN_DRIFT_MICROS_MAX: u64 = 1000;
/// An answer counts for this long after its question. Guessed.
const ANSWER_DELAY_MAX: Duration = Duration::from_secs(7);
/// One that was asked for so long before another may be from before a freeze. Derived: that of the
/// question before is older.
const ROUND_SPAN: Duration = ASK_INTERVAL.checked_div(2).unwrap();
/// An agreement counts for this long, and then ages. Derived: a whole round has gone unanswered by then.
const AGREEMENT_SPAN: Duration = ASK_INTERVAL.saturating_add(ROUND_SPAN);
/// The quickest of a server's answers in so long shows its round trip. Guessed: ten urgent questions.
const MEASURING_SPAN: Duration = Duration::from_millis(500);
/// It is measured anew from so many answers, since a network may slow down. Guessed: two seconds of urgent ones.
const MEASURING_ANSWERS: u32 = 40;
/// Guessed: that of the widest network.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);
/// Outsiders are asked no more often, since an overload can put many cells in doubt at once. Guessed.
const OUTSIDERS_INTERVAL: Duration = Duration::from_millis(500);
/// How long a cell that has just started waits for a silent server's clock. Guessed: less than its election takes.
const FIRST_ANSWERS_WAIT: Duration = Duration::from_millis(300);
/// The same for tellers that report no majority. Derived: servers that have just started vote twice meanwhile.
const FIRST_TALLIES_WAIT: Duration = Duration::from_millis(1200);
/// And for a count that isn't complete. Derived: a running teller has completed one by then.
const OPEN_TALLIES_WAIT: Duration = AGREEMENT_SPAN.saturating_add(FIRST_TALLIES_WAIT);
/// An operator's order to accept the clocks counts once they have been compared so long after it. Guessed: enough to
/// have heard of a step that came just before.
const ORDER_DELAY: Duration = Duration::from_millis(300);
/// A smaller change of a disputed lead isn't saved. Derived: readings jitter by less.
const SAVED_ERROR_MICROS_MAX: u64 = TOLERANCE_MICROS as u64;

struct Reading {
    asked_at: Time,
    clock: Clock,
    /// Whether this server's own clock has since stepped away from it. Its server may have done the same.
    is_left: bool,
    /// When its server first answered, and the least that an answer has lately taken.
    first_heard_at: Time,
    quickest: Duration,
    /// The answers since that was last measured anew, and the quickest of those.
    recent: (u32, Duration),
    /// The least that its answer's foremost time may be.
    foremost: Option<i64>,
    /// Only a teller knows this. It stands while that is counting anew.
    majority: Option<Span>,
    is_counting: bool,
}

/// Times of day are offsets from the monotonic clock, in microseconds.
#[derive(Default)]
pub(crate) struct AgreedTime {
    own: i64,
    /// None before the first answer.
    agreed: Option<Span>,
    /// When that was last made or widened.
    agreed_at: Time,
    /// Whether the answers since then were too late to renew it.
    awaits_prompt_answer: bool,
    /// The last time that it had reason to believe, and when.
    memory: Option<(i64, Time)>,
    /// How far `own` is ahead of a memory that most of the cell's clocks have left. It outlasts a restart.
    disputed_lead: Option<i64>,
    saved_lead: Option<i64>,
    /// When its roll call first showed that the rest of the cluster runs.
    admitted_at: Option<Time>,
    /// Whether a peer has answered since the last step of `own`.
    is_settled: bool,
    /// When the first and the last question since that step were asked. Answers to earlier ones don't count.
    asked_at: Option<(Time, Time)>,
    /// What `own` was at the last question.
    own_when_asked: i64,
    readings: BTreeMap<ServerId, Reading>,
    peers: Vec<ServerId>,
    outsiders: Vec<ServerId>,
    tellers: Vec<ServerId>,
    asks_outsiders_at: Time,
    /// Which third of those it has asked last, and whether that was all of the last round.
    turn: usize,
    was_calm: bool,
    /// Whether a reading has ended that calm.
    is_alarmed: bool,
    /// The latest time by which any cell is known to delete keys.
    foremost: Option<i64>,
    /// Whether `agreed` has leapt ahead, and nobody has been told.
    has_leapt: bool,
    /// The map's count of orders that `agreed` is sure to follow, and a later count with when that came.
    clocks_accepted: u64,
    order: Option<(u64, Time)>,
}

impl AgreedTime {
    /// Takes what the last process had from [`Self::poll_disputed_lead`].
    pub fn new(me: ServerId, disputed_lead: Option<i64>) -> Self {
        Self { disputed_lead, saved_lead: disputed_lead, turn: me.0 as usize, ..Self::default() }
    }

    /// What to save, if that has changed. A restart would otherwise settle the dispute.
    pub fn poll_disputed_lead(&mut self) -> Option<Option<i64>> {
        let is_saved = match (self.saved_lead, self.disputed_lead) {
            (Some(saved), Some(lead)) => saved.abs_diff(lead) <= SAVED_ERROR_MICROS_MAX,
            (saved, lead) => saved == lead,
        };
        if !is_saved {
            self.saved_lead = self.disputed_lead;
        }
        (!is_saved).then_some(self.saved_lead)
    }

    pub fn note_pass(&mut self, now: Time) {
        if self.admitted_at.is_none() {
            (self.admitted_at, self.asks_outsiders_at) = (Some(now), now);
        }
    }

    /// Takes the map's count of orders to accept the clocks.
    pub fn note_orders(&mut self, now: Time, count: u64) {
        if count > self.order.map_or(self.clocks_accepted, |it| it.0) {
            self.order = Some((count, now));
        }
    }

    pub fn set_own(&mut self, WallClock { offset_micros }: WallClock) {
        if offset_micros.abs_diff(self.own) > TOLERANCE_MICROS as u64 {
            (self.is_settled, self.asked_at, self.asks_outsiders_at) = (false, None, Time::ZERO);
            self.foremost = None;
            for reading in self.readings.values_mut() {
                reading.foremost = None;
                reading.is_left |=
                    reading.clock.shown.distance(Span::point(self.own)) <= APART_MICROS;
            }
        }
        self.own = offset_micros;
    }

    pub fn own(&self) -> WallClock {
        WallClock { offset_micros: self.own }
    }

    /// While it isn't settled this is the last agreement, if there was one.
    pub fn clock(&self) -> Option<CellClock> {
        self.agreed.map(|span| CellClock {
            earliest: WallClock { offset_micros: span.least },
            doubt_millis: span.width().saturating_add(999) / 1000,
            lead_millis: self.foremost.map_or(0, |it| it.saturating_sub(span.least).max(0) / 1000),
            clocks_accepted: self.clocks_accepted,
        })
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// How far this server's own clock is ahead of its cell's. In doubt, that is the time which it last
    /// believed, or else the middle.
    pub fn skew_millis(&self) -> i64 {
        self.agreed.map_or(0, |span| {
            let believed = self.memory.filter(|_| span.width() > 0);
            self.own.saturating_sub(believed.map_or(span.middle(), |it| it.0)) / 1000
        })
    }

    fn is_urgent(&self) -> bool {
        let has_drifted = self.own.abs_diff(self.own_when_asked) > OWN_DRIFT_MICROS_MAX;
        let is_sure = self.is_settled && self.agreed.is_some_and(|span| span.width() == 0);
        !is_sure
            || has_drifted
            || self.awaits_prompt_answer
            || self.order.is_some()
            || self.is_alarmed
    }

    pub fn poll_timeout(&self) -> Time {
        let interval = if self.is_urgent() { URGENT_INTERVAL } else { ASK_INTERVAL + CHORE_GRACE };
        self.asked_at.map_or(Time::ZERO, |(_, last)| last + interval)
    }

    /// A regular round may begin early, if it is due by `horizon`.
    pub fn is_round_due(&self, now: Time, horizon: Time) -> bool {
        self.poll_timeout() <= if self.is_urgent() { now } else { horizon }
    }

    /// Whom to ask now, when a round is due.
    pub fn begin_round(
        &mut self,
        now: Time,
        peers: Vec<ServerId>,
        outsiders: Vec<ServerId>,
        tellers: Vec<ServerId>,
    ) -> Vec<ServerId> {
        let last = self.asked_at.filter(|_| !self.is_urgent()).map(|(_, last)| last);
        (self.was_calm, self.is_alarmed) = (false, false);
        self.asked_at.get_or_insert((now, now)).1 = now;
        self.own_when_asked = self.own;
        if now - self.agreed_at > AGREEMENT_SPAN {
            self.agreed = self.agreed.map(|span| span.aged(now - self.agreed_at));
            self.agreed_at = now;
        }
        // A silent server's last reading stays, since it may be of the only right clock.
        let is_outdated = |it: &Reading| it.is_left && now - it.asked_at > ANSWER_DELAY_MAX;
        self.readings.retain(|server, it| {
            it.majority = it.majority.filter(|_| !is_outdated(it));
            peers.contains(server)
                || (outsiders.contains(server) || tellers.contains(server)) && !is_outdated(it)
        });
        (self.peers, self.outsiders, self.tellers) = (peers, outsiders, tellers);
        self.find_foremost(now);
        if now < self.asks_outsiders_at {
            return self.peers.clone();
        }
        if let Some(asked) = last.and_then(|last| self.take_calm_turn(now, last)) {
            self.was_calm = true;
            return asked;
        }
        self.asks_outsiders_at = now + OUTSIDERS_INTERVAL;
        self.all_asked()
    }

    fn all_asked(&self) -> Vec<ServerId> {
        let mut asked = [&self.peers[..], &self.outsiders].concat();
        asked.extend(Vec::from_iter(self.tellers.iter().filter(|it| !asked.contains(it))));
        asked
    }

    /// The time to which it has leapt, and whom to tell at once. It is about to delete keys by that.
    pub fn poll_leap(&mut self, now: Time) -> Option<(i64, Vec<ServerId>)> {
        let agreed = self.agreed.filter(|_| std::mem::take(&mut self.has_leapt))?;
        Some((agreed.least.saturating_add_unsigned(now.micros), self.all_asked()))
    }

    /// Takes that from another server.
    pub fn handle_leap(&mut self, now: Time, from: ServerId, micros: i64) {
        if let Some(reading) = self.readings.get_mut(&from) {
            reading.foremost =
                reading.foremost.max(Some(micros.saturating_sub_unsigned(now.micros)));
            let foremost = reading.foremost;
            self.find_foremost(now);
            // After calm rounds, its reading may be too old to count there.
            self.foremost = self.foremost.max(foremost);
            self.end_calm_unless_all_agree();
        }
    }

    fn find_foremost(&mut self, now: Time) {
        let fresh = self.readings.values().filter(|it| now - it.asked_at <= AGREEMENT_SPAN);
        self.foremost = fresh.filter_map(|it| it.foremost).max();
    }

    pub fn answer(&self, now: Time, asked_at: Time) -> TimeOfDay {
        let at = |offset: i64| offset.saturating_add_unsigned(now.micros);
        let remembered_micros = self.own_clock(now).memory.map(|it| (at(it.least), at(it.most)));
        // Without a seat or a peer it deletes nothing, and its last agreement is only one clock's word.
        let mut peers = self.peers.iter().filter_map(|it| self.readings.get(it));
        let is_current = self.is_settled && peers.any(|it| now - it.asked_at <= AGREEMENT_SPAN);
        let foremost_micros = self.agreed.filter(|_| is_current).map(|it| at(it.least));
        let own_micros = at(self.own);
        TimeOfDay { asked_at, own_micros, remembered_micros, foremost_micros, tally: None }
    }

    /// Its answer to a teller's `tally`.
    pub fn vote(&self, now: Time, tally: Tally) -> TimeOfDay {
        let at = |offset: i64| offset.saturating_add_unsigned(now.micros);
        let last = Some(self.majorities()).filter(|it| !it.is_empty()).map(|it| median(&it));
        let majority_micros = last.map(|it| (at(it.least), at(it.most)));
        let answer = self.answer(now, tally.asked_at);
        TimeOfDay { tally: Some(Tally { majority_micros, ..tally }), ..answer }
    }

    fn majorities(&self) -> Vec<Span> {
        self.tellers.iter().filter_map(|it| self.readings.get(it)?.majority).collect()
    }

    pub fn handle_answer(&mut self, now: Time, from: ServerId, it: TimeOfDay) {
        let TimeOfDay { asked_at, own_micros, remembered_micros, foremost_micros, tally } = it;
        let is_fresh = now - asked_at <= ANSWER_DELAY_MAX;
        let Some((first_asked_at, _)) = self.asked_at else { return };
        let is_ours = (first_asked_at..=now).contains(&asked_at);
        let last = self.readings.get(&from);
        let is_latest = last.is_none_or(|last| last.asked_at < asked_at);
        let was_asked =
            [&self.peers, &self.outsiders, &self.tellers].iter().any(|it| it.contains(&from));
        if !(is_ours && is_latest && is_fresh && was_asked) {
            return;
        }
        let offsets = |micros| Span::read(micros, asked_at, now);
        let shown = offsets((own_micros, own_micros));
        // A late answer says little, so the last one still holds unless the two contradict each other.
        let known = last.and_then(|it| it.clock.shown.aged(now - it.asked_at).shared_with(shown));
        let first_heard_at = last.map_or(now, |it| it.first_heard_at);
        let (quickest, (count, recent)) = match last {
            Some(it) if it.recent.0 < MEASURING_ANSWERS => (it.quickest, it.recent),
            _ => (last.map_or(ROUND_TRIP_MAX, |it| it.recent.1), (0, ROUND_TRIP_MAX)),
        };
        let (quickest, recent) =
            (quickest.min(now - asked_at), (count + 1, recent.min(now - asked_at)));
        let is_measured = asked_at - first_heard_at >= MEASURING_SPAN;
        let clock = Clock {
            shown: known.unwrap_or(shown),
            memory: remembered_micros.map(offsets),
            round_trip_micros: if is_measured { quickest.as_micros() as i64 } else { 0 },
        };
        let is_counting = tally.is_some_and(|it| !it.is_complete);
        let kept = last.filter(|_| is_counting).and_then(|it| it.majority);
        self.readings.insert(
            from,
            Reading {
                asked_at,
                clock,
                is_left: false,
                first_heard_at,
                quickest,
                recent,
                foremost: foremost_micros.map(|it| it.saturating_sub_unsigned(now.micros)),
                majority: tally.and_then(|it| it.majority_micros).map(offsets).or(kept),
                is_counting,
            },
        );
        self.find_foremost(now);
        // The peers' earlier answers may be from before a freeze.
        let mut peers = self.peers.iter().filter_map(|it| self.readings.get(it));
        if peers.any(|it| it.asked_at >= asked_at) {
            self.agree(now);
        }
        self.end_calm_unless_all_agree();
    }

    /// What it tells its peers with every message of its replica. It shows a step back at once.
    pub fn earliest(&self, now: Time) -> Option<UnixMillis> {
        let agreed = self.clock()?.at(now).earliest;
        Some(if self.is_settled { agreed } else { agreed.min(self.own().at(now)) })
    }

    /// Takes that from a peer. It may put the time in doubt until the next answer.
    pub fn note_peers_time(&mut self, now: Time, time: UnixMillis) {
        let offset = time.0.saturating_mul(1000).saturating_sub_unsigned(now.micros);
        let Some(span) = &mut self.agreed else { return };
        // Each of the two may be off by the tolerance.
        if span.most.saturating_add(2 * TOLERANCE_MICROS) < offset {
            // This machine may have been frozen with both of its clocks.
            probe::hit("node: a peer's time of day was ahead");
            span.most = offset;
        } else if offset.max(self.own) < span.least.saturating_sub(2 * TOLERANCE_MICROS) {
            // The clocks that overruled its own may have been set back since.
            span.least = offset.max(self.own);
        }
    }

    fn own_clock(&self, now: Time) -> Clock {
        let memory = self.memory.map(|(offset, since)| Span::point(offset).aged(now - since));
        let saved = self.disputed_lead.map(|lead| Span::point(self.own.saturating_sub(lead)));
        Clock { shown: Span::point(self.own), memory: memory.or(saved), round_trip_micros: 0 }
    }

    fn clocks(&self, now: Time) -> Option<Clocks> {
        let (first_asked_at, _) = self.asked_at?;
        let mut readings = Vec::from_iter(self.peers.iter().filter_map(|it| self.readings.get(it)));
        readings.sort_by_key(|it| it.asked_at);
        let newer = readings.pop()?;
        let is_current = |it: &Reading| {
            it.asked_at >= first_asked_at && newer.asked_at - it.asked_at < ROUND_SPAN
        };
        Some(Clocks {
            own: self.own_clock(now),
            peer: newer.clock,
            third: readings.pop().map(|it| (it.clock, is_current(it))),
            outside: self
                .outsiders
                .iter()
                .filter_map(|it| Some(self.readings.get(it)?.clock))
                .collect(),
            majorities: self.majorities(),
        })
    }

    /// Whether it knows enough for its first verdict, by which keys may be deleted at once.
    fn has_heard_enough(&self, now: Time, clocks: &Clocks) -> bool {
        let is_heard = |it: &ServerId| self.readings.contains_key(it);
        let has_waited = |wait| self.admitted_at.is_some_and(|at| now - at >= wait);
        let has_heard_all = self.peers.iter().chain(&self.outsiders).all(is_heard);
        let tallies_wait = |it: &Reading| match it.is_counting {
            true => OPEN_TALLIES_WAIT,
            false => FIRST_TALLIES_WAIT,
        };
        let waits = self.tellers.iter().filter_map(|it| self.readings.get(it)).map(tallies_wait);
        let has_tallies = self.tellers.is_empty()
            || !clocks.majorities.is_empty()
            || has_waited(waits.max().unwrap_or(FIRST_ANSWERS_WAIT));
        clocks.peer.memory.is_some()
            || has_tallies && (has_heard_all || has_waited(FIRST_ANSWERS_WAIT))
    }

    /// Whether a `doubt` is only the width of a `reading` that fits the last agreement. That says no more than silence.
    fn is_only_late(&self, now: Time, reading: Span, doubt: Span) -> bool {
        let fits = |last: Span| {
            last.width() == 0 && reading.agrees_with(last) && reading.or(last).covers(doubt)
        };
        self.is_settled
            && now - self.agreed_at <= AGREEMENT_SPAN
            && doubt.width() > 0
            && self.agreed.is_some_and(fits)
    }

    fn agree(&mut self, now: Time) {
        let Some(clocks) = self.clocks(now) else { return };
        if self.agreed.is_none() && !self.has_heard_enough(now, &clocks) {
            return;
        }
        let newest = clocks.peer.shown;
        let (agreed, belief) = verdict(clocks);
        self.awaits_prompt_answer = self.is_only_late(now, newest, agreed);
        if self.awaits_prompt_answer {
            return;
        }
        self.remember(now, belief);
        let is_overruled = agreed.width() == 0 && agreed.least != self.own;
        if is_overruled {
            probe::hit("node: its cell overruled a server's time of day");
        } else if agreed.width() > 0 {
            probe::hit("node: the time of day was in doubt");
        }
        self.has_leapt |= self
            .agreed
            .is_none_or(|last| last.least.saturating_add(TOLERANCE_MICROS) < agreed.least);
        // Round trips differ, which must not make the time jitter.
        let is_near = |last: &Span| {
            last.width() == 0 && last.least.abs_diff(agreed.least) < TOLERANCE_MICROS as u64 / 2
        };
        self.agreed = self.agreed.filter(|last| is_overruled && is_near(last)).or(Some(agreed));
        (self.is_settled, self.agreed_at) = (true, now);
        if let Some((count, _)) = self.order.take_if(|it| now - it.1 >= ORDER_DELAY) {
            self.clocks_accepted = count;
        }
    }

    fn remember(&mut self, now: Time, belief: Belief) {
        let (offset, lead) = match belief {
            Belief::None => return,
            Belief::Firm(offset) => (offset, None),
            Belief::Disputed(offset) => (offset, Some(self.own.saturating_sub(offset))),
        };
        (self.memory, self.disputed_lead) = (Some((offset, now)), lead);
    }
}
