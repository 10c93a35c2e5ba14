//! A client and an operator. The client remembers what it wrote, checks every answer against that,
//! and accepts no error.
//!
//! The tests call this pair a *shop*. To *trade* is to keep writing, deleting and reading.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Output, Ticket, Want};
use huddle_wire::control::{CellStatus, Control, Notice};
use huddle_wire::coordination::{Effect, Order, Overview};
use huddle_wire::{CellId, CellStage, KeyHash, Placement, RequestId, Settings};

use crate::harness::Cluster;

pub const ITEMS: Range<u32> = 0..200;
const ID: RequestId = RequestId(1);

pub fn key(item: u32) -> Bytes {
    format!("item:{item}").into()
}

pub fn hashed() -> Settings {
    Settings { placement: Placement::Hash, ..Settings::default() }
}

pub struct Shop {
    cluster: Cluster,
    stock: BTreeMap<u32, Bytes>,
    /// What each item became, and when that was confirmed.
    history: Vec<(Time, u32, Option<Bytes>)>,
    /// When each item was last asked to move into each cell from another.
    pub moved_at: BTreeMap<(u32, CellId), Time>,
    writes: u32,
}

impl Deref for Shop {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Shop {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Shop {
    /// A cluster that holds every item, and moves one only when told to.
    pub fn open(servers: u32, founders: u32) -> Self {
        Self::open_with(servers, founders, hashed())
    }

    pub fn open_with(servers: u32, founders: u32, settings: Settings) -> Self {
        Self::stock(Cluster::new(servers, founders, settings))
    }

    pub fn empty(cluster: Cluster) -> Self {
        Self {
            cluster,
            stock: BTreeMap::new(),
            history: Vec::new(),
            moved_at: BTreeMap::new(),
            writes: 0,
        }
    }

    /// Writes every item to a cluster that serves.
    pub fn stock(cluster: Cluster) -> Self {
        let mut shop = Self::empty(cluster);
        shop.write(ITEMS);
        shop
    }

    pub fn write(&mut self, items: Range<u32>) {
        self.writes += 1;
        let value = Bytes::from(format!("write {}", self.writes));
        self.stock.extend(items.clone().map(|item| (item, value.clone())));
        self.change(items.clone().map(|item| Change::set(key(item), value.clone())).collect());
        self.history.extend(items.map(|item| (self.cluster.now, item, Some(value.clone()))));
    }

    pub fn delete(&mut self, items: Range<u32>) {
        self.stock.retain(|item, _| !items.contains(item));
        self.change(items.clone().map(|item| Change::delete(key(item))).collect());
        self.history.extend(items.map(|item| (self.cluster.now, item, None)));
    }

    pub fn expected(&self, item: u32) -> Option<Bytes> {
        self.stock.get(&item).cloned()
    }

    /// Expects this from now on, though it didn't write it.
    pub fn expect(&mut self, item: u32, value: Option<Bytes>) {
        self.stock.remove(&item);
        self.stock.extend(value.map(|it| (item, it)));
    }

    /// What the item was at that time, and has been since.
    pub fn values_since(&self, item: u32, micros: u64) -> Vec<Option<Bytes>> {
        let (earlier, later): (Vec<_>, Vec<_>) =
            self.history.iter().filter(|it| it.1 == item).partition(|it| it.0.micros < micros);
        let first = earlier.last().and_then(|it| it.2.clone());
        later.into_iter().map(|it| it.2.clone()).chain([first]).collect()
    }

    /// Expects these items to be absent from now on, though it didn't delete them.
    pub fn forget(&mut self, items: impl Iterator<Item = u32>) {
        items.for_each(|item| drop(self.stock.remove(&item)));
    }

    /// Makes changes that the shop doesn't remember, and says what became of them.
    pub fn try_change(&mut self, changes: Vec<Change>) -> Vec<Written> {
        let ticket = self.begin_write(changes);
        self.end_write(ticket)
    }

    pub fn change(&mut self, changes: Vec<Change>) {
        let results = self.try_change(changes);
        let applied = results.iter().all(|result| matches!(result, Written::Applied { .. }));
        assert!(applied, "a write failed: {results:?}{}", self.describe());
    }

    /// Reads the items, checks them, and returns the fan-out.
    pub fn read(&mut self, items: Range<u32>) -> u32 {
        let answered = self.query(items.clone(), Want::Values);
        for (item, found) in items.zip(answered.found) {
            match (self.stock.get(&item), &found) {
                (Some(expected), Found::Value(value)) if expected == value => {}
                (None, Found::Absent(_)) => {}
                (expected, _) => panic!("{item} is {found:?}, not {expected:?}{}", self.describe()),
            }
        }
        answered.fanout
    }

    /// The cell that answers for each item.
    pub fn locate(&mut self, items: Range<u32>) -> Vec<CellId> {
        let cell = |found| match found {
            Found::Present(cell) | Found::Absent(cell) => cell,
            other => panic!("an item is {other:?}"),
        };
        self.query(items, Want::Presence).found.into_iter().map(cell).collect()
    }

    pub fn query(&mut self, items: Range<u32>, want: Want) -> huddle_router::Answered {
        self.query_keys(items.map(key).collect(), want)
    }

