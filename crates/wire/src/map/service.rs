//! What clients of the Redis protocol set for a whole cluster: eviction, events and users. The map holds it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::names::{CACHES, EVENTS, MEMORY, POLICY, policy_name};
use crate::keyspace::{DATABASES, Database};

/// The most that all users' names and rules may take. Guessed: every router is sent them with each map.
const USERS_BYTES_MAX: usize = 64 << 10;

/// All of it. By default nothing is evicted, no event is published, and there are no users.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// None if nothing is ever evicted.
    pub policy: Option<Policy>,
    /// Unless it is zero, keys are also evicted while those of all cells take more than this: see [`crate::census`].
    pub memory_bytes: u64,
    /// A bit for each database that is a cache. If there is any, only caches lose keys.
    pub caches: u16,
    /// What is published when a key is removed.
    pub events: Events,
    /// By name.
    pub users: BTreeMap<String, User>,
}

/// The part of a [`Service`] by which cells remove keys. Each cell obeys the copy in its own log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the field of its name")]
pub struct RemovalRules {
    pub policy: Option<Policy>,
    pub memory_bytes: u64,
    pub caches: u16,
    pub events: Events,
}

/// Which items are evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Which go first.
    pub first: Victim,
    /// Whether a cache's keys go even if they have no expiry.
    pub takes_lasting_keys: bool,
}

/// Which item is evicted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Victim {
    /// The one that has gone longest without a read or a write.
    LeastRecent,
    /// The one that expires first.
    Soonest,
    /// Any.
    Random,
}

/// Which events are published, and where.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Events {
    /// On a channel for each key.
    pub by_key: bool,
    /// On a channel for each kind of event.
    pub by_kind: bool,
    /// For keys that expire.
    pub expired: bool,
    /// For keys that are evicted.
    pub evicted: bool,
}

/// One user. Only gateways understand its rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// Tells it from an earlier user of the same name.
    pub serial: u64,
    /// As `ACL LIST` shows them, with only the hashes of passwords.
    pub rules: String,
}

/// One change to a [`Service`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each sets the field of its name")]
pub enum Change {
    Policy(Option<Policy>),
    MemoryBytes(u64),
    Caches(u16),
    Events(Events),
    /// Sets a user's rules, or deletes it, if they are still the `old` ones.
    User {
        name: String,
        old: Option<String>,
        new: Option<String>,
    },
}

impl Change {
    /// Whether it bears on which keys may be evicted.
    pub fn chooses_victims(&self) -> bool {
        matches!(self, Self::Policy(_) | Self::Caches(_))
    }
}

impl RemovalRules {
    /// Whether a key of this database may be evicted.
    pub fn may_evict(&self, database: Database, has_expiry: bool) -> bool {
        let is_cache = self.caches >> database.number() & 1 == 1;
        self.policy.is_some_and(|policy| match has_expiry {
            true => is_cache || self.caches == 0,
            false => is_cache && policy.takes_lasting_keys,
        })
    }
}

impl Service {
    /// Why a change is refused if its user's rules aren't the ones that it was made from.
    pub const CONFLICT: &str = "the user was changed meanwhile";

    /// What it is after all of these changes. New users get `serial`.
    pub fn changed(&self, changes: &[Change], serial: u64) -> Result<Self, String> {
        let mut service = self.clone();
        for change in changes.iter().cloned() {
            match change {
                Change::Policy(policy) => service.policy = policy,
                Change::MemoryBytes(bytes) => service.memory_bytes = bytes,
                Change::Caches(caches) => service.caches = caches,
                Change::Events(events) => service.events = events,
                Change::User { name, old, new } => {
                    let (own, rules) =
                        service.users.remove(&name).map(|it| (it.serial, it.rules)).unzip();
                    if rules != old {
                        return Err(Self::CONFLICT.into());
                    }
                    service.users.extend(
                        new.map(|rules| (name, User { serial: own.unwrap_or(serial), rules })),
                    );
                }
            }
        }
        if service.users.iter().map(|(name, it)| name.len() + it.rules.len()).sum::<usize>()
            > USERS_BYTES_MAX
        {
            Err(format!("all users' rules may take at most {USERS_BYTES_MAX} bytes"))
        } else if service.caches == 0 && service.policy.is_some_and(|it| it.takes_lasting_keys) {
            Err("keys without an expiry are evicted only from caches: set cache-databases too"
                .into())
        } else {
            Ok(service)
        }
    }

    /// Whether it is as this change leaves it.
    pub fn has(&self, change: &Change) -> bool {
        match change {
            Change::User { name, new, .. } => {
                self.users.get(name).map(|it| &it.rules) == new.as_ref()
            }
            _ => self.changed(std::slice::from_ref(change), 0).is_ok_and(|after| after == *self),
        }
    }

    /// What cells log of it.
    pub fn removal_rules(&self) -> RemovalRules {
        let &Self { policy, memory_bytes, caches, events, users: _ } = self;
        RemovalRules { policy, memory_bytes, caches, events }
    }

    /// Each setting's name and value, as `CONFIG GET` gives them.
    pub fn settings(&self) -> [(&'static str, String); 4] {
        let Events { by_key, by_kind, expired, evicted } = self.events;
        let letters = [(expired, 'x'), (evicted, 'e'), (by_key, 'K'), (by_kind, 'E')];
        let caches = (0..DATABASES).filter(|number| self.caches >> number & 1 == 1);
        [
            (MEMORY, self.memory_bytes.to_string()),
            (POLICY, policy_name(self.policy).into()),
            (CACHES, Vec::from_iter(caches.map(|number| number.to_string())).join(" ")),
            (EVENTS, letters.into_iter().filter(|it| it.0).map(|it| it.1).collect()),
        ]
    }

    /// Whether operators should be warned of a cell. One that evicts is meant to stay fuller. Guessed.
    pub fn is_nearly_full(&self, bytes: u64, capacity_bytes: u64) -> bool {
        bytes > capacity_bytes - capacity_bytes / if self.policy.is_some() { 20 } else { 5 }
    }
}

/// What Redis calls these settings.
pub mod names {
    use super::Policy;
    use super::Victim::{self, LeastRecent, Random, Soonest};

    /// The policy.
    pub const POLICY: &str = "maxmemory-policy";
    /// The limit on all keys' bytes.
    pub const MEMORY: &str = "maxmemory";
    /// The databases that are caches.
    pub const CACHES: &str = "cache-databases";
    /// The events.
    pub const EVENTS: &str = "notify-keyspace-events";

    /// Each policy by its name.
    pub const POLICIES: [(&str, Option<Policy>); 6] = [
        ("noeviction", None),
        ("volatile-lru", policy(LeastRecent, false)),
        ("volatile-ttl", policy(Soonest, false)),
        ("volatile-random", policy(Random, false)),
        ("allkeys-lru", policy(LeastRecent, true)),
        ("allkeys-random", policy(Random, true)),
    ];

    const fn policy(first: Victim, takes_lasting_keys: bool) -> Option<Policy> {
        Some(Policy { first, takes_lasting_keys })
    }

    /// As Redis names it.
    pub fn policy_name(policy: Option<Policy>) -> &'static str {
        POLICIES.into_iter().find(|it| it.1 == policy).map_or("allkeys-ttl", |it| it.0)
    }
}
