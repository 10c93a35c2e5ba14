//! Transactions that overwrite all the twins alike, and so share their locks, among others that must change nothing:
//! refused, idle and conditional commands of every row. A query must find all twins the same.

use bytes::Bytes;
use huddle_base::{UnixMillis, probe};
use huddle_commands::{Command, Keys, rows};
use huddle_wire::keyspace::Database;
use huddle_wire::step::Step;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::step;
use crate::scenario::pick;

/// No run lasts for so many seconds.
const LONG_LIFE: &str = "1000000";
/// Each leaves a twin in another state. The last deletes it.
const WRITES: [(&str, &[&str]); 3] =
    [("mset", &[]), ("set", &["ex", LONG_LIFE]), ("set", &["pxat", "1"])];
/// These would overwrite, but are refused.
const REFUSED: [(&str, &[&str]); 3] =
    [("setex", &["0", "x"]), ("psetex", &["1.5", "x"]), ("set", &["x", "exat", "-1"])];
const WORDS: [&str; 9] = ["0", "0", "-1", "1.5", "x", "nx", "xx", "ex", "ifeq"];

/// All the steps of the transaction with this number.
pub(super) fn steps(random: &mut SmallRng, twins: &[Bytes], number: u16) -> Vec<Step> {
    if random.random() {
        let kind = pick(random, &WRITES);
        return twins.iter().map(|twin| write(kind, twin, number)).collect();
    }
    let (count, only_overwrites) = (random.random_range(2..=twins.len()), random.random_bool(0.7));
    let chosen = Vec::from_iter(twins.choose_multiple(random, count));
    let idle = |twin| match (only_overwrites, pick(random, &REFUSED)) {
        (true, (name, words)) => step(name, twin, words.iter().map(|&word| word.into())),
        (false, _) => std::iter::repeat_with(|| draw_idle(random, twin))
            .flatten()
            .next()
            .expect("it never ends"),
    };
    chosen.into_iter().map(idle).collect()
}

fn write((name, options): (&str, &[&str]), twin: &Bytes, number: u16) -> Step {
    let options = options.iter().map(|&word| word.into());
    step(name, twin, [format!("value {number}").into()].into_iter().chain(options))
}

/// A step of any row, unless that would change a twin in one of its states.
fn draw_idle(random: &mut SmallRng, twin: &Bytes) -> Option<Step> {
    let row = pick(random, &Vec::from_iter(rows().filter(|row| !row.runs_beside())));
    let count =
        row.arity.unsigned_abs() as usize + usize::from(row.arity < 0) * random.random_range(0..4);
    let words = [twin.clone()].into_iter().chain((2..count).map(|_| pick(random, &WORDS).into()));
    let steps = Command::new(row, Database::default(), words.collect()).ok()?.into_steps().0;
    let step = steps.into_iter().find(|step| step.key == *twin)?;
    let change = |stored: Option<Vec<u8>>, step: &Step| {
        let mut keys = Keys::new(UnixMillis(1000), 0, usize::MAX);
        keys.load(twin.clone(), stored.map(Bytes::from));
        keys.run(step).expect("short words pass no limit");
        keys.into_changes().next().map(|(_, stored)| stored)
    };
    let states = WRITES.map(|kind| change(None, &write(kind, twin, 0)).flatten());
    probe::hit("sim: a command of any row was drawn");
    states.into_iter().all(|stored| change(stored, &step).is_none()).then_some(step)
}
