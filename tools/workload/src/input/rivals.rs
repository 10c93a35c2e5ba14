//! Other readings of a table whose columns the user hasn't named.
//!
//! Invariant: a table is read only if every other column that may hold its queries or keys gives the
//! same result, or is coarser in a known way, as a customer is than an order.

use csv::ByteRecord;
use rustc_hash::{FxHashMap, FxHashSet};

use super::layout::{Columns, Layout};
use super::lists::{self, Lists};
use super::names::{self, Role};
use super::{TraceError, shapes};
use crate::Trace;

/// Fewer rows show no pattern in a column. Guessed.
const ROWS_MIN: usize = 10;

/// What is still to be shown of the rows beyond the sample.
#[derive(Default)]
pub struct Rivals {
    ties: Vec<Tie>,
    is_detected: bool,
}

/// Rows that agree in the column `from` must agree in `to`.
struct Tie {
    from: usize,
    to: usize,
    seen: FxHashMap<Box<[u8]>, Box<[u8]>>,
}

/// A table's first rows, without its header.
struct Sample<'a> {
    layout: &'a Layout,
    rows: Vec<ByteRecord>,
}

impl Rivals {
    pub fn find(layout: &Layout, sample: &[u8]) -> Result<Self, TraceError> {
        // A row that is too long gets an error of its own.
        let fits = |row: &ByteRecord| row.iter().skip(layout.width).all(<[u8]>::is_empty);
        let sample = Sample { layout, rows: layout.body(sample).flatten().filter(fits).collect() };
        let ties = match layout.columns {
            Columns::Baskets => Vec::new(),
            Columns::Lists { keys } => sample.check_lists(keys).map(|()| Vec::new())?,
            Columns::Pairs { query, key } => {
                sample.check_keys(query, key)?;
                [sample.ties_of_queries(query, key), sample.ties_of_keys(key)?].concat()
            }
        };
        let tie = |(from, to)| Tie { from, to, seen: FxHashMap::default() };
        Ok(Self { ties: ties.into_iter().map(tie).collect(), is_detected: true })
    }

    pub fn check_row(&mut self, layout: &Layout, row: &ByteRecord) -> Result<(), TraceError> {
        for Tie { from, to, seen } in &mut self.ties {
            let [one, other] = [*from, *to].map(|it| row.get(it).unwrap_or_default());
            match seen.get(one) {
                _ if other.is_empty() => {}
                None => _ = seen.insert(one.into(), other.into()),
                Some(earlier) if **earlier == *other => {}
                Some(_) => return Err(either(layout, *from, *to)),
            }
        }
        Ok(())
    }

    /// If no query has two keys, they are probably in another column, or in lists that weren't split.
    pub fn check_whole(&self, layout: &Layout, trace: &Trace) -> Result<(), TraceError> {
        if !self.is_detected || trace.query_count() == 0 || trace.queries().any(|it| it.len() > 1) {
            return Ok(());
        }
        let has_others = match layout.columns {
            Columns::Baskets => false,
            Columns::Pairs { .. } => layout.width > 2,
            Columns::Lists { .. } => true,
        };
        match has_others || trace.catalogue().keys().any(lists::may_be_several) {
            true => Err(TraceError::Columns(format!(
                "no query has two keys if {}. If a field lists several, --list-separator may help",
                layout.describe_columns()
            ))),
            false => Ok(()),
        }
    }
}

fn either(layout: &Layout, one: usize, other: usize) -> TraceError {
    let [one, other] = [one.min(other), one.max(other)].map(|it| layout.name(it));
    TraceError::Columns(format!("the columns {one} and {other} give different queries"))
}

