//! The orders that a leader has taken and not answered yet. Each gets exactly one answer.
//!
//! An order that can't be carried out *yet* waits a little, because a new leader hasn't heard from
//! everyone, and a cell may be between leaders. An order is confirmed only once it is committed,
//! and one that changes a setting only once that is saved and in force. Likewise, one that replaces a server
//! is confirmed only once the seat has moved.
//!
//! A later order may pass one that waits, unless that one would then undo it.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::Output;
use huddle_wire::{ConnectionId, Map, RequestId, ServerId};

use crate::confirming::{Stamp, changes_a_setting};
use crate::layout::Draft;
use crate::orders::{Observations, Refusal};

/// How long an order that can't be carried out yet may wait. Derived: a new leader has heard from
/// every live server by then.
const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long an order waits for its seat to move. Derived: well within what its client waits.
const SUCCESSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The most orders that may wait. Guessed.
const WAITING_MAX: usize = 64;

struct PendingOrder {
    connection: ConnectionId,
    id: RequestId,
    order: Order,
    asked_at: Time,
    /// Set once it is committed.
    stamp: Stamp,
}

impl PendingOrder {
    fn answer(&self, result: Result<Effect, String>) -> Output {
        Output::Notice(self.connection, Notice::Ordered { id: self.id, result })
    }

    fn redirect(&self, leader: Option<ServerId>) -> Output {
        Output::Notice(self.connection, Notice::NotLeader { id: Some(self.id), leader })
    }
}

/// Of the orders that may have to wait, only these set what another order can set differently.
fn would_undo(waiting: &Order, later: &Order) -> bool {
    match (waiting, later) {
        (Order::SetCapacity(_), Order::SetCapacity(_)) => true,
        (Order::DrainCell(drained), Order::CancelDrain(kept)) => drained == kept,
        _ => false,
    }
}

#[derive(Default)]
pub(crate) struct PendingOrders {
    waiting: Vec<PendingOrder>,
    /// The orders that the cycle in flight carries out.
    proposed: Vec<PendingOrder>,
    /// Committed orders that change a setting or plan a succession, until that has taken effect.
    confirming: Vec<PendingOrder>,
    vacating: Option<ServerId>,
}

impl PendingOrders {
    /// Takes an order, or returns its refusal.
    pub fn add(
        &mut self,
        now: Time,
        connection: ConnectionId,
        id: RequestId,
        order: Order,
    ) -> Option<Output> {
        let pending =
            PendingOrder { connection, id, order, asked_at: now, stamp: Stamp::default() };
        if self.waiting.len() + self.confirming.len() >= WAITING_MAX {
            return Some(pending.answer(Err("too many orders are waiting".into())));
        }
        self.waiting.push(pending);
        None
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty() || !self.confirming.is_empty()
    }

    /// Whether an order is waiting for the cells to accept this capacity.
    pub fn awaits_capacity(&self, bytes: u64) -> bool {
        self.waiting.iter().any(|pending| pending.order == Order::SetCapacity(bytes))
    }

    /// The server that a waiting order wants out of its cell.
    pub fn vacating(&self) -> Option<ServerId> {
        self.vacating
    }

    /// Carries out what can be, and refuses what never will.
    pub fn execute_ready(
        &mut self,
        observations: Observations<'_>,
        draft: &mut Draft<'_>,
        outputs: &mut VecDeque<Output>,
    ) {
        self.vacating = None;
        for pending in std::mem::take(&mut self.waiting) {
            // One server at a time, or two of one cell might stop serving for the same spare.
            let needs_spare = matches!(pending.order, Order::Replace(_) | Order::ReplaceAtOnce(_));
            if (needs_spare && self.vacating.is_some())
                || self.waiting.iter().any(|earlier| would_undo(&earlier.order, &pending.order))
            {
                self.waiting.push(pending);
                continue;
            }
            let overdue = observations.now >= pending.asked_at + ORDER_TIMEOUT;
            let observations = Observations { asked_at: pending.asked_at, ..observations };
            match observations.execute(draft, &pending.order, overdue) {
                Ok(()) => self.proposed.push(pending),
                Err(Refusal::NotYet(_)) if !overdue => self.waiting.push(pending),
                Err(Refusal::Never(reason) | Refusal::NotYet(reason)) => {
                    outputs.push_back(pending.answer(Err(reason)));
                }
                Err(Refusal::Occupied(server)) => {
                    self.vacating = Some(server);
                    self.waiting.push(pending);
                }
            }
        }
    }

    /// Answers the orders whose settings are now in force, and those that have taken too long.
    pub fn confirm(
        &mut self,
        observations: Observations<'_>,
        committed: &Map,
        outputs: &mut VecDeque<Output>,
    ) {
        self.confirming.retain(|pending| {
            let PendingOrder { order, stamp, .. } = pending;
            let timeout = match order {
                Order::Replace(_) => SUCCESSION_TIMEOUT,
                _ => ORDER_TIMEOUT,
            };
            let confirm = || observations.confirm_setting(committed, order, *stamp);
            let effect = changes_a_setting(order).then(confirm).flatten();
            let overdue = observations.now >= pending.asked_at + timeout;
            let effect = effect.or(overdue.then_some(Effect::Pending));
            outputs.extend(effect.map(|effect| pending.answer(Ok(effect))));
            effect.is_none()
        });
    }

    pub fn cycle_committed(&mut self, map: Option<&Map>, outputs: &mut VecDeque<Output>) {
        let stamp = map.map(Stamp::of).unwrap_or_default();
        self.proposed.iter_mut().for_each(|pending| pending.stamp = stamp);
        for pending in
            std::mem::take(&mut self.confirming).into_iter().chain(self.proposed.drain(..))
        {
            let mut planned = map.iter().flat_map(|it| it.seating.successions.values());
            let is_planned = planned.any(|it| pending.order == Order::Replace(it.leaver));
            match is_planned || changes_a_setting(&pending.order) {
                true => self.confirming.push(pending),
                false => outputs.push_back(pending.answer(Ok(Effect::Done))),
            }
        }
    }

    /// The cycle never entered the log, so its orders may safely be given again.
    pub fn cycle_refused(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.proposed.drain(..).map(|pending| pending.redirect(None)));
    }

    /// Answers everything, because the leader is deposed.
    pub fn abandon(self, successor: Option<ServerId>, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.proposed.iter().map(|pending| pending.answer(Ok(Effect::Unknown))));
        outputs.extend(self.confirming.iter().map(|pending| pending.answer(Ok(Effect::Pending))));
        outputs.extend(self.waiting.iter().map(|pending| pending.redirect(successor)));
    }
}
