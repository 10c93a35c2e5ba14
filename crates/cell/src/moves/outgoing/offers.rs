//! The offers that this leader has made, and that no target has yet asked to have released.
//!
//! Receiving values costs a target whether or not it takes them. So only a few bytes are sent
//! without asking, which is enough for most moves. For the rest this cell sends an `Ask` first, and
//! sends the values when the target answers with an `Invite`.
//!
//! An offer promises nothing, and may be given up at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_state::offered_bytes;
use huddle_wire::moves::{Handover, MoveMessage, OfferId, OfferedItem, Payload, Size};
use huddle_wire::policy::PlacementTag;
use huddle_wire::{CellId, CellStage};

use super::Route;
use super::begin::MOVE_BYTES;
use crate::log::context::Context;
use crate::log::fetching::Awaited;
use crate::moves::incoming::share_bytes;
use crate::moves::retry::{Retry, RetryTimer};

/// After this many unanswered tries an offer is given up, which frees its permits. Guessed.
const TRIES_MAX: u32 = 5;
/// The most that one target is sent uninvited in one period, however large this cell's share of it
/// is. Measured (journal/storms.md).
const UNINVITED_BYTES_MAX: u64 = 16 << 10;
/// That period. Derived: it equals the burst that a target admits.
const UNINVITED_PERIOD: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(in crate::moves) struct Offers {
    open: BTreeMap<OfferId, (Offer, Progress)>,
    held: Vec<Held>,
    /// Offers that are made once their values have been read from the disk.
    cold: Vec<(Awaited, Offer)>,
    last_id: OfferId,
    /// Offers up to this one were made before a recovery ended, and may name epochs from before it.
    outdated_through: OfferId,
    retry_timer: RetryTimer,
    /// What has been offered to each target in the period that ends at `period_ends_at`.
    period_bytes: BTreeMap<CellId, u64>,
    period_ends_at: Time,
}

/// What a leader wants to send to another cell.
#[derive(Debug)]
pub(super) struct Offer {
    pub route: Route,
    pub contents: Contents,
    pub size: Size,
}

#[derive(Debug)]
pub(super) enum Contents {
    /// Each key with the tag that it is to have at the target.
    Items(Vec<(Bytes, PlacementTag)>),
    Slots(Handover),
}

/// An offer of frozen items, which waits for the changes that were admitted before the freeze. Made
/// sooner, it would name versions that are about to change.
#[derive(Debug)]
struct Held {
    offer: Offer,
    last_index: u64,
    frozen_until: Time,
}

impl Held {
    fn is_ready(&self, now: Time, context: &Context) -> bool {
        let is_locked = |(key, _): &(Bytes, _)| context.state.shares.locks().has(key);
        self.last_index <= context.replica.applied()
            && (now >= self.frozen_until || !self.offer.items().iter().any(is_locked))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    retry: Retry,
    awaits_invitation: bool,
}

impl Offer {
    pub fn items(&self) -> &[(Bytes, PlacementTag)] {
        match &self.contents {
            Contents::Items(items) => items,
            Contents::Slots(_) => &[],
        }
    }

