//! A holder's copies, whether it is a router or a server.
//!
//! Invariants:
//!
//! - Each copy that a query can find was granted to the present session, under the naming that it then had.
//! - A copy has left `held` before its revocation is answered.
//!
//! Which items are worth copying is decided by its [`Keeper`]. `channels` speaks with the
//! cells, and `fills` fetches values. Queries read `held`, and note what they read in `uncounted`.
//! `uses` tells the owners of that.

mod channels;
mod choosing;
mod fills;
mod held;
#[cfg(test)]
mod tests;
mod uncounted;
mod uses;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::CopyChooser;
use huddle_wire::copies::Session;
use huddle_wire::policy::Terms;
use huddle_wire::{CellId, KeyHash, RouterId};

use crate::sharing::{Lock, Signal};
use channels::Channel;
pub use channels::LIST_PAGE_COPIES_DEFAULT;
pub use held::{Copy, Held};
pub use uncounted::Uncounted;
pub(crate) use uses::USE_REPORT_INTERVAL;
use uses::Uses;

/// Decides which copies a holder keeps. No answer depends on it.
pub trait Keeper {
    /// A cell's copies are given up once none has been used or wanted for this long.
    const IDLE_MAX: Option<Duration> = None;

    /// A copy has come, with terms if it was pushed. Returns those that must go, which may include it.
    fn keep(&mut self, now: Time, item: KeyHash, bytes: u64, terms: Option<Terms>) -> Vec<KeyHash>;

    /// One more that must go while all take so many bytes.
    fn excess(&mut self, _held_bytes: u64) -> Option<KeyHash> {
        None
    }

    /// Whether a copy that has been revoked should be sent the new value.
    fn wants_refill(&mut self, item: KeyHash, revoked_together: usize) -> bool;

    /// That value won't come.
    fn miss_refill(&mut self, _item: KeyHash) {}

    /// A copy is gone for another reason.
    fn lose(&mut self, item: KeyHash);
}

/// One holder's session, its copies, and its choice of what to copy next.
pub struct Copies<K = CopyChooser> {
    enabled: bool,
    /// Whether it asks for no more, because the cluster is starved or has many routers.
    pub is_suspended: bool,
    session: Session,
    /// That of a server's present naming.
    revision: u32,
    /// Whether it has closed its last session.
    pub(crate) is_closed: bool,
    pub(crate) keeper: K,
    held: Arc<Lock<Held>>,
    held_count: usize,
    held_bytes: u64,
    revoked: u64,
    fences: u64,
    channels: BTreeMap<CellId, Channel>,
    uses: Uses,
    /// The siblings with a query that waits for a refill.
    waiting_routers: Vec<Arc<Signal>>,
    due: Time,
    pub(crate) list_page_copies: usize,
}

impl<K: Keeper> Copies<K> {
    pub(crate) fn kept_by(holder: RouterId, keeper: K) -> Self {
        let session = Session { holder, number: 1 };
        Self {
            enabled: false,
            is_suspended: false,
            session,
            revision: 0,
            is_closed: false,
            keeper,
            held: Arc::new(Lock::new(Held::new(session))),
            held_count: 0,
            held_bytes: 0,
            revoked: 0,
            fences: 0,
            channels: BTreeMap::new(),
            uses: Uses::default(),
            waiting_routers: Vec::new(),
            due: Time::NEVER,
            list_page_copies: LIST_PAGE_COPIES_DEFAULT,
        }
    }

    /// Its present session.
    pub fn session(&self) -> Session {
        self.session
    }

    /// How many of its copies have been revoked.
    pub fn revoked(&self) -> u64 {
        self.revoked
    }

    /// How many of its sessions have been fenced.
    pub fn fences(&self) -> u64 {
        self.fences
    }

    /// How many it holds.
    #[allow(clippy::len_without_is_empty, reason = "only statistics count them")]
    pub fn len(&self) -> usize {
        self.held_count
    }

    /// What queries may read without this.
    pub fn held(&self) -> Arc<Lock<Held>> {
        Arc::clone(&self.held)
    }

    /// The bytes of the keys and values that it holds.
    pub fn bytes(&self) -> u64 {
        self.held_bytes
    }

    /// When [`Self::take_messages`] next has work.
    pub fn due(&self) -> Time {
        self.due
    }

    fn keep(&mut self, now: Time, hash: KeyHash, copy: Copy, terms: Option<Terms>) {
        self.forget(hash);
        let bytes = copy.bytes();
        self.held_count += 1;
        self.held_bytes += bytes;
        self.channels.entry(copy.origin.cell).or_default().items.insert(hash);
        self.held.write().insert(hash, copy);
        for unwanted in self.keeper.keep(now, hash, bytes, terms) {
            self.forget(unwanted);
        }
        while let Some(unwanted) = self.keeper.excess(self.held_bytes) {
            self.forget(unwanted);
        }
    }

    /// Drops every copy from `cell`.
    fn flush(&mut self, cell: CellId) {
        for hash in std::mem::take(&mut self.channels.entry(cell).or_default().items) {
            self.forget(hash);
            self.keeper.lose(hash);
        }
    }

    pub(crate) fn forget(&mut self, hash: KeyHash) -> Option<Copy> {
        // Readers are held up only if there is something to remove.
        self.held.read().of_any_session(hash)?;
        let copy = self.held.write().remove(hash)?;
        self.held_count -= 1;
        self.held_bytes -= copy.bytes();
        self.channels.entry(copy.origin.cell).or_default().items.remove(&hash);
        Some(copy)
    }
}
