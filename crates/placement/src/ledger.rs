//! A cell leader's part: rent, and the moves that it buys.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_wire::policy::{Demand, Mark, Outlook, Reason, Summary};
use huddle_wire::{CellId, KeyHash, Placement, Settings, Time};
use rustc_hash::FxHashMap;

use crate::{Holdings, Kind, room_bytes};

const PRICE_VISITS: f32 = 4.0;
const ENTRY_BYTES: u64 = 32;

/// One move that a ledger has decided on. It takes one permit for each item.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// Where the items go.
    pub target: CellId,
    /// Why.
    pub reason: Reason,
    /// The items, each with the mark that it is to have there.
    pub items: Vec<(KeyHash, Mark)>,
}

/// A move that another cell offers to this one.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    /// Why the items move.
    pub reason: Reason,
    /// The marks that they carry, one for each.
    pub marks: &'a [Mark],
    /// What they would count toward capacity.
    pub bytes: u64,
}

/// What a ledger holds for one item, in visits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Explanation {
    /// The rent that it has paid toward other cells.
    pub rents: Vec<(CellId, f32)>,
    /// The price of moving it.
    pub price: f32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    rents: [(CellId, f32); 2],
    unclaimed: f32,
}

/// One cell's evidence and decisions. A new leader starts with a new ledger.
#[derive(Debug)]
pub struct Ledger {
    me: CellId,
    settings: Settings,
    outlook: Arc<Outlook>,
    entries: FxHashMap<KeyHash, Entry>,
    due: BTreeMap<KeyHash, CellId>,
    served: f32,
    served_since: Time,
    reads_per_second: f32,
    sweep: KeyHash,
}

impl Ledger {
    /// An empty ledger for the cell `me`.
    pub fn new(me: CellId, settings: &Settings, now: Time) -> Self {
        Self {
            me,
            settings: settings.clone(),
            outlook: Arc::default(),
            entries: FxHashMap::default(),
            due: BTreeMap::new(),
            served: 0.0,
            served_since: now,
            reads_per_second: 0.0,
            sweep: KeyHash(0),
        }
    }

    /// Tells of new settings. Under hash placement a ledger decides nothing.
    pub fn set_settings(&mut self, settings: &Settings) {
        self.settings = settings.clone();
    }

    /// Tells of new prices and loads.
    pub fn set_outlook(&mut self, outlook: Arc<Outlook>) {
        self.outlook = outlook;
    }

    /// Records one query's visit, with those of its items that this cell owned and served.
    pub fn observe(&mut self, _now: Time, summary: &Summary, items: &[KeyHash]) {
        if self.settings.placement == Placement::Hash || items.is_empty() {
            return;
        }
        let share = 1.0 / items.len() as f32;
        let count = |cell| summary.cells.iter().find(|&&(at, _)| at == cell).map_or(0, |at| at.1);
        // A scattered query lists only its anchor, which doesn't mean that other cells hold nothing.
        let lists_all = summary.cells.len() > 1 || summary.anchor == self.me;
        for hash in items {
            if summary.anchor != self.me && !self.entries.contains_key(hash) {
                if self.entries.len() as u64 >= self.settings.evidence_bytes / ENTRY_BYTES {
                    self.entries.clear();
                }
                self.entries.insert(*hash, Entry::default());
            }
            let Some(entry) = self.entries.get_mut(hash) else { continue };
            for (cell, rent) in entry.rents.iter_mut().filter(|slot| slot.0 != summary.anchor) {
                let there = if lists_all { 1.0 / (f32::from(count(*cell)) + 1.0) } else { share };
                let change = (share - there).min(0.0);
                *rent = (*rent + change - share / 10.0).max(0.0);
            }
            if summary.anchor == self.me {
                continue;
            }
            let slot = entry.rents.iter().position(|slot| slot.0 == summary.anchor);
            let Some(slot) = slot.or_else(|| entry.rents.iter().position(|slot| slot.1 <= 0.0))
            else {
                entry.unclaimed += share;
                entry.rents.iter_mut().for_each(|slot| slot.1 = (slot.1 - share).max(0.0));
                continue;
            };
            entry.rents[slot] = (summary.anchor, entry.rents[slot].1 + share);
            if entry.rents[slot].1 >= PRICE_VISITS {
                self.due.insert(*hash, summary.anchor);
            }
        }
    }

