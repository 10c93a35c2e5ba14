//! Answers a target that has staged an offer and asks for its Release.
//!
//! The answer is always a decision from applied state, so it survives this leader's crash. A
//! request for an offer that this leader isn't making, because it gave up or another leader made
//! it, is cancelled through the log like any other decision.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_state::{NO_VERSION, State, Step};
use huddle_wire::limits::QUALIFIED_KEY_BYTES_MAX;
use huddle_wire::moves::{Decision, MoveMessage, Request, StagedContents};
use huddle_wire::policy::Reason;
use huddle_wire::{KeyHash, MoveId};

use super::begin::{Ending, Route};
use super::offers::{Contents, Offer};
use crate::log::context::Context;
use crate::log::proposal::Purpose;
use crate::log::round::Pace;
use crate::moves::Leader;

/// A request for a part comes by several ways, and within this span gets one entry. Derived: shorter than a retry.
const REPEAT_SPAN: Duration = Duration::from_millis(300);

/// The moves whose Release is on its way through the log, each with the offer that it answers.
#[derive(Debug, Default)]
pub(crate) struct Deciding {
    moves: BTreeMap<MoveId, Option<Offer>>,
    new_releases: Vec<(Vec<KeyHash>, Step, Pace)>,
    /// The last part of a directory whose release it has proposed, and when.
    released_part: Option<((MoveId, u32), Time)>,
}

impl Deciding {
    pub fn len(&self) -> usize {
        self.moves.len()
    }

    /// Each with its items. They join the round once no copy of those is left.
    pub fn take_new_releases(&mut self) -> Vec<(Vec<KeyHash>, Step, Pace)> {
        std::mem::take(&mut self.new_releases)
    }
}

fn hashes(offer: &Offer) -> impl Iterator<Item = KeyHash> {
    offer.items().iter().map(|(key, _)| KeyHash::of(key))
}

impl Leader {
    pub(in crate::moves) fn decide(
        &mut self,
        context: &mut Context,
        request: Request,
        contents: StagedContents,
    ) {
        let id = request.id;
        if let Some(decision) = context.state.decision(id) {
            return send_decision(context, id, decision);
        }
        if self.deciding.moves.contains_key(&id) {
            if planted::is_on(Bug::CancelBeforeDecision) {
                send_decision(context, id, Decision::CANCELLED);
            }
            return;
        }
        if !context.may_add_steps() {
            return;
        }
        let offer = self.offers.take(id.target, request.offer);
        let pace = offer.as_ref().map_or(Pace::Ordered, |offer| self.pace_of_release(offer));
        let mut items = match (offer.as_ref().map(|offer| &offer.contents), contents) {
            (Some(Contents::Slots(offered)), StagedContents::Slots(handover))
                if *offered == handover
                    && context
                        .propose(&self.homing.release(request, handover), Purpose::Moves)
                        .is_ok() =>
            {
                self.deciding.moves.insert(id, offer);
                return;
            }
            (Some(Contents::Items(offered)), StagedContents::Items(items))
                if items.len() <= offered.len()
                    && !self.offers.is_outdated(request.offer)
                    && items.iter().all(|(key, _)| key.len() <= QUALIFIED_KEY_BYTES_MAX) =>
            {
                items
            }
            _ => {
                probe::hit("cell: a request for an offer that has ended was cancelled");
                Vec::new()
            }
        };
        let is_gathering = offer.as_ref().is_some_and(|it| it.route.reason == Reason::Gather);
        let mut released = Vec::new();
        for (key, version) in &mut items {
            let hash = KeyHash::of(key);
            match is_gathering && (self.ledger.should_stay(hash) || context.keeps_still(key)) {
                true => *version = NO_VERSION,
                false => released.push(hash),
            }
        }
        let step = Step::Release { request, items, granted_total: self.granted_total };
        self.deciding.new_releases.push((released, step, pace));
        self.deciding.moves.insert(id, offer);
    }

    /// A new set is offered after a few reads, which show only a small part of its rate. By now the
    /// ledger has seen more.
    fn pace_of_release(&self, offer: &Offer) -> Pace {
        let Route { target, reason, rent_per_second, .. } = offer.route;
        let latest: f32 = hashes(offer).map(|hash| self.ledger.rent_per_second(hash, target)).sum();
        Pace::of(reason, rent_per_second.max(latest))
    }

    /// The move's decision has just been applied.
    pub(in crate::moves) fn decided(&mut self, now: Time, context: &mut Context, id: MoveId) {
        let decision = context.state.decision(id).expect("it was just decided");
        let offer = self.deciding.moves.remove(&id).flatten();
        if decision != Decision::CANCELLED {
            self.closing.add(now, context, id, offer.as_ref().and_then(|offer| offer.route.order));
        }
        send_decision(context, id, decision);
        if let Some(offer) = offer {
            self.offer_ended(now, &offer, Ending::Decided(context.state.outgoing.get(&id)));
        }
    }
}

impl Deciding {
    /// Answers a target that wants a part of a directory. After the last one comes the decision.
    pub fn send_part(&mut self, now: Time, context: &mut Context, id: MoveId, part: u32) {
        if context.is_marked() {
            return;
        }
        if let Some(pointers) = State::released_part(context.replica.table(), id, part) {
            context.outbox.add_detour(id.target);
            let (epoch_floor, used) =
                (context.state.totals.epoch_floor, context.state.used_times());
            context.outbox.send(
                id.target,
                MoveMessage::Part { number: id.number, part, pointers, epoch_floor, used },
            );
        } else if let Some(next) = context.state.next_part(id) {
            let is_repeat = self
                .released_part
                .is_some_and(|(last, at)| last == (id, part) && now - at < REPEAT_SPAN);
            if part == next && !is_repeat && context.may_add_steps() {
                self.released_part = Some(((id, part), now));
                context.add_step(now, Step::ReleaseShortPart { id, part }, Pace::Now);
            }
        } else if let Some(decision) = context.state.decision(id) {
            send_decision(context, id, decision);
        }
    }
}

pub(super) fn send_decision(context: &mut Context, id: MoveId, decision: Decision) {
    // The entry of a salvage is about to cancel a handover in parts.
    let is_ending = context.is_marked() && matches!(decision, Decision::SlotsInParts { .. });
    if is_ending || context.state.doubts.releases.contains_key(&id) {
        return;
    }
    let has_slots = !matches!(decision, Decision::Items(_));
    let used = if has_slots { context.state.used_times() } else { Default::default() };
    context.outbox.send(id.target, MoveMessage::Settle { number: id.number, decision, used });
}
