//! Operators' moves. They wait a little for permits, and are answered with how many items went.
//!
//! Operators can ask for any amount, as often as they like. So an order waits here while earlier
//! ones to the same target add up to this cell's share of that target's inbound burst, and for a
//! while after a refusal. Orders aren't durable: a leader that steps down abandons them, and says so.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_placement::Ledger;
use huddle_state::{Header, ItemKey, State};
use huddle_wire::control::Notice;
use huddle_wire::coordination::Effect;
use huddle_wire::limits::QUALIFIED_KEY_BYTES_MAX;
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, CellStage};

use super::Leader;
use super::incoming::share_bytes;
use super::outgoing::Route;
use crate::log::context::Context;
use crate::log::fetching::Awaited;
use crate::log::proposal::Requester;

/// How long an order waits for permits. Items whose move hasn't begun by then stay. Guessed: long
/// enough for a few reports to the coordinator and its grants.
pub(super) const PERMIT_WAIT: Duration = Duration::from_millis(1200);
/// How much longer an order waits if this server's map doesn't show its target as active. The
/// operator may have seen a later map. Derived: a server gets that at its next heartbeat.
const MAP_WAIT: Duration = Duration::from_millis(1500);
/// A target that has declined gets no ordered move for this long. Derived: it fits twice in
/// [`PERMIT_WAIT`].
const REFUSAL_BACKOFF: Duration = Duration::from_millis(500);
/// Any further order is answered at once, with nothing moved. Guessed.
pub(super) const ORDERS_MAX: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Orders {
    queue: VecDeque<Order>,
    backoff_until: BTreeMap<CellId, Time>,
}

#[derive(Debug)]
struct Order {
    requester: Requester,
    target: CellId,
    waiting: Vec<Bytes>,
    /// That of its records. Until it has ended, any of the keys may be another cell's.
    fetch: Option<Awaited>,
    until: Time,
    open_moves: u32,
    offered_bytes: u64,
    moved: u32,
    not_owned: Vec<Bytes>,
}

impl Leader {
    pub fn order(
        &mut self,
        now: Time,
        context: &mut Context,
        requester: Requester,
        target: CellId,
        keys: Vec<Bytes>,
    ) {
        let stage = context.stage_of(target);
        let is_open = target != context.state.id && stage != Some(CellStage::Removed);
        let may_move =
            is_open && !context.map.settings.moves_paused && self.orders.queue.len() < ORDERS_MAX;
        let are_valid = keys.iter().all(|key| key.len() <= QUALIFIED_KEY_BYTES_MAX);
        let names = keys.iter().map(|key| &key[..]);
        let fetch = (may_move && are_valid)
            .then(|| context.fetching.fetch(context.replica.table(), names))
            .flatten();
        let (mut waiting, not_owned) =
            if fetch.is_some() { (keys, Vec::new()) } else { sort_out(context, keys) };
        if !may_move {
            waiting.clear();
        }
        if waiting.is_empty() {
            return context.notify(
                requester.connection,
                Notice::Moved { id: requester.id, count: 0, not_owned },
            );
        }
        let map_wait = if stage == Some(CellStage::Active) { Duration::ZERO } else { MAP_WAIT };
        self.orders.queue.push_back(Order {
            requester,
            target,
            waiting,
            fetch,
            until: now + map_wait + PERMIT_WAIT,
            open_moves: 0,
            offered_bytes: 0,
            moved: 0,
            not_owned,
        });
    }

    /// Answers every order for a move or a copy that is still open.
    pub fn step_down(self, context: &mut Context) -> Ledger {
        for order in self.orders.queue {
            abandon(context, order.requester, order.open_moves > 0 || order.moved > 0);
        }
        self.copying.abandon_orders(context);
        self.ledger
    }

