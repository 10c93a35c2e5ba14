//! The part of a query that the router's own copies answer.
//!
//! A key whose copy was revoked a moment ago is read at its owner, unless all its readers together
//! would crowd that cell. Then it waits for its refill, and so for as long as the write takes. So do
//! the keys of a query that finds several such. If its set would crowd its owner, it waits longer, and
//! for first fills too, or its readers would fill the links that those need. None waits past half its deadline.
//!
//! Any copy waits to be confirmed (`copies/confirming.rs`), while the query's other keys are asked for.
//! Only if clocks are trusted does it answer at once: one that holds at a time read after the query began was the latest value at some instant of the
//! query: then, or when it was granted.

use std::sync::Arc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_placement::CopyChooser;
use huddle_wire::snapshot::{Age, Origin};

use super::{Query, asks_of};
use crate::operation::asks::Asks;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::shared::Shared;
use crate::{Found, Want};
use huddle_copies::{Copies, Signal};

/// After this long the owner is asked. Guessed: a little more than a follower would wait.
const REFILL_WAIT: Duration = Duration::from_millis(30);
/// A query waits for all its refills if it lacks this many. Guessed, as is the next.
const SEVERAL_REFILLS: usize = 3;
/// It waits longer if one cell may be unable to answer all the readers of its set.
const SEVERAL_REFILLS_WAIT: Duration = Duration::from_millis(200);
/// It looks for them only if copies have answered one in this many of its keys. Guessed.
const COPIED_SET_PART_MIN: usize = 8;

impl Query {
    /// Answers what it can from copies, and sets aside the keys whose refill is near. Hints must have
    /// been consulted.
    pub(super) fn read_copies(&mut self, now: Time, shared: &mut Shared) {
        if self.want != Want::Values || shared.options.copies == 0 && !shared.may_use_mirrors() {
            return;
        }
        let trusts_clocks = shared.options.trusts_clocks || planted::is_on(Bug::UseUnconfirmedCopy);
        match trusts_clocks {
            true => self.take_held(now, shared),
            false => self.set_held_aside(now, shared),
        }
        shared.uncounted.add_query(self.search.per_key.iter().map(|key_search| key_search.hash));
        let may_wait = self.may_wait_for_refills();
        let workload = shared.cluster.workload(now);
        let copies =
            match may_wait || !self.awaiting_copies.is_empty() || shared.uncounted.is_full() {
                true => Some(shared.common.copies()),
                false => shared.common.copies_if_free(),
            };
        let Some(mut copies) = copies else { return };
        shared.uncounted.count(now, workload, &mut copies);
        if may_wait || self.meets_fill(now, &copies) {
            self.await_refills(now, &mut copies, &shared.signal);
        }
        if !trusts_clocks {
            self.ask_to_confirm(now, &mut copies);
        }
    }

    /// Takes those out of `copied` that the router's own copies can answer once more. A lease alone
    /// can't show that a copy still held after some answer came.
    pub(super) fn read_copies_again(&mut self, now: Time, copied: &mut Vec<u32>, shared: &Shared) {
        if copied.is_empty() || shared.options.trusts_clocks {
            return;
        }
        let mut copies = shared.common.copies();
        copied.retain(|&position| {
            let key_search = &mut self.search.per_key[position as usize];
            let source = copies.source_of(now, key_search.hash, &self.keys[position as usize]);
            if let Some(cell) = source {
                key_search.direct_to(cell, Reason::Copy);
                key_search.stage = Stage::Ready(Time::NEVER);
                self.awaiting_copies.push(position);
            }
            source.is_none()
        });
        self.ask_to_confirm(now, &mut copies);
    }

    /// The hits count now. Counted at the confirmation, copies would seem colder than the items
    /// beside them, and be replaced while their readers wait.
    fn set_held_aside(&mut self, now: Time, shared: &mut Shared) {
        let held = shared.common.held.read();
        for (position, key_search) in copyable(&mut self.search.per_key, &self.asks) {
            if let Some(copy) = held.get(now, key_search.hash, &self.keys[position]) {
                key_search.direct_to(copy.cell, Reason::Copy);
                // `ask_to_confirm` says for how long.
                key_search.stage = Stage::Ready(Time::NEVER);
                self.awaiting_copies.push(position as u32);
                shared.uncounted.add_hit(key_search.hash, copy.cell);
            }
        }
    }

    fn ask_to_confirm(&mut self, now: Time, copies: &mut Copies) {
        (self.mark, self.mark_round) = (Some(copies.mark()), self.rounds.latest());
        self.awaiting_copies.retain(|&position| {
            let key_search = &mut self.search.per_key[position as usize];
            let until = copies.ask_to_confirm(now, key_search.cell);
            match (until, key_search.stage) {
                (Some(until), Stage::Ready(Time::NEVER)) => key_search.stage = Stage::Ready(until),
                (Some(until), Stage::Ready(at)) => key_search.stage = Stage::Ready(until.max(at)),
                _ => ask_owner(key_search),
            }
            until.is_some()
        });
    }

