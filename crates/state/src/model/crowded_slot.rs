//! How much of a crowded slot's handover is done in one log entry, while all other work waits.

use std::ops::Range;

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::commit::shares::{ShareId, Verdict};
use huddle_wire::moves::{Decision, Handover, OfferId, Payload};
use huddle_wire::recovery::{Progress, RecoveryStep};
use huddle_wire::{CellId, KeyHash, MoveId, SlotRange};

use super::pairs::Pairs;
use crate::home::WHOLE_RESERVE_BYTES_MAX;
use crate::{
    Capacity, Command, CommitCommand, PART_KEYS_MAX, ReconcileCommand, RecoveryCommand, Section,
    Sharing, State, Step, scan_keys,
};

const KEYS: usize = 36_000;
const ID: MoveId = MoveId { target: CellId(1), number: 1 };

pub(super) struct Cell {
    pub state: State,
    pub table: Pairs,
    /// The most pairs that one entry has added to the table, or taken from it.
    most_changed: usize,
}

impl Cell {
    pub fn found(id: CellId, slots: Option<SlotRange>) -> Self {
        let table = Pairs::default();
        let mut cell = Self { state: State::load(id, &table), table, most_changed: 0 };
        cell.apply(Command::Found { slots, capacity: Capacity { serial: 1, bytes: 1 << 40 } });
        cell
    }

    fn pairs(&self) -> usize {
        let mut count = 0;
        self.table.scan(&[], &mut |_, _| {
            count += 1;
            true
        });
        count
    }

    pub fn apply(&mut self, command: Command) {
        let before = self.pairs();
        self.state.apply(&mut self.table, 1, command, &mut Vec::new());
        self.most_changed = self.most_changed.max(self.pairs().abs_diff(before));
    }

    pub fn recover(&mut self, command: RecoveryCommand) {
        self.apply(Command::Recover(command));
    }

    fn sweep(&mut self) {
        while self.state.is_sweeping() || self.state.has_unreleased_parts() {
            self.recover(RecoveryCommand::Sweep);
            // As after a restart.
            self.state = State::load(self.state.id, &self.table);
        }
    }

    /// Begins the recovery with this serial, in which cell 9 announces these keys.
    fn note(&mut self, serial: u32, announced: Range<usize>) {
        self.recover(RecoveryCommand::Stop { lost: vec![CellId(7); serial as usize] });
        self.sweep();
        for numbers in Vec::from_iter(announced).chunks(512) {
            let keys = numbers.iter().map(|&number| (colliding_key(number), 1)).collect();
            self.recover(RecoveryCommand::Note { serial, owner: CellId(9), keys });
        }
        self.recover(RecoveryCommand::Finish(Progress {
            serial,
            finished: RecoveryStep::Announce,
        }));
    }

    fn rebuild_part(&mut self, serial: u32) {
        self.recover(RecoveryCommand::RebuildPart { serial, slots: slots(), handover_count: 9 });
        self.state = State::load(self.state.id, &self.table);
    }

    pub fn count(&self, section: Section) -> usize {
        let mut count = 0;
        scan_keys(&self.table, section, KeyHash(0), |_, _| {
            count += 1;
            true
        });
        count
    }

    fn assert_entries_were_small(&self) {
        assert!(self.most_changed <= 4 * PART_KEYS_MAX, "one entry touched every key");
    }
}

/// Eight bytes of XXH3's public secret make it ignore the next eight.
fn colliding_key(number: usize) -> Bytes {
    let secret = b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe";
    [&secret[..], &number.to_le_bytes(), &[b'x'; 224]].concat().into()
}

fn slots() -> SlotRange {
    let slot = KeyHash::of(&colliding_key(0)).slot();
    SlotRange { first: slot, last: slot }
}

/// Returns the source and the target after the Release. The reserve is too small for the keys.
fn release() -> [Cell; 2] {
    let mut source = Cell::found(CellId(0), Some(slots()));
    let mut target = Cell::found(ID.target, None);
    for first in (0..KEYS).step_by(1000) {
        source.apply(super::appending((first..first + 1000).map(colliding_key), b"1"));
    }
    let handover = Handover { slots: slots(), reserve_bytes: WHOLE_RESERVE_BYTES_MAX + 1 };
    let (offer, payload) = (OfferId(0), Payload::Slots(handover));
    let stage = Step::Stage { source: CellId(0), offer, payload, room_bytes: u64::MAX };
    target.apply(Command::Round(vec![stage]));
    let request = target.state.release_request(ID.number).0;
    source.apply(Command::ReleaseSlots { request, handover });
    [source, target]
}

/// Says whether the target kept every part.
fn pass_parts(source: &mut Cell, target: &mut Cell) -> bool {
    loop {
        let (number, part) = (ID.number, target.state.parts_kept(ID.number));
        source.apply(Command::Round(vec![Step::ReleasePart { id: ID, part }]));
        let Some(pointers) = State::released_part(&source.table, ID, part) else { return true };
        target.apply(Command::Round(vec![Step::KeepPart {
            number,
            part,
            pointers,
            epoch_floor: 0,
        }]));
        if target.state.parts_kept(number) == part {
            return false;
        }
    }
}

