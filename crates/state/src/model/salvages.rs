//! The entries that keep a salvaged disk's uncommitted end from undoing what whole cells did.

use bytes::Bytes;
use huddle_wire::moves::{Decision, OfferId, OfferedItem, Payload};
use huddle_wire::recovery::{Losses, Progress, RecoveryStep};
use huddle_wire::{CellId, KeyHash, SlotRange};

use super::crowded_slot::Cell;
use crate::{Command, RecoveryCommand, Section, Step};

const KEY: Bytes = Bytes::from_static(b"key");

#[test]
fn a_whole_cells_tombstone_outranks_any_epoch_of_a_salvaged_one() {
    let (mut cell, source) = (Cell::found(CellId(0), None), CellId(1));
    let tombstone =
        OfferedItem { key: KEY, value: None, version: 1, epoch: 2, tag: <_>::default() };
    let (offer, payload) = (OfferId(0), Payload::Items(vec![tombstone]));
    cell.apply(Command::Round(vec![
        Step::Stage { source, offer, payload, room_bytes: u64::MAX },
        Step::Settle { number: 1, decision: Decision::Items(vec![0]) },
    ]));
    assert_eq!(cell.count(Section::Records), 1);

    let (serial, slot) = (1, KeyHash::of(&KEY).slot());
    let slots = SlotRange { first: slot, last: slot };
    cell.recover(RecoveryCommand::Stop { lost: vec![Losses::SALVAGE] });
    cell.recover(RecoveryCommand::Note { serial, owner: source, keys: vec![(KEY, 9)] });
    cell.recover(RecoveryCommand::Finish(Progress { serial, finished: RecoveryStep::Announce }));
    cell.recover(RecoveryCommand::RebuildPart { serial, slots, handover_count: 9 });
    assert!(cell.state.slots.is_home(slot));
    assert_eq!(cell.count(Section::Records), 0, "the deleted key is back");
}