    pub fn query_keys(&mut self, keys: Vec<Bytes>, want: Want) -> huddle_router::Answered {
        let now = self.router_clock();
        let ticket = self.router().read(now, keys, want).unwrap();
        let Output::Answered(_, answered) = self.finish(ticket) else { unreachable!() };
        answered
    }

    pub fn finish(&mut self, ticket: Ticket) -> Output {
        self.wait_until("the router has finished", |cluster| {
            cluster.finished.contains_key(&ticket)
        });
        self.finished.remove(&ticket).expect("it has finished")
    }

    /// Writes, deletes and reads without a break until `holds`, and then reads everything.
    pub fn trade_until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_secs(120);
        while !holds(self) {
            assert!(self.now < deadline, "traded in vain until {what}: {}", self.describe());
            let first = self.writes * 7 % (ITEMS.end - 10);
            self.write(first..first + 8);
            self.delete(first + 7..first + 9);
            self.read(first..first + 10);
        }
        self.read(ITEMS);
    }

    pub fn trade_for(&mut self, span: Duration) {
        let end = self.now + span;
        self.trade_until("time is up", |shop| shop.now >= end);
    }

    /// After this, the router's start puts no more entries in the logs.
    pub fn wait_until_enrolled(&mut self) {
        self.wait_until("the router is enrolled", |cluster| {
            cluster.nodes().filter_map(|(_, node)| node.cell()).all(|it| !it.routers().is_empty())
        });
    }

    pub fn leader_of(&self, cell: CellId) -> Option<u32> {
        let statuses =
            self.nodes().filter_map(|(id, node)| Some((id, node.status(self.now).cell?)));
        statuses.filter(|(_, status)| status.id == cell && status.leads).map(|(id, _)| id).next()
    }

    /// What the cell's leader says of it.
    pub fn status_of(&self, cell: CellId) -> CellStatus {
        let mut statuses = self.nodes().filter_map(|(_, node)| node.status(self.now).cell);
        statuses.find(|status| status.id == cell && status.leads).expect("the cell has a leader")
    }

    pub fn is_removed(&self, cell: CellId) -> bool {
        self.map().cell(cell).is_some_and(|entry| entry.stage == CellStage::Removed)
    }

    /// An item whose home is `cell`.
    pub fn native_of(&self, cell: CellId) -> u32 {
        let map = self.map();
        ITEMS.into_iter().find(|&item| map.home(KeyHash::of(&key(item))) == cell).expect("some are")
    }

    pub fn coordinator_leader(&self) -> Option<u32> {
        let mut hosts = self.nodes().filter_map(|(id, node)| Some((id, node.coordinator()?)));
        hosts.find(|(_, coordinator)| coordinator.leads()).map(|(id, _)| id)
    }

    pub fn overview(&self) -> Option<Overview> {
        self.nodes().find_map(|(_, node)| node.coordinator()?.overview(self.now))
    }

    /// Gives an order, and trades until it is answered.
    pub fn order(&mut self, order: Order) -> Result<Effect, String> {
        self.trade_until("the coordinator leads", |shop| shop.coordinator_leader().is_some());
        let leader = self.coordinator_leader().expect("it leads");
        self.give(leader, ID, order);
        self.trade_until("the order is answered", |shop| !shop.notices.is_empty());
        match self.notices.remove(0) {
            Notice::Ordered { result, .. } => result,
            other => panic!("the order got {other:?}"),
        }
    }

    /// Asks every other cell to move the items to `target`, and returns how many moved.
    pub fn gather(&mut self, items: Range<u32>, target: CellId) -> u32 {
        let map = self.map();
        let sources = map.live_cells().map(|(cell, _)| cell).filter(|&cell| cell != target);
        let elsewhere = Vec::from_iter(items.clone().filter(|&it| !self.owns(target, it)));
        let move_from = |source| {
            let leader = self.leader_of(source).expect("the cell has a leader");
            let keys = items.clone().map(key).collect();
            self.tell(leader, Control::Move { id: ID, target, keys });
            self.wait_until("the move is answered", |cluster| !cluster.notices.is_empty());
            match self.notices.remove(0) {
                Notice::Moved { count, .. } => count,
                other => panic!("the move got {other:?}"),
            }
        };
        let moved = sources.map(move_from).sum();
        self.moved_at.extend(elsewhere.into_iter().map(|it| ((it, target), self.cluster.now)));
        moved
    }

    fn owns(&self, cell: CellId, item: u32) -> bool {
        let leader = self.leader_of(cell);
        let mut leaders =
            self.nodes().filter(|it| Some(it.0) == leader).filter_map(|it| it.1.cell());
        leaders.any(|it| it.inspect(&key(item)).owned.is_some())
    }

    /// Stops trading, and waits until no move is open and every permit is accounted for.
    pub fn settle(&mut self) {
        self.run(Duration::from_secs(3));
        self.wait_until("every move has ended", |cluster| {
            let mut cells = cluster.nodes().filter_map(|(_, node)| node.status(cluster.now).cell);
            let mut overviews =
                cluster.nodes().filter_map(|(_, node)| node.coordinator()?.overview(cluster.now));
            cells.all(|cell| cell.open_moves == 0 && cell.staged_bytes == 0)
                && overviews.next().is_some_and(|overview| overview.permits_outstanding == 0)
        });
    }
}
