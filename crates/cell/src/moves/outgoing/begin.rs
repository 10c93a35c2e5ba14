//! Beginning moves, whoever wants them, and recording how each one ended.
//!
//! Invariant: every item that `begin` is given either leaves or is reported as having stayed, by its one move.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_state::{ItemKey, Outgoing, State};
use huddle_wire::moves::{Handover, OfferId, Size};
use huddle_wire::policy::{PlacementTag, Reason};
use huddle_wire::{CellId, KeyHash};

use super::offers::{Contents, Offer};
use crate::log::context::Context;
use crate::log::proposal::Requester;
use crate::moves::Leader;

/// A move stops growing at this many items, because reads wait while one of its steps is applied.
/// Measured (journal/storms.md).
pub(in crate::moves) const MOVE_ITEMS_MAX: usize = 128;
/// It also stops at this size. Its last item may take it past this.
pub(super) const MOVE_BYTES: u64 = 32 << 10;
/// While some cell is down, moves that need it pile up. At this many, no more begin. Derived: a
/// move stays open for up to 4 s, and a cell may begin 2,000 a second.
const OPEN_MOVES_MAX: usize = 8192;
/// An item that is written all the time never survives a move, and would hold up a drain for ever, or a write that
/// waits for its room. So once such a move has failed, the cell refuses the items' writes for up to this long.
/// Guessed.
const FREEZE_FIRST: Duration = Duration::from_millis(500);
/// That time doubles, up to this, while moves outlast it. Derived: within a router's deadline.
const FREEZE_MAX: Duration = Duration::from_secs(2);

/// Where some items go, and why.
#[derive(Clone, Copy, Debug)]
pub(in crate::moves) struct Route {
    pub target: CellId,
    pub reason: Reason,
    /// The visits a second that queries pay until the items have arrived.
    pub rent_per_second: f32,
    /// The operator who waits for them.
    pub order: Option<Requester>,
}

impl Route {
    /// For items that no ledger chose.
    pub fn unpriced(target: CellId, reason: Reason, order: Option<Requester>) -> Self {
        Self { target, reason, rent_per_second: 0.0, order }
    }
}

/// How an offer ended.
#[derive(Clone, Copy)]
pub(super) enum Ending<'a> {
    /// Its target declined it or didn't answer, or it was never made.
    Refused,
    /// Its target staged it. This is what was released, if anything.
    Decided(Option<&'a Outgoing>),
}

/// How much more may begin to move.
pub(in crate::moves) struct Allowance {
    pub items: usize,
    bytes: u64,
}

impl Allowance {
    /// Counts one more item, unless the allowance is used up. The last may be of any size.
    pub fn take(&mut self, bytes: u64) -> bool {
        let is_left = self.items > 0 && self.bytes > 0;
        if is_left {
            self.items -= 1;
            self.bytes = self.bytes.saturating_sub(bytes);
        }
        is_left
    }
}

impl Leader {
    /// What may begin to move now.
    pub(in crate::moves) fn allowance(&self, context: &Context) -> Allowance {
        let allowance = self.allowance_despite_pause(context);
        let items = if context.map.settings.moves_paused { 0 } else { allowance.items };
        Allowance { items, ..allowance }
    }

    /// The same for guests whose room a write waits for, which no pause holds back.
    pub(in crate::moves) fn allowance_despite_pause(&self, context: &Context) -> Allowance {
        let bytes = self.in_flight.room_bytes();
        // Permits that are on their way back to the coordinator would be gone by the Release.
        let may_spend = bytes > 0 && !self.maintenance.is_proposing && can_begin(self, context);
        let permits = if may_spend { self.free_permits(context) } else { 0 };
        let places = OPEN_MOVES_MAX.saturating_sub(self.open_moves(context));
        Allowance { items: self.turn_items_max.min(places).min(permits as usize), bytes }
    }

    /// The moves from this cell that have been offered and have not closed.
    pub fn open_moves(&self, context: &Context) -> usize {
        self.offers.len() + self.deciding.len() + context.state.outgoing.len()
    }

    /// Makes as many offers as `items` need, and returns how many. The items are owned, distinct, and within the
    /// allowance. Those that are on offer already are left to that move.
    pub(in crate::moves) fn begin(
        &mut self,
        now: Time,
        context: &mut Context,
        route: Route,
        mut items: Vec<(Bytes, PlacementTag)>,
    ) -> u32 {
        let freeze = FREEZE_FIRST.saturating_mul(2_u32.saturating_pow(self.homing.short_freezes));
        let rent_per_item = route.rent_per_second / items.len().max(1) as f32;
        // The ledger plans its evictions and its gathering from one view, so both may name an item.
        items.retain(|(key, _)| {
            let is_on_offer = self.in_flight.has_key(key) && !planted::is_on(Bug::OfferTwice);
            if is_on_offer {
                probe::hit("cell: an item was planned for two moves");
            }
            !is_on_offer
        });
        let mut begun = 0;
        for (items, sizes) in split(context, items) {
            let (hashes, size) = (hashes(&items), Size::of(sizes));
            if route.target == context.state.id || self.in_flight.room_bytes() == 0 {
                self.stayed(now, route, &hashes, Ending::Refused);
                continue;
            }
            let blocks_writes = match route.reason {
                Reason::Homing => context.is_draining() && self.homing.has_failed(),
                Reason::GiveBack => self.ledger.holds_up_a_write(now, &hashes),
                Reason::Gather | Reason::Evict | Reason::Order => false,
            };
            let frozen_until =
                if blocks_writes { now + freeze.min(FREEZE_MAX) } else { Time::ZERO };
            self.in_flight.insert(items.iter().map(|it| &it.0), size.bytes, frozen_until);
            let route = Route { rent_per_second: rent_per_item * items.len() as f32, ..route };
            let offer = Offer { route, contents: Contents::Items(items), size };
            if blocks_writes {
                self.offers.make_frozen(now, context, offer, frozen_until);
            } else {
                self.offers.make(now, context, offer);
            }
            begun += 1;
        }
        begun
    }

