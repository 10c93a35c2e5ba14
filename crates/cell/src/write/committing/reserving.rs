//! Finds room for pools (`state::commits::pools`). Their routers keep asking until they have it, the oldest first.
//!
//! Invariant: nothing is evicted for a pool until all its cells have said that it can fit, nor while it can't fit
//! beside the pools that were here first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_state::{ItemKey, Pool, Sharing, State};
use huddle_wire::commit::shares::{CommitId, Reservation, Room, ShareId};
use huddle_wire::commit::{Commit, Rank};

use super::Committing;

/// How long younger commits' reservations may keep a pool out. They may be waiting for its keys. Guessed: most
/// others have been settled by then.
const CROWDED_MAX: Duration = Duration::from_millis(20);

/// Derived: a sixteenth of a full share.
const OLD_BYTES_MAX: u64 = 64 << 10;

/// The pools for which room is being made.
#[derive(Default)]
pub(crate) struct Wanted {
    pools: BTreeMap<CommitId, (Rank, Time)>,
}

impl Wanted {
    /// How much must be evicted for them.
    pub fn lacking_bytes(&mut self, state: &State) -> u64 {
        self.forget_ended(state);
        if self.pools.is_empty() {
            return 0;
        }
        let pools = self.and_reserved(state).map(|it| it.1);
        lacking_bytes(state, pools, huddle_placement::room_bytes(state.totals.capacity_bytes, None))
            .unwrap_or(0)
    }

    /// What those of these ranks are to add.
    pub fn needed_bytes(&self, state: &State, ranks: impl RangeBounds<Rank>) -> u64 {
        let among = self.pools.iter().filter(|(_, (rank, _))| ranks.contains(rank));
        let pools = among.filter_map(|(&id, _)| state.shares.pools.get(id));
        pools.filter(|it| !it.is_reserved).map(|it| it.needed_bytes()).sum()
    }

    fn forget_ended(&mut self, state: &State) {
        self.pools.retain(|&id, _| state.shares.pools.get(id).is_some_and(|it| !it.is_reserved));
    }

    fn and_reserved(&self, state: &State) -> impl Iterator<Item = (Rank, Pool)> {
        let (pools, prepared) = (&state.shares.pools, state.shares.prepared());
        let wanted = self.pools.iter().filter_map(|(&id, it)| Some((it.0, pools.get(id)?)));
        wanted.chain(pools.reserved().map(|(id, pool)| (prepared[&id].rank, pool)))
    }
}

/// The terms of a share in a pool. One that only overwrites still lets others hold its keys, if their old values are
/// small beside a share, and beside what an eviction frees to spare.
pub(crate) fn pooled(
    state: &State,
    table: &dyn huddle_store::Table,
    commit: &Commit,
    usual: Sharing,
) -> Sharing {
    let Sharing::Overwriters(decider) = usual else { return Sharing::Pool };
    let charge =
        |key: &bytes::Bytes| Some(State::header(table, ItemKey::new(key))?.charge_bytes(key));
    let (old_bytes, totals) = (commit.keys().filter_map(charge).sum::<u64>(), &state.totals);
    let is_negligible =
        old_bytes <= (totals.fill.evictable_bytes(&state.logged.rules) / 1000).min(OLD_BYTES_MAX);
    if is_negligible { Sharing::PooledOverwriters(decider) } else { Sharing::Pool }
}

/// What must be evicted for all of these to fit, if so much can be.
fn lacking_bytes(state: &State, pools: impl Iterator<Item = Pool>, room_bytes: u64) -> Option<u64> {
    let add =
        |sums: (u64, u64), it: Pool| (sums.0 + it.needed_bytes(), sums.1 + it.evictable_bytes);
    let (growth_bytes, own_bytes) = pools.fold((0, 0), add);
    state.bytes_to_evict(room_bytes.checked_sub(growth_bytes)?, own_bytes)
}

impl Committing {
    /// The answer to a Reserve, or none if that is to be logged.
    pub fn find_room(
        &mut self,
        now: Time,
        state: &State,
        &Reservation { id, ref shares, is_firm }: &Reservation,
        room_bytes: u64,
    ) -> Option<Room> {
        let (Some(pool), Some(first)) = (state.pool(id, shares), shares.first()) else {
            return Some(Room::Lost);
        };
        let prepared = state.shares.prepared();
        let share = |number| &prepared[&ShareId { commit: id, number }];
        let rank = share(first.number).rank;
        let since = self.wanted.pools.remove(&id).map_or(now, |it| it.1);
        if pool.is_reserved {
            return Some(Room::Reserved);
        } else if pool.needed_bytes() == 0 {
            return None;
        } else if lacking_bytes(state, [pool].into_iter(), room_bytes).is_none() {
            return Some(Room::Never { number: pool.largest.1, position: pool.largest.2 });
        } else if !is_firm {
            return Some(Room::Possible);
        }

        self.wanted.forget_ended(state);
        let (ranks, others): (Vec<_>, Vec<_>) = self.wanted.and_reserved(state).unzip();
        let Some(lacking_bytes) =
            lacking_bytes(state, others.into_iter().chain([pool]), room_bytes)
        else {
            // They may be waiting for its room in another cell, so only the oldest waits.
            probe::hit("cell: a pool didn't fit beside others");
            return Some(if ranks.iter().all(|&it| rank < it) {
                Room::Possible
            } else {
                Room::Lost
            });
        };
        self.wanted.pools.insert(id, (rank, since));
        if state.totals.bytes + self.wanted.needed_bytes(state, ..=rank) <= room_bytes {
            return None;
        }
        if lacking_bytes == 0 && now - since >= CROWDED_MAX {
            let shares = state.shares.prepared().values().filter(|it| !it.sharing.is_pooled());
            let crowding = BTreeSet::from_iter(shares.map(|it| it.rank));
            self.holders.wound(now, rank, |_, rank, _| crowding.contains(&rank));
        }
        Some(Room::Possible)
    }
}
