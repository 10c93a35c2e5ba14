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
//! Which items are worth copying is decided by placement's [`CopyChooser`]. A revoked copy that had
//! paid is *refilled*: the leader sends the new value after the write. A lease is rent-or-buy too. In
//! a busy cluster it is kept only while its copies save more than its renewals cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_placement::{CopyChooser, Loudness, Workload};
use huddle_wire::data::CopyStamp;
use huddle_wire::limits::{COPY_BYTES_MAX, REFILL_KEYS_MAX};
use huddle_wire::{CellId, KeyHash, Time, probe};
use rustc_hash::FxHashMap;

use crate::common::Signal;

/// A lease isn't renewed once none of its copies has been used or wanted for this long. Guessed.
const IDLE_MAX: Duration = Duration::from_secs(20);
/// How long to wait for an answer before asking for a lease again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A lease is renewed when this much of it is left. Guessed: time for a slow round trip.
const RENEW_AHEAD: Duration = Duration::from_millis(120);
/// The most memory that copies take. Guessed.
const HELD_BYTES_MAX: u64 = 64 << 20;
/// What a lease costs in a busy cluster. Derived: three renewals a second, each a visit to a leader,
/// which is a third of its cell.
const LEASE_VISITS_PER_SECOND: f32 = 9.0;
/// A lease costs nothing below the first of these mean utilizations, and all of that at the second.
/// Guessed.
const LEASE_UTILIZATIONS: (f32, f32) = (0.1, 0.25);
/// A lease begins once its copies would have saved its cost for the first of these many seconds, and
/// can save up for the second. Guessed.
const LEASE_CREDIT_SECONDS: (f32, f32) = (1.0, 5.0);
/// A fill waits this long for others to share its message. Guessed: a loud set's next reads.
const FILL_DELAY: Duration = Duration::from_millis(5);
/// A refill that hasn't come after this long is given up. Guessed: far longer than a write takes.
const REFILL_TIMEOUT: Duration = Duration::from_millis(100);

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
    /// What its copies had saved by then, or would have, less what it cost.
    credit_visits: f32,
    items: BTreeSet<KeyHash>,
    /// The items whose value is awaited.
    refilling: FxHashMap<KeyHash, Refill>,
    /// Those of them that are yet to be asked for.
    to_fill: Vec<Bytes>,
}

#[derive(Clone, Copy)]
struct Refill {
    until: Time,
    /// Whether it replaces a copy that a write has revoked. Otherwise it is the item's first.
    follows_write: bool,
}

impl Lease {
    fn credit_at(&self, now: Time, visits_per_second: f32) -> f32 {
        self.credit_visits - visits_per_second * (now - self.useful_at).as_secs_f32()
    }

    fn earn(&mut self, now: Time, visits: f32, visits_per_second: f32) {
        let credit_visits = self.credit_at(now, visits_per_second).max(0.0) + visits;
        self.credit_visits = credit_visits.min(LEASE_CREDIT_SECONDS.1 * LEASE_VISITS_PER_SECOND);
        self.useful_at = self.useful_at.max(now);
    }
}

/// What a revocation did.
#[derive(Default)]
pub(crate) struct Revoked {
    /// How many of its items were held.
    pub count: u64,
    /// The keys to ask a refill of.
    pub to_refill: Vec<Bytes>,
}

pub(crate) struct Copies {
    enabled: bool,
    chooser: CopyChooser,
    held: FxHashMap<KeyHash, Copy>,
    held_bytes: u64,
    leases: BTreeMap<CellId, Lease>,
    lease_visits_per_second: f32,
    /// The siblings with a query that waits for a refill.
    waiting_routers: Vec<Arc<Signal>>,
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
            lease_visits_per_second: 0.0,
            waiting_routers: Vec::new(),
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

