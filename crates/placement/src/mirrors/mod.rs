//! Which items a router reads at a mirror: a server that holds leased copies, as a router does.
//!
//! Two kinds of item gain by that. *Shared* ones, of which their owners have said so, each cost a
//! query a visit, and one mirror answers for all of them. The members of a *loud* set (`crate::loudness`)
//! would overload any one cell, and many mirrors can share that load (`width`).
//!
//! A router's own copy is better than either, if it reads the item often enough between writes
//! (`steadiness`).
//!
//! Nothing is agreed or announced: a mirror gets the items that it is asked for, and declines those
//! whose copies don't pay. A mirror hides reads from the ledger, so both kinds end by themselves. A
//! set that is no longer loud goes to its owners at once, and advice has to be renewed.

mod steadiness;
mod width;

use huddle_base::SeededMap;
use huddle_wire::{CellId, KeyHash};

use self::steadiness::{Run, Steadiness};
pub use self::width::{MirrorUpkeep, MirrorWidth, ReadWork};

/// The most items that one mirror holds. Guessed: twice a router's copies.
pub const MIRROR_COPIES_MAX: usize = 4096;
/// The most items that a router remembers. Derived: some of them aren't held.
const MARKS_MAX: usize = 2 * MIRROR_COPIES_MAX;

/// An item is mirrored as soon as it is loud, so that a router sees how steady it is.
const TIMES_LOUD: f32 = 1.0;
/// If most of a query is that loud, this is enough for the rest. Guessed: it has been read a few times
/// before, and so is a new member rather than a stray, which no mirror would have.
const MEMBER_TIMES_LOUD: f32 = 0.2;
/// Advice lasts for this many reads at mirrors. The next goes to the owner. Guessed.
const READS_PER_ADVICE: u8 = 128;
/// More items than this in one cell are a gathered set, which is as well read there. Guessed.
const SHARED_ITEMS_PER_CELL_MAX: u8 = 4;
/// Each time that a mirror declines an item adds this to its doubt, and each read takes one away.
/// Derived: it grows only if most mirrors decline, and not for one that is new or unlucky.
const DOUBT_PER_DECLINE: u8 = 2;
/// At this doubt, the item goes to its owner for as many reads as the next. Guessed.
const DOUBT_MAX: u8 = 8;
const RESTING_READS: u8 = 64;

#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    /// For how many more reads the owner's advice holds.
    advised_reads: u8,
    /// Whether that advice has run out, and the leader hasn't been asked since.
    needs_advice: bool,
    doubt: u8,
    resting_reads: u8,
    run: Run,
    /// The number of the query that last read it.
    read_by: u64,
}

/// An item that a query has to ask some server for.
#[derive(Clone, Copy, Debug)]
pub struct Unread {
    /// Its place in the query.
    pub position: u32,
    /// Its key's hash.
    pub hash: KeyHash,
    /// The cell that the router takes to own it.
    pub cell: CellId,
    /// As [`Loudness::times_loud`](crate::Loudness::times_loud) says.
    pub times_loud: f32,
}

/// A router's part.
#[derive(Debug, Default)]
pub struct MirrorChooser {
    /// Over how many mirrors to spread reads.
    pub width: MirrorWidth,
    marks: SeededMap<KeyHash, Mark>,
    queries: u64,
    steadiness: Steadiness,
    /// For each cell, how much reason the current query has to visit it. All zero between queries.
    weights: Vec<u8>,
}

impl MirrorChooser {
    /// How many items it remembers.
    pub fn items(&self) -> usize {
        self.marks.len()
    }

    /// An owner has answered a read of this item with the advice to copy it.
    pub fn advised(&mut self, hash: KeyHash) {
        self.mark(hash).advised_reads = READS_PER_ADVICE;
    }

    /// Whether to send this read of an item to its leader, which alone can renew the advice. Left to
    /// chance, that would be slowest when the leader is busy, and the item's reads would add to that.
    #[inline]
    pub fn seeks_advice(&mut self, hash: KeyHash) -> bool {
        self.marks.get_mut(&hash).is_some_and(|mark| std::mem::take(&mut mark.needs_advice))
    }

