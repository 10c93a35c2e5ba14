//! A cell's entries after a recovery has salvaged it from a disk that may be old.
//!
//! Such a cell may have forgotten moves: it holds items and slots that it had given away, lacks
//! some that it was given, and would use numbers of moves and permits again. So it skips those
//! numbers, and serves nothing until the mend has ended. That mend, and every later one, also takes
//! slots from a second home and items from a second owner.
//!
//! Its disk may also end in Releases that were never committed. So it takes back the moves that it
//! `doubts`, and no whole cell comes to own an item or a slot by its word.
//!
//! Invariant: of two owners one that has forgotten nothing stays, or else the one with the higher
//! epoch. A home that has forgotten nothing knows whether the key exists at all.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::probe;
use huddle_wire::generation::Generation;
use huddle_wire::moves::{Decision, OfferedItem};
use huddle_wire::recovery::{Losses, Reconciliation, RecoveryStep};
use huddle_wire::seeding::SEED_TERM_GAP;
use huddle_wire::{CellId, MoveId, SlotRange};
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, Item, ItemKey, Record, Section};
use super::recovery::EPOCH_BITS_PER_RECOVERY;
use super::{Applier, Outgoing, SlotRole, State, offered_bytes, settled_pointer};

/// After a salvage, numbers of moves start at a multiple of 2 to this power. Derived: at 10,000
/// moves a second, a cell needs three years to count so far.
const MOVE_BITS_PER_RECOVERY: u32 = 40;

/// How far the cell has got since it was last salvaged. Only format 7 set any field but `mark` and `serial`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reconciling {
    /// How many overrides its term showed when it last marked itself.
    pub override_count: u64,
    /// Names that override, or an entry that the cell has forgotten, until a recovery has begun for it.
    pub mark: Option<u64>,
    /// The serial of its mend, until it or a later one has ended.
    pub serial: Option<u32>,
    /// Whether the coordinator has shown that it holds nothing that it had given away, or the
    /// override was an earlier release's.
    pub is_cleared: bool,
    /// How many overrides its term showed when it last named its history, and that random name.
    pub history: (u64, u64),
}

impl Reconciling {
    pub fn is_under_way(&self) -> bool {
        self.mark.is_some() || self.serial.is_some()
    }

    /// Whether the cell went on from an old disk, and no mend was begun for that. In the
    /// first generation nothing else raises a `term` so far.
    pub fn is_unmended(&self, generation: Generation, term: u64) -> bool {
        self.mark.is_some()
            || (generation == Generation::FIRST && term / SEED_TERM_GAP > self.override_count)
    }
}

/// A log entry. `Mark`, `Begin`, `Clear` and `Name` are only replayed, from logs of format 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReconcileCommand {
    /// Begins what follows an override.
    Mark { override_count: u64, mark: u64, is_cleared: bool },
    /// Takes the coordinator's answer. Moves from the cells that are `gone` ended long ago.
    Begin { answer: Reconciliation, gone: Vec<CellId> },
    /// Stops being home to slots that it had handed over.
    Disown { slots: SlotRange, home: CellId },
    /// Drops those of the items that still have these epochs, since they have a later owner.
    Drop { keys: Vec<(Bytes, u64)> },
    /// Lets the cell serve before the recovery has ended.
    Clear { mark: u64 },
    /// Tells this history from any other that has had as many overrides. It needs no coordinator.
    Name { override_count: u64, name: u64 },
    /// Waits for the mend with this serial. Moves from the cells that are `gone` ended long ago.
    Salvage { serial: u32, gone: Vec<CellId> },
    /// Leaves earlier moves behind in the same way, but goes on serving. Its disks may be old unseen.
    SkipMoves { serial: u32, gone: Vec<CellId> },
    /// The cell had applied the entry `reached` before this one was proposed. If this one's place is no later,
    /// its disks have all gone back in time, and it waits for a recovery.
    Compare { reached: u64 },
    /// Cancels an open move, and owns again the `items` that it had released, if they all fit.
    TakeBack { id: MoveId, items: Vec<OfferedItem> },
    /// Stops doubting a Release, since its target has shown that it was committed.
    Trust(MoveId),
}

