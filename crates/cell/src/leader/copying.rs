//! Buying copies for other servers' bundles, as the ledger or an operator wants, with permits of the move budget.
//!
//! A copy needs no log entry. Its permits are set aside at once, and one entry now and then records all that have
//! been. A leader that is deposed leaves those of its last moments unrecorded, and they can be spent again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, TokenBucket, probe};
use huddle_copies::Grantor;
use huddle_placement::Purchase;
use huddle_wire::ServerId;
use huddle_wire::bundles::COPIES_PER_PERMIT;
use huddle_wire::control::Notice;
use huddle_wire::limits::COPY_BYTES_MAX;
use huddle_wire::policy::Terms;

use super::Leader;
use super::orders::{ORDERS_MAX, PERMIT_WAIT, sort_out};
use crate::context::Context;
use crate::proposal::Requester;
use crate::state::{Command, ItemHeader, ItemKey, State};

/// Permits that have been set aside are recorded this often. Guessed: a small part of a busy cell's entries.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// The most that a leader pushes in a second. Derived: four times what the target needs, and a quarter of a
/// gigabit link, so that revocations don't wait behind it.
const PUSHED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
/// It may be this far ahead of that pace. Derived: a quarter of the time after which a holder is fenced.
const BURST: Duration = Duration::from_millis(50);
/// The most ordered copies of one turn of spending. Derived: that burst, in items of 2 KB.
const ORDERED_AT_ONCE_MAX: usize = 800;

#[derive(Debug, Default)]
pub(super) struct Copying {
    /// The permits that have ever been set aside for copies of this cell's items.
    paid_total: u64,
    record_at: Time,
    pace: TokenBucket,
    orders: VecDeque<Order>,
    /// Their copies that have been paid for.
    ordered: Vec<(ServerId, Bytes)>,
}

#[derive(Debug)]
struct Order {
    requester: Requester,
    holder: ServerId,
    waiting: Vec<Bytes>,
    until: Time,
    copied: u32,
    not_owned: Vec<Bytes>,
}

impl Copying {
    pub fn new(state: &State) -> Self {
        Self { paid_total: state.paid_for_copies, ..Self::default() }
    }

    pub fn unrecorded(&self, state: &State) -> u64 {
        self.paid_total.saturating_sub(state.paid_for_copies)
    }

    pub fn permits_needed(&self) -> u64 {
        self.orders.iter().map(|order| permits_for(order.waiting.len())).sum()
    }

    pub fn answer_orders(&mut self, now: Time, context: &mut Context) {
        let is_over = |order: &mut Order| order.waiting.is_empty() || order.until <= now;
        while let Some(Order { requester, copied, not_owned, .. }) =
            self.orders.pop_front_if(is_over)
        {
            let notice = Notice::Moved { id: requester.id, count: copied, not_owned };
            context.notify(requester.connection, notice);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.orders.front().map_or(Time::NEVER, |order| order.until)
    }
}

fn permits_for(copies: usize) -> u64 {
    (copies as u64).div_ceil(COPIES_PER_PERMIT.into())
}

/// Whether the server has a seat in another cell, and copies may be made now.
fn may_push_to(context: &Context, server: ServerId) -> bool {
    let cell = context.map.cell_of(server);
    !context.map.settings.moves_paused && cell.is_some_and(|cell| cell != context.state.id)
}

impl Leader {
    pub fn order_copies(
        &mut self,
        now: Time,
        context: &mut Context,
        requester: Requester,
        (holder, keys): (ServerId, Vec<Bytes>),
    ) {
        let (waiting, not_owned) = sort_out(context, keys);
        if self.copying.orders.len() >= ORDERS_MAX || !may_push_to(context, holder) {
            let notice = Notice::Moved { id: requester.id, count: 0, not_owned };
            return context.notify(requester.connection, notice);
        }
        let until = now + PERMIT_WAIT;
        self.copying.orders.push_back(Order {
            requester,
            holder,
            waiting,
            until,
            copied: 0,
            not_owned,
        });
    }

    pub(super) fn spend_on_copies(&mut self, now: Time, context: &Context) {
        // Permits may be on their way back to the coordinator.
        if self.maintenance.is_proposing || context.map.settings.moves_paused {
            return;
        }
        let permits = self.free_permits(context);
        let (mut left, Copying { orders, ordered, .. }) = (permits, &mut self.copying);
        for order in orders {
            let affordable = left.saturating_mul(COPIES_PER_PERMIT.into()) as usize;
            let room = ORDERED_AT_ONCE_MAX.saturating_sub(ordered.len());
            let count = order.waiting.len().min(affordable).min(room);
            ordered.extend(order.waiting.drain(..count).map(|key| (order.holder, key)));
            order.copied += count as u32;
            order.until = if count > 0 { now + PERMIT_WAIT } else { order.until };
            left -= permits_for(count);
        }
        left -= u64::from(self.ledger.prepay(u32::try_from(left).unwrap_or(u32::MAX)));
        if left < permits {
            self.copying.paid_total += permits - left;
            self.maintenance.permits_idle_since = None;
        }
    }

    /// The entry that records the permits which have been set aside, if it is due.
    pub(super) fn payment(&mut self, now: Time, state: &State) -> Option<Command> {
        if self.copying.unrecorded(state) == 0 || now < self.copying.record_at {
            return None;
        }
        self.copying.record_at = now + RECORD_INTERVAL;
        // A recovery may have taken the permits away.
        let most = state.paid_for_copies + state.totals.permits.free(self.granted_total);
        self.copying.paid_total = self.copying.paid_total.min(most);
        let (granted_total, paid_total) = (self.granted_total, self.copying.paid_total);
        Some(Command::PayForCopies { granted_total, paid_total })
    }

    /// Hands the grantor the copies that have been paid for.
    pub fn push_copies(&mut self, now: Time, context: &Context, grantor: &mut Grantor) {
        for (server, key) in self.copying.ordered.drain(..) {
            grantor.push(now, server, &key, Terms::ORDERED);
        }
        let pace = &mut self.copying.pace;
        for Purchase { hash, seat, terms } in self.ledger.purchases() {
            let cell = context.map.cell(seat.cell()).filter(|_| seat.cell() != context.state.id);
            let Some(cell) = cell.filter(|_| !context.map.settings.moves_paused) else { continue };
            if pace.debt(now) > BURST {
                return probe::hit("cell: copies were bought faster than they may be pushed");
            }
            let describe =
                |key: ItemKey<'_>, item: ItemHeader| (key.bytes.to_vec(), item.value_bytes);
            if let Some((key, Some(bytes @ ..=COPY_BYTES_MAX))) =
                State::with_owned(context.replica.table(), hash, describe)
            {
                pace.spend(now, Duration::from_secs_f64(bytes as f64 / PUSHED_BYTES_PER_SECOND));
                grantor.push(now, cell.seats.servers[seat.seat()], &key, terms);
            }
        }
    }

    pub(super) fn has_copies_to_push(&self) -> bool {
        !self.copying.ordered.is_empty() || self.ledger.has_purchases()
    }
}
