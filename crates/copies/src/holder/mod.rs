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
//! Which items are worth copying is decided by placement's [`CopyChooser`]. `leases` starts and
//! renews the leases, `confirming` makes them safe without clocks, and `fills` fetches values without a query. Queries read `held`, and note what
//! they read in `uncounted`.

mod confirming;
mod fills;
mod held;
mod leases;
#[cfg(test)]
mod tests;
mod uncounted;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_placement::{CopyChooser, Loudness, Workload};
use huddle_wire::data::CopyStamp;
use huddle_wire::limits::{COPY_BYTES_MAX, REFILL_KEYS_MAX};
use huddle_wire::recovery::Losses;
use huddle_wire::snapshot::Origin;
use huddle_wire::{CellId, KeyHash};

use crate::sharing::{Lock, Signal};
pub use confirming::Mark;
use held::Copy;
pub use held::Held;
use leases::Lease;
pub use uncounted::Uncounted;

/// The most memory that copies take. Guessed.
const HELD_BYTES_MAX: u64 = 64 << 20;

/// What a revocation did.
#[derive(Default)]
pub struct Revoked {
    /// How many of its items were held.
    pub count: u64,
    /// The keys to ask a refill of.
    pub to_refill: Vec<Bytes>,
}

/// One holder's copies, their leases, and its choice of what to copy next.
pub struct Copies {
    enabled: bool,
    chooser: CopyChooser,
    held: Arc<Lock<Held>>,
    held_bytes: u64,
    leases: BTreeMap<CellId, Lease>,
    lease_visits_per_second: f32,
    /// Whether it keeps no lease up, because the cluster is starved.
    pub is_suspended: bool,
    /// If so a lease is never free, since hundreds of routers' renewals would outnumber their queries.
    pub is_in_crowd: bool,
    /// The time in the last renewal, to any cell.
    renewed_at: Time,
    /// The siblings with a query that waits for a refill or a confirmation.
    waiting_routers: Vec<Arc<Signal>>,
    due: Time,
}

impl Copies {
    /// It will hold at most so many.
    pub fn new(copies_max: usize) -> Self {
        Self {
            enabled: copies_max > 0,
            is_suspended: false,
            is_in_crowd: false,
            chooser: CopyChooser::new(copies_max),
            held: Arc::default(),
            held_bytes: 0,
            leases: BTreeMap::new(),
            lease_visits_per_second: 0.0,
            renewed_at: Time::ZERO,
            waiting_routers: Vec::new(),
            due: Time::NEVER,
        }
    }

    /// How many it holds.
    #[allow(clippy::len_without_is_empty, reason = "only statistics count them")]
    pub fn len(&self) -> usize {
        self.held.read().copies.len()
    }

    /// What queries may read without this.
    pub fn held(&self) -> Arc<Lock<Held>> {
        Arc::clone(&self.held)
    }

    /// The bytes of the keys and values that it holds.
    pub fn bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Whether its lease on the copies of `cell` still runs.
    pub fn has_lease(&self, now: Time, cell: CellId) -> bool {
        self.leases.get(&cell).is_some_and(|lease| now < lease.until)
    }

    /// Gives up every copy.
    pub fn drop_all(&mut self) {
        let cells: Vec<_> = self.leases.keys().copied().collect();
        cells.into_iter().for_each(|cell| self.flush(cell));
    }

    /// Drops the copies from histories that an override has ended. No write will revoke them.
    pub fn drop_left_behind(&mut self, losses: &Losses) {
        let is_left_behind = |(&cell, lease): (&CellId, &Lease)| {
            losses.has_left_behind(cell, lease.stamp?.term).then_some(cell)
        };
        let cells: Vec<_> = self.leases.iter().filter_map(is_left_behind).collect();
        cells.into_iter().for_each(|cell| self.flush(cell));
    }

    /// When [`Self::leases_to_renew`] next has work.
    pub fn due(&self) -> Time {
        self.due
    }

    /// Takes a query's items. A holder that never calls this finds nothing loud, and takes leases to
    /// be free.
    pub fn count_query(
        &mut self,
        workload: Workload,
        items: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) {
        let utilization = if self.is_in_crowd { 1.0 } else { workload.utilization };
        self.lease_visits_per_second = leases::visits_per_second(utilization);
        self.chooser.count_query(workload, items);
    }

