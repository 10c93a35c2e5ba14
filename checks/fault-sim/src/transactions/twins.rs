//! *Twins*: short-lived keys that are only ever set or renewed all together, by one time to live. So a
//! transaction must find that all have the same expiry, or that all are gone. A query must find all or none.

use bytes::Bytes;
use huddle_base::{Time, WallClock, probe};
use huddle_commands::Reply;
use huddle_wire::step::Step;
use rand::Rng;
use rand::rngs::SmallRng;

use super::step;
use crate::scenario::pick;
use crate::world::{MILLISECOND, Micros};

pub(super) const COUNT: usize = 4;

/// The last steps of a transaction. They ask for each twin's expiry, and then may give it this life.
pub(super) fn steps(
    random: &mut SmallRng,
    twins: &[Bytes],
    scale: i32,
) -> (Vec<Step>, Option<i64>) {
    let life_max = pick(random, &[20, 100, 500]);
    let life_millis = random.random_range(1..life_max * scale);
    let life = life_millis.to_string();
    let (name, words): (_, &[&str]) = match random.random_range(0..4) {
        0 => ("pttl", &[]),
        1 => ("pexpire", &[&life]),
        _ => ("set", &["twin", "nx", "px", &life]),
    };
    let words = || words.iter().map(|word| word.as_bytes().to_vec());
    let asks = twins.iter().map(|twin| step("pexpiretime", twin, None));
    let steps = asks.chain(twins.iter().map(|twin| step(name, twin, words()))).collect();
    (steps, (name != "pttl").then_some(life_millis.into()))
}

/// Judges all the replies of a transaction.
pub(super) fn judge(replies: &[Bytes]) -> Result<(), String> {
    let replies = Vec::from_iter(replies.iter().cloned().map(Reply::decode));
    let own = &replies[replies.len() - 2 * COUNT..];
    probe::hit(match own[0] {
        Reply::Integer(-2) => "sim: a transaction found the twins gone",
        _ => "sim: a transaction found the twins alive",
    });
    match own.chunks(COUNT).all(|all| all.iter().all(|it| *it == all[0])) {
        true => Ok(()),
        false => Err(format!("the twins differ: {own:?}")),
    }
}

/// The first servers of each cell agree, and cells differ by more than an entry takes. No clock is set
/// back, since one twin may have gone by then.
pub(crate) fn wall_clock(seed: u64, server: usize, now: Micros, reading: Time) -> WallClock {
    let ahead = [1, 0, 2][server / 3 % 3] * lead_millis_max(seed) as u64 / 2 * MILLISECOND;
    WallClock { offset_micros: (now + ahead) as i64 - reading.micros as i64 }
}

/// How far the fastest of those clocks is ahead. Each hundred seeds have one width.
pub(super) fn lead_millis_max(seed: u64) -> i64 {
    [30, 150, 800][(seed / 100 % 3) as usize]
}
