//! Checks every interleaving of two commits that each change a key in two cells.
//!
//! Any request may be repeated, at any later time. The deciding cell may be asked to cancel a commit at
//! any moment, and to forget its outcomes. Moves are left to the model of one key.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::Stored;
use huddle_commands::operations::steps_of;
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{Outcome, Prepared, Share, ShareId, Verdict};
use huddle_wire::item::{Expiry, Operation};
use stateright::{Checker, Model, Property};

use super::{KEY, Pairs, ROOM_BYTES, SETTING, SLOTS, commit_id};
use crate::{Applied, Capacity, Command, CommitCommand, ItemKey, Record, Sharing, State};

const PREPARING: usize = 0;
const DECIDING: usize = 1;
/// Each commit may be prepared once, and one of them again.
const PREPARES_MAX: u8 = 3;

#[derive(Clone, Copy)]
struct Bounds {
    /// Whether the commits overwrite their keys, and so share their locks. Otherwise they append.
    overwrites: bool,
    bug: Option<Bug>,
}

/// Both cells have a key of the same name, which is all one to them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cells {
    tables: [Pairs; 2],
    indexes: [u64; 2],
    /// Entries that a cell's leader may propose at any time from now on, encoded.
    proposals: BTreeSet<(usize, Bytes)>,
    /// The commits that have taken effect, in order.
    committed: Vec<u8>,
    /// Those whose router has heard that its share is prepared, and those that were found cancelled.
    heard: BTreeSet<u8>,
    cancelled: BTreeSet<u8>,
    prepares: u8,
    has_forgotten: bool,
}

fn share_id(commit: u8) -> ShareId {
    ShareId { commit: commit_id(CellId(DECIDING as u16), commit), number: 0 }
}

impl Cells {
    fn state(&self, cell: usize) -> State {
        State::load(CellId(cell as u16), &self.tables[cell])
    }

    fn apply(&mut self, cell: usize, command: Command) -> Applied {
        let (before, index) = (self.tables[cell].clone(), self.indexes[cell] + 1);
        let applied = self.state(cell).apply(&mut self.tables[cell], index, command, &mut vec![]);
        self.indexes[cell] += u64::from(self.tables[cell] != before);
        applied
    }

    fn may_propose(&mut self, cell: usize, command: CommitCommand) {
        self.proposals.insert((cell, Command::Commit(command).encode()));
    }

    /// None while it is locked.
    fn value(&self, cell: usize) -> Option<Vec<u8>> {
        let record = State::copy_of_record(&self.tables[cell], ItemKey::new(KEY));
        let value = record.as_deref().map(Record::decode).and_then(Record::value);
        let payload = value.map(|it| Stored::parse(it).payload.to_vec()).unwrap_or_default();
        (!self.state(cell).shares.locks().has(KEY)).then_some(payload)
    }
}

impl Bounds {
    fn share(&self, commit: u8) -> Share {
        let operation = match self.overwrites {
            true => Operation::set(vec![commit], Expiry::Never),
            false => Operation::Append(vec![commit].into()),
        };
        Share {
            commit: Commit::of(steps_of(&Bytes::from_static(KEY), &operation)),
            ..Share::default()
        }
    }

    /// Applies an entry, and sends what a leader or a router may send after it.
    fn run(&self, cells: &mut Cells, cell: usize, command: CommitCommand) {
        let next_index = cells.indexes[cell] + 1;
        let Applied::Commit(outcome) = cells.apply(cell, Command::Commit(command.clone())) else {
            return;
        };
        match (command, outcome) {
            (CommitCommand::Prepare { id, .. }, Some(Outcome::Done { index, .. })) => {
                let commit = id.commit.lane.1 as u8;
                cells.prepares += u8::from(index == next_index);
                if cells.heard.insert(commit) {
                    let prepared =
                        vec![Prepared { number: 0, cell: CellId(PREPARING as u16), index }];
                    let (id, share) = (id.commit, self.share(commit));
                    cells.may_propose(
                        DECIDING,
                        CommitCommand::Decide { id, share, prepared, setting: SETTING },
                    );
                }
            }
            (CommitCommand::Decide { id, .. }, Some(Outcome::Done { index, .. }))
                if index == next_index =>
            {
                cells.committed.push(id.lane.1 as u8);
            }
            (CommitCommand::Cancel(id), Some(Outcome::Cancelled)) => {
                _ = cells.cancelled.insert(id.lane.1 as u8)
            }
            (CommitCommand::Settle { id, verdict: Verdict::Commit { .. } }, _) => {
                cells.may_propose(DECIDING, CommitCommand::Confirm(vec![id]));
            }
            _ => {}
        }
        for id in [0, 1].map(share_id) {
            if let Some(verdict) = cells.state(DECIDING).outcomes.verdict(id) {
                cells.may_propose(PREPARING, CommitCommand::Settle { id, verdict });
            }
        }
    }
}