    /// A mirror calls this instead, for each read that it answers.
    pub fn count_visit(&mut self) {
        self.chooser.count_visit();
    }

    /// How loud each item has lately been.
    pub fn loudness(&self) -> &Loudness {
        self.chooser.loudness()
    }

    /// The item's value, if [a copy holds](Held::get), and has been confirmed since the mark. A
    /// read that trusts clocks has no mark. The hit is counted.
    #[inline]
    pub fn get(
        &mut self,
        now: Time,
        mark: Option<Mark>,
        hash: KeyHash,
        key: &Bytes,
    ) -> Option<(Bytes, Origin)> {
        let copy = self.peek(now, mark, hash, key)?;
        self.count_hit(now, copy.1.cell, hash);
        Some(copy)
    }

    /// The same, for a read that has been counted already.
    #[inline]
    pub fn peek(
        &self,
        now: Time,
        mark: Option<Mark>,
        hash: KeyHash,
        key: &Bytes,
    ) -> Option<(Bytes, Origin)> {
        let copy = self.held.read().get(now, hash, key).map(Copy::dated);
        copy.filter(|(_, origin)| mark.is_none_or(|mark| self.is_confirmed(origin.cell, mark)))
    }

    /// A copy from `cell` has answered a read. The chooser may make that its last.
    #[inline]
    fn count_hit(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        let Some(lease) = self.leases.get_mut(&cell) else { return };
        match self.chooser.hit(hash) {
            Some(visits) => lease.earn(now, visits, self.lease_visits_per_second),
            None => drop(self.forget(hash)),
        }
    }

    /// Whether to ask `cell` for a copy of an item that is about to be read there.
    #[inline]
    pub fn wants(&mut self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        let Some(visits) = self.enabled.then(|| self.chooser.wants(cell, hash)).flatten() else {
            return false;
        };
        let asks = self.keep_lease(now, cell, visits) && !self.is_refilling(now, cell, hash);
        if asks {
            self.chooser.asked(hash);
        }
        asks
    }

    /// The cell has advised copying this item.
    pub fn advised(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        if self.enabled {
            self.chooser.advised(cell, hash);
            self.keep_lease(now, cell, 0.0);
        }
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
    pub fn keep(&mut self, Origin { cell, age }: Origin, hash: KeyHash, key: &[u8], value: &[u8]) {
        if value.len() > COPY_BYTES_MAX {
            return;
        }
        self.forget(hash);
        // Slices would keep the whole reply and the whole query alive.
        let (key, value) = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        self.held_bytes += (key.len() + value.len()) as u64;
        self.held.write().copies.insert(hash, Copy { key, value, cell, age });
        self.leases.entry(cell).or_default().items.insert(hash);
        if let Some(unwanted) = self.chooser.granted(hash) {
            self.forget(unwanted);
        }
        while self.held_bytes > HELD_BYTES_MAX
            && let Some(unwanted) = self.chooser.drop_coldest()
        {
            self.forget(unwanted);
        }
    }

    /// Carries out a revocation, and any earlier ones that were missed.
    pub fn revoke(&mut self, cell: CellId, stamp: CopyStamp, items: &[KeyHash]) -> Revoked {
        let mut revoked = Revoked::default();
        for &hash in items {
            let Some(copy) = self.forget(hash) else { continue };
            revoked.count += 1;
            if self.chooser.revoked(hash, items.len()) && revoked.to_refill.len() < REFILL_KEYS_MAX
            {
                revoked.to_refill.push(copy.key);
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

    /// Drops every copy from `cell`, and the lease with them.
    fn flush(&mut self, cell: CellId) {
        let Some(lease) = self.leases.get_mut(&cell) else { return };
        lease.until = Time::ZERO;
        lease.confirmation.forget();
        self.held.write().leased_until.remove(&cell);
        for hash in std::mem::take(&mut lease.items) {
            self.forget(hash);
            self.chooser.dropped(hash);
        }
    }

    fn forget(&mut self, hash: KeyHash) -> Option<Copy> {
        // Readers are held up only if there is something to remove.
        self.held.read().copies.get(&hash)?;
        let copy = self.held.write().copies.remove(&hash)?;
        self.held_bytes -= (copy.key.len() + copy.value.len()) as u64;
        self.leases.entry(copy.cell).or_default().items.remove(&hash);
        Some(copy)
    }
}
