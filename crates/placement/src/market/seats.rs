//! What routers and ledgers are told of each server as a holder of bundles: its load, and its price of space.

use huddle_base::decay;
use huddle_wire::ReadLimit;
use huddle_wire::policy::{CellPrices, Gain, SeatId, SeatPrices, ShelfReport};

use crate::bundles::SPACE_PRICE_SECONDS;
use crate::{LARGE_CELLS_MIN, SERVERS_PER_CELL};

/// A visit costs as much as this many items of 2 KB. Measured: `journal/move-price.md`.
const VISIT_ITEMS: f32 = 7.0;
/// Load is averaged over the time in which the mean server has this many visits, within the next bounds.
const WINDOW_VISITS: f32 = 1000.0;
const WINDOW_SECONDS: (f32, f32) = (1.5, 300.0);
/// The most under the automatic limit. Derived: the CPU that it rests on is averaged over this long.
const AUTO_WINDOW_SECONDS_MAX: f32 = 5.0;
/// A holder seeks second holders from this part of a read limit, which leaves time to find them.
const PART_OF_LIMIT: f32 = 2.0 / 3.0;
/// It never does so below this many times the mean load: the second number, or less if that
/// would pass the next utilization. Guessed.
const TIMES_MEAN_MIN: (f32, f32) = (1.25, 1.6);
const UTILIZATION_MAX: f32 = 0.7;
/// Whatever it serves, a server of a large cluster counts as busy if it uses this much more of its time than the mean one, or than the next
/// number. Its machine may be slow, or its writes many. Guessed.
const STRAIN_UTILIZATION: f32 = 0.14;
const USUAL_UTILIZATION_MIN: f32 = 0.25;
/// A server that hasn't reported for this long gets no copies. Guessed.
const SILENCE_SECONDS: f32 = 4.0;

#[derive(Clone, Copy, Debug)]
struct Seat {
    /// Sums that fade.
    visits: f32,
    items: f32,
    revocations: f32,
    /// In item reads a second.
    load: f32,
    /// Its visits, and the revocations that it sent or took, a second.
    messages: f32,
    /// The part of its time for which it, or its machine, is busy.
    utilization: f32,
    space_price: f32,
    silent_seconds: f32,
}

const UNHEARD: Seat = Seat {
    visits: 0.0,
    items: 0.0,
    revocations: 0.0,
    load: 0.0,
    messages: 0.0,
    utilization: 0.0,
    space_price: 0.0,
    silent_seconds: SILENCE_SECONDS,
};

/// What a cell's three servers serve together each second, copies too.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Served {
    pub items: f32,
    /// Those and their visits, in item reads.
    pub work: f32,
}

#[derive(Debug, Default)]
pub(super) struct Seats {
    seats: Vec<Seat>,
    /// The time that the sums stand for.
    seconds: f32,
}

impl Seats {
    pub fn record(&mut self, id: SeatId, report: &ShelfReport) {
        self.seats.resize(self.seats.len().max(usize::from(id.0) + 1), UNHEARD);
        let seat = &mut self.seats[usize::from(id.0)];
        seat.visits += report.visits as f32;
        seat.items += report.items as f32;
        seat.revocations += report.revocations as f32 + report.revocations_sent as f32;
        (seat.space_price, seat.silent_seconds) = (report.space_price, 0.0);
    }

    pub fn record_utilization(&mut self, id: SeatId, utilization: f32) {
        self.seats
            .get_mut(usize::from(id.0))
            .into_iter()
            .for_each(|it| it.utilization = utilization);
    }

    /// Lets so many seconds pass, and returns what each cell serves.
    pub fn advance(&mut self, seconds: f32, limit: ReadLimit) -> Vec<Served> {
        self.seconds += seconds;
        let visit_items = if limit == ReadLimit::Auto { VISIT_ITEMS } else { 0.0 };
        let visits: f32 = self.seats.iter().map(|seat| seat.visits).sum();
        let window = WINDOW_VISITS * self.seconds * self.seats.len() as f32 / visits.max(1.0);
        let most =
            if limit == ReadLimit::Auto { AUTO_WINDOW_SECONDS_MAX } else { WINDOW_SECONDS.1 };
        let kept = decay(seconds, window.clamp(WINDOW_SECONDS.0, most));
        // A cell's limit follows from this and its CPU. Revocations must lower that limit, so they don't count here.
        let served = |cell: &[Seat]| {
            let rate =
                |of: fn(&Seat) -> f32| cell.iter().map(of).sum::<f32>() / self.seconds.max(1.0);
            let items = rate(|it| it.items);
            Served { items, work: items + VISIT_ITEMS * rate(|it| it.visits) }
        };
        let served = self.seats.chunks(3).map(served).collect();
        for seat in &mut self.seats {
            seat.messages = (seat.visits + seat.revocations) / self.seconds.max(1.0);
            seat.load = seat.items / self.seconds.max(1.0) + visit_items * seat.messages;
            seat.revocations *= kept;
            (seat.visits, seat.items) = (seat.visits * kept, seat.items * kept);
            seat.silent_seconds += seconds;
        }
        self.seconds *= kept;
        served
    }

