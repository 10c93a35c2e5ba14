//! What only a cell's leader does: it starts moves, drives them, takes others' moves in, and deals
//! with the coordinator.
//!
//! Permits go first to operators' `orders`, then to items that are `homing`, then to the ledger.
//! Nothing here is durable or trusted: every entry proposed is judged again when it is applied.

mod crowding;
mod homing;
mod incoming;
mod orders;
mod outgoing;
mod placing;
mod recovery;
mod retry;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use huddle_placement::{Explanation, Ledger};
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Directive, Report};
use huddle_wire::moves::MoveMessage;
use huddle_wire::policy::Outlook;
use huddle_wire::{CellId, KeyHash, MoveId, RequestId, SlotRange, Time};

use crate::base::Base;
use crate::state::Applied;
use crowding::Crowding;
use homing::Homing;
use incoming::{Admission, Arrivals};
use orders::Orders;
use outgoing::{Closing, Deciding, InFlight, Offers};
use recovery::Recovering;
pub(crate) use recovery::RecoveryErrand;
use upkeep::Upkeep;

/// How often permits are spent while there are any, and something to spend them on.
const SPEND_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Leader {
    pub term: u64,
    pub ledger: Ledger,
    pub crowding: Crowding,
    /// The most items that one turn of spending may start for each purpose.
    turn_items_max: usize,
    outlook: Arc<Outlook>,
    granted_total: u64,
    handover: Option<(SlotRange, CellId)>,
    pub in_flight: InFlight,
    spend_at: Time,
    wants_to_spend: bool,
    offers: Offers,
    deciding: Deciding,
    closing: Closing,
    admission: Admission,
    arrivals: Arrivals,
    orders: Orders,
    homing: Homing,
    upkeep: Upkeep,
    recovering: Recovering,
}

impl Leader {
    pub fn new(now: Time, term: u64, base: &Base) -> Self {
        Self {
            term,
            ledger: Ledger::new(base.state.id, &base.map.settings, now),
            crowding: Crowding::default(),
            turn_items_max: 0,
            outlook: Arc::default(),
            granted_total: 0,
            handover: None,
            in_flight: InFlight::default(),
            spend_at: now,
            wants_to_spend: false,
            offers: Offers::new(term),
            deciding: Deciding::default(),
            closing: Closing::resume(&base.state),
            admission: Admission::default(),
            arrivals: Arrivals::resume(now, &base.state),
            orders: Orders::default(),
            homing: Homing::new(base.config.seed),
            upkeep: Upkeep::new(now),
            recovering: Recovering::default(),
        }
    }

    pub fn map_changed(&mut self, base: &Base) {
        self.ledger.set_settings(&base.map.settings);
    }

    pub fn outlook(&self) -> Arc<Outlook> {
        self.outlook.clone()
    }

    pub fn take_report(&mut self) -> Option<Report> {
        self.upkeep.report.take()
    }

    pub fn direct(&mut self, now: Time, directive: Directive) {
        if directive.granted_total > self.granted_total {
            self.granted_total = directive.granted_total;
            self.spend_at = now;
        }
        self.handover = directive.handover;
        self.homing.drain = directive.drain;
        self.outlook = directive.outlook;
        self.ledger.set_outlook(self.outlook.clone());
    }

    pub fn explain(&self, id: RequestId, key: &[u8]) -> Notice {
        let Explanation { rents, expected_gain, price, move_price } =
            self.ledger.explain(KeyHash::of(key));
        Notice::Explained { id, rents, expected_gain, price, move_price }
    }

