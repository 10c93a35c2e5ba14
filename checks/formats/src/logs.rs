//! Replays a cell's log on an empty table, and hashes what each entry does.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use huddle_state::{Applied, Command, State};
use huddle_store::Table;
use huddle_store::memory_disk::MemoryDisk;
use huddle_wire::CellId;
use huddle_wire::commit::shares::Outcome;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One cell's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Log {
    /// Where it comes from.
    pub name: String,
    cell: CellId,
    /// From index 1, each with a hash of its answer and of all changes to the table so far.
    pub entries: Vec<(Bytes, u32)>,
}

/// A cell that applies entries.
pub(crate) struct Replay {
    pub state: State,
    table: Box<dyn Table>,
    index: u64,
    /// The commits that have taken effect.
    pub done: usize,
}

impl Replay {
    pub fn new(cell: CellId) -> Self {
        let table = MemoryDisk::instant().open().table;
        Self { state: State::load(cell, &*table), table, index: 0, done: 0 }
    }

    /// The hash after the next entry, unless it panics.
    fn apply(&mut self, entry: &Bytes) -> Option<u32> {
        self.index += 1;
        let apply = || {
            let applied = Command::decode(entry)
                .map(|it| self.state.apply(&mut *self.table, self.index, it, &mut Vec::new()));
            self.done +=
                usize::from(matches!(applied, Some(Applied::Commit(Some(Outcome::Done { .. })))));
            let answer = match applied {
                Some(Applied::Commit(outcome)) => postcard::to_stdvec(&outcome),
                Some(Applied::Underweighed(_, work_bytes)) => postcard::to_stdvec(&work_bytes),
                _ => Ok(Vec::new()),
            };
            xxh3_64_with_seed(&answer.expect("an answer encodes"), self.state.format.hash) as u32
        };
        catch_unwind(AssertUnwindSafe(apply)).ok()
    }
}

impl Log {
    /// The log of these commands, and the cell at its end. None if one of them can't be applied.
    pub(crate) fn of(name: String, cell: CellId, commands: Vec<Bytes>) -> Option<(Self, Replay)> {
        let mut replay = Replay::new(cell);
        let entries = commands.into_iter().map(|it| replay.apply(&it).map(|hash| (it, hash)));
        Some((Self { name, cell, entries: entries.collect::<Option<_>>()? }, replay))
    }

    pub(crate) fn first_change(&self) -> Option<String> {
        let mut replay = Replay::new(self.cell);
        let (entry, _) = self.entries.iter().find(|it| replay.apply(&it.0) != Some(it.1))?;
        let command = catch_unwind(|| format!("{:?}", Command::decode(entry)));
        let command = command.unwrap_or_else(|_| "it is no longer decoded".into());
        Some(format!("entry {} of {} has another result: {command:.600}", replay.index, self.name))
    }
}
