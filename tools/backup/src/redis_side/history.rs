//! Whether a Redis still has all that it had, by what `INFO` says.
//!
//! A key that is absent may have been deleted. It may also have been lost in a restart or a failover, or
//! be in another database since a swap. A scan can't tell these apart.

use anyhow::Context;
use huddle_launch::convert;
use redis::{InfoDict, cmd};

use super::kept_alive::KeptAlive;

/// The commands of Redis and Valkey that empty a database or some slots, as `INFO` names them.
const FLUSHING: [&str; 5] = ["flushall", "flushdb", "cluster|flushslot", "sflush", "trimslots"];
/// Those that a node gets when it gives keys to another.
const MIGRATING: [&str; 4] =
    ["migrate", "cluster|setslot", "cluster|migrateslots", "cluster|syncslots"];

/// What may have happened to a Redis's keys, from the least to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Upheaval {
    /// `INFO` doesn't show every flush, so one may have come while nobody listened.
    #[error("the import lost track of Redis for a while")]
    Unheard,
    /// Another process has taken over, with every write that was seen.
    #[error("Redis has failed over")]
    Succeeded,
    /// Its slots have gone to others, with their keys or without.
    #[error("a primary has left the Redis Cluster")]
    Shrunk,
    #[error("a database of Redis was flushed")]
    Flushed,
    #[error("Redis's databases were swapped, or its statistics were reset, which could hide that")]
    Swapped,
    #[error("Redis has restarted or failed over, and may lack writes that it had")]
    Replaced,
}

/// One process's account of itself.
#[derive(Clone)]
pub struct History {
    pub process: String,
    pub is_primary: bool,
    /// The id of its stream of writes, and how far it has come in that.
    pub stream: Option<(String, u64)>,
    /// The stream from which that has branched off, and the first place that isn't in common.
    pub parent: Option<(String, u64)>,
    flushes: u64,
    swaps: u64,
    /// The calls of `DEBUG`. Most do no harm, but a reload shows only here.
    pub debugs: u64,
    /// The calls of commands that move keys or slots.
    pub migrations: u64,
    /// The calls of `INFO`, which fall only if the counts are reset.
    pub questions: u64,
    pub replicas: Vec<Replica>,
}

#[derive(Clone)]
pub struct Replica {
    pub place: (String, u16),
    /// Whether it has confirmed writes in the last seconds.
    pub is_following: bool,
}

impl History {
    /// None if `INFO` is refused.
    pub fn ask(connection: &KeptAlive) -> anyhow::Result<Option<Self>> {
        let sections = ["server", "replication", "commandstats"];
        let replies = connection.pipeline(sections.map(|it| cmd("INFO").arg(it).to_owned()))?;
        let texts = replies.into_iter().filter_map(|it| convert::<String>(it).ok());
        Ok(Self::of(&InfoDict::new(&Vec::from_iter(texts).join("\n"))))
    }

    pub fn demand(connection: &KeptAlive) -> anyhow::Result<Self> {
        Self::ask(connection)?.context("Redis doesn't answer INFO: its user needs +info")
    }

    fn of(info: &InfoDict) -> Option<Self> {
        let calls = |command: &str| {
            let line = info.get::<String>(&format!("cmdstat_{command}"));
            line.and_then(|line| field(&line, "calls")).unwrap_or(0)
        };
        let replica = |line: String| {
            let is_online = line.contains("state=online");
            let is_following = is_online && field::<u64>(&line, "lag")? <= 2;
            Some(Replica { place: (field(&line, "ip")?, field(&line, "port")?), is_following })
        };
        let lines = (0..).map_while(|number| info.get(&format!("slave{number}")));
        Some(Self {
            process: info.get("run_id")?,
            is_primary: !info.contains_key(&"master_host"),
            stream: info.get("master_replid").zip(info.get("master_repl_offset")),
            parent: info.get("master_replid2").zip(info.get("second_repl_offset")),
            flushes: FLUSHING.map(calls).iter().sum(),
            debugs: calls("debug"),
            migrations: MIGRATING.map(calls).iter().sum(),
            swaps: calls("swapdb"),
            questions: calls("info"),
            replicas: lines.filter_map(replica).collect(),
        })
    }

