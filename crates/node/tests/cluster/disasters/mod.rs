//! Random orders, often given twice, while whole cells and coordinators are lost and repaired.
//!
//! The fault simulation has only one or two such repairs in a run.
//! This leaves out deaths of single servers, slow disks and late messages, which that has.

mod client;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_router::{Found, Options, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, CellStage, Group, RequestId, ServerId, Settings};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::client::Client;
use crate::harness::Packet;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::{seconds, tool};

const SERVERS: u32 = 15;
const ID: RequestId = RequestId(1);
const AMPLE_BYTES: u64 = 1 << 20;

#[test]
fn orders_among_disasters_lose_only_what_the_lost_cells_owned() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("DISASTER_FIRST", 0);
    for seed in first..first + number("DISASTER_SEEDS", 4) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        for _ in 0..100 {
            run.act();
            let wait_ms = *[0, 0, 20, 100, 300, 1000, 3000, 6000].choose(&mut run.random).unwrap();
            // A recovery is short, and many things should happen during it.
            let divisor = if run.shop.map().losses.step.is_some() { 8 } else { 1 };
            run.trade_for(Duration::from_millis(wait_ms / divisor));
        }
        run.come_to_rest();
        run.check_every_item();
    }
}

struct Run {
    shop: Shop,
    client: Client,
    random: SmallRng,
    lost_cells: BTreeSet<CellId>,
    moved_by_cell: BTreeMap<CellId, u64>,
    /// The sum of those, over just under a minute.
    moved_totals: VecDeque<(Time, u64)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let capacity_bytes = *[9000, AMPLE_BYTES].choose(&mut random).unwrap();
        let settings = Settings { move_budget: 1000.into(), capacity_bytes, ..hashed() };
        Self {
            shop: Shop::open_with(SERVERS, 3 * random.random_range(2..=4), settings),
            client: Client::new(),
            random,
            lost_cells: BTreeSet::new(),
            moved_by_cell: BTreeMap::new(),
            moved_totals: VecDeque::new(),
        }
    }

    fn act(&mut self) {
        match self.random.random_range(0..100) {
            0..35 => self.give_any_order(),
            35..55 => self.order_a_move(),
            55..60 => self.lose_a_cell(),
            60..63 => self.lose_the_coordinator(),
            63..65 => self.cut_power(self.running()),
            65..70 => {
                let server = *self.running().choose(&mut self.random).unwrap();
                self.cut_power(vec![server]);
            }
            70..75 => self.lose_messages(),
            75..78 => self.pause_a_leader(),
            _ => self.repair(),
        }
    }

    fn trade_for(&mut self, span: Duration) {
        let end = self.shop.now + span;
        while self.shop.now < end {
            let value = self.random.random_bool(0.8).then(|| self.shop.now.micros.to_string());
            let written = self.random.random_bool(0.3).then(|| value.map(Into::into));
            self.client.begin(&mut self.shop, self.random.random_range(ITEMS), written);
            self.shop.run(Duration::from_millis(20));
            self.shop.notices.clear();
            self.client.check_answers(&mut self.shop);
            self.check_limits();
        }
    }

    fn check_limits(&mut self) {
        let (now, promised) = (self.shop.now, self.shop.map().promised);
        for cell in self.shop.nodes().filter_map(|(_, node)| node.status(now).cell) {
            assert!(cell.bytes <= promised.capacity_bytes, "{cell:?} passes {promised:?}");
            let moved = self.moved_by_cell.entry(cell.id).or_default();
            *moved = cell.moved.max(*moved);
        }
        let total = self.moved_by_cell.values().sum();
        self.moved_totals.push_back((now, total));
        while self.moved_totals.pop_front_if(|it| now - it.0 > seconds(59)).is_some() {}
        let moved = total - self.moved_totals[0].1;
        assert!(moved <= promised.move_budget, "{moved} moves pass {promised:?}");
    }

    fn log(&self, event: impl std::fmt::Debug) {
        println!("{:?}, map {}: {event:?}", self.shop.now, self.shop.map().version);
    }

    fn running(&self) -> Vec<u32> {
        self.shop.nodes().map(|(server, _)| server).collect()
    }

    fn any_cell(&mut self) -> CellId {
        self.shop.map().live_cells().map(|(cell, _)| cell).choose(&mut self.random).unwrap()
    }

    fn give(&mut self, order: Order) {
        if let Some(leader) = self.shop.coordinator_leader() {
            self.log(&order);
            self.shop.give(leader, ID, order);
        }
    }

    fn give_any_order(&mut self) {
        let order = match self.random.random_range(0..12) {
            0..2 => Order::AddCell,
            2..5 => Order::DrainCell(self.any_cell()),
            5..7 => Order::CancelDrain(self.any_cell()),
            7..9 => Order::Replace(ServerId(self.random.random_range(0..SERVERS))),
            9 => Order::SetCapacity(self.random.random_range(2000..16_000)),
            10 => Order::SetMoveBudget(self.random.random_range(50..2000)),
            _ => Order::PauseMoves(self.random.random_bool(0.3)),
        };
        (0..self.random.random_range(1..=2)).for_each(|_| self.give(order.clone()));
    }

    fn order_a_move(&mut self) {
        let (source, target) = (self.any_cell(), self.any_cell());
        let keys = ITEMS.filter(|_| self.random.random_bool(0.3)).map(key).collect();
        if let Some(leader) = self.shop.leader_of(source) {
            self.shop.tell(leader, Control::Move { id: ID, target, keys });
        }
    }

    fn cut_power(&mut self, servers: Vec<u32>) {
        self.log(("power cut", &servers));
        servers.iter().for_each(|&server| self.shop.kill(server));
        for server in servers {
            self.shop.servers[server as usize].folder.borrow_mut().lose_unsynced_map();
            self.shop.start(server);
        }
    }

    fn lose_messages(&mut self) {
        let share = *[0.0, 0.0, 0.3, 0.9].choose(&mut self.random).unwrap();
        let random = RefCell::new(SmallRng::seed_from_u64(self.random.random()));
        self.shop.loses = Box::new(move |packet| {
            let Packet::Peer { message, .. } = packet else { return false };
            let is_move =
                matches!(message, PeerMessage::Cell { message: CellMessage::Move { .. }, .. });
            (is_move || matches!(message, PeerMessage::Report(_)))
                && random.borrow_mut().random_bool(share)
        });
    }

    /// It may wake up deposed, with orders that it took before, and get more.
    fn pause_a_leader(&mut self) {
        let cell = self.any_cell();
        let leaders = [self.shop.coordinator_leader(), self.shop.leader_of(cell)];
        let Some(server) = *leaders.choose(&mut self.random).unwrap() else { return };
        self.give_any_order();
        self.log(("pause", server));
        let node = self.shop.servers[server as usize].node.take();
        for _ in 0..3 {
            let span = Duration::from_millis(self.random.random_range(0..2500));
            self.trade_for(span);
            self.give_any_order();
        }
        self.shop.servers[server as usize].node = node;
        self.give_any_order();
    }

    /// Only while every server has the latest map, since a recovery assumes that one survives.
    fn lose_a_cell(&mut self) {
        let (cell, map) = (self.any_cell(), self.shop.map());
        let survives = |id| id != cell && !self.lost_cells.contains(&id);
        let may_lose =
            map.live_cells().any(|(id, it)| survives(id) && it.stage == CellStage::Active)
                && map
                    .live_cells()
                    .all(|(_, it)| it.stage != CellStage::New || it.founding_slots.is_none())
                && self.shop.nodes().all(|(_, node)| node.map() == Some(&map));
        if may_lose && self.lost_cells.insert(cell) {
            self.log(("lose", cell));
            self.client.note_loss(&self.shop, cell);
            for server in &self.shop.servers {
                server.folder.borrow_mut().synced_map = server.node.as_ref().map(|_| map.clone());
            }
            let servers = map.cells[usize::from(cell.0)].seats.servers;
            servers.into_iter().for_each(|server| self.shop.wipe(server.0));
        }
    }

    fn lose_the_coordinator(&mut self) {
        self.log("lose the coordinator");
        let mut hosts = self.running();
        hosts.retain(|&it| {
            self.shop.servers[it as usize].folder.borrow().disks.contains_key(&Group::Coordinator)
        });
        hosts.iter().for_each(|&host| self.shop.kill(host));
        for host in hosts {
            self.shop.servers[host as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
            self.shop.start(host);
        }
    }

    /// What the guide tells an operator to do: start all servers, and recover if that isn't enough.
    fn repair(&mut self) {
        let running = self.running();
        for server in 0..SERVERS {
            let map = self.shop.map();
            if map.cell_of(ServerId(server)).is_some_and(|cell| self.lost_cells.contains(&cell)) {
                // It may have been given its seat just as the cell was lost.
                self.shop.wipe(server);
                self.shop.start(server);
            } else if !running.contains(&server) {
                self.shop.start(server);
            }
        }
        if self.shop.overview().is_some() && self.unrepaired().is_empty() {
            return;
        }
        // The client accepts no loss but that of the cells which were wiped.
        let plan = tool::try_recover(&mut self.shop, &[]).unwrap();
        self.log(("recover", plan.to_string()));
    }

    fn unrepaired(&self) -> Vec<CellId> {
        self.lost_cells.iter().copied().filter(|&cell| !self.shop.is_removed(cell)).collect()
    }

    fn is_at_rest(&self) -> bool {
        let map = self.shop.map();
        let homes: BTreeSet<_> = map.homes.runs().map(|(_, home)| home).collect();
        self.unrepaired().is_empty()
            && map.losses.step.is_none()
            && map.live_cells().all(|(_, entry)| entry.stage == CellStage::Active)
            && map.live_cells().map(|(cell, _)| cell).eq(homes)
            && self.shop.nodes().all(|(_, node)| node.is_ready(self.shop.now))
            && self.shop.overview().is_some()
    }

    fn come_to_rest(&mut self) {
        self.shop.loses = Box::new(|_| false);
        let (deadline, mut rounds_at_rest) = (self.shop.now + seconds(240), 0);
        while rounds_at_rest < 2 {
            let map = self.shop.map();
            assert!(self.shop.now < deadline, "no rest: {map:?}{}", self.shop.describe());
            self.repair();
            self.give(Order::PauseMoves(false));
            self.give(Order::SetMoveBudget(60_000));
            self.give(Order::SetCapacity(AMPLE_BYTES));
            self.trade_for(seconds(4));
            rounds_at_rest = if self.is_at_rest() { rounds_at_rest + 1 } else { 0 };
        }
    }

    fn check_every_item(&mut self) {
        self.shop.run(seconds(4));
        self.client.check_answers(&mut self.shop);
        self.shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
        for (item, found) in ITEMS.zip(self.shop.query(ITEMS, Want::Values).found) {
            assert_ne!(found, Found::Unreachable, "item {item}{}", self.shop.describe());
            self.client.check_read(item, &found);
        }
        self.shop.delete(ITEMS);
        self.shop.wait_until("no pointer or tombstone is left", |cluster| {
            cluster.nodes().filter_map(|(_, node)| node.cell()).all(|it| it.count_bytes() == 0)
        });
    }
}
