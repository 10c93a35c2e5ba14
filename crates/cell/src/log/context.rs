//! What every part of a cell works with: the replica, the applied state, the map, and the outbox.
//!
//! It also has the helpers that propose entries and queue output. It decides nothing itself.
//!
//! Invariant: `proposals` is in the order of the log. Only this file changes it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::{CellClock, Time, UnixMillis};
use huddle_copies::Claim;
use huddle_replica::{Position, ProposeError, Replica};
use huddle_state::{CellTime, Command, ItemKey, Location, SlotRole, State, Step};
use huddle_wire::control::Notice;
use huddle_wire::data::{Refusal, Reply, ReplyBody};
use huddle_wire::enrolment::Floor;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::{CellId, CellStage, ConnectionId, KeyHash, Map, MoveId, RequestId, ServerId};

use crate::CellConfig;
use crate::log::adopting::Adopting;
use crate::log::fetching::Fetching;
use crate::log::outbox::Outbox;
use crate::log::pause::Pause;
use crate::log::proposal::{Purpose, Requester};
use crate::log::reached::Reached;
use crate::log::read_locks::ReadLocks;
use crate::log::round::{Pace, Round};
use crate::log::space::Space;
use crate::stamps::Stamps;

/// No move begins or is staged while this many entries wait to be applied. Guessed.
const BACKLOG_ENTRIES_MAX: usize = 256;

pub(crate) struct Context {
    pub config: CellConfig,
    pub replica: Replica,
    pub state: State,
    pub map: Arc<Map>,
    pub clock: CellClock,
    /// The last change to the cell's time that it has proposed, and what that makes of it.
    pub proposed_time: Option<(Position, CellTime)>,
    /// The latest time of day at which the leader is known to have had no entry that this table lacks.
    pub idle_through: UnixMillis,
    /// What that will be, once this entry has been applied.
    pub idle_after: Option<(u64, UnixMillis)>,
    pub outbox: Outbox,
    round: Round,
    outputs: VecDeque<Output>,
    pub fetching: Fetching,
    pub space: Space,
    pub pause: Pause,
    pub read_locks: ReadLocks,
    pub stamps: Stamps,
    pub adopting: Adopting<Requester>,
    /// The last entry by which it made placeholders for missing keys, and the bytes that were then unapplied.
    pub unapplied_places: (u64, u64),
    pub reached: Reached,
    /// The last entry whose lack of room may not last: it was proposed under a capacity below the promised one, or by
    /// an earlier leader, or guests are leaving for it. Its write is tried again.
    pub cramped_through: u64,
    /// This replica's entries that aren't applied yet, in order. The replica bounds them.
    proposals: VecDeque<(Position, Purpose)>,
    /// Whether the replica has been handed an entry since it last advanced.
    has_proposed: bool,
    /// How many keys routers' writes have brought into the log since the last sweep of expired items.
    pub keys_since_sweep: usize,
    /// The highest clock that it has seen in a commit's rank.
    pub rank_clock: u64,
    /// When it last decided a commit that took effect, or began to lead.
    pub decided_at: Time,
    /// How busy this server has lately been, in thousandths.
    pub load: u32,
    /// As of the last entry that is tracked.
    pub floor: Floor,
    /// The connections that have many replies unsent.
    pub backed_up_routers: Vec<ConnectionId>,
}

impl Context {
    pub fn new(config: CellConfig, replica: Replica, map: Arc<Map>) -> Self {
        Self {
            state: State::load(config.id, replica.table()),
            clock: CellClock::UNKNOWN,
            proposed_time: None,
            idle_through: UnixMillis(0),
            idle_after: None,
            outbox: Outbox::default(),
            round: Round::default(),
            outputs: VecDeque::new(),
            fetching: Fetching::default(),
            space: Space::default(),
            pause: Pause::default(),
            read_locks: ReadLocks::default(),
            stamps: Stamps::new(config.history_bytes),
            adopting: Adopting::new(),
            unapplied_places: (0, 0),
            reached: Reached::default(),
            cramped_through: 0,
            proposals: VecDeque::new(),
            has_proposed: false,
            keys_since_sweep: 0,
            rank_clock: 0,
            decided_at: Time::ZERO,
            load: 0,
            floor: Floor::default(),
            backed_up_routers: Vec::new(),
            config,
            replica,
            map,
        }
    }

    pub fn propose(&mut self, command: &Command, purpose: Purpose) -> Result<(), ProposeError> {
        let position = self.propose_untracked(command)?;
        self.proposals.push_back((position, purpose));
        Ok(())
    }

