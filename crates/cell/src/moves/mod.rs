//! What only a cell's leader does: it starts moves, drives them, takes others' moves in, and deals
//! with the coordinator.
//!
//! Permits go first to operators' `orders`, then to items that are `homing`, then to `copying` and the ledger's moves.
//! Nothing here is durable or trusted: every entry proposed is judged again when it is applied.

mod backpressure;
mod census;
mod copying;
pub(crate) mod evidence;
mod homing;
mod incoming;
pub(crate) mod ledger_handover;
mod maintenance;
pub(crate) mod meter;
mod orders;
mod outgoing;
mod placing;
mod reconciling;
mod recovery;
mod retry;

use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{Explanation, Ledger};
use huddle_state::Applied;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Directive, Removed, Report};
use huddle_wire::moves::MoveMessage;
use huddle_wire::policy::ClusterPrices;
use huddle_wire::{CellId, KeyHash, MoveId, RequestId, SlotRange};

use crate::log::context::Context;
use backpressure::Backpressure;
use copying::Copying;
use homing::Homing;
use incoming::{Admission, Arrivals};
use maintenance::Maintenance;
use orders::Orders;
use outgoing::{Closing, Deciding, InFlight, Offers};
use recovery::Recovering;
pub(crate) use recovery::RecoveryFollowUp;

/// How often permits are spent while there are any, and something to spend them on. Guessed.
const SPEND_INTERVAL: Duration = Duration::from_millis(50);
/// The same while only the ledger wants them and reads aren't queuing, since its items cost visits
/// for as long as they wait. Measured (journal/loud-sets.md).
const LEDGER_SPEND_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Leader {
    pub term: u64,
    pub ledger: Ledger,
    pub backpressure: Backpressure,
    pub census: census::Census,
    /// The most items that one turn of spending may start for each purpose.
    turn_items_max: usize,
    prices: Arc<ClusterPrices>,
    pub granted_total: u64,
    handover: Option<(SlotRange, CellId)>,
    pub in_flight: InFlight,
    spend_at: Time,
    wants_to_spend: bool,
    offers: Offers,
    pub deciding: Deciding,
    closing: Closing,
    admission: Admission,
    arrivals: Arrivals,
    orders: Orders,
    copying: Copying,
    homing: Homing,
    maintenance: Maintenance,
    recovering: Recovering,
    /// When it began to lead.
    removed_before: Removed,
}

impl Leader {
    pub fn new(now: Time, term: u64, context: &Context) -> Self {
        Self {
            term,
            ledger: Ledger::new(context.state.id, &context.map.settings, now),
            backpressure: Backpressure::default(),
            census: Default::default(),
            turn_items_max: 0,
            prices: Arc::default(),
            granted_total: 0,
            handover: None,
            in_flight: InFlight::default(),
            spend_at: now,
            wants_to_spend: false,
            offers: Offers::new(term),
            deciding: Deciding::default(),
            closing: Closing::resume(&context.state),
            admission: Admission::default(),
            arrivals: Arrivals::resume(now, &context.state),
            orders: Orders::default(),
            copying: Copying::new(&context.state),
            homing: Homing::new(context.config.seed),
            maintenance: Maintenance::new(now),
            recovering: Recovering::default(),
            removed_before: context.state.removals.counts,
        }
    }

    pub fn map_changed(&mut self, context: &Context) {
        self.ledger.set_settings(&context.map.settings);
    }

    pub fn prices(&self) -> Arc<ClusterPrices> {
        self.prices.clone()
    }

    pub fn take_report(&mut self) -> Option<Report> {
        self.maintenance.report.take()
    }

    pub fn direct(&mut self, now: Time, directive: Directive) {
        if directive.granted_total > self.granted_total {
            self.granted_total = directive.granted_total;
            self.spend_at = now;
        }
        directive.census.into_iter().for_each(|call| self.census.hear(now, call));
        self.handover = directive.handover;
        self.homing.drain = directive.drain;
        self.prices = directive.prices;
        self.ledger.set_prices(self.prices.clone());
    }

    pub fn explain(&self, id: RequestId, key: &[u8]) -> Notice {
        let Explanation { rents, expected_gain, price, move_price } =
            self.ledger.explain(KeyHash::of(key));
        Notice::Explained { id, rents, expected_gain, price, move_price }
    }

