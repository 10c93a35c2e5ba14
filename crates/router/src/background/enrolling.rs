//! A router's side of enrolment (`huddle_wire::enrolment`): it enrols with each leader that it finds, confirms bans,
//! and withdraws. What it may then believe is in `fresh::enrolment`.
//!
//! It also *calls* the cells in turn, half of them in every three seconds. That shows the coordinator that it runs,
//! shows it which leaders have changed, and spares the guard the pings by which it would notice that it is cut off.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::control::Control;
use huddle_wire::enrolment::{
    CALL_INTERVAL, CellSays, FromRouter, LEASE, RouterSays, Standing, ToRouter,
};
use huddle_wire::{CellId, Map};

use crate::background::subscriptions::Subscriptions;
use crate::fresh::enrolment::reached_by_half;
use crate::shared::Shared;

/// Half of the cells are called within so many intervals. Derived: the guard would ping them after four.
const INTERVALS_PER_HALF: usize = 3;
/// A leader is looked for again if a call has no answer for this long. Guessed: longer than an election.
const CALL_PATIENCE: Duration = Duration::from_secs(2);
/// An enrolment is repeated after this long. Guessed: many syncs.
const REPEAT_AFTER: Duration = Duration::from_millis(900);
/// A lease is renewed at this age. Derived: what is left outlasts the search for a new leader.
const RENEW_AFTER: Duration = LEASE.checked_div(3).unwrap();

#[derive(Default)]
pub(crate) struct Enrolling {
    /// Indexed by cell.
    cells: Vec<CellRecord>,
    /// The latest epoch that it has heard of.
    epoch: u32,
    /// The cell that is called next.
    turn: usize,
    call_at: Time,
}

#[derive(Clone, Copy, Default)]
struct CellRecord {
    standing: Standing,
    bans_through: u64,
    /// When its lease began.
    renewed_at: Option<Time>,
    /// It doesn't ask for an enrolment again before this.
    quiet_until: Time,
    /// When it sent the first call that has no answer yet, and the last that has one.
    unanswered_since: Option<Time>,
    answered_call_at: Option<Time>,
}

impl Enrolling {
    pub fn due(&self) -> Time {
        self.call_at
    }

    pub fn follow_map(&mut self, now: Time, subscriptions: &Subscriptions, shared: &mut Shared) {
        let count = shared.cluster.map().cells.len();
        if self.cells.len() < count {
            self.cells.resize(count, CellRecord::default());
            self.turn = shared.id.0 as usize % count;
            self.enrol_anew(now, subscriptions, shared);
        }
        self.count_standing(subscriptions, shared);
    }

    pub fn advance(&mut self, now: Time, subscriptions: &mut Subscriptions, shared: &mut Shared) {
        self.follow_epoch(now, shared.common.enrolment.highest_floor(), subscriptions, shared);
        if now < self.call_at {
            return;
        }
        self.call_at = now + CALL_INTERVAL;
        let half = shared.cluster.map().live_cells().count().div_ceil(2);
        self.call_some(now, half.div_ceil(INTERVALS_PER_HALF), subscriptions, shared);
        for cell in (0..self.cells.len() as u16).map(CellId) {
            self.enrol(now, cell, subscriptions, shared);
            let since = self.cells[usize::from(cell.0)].unanswered_since;
            if since.is_some_and(|it| now - it >= CALL_PATIENCE) {
                self.cells[usize::from(cell.0)].unanswered_since = None;
                subscriptions.check_leader(cell);
            }
        }
    }

    /// There is a new connection to the cell.
    pub fn handle_connected(
        &mut self,
        now: Time,
        cell: CellId,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) {
        let record = &mut self.cells[usize::from(cell.0)];
        (record.quiet_until, record.unanswered_since) = (now, None);
        self.call(now, cell, subscriptions, shared);
    }

    pub fn handle(
        &mut self,
        now: Time,
        ToRouter { router, cell, body }: ToRouter,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) {
        let record = self.cells.get_mut(usize::from(cell.0));
        let Some(record) = record.filter(|_| router == shared.id) else { return };
        match body {
            CellSays::Heard { epoch } => {
                if let Some(at) = record.unanswered_since.take() {
                    record.answered_call_at = Some(at);
                    let map = shared.cluster.map();
                    let at = self.reached_by_half(map, |it| it.answered_call_at);
                    shared.common.enrolment.set_half_called_at(at);
                }
                self.follow_epoch(now, epoch, subscriptions, shared);
            }
            CellSays::Enrolled { standing, bans, bans_through, renewed_micros } => {
                // A former leader's word may come last.
                if standing.includes(record.standing) {
                    record.standing = standing;
                }
                let must_confirm = !bans.is_empty();
                let renewed_at = renewed_micros.map(|micros| Time { micros }.min(now));
                record.renewed_at = record.renewed_at.max(renewed_at);
                shared.common.enrolment.note_enrolled(
                    cell,
                    (record.standing, record.renewed_at),
                    bans,
                );
                record.bans_through = record.bans_through.max(bans_through);
                if must_confirm {
                    probe::hit("router: confirmed a ban");
                    self.ask(now, cell, subscriptions, shared);
                }
                self.count_standing(subscriptions, shared);
                self.follow_epoch(now, standing.epoch, subscriptions, shared);
            }
            CellSays::Withdraw => {
                probe::hit("router: withdrew for a recovery");
                shared.common.enrolment.withdraw();
                self.call(now, cell, subscriptions, shared);
            }
        }
    }