    /// A mirror has declined this item.
    pub fn declined(&mut self, hash: KeyHash) {
        let mark = self.mark(hash);
        mark.doubt += DOUBT_PER_DECLINE;
        if mark.doubt >= DOUBT_MAX {
            (mark.doubt, mark.resting_reads) = (DOUBT_MAX / 2, RESTING_READS);
        }
    }

    /// A mirror, or an owner that advises a copy, has answered with a value that has this digest.
    #[inline]
    pub fn answered(&mut self, hash: KeyHash, digest: u16) {
        let mut run = self.mark(hash).run;
        self.steadiness.record(&mut run, digest);
        self.mark(hash).run = run;
    }

    /// Whether the router's own copy of an item might pay, if so many `siblings` would share it.
    #[inline]
    pub fn allows_own_copy(&self, hash: KeyHash, times_loud: f32, siblings: f32) -> bool {
        let run = self.marks.get(&hash).map(|mark| mark.run);
        self.steadiness.is_enough(run.unwrap_or_default(), times_loud, siblings)
    }

    /// The positions of a query's items to read at a mirror.
    pub fn choose(&mut self, items: &[Unread]) -> Vec<u32> {
        self.queries += 1;
        let loud_items = items.iter().filter(|item| item.times_loud >= TIMES_LOUD).count();
        if loud_items == 0 && self.marks.is_empty() {
            return Vec::new();
        }
        let is_loud_set = 2 * loud_items > items.len();
        let least_loudness = if is_loud_set { MEMBER_TIMES_LOUD } else { TIMES_LOUD };
        let admits = |item: &&Unread| self.admits(item.hash, item.times_loud >= least_loudness);
        let mut chosen: Vec<_> = items.iter().filter(admits).collect();
        if !is_loud_set && !chosen.is_empty() {
            self.keep_those_that_save_a_visit(items, &mut chosen);
        }
        chosen.into_iter().map(|item| item.position).collect()
    }

    fn admits(&mut self, hash: KeyHash, is_loud: bool) -> bool {
        let Some(mark) = self.marks.get_mut(&hash) else { return is_loud };
        mark.read_by = self.queries;
        if mark.resting_reads > 0 {
            mark.resting_reads -= 1;
            return false;
        }
        let is_admitted = is_loud || mark.advised_reads > 0;
        mark.needs_advice |= mark.advised_reads == 1;
        mark.advised_reads = mark.advised_reads.saturating_sub(1);
        mark.doubt = mark.doubt.saturating_sub(1);
        is_admitted
    }

    /// Leaves out the items of each cell that the query visits anyway, or that holds a set.
    fn keep_those_that_save_a_visit(&mut self, items: &[Unread], chosen: &mut Vec<&Unread>) {
        let mut still_chosen = chosen.iter().map(|item| item.position).peekable();
        for item in items {
            let index = usize::from(item.cell.0);
            if index >= self.weights.len() {
                self.weights.resize(index + 1, 0);
            }
            let weight =
                if still_chosen.next_if_eq(&item.position).is_some() { 1 } else { u8::MAX };
            self.weights[index] = self.weights[index].saturating_add(weight);
        }
        chosen.retain(|item| self.weights[usize::from(item.cell.0)] <= SHARED_ITEMS_PER_CELL_MAX);
        items.iter().for_each(|item| self.weights[usize::from(item.cell.0)] = 0);
    }

    fn mark(&mut self, hash: KeyHash) -> &mut Mark {
        if self.marks.len() >= MARKS_MAX && !self.marks.contains_key(&hash) {
            let mut ages: Vec<_> = self.marks.values().map(|mark| mark.read_by).collect();
            let (_, &mut median, _) = ages.select_nth_unstable(MARKS_MAX / 2);
            self.marks.retain(|_, mark| mark.read_by > median);
        }
        self.marks.entry(hash).or_insert(Mark { read_by: self.queries, ..Mark::default() })
    }
}
