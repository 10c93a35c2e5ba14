//! Asking cells to fence the writes that ended as unknown, until each has. `doubts` says why.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::RequestBody;
use huddle_wire::{CellStage, RequestId, ServerId};

use super::Router;
use crate::in_flight::Purpose;
use crate::server::Need;
use crate::shared::Shared;

/// The pause between tries is one part in this many of the time that they have taken. Guessed.
const PAUSE_DIVISOR: u32 = 50;
/// The shortest pause. Derived: with none, a fence that can't leave would be tried for ever in one turn.
const PAUSE_MIN: Duration = Duration::from_micros(1);
/// The longest pause. Guessed: a cell that stays down then costs little.
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// The same two in a crowd of routers, whose tries add up. Guessed.
const CROWD_PAUSE_DIVISOR: u32 = 2;
const CROWD_PAUSE_MAX: Duration = Duration::from_secs(5);

/// The tries for one writer in one cell.
pub(crate) struct Fencing {
    began_at: Time,
    next_at: Time,
    sent: Option<RequestId>,
    /// Who was known to lead at the last try.
    leader: Option<ServerId>,
}

impl Fencing {
    pub fn new(now: Time) -> Self {
        Self { began_at: now, next_at: now, sent: None, leader: None }
    }
}

impl Router {
    pub(super) fn send_fences(&mut self, now: Time) {
        let Shared { fencing, cluster, in_flight, common, .. } = &mut self.shared;
        fencing.retain(|&(writer, cell), fencing| {
            let leader = cluster.leader(cell);
            let awaited = fencing.sent.and_then(|id| in_flight.get(id));
            let is_awaited = awaited.is_some_and(|it| leader.is_none_or(|id| id == it.server));
            // A crowd's pauses are long, and the keys in doubt wait all that time.
            let is_news = cluster.is_in_crowd() && leader.is_some() && leader != fencing.leader;
            if is_awaited || (now < fencing.next_at && !is_news) {
                return true;
            }
            fencing.leader = leader;
            let Some(through) = common.doubts.write().begin_fence(writer, cell) else {
                return false;
            };
            // It will never own an item again.
            if cluster.map().cell(cell).is_some_and(|it| it.stage == CellStage::Removed) {
                common.doubts.write().end_fence(writer, cell);
                return true;
            }
            let pause = match cluster.is_in_crowd() {
                true => ((now - fencing.began_at) / CROWD_PAUSE_DIVISOR).min(CROWD_PAUSE_MAX),
                false => ((now - fencing.began_at) / PAUSE_DIVISOR).min(PAUSE_MAX),
            };
            if !planted::is_on(Bug::RepeatWithoutPause) {
                fencing.next_at = now + pause.max(PAUSE_MIN);
            }
            let Some(server) = cluster.pick(now, cell, Need::Leader, None) else {
                // Its connection is still to be opened.
                fencing.leader = None;
                return true;
            };
            let body = RequestBody::Fence(writer, through);
            fencing.sent = Some(in_flight.send(now, cluster, (cell, server), Purpose::Fence, body));
            true
        });
    }

    /// The fence that was asked for as `id` has been carried out.
    pub(super) fn handle_fenced(&mut self, now: Time, id: RequestId) {
        // The reply to an earlier try says nothing of a later doubt.
        let awaited = self.shared.fencing.iter_mut().find(|(_, it)| it.sent == Some(id));
        if let Some((&(writer, cell), fencing)) = awaited {
            probe::hit("router: a write of unknown outcome was fenced");
            self.shared.common.doubts.write().end_fence(writer, cell);
            (*fencing, self.sweep_at) = (Fencing::new(now), now);
        }
    }
}

/// Its siblings go on waiting for its fences, so the first router takes those over.
impl Drop for Router {
    fn drop(&mut self) {
        let Shared { fencing, common, .. } = &self.shared;
        if !fencing.is_empty() && !std::thread::panicking() {
            common.errands().fences.extend(fencing.keys());
            common.background.wake();
        }
    }
}
