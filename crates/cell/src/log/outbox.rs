//! Batches this cell's messages for each other cell into one frame, and tracks which server to send
//! it to.
//!
//! A frame costs both servers a system call and the receiver a wake-up, so messages share one. Most
//! leave at the end of the turn that made them, such as all the answers to one round. Those that
//! only clean up after a move wait a while for a frame that is going the same way.
//!
//! Which server leads another cell is a guess. A wrong one costs a hop, or a retry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, Map, ServerId};

use crate::log::round::Pace;

/// How long a message that only cleans up after a move may wait. Guessed, as for the steps of a
/// round.
const CLEANUP_WAIT: Duration = Duration::from_millis(700);
/// A frame takes no more messages once it has about this much. Derived: one message is at most
/// seven sixteenths of the largest frame.
const FRAME_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(crate) struct Outbox {
    /// The frame that is being filled for each cell.
    open: BTreeMap<CellId, Frame>,
    ready: Vec<(CellId, Vec<MoveMessage>)>,
    /// No open frame is due before this.
    due: Time,
    leaders: BTreeMap<CellId, ServerId>,
    /// The cells whose next frame also goes by way of this cell's followers.
    detours: BTreeSet<CellId>,
}

#[derive(Debug)]
struct Frame {
    messages: Vec<MoveMessage>,
    bytes: usize,
    due: Time,
}

impl Default for Outbox {
    fn default() -> Self {
        Self {
            open: BTreeMap::new(),
            ready: Vec::new(),
            due: Time::NEVER,
            leaders: BTreeMap::new(),
            detours: BTreeSet::new(),
        }
    }
}

impl Outbox {
    /// Sends at the end of this turn.
    pub fn send(&mut self, to: CellId, message: MoveMessage) {
        self.add(to, message, Time::ZERO);
    }

    /// Confirms a step that was taken at `pace`. Unless somebody waits for the confirmation, it
    /// goes with the next frame to that cell, or by itself if none goes soon.
    pub fn confirm(&mut self, now: Time, to: CellId, message: MoveMessage, pace: Pace) {
        if matches!(pace, Pace::Now | Pace::Ordered) {
            return self.send(to, message);
        }
        // Lazy frames leave together, so that they wake this server once.
        let due = self.open.values().next().map_or(Time::ZERO, |frame| frame.due);
        self.add(to, message, if due > now { due } else { now + CLEANUP_WAIT });
    }

    fn add(&mut self, to: CellId, message: MoveMessage, due: Time) {
        let frame = self.open.entry(to).or_insert(Frame { messages: Vec::new(), bytes: 0, due });
        frame.bytes += message.rough_bytes();
        frame.due = frame.due.min(due);
        frame.messages.push(message);
        self.due = self.due.min(due);
        if frame.bytes >= FRAME_BYTES {
            self.ready.extend(self.open.remove(&to).map(|frame| (to, frame.messages)));
            self.due = Time::ZERO;
        }
    }

    /// The frames that are to leave now.
    pub fn take_due(&mut self, now: Time) -> Vec<(CellId, Vec<MoveMessage>)> {
        if now >= self.due {
            let due = self.open.extract_if(.., |_, frame| frame.due <= now);
            self.ready.extend(due.map(|(cell, frame)| (cell, frame.messages)));
            self.due = self.open.values().map(|frame| frame.due).min().unwrap_or(Time::NEVER);
        }
        std::mem::take(&mut self.ready)
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }

    /// `leader` has just sent a message as the leader of `cell`.
    pub fn heard(&mut self, cell: CellId, leader: ServerId) {
        self.leaders.insert(cell, leader);
    }

    /// The server that is taken to lead `cell`.
    pub fn leader_of(&self, map: &Map, cell: CellId) -> Option<ServerId> {
        let servers = map.cell(cell)?.seats.servers;
        let guess = self.leaders.get(&cell).filter(|guess| servers.contains(guess));
        Some(*guess.unwrap_or(&servers[0]))
    }

    /// Slots have no home until what is sent to `cell` next arrives, and this server's own links may be at fault.
    pub fn add_detour(&mut self, cell: CellId) {
        self.detours.insert(cell);
    }

    pub fn take_detour(&mut self, cell: CellId) -> bool {
        self.detours.remove(&cell)
    }

    /// `cell` hasn't answered for the `attempt`th time: try each of its seats in turn. The attempt
    /// picks the seat, because if each of several unanswered moves advanced a shared counter, they
    /// could skip the live seat every time.
    pub fn try_next_seat(&mut self, map: &Map, cell: CellId, attempt: u32) {
        if let Some(entry) = map.cell(cell) {
            self.leaders.insert(cell, entry.seats.servers[attempt as usize % 3]);
        }
    }
}