    pub fn drop_all(&mut self) {
        let cells: Vec<_> = self.leases.keys().copied().collect();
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
        items: impl ExactSizeIterator<Item = KeyHash>,
    ) {
        let (free, busy) = LEASE_UTILIZATIONS;
        let busyness = ((workload.utilization - free) / (busy - free)).clamp(0.0, 1.0);
        self.lease_visits_per_second = LEASE_VISITS_PER_SECOND * busyness;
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

    /// Whether the item's copy was revoked a moment ago, and its new value is on the way.
    pub fn is_refilling(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        self.refill(now, cell, hash).is_some()
    }

    /// The same, if a write has revoked the copy: this is no first fill.
    pub fn is_being_written(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        self.refill(now, cell, hash).is_some_and(|refill| refill.follows_write)
    }

    fn refill(&self, now: Time, cell: CellId, hash: KeyHash) -> Option<Refill> {
        self.leases.get(&cell)?.refilling.get(&hash).copied().filter(|refill| now < refill.until)
    }

    /// Whether a query should wait for the item's value, which is about to come after a write. If so,
    /// `signal` is raised at the next refill of any item.
    #[inline]
    pub fn wait_for_refill(
        &mut self,
        now: Time,
        cell: CellId,
        (hash, query_keys): (KeyHash, usize),
        signal: &Arc<Signal>,
    ) -> bool {
        let waits = self.is_being_written(now, cell, hash)
            && self.chooser.would_crowd_owner(hash, query_keys);
        if waits && !self.waiting_routers.iter().any(|it| Arc::ptr_eq(it, signal)) {
            self.waiting_routers.push(Arc::clone(signal));
        }
        waits
    }

    /// The item's value, if a copy holds. `now` must have been read after the query began.
    #[inline]
    pub fn get(&mut self, now: Time, hash: KeyHash, key: &Bytes) -> Option<Bytes> {
        let copy = self.held.get(&hash).filter(|copy| copy.key == key)?;
        let lease = self.leases.get_mut(&copy.cell).filter(|lease| now < lease.until)?;
        lease.earn(now, self.chooser.hit(hash), self.lease_visits_per_second);
        Some(copy.value.clone())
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

    /// Has a copy that is wanted fetched in the background, so that the query needn't go to the
    /// leader for it. It doesn't if that has been tried, since a leader fills only from memory.
    pub fn fill_later(&mut self, now: Time, cell: CellId, hash: KeyHash, key: &[u8]) -> bool {
        let lease = self.leases.entry(cell).or_default();
        if self.chooser.was_asked_in_vain(hash) || lease.to_fill.len() >= REFILL_KEYS_MAX {
            return lease.to_fill.len() >= REFILL_KEYS_MAX;
        }
        self.fill(now, cell, hash, key);
        true
    }

    /// Adds a key to the next request to `cell`, if that has room.
    pub fn fill(&mut self, now: Time, cell: CellId, hash: KeyHash, key: &[u8]) {
        let lease = self.leases.entry(cell).or_default();
        if lease.to_fill.len() < REFILL_KEYS_MAX {
            lease.to_fill.push(Bytes::copy_from_slice(key));
            lease
                .refilling
                .insert(hash, Refill { until: now + REFILL_TIMEOUT, follows_write: false });
            self.due = self.due.min(now + FILL_DELAY);
        }
    }

    /// The keys to ask each cell for.
    pub fn take_fills(&mut self) -> Vec<(CellId, Vec<Bytes>)> {
        let waiting = self.leases.iter_mut().filter(|(_, lease)| !lease.to_fill.is_empty());
        waiting.map(|(&cell, lease)| (cell, std::mem::take(&mut lease.to_fill))).collect()
    }

    pub fn advised(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        if self.enabled {
            self.chooser.advised(cell, hash);
            self.keep_lease(now, cell, 0.0);
        }
    }

    /// A copy from `cell` would have saved so many visits. This starts a lease once that pays, and
    /// says whether one is being kept up now.
    fn keep_lease(&mut self, now: Time, cell: CellId, visits: f32) -> bool {
        let lease = self.leases.entry(cell).or_default();
        lease.earn(now, visits, self.lease_visits_per_second);
        if lease.credit_visits >= LEASE_CREDIT_SECONDS.0 * self.lease_visits_per_second {
            self.due = self.due.min(*lease.ask_at.get_or_insert(now));
        }
        lease.ask_at.is_some() && now < lease.until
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
        if value.len() > COPY_BYTES_MAX {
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
        while self.held_bytes > HELD_BYTES_MAX
            && let Some(unwanted) = self.chooser.drop_coldest()
        {
            self.forget(unwanted);
        }
    }

    /// Takes the answer to a request for a refill.
    pub fn refilled(
        &mut self,
        now: Time,
        cell: CellId,
        key: &[u8],
        copy: Option<(CopyStamp, Bytes)>,
    ) {
        let hash = KeyHash::of(key);
        let was_asked = self.leases.get_mut(&cell).and_then(|lease| lease.refilling.remove(&hash));
        if let Some((stamp, value)) = copy
            && was_asked.is_some()
            && self.accepts(now, cell, stamp)
        {
            self.keep(cell, hash, key, &value);
        }
        self.waiting_routers.drain(..).for_each(|signal| signal.raise());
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

    /// Carries out a revocation, and any earlier ones that were missed.
    pub fn revoke(&mut self, cell: CellId, stamp: CopyStamp, items: &[KeyHash]) -> Revoked {
        let mut revoked = Revoked::default();
        for &hash in items {
            let Some(copy) = self.forget(hash) else { continue };
            revoked.count += 1;
            if self.chooser.revoked(hash) && revoked.to_refill.len() < REFILL_KEYS_MAX {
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

    /// The caller is asking `cell` for refills of these keys.
    pub fn await_refills(&mut self, now: Time, cell: CellId, keys: &[Bytes]) {
        let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: true };
        let awaited = keys.iter().map(|key| (KeyHash::of(key), refill));
        self.leases.entry(cell).or_default().refilling.extend(awaited);
    }

    /// The cells to ask for a lease now. It also drops the copies whose lease has run out.
    pub fn leases_to_renew(&mut self, now: Time) -> Vec<CellId> {
        let (mut asking, mut over) = (Vec::new(), Vec::new());
        self.due = Time::NEVER;
        for (&cell, lease) in &mut self.leases {
            lease.refilling.retain(|_, refill| now < refill.until);
            let idle = now - lease.useful_at > IDLE_MAX
                || lease.credit_at(now, self.lease_visits_per_second) < 0.0;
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

    fn forget(&mut self, hash: KeyHash) -> Option<Copy> {
        let copy = self.held.remove(&hash)?;
        self.held_bytes -= (copy.key.len() + copy.value.len()) as u64;
        self.leases.entry(copy.cell).or_default().items.remove(&hash);
        Some(copy)
    }
}
