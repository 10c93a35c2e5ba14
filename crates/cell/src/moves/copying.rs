//! Buying copies for other servers' bundles, as the ledger or an operator wants, with permits of the move budget.
//!
//! A copy needs no log entry of its own. One entry pays for many, ahead of them.
//!
//! Invariants:
//! - No copy is made until its payment has been applied, so no later leader can spend its permit again.
//! - The coordinator is told of a permit only once its copies are sent, or its leader has gone. Until then it is
//!   outstanding, as that of a move is. So its minute begins after its last copy, and a lower budget waits for it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, TokenBucket, probe};
use huddle_copies::Grantor;
use huddle_state::{Command, ItemHeader, ItemKey, State};
use huddle_wire::ServerId;
use huddle_wire::bundles::COPIES_PER_PERMIT;
use huddle_wire::control::Notice;
use huddle_wire::limits::COPY_BYTES_MAX;
use huddle_wire::policy::{Purchase, Terms};

use super::Leader;
use super::orders::{ORDERS_MAX, PERMIT_WAIT, abandon, sort_out};
use crate::log::context::Context;
use crate::log::proposal::Requester;

/// The least time between payments. Guessed: a small part of a busy cell's entries.
const PAYMENT_INTERVAL: Duration = Duration::from_millis(25);
/// The same while the ledger isn't short of permits. Guessed.
const TOP_UP_INTERVAL: Duration = Duration::from_millis(500);
/// The ledger gives its permits back if it has bought none for this long. Derived: a lower budget waits longer
/// anyway, for the last minute's moves.
const PREPAID_IDLE_MAX: Duration = Duration::from_secs(30);
/// The most that a leader pushes in a second. Derived: four times what the target needs, and a quarter of a
/// gigabit link, so that revocations don't wait behind it.
const PUSHED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
/// While it is congested, a copy takes at least this much of that pace. Derived: a twentieth of it, in items of 2 KB.
const CONGESTED_PUSH_INTERVAL: Duration = Duration::from_micros(1250);
/// It may be this far ahead of that pace. Derived: a quarter of the time after which a holder is fenced.
const BURST: Duration = Duration::from_millis(50);
/// The most ordered copies of one turn of spending. Derived: that burst, in items of 2 KB.
const ORDERED_AT_ONCE_MAX: usize = 800;

#[derive(Debug, Default)]
pub(super) struct Copying {
    /// The permits that have ever been paid for copies of this cell's items, less those that are being refunded.
    paid_total: u64,
    paid_at: Time,
    payment: Option<Payment>,
    pace: TokenBucket,
    orders: VecDeque<Order>,
    /// Their copies that have been paid for.
    ordered: Vec<(ServerId, Bytes)>,
}

/// Permits that are set aside until the log has them.
#[derive(Debug)]
struct Payment {
    permits: u64,
    /// Those of them that the ledger gets.
    prepaid: u32,
    ordered: Vec<(ServerId, Bytes)>,
    is_proposed: bool,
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

    pub fn unrecorded(&self) -> u64 {
        self.payment.as_ref().map_or(0, |payment| payment.permits)
    }

    fn is_paying_for_orders(&self) -> bool {
        self.payment.as_ref().is_some_and(|payment| !payment.ordered.is_empty())
    }

    pub fn permits_needed(&self) -> u64 {
        self.orders.iter().map(|order| permits_for(order.waiting.len())).sum()
    }

    pub fn abandon_orders(self, context: &mut Context) {
        for order in self.orders {
            abandon(context, order.requester, order.copied > 0);
        }
    }

