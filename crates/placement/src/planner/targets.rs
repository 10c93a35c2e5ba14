//! The servers that a query pays rent toward, and the summary that tells its owners of them.
//!
//! Its anchor is the server with clearly more of it than chance would give. If there is none, it is the
//! quiet server that the query's first key names, so routers mostly agree on it without talking.

use std::borrow::Cow;

use huddle_wire::policy::{Bundling, SeatId, Standing, Summary, Targets};
use huddle_wire::{CellId, KeyHash};

use super::route::{BUSY_PERCENT, Route, SignAt};
use super::{Planner, SUMMARY_CELLS_MAX};
use crate::first_keys::{FirstKeys, Sketcher, rank_of};
use crate::mix;

/// New bundles go to servers below this load. Guessed.
const QUIET_PERCENT: u8 = 70;
/// So many servers are tried as the anchor of a new set. Guessed.
const ANCHOR_TRIES: u64 = 16;

impl Planner {
    /// Notes the first keys of what no probe has found, and how widely those are copied.
    pub(super) fn describe(&self, route: &mut Route, keys: &[(KeyHash, CellId)], signs: &[SignAt]) {
        let (mut first_keys, mut sketcher) = (FirstKeys::default(), Sketcher::default());
        let mut shared = signs.iter().filter(|sign| !sign.is_set).map(|sign| sign.item).peekable();
        let mut places = 3 * route.size;
        for (position, &(hash, _)) in keys.iter().enumerate() {
            let copies = std::iter::from_fn(|| shared.next_if_eq(&(position as u32))).count();
            places += copies;
            if copies == 0 {
                first_keys.offer(rank_of(hash), position);
                sketcher.offer(rank_of(hash));
            }
        }
        let ranks = keys.iter().map(|&(hash, cell)| (rank_of(hash), cell));
        let first = first_keys.iter().next().map(|(rank, position)| (rank, keys[position].1));
        route.first = first.or_else(|| ranks.min()).unwrap_or_default();
        route.first_rank_max = first_keys.short_rank_max();
        route.is_described = true;
        route.sketch = sketcher.sketch();
        route.chance = places as f32 / (3 * self.cells.max(1)) as f32;
    }

    /// Sums up one round of a query, given each of its keys and the cell of the server that is asked.
    pub fn summarize_round(
        &mut self,
        route: &Route,
        items: &[(KeyHash, CellId)],
    ) -> Option<Summary> {
        let mut summary = self.summarize(items)?;
        if self.prices.bundles.seats.is_empty() || route.size == 0 {
            return Some(summary);
        }
        let size = route.size.max(items.len());
        summary.cells_if_hashed = self.cells_if_hashed(size) * items.len() as f32 / size as f32;
        if route.is_probing {
            let (items, cells_if_hashed) =
                (size.min(u16::MAX.into()) as u16, self.cells_if_hashed(size));
            return Some(Summary {
                bundling: Bundling::Probe(route.twin),
                items,
                cells_if_hashed,
                ..summary
            });
        }
        let mut route = Cow::Borrowed(route);
        if !route.is_described {
            self.describe(route.to_mut(), items, &[]);
        }
        let targets = self.targets(&route, &summary);
        if route.probes > 0 {
            summary.items = u16::try_from(size).unwrap_or(u16::MAX);
            summary.cells.truncate(SUMMARY_CELLS_MAX - route.probes);
        }
        for &(seat, count) in &route.holders[..route.probes] {
            summary.cells.insert(0, (seat.cell(), u16::try_from(count).unwrap_or(u16::MAX)));
        }
        summary.is_skipped &= !route.is_spilled;
        // What can only move would go back and forth between the holders of a loud set.
        if targets.standing == Standing::Gathered && route.probes > 0 && !route.has_choice {
            summary.anchor = Some(targets.anchor.cell());
        }
        Some(Summary { bundling: Bundling::Toward(targets), ..summary })
    }

    /// Clearly more is three standard deviations and a few keys more, or else a third of the query.
    fn targets(&self, route: &Route, summary: &Summary) -> Targets {
        let is_plain = |cell: CellId| route.holders.iter().all(|it| it.0.cell() != cell);
        let owners = summary.cells.iter().filter(|it| it.1 >= 2 && is_plain(it.0));
        let owners = owners.map(|&(cell, count)| (self.seat_in(cell, route), usize::from(count)));
        let mut fullest = [(SeatId(0), 0); 4];
        for (seat, count) in route.holders.iter().copied().chain(owners) {
            if let Some(place) = fullest.iter().position(|it| count > it.1) {
                fullest.copy_within(place..3, place + 1);
                fullest[place] = (seat, count);
            }
        }
        let (seat, count) = fullest[0];
        let excess = count as f32 - route.chance;
        let is_clear = count >= 2
            && (excess >= 3.0 * route.chance.sqrt() + 2.5
                || 3.0 * excess >= route.size as f32 - route.chance);
        let (anchor, standing) = match (route.is_spilled, is_clear) {
            (true, _) => (self.quiet_seat(route), Standing::Spilled),
            (false, false) => (self.quiet_seat(route), Standing::Scattered),
            (false, true) => (seat, Standing::Gathered),
        };
        let is_open = |it: &(SeatId, usize)| {
            it.0 != anchor && it.1 >= 2 && self.seat(it.0).load_percent <= BUSY_PERCENT
        };
        let mut others = fullest.into_iter().filter(is_open).map(|it| (it.0, it.1.min(255) as u8));
        // A holder that routers already find announces further keys itself.
        let is_found = standing == Standing::Gathered && route.has_probed(anchor);
        Targets {
            anchor,
            standing,
            others: std::array::from_fn(|_| others.next()),
            first_rank_max: if is_found { 0 } else { route.first_rank_max },
            sketch: route.sketch,
            draw: (256.0 * route.draw(u64::MAX - 3)) as u8,
        }
    }

    /// The first server that isn't busy in a cell, counting from the one that the first key names.
    fn seat_in(&self, cell: CellId, route: &Route) -> SeatId {
        let seat = |turn: u64| SeatId::new(cell, ((route.first.0 % 3 + turn) % 3) as usize);
        let is_quiet = |&seat: &SeatId| self.seat(seat).load_percent < QUIET_PERCENT;
        (0..3).map(seat).find(is_quiet).unwrap_or(seat(0))
    }

    /// The first choice is in the first key's cell, where moves would gather the set too. But that
    /// may be the very owner that a query spills from.
    fn quiet_seat(&self, route: &Route) -> SeatId {
        let (rank, cell) = route.first;
        let seats = self.prices.bundles.seats.len() as u64;
        let drawn = (0..ANCHOR_TRIES).map(|turn| SeatId((mix(rank ^ turn) % seats) as u16));
        let first = self.seat_in(cell, route);
        // Routers of all zones must agree on a first holder, or each would buy it a part of the set.
        let place = |seat| if route.is_spilled { self.zones.nearest(seat) } else { seat };
        let is_quiet = |&seat: &SeatId| {
            let prices = self.seat(seat);
            prices.open
                && prices.load_percent < QUIET_PERCENT
                && !(route.is_spilled && seat.cell() == cell)
        };
        std::iter::once(first)
            .chain(drawn.clone().map(place))
            .chain(drawn)
            .find(is_quiet)
            .unwrap_or(first)
    }
}
