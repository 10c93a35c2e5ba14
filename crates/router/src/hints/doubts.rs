//! Signs that a server's reply has belied.
//!
//! The key may only be on its way back after a write, and a sign that is dropped isn't announced again. So the
//! router asks the server what it now says of the key, on the peer port.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::signs::SignRequest;
use huddle_wire::{KeyHash, ServerId};

/// Any more are dropped, and will arise again if they matter. Guessed.
const DOUBTS_MAX: usize = 256;
/// The least time between requests. Guessed.
const INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(crate) struct Doubts {
    signs: BTreeSet<(ServerId, KeyHash)>,
    /// Servers are asked in turn.
    last_asked: ServerId,
    next_at: Time,
}

impl Doubts {
    pub fn add(&mut self, doubt: (ServerId, KeyHash)) {
        if self.signs.len() < DOUBTS_MAX {
            self.signs.insert(doubt);
        }
    }

    pub fn due(&self) -> Time {
        if self.signs.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// Takes over `new` ones, and gives the request that is due.
    pub fn advance(&mut self, now: Time, new: Self) -> Option<SignRequest> {
        new.signs.into_iter().for_each(|doubt| self.add(doubt));
        if now < self.due() {
            return None;
        }
        let next = self.signs.iter().find(|it| it.0 > self.last_asked);
        let &(server, _) = next.or(self.signs.first())?;
        (self.last_asked, self.next_at) = (server, now + INTERVAL);
        let hashes = self.signs.extract_if(.., |it| it.0 == server).map(|it| it.1);
        Some(SignRequest::Keys(server, hashes.collect()))
    }
}
