//! A cell's part in flushes. `huddle_wire::flush` explains the protocol.
//!
//! Invariant: once a flush is marked, no further item becomes doomed by it. So one pass over the records finds them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_store::Table;
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::flush::FlushId;
use huddle_wire::keyspace::Database;
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, ItemHeader, ItemKey, Section};
use super::{Applier, Phase, State};

/// Any more wait for their hold. Guessed.
const OPEN_MAX: usize = 1024;
/// So many are remembered, for callers that have yet to ask. Derived: all that can end at once.
const SWEPT_MAX: usize = OPEN_MAX;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Flushes {
    pub open: BTreeMap<FlushId, Flush>,
    /// The oldest comes first.
    pub swept: VecDeque<FlushId>,
    #[serde(skip)]
    decisions: Decisions,
    #[serde(skip)]
    untold: BTreeMap<FlushId, BTreeSet<CellId>>,
}

/// It is stored apart, since format 9 lacks it.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Decisions {
    /// The deciding cell of each hold that isn't marked. One of format 9 has none, and stops no commit.
    deciders: BTreeMap<FlushId, CellId>,
    /// The latest that were given up. The oldest comes first.
    lapsed: VecDeque<FlushId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flush {
    /// None stands for all.
    database: Option<Database>,
    pub held_at: u64,
    pub marked_at: Option<u64>,
}

/// A log entry of a flush. One that comes out of turn does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FlushCommand {
    /// Only logs of format 9 hold this, and `OldGiveUpHold`.
    OldHold(FlushId, Option<Database>),
    Mark {
        id: FlushId,
        held_at: u64,
    },
    OldGiveUpHold(FlushId),
    /// Deletes those of these items that are doomed.
    Delete(Vec<Bytes>),
    /// No item is left that was doomed by a mark up to this entry.
    Swept {
        through: u64,
    },
    Hold {
        id: FlushId,
        database: Option<Database>,
        decider: CellId,
    },
    /// Gives it up for good, unless it is marked. Its hold may be yet to come.
    Lapse(FlushId),
    /// The deciding cell's mark. A sealed cell gives the flush up instead, since it may leave before `others` hear of it.
    Decide {
        id: FlushId,
        held_at: u64,
        others: BTreeSet<CellId>,
    },
    /// Another cell has marked it. So does this one, if it holds, and else it never will.
    Hear(FlushId),
    /// All the others have logged that.
    Told(FlushId),
}

impl Flush {
    pub fn covers(&self, database: Database) -> bool {
        self.database.is_none_or(|own| own == database)
    }
}

impl Flushes {
    pub(super) fn load(table: &dyn Table) -> Self {
        let decisions = layout::load(table, Section::FlushDecisions, ()).unwrap_or_default();
        let untold = layout::load_all(table, Section::UntoldFlushes);
        Self { decisions, untold, ..layout::load(table, Section::Flushes, ()).unwrap_or_default() }
    }

    /// The holds that await their marks, each with its deciding cell.
    pub fn deciders(&self) -> &BTreeMap<FlushId, CellId> {
        &self.decisions.deciders
    }

    /// The flushes that this cell has decided, each with the other cells that held, until all of those have heard.
    pub fn untold(&self) -> &BTreeMap<FlushId, BTreeSet<CellId>> {
        &self.untold
    }

    pub fn is_marked(&self, id: FlushId) -> bool {
        let has_ended = || self.swept.contains(&id) || self.untold.contains_key(&id);
        self.open.get(&id).map_or_else(has_ended, |it| it.marked_at.is_some())
    }

    pub fn has_lapsed(&self, id: FlushId) -> bool {
        !self.open.contains_key(&id) && self.decisions.lapsed.contains(&id)
    }

    /// Whether this is no time for a share of a commit that has others. One of those might fall on the other side of
    /// its own cell's mark.
    pub(super) fn stop_share(&self, commit: &Commit) -> bool {
        self.hold_keys_of(commit) && !planted::is_on(Bug::CommitAcrossFlush)
    }

    /// Whether a flush that awaits its mark covers any key of the commit.
    pub fn hold_keys_of(&self, commit: &Commit) -> bool {
        let mut holds = self.deciders().keys().map(|id| self.open[id]);
        holds.any(|hold| commit.keys().any(|key| hold.covers(Database::of(key))))
    }

    fn begin_hold(&mut self, id: FlushId, database: Option<Database>, held_at: u64) {
        if self.has_room() && !self.swept.contains(&id) {
            self.open.entry(id).or_insert(Flush { database, held_at, marked_at: None });
        }
    }

    fn of(&self, key: &[u8]) -> impl Iterator<Item = &Flush> {
        self.open.values().filter(move |flush| flush.covers(Database::of(key)))
    }

