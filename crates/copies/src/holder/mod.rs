//! A holder's copies.
//!
//! Invariants:
//!
//! - Each copy that a query can find was granted to the present session, under the naming that it then had.
//! - A copy has left `held` before its revocation is answered.
//!
//! Which items stay is decided in `keeping`. `channels` speaks with the cells, and `fills` fetches values. Reads are
//! answered from `held`, and `uses` tells the owners of that.

mod channels;
mod fills;
mod held;
mod keeping;
#[cfg(test)]
mod tests;
mod uses;

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::Time;
use huddle_wire::copies::Session;
use huddle_wire::policy::Terms;
use huddle_wire::{CellId, KeyHash, RouterId};

use crate::sharing::Lock;
use channels::Channel;
pub use channels::LIST_PAGE_COPIES_DEFAULT;
pub use held::{Copy, Held};
use keeping::Keeper;
pub(crate) use uses::USE_REPORT_INTERVAL;
use uses::Uses;

/// One holder's session, and its copies.
pub(crate) struct Copies {
    session: Session,
    /// That of a server's present naming.
    revision: u32,
    /// Whether it has closed its last session.
    pub(crate) is_closed: bool,
    pub(crate) keeper: Keeper,
    held: Arc<Lock<Held>>,
    held_count: usize,
    held_bytes: u64,
    revoked: u64,
    fences: u64,
    channels: BTreeMap<CellId, Channel>,
    uses: Uses,
    due: Time,
    pub(crate) list_page_copies: usize,
    /// Until when its server counts as full, and when it last renewed copies meanwhile.
    full_until: Time,
    renewed_at: Time,
}

impl Copies {
    /// `holder` must be new for each incarnation of a process.
    pub fn new(holder: RouterId) -> Self {
        let session = Session { holder, number: 1 };
        Self {
            session,
            revision: 0,
            is_closed: false,
            keeper: Keeper::default(),
            held: Arc::new(Lock::new(Held::new(session))),
            held_count: 0,
            held_bytes: 0,
            revoked: 0,
            fences: 0,
            channels: BTreeMap::new(),
            uses: Uses::default(),
            due: Time::NEVER,
            list_page_copies: LIST_PAGE_COPIES_DEFAULT,
            full_until: Time::ZERO,
            renewed_at: Time::ZERO,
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
