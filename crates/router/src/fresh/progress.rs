//! How far each cell's log is known to have been applied, by any of a process's routers.
//!
//! Replies, copies and feeds all tell of it. A query takes a [`Heard`] before it asks anybody, and so
//! knows of each answer that is dated no later that it existed by then.
//!
//! Invariant: a number here is of an entry that had been applied when it was stored. Logs are cut only
//! by a recovery, after which routers begin again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, RwLock};

use huddle_base::UnixMillis;
use huddle_wire::CellId;
use huddle_wire::commit::Times;
use huddle_wire::snapshot::{CLOCK_WAIT_MAX, Entry};
use smallvec::SmallVec;

const POISONED: &str = "nothing panics under it";

/// Indexed by cell.
#[derive(Default)]
pub(crate) struct Progress(RwLock<Vec<AtomicU64>>);

/// What had been heard at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heard(Arc<[u64]>);

/// What shows whether a query's answers held together with those of other queries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dating {
    /// From before it asked anybody. None if it has no answers.
    pub(crate) heard: Option<Heard>,
    /// By cell, the last entry that changed any of them.
    changes: SmallVec<[u64; 8]>,
    pub(crate) times: Times,
    /// What its replies' [expiries](huddle_wire::snapshot::Dates::expiries) have in common.
    pub(crate) expiries: Times,
    pub(crate) expired_early: UnixMillis,
    pub(crate) has_copies: bool,
    pub(crate) relied: Option<UnixMillis>,
}

/// The last of those for a copy, at a query's `time`. No commit on its item is on its way, but its owner's clock
/// may be behind.
pub(crate) fn copies_close(time: UnixMillis) -> UnixMillis {
    time.plus(-(CLOCK_WAIT_MAX.as_millis() as i64)).max(UnixMillis(0))
}

impl Dating {
    /// Whether an answer may lack a commit from before an expiry that another shows.
    pub(crate) fn may_lack_commits(&self, time: UnixMillis) -> bool {
        self.expiries.is_empty() || self.has_copies && copies_close(time) < self.expiries.from
    }

    #[inline]
    pub(crate) fn note_change(&mut self, Entry { cell, index }: Entry) {
        let cell = usize::from(cell.0);
        if self.changes.len() <= cell {
            self.changes.resize(cell + 1, 0);
        }
        self.changes[cell] = index.max(self.changes[cell]);
    }

    fn changes(&self) -> impl Iterator<Item = Entry> {
        (0..).zip(&self.changes).map(|(cell, &index)| Entry { cell: CellId(cell), index })
    }

    /// Whether each query had heard of all their answers before it asked, and they have a time of day in common.
    /// All those then held when the first began.
    pub fn is_one_snapshot<'a>(queries: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let mut all = Self::default();
        for query in queries.clone() {
            query.changes().for_each(|change| all.note_change(change));
            all.times = all.times.and(query.times);
            all.expiries = all.expiries.and(query.expiries);
            all.relied = all.relied.into_iter().chain(query.relied).min();
            all.expired_early = all.expired_early.max(query.expired_early);
            all.has_copies |= query.has_copies;
        }
        if queries.clone().count() > 1 && all.relied.is_some_and(|it| it < all.times.from) {
            return false;
        }
        let mut heard = queries.flat_map(|query| &query.heard);
        !all.times.is_empty()
            && all.expired_early < all.times.until
            && !all.may_lack_commits(all.times.from)
            && heard.all(|heard| all.changes().all(|it| heard.includes(it)))
    }
}

impl Progress {
    pub fn note(&self, Entry { cell, index }: Entry) {
        let cell = usize::from(cell.0);
        if let Some(known) = self.0.read().expect(POISONED).get(cell) {
            if known.load(SeqCst) < index {
                known.fetch_max(index, SeqCst);
            }
            return;
        }
        let mut all = self.0.write().expect(POISONED);
        let cells = all.len().max(cell + 1);
        all.resize_with(cells, AtomicU64::default);
        all[cell].fetch_max(index, SeqCst);
    }

    pub fn heard(&self) -> Heard {
        Heard(self.0.read().expect(POISONED).iter().map(|known| known.load(SeqCst)).collect())
    }
}

impl Heard {
    /// Indexed by cell.
    pub fn indexes(&self) -> &[u64] {
        &self.0
    }

    #[inline]
    pub fn includes(&self, Entry { cell, index }: Entry) -> bool {
        index <= self.0.get(usize::from(cell.0)).copied().unwrap_or(0)
    }
}