    /// Counts items served by any of the cell's three servers, whether or not they were observed.
    pub fn served(&mut self, _now: Time, items: u64) {
        self.served += items as f32;
    }

    /// An item was written or deleted.
    pub fn written(&mut self, _now: Time, _hash: KeyHash) {}

    /// An item was adopted.
    pub fn arrived(&mut self, _now: Time, _hash: KeyHash, _mark: Mark) {}

    /// An item was released.
    pub fn departed(&mut self, _now: Time, hash: KeyHash) {
        self.entries.remove(&hash);
        self.due.remove(&hash);
    }

    /// These items of a [`Plan`] stay: `target` declined them, they were written meanwhile, or the
    /// move never began.
    pub fn move_failed(&mut self, _now: Time, _target: CellId, items: &[KeyHash]) {
        for hash in items {
            self.entries.remove(hash);
        }
    }

    /// Whether no one cell claims this item, so that routers should be advised to copy it.
    pub fn is_shared(&self, hash: KeyHash) -> bool {
        self.entries.get(&hash).is_some_and(|entry| entry.unclaimed >= PRICE_VISITS)
    }

    /// Whether there is anything to spend permits on. It is cheap enough to ask on every turn.
    pub fn wants_permits(&self) -> bool {
        !self.due.is_empty()
    }

    /// What to report. Call [`Self::plan`] first, so that this asks only for what is still lacking.
    pub fn demand(&mut self, now: Time, holdings: &impl Holdings) -> Demand {
        let seconds = (now - self.served_since).as_secs_f32();
        if seconds >= 5.0 {
            self.reads_per_second = std::mem::take(&mut self.served) / seconds;
            self.served_since = now;
        }
        let evictions = if self.is_crowded(holdings) { 16 } else { 0 };
        let permits = self.due.len() as u32 + evictions;
        Demand { permits, reads_per_second: self.reads_per_second }
    }

    /// Decides on moves of at most `permits` items in all. Call it when permits arrive, and every
    /// 100 ms or so while the cell holds any. Each item must end as departed or failed.
    pub fn plan(&mut self, _now: Time, permits: u32, holdings: &impl Holdings) -> Vec<Plan> {
        let mut plans: BTreeMap<(CellId, bool), Vec<(KeyHash, Mark)>> = BTreeMap::new();
        let mut left = permits as usize;
        if self.is_crowded(holdings) {
            for held in holdings.sample(Kind::Guest, self.sweep, left.min(16)) {
                self.sweep = KeyHash(held.hash.0.wrapping_add(1));
                self.due.remove(&held.hash);
                plans.entry((held.home, true)).or_default().push((held.hash, held.mark));
                left -= 1;
            }
        }
        while left > 0 {
            let Some((hash, target)) = self.due.pop_first() else { break };
            let (Some(held), Some(entry)) = (holdings.item(hash), self.entries.get(&hash)) else {
                continue;
            };
            let price = PRICE_VISITS * (1 << held.mark.0.min(8)) as f32;
            if entry.rents.iter().any(|&(cell, rent)| cell == target && rent >= price) {
                plans.entry((target, false)).or_default().push((hash, Mark(held.mark.0 + 1)));
                left -= 1;
            }
        }
        let reason = |evict| if evict { Reason::Evict } else { Reason::Gather };
        let plan = |((target, evict), items)| Plan { target, reason: reason(evict), items };
        plans.into_iter().map(plan).collect()
    }

    /// Whether to stage an offer. The cell checks [`room_bytes`] and its inbound rate by itself.
    pub fn admits(&mut self, _now: Time, offer: Offer<'_>, _holdings: &impl Holdings) -> bool {
        let limit = self.settings.read_limit.map_or(f32::INFINITY, |limit| 3.0 * limit as f32);
        offer.reason != Reason::Gather || self.reads_per_second < limit
    }

    /// What the ledger holds for an item.
    pub fn explain(&self, hash: KeyHash) -> Explanation {
        let rents = self.entries.get(&hash).into_iter().flat_map(|entry| entry.rents);
        Explanation { rents: rents.filter(|slot| slot.1 > 0.0).collect(), price: PRICE_VISITS }
    }

    fn is_crowded(&self, holdings: &impl Holdings) -> bool {
        let room = room_bytes(holdings.capacity_bytes(), Some(Reason::Gather));
        self.settings.placement == Placement::Adaptive && holdings.bytes() > room - room / 100
    }
}
