//! One state of the model: three cells' tables, all that their leaders may propose, and what must hold of them.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_commands::{Stored, is_placeholder};
use huddle_store::{Lookup, Table};
use huddle_wire::commit::shares::{Outcome, Verdict};
use huddle_wire::moves::{Decision, Handover, OfferId, Payload, StagedContents};
use huddle_wire::policy::PlacementTag;
use huddle_wire::{CellId, MoveId, Redirect, Slot};

use super::pairs::Pairs;
use super::{CELLS, KEY, ROOM_BYTES, SETTING, SHARE, SHARED_VALUE, SLOTS, commit_id, value_after};
use crate::layout::table_key;
use crate::{
    Applied, Command, CommitCommand, ItemKey, Location, Record, Section, State, Step,
    settled_pointer,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Cluster {
    tables: [Pairs; 3],
    indexes: [u64; 3],
    /// Entries that a cell's leader may propose at any time from now on, encoded.
    pub proposals: BTreeSet<(CellId, Bytes)>,
    pub settled: BTreeSet<MoveId>,
    pub repointed_epochs: BTreeSet<u64>,
    pub proofs: BTreeSet<MoveId>,
    /// What a read must return.
    pub latest: Option<u8>,
    pub moves: u8,
    pub writes: u8,
    pub handovers: u8,
    pub stagings: u8,
    pub prepares: u8,
    /// Where the share was first prepared, and by which entry.
    pub prepared: Option<(CellId, u64)>,
    is_decided: bool,
    /// Whether the share was committed while the key was absent.
    is_created_by_share: bool,
}

impl Cluster {
    pub fn state(&self, cell: CellId) -> (State, &Pairs) {
        let table = &self.tables[usize::from(cell.0)];
        (State::load(cell, table), table)
    }

    pub fn apply(&mut self, cell: CellId, command: Command) -> Applied {
        let at = usize::from(cell.0);
        let (before, index) = (self.tables[at].clone(), self.indexes[at] + 1);
        let keeps_index = match &command {
            Command::Round(steps) => matches!(steps[0], Step::Settle { .. }),
            Command::ReleaseSlots { .. } => self.is_locked(cell),
            other => matches!(other, Command::Commit(_)),
        };
        let applied = self.state(cell).0.apply(&mut self.tables[at], index, command, &mut vec![]);
        // Each write is a new commit, so its outcome needn't be kept.
        self.tables[at].delete(&table_key(Section::Outcomes, commit_id(cell, 0).lane));
        // Nor need the date for watches, since there are none.
        self.tables[at].delete(&table_key(Section::LastUnrecorded, ()));
        // Only an index that ends up stored can matter, and counting others would never end.
        if keeps_index && self.tables[at] != before {
            self.indexes[at] = index;
        }
        applied
    }

    fn may_propose(&mut self, cell: CellId, step: Step) {
        self.proposals.insert((cell, Command::Round(vec![step]).encode()));
    }

    /// Applies an entry, and sends what a leader sends after it.
    pub fn run(&mut self, cell: CellId, command: Command) {
        let (index, was_locked) = (self.indexes[usize::from(cell.0)], self.is_locked(cell));
        match (self.apply(cell, command.clone()), command) {
            (Applied::Steps(mut steps), _) => self.follow_up(cell, steps.remove(0)),
            (Applied::Commit(outcome), Command::Commit(command)) => match (command, outcome) {
                (CommitCommand::Decide { share, .. }, Some(Outcome::Done { .. })) => {
                    (self.latest, self.writes) = (value_after(&share), self.writes + 1);
                }
                (CommitCommand::Prepare { .. }, Some(Outcome::Done { index, .. })) => {
                    self.prepares += u8::from(!was_locked);
                    self.prepared.get_or_insert((cell, index));
                }
                (CommitCommand::KeepPlaces { .. }, _) => self.writes += 1,
                (CommitCommand::Expire { .. }, _)
                    if self.indexes[usize::from(cell.0)] > index
                        && self.ask(cell, None) == Ok(None) =>
                {
                    (self.latest, self.writes) = (None, self.writes + 1);
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// Some other cell decides the share's commit, or cancels it.
    pub fn decide(&mut self, is_committed: bool) -> Option<()> {
        let (cell, prepared_at) = self.prepared.filter(|_| !self.is_decided)?;
        self.is_decided = true;
        self.is_created_by_share = is_committed && self.latest.is_none();
        self.latest = if is_committed { Some(SHARED_VALUE) } else { self.latest };
        let verdict = if is_committed {
            Verdict::Commit {
                prepared_at,
                decided_at: 1,
                time: SETTING.wall_time,
                expiry_seen: Default::default(),
            }
        } else {
            Verdict::Abort
        };
        let settle = Command::Commit(CommitCommand::Settle { id: SHARE, verdict });
        self.proposals.insert((cell, settle.encode()));
        Some(())
    }

    fn is_locked(&self, cell: CellId) -> bool {
        self.state(cell).0.shares.locks().has(KEY)
    }

    fn follow_up(&mut self, cell: CellId, step: Applied) {
        match step {
            Applied::Staged { source, number: Some(number), .. } => {
                self.stagings += 1;
                self.ask_for_release(source, MoveId { target: cell, number });
            }
            Applied::Decided(id) | Applied::PartReleased(id, _) => self.announce(cell, id),
            Applied::PartKept { number, is_kept: true } => {
                let source = self.state(cell).0.incoming[&number].source;
                self.announce(source, MoveId { target: cell, number });
            }
            Applied::Settled(number) => self.tell_home(MoveId { target: cell, number }),
            Applied::Repointed { keys, .. } => {
                self.repointed_epochs.extend(keys.iter().map(|(_, epoch)| epoch));
            }
            _ => {}
        }
    }

    /// Sends an offer, which no log hears of until it is staged.
    pub fn offer(
        &mut self,
        source: CellId,
        target: CellId,
        reserve_bytes: Option<u64>,
    ) -> Option<()> {
        let payload = if let Some(reserve_bytes) = reserve_bytes {
            self.handovers += 1;
            Payload::Slots(Handover { slots: SLOTS, reserve_bytes })
        } else {
            self.moves += 1;
            let ((state, table), key) = (self.state(source), Bytes::from_static(KEY));
            Payload::Items(vec![state.offered(table, &key, PlacementTag::default())?])
        };
        let stage = Step::Stage { source, offer: OfferId(0), payload, room_bytes: ROOM_BYTES };
        self.may_propose(target, stage);
        Some(())
    }

    /// The source's leader may grant the request, or cancel the move.
    fn ask_for_release(&mut self, source: CellId, id: MoveId) {
        let (request, contents) = self.state(id.target).0.release_request(id.number);
        let release = |items| Step::Release { request, items, granted_total: 9 };
        self.may_propose(source, release(Vec::new()));
        match contents {
            StagedContents::Items(items) => self.may_propose(source, release(items)),
            StagedContents::Slots(handover) => {
                self.proposals
                    .insert((source, Command::ReleaseSlots { request, handover }.encode()));
            }
        }
    }

    fn announce(&mut self, source: CellId, id: MoveId) {
        let decision = self.state(source).0.decision(id).expect("it is decided");
        if let Decision::SlotsInParts { parts, .. } = decision
            && let (number, part) = (id.number, self.state(id.target).0.parts_kept(id.number))
            && parts != Some(part)
        {
            return match State::released_part(self.state(source).1, id, part) {
                Some(pointers) => {
                    let epoch_floor = self.state(source).0.totals.epoch_floor;
                    self.may_propose(
                        id.target,
                        Step::KeepPart { number, part, pointers, epoch_floor },
                    )
                }
                None => self.may_propose(source, Step::ReleaseShortPart { id, part }),
            };
        }
        if decision == Decision::Items(vec![0]) {
            self.proofs.insert(id);
        }
        self.may_propose(id.target, Step::Settle { number: id.number, decision });
    }

    fn tell_home(&mut self, id: MoveId) {
        self.settled.insert(id);
        for (source, home) in CELLS.into_iter().flat_map(|source| CELLS.map(|home| (source, home)))
        {
            let (state, _) = self.state(source);
            for (key, epoch) in state.outgoing.get(&id).iter().flat_map(|open| &open.released) {
                let pointers = vec![(key.clone(), settled_pointer(id.target, *epoch))];
                self.may_propose(home, Step::Repoint { source, pointers });
            }
        }
    }

    pub fn proofs_for(&self, cell: CellId) -> impl Iterator<Item = Option<MoveId>> {
        self.proofs.iter().filter(move |id| id.target == cell).copied().map(Some).chain([None])
    }

    /// What a cell answers: a value or its absence, or where to ask.
    fn ask(&self, cell: CellId, proof: Option<MoveId>) -> Result<Option<u8>, Redirect> {
        let (state, table) = self.state(cell);
        let record = State::copy_of_record(table, ItemKey::new(KEY));
        let owned = record.as_deref().map(Record::decode).and_then(Record::owned);
        let item = match (owned, state.find_unowned(table, ItemKey::new(KEY), proof)) {
            (Some(item), _) | (None, Location::Released(_, item)) => item,
            (None, Location::Absent) => return Ok(None),
            (None, Location::Elsewhere(redirect)) => return Err(redirect),
        };
        let value = item.value.filter(|value| !is_placeholder(value));
        Ok(value.map(|value| Stored::parse(value).payload[0]))
    }

    pub fn home(&self) -> Option<CellId> {
        CELLS.into_iter().find(|&cell| self.state(cell).0.slots.is_home(Slot(0)))
    }

    pub fn every_answer_is_the_latest(&self) -> bool {
        let is_right = |cell, proof| self.ask(cell, proof).ok().is_none_or(|it| it == self.latest);
        let mut unlocked = CELLS.into_iter().filter(|&cell| !self.is_locked(cell));
        unlocked.all(|cell| self.proofs_for(cell).all(|proof| is_right(cell, proof)))
    }

    pub fn has_one_owner(&self) -> bool {
        let key = ItemKey::new(KEY);
        let holds =
            |cell| State::header(self.state(cell).1, key).is_some_and(|it| it.owned().is_some());
        let was_released = |&&id: &&MoveId| self.state(id.target).0.staged(id, KEY).is_some();
        let owners = CELLS.into_iter().filter(|&cell| holds(cell)).count()
            + self.proofs.iter().filter(was_released).count();
        // A committed share stands for the key that it creates, until it is settled.
        let is_in_share = self.is_created_by_share
            && self.prepared.is_some_and(|(cell, index)| {
                let state = self.state(cell).0;
                !holds(cell) && state.shares.prepared().values().any(|it| it.index == index)
            });
        match owners + usize::from(is_in_share) {
            0 => self.latest.is_none(),
            owners => owners == 1,
        }
    }

    pub fn is_found_from_home(&self) -> bool {
        let Some(home) = self.home() else { return true };
        let (mut cell, mut proof) = (home, None);
        for _ in 0..=self.moves + 1 {
            match self.ask(cell, proof) {
                Ok(_) => return true,
                Err(Redirect::Moved { cell: next, proof: shown }) => (cell, proof) = (next, shown),
                Err(_) => return false,
            }
        }
        false
    }

    pub fn leaves_nothing_behind(&self) -> bool {
        let states = CELLS.map(|cell| self.state(cell).0);
        let is_clean = |state: &State| {
            state.incoming.is_empty() && state.totals.staged_bytes == state.shares.reserved_bytes()
        };
        let moved: u64 = states.iter().map(|state| state.totals.permits.moved_total).sum();
        let have_all_settled = self.settled.len() == usize::from(self.stagings);
        moved == self.proofs.len() as u64 && (!have_all_settled || states.iter().all(is_clean))
    }

    pub fn lists_just_the_displaced_items(&self) -> bool {
        CELLS.into_iter().all(|cell| {
            let ((state, table), key) = (self.state(cell), ItemKey::new(KEY));
            let header = State::header(table, key);
            let is_owned = header.is_some_and(|it| it.owned().is_some());
            let is_listed = |index| key.within(index, |name| table.get(name).is_some());
            is_listed(Section::Displaced) == (is_owned && !state.keeps_directory(key))
                && is_listed(Section::Homing) <= is_listed(Section::Displaced)
        })
    }

    pub fn was_recreated_after_a_move(&self) -> bool {
        let floor = |cell| self.state(cell).0.totals.epoch_floor;
        self.latest.is_some() && CELLS.into_iter().any(|cell| floor(cell) > 1)
    }
}
