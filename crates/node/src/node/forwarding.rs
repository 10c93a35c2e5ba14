//! Reaching the coordinator's leader by way of another host, when the link to the leader is broken.
//!
//! A server whose heartbeat gets no reply turns to all three hosts. Those that follow pass its heartbeats
//! and reports on, and the leader's answers go back the same way. An operator asks for that expressly.
//!
//! Invariants: nothing is passed on twice, and an order that is repeated on the way is carried out once.

use std::collections::{BTreeMap, VecDeque};

use huddle_base::{Time, probe};
use huddle_coordinator::{Coordinator, SILENCE};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Question;
use huddle_wire::founding::Sender;
use huddle_wire::peer::{CellMessage, Forwarded, Output, PeerMessage};
use huddle_wire::{ConnectionId, RequestId, ServerId};

use super::Node;

/// Guessed: far more than are ever under way at once.
const QUESTIONS_MAX: usize = 1024;
/// A question's nonce serves the leader as a connection's id. No real one is in this range.
const NONCES: std::ops::Range<u64> = 1 << 62..1 << 63;

#[derive(Default)]
pub(super) struct Forwarding {
    /// As the leader: the host by which each server of the map was last heard, and when.
    routes: BTreeMap<ServerId, (ServerId, Time)>,
    /// As the leader: the nonces of the latest questions, and the hosts that passed them on.
    taken: VecDeque<(u64, ServerId)>,
    /// As a follower: the nonces of the questions that it has passed on, and who asked them.
    passed: VecDeque<(u64, ConnectionId)>,
    passed_count: u64,
}

impl Forwarding {
    /// What must also go by way of a host, if `output` is the coordinator's answer to something that did.
    pub fn answer(&self, now: Time, output: &Output) -> Option<(ServerId, Forwarded)> {
        let route = |to| self.routes.get(to).filter(|&&(_, at)| now - at < SILENCE).map(|it| it.0);
        match output {
            Output::Peer(to, PeerMessage::HeartbeatReply(reply)) => {
                Some((route(to)?, Forwarded::HeartbeatReply { to: *to, reply: reply.clone() }))
            }
            Output::Peer(to, PeerMessage::Cell { cell, message }) if is_directive(message) => {
                Some((
                    route(to)?,
                    Forwarded::Directive { to: *to, cell: *cell, message: message.clone() },
                ))
            }
            _ => None,
        }
    }
}

fn is_directive(message: &CellMessage) -> bool {
    matches!(message, CellMessage::Directive(_) | CellMessage::DirectiveWithShare { .. })
}

fn remember<T>(questions: &mut VecDeque<T>, question: T) {
    if questions.len() == QUESTIONS_MAX {
        questions.pop_front();
    }
    questions.push_back(question);
}

impl Node {
    /// The coordinator's leader, if this server is a host that follows it.
    pub(super) fn followed_host(&self) -> Option<ServerId> {
        self.coordinator()?.replica().leader().filter(|&leader| leader != self.id())
    }

    pub(super) fn forward(&mut self, to: ServerId, forwarded: Forwarded) {
        self.send(to, PeerMessage::Forwarded(Box::new(forwarded)));
    }

    /// Sends a notice down a connection, or to the host that passed its question on.
    pub(super) fn notify(&mut self, to: ConnectionId, notice: Notice) {
        if !NONCES.contains(&to.0) {
            self.outputs.push_back(Output::Notice(to, notice));
        } else if let Some(&(nonce, host)) = self.forwarding.taken.iter().rfind(|it| it.0 == to.0) {
            self.forward(host, Forwarded::Answer { nonce, notice });
        }
    }

    /// Passes an operator's question on, or takes it as usual if this server follows no leader.
    pub(super) fn forward_question(
        &mut self,
        now: Time,
        connection: ConnectionId,
        id: RequestId,
        question: Question,
    ) {
        let Some(leader) = self.followed_host() else {
            return self.handle_control(now, connection, Control::asking(id, question));
        };
        self.forwarding.passed_count += 1;
        let number = self.membership.incarnation().wrapping_add(self.forwarding.passed_count);
        let nonce = NONCES.start + number % (NONCES.end - NONCES.start);
        remember(&mut self.forwarding.passed, (nonce, connection));
        self.forward(leader, Forwarded::Question { nonce, id, question });
    }

    pub(super) fn handle_forwarded(&mut self, now: Time, from: ServerId, forwarded: Forwarded) {
        match forwarded {
            Forwarded::Heartbeat(sender, it) => {
                self.hear_through(now, from, sender, PeerMessage::Heartbeat(it))
            }
            Forwarded::Report(sender, it) => {
                self.hear_through(now, from, sender, PeerMessage::Report(it))
            }
            Forwarded::HeartbeatReply { to, reply } if to == self.id() => {
                if self.membership.note_reply(&reply) {
                    self.obey_coordinator(now, from, reply);
                }
            }
            Forwarded::HeartbeatReply { to, .. } => self.forward(to, forwarded),
            Forwarded::Directive { to, cell, message } if is_directive(&message) => {
                self.send(to, PeerMessage::Cell { cell, message });
            }
            Forwarded::Question { nonce, id, question }
                if NONCES.contains(&nonce)
                    && self.forwarding.taken.iter().all(|it| it.0 != nonce) =>
            {
                remember(&mut self.forwarding.taken, (nonce, from));
                self.handle_control(now, ConnectionId(nonce), Control::asking(id, question));
            }
            Forwarded::Answer { nonce, notice } => {
                let passed = &mut self.forwarding.passed;
                let asked =
                    passed.iter().position(|it| it.0 == nonce).and_then(|it| passed.remove(it));
                self.outputs.extend(asked.map(|(_, asker)| Output::Notice(asker, notice)));
            }
            Forwarded::Directive { .. } | Forwarded::Question { .. } => {}
        }
    }

    fn hear_through(&mut self, now: Time, host: ServerId, sender: Sender, message: PeerMessage) {
        if !self.coordinator().is_some_and(Coordinator::leads) {
            return;
        }
        probe::hit("node: the coordinator hears a server by way of a host");
        if self.map().is_some_and(|map| map.server(sender.server).is_some()) {
            self.forwarding.routes.insert(sender.server, (host, now));
        }
        self.handle_peer(now, sender, message);
    }
}
