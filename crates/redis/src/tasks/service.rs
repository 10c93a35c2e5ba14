//! The settings of a whole cluster, under the names that `CONFIG` has for them.

use huddle_commands::Error;
use huddle_commands::words::{either, is, number};
use huddle_wire::keyspace::Database;
use huddle_wire::service::names::{CACHES, EVENTS, MEMORY, POLICIES, POLICY};
use huddle_wire::service::{Change, Events};

#[rustfmt::skip]
const UNITS: [(&str, u64); 8] = [
    ("", 1), ("b", 1), ("k", 1000), ("kb", 1 << 10), ("m", 1_000_000), ("mb", 1 << 20), ("g", 1_000_000_000), ("gb", 1 << 30),
];

/// None if `name` is none of them.
pub(super) fn change(name: &[u8], value: &[u8]) -> Option<Result<Change, Error>> {
    let name = [POLICY, MEMORY, CACHES, EVENTS].into_iter().find(|it| is(name, it))?;
    let (change, wanted) = match name {
        POLICY => {
            (either(value, POLICIES).ok().map(Change::Policy), POLICIES.map(|it| it.0).join(", "))
        }
        MEMORY => {
            (bytes(value).map(Change::MemoryBytes), "a number of bytes, such as 512mb".into())
        }
        CACHES => (
            caches(value).map(Change::Caches),
            "numbers of databases, with spaces between them".into(),
        ),
        _ => (
            events(value).map(Change::Events),
            "K, E, x and e, since Huddle has no other events".into(),
        ),
    };
    Some(change.ok_or_else(|| format!("ERR CONFIG SET failed: '{name}' takes {wanted}").into()))
}

fn bytes(value: &[u8]) -> Option<u64> {
    let (digits, unit) = value.split_at(value.iter().take_while(|it| it.is_ascii_digit()).count());
    number::<u64>(digits).ok()?.checked_mul(either(unit, UNITS).ok()?)
}

fn caches(value: &[u8]) -> Option<u16> {
    let mut words = value.split(|byte| b" ,".contains(byte)).filter(|word| !word.is_empty());
    words.try_fold(0, |all, word| Some(all | 1 << Database::new(number(word).ok()?)?.number()))
}

fn events(letters: &[u8]) -> Option<Events> {
    let [by_key, by_kind, expired, evicted] = b"KExe".map(|letter| letters.contains(&letter));
    letters.iter().all(|it| b"KExe".contains(it)).then_some(Events {
        by_key,
        by_kind,
        expired,
        evicted,
    })
}