#[test]
fn a_crowded_slot_changes_hands_in_small_entries_and_within_the_capacity() {
    let [mut source, mut target] = release();
    let bytes = target.state.totals.bytes;
    target.apply(Command::SetCapacity(Capacity { serial: 2, bytes }));
    assert!(!pass_parts(&mut source, &mut target));
    assert_eq!(target.state.totals.peak_bytes, bytes);

    target.apply(Command::SetCapacity(Capacity { serial: 3, bytes: 2 * bytes }));
    assert!(pass_parts(&mut source, &mut target));
    let decision = source.state.decision(ID).unwrap();
    target.apply(Command::Round(vec![Step::Settle { number: ID.number, decision }]));
    assert!(target.state.slots.held().count() == 1 && target.pairs() > KEYS);
    assert_eq!(target.state.totals.staged_bytes, 0);
    source.assert_entries_were_small();
    target.assert_entries_were_small();
}

#[test]
fn an_overridden_source_cancels_so_that_parts_of_two_histories_are_never_joined() {
    let [mut source, mut target] = release();
    source.apply(Command::Round(vec![Step::ReleasePart { id: ID, part: 0 }]));
    let (number, pointers) = (ID.number, State::released_part(&source.table, ID, 0).unwrap());
    target.apply(Command::Round(vec![Step::KeepPart {
        number,
        part: 0,
        pointers,
        epoch_floor: 0,
    }]));
    let mark = ReconcileCommand::Mark { override_count: 1, mark: 1, is_cleared: false };
    source.apply(Command::Recover(RecoveryCommand::Reconcile(mark)));
    let decision = source.state.decision(ID).unwrap();
    source.sweep();
    assert_eq!((&decision, source.state.totals.homing), (&Decision::CANCELLED, KEYS as u64));
    target.apply(Command::Round(vec![Step::Settle { number, decision }]));
    assert_eq!(target.state.totals.bytes, 0);
    source.assert_entries_were_small();
}

#[test]
fn a_handover_whose_target_is_lost_ends_in_small_entries() {
    for is_closed in [false, true] {
        let [mut source, _] = release();
        source.recover(RecoveryCommand::Stop { lost: vec![ID.target] });
        if is_closed {
            source.apply(Command::Round(vec![Step::Close(vec![ID])]));
        }
        source.sweep();
        assert_eq!(source.count(Section::Displaced), KEYS);
        source.assert_entries_were_small();
    }
}

#[test]
fn so_does_one_whose_source_is_lost() {
    let [mut source, mut target] = release();
    assert!(pass_parts(&mut source, &mut target));
    target.recover(RecoveryCommand::Stop { lost: vec![CellId(0)] });
    target.sweep();
    assert_eq!(target.state.totals.bytes, 0);
    target.assert_entries_were_small();
}

#[test]
#[ignore = "long"]
fn a_crowded_slot_is_rebuilt_and_disowned_in_small_entries_also_after_a_second_loss() {
    let [mut cell, _] = release();
    cell.note(1, KEYS..2 * KEYS);
    (0..10).for_each(|_| cell.rebuild_part(1));
    assert!(cell.count(Section::Displaced) < KEYS && cell.state.slots.held().count() == 0);

    cell.note(2, KEYS + 9000..2 * KEYS);
    assert_eq!([Section::Displaced, Section::Records].map(|it| cell.count(it)), [KEYS, KEYS]);
    while cell.state.slots.held().count() == 0 {
        cell.rebuild_part(2);
    }
    let sections = [Section::Displaced, Section::Announced, Section::Records];
    assert_eq!(sections.map(|it| cell.count(it)), [0, 0, 2 * KEYS - 9000]);

    let disown = ReconcileCommand::Disown { slots: slots(), home: CellId(9) };
    cell.recover(RecoveryCommand::Reconcile(disown));
    cell.sweep();
    assert_eq!(sections.map(|it| cell.count(it)), [KEYS, 0, KEYS]);
    cell.assert_entries_were_small();
}

#[test]
fn new_keys_that_are_locked_while_their_part_leaves_are_known_to_their_new_home() {
    let [mut source, mut target] = release();
    source.apply(Command::Round(vec![Step::ReleasePart { id: ID, part: 0 }]));
    let is_here = |key: &Bytes| source.state.slots.is_home_of(crate::ItemKey::new(key));
    let new = Vec::from_iter((KEYS..).map(colliding_key).filter(is_here).take(100));
    let Command::Commit(CommitCommand::Decide { id, share, setting, .. }) =
        super::appending(new, b"1")
    else {
        unreachable!()
    };
    let id = ShareId { commit: id, number: 0 };
    source.apply(Command::Commit(CommitCommand::Prepare {
        id,
        share,
        sharing: Sharing::Nobody,
        setting,
    }));
    assert!(pass_parts(&mut source, &mut target));
    let verdict = Verdict::Commit {
        prepared_at: 1,
        decided_at: 1,
        time: setting.wall_time,
        expiry_seen: Default::default(),
    };
    source.apply(Command::Commit(CommitCommand::Settle { id, verdict }));
    assert_eq!([source.count(Section::Homing), target.count(Section::Records)], [KEYS + 100; 2]);
}
