//! What a leader adds to a recovery once any cell has been overridden.
//!
//! `state/reconciling.rs` says what the entries do. Before it announces, a cell gives up the slots
//! that have a later home. Before it rebuilds a directory, it drops its own items there that another
//! cell has announced at a higher epoch. Afterwards it has the homes *verify* its displaced items.

use bytes::Bytes;
use huddle_wire::moves::MoveMessage;
use huddle_wire::recovery::{Losses, Reconciliation, RecoveryMessage};
use huddle_wire::{CellId, CellStage, SlotRange};

use crate::context::Context;
use crate::state::{Header, ItemKey, ReconcileCommand, State, plan_rebuild};

impl Context {
    /// Whether the cell has been overridden, and has yet to hear the coordinator's answer to that.
    pub fn is_marked(&self) -> bool {
        let reconciling = self.state.reconciling;
        self.replica.override_count() > reconciling.override_count || reconciling.mark.is_some()
    }

    /// Whether the cell may serve before the recovery for its latest override has ended. After an
    /// earlier release's it has served all along, so stopping would protect nothing.
    pub fn is_cleared(&self) -> bool {
        let (count, reconciling) = (self.replica.override_count(), self.state.reconciling);
        count <= reconciling.override_count && reconciling.is_cleared
    }

    /// Whether the map counts an override that this history has told nobody of. That was another.
    pub fn is_override_number_taken(&self) -> bool {
        let count = self.replica.override_count();
        count > self.state.reconciling.override_count
            && count == self.map.losses.override_count(self.state.id)
    }

    /// Whether a frame from `cell` may be of a history that an override has ended. Its servers may
    /// not have heard so, and would take items that nobody can reach, or decide moves a second time.
    pub fn may_be_left_behind(&self, cell: CellId, frame: &[MoveMessage]) -> bool {
        let override_count = match frame.first() {
            Some(&MoveMessage::History { override_count }) => override_count,
            _ => 0,
        };
        let is_map_too_old = self.state.totals.recovery.serial > self.map.losses.serial()
            && self.state.is_lost(Losses::history_of(cell));
        is_map_too_old || override_count < self.map.losses.override_count(cell)
    }

    /// Whether this history has told of its override, and the map has given the number to another.
    pub fn has_lost_override_number(&self) -> bool {
        let (reconciling, losses, cell) = (self.state.reconciling, &self.map.losses, self.state.id);
        reconciling.mark.is_some_and(|mark| {
            reconciling.override_count == self.replica.override_count()
                && reconciling.override_count == losses.override_count(cell)
                && !losses.names(cell, mark)
        })
    }

    /// Whether the cell has been overridden, and the recovery after that has yet to end.
    pub fn is_reconciling(&self) -> bool {
        self.is_marked() || self.state.reconciling.is_under_way()
    }
}

/// The entry that an overridden cell needs before it goes on with any recovery.
pub(super) fn opening(
    context: &Context,
    answer: Option<Reconciliation>,
    cleared: Option<u64>,
) -> Option<ReconcileCommand> {
    let (reconciling, override_count) =
        (context.state.reconciling, context.replica.override_count());
    if override_count > reconciling.history.0 {
        let name = context.config.seed ^ override_count;
        return Some(ReconcileCommand::Name { override_count, name });
    }
    if override_count > reconciling.override_count {
        let mark = ReconcileCommand::Mark {
            override_count,
            mark: context.config.seed ^ override_count,
            is_cleared: context.is_cleared(),
        };
        // Two histories with one number would both serve.
        let is_free =
            context.overrides_compared == override_count && !context.is_override_number_taken();
        return is_free.then_some(mark);
    }
    if let Some(mark) = cleared.filter(|_| cleared == reconciling.mark && !reconciling.is_cleared) {
        return Some(ReconcileCommand::Clear { mark });
    }
    let answer = answer.filter(|answer| Some(answer.mark) == reconciling.mark)?;
    let cells = (0..).map(CellId).zip(&context.map.cells);
    let gone = cells.filter(|(_, entry)| entry.stage == CellStage::Removed).map(|(id, _)| id);
    Some(ReconcileCommand::Begin { answer, gone: gone.collect() })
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
                let is_outdone =
                    later.serial == context.state.totals.recovery.serial && own.epoch < later.epoch;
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
