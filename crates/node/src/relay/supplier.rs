//! A replica's side of relaying: it tells its cell's news to the relays that have lately asked.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_cell::{Cell, Told};
use huddle_wire::feed::FeedMessage;
use huddle_wire::{CellId, ServerId};

use super::{ASKING_INTERVAL, BATCH_INTERVAL};

/// In a larger cluster, news waits this long for each cell. Derived: a relay then takes at most
/// 2,000 messages a second.
const INTERVAL_PER_CELL: Duration = Duration::from_micros(500);
/// Derived: twice as many as routers use. Any more hear nothing, and ask another replica.
const RELAYS_MAX: usize = 32;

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
}

impl Supplier {
    /// Takes a [`FeedMessage::Ask`] for `cell`, and gives the answer.
    pub fn handle_ask(
        &mut self,
        now: Time,
        (from, after): (ServerId, Option<u64>),
        (id, cell): (CellId, &Cell),
    ) -> Option<FeedMessage> {
        self.forget_silent(now, id);
        if self.relays.len() >= RELAYS_MAX && !self.relays.contains_key(&from) {
            return None;
        }
        let first = Listener { cell: id, told: Told::nothing(after), asked_at: now };
        let listener = self.relays.entry(from).or_insert(first);
        listener.asked_at = now;
        Some(listener.tell(cell))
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
        self.next_at = now + BATCH_INTERVAL.max(INTERVAL_PER_CELL * cells as u32);
        self.forget_silent(now, id);
        let behind = self.relays.iter_mut().filter(|(_, it)| cell.has_news(it.told));
        behind.map(|(&relay, listener)| (relay, listener.tell(cell))).collect()
    }

    pub fn poll_timeout(&self, cell: &Cell) -> Option<Time> {
        let is_behind = |listener: &Listener| cell.has_news(listener.told);
        self.relays.values().any(is_behind).then_some(self.next_at)
    }

    /// One lost question is forgiven.
    fn forget_silent(&mut self, now: Time, cell: CellId) {
        self.relays.retain(|_, it| it.cell == cell && now - it.asked_at < ASKING_INTERVAL * 5 / 2);
    }
}

impl Listener {
    fn tell(&mut self, cell: &Cell) -> FeedMessage {
        let news = cell.tell_news(&mut self.told);
        FeedMessage::Tell { news, leads: cell.replica().leads() }
    }
}
