//! Random commands, for the clients whose histories are checked.
//!
//! Each key has a usual type, so that most commands succeed. Some are of another, so that types clash.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Command, ExpireOption, Lifetime, OnCollection};

const FIELDS: [&str; 4] = ["a", "b", "c", "d"];
/// From far less than a write takes under faults, to more than a copy's lease.
const LIFETIMES_MILLIS: [i64; 5] = [5, 60, 400, 1500, 4000];

/// One or two commands that only read the key with this number.
pub fn draw_reads(random: &mut impl Rng, key: usize) -> Vec<Command> {
    let count = if random.random_ratio(1, 5) { 2 } else { 1 };
    (0..count).map(|_| draw_read(random, key)).collect()
}

/// One to three commands for the key with this number, of which the first may write.
pub fn draw_writes(random: &mut impl Rng, key: usize, now_unix_millis: i64) -> Vec<Command> {
    let mut commands = vec![draw_write(random, key, now_unix_millis)];
    while commands.len() < 3 && random.random_ratio(1, 4) {
        commands.push(match random.random() {
            true => draw_read(random, key),
            false => draw_write(random, key, now_unix_millis),
        });
    }
    commands
}

/// Replaces most of these commands, which either write or don't, with ones on a list or a sorted set.
pub fn draw_on_collection(
    random: &mut impl Rng,
    key: usize,
    commands: &mut [Command],
    writes: bool,
) {
    for command in commands {
        let is_for_any_type = matches!(
            command,
            Command::Del | Command::Persist | Command::Pexpireat(..) | Command::Type
        );
        if !random.random_ratio(1, if is_for_any_type { 2 } else { 50 }) {
            *command = Command::Collection(OnCollection::draw(random, key, writes));
        }
    }
}

enum Type {
    String,
    Counter,
    Hash,
}

fn draw_type(random: &mut impl Rng, key: usize) -> Type {
    match if random.random_ratio(1, 12) { random.random_range(0..3) } else { key % 3 } {
        0 => Type::String,
        1 => Type::Counter,
        _ => Type::Hash,
    }
}

fn draw_read(random: &mut impl Rng, key: usize) -> Command {
    match (random.random_range(0..16), draw_type(random, key)) {
        (0, _) => Command::Exists,
        (1, _) => Command::Type,
        (2, _) => Command::Pttl,
        (3, _) => Command::Pexpiretime,
        (4, Type::Hash) => Command::Hlen,
        (5..10, Type::Hash) => Command::Hmget(vec![field(random), field(random)]),
        (_, Type::Hash) => Command::Hgetall,
        (4, _) => Command::Strlen,
        _ => Command::Get,
    }
}

fn draw_write(random: &mut impl Rng, key: usize, now_unix_millis: i64) -> Command {
    use ExpireOption::{Gt, Lt, Nx, Xx};
    let millis = pick(random, &LIFETIMES_MILLIS);
    let time = now_unix_millis + if random.random_ratio(1, 10) { -millis } else { millis };
    let lifetimes =
        [Lifetime::Forever, Lifetime::Keep, Lifetime::Millis(millis), Lifetime::Until(time)];
    let (lifetime, number) = (pick(random, &lifetimes), random.random_range(1..1_000_000));
    match (random.random_range(0..20), draw_type(random, key)) {
        (0, _) => Command::Del,
        (1, _) => Command::Persist,
        (2..6, _) => Command::Pexpireat(
            time,
            pick(random, &[ExpireOption::None, ExpireOption::None, Nx, Xx, Gt, Lt]),
        ),
        (6..9, Type::Hash) => Command::Hdel(field(random)),
        (9..11, Type::Hash) => Command::Hsetnx(field(random), number.to_string()),
        (11..16, Type::Hash) => Command::Hincrby(field(random), number),
        (_, Type::Hash) => {
            Command::Hset(vec![(field(random), number.to_string()), (field(random), text(number))])
        }
        (6, _) => Command::Getdel,
        (7, _) => Command::Getex(lifetime),
        (8, Type::String) => Command::Append(format!("+{number}")),
        (10.., Type::Counter) => Command::Incrby(number),
        (_, kind) => Command::Set {
            value: if matches!(kind, Type::Counter) { number.to_string() } else { text(number) },
            only_if_exists: pick(random, &[None, None, None, Some(true), Some(false)]),
            lifetime,
            get: random.random_ratio(1, 4),
        },
    }
}

/// Lengths vary, so that overwrites change how full a cell is.
fn text(number: i64) -> String {
    format!("{number};").repeat(1 + number as usize % 12)
}

fn field(random: &mut impl Rng) -> String {
    pick(random, &FIELDS).to_owned()
}

fn pick<T: Copy>(random: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(random).expect("there is something to choose from")
}
