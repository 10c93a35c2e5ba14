//! The judge of settings and users: a recovery that keeps a whole cell keeps every confirmed change. So would a
//! power cut of all servers, at the instant at which the change is confirmed.
//!
//! It goes only by the orders and their answers. A setting must have the value of a confirmed order, or that of an
//! order which may have come later. The settings that steer a cluster need to reach only half of its cells.
//!
//! A cell that was added after the change, or removed before its confirmation, needn't have it. The first holds nothing
//! until it has a later map, and the second nothing any more.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::probe;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::generation::Generation;
use huddle_wire::service::{Change, Service};
use huddle_wire::{Map, MoveBudget, RequestId};

use super::{Checked, Promise, ensure};

/// One setting's part of an order.
struct Given {
    id: RequestId,
    /// An order that changes nothing else.
    order: Order,
    /// The last order that had been given when this one was answered.
    answered_after: Option<RequestId>,
    is_confirmed: bool,
    /// How many maps had been committed when it was given.
    maps_before: usize,
}

#[derive(Default)]
pub(crate) struct Settings {
    orders: u64,
    given: Vec<Given>,
    unjudged: Vec<RequestId>,
    /// The latest map that each machine has ever had on its disk.
    synced: BTreeMap<usize, Arc<Map>>,
    /// Those that any server has had, oldest first.
    committed: Vec<Arc<Map>>,
}

impl Settings {
    /// Returns the id under which to give the order.
    pub fn note_order(&mut self, order: &Order) -> RequestId {
        self.orders += 1;
        let id = RequestId(self.orders);
        let parts = match order {
            Order::Configure(all) => all.iter().map(|it| configure(it.clone())).collect(),
            _ => vec![order.clone()],
        };
        let maps_before = self.committed.len();
        let given =
            |order| Given { id, order, answered_after: None, is_confirmed: false, maps_before };
        self.given.extend(parts.into_iter().filter(|it| name(it).is_some()).map(given));
        id
    }

    /// The order has had no effect, and so can't excuse the loss of another.
    pub fn withdraw(&mut self, id: RequestId) {
        self.given.retain(|it| it.id != id);
    }

    pub fn hear(&mut self, answer: &Notice) {
        if let Notice::Ordered { id, result: Err(_) } = *answer {
            return self.withdraw(id);
        }
        let Notice::Ordered { id, result: Ok(effect @ (Effect::Done | Effect::Pending)) } = *answer
        else {
            return;
        };
        for given in self.given.iter_mut().filter(|it| it.id == id) {
            given.answered_after = Some(RequestId(self.orders));
            given.is_confirmed = effect == Effect::Done;
        }
        self.unjudged.push(id);
    }

    pub fn note_committed(&mut self, map: &Arc<Map>) {
        if self.committed.last().is_none_or(|it| age(it) < age(map)) {
            self.committed.push(map.clone());
        }
    }

    pub fn note_synced(&mut self, machine: usize, map: &Arc<Map>) {
        if self.synced.get(&machine).is_none_or(|it| age(it) < age(map)) {
            self.synced.insert(machine, map.clone());
        }
    }

    /// Judges the changes that have just been confirmed: there must be two disks for each cell that they must reach.
    pub fn check_power_cut(&mut self) -> Checked {
        let is_due = |id| self.given.iter().filter(move |it| it.is_confirmed && it.id == id);
        std::mem::take(&mut self.unjudged).into_iter().flat_map(is_due).try_for_each(|given| {
            probe::hit("sim: a confirmed setting was judged against a power cut");
            let maps = self.synced.values().filter(|map| self.is_kept(given, map));
            let since =
                self.committed[given.maps_before..].iter().filter(|it| self.is_kept(given, it));
            let cells =
                maps.clone().chain(since).map(|it| it.live_cells().count()).min().unwrap_or(1);
            let (disks, order) = (maps.count(), &given.order);
            ensure(disks >= 2 * (cells - cells_spared(order, cells)), Promise::Durable, || {
                format!("{order:?} was confirmed to {cells} cells while it was on {disks} disks")
            })
        })
    }