    pub fn answer_orders(&mut self, now: Time, context: &mut Context) {
        if self.is_paying_for_orders() {
            return;
        }
        let is_over = |order: &mut Order| order.waiting.is_empty() || order.until <= now;
        while let Some(Order { requester, copied, not_owned, .. }) =
            self.orders.pop_front_if(is_over)
        {
            let notice = Notice::Moved { id: requester.id, count: copied, not_owned };
            context.notify(requester.connection, notice);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let next = self.orders.front().filter(|_| !self.is_paying_for_orders());
        next.map_or(Time::NEVER, |order| order.until)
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
        let is_refunding = self.copying.paid_total < context.state.paid_for_copies;
        if self.copying.payment.is_some() || is_refunding {
            return;
        }
        let permits = self.free_permits(context);
        let (mut left, mut ordered) = (permits, Vec::new());
        for order in &mut self.copying.orders {
            let affordable = left.saturating_mul(COPIES_PER_PERMIT.into()) as usize;
            let room = ORDERED_AT_ONCE_MAX.saturating_sub(ordered.len());
            let count = order.waiting.len().min(affordable).min(room);
            ordered.extend(order.waiting.drain(..count).map(|key| (order.holder, key)));
            order.copied += count as u32;
            order.until = if count > 0 { now + PERMIT_WAIT } else { order.until };
            left -= permits_for(count);
        }
        let prepaid = self.ledger.share_for_copies(u32::try_from(left).unwrap_or(u32::MAX));
        if let permits @ 1.. = permits - left + u64::from(prepaid) {
            self.copying.payment = Some(Payment { permits, prepaid, ordered, is_proposed: false });
            self.maintenance.permits_idle_since = None;
        }
    }

    /// The entry that pays the permits which have been set aside, or refunds those that lie idle, if one is due.
    pub(super) fn payment(&mut self, now: Time, state: &State) -> Option<Command> {
        let is_urgent = self.ledger.wants_permits() || self.copying.is_paying_for_orders();
        let interval = if is_urgent { PAYMENT_INTERVAL } else { TOP_UP_INTERVAL };
        let Copying { paid_total, paid_at, payment, .. } = &mut self.copying;
        if let Some(payment) = payment {
            payment.is_proposed = now - *paid_at >= interval;
            let (granted_total, paid_total) = (self.granted_total, *paid_total + payment.permits);
            return payment
                .is_proposed
                .then_some(Command::PayForCopies { granted_total, paid_total });
        }
        let is_idle = !self.ledger.wants_copies() || now - *paid_at >= PREPAID_IDLE_MAX;
        if is_idle && self.ledger.prepaid() > 0 {
            *paid_total = paid_total.saturating_sub(self.ledger.refund().into());
        }
        let paid_total = *paid_total;
        (paid_total < state.paid_for_copies).then_some(Command::RefundCopies { paid_total })
    }

    /// Call it when an entry of the maintenance has been applied.
    pub(super) fn conclude_payment(&mut self, now: Time, state: &State) {
        let Some(payment) = self.copying.payment.take_if(|it| it.is_proposed) else { return };
        // A recovery may have taken the permits away. Whatever was paid is then refunded.
        if state.paid_for_copies == self.copying.paid_total + payment.permits {
            (self.copying.paid_total, self.copying.paid_at) = (state.paid_for_copies, now);
            self.copying.ordered.extend(payment.ordered);
            self.ledger.prepay(payment.prepaid);
        }
    }

    /// The permits that no further copy can be made with.
    pub(super) fn spent_on_copies(&self) -> u64 {
        self.copying.paid_total.saturating_sub(self.ledger.prepaid().into())
    }

    /// Hands the grantor the copies that have been paid for.
    pub fn push_copies(&mut self, now: Time, context: &Context, grantor: &mut Grantor) {
        for (server, key) in self.copying.ordered.drain(..) {
            grantor.push(now, server, &key, Terms::ORDERED);
        }
        let pace = &mut self.copying.pace;
        let least = if self.backpressure.is_congested(now) {
            CONGESTED_PUSH_INTERVAL
        } else {
            Duration::ZERO
        };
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
                pace.spend(
                    now,
                    Duration::from_secs_f64(bytes as f64 / PUSHED_BYTES_PER_SECOND).max(least),
                );
                grantor.push(now, cell.seats.servers[seat.seat()], &key, terms);
            }
        }
    }

    pub(super) fn has_copies_to_push(&self) -> bool {
        self.copies_to_push() > 0
    }

    fn copies_to_push(&self) -> usize {
        self.copying.ordered.len() + self.ledger.purchase_count()
    }

    /// The permits of the copies that have yet to be sent, with those that the grantor has been handed.
    pub fn permits_of_unsent_copies(&self, handed: usize) -> u64 {
        permits_for(self.copies_to_push() + handed)
    }
}
