//! The room of a commit whose shares didn't each find their own. Its shares in one cell are a *pool*.
//!
//! They are prepared without any room. One later entry reserves what they add together, less what they free.
//!
//! Invariant: no Settle of a pool takes its cell beyond what was reserved. A share that counts on room which another
//! frees is settled by the same entry as that one, or after it.

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::commit::shares::{CommitId, Prepared, Room, ShareId, Verdict};
use serde::{Deserialize, Serialize};

use crate::layout::{self, Section};
use crate::{Applier, State};

/// What settling a share of a pool does to its cell's fill.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Growth {
    /// No less than it adds. It is negative if it frees room.
    pub bytes: i64,
    /// The most that one of its keys adds, and that one's position.
    pub largest: (i64, u32),
    /// What its keys count for that could be evicted, were they not locked.
    pub evictable_bytes: u64,
    pub is_reserved: bool,
}

/// The sums for one pool.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pool {
    growth_bytes: i64,
    /// The most that one key adds, with its share's number and its position there.
    pub largest: (i64, u32, u32),
    pub evictable_bytes: u64,
    pub is_reserved: bool,
}

#[derive(Debug, Default)]
pub struct Pools(BTreeMap<ShareId, Growth>);

impl Pool {
    pub fn needed_bytes(&self) -> u64 {
        self.growth_bytes.max(0) as u64
    }

    fn with(self, (id, share): (ShareId, Growth)) -> Self {
        Self {
            growth_bytes: self.growth_bytes + share.bytes,
            largest: self.largest.max((share.largest.0, id.number, share.largest.1)),
            evictable_bytes: self.evictable_bytes + share.evictable_bytes,
            is_reserved: self.is_reserved || share.is_reserved,
        }
    }
}

impl Pools {
    pub fn load(table: &dyn Table) -> Self {
        Self(layout::load_all(table, Section::Pools))
    }

    pub fn get(&self, commit: CommitId) -> Option<Pool> {
        self.shares(commit).fold(None, |pool, it| Some(pool.unwrap_or_default().with(it)))
    }

    /// Those that have their room, each by one of its shares.
    pub fn reserved(&self) -> impl Iterator<Item = (ShareId, Pool)> {
        let mut last = None;
        let shares = self.0.iter().filter(|it| it.1.is_reserved).map(|it| *it.0);
        let firsts = shares.filter(move |id| last.replace(id.commit) != Some(id.commit));
        firsts.map(|id| (id, self.reserved_part(id.commit)))
    }

    fn reserved_part(&self, commit: CommitId) -> Pool {
        self.shares(commit).filter(|it| it.1.is_reserved).fold(Pool::default(), Pool::with)
    }

    fn shares(&self, commit: CommitId) -> impl Iterator<Item = (ShareId, Growth)> {
        let [first, last] = [0, u32::MAX].map(|number| ShareId { commit, number });
        self.0.range(first..=last).map(|(&id, &growth)| (id, growth))
    }
}

impl State {
    /// The pool of these shares, unless one has been settled or run again.
    pub fn pool(&self, commit: CommitId, shares: &[Prepared]) -> Option<Pool> {
        shares.iter().try_fold(Pool::default(), |pool, &Prepared { number, index, .. }| {
            let id = ShareId { commit, number };
            self.shares.prepared().get(&id).filter(|it| it.index == index)?;
            Some(pool.with((id, *self.shares.pools.0.get(&id)?)))
        })
    }
}

impl Applier<'_> {
    pub(super) fn save_growth(&mut self, id: ShareId, growth: Growth) {
        layout::save(self.table, Section::Pools, id, &growth);
        self.state.shares.pools.0.insert(id, growth);
    }

    pub(super) fn reserve_pool(
        &mut self,
        commit: CommitId,
        shares: &[Prepared],
        room_bytes: u64,
    ) -> Room {
        let Some(pool) = self.state.pool(commit, shares) else { return Room::Lost };
        let bytes = pool.needed_bytes();
        if pool.is_reserved {
            return Room::Reserved;
        } else if bytes > 0 && !self.fits(bytes, room_bytes) {
            return Room::Possible;
        }
        probe::hit("cell: a pool got its room");
        for id in shares.iter().map(|it| ShareId { commit, number: it.number }) {
            self.save_growth(id, Growth { is_reserved: true, ..self.state.shares.pools.0[&id] });
        }
        self.state.totals.stage(bytes);
        Room::Reserved
    }

    /// Settles a share, and as many others of its pool as its reservation calls for. They all have one fate.
    pub(super) fn settle_with_pool(&mut self, mut id: ShareId, mut verdict: Verdict) {
        let Some(mut growth) = self.take_growth(id) else { return self.settle_share(id, verdict) };
        if matches!(verdict, Verdict::Commit { prepared_at, .. } if prepared_at != self.prepared_at(id))
        {
            verdict = Verdict::Abort;
        }
        self.settle_share(id, verdict);
        if !growth.is_reserved {
            return;
        }
        let mut rest_bytes = self.state.shares.pools.reserved_part(id.commit).growth_bytes;
        let mut spare_bytes = (rest_bytes + growth.bytes).max(0);
        self.unreserve(spare_bytes as u64);
        loop {
            spare_bytes -= if verdict == Verdict::Abort { 0 } else { growth.bytes };
            if spare_bytes >= rest_bytes.max(0) {
                return self.state.totals.stage(rest_bytes.max(0) as u64);
            }
            probe::hit("cell: one entry settled several shares of a pool");
            let rest = self.state.shares.pools.shares(id.commit).filter(|it| it.1.is_reserved);
            let sign = if verdict == Verdict::Abort { 1 } else { -1 };
            (id, growth) = rest.max_by_key(|it| sign * it.1.bytes).expect("the whole pool fits");
            if let Verdict::Commit { prepared_at, .. } = &mut verdict {
                *prepared_at = self.prepared_at(id);
            }
            rest_bytes -= growth.bytes;
            self.take_growth(id);
            self.settle_share(id, verdict);
        }
    }

    fn prepared_at(&self, id: ShareId) -> u64 {
        self.state.shares.prepared()[&id].index
    }

    fn take_growth(&mut self, id: ShareId) -> Option<Growth> {
        let growth = self.state.shares.pools.0.remove(&id)?;
        layout::remove(self.table, Section::Pools, id);
        Some(growth)
    }
}
