//! Spares the node a turn, or most of one, after a message that has left it little to do.
//!
//! Every message needs a whole turn, unless its kind is listed here. A listed one must also have left the node's
//! [`Outlook`] as it was. So a new kind of message, or a new part, needs nothing from this file. Every ping brings a whole
//! turn, so a part that has no timer gets one as often as ever.

use huddle_base::planted::{self, Bug};
use huddle_base::{CellClock, Time};
use huddle_wire::ConnectionId;
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::founding::{Affiliation, Sender};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, Position, RaftMessage, ReplicaMessage};
use huddle_wire::vouching::FenceMessage;

use super::Node;

/// What must follow an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// Nothing, though there may be output.
    None,
    /// [`Node::advance_briefly`].
    Brief,
    /// [`Node::advance`].
    Whole,
}

/// All that the listed messages can change outside the cell, and that a turn would act on.
#[derive(PartialEq, Eq)]
struct Outlook {
    affiliation: Affiliation,
    may_serve: bool,
    clock: Option<CellClock>,
    timeouts: (Time, Option<Time>, Option<Time>),
}

impl Node {
    /// Does [`Node::handle_peer`], and says what must follow.
    #[must_use]
    pub fn receive(&mut self, now: Time, sender: Sender, message: PeerMessage) -> Turn {
        let (least, is_answer) = least_turn(&message);
        // An empty server may be invited, or its call may end a wait.
        let is_listed = least < Turn::Whole && sender.cluster_id.is_some();
        let before = is_listed.then(|| self.outlook()).flatten();
        let resting = is_answer.then(|| self.resting_at(now)).flatten();
        self.handle_peer(now, sender, message);
        if before.is_none() || before != self.outlook() {
            Turn::Whole
        } else if resting.is_some() && resting == self.resting_at(now) {
            Turn::None
        } else {
            least
        }
    }

    /// Does [`Node::handle_request`], and says what must follow.
    #[must_use]
    pub fn receive_request(&mut self, now: Time, from: ConnectionId, request: Request) -> Turn {
        let is_read = matches!(request.body, RequestBody::Read(_));
        let last_index = self.cell().map_or(0, |cell| cell.replica().last_index());
        self.handle_request(now, from, request);
        match self.cell() {
            Some(cell) if is_read && !cell.have_reads_left_work() => Turn::None,
            // A whole turn follows when the write's entry is applied.
            Some(cell) if is_read || cell.replica().last_index() > last_index => Turn::Brief,
            _ => Turn::Whole,
        }
    }

    /// Does what a cell's disk or a [`Turn::Brief`] has left to do. Says whether that was enough: otherwise
    /// [`Node::advance`] must follow. No timer may be due.
    #[must_use]
    pub fn advance_briefly(&mut self, now: Time) -> bool {
        if self.replicas.are_stopped() || self.stopping.is_some() || self.replicas.has_unseated() {
            return false;
        }
        self.note_any_pause(now);
        self.advanced_at = now;
        let is_enough = self.cell_mut().is_some_and(|cell| cell.advance_briefly(now));
        self.collect_outputs();
        is_enough
            && self.to_self.is_empty()
            && self.replicas.heartbeat_state(now) == self.heartbeat_state
    }

    /// [`Node::receive`] for tests, with turns before and after. The error says what a spared turn would have done.
    pub fn receive_and_check(
        &mut self,
        now: Time,
        sender: Sender,
        message: PeerMessage,
    ) -> Result<Turn, String> {
        // A turn bounds its work, so the next may do more though nothing has come.
        let is_at_rest =
            least_turn(&message).0 < Turn::Whole && (0..3).any(|_| self.try_turn(now).is_ok());
        let (timeout, received) = (self.poll_timeout(), message.clone());
        match self.receive(now, sender, message) {
            turn if turn == Turn::Whole || !is_at_rest => return Ok(turn),
            Turn::None if self.poll_timeout() < timeout => Err("set a timer".into()),
            Turn::Brief if !self.advance_briefly(now) || self.poll_timeout() <= now => {
                return Ok(Turn::Whole);
            }
            _ => self.try_turn(now).map(|()| Turn::None),
        }
        .map_err(|it| format!("{it}, after {received:?}"))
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

    fn resting_at(&self, now: Time) -> Option<(Position, Time)> {
        self.cell()?.replica().resting_at(now)
    }

    /// None while anything needs a turn.
    fn outlook(&self) -> Option<Outlook> {
        (self.to_self.is_empty() && !self.replicas.are_stopped()).then(|| Outlook {
            affiliation: self.affiliation(),
            may_serve: self.may_serve(),
            clock: self.time_of_day.clock(),
            timeouts: (
                self.time_of_day.poll_timeout(),
                self.reached.poll_timeout(),
                self.collector.poll_timeout(),
            ),
        })
    }
}

/// The least that such a message needs, and whether it is a follower's answer, which may need none.
fn least_turn(message: &PeerMessage) -> (Turn, bool) {
    match message {
        PeerMessage::Greeting { .. }
        | PeerMessage::Reached(..)
        | PeerMessage::AskStamps(_)
        | PeerMessage::CollectStamps(..)
        | PeerMessage::AskTimeOfDay { .. }
        | PeerMessage::TimeOfDay(_)
        | PeerMessage::ClockVote(_) => (Turn::None, false),
        PeerMessage::Issued(_)
        | PeerMessage::Collected(..)
        | PeerMessage::ToHolder(_)
        | PeerMessage::Fence(FenceMessage::Present { .. }) => (Turn::Brief, false),
        PeerMessage::Cell {
            message: CellMessage::Replica(ReplicaMessage::Linked { body, .. }),
            ..
        } => match body {
            Body::Pong { .. } | Body::Raft(RaftMessage::Accepted { .. }) => (Turn::Brief, true),
            _ if planted::is_on(Bug::SpareDueTurn) => (Turn::None, false),
            Body::AskLogEnd { .. } => (Turn::None, false),
            Body::LogEnd { .. } | Body::Raft(RaftMessage::Append { .. }) => (Turn::Brief, false),
            _ => (Turn::Whole, false),
        },
        _ => (Turn::Whole, false),
    }
}