    pub fn handle_move(&mut self, now: Time, base: &mut Base, from: CellId, message: MoveMessage) {
        match message {
            MoveMessage::Ask { offer, reason, size } => {
                self.consider_ask(now, base, (from, offer), reason, size)
            }
            MoveMessage::Invite { offer } => self.offers.invited(base, from, offer),
            MoveMessage::Offer { offer, reason, rent_per_second, cargo } => {
                self.consider_offer(now, base, (from, offer), (reason, rent_per_second), cargo);
            }
            MoveMessage::Declined { offer } => self.declined(now, from, offer),
            MoveMessage::Staged { request, claim } if request.id.target == from => {
                self.decide(now, base, request, claim)
            }
            MoveMessage::Staged { .. } => {}
            MoveMessage::Settle { number, verdict } => {
                self.arrivals.settle(now, base, from, number, verdict)
            }
            MoveMessage::Settled { number } => {
                self.closing.settled(now, base, MoveId { target: from, number })
            }
            // The source repeats it, and until then its own pointer serves.
            MoveMessage::Repoint { .. } if self.crowding.puts_off_news(now) => {}
            MoveMessage::Repoint { pointers } => incoming::repoint(now, base, from, pointers),
            MoveMessage::Repointed { keys } => self.closing.repointing.confirmed(keys),
            MoveMessage::Recovery(message) => self.recovering.handle_message(base, from, message),
            MoveMessage::HomesMoved { homes } => self.closing.repointing.homes_moved(&homes),
        }
    }

    /// Says what has to be said now that one of this leader's steps of a move is applied.
    pub fn follow_up(&mut self, now: Time, base: &mut Base, step: Applied) {
        match step {
            Applied::Staged { source, offer, number } => {
                self.arrivals.staged(now, base, (source, offer), number)
            }
            Applied::Decided(id) => self.decided(now, base, id),
            Applied::Settled(number) => self.arrivals.settled(now, base, number),
            Applied::Repointed { source, keys, homes } => {
                let pace = base.tidying_pace(source);
                base.mail.confirm(now, source, MoveMessage::Repointed { keys }, pace);
                if !homes.is_empty() {
                    base.mail.send(source, MoveMessage::HomesMoved { homes });
                }
            }
            Applied::Done | Applied::Written(_) | Applied::Steps(_) => {}
        }
    }

    pub fn recovery_applied(&mut self, now: Time, base: &mut Base, errand: RecoveryErrand) {
        self.recovering.conclude(now, base, errand);
    }

    pub fn upkeep_applied(&mut self) {
        self.upkeep.is_proposing = false;
    }

    pub fn advance(&mut self, now: Time, base: &mut Base) {
        self.turn_items_max = self.crowding.end_batch(now);
        self.admission.invite(now, base);
        self.arrivals.advance(now, base);
        self.repeat_offers(now, base);
        self.closing.advance(now, base);
        for asker in self.closing.take_orders_settled() {
            self.orders.move_ended(asker);
        }
        let needs_permits = self.permits_needed(now, base) > 0;
        let has_work = needs_permits || self.ledger.wants_permits();
        self.wants_to_spend = has_work && self.free_permits(base) > 0;
        if self.wants_to_spend && now >= self.spend_at {
            self.spend_at = now + SPEND_INTERVAL;
            self.spend_on_orders(now, base);
            self.spend_on_homing(now, base);
            self.spend_on_ledger(now, base);
        }
        self.orders.answer(now, base);
        self.hand_over(now, base);
        self.recovering.advance(now, base);
        self.keep_up(now, base, needs_permits || self.ledger.is_urgent());
    }

    pub fn poll_timeout(&self) -> Time {
        let spend_at = if self.wants_to_spend { self.spend_at } else { Time::NEVER };
        let timeouts = [
            self.admission.poll_timeout(),
            self.arrivals.poll_timeout(),
            self.offers.poll_timeout(),
            self.closing.poll_timeout(),
            self.orders.poll_timeout(),
            self.recovering.poll_timeout(),
            spend_at,
        ];
        timeouts.into_iter().fold(self.upkeep.poll_timeout(), Time::min)
    }

    /// Permits wanted for moves that the ledger didn't choose.
    fn permits_needed(&self, now: Time, base: &Base) -> u64 {
        self.orders.items_waiting() + self.homing.items_waiting(now, base, self.in_flight.count())
    }

    fn free_permits(&self, base: &Base) -> u64 {
        base.state
            .totals
            .permits
            .free(self.granted_total)
            .saturating_sub(self.in_flight.count() as u64)
    }
}
