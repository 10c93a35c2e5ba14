//! The price of space in each cell.
//!
//! When a cell is full of items that are all read, somebody must leave before anybody can come. The
//! price rises while items queue for the cell, and falls while it has room. Every item is charged
//! the difference between two cells' prices as rent, so the one that gains least by staying leaves,
//! for the place that suits it next best. No cell has to pair items up for swaps.

use huddle_wire::policy::CellPrices;

use super::Bid;

/// In the time that items take to answer, a price rises by this part of the best bid for the space,
/// or falls by this part of itself for each item of room. Prices that move faster overshoot, and
/// then items move from cell to cell for ever. Measured: `journal/space-prices.md`.
const RISE: f32 = 0.04;
const FALL_PER_ITEM: f32 = 0.01;
const ROOM_ITEMS_MAX: f32 = 8.0;
/// However fast rent is paid, reports and moves take a few seconds to answer. Guessed.
const SPEED_MAX: f32 = 0.2;
/// In visits a second: a lower price is taken as zero, and a higher bid is not believed.
const PRICE_MIN: f32 = 1e-6;
const BID_MAX: f32 = 1e9;

/// Updates each cell's price of space in `prices`, for the `seconds` that have passed: it falls while
/// the cell has room or cold items, and otherwise rises while items queue for it. Each entry of
/// `cells` is then given that price, and the number of items that queue for the cell in `bids`.
pub(super) fn adjust(
    seconds: f32,
    move_price: f32,
    bids: &[Bid<'_>],
    prices: &mut [f32],
    cells: &mut [CellPrices],
) {
    let mut best = vec![0.0_f32; cells.len()];
    for queue in bids.iter().filter(|bid| bid.open).flat_map(|bid| &bid.demand.queues) {
        let target = usize::from(queue.target.0);
        if let Some(cell) = cells.get_mut(target) {
            cell.queued_items = cell.queued_items.saturating_add(queue.items);
            best[target] = best[target].max(queue.visits_per_second.min(BID_MAX));
        }
    }
    for ((cell, price), bid) in cells.iter_mut().zip(prices).zip(best) {
        // Items answer a change in about the time that it takes them to pay for a move.
        let speed = |visits_per_second: f32| (visits_per_second / move_price).min(SPEED_MAX);
        if cell.holds_cold_items {
            *price *= 0.5f32.powf(seconds);
        } else if cell.room_items > 0 {
            let room = f32::from(cell.room_items).min(ROOM_ITEMS_MAX);
            *price *= (-seconds * FALL_PER_ITEM * speed(*price) * room).exp();
        } else if cell.queued_items > 0 {
            *price += seconds * RISE * speed(bid.max(*price)) * bid;
        }
        if *price < PRICE_MIN {
            *price = 0.0;
        }
        cell.space_price = *price;
    }
}