impl Model for Bounds {
    type State = Cells;
    /// None forgets all outcomes so far.
    type Action = Option<(usize, Bytes)>;

    fn init_states(&self) -> Vec<Cells> {
        let mut cells = Cells::default();
        for cell in [PREPARING, DECIDING] {
            let capacity = Capacity { serial: 0, bytes: ROOM_BYTES };
            cells.apply(cell, Command::Found { slots: Some(SLOTS), capacity });
        }
        for commit in [0, 1] {
            let (id, share) = (share_id(commit), self.share(commit));
            let sharing = if self.overwrites {
                Sharing::Overwriters(id.commit.decider)
            } else {
                Sharing::Nobody
            };
            cells.may_propose(
                PREPARING,
                CommitCommand::Prepare { id, share, sharing, setting: SETTING },
            );
            cells.may_propose(DECIDING, CommitCommand::Cancel(id.commit));
        }
        vec![cells]
    }

    fn actions(&self, cells: &Cells, actions: &mut Vec<Self::Action>) {
        actions.extend(cells.proposals.iter().cloned().map(Some));
        actions.extend((!cells.has_forgotten).then_some(None));
    }

    fn next_state(&self, cells: &Cells, action: Self::Action) -> Option<Cells> {
        planted::plant(self.bug);
        let mut next =
            Cells { has_forgotten: cells.has_forgotten || action.is_none(), ..cells.clone() };
        match action.map(|(cell, entry)| (cell, Command::decode(&entry))) {
            Some((cell, Some(Command::Commit(command)))) => self.run(&mut next, cell, command),
            _ => self.run(
                &mut next,
                DECIDING,
                CommitCommand::Forget { through: cells.indexes[DECIDING] },
            ),
        }
        (next.prepares <= PREPARES_MAX && next.committed.len() <= 3 && next != *cells)
            .then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("whole, once and in order", |bounds: &Self, it: &Cells| {
                let first =
                    if bounds.overwrites { it.committed.len().saturating_sub(1) } else { 0 };
                let is_once = BTreeSet::from_iter(&it.committed).len() == it.committed.len();
                is_once
                    && it.cancelled.iter().all(|commit| !it.committed.contains(commit))
                    && [PREPARING, DECIDING]
                        .iter()
                        .flat_map(|&cell| it.value(cell))
                        .all(|value| value == it.committed[first..])
            }),
            Property::always("no room is left over", |_, it: &Cells| {
                let state = it.state(PREPARING);
                state.totals.staged_bytes == state.shares.reserved_bytes()
            }),
            Property::sometimes("both end, and are forgotten", |_, it: &Cells| {
                let is_clean =
                    it.value(PREPARING).is_some() && it.state(DECIDING).outcomes.count() == 0;
                it.committed.len() == 2 && it.prepares == PREPARES_MAX && is_clean
            }),
        ]
    }
}

#[test]
fn two_commits_take_effect_whole_once_and_in_one_order() {
    for overwrites in [false, true] {
        Bounds { overwrites, bug: None }.checker().spawn_dfs().join().assert_properties();
    }
}

#[test]
#[cfg(debug_assertions)]
fn bugs_in_deciding_settling_and_forgetting_are_caught() {
    for bug in [
        Bug::RepeatUnknownWrite,
        Bug::RunForgottenCommit,
        Bug::DecideCancelledCommit,
        Bug::SettleLateCopy,
        Bug::SettleInAnyOrder,
    ] {
        let checker = Bounds { overwrites: bug == Bug::SettleInAnyOrder, bug: Some(bug) }.checker();
        checker.spawn_dfs().join().assert_any_discovery("whole, once and in order");
    }
}
