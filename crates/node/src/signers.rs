//! Whom a server asks to countersign, and when it has heard enough.
//!
//! Cells that were frozen and written off together would sign for each other. So a round needs two
//! servers in each of several cells ([`Map::signers_needed`]). Any will do, so that a cell goes on
//! while others are dead, and those that signed last are asked first.

use std::collections::BTreeMap;

use huddle_wire::{CellId, Map, ServerId};

/// By how many cells a wider round's choice moves on. Guessed.
const CELLS_PER_TURN: usize = 2;

#[derive(Default)]
pub(crate) struct Signers {
    /// How many times it has turned to other cells.
    turns: usize,
    /// Those that completed the last round.
    last: Vec<ServerId>,
    /// Of each other cell, the server that has answered the latest round, and that round.
    first_answers: BTreeMap<CellId, (ServerId, u64)>,
    /// The cells of which two have signed a round that is still open, with the latest such round.
    pairs: BTreeMap<CellId, (u64, [ServerId; 2])>,
}

impl Signers {
    /// Whom to ask. Cells start with different others, which spreads the work.
    pub fn choose(&self, map: &Map, cell: CellId, is_retry: bool) -> Vec<ServerId> {
        let (mut asked, needed) = (self.last.clone(), map.signers_needed());
        if is_retry || asked.len() < 2 * needed {
            let others = map.live_cells().filter(|(id, it)| *id != cell && !it.is_being_added());
            let others = Vec::from_iter(others.map(|(_, entry)| entry.seats.servers));
            let first = 3 * usize::from(cell.0) + self.turns * CELLS_PER_TURN;
            let cells = (first..).take((needed + 1).min(others.len()));
            asked.extend(cells.flat_map(|it| others[it % others.len()]));
        }
        asked.sort_unstable();
        asked.dedup();
        asked
    }

    /// Makes the next wider round ask other cells.
    pub fn turn(&mut self) {
        self.turns += 1;
    }

    /// Notes the signature of `from`, which is of another `cell`. It returns a round that enough
    /// have now signed, if that is one that `is_open`.
    pub fn note(
        &mut self,
        map: &Map,
        (from, cell): (ServerId, CellId),
        round: u64,
        is_open: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let (first, its_round) = *self.first_answers.entry(cell).or_insert((from, round));
        if round >= its_round {
            self.first_answers.insert(cell, (from, round));
        }
        let round = round.min(its_round);
        self.pairs.retain(|_, (signed, _)| is_open(*signed));
        let is_news = is_open(round) && self.pairs.get(&cell).is_none_or(|it| it.0 < round);
        if first == from || !is_news {
            return None;
        }
        self.pairs.insert(cell, (round, [first, from]));
        let mut pairs = Vec::from_iter(self.pairs.values().copied());
        pairs.sort_unstable();
        let latest = &pairs[pairs.len().checked_sub(map.signers_needed())?..];
        self.last = Vec::from_iter(latest.iter().flat_map(|&(_, servers)| servers));
        latest.first().map(|&(round, _)| round)
    }
}
