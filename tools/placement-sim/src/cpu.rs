//! Gives each modelled server one core and a queue, so that the automatic read limit works as in a
//! real cluster, and a replay shows how long queries would wait.
//!
//! Each round of a query waits for the slowest of its servers. It leaves out the network, disks, and the work that
//! a leader does for routers. So it ranks policies, and its waits are lower than real ones.

use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::policy::SeatId;

use crate::Config;
use crate::policies::Round;
use crate::work::WRITE_VISITS;

/// What a server uses while it has no work. Guessed.
const IDLE_UTILIZATION: f64 = 0.1;
/// What the six servers of a move each pay of its price, which counts a visit's router too.
const MOVE_PART_OF_PRICE: f64 = 1.5 / 6.0;
/// The work of a move comes in small steps, over about this long. Guessed.
const MOVE_SECONDS: f64 = 0.2;
const MOVE_STEP: Duration = Duration::from_millis(2);
/// Work beyond this is dropped, as queries fail at their deadline.
const QUEUE_MICROS_MAX: f64 = 2e6;
/// Derived: the coordinator averages utilization over this long.
const UTILIZATION_SECONDS: f64 = 5.0;

#[derive(Clone, Copy, Default)]
struct Server {
    /// When its queue will be empty.
    free_at_micros: f64,
    /// All work that it has taken on, and what it had done of that at the last tick.
    work_micros: f64,
    done_micros: f64,
    utilization: f64,
}

impl Server {
    /// Queues some work, and returns how long that takes to be done.
    fn work(&mut self, now: Time, micros: f64) -> f64 {
        let queued_micros = self.queued_micros(now);
        let wait_micros = (queued_micros + micros / (1.0 - IDLE_UTILIZATION)).min(QUEUE_MICROS_MAX);
        self.work_micros += wait_micros - queued_micros;
        self.free_at_micros = now.micros as f64 + wait_micros;
        wait_micros
    }

    fn queued_micros(&self, now: Time) -> f64 {
        (self.free_at_micros - now.micros as f64).max(0.0)
    }
}

/// The cores of all servers. A cell's first server leads it.
pub struct Cores {
    visit_micros: f64,
    item_micros: f64,
    move_micros: f64,
    cells: Vec<[Server; 3]>,
    /// By cell, the work of moves that has yet to join its queues.
    moving_micros: Vec<f64>,
    stepped_at: Time,
    ticked_at: Time,
    /// The mean server's, as of then.
    pub utilization: f32,
    /// What the current query has waited so far.
    query_micros: f64,
    waits_micros: Histogram<u64>,
}

impl Cores {
    /// None unless `--visit-micros` was given.
    pub fn new(config: &Config) -> Option<Self> {
        let visit_micros = config.visit_micros?;
        Some(Self {
            visit_micros,
            item_micros: config.item_micros,
            utilization: 0.0,
            move_micros: f64::from(config.move_price()) * MOVE_PART_OF_PRICE * visit_micros,
            cells: vec![Default::default(); config.cells()],
            moving_micros: vec![0.0; config.cells()],
            stepped_at: Time::ZERO,
            ticked_at: Time::ZERO,
            query_micros: 0.0,
            waits_micros: Histogram::new(2).expect("the precision is valid"),
        })
    }

    pub fn round(&mut self, now: Time, round: &Round) {
        self.step_moves(now);
        let waits = round.visits().map(|(seat, visit)| {
            let micros = self.visit_micros + self.item_micros * visit.items() as f64;
            self.cells.as_flattened_mut()[usize::from(seat.0)].work(now, micros)
        });
        self.query_micros += waits.fold(0.0, f64::max);
    }

    pub fn end_query(&mut self) {
        let micros = std::mem::take(&mut self.query_micros);
        self.waits_micros.record(micros as u64).expect("the histogram grows");
    }

    /// When a server's queue will be empty.
    pub fn free_at_micros(&self, seat: SeatId) -> u64 {
        self.cells.as_flattened()[usize::from(seat.0)].free_at_micros as u64
    }

    pub fn written(&mut self, now: Time, owner: CellId, revocations: u64) {
        self.replicate(now, owner, WRITE_VISITS * self.visit_micros);
        self.cells[usize::from(owner.0)][0].work(now, revocations as f64 * self.visit_micros);
    }

    pub fn moved(&mut self, cells: [CellId; 2], items: usize) {
        for cell in cells {
            self.moving_micros[usize::from(cell.0)] += items as f64 * self.move_micros;
        }
    }

    fn step_moves(&mut self, now: Time) {
        if now - self.stepped_at < MOVE_STEP {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.stepped_at, now)).as_secs_f64();
        for cell in 0..self.cells.len() {
            let micros = self.moving_micros[cell] * (seconds / MOVE_SECONDS).min(1.0);
            self.moving_micros[cell] -= micros;
            self.replicate(now, CellId(cell as u16), micros);
        }
    }

    fn replicate(&mut self, now: Time, cell: CellId, micros: f64) {
        self.cells[usize::from(cell.0)].iter_mut().for_each(|server| _ = server.work(now, micros));
    }

    /// Brings the averages up to date. Returns the utilization of each cell's busiest server.
    pub fn tick(&mut self, now: Time) -> Vec<f32> {
        let seconds = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        let weight = 1.0 - (-seconds / UTILIZATION_SECONDS).exp();
        for server in self.cells.as_flattened_mut() {
            let done_micros = server.work_micros - server.queued_micros(now);
            let busy = (done_micros - server.done_micros) / 1e6 / seconds;
            let latest = IDLE_UTILIZATION + (1.0 - IDLE_UTILIZATION) * busy;
            server.utilization += (latest - server.utilization) * weight;
            server.done_micros = done_micros;
        }
        let servers = self.cells.as_flattened();
        self.utilization =
            servers.iter().map(|it| it.utilization as f32).sum::<f32>() / servers.len() as f32;
        let busiest = |cell: &[Server; 3]| cell.iter().map(|it| it.utilization).fold(0.0, f64::max);
        self.cells.iter().map(|cell| busiest(cell) as f32).collect()
    }

    /// The 99th percentile of the waits since this was last called.
    pub fn take_wait_p99_millis(&mut self) -> f64 {
        let micros = self.waits_micros.value_at_quantile(0.99);
        self.waits_micros.reset();
        micros as f64 / 1000.0
    }
}
