//! The copies themselves: all that a query needs to be answered from them.
//!
//! They have a readers-writer lock of their own, so that a server's threads read them side by side.
//! Only `Copies` changes them, one item or one session at a time, and they are right
//! after each such step.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, UnixMillis, prefetch};
use huddle_commands::{self as commands, HEAD_BYTES_MIN, NO_PAGES};
use huddle_wire::ask::Ask;
use huddle_wire::commit::{Seen, Version};
use huddle_wire::copies::Session;
use huddle_wire::data::Answer;
use huddle_wire::snapshot::Origin;
use huddle_wire::stamps::{CHANGES_KEPT_FOR, Stamp};
use huddle_wire::{CellId, KeyHash};

/// A table that grows is moved whole, so there are several. Derived: with four million copies, one takes 5 ms.
const SHARDS: usize = 64;

/// One copy.
pub struct Copy {
    pub(crate) key: Bytes,
    /// The number of the session that it was granted to.
    pub(super) session: u32,
    /// How many the holder had taken before it. It wraps.
    pub(super) place: u32,
    /// The item, as its cell stores it. It has no pages.
    pub stored: Bytes,
    /// Its owner, and how new it is.
    pub origin: Origin,
    /// When it expires.
    pub expires_at: UnixMillis,
    /// When it took effect, if its grant said so, and when that came. Looking it up would cost each read a wait for memory.
    pub(super) stamp: Option<(Stamp, Time)>,
}

impl Copy {
    /// What a look has found, which belongs to no session and is never kept.
    pub fn for_one_read(key: &[u8], version: &huddle_wire::looks::Version) -> Self {
        let (key, stored) = (Bytes::copy_from_slice(key), version.stored.clone());
        Self {
            key,
            session: 0,
            place: 0,
            stored,
            origin: version.origin,
            expires_at: version.expires_at,
            stamp: None,
        }
    }

    /// Its stamp, unless it is so old that queries have no use for that.
    #[inline]
    pub fn recent_stamp(&self, now: Time) -> Option<Stamp> {
        self.stamp.filter(|it| now < it.1 + CHANGES_KEPT_FOR).map(|it| it.0)
    }

    /// Whether it can stand in for its owner. Only the owner's leader knows the time by which the item expires.
    #[inline]
    pub fn can_answer(&self, asks: &[Ask]) -> bool {
        asks.iter().all(|ask| match ask {
            Ask::Call { needs_leader: true, .. } => {
                self.expires_at == UnixMillis::NEVER || planted::is_on(Bug::LendTimeToLive)
            }
            _ => !ask.needs_leader(),
        })
    }

    /// What its owner would answer, by the same code, and the work that it took.
    #[inline]
    pub fn answer(&self, asks: &[Ask]) -> (Answer, usize) {
        self.answer_from(self.stored.clone(), asks)
    }

    /// The same for any version of its item.
    #[inline]
    pub fn answer_from(&self, stored: Bytes, asks: &[Ask]) -> (Answer, usize) {
        if asks.is_empty() {
            return (commands::answer_string(stored), 0);
        }
        let version = Version::ABSENT;
        let seen =
            Seen { stored: Some(stored), version, wall_time: UnixMillis(0), doubt_millis: 0 };
        commands::answer(&self.key, &seen, asks, NO_PAGES)
    }

    /// Its key and its item, counted as their owner counts them.
    pub(super) fn bytes(&self) -> u64 {
        (self.key.len() + self.stored.len().saturating_sub(HEAD_BYTES_MIN)) as u64
    }
}

/// What a query needs of a holder's copies.
pub struct Held {
    pub(super) session: Session,
    /// Those of earlier sessions are kept only to be asked for by their versions.
    copies: [SeededMap<KeyHash, Copy>; SHARDS],
    pub(super) awaited: Awaited,
    taken: u32,
    /// For each cell, the revision of the holder's naming that its log is known to have.
    logged: Vec<u32>,
}

/// Until when a fill is awaited, by a part of the item's hash. A collision costs a look, or a visit.
pub(super) struct Awaited(Box<[AtomicU64; Self::SLOTS]>);

