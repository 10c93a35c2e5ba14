//! Drives each move from this cell to its end, one step after another:
//!
//! offer, until the target answers; commit the verdict; tell the target, until it confirms; tell
//! the homes, until they confirm; close.
//!
//! Every step may be repeated, so a new leader resumes from the state alone. An offer may be given
//! up. A verdict may not: it is repeated, at a bounded rate, for as long as the target exists.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellStage, KeyHash, MoveId, Time, probe};

use super::repointing::Repointing;
use super::retry::Retry;
use crate::base::Base;
use crate::purpose::{Asker, Errand};
use crate::state::{Command, Shipment};

/// Retries, news for homes and closings are gathered for this long, to share log entries.
const TICK: Duration = Duration::from_millis(100);
/// After this many unanswered offers the move is cancelled, which frees its permits.
const OFFERS_MAX: u32 = 5;

#[derive(Debug)]
pub(super) struct Mover {
    drives: BTreeMap<u64, Drive>,
    pub repointing: Repointing,
    tick_at: Time,
    orders_settled: Vec<Asker>,
}

#[derive(Debug)]
struct Drive {
    step: Step,
    order: Option<Asker>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Offering(Retry),
    /// The verdict is in the log.
    Deciding,
    Settling(Retry),
    Repointing,
}

impl Mover {
    pub fn resume(now: Time, base: &Base) -> Self {
        let drives = base.state.outgoing.iter().map(|(&index, outgoing)| {
            probe::hit("cell: a new leader resumed a move");
            let step = match outgoing.verdict {
                None => Step::Offering(Retry::default()),
                Some(_) => Step::Settling(Retry::default()),
            };
            (index, Drive { step, order: None })
        });
        let (drives, repointing) = (drives.collect(), Repointing::default());
        Self { drives, repointing, tick_at: now, orders_settled: Vec::new() }
    }

    pub fn begun(&mut self, now: Time, base: &mut Base, index: u64, order: Option<Asker>) {
        self.drives.insert(index, Drive { step: Step::Offering(Retry::default()), order });
        self.speak(now, base, index);
    }

    pub fn staged(&mut self, base: &mut Base, id: MoveId, positions: &[u32]) {
        let Some(outgoing) = base.state.outgoing.get(&id.index) else { return };
        let hashed = |&position: &u32| {
            Some((position, KeyHash::of(&outgoing.items().get(position as usize)?.key)))
        };
        let index = id.index;
        let verdict = match outgoing.shipment {
            Shipment::Slots { .. } => Command::ReleaseSlots { index },
            Shipment::Items(_) => {
                Command::Release { index, items: positions.iter().filter_map(hashed).collect() }
            }
        };
        self.decide(base, id, &verdict);
    }

    pub fn declined(&mut self, base: &mut Base, id: MoveId) {
        self.decide(base, id, &Command::Release { index: id.index, items: Vec::new() });
    }

    fn decide(&mut self, base: &mut Base, id: MoveId, verdict: &Command) {
        if let Some(drive) = self.drives.get_mut(&id.index)
            && id.source == base.state.id
            && matches!(drive.step, Step::Offering(_))
            && base.propose_errand(verdict, Errand::Decide)
        {
            drive.step = Step::Deciding;
        }
    }

    /// The verdict is applied. Returns the operator who ordered the move.
    pub fn decided(&mut self, now: Time, base: &mut Base, index: u64) -> Option<Asker> {
        let drive = self.drives.get_mut(&index)?;
        drive.step = Step::Settling(Retry::default());
        let order = drive.order;
        self.speak(now, base, index);
        order
    }

    pub fn settled(&mut self, base: &Base, id: MoveId) {
        if let Some(drive) = self.drives.get_mut(&id.index)
            && id.source == base.state.id
            && matches!(drive.step, Step::Settling(_))
        {
            drive.step = Step::Repointing;
            self.orders_settled.extend(drive.order);
            self.repointing.add(base, id.index);
        }
    }

    /// For each ordered move that has ended since the last call, the operator who waits for it.
    pub fn take_orders_settled(&mut self) -> Vec<Asker> {
        std::mem::take(&mut self.orders_settled)
    }

    pub fn advance(&mut self, now: Time, base: &mut Base) {
        if now < self.poll_timeout() {
            return;
        }
        self.tick_at = now + TICK;
        let is_due = |drive: &Drive| matches!(drive.step, Step::Offering(retry) | Step::Settling(retry) if retry.at <= now);
        for index in self.indexes(|_, drive| is_due(drive)) {
            self.speak(now, base, index);
        }
        self.repointing.send(now, base);
        let indexes = self.indexes(|index, drive| {
            drive.step == Step::Repointing && self.repointing.is_done(index)
        });
        if !indexes.is_empty()
            && base.propose_errand(&Command::Close { indexes: indexes.clone() }, Errand::Close)
        {
            self.drives.retain(|index, _| indexes.binary_search(index).is_err());
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.drives.is_empty() { Time::NEVER } else { self.tick_at }
    }

    fn indexes(&self, wanted: impl Fn(u64, &Drive) -> bool) -> Vec<u64> {
        self.drives
            .iter()
            .filter(|(index, drive)| wanted(**index, drive))
            .map(|(i, _)| *i)
            .collect()
    }

    /// Says to the target what the move's step calls for.
    fn speak(&mut self, now: Time, base: &mut Base, index: u64) {
        let id = MoveId { source: base.state.id, index };
        let outgoing = &base.state.outgoing[&index];
        let target = outgoing.target;
        // A cell is removed only once it has sealed itself with nothing staged.
        let is_gone = base.stage_of(target) == Some(CellStage::Removed);
        let step = &mut self.drives.get_mut(&index).expect("the caller has its drive").step;
        let (retry, message) = match (step, &outgoing.verdict) {
            (Step::Offering(retry), _) if is_gone || retry.sent >= OFFERS_MAX => {
                probe::hit("cell: an offer was given up");
                return self.declined(base, id);
            }
            (Step::Settling(_), _) if is_gone => return self.settled(base, id),
            (Step::Offering(retry), None) => {
                let cargo = outgoing.cargo(base.replica.table());
                (retry, MoveMessage::Offer { id, reason: outgoing.reason, cargo })
            }
            (Step::Settling(retry), Some(verdict)) => {
                let oldest_open = base.state.oldest_open_to(target).unwrap_or(index);
                (retry, MoveMessage::Settle { id, verdict: verdict.clone(), oldest_open })
            }
            (step, _) => unreachable!("a move has nothing to say at {step:?}"),
        };
        if retry.sent > 0 {
            base.contacts.doubt(&base.map, target, retry.sent);
        }
        retry.note_sent(now);
        base.send_move(target, message);
    }
}