    /// Judges the first map of a generation, whose plan had so many `cells`.
    pub fn check_recovery(&mut self, map: &Map, whole_cells: usize, cells: usize) -> Checked {
        for at in Vec::from_iter((0..self.given.len()).filter(|&at| self.given[at].is_confirmed)) {
            let (is_kept, order) = (self.is_kept(&self.given[at], map), &self.given[at].order);
            if whole_cells > cells_spared(order, cells) {
                ensure(is_kept, Promise::Durable, || format!("a recovery has undone {order:?}"))?;
                probe::hit(match name(order).is_some_and(|it| it.starts_with("user")) {
                    true => "sim: a recovery kept a confirmed user",
                    false => "sim: a recovery kept a confirmed setting",
                });
            }
            self.given[at].is_confirmed = is_kept;
        }
        Ok(())
    }

    fn is_kept(&self, confirmed: &Given, map: &Map) -> bool {
        let may_be_later = |it: &&Given| it.answered_after.is_none_or(|it| it >= confirmed.id);
        let mut rivals = self.given.iter().filter(may_be_later);
        rivals.any(|it| is_in_force(&it.order, map) && name(&it.order) == name(&confirmed.order))
    }
}

fn age(map: &Map) -> (Generation, u64) {
    (map.generation(), map.version)
}

/// How many of `cells` may lack the change when it is confirmed.
fn cells_spared(order: &Order, cells: usize) -> usize {
    if matches!(order, Order::Configure(_)) { 0 } else { cells / 2 }
}

fn configure(change: Change) -> Order {
    Order::Configure(vec![change])
}

/// The setting that `order` changes. No pattern is a wildcard, so that a new order can't go unjudged.
fn name(order: &Order) -> Option<&str> {
    Some(match order {
        Order::SetMoveBudget(_) | Order::SetAutomaticMoveBudget => "budget",
        Order::SetCapacity(_) => "capacity",
        Order::SetReadLimit(_) => "read limit",
        Order::SetMovePrice(_) => "price",
        Order::SetEvidenceBytes(_) => "evidence",
        Order::PauseMoves(_) => "pause",
        Order::Configure(changes) => match &changes[0] {
            Change::Policy(_) => "policy",
            Change::MemoryBytes(_) => "maxmemory",
            Change::Caches(_) => "caches",
            Change::Events(_) => "events",
            Change::User { name, .. } => name,
        },
        Order::AddCell
        | Order::AddCells(_)
        | Order::DrainCell(_)
        | Order::CancelDrain(_)
        | Order::Replace(_)
        | Order::ReplaceAtOnce(_)
        | Order::AcceptClocks
        | Order::Restart(_)
        | Order::Finalize
        | Order::Retire(_) => return None,
    })
}

fn is_in_force(order: &Order, map: &Map) -> bool {
    let (settings, Service { policy, memory_bytes, caches, events, users }) =
        (&map.settings, &*map.service);
    match order {
        Order::SetMoveBudget(items) => settings.move_budget == MoveBudget::Items(*items),
        Order::SetAutomaticMoveBudget => settings.move_budget == MoveBudget::Auto,
        Order::SetCapacity(bytes) => map.promised.capacity_bytes == *bytes,
        Order::SetReadLimit(limit) => settings.read_limit == *limit,
        Order::SetMovePrice(price) => settings.move_price == *price,
        Order::SetEvidenceBytes(bytes) => settings.evidence_bytes == *bytes,
        Order::PauseMoves(paused) => settings.moves_paused == *paused,
        Order::Configure(changes) => match &changes[0] {
            Change::Policy(it) => it == policy,
            Change::MemoryBytes(it) => it == memory_bytes,
            Change::Caches(it) => it == caches,
            Change::Events(it) => it == events,
            Change::User { name, new, .. } => users.contains_key(name) == new.is_some(),
        },
        _ => false,
    }
}