    fn mean(&self, of: fn(&Seat) -> f32) -> f32 {
        let heard = self.seats.iter().filter(|seat| seat.silent_seconds < SILENCE_SECONDS);
        heard.clone().map(of).sum::<f32>() / heard.count().max(1) as f32
    }

    /// There are none until some server has reported. `utilization` is the mean cell's.
    pub fn prices(
        &self,
        limit: ReadLimit,
        utilization: f32,
        cells: &[CellPrices],
    ) -> Vec<SeatPrices> {
        let (mean, mean_messages) = (self.mean(|it| it.load), self.mean(|it| it.messages));
        let least =
            mean * (UTILIZATION_MAX / utilization).clamp(TIMES_MEAN_MIN.0, TIMES_MEAN_MIN.1);
        let usual = self.mean(|it| it.utilization).max(USUAL_UTILIZATION_MIN);
        let describe = |(seat, cell): (&Seat, &CellPrices)| {
            let most = PART_OF_LIMIT * cell.load_limit / SERVERS_PER_CELL;
            let most = match limit {
                _ if most <= 0.0 => f32::INFINITY,
                ReadLimit::PercentOfMean(percent) => {
                    PART_OF_LIMIT * f32::from(percent) / 100.0 * mean
                }
                _ => most,
            };
            // A multiple of the mean holds for messages as for items, and so for all work, whatever each costs.
            let load = match limit {
                ReadLimit::PercentOfMean(_) => seat.load.max(seat.messages / mean_messages * mean),
                _ => seat.load,
            };
            let strain = (seat.utilization - usual) / STRAIN_UTILIZATION;
            let strain = if cells.len() >= LARGE_CELLS_MIN { strain } else { 0.0 };
            SeatPrices {
                open: cell.open && seat.silent_seconds < SILENCE_SECONDS,
                load_percent: (100.0 * strain.max(load / most.max(least))) as u8,
                space_price: Gain::of(seat.space_price * SPACE_PRICE_SECONDS),
            }
        };
        self.seats.iter().zip(cells.iter().flat_map(|cell| [cell; 3])).map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of one of 30 servers, which serve as many items each, and do that much more.
    fn load_percent(limit: ReadLimit, visits: u32, revocations_sent: u32) -> u8 {
        let (mut seats, usual) =
            (Seats::default(), ShelfReport { visits: 100, items: 5000, ..ShelfReport::default() });
        (0..30).for_each(|seat| seats.record(SeatId(seat), &usual));
        seats
            .record(SeatId(0), &ShelfReport { visits, revocations_sent, ..ShelfReport::default() });
        seats.advance(1.0, limit);
        let cells = [CellPrices { open: true, load_limit: 45_000.0, ..CellPrices::default() }; 10];
        seats.prices(limit, 0.0, &cells)[0].load_percent
    }

    #[test]
    fn a_slow_machine_is_busy_in_a_large_cluster_though_it_serves_as_much_as_others() {
        let loads = |cells: usize| {
            let mut seats = Seats::default();
            for seat in (0..3 * cells as u16).map(SeatId) {
                seats.record(seat, &ShelfReport { items: 5000, ..ShelfReport::default() });
                seats.record_utilization(seat, if seat == SeatId(0) { 0.55 } else { 0.35 });
            }
            seats.advance(1.0, ReadLimit::Auto);
            let cell = CellPrices { open: true, load_limit: 45_000.0, ..CellPrices::default() };
            let prices = seats.prices(ReadLimit::Auto, 0.35, &vec![cell; cells]);
            [0, 1].map(|seat| prices[seat].load_percent)
        };
        let ([slow, usual], small) = (loads(LARGE_CELLS_MIN), loads(LARGE_CELLS_MIN - 1));
        assert!(slow > 130 && usual < 70, "{slow}, {usual}");
        assert_eq!(small, [usual; 2]);
    }

    #[test]
    fn visits_and_revocations_make_a_server_busy_though_it_serves_no_more_items() {
        for limit in [ReadLimit::Auto, ReadLimit::PercentOfMean(300)] {
            assert!(load_percent(limit, 0, 0) < 60);
            assert!(load_percent(limit, 1000, 0) > 100 && load_percent(limit, 0, 1000) > 100);
        }
    }
}
