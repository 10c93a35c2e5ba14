//! Counting a database's keys: quickly from the cells' running counts, or exactly as a scan would.
//!
//! The cells' counts are of different instants, so an item that moves may be in two of them, or in none. But say that
//! each cell is asked twice, the second time after all have answered, and that none has begun to take an item or given
//! one away in between. Then each key that exists throughout is in exactly one of the second counts.

use std::collections::BTreeMap;

use huddle_wire::control::{Control, Notice};
use huddle_wire::keyspace::{Calm, DATABASES, KeyCount};
use huddle_wire::{CellId, CellStage};
use tokio::task::JoinSet;

use crate::peer_calls::{ANSWER_TIMEOUT, REQUEST_ID};
use crate::{Client, Error, ScanOptions};

/// A count scans so many pages before it asks the cells. Guessed: a small database is then counted by its data port alone.
const FIRST_PAGES: u64 = 8;
/// It asks again after so many more. Guessed: about half a second.
const PAGES_PER_TRY: u64 = 64;

#[derive(Default)]
struct Counts {
    by_database: [KeyCount; DATABASES],
    calm: Option<Calm>,
}

impl Client {
    /// How many keys a whole scan of this database would give. It is quick once it finds a moment in which no item is
    /// moving, expiring or being flushed, and scans until then. [`Self::key_counts`] is always quick, and not exact.
    pub async fn key_count(&self) -> Result<u64, Error> {
        let options = ScanOptions::default();
        let (mut scan, mut count) = (self.whole_scan(&options), 0);
        let (mut pages, mut next_try) = (0, FIRST_PAGES);
        while let Some(keys) = scan.next_page().await? {
            (pages, count) = (pages + 1, count + keys.len() as u64);
            if pages == next_try {
                match self.count_if_calm().await {
                    Ok(Some(count)) => return Ok(count),
                    Ok(None) => next_try += PAGES_PER_TRY,
                    // The scan needs no leader's peer port, and finds any cell that is really down.
                    Err(_) => {}
                }
            }
        }
        Ok(count)
    }

    /// The sum of the cells' running counts, for each database. It is off by the items that are
    /// between two cells, and includes those whose expiry has only just passed.
    pub async fn key_counts(&self) -> Result<[KeyCount; DATABASES], Error> {
        let mut totals = [KeyCount::default(); DATABASES];
        for counts in self.counts_of_cells().await?.into_values() {
            for (total, count) in totals.iter_mut().zip(counts.by_database) {
                total.keys = total.keys.saturating_add(count.keys);
                total.expiring = total.expiring.saturating_add(count.expiring);
            }
        }
        Ok(totals)
    }

    async fn count_if_calm(&self) -> Result<Option<u64>, Error> {
        let (map, first) = (self.map(), self.counts_of_cells().await?);
        // This client's map may be older than a cell that has been added.
        let is_known = |cell: &CellId| {
            first.contains_key(cell)
                || map.cell(*cell).is_some_and(|it| it.stage == CellStage::Removed)
        };
        let is_calm =
            |it: &Counts| it.calm.as_ref().is_some_and(|it| it.targets.iter().all(is_known));
        if !first.values().all(is_calm) {
            return Ok(None);
        }
        let second = self.counts_of_cells().await?;
        let is_unchanged = first
            .iter()
            .map(|it| (it.0, &it.1.calm))
            .eq(second.iter().map(|it| (it.0, &it.1.calm)));
        let keys = second.values().map(|it| it.by_database[self.database.number()].keys);
        Ok(is_unchanged.then(|| keys.fold(0, u64::saturating_add)))
    }

    async fn counts_of_cells(&self) -> Result<BTreeMap<CellId, Counts>, Error> {
        self.pass_guard().await?;
        let mut asking = JoinSet::new();
        for cell in self.stocked_cells() {
            asking.spawn(self.clone().counts_of(cell));
        }
        asking.join_all().await.into_iter().collect()
    }

    async fn counts_of(self, cell: CellId) -> Result<(CellId, Counts), Error> {
        match self
            .ask_needed_leader(cell, &Control::CountKeys { id: REQUEST_ID }, ANSWER_TIMEOUT)
            .await
        {
            Ok(Notice::KeyCounts { counts, calm, .. }) => {
                Ok((cell, Counts { by_database: *counts, calm }))
            }
            _ if self.map().live_cells().all(|(live, _)| live != cell) => {
                Ok((cell, Counts::default()))
            }
            _ => Err(Error::Unavailable(format!("cell {cell} has no leader that answers"))),
        }
    }
}
