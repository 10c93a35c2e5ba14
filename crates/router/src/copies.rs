//! Leased copies of shared items.
//!
//! A copy may answer a read only while the lease from its cell holds. The cell's leader applies no
//! write to the item, and doesn't release it, until the router has acknowledged a revocation or the
//! lease is over. Each lease, grant and revocation carries a *stamp*: the leader's term, the
//! lease's number, and a count of revocations. Invariants:
//!
//! - A lease is counted from when it was asked for, on the router's own clock.
//! - A cell's stamp never goes back, and all its copies are dropped whenever the stamp skips.
//! - A grant is ignored if a later revocation has been seen, since that may have been for the same
//!   item.
//!
//! Which items are worth copying is decided by placement's [`CopyChooser`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use huddle_placement::CopyChooser;
use huddle_wire::data::CopyStamp;
use huddle_wire::{CellId, KeyHash, Time, probe};
use rustc_hash::FxHashMap;

/// A lease isn't renewed once none of its copies has been used or wanted for this long. Guessed.
const IDLE_MAX: Duration = Duration::from_secs(20);
/// How long to wait for an answer before asking for a lease again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A lease is renewed when this much of it is left. Guessed: time for a slow round trip.
const RENEW_AHEAD: Duration = Duration::from_millis(120);
/// Larger values aren't copied, which bounds the memory that copies take. Guessed.
const VALUE_BYTES_MAX: usize = 64 << 10;

struct Copy {
    key: Bytes,
    value: Bytes,
    cell: CellId,
}

#[derive(Default)]
struct Lease {
    stamp: Option<CopyStamp>,
    until: Time,
    /// None while the lease isn't being kept up.
    ask_at: Option<Time>,
    useful_at: Time,
    items: BTreeSet<KeyHash>,
}

pub(crate) struct Copies {
    enabled: bool,
    chooser: CopyChooser,
    held: FxHashMap<KeyHash, Copy>,
    held_bytes: u64,
    leases: BTreeMap<CellId, Lease>,
    due: Time,
}

