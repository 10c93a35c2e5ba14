//! The copies that a mirror is fetching, and whom it takes to lead each cell.
//!
//! Fills are paced: a mirror has one small request outstanding at each cell, and the keys that it
//! misses meanwhile share the next. So a set that turns loud costs its owner about one visit for each
//! mirror. A fill that is lost isn't repeated, since the next miss asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::data::{Lookup, Read, ReadMode, Request, RequestBody};
use huddle_wire::{CellId, KeyHash, Map, RequestId, RouterId, ServerId, Time};

/// The most keys in one fill. Guessed: about one set.
const FILL_KEYS_MAX: usize = 128;
/// A fill without a reply is forgotten after this long. Guessed.
const FILL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
struct Owner {
    leader: Option<ServerId>,
    /// Which replica to try while no leader is known.
    seat: usize,
    /// Whether a renewal has had no answer so far.
    is_asked: bool,
    wanted: BTreeMap<KeyHash, Bytes>,
    sent: Option<Fill>,
}

impl Owner {
    fn outstanding(&self, now: Time) -> Option<&Fill> {
        self.sent.as_ref().filter(|fill| now - fill.sent_at < FILL_TIMEOUT)
    }
}

#[derive(Debug)]
struct Fill {
    id: RequestId,
    sent_at: Time,
    keys: BTreeMap<KeyHash, Bytes>,
}

#[derive(Debug, Default)]
pub(super) struct Fills {
    owners: BTreeMap<CellId, Owner>,
    /// The cells from which any key is wanted.
    wanting: BTreeSet<CellId>,
    last_id: RequestId,
}

impl Fills {
    pub fn want(&mut self, cell: CellId, hash: KeyHash, key: &[u8]) {
        let owner = self.owners.entry(cell).or_default();
        if owner.wanted.len() < FILL_KEYS_MAX {
            // A slice would keep the whole request alive.
            owner.wanted.entry(hash).or_insert_with(|| Bytes::copy_from_slice(key));
            self.wanting.insert(cell);
        }
    }

    pub fn is_under_way(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        let Some(owner) = self.owners.get(&cell) else { return false };
        owner.outstanding(now).is_some_and(|fill| fill.keys.contains_key(&hash))
    }

    /// A request to each cell that has none outstanding, and would grant copies.
    pub fn requests(
        &mut self,
        now: Time,
        router: RouterId,
        has_lease: impl Fn(CellId) -> bool,
    ) -> Vec<Request> {
        let mut requests = Vec::new();
        self.wanting.retain(|&cell| {
            let owner = self.owners.entry(cell).or_default();
            if owner.outstanding(now).is_some() || !has_lease(cell) {
                return true;
            }
            if !owner.wanted.is_empty() {
                self.last_id.0 += 1;
                let (id, keys) = (self.last_id, std::mem::take(&mut owner.wanted));
                requests.push(Request { id, cell, body: read_for_copies(router, keys.values()) });
                owner.sent = Some(Fill { id, sent_at: now, keys });
            }
            false
        });
        requests
    }

    /// The keys of the fill that a reply answers, in order. None if it is late or repeated.
    pub fn take(&mut self, cell: CellId, id: RequestId) -> Option<BTreeMap<KeyHash, Bytes>> {
        let owner = self.owners.get_mut(&cell)?;
        let keys = owner.sent.take_if(|fill| fill.id == id)?.keys;
        owner.wanted.retain(|hash, _| !keys.contains_key(hash));
        Some(keys)
    }

    /// A renewal is about to be sent. If the last had no answer, it goes to another replica.
    pub fn note_renewal(&mut self, cell: CellId) {
        let owner = self.owners.entry(cell).or_default();
        if std::mem::replace(&mut owner.is_asked, true) {
            (owner.leader, owner.seat) = (None, (owner.seat + 1) % 3);
        }
    }

    /// A replica has named its leader. Says whether a renewal should now be sent there.
    pub fn heard_from(&mut self, cell: CellId, leader: Option<ServerId>) -> bool {
        let Some(owner) = self.owners.get_mut(&cell).filter(|_| leader.is_some()) else {
            return false;
        };
        owner.leader = leader;
        std::mem::take(&mut owner.is_asked)
    }

    pub fn leader_of(&self, map: &Map, cell: CellId) -> Option<ServerId> {
        let (owner, seats) = (self.owners.get(&cell)?, map.cell(cell)?.seats.servers);
        Some(owner.leader.unwrap_or(seats[owner.seat]))
    }
}

fn read_for_copies<'a>(router: RouterId, keys: impl Iterator<Item = &'a Bytes>) -> RequestBody {
    let lookup = |key: &Bytes| Lookup { key: key.clone(), proof: None, wants_copy: true };
    RequestBody::Read(Read {
        router,
        mode: ReadMode::Lease,
        wants_values: true,
        lookups: keys.map(lookup).collect(),
        projections: Vec::new(),
        summary: None,
    })
}
