//! Takes the cell through the steps of a recovery from another cell's loss, as the map asks.
//!
//! It has one entry or one announcement under way at a time, and each covers a bounded number of
//! keys. A new leader goes on from the state, except that it announces from the start again.
//! `state/recovery.rs` says what the entries do.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_state::{
    Command, Header, Phase, ReconcileCommand, RecoveryCommand, Section, State, plan_rebuild,
    scan_keys_after,
};
use huddle_wire::keyspace::is_within_limit;
use huddle_wire::moves::MoveMessage;
use huddle_wire::recovery::{Progress, RecoveryMessage, RecoveryStep};
use huddle_wire::{CellId, CellStage, KeyHash, MoveId, Slot, SlotRange};

use super::reconciling;
use crate::log::context::Context;
use crate::log::proposal::Purpose;

/// The most keys in one announcement. Guessed, so that noting them takes about a millisecond.
const ANNOUNCEMENT_KEYS_MAX: usize = 512;
/// How long before an announcement, or a `Rebuild` that found no room, is repeated. Guessed.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A home ignores announcements while this many of its entries are waiting. Guessed.
const BACKLOG_ENTRIES_MAX: usize = 64;
/// The most doubted Releases that are asked about at once. Derived: each answer takes an entry.
const RECALLS_MAX: usize = BACKLOG_ENTRIES_MAX;

/// The last slot that has been rebuilt, and the parts since.
type Rebuilt = (Option<Slot>, Option<(SlotRange, u32)>);

fn rebuilt(state: &State) -> Rebuilt {
    (state.totals.recovery.rebuilt_through, state.rebuilt_parts())
}

/// Why the leader proposed an entry of a recovery.
#[derive(Debug)]
pub(crate) enum RecoveryFollowUp {
    /// It is this cell's own next step.
    Step { rebuilt_before: Rebuilt, is_rebuild: bool, is_drop: bool },
    /// An owner waits for the answer to its announcement.
    Note { owner: CellId, serial: u32, last_key: Bytes },
}

#[derive(Debug, Default)]
pub(super) struct Recovering {
    is_proposing: bool,
    /// Nothing is repeated before this.
    repeat_at: Option<Time>,
    /// How often it has asked about doubted Releases.
    recalls: u32,
    announcing: Announcing,
    /// Items that their home says have a later owner, or none.
    outdone: Vec<(Bytes, u64)>,
}

#[derive(Debug, Default)]
struct Announcing {
    serial: u32,
    /// Whether this is the second pass, in which the homes verify the same keys.
    is_verifying: bool,
    /// The last key that a home has noted.
    noted: Option<Bytes>,
    /// The last key of the announcement under way, and how often that was sent.
    sent: Option<(Bytes, u32)>,
}

impl Recovering {
    pub fn advance(&mut self, now: Time, context: &mut Context) {
        self.repeat_at.take_if(|at| *at <= now);
        if self.is_proposing || self.repeat_at.is_some() {
            return;
        }
        let Some(command) = self.next_command(now, context) else { return };
        let rebuilt_before = rebuilt(&context.state);
        let is_rebuild = matches!(
            command,
            RecoveryCommand::Rebuild { .. } | RecoveryCommand::RebuildPart { .. }
        );
        let is_drop = matches!(command, RecoveryCommand::Reconcile(ReconcileCommand::Drop { .. }));
        let purpose =
            Purpose::Recovery(RecoveryFollowUp::Step { rebuilt_before, is_rebuild, is_drop });
        self.is_proposing = context.propose(&Command::Recover(command), purpose).is_ok();
    }

    pub fn poll_timeout(&self) -> Time {
        self.repeat_at.unwrap_or(Time::NEVER)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: CellId,
        message: RecoveryMessage,
    ) {
        match message {
            RecoveryMessage::Announce { serial, keys } => note(context, from, serial, keys),
            RecoveryMessage::Noted { serial, last_key } => {
                self.take_answer((serial, false), last_key);
            }
            RecoveryMessage::Verify { serial, keys } if is_sound(&keys) => {
                if let Some(answer) = reconciling::verify(context, from, serial, keys) {
                    context.outbox.send(from, MoveMessage::Recovery(answer));
                }
            }
            RecoveryMessage::Verified { serial, last_key, outdone } if is_sound(&outdone) => {
                if self.take_answer((serial, true), last_key) {
                    self.outdone = outdone;
                }
            }
            // Until it has begun the mend, its log may still have an adoption to apply.
            RecoveryMessage::Recall { serial, number }
                if serial <= context.state.totals.recovery.serial =>
            {
                let has_adopted = context.state.doubts.has_adopted(number);
                let answer = RecoveryMessage::Recalled { number, has_adopted };
                context.outbox.send(from, MoveMessage::Recovery(answer));
            }
            RecoveryMessage::Recalled { number, has_adopted } => {
                end_doubt(context, MoveId { target: from, number }, has_adopted);
            }
            RecoveryMessage::Verify { .. }
            | RecoveryMessage::Verified { .. }
            | RecoveryMessage::Recall { .. } => {}
        }
    }

