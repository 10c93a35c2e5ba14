//! A cell leader's part: rent, and the moves that it buys.
//!
//! This file takes evidence in: each `visit` adds rent to the `entry` of each of its items, in a
//! `table` of fixed size. `gather` turns rent into bids and plans. `room` and `shed` choose items
//! to `evict`. `fates` and `trials` find out whether bets pay.
//!
//! Invariants: serving a read never asks the store. It allocates nothing, and memory stays within
//! `evidence_bytes`, but for the one `group` that an overloaded cell is about to shed, and the
//! items that have just come and must `rest`.

mod entry;
mod evict;
mod fates;
mod gather;
mod group;
mod load;
mod luck;
mod rest;
mod rhythm;
mod room;
mod shed;
mod table;
mod trials;
mod visit;
mod warmth;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_wire::policy::{CellOutlook, Demand, Mark, Outlook, Reason, Summary, Worth};
use huddle_wire::{CellId, KeyHash, Placement, Settings, Time};

use self::evict::Evictions;
use self::fates::Fates;
use self::load::Load;
use self::luck::Luck;
use self::rest::Rests;
use self::room::Room;
use self::shed::Shedding;
use self::table::Table;
use self::trials::Trials;
use self::visit::Visit;
use self::warmth::Warmth;
use crate::Holdings;
use crate::mark::Terms;
use crate::price::{Bar, WORTH_OF_EVICTION, cell_read_limit};

/// A cell that declined a move is left alone until the outlook can have caught up.
const RETRY_AFTER: Duration = Duration::from_secs(1);
const EVIDENCE_BYTES_MAX: u64 = 1 << 30;

/// One move that a ledger has decided on. It takes one permit for each item.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// Where the items go.
    pub target: CellId,
    /// Why.
    pub reason: Reason,
    /// The items, each with the mark that it is to have there.
    pub items: Vec<(KeyHash, Mark)>,
    /// What they are expected to save together, once they have moved. Zero for an eviction.
    pub gain_visits_per_second: f32,
}

/// What a ledger holds for one item, in visits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Explanation {
    /// The rent that it has paid toward other cells.
    pub rents: Vec<(CellId, f32)>,
    /// The least rent that would move it.
    pub price: f32,
}

/// One cell's evidence and decisions. A new leader starts with a new ledger.
#[derive(Debug)]
pub struct Ledger {
    me: CellId,
    is_adaptive: bool,
    evidence_bytes: u64,
    move_budget: u64,
    outlook: Arc<Outlook>,
    bar: Bar,
    /// The cell with room where space costs least.
    cheapest: Option<CellId>,
    table: Table,
    /// Whether any item was ready to move when last looked at, or has come since.
    has_bids: bool,
    warmth: Warmth,
    fates: Fates,
    trials: Trials,
    load: Load,
    room: Room,
    shedding: Shedding,
    evictions: Evictions,
    rests: Rests,
    /// Cells that have declined a move, and until when they are left alone.
    declined: BTreeMap<CellId, Time>,
    luck: Luck,
}

fn millis(now: Time) -> u32 {
    (now.micros / 1000) as u32
}

impl Ledger {
    /// An empty ledger for the cell `me`.
    pub fn new(me: CellId, settings: &Settings, now: Time) -> Self {
        let mut ledger = Self {
            me,
            is_adaptive: false,
            evidence_bytes: 0,
            move_budget: 0,
            outlook: Arc::default(),
            bar: Bar::PLAIN,
            cheapest: None,
            table: Table::new(0),
            has_bids: false,
            warmth: Warmth::new(0, now),
            fates: Fates::default(),
            trials: Trials::default(),
            load: Load::new(now),
            room: Room::default(),
            shedding: Shedding::default(),
            evictions: Evictions::default(),
            rests: Rests::default(),
            declined: BTreeMap::new(),
            luck: Luck::new(me),
        };
        ledger.set_settings(settings);
        ledger
    }

    /// Tells of new settings. Under hash placement a ledger decides nothing.
    pub fn set_settings(&mut self, settings: &Settings) {
        self.is_adaptive = settings.placement == Placement::Adaptive;
        self.move_budget = settings.move_budget;
        self.load.limit = cell_read_limit(settings);
        let evidence_bytes =
            if self.is_adaptive { settings.evidence_bytes.min(EVIDENCE_BYTES_MAX) } else { 0 };
        if evidence_bytes != self.evidence_bytes {
            self.evidence_bytes = evidence_bytes;
            let bytes = (evidence_bytes as usize).saturating_sub(size_of::<(Fates, Trials)>());
            self.warmth.resize(bytes / 8);
            self.table = Table::new(bytes - bytes / 8);
        }
    }

