//! What a leader keeps in memory for commits. A new leader starts again from the prepared shares.
//!
//! | module | what it does |
//! |---|---|
//! | `gate` | keeps whatever wants a locked key out of the log, and lets the oldest go first |
//! | `holders` | who holds which keys, counting the entries that aren't applied yet |
//! | `reserving` | finds room for the commits whose shares didn't find their own |
//! | `snapshots` | answers the locks of scripts |
//! | `verdicts` | settles shares whose router is silent, and forgets old outcomes |
//! | `watches` | judges whether watched keys have stayed absent |
//!
//! Nothing else here is trusted: each entry is judged when it is applied (`state::commits`).

mod gate;
mod holders;
mod reserving;
mod snapshots;
mod verdicts;
mod watches;

use huddle_base::Time;
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::{CommitReply, Outcome};
use huddle_wire::data::{Refusal, ReplyBody};

pub(crate) use self::gate::{Gate, Wish};
pub(crate) use self::holders::Holders;
use self::reserving::Wanted;
pub(crate) use self::reserving::pooled;
pub(crate) use self::snapshots::{LockRequest, Snapshots};
use self::verdicts::Verdicts;
use self::watches::Watches;
use crate::log::context::Context;
use crate::log::proposal::{Asker, Requester};
use crate::write::backlog::Settles;

pub(crate) struct Committing {
    pub term: u64,
    pub gate: Gate,
    pub holders: Holders,
    pub snapshots: Snapshots,
    pub settles: Settles,
    pub wanted: Wanted,
    pub watches: Watches,
    verdicts: Verdicts,
}

impl Committing {
    pub fn new(now: Time, context: &Context) -> Self {
        Self {
            term: context.replica.term(),
            gate: Gate::default(),
            holders: Holders::resume(now, &context.state),
            snapshots: Snapshots::default(),
            settles: Settles::default(),
            wanted: Wanted::default(),
            watches: Watches::default(),
            verdicts: Verdicts::default(),
        }
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(self, context: &mut Context) {
        let requesters = self
            .gate
            .into_requesters()
            .chain(self.snapshots.into_requesters())
            .chain(self.watches.into_requesters());
        for requester in requesters.chain(self.settles.into_askers().filter_map(Asker::requester)) {
            context.refuse(requester, Refusal::NotLeader);
        }
    }

    /// Shares give way to a backup's pause. A turn needn't, since it has changed nothing.
    pub fn yield_to_backup(&mut self, now: Time) {
        self.holders.wound(now, Rank::default(), |_, _, is_turn| !is_turn);
    }

    pub fn poll_timeout(&self) -> Time {
        (self.gate.poll_timeout(&self.holders).min(self.holders.poll_timeout()))
            .min(self.snapshots.poll_timeout())
            .min(self.verdicts.poll_timeout())
    }
}

/// Answers from this leader's memory.
pub(crate) fn reply(now: Time, context: &mut Context, requester: Requester, outcome: Outcome) {
    context.reply(requester, reply_body(now, context, outcome, false));
}

/// Answers with what the request's own entry did.
pub(crate) fn reply_from_log(
    now: Time,
    context: &mut Context,
    requester: Requester,
    outcome: Outcome,
) {
    context.reply(requester, reply_body(now, context, outcome, true));
}

fn reply_body(now: Time, context: &Context, outcome: Outcome, is_logged: bool) -> ReplyBody {
    let was_cramped = is_logged && context.replica.applied() <= context.cramped_through;
    let outcome = match outcome {
        Outcome::Full { .. } if was_cramped || context.has_unpromised_capacity() => Outcome::Busy,
        other => other,
    };
    let (applied, clock) = (context.replica.applied(), context.rank_clock);
    ReplyBody::Commit(CommitReply {
        applied,
        clock,
        time: context.time_of_day(now),
        time_reached: context.state.time_reached(),
        time_committed: context.state.time.unwrap_or_default().committed,
        foremost: Some(context.clock.lead_millis)
            .filter(|&it| it > 0)
            .map(|it| context.clock.at(now).earliest.plus(it)),
        first_expiry: context.state.first_expiry_in(&outcome),
        expired_early: context.state.early_expiry_in(context.replica.table(), &outcome),
        expiry_seen: match outcome {
            Outcome::Done { index, .. } => context.state.expiry_seen_at(index),
            _ => Default::default(),
        },
        is_logged,
        may_make_room: context.state.logged.rules.policy.is_some()
            || matches!(outcome, Outcome::Full { .. })
                && context.map.settings.placement == huddle_wire::Placement::Adaptive,
        effect: context.stamps.effect_of(&outcome),
        outcome,
    })
}
