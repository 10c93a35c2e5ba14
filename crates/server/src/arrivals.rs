//! Measures how long each request of one connection has waited since it reached this machine.
//!
//! A server that is short of CPU has its queue in its sockets. The kernel knows only when a socket's latest bytes came,
//! but each request says when it was sent, by its router's clock. So whenever a read empties the socket, its last
//! request shows the *transit*: the time on the way, plus the difference between the clocks. That dates the others.
//!
//! Invariant: no wait begins before the socket was last seen empty. This module does no I/O.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::data::Stamp;

/// The kernel isn't asked about a shorter wait. Derived: above one tick of its clock.
const CHECKED_WAIT_MIN: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub struct Arrivals {
    /// When one request was sent, and when it arrived.
    transit: Option<(Stamp, Time)>,
    /// When the last bytes of the latest read came, if the kernel has said.
    read_arrived_at: Option<Time>,
    waits_begin_at: Time,
}

impl Arrivals {
    /// No request has waited for this server until now: there was none, or its router wasn't taking replies.
    pub fn note_no_wait(&mut self, now: Time) {
        self.waits_begin_at = now;
    }

    /// The socket has been read, and `first` was there. `quiet_for` gives the age of the read's last bytes.
    pub fn note_read(
        &mut self,
        now: Time,
        first: Stamp,
        quiet_for: impl FnOnce() -> Option<Duration>,
    ) {
        let is_prompt =
            self.transit.is_some() && self.wait_of(now, first, false) < CHECKED_WAIT_MIN;
        self.read_arrived_at =
            if is_prompt { None } else { quiet_for().map(|age| before(now, age)) };
    }

    /// The wait of a request. `ends_read` says that no byte was read behind it.
    pub fn wait_of(&mut self, now: Time, sent: Stamp, ends_read: bool) -> Duration {
        let usual_arrival = self.transit.and_then(|(other, at)| {
            let age = Stamp::of(now).since(Stamp::of(at + sent.since(other)));
            (age < Stamp::SPAN / 2).then(|| before(now, age))
        });
        let known_arrival = self.read_arrived_at.filter(|_| ends_read || self.transit.is_none());
        let arrived_at = known_arrival.or(usual_arrival).unwrap_or(now);
        self.transit = Some((sent, arrived_at));
        now - arrived_at.max(self.waits_begin_at)
    }
}

fn before(time: Time, span: Duration) -> Time {
    Time::ZERO + (time - Time::ZERO).saturating_sub(span)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// The waits of requests that were sent at these times, took `way` to arrive, and are read together.
    fn waits(arrivals: &mut Arrivals, sent: &[u64], way: u64, read: u64) -> Vec<u128> {
        let (stamp, last) = (|millis| Stamp::of(at(millis + 65_000)), sent[sent.len() - 1]);
        arrivals.note_read(at(read), stamp(sent[0]), || Some(at(read) - at(last + way)));
        let waits = sent.iter().map(|&it| arrivals.wait_of(at(read), stamp(it), it == last));
        let waits = waits.map(|it| it.as_millis()).collect();
        arrivals.note_no_wait(at(read));
        waits
    }

    #[test]
    fn each_request_waits_from_its_own_arrival_and_distance_is_no_wait() {
        let arrivals = &mut Arrivals::default();
        assert_eq!(waits(arrivals, &[100], 1, 131), [30]);
        assert_eq!(waits(arrivals, &[500, 550, 599], 1, 600), [99, 49, 0]);
        assert_eq!(waits(arrivals, &[1000], 300, 1300), [0]);
        assert_eq!(waits(arrivals, &[2000, 2040], 300, 2350), [50, 10]);
        assert_eq!(waits(arrivals, &[3000], 1, 3001), [0]);
        assert_eq!(waits(arrivals, &[500_000, 500_020], 1, 500_031), [30, 10]);
    }

    #[test]
    fn a_router_that_takes_no_replies_makes_no_wait() {
        let arrivals = &mut Arrivals::default();
        waits(arrivals, &[100], 1, 101);
        arrivals.note_no_wait(at(898));
        assert_eq!(waits(arrivals, &[200, 300], 1, 900), [2, 2]);
    }
}
