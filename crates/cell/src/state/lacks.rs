//! The room that writes have lacked when they ran. None of this is stored, and only a leader acts on it.
//!
//! A share that is to be prepared can't tell what its whole commit needs, nor whether another share will fail.
//! So what an attempt's shares lack is added up, and room is made only once its router tries again.
//!
//! Invariant: the outcome of a Decide, which is recorded, depends only on the replicated state.

use std::collections::{BTreeMap, VecDeque};

use huddle_base::probe;
use huddle_wire::KeyHash;
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::{CommitId, SHARE_BYTES_MAX};

use super::layout::{Header, ItemHeader, ItemKey};
use super::{Applier, State};

/// The most attempts that are remembered. Guessed: each is tried again within a moment, if ever.
const ATTEMPTS_MAX: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Lacks {
    /// Of the writes that wait for room, the one that needs most.
    pub worst: Option<Lack>,
    /// Whether a write would have fitted but for other commits' reservations, since this was last reset.
    pub was_crowded_out: bool,
    attempts: VecDeque<Attempt>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lack {
    /// The entry that ran the write.
    pub index: u64,
    /// All attempts at its commit have this.
    pub rank: Option<Rank>,
    /// The first key of its share. Nothing is lacking once that fits.
    pub item: KeyHash,
    /// It fits once the cell holds no more than this, apart from reservations.
    level_bytes: u64,
}

#[derive(Debug)]
struct Attempt {
    id: CommitId,
    /// What each share that didn't fit would have added, by its first key.
    refused: BTreeMap<KeyHash, u64>,
    /// None if it can never fit.
    lack: Option<Lack>,
}

/// What a share needs.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub id: CommitId,
    pub rank: Option<Rank>,
    pub is_last: bool,
    pub growth_bytes: u64,
    pub room_bytes: u64,
}

impl Lacks {
    /// The leader has been sent a share of attempt `id`.
    pub fn note_request(&mut self, id: CommitId, rank: Option<Rank>) {
        let is_earlier =
            |it: &Attempt| it.id != id && it.lack.is_some_and(|lack| lack.rank == rank);
        let at = self.attempts.iter().position(is_earlier);
        if let Some(lack) = at.and_then(|at| self.attempts.remove(at)?.lack) {
            self.add(lack);
        }
    }

    /// Whether a share of this attempt has been refused.
    pub fn has(&self, id: CommitId) -> bool {
        self.attempts.iter().any(|it| it.id == id)
    }

    fn add(&mut self, lack: Lack) {
        self.worst = self.worst.filter(|it| it.level_bytes < lack.level_bytes).or(Some(lack));
    }

    fn take_attempt(&mut self, id: CommitId) -> BTreeMap<KeyHash, u64> {
        let at = self.attempts.iter().position(|it| it.id == id);
        at.and_then(|at| self.attempts.remove(at)).map(|it| it.refused).unwrap_or_default()
    }
}

impl State {
    /// How much must be evicted for the sake of the capacity. Reservations count only while they `crowd`
    /// other writes out, since their shares may yet be aborted.
    pub fn excess_bytes(&self, crowd: bool) -> u64 {
        let bytes =
            self.totals.record_bytes() + if crowd { self.shares.reserved_bytes() } else { 0 };
        let beyond_limit = bytes.saturating_sub(self.totals.limit_bytes());
        self.removals.lacks.worst.map_or(0, |lack| self.lacking_bytes(lack)).max(beyond_limit)
    }

    pub fn lacking_bytes(&self, lack: Lack) -> u64 {
        (self.totals.bytes - self.shares.reserved_bytes()).saturating_sub(lack.level_bytes)
    }
}

impl Applier<'_> {
    /// A share on these keys doesn't fit. Says whether evicting other keys can change that, and if so asks for it.
    pub(super) fn ask_for_room<'k>(
        &mut self,
        keys: impl Iterator<Item = (ItemKey<'k>, Option<ItemHeader>)> + Clone,
        Need { id, rank, is_last, growth_bytes, room_bytes }: Need,
    ) -> bool {
        let (state, index) = (&mut *self.state, self.index);
        let (Some(_), Some((ItemKey { hash: item, .. }, _))) =
            (state.logged.rules.policy, keys.clone().next())
        else {
            return false;
        };
        let mut refused =
            if is_last { BTreeMap::new() } else { state.removals.lacks.take_attempt(id) };
        refused.insert(item, growth_bytes);
        let growth_bytes = refused.values().sum::<u64>() + state.shares.reserved_by(id);
        let room_bytes = room_bytes.min(state.totals.capacity_bytes);
        let mut others = state.totals.fill.clone();
        keys.for_each(|(key, item)| others.replace(key, item.map(Header::Owned), None));
        let evictable_bytes = others.evictable_bytes(&state.logged.rules);
        let lack = room_bytes.checked_sub(growth_bytes).map(|level_bytes| Lack {
            index,
            rank,
            item,
            level_bytes,
        });
        let lack = lack.filter(|&lack| evictable_bytes >= state.lacking_bytes(lack).max(1));
        let is_crowded_out = lack.is_some_and(|lack| state.lacking_bytes(lack) == 0);

        let (lacks, fill) = (&mut state.removals.lacks, &mut state.totals.fill);
        lacks.was_crowded_out |= is_crowded_out;
        if !is_last {
            // The last share never ran. If it lacked room too, all the others would be logged a third time.
            let last_bytes =
                if id.decider == state.id { refused[&item].min(SHARE_BYTES_MAX as u64) } else { 0 };
            let lack = lack
                .map(|it| Lack { level_bytes: it.level_bytes.saturating_sub(last_bytes), ..it });
            lacks.attempts.push_front(Attempt { id, refused, lack });
            lacks.attempts.truncate(ATTEMPTS_MAX);
        } else if let Some(lack) = lack {
            probe::hit("cell: a write waited for items to be evicted");
            lacks.add(lack);
            // If moves have taken all the room, every few writes would otherwise have to wait.
            let capacity_bytes = state.totals.capacity_bytes;
            fill.excused_bytes = fill.excused_bytes.min(capacity_bytes - capacity_bytes / 50);
        }
        lack.is_some()
    }
}
