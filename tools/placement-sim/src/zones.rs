//! Where the modelled servers and gateways are, what crosses between zones, and what a zone's death would cost.

use huddle_placement::Zones;
use huddle_wire::policy::SeatId;

use crate::Config;

/// One query in so many is also tried with a zone dead.
pub const QUERIES_PER_TRIAL: u64 = 16;

/// What has been counted, ever.
#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneCounts {
    /// The items that servers sent to gateways, and those of them that came from another zone.
    pub items: u64,
    pub items_crossed: u64,
    /// The queries that were tried with a zone dead, and the visits that they made then.
    pub trials: u64,
    pub trial_visits: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    zones: u16,
    cells: usize,
}

impl Layout {
    pub fn new(config: &Config) -> Self {
        Self { zones: config.zones, cells: config.cells() }
    }

    pub fn zones(self) -> u16 {
        self.zones
    }

    /// As in a real cluster, the cells' leaders are in each zone in turn.
    pub fn of_seat(self, seat: SeatId) -> u16 {
        (seat.cell().0 + seat.seat() as u16) % self.zones
    }

    pub fn of_router(self, router: usize) -> u16 {
        (router % usize::from(self.zones)) as u16
    }

    /// What a gateway in that zone knows.
    pub fn seen_from(self, zone: u16) -> Zones {
        let seats = (0..3 * self.cells as u16).map(SeatId);
        Zones::new(seats.map(|seat| (seat, self.of_seat(seat))), Some(zone))
    }
}
