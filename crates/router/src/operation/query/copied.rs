//! The part of a query that the router's own copies answer.
//!
//! A key whose copy was revoked a moment ago is read at its owner, unless all its readers together
//! would crowd that cell. Then it waits for its refill, and so for as long as the write takes. So do
//! the keys of a query that finds several such. If its set would crowd its owner, it waits longer, and
//! for first fills too, or its readers would fill the links that those need. None waits past half its deadline.
//!
//! Those are forecasts, and a write takes many times as long as a visit. So no key waits until its cell
//! is seen to be [pressed](Cluster::is_pressed).
//!
//! What it finds is held aside (`loans`), while the query's other keys are asked for.

use std::sync::Arc;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_copies::{Copies, Held, Signal};
use huddle_placement::CopyChooser;

use super::loans::{Lent, Loan, Value};
use super::{Query, asks_of, needs_leader};
use crate::Want;
use crate::health::cluster::Cluster;
use crate::operation::asks::Asks;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::shared::Shared;

/// After this long the owner is asked. Guessed: a little more than a follower would wait.
const REFILL_WAIT: Duration = Duration::from_millis(30);
/// A query waits for all its refills if it lacks this many. Guessed, as is the next.
const SEVERAL_REFILLS: usize = 3;
/// It waits longer if one cell may be unable to answer all the readers of its set.
const SEVERAL_REFILLS_WAIT: Duration = Duration::from_millis(200);
/// It looks for them only if copies have answered one in this many of its keys. Guessed.
const COPIED_SET_PART_MIN: usize = 8;
/// After so much work on its copies, a query leaves its other keys to servers. Guessed: about a millisecond.
const WORK_BYTES_MAX: usize = 1 << 20;

impl Query {
    /// Answers what it can from copies, and sets aside the keys whose refill is near. Hints must have
    /// been consulted.
    pub(super) fn read_copies(&mut self, now: Time, shared: &mut Shared) {
        if self.want != Want::Values || shared.options.copies == 0 {
            return;
        }
        let held = shared.common.held.read();
        let mut lender = Lender::new(&held, &self.asks);
        for (position, key_search) in self.search.per_key.iter_mut().enumerate() {
            if key_search.stage == Stage::NOW
                && lender.lend(key_search, position, &self.keys[position])
            {
                shared.uncounted.add_hit(key_search.hash, key_search.cell);
            }
        }
        let loan = lender.loan;
        let may_wait = self.may_wait_for_refills(now, &held);
        drop(held);
        self.borrow(now, loan, 0, shared);
        shared.uncounted.add_query(self.search.per_key.iter().map(|key_search| key_search.hash));
        let workload = shared.cluster.workload(now);
        let copies = match may_wait || shared.uncounted.is_full() {
            true => Some(shared.common.copies()),
            false => shared.common.copies_if_free(),
        };
        let Some(mut copies) = copies else { return };
        shared.uncounted.count(now, workload, &mut copies);
        if may_wait || self.meets_fill(now, &copies) {
            self.await_refills(now, &mut copies, &shared.cluster, &shared.signal);
        }
    }

    /// Takes those out of `copied` that the router's own copies can answer once more.
    pub(super) fn read_copies_again(
        &mut self,
        now: Time,
        copied: &mut Vec<u32>,
        shared: &mut Shared,
    ) {
        let held = shared.common.held.read();
        let mut lender = Lender::new(&held, &self.asks);
        copied.retain(|&at| {
            let (at, key_search) = (at as usize, &mut self.search.per_key[at as usize]);
            // Its own copies have no stamps, so a new one would only need a further round.
            let copy = held.get(key_search.hash, &self.keys[at]);
            copy.is_some_and(|it| !self.rounds.has_heard(it.origin.changed()))
                || !lender.lend(key_search, at, &self.keys[at])
        });
        let loan = lender.loan;
        drop(held);
        self.borrow(now, loan, self.rounds.latest(), shared);
    }

    /// Whether a copy of its middle key is on the way. One key stands for a set that has no copies
    /// yet, since a look at each would cost all queries time.
    fn meets_fill(&self, now: Time, copies: &Copies) -> bool {
        let middle = self.search.per_key.get(self.keys.len() / 2);
        middle.is_some_and(|it| copies.is_refilling(now, it.cell, it.hash))
    }

    /// It spares most queries a wait for the lock. A few copies are best-sellers; more are a set.
    fn may_wait_for_refills(&self, now: Time, held: &Held) -> bool {
        let is_awaited =
            |it: &&KeySearch| it.stage == Stage::NOW && held.may_be_refilling(now, it.hash);
        let missing = || self.search.per_key.iter().filter(is_awaited).count();
        let copied = self.search.per_key.iter().filter(|it| it.reason == Reason::Copy).count();
        CopyChooser::could_crowd_owner(self.keys.len()) && missing() > 0
            || copied * COPIED_SET_PART_MIN >= self.keys.len() && missing() >= SEVERAL_REFILLS
    }

