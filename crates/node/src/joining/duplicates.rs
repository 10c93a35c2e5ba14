//! Keeps two machines that were given one server id from both acting as that server.
//!
//! Both would hold its seat, and a group of three would have four voters. So a server listens to one
//! address for each id, and takes another only once that one has been silent for a while. A restart
//! at the same address isn't delayed. A server that has had no chance to listen, because it has just
//! started, been paused or begun to coordinate, counts the silence of the map's addresses from then.
//!
//! This only keeps the two from taking turns. A replica that is heard again after another has had
//! its seat rejoins by itself, which is what keeps writes safe.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_coordinator::SILENCE;
use huddle_wire::founding::Sender;
use huddle_wire::{KeyHash, ServerEntry, ServerId};

/// Derived: the most servers that a map lists.
const SERVERS_MAX: usize = 16_384;
/// Guessed: often enough to be seen in a log, and too seldom to fill it.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

struct Heard {
    address_hash: u64,
    at: Time,
    /// When a message really came, and wasn't only expected.
    spoke_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Duplicates {
    heard: BTreeMap<ServerId, Heard>,
    warning: Option<ServerId>,
    next_warning: Time,
}

impl Duplicates {
    /// Notes that a message has come, and says whether it may be acted on.
    pub fn admit(&mut self, now: Time, sender: Sender) -> bool {
        let Sender { server, address_hash, .. } = sender;
        let known = self.heard.get(&server);
        if self.is_taken(now, sender) {
            probe::hit("node: ignored a second server with one id");
            if now >= self.next_warning {
                (self.warning, self.next_warning) = (Some(server), now + WARNING_INTERVAL);
            }
            return false;
        }
        if known.is_some() || self.heard.len() < SERVERS_MAX {
            self.heard.insert(server, Heard { address_hash, at: now, spoke_at: Some(now) });
        }
        true
    }

    /// Whether another machine has lately spoken under the sender's id.
    pub fn is_taken(&self, now: Time, sender: Sender) -> bool {
        let known = self.heard.get(&sender.server);
        known.is_some_and(|it| it.address_hash != sender.address_hash && now - it.at < SILENCE)
    }

    /// The servers from which a message has lately come.
    pub fn heard_lately(&self, now: Time) -> impl Iterator<Item = ServerId> {
        let is_recent = move |it: &Heard| it.spoke_at.is_some_and(|at| now - at < SILENCE);
        self.heard.iter().filter(move |(_, it)| is_recent(it)).map(|(&server, _)| server)
    }

    /// Acts as if these servers had just been heard at their addresses.
    pub fn expect<'a>(&mut self, now: Time, servers: impl Iterator<Item = &'a ServerEntry>) {
        let heard =
            |it: &ServerEntry| Heard { address_hash: address_hash(it), at: now, spoke_at: None };
        self.heard.extend(servers.map(|server| (server.id, heard(server))));
    }

    /// Takes note that this server has just stood still, so that nobody's silence counts.
    pub fn note_pause(&mut self, now: Time) {
        self.heard.values_mut().for_each(|heard| heard.at = now);
    }

    pub fn take_warning(&mut self) -> Option<ServerId> {
        self.warning.take()
    }
}

/// What a server's handshakes say of its address.
pub(crate) fn address_hash(server: &ServerEntry) -> u64 {
    KeyHash::of(server.peer_address.as_bytes()).0
}
