//! The orders that a leader has taken and not answered yet. Each gets exactly one answer.
//!
//! An order that can't be carried out *yet* waits a little, because a new leader hasn't heard from
//! everyone, and a cell may be between leaders. An order is confirmed only once it is committed.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::Output;
use huddle_wire::{ConnectionId, RequestId, ServerId, Time};

use crate::layout::Draft;
use crate::orders::{Objection, Survey};

/// How long an order may wait for its objection to pass.
const PATIENCE: Duration = Duration::from_secs(3);
const WAITING_MAX: usize = 64;

struct Taken {
    connection: ConnectionId,
    id: RequestId,
    order: Order,
    asked_at: Time,
}

impl Taken {
    fn answer(&self, result: Result<Effect, String>) -> Output {
        Output::Notice(self.connection, Notice::Ordered { id: self.id, result })
    }

    fn turn_away(&self, leader: Option<ServerId>) -> Output {
        Output::Notice(self.connection, Notice::NotLeader { id: Some(self.id), leader })
    }
}

#[derive(Default)]
pub(crate) struct Docket {
    waiting: Vec<Taken>,
    /// The orders that the round in flight carries out.
    obeyed: Vec<(Taken, Effect)>,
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
        let taken = Taken { connection, id, order, asked_at: now };
        if self.waiting.len() >= WAITING_MAX {
            return Some(taken.answer(Err("too many orders are waiting".into())));
        }
        self.waiting.push(taken);
        None
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether an order is waiting for the cells to accept this capacity.
    pub fn awaits_capacity(&self, bytes: u64) -> bool {
        self.waiting.iter().any(|taken| taken.order == Order::SetCapacity(bytes))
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
        for taken in std::mem::take(&mut self.waiting) {
            // One server at a time, lest two of one cell stop serving for the same spare.
            if matches!(taken.order, Order::Replace(_)) && self.vacating.is_some() {
                self.waiting.push(taken);
                continue;
            }
            let overdue = survey.now >= taken.asked_at + PATIENCE;
            let survey = Survey { asked_at: taken.asked_at, ..survey };
            match survey.obey(draft, &taken.order, overdue) {
                Ok(effect) => self.obeyed.push((taken, effect)),
                Err(Objection::NotYet(_)) if !overdue => self.waiting.push(taken),
                Err(Objection::Never(reason) | Objection::NotYet(reason)) => {
                    outputs.push_back(taken.answer(Err(reason)));
                }
                Err(Objection::Occupied(server)) => {
                    self.vacating = Some(server);
                    self.waiting.push(taken);
                }
            }
        }
    }

    pub fn round_committed(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.obeyed.drain(..).map(|(taken, effect)| taken.answer(Ok(effect))));
    }

    /// The round never entered the log, so its orders may safely be given again.
    pub fn round_refused(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.obeyed.drain(..).map(|(taken, _)| taken.turn_away(None)));
    }

    /// Answers everything, because the leader is deposed.
    pub fn abandon(self, successor: Option<ServerId>, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.obeyed.iter().map(|(taken, _)| taken.answer(Ok(Effect::Unknown))));
        outputs.extend(self.waiting.iter().map(|taken| taken.turn_away(successor)));
    }
}