    /// Whether the key may neither come nor go.
    pub(super) fn hold(&self, key: &[u8]) -> bool {
        self.of(key).any(|flush| flush.marked_at.is_none())
    }

    /// Whether what the entry at `index` has made of the key is to be deleted.
    #[inline]
    pub(super) fn doom_write(&self, key: &[u8], index: u64) -> bool {
        !self.open.is_empty() && self.of(key).any(|flush| flush.marked_at > Some(index))
    }

    #[inline]
    pub fn doom(&self, key: &[u8], item: ItemHeader) -> bool {
        item.exists && self.doom_write(key, item.version)
    }

    pub fn has_room(&self) -> bool {
        self.open.len() + self.untold.len() < OPEN_MAX
    }
}

impl Applier<'_> {
    pub(super) fn flush(&mut self, command: FlushCommand) {
        let flushes = &mut self.state.flushes;
        match command {
            FlushCommand::Decide { id, .. }
                if self.state.totals.phase == Phase::Sealed
                    && !planted::is_on(Bug::LeaveWithUntoldMark) =>
            {
                return self.flush(FlushCommand::Lapse(id));
            }
            FlushCommand::Decide { id, held_at, others } => {
                let is_due = |it: &Flush| it.held_at == held_at && it.marked_at.is_none();
                if flushes.open.get(&id).is_some_and(is_due)
                    && !planted::is_on(Bug::LeaveWithUntoldMark)
                {
                    layout::save(self.table, Section::UntoldFlushes, id, &others);
                    flushes.untold.insert(id, others);
                }
                return self.flush(FlushCommand::Mark { id, held_at });
            }
            FlushCommand::Hear(id) => {
                let mark = |it: &Flush| FlushCommand::Mark { id, held_at: it.held_at };
                let command = flushes.open.get(&id).map_or(FlushCommand::Lapse(id), mark);
                return self.flush(command);
            }
            FlushCommand::Told(id) => {
                flushes.untold.remove(&id);
                return layout::remove(self.table, Section::UntoldFlushes, id);
            }
            FlushCommand::Hold { id, .. } | FlushCommand::Lapse(id)
                if flushes.has_lapsed(id) || flushes.is_marked(id) =>
            {
                return;
            }
            FlushCommand::Hold { id, database, decider } => {
                flushes.begin_hold(id, database, self.index);
                flushes.decisions.deciders.entry(id).or_insert(decider);
            }
            FlushCommand::Lapse(id) => {
                flushes.open.remove(&id);
                let lapsed = &mut flushes.decisions.lapsed;
                lapsed.push_back(id);
                lapsed.drain(..lapsed.len().saturating_sub(SWEPT_MAX));
            }
            FlushCommand::OldHold(id, database) => flushes.begin_hold(id, database, self.index),
            FlushCommand::Mark { id, held_at } => {
                if let Some(flush) = flushes.open.get_mut(&id).filter(|it| it.held_at == held_at) {
                    flush.marked_at.get_or_insert(self.index);
                }
            }
            FlushCommand::OldGiveUpHold(id) => {
                flushes.open.retain(|&own, flush| own != id || flush.marked_at.is_some());
            }
            FlushCommand::Delete(keys) => {
                for key in keys.iter().map(|key| ItemKey::new(key)) {
                    let item = State::header(self.table, key).and_then(Header::owned);
                    self.delete_if_doomed(key, item);
                }
                return;
            }
            FlushCommand::Swept { through } => {
                let Flushes { open, swept, .. } = flushes;
                let ended =
                    open.extract_if(.., |_, it| it.marked_at.is_some_and(|at| at <= through));
                swept.extend(ended.map(|(id, _)| id));
                swept.drain(..swept.len().saturating_sub(SWEPT_MAX));
            }
        }
        let Flushes { open, decisions, .. } = &mut self.state.flushes;
        decisions.deciders.retain(|id, _| open.get(id).is_some_and(|it| it.marked_at.is_none()));
        layout::save(self.table, Section::FlushDecisions, (), decisions);
        layout::save(self.table, Section::Flushes, (), &self.state.flushes);
    }

    /// Says whether it did. A share that holds the key may rely on the item, and so may a backup's cut.
    #[inline]
    pub(super) fn delete_if_doomed(&mut self, key: ItemKey<'_>, item: Option<ItemHeader>) -> bool {
        let deletes = item.is_some_and(|item| self.state.flushes.doom(key.bytes, item))
            && !self.state.shares.locks().has(key.bytes)
            && !self.state.awaits_confirmation();
        if deletes {
            self.store(key, item, None, None);
        }
        deletes
    }
}
