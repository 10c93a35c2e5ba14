//! The settings of a whole cluster, under the names that `CONFIG` has for them.

use huddle_commands::Error;
use huddle_commands::words::{either, is, number};
use huddle_wire::keyspace::{DATABASES, Database};
use huddle_wire::service::Victim::{self, LeastRecent, Random, Soonest};
use huddle_wire::service::{Change, Events, Policy, Service};

const POLICY: &str = "maxmemory-policy";
const MEMORY: &str = "maxmemory";
const CACHES: &str = "cache-databases";
const EVENTS: &str = "notify-keyspace-events";

const POLICIES: [(&str, Option<Policy>); 6] = [
    ("noeviction", None),
    ("volatile-lru", policy(LeastRecent, false)),
    ("volatile-ttl", policy(Soonest, false)),
    ("volatile-random", policy(Random, false)),
    ("allkeys-lru", policy(LeastRecent, true)),
    ("allkeys-random", policy(Random, true)),
];
#[rustfmt::skip]
const UNITS: [(&str, u64); 8] = [
    ("", 1), ("b", 1), ("k", 1000), ("kb", 1 << 10), ("m", 1_000_000), ("mb", 1 << 20), ("g", 1_000_000_000), ("gb", 1 << 30),
];

const fn policy(first: Victim, takes_lasting_keys: bool) -> Option<Policy> {
    Some(Policy { first, takes_lasting_keys })
}

/// As Redis names it.
pub fn policy_name(policy: Option<Policy>) -> &'static str {
    POLICIES.into_iter().find(|it| it.1 == policy).map_or("allkeys-ttl", |it| it.0)
}

/// Each one's name and value.
pub fn service_settings(service: &Service) -> [(&'static str, String); 4] {
    let Events { by_key, by_kind, expired, evicted } = service.events;
    let letters = [(expired, 'x'), (evicted, 'e'), (by_key, 'K'), (by_kind, 'E')];
    let caches = (0..DATABASES).filter(|number| service.caches >> number & 1 == 1);
    [
        (MEMORY, service.memory_bytes.to_string()),
        (POLICY, policy_name(service.policy).into()),
        (CACHES, Vec::from_iter(caches.map(|number| number.to_string())).join(" ")),
        (EVENTS, letters.into_iter().filter(|it| it.0).map(|it| it.1).collect()),
    ]
}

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