    /// Goes on to the next keys if this is the answer that it waits for, and says whether it is.
    fn take_answer(&mut self, pass: (u32, bool), last_key: Bytes) -> bool {
        let announcing = &mut self.announcing;
        let is_awaited = pass == (announcing.serial, announcing.is_verifying)
            && announcing.sent.take_if(|(sent, _)| *sent == last_key).is_some();
        if is_awaited {
            (announcing.noted, self.repeat_at) = (Some(last_key), None);
        }
        is_awaited
    }

    /// Follows up an entry that has just been applied.
    pub fn conclude(&mut self, now: Time, context: &mut Context, follow_up: RecoveryFollowUp) {
        match follow_up {
            RecoveryFollowUp::Step { rebuilt_before, is_rebuild, is_drop } => {
                self.is_proposing = false;
                if is_drop {
                    self.outdone.clear();
                }
                if is_rebuild && rebuilt(&context.state) == rebuilt_before {
                    self.repeat_at = Some(now + REPEAT_INTERVAL);
                }
            }
            RecoveryFollowUp::Note { owner, serial, last_key } => {
                if context.state.takes_announcements(serial) {
                    let noted = RecoveryMessage::Noted { serial, last_key };
                    context.outbox.send(owner, MoveMessage::Recovery(noted));
                }
            }
        }
    }

    fn next_command(&mut self, now: Time, context: &mut Context) -> Option<RecoveryCommand> {
        let comparing = reconciling::comparing(context);
        if let Some(command) = comparing.or_else(|| reconciling::opening(context)) {
            return Some(RecoveryCommand::Reconcile(command));
        }
        if context.state.is_sweeping() {
            return Some(RecoveryCommand::Sweep);
        }
        let (losses, recovery) = (&context.map.losses, context.state.totals.recovery);
        let serial = losses.serial();
        let awaited = context.state.reconciling.serial.unwrap_or(0).max(recovery.serial);
        if serial < awaited || context.state.totals.phase == Phase::Unfounded {
            return None;
        }
        // Also for a cell that was added later: it too must ignore the lost cells' late messages.
        if serial > recovery.serial {
            return Some(RecoveryCommand::Stop { lost: losses.cells.clone() });
        }
        // It may have forgotten announcements, so it waits for a recovery that began after its
        // salvage.
        if context.is_marked() {
            return None;
        }
        let finished = recovery.progress?.finished;
        let Some(asked) = losses.step else { return Some(RecoveryCommand::Resume { serial }) };
        if let Some(command) = reconciling::skipping(context, serial) {
            return Some(RecoveryCommand::Reconcile(command));
        }
        let finish = |finished| RecoveryCommand::Finish(Progress { serial, finished });
        match finished {
            _ if finished >= asked => None,
            RecoveryStep::Stop if !context.state.doubts.releases.is_empty() => {
                self.recall(now, context, serial);
                None
            }
            RecoveryStep::Stop => {
                let is_done = context.state.incoming.is_empty()
                    && context.orphaned_verdicts().next().is_none()
                    && context.state.flushes.deciders().is_empty();
                is_done.then(|| finish(RecoveryStep::Settle))
            }
            // It announces only the items that are listed as displaced.
            RecoveryStep::Settle if context.state.has_unreleased_parts() => {
                Some(RecoveryCommand::Sweep)
            }
            RecoveryStep::Settle => {
                if let Some(command) = reconciling::disowning(context) {
                    return Some(RecoveryCommand::Reconcile(command));
                }
                let has_more = self.announce(now, context, serial, false);
                (!has_more).then(|| finish(RecoveryStep::Announce))
            }
            RecoveryStep::Announce | RecoveryStep::Rebuild => match unrebuilt(context) {
                Some(slots) => {
                    let handover_count = losses.handover_count;
                    let dropping =
                        reconciling::dropping(context, slots).map(RecoveryCommand::Reconcile);
                    dropping.or(Some(RecoveryCommand::RebuildPart {
                        serial,
                        slots,
                        handover_count,
                    }))
                }
                None if !self.outdone.is_empty() => {
                    let keys = self.outdone.clone();
                    Some(RecoveryCommand::Reconcile(ReconcileCommand::Drop { keys }))
                }
                None => {
                    let has_more = context.state.expects_second_owners()
                        && self.announce(now, context, serial, true);
                    (!has_more).then(|| finish(RecoveryStep::Rebuild))
                }
            },
        }
    }

