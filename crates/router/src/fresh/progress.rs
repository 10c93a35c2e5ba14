//! How far each cell's log is known to have been applied, by any of a process's routers.
//!
//! Replies, copies and feeds all tell of it. A query takes a [`Heard`] before it asks anybody, and so
//! knows of each answer that is dated no later that it existed by then.
//!
//! Invariant: a number here is of an entry that had been applied when it was stored. Logs are cut only
//! by a recovery, after which routers begin again.

use std::num::NonZeroU64;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, RwLock};

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_wire::CellId;
use huddle_wire::commit::Times;
use huddle_wire::generation::Generation;
use huddle_wire::snapshot::{CLOCK_WAIT_MAX, Entry};
use huddle_wire::stamps::Stamp;
use smallvec::SmallVec;

const POISONED: &str = "nothing panics under it";

#[derive(Default)]
pub(crate) struct Progress {
    generation: Generation,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// By cell.
    indexes: Vec<AtomicU64>,
    /// The counter that was last heard of, and its highest count.
    stamp: Option<(NonZeroU64, AtomicU64)>,
}

/// What had been heard at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heard {
    generation: Generation,
    indexes: Arc<[u64]>,
    stamp: Option<Stamp>,
}

/// What shows whether a query's answers held together with those of other queries, or after them.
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
    /// The time of day of the cells that spoke for those.
    pub(crate) copies_vouched_at: UnixMillis,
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

    /// Adds what another query's answers show.
    fn add(&mut self, other: &Self) {
        other.changes().for_each(|change| self.note_change(change));
        self.times = self.times.and(other.times);
        self.expiries = self.expiries.and(other.expiries);
        self.expired_early = self.expired_early.max(other.expired_early);
    }

    /// Whether `later` can lack nothing that these answers show, whichever was asked first. It must have heard of
    /// their writes before it asked, and its own answers must outlast the expiries that they show.
    fn is_known_to(&self, later: &Self) -> bool {
        let Some(heard) = &later.heard else { return true };
        let expired = self.expiries.from;
        let copies_time = later.times.from.max(later.copies_vouched_at);
        self.changes().all(|it| heard.includes(it))
            && self.times.from <= later.times.until
            && self.expired_early < later.times.until
            && expired <= later.expiries.until
            && (!later.has_copies || expired <= copies_close(copies_time))
            && later.relied.is_none_or(|it| self.times.from <= it)
    }

    /// Indexes of different generations can't be compared.
    fn generation(&self) -> Option<Generation> {
        self.heard.as_ref().map(|it| it.generation)
    }

    /// How many of the first queries may be taken to have run one after another, in this order. They may have been
    /// asked in any order and at any times, since only what each had heard counts.
    pub fn count_in_order<'a>(queries: impl Iterator<Item = &'a Self>) -> usize {
        let (mut earlier, mut generation) = (Self::default(), None);
        let is_next = |query: &&Self| {
            let mut follows = query.generation().is_none_or(|own| {
                generation.replace(own).is_none_or(|it| it == own && earlier.is_known_to(query))
            });
            if planted::is_on(Bug::OrderByOwnStart) {
                follows = std::mem::replace(&mut earlier, (*query).clone()).held_at_start();
            }
            earlier.add(query);
            follows
        };
        queries.take_while(is_next).count()
    }

    /// Whether each query had heard of all their answers before it asked, and they have a time of day in common.
    /// All those then held when the first began.
    pub fn is_one_snapshot<'a>(mut queries: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let mut all = Self::default();
        queries.clone().for_each(|query| all.add(query));
        let generation = queries.clone().find_map(Self::generation);
        queries.all(|it| {
            it.generation().is_none_or(|own| Some(own) == generation) && all.is_known_to(it)
        })
    }

    /// Whether its router had heard of all its answers before it asked. That says nothing of other queries, which
    /// may have ended by then.
    pub fn held_at_start(&self) -> bool {
        self.heard.iter().all(|heard| self.changes().all(|it| heard.includes(it)))
    }

    /// For callers' tests: a query of one cell had heard of the entry `heard`, and shows a write of the entry `changed`.
    #[doc(hidden)]
    pub fn of_one_cell(heard: u64, changed: u64) -> Self {
        let heard = Heard { indexes: [heard].into(), ..Heard::default() };
        Self { heard: Some(heard), changes: [changed][..].into(), ..Self::default() }
    }
}

