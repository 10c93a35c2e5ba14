//! The time of day on which two servers of a cell agree. Keys expire by it, so that one wrong clock
//! neither deletes them early nor keeps them late.
//!
//! Each server asks its two peers for their time, and takes the median of the three. A reading is
//! a span, as wide as the round trip, and a server's own clock counts as right if a span holds it.
//! If only one peer answers, and disagrees, the clock that goes on from the last agreement wins:
//! the monotonic clocks have carried that forward, and they can only have lost time. With no such
//! memory at either, the earlier clock wins.
//!
//! After a start, or a step of its own clock, a server can't tell whether that is wrong or has just
//! been set right, as after a freeze. It serves nobody until a peer has answered.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, WallClock, probe};
use huddle_wire::ServerId;
use huddle_wire::peer::{PeerMessage, TimeOfDay};
use huddle_wire::snapshot::CLOCK_TOLERANCE_MILLIS;

const TOLERANCE_MICROS: i64 = CLOCK_TOLERANCE_MILLIS * 1000;
/// Guessed. A wrong clock is noticed at once, and the interval only bounds how old a reading is.
const ASK_INTERVAL: Duration = Duration::from_secs(2);
/// The same while nobody is served. Guessed: under a router's wait before it asks again.
const URGENT_INTERVAL: Duration = Duration::from_millis(50);
/// A reading is used for this long after it was asked for. Derived: two may be lost.
const READING_AGE_MAX: Duration = Duration::from_secs(7);

/// A peer's clocks, each as the least offset from our monotonic clock that it may have.
struct Reading {
    asked_at: Time,
    own: i64,
    agreed: Option<i64>,
    round_trip_micros: i64,
}

/// Times of day are offsets from the monotonic clock, in microseconds.
#[derive(Default)]
pub(crate) struct AgreedTime {
    own: i64,
    /// None before the first agreement.
    agreed: Option<i64>,
    /// Whether a peer has answered since the last step of `own`.
    is_settled: bool,
    /// When the first question since that step was asked. Answers to earlier ones don't count.
    first_asked_at: Option<Time>,
    next_ask_at: Time,
    readings: BTreeMap<ServerId, Reading>,
}

impl AgreedTime {
    pub fn set_own(&mut self, WallClock { offset_micros }: WallClock) {
        if offset_micros.abs_diff(self.own) > TOLERANCE_MICROS as u64 {
            *self = Self { agreed: self.agreed, ..Self::default() };
        } else if self.agreed == Some(self.own) {
            self.agreed = Some(offset_micros);
        }
        self.own = offset_micros;
    }

    pub fn own(&self) -> WallClock {
        WallClock { offset_micros: self.own }
    }

    /// While it isn't settled this is the last agreement, if there was one.
    pub fn clock(&self) -> Option<WallClock> {
        self.agreed.map(|offset_micros| WallClock { offset_micros })
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// How far this server's own clock is ahead of its cell's.
    pub fn skew_millis(&self) -> i64 {
        self.agreed.map_or(0, |agreed| self.own.saturating_sub(agreed) / 1000)
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_ask_at
    }

    /// The question for both peers, if it is time to ask.
    pub fn poll_question(&mut self, now: Time) -> Option<PeerMessage> {
        if now < self.next_ask_at {
            return None;
        }
        self.first_asked_at.get_or_insert(now);
        self.next_ask_at = now + if self.is_settled { ASK_INTERVAL } else { URGENT_INTERVAL };
        Some(PeerMessage::AskTimeOfDay { asked_at: now })
    }

    pub fn answer(&self, now: Time, asked_at: Time) -> PeerMessage {
        let at = |offset: i64| offset.saturating_add_unsigned(now.micros);
        let (own_micros, agreed_micros) = (at(self.own), self.agreed.map(at));
        PeerMessage::TimeOfDay(TimeOfDay { asked_at, own_micros, agreed_micros })
    }

    /// Takes an answer from one of the cell's other two `seats`.
    pub fn handle_answer(&mut self, now: Time, seats: &[ServerId], from: ServerId, it: TimeOfDay) {
        let TimeOfDay { asked_at, own_micros, agreed_micros } = it;
        let is_fresh = |asked_at: Time| now - asked_at <= READING_AGE_MAX;
        let is_ours = self.first_asked_at.is_some_and(|first| (first..=now).contains(&asked_at));
        let is_latest = self.readings.get(&from).is_none_or(|last| last.asked_at < asked_at);
        if !(is_ours && is_latest && is_fresh(asked_at) && seats.contains(&from)) {
            return;
        }
        let offset = |micros: i64| micros.saturating_sub_unsigned(now.micros);
        let (own, agreed) = (offset(own_micros), agreed_micros.map(offset));
        let round_trip_micros = (now - asked_at).as_micros() as i64;
        self.readings.insert(from, Reading { asked_at, own, agreed, round_trip_micros });
        self.readings.retain(|peer, reading| seats.contains(peer) && is_fresh(reading.asked_at));

        let agreed = self.agreement();
        if agreed != self.own {
            probe::hit("node: its cell overruled a server's time of day");
        }
        // Round trips differ, which must not make the time jitter.
        let is_near = |last: &i64| last.abs_diff(agreed) < TOLERANCE_MICROS as u64 / 2;
        self.agreed =
            self.agreed.filter(|last| agreed != self.own && is_near(last)).or(Some(agreed));
        self.is_settled = true;
    }

    fn agreement(&self) -> i64 {
        let nearest = |reading: &Reading| {
            let latest = reading.own.saturating_add(reading.round_trip_micros + TOLERANCE_MICROS);
            self.own.clamp(reading.own.saturating_sub(TOLERANCE_MICROS), latest)
        };
        match Vec::from_iter(self.readings.values())[..] {
            [one, other] => {
                let mut all = [self.own, nearest(one), nearest(other)];
                all.sort_unstable();
                all[1]
            }
            [only] => match self.agreed.max(only.agreed) {
                Some(last) => std::cmp::min_by_key(self.own, nearest(only), |it| it.abs_diff(last)),
                None => self.own.min(nearest(only)),
            },
            _ => unreachable!("a cell has two other seats, and one has just answered"),
        }
    }
}
