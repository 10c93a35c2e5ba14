//! Three shares hold one key together. Each may write it, delete it, leave it alone or be aborted. They
//! are settled in every order, and the key's slot may leave in parts at any two points among those entries.

use bytes::Bytes;
use huddle_commands::{Stored, is_placeholder};
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{Outcome, Share, ShareId, Verdict};
use huddle_wire::moves::{Handover, OfferId, Payload};
use huddle_wire::{CellId, MoveId};

use super::{KEY, Pairs, ROOM_BYTES, SETTING, SLOTS, appending, commit_id};
use crate::home::WHOLE_RESERVE_BYTES_MAX;
use crate::{
    Applied, Capacity, Command, CommitCommand, ItemKey, Record, Setting, Sharing, State, Step,
};

const DECIDER: CellId = CellId(9);
const MOVE: MoveId = MoveId { target: CellId(1), number: 1 };
const LONG: &str = "a-value-that-counts-for-more-than-a-record-without-one-does";
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Holder {
    Writes(&'static str),
    Deletes,
    IsRefused,
    IsAborted,
}

pub(super) struct Cell {
    pub state: State,
    table: Pairs,
    pub index: u64,
}

impl Cell {
    pub fn found(id: CellId) -> Self {
        let table = Pairs::default();
        let mut cell = Self { state: State::load(id, &table), table, index: 0 };
        let (slots, capacity) =
            ((id != MOVE.target).then_some(SLOTS), Capacity { serial: 1, bytes: ROOM_BYTES });
        cell.apply(Command::Found { slots, capacity });
        cell
    }

    pub fn apply(&mut self, command: Command) -> Applied {
        self.index += 1;
        let applied = self.state.apply(&mut self.table, self.index, command, &mut Vec::new());
        let restarted = State::load(self.state.id, &self.table);
        assert_eq!(restarted.shares.reserved_bytes(), self.state.shares.reserved_bytes());
        applied
    }

    /// Returns the entry that settles it. Shares are decided in the order of their numbers.
    fn prepare(&mut self, number: u8, holder: Holder, sharing: Sharing) -> Command {
        let words: &[&str] = match holder {
            Holder::Writes(value) => &["k", value],
            Holder::Deletes => &["k", "brief", "pxat", "1"],
            Holder::IsRefused => &["k", "never", "ex", "0"],
            Holder::IsAborted => &["k", LONG],
        };
        let (row, words) =
            (huddle_commands::find(b"set").unwrap(), words.iter().map(|&it| it.into()).collect());
        let steps =
            huddle_commands::Command::new(row, Default::default(), words).unwrap().into_steps().0;
        let id = ShareId { commit: commit_id(DECIDER, number), number: 0 };
        let share = Share { commit: Commit::of(steps), ..Share::default() };
        let setting = Setting { wall_time: SETTING.wall_time.plus(1000), ..SETTING };
        let applied =
            self.apply(Command::Commit(CommitCommand::Prepare { id, share, sharing, setting }));
        assert!(matches!(applied, Applied::Commit(Some(Outcome::Done { .. }))));
        let (prepared_at, decided_at, time) = (self.index, number.into(), setting.wall_time);
        let verdict = match holder {
            Holder::IsAborted => Verdict::Abort,
            _ => Verdict::Commit { prepared_at, decided_at, time, expiry_seen: Default::default() },
        };
        Command::Commit(CommitCommand::Settle { id, verdict })
    }

    fn value(&self) -> Option<Vec<u8>> {
        let record = State::copy_of_record(&self.table, ItemKey::new(KEY))?;
        let stored = Record::decode(&record).value().filter(|it| !is_placeholder(it))?;
        Some(Stored::parse(stored).payload.to_vec())
    }
}

/// The Release of a handover in parts, and that of its only part.
fn handover() -> [Command; 2] {
    let mut target = Cell::found(MOVE.target);
    let handover = Handover { slots: SLOTS, reserve_bytes: WHOLE_RESERVE_BYTES_MAX + 1 };
    let (offer, payload) = (OfferId(0), Payload::Slots(handover));
    target.apply(Command::Round(vec![Step::Stage {
        source: CellId(0),
        offer,
        payload,
        room_bytes: u64::MAX,
    }]));
    let request = target.state.release_request(MOVE.number).0;
    [
        Command::ReleaseSlots { request, handover },
        Command::Round(vec![Step::ReleasePart { id: MOVE, part: 0 }]),
    ]
}

/// The histories that end with a wrong value, each with the number of writes that the cell knows it has dropped.
fn losses(sharing: Sharing, places: Option<[usize; 2]>) -> Vec<(String, u64)> {
    use Holder::{Deletes, IsAborted, IsRefused, Writes};
    let kinds = [Writes("short"), Writes(LONG), Deletes, IsRefused, IsAborted];
    let triples = (0..125).map(|it| [it % 5, it / 5 % 5, it / 25].map(|kind| kinds[kind]));
    let mut losses = Vec::new();
    for (holders, order) in triples.flat_map(|holders| ORDERS.map(|order| (holders, order))) {
        for first in [None, Some(LONG)] {
            let mut cell = Cell::found(CellId(0));
            first.map(|it| cell.apply(appending([Bytes::from_static(KEY)], it.as_bytes())));
            let settles = [0, 1, 2].map(|it| cell.prepare(it, holders[usize::from(it)], sharing));
            let mut entries = order.map(|it| settles[it].clone()).to_vec();
            for (place, entry) in places.into_iter().flatten().zip(handover()) {
                entries.insert(place, entry);
            }
            for entry in entries {
                let (before, is_settle) =
                    (cell.state.totals.bytes, matches!(entry, Command::Commit(_)));
                cell.apply(entry);
                assert!(!is_settle || cell.state.totals.bytes <= before, "a share had no room");
                assert_eq!(cell.state.totals.staged_bytes, cell.state.shares.reserved_bytes());
            }
            let expected = holders.iter().fold(first, |value, holder| match holder {
                Writes(new) => Some(new),
                Deletes => None,
                IsRefused | IsAborted => value,
            });
            if cell.value().as_deref() != expected.map(str::as_bytes) {
                let history = format!("{first:?}, {holders:?}, settled as {order:?}, {places:?}");
                losses.push((history, cell.state.shares.dropped_writes));
            }
        }
    }
    losses
}

#[test]
fn the_last_holder_that_changes_a_key_has_its_way() {
    assert_eq!(losses(Sharing::Overwriters(DECIDER), None).first(), None);
}

#[test]
fn so_it_has_while_the_slot_leaves_in_parts() {
    for places in (0..5).flat_map(|part| (0..part).map(move |release| [release, part])) {
        assert_eq!(losses(Sharing::Overwriters(DECIDER), Some(places)).first(), None);
    }
}

#[test]
fn holders_of_one_key_reserve_only_what_the_largest_of_them_adds() {
    let (mut cell, sharing) = (Cell::found(CellId(0)), Sharing::Overwriters(DECIDER));
    let settles = [0, 1, 2].map(|number| cell.prepare(number, Holder::Writes(LONG), sharing));
    let bytes = cell.state.totals.bytes;
    for settle in settles {
        cell.apply(settle);
        assert_eq!((cell.state.totals.bytes, cell.state.totals.staged_bytes), (bytes, 0));
    }
}

/// Some replicas have applied such entries with bugs 216 and 217, and the others must end up the same.
#[test]
fn entries_of_format_8_do_what_they_did_but_a_write_that_finds_no_key_is_counted() {
    let sharing = Sharing::OldOverwriters(DECIDER);
    assert!(!losses(sharing, None).is_empty());
    let in_parts = losses(sharing, Some([0, 2]));
    let mut others = in_parts.iter().filter(|it| !it.0.contains("IsRefused")).peekable();
    assert!(others.peek().is_some() && others.all(|it| it.1 > 0));
}
