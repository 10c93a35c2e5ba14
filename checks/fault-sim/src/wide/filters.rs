//! What a plot does to the messages between servers: it loses, holds or records some kinds of them.

use huddle_base::probe;
use huddle_wire::founding::Sender;
use huddle_wire::moves::{Decision, MoveMessage};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};

use super::plots::Roles;
use crate::checks::survival::{answer_in, replica_message};
use crate::world::{Event, World};

/// Later ones are lost.
const KEPT_MESSAGES_MAX: usize = 2000;

/// Which messages a filter takes.
#[derive(Clone, Copy, Debug)]
pub(super) enum Kind {
    Any,
    Maps,
    /// Maps, and the coordinator's replies, which ask for seats to be vacated and disks deleted.
    News,
    Hellos,
    Welcomes,
    Pongs,
    Grants,
    /// A source's word that a move has released nothing.
    Cancellations,
}

/// What it does with them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    Lose,
    Hold,
    Record,
}

struct Filter {
    from: Roles,
    to: Roles,
    kind: Kind,
    effect: Effect,
}

#[derive(Default)]
pub(super) struct Filters {
    in_force: Vec<Filter>,
    kept: Vec<(Sender, usize, PeerMessage)>,
}

impl Kind {
    fn takes(self, message: &PeerMessage) -> bool {
        use ReplicaMessage::{Hello, Linked};
        match (self, replica_message(message).map(|(_, it)| it)) {
            (Self::Any, _)
            | (Self::Hellos, Some(Hello { .. }))
            | (Self::Pongs, Some(Linked { body: Body::Pong { .. }, .. })) => true,
            (Self::Grants, Some(Linked { body: Body::Ping(ping), .. })) => ping.grant.is_some(),
            (Self::Welcomes, Some(message)) => answer_in(message).is_some(),
            (Self::Cancellations, _) => match message {
                PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. } => messages.iter().any(
                    |it| matches!(it, MoveMessage::Settle { decision, .. } if *decision == Decision::CANCELLED),
                ),
                _ => false,
            },
            (Self::Maps, _) => matches!(message, PeerMessage::Map(_)),
            (Self::News, _) => {
                matches!(message, PeerMessage::Map(_) | PeerMessage::HeartbeatReply(_))
            }
            _ => false,
        }
    }
}

impl World {
    pub(super) fn add_filter(&mut self, from: Roles, to: Roles, kind: Kind, effect: Effect) {
        self.tally.faults += 1;
        self.wide_mut().filters.in_force.push(Filter { from, to, kind, effect });
        self.redraw_routes();
    }

    pub(super) fn remove_filters(&mut self) {
        self.wide_mut().filters.in_force.clear();
    }

    pub(super) fn release_messages(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.wide_mut().filters.kept) {
            probe::hit("sim: a kept message was released");
            let event = Event::Peer { from, to, message: Box::new(message) };
            self.schedule_within(self.scenario.latency_max, event);
        }
    }

    /// Whether a message that one machine sends to another goes on its way now.
    pub fn passes_filters(
        &mut self,
        from: usize,
        sender: Sender,
        to: usize,
        message: &PeerMessage,
    ) -> bool {
        if self.wide.is_none() {
            return true;
        }
        let taking = self.filters_between(from, to).filter(|it| it.kind.takes(message));
        let Some(effect) = taking.map(|it| it.effect).next() else { return true };
        let kept = &mut self.wide_mut().filters.kept;
        if effect != Effect::Lose && kept.len() < KEPT_MESSAGES_MAX {
            kept.push((sender, to, message.clone()));
        }
        effect == Effect::Record
    }

    /// Whether all that one machine sends to another is lost.
    pub(super) fn loses_everything(&self, from: usize, to: usize) -> bool {
        self.filters_between(from, to)
            .any(|it| matches!((it.kind, it.effect), (Kind::Any, Effect::Lose)))
    }

    /// The latest first.
    fn filters_between(&self, from: usize, to: usize) -> impl Iterator<Item = &Filter> {
        let (from, to) = (self.roles_of(from), self.roles_of(to));
        let filters = self.wide().filters.in_force.iter().rev();
        filters.filter(move |it| it.from & from != 0 && it.to & to != 0)
    }
}