    /// Tells of new prices and loads.
    pub fn set_outlook(&mut self, outlook: Arc<Outlook>) {
        self.bar = Bar::of(&outlook);
        self.cheapest = None;
        if visit::space_price(&outlook, self.me) > 0.0 {
            let cells = (0..=u16::MAX).map(CellId).zip(&outlook.cells);
            let roomy =
                cells.filter(|&(id, cell)| id != self.me && cell.open && cell.room_items > 0);
            let cheapest = roomy.min_by(|a, b| a.1.space_price.total_cmp(&b.1.space_price));
            self.cheapest = cheapest.map(|(id, _)| id);
        }
        self.outlook = outlook;
    }

    /// Records one query's visit, with those of its items that this cell owned and served.
    pub fn observe(&mut self, now: Time, summary: &Summary, items: &[KeyHash]) {
        if !self.is_adaptive || items.is_empty() {
            return;
        }
        self.load.visited(items.len());
        self.shedding.visit(summary, items);
        let [luck, draw, coin, door] = self.luck.draw_four();
        let is_anchor = summary.anchor == Some(self.me);
        let cheapest = self.cheapest.filter(|_| coin < 0.25);
        let visit = Visit {
            millis: millis(now),
            cost: 1.0 / items.len() as f32,
            anchor: summary.anchor.filter(|_| !is_anchor),
            is_at_anchor: is_anchor,
            is_wary: !is_anchor && visit::is_wary(summary, &self.outlook),
            nominee: cheapest.or_else(|| visit::draw_cell(summary, self.me, draw)),
            luck,
            space_price: visit::space_price(&self.outlook, self.me),
            summary,
            outlook: &self.outlook,
        };
        // An item at its anchor is where it should be, unless its space is wanted.
        let welcome =
            if is_anchor && visit.space_price == 0.0 { 0.0 } else { self.table.welcome() };
        for &hash in items {
            let was_warm = self.warmth.touch(hash);
            self.fates.read(hash, summary.anchor, visit.millis);
            self.trials.read(hash, &visit);
            let is_welcome = door < if was_warm { 4.0 * welcome } else { welcome };
            let index = match self.table.find(hash) {
                Some(index) => index,
                None if is_welcome => self.table.insert(hash, visit.millis),
                None => continue,
            };
            let is_due = self.table.is_due(index);
            let entry = self.table.at(index);
            entry.read(&visit);
            if is_due || entry.is_leaving {
                continue;
            }
            self.fates.consider(hash, entry, &visit);
            self.trials.consider(hash, entry, self.bar, visit.millis);
            if entry.can_afford_any(self.bar) {
                self.table.set_due(index, true);
                self.has_bids = true;
            }
        }
    }

    /// Counts items served by any of the cell's three servers, whether or not they were observed.
    pub fn served(&mut self, items: u64) {
        self.load.served(items);
    }

    /// An item was written or deleted.
    pub fn written(&mut self, hash: KeyHash) {
        self.warmth.touch(hash);
        if let Some(entry) = self.table.get_mut(hash) {
            entry.written();
        }
    }

    /// An item was adopted.
    pub fn arrived(&mut self, now: Time, hash: KeyHash, mark: Mark) {
        self.warmth.touch(hash);
        let terms = Terms::of(mark);
        self.fates.arrived(hash, self.me, terms, millis(now));
        self.rests.begin(now, hash, terms.strikes);
    }

    /// An item was released.
    pub fn departed(&mut self, hash: KeyHash) {
        self.table.remove(hash);
        self.fates.forget(hash);
        self.trials.forget(hash);
        self.load.relieve(self.evictions.ended(hash));
    }

    /// These items of a [`Plan`] stay: `target` declined them, they were written meanwhile, or the
    /// move never began.
    pub fn move_failed(&mut self, now: Time, target: CellId, items: &[KeyHash]) {
        self.declined.insert(target, now + RETRY_AFTER);
        for &hash in items {
            self.evictions.ended(hash);
            if let Some(entry) = self.table.get_mut(hash) {
                entry.is_leaving = false;
            }
        }
    }

