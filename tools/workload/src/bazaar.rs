//! The restless workload: more moves look worth making than a budget or the servers can afford.
//!
//! Each set draws its number of reads and its lifetime separately, so a set that is read often may
//! be nearly over, and one that is read seldom may last. Sets overlap by chance, their members
//! change, and 8% of the queries are never repeated.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::draw::{Ranking, add_once, keep_some, log_normal};
use crate::{Item, Operation, Workload};

const BEST_SELLERS: usize = 1_000;
const REPEATED_SHARE: f64 = 0.92;
const MEMBER_CHANGE_ODDS: f64 = 0.05;
const WRITE_ODDS: f64 = 0.2;

pub fn generate<E>(
    workload: &Workload,
    mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(workload.seed);
    let items = workload.item_count();
    let best_sellers = any_items(BEST_SELLERS, items, rng);
    let ranking = Ranking::new(BEST_SELLERS, 1.0, 1);
    let (mut sets, schedule) = schedule(workload, rng);
    let mut query = Vec::new();
    for (_, set) in schedule {
        let mut wanted = match set {
            Some(set) => read_set(&mut sets[set], items, rng),
            None => any_items(rng.random_range(20..=80), items, rng),
        };
        wanted.extend((0..rng.random_range(0..3)).map(|_| best_sellers[ranking.draw(rng)]));
        query.clear();
        wanted.into_iter().for_each(|item| add_once(&mut query, item));
        sink(Operation::Query(&query))?;
        if rng.random_bool(WRITE_ODDS) {
            sink(Operation::Write(query[rng.random_range(0..query.len())]))?;
        }
    }
    Ok(())
}

/// When a query happens, counted in queries, and the set that it reads, if any.
type Scheduled = (usize, Option<usize>);

/// Every set, and every query in order. Lives may begin before the trace and end after it.
fn schedule(workload: &Workload, rng: &mut impl Rng) -> (Vec<Vec<Item>>, Vec<Scheduled>) {
    let queries = workload.query_count();
    let end = queries as f64;
    let (mut sets, mut schedule) = (Vec::new(), Vec::with_capacity(queries));
    while (schedule.len() as f64) < REPEATED_SHARE * end {
        let reads = log_normal(3.2, 1.9, rng).clamp(3.0, 10_000.0) as usize;
        let life = log_normal(40_000_f64.ln(), 1.8, rng).min(end);
        let birth = rng.random_range(-life..end);
        let times = (0..reads).map(|_| birth + life * rng.random::<f64>());
        let within = times.filter(|time| (0.0..end).contains(time));
        schedule.extend(within.map(|time| (time as usize, Some(sets.len()))));
        sets.push(any_items(rng.random_range(30..160), workload.item_count(), rng));
    }
    // In a very short trace, the last set alone can take more than the queries that were left.
    schedule.truncate(queries);
    schedule.resize_with(queries, || (rng.random_range(0..queries), None));
    schedule.sort_by_key(|&(time, _)| time);
    (sets, schedule)
}

fn read_set(set: &mut [Item], items: u32, rng: &mut impl Rng) -> Vec<Item> {
    if rng.random_bool(MEMBER_CHANGE_ODDS) {
        set[rng.random_range(0..set.len())] = rng.random_range(0..items);
    }
    let mut read = set.to_vec();
    let size = ((set.len() as f64 * rng.random_range(0.7..1.0)) as usize).max(20);
    keep_some(&mut read, size, rng);
    read
}

fn any_items(count: usize, items: u32, rng: &mut impl Rng) -> Vec<Item> {
    (0..count).map(|_| rng.random_range(0..items)).collect()
}
