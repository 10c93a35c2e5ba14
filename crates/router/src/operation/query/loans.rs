//! Values from copies, which a query holds aside until it knows that their session had no fence.
//!
//! It looks each copy up once. A server's copy comes with a peer's word for that. One of the router's own counts when
//! the owner has answered requests that were sent after the round began. Those go beside the query's visits, and are
//! shared with other queries. No clock is involved: a timer only decides when to ask the owner for the value instead.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_copies::Grantor;
use huddle_wire::CellId;
use huddle_wire::ask::Told;
use huddle_wire::copies::Session;
use huddle_wire::data::Answer;
use huddle_wire::snapshot::{Age, Origin};
use huddle_wire::stamps::{Past, Stamp};
use smallvec::SmallVec;

use super::Query;
use super::rounds::Round;
use crate::Found;
use crate::fresh::contacts::Mark;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::shared::Shared;

/// A loan waits for this many times as long as a read may take before it is late. Derived: one late ping,
/// the next, and one to spare.
const WAITED_READS: u32 = 3;
/// It waits no longer than this. Guessed.
const WAIT_MAX: Duration = Duration::from_millis(300);
/// A key that is in a loan isn't asked for.
const ON_LOAN: Stage = Stage::Ready(Time::NEVER);

/// Copies of one session.
pub(super) struct Loan {
    session: Session,
    /// None for the router's own copies.
    pub vouched: Option<Vouched>,
    copies: Vec<Lent>,
    owners: Vec<CellId>,
}

/// What a holder's reply says of all its copies.
#[derive(Clone, Copy)]
pub(super) struct Vouched {
    /// The latest time of day that it or its peer had.
    pub time: UnixMillis,
    /// As in [`Rounds::take_copy`](super::rounds::Rounds::take_copy).
    pub instant: Option<u32>,
}

pub(super) struct Lent {
    pub position: usize,
    pub value: Value,
    pub origin: Origin,
    pub expires_at: UnixMillis,
    /// The latest version's, if it has one, and whether the value is an earlier one.
    pub stamps: Option<Box<(Option<Stamp>, Option<Past>)>>,
}

/// What a copy has answered.
pub(super) struct Value {
    pub found: Found,
    /// One for each ask. None if the query has them already.
    pub told: Vec<Told>,
    /// The memory that the query needs for it.
    pub bytes: usize,
}

impl Value {
    /// None unless a copy can give that answer to so many asks. A framed one lies in `block`.
    #[inline]
    pub fn of(answer: Answer, asks: usize, owner: CellId, block: u32) -> Option<Self> {
        let (found, told) = match answer {
            Answer::Framed { span, .. } if asks == 0 => (Found::Framed { block, span }, Vec::new()),
            Answer::Value { value, .. } if asks == 0 => (Found::Value(value), Vec::new()),
            Answer::NotAString if asks == 0 => (Found::NotAString, Vec::new()),
            Answer::Told { exists: true, told, .. } if asks > 0 && told.len() == asks => {
                (Found::Present(owner), told)
            }
            _ => return None,
        };
        let bytes = found.value_bytes() + told.iter().map(Told::size_bytes).sum::<usize>();
        Some(Self { found, told, bytes })
    }
}

pub(super) struct OpenLoan {
    loan: Loan,
    /// None until the query has advanced.
    mark: Option<Mark>,
    round: Round,
    until: Time,
}

impl Loan {
    pub fn new(session: Session) -> Self {
        Self { session, vouched: None, copies: Vec::new(), owners: Vec::new() }
    }

    pub fn reserve(&mut self, copies: usize) {
        self.copies.reserve(copies);
        self.owners.reserve(copies);
    }

    #[inline]
    pub fn add(&mut self, key_search: &mut KeySearch, lent: Lent) {
        // After a slow holder, the owner may have been asked as well.
        if !matches!(key_search.stage, Stage::Sent(_)) {
            key_search.direct_to(lent.origin.cell, Reason::Copy);
            key_search.stage = ON_LOAN;
        }
        self.owners.push(lent.origin.cell);
        self.copies.push(lent);
    }
}

/// Keeps the first mention of each cell.
fn drop_repeats(cells: &mut Vec<CellId>) {
    let count = cells.iter().map(|cell| cell.0).max().map_or(0, |last| usize::from(last) + 1);
    let seen = &mut SmallVec::<[bool; 256]>::from_elem(false, count)[..];
    cells.retain(|cell| !std::mem::replace(&mut seen[usize::from(cell.0)], true));
}

/// The owners that have been spoken for, each with the speaker's time of day.
enum Spoken {
    All(UnixMillis),
    Some(Vec<(CellId, UnixMillis)>),
}

impl Spoken {
    fn time_for(&self, owner: CellId) -> Option<UnixMillis> {
        match self {
            Self::All(time) => Some(*time),
            Self::Some(owners) => owners.iter().find(|it| it.0 == owner).map(|it| it.1),
        }
    }
}

