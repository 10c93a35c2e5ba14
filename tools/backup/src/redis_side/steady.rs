//! Fails a single pass over a Redis if that wasn't one and the same from its start to its end.

use std::time::Duration;

use anyhow::Context;

use super::heirs::Heirs;
use super::history::{History, Upheaval};
use super::landmarks::Landmarks;
use super::layout::Layout;
use super::source::Source;
use crate::snapshot::repeat_during;

/// Guessed: a replica is seen before it can be promoted, and a swap before it is undone.
const INTERVAL: Duration = Duration::from_millis(250);

/// What a pass does with Redis's keys. To one that reads, a flush is just many deletes.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Read,
    Write,
}

enum Evidence {
    Told(History, Heirs),
    Seen(Landmarks),
}

pub fn while_steady<T>(
    layout: &Layout,
    usage: Use,
    work: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut nodes = Vec::new();
    for node in layout.nodes() {
        let mut source = layout.connect_unchanged(node)?;
        let evidence = match History::ask(source.connection())? {
            Some(history) => Evidence::Told(history, Heirs::default()),
            None => Evidence::Seen(Landmarks::find(&mut source, layout.entry.database)?),
        };
        nodes.push((source, evidence));
    }
    let mut look = || nodes.iter_mut().try_for_each(|(source, it)| it.renew(source, usage));
    let mut failure = None;
    let chore = || failure = failure.take().or_else(|| look().err());
    let result = repeat_during(INTERVAL, chore, work)?;
    layout.check_unchanged()?;
    failure.map_or_else(look, Err).context("Redis has changed meanwhile")?;
    if let (false, [(_, Evidence::Told(history, heirs))]) = (layout.is_cluster(), &nodes[..]) {
        heirs.check(&layout.entry, history)?;
    }
    Ok(result)
}

impl Evidence {
    fn renew(&mut self, source: &mut Source, usage: Use) -> anyhow::Result<()> {
        match self {
            Self::Seen(landmarks) => landmarks.check(source),
            Self::Told(history, heirs) => {
                heirs.note(history);
                let earlier = std::mem::replace(history, History::demand(source.connection())?);
                let matters = |it: &Upheaval| usage == Use::Write || *it != Upheaval::Flushed;
                history.since(&earlier).filter(matters).map_or(Ok(()), |it| Err(it.into()))
            }
        }
    }
}
