//! Fails a single pass over a Redis if that wasn't one and the same from its start to its end.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};

use super::heirs::Heirs;
use super::history::History;
use super::layout::Layout;
use super::other_huddle;
use super::source::Source;
use crate::link::Cluster;
use crate::snapshot::repeat_during;

/// Guessed: a replica is seen before it can be promoted, and a swap before it is undone.
const INTERVAL: Duration = Duration::from_millis(250);

/// Tells a pass that it has failed already.
#[derive(Default)]
pub struct Alarm(AtomicBool);

#[derive(Debug, thiserror::Error)]
#[error("Redis has changed meanwhile")]
struct Changed;

impl Alarm {
    /// A pass that returns this error is reported with what has happened to Redis.
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), Changed);
        Ok(())
    }
}

struct Watched {
    source: Source,
    history: History,
    heirs: Heirs,
}

pub fn while_steady<T>(
    layout: &Layout,
    own: &Cluster,
    work: impl FnOnce(&Alarm) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut nodes = Vec::new();
    for node in layout.nodes() {
        let source = layout.connect_unchanged(node)?;
        let is_huddle = other_huddle::is_at(&source, &own.id);
        // Another Huddle has no history to give.
        let history = match is_huddle.with_context(|| layout.address(node).refusal())? {
            true => None,
            false => Some(History::demand(source.connection())?),
        };
        nodes.extend(history.map(|history| Watched { source, history, heirs: Heirs::default() }));
    }
    if !nodes.is_empty() {
        Heirs::check_rights(layout)?;
    }
    let mut look = || nodes.iter_mut().try_for_each(Watched::renew);
    let (mut failure, alarm) = (None, Alarm::default());
    let chore = || {
        failure = failure.take().or_else(|| look().err());
        alarm.0.store(failure.is_some(), Ordering::Relaxed);
    };
    let result = match repeat_during(INTERVAL, chore, || work(&alarm)) {
        Err(error) if !error.is::<Changed>() => return Err(error),
        result => result,
    };
    layout.check_unchanged()?;
    failure.map_or_else(look, Err).context(Changed)?;
    if let (false, [Watched { history, heirs, .. }]) = (layout.is_cluster(), &nodes[..]) {
        heirs.check(&layout.entry, history)?;
    }
    result
}

impl Watched {
    fn renew(&mut self) -> anyhow::Result<()> {
        let Self { source, history, heirs } = self;
        heirs.note(history);
        let earlier = std::mem::replace(history, History::demand(source.connection())?);
        ensure!(
            history.debugs <= earlier.debugs,
            "a client has run DEBUG, and so may have reloaded an older file"
        );
        history.since(&earlier).map_or(Ok(()), |it| Err(it.into()))
    }
}
