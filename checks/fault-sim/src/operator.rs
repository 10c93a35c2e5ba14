//! An operator who acts at random: it moves items, and changes cells, seats and limits at any
//! moment.

use huddle_node::Node;
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::service::{Change, Events, Policy, Victim};
use huddle_wire::{CellId, ConnectionId, Map, MovePrice, ReadLimit, RequestId, ServerId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::checks::Checked;
use crate::scenario::pick;
use crate::world::{Event, SECOND, World};

/// No link has this number, so the answers go nowhere.
pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX);

impl World {
    pub fn order_move(&mut self) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        if self.commands.as_ref().is_some_and(|commands| commands.evicts) {
            let first =
                pick(&mut self.random, &[Victim::LeastRecent, Victim::Soonest, Victim::Random]);
            let policy =
                self.random.random_bool(0.8).then_some(Policy { first, takes_lasting_keys: false });
            let order = Order::Configure(vec![Change::Policy(policy), Change::MemoryBytes(1)]);
            self.tell_coordinator(order)?;
        }
        let target = CellId(self.random.random_range(0..map.cells.len()) as u16);
        let odds = pick(&mut self.random, &[0.1, 0.3, 1.0]);
        let keys = self.clients.keys.iter().filter(|_| self.random.random_bool(odds));
        let (id, keys) = (RequestId(self.tally.steps), keys.cloned().collect());
        let leads = |node: &Node| node.cell().is_some_and(|cell| cell.replica().leads());
        self.tell(leads, |_| Control::Move { id, target, keys })
    }

    /// Tells the leader among `servers` to move all its items to some other cell.
    pub fn order_all_away(&mut self, servers: &[usize]) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        let own = servers.first().and_then(|&it| map.cell_of(ServerId(it as u32)));
        let others = map.live_cells().map(|it| it.0).filter(|&it| Some(it) != own);
        let Some(target) = others.choose(&mut self.random) else { return Ok(()) };
        let (id, keys) = (RequestId(self.tally.steps), self.clients.keys.clone());
        let leads = |node: &Node| node.cell().is_some_and(|cell| cell.replica().leads());
        let Some(leader) = self.awake(leads).into_iter().find(|it| servers.contains(it)) else {
            return Ok(());
        };
        let control = Control::Move { id, target, keys };
        self.step_server(leader, |node, now| node.handle_control(now, CONNECTION, control))
    }

    pub fn order_change(&mut self) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        if self.wide.as_ref().is_some_and(|wide| wide.has_disasters) {
            let name = format!("user{}", self.tally.steps);
            let user = Change::User { name, old: None, new: Some("on".into()) };
            self.tell_coordinator(Order::Configure(vec![user]))?;
            let order = self.idle_setting(&map);
            self.tell_coordinator(order)?;
        }
        let mut orders = Vec::new();
        if self.scenario.reshapes {
            let cell = CellId(self.random.random_range(0..map.cells.len()) as u16);
            let capacity_bytes = self.scenario.settings.capacity_bytes;
            orders.extend([Order::AddCell, Order::AddCell, Order::DrainCell(cell)]);
            orders.push(Order::SetCapacity(capacity_bytes / self.random.random_range(1..=2)));
            orders.push(Order::PauseMoves(
                !map.settings.moves_paused && self.random.random_bool(0.3),
            ));
        }
        if self.scenario.replaces {
            let server = ServerId(self.random.random_range(0..self.servers.len()) as u32);
            orders.extend([Order::Replace(server), Order::ReplaceAtOnce(server)]);
        }
        let Some(order) = orders.into_iter().choose(&mut self.random) else { return Ok(()) };
        if let Order::DrainCell(cell) = order
            && self.random.random_bool(0.4)
        {
            let span = pick(&mut self.random, &[SECOND / 4, SECOND, 4 * SECOND]);
            self.schedule_within(span, Event::CancelDrain(cell));
        }
        self.give(order)?;
        // Beside the other orders, so that cells come and go no less often for them.
        if self.scenario.reshapes && self.random.random_bool(0.3) {
            let tight_limit = self.tight_limits().into_iter().choose(&mut self.random);
            self.give(tight_limit.expect("there are two"))?;
        }
        Ok(())
    }

    pub fn give(&mut self, order: Order) -> Checked {
        self.aim_death_at_order(&order);
        self.tell_coordinator(order)
    }

    fn tell_coordinator(&mut self, order: Order) -> Checked {
        let id = self.checks.settings.note_order(&order);
        let leads = |node: &Node| node.coordinator().is_some_and(|coordinator| coordinator.leads());
        if self.awake(leads).is_empty() {
            self.checks.settings.withdraw(id);
        }
        self.tell(leads, |node| Control::Order {
            id,
            ticket: node.issue_ticket().expect("it leads"),
            order,
        })
    }

    /// Changes one of the settings that no other order does. None of these values makes a run any easier.
    fn idle_setting(&mut self, map: &Map) -> Order {
        let huge = (1 << 40) + self.tally.steps;
        let evicts = self.commands.as_ref().is_some_and(|commands| commands.evicts);
        match self.random.random_range(0..if evicts { 4 } else { 5 }) {
            0 => Order::SetReadLimit(ReadLimit::ItemsPerSecond(huge)),
            1 => Order::SetMovePrice(MovePrice::Hundredths(self.random.random_range(50..100))),
            2 => Order::SetEvidenceBytes(self.random.random_range(32 << 20..64 << 20)),
            3 => {
                let events = Events { by_kind: !map.service.events.by_kind, ..map.service.events };
                Order::Configure(vec![Change::Events(events)])
            }
            _ => {
                let first = pick(&mut self.random, &[Victim::LeastRecent, Victim::Random]);
                let policy = Change::Policy(Some(Policy { first, takes_lasting_keys: false }));
                // No client uses these databases.
                let caches = Change::Caches(self.random.random_range(1..8) << 13);
                Order::Configure(vec![policy, caches, Change::MemoryBytes(huge)])
            }
        }
    }

    /// Limits so near to what is in use that writes and moves race to pass them.
    fn tight_limits(&mut self) -> [Order; 2] {
        let fullest_bytes =
            self.nodes().filter_map(|(_, node)| Some(node.cell()?.count_bytes())).max();
        let capacity_bytes = fullest_bytes.unwrap_or(0) * self.random.random_range(100..150) / 100;
        let budget = self.tally.moves + self.random.random_range(1..10);
        let founding = &self.scenario.settings;
        [
            Order::SetCapacity(capacity_bytes.min(founding.capacity_bytes)),
            Order::SetMoveBudget(
                (budget / self.random.random_range(1..=2)).clamp(1, founding.move_budget.items(0)),
            ),
        ]
    }

    /// Sends to any one running server that `suits`.
    pub fn awake(&self, suits: impl Fn(&Node) -> bool) -> Vec<usize> {
        let awake =
            self.nodes().filter(|&(server, _)| self.servers[server].paused_until <= self.now);
        awake.filter(|(_, node)| suits(node)).map(|(at, _)| at).collect()
    }

    fn tell(
        &mut self,
        suits: impl Fn(&Node) -> bool,
        control: impl FnOnce(&mut Node) -> Control,
    ) -> Checked {
        let suitable = self.awake(suits);
        let Some(server) = suitable.into_iter().choose(&mut self.random) else { return Ok(()) };
        let control = control(self.servers[server].node.as_mut().expect("it runs"));
        self.note(format_args!("operator -> server {server}: {control:?}"));
        self.step_server(server, |node, now| node.handle_control(now, CONNECTION, control))
    }
}
