//! Gets a pooled attempt its room, once all its shares are prepared.
//!
//! Invariant: no cell is told to make room until every cell has said that it can.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::commit::shares::{CommitId, CommitRequest, Prepared, Reservation, Room};

use super::call::{Call, PROMPT};
use crate::Ticket;
use crate::health::in_flight::{Part, Purpose};
use crate::shared::Shared;

/// How soon a cell that is making room is asked again. Guessed: about what one entry takes.
const PAUSE: Duration = Duration::from_millis(5);

/// The cells that have yet to reserve it.
#[derive(Default)]
pub(super) struct Reserving(BTreeMap<CellId, Question>);

struct Question {
    call: Call,
    is_possible: bool,
}

impl Reserving {
    pub fn new(cells: impl Iterator<Item = CellId>) -> Self {
        let question =
            |cell| (cell, Question { call: Call::new(cell, PROMPT), is_possible: false });
        Self(cells.map(question).collect())
    }

    pub fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        let is_firm = self.is_firm();
        self.0.values().filter(move |it| is_firm || !it.is_possible).map(|it| &it.call)
    }

    pub fn call(&mut self, cell: CellId) -> Option<&mut Call> {
        self.0.get_mut(&cell).map(|it| &mut it.call)
    }

    fn is_firm(&self) -> bool {
        self.0.values().all(|it| it.is_possible)
    }

    pub fn send(
        &mut self,
        now: Time,
        (ticket, id): (Ticket, CommitId),
        all: &[Prepared],
        shared: &mut Shared,
    ) {
        let (is_firm, Shared { cluster, in_flight, .. }) = (self.is_firm(), shared);
        for (&cell, Question { call, .. }) in
            self.0.iter_mut().filter(|it| is_firm || !it.1.is_possible)
        {
            let Some(server) = call.due(now, cluster) else { continue };
            let shares = all.iter().filter(|it| it.cell == cell).copied().collect();
            let request = CommitRequest::Reserve(Reservation { id, shares, is_firm });
            let purpose = Purpose::Commit { attempt: id.number, part: Part::Reserve(cell) };
            call.send(now, (ticket, purpose), (server, request), (cluster, in_flight));
        }
    }

    /// `room` is `Reserved` or `Possible`.
    pub fn hear(&mut self, now: Time, cell: CellId, room: Room) {
        if room == Room::Reserved {
            self.0.remove(&cell);
        } else if let Some(Question { call, is_possible }) = self.0.get_mut(&cell) {
            call.repeat(if std::mem::replace(is_possible, true) { now + PAUSE } else { now });
        }
    }
}
