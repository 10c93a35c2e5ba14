//! Reads keys from one of Redis's primaries, and tells which of them it has really deleted.

use std::collections::HashSet;
use std::sync::Mutex;

use bytes::Bytes;

use super::listener::Listener;
use crate::clock::Clock;
use crate::redis_side::{Found, History, KeptAlive, Layout, Source};

/// A key to look at.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Task {
    pub database: usize,
    pub key: Bytes,
    /// Whether the cluster was seen to have it.
    pub is_in_huddle: bool,
}

/// One primary, during one session.
pub struct Node<'a> {
    pub number: usize,
    pub layout: &'a Layout,
    /// The latest that it has given.
    pub history: &'a Mutex<History>,
    pub listener: &'a Listener,
    /// The one over which its keys are read.
    pub connection: KeptAlive,
}

impl Node<'_> {
    /// Fails if it may have lost keys. Nothing that was read may be acted on before this has passed,
    /// since the news of a flush comes later than its effect.
    pub fn confirm(&self) -> anyhow::Result<()> {
        let latest = || self.history.lock().expect("no thread panics");
        let earlier = latest().clone();
        let now = History::demand(&self.connection)?;
        now.since(&earlier).map_or(Ok(()), Err)?;
        let mut latest = latest();
        if now.questions >= latest.questions {
            *latest = now;
        }
        Ok(())
    }

    /// Visits the keys that it has, or that another node may have, and returns the rest. The tasks must
    /// be of one database.
    pub fn read<'t>(
        &self,
        source: &mut Source,
        tasks: &'t [Task],
        clock: Clock,
        mut visit: impl FnMut(Found) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<&'t Task>> {
        let (keys, mut seen) = (tasks.iter().map(|it| it.key.clone()).collect(), HashSet::new());
        source.read(tasks[0].database, keys, clock, &mut |found| {
            seen.insert(found.key().clone());
            visit(found)
        })?;
        let unseen = tasks.iter().filter(|it| !seen.contains(&it.key));
        let (moving, absent): (Vec<_>, _) =
            unseen.partition(|it| self.layout.is_half_moved(&it.key));
        moving.into_iter().try_for_each(|it| visit(Found::Elsewhere(it.key.clone())))?;
        Ok(absent)
    }
}