    fn await_refills(
        &mut self,
        now: Time,
        copies: &mut Copies,
        cluster: &Cluster,
        signal: &Arc<Signal>,
    ) {
        let mut awaited: Vec<_> = copyable(&mut self.search.per_key, &self.asks)
            .filter(|(_, it)| copies.is_refilling(now, it.cell, it.hash))
            .filter(|(_, it)| cluster.is_pressed(now, it.cell))
            .collect();
        let mut wait = REFILL_WAIT;
        // A write can wait 0.2 s for a dead holder, and a fill for a slow leader. That must
        // not long hold up the readers of a set that its cell could serve.
        if awaited.len() >= SEVERAL_REFILLS
            && awaited.iter().all(|(_, it)| copies.set_crowds_owner(it.hash))
        {
            probe::hit("router: a read waited for several refills");
            wait = SEVERAL_REFILLS_WAIT;
        } else {
            awaited.retain(|(_, it)| copies.is_being_written(now, it.cell, it.hash));
            if awaited.len() < SEVERAL_REFILLS {
                awaited.retain(|(_, it)| copies.would_crowd_owner(it.hash, self.keys.len()));
            }
        }
        self.has_awaited_refill = !awaited.is_empty();
        for (position, key_search) in awaited {
            probe::hit("router: a read waited for a refill");
            key_search.stage = Stage::Ready(now + wait);
            self.awaiting_refills.push(position as u32);
            copies.raise_at_next_news(signal);
        }
    }

    /// Takes the copies that have been refilled, and lets the keys go whose copy won't be.
    pub(super) fn read_refilled_copies(&mut self, now: Time, shared: &mut Shared) {
        if self.awaiting_refills.is_empty() {
            return;
        }
        // The owner must still have time to answer.
        let has_time = self.search.deadline - now > shared.options.deadline / 2;
        let mut copies = shared.common.copies();
        let held = shared.common.held.read();
        let mut lender = Lender::new(&held, &self.asks);
        self.awaiting_refills.retain(|&at| {
            let (at, key_search) = (at as usize, &mut self.search.per_key[at as usize]);
            let Stage::Ready(until) = key_search.stage else { return false };
            if lender.lend(key_search, at, &self.keys[at]) {
                shared.uncounted.add_hit(key_search.hash, key_search.cell);
                return false;
            }
            let waits = has_time
                && now < until
                && copies.is_refilling(now, key_search.cell, key_search.hash);
            match waits {
                true => copies.raise_at_next_news(&shared.signal),
                false => key_search.stage = Stage::NOW,
            }
            waits
        });
        let loan = lender.loan;
        drop((held, copies));
        self.borrow(now, loan, self.rounds.latest(), shared);
    }
}

/// Makes one loan of the router's own copies.
struct Lender<'a> {
    held: &'a Held,
    asks: &'a Option<Asks>,
    loan: Loan,
    work_bytes: usize,
}

impl<'a> Lender<'a> {
    fn new(held: &'a Held, asks: &'a Option<Asks>) -> Self {
        Self { held, asks, loan: Loan::new(held.session()), work_bytes: 0 }
    }

    /// Adds what the key's copy answers to the loan, and says whether it could.
    #[inline]
    fn lend(&mut self, key_search: &mut KeySearch, position: usize, key: &[u8]) -> bool {
        let Some(copy) = self.held.get(key_search.hash, key) else { return false };
        let asks = asks_of(self.asks, position);
        if !copy.can_answer(asks) || self.work_bytes >= WORK_BYTES_MAX {
            return false;
        }
        let ((answer, spent_bytes), origin) = (copy.answer(asks), copy.origin);
        let Some(mut value) = Value::of(answer, asks.len(), origin.cell, 0) else { return false };
        if asks.is_empty() {
            // The string shares the copy's memory.
            value.bytes = 0;
        } else {
            probe::hit("router: a command ran on its own copy");
            self.work_bytes += spent_bytes + copy.stored.len();
        }
        let expires_at = copy.expires_at;
        self.loan.add(key_search, Lent { position, value, origin, expires_at, stamps: None });
        true
    }
}

/// The keys that are yet to be asked for, and that any copy could answer for.
fn copyable<'a>(
    per_key: &'a mut [KeySearch],
    asks: &'a Option<Asks>,
) -> impl Iterator<Item = (usize, &'a mut KeySearch)> {
    per_key.iter_mut().enumerate().filter(|(position, key_search)| {
        key_search.stage == Stage::NOW && !needs_leader(asks, *position)
    })
}
