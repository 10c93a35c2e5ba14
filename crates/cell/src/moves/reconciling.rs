//! What a leader adds to a mend, since a cell may have been salvaged.
//!
//! `state/reconciling.rs` says what the entries do. Before it announces, a cell gives up the slots
//! that have a later home. Before it rebuilds a directory, it drops its own items there that another
//! cell has announced at a higher epoch. Afterwards it has the homes *verify* its displaced items.

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_state::{
    Announcement, Header, HeardVerdict, ItemKey, ReconcileCommand, State, plan_rebuild,
};
use huddle_wire::recovery::RecoveryMessage;
use huddle_wire::{CellId, CellStage, SlotRange};

use crate::log::context::Context;

impl Context {
    /// Whether the cell may have forgotten moves, and has yet to skip their numbers.
    pub fn is_marked(&self) -> bool {
        self.awaits_mend() || self.is_unmended()
    }

    /// Whether a recovery has salvaged the cell, and its log has yet to begin the mend.
    pub fn awaits_mend(&self) -> bool {
        self.mend_needed() > Some(self.state.totals.recovery.serial)
    }

    pub fn is_unmended(&self) -> bool {
        self.state.reconciling.is_unmended(self.map.generation(), self.replica.term())
    }

    /// Whether the cell has been salvaged, and the mend has yet to end.
    pub fn is_reconciling(&self) -> bool {
        self.is_marked() || self.state.reconciling.is_under_way()
    }

    /// The verdicts from before this mend that their deciding cell may no longer have.
    pub fn orphaned_verdicts(&self) -> impl Iterator<Item = &HeardVerdict> {
        self.state.heard_verdicts.iter().filter(|heard| {
            let salvaged_at = self.map.ancestry.salvaged.get(&heard.id.decider);
            heard.serial < self.state.totals.recovery.serial
                && (self.state.is_lost(heard.id.decider) || salvaged_at > Some(&heard.serial))
        })
    }

    /// Only this leader can tell that another had its term, until its log says so.
    pub fn silence_followers_if_rolled_back(&mut self) {
        if self.reached.is_contradicted(&self.replica) {
            let until = if self.is_unmended() { Time::ZERO } else { Time::NEVER };
            for server in self.replica.seats().servers {
                self.replica.withhold_read_leases(server, until);
            }
        }
    }

    /// What an item's epoch counts as against a second owner's. A salvaged disk may end in entries that were never
    /// committed, and so have any epoch from before the recovery. A cell that has forgotten nothing must outrank it.
    pub(super) fn claim(&self, epoch: u64) -> u64 {
        let outranks = !self.map.ancestry.salvaged.is_empty()
            && !self.is_reconciling()
            && !planted::is_on(Bug::CompareSalvagedEpochs);
        if outranks { epoch | Announcement::WHOLE } else { epoch }
    }

    fn mend_needed(&self) -> Option<u32> {
        self.map.ancestry.salvaged.get(&self.state.id).copied()
    }
}

/// The entry that a salvaged cell needs before it begins the mend.
pub(super) fn opening(context: &Context) -> Option<ReconcileCommand> {
    let serial = context.mend_needed().filter(|_| context.awaits_mend())?;
    let is_logged = context.state.reconciling.serial == Some(serial);
    (!is_logged).then(|| ReconcileCommand::Salvage { serial, gone: removed_cells(context) })
}

/// The entry that shows that the cell has forgotten one.
pub(super) fn comparing(context: &Context) -> Option<ReconcileCommand> {
    let (reached, replica) = (context.reached.word, &context.replica);
    let is_replaced = context.reached.is_contradicted(replica);
    // It may only have been deposed. Then the entry is never applied.
    let is_beyond = reached.index > replica.last_index();
    let reached = if is_replaced { u64::MAX } else { reached.index };
    ((is_replaced || is_beyond) && !context.is_unmended())
        .then_some(ReconcileCommand::Compare { reached })
}

/// The entry that any other cell needs once it has begun the mend.
pub(super) fn skipping(context: &Context, serial: u32) -> Option<ReconcileCommand> {
    let is_due = !context.state.has_skipped_moves();
    is_due.then(|| ReconcileCommand::SkipMoves { serial, gone: removed_cells(context) })
}

fn removed_cells(context: &Context) -> Vec<CellId> {
    let cells = (0..).map(CellId).zip(&context.map.cells);
    cells.filter(|(_, entry)| entry.stage == CellStage::Removed).map(|(id, _)| id).collect()
}

/// Gives up the first slots that this cell holds and the recovery has given to another.
pub(super) fn disowning(context: &Context) -> Option<ReconcileCommand> {
    let held = context.state.slots.held().filter(|_| context.state.expects_second_owners());
    let mut runs = held.flat_map(|(slots, _)| context.map.homes.runs_within(slots));
    let (slots, home) = runs.find(|&(_, home)| home != context.state.id)?;
    Some(ReconcileCommand::Disown { slots: plan_rebuild(context.replica.table(), slots), home })
}

/// Drops this cell's items in the next part of `slots` that another has announced at a higher epoch.
pub(super) fn dropping(context: &Context, slots: SlotRange) -> Option<ReconcileCommand> {
    if !context.state.expects_second_owners() {
        return None;
    }
    let table = context.replica.table();
    let outdone =
        context.state.next_rebuilt_part(table, slots).announcements(table).into_iter().filter_map(
            |(key, later)| {
                let own = State::header(table, ItemKey::new(&key)).and_then(Header::owned)?;
                let is_outdone = later.serial == context.state.totals.recovery.serial
                    && context.claim(own.epoch) < later.claim;
                is_outdone.then_some((key, own.epoch))
            },
        );
    let keys = Vec::from_iter(outdone);
    (!keys.is_empty()).then_some(ReconcileCommand::Drop { keys })
}

/// A home's answer to `owner`, once it has rebuilt the directory of all those keys.
pub(super) fn verify(
    context: &Context,
    owner: CellId,
    serial: u32,
    mut keys: Vec<(Bytes, u64)>,
) -> Option<RecoveryMessage> {
    let (state, recovery) = (&context.state, context.state.totals.recovery);
    let is_rebuilt = |(key, _): &(Bytes, u64)| {
        let slot = ItemKey::new(key).hash.slot();
        state.slots.is_home(slot) && Some(slot) <= recovery.rebuilt_through
    };
    let is_current = recovery.is_under_way() && recovery.serial == serial && !context.is_marked();
    if !is_current || !keys.iter().all(is_rebuilt) {
        return None;
    }
    let (last_key, _) = keys.last()?.clone();
    keys.retain(|(key, _)| {
        let record = State::header(context.replica.table(), ItemKey::new(key));
        !matches!(record, Some(Header::Pointer(pointer)) if pointer.cell == owner)
    });
    Some(RecoveryMessage::Verified { serial, last_key, outdone: keys })
}
