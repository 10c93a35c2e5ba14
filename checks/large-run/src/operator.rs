//! What a gateway does beside its router: it finds the cluster, and orders moves as `huddle bench --scattered` does.
//! The first gateway also runs `init`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_node::init::{Step, next_step};
use huddle_router::{Answered, Found, QueryRequest, Router, Ticket, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::founding::{ClusterId, FoundingStatus};
use huddle_wire::{CellId, Group, Map, RequestId, ServerId};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::clients::keys_of;
use crate::server::HOSTS;
use crate::{Run, hardware};

const ASKING_INTERVAL: Duration = Duration::from_millis(200);
/// An order moves so many groups of so many items. Those of a group share a home.
const GROUPS: usize = 10;
const GROUP_ITEMS: usize = 10;
/// The latest orders that are remembered, in case they have gone to a follower.
const ORDERS_KEPT: usize = 256;

pub(crate) struct Operator<'a> {
    run: &'a Run<'a>,
    is_founder: bool,
    random: SmallRng,
    /// What it has for servers' peer ports.
    pub outbox: VecDeque<(ServerId, Control)>,
    asks_at: Time,
    statuses: BTreeMap<ServerId, FoundingStatus>,
    queries_followed: u64,
    /// The queries that find the owners of items to move.
    finding: FxHashSet<Ticket>,
    leaders: FxHashMap<CellId, ServerId>,
    orders: BTreeMap<RequestId, (CellId, Control)>,
    last_id: RequestId,
}

impl<'a> Operator<'a> {
    pub fn new(run: &'a Run<'a>, gateway: usize) -> Self {
        let mut random = hardware::generator(run.options.seed, "operator", gateway);
        Self {
            run,
            is_founder: gateway == 0,
            asks_at: Time { micros: random.random_range(0..1_000_000) },
            random,
            outbox: VecDeque::new(),
            statuses: BTreeMap::new(),
            queries_followed: 0,
            finding: FxHashSet::default(),
            leaders: FxHashMap::default(),
            orders: BTreeMap::new(),
            last_id: RequestId(0),
        }
    }

    pub fn draw_id(&mut self) -> u64 {
        self.random.random()
    }

    /// Call it until there is a map. It says when next.
    pub fn seek_cluster(&mut self, now: Time) -> Time {
        if self.asks_at <= now {
            self.asks_at = now + ASKING_INTERVAL;
            let seed = ServerId(self.random.random_range(0..self.run.layout.servers));
            self.outbox.push_back((seed, Control::GetMap { known_version: 0 }));
            if self.is_founder {
                let statuses = Vec::from_iter(std::mem::take(&mut self.statuses).into_values());
                if let Step::Send(orders) = next_step(&statuses, ClusterId(1), Duration::ZERO) {
                    self.outbox.extend(orders);
                }
                self.outbox.extend(HOSTS.map(|it| (ServerId(it), Control::GetFoundingStatus)));
            }
        }
        self.asks_at
    }

    /// Returns the map, if that is what has come.
    pub fn handle_notice(&mut self, notice: Notice) -> Option<Arc<Map>> {
        match notice {
            Notice::Map(map) => return Some(map),
            Notice::FoundingStatus(status) => _ = self.statuses.insert(status.server, *status),
            Notice::NotLeader { id: Some(id), leader } => {
                let ((cell, order), leader) = self.orders.remove(&id).zip(leader)?;
                self.leaders.insert(cell, leader);
                self.outbox.push_back((leader, order));
            }
            _ => {}
        }
        None
    }

    /// Begins the orders that go with the queries offered so far.
    pub fn follow_queries(&mut self, now: Time, offered: u64, router: &mut Router) {
        let odds = self.run.options.moves / (GROUPS * GROUP_ITEMS) as f64;
        for _ in std::mem::replace(&mut self.queries_followed, offered)..offered {
            if self.random.random_bool(odds) {
                let groups = self.run.traffic.movable.as_chunks::<GROUP_ITEMS>().0;
                let items = groups.choose_multiple(&mut self.random, GROUPS).flatten().copied();
                let request = QueryRequest::new(keys_of(&Vec::from_iter(items)), Want::Presence);
                self.finding.extend(router.query(now, request));
            }
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.finding.contains(&ticket)
    }

    pub fn forget(&mut self, ticket: Ticket) {
        self.finding.remove(&ticket);
    }

    /// Tells the owners that have been found to send their items to one cell.
    pub fn order_moves(&mut self, ticket: Ticket, answered: &Answered, map: &Map) {
        self.forget(ticket);
        let target = CellId(self.random.random_range(0..map.cells.len()) as u16);
        let mut by_owner = BTreeMap::<CellId, Vec<Bytes>>::new();
        for (key, found) in answered.keys.to_vec().into_iter().zip(&answered.found) {
            let Found::Present(owner) = found else { return };
            by_owner.entry(*owner).or_default().push(key);
        }
        by_owner.remove(&target);
        for (owner, keys) in by_owner {
            let seats = map.seats(Group::Cell(owner)).expect("no cell is removed");
            self.last_id.0 += 1;
            let order = Control::Move { id: self.last_id, target, keys };
            self.orders.insert(self.last_id, (owner, order.clone()));
            self.outbox.push_back((*self.leaders.get(&owner).unwrap_or(&seats.servers[0]), order));
            if self.orders.len() > ORDERS_KEPT {
                self.orders.pop_first();
            }
        }
    }
}