impl State {
    /// Whether its next move's number is above all that it can have used before its last recovery.
    pub fn has_skipped_moves(&self) -> bool {
        self.totals.moves_staged >> MOVE_BITS_PER_RECOVERY >= self.totals.recovery.serial.into()
    }

    /// Whether any cell was salvaged or lost before the last recovery that this one began.
    pub fn expects_second_owners(&self) -> bool {
        self.is_lost(Losses::SALVAGE)
    }

    /// What an item's epoch counts as in a rebuilt directory, and in its next move. A salvaged
    /// cell's items may be behind pointers and messages of moves that it has forgotten.
    pub fn lifted(&self, epoch: u64) -> u64 {
        let floor = u64::from(self.totals.recovery.serial) << EPOCH_BITS_PER_RECOVERY;
        if self.expects_second_owners() { epoch.max(floor) } else { epoch }
    }
}

impl Applier<'_> {
    pub(super) fn reconcile(&mut self, command: ReconcileCommand) {
        let before = self.state.reconciling;
        match command {
            ReconcileCommand::Mark { override_count, mark, is_cleared }
                if override_count > before.override_count =>
            {
                self.cancel_handovers_in_parts();
                self.set_reconciling(Reconciling {
                    override_count,
                    mark: Some(mark),
                    serial: None,
                    is_cleared,
                    ..before
                });
            }
            ReconcileCommand::Name { override_count, name } => {
                self.set_reconciling(Reconciling { history: (override_count, name), ..before });
            }
            ReconcileCommand::Begin { answer, gone } if before.mark == Some(answer.mark) => {
                self.count_permits_as_spent(answer);
                self.await_mend(answer.serial, &gone);
            }
            ReconcileCommand::Salvage { serial, gone } => {
                probe::hit("cell: it was salvaged");
                self.cancel_handovers_in_parts();
                // It may have spent them, but the new coordinator presumes that of the whole budget.
                let permits = &mut self.state.totals.permits;
                permits.returned_total += permits.free(0);
                self.await_mend(serial, &gone);
            }
            ReconcileCommand::SkipMoves { serial, gone } => self.skip_moves(serial, &gone),
            ReconcileCommand::Compare { reached } => {
                if self.index <= reached {
                    probe::hit("cell: all its disks had gone back in time");
                    self.set_reconciling(Reconciling { mark: Some(reached), ..before });
                }
            }
            ReconcileCommand::Clear { mark } if before.mark == Some(mark) => {
                self.set_reconciling(Reconciling { is_cleared: true, ..before });
            }
            ReconcileCommand::Mark { .. }
            | ReconcileCommand::Begin { .. }
            | ReconcileCommand::Clear { .. } => {}
            ReconcileCommand::Disown { slots, home } => {
                probe::hit("cell: gave up slots that had a later home");
                self.set_role(slots, SlotRole::GoneTo(home));
                self.sweep_slots(slots);
            }
            ReconcileCommand::Drop { keys } => {
                keys.iter().for_each(|(key, epoch)| self.drop_outdone(ItemKey::new(key), *epoch));
            }
            ReconcileCommand::TakeBack { id, items } => self.take_back(id, items),
            ReconcileCommand::Trust(id) => self.end_doubt(id),
        }
    }

    fn await_mend(&mut self, serial: u32, gone: &[CellId]) {
        self.set_reconciling(Reconciling {
            mark: None,
            serial: Some(serial),
            ..self.state.reconciling
        });
        self.skip_moves(serial, gone);
    }

    fn skip_moves(&mut self, serial: u32, gone: &[CellId]) {
        let (totals, first) = (&mut self.state.totals, u64::from(serial) << MOVE_BITS_PER_RECOVERY);
        totals.moves_staged = totals.moves_staged.max(first);
        let stale = self.state.incoming.iter().filter(|(_, it)| gone.contains(&it.source));
        for number in Vec::from_iter(stale.map(|(&number, _)| number)) {
            self.settle(number, Decision::CANCELLED);
        }
    }

    /// Call it before the recovery for `lost` begins. If that counts this cell's override anew, the
    /// last one ran on a map that had strayed, and rebuilt the directory without some owners' keys.
    pub(super) fn reconcile_again_if_named(&mut self, lost: &[CellId]) {
        let (before, news) =
            (self.state.reconciling, &lost[self.state.totals.recovery.serial as usize..]);
        let has_reconciled = before.override_count > 0 && !before.is_under_way();
        if has_reconciled && news.contains(&Losses::history_of(self.state.id)) {
            let serial = Some(lost.len() as u32);
            self.set_reconciling(Reconciling { serial, is_cleared: false, ..before });
        }
    }

    /// Notes that the recovery with this serial has ended.
    pub(super) fn end_reconciling(&mut self, serial: u32) {
        if self.state.reconciling.serial.is_some_and(|awaited| awaited <= serial) {
            self.set_reconciling(Reconciling { serial: None, ..self.state.reconciling });
        }
    }

    /// Every permit that the coordinator hasn't had back may have been spent.
    fn count_permits_as_spent(&mut self, answer: Reconciliation) {
        let permits = &mut self.state.totals.permits;
        permits.returned_total = permits.returned_total.max(answer.returned_total);
        let accounted = permits.moved_total.saturating_add(permits.returned_total);
        permits.granted_total = permits.granted_total.max(answer.granted_total).max(accounted);
        permits.moved_total = permits.granted_total - permits.returned_total;
    }

    /// The cell is then as if its disk lacked the Release, so the mend judges its claim to these items.
    fn take_back(&mut self, id: MoveId, mut items: Vec<OfferedItem>) {
        let progress = self.state.totals.recovery.progress;
        let is_in_time = self.state.reconciling.is_under_way()
            && progress.is_none_or(|it| it.finished <= RecoveryStep::Settle);
        let is_open = |it: &&Outgoing| is_in_time && it.decision != Decision::CANCELLED;
        let Some(outgoing) = self.state.outgoing.get(&id).filter(is_open) else { return };
        let mut released = BTreeMap::from_iter(outgoing.released.iter().cloned());
        let mut new_bytes = 0;
        items.retain(|item| {
            let old = State::header(self.table, ItemKey::new(&item.key));
            // It may have come back since, or have been taken back from a later move.
            let is_later = old.and_then(Header::owned).is_none_or(|it| it.epoch + 1 < item.epoch);
            let is_taken = is_later && released.remove(&item.key).is_some();
            let old_bytes = old.map_or(0, |it| it.charge_bytes(&item.key));
            new_bytes += u64::from(is_taken) * offered_bytes(item).saturating_sub(old_bytes);
            is_taken
        });
        if new_bytes > 0 && !self.fits(new_bytes, u64::MAX) {
            return probe::hit("cell: recalled items found no room");
        }
        probe::hit("cell: took a move back");
        for OfferedItem { key, value, epoch, tag, .. } in items {
            let (epoch, value) = (epoch.saturating_sub(1), value.as_deref());
            let item = Item { epoch, version: self.index, tag, value };
            self.replace(ItemKey::new(&key), Some(Record::Owned(item)));
        }
        self.end_parts(id);
        self.end_doubt(id);
        let outgoing = Outgoing { released: Vec::from_iter(released), ..Outgoing::CANCELLED };
        layout::save(self.table, Section::Outgoing, id, &outgoing);
        self.state.outgoing.insert(id, outgoing);
    }

    /// A home points to the later owner at once, or it would call the key absent.
    fn drop_outdone(&mut self, key: ItemKey<'_>, epoch: u64) {
        let old = State::header(self.table, key);
        if old.and_then(Header::owned).is_some_and(|item| item.epoch == epoch) {
            probe::hit("cell: dropped an item that had a later owner");
            let later = self.state.announced(self.table, key);
            let pointer = later.map(|it| Record::Pointer(settled_pointer(it.owner, it.epoch())));
            self.replace_known(key, old, pointer);
        }
    }

    fn set_reconciling(&mut self, reconciling: Reconciling) {
        self.state.reconciling = reconciling;
        layout::save(self.table, Section::Reconciling, (), &reconciling);
    }
}
