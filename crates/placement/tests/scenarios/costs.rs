//! The measured price, on made-up servers whose true costs are known.

use huddle_placement::{Costs, MEASURED_PRICE_RANGE_VISITS, MOVE_PRICE_DEFAULT_VISITS, Sample};
use huddle_wire::usage::Work;

const SERVERS: u64 = 48;
const STEPS_PER_ITEM: u64 = 10;

/// CPU time, in microseconds.
#[derive(Clone, Copy)]
struct Machine {
    visit: u64,
    move_step: u64,
    leaders_move_entry: u64,
}

const USUAL: Machine = Machine { visit: 40, move_step: 20, leaders_move_entry: 500 };

impl Machine {
    /// With a visit counted half as much again, for its router.
    fn price(self, cell_items_per_second: u64) -> f32 {
        let entries = (5 * self.leaders_move_entry) as f32 / cell_items_per_second as f32;
        ((STEPS_PER_ITEM * self.move_step) as f32 + entries) / (1.5 * self.visit as f32)
    }
}

#[derive(Default)]
struct Cluster {
    costs: Costs,
    random: u64,
}

impl Cluster {
    /// From half of `mean` to one and a half times it.
    fn around(&mut self, mean: u64) -> u64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        mean * (500 + (self.random >> 33) % 1000) / 1000
    }

    /// Runs for a second, with so many items moving to each cell. Returns the price.
    fn second(&mut self, machine: Machine, cell_items: u64) -> f32 {
        for server in 0..SERVERS {
            let (leads, items_arrived) = (server % 3 == 0, self.around(cell_items));
            let work = Work {
                visits: self.around(2000),
                items_served: self.around(20_000),
                move_entries: items_arrived.min(5),
                move_steps: items_arrived * STEPS_PER_ITEM / 3,
                items_arrived,
                ..Work::default()
            };
            let true_micros = 5000
                + work.visits * machine.visit
                + work.items_served * 2
                + work.move_steps * machine.move_step
                + u64::from(leads) * work.move_entries * machine.leaders_move_entry;
            let cpu_micros = true_micros * 4 / 5 + self.around(true_micros / 5);
            self.costs.record(&Sample { seconds: 1.0, cpu_micros, work, leads });
        }
        self.costs.advance(1.0);
        self.costs.price_visits()
    }

    fn minutes(&mut self, count: u32, machine: Machine, cell_items: u64) -> f32 {
        (0..60 * count).fold(0.0, |_, _| self.second(machine, cell_items))
    }
}

#[track_caller]
fn assert_near(price: f32, truth: f32) {
    assert!((0.7..1.4).contains(&(price / truth)), "{price} against {truth}");
}

#[test]
fn the_price_follows_the_true_costs_as_they_change() {
    let slow_network = Machine { visit: 160, move_step: 40, ..USUAL };
    let slow_table = Machine { move_step: 100, ..USUAL };
    let mut cluster = Cluster::default();
    for machine in [USUAL, slow_network, slow_table] {
        assert_near(cluster.minutes(3, machine, 1000), machine.price(1000));
    }
}

#[test]
fn a_cluster_that_nobody_reads_has_the_default_price() {
    let mut costs = Costs::default();
    for _ in 0..100 {
        costs.record(&Sample { seconds: 1.0, cpu_micros: 900, work: Work::default(), leads: true });
        costs.advance(1.0);
    }
    assert_eq!((costs.price_visits(), costs.measured()), (MOVE_PRICE_DEFAULT_VISITS, None));
}

#[test]
fn a_high_price_that_stops_all_moves_does_not_last() {
    let mut cluster = Cluster::default();
    assert!(cluster.minutes(2, Machine { move_step: 300, ..USUAL }, 1000) > 20.0);
    assert!(cluster.minutes(10, USUAL, 0) < MOVE_PRICE_DEFAULT_VISITS);
}

#[test]
fn rare_moves_with_an_entry_each_do_not_drive_the_price_up() {
    let price = Cluster::default().minutes(3, USUAL, 2);
    assert!(price < MOVE_PRICE_DEFAULT_VISITS, "{price}");
}

#[test]
fn the_price_settles_though_the_number_of_moves_depends_steeply_on_it() {
    let (mut cluster, mut price, mut prices) =
        (Cluster::default(), MOVE_PRICE_DEFAULT_VISITS, vec![]);
    for _ in 0..600 {
        price = cluster.second(USUAL, (20_000.0 / price.powi(4)) as u64);
        prices.push(price);
    }
    prices[120..].iter().for_each(|&earlier| assert_near(earlier, price));
}

#[test]
fn absurd_samples_leave_the_price_within_its_bounds() {
    let (least, most) = MEASURED_PRICE_RANGE_VISITS;
    let mut cluster = Cluster::default();
    for (cpu_micros, visits, move_steps) in
        [(0, u64::MAX, 0), (u64::MAX, 0, 1), (u64::MAX, u64::MAX, u64::MAX), (1, 1, u64::MAX)]
    {
        let work = Work { visits, move_steps, ..Work::default() };
        cluster.costs.record(&Sample { seconds: 1.0, cpu_micros, work, leads: false });
        assert!((least..=most).contains(&cluster.minutes(1, USUAL, 100)));
    }
}
