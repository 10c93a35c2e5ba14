//! How far each client is ahead of the gateway, and which of its reads are refused for that.
//!
//! A command *lags* by the time from its own arrival to its connection's latest arrival, as
//! [`Shedding`] explains. A client that waits for its replies makes no lag, however deep its
//! pipeline. One client that never stops sending is slowed, since its connection gets only its
//! turn. But when several lag badly, the gateway is offered more than it can do, and their backlog
//! would outlast the surge many times over. So their old reads are refused.
//!
//! Invariants: a write is never refused here, and nothing is while few connections lag. This module
//! does no I/O.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use huddle_client::Shedding;
use huddle_wire::Time;

/// This many lagging connections are more than one client's bulk job. Guessed.
const LAGGING_CONNECTIONS_MIN: usize = 4;
/// A connection counts as lagging for this long after it was seen to. Guessed: one turn, at worst.
const LAGGING_FOR: Duration = Duration::from_secs(1);
/// Arrivals closer together than this count as one. Guessed: a tenth of the shortest lag that matters.
const ARRIVAL_GAP_MIN: Duration = Duration::from_millis(10);
/// The most arrivals that a connection remembers. Later ones are joined. Derived: several times the
/// longest lag that matters.
const ARRIVALS_MAX: usize = 256;
/// A client that sends this much this quickly, from idle, has a pipeline ready rather than a stream
/// of separate requests. Guessed: 10,000 queries a second on one connection are less.
const BULK_BYTES: u64 = 1 << 20;
const BULK_WITHIN: Duration = Duration::from_millis(50);

/// When one connection's unparsed bytes came.
#[derive(Debug, Default)]
pub struct Arrivals {
    /// For each arrival, the bytes received by its end, and its time. The oldest comes first.
    marks: VecDeque<(u64, Time)>,
    /// The bytes received since the client last had every reply, and when the first came.
    received_bytes: u64,
    began_at: Time,
    latest_at: Time,
    /// Since when the socket has not been emptied. What is left in it may be that old.
    held_back_since: Option<Time>,
    is_bulk: bool,
}

impl Arrivals {
    /// `bytes` have been read. `is_held_back` says that more may have been left in the socket.
    pub fn note_read(&mut self, now: Time, bytes: usize, is_held_back: bool) {
        if self.received_bytes == 0 {
            self.began_at = now;
        }
        self.received_bytes += bytes as u64;
        self.latest_at = now;
        self.is_bulk |= self.received_bytes >= BULK_BYTES && now - self.began_at <= BULK_WITHIN;
        let arrived_at = self.held_back_since.unwrap_or(now);
        self.held_back_since = is_held_back.then_some(arrived_at);
        let is_full = self.marks.len() == ARRIVALS_MAX;
        match self.marks.back_mut() {
            Some((end, at)) if is_full || arrived_at - *at < ARRIVAL_GAP_MIN => {
                *end = self.received_bytes;
            }
            _ => self.marks.push_back((self.received_bytes, arrived_at)),
        }
    }

    /// When the command that was parsed last had come whole, if `unparsed_bytes` follow it.
    pub fn time_of_parsed(&mut self, unparsed_bytes: usize) -> Time {
        let parsed_bytes = self.received_bytes - unparsed_bytes as u64;
        while self.marks.pop_front_if(|&mut (end, _)| end < parsed_bytes).is_some() {}
        self.marks.front().map_or(self.latest_at, |&(_, at)| at)
    }

    pub fn lag(&self, arrived_at: Time) -> Duration {
        if self.is_bulk { Duration::ZERO } else { self.latest_at - arrived_at }
    }

    /// Every command so far has been answered, and no other has come.
    pub fn note_caught_up(&mut self) {
        self.marks.clear();
        self.marks.shrink_to(4);
        (self.received_bytes, self.held_back_since, self.is_bulk) = (0, None, false);
    }
}

/// Whether the gateway as a whole is offered more than it can do.
#[derive(Debug, Default)]
pub struct Overload(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The connections that were last seen to lag badly, and when. The oldest comes first.
    lagging: VecDeque<(u64, Time)>,
    shedding: Shedding,
}

impl Overload {
    /// A connection's oldest read lags by `lag`. Says whether its old reads are to be refused.
    pub fn should_shed(&self, now: Time, connection: u64, lag: Duration) -> bool {
        if !Shedding::is_too_old(lag) {
            return false;
        }
        let State { lagging, shedding } =
            &mut *self.0.lock().expect("no holder of the lock panics");
        if Shedding::shows_overload(lag) {
            lagging.retain(|&(other, at)| other != connection && now - at < LAGGING_FOR);
            lagging.push_back((connection, now));
            if lagging.len() == LAGGING_CONNECTIONS_MIN {
                lagging.pop_front();
                shedding.begin(now);
            }
        }
        shedding.is_in_spell(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(1000 + millis)
    }

    /// The lag of the first byte, in milliseconds, after these reads of (time, bytes, held back).
    fn first_lag(reads: &[(u64, usize, bool)]) -> u128 {
        let mut arrivals = Arrivals::default();
        reads.iter().for_each(|&(millis, bytes, held)| arrivals.note_read(at(millis), bytes, held));
        let unparsed_bytes = reads.iter().map(|read| read.1).sum::<usize>() - 1;
        let arrived_at = arrivals.time_of_parsed(unparsed_bytes);
        arrivals.lag(arrived_at).as_millis()
    }

    #[test]
    fn a_stream_lags_and_a_pipeline_doesnt() {
        assert_eq!(first_lag(&[(0, 100, false), (400, 100, false), (800, 100, false)]), 800);
        assert_eq!(first_lag(&[(0, 500_000, false)]), 0);
        assert_eq!(first_lag(&[(0, 100, false), (5, 2 << 20, true), (9000, 2 << 20, true)]), 0);
    }

    #[test]
    fn what_was_left_in_the_socket_is_as_old_as_the_last_read_that_could_have_taken_it() {
        let mut arrivals = Arrivals::default();
        arrivals.note_read(at(0), 100, true);
        arrivals.note_read(at(700), 100, false);
        arrivals.note_read(at(900), 100, false);
        assert_eq!(arrivals.time_of_parsed(100), at(0));
        assert_eq!(arrivals.time_of_parsed(0), at(900));
    }

    #[test]
    fn reads_are_shed_only_while_several_connections_lag_badly() {
        let (overload, [short, long]) =
            (Overload::default(), [200, 700].map(Duration::from_millis));
        assert!((0..100).all(|connection| !overload.should_shed(at(0), connection, short)));
        assert!((0..100).all(|turn| !overload.should_shed(at(turn), turn % 3, long)));
        assert!(overload.should_shed(at(100), 3, long));
        assert!(overload.should_shed(at(200), 9, short));
        assert!(!overload.should_shed(at(200), 9, Duration::ZERO));
        assert!(!overload.should_shed(at(60_000), 9, long));
    }
}