impl OpenLoan {
    /// None while it waits on.
    fn heard(&self, now: Time, mark: Mark, shared: &Shared) -> Option<Spoken> {
        let (owners, fences) = (self.loan.owners.iter().copied(), &shared.common.fences);
        let has_answered = |cell: CellId| shared.guard.has_answered(cell, mark);
        if planted::is_on(Bug::UseUnconfirmedCopy) {
            return Some(Spoken::All(UnixMillis::default()));
        }
        let is_over = self.until <= now || fences.ending(self.loan.session).is_some();
        (is_over || owners.clone().all(has_answered)).then(|| {
            let answered = owners.filter(|&it| has_answered(it));
            Spoken::Some(answered.map(|it| (it, fences.wall_time(it))).collect())
        })
    }
}

impl Query {
    pub fn round_mark(&mut self, shared: &Shared) -> Mark {
        *self.mark.get_or_insert_with(|| shared.guard.mark_of(self.search.ticket))
    }

    /// Takes copies that were looked up in `round`, or later.
    pub(super) fn borrow(&mut self, now: Time, mut loan: Loan, round: Round, shared: &mut Shared) {
        if loan.copies.is_empty() {
            return;
        }
        if let Some(Vouched { time, .. }) = loan.vouched {
            return self.settle(now, (loan, round), &Spoken::All(time), shared);
        }
        drop_repeats(&mut loan.owners);
        // The owner must still have time to answer.
        let spare = (self.search.deadline - now).saturating_sub(shared.options.deadline / 2);
        let until = now + (shared.in_flight.read_timeout() * WAITED_READS).min(WAIT_MAX).min(spare);
        self.loans.push(OpenLoan { loan, mark: None, round, until });
    }

    /// Takes the values that may be used, and lets the keys go whose copy won't be.
    pub(super) fn settle_loans(&mut self, now: Time, shared: &mut Shared) {
        let mut at = 0;
        while at < self.loans.len() {
            let (mark, open) = (self.round_mark(shared), &mut self.loans[at]);
            let is_new = open.mark.is_none();
            let mark = *open.mark.get_or_insert(mark);
            if is_new {
                open.loan.owners.iter().for_each(|&cell| self.cost.await_cell(cell));
            }
            if let Some(heard) = open.heard(now, mark, shared) {
                let OpenLoan { loan, round, .. } = self.loans.remove(at);
                self.settle(now, (loan, round), &heard, shared);
                continue;
            }
            for &cell in open.loan.owners.iter().filter(|_| is_new) {
                shared.guard.want(self.search.ticket, cell, mark);
            }
            at += 1;
        }
    }

    fn settle(
        &mut self,
        now: Time,
        (loan, round): (Loan, Round),
        heard: &Spoken,
        shared: &mut Shared,
    ) {
        let is_own = loan.vouched.is_none();
        // Only now, so that it has the fences of all the answers that were counted.
        let fence = is_own.then(|| shared.common.fences.ending(loan.session)).flatten();
        if let Some(fence) = fence {
            probe::hit("router: a copy's session had been fenced");
            shared.common.copies().handle_fence(now, fence);
        }
        let is_undated =
            planted::is_on(if is_own { Bug::MixCopies } else { Bug::MixBundledCopies });
        let instant = loan.vouched.and_then(|it| it.instant);
        for Lent { position, value, origin, expires_at, stamps } in loan.copies {
            let key_search = &mut self.search.per_key[position];
            // Its leader would have revoked it a second before its expiry, unless that was frozen too.
            let is_alive = |&wall_time: &UnixMillis| Grantor::may_copy(0, expires_at, wall_time);
            if key_search.stage == Stage::Done || !self.rounds.wants(position, round) {
                continue;
            }
            let Some(time) =
                heard.time_for(origin.cell).filter(|it| fence.is_none() && is_alive(it))
            else {
                probe::hit("router: a copy wasn't confirmed");
                if key_search.stage == ON_LOAN {
                    key_search.direct_to(origin.cell, Reason::Hint);
                }
                continue;
            };
            self.rounds.note_vouching(time);
            (key_search.stage, key_search.reason, key_search.cell) =
                (Stage::Done, Reason::Copy, origin.cell);
            let age = if is_undated { Age::default() } else { origin.age };
            let ((stamp, past), former) =
                (stamps.map_or((None, None), |it| *it), self.rounds.known(position));
            self.rounds.take_copy(
                position,
                round,
                (Origin { age, ..origin }, stamp),
                (expires_at, instant),
            );
            past.into_iter()
                .for_each(|it| self.rounds.take_past(position, former, (origin.cell, it)));
            self.unanswered -= 1;
            shared.counters.copy_hits += u64::from(is_own);
            if let Some(asks) = self.asks.as_mut().filter(|_| !value.told.is_empty()) {
                asks.keep(position, value.told);
            }
            self.keep(position, value.bytes, value.found, shared);
        }
        if !is_own || self.asks.is_some() {
            self.check_size(shared);
        }
    }
}
