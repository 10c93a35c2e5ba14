//! The orders that a leader has taken and not answered yet. Each gets exactly one answer.
//!
//! An order that can't be carried out *yet* waits a little, because a new leader hasn't heard from
//! everyone, and a cell may be between leaders. An order is confirmed only once it is committed.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_wire::control::Notice;
use huddle_wire::coordination::Order;
use huddle_wire::peer::Output;
use huddle_wire::{ConnectionId, RequestId, ServerId, Time};

use crate::layout::Draft;
use crate::orders::{Objection, Survey};

/// How long an order may wait for its objection to pass.
const PATIENCE: Duration = Duration::from_secs(3);
const WAITING_MAX: usize = 64;

struct Pending {
    connection: ConnectionId,
    id: RequestId,
    order: Order,
    deadline: Time,
}

impl Pending {
    fn answer(&self, result: Result<(), String>) -> Output {
        Output::Notice(self.connection, Notice::Ordered { id: self.id, result })
    }

    fn turn_away(&self, leader: Option<ServerId>) -> Output {
        Output::Notice(self.connection, Notice::NotLeader { id: Some(self.id), leader })
    }
}

#[derive(Default)]
pub(crate) struct Docket {
    waiting: Vec<Pending>,
    /// The orders that the round in flight carries out.
    obeyed: Vec<Pending>,
    vacating: Option<ServerId>,
}

impl Docket {
    /// Takes an order, or returns its refusal.
    pub fn add(
        &mut self,
        now: Time,
        connection: ConnectionId,
        id: RequestId,
        order: Order,
    ) -> Option<Output> {
        let pending = Pending { connection, id, order, deadline: now + PATIENCE };
        if self.waiting.len() >= WAITING_MAX {
            return Some(pending.answer(Err("too many orders are waiting".into())));
        }
        self.waiting.push(pending);
        None
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The server that a waiting order wants out of its cell.
    pub fn vacating(&self) -> Option<ServerId> {
        self.vacating
    }

    /// Carries out what can be, and refuses what never will.
    pub fn work_through(
        &mut self,
        survey: Survey<'_>,
        draft: &mut Draft<'_>,
        outputs: &mut VecDeque<Output>,
    ) {
        self.vacating = None;
        for pending in std::mem::take(&mut self.waiting) {
            // One server at a time, lest two of one cell stop serving for the same spare.
            if matches!(pending.order, Order::Replace(_)) && self.vacating.is_some() {
                self.waiting.push(pending);
                continue;
            }
            let overdue = survey.now >= pending.deadline;
            match survey.obey(draft, &pending.order, overdue) {
                Ok(()) => self.obeyed.push(pending),
                Err(Objection::NotYet(_)) if !overdue => self.waiting.push(pending),
                Err(Objection::Never(reason) | Objection::NotYet(reason)) => {
                    outputs.push_back(pending.answer(Err(reason)));
                }
                Err(Objection::Occupied(server)) => {
                    self.vacating = Some(server);
                    self.waiting.push(pending);
                }
            }
        }
    }

    pub fn round_committed(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.obeyed.drain(..).map(|pending| pending.answer(Ok(()))));
    }

    /// The round never entered the log, so its orders may safely be given again.
    pub fn round_refused(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.obeyed.drain(..).map(|pending| pending.turn_away(None)));
    }

    /// Answers everything, because the leader is deposed.
    pub fn abandon(self, successor: Option<ServerId>, outputs: &mut VecDeque<Output>) {
        let unknown = "the coordinator changed leaders: the order may or may not be carried out";
        outputs.extend(self.obeyed.iter().map(|pending| pending.answer(Err(unknown.into()))));
        outputs.extend(self.waiting.iter().map(|pending| pending.turn_away(successor)));
    }
}
