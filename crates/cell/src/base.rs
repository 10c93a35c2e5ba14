//! What every part of a cell works with: the replica, the applied state, the map, and the outbox.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_replica::{Position, ProposeError, Replica};
use huddle_wire::control::Notice;
use huddle_wire::data::{Refusal, Reply, ReplyBody};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::{CellId, CellStage, ConnectionId, KeyHash, Map, RequestId, ServerId, Time};

use crate::CellConfig;
use crate::mail::Mail;
use crate::purpose::{Asker, Errand, Purpose};
use crate::round::{Pace, Round};
use crate::state::{Command, State, Step, Tenure};

pub(crate) struct Base {
    pub config: CellConfig,
    pub replica: Replica,
    pub state: State,
    pub map: Arc<Map>,
    pub mail: Mail,
    pub round: Round,
    pub errands: Vec<Errand>,
    pub now: Time,
    pub outputs: VecDeque<Output>,
    /// This replica's entries that aren't applied yet, in order. The replica bounds them.
    pub proposals: VecDeque<(Position, Purpose)>,
    /// Whether the replica has been handed an entry since it last advanced.
    pub has_proposed: bool,
    /// Items a second that this server has lately served.
    pub load: u32,
}

impl Base {
    pub fn new(config: CellConfig, replica: Replica, map: Arc<Map>) -> Self {
        Self {
            state: State::load(config.id, replica.table()),
            mail: Mail::default(),
            round: Round::default(),
            errands: Vec::new(),
            now: Time::ZERO,
            outputs: VecDeque::new(),
            proposals: VecDeque::new(),
            has_proposed: false,
            load: 0,
            config,
            replica,
            map,
        }
    }

    pub fn propose(&mut self, command: &Command, purpose: Purpose) -> Result<(), ProposeError> {
        let position = self.replica.propose(command.encode())?;
        self.proposals.push_back((position, purpose));
        self.has_proposed = true;
        Ok(())
    }

    /// Proposes for the leader's own work, and says whether the entry is in the log.
    pub fn propose_errand(&mut self, command: &Command, errand: Errand) -> bool {
        self.propose(command, Purpose::Leader(errand)).is_ok()
    }

    pub fn reply(&mut self, asker: Asker, body: ReplyBody) {
        let (term, leader) = (self.replica.term(), self.replica.leader());
        let quorum_stamp = self.replica.quorum_stamp();
        let reply = Reply { id: asker.id, term, quorum_stamp, leader, load: self.load, body };
        self.outputs.push_back(Output::Reply(asker.connection, reply));
    }

    pub fn refuse(&mut self, asker: Asker, refusal: Refusal) {
        self.reply(asker, ReplyBody::Refused(refusal));
    }

    pub fn notify(&mut self, connection: ConnectionId, notice: Notice) {
        self.outputs.push_back(Output::Notice(connection, notice));
    }

    pub fn notify_not_leader(&mut self, connection: ConnectionId, id: Option<RequestId>) {
        self.notify(connection, Notice::NotLeader { id, leader: self.replica.leader() });
    }

    /// Sends to another replica of this cell.
    pub fn send(&mut self, to: ServerId, message: CellMessage) {
        let message = PeerMessage::Cell { cell: self.state.id, message };
        self.outputs.push_back(Output::Peer(to, message));
    }

    pub fn send_to_leader(&mut self, message: CellMessage) {
        if let Some(leader) = self.replica.leader().filter(|&leader| leader != self.config.me) {
            self.send(leader, message);
        }
    }

    /// Sends to whichever server is taken to lead `cell`.
    pub fn send_move(&mut self, cell: CellId, message: MoveMessage) {
        self.mail.send(cell, message);
    }

    pub fn post_mail(&mut self, now: Time) {
        for (cell, messages) in self.mail.take_due(now) {
            let Some(to) = self.mail.leader_of(&self.map, cell) else { continue };
            let message =
                CellMessage::Move { from: self.state.id, sender: self.config.me, messages };
            self.outputs.push_back(Output::Peer(to, PeerMessage::Cell { cell, message }));
        }
    }

    /// Adds a step to the next round.
    pub fn add_step(&mut self, step: Step, errand: Errand) -> bool {
        let pace = match step {
            Step::Repoint { .. } | Step::Close { .. } => Pace::Tidying,
            Step::BeginHandover { .. } | Step::ReleaseSlots { .. } => Pace::Now,
            Step::Begin { reason: huddle_wire::policy::Reason::Order, .. } => Pace::Ordered,
            _ => Pace::Paying(30.0 * step.size().0 as f32),
        };
        self.round.add(self.now, step, pace);
        self.errands.push(errand);
        if self.round.is_full() {
            self.end_round(self.now, false);
        }
        true
    }

    pub fn end_round(&mut self, now: Time, shares_write: bool) {
        if let Some(steps) = self.round.take_due(now, shares_write) {
            let errands = std::mem::take(&mut self.errands);
            _ = self.propose(&Command::Round(steps), Purpose::Round(errands));
        }
    }

    /// What new bytes must fit in.
    pub fn capacity_bytes(&self) -> u64 {
        self.state.totals.capacity_bytes
    }

    pub fn stage_of(&self, cell: CellId) -> Option<CellStage> {
        self.map.cell(cell).map(|entry| entry.stage)
    }

    pub fn is_draining(&self) -> bool {
        self.stage_of(self.state.id) == Some(CellStage::Draining)
    }

    /// An item's home as far as this replica knows. Its own log outranks the map about itself.
    pub fn home(&self, hash: KeyHash) -> CellId {
        let mapped = self.map.home(hash);
        match self.state.slots.tenure(hash.slot()) {
            Some(Tenure::Home { .. }) => self.state.id,
            Some(Tenure::GoneTo(cell)) if mapped == self.state.id => cell,
            _ => mapped,
        }
    }
}
