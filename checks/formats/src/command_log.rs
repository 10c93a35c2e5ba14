//! A log for each data command that runs in cells, with many random arguments on items of every type and size.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Command as DataCommand, Keys, Reply, Row, find};
use huddle_state::{Capacity, Command, CommitCommand, Setting};
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{CommitId, Lane, Share, Writer};
use huddle_wire::version::WIRE_VERSION;
use huddle_wire::{CellId, RouterId, Slot, SlotRange};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const FIRST_LINES: &str = "SET t 10, SET e word PX 90000, HSET h a 1 b x, SADD s a b 1, ZADD z 1 a 2 b inf c, \
    RPUSH l a b a, PFADD p a";
/// Each of these gets enough elements for pages.
const LARGE: [&str; 4] = ["HSET H", "SADD S", "ZADD Z", "RPUSH L"];
const LARGE_WORDS: usize = 300;
const NAMES: &str = "t e h s z l p H S Z L none";
const NUMBERS: &str =
    "0 1 1 2 2 -1 -2 7 64 5000 9223372036854775807 -9223372036854775808 0.5 1e308 inf -inf nan #1";
const OPTIONS: &str = "a b (1 (a [a - + * i64 u63 i1 NX XX GT LT CH INCR EX PX EXAT PXAT KEEPTTL GET SET INCRBY \
    OVERFLOW SAT WRAP FAIL BIT BYTE LIMIT COUNT MATCH REV BYSCORE BYLEX WITHSCORES WITHVALUES LEFT RIGHT BEFORE \
    AFTER RANK MAXLEN USAGE ENCODING PERSIST";
/// How many lines a log has that its command carries out, and that it refuses. Guessed.
const LINES: [usize; 2] = [40, 10];
const DRAWS_MAX: usize = 20_000;
const NOW: UnixMillis = UnixMillis(1000);

fn parse(line: &str) -> Option<DataCommand> {
    let mut words = line.split(' ').map(|word| Bytes::from(word.to_owned()));
    DataCommand::new(find(&words.next()?)?, Default::default(), words.collect()).ok()
}

/// The entries that make a cell the home of every key.
pub(crate) fn founding() -> Vec<Bytes> {
    let slots = Some(SlotRange { first: Slot(0), last: Slot(u16::MAX) });
    let found = Command::Found { slots, capacity: Capacity { serial: 0, bytes: 1 << 30 } };
    vec![Command::SetFormat(WIRE_VERSION).encode(), found.encode()]
}

/// Runs it on `keys`, and says whether it was carried out.
fn execute(keys: &mut Keys, command: &DataCommand) -> bool {
    command.keys().iter().for_each(|key| keys.load(key.clone(), None));
    !matches!(keys.execute(command), Err(_) | Ok(Reply::Error(_)))
}

fn draw_lines(row: &Row, first: &[DataCommand]) -> Vec<DataCommand> {
    let mut random = SmallRng::seed_from_u64(0);
    let [names, numbers, options] =
        [NAMES, NUMBERS, OPTIONS].map(|it| Vec::from_iter(it.split(' ')));
    let mut keys = Keys::new(NOW, 0, 1 << 20);
    first.iter().for_each(|command| _ = execute(&mut keys, command));
    let (mut lines, mut left) = (Vec::new(), LINES);
    for _ in 0..DRAWS_MAX {
        let further = if row.arity < 0 { random.random_range(0..6) } else { 0 };
        let mut line = vec![row.name];
        for place in 1..row.arity.abs() + further {
            let usual = if place == 1 { &names } else { &numbers };
            let kinds = [usual, usual, usual, &names, &numbers, &options, &options];
            line.extend(kinds.choose(&mut random).and_then(|kind| kind.choose(&mut random)));
        }
        let Some(command) = parse(&line.join(" ")) else { continue };
        let left_of_kind = &mut left[usize::from(!execute(&mut keys, &command))];
        lines.extend((*left_of_kind > 0).then_some(command));
        *left_of_kind = left_of_kind.saturating_sub(1);
        if left[0] == 0 {
            break;
        }
    }
    lines
}

/// The commands of a log for `row`.
pub(crate) fn commands(row: &Row) -> Vec<Bytes> {
    let words = Vec::from_iter((0..LARGE_WORDS).map(|number| number.to_string())).join(" ");
    let lines =
        FIRST_LINES.split(", ").map(String::from).chain(LARGE.map(|it| format!("{it} {words}")));
    let first = Vec::from_iter(lines.map(|line| parse(&line).expect("it is a command")));
    let drawn = draw_lines(row, &first);
    // What a command spends decides whether it fits its allowance. With none, the answer says how much that is.
    let weighed = drawn.iter().take(LINES[1]).map(|it| (it, 0));
    let all = first
        .iter()
        .map(|it| (it, usize::MAX))
        .chain(weighed)
        .chain(drawn.iter().map(|it| (it, usize::MAX)));
    let entry = |(number, (command, allowance_bytes)): (u64, (&DataCommand, usize))| {
        let id = CommitId {
            decider: CellId(0),
            lane: Lane(Writer(RouterId(0), 0), 0),
            number,
            since: 0,
        };
        let share =
            Share { commit: Commit::of(command.clone().into_steps().0), ..Share::default() };
        let setting = Setting {
            room_bytes: u64::MAX,
            wall_time: NOW.plus(number as i64),
            allowance_bytes: Some(allowance_bytes),
            ..Setting::default()
        };
        Command::Commit(CommitCommand::Decide { id, share, prepared: Vec::new(), setting }).encode()
    };
    founding().into_iter().chain((1..).zip(all).map(entry)).collect()
}
