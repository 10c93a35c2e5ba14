//! What only a cell's leader does: it starts moves, drives them, takes others' moves in, and deals
//! with the coordinator.
//!
//! Permits go first to operators' `orders`, then to items that are `homing`, then to the ledger.
//! Nothing here is durable or trusted: every entry proposed is judged again when it is applied.

mod crowding;
mod departures;
mod homing;
mod intake;
mod invitations;
mod mover;
mod moving;
mod orders;
mod placing;
mod recovery;
mod repointing;
mod retry;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use huddle_placement::Ledger;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Directive, Report};
use huddle_wire::moves::{MoveMessage, Size};
use huddle_wire::policy::Outlook;
use huddle_wire::{CellId, KeyHash, RequestId, SlotRange, Time};

use crate::base::Base;
use crate::purpose::Errand;
use crate::state::Applied;
use crowding::Crowding;
use homing::Homing;
use intake::Intake;
use mover::Mover;
use moving::Moving;
use orders::Orders;
use recovery::Recovering;
pub(crate) use recovery::RecoveryErrand;
use upkeep::Upkeep;

/// Moves give way to writes: none begins or is staged while this many entries are waiting.
const BACKLOG_ENTRIES_MAX: usize = 256;
/// How often permits are spent while there are any, and something to spend them on.
const SPEND_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Leader {
    pub term: u64,
    pub ledger: Ledger,
    pub crowding: Crowding,
    /// The most items that one round of spending may start for each purpose.
    round_items_max: usize,
    outlook: Arc<Outlook>,
    granted_total: u64,
    handover: Option<(SlotRange, CellId)>,
    pub moving: Moving,
    /// Permits for Begin entries that aren't applied yet.
    permits_proposed: u64,
    spend_at: Time,
    wants_to_spend: bool,
    mover: Mover,
    intake: Intake,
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
            round_items_max: 0,
            outlook: Arc::default(),
            granted_total: 0,
            handover: None,
            moving: Moving::resume(base),
            permits_proposed: 0,
            spend_at: now,
            wants_to_spend: false,
            mover: Mover::resume(now, base),
            intake: Intake::default(),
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
        let explanation = self.ledger.explain(KeyHash::of(key));
        Notice::Explained { id, rents: explanation.rents, price: explanation.price }
    }

    pub fn handle_move(&mut self, now: Time, base: &mut Base, from: CellId, message: MoveMessage) {
        match message {
            MoveMessage::Ask { id, reason, size } => self.intake.ask(now, base, id, reason, size),
            MoveMessage::Invite { id } => self.mover.invited(base, id),
            MoveMessage::Offer { id, reason, cargo } => self.consider(now, base, id, reason, cargo),
            MoveMessage::Settle { id, verdict, oldest_open } => {
                self.intake.settle(base, id, verdict, oldest_open);
            }
            MoveMessage::Repoint { pointers } => intake::repoint(base, from, pointers),
            MoveMessage::Staged { id, positions } => self.mover.staged(base, id, &positions),
            MoveMessage::Declined { id } => {
                if let Some(outgoing) = base.state.outgoing.get(&id.index) {
                    self.orders.stay_away(now, outgoing.target);
                }
                self.mover.declined(base, id);
            }
            MoveMessage::Settled { id } => self.mover.settled(base, id),
            MoveMessage::Repointed { keys } => self.mover.repointing.confirmed(keys),
            MoveMessage::Recovery(message) => self.recovering.handle_message(base, from, message),
            MoveMessage::HomesMoved { homes } => self.mover.repointing.homes_moved(&homes),
        }
    }

    /// Follows up an entry of this leader's, which has just been applied at `index`.
    pub fn conclude(&mut self, now: Time, base: &mut Base, errand: Errand, did: Applied) {
        let index = if let Applied::Begun(index) = did { index } else { 0 };
        match (errand, did) {
            (Errand::Begin(departure), _) => self.begun(now, base, index, departure),
            (Errand::BeginHandover, _) => {
                self.homing.handover_proposed = false;
                self.mover.begun(now, base, index, Size::default(), None);
            }
            (Errand::Decide, Applied::Decided(index)) => self.decided(now, base, index),
            (Errand::Stage(id), did) => self.intake.staged(base, id, did),
            (Errand::Settle(id), _) => self.intake.settled(base, id),
            (Errand::Repoint(source), did) => intake::repointed(base, source, did),
            (Errand::Recovery(errand), _) => self.recovering.conclude(now, base, errand),
            (Errand::Upkeep, _) => self.upkeep.is_proposing = false,
            (Errand::Decide | Errand::Close, _) => {}
        }
    }

    pub fn advance(&mut self, now: Time, base: &mut Base) {
        self.round_items_max = self.crowding.end_batch(now);
        self.intake.invite(now, base);
        self.mover.advance(now, base);
        for asker in self.mover.take_orders_settled() {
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
            self.intake.poll_timeout(),
            self.mover.poll_timeout(),
            self.orders.poll_timeout(),
            self.recovering.poll_timeout(),
            spend_at,
        ];
        timeouts.into_iter().fold(self.upkeep.poll_timeout(), Time::min)
    }

    /// Permits wanted for moves that the ledger didn't choose.
    fn permits_needed(&self, now: Time, base: &Base) -> u64 {
        self.orders.items_waiting() + self.homing.items_waiting(now, base, self.moving.count())
    }

    fn free_permits(&self, base: &Base) -> u64 {
        base.state.totals.permits.free(self.granted_total).saturating_sub(self.permits_proposed)
    }
}