    pub(super) fn spend_on_orders(&mut self, now: Time, context: &mut Context) {
        let share_bytes = share_bytes(context);
        self.orders.backoff_until.retain(|_, until| *until > now);
        for position in 0..self.orders.queue.len() {
            let target = self.orders.queue[position].target;
            if context.stage_of(target) != Some(CellStage::Active)
                || self.orders.queue[position].fetch.is_some()
                || self.orders.backoff_until.contains_key(&target)
                || self.orders.bytes_ahead_of(position) > share_bytes
            {
                continue;
            }
            let mut allowance = self.allowance(context);
            let order = &mut self.orders.queue[position];
            let mut items = Vec::new();
            for key in std::mem::take(&mut order.waiting) {
                let item_key = ItemKey::new(&key);
                match State::header(context.replica.table(), item_key).and_then(Header::owned) {
                    // A commit that is about to write it may have been confirmed already.
                    _ if context.state.shares.locks().has(&key) => order.waiting.push(key),
                    None => order.not_owned.push(key),
                    Some(item)
                        if !self.in_flight.contains(item_key.hash)
                            && allowance.take(Header::Owned(item).charge_bytes(&key)) =>
                    {
                        order.offered_bytes += Header::Owned(item).charge_bytes(&key);
                        items.push((key, item.tag));
                    }
                    Some(_) => order.waiting.push(key),
                }
            }
            let route = Route::unpriced(order.target, Reason::Order, Some(order.requester));
            self.orders.queue[position].open_moves += self.begin(now, context, route, items);
        }
    }
}

impl Orders {
    /// What earlier orders have under way to the same target.
    fn bytes_ahead_of(&self, position: usize) -> u64 {
        let target = self.queue[position].target;
        let ahead = self.queue.range(..position).filter(|order| order.target == target);
        ahead.filter(|order| order.open_moves > 0).map(|order| order.offered_bytes).sum()
    }

    pub fn back_off(&mut self, now: Time, target: CellId) {
        self.backoff_until.insert(target, now + REFUSAL_BACKOFF);
    }

    pub fn items_waiting(&self) -> u64 {
        self.queue.iter().map(|order| order.waiting.len() as u64).sum()
    }

    pub fn count_moved(&mut self, requester: Requester, items: u32) {
        if let Some(order) = self.queue.iter_mut().find(|order| order.requester == requester) {
            order.moved += items;
        }
    }

    pub fn move_ended(&mut self, requester: Requester) {
        let mut open = self.queue.iter_mut().filter(|order| order.open_moves > 0);
        if let Some(order) = open.find(|order| order.requester == requester) {
            order.open_moves -= 1;
        }
    }

    pub fn answer(&mut self, now: Time, context: &mut Context) {
        self.queue.retain_mut(|order| {
            if order.fetch.take_if(|it| it.has_ended() || now >= order.until).is_some() {
                (order.waiting, order.not_owned) =
                    sort_out(context, std::mem::take(&mut order.waiting));
            }
            if now >= order.until {
                order.waiting.clear();
            }
            let is_open = order.open_moves > 0 || !order.waiting.is_empty();
            if !is_open {
                let (id, not_owned) = (order.requester.id, std::mem::take(&mut order.not_owned));
                context.notify(
                    order.requester.connection,
                    Notice::Moved { id, count: order.moved, not_owned },
                );
            }
            is_open
        });
    }

    pub fn poll_timeout(&self) -> Time {
        let waiting = self.queue.iter().filter(|order| !order.waiting.is_empty());
        waiting.map(|order| order.until).min().unwrap_or(Time::NEVER)
    }
}

/// Only an order that hasn't begun may go to the next leader, whose count would leave out what was done here.
pub(super) fn abandon(context: &mut Context, requester: Requester, has_begun: bool) {
    let (connection, id) = (requester.connection, requester.id);
    match has_begun {
        true => context.notify(connection, Notice::Ordered { id, result: Ok(Effect::Unknown) }),
        false => context.notify_not_leader(connection, Some(id)),
    }
}

/// The distinct keys whose items this cell owns, and the others.
pub(super) fn sort_out(context: &Context, keys: Vec<Bytes>) -> (Vec<Bytes>, Vec<Bytes>) {
    BTreeSet::from_iter(keys).into_iter().partition(|key| is_live(context, key))
}

fn is_live(context: &Context, key: &[u8]) -> bool {
    context.state.shares.locks().has(key)
        || key.len() <= QUALIFIED_KEY_BYTES_MAX
            && State::header(context.replica.table(), ItemKey::new(key))
                .and_then(Header::owned)
                .is_some_and(|item| item.value_bytes.is_some())
}