    /// Whether no one cell claims this item, so that routers should be advised to copy it.
    pub fn is_shared(&self, hash: KeyHash) -> bool {
        self.table.get(hash).is_some_and(|entry| entry.deserves_copies())
    }

    /// Whether there may be anything to spend permits on. It is cheap enough to ask on every turn.
    pub fn wants_permits(&self) -> bool {
        self.is_adaptive && (self.has_bids || self.evictions.permits_wanted() > 0)
    }

    /// Whether to report before the next second is up. While permits are short, haste wins none.
    pub fn is_urgent(&self) -> bool {
        self.wants_permits() && !self.permits_are_short()
    }

    /// What to report. Call [`Self::plan`] first, so that this asks only for what is still lacking.
    pub fn demand(&mut self, now: Time, holdings: &impl Holdings) -> Demand {
        self.load.advance(now);
        self.rests.forget_ended(now);
        let mut demand =
            Demand { reads_per_second: self.load.with_expected(), ..Demand::default() };
        if !self.is_adaptive {
            return demand;
        }
        self.warmth.age(now);
        self.survey(now, holdings);
        if self.evictions.is_idle() {
            self.shed(now);
        }
        if self.evictions.is_idle() {
            self.make_room(now, holdings);
        }
        if let wanted @ 1.. = self.evictions.permits_wanted() {
            demand.bids.push((WORTH_OF_EVICTION, wanted as u32));
        }
        self.demand_gathering(now, holdings, &mut demand);
        Demand {
            permits: demand.bids.iter().map(|&(_, count)| count).sum(),
            room_items: self.room.items(holdings).clamp(0, u16::MAX.into()) as u16,
            holds_cold_items: self.room.holds_cold_items,
            fates: self.fates.report(millis(now)),
            trials: self.trials.report(millis(now)),
            ..demand
        }
    }

    /// Decides on moves of at most `permits` items in all. Call it when permits arrive, and every
    /// 100 ms or so while the cell holds any. Each item must end as departed or failed.
    pub fn plan(&mut self, now: Time, permits: u32, holdings: &impl Holdings) -> Vec<Plan> {
        if !self.wants_permits() {
            return Vec::new();
        }
        let mut plans = self.evictions.plan(self.outlook.seconds, permits as usize, holdings);
        let left = permits as usize - plans.iter().map(|plan| plan.items.len()).sum::<usize>();
        plans.extend(self.plan_gathering(now, left, holdings));
        plans
    }

    /// Whether the cell is quiet enough to stage the items of a move, given their marks. It checks
    /// [`crate::room_bytes`] and its inbound rate by itself.
    pub fn admits(&mut self, now: Time, reason: Reason, marks: &[Mark]) -> bool {
        let terms = marks.iter().map(|&mark| Terms::of(mark));
        let reads_per_second: f32 = terms.clone().map(|terms| terms.reads_per_second).sum();
        let ceiling = match reason {
            Reason::Gather => terms.map(load::ceiling).fold(0.0, f32::max),
            Reason::Evict if terms.clone().any(Terms::is_read) => load::RELIEF_CEILING,
            Reason::Evict | Reason::Order | Reason::Homing => return true,
        };
        self.load.advance(now);
        let is_quiet = self.load.with_expected() + reads_per_second <= ceiling * self.load.limit;
        if is_quiet {
            self.load.admit(reads_per_second);
            self.room.owed_items += marks.len() as u64;
        }
        is_quiet
    }

    /// What the ledger holds for an item.
    pub fn explain(&self, hash: KeyHash) -> Explanation {
        let entry = self.table.get(hash);
        let slots = entry.iter().flat_map(|entry| entry.slots).filter(|slot| slot.rent > 0.0);
        let rents = slots.map(|slot| (slot.cell, slot.rent)).collect();
        let strike_factor = entry.map_or(1.0, |entry| entry.strike_factor());
        Explanation { rents, price: self.bar.threshold * strike_factor }
    }

    fn permits_are_short(&self) -> bool {
        self.outlook.cutoff > Worth(0)
    }

    /// A cell that the outlook doesn't name is closed.
    fn outlook_of(&self, cell: CellId) -> CellOutlook {
        self.outlook.cells.get(usize::from(cell.0)).copied().unwrap_or_default()
    }
}
