//! Spares the node a turn after a message that has left it nothing to do.
//!
//! Every message needs a turn, unless its kind is listed here. A listed one must also have left the node's
//! [`Outlook`] as it was. So a new kind of message, or a new part, needs nothing from this file.

use huddle_base::planted::{self, Bug};
use huddle_base::{CellClock, Time};
use huddle_wire::founding::{Affiliation, Sender};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, Position, RaftMessage, ReplicaMessage};

use super::Node;

/// All that the listed messages can change, and that a turn would act on.
#[derive(PartialEq, Eq)]
struct Outlook {
    affiliation: Affiliation,
    may_serve: bool,
    clock: Option<CellClock>,
    timeouts: (Time, Option<Time>),
    /// Only for a follower's answer.
    log: Option<(Position, Time)>,
}

impl Node {
    /// Does [`Node::handle_peer`], and says whether [`Node::advance`] must follow. There may be output either way.
    #[must_use]
    pub fn receive(&mut self, now: Time, sender: Sender, message: PeerMessage) -> bool {
        let before = self.outlook_for(now, &message);
        self.handle_peer(now, sender, message);
        let after = |before: &Outlook| self.outlook(now, before.log.is_some());
        before.is_none_or(|before| Some(&before) != after(&before).as_ref())
    }

    /// The same for tests, with turns before and after. The error says what a spared turn would have done.
    pub fn receive_and_check(
        &mut self,
        now: Time,
        sender: Sender,
        message: PeerMessage,
    ) -> Result<bool, String> {
        // A turn bounds its work, so the next may do more though nothing has come.
        let is_at_rest =
            self.outlook_for(now, &message).is_some() && (0..3).any(|_| self.try_turn(now).is_ok());
        let (timeout, received) = (self.poll_timeout(), message.clone());
        let needs_turn = self.receive(now, sender, message);
        match needs_turn || !is_at_rest {
            true => Ok(needs_turn),
            false if self.poll_timeout() < timeout => {
                Err(format!("set a timer, after {received:?}"))
            }
            false => {
                self.try_turn(now).map(|()| false).map_err(|it| format!("{it}, after {received:?}"))
            }
        }
    }

    /// Takes a turn, which should do nothing.
    fn try_turn(&mut self, now: Time) -> Result<(), String> {
        let log = |node: &Self| node.cell().map(|it| (it.replica().applied(), it.replica().last()));
        let (sent, log_before, timeout) = (self.outputs.len(), log(self), self.poll_timeout());
        self.advance(now);
        if self.outputs.len() > sent {
            Err(format!("sent {:?}", self.outputs.back()))
        } else if log(self) != log_before {
            Err("changed its log".into())
        } else if timeout <= now || self.poll_timeout() < timeout {
            Err("set a timer".into())
        } else {
            Ok(())
        }
    }

    /// None if that message needs a turn, whatever it does.
    fn outlook_for(&self, now: Time, message: &PeerMessage) -> Option<Outlook> {
        match message {
            PeerMessage::Greeting { .. }
            | PeerMessage::Reached(..)
            | PeerMessage::AskStamps(_)
            | PeerMessage::AskTimeOfDay { .. }
            | PeerMessage::TimeOfDay(_)
            | PeerMessage::ClockVote(_) => self.outlook(now, false),
            PeerMessage::Cell {
                message: CellMessage::Replica(ReplicaMessage::Linked { body, .. }),
                ..
            } => match body {
                Body::Pong { .. } | Body::Raft(RaftMessage::Accepted { .. }) => {
                    self.outlook(now, true)
                }
                _ => planted::is_on(Bug::SpareDueTurn).then(|| self.outlook(now, false))?,
            },
            _ => None,
        }
    }

    /// None while anything needs a turn.
    fn outlook(&self, now: Time, of_log: bool) -> Option<Outlook> {
        let log = if of_log { Some(self.cell()?.replica().resting_at(now)?) } else { None };
        (self.to_self.is_empty() && !self.replicas.are_stopped()).then(|| Outlook {
            affiliation: self.affiliation(),
            may_serve: self.may_serve(),
            clock: self.time_of_day.clock(),
            timeouts: (self.time_of_day.poll_timeout(), self.reached.poll_timeout()),
            log,
        })
    }
}