impl Awaited {
    /// Guessed: far more than the fills that are usually under way.
    const SLOTS: usize = 4096;

    fn slot(&self, hash: KeyHash) -> &AtomicU64 {
        &self.0[hash.0 as usize % Self::SLOTS]
    }

    pub fn set(&self, hash: KeyHash, until: Time) {
        self.slot(hash).store(until.micros, Relaxed);
    }
}

impl Default for Awaited {
    fn default() -> Self {
        Self(Box::new([const { AtomicU64::new(0) }; Self::SLOTS]))
    }
}

impl Held {
    pub(super) fn new(session: Session) -> Self {
        let empty = SeededMap::<KeyHash, Copy>::default();
        let copies = std::array::from_fn(|_| SeededMap::with_hasher(empty.hasher().clone()));
        Self { session, copies, awaited: Awaited::default(), taken: 0, logged: Vec::new() }
    }

    pub(super) fn insert(&mut self, hash: KeyHash, copy: Copy) {
        self.copies[hash.0 as usize % SHARDS].insert(hash, Copy { place: self.taken, ..copy });
        self.taken = self.taken.wrapping_add(1);
    }

    /// How many copies it has ever taken. It wraps.
    pub fn taken(&self) -> u32 {
        self.taken
    }

    /// Whether the copy has come since it had `taken` so many.
    #[inline]
    pub fn has_come_since(&self, copy: &Copy, taken: u32) -> bool {
        copy.place.wrapping_sub(taken) < self.taken.wrapping_sub(taken)
    }

    /// The revision of the holder's naming that the cell's log is known to have.
    #[inline]
    pub fn logged_by(&self, cell: CellId) -> u32 {
        self.logged.get(usize::from(cell.0)).copied().unwrap_or(0)
    }

    pub(super) fn note_logged(&mut self, cell: CellId, revision: u32) {
        let at = usize::from(cell.0);
        self.logged.resize(self.logged.len().max(at + 1), 0);
        self.logged[at] = self.logged[at].max(revision);
    }

    pub(super) fn remove(&mut self, hash: KeyHash) -> Option<Copy> {
        self.copies[hash.0 as usize % SHARDS].remove(&hash)
    }

    #[inline]
    pub(crate) fn of_any_session(&self, hash: KeyHash) -> Option<&Copy> {
        self.copies[hash.0 as usize % SHARDS].get(&hash)
    }

    /// Whether the item's value seems to be on its way. Only then may a read have to wait for it.
    #[inline]
    pub fn may_be_refilling(&self, now: Time, hash: KeyHash) -> bool {
        now.micros < self.awaited.slot(hash).load(Relaxed)
    }

    /// The item's copy. It is the latest value only if the [session](Self::session) has no fence.
    #[inline]
    pub fn get(&self, hash: KeyHash, key: &[u8]) -> Option<&Copy> {
        self.of_any_session(hash).filter(|copy| self.may_answer(copy, key))
    }

    /// The same for many items, whose cache misses then overlap.
    pub fn get_all(&self, items: &[(KeyHash, &[u8])]) -> Vec<Option<&Copy>> {
        let mut copies = Vec::from_iter(items.iter().map(|&(hash, _)| self.of_any_session(hash)));
        copies.iter().flatten().filter_map(|copy| copy.key.first()).for_each(prefetch);
        for (copy, &(_, key)) in copies.iter_mut().zip(items) {
            *copy = copy.filter(|copy| self.may_answer(copy, key));
        }
        copies
    }

    #[inline]
    fn may_answer(&self, copy: &Copy, key: &[u8]) -> bool {
        copy.key == key && self.is_current(copy)
    }

    /// The cell that granted the item's copy.
    pub(crate) fn owner_of(&self, hash: KeyHash) -> Option<huddle_wire::CellId> {
        self.of_any_session(hash).map(|copy| copy.origin.cell)
    }

    /// The present session.
    pub fn session(&self) -> Session {
        self.session
    }

    #[inline]
    pub(super) fn is_current(&self, copy: &Copy) -> bool {
        copy.session == self.session.number || planted::is_on(Bug::UseCopyOfEndedSession)
    }
}