impl Sample<'_> {
    fn values(&self, column: usize) -> impl Iterator<Item = &[u8]> + Clone {
        self.rows.iter().map(move |row| row.get(column).unwrap_or_default())
    }

    fn distinct(&self, column: usize) -> usize {
        FxHashSet::from_iter(self.values(column)).len()
    }

    fn role(&self, column: usize) -> Option<Role> {
        names::role_without_number(self.layout.header.as_ref()?.get(column)?)
    }

    fn others(&self, column: usize) -> impl Iterator<Item = (usize, Option<Role>)> {
        (0..self.layout.width).filter(move |&it| it != column).map(|it| (it, self.role(it)))
    }

    fn doubt(&self, column: usize, what: &str) -> Result<(), TraceError> {
        Err(TraceError::Columns(format!("column {} {what}", self.layout.name(column))))
    }

    fn check_lists(&self, keys: usize) -> Result<(), TraceError> {
        for (other, role) in self.others(keys) {
            match role {
                Some(Role::List | Role::Key) if !self.values(other).eq(self.values(keys)) => {
                    return Err(either(self.layout, keys, other));
                }
                Some(Role::Query) if self.distinct(other) < self.rows.len() => {
                    return self.doubt(other, "repeats, so a query may be one row or several");
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Fails if the keys look like something else that tables have under such a name.
    fn check_keys(&self, query: usize, key: usize) -> Result<(), TraceError> {
        if self.rows.len() < ROWS_MIN {
            return Ok(());
        }
        let number = |it: &[u8]| str::from_utf8(it).ok()?.parse::<u64>().ok();
        let numbers = self.values(key).map(number).collect::<Option<Vec<_>>>();
        if self.layout.width > 2 && numbers.is_some_and(|it| self.are_counting(query, &it)) {
            return self.doubt(key, "may hold keys, or only number the rows");
        }
        let is_measure =
            |it: &[u8]| shapes::is_time(it) || shapes::is_number(it) && it.contains(&b'.');
        let is_rival = |&(other, role): &(usize, Option<Role>)| {
            role.is_none() && !self.values(other).any(is_measure) && self.is_like_keys(other, query)
        };
        if !self.is_like_keys(key, query)
            && let Some((other, _)) = self.others(key).find(is_rival)
        {
            return Err(either(self.layout, key, other));
        }
        // Names have spaces and commas too, but not between ids.
        let parts = |field| match Lists::new(None).split(field) {
            Ok(keys) if field.iter().any(|it| b"|;[".contains(it)) => keys.len(),
            Ok(keys) if keys.iter().all(|it| shapes::has_digit(it)) => keys.len(),
            _ => 1,
        };
        let lengths = Vec::from_iter(self.values(key).map(parts));
        let lists = lengths.iter().filter(|&&it| it > 1).count();
        match 3 * lists > lengths.len() && lengths.iter().min() != lengths.iter().max() {
            true => self.doubt(key, "may hold one key, or a list of them"),
            false => Ok(()),
        }
    }

    /// Whether they are all new and rise or fall through the table, or are each row's place in its query.
    fn are_counting(&self, query: usize, numbers: &[u64]) -> bool {
        let mut ranges = FxHashMap::<_, (u64, u64)>::default();
        for (id, &number) in self.values(query).zip(numbers) {
            let (rows, highest) = ranges.entry(id).or_default();
            (*rows, *highest) = (*rows + 1, number.max(*highest));
        }
        let places = ranges.values().filter(|(rows, highest)| highest <= rows).count();
        let rises = numbers.windows(2).filter(|it| it[0] < it[1]).count();
        let ones = numbers.windows(2).filter(|it| it[0].abs_diff(it[1]) == 1).count();
        let steps = ones.max(rises).max(numbers.len() - 1 - rises);
        10 * places > 9 * ranges.len()
            || 10 * steps > 9 * numbers.len()
                && FxHashSet::from_iter(numbers).len() == numbers.len()
    }

    fn ties_of_queries(&self, query: usize, key: usize) -> Vec<(usize, usize)> {
        let ties = |(other, role)| match role {
            Some(_) if role == self.role(query) => vec![(query, other), (other, query)],
            Some(Role::Query | Role::Caller) => vec![(query, other)],
            None if other != key && self.may_be_of_queries(other, query) => vec![(query, other)],
            _ => Vec::new(),
        };
        self.others(query).flat_map(ties).collect()
    }

    /// Whether a column with another name has values that each stand in one run of rows. It must be
    /// named like an id, unless the chosen ids recur all over the table, as searches or places do.
    fn may_be_of_queries(&self, column: usize, query: usize) -> bool {
        let name = self.layout.header.as_ref().and_then(|it| it.get(column));
        let runs = Vec::from_iter(self.values(column)).chunk_by(|one, next| one == next).count();
        self.rows.len() >= ROWS_MIN
            && 3 * runs <= 2 * self.rows.len()
            && runs == self.distinct(column)
            && (name.is_some_and(names::is_of_an_id) || self.is_scattered(query))
    }

    /// Whether most rows of the second half have a value from the first.
    fn is_scattered(&self, column: usize) -> bool {
        let half = self.rows.len() / 2;
        let early = FxHashSet::from_iter(self.values(column).take(half));
        2 * self.values(column).skip(half).filter(|it| early.contains(it)).count() > half
    }

    /// Whether its values recur between queries, but seldom within one, and not by their place there.
    fn is_like_keys(&self, column: usize, query: usize) -> bool {
        let (mut lengths, rows) = (FxHashMap::<_, usize>::default(), self.rows.len());
        let places =
            self.values(query).map(|id| *lengths.entry(id).and_modify(|it| *it += 1).or_default());
        let placed = FxHashSet::from_iter(places.zip(self.values(column)));
        let is_by_place = Some(&(placed.len() - 1)) == lengths.values().max();
        let distinct_in_queries = FxHashSet::from_iter(self.values(query).zip(self.values(column)));
        self.distinct(column) < rows && 10 * distinct_in_queries.len() > 9 * rows && !is_by_place
    }

    fn ties_of_keys(&self, key: usize) -> Result<Vec<(usize, usize)>, TraceError> {
        let (mut ties, keys) = (Vec::new(), self.distinct(key));
        for (other, role) in self.others(key) {
            match role {
                Some(Role::List) => return Err(either(self.layout, key, other)),
                // A few things share a name, or were renamed.
                Some(Role::Label)
                    if role != self.role(key)
                        && 10 * self.distinct(other).abs_diff(keys) <= keys => {}
                Some(Role::Key | Role::Label) => ties.extend([(key, other), (other, key)]),
                _ => {}
            }
        }
        Ok(ties)
    }
}
