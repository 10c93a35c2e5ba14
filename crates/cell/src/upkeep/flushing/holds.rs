//! Ends the holds whose caller sends no mark: the deciding cell gives its own up, and the others ask that one.
//!
//! Invariant: a cell that doesn't decide gives a hold up unasked only once the deciding one is removed. A silent one may have marked.
//! So may one that was lost or salvaged. So in a mend, which waits for this, every other cell must first say that it hasn't.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_state::FlushCommand;
use huddle_wire::flush::{CALLER_SILENCE_MAX, FlushId, FlushMessage};
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, CellStage};

use crate::log::context::Context;

/// Guessed: a caller's mark has mostly come by then.
pub(super) const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// Any more are attended to later. Derived: twice what a cell holds.
const HOLDS_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct Holds(BTreeMap<FlushId, Hold>);

struct Hold {
    /// When this leader last heard the caller, or else came upon it.
    heard_at: Time,
    asked_at: Time,
    /// The questions since the last answer.
    unanswered: u32,
    /// Whether the deciding cell has said that it will never mark.
    has_lapsed_there: bool,
    /// The cells that have answered a poll, and haven't marked.
    unmarked: BTreeSet<CellId>,
}

impl Hold {
    fn has_silent_caller(&self, now: Time) -> bool {
        now - self.heard_at >= CALLER_SILENCE_MAX
    }
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn note(&mut self, now: Time, id: FlushId) -> Option<&mut Hold> {
        let (unanswered, has_lapsed_there, unmarked) = Default::default();
        let new = Hold { heard_at: now, asked_at: now, unanswered, has_lapsed_there, unmarked };
        (self.0.len() < HOLDS_MAX || self.0.contains_key(&id))
            .then(|| self.0.entry(id).or_insert(new))
    }

    pub fn hear_caller(&mut self, now: Time, id: FlushId) {
        self.note(now, id).into_iter().for_each(|hold| hold.heard_at = now);
    }

    /// Gives the entry that the message calls for.
    pub fn handle(
        &mut self,
        now: Time,
        context: &mut Context,
        from: CellId,
        (id, message): (FlushId, FlushMessage),
    ) -> Option<FlushCommand> {
        let flushes = &context.state.flushes;
        let answer = match message {
            FlushMessage::Ask | FlushMessage::Poll if flushes.is_marked(id) => FlushMessage::Marked,
            FlushMessage::Poll => {
                context.replica.may_read(now).then_some(FlushMessage::Unmarked)?
            }
            FlushMessage::Ask if flushes.has_lapsed(id) => FlushMessage::Lapsed,
            FlushMessage::Ask => {
                // Its own hold may never come.
                self.note(now, id)?;
                context.replica.may_read(now).then_some(FlushMessage::Undecided)?
            }
            FlushMessage::Marked if flushes.is_marked(id) || flushes.has_lapsed(id) => {
                FlushMessage::Heard
            }
            FlushMessage::Marked if planted::is_on(Bug::IgnoreDecidingMark) => {
                return Some(FlushCommand::Lapse(id));
            }
            FlushMessage::Marked => return Some(FlushCommand::Hear(id)),
            FlushMessage::Unmarked => {
                self.0.get_mut(&id)?.unmarked.extend(context.map.cell(from).map(|_| from));
                return None;
            }
            FlushMessage::Lapsed | FlushMessage::Undecided => {
                flushes.deciders().get(&id).filter(|&&decider| decider == from)?;
                let hold = self.note(now, id)?;
                hold.unanswered = 0;
                hold.has_lapsed_there |= message == FlushMessage::Lapsed;
                return None;
            }
            FlushMessage::Heard => return None,
        };
        context.outbox.send(from, MoveMessage::Flush(id, answer));
        None
    }

    /// Asks the deciding cells, and gives the flushes that are to be given up.
    pub fn advance(&mut self, now: Time, context: &mut Context) -> Vec<FlushId> {
        let (flushes, mut lapsing) = (&context.state.flushes, Vec::new());
        for &id in flushes.open.keys() {
            self.note(now, id);
        }
        self.0.retain(|&id, _| !flushes.is_marked(id) && !flushes.has_lapsed(id));
        let is_removed =
            |cell| context.map.cell(cell).is_some_and(|it| it.stage == CellStage::Removed);
        let own = context.state.id;
        let is_mending =
            context.map.losses.step.is_some() && !planted::is_on(Bug::TrustLostDecider);
        for (&id, hold) in &mut self.0 {
            let (question, cells) = match flushes.deciders().get(&id).filter(|&&it| it != own) {
                None => {
                    lapsing.extend(hold.has_silent_caller(now).then_some(id));
                    continue;
                }
                Some(_) if hold.unanswered >= 80 && planted::is_on(Bug::GiveUpHoldUnasked) => {
                    (FlushMessage::Ask, Vec::new())
                }
                Some(&decider) if hold.has_lapsed_there || is_removed(decider) => {
                    let may_have_marked =
                        |it: &CellId| is_mending && *it != own && !hold.unmarked.contains(it);
                    (
                        FlushMessage::Poll,
                        context.map.stocked_cells().filter(may_have_marked).collect(),
                    )
                }
                Some(&decider) => (FlushMessage::Ask, vec![decider]),
            };
            if cells.is_empty() {
                lapsing.push(id);
            } else if now - hold.asked_at >= ASK_INTERVAL {
                for cell in cells {
                    // The link between the two leaders may be broken.
                    if hold.unanswered > 0 {
                        context.outbox.add_detour(cell);
                    }
                    context.outbox.send(cell, MoveMessage::Flush(id, question));
                }
                (hold.asked_at, hold.unanswered) = (now, hold.unanswered.saturating_add(1));
            }
        }
        lapsing
    }
}