    /// Asks the targets of doubted Releases. One that is gone can vouch for none.
    fn recall(&mut self, now: Time, context: &mut Context, serial: u32) {
        let doubted = context.state.doubts.releases.keys().take(RECALLS_MAX);
        for id in Vec::from_iter(doubted.copied()) {
            if context.stage_of(id.target) == Some(CellStage::Removed) {
                end_doubt(context, id, false);
                continue;
            }
            if self.recalls > 0 {
                context.outbox.try_next_seat(&context.map, id.target, self.recalls);
            }
            let recall = RecoveryMessage::Recall { serial, number: id.number };
            context.outbox.send(id.target, MoveMessage::Recovery(recall));
        }
        self.recalls = self.recalls.wrapping_add(1);
        self.repeat_at = Some(now + REPEAT_INTERVAL);
    }

    /// Sends the next announcement, and says whether there was one.
    fn announce(
        &mut self,
        now: Time,
        context: &mut Context,
        serial: u32,
        is_verifying: bool,
    ) -> bool {
        if (self.announcing.serial, self.announcing.is_verifying) != (serial, is_verifying) {
            self.announcing = Announcing { serial, is_verifying, noted: None, sent: None };
            self.outdone.clear();
        }
        let (home, keys) = next_announcement(context, self.announcing.noted.as_deref());
        let Some((last_key, _)) = keys.last().cloned() else { return false };
        if home == context.state.id {
            // `Rebuild` finds these by itself. The next turn, which comes at once, goes on.
            (self.announcing.noted, self.repeat_at) = (Some(last_key), Some(now));
            return true;
        }
        let attempt = self.announcing.sent.as_ref().map_or(0, |(_, count)| *count);
        if attempt > 0 {
            context.outbox.try_next_seat(&context.map, home, attempt);
        }
        self.announcing.sent = Some((last_key, attempt.saturating_add(1)));
        self.repeat_at = Some(now + REPEAT_INTERVAL);
        let message = match is_verifying {
            true => RecoveryMessage::Verify { serial, keys },
            false => {
                let claims = keys.into_iter().map(|(key, epoch)| (key, context.claim(epoch)));
                RecoveryMessage::Announce { serial, keys: claims.collect() }
            }
        };
        context.outbox.send(home, MoveMessage::Recovery(message));
        true
    }
}

fn is_sound(keys: &[(Bytes, u64)]) -> bool {
    keys.len() <= ANNOUNCEMENT_KEYS_MAX && keys.iter().all(|(key, _)| is_within_limit(key))
}

fn note(context: &mut Context, owner: CellId, serial: u32, keys: Vec<(Bytes, u64)>) {
    let Some((last_key, _)) = keys.last().cloned() else { return };
    if is_sound(&keys)
        && context.state.takes_announcements(serial)
        && context.proposals().len() < BACKLOG_ENTRIES_MAX
    {
        let purpose = Purpose::Recovery(RecoveryFollowUp::Note { owner, serial, last_key });
        let command = Command::Recover(RecoveryCommand::Note { serial, owner, keys });
        _ = context.propose(&command, purpose);
    }
}

/// Trusts a doubted Release, or takes its move back. The target hears when either cell next repeats its message.
fn end_doubt(context: &mut Context, id: MoveId, has_adopted: bool) {
    let Some(items) = context.state.doubts.releases.get(&id) else { return };
    if context.proposals().len() < BACKLOG_ENTRIES_MAX {
        let command = match has_adopted && !planted::is_on(Bug::ForgetAdoptions) {
            true => ReconcileCommand::Trust(id),
            false => ReconcileCommand::TakeBack { id, items: items.clone() },
        };
        _ = context.propose(&Command::Recover(RecoveryCommand::Reconcile(command)), Purpose::Moves);
    }
}

/// The displaced items that come after the key `after` and share a home, with their epochs.
fn next_announcement(context: &Context, after: Option<&[u8]>) -> (CellId, Vec<(Bytes, u64)>) {
    let table = context.replica.table();
    let (mut home, mut keys) = (None, Vec::new());
    scan_keys_after(table, Section::Displaced, KeyHash(0), after, |key, _| {
        let its_home = context.map.home(key.hash);
        let belongs = *home.get_or_insert(its_home) == its_home;
        if belongs {
            let item = State::header(table, key).and_then(Header::owned).expect("it is listed");
            keys.push((Bytes::copy_from_slice(key.bytes), item.epoch));
        }
        belongs && keys.len() < ANNOUNCEMENT_KEYS_MAX
    });
    (home.unwrap_or(context.state.id), keys)
}

/// The slots to rebuild next, of those that the map gives this cell.
fn unrebuilt(context: &Context) -> Option<SlotRange> {
    if let Some((slots, _)) = context.state.rebuilt_parts() {
        return Some(slots);
    }
    let first = match context.state.totals.recovery.rebuilt_through {
        Some(slot) => Slot(slot.0.checked_add(1)?),
        None => Slot(0),
    };
    let mut runs = context.map.homes.runs_within(SlotRange { first, last: Slot(u16::MAX) });
    let (slots, _) = runs.find(|&(_, home)| home == context.state.id)?;
    Some(plan_rebuild(context.replica.table(), slots))
}
