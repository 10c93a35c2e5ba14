//! Follows each cell's feed of arrivals, which comes in two ways.
//!
//! A leader sends notices to its subscribers in turn, so with hundreds of routers they are seconds
//! apart. A router therefore also asks for news in the packet of a read that it is sending anyway.
//! That costs no packet or wake-up, and keeps the hints freshest where the router reads most.
//!
//! Invariant: a question is only sent just before a read to the same server, so a packet capture
//! counts the same fan-out with it as without. Nothing waits for the answer, which may be lost.

use std::time::Duration;

use huddle_wire::data::{News, Request, RequestBody};
use huddle_wire::{CellId, KeyHash, RequestId, ServerId, Time};

use super::HINTS_PER_LOCK;
use crate::Output;
use crate::shared::{Shared, Sighting};

/// The id of every question. No other request has it.
pub(crate) const QUESTION_ID: RequestId = RequestId(0);
/// A cell is asked only if it hasn't been asked or heard from for this long. Derived: a little more
/// than the time between notices, so a few routers needn't ask while items are arriving.
const ASKING_INTERVAL: Duration = Duration::from_millis(50);

/// How far each cell's feed has been followed.
#[derive(Default)]
pub(crate) struct FeedPositions(Vec<Option<Position>>);

#[derive(Clone, Copy)]
struct Position {
    /// The log index up to which the feed has been seen.
    seen_through: u64,
    ask_at: Time,
}

impl FeedPositions {
    /// None until the cell's first notice.
    pub fn seen_through(&self, cell: CellId) -> Option<u64> {
        Some(self.get(cell)?.seen_through)
    }

    fn get(&self, cell: CellId) -> Option<Position> {
        *self.0.get(usize::from(cell.0))?
    }

    fn advance(&mut self, now: Time, cell: CellId, through: u64) {
        let seen_through = self.seen_through(cell).unwrap_or(0).max(through);
        let index = usize::from(cell.0);
        self.0.resize(self.0.len().max(index + 1), None);
        self.0[index] = Some(Position { seen_through, ask_at: now + ASKING_INTERVAL });
    }
}

/// Asks `server` for its cell's news, if that is due. The caller sends it a read next.
pub(crate) fn ask(now: Time, cell: CellId, server: ServerId, shared: &mut Shared) {
    let position = shared.common.feeds.read().get(cell);
    if let Some(Position { seen_through: after, ask_at }) = position
        && ask_at <= now
        && shared.cluster.map().format_version.is_at_least_0_4()
    {
        shared.common.feeds.write().advance(now, cell, after);
        let question = Request { id: QUESTION_ID, cell, body: RequestBody::News { after } };
        shared.cluster.outputs.push_back(Output::Request(server, question));
    }
}

/// Takes arrivals into the hints. Some may have been heard of already, which does no harm.
pub(crate) fn take(now: Time, News { cell, through, arrived }: News, shared: &mut Shared) {
    shared.common.feeds.write().advance(now, cell, through);
    shared.counters.feed_items += arrived.len() as u64;
    for hashes in arrived.chunks(HINTS_PER_LOCK) {
        shared.common.hints.read().prefetch(hashes.iter().copied());
        let sighting = |&hash: &KeyHash| Sighting { hash, cell, hint_was_wrong: false };
        shared.sightings.extend(hashes.iter().map(sighting));
        shared.learn_places();
    }
}