    pub(in crate::moves) fn begin_handover(
        &mut self,
        now: Time,
        context: &mut Context,
        target: CellId,
        handover: Handover,
    ) {
        let route = Route::unpriced(target, Reason::Homing, None);
        let offer = Offer { route, contents: Contents::Slots(handover), size: Size::default() };
        self.offers.make(now, context, offer);
    }

    pub(in crate::moves) fn declined(&mut self, now: Time, target: CellId, id: OfferId) {
        if let Some(offer) = self.offers.take(target, id) {
            self.orders.back_off(now, target);
            self.offer_ended(now, &offer, Ending::Refused);
        }
    }

    pub(in crate::moves) fn repeat_offers(&mut self, now: Time, context: &mut Context) {
        for offer in self.offers.advance(now, context) {
            probe::hit("cell: an offer was given up");
            self.offer_ended(now, &offer, Ending::Refused);
        }
    }

    /// Records the end of an offer.
    pub(super) fn offer_ended(&mut self, now: Time, offer: &Offer, ending: Ending<'_>) {
        let outgoing = match ending {
            Ending::Refused => None,
            Ending::Decided(outgoing) => outgoing,
        };
        let mut stayed = hashes(offer.items());
        if outgoing.is_some() {
            self.homing.short_freezes = 0;
        } else if matches!(ending, Ending::Decided(_)) && self.in_flight.has_thawed(now, &stayed) {
            self.homing.short_freezes += 1;
        }
        self.in_flight.remove(offer.items().iter().map(|it| &it.0), offer.size.bytes);
        let released = outgoing.map_or(&[][..], |outgoing| &outgoing.released);
        for hash in released.iter().map(|(key, _)| KeyHash::of(key)) {
            self.ledger.departed(hash);
            stayed.retain(|&other| other != hash);
        }
        if !released.is_empty() {
            self.maintenance.permits_idle_since = None;
        }
        self.stayed(now, offer.route, &stayed, ending);
        match (&offer.contents, offer.route.reason) {
            (Contents::Slots(_), _) => self.homing.handover_ended(now, outgoing.is_some()),
            (_, Reason::Homing) => self.homing.items_ended(now, outgoing.is_some()),
            _ => {}
        }
        match (offer.route.order, outgoing) {
            // The operator is answered once the target has confirmed.
            (Some(requester), Some(_)) => self.orders.count_moved(requester, released.len() as u32),
            (Some(requester), None) => self.orders.move_ended(requester),
            (None, _) => {}
        }
    }

    fn stayed(&mut self, now: Time, route: Route, items: &[KeyHash], ending: Ending<'_>) {
        if items.is_empty() || matches!(route.reason, Reason::Order | Reason::Homing) {
            return;
        }
        match ending {
            Ending::Refused => self.ledger.move_failed(now, route.target, items),
            Ending::Decided(_) => self.ledger.move_conflicted(now, items),
        }
    }
}

pub(in crate::moves) fn may_begin(leader: &Leader, context: &Context) -> bool {
    !context.map.settings.moves_paused && can_begin(leader, context)
}

fn can_begin(leader: &Leader, context: &Context) -> bool {
    !context.state.totals.recovery.is_under_way()
        && !context.is_reconciling()
        && leader.open_moves(context) < OPEN_MOVES_MAX
        && context.may_add_steps()
}

fn hashes(items: &[(Bytes, PlacementTag)]) -> Vec<KeyHash> {
    items.iter().map(|(key, _)| KeyHash::of(key)).collect()
}

/// The items of one move, and what each counts toward capacity.
type Slice = (Vec<(Bytes, PlacementTag)>, Vec<u64>);

/// Cuts items into moves of bounded size.
fn split(context: &Context, items: Vec<(Bytes, PlacementTag)>) -> Vec<Slice> {
    let mut moves: Vec<Slice> = Vec::new();
    let mut bytes = 0;
    for (key, tag) in items {
        if bytes >= MOVE_BYTES || moves.last().is_none_or(|(last, _)| last.len() >= MOVE_ITEMS_MAX)
        {
            moves.push(Slice::default());
            bytes = 0;
        }
        let (items, sizes) = moves.last_mut().expect("pushed just above");
        let header = State::header(context.replica.table(), ItemKey::new(&key));
        let item_bytes = header.map_or(0, |header| header.charge_bytes(&key));
        bytes += item_bytes;
        items.push((key, tag));
        sizes.push(item_bytes);
    }
    moves
}
