//! The room that commits of one share have lacked when they ran. None of this is stored, and only a leader acts on it.
//!
//! Invariant: the outcome of a Decide, which is recorded, depends only on the replicated state.

use huddle_base::probe;
use huddle_wire::KeyHash;
use huddle_wire::commit::Rank;

use super::layout::{Header, ItemHeader, ItemKey};
use super::{Applier, State};

/// What a write waits for.
#[derive(Clone, Copy, Debug)]
pub struct Lack {
    /// The entry that ran it.
    pub index: u64,
    /// All attempts at its commit have this.
    pub rank: Option<Rank>,
    /// Its first key. Nothing is lacking once that fits.
    pub item: KeyHash,
    /// It fits once the cell holds no more than this.
    pub level_bytes: u64,
    /// The room from which that was worked out.
    pub room_bytes: u64,
}

/// What a commit of one share needs.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub rank: Option<Rank>,
    pub growth_bytes: u64,
    pub room_bytes: u64,
}

impl State {
    /// How much must be evicted for the sake of the capacity.
    pub fn excess_bytes(&self) -> u64 {
        let bytes = self.totals.record_bytes().saturating_sub(self.shares.freeing_bytes());
        let beyond_limit = bytes.saturating_sub(self.totals.limit_bytes());
        self.removals.lack.map_or(0, |lack| self.bytes_beyond(lack.level_bytes)).max(beyond_limit)
    }

    /// Reservations don't count, since their shares may yet be aborted.
    pub fn bytes_beyond(&self, level_bytes: u64) -> u64 {
        (self.totals.bytes - self.shares.reserved_bytes()).saturating_sub(level_bytes)
    }

    /// The same, if so much may be evicted beside the `own_bytes` of the write that needs it.
    pub fn bytes_to_evict(&self, level_bytes: u64, own_bytes: u64) -> Option<u64> {
        let evictable_bytes = self.totals.fill.evictable_bytes(&self.logged.rules);
        Some(self.bytes_beyond(level_bytes))
            .filter(|&it| it <= evictable_bytes.saturating_sub(own_bytes))
    }

    /// What those of these items count for that the rules would let go.
    pub(super) fn evictable_bytes_of<'k>(
        &self,
        keys: impl Iterator<Item = (ItemKey<'k>, Option<ItemHeader>)>,
    ) -> u64 {
        let mut fill = super::fill::Fill::default();
        keys.for_each(|(key, item)| fill.replace(key, None, item.map(Header::Owned)));
        fill.evictable_bytes(&self.logged.rules)
    }
}

impl Applier<'_> {
    /// A write of these keys doesn't fit. Says whether waiting can change that, and if so asks for room.
    pub(super) fn ask_for_room<'k>(
        &mut self,
        keys: impl Iterator<Item = (ItemKey<'k>, Option<ItemHeader>)> + Clone,
        Need { rank, growth_bytes, room_bytes }: Need,
    ) -> bool {
        let (state, index) = (&mut *self.state, self.index);
        let capacity_bytes = state.totals.capacity_bytes;
        let (Some(_), Some((ItemKey { hash: item, .. }, _)), Some(level_bytes)) = (
            state.logged.rules.policy,
            keys.clone().next(),
            room_bytes.min(capacity_bytes).checked_sub(growth_bytes),
        ) else {
            return false;
        };
        if state.bytes_to_evict(level_bytes, state.evictable_bytes_of(keys)).is_none() {
            return false;
        }
        probe::hit("cell: a write waited for items to be evicted");
        let room_bytes = room_bytes.min(capacity_bytes);
        let (worst, fill) = (&mut state.removals.lack, &mut state.totals.fill);
        worst.take_if(|it| it.level_bytes >= level_bytes);
        worst.get_or_insert(Lack { index, rank, item, level_bytes, room_bytes });
        // If moves have taken all the room, every few writes would otherwise have to wait.
        fill.excused_bytes = fill.excused_bytes.min(capacity_bytes - capacity_bytes / 50);
        true
    }
}
