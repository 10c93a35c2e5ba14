//! Which servers are in a router's own zone, and which twin a bundle lacks (`bundles/twins.rs`).
//!
//! A cluster whose servers all have one domain has no zones, and then nothing here changes any choice.

use huddle_wire::CellId;
use huddle_wire::policy::{SeatId, Twin};

use super::Planner;
use super::route::{BUSY_PERCENT, Route};
use crate::bundles::twins::{Lack, Thresholds};

/// The zone of each server, and of one router.
#[derive(Clone, Debug, Default)]
pub struct Zones {
    /// By seat. Empty if there are no zones.
    of_seat: Vec<Option<u16>>,
    own: Option<u16>,
    count: usize,
}

impl Zones {
    /// From each seat's domain, and the router's. One that no server has counts as none.
    pub fn new<D: Ord + Copy>(seats: impl Iterator<Item = (SeatId, D)>, own: Option<D>) -> Self {
        let seats = Vec::from_iter(seats);
        let mut names = Vec::from_iter(seats.iter().map(|it| it.1));
        names.sort_unstable();
        names.dedup();
        if names.len() < 2 {
            return Self::default();
        }
        let number = |name: D| names.binary_search(&name).ok().map(|number| number as u16);
        let mut of_seat = Vec::new();
        for (seat, name) in seats {
            *super::grown(&mut of_seat, seat.0) = number(name);
        }
        Self { of_seat, own: own.and_then(number), count: names.len() }
    }

    /// One server in so many isn't far.
    pub(super) fn sharing(&self) -> usize {
        if self.own.is_some() { self.count } else { 1 }
    }

    fn of(&self, seat: SeatId) -> Option<u16> {
        self.of_seat.get(usize::from(seat.0)).copied().flatten()
    }

    /// Whether the router has a zone, and the server is in another.
    #[inline]
    pub fn is_far(&self, seat: SeatId) -> bool {
        self.own.is_some() && self.of(seat) != self.own
    }

    /// That server if it isn't far, or else one of its cell that isn't, if there is any.
    pub(super) fn nearest(&self, seat: SeatId) -> SeatId {
        std::iter::once(seat).chain(peers_of(seat)).find(|&it| !self.is_far(it)).unwrap_or(seat)
    }
}

/// The two other servers of its cell.
fn peers_of(seat: SeatId) -> [SeatId; 2] {
    [1, 2].map(|turn| SeatId::new(seat.cell(), (seat.seat() + turn) % 3))
}

impl Planner {
    /// That server, or one of its cell in the router's zone.
    pub fn nearest(&self, seat: SeatId) -> SeatId {
        self.zones.nearest(seat)
    }

    pub(super) fn price_twins(&mut self) {
        self.twins =
            Thresholds::of(&self.prices, self.zones.count, |keys| self.cells_if_hashed(keys));
    }

    /// Drops the far ones from `signed_seats`, if a near one or the cell that owns all the keys isn't busy.
    pub(super) fn keep_near_holders(&mut self, sole_owner: Option<CellId>) {
        let owner = sole_owner.map(|cell| self.zones.nearest(SeatId::new(cell, 0)));
        let will_do =
            |seat| !self.zones.is_far(seat) && self.seat(seat).load_percent <= BUSY_PERCENT;
        if self.signed_seats.iter().copied().chain(owner).any(will_do) {
            self.signed_seats.retain(|&seat| !self.zones.is_far(seat));
        }
    }

    /// Whether `signed_seats` has several holders that aren't twins.
    pub(super) fn are_holders_apart(&self) -> bool {
        let are_twins = |pair: &[SeatId]| self.zones.count > 0 && pair[0].cell() == pair[1].cell();
        !self.signed_seats.windows(2).all(are_twins)
    }

    /// Whether the holders in `signed_seats` would all die with one zone.
    pub(super) fn are_holders_exposed(&self) -> bool {
        let mut zones = self.signed_seats.iter().map(|&seat| self.zones.of(seat));
        zones.next().is_some_and(|first| first.is_some() && zones.all(|zone| zone == first))
    }

    /// The twin that the query's bundle should have, if it is read at `holder`.
    pub(super) fn lacked_twin(
        &self,
        route: &Route,
        holder: SeatId,
        is_exposed: bool,
    ) -> Option<Twin> {
        // All routers agree on the second holder, so that a short budget buys two of many bundles before three of few.
        let is_apart = |&peer: &SeatId| self.zones.of(peer) != self.zones.of(holder);
        let apart = peers_of(holder).into_iter().filter(is_apart);
        let second = apart.min_by_key(|&peer| self.needs_relief(peer)).filter(|_| is_exposed);
        let (seat, lack) = match self.zones.nearest(holder) {
            near if near == holder && self.needs_relief(holder) => (second?, Lack::Both),
            near if near == holder => (second?, Lack::Exposed),
            near if Some(near) == second => (near, Lack::Both),
            near => (near, Lack::Crossing),
        };
        let prices = self.seat(seat);
        (prices.open && prices.load_percent <= BUSY_PERCENT && !route.is_detour)
            .then(|| self.twins.twin(seat, lack, route.size))
    }
}
