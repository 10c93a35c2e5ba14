//! Telling which keys a slow flush may still delete.
//!
//! A flush that is sent on behalf of another program must not delete what was written long after it began, since that
//! program may have given up. So it notes how far each cell's log has come, its *horizon*, and judges keys by that.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use huddle_wire::backup::{BackupId, FLUSH_SILENCE_MAX};
use huddle_wire::commit::Version;
use huddle_wire::{CellId, KeyHash};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{BackupError, Client};

/// The horizons are asked for at once, and again after one part in this many of a deadline. They apply from the last such
/// part on. Derived: by default, the last delete that ignores them then ends within the 5 s that redis-py waits.
const HORIZON_DIVISOR: u32 = 3;

/// What a key holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Age {
    /// It may have moved, but hasn't been written beyond the horizons.
    Old,
    /// Nothing from before the flush.
    New,
    /// Perhaps both old data and a later write.
    Mixed,
}

pub(crate) struct Ages {
    id: BackupId,
    apply_from: Instant,
    asking: JoinSet<Option<(CellId, u64)>>,
    horizons: BTreeMap<CellId, u64>,
    /// These have the cells go on noting fresh keys.
    _reminding: JoinSet<()>,
}

impl Ages {
    pub fn begin(client: &Client) -> Self {
        let (now, part) = (Instant::now(), client.inner.deadline / HORIZON_DIVISOR);
        let (id, end) = (BackupId(RandomState::new().hash_one(())), now + client.inner.deadline);
        let applied = move |client: Client, cell| async move {
            Some((cell, client.fresh_keys(id, cell, Vec::new()).await.ok()?.0))
        };
        let ask = |(client, cell): (Client, CellId)| async move {
            let first = applied(client.clone(), cell).await;
            sleep_until(now + part).await;
            let second = timeout_at(end, applied(client, cell)).await.ok().flatten();
            // This process may have been paused.
            second.filter(|_| Instant::now() <= end).or(first)
        };
        let remind = |(client, cell): (Client, CellId)| async move {
            loop {
                sleep(FLUSH_SILENCE_MAX / 4).await;
                applied(client.clone(), cell).await;
            }
        };
        let cells = client.stocked_cells().into_iter().map(|cell| (client.clone(), cell));
        Self {
            id,
            apply_from: end - part,
            asking: cells.clone().map(ask).collect(),
            horizons: BTreeMap::new(),
            _reminding: cells.map(remind).collect(),
        }
    }

    /// Until then, the flush may delete any key.
    pub fn apply(&self) -> bool {
        self.apply_from <= Instant::now()
    }

    pub async fn of(
        &mut self,
        client: &Client,
        keys: &[(Bytes, Version)],
    ) -> Result<Vec<Age>, BackupError> {
        while let Some(answer) = self.asking.join_next().await {
            self.horizons.extend(answer.ok().flatten());
        }
        let mut ages = vec![Age::Old; keys.len()];
        // The places of the keys that each cell may have seen written.
        let mut seen = BTreeMap::<CellId, BTreeSet<usize>>::new();
        let mut traced = Vec::from_iter(keys.iter().cloned().enumerate());
        while !traced.is_empty() {
            let later = traced.drain(..).filter(|(_, it)| !self.is_within_horizon(it.1));
            let (places, later): (Vec<_>, Vec<_>) = later.unzip();
            let earlier = client.versions_before(later.clone()).await?;
            for ((place, (key, version)), earlier) in places.into_iter().zip(later).zip(earlier) {
                for cell in [version.cell, client.map().home(KeyHash::of(&key))] {
                    seen.entry(cell).or_default().insert(place);
                }
                match earlier {
                    Some(earlier) => traced.push((place, (key, earlier))),
                    None => ages[place] = Age::Mixed,
                }
            }
        }
        for (cell, mut places) in seen {
            places.retain(|&place| ages[place] == Age::Mixed);
            if !places.is_empty() && !client.is_removed(cell) {
                let names = places.iter().map(|&place| keys[place].0.clone()).collect();
                let (_, are_fresh) = client.fresh_keys(self.id, cell, names).await?;
                let fresh = places.into_iter().zip(are_fresh).filter(|(_, is_fresh)| *is_fresh);
                fresh.for_each(|(place, _)| ages[place] = Age::New);
            }
        }
        Ok(ages)
    }

    fn is_within_horizon(&self, version: Version) -> bool {
        self.horizons.get(&version.cell).is_some_and(|&index| version.entry() <= index)
    }
}