    /// Proposes a client's writes, which will handle about `work_bytes`.
    pub fn propose_writes(
        &mut self,
        command: &Command,
        work_bytes: usize,
        purpose: Purpose,
    ) -> Result<Position, ProposeError> {
        let position =
            self.replica.propose_work(work_bytes, command.encode_in(self.state.format.version))?;
        self.has_proposed = true;
        self.proposals.push_back((position, purpose));
        Ok(position)
    }

    /// Proposes an entry whose outcome nobody is to be told.
    pub fn propose_untracked(&mut self, command: &Command) -> Result<Position, ProposeError> {
        let position = self.replica.propose(command.encode_in(self.state.format.version))?;
        self.has_proposed = true;
        Ok(position)
    }

    /// Has those of the items adopted that are staged here and proven to be released. Returns the last entry
    /// that does so, if there is one. Only a leader may call it.
    pub fn adopt_released<'a>(
        &mut self,
        keys: impl Iterator<Item = (&'a [u8], Option<MoveId>)>,
    ) -> Option<Position> {
        let (mut last, mut new) = (None, Vec::new());
        for (key, proof) in keys.take_while(|_| !self.state.incoming.is_empty()) {
            let location = self.state.find_unowned(self.replica.table(), ItemKey::new(key), proof);
            let Location::Released(id, _) = location else { continue };
            let item = (id, Bytes::copy_from_slice(key));
            match self.adopting.entries.get(&item) {
                Some(&entry) => last = last.max(Some(entry)),
                None => new.push(item),
            }
        }
        if new.is_empty() {
            return last;
        }
        let entry = self.propose_untracked(&Command::Round(vec![Step::Adopt(new.clone())])).ok()?;
        self.adopting.entries.extend(new.into_iter().map(|item| (item, entry)));
        Some(entry)
    }

    /// Whether an entry has been proposed since [`Self::take_has_proposed`] was last called.
    pub fn has_proposed(&self) -> bool {
        self.has_proposed
    }

    pub fn take_has_proposed(&mut self) -> bool {
        std::mem::take(&mut self.has_proposed)
    }

    /// Why each of this replica's unapplied entries was proposed.
    pub fn proposals(&self) -> impl ExactSizeIterator<Item = &Purpose> {
        self.proposals.iter().map(|(_, purpose)| purpose)
    }

    /// Notes that an entry has been applied. Returns its purpose, if this replica proposed it.
    pub fn conclude_proposal(&mut self, term: u64, index: u64) -> Option<Purpose> {
        // Terms never fall along a log, so what an earlier term proposed and is still waiting for
        // will never be applied.
        while let Some((_, purpose)) = self.proposals.pop_front_if(|(at, _)| at.term < term) {
            if let Some(requester) = purpose.requester() {
                self.refuse(requester, Refusal::NotLeader);
            }
        }
        let own = self.proposals.pop_front_if(|(at, _)| (at.term, at.index) == (term, index));
        own.map(|(_, purpose)| purpose)
    }

    /// The table has been replaced, so what became of this replica's entries can't be known.
    pub fn abandon_proposals(&mut self) {
        for (_, purpose) in std::mem::take(&mut self.proposals) {
            if let Some(requester) = purpose.requester() {
                self.reply(requester, ReplyBody::Unknown);
            }
        }
    }

