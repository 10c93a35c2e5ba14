//! What routers and ledgers are told of each server as a holder of bundles: its load, and its price of space.

use huddle_base::decay;
use huddle_wire::ReadLimit;
use huddle_wire::policy::{CellPrices, Gain, SeatId, SeatPrices, ShelfReport};

use crate::SERVERS_PER_CELL;
use crate::bundles::SPACE_PRICE_SECONDS;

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
/// A server that hasn't reported for this long gets no copies. Guessed.
const SILENCE_SECONDS: f32 = 4.0;

#[derive(Clone, Copy, Debug)]
struct Seat {
    /// Sums that fade.
    visits: f32,
    items: f32,
    /// In item reads a second.
    load: f32,
    space_price: f32,
    silent_seconds: f32,
}

const UNHEARD: Seat =
    Seat { visits: 0.0, items: 0.0, load: 0.0, space_price: 0.0, silent_seconds: SILENCE_SECONDS };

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
        (seat.space_price, seat.silent_seconds) = (report.space_price, 0.0);
    }

    /// Lets so many seconds pass, and returns the load of each cell's three servers together.
    pub fn advance(&mut self, seconds: f32, limit: ReadLimit) -> Vec<f32> {
        self.seconds += seconds;
        let visit_items = if limit == ReadLimit::Auto { VISIT_ITEMS } else { 0.0 };
        let visits: f32 = self.seats.iter().map(|seat| seat.visits).sum();
        let window = WINDOW_VISITS * self.seconds * self.seats.len() as f32 / visits.max(1.0);
        let most =
            if limit == ReadLimit::Auto { AUTO_WINDOW_SECONDS_MAX } else { WINDOW_SECONDS.1 };
        let kept = decay(seconds, window.clamp(WINDOW_SECONDS.0, most));
        for seat in &mut self.seats {
            seat.load = (seat.items + visit_items * seat.visits) / self.seconds.max(1.0);
            (seat.visits, seat.items) = (seat.visits * kept, seat.items * kept);
            seat.silent_seconds += seconds;
        }
        self.seconds *= kept;
        self.seats.chunks(3).map(|cell| cell.iter().map(|seat| seat.load).sum()).collect()
    }

    fn mean_load(&self) -> f32 {
        let heard = self.seats.iter().filter(|seat| seat.silent_seconds < SILENCE_SECONDS);
        heard.clone().map(|seat| seat.load).sum::<f32>() / heard.count().max(1) as f32
    }

    /// There are none until some server has reported. `utilization` is the mean cell's.
    pub fn prices(
        &self,
        limit: ReadLimit,
        utilization: f32,
        cells: &[CellPrices],
    ) -> Vec<SeatPrices> {
        let mean = self.mean_load();
        let least =
            mean * (UTILIZATION_MAX / utilization).clamp(TIMES_MEAN_MIN.0, TIMES_MEAN_MIN.1);
        let describe = |(seat, cell): (&Seat, &CellPrices)| {
            let most = PART_OF_LIMIT * cell.load_limit / SERVERS_PER_CELL;
            let most = match limit {
                _ if most <= 0.0 => f32::INFINITY,
                ReadLimit::PercentOfMean(percent) => {
                    PART_OF_LIMIT * f32::from(percent) / 100.0 * mean
                }
                _ => most,
            };
            SeatPrices {
                open: cell.open && seat.silent_seconds < SILENCE_SECONDS,
                load_percent: (100.0 * seat.load / most.max(least)) as u8,
                space_price: Gain::of(seat.space_price * SPACE_PRICE_SECONDS),
            }
        };
        self.seats.iter().zip(cells.iter().flat_map(|cell| [cell; 3])).map(describe).collect()
    }
}