    /// None if only commands on single keys have changed it since `earlier`.
    pub fn since(&self, earlier: &Self) -> Option<Upheaval> {
        let has_passed = |own: &Option<(String, u64)>, margin| {
            let both = own.as_ref().zip(earlier.stream.as_ref());
            both.is_some_and(|(own, seen)| own.0 == seen.0 && own.1 >= seen.1 + margin)
        };
        let is_same = self.process == earlier.process;
        // A primary begins a stream without a parent for its first replica, and after its last.
        let has_all = is_same && self.is_primary && self.parent.is_none()
            || has_passed(&self.stream, 0)
            || has_passed(&self.parent, 1);
        if !has_all || self.is_primary != earlier.is_primary {
            Some(Upheaval::Replaced)
        } else if !is_same {
            Some(Upheaval::Succeeded)
        } else if self.swaps != earlier.swaps || self.questions < earlier.questions {
            Some(Upheaval::Swapped)
        } else {
            (self.flushes != earlier.flushes).then_some(Upheaval::Flushed)
        }
    }

    /// The same for all primaries. A resharding may have added some, or else removed some.
    pub fn all_since(now: &[Self], earlier: &[Self]) -> Option<Upheaval> {
        let of_old = earlier.iter().filter_map(|old| now.iter().map(|new| new.since(old)).min());
        let of_new = now.iter().filter_map(|new| earlier.iter().map(|old| new.since(old)).min());
        match (of_old.max().flatten(), of_new.max().flatten()) {
            (Some(Upheaval::Replaced), of_new) => of_new.max(Some(Upheaval::Shrunk)),
            (of_old, _) => of_old,
        }
    }
}

/// From a line such as `calls=1,usec=20`.
fn field<T: std::str::FromStr>(line: &str, name: &str) -> Option<T> {
    line.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::Upheaval::*;
    use super::*;

    fn node(process: &str, stream: &str, more: &str) -> History {
        let text = format!("run_id:{process} master_replid:{stream} master_repl_offset:90 {more}");
        History::of(&InfoDict::new(&text.replace(' ', "\n"))).unwrap()
    }

    #[test]
    fn only_a_redis_with_every_write_that_was_seen_counts_as_the_same() {
        let (a, b) = (node("a", "x", "cmdstat_info:calls=5,usec=1"), node("b", "y", ""));
        let heir = |at| node("c", "z", &format!("master_replid2:x second_repl_offset:{at}"));
        let own = |stream, more| node("a", stream, &format!("cmdstat_info:calls=9 {more}"));
        for (new, expected) in [
            (own("x", "cmdstat_swapdb:calls=0,rejected_calls=1"), None),
            (own("w", "master_replid2:000 second_repl_offset:-1"), None),
            (own("x", "cmdstat_flushdb:calls=1"), Some(Flushed)),
            (own("x", "cmdstat_cluster|flushslot:calls=1"), Some(Flushed)),
            (own("x", "cmdstat_sflush:calls=1"), Some(Flushed)),
            (own("x", "cmdstat_trimslots:calls=1"), Some(Flushed)),
            (own("x", "cmdstat_swapdb:calls=1"), Some(Swapped)),
            (node("a", "x", "cmdstat_info:calls=2"), Some(Swapped)),
            (own("w", "master_replid2:z second_repl_offset:99"), Some(Replaced)),
            (heir(91), Some(Succeeded)),
            (heir(90), Some(Replaced)),
            (node("d", "v", ""), Some(Replaced)),
        ] {
            assert_eq!(History::all_since(&[b.clone(), new], &[a.clone(), b.clone()]), expected);
        }
        let (one, two) = ([a.clone()], [a, b]);
        assert_eq!(History::all_since(&one, &two), Some(Shrunk));
        assert_eq!(History::all_since(&two, &one), None);
    }
}