    /// Drops the steps that have not been proposed.
    pub fn abandon_round(&mut self) {
        self.round = Round::default();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When the replica, the round or the outbox is next due.
    pub fn poll_timeout(&self) -> Time {
        self.replica.poll_timeout().min(self.round.poll_timeout()).min(self.outbox.poll_timeout())
    }

    /// Adds a step of a move to the round.
    pub fn add_step(&mut self, now: Time, step: Step, pace: Pace) {
        self.add_release(now, (step, Claim::default()), pace);
    }

    /// The same for one that takes items away. The round keeps its claim until the step is in the log.
    pub fn add_release(&mut self, now: Time, step: (Step, Claim), pace: Pace) {
        self.round.add(now, step, pace);
        if self.round.is_full() {
            self.end_round_if_due(now, false);
        }
    }

    /// `shares_write` says that a client's write is about to be synced.
    pub fn end_round_if_due(&mut self, now: Time, shares_write: bool) {
        if shares_write || now >= self.round.poll_timeout() {
            let mut round = std::mem::take(&mut self.round);
            round.end_if_due(now, shares_write, |it| self.propose(it, Purpose::Moves).is_ok());
            self.round = round;
        }
    }

    /// The pace of the steps that finish a move from `source`. A drain waits for them.
    pub fn cleanup_pace(&self, source: CellId) -> Pace {
        let is_draining = self.stage_of(source) == Some(CellStage::Draining);
        if is_draining { Pace::Ordered } else { Pace::Cleanup }
    }

    /// Whether moves may ask more of the log. Clients' writes have priority, so steps are refused
    /// first.
    pub fn may_add_steps(&self) -> bool {
        self.proposals.len() < BACKLOG_ENTRIES_MAX && !self.round.was_refused()
    }

    /// Whether the backlog of entries has reached half of the limit in [`Self::may_add_steps`].
    pub fn is_log_busy(&self) -> bool {
        self.proposals.len() >= BACKLOG_ENTRIES_MAX / 2 || self.round.was_refused()
    }

    pub fn reply(&mut self, requester: Requester, body: ReplyBody) {
        if requester.connection == Requester::NOBODY.connection {
            return;
        }
        let (term, leader) = (self.replica.term(), self.replica.leader());
        let reply = Reply {
            id: requester.id,
            term,
            leader,
            load: self.load,
            waited_millis: 0,
            cutoffs: None,
            floor: self.floor,
            body,
        };
        self.outputs.push_back(Output::Reply(requester.connection, reply));
    }

    pub fn refuse(&mut self, requester: Requester, refusal: Refusal) {
        self.reply(requester, ReplyBody::Refused(refusal));
    }

    pub fn notify(&mut self, connection: ConnectionId, notice: Notice) {
        if connection != Requester::NOBODY.connection {
            self.outputs.push_back(Output::Notice(connection, notice));
        }
    }

    pub fn notify_not_leader(&mut self, connection: ConnectionId, id: Option<RequestId>) {
        self.notify(connection, Notice::NotLeader { id, leader: self.replica.leader() });
    }

    /// Sends to another replica of this cell.
    pub fn send(&mut self, to: ServerId, message: CellMessage) {
        self.send_to_server(to, PeerMessage::Cell { cell: self.state.id, message });
    }

    pub fn send_to_server(&mut self, to: ServerId, message: PeerMessage) {
        self.outputs.push_back(Output::Peer(to, message));
    }

    pub fn send_to_leader(&mut self, message: CellMessage) {
        if let Some(leader) = self.replica.leader().filter(|&leader| leader != self.config.me) {
            self.send(leader, message);
        }
    }

    /// Sends the frames that are due, each to the server that is taken to lead its cell.
    pub fn flush_outbox(&mut self, now: Time) {
        for (cell, messages) in self.outbox.take_due(now) {
            let Some(to) = self.outbox.leader_of(&self.map, cell) else { continue };
            if self.outbox.take_detour(cell) {
                self.send_by_followers(cell, to, &messages);
            }
            self.send_frame(cell, to, messages);
        }
    }

    /// Each follower sends to another server of `cell`, so that no one server is on every way.
    fn send_by_followers(&mut self, cell: CellId, tried: ServerId, messages: &[MoveMessage]) {
        let me = self.config.me;
        let Some(theirs) = self.map.cell(cell).map(|it| it.seats.servers) else { return };
        let followers = self.replica.seats().servers.into_iter().filter(|&it| it != me);
        for (follower, to) in followers.zip(theirs.into_iter().filter(|&it| it != tried)) {
            self.send(follower, CellMessage::Detour { cell, to, messages: messages.to_vec() });
        }
    }

    /// Sends to the server `to` of another cell. Its answers come back to this server.
    pub fn send_frame(&mut self, cell: CellId, to: ServerId, messages: Vec<MoveMessage>) {
        let (from, term, sender) = (self.state.id, self.replica.term(), self.config.me);
        let message = CellMessage::Move { from, term, sender, messages };
        self.outputs.push_back(Output::Peer(to, PeerMessage::Cell { cell, message }));
    }

    /// Whether a backup or a query wants the key to stay as it is.
    pub fn keeps_still(&self, key: &[u8]) -> bool {
        self.pause.is_on() || self.read_locks.has(key)
    }

    /// What new bytes must fit in.
    pub fn capacity_bytes(&self) -> u64 {
        self.state.totals.capacity_bytes
    }

    /// Whether that is below the promised one, as it is while an order to lower it may yet be refused.
    pub fn has_unpromised_capacity(&self) -> bool {
        self.capacity_bytes() < self.map.promised.capacity_bytes
    }

    pub fn stage_of(&self, cell: CellId) -> Option<CellStage> {
        self.map.cell(cell).map(|entry| entry.stage)
    }

    pub fn is_draining(&self) -> bool {
        self.stage_of(self.state.id) == Some(CellStage::Draining)
    }

    /// An item's home as far as this replica knows. Where the map and this cell's log disagree on
    /// whether this cell is the home, the log is right.
    pub fn home(&self, hash: KeyHash) -> CellId {
        let mapped = self.map.home(hash);
        match self.state.slots.role(hash.slot()) {
            Some(SlotRole::Home { .. }) => self.state.id,
            Some(SlotRole::GoneTo(cell)) if mapped == self.state.id => cell,
            _ => mapped,
        }
    }
}