    /// Whether a copy of its middle key is on the way. One key stands for a set that has no copies
    /// yet, since a look at each would cost all queries time.
    fn meets_fill(&self, now: Time, copies: &Copies) -> bool {
        let middle = self.search.per_key.get(self.keys.len() / 2);
        middle.is_some_and(|it| copies.is_refilling(now, it.cell, it.hash))
    }

    /// It spares most queries a wait for the lock. A few copies are best-sellers; more are a set.
    fn may_wait_for_refills(&self) -> bool {
        let missing = self.search.per_key.iter().filter(|it| it.stage == Stage::NOW).count();
        let copied = self.search.per_key.iter().filter(|it| it.reason == Reason::Copy).count();
        missing > 0 && CopyChooser::could_crowd_owner(self.keys.len())
            || missing >= SEVERAL_REFILLS && copied * COPIED_SET_PART_MIN >= self.keys.len()
    }

    fn take_held(&mut self, now: Time, shared: &mut Shared) {
        let held = shared.common.held.read();
        for (position, key_search) in copyable(&mut self.search.per_key, &self.asks) {
            if let Some(copy) = held.get(now, key_search.hash, &self.keys[position]) {
                (key_search.stage, key_search.reason) = (Stage::Done, Reason::Copy);
                let (value, origin) = copy.dated();
                key_search.cell = copy.cell;
                self.found[position] = Found::Value(value);
                self.rounds.take_copy(position, 0, as_planted(origin));
                shared.uncounted.add_hit(key_search.hash, copy.cell);
                shared.counters.copy_hits += 1;
            }
        }
    }

    fn await_refills(&mut self, now: Time, copies: &mut Copies, signal: &Arc<Signal>) {
        let mut awaited: Vec<_> = copyable(&mut self.search.per_key, &self.asks)
            .filter(|(_, it)| copies.is_refilling(now, it.cell, it.hash))
            .collect();
        let mut wait = REFILL_WAIT;
        // A write can wait a whole lease for a dead holder, and a fill for a slow leader. That must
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
            self.awaiting_copies.push(position as u32);
            copies.raise_at_next_news(signal);
        }
    }

    /// Takes the copies that have been confirmed or refilled, and lets the keys go whose copy won't be.
    pub(super) fn read_awaited_copies(&mut self, now: Time, shared: &mut Shared) {
        if self.awaiting_copies.is_empty() {
            return;
        }
        // The owner must still have time to answer.
        let has_time = self.search.deadline - now > shared.options.deadline / 2;
        let mut copies = shared.common.copies();
        self.awaiting_copies.retain(|&position| {
            let (position, key_search) =
                (position as usize, &mut self.search.per_key[position as usize]);
            let Stage::Ready(until) = key_search.stage else { return false };
            let (hash, key) = (key_search.hash, &self.keys[position]);
            let value = match key_search.reason {
                Reason::Copy => copies.peek(now, self.mark, hash, key),
                _ => copies.get(now, self.mark, hash, key),
            };
            if let Some((value, origin)) = value {
                key_search.cell = origin.cell;
                self.rounds.take_copy(position, self.mark_round, as_planted(origin));
                (key_search.stage, key_search.reason) = (Stage::Done, Reason::Copy);
                self.found[position] = Found::Value(value);
                self.unanswered -= 1;
                shared.counters.copy_hits += 1;
                return false;
            }
            let cell = key_search.cell;
            let waits = has_time
                && now < until
                && (copies.is_refilling(now, cell, hash)
                    || copies.source_of(now, hash, key) == Some(cell));
            match waits {
                true => copies.raise_at_next_news(&shared.signal),
                false => ask_owner(key_search),
            }
            waits
        });
    }
}

fn as_planted(origin: Origin) -> Origin {
    if planted::is_on(Bug::MixCopies) { Origin { age: Age::default(), ..origin } } else { origin }
}

/// The key's copy won't answer after all.
fn ask_owner(key_search: &mut KeySearch) {
    key_search.stage = Stage::NOW;
    if key_search.reason == Reason::Copy {
        probe::hit("router: a copy wasn't confirmed");
        key_search.reason = Reason::Hint;
    }
}

/// The keys that are yet to be asked for, and are read as strings.
fn copyable<'a>(
    per_key: &'a mut [KeySearch],
    asks: &'a Option<Asks>,
) -> impl Iterator<Item = (usize, &'a mut KeySearch)> {
    per_key.iter_mut().enumerate().filter(|(position, key_search)| {
        key_search.stage == Stage::NOW && asks_of(asks, *position).is_empty()
    })
}