impl Copies {
    pub fn new(copies_max: usize) -> Self {
        Self {
            enabled: copies_max > 0,
            chooser: CopyChooser::new(copies_max),
            held: FxHashMap::default(),
            held_bytes: 0,
            leases: BTreeMap::new(),
            due: Time::NEVER,
        }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// The bytes of the keys and values that it holds.
    pub fn bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn has_lease(&self, now: Time, cell: CellId) -> bool {
        self.leases.get(&cell).is_some_and(|lease| now < lease.until)
    }

    /// A copy was asked for and not granted. That counts as one that didn't pay.
    pub fn refused(&mut self, hash: KeyHash) {
        if !self.held.contains_key(&hash) {
            self.chooser.revoked(hash);
        }
    }

    pub fn drop_all(&mut self) {
        let cells: Vec<_> = self.leases.keys().copied().collect();
        cells.into_iter().for_each(|cell| self.flush(cell));
    }

    /// When [`Self::leases_to_renew`] next has work.
    pub fn due(&self) -> Time {
        self.due
    }

    /// The item's value, if a copy holds. `now` must have been read after the query began.
    #[inline]
    pub fn get(&mut self, now: Time, hash: KeyHash, key: &Bytes) -> Option<Bytes> {
        let copy = self.held.get(&hash).filter(|copy| copy.key == key)?;
        let lease = self.leases.get_mut(&copy.cell).filter(|lease| now < lease.until)?;
        lease.useful_at = now;
        self.chooser.hit(hash);
        Some(copy.value.clone())
    }

    /// Whether to ask `cell` for a copy of an item that is about to be read there.
    #[inline]
    pub fn wants(&mut self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        self.enabled && self.chooser.wants(cell, hash) && self.keep_lease(now, cell)
    }

    pub fn advised(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        if self.enabled {
            self.chooser.advised(cell, hash);
            self.keep_lease(now, cell);
        }
    }

    /// Sees to it that there will be a lease from `cell`, and says whether there is one now.
    fn keep_lease(&mut self, now: Time, cell: CellId) -> bool {
        let lease = self.leases.entry(cell).or_default();
        lease.useful_at = now;
        self.due = self.due.min(*lease.ask_at.get_or_insert(now));
        now < lease.until
    }

    /// Whether a grant from `cell` under `stamp` still counts.
    pub fn accepts(&self, now: Time, cell: CellId, stamp: CopyStamp) -> bool {
        let live = self.leases.get(&cell).filter(|lease| now < lease.until);
        let counts = live.and_then(|lease| lease.stamp).is_some_and(|acknowledged| {
            (acknowledged.term, acknowledged.lease) == (stamp.term, stamp.lease)
                && acknowledged <= stamp
        });
        if !counts {
            probe::hit("router: a grant came too late");
        }
        counts
    }

    /// Keeps a copy, of a grant that [`Self::accepts`] has just passed.
    pub fn keep(&mut self, cell: CellId, hash: KeyHash, key: &[u8], value: &[u8]) {
        if value.len() > VALUE_BYTES_MAX {
            return;
        }
        self.forget(hash);
        // Slices would keep the whole reply and the whole query alive.
        let (key, value) = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        self.held_bytes += (key.len() + value.len()) as u64;
        self.held.insert(hash, Copy { key, value, cell });
        self.leases.entry(cell).or_default().items.insert(hash);
        if let Some(unwanted) = self.chooser.granted(hash) {
            self.forget(unwanted);
        }
    }

    /// Starts or extends a lease. Says whether its stamp showed missed revocations: the leader is
    /// then waiting for their acknowledgement.
    pub fn handle_lease(&mut self, now: Time, cell: CellId, stamp: CopyStamp, until: Time) -> bool {
        let Some(lease) = self.leases.get(&cell) else { return false };
        if lease.stamp > Some(stamp) {
            return false;
        }
        let skipped = lease.stamp != Some(stamp);
        if skipped || lease.until <= now {
            self.flush(cell);
        }
        let lease = self.leases.entry(cell).or_default();
        lease.stamp = Some(stamp);
        lease.until = lease.until.max(until);
        if let Some(ask_at) = &mut lease.ask_at {
            let left = lease.until - now;
            *ask_at = now + left.saturating_sub(RENEW_AHEAD).max(RENEW_AHEAD / 2);
            self.due = self.due.min(*ask_at);
        }
        let missed_revocations = skipped && stamp.revocations > 0;
        if missed_revocations {
            probe::hit("router: a renewal showed missed revocations");
        }
        missed_revocations
    }

    /// Carries out a revocation, and any earlier ones that were missed. Says how many of the items
    /// were held.
    pub fn revoke(&mut self, cell: CellId, stamp: CopyStamp, items: &[KeyHash]) -> u64 {
        let mut revoked = 0;
        for &hash in items {
            if self.forget(hash) {
                self.chooser.revoked(hash);
                revoked += 1;
            }
        }
        let acknowledged = self.leases.entry(cell).or_default().stamp;
        let previous = CopyStamp { revocations: stamp.revocations.wrapping_sub(1), ..stamp };
        if acknowledged < Some(stamp) {
            if acknowledged != Some(previous) {
                probe::hit("router: revocations skipped");
                self.flush(cell);
            }
            self.leases.entry(cell).or_default().stamp = Some(stamp);
        }
        revoked
    }

    /// The cells to ask for a lease now. It also drops the copies whose lease has run out.
    pub fn leases_to_renew(&mut self, now: Time) -> Vec<CellId> {
        let (mut asking, mut over) = (Vec::new(), Vec::new());
        self.due = Time::NEVER;
        for (&cell, lease) in &mut self.leases {
            let idle = now - lease.useful_at > IDLE_MAX;
            // Asking a little early lets one wake-up serve many cells.
            if lease.ask_at.is_some_and(|ask_at| ask_at <= now + RENEW_AHEAD / 5) {
                lease.ask_at = (!idle).then_some(now + ASK_AGAIN_AFTER);
                asking.extend((!idle).then_some(cell));
            }
            if !lease.items.is_empty() && (lease.until <= now || lease.ask_at.is_none()) {
                over.push(cell);
            }
            self.due = self.due.min(lease.ask_at.unwrap_or(Time::NEVER));
        }
        over.into_iter().for_each(|cell| self.flush(cell));
        asking
    }

    /// Drops every copy from `cell`, and the lease with them.
    fn flush(&mut self, cell: CellId) {
        let Some(lease) = self.leases.get_mut(&cell) else { return };
        lease.until = Time::ZERO;
        for hash in std::mem::take(&mut lease.items) {
            self.forget(hash);
            self.chooser.dropped(hash);
        }
    }

    fn forget(&mut self, hash: KeyHash) -> bool {
        let Some(copy) = self.held.remove(&hash) else { return false };
        self.held_bytes -= (copy.key.len() + copy.value.len()) as u64;
        self.leases.entry(copy.cell).or_default().items.remove(&hash);
        true
    }
}
