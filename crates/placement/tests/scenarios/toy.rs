//! A cluster with one planner, a ledger for each cell, and a market, and no delay between them.

use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{
    Bid, FORECAST_BINS, Held, Holdings, Kind, Ledger, MOVE_PRICE_DEFAULT_VISITS, Market, Plan,
    Planner, Supply, move_room_bytes,
};
use huddle_wire::policy::{ClusterPrices, Gain, PlacementTag, QuerySample};
use huddle_wire::{CellId, KeyHash, Settings};

const ITEM_BYTES: u64 = 100;
const QUERY_GAP: Duration = Duration::from_millis(100);

pub struct Toy {
    pub settings: Settings,
    pub move_price: f32,
    /// If set, every item is told to expect this many more reads, whatever the market has learned.
    pub forecast: Option<f32>,
    /// If set, these queries are observed, whatever the market has chosen.
    pub sample: Option<QuerySample>,
    /// Whether new sets are steered away from the busier cells.
    pub avoids_congestion: bool,
    /// The items a second that keep a cell's CPU fully busy.
    pub cell_capacity: f32,
    pub prices: Arc<ClusterPrices>,
    pub moves: usize,
    /// An item that is written during each of its moves, and how many moves that has cancelled.
    pub always_written: Option<usize>,
    pub conflicts: usize,
    now: Time,
    returned_permits: u64,
    items: Vec<(Held, CellId)>,
    planner: Planner,
    ledgers: Vec<Ledger>,
    market: Market,
}

pub fn hash(item: usize) -> KeyHash {
    KeyHash::of(&item.to_le_bytes())
}

impl Toy {
    /// Item `i` starts at home on the cell `homes[i]`. There is plenty of room and budget.
    pub fn new(cells: u16, homes: impl IntoIterator<Item = u16>) -> Self {
        let settings = Settings { evidence_bytes: 1 << 15, ..Settings::default() };
        let item = |(item, home)| {
            let home = CellId(home);
            (Held { hash: hash(item), bytes: ITEM_BYTES, tag: PlacementTag::default(), home }, home)
        };
        let ledger = |cell| Ledger::new(CellId(cell), &settings, Time::ZERO);
        Self {
            move_price: MOVE_PRICE_DEFAULT_VISITS,
            forecast: None,
            sample: None,
            avoids_congestion: true,
            cell_capacity: f32::INFINITY,
            returned_permits: 0,
            prices: Arc::default(),
            moves: 0,
            always_written: None,
            conflicts: 0,
            now: Time::ZERO,
            items: homes.into_iter().enumerate().map(item).collect(),
            planner: Planner::new(cells.into()),
            ledgers: (0..cells).map(ledger).collect(),
            market: Market::default(),
            settings,
        }
    }

    /// That many items, dealt to the cells in turn.
    pub fn dealt(cells: u16, items: u16) -> Self {
        Self::new(cells, (0..items).map(|item| item % cells))
    }

    /// Gives each cell just enough capacity to gather this many items.
    pub fn limit_items(&mut self, items: u64) {
        let mean_bytes = self.items.len() as u64 * ITEM_BYTES / self.ledgers.len() as u64;
        let fits = |&bytes: &u64| {
            move_room_bytes(bytes, mean_bytes, huddle_wire::policy::Reason::Gather)
                >= items * ITEM_BYTES
        };
        self.settings.capacity_bytes = (items * ITEM_BYTES..).find(fits).unwrap();
    }

    /// Tells each cell its even share of the items, as a coordinator does.
    pub fn tell_shares(&mut self) {
        let share_items = (self.items.len() / self.ledgers.len()) as u64;
        self.ledgers.iter_mut().for_each(|ledger| ledger.set_share(share_items));
    }

    pub fn owner(&self, item: usize) -> u16 {
        self.items[item].1.0
    }

    pub fn fanout(&self, query: impl IntoIterator<Item = usize>) -> usize {
        let mut cells: Vec<_> = query.into_iter().map(|item| self.owner(item)).collect();
        cells.sort_unstable();
        cells.dedup();
        cells.len()
    }