    /// It relies on no enrolment from now on, and tells every cell that it can reach.
    pub fn withdraw(&mut self, now: Time, subscriptions: &Subscriptions, shared: &mut Shared) {
        shared.common.enrolment.withdraw();
        self.call_some(now, usize::MAX, subscriptions, shared);
    }

    /// Asks the cell's leader for an enrolment, if it lacks that or its lease is old, and it hasn't just asked.
    pub fn enrol(
        &mut self,
        now: Time,
        cell: CellId,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) {
        let record = self.cells[usize::from(cell.0)];
        let must_renew = record.renewed_at.is_none_or(|at| now - at >= RENEW_AFTER)
            && !shared.common.enrolment.has_withdrawn();
        if (must_renew || !record.standing.includes(self.wanted()))
            && record.quiet_until <= now
            && subscriptions.has_leader(cell)
        {
            self.ask(now, cell, subscriptions, shared);
        }
    }

    fn wanted(&self) -> Standing {
        Standing { epoch: self.epoch, cells: self.cells.len() as u16 }
    }

    fn follow_epoch(
        &mut self,
        now: Time,
        epoch: u32,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) {
        if self.epoch < epoch {
            self.epoch = epoch;
            self.enrol_anew(now, subscriptions, shared);
        }
    }

    fn enrol_anew(&mut self, now: Time, subscriptions: &Subscriptions, shared: &mut Shared) {
        for cell in (0..self.cells.len() as u16).map(CellId) {
            self.cells[usize::from(cell.0)].quiet_until = now;
            self.enrol(now, cell, subscriptions, shared);
        }
    }

    fn ask(&mut self, now: Time, cell: CellId, subscriptions: &Subscriptions, shared: &mut Shared) {
        let (wanted, record) = (self.wanted(), &mut self.cells[usize::from(cell.0)]);
        record.quiet_until = now + REPEAT_AFTER;
        let (name, bans_through) = (shared.common.name().to_owned(), record.bans_through);
        let enrol = RouterSays::Enrol { wanted, name, bans_through, sent_micros: now.micros };
        say(cell, enrol, subscriptions, shared);
    }

    fn count_standing(&self, subscriptions: &Subscriptions, shared: &mut Shared) {
        let cells = self.cells.len() as u16;
        let epoch = |it: &CellRecord| (it.standing.cells >= cells).then_some(it.standing.epoch);
        let epoch = match planted::is_on(Bug::StandOnOneCell) {
            true => self.cells.iter().filter_map(epoch).max(),
            false => self.reached_by_half(shared.cluster.map(), epoch),
        };
        let Some(epoch) = epoch else { return };
        let (standing, enrolment) = (Standing { epoch, cells }, &shared.common.enrolment);
        let before = enrolment.standing();
        if !before.includes(standing) {
            enrolment.set_standing(standing);
            // Floors wait for this.
            if before.cells > 0
                && let Some(cell) = (0..cells)
                    .map(CellId)
                    .cycle()
                    .skip(self.turn)
                    .take(cells.into())
                    .find(|&it| subscriptions.has_leader(it))
            {
                say(cell, RouterSays::Call { epoch: Some(epoch) }, subscriptions, shared);
            }
        }
    }

    fn reached_by_half<T: Copy + Ord>(
        &self,
        map: &Map,
        value: impl Fn(&CellRecord) -> Option<T>,
    ) -> Option<T> {
        let records = map.counted_cells().map(|cell| self.cells.get(usize::from(cell.0)));
        reached_by_half(records.map(|it| it.and_then(&value)))
    }

    /// Calls the next cells to which it has a connection.
    fn call_some(
        &mut self,
        now: Time,
        mut count: usize,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) {
        for _ in 0..self.cells.len() {
            if count > 0 {
                count -=
                    usize::from(self.call(now, CellId(self.turn as u16), subscriptions, shared));
                self.turn = (self.turn + 1) % self.cells.len();
            }
        }
    }

    fn call(
        &mut self,
        now: Time,
        cell: CellId,
        subscriptions: &Subscriptions,
        shared: &mut Shared,
    ) -> bool {
        let Standing { epoch, cells } = shared.common.enrolment.standing();
        let call = RouterSays::Call { epoch: (cells > 0).then_some(epoch) };
        let is_sent = say(cell, call, subscriptions, shared);
        if is_sent && !shared.common.enrolment.has_withdrawn() {
            self.cells[usize::from(cell.0)].unanswered_since.get_or_insert(now);
        }
        is_sent
    }
}

/// A router that has withdrawn says only that.
fn say(cell: CellId, body: RouterSays, subscriptions: &Subscriptions, shared: &mut Shared) -> bool {
    let body = if shared.common.enrolment.has_withdrawn() { RouterSays::Withdrawn } else { body };
    let message =
        FromRouter { router: shared.id, cell, history: shared.cluster.map().history(), body };
    subscriptions.send(cell, Control::Enrolment(message), &mut shared.cluster)
}