    pub fn handle_move(
        &mut self,
        now: Time,
        context: &mut Context,
        from: CellId,
        message: MoveMessage,
    ) {
        match message {
            // It doesn't know yet which numbers of moves it has used.
            MoveMessage::Ask { .. } | MoveMessage::Offer { .. } if context.is_marked() => {}
            MoveMessage::Ask { offer, reason, size } => {
                self.consider_ask(now, context, (from, offer), reason, size)
            }
            MoveMessage::Invite { offer } => self.offers.invited(context, from, offer),
            MoveMessage::Offer { offer, reason, rent_per_second, payload, used, noted } => {
                // The source will repeat it.
                if noted.is_some_and(|it| context.inherit_note(now, it).is_err()) {
                    return;
                }
                self.consider_offer(
                    now,
                    context,
                    (from, offer),
                    (reason, rent_per_second),
                    (payload, used),
                );
            }
            MoveMessage::Declined { offer } => self.declined(now, from, offer),
            MoveMessage::Staged { request, contents } if request.id.target == from => {
                self.decide(context, request, contents)
            }
            MoveMessage::Staged { .. }
            | MoveMessage::Share(_)
            | MoveMessage::GivenUp(_)
            | MoveMessage::Flush(..) => {}
            MoveMessage::Settle { number, decision, used } => {
                self.arrivals.settle(now, context, from, number, decision, used)
            }
            MoveMessage::WantPart { number, part } => {
                self.deciding.send_part(now, context, MoveId { target: from, number }, part)
            }
            MoveMessage::Part { number, part, pointers, epoch_floor, used } => self
                .arrivals
                .keep_part(now, context, from, (number, part), pointers, (epoch_floor, used)),
            MoveMessage::Settled { number } => {
                self.closing.settled(now, context, MoveId { target: from, number })
            }
            // Dropping it is safe: the source repeats it, and keeps its own pointer until then.
            MoveMessage::Repoint { .. } if self.backpressure.skips_repoint(now) => {}
            MoveMessage::Repoint { pointers } => incoming::repoint(now, context, from, pointers),
            MoveMessage::Repointed { keys } => self.closing.repointing.confirmed(keys),
            MoveMessage::Recovery(message) => {
                self.recovering.handle_message(context, from, message)
            }
            MoveMessage::HomesMoved { homes } => self.closing.repointing.homes_moved(&homes),
        }
    }

    /// Sends the messages that follow from one of this leader's move steps, which has just been
    /// applied.
    pub fn follow_up(&mut self, now: Time, context: &mut Context, step: Applied) {
        match step {
            Applied::Staged { source, offer, number } => {
                self.arrivals.staged(now, context, (source, offer), number)
            }
            Applied::Decided(id) => self.decided(now, context, id),
            Applied::Settled(number) => self.arrivals.settled(now, context, number),
            Applied::PartKept { number, is_kept } => self.arrivals.part_kept(now, number, is_kept),
            Applied::PartReleased(id, part) => self.deciding.send_part(now, context, id, part),
            Applied::Repointed { source, keys, homes } => {
                let pace = context.cleanup_pace(source);
                context.outbox.confirm(now, source, MoveMessage::Repointed { keys }, pace);
                if !homes.is_empty() {
                    context.outbox.send(source, MoveMessage::HomesMoved { homes });
                }
            }
            Applied::Done | Applied::Commit(_) | Applied::Underweighed(..) | Applied::Steps(_) => {}
        }
    }

    pub fn recovery_applied(
        &mut self,
        now: Time,
        context: &mut Context,
        follow_up: RecoveryFollowUp,
    ) {
        self.recovering.conclude(now, context, follow_up);
    }

    pub fn maintenance_applied(&mut self, now: Time, context: &Context) {
        self.maintenance.is_proposing = false;
        self.conclude_payment(now, &context.state);
    }

    pub fn advance(&mut self, now: Time, context: &mut Context) {
        self.turn_items_max = self.backpressure.end_batch(now);
        self.admission.invite(now, context);
        self.arrivals.advance(now, context);
        self.repeat_offers(now, context);
        self.closing.advance(now, context);
        for requester in self.closing.take_orders_settled() {
            self.orders.move_ended(requester);
        }
        self.give_back_for_writes(now, context);
        let needs_permits = self.permits_needed(now, context) > 0;
        let has_work = needs_permits || self.ledger.wants_permits();
        self.wants_to_spend = has_work && self.free_permits(context) > 0;
        if self.wants_to_spend && now >= self.spend_at {
            let is_paced = needs_permits || self.backpressure.is_congested(now);
            self.spend_at = now + if is_paced { SPEND_INTERVAL } else { LEDGER_SPEND_INTERVAL };
            self.spend_on_orders(now, context);
            self.spend_on_homing(now, context);
            self.spend_on_copies(now, context);
            self.spend_on_ledger(now, context);
        } else if !has_work && self.free_permits(context) > 0 {
            // The ledger bids for copies' permits before it is short of them.
            self.spend_on_copies(now, context);
        }
        self.orders.answer(now, context);
        self.copying.answer_orders(now, context);
        self.hand_over(now, context);
        self.recovering.advance(now, context);
        self.maintain(now, context, needs_permits || self.ledger.is_urgent());
    }

    pub fn poll_timeout(&self) -> Time {
        let spend_at = if self.wants_to_spend { self.spend_at } else { Time::NEVER };
        let timeouts = [
            self.admission.poll_timeout(),
            self.arrivals.poll_timeout(),
            self.offers.poll_timeout(),
            self.closing.poll_timeout(),
            self.orders.poll_timeout(),
            if self.has_copies_to_push() { Time::ZERO } else { self.copying.poll_timeout() },
            self.recovering.poll_timeout(),
            spend_at,
        ];
        timeouts.into_iter().fold(self.maintenance.poll_timeout(), Time::min)
    }

    /// Permits wanted for moves that the ledger didn't choose, or that writes wait for.
    fn permits_needed(&self, now: Time, context: &Context) -> u64 {
        let for_writes = self.ledger.permits_for_writes(now);
        if context.map.settings.moves_paused {
            return for_writes;
        }
        for_writes
            + self.orders.items_waiting()
            + self.copying.permits_needed()
            + self.homing.items_waiting(now, context, self.in_flight.count())
    }

    fn free_permits(&self, context: &Context) -> u64 {
        if context.is_marked() {
            return 0;
        }
        context
            .state
            .totals
            .permits
            .free(self.granted_total)
            .saturating_sub(self.in_flight.count() as u64 + self.copying.unrecorded())
    }
}
