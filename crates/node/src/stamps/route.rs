//! Whether a leader asks the counter itself, or by way of a collector.
//!
//! The cells form as many groups as each group has cells. A group has two collectors, which follow from the map, and uses
//! the first that answers. If an answer is late, the leader asks the counter itself too, and takes whichever comes first.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::stamps::{AskStamps, Issued};
use huddle_wire::{CellId, Map, ServerId};

use super::Crowding;

/// Derived: the request that follows has two thirds of a leader's wait left.
const PATIENCE: Duration = Duration::from_millis(60);
/// A collector that was late is left out for this long. Guessed.
const AVOIDED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Route {
    /// What the counter said last.
    is_crowded: bool,
    pending: Option<Pending>,
    avoided_until: [Time; 2],
}

struct Pending {
    /// Which of the two it is, and its server.
    collector: (usize, ServerId),
    counter: ServerId,
    request: AskStamps,
    until: Time,
}

fn group_size(map: &Map) -> usize {
    map.live_cells().count().isqrt().max(2)
}

/// The time between one collector's requests.
pub(crate) fn collectors_interval(map: &Map, crowding: Crowding) -> Duration {
    let groups = map.live_cells().count().div_ceil(group_size(map));
    (Duration::from_secs(groups as u64) / crowding.requests_per_second).min(PATIENCE / 4)
}

/// The last seats of its group's first two cells. Those seldom lead, and counters have first seats.
fn collectors(map: &Map, cell: CellId) -> impl Iterator<Item = ServerId> {
    let (size, at) = (group_size(map), map.live_cells().take_while(|it| it.0 < cell).count());
    let from_first = map.live_cells().chain(map.live_cells()).skip(at / size * size);
    from_first.take(2).map(|it| it.1.seats.servers[2])
}

impl Route {
    /// The collector that is to get this request of `cell`'s leader, if any.
    pub fn choose(
        &mut self,
        now: Time,
        (map, cell, crowding): (&Map, CellId, Crowding),
        (counter, request): (ServerId, AskStamps),
    ) -> Option<ServerId> {
        self.pending = None;
        if !self.is_crowded || map.live_cells().count() < crowding.cells_min {
            return None;
        }
        let collector =
            collectors(map, cell).enumerate().find(|it| self.avoided_until[it.0] <= now)?;
        self.pending = Some(Pending { collector, counter, request, until: now + PATIENCE });
        Some(collector.1)
    }

    pub fn note_answer(&mut self, issued: Issued) {
        if issued.number != AskStamps::CALL.number {
            self.is_crowded = issued.is_crowded;
            self.pending.take_if(|it| it.request.number == issued.number);
        }
    }

    pub fn handle_broken_link(&mut self, server: ServerId) {
        self.pending
            .iter_mut()
            .filter(|it| it.collector.1 == server)
            .for_each(|it| it.until = Time::ZERO);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pending.as_ref().map(|it| it.until)
    }

    /// What to ask of the counter itself, since the collector is late.
    pub fn take_late(&mut self, now: Time) -> Option<(ServerId, AskStamps)> {
        let Pending { collector, counter, request, .. } =
            self.pending.take_if(|it| it.until <= now)?;
        probe::hit("stamps: a collector was late");
        self.avoided_until[collector.0] = now + AVOIDED_FOR;
        Some((counter, request))
    }
}
