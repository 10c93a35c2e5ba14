//! What clients have seen beside flushes, and whether the promises allow it.
//!
//! Each write appends its number to its keys. So a key's value names every write since it was last deleted.

use std::collections::BTreeMap;

use huddle_wire::keyspace::Database;

use super::caller::News;
use crate::checks::{Checked, Promise, Violation, ensure};
use crate::world::{Micros, SECOND};

const NEVER: Micros = Micros::MAX;
/// A flush deletes no write that begins this long after it has failed. Derived: a message may wait for 5 s behind a
/// cut or a pause and 3 s on its way, and a cell then trusts it for 1.5 s.
pub(super) const MUCH_LATER: Micros = 10 * SECOND;

#[derive(Debug)]
pub(super) struct Write {
    pub keys: Vec<usize>,
    pub start: Micros,
    /// When it was first known to have taken effect.
    pub done_by: Option<Micros>,
    pub is_refused: bool,
}

#[derive(Debug)]
pub(super) struct Read {
    pub start: Micros,
    pub end: Micros,
    pub lists: BTreeMap<usize, Vec<usize>>,
    /// A query may see a flush half done. A transaction may not, since it could save what it saw.
    pub must_be_whole: bool,
}

#[derive(Debug, Default)]
pub(super) struct Flush {
    pub database: Option<Database>,
    pub start: Micros,
    /// A caller's death counts as `Unknown`.
    pub end: Option<(Micros, News)>,
    pub settled_at: Option<Micros>,
    pub has_sent_mark: bool,
}

impl Flush {
    fn may_delete(&self, database: Database) -> bool {
        self.has_sent_mark
            && self.database.is_none_or(|it| it == database)
            && !matches!(self.end, Some((_, News::Refused)))
    }

    fn confirmed_at(&self) -> Option<Micros> {
        self.end.filter(|it| it.1 == News::Confirmed).map(|it| it.0)
    }

    fn over_by(&self) -> Micros {
        self.confirmed_at().or(self.settled_at).unwrap_or(NEVER)
    }

    fn spares_writes_from(&self) -> Micros {
        self.over_by().min(self.end.map_or(NEVER, |it| it.0 + MUCH_LATER))
    }
}

#[derive(Default)]
pub(super) struct History {
    /// Each key's, and whether it may expire.
    pub keys: Vec<(Database, bool)>,
    pub writes: Vec<Write>,
    /// In the order of their ends.
    pub reads: Vec<Read>,
    pub flushes: Vec<Flush>,
}

impl History {
    pub fn add_read(&mut self, read: Read) {
        for &number in read.lists.values().flatten() {
            self.writes[number].done_by.get_or_insert(read.end);
        }
        self.reads.push(read);
    }

    pub fn judge(&self) -> Checked {
        for (number, write) in self.writes.iter().enumerate() {
            write.keys.iter().try_for_each(|&key| self.judge_life(number, key))?;
        }
        self.reads.iter().try_for_each(|read| self.judge_wholeness(read))
    }

    fn flushes_of(&self, key: usize) -> impl Iterator<Item = &Flush> {
        self.flushes.iter().filter(move |it| it.may_delete(self.keys[key].0))
    }

    /// Follows what one write has left in one key through all reads.
    fn judge_life(&self, number: usize, key: usize) -> Checked {
        let write = &self.writes[number];
        let Some(done_by) = write.done_by else { return Ok(()) };
        let overlapping = self.flushes_of(key).filter(|it| write.start <= it.spares_writes_from());
        let stays_until = overlapping.map(|it| it.start).min().unwrap_or(NEVER);
        let later = self.flushes_of(key).filter(|it| done_by < it.start);
        let flushed_by = later.filter_map(Flush::confirmed_at).min().unwrap_or(NEVER);
        let mut missed_by = NEVER;
        for read in &self.reads[self.reads.partition_point(|it| it.end < write.start)..] {
            let Some(list) = read.lists.get(&key) else { continue };
            let why = match list.iter().filter(|&&it| it == number).count() {
                0 if read.start <= done_by => continue,
                0 if read.end < stays_until && !self.keys[key].1 => "no flush may have deleted it",
                0 => {
                    missed_by = missed_by.min(read.end);
                    continue;
                }
                1 if write.is_refused => "it was refused",
                1 if flushed_by < read.start => "it has outlasted a flush",
                1 if missed_by < read.start => "it has come back",
                1 => continue,
                _ => "it was repeated",
            };
            let detail = format!("{why}: write {number} to key {key}, {write:?}, {read:?}");
            return Err(Violation::new(Promise::Latest, detail));
        }
        Ok(())
    }

    fn judge_wholeness(&self, read: &Read) -> Checked {
        let lasting = || read.lists.iter().filter(|it| !self.keys[*it.0].1);
        for (&key, list) in lasting() {
            let mut begun = self.flushes_of(key).filter(|it| it.start <= read.end);
            if !read.must_be_whole && begun.any(|it| read.start <= it.over_by()) {
                continue;
            }
            for &number in list {
                let write = &self.writes[number];
                let is_whole = lasting().all(|(other, list)| {
                    self.keys[*other].0 != self.keys[key].0
                        || !write.keys.contains(other)
                        || list.contains(&number)
                });
                ensure(is_whole, Promise::Serializable, || {
                    format!("a write was left in part: {number}, {write:?}, {read:?}")
                })?;
            }
        }
        Ok(())
    }
}
