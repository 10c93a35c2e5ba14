//! Reads that wait at a mirror until the copies that they need have been confirmed.

use std::collections::VecDeque;

use huddle_base::Time;
use huddle_wire::mirror::MirrorRead;
use huddle_wire::{CellId, KeyHash};

use super::open_reads::Asker;
use crate::holder::{Copies, Mark};

/// Further reads don't wait, and so find no copies. Guessed: a tenth of a second of a full server's.
const READS_MAX: usize = 1024;

pub(super) struct UnconfirmedRead {
    pub asker: Asker,
    pub read: MirrorRead,
    pub mark: Mark,
    /// The cells whose confirmation it waits for.
    cells: Vec<CellId>,
    until: Time,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct UnconfirmedReads(VecDeque<UnconfirmedRead>);

impl UnconfirmedReads {
    /// Asks for the confirmations that a read needs. It is given back if it is to wait for none.
    pub fn add(
        &mut self,
        now: Time,
        asker: Asker,
        read: MirrorRead,
        copies: &mut Copies,
    ) -> Option<UnconfirmedRead> {
        let sources = read.keys.iter().filter_map(|(owner, key)| {
            let hash = KeyHash::of(key);
            let refiller = || copies.is_being_written(now, *owner, hash).then_some(*owner);
            copies.source_of(now, hash, key).or_else(refiller)
        });
        let mut cells: Vec<_> = sources.collect();
        cells.sort_unstable();
        cells.dedup();
        let (mark, mut until) = (copies.mark(), now);
        cells.retain(|&cell| {
            let waits_until = copies.ask_to_confirm(now, cell).filter(|_| self.0.len() < READS_MAX);
            waits_until.inspect(|&it| until = until.max(it)).is_some()
        });
        let unconfirmed = UnconfirmedRead { asker, read, mark, cells, until };
        if unconfirmed.cells.is_empty() {
            return Some(unconfirmed);
        }
        self.0.push_back(unconfirmed);
        None
    }

    /// The reads that have all their confirmations.
    pub fn take_confirmed(&mut self, copies: &Copies) -> VecDeque<UnconfirmedRead> {
        let is_confirmed =
            |it: &UnconfirmedRead| it.cells.iter().all(|&cell| copies.is_confirmed(cell, it.mark));
        let confirmed;
        (confirmed, self.0) = std::mem::take(&mut self.0).into_iter().partition(is_confirmed);
        confirmed
    }

    /// The next read that has waited long enough.
    pub fn pop_overdue(&mut self, now: Time) -> Option<UnconfirmedRead> {
        self.0.pop_front_if(|it| it.until <= now)
    }

    pub fn poll_timeout(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |it| it.until)
    }
}
