//! Keeps the cells' logs and the routers' frames of a run, for the files of a frozen format.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_store::LogEntry;
use huddle_wire::CellId;
use huddle_wire::data::{Reply, Request};
use huddle_wire::rolling::Mark;

use crate::world::World;
use crate::{Options, foreign};

/// What one run logged and sent.
#[derive(Default)]
pub struct Recording {
    /// Each cell's entries by index: of the latest term that any replica was seen to have there.
    pub logs: BTreeMap<CellId, BTreeMap<u64, LogEntry>>,
    /// How far each cell got. Replaying its entries gives this, unless one of them wasn't the committed one.
    pub ends: BTreeMap<CellId, Mark>,
    /// What servers took on their data ports.
    pub requests: Vec<Request>,
    /// What they answered.
    pub replies: Vec<Reply>,
}

impl Recording {
    /// Runs a seed, whether or not it keeps the promises.
    pub fn of(seed: u64, options: Options) -> Self {
        let mut world = World::new(seed, options);
        world.foreign_folders = foreign::folders(world.scenario.founders.max(6));
        (world.recording, world.ends_with_surge) = (Some(Self::default()), false);
        _ = world.run();
        world.recording.unwrap_or_default()
    }

    /// The commands of a cell's entries, from the first to its end.
    pub fn commands(&self, cell: CellId) -> Vec<Bytes> {
        let command = |index| Some(self.logs.get(&cell)?.get(&index)?.command.clone());
        (1..=self.ends[&cell].index).map(|index| command(index).unwrap_or_default()).collect()
    }
}

impl World {
    pub fn record_log(&mut self, server: usize) {
        let cell = self.servers[server].node.as_ref().and_then(|it| it.cell());
        let cell = cell.filter(|_| self.recording.is_some() && !self.is_foreign(server));
        let Some((cell, recording)) = cell.zip(self.recording.as_mut()) else { return };
        let log = recording.logs.entry(cell.id()).or_default();
        for entry in cell.replica().unapplied(0) {
            if log.get(&entry.index).is_none_or(|it| it.term < entry.term) {
                log.insert(entry.index, entry.clone());
            }
        }
        let end = recording.ends.entry(cell.id()).or_default();
        *end = cell.marks().into_iter().fold(*end, Mark::max);
    }
}
