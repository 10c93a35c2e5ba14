//! When the snapshot behind a swap of 0.4 was read, which the swap doesn't say.
//!
//! A gateway runs one batch of scripts on a key at a time. So its swap rests on a snapshot that its
//! connection was given since its previous swap of that key, and the leader assumes the oldest.
//!
//! Invariant: what is forgotten has no place, and `overtaking` then fails the swap once.

use std::collections::{BTreeMap, VecDeque};

use huddle_wire::data::{Edit, Read, Write};
use huddle_wire::item::Projection;
use huddle_wire::{ConnectionId, KeyHash, RequestId};

use crate::proposal::Requester;

/// Guessed: a third of a second of scripts at a cell's full rate, in about 2 MB.
const KEYS_MAX: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct GivenSnapshots {
    by_key: BTreeMap<(ConnectionId, KeyHash), Given>,
    /// The same keys, oldest first.
    in_order: VecDeque<(ConnectionId, KeyHash)>,
}

/// Indexes of the log, up to which a snapshot has at least every entry.
#[derive(Debug, Default)]
struct Given {
    /// For the next swap that arrives.
    oldest: Option<u64>,
    /// For the one that arrived last. Its gateway may give up on it, and read again while it waits.
    claimed: Option<(RequestId, u64)>,
}

impl GivenSnapshots {
    /// A read has arrived, at a leader that has `applied` so many entries.
    pub fn note_read(&mut self, connection: ConnectionId, read: &Read, applied: u64) {
        for (asked, lookup) in read.projections.iter().zip(&read.lookups) {
            if asked.contains(&Projection::Snapshot) {
                self.note(connection, KeyHash::of(&lookup.key), applied);
            }
        }
    }

    /// The connection is given a snapshot that has this entry.
    pub fn note(&mut self, connection: ConnectionId, item: KeyHash, index: u64) {
        let given = self.by_key.entry((connection, item)).or_insert_with(|| {
            self.in_order.push_back((connection, item));
            Given::default()
        });
        given.oldest = Some(given.oldest.map_or(index, |it| it.min(index)));
        if self.in_order.len() > KEYS_MAX
            && let Some(oldest) = self.in_order.pop_front()
        {
            self.by_key.remove(&oldest);
        }
    }

    /// A write has arrived.
    pub fn claim(&mut self, requester: Requester, write: &Write, item: KeyHash) {
        if matches!(write.edit, Edit::Swap(_))
            && let Some(given) = self.by_key.get_mut(&(requester.connection, item))
        {
            given.claimed = given.oldest.take().map(|index| (requester.id, index));
        }
    }

    /// What this request's swap has claimed.
    pub fn index_for(&self, requester: Requester, item: KeyHash) -> Option<u64> {
        let (id, index) = self.by_key.get(&(requester.connection, item))?.claimed?;
        (id == requester.id).then_some(index)
    }
}