    fn message(&self, id: OfferId, context: &Context) -> MoveMessage {
        let payload = match &self.contents {
            Contents::Slots(handover) => Payload::Slots(*handover),
            Contents::Items(items) => Payload::Items(offered_items(context, items)),
        };
        let Route { reason, rent_per_second, .. } = self.route;
        let (state, used) = (&context.state, context.state.used_times());
        let noted = match &self.contents {
            Contents::Slots(_) => {
                state.time.map(|it| it.noted.max(it.expired)).filter(|it| it.0 > 0)
            }
            Contents::Items(items) => state.expiry_noted_by(
                items.iter().map(|it| huddle_wire::KeyHash::of(&it.0)),
                state.time_reached(),
            ),
        };
        MoveMessage::Offer { offer: id, reason, rent_per_second, payload, used, noted }
    }
}

/// Those of the items that are still owned, as they are now. They may have grown since the move was
/// cut to size, so it is cut again by the same rule, and the rest stay.
fn offered_items(context: &Context, items: &[(Bytes, PlacementTag)]) -> Vec<OfferedItem> {
    let table = context.replica.table();
    let (mut offered, mut bytes) = (Vec::with_capacity(items.len()), 0);
    for (key, tag) in items {
        if bytes >= MOVE_BYTES {
            probe::hit("cell: an offer had outgrown its move");
            break;
        }
        if let Some(item) = context.state.offered(table, key, *tag) {
            bytes += offered_bytes(&item);
            offered.push(item);
        }
    }
    offered
}

impl Offers {
    /// Ids start from the term, so that an answer to an earlier leader matches nothing.
    pub fn new(term: u64) -> Self {
        Self {
            open: BTreeMap::new(),
            held: Vec::new(),
            cold: Vec::new(),
            last_id: OfferId(term << 32),
            outdated_through: OfferId(0),
            retry_timer: RetryTimer::OFF,
            period_bytes: BTreeMap::new(),
            period_ends_at: Time::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.held.len() + self.cold.len()
    }

    /// Makes an offer once the log's entries have been applied, and its items' shares are settled.
    pub(super) fn make_frozen(
        &mut self,
        now: Time,
        context: &mut Context,
        offer: Offer,
        frozen_until: Time,
    ) {
        let held = Held { offer, last_index: context.replica.last_index(), frozen_until };
        if held.is_ready(now, context) {
            self.make(now, context, held.offer)
        } else {
            self.held.push(held)
        }
    }

    pub(super) fn make(&mut self, now: Time, context: &mut Context, offer: Offer) {
        let keys = offer.items().iter().map(|(key, _)| &key[..]);
        match context.fetching.fetch(context.replica.table(), keys) {
            Some(awaited) => self.cold.push((awaited, offer)),
            None => self.make_from_memory(now, context, offer),
        }
    }

    fn make_from_memory(&mut self, now: Time, context: &mut Context, offer: Offer) {
        self.last_id.0 = self.last_id.0.wrapping_add(1);
        let awaits_invitation = !self.goes_uninvited(now, context, offer.route.target, offer.size);
        let mut progress = Progress { retry: Retry::default(), awaits_invitation };
        send(now, context, self.last_id, &offer, &mut progress);
        self.retry_timer.fire_by(progress.retry.at);
        self.open.insert(self.last_id, (offer, progress));
    }

    /// Counts a new offer toward what its target may be sent uninvited, and says whether it fits.
    /// All cells together then send no more than the inbound rate.
    fn goes_uninvited(&mut self, now: Time, context: &Context, target: CellId, size: Size) -> bool {
        if now >= self.period_ends_at {
            self.period_bytes.clear();
            self.period_ends_at = now + UNINVITED_PERIOD;
        }
        let bytes = self.period_bytes.entry(target).or_default();
        *bytes += size.bytes;
        size.bytes == 0 || *bytes <= share_bytes(context).min(UNINVITED_BYTES_MAX)
    }

    pub fn invited(&mut self, context: &mut Context, target: CellId, id: OfferId) {
        if let Some((offer, progress)) = self.open.get_mut(&id)
            && offer.route.target == target
            && std::mem::take(&mut progress.awaits_invitation)
        {
            probe::hit("cell: an offer was invited");
            context.outbox.send(target, offer.message(id, context));
        }
    }

    /// Removes an offer that `target` has answered.
    pub(super) fn take(&mut self, target: CellId, id: OfferId) -> Option<Offer> {
        self.open.get(&id).filter(|(offer, _)| offer.route.target == target)?;
        self.open.remove(&id).map(|(offer, _)| offer)
    }

    pub(super) fn is_outdated(&self, id: OfferId) -> bool {
        id <= self.outdated_through
    }

    /// Repeats the offers that have had no answer, and returns those that it gives up.
    pub(super) fn advance(&mut self, now: Time, context: &mut Context) -> Vec<Offer> {
        if context.state.totals.recovery.is_under_way() {
            self.outdated_through = self.last_id;
        }
        let ready: Vec<_> = self.held.extract_if(.., |held| held.is_ready(now, context)).collect();
        ready.into_iter().for_each(|held| self.make(now, context, held.offer));
        while let Some(at) = self.cold.iter().position(|(awaited, _)| awaited.has_ended()) {
            let (_, offer) = self.cold.remove(at);
            self.make_from_memory(now, context, offer);
        }
        if now < self.retry_timer.at() {
            return Vec::new();
        }
        let is_abandoned = |_: &OfferId, (offer, progress): &mut (Offer, Progress)| {
            let is_gone = context.stage_of(offer.route.target) == Some(CellStage::Removed);
            progress.retry.at <= now && (is_gone || progress.retry.sent >= TRIES_MAX)
        };
        let given_up: Vec<_> = self.open.extract_if(.., is_abandoned).map(|(_, it)| it.0).collect();
        for (&id, (offer, progress)) in self.open.iter_mut().filter(|(_, it)| it.1.retry.at <= now)
        {
            context.outbox.try_next_seat(&context.map, offer.route.target, progress.retry.sent);
            progress.awaits_invitation = offer.size.bytes > 0;
            send(now, context, id, offer, progress);
        }
        self.retry_timer.reset(now, self.open.values().map(|(_, progress)| progress.retry));
        given_up
    }

    pub fn poll_timeout(&self) -> Time {
        if self.open.is_empty() { Time::NEVER } else { self.retry_timer.at() }
    }
}

fn send(now: Time, context: &mut Context, id: OfferId, offer: &Offer, progress: &mut Progress) {
    let message = match progress.awaits_invitation {
        true => MoveMessage::Ask { offer: id, reason: offer.route.reason, size: offer.size },
        false => offer.message(id, context),
    };
    context.outbox.send(offer.route.target, message);
    progress.retry.note_sent(now);
}
