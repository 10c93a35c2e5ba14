//! Every query and write of a run, with the time at which it is due, and the items that must exist.
//!
//! The loop is open: work is offered on time, whatever the answers do.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;
use huddle_workload::{Item, Operation, Trace};

use crate::{Options, START};

/// So many items of the catalogue stand for all of it in ordered moves, which spares loading the rest.
const CATALOGUE_ITEMS_FOR_EACH_MOVABLE: usize = 50;
/// They take about 450 bytes each.
const QUERIES_MAX: usize = 40_000_000;
const QUERIES_FOR_EACH_HOT: usize = 4;
const TICK: Duration = Duration::from_micros(100);

pub(crate) struct Traffic {
    /// Its catalogue is empty, since an item's key is its number.
    pub trace: Trace,
    /// In microseconds, for each operation.
    due: Vec<u32>,
    pub item_count: usize,
    /// These two are in the order of their keys' hashes, so that neighbours share a home.
    pub used: Vec<Item>,
    pub movable: Vec<Item>,
    pub hot_key: Option<Item>,
    /// For each operation, whether it is a query for the hot key or the loud group.
    is_hot: Vec<bool>,
}

pub(crate) fn with_key<T>(item: Item, take: impl FnOnce(&[u8]) -> T) -> T {
    take(itoa::Buffer::new().format(item).as_bytes())
}

impl Traffic {
    pub fn draw(options: &Options) -> Result<Self, String> {
        let (queries_due, recipe) = (space_queries(options)?, options.recipe());
        let first_from = |time| queries_due.partition_point(|&due| due < time);
        let loud = options.loud.map_or(0..0, |it| first_from(it.start)..first_from(it.end));
        if !loud.is_empty() && !recipe.can_be_loud() {
            return Err("this workload has no --loud group".into());
        }
        let hot_key = options.hot_key.map(|_| recipe.item_count());
        let item_count = recipe.item_count() as usize + usize::from(hot_key.is_some());
        let (mut hot_writes, mut with_hot_key) = (0, Vec::new());
        let (mut trace, mut due) = (Trace::default(), Vec::new());
        let mut is_used = vec![false; item_count];
        let drawn = recipe.generate_with_loud(loud, |operation| {
            let at = queries_due.get(trace.query_count()).copied().unwrap_or(Time::NEVER);
            if let (Operation::Query(items), Some((key, hot))) =
                (operation, hot_key.zip(options.hot_key).filter(|it| it.1.contains(at)))
            {
                let owed = (at - hot.start).as_secs_f64() * f64::from(options.hot_writes);
                for _ in std::mem::replace(&mut hot_writes, owed as u64)..owed as u64 {
                    trace.push(Operation::Write(key));
                    due.push(at.micros as u32);
                }
                if trace.query_count().is_multiple_of(QUERIES_FOR_EACH_HOT) {
                    with_hot_key = [items, &[key]].concat();
                }
            }
            let query = std::mem::take(&mut with_hot_key);
            let operation = if query.is_empty() { operation } else { Operation::Query(&query) };
            let items = match &operation {
                Operation::Query(_) if trace.query_count() == queries_due.len() => return Err(()),
                Operation::Query(items) => items,
                Operation::Write(item) => std::slice::from_ref(item),
            };
            items.iter().for_each(|&item| is_used[item as usize] = true);
            trace.push(operation);
            due.push(queries_due[trace.query_count().max(1) - 1].micros as u32);
            Ok(())
        });
        if drawn.is_ok() && trace.query_count() < queries_due.len() {
            return Err(format!("at this --scale there are only {} queries", trace.query_count()));
        }
        let movable = (0..recipe.item_count() as usize).step_by(CATALOGUE_ITEMS_FOR_EACH_MOVABLE);
        let movable = by_hash(movable.filter(|_| options.moves > 0.0));
        movable.iter().for_each(|&item| is_used[item as usize] = true);
        let used = by_hash((0..item_count).filter(|&item| is_used[item]));
        let mut traffic = Self { trace, due, item_count, used, movable, hot_key, is_hot: vec![] };
        traffic.is_hot = traffic.find_hot_queries(options);
        Ok(traffic)
    }

    /// A query's first item is of its set, and only the loud set's are in a tenth of all queries.
    fn find_hot_queries(&self, options: &Options) -> Vec<bool> {
        let all = || (0..).map(|at| self.due(at)).zip(self.trace.operations());
        let is_loud = |at| options.loud.is_some_and(|it| it.contains(at));
        let (mut reads, mut queries) = (vec![0_u32; self.item_count], 0);
        for (_, operation) in all().filter(|it| is_loud(it.0)) {
            if let Operation::Query(items) = operation {
                items.iter().for_each(|&item| reads[item as usize] += 1);
                queries += 1;
            }
        }
        let is_hot = |(at, operation)| match operation {
            Operation::Query(items) => {
                items.last() == self.hot_key.as_ref()
                    || is_loud(at) && 10 * reads[items[0] as usize] > queries
            }
            Operation::Write(_) => false,
        };
        all().map(is_hot).collect()
    }

    pub fn is_hot(&self, position: usize) -> bool {
        self.is_hot[position]
    }

    /// When the operation at this position is due; never, beyond the last.
    pub fn due(&self, position: usize) -> Time {
        self.due.get(position).map_or(Time::NEVER, |&micros| Time { micros: micros.into() })
    }
}

fn space_queries(options: &Options) -> Result<Vec<Time>, String> {
    let (mut times, mut owed, mut now) = (Vec::new(), 0.0, START);
    while now < START + Duration::from_secs(options.seconds()) {
        owed += options.rate_at(now) * TICK.as_secs_f64();
        times.resize(owed as usize, now);
        if times.len() > QUERIES_MAX {
            return Err(format!("a run has at most {QUERIES_MAX} queries"));
        }
        now = now + TICK;
    }
    Ok(times)
}

fn by_hash(items: impl Iterator<Item = usize>) -> Vec<Item> {
    let mut items = Vec::from_iter(items.map(|it| it as Item));
    items.sort_by_cached_key(|&item| with_key(item, KeyHash::of));
    items
}

#[cfg(test)]
impl Traffic {
    pub fn of<'a>(item_count: usize, all: impl Iterator<Item = (Operation<'a>, Time)>) -> Self {
        let mut trace = Trace::default();
        let due = all.inspect(|it| trace.push(it.0)).map(|it| it.1.micros as u32).collect();
        let (used, movable, hot_key, is_hot) = Default::default();
        Self { trace, due, item_count, used, movable, hot_key, is_hot }
    }
}
