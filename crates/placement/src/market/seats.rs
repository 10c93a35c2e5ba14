//! What routers and ledgers are told of each server as a holder of bundles: its load, and its price of space.

use huddle_base::decay;
use huddle_wire::ReadLimit;
use huddle_wire::policy::{CellPrices, Gain, SeatId, SeatPrices, ShelfReport};

use crate::SERVERS_PER_CELL;
use crate::bundles::SPACE_PRICE_SECONDS;

/// A visit costs as much as this many items of 2 KB. Measured: `journal/move-price.md`.
const VISIT_ITEMS: f32 = 7.0;
/// Load is averaged over the time in which the mean server reads this many items, within the next bounds.
const WINDOW_ITEMS: f32 = 4000.0;
const WINDOW_SECONDS: (f32, f32) = (1.5, 120.0);
/// A holder seeks second holders from this part of a read limit, which leaves time to find them.
const PART_OF_LIMIT: f32 = 2.0 / 3.0;
/// Under the automatic limit it never does so below this many times the mean load. Guessed.
const TIMES_MEAN_MIN: f32 = 1.6;
/// A server that hasn't reported for this long gets no copies. Guessed.
const SILENCE_SECONDS: f32 = 4.0;

#[derive(Clone, Copy, Debug)]
struct Seat {
    /// Sums that fade.
    visits: f32,
    items: f32,
    space_price: f32,
    silent_seconds: f32,
}

const UNHEARD: Seat =
    Seat { visits: 0.0, items: 0.0, space_price: 0.0, silent_seconds: SILENCE_SECONDS };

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

    /// Lets so many seconds pass. There are no prices until some server has reported.
    pub fn advance(
        &mut self,
        seconds: f32,
        limit: ReadLimit,
        cells: &[CellPrices],
    ) -> Vec<SeatPrices> {
        if self.seats.is_empty() {
            return Vec::new();
        }
        self.seats.resize(3 * cells.len(), UNHEARD);
        self.seconds += seconds;
        let span = self.seconds.max(1.0);
        let visit_items = if limit == ReadLimit::Auto { VISIT_ITEMS } else { 0.0 };
        let load_of = |seat: &Seat| (seat.items + visit_items * seat.visits) / span;
        let heard = self.seats.iter().filter(|seat| seat.silent_seconds < SILENCE_SECONDS);
        let mean = heard.clone().map(load_of).sum::<f32>() / heard.count().max(1) as f32;

        let describe = |(index, seat): (usize, &Seat)| {
            let cell = &cells[index / 3];
            let most = PART_OF_LIMIT * cell.load_limit / SERVERS_PER_CELL;
            let most = match limit {
                _ if most <= 0.0 => f32::INFINITY,
                ReadLimit::Auto => most.max(TIMES_MEAN_MIN * mean),
                _ => most.max(1.3 * mean),
            };
            SeatPrices {
                open: cell.open && seat.silent_seconds < SILENCE_SECONDS,
                load_percent: (100.0 * load_of(seat) / most) as u8,
                space_price: Gain::of(seat.space_price * SPACE_PRICE_SECONDS),
            }
        };
        let prices = self.seats.iter().enumerate().map(describe).collect();

        let window = (WINDOW_ITEMS / mean.max(1.0)).clamp(WINDOW_SECONDS.0, WINDOW_SECONDS.1);
        let kept = decay(seconds, window);
        self.seconds *= kept;
        for seat in &mut self.seats {
            (seat.visits, seat.items) = (seat.visits * kept, seat.items * kept);
            seat.silent_seconds += seconds;
        }
        prices
    }
}
