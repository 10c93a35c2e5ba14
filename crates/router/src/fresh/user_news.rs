//! Lets servers stop a gateway that hasn't heard of its cluster's first user, even if it reaches only their data ports.
//!
//! Each request says whether its sender knows that there are users, and servers that have some refuse the others.
//! A program that judges by no rules just says so from then on.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use huddle_wire::Map;

/// How long a server that has missed the last user's deletion is told that there are users. Derived: less than the
/// time in which a new one must bind every gateway.
pub(crate) const HUMOURED_FOR: Duration = Duration::from_secs(3);

/// What the routers of one process have been told about users. Each number is a map's version, or else zero.
#[derive(Debug, Default)]
pub struct UserNews {
    none_as_of: AtomicU64,
    some_as_of: AtomicU64,
}

impl UserNews {
    /// Their callers are let in by this map's users, or else by none that may be old.
    pub fn judge_by(&self, map: Option<&Map>) {
        let without_users = map.filter(|it| it.service.users.is_empty());
        self.none_as_of.store(without_users.map_or(0, |it| it.version), Release);
    }

    /// Whether a server has users in a later map than this.
    pub fn outdates(&self, map: &Map) -> bool {
        self.some_as_of.load(Acquire) > map.version
    }

    /// The map of this version has users. Every operation fails while its caller is judged by an earlier one without any.
    pub fn hear(&self, map_version: u64) {
        self.some_as_of.fetch_max(map_version, Release);
    }

    /// Whether callers are being let in who may have no right.
    pub fn are_ignored(&self) -> bool {
        (1..self.some_as_of.load(Acquire)).contains(&self.none_as_of.load(Acquire))
    }

    /// What a request is to say, if its router has this map.
    pub(crate) fn history(&self, map: &Map) -> u64 {
        let knows_of_some = !map.service.users.is_empty() || self.outdates(map);
        map.history_and(knows_of_some && self.none_as_of.load(Acquire) == 0)
    }
}
