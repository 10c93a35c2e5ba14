//! Drives each move from this cell to its end, one step after another:
//!
//! offer, until the target answers; commit the verdict; tell the target, until it confirms; tell
//! the homes, until they confirm; close.
//!
//! Receiving values costs a target whether or not it takes them. So only a few go uninvited, which
//! is enough for most moves. For the rest this cell asks first, and offers when its turn comes.
//!
//! Every step may be repeated, so a new leader resumes from the state alone. An offer may be given
//! up. A verdict may not: it is repeated, at a bounded rate, for as long as the target exists.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::moves::{MoveMessage, Size};
use huddle_wire::{CellId, CellStage, KeyHash, MoveId, Time, probe};

use super::intake::share_bytes;
use super::moving::stored_bytes;
use super::repointing::Repointing;
use super::retry::Retry;
use crate::base::Base;
use crate::purpose::{Asker, Errand};
use crate::state::{Shipment, Step as LogStep};

/// Retries, news for homes and closings are gathered for this long, to share log entries.
const TICK: Duration = Duration::from_millis(100);
/// After this many unanswered offers the move is cancelled, which frees its permits.
const OFFERS_MAX: u32 = 5;
/// The most that one target is sent uninvited in a tick, however large this cell's share of it is.
const UNINVITED_BYTES_MAX: u64 = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct Mover {
    drives: BTreeMap<u64, Drive>,
    pub repointing: Repointing,
    tick_at: Time,
    /// What has set out for each target in this tick.
    begun_bytes: BTreeMap<CellId, u64>,
    orders_settled: Vec<Asker>,
}

#[derive(Debug)]
struct Drive {
    step: Step,
    size: Size,
    order: Option<Asker>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// It waits for an invitation.
    Asking(Retry),
    Offering(Retry),
    /// The verdict is in the log.
    Deciding,
    Settling(Retry),
    Repointing,
}

impl Step {
    /// None for a step at which the target has nothing to answer.
    fn retry(self) -> Option<Retry> {
        match self {
            Self::Asking(retry) | Self::Offering(retry) | Self::Settling(retry) => Some(retry),
            Self::Deciding | Self::Repointing => None,
        }
    }
}

impl Mover {
    pub fn resume(now: Time, base: &Base) -> Self {
        let drives = base.state.outgoing.iter().map(|(&index, outgoing)| {
            probe::hit("cell: a new leader resumed a move");
            let step = match outgoing.verdict {
                None => Step::Offering(Retry::default()),
                Some(_) => Step::Settling(Retry::default()),
            };
            let undecided = outgoing.items().iter().filter(|_| outgoing.verdict.is_none());
            let size = Size::of(undecided.map(|item| stored_bytes(base, &item.key)));
            (index, Drive { step, size, order: None })
        });
        Self { drives: drives.collect(), tick_at: now, ..Self::default() }
    }

    pub fn begun(
        &mut self,
        now: Time,
        base: &mut Base,
        index: u64,
        size: Size,
        order: Option<Asker>,
    ) {
        self.drives.insert(index, Drive { step: Step::Offering(Retry::default()), size, order });
        self.speak(now, base, index);
    }

    pub fn invited(&mut self, base: &mut Base, id: MoveId) {
        if let Some(drive) = self.drives.get_mut(&id.index)
            && id.source == base.state.id
            && let Step::Asking(retry) = drive.step
        {
            probe::hit("cell: an offer was invited");
            drive.step = Step::Offering(retry);
            base.send_move(base.state.outgoing[&id.index].target, offer(base, id));
        }
    }

    pub fn staged(&mut self, base: &mut Base, id: MoveId, positions: &[u32]) {
        let Some(outgoing) = base.state.outgoing.get(&id.index) else { return };
        let hashed = |&position: &u32| {
            Some((position, KeyHash::of(&outgoing.items().get(position as usize)?.key)))
        };
        let index = id.index;
        let verdict = match outgoing.shipment {
            Shipment::Slots { .. } => LogStep::ReleaseSlots { index },
            Shipment::Items(_) => {
                LogStep::Release { index, items: positions.iter().filter_map(hashed).collect() }
            }
        };
        self.decide(base, id, &verdict);
    }

    pub fn declined(&mut self, base: &mut Base, id: MoveId) {
        self.decide(base, id, &LogStep::Release { index: id.index, items: Vec::new() });
    }

    fn decide(&mut self, base: &mut Base, id: MoveId, verdict: &LogStep) {
        if let Some(drive) = self.drives.get_mut(&id.index)
            && id.source == base.state.id
            && matches!(drive.step, Step::Asking(_) | Step::Offering(_))
            && base.add_step(verdict.clone(), Errand::Decide)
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
        self.begun_bytes.clear();
        for index in self.indexes(|_, drive| drive.step.retry().is_some_and(|it| it.at <= now)) {
            self.speak(now, base, index);
        }
        self.repointing.send(now, base);
        let indexes = self.indexes(|index, drive| {
            drive.step == Step::Repointing && self.repointing.is_done(index)
        });
        if !indexes.is_empty()
            && base.add_step(LogStep::Close { indexes: indexes.clone() }, Errand::Close)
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
        let Drive { step, size, .. } = self.drives[&index];
        let mut retry = step.retry().expect("only such a step has something to say");
        let attempt = retry.sent;
        retry.note_sent(now);
        let (step, message) = match &outgoing.verdict {
            None if is_gone || attempt >= OFFERS_MAX => {
                probe::hit("cell: an offer was given up");
                return self.declined(base, id);
            }
            None if size.bytes == 0 || attempt == 0 && self.goes_uninvited(base, target, size) => {
                (Step::Offering(retry), offer(base, id))
            }
            None => (Step::Asking(retry), MoveMessage::Ask { id, reason: outgoing.reason, size }),
            Some(_) if is_gone => return self.settled(base, id),
            Some(verdict) => {
                let oldest_open = base.state.oldest_open_to(target).unwrap_or(index);
                let settle = MoveMessage::Settle { id, verdict: verdict.clone(), oldest_open };
                (Step::Settling(retry), settle)
            }
        };
        self.drives.get_mut(&index).expect("the caller has its drive").step = step;
        if attempt > 0 {
            base.mail.doubt(&base.map, target, attempt);
        }
        base.send_move(target, message);
    }

    /// Counts a new move toward what its target may be sent uninvited, and says whether it fits. All
    /// cells together then send no more than the inbound rate, and none overtakes its own asks.
    fn goes_uninvited(&mut self, base: &Base, target: CellId, size: Size) -> bool {
        let begun_bytes = self.begun_bytes.entry(target).or_default();
        *begun_bytes += size.bytes;
        *begun_bytes <= share_bytes(base).min(UNINVITED_BYTES_MAX)
    }
}

fn offer(base: &Base, id: MoveId) -> MoveMessage {
    let outgoing = &base.state.outgoing[&id.index];
    MoveMessage::Offer { id, reason: outgoing.reason, cargo: outgoing.cargo(base.replica.table()) }
}
