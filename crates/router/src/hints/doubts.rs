//! Signs that a server's reply has belied.
//!
//! The key may only be on its way back after a write, and a sign that is dropped isn't announced again. So the
//! router asks the server what it now says of the key, on the peer port. Every router that reads a popular key
//! doubts it at the same time, so the more routers there are, the less often each may ask any one server.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::signs::SignRequest;
use huddle_wire::{KeyHash, ServerId};

/// Any more are dropped, and will arise again if they matter. Guessed.
const DOUBTS_MAX: usize = 256;
/// The least time between requests. Guessed.
const INTERVAL: Duration = Duration::from_millis(10);
/// A turn of all doubted servers lasts at least this long for each of the cluster's routers. Derived: a server is
/// then asked at most 400 times a second.
const TURN_PER_ROUTER: Duration = Duration::from_micros(2500);

#[derive(Debug, Default)]
pub(crate) struct Doubts {
    signs: BTreeSet<(ServerId, KeyHash)>,
    /// Servers are asked in turn.
    last_asked: Option<ServerId>,
    next_at: Time,
    next_turn_at: Time,
}

impl Doubts {
    pub fn add(&mut self, doubt: (ServerId, KeyHash)) {
        if self.signs.len() < DOUBTS_MAX {
            self.signs.insert(doubt);
        }
    }

    pub fn due(&self) -> Time {
        match self.signs.last() {
            None => Time::NEVER,
            Some(&(server, _)) if Some(server) > self.last_asked => self.next_at,
            Some(_) => self.next_at.max(self.next_turn_at),
        }
    }

    /// Takes over `new` ones, and gives the request that is due in a cluster of so many `routers`.
    pub fn advance(&mut self, now: Time, new: Self, routers: u32) -> Option<SignRequest> {
        new.signs.into_iter().for_each(|doubt| self.add(doubt));
        if now < self.due() {
            return None;
        }
        let next = self.signs.iter().find(|it| Some(it.0) > self.last_asked);
        let &(server, _) = next.or(self.signs.first())?;
        if next.is_none() || self.last_asked.is_none() {
            self.next_turn_at = now + TURN_PER_ROUTER * routers;
        }
        (self.last_asked, self.next_at) = (Some(server), now + INTERVAL);
        let hashes = self.signs.extract_if(.., |it| it.0 == server).map(|it| it.1);
        Some(SignRequest::Keys(server, hashes.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each of three servers is asked in 4 s, if all are doubted in every millisecond.
    fn questions(routers: u32) -> [u32; 3] {
        let (mut doubts, mut asked) = (Doubts::default(), [0; 3]);
        for millis in 0..4000 {
            (0..3).for_each(|server| doubts.add((ServerId(server), KeyHash(7))));
            let now = Time::ZERO + Duration::from_millis(millis);
            if let Some(request) = doubts.advance(now, Doubts::default(), routers) {
                asked[request.server().0 as usize] += 1;
            }
        }
        asked
    }

    #[test]
    fn all_routers_together_ask_a_server_at_most_400_times_a_second() {
        assert_eq!(questions(1), [134, 133, 133]);
        assert_eq!(questions(400), [4; 3]);
    }
}