impl Progress {
    pub fn new(generation: Generation) -> Self {
        Self { generation, ..Self::default() }
    }

    pub fn note(&self, Entry { cell, index }: Entry) {
        let cell = usize::from(cell.0);
        if let Some(known) = self.known.read().expect(POISONED).indexes.get(cell) {
            if known.load(SeqCst) < index {
                known.fetch_max(index, SeqCst);
            }
            return;
        }
        let all = &mut self.known.write().expect(POISONED).indexes;
        let cells = all.len().max(cell + 1);
        all.resize_with(cells, AtomicU64::default);
        all[cell].fetch_max(index, SeqCst);
    }

    /// The stamp has been issued.
    pub fn note_stamp(&self, Stamp { counter, count }: Stamp) {
        if let Some((_, known)) =
            self.known.read().expect(POISONED).stamp.as_ref().filter(|it| it.0 == counter)
        {
            known.fetch_max(count, SeqCst);
            return;
        }
        self.known.write().expect(POISONED).stamp = Some((counter, count.into()));
    }

    pub fn heard(&self) -> Heard {
        let Known { indexes, stamp } = &*self.known.read().expect(POISONED);
        Heard {
            generation: self.generation,
            indexes: indexes.iter().map(|it| it.load(SeqCst)).collect(),
            stamp: stamp.as_ref().map(|it| Stamp { counter: it.0, count: it.1.load(SeqCst) }),
        }
    }
}

impl Heard {
    pub fn includes_stamp(&self, stamp: Stamp) -> bool {
        self.stamp.is_some_and(|heard| stamp.is_at_most(heard))
    }

    /// Indexed by cell.
    pub fn indexes(&self) -> &[u64] {
        &self.indexes
    }

    #[inline]
    pub fn includes(&self, Entry { cell, index }: Entry) -> bool {
        index <= self.indexes.get(usize::from(cell.0)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_order(queries: &[&Dating]) -> usize {
        Dating::count_in_order(queries.iter().copied())
    }

    #[test]
    fn a_query_follows_only_those_whose_writes_it_had_heard_of() {
        let (early, late) = (Dating::of_one_cell(10, 9), Dating::of_one_cell(11, 11));
        assert_eq!(in_order(&[&early, &late, &late]), 3);
        assert_eq!(in_order(&[&late, &early, &late]), 1);
        let (other_key, failed) = (Dating::of_one_cell(11, 3), Dating::default());
        assert_eq!(in_order(&[&late, &failed, &other_key, &early]), 3);
    }

    #[test]
    fn nor_does_it_follow_one_that_shows_an_expiry_which_its_own_answers_are_older_than() {
        let (plain, end) = (Dating::of_one_cell(10, 9), UnixMillis(5000));
        let after = Times { from: end.plus(1), ..Times::default() };
        let before = Times { from: end.plus(-9), until: end };
        let expired = Dating { times: after, expiries: after, ..plain.clone() };
        for earlier in [
            Dating { times: before, ..plain.clone() },
            Dating { expiries: before, ..plain.clone() },
            Dating { relied: Some(end), ..plain.clone() },
            Dating { has_copies: true, copies_vouched_at: before.from, ..plain.clone() },
        ] {
            assert_eq!(in_order(&[&earlier, &expired]), 2, "{earlier:?}");
            assert_eq!(in_order(&[&expired, &earlier]), 1, "{earlier:?}");
            assert!(!Dating::is_one_snapshot([&expired, &earlier].into_iter()), "{earlier:?}");
        }
    }

    #[test]
    fn queries_of_two_generations_are_neither_in_order_nor_one_snapshot() {
        let (old, mut new) = (Dating::of_one_cell(10, 9), Dating::of_one_cell(10, 9));
        new.heard.as_mut().unwrap().generation = Generation { count: 1, id: 7 };
        assert_eq!(in_order(&[&new, &old]), 1);
        assert!(!Dating::is_one_snapshot([&new, &old].into_iter()));
    }
}