    /// Runs a query, makes every move that follows from it, and returns its fan-out.
    pub fn read(&mut self, query: impl IntoIterator<Item = usize>) -> usize {
        self.now = self.now + QUERY_GAP;
        let asked: Vec<_> =
            query.into_iter().map(|item| (hash(item), self.items[item].1)).collect();
        let summary = self.planner.summarize(&asked).unwrap();
        let mut fanout = 0;
        for (cell, ledger) in (0..).map(CellId).zip(&mut self.ledgers) {
            let here: Vec<_> = asked.iter().filter(|it| it.1 == cell).map(|it| it.0).collect();
            ledger.served(here.len() as u64);
            ledger.observe(self.now, &summary, &here);
            fanout += usize::from(!here.is_empty());
        }
        self.hold_round();
        fanout
    }

    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.hold_round();
        }
    }

    fn hold_round(&mut self) {
        let mut demands = Vec::new();
        for (cell, ledger) in (0..).map(CellId).zip(&mut self.ledgers) {
            ledger.set_settings(&self.settings);
            let mut demand = ledger.demand(self.now, &View(&self.items, cell, &self.settings));
            demand.load.utilization = (demand.reads_per_second / self.cell_capacity).min(1.0);
            self.market.record(&demand);
            demands.push(demand);
        }
        let bid = |(cell, demand)| Bid { cell, open: true, demand, permits_needed: 0, fresh: true };
        let bids: Vec<_> = (0..).map(CellId).zip(&demands).map(bid).collect();
        let supply = Supply {
            copy_price: huddle_wire::bundles::COPY_PRICE,
            free_permits: 60_000,
            returned_permits: self.returned_permits,
            move_price: self.move_price,
            settings: &self.settings,
        };
        let mut round = self.market.round(self.now, supply, &bids);
        if !self.avoids_congestion {
            round.prices.cells.iter_mut().for_each(|cell| cell.congestion = 0);
        }
        if let Some(reads) = self.forecast {
            round.prices.forecast = vec![Gain::of(reads); FORECAST_BINS];
        }
        round.prices.sample = self.sample.unwrap_or(round.prices.sample);
        self.prices = Arc::new(round.prices);
        self.planner.set_prices(&self.prices);
        self.ledgers.iter_mut().for_each(|ledger| ledger.set_prices(self.prices.clone()));
        for (cell, permits) in round.grants {
            let view = View(&self.items, cell, &self.settings);
            let plans = self.ledgers[usize::from(cell.0)].plan(self.now, permits, &view);
            assert!(plans.iter().map(|plan| plan.items.len()).sum::<usize>() <= permits as usize);
            let moves = self.moves;
            plans.into_iter().for_each(|plan| self.carry_out(cell, plan));
            self.returned_permits += u64::from(permits) - (self.moves - moves) as u64;
        }
    }

    fn carry_out(&mut self, source: CellId, Plan { target, reason, items, .. }: Plan) {
        let tags: Vec<_> = items.iter().map(|&(_, tag)| tag).collect();
        let is_admitted = self.ledgers[usize::from(target.0)].admits(self.now, reason, &tags);
        for (hash, tag) in items {
            let view = View(&self.items, target, &self.settings);
            let room_bytes = self.ledgers[usize::from(target.0)].room_bytes(&view, reason);
            if !is_admitted || view.bytes() + ITEM_BYTES > room_bytes {
                self.ledgers[usize::from(source.0)].move_failed(self.now, target, &[hash]);
                continue;
            }
            if self.always_written.map(self::hash) == Some(hash) {
                self.conflicts += 1;
                self.ledgers[usize::from(source.0)].move_conflicted(self.now, &[hash]);
                continue;
            }
            let (held, owner) = self.items.iter_mut().find(|it| it.0.hash == hash).unwrap();
            assert_eq!(*owner, source);
            (held.tag, *owner) = (tag, target);
            self.moves += 1;
            self.ledgers[usize::from(source.0)].departed(hash);
            self.ledgers[usize::from(target.0)].arrived(self.now, hash, tag);
        }
    }
}

struct View<'a>(&'a [(Held, CellId)], CellId, &'a Settings);

impl View<'_> {
    fn held(&self) -> impl Iterator<Item = Held> {
        self.0.iter().filter(|it| it.1 == self.1).map(|it| it.0)
    }
}

impl Holdings for View<'_> {
    fn bytes(&self) -> u64 {
        self.held().map(|held| held.bytes).sum()
    }

    fn items(&self) -> u64 {
        self.held().count() as u64
    }

    fn capacity_bytes(&self) -> u64 {
        self.2.capacity_bytes
    }

    fn item(&self, hash: KeyHash) -> Option<Held> {
        self.held().find(|held| held.hash == hash)
    }

    fn sample(&self, kind: Kind, from: KeyHash, count: usize) -> Vec<Held> {
        let is_of_kind = |held: &Held| (held.home == self.1) == (kind == Kind::Native);
        let mut sample: Vec<_> = self.held().filter(is_of_kind).collect();
        sample.sort_by_key(|held| held.hash.0.wrapping_sub(from.0));
        sample.truncate(count);
        sample
    }
}
