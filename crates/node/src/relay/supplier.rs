//! A replica's side of relaying: it tells its cell's news to the relays that have lately asked.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_cell::{Cell, LARGE_CELLS_MIN, Told};
use huddle_wire::feed::FeedMessage;
use huddle_wire::{CellId, ServerId};

use super::{ASKING_INTERVAL, BATCH_INTERVAL, FULL_INTERVAL};

/// In a large cluster, news waits this long for each cell. Derived: a relay then takes at most
/// 670 messages a second, which is 6% of a slow machine's network.
const INTERVAL_PER_CELL: Duration = Duration::from_micros(1500);
/// Derived: twice as many as routers use. Any more hear nothing, and ask another replica.
const RELAYS_MAX: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Supplier {
    relays: BTreeMap<ServerId, Listener>,
    next_at: Time,
}

#[derive(Debug)]
struct Listener {
    /// This server may have been given another seat since.
    cell: CellId,
    told: Told,
    asked_at: Time,
    is_full: bool,
    /// If so, it is told nothing until then.
    spared_until: Time,
}

impl Supplier {
    /// Takes a [`FeedMessage::Ask`] for `cell`, and gives the answer.
    pub fn handle_ask(
        &mut self,
        now: Time,
        (from, after, is_full): (ServerId, Option<u64>, bool),
        (id, cell): (CellId, &Cell),
    ) -> Option<FeedMessage> {
        self.forget_silent(now, id);
        if self.relays.len() >= RELAYS_MAX && !self.relays.contains_key(&from) {
            return None;
        }
        let first = Listener {
            cell: id,
            told: Told::nothing(after),
            asked_at: now,
            is_full,
            spared_until: now,
        };
        let listener = self.relays.entry(from).or_insert(first);
        (listener.asked_at, listener.is_full) = (now, is_full);
        Some(listener.tell(now, cell))
    }

    /// The messages that are due, in a cluster of so many `cells`.
    pub fn advance(
        &mut self,
        now: Time,
        (id, cell): (CellId, &Cell),
        cells: usize,
    ) -> Vec<(ServerId, FeedMessage)> {
        if self.poll_timeout(cell).is_none_or(|due| now < due) {
            return Vec::new();
        }
        let is_large = cells >= LARGE_CELLS_MIN;
        self.next_at =
            now + if is_large { INTERVAL_PER_CELL * cells as u32 } else { BATCH_INTERVAL };
        self.forget_silent(now, id);
        let behind = self
            .relays
            .iter_mut()
            .filter(|(_, it)| it.spared_until <= now && cell.has_news(it.told));
        behind.map(|(&relay, listener)| (relay, listener.tell(now, cell))).collect()
    }

    pub fn poll_timeout(&self, cell: &Cell) -> Option<Time> {
        let behind = self.relays.values().filter(|it| cell.has_news(it.told));
        behind.map(|it| it.spared_until.max(self.next_at)).min()
    }

    /// One lost question is forgiven.
    fn forget_silent(&mut self, now: Time, cell: CellId) {
        self.relays.retain(|_, it| it.cell == cell && now - it.asked_at < ASKING_INTERVAL * 5 / 2);
    }
}

impl Listener {
    fn tell(&mut self, now: Time, cell: &Cell) -> FeedMessage {
        self.spared_until = if self.is_full { now + FULL_INTERVAL } else { now };
        let news = cell.tell_news(&mut self.told);
        FeedMessage::Tell { news, leads: cell.replica().leads() }
    }
}
