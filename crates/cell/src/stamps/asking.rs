//! How a leader gets its committed entries their stamps, before it applies them.
//!
//! It asks for all that are committed, with one request at a time, and makes readers of their keys wait from then on.
//! A check then confirms that it still led after the stamps were issued, so nobody else had applied those entries. The
//! followers are sent the stamps with that check, since their own terms show them the same.
//! If all that takes too long, or no counter answers, the entries go without. A counter that is stopping, or whose
//! link has broken, is given up at once, and the next is asked.

use std::num::NonZeroU64;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_replica::{ReadCheck, Replica};
use huddle_wire::stamps::{AskStamps, Issued, Stamp, StampedEntries};
use huddle_wire::{KeyHash, Map, ServerId};

use super::counters::Counters;

/// Guessed: as long as a write waits for a silent holder.
const WAIT_MAX: Duration = Duration::from_millis(200);

pub(super) enum Output {
    Ask(ServerId, AskStamps),
    /// The followers have been told of these.
    Confirmed(StampedEntries),
    /// They have yet to be.
    Stamped(StampedEntries),
}

pub(super) struct Asking {
    pub term: u64,
    /// Names the stamps that it gives its own entries while its cell is the only one.
    own_counter: NonZeroU64,
    pub counters: Counters,
    /// Entries up to this one have their stamps, or will never have any.
    cleared: u64,
    last_number: u64,
    request: Option<Request>,
}

struct Request {
    /// None if it is to be sent anew.
    counter: Option<ServerId>,
    number: u64,
    last_index: u64,
    sent_at: Time,
    until: Time,
    /// The first stamp, and the check that was asked for once it had come.
    issued: Option<(Stamp, Option<ReadCheck>)>,
}

impl Asking {
    /// For a replica that has just applied all of earlier terms. A former leader may have applied those long ago.
    pub fn new(term: u64, seed: u64, replica: &Replica) -> Self {
        let random = KeyHash::of([seed, term].map(u64::to_le_bytes).as_flattened()).0;
        let inherited = if planted::is_on(Bug::StampInheritedEntries) { 2 } else { 0 };
        Self {
            term,
            own_counter: NonZeroU64::MIN | random,
            counters: Counters::default(),
            cleared: replica.applied().saturating_sub(inherited),
            last_number: random / 2,
            request: None,
        }
    }

    pub fn cleared(&self) -> u64 {
        self.cleared
    }

    pub fn poll_timeout(&self) -> Time {
        let timeout = |it: &Request| if it.counter.is_some() { it.until } else { Time::ZERO };
        self.request.as_ref().map_or(Time::NEVER, timeout)
    }

    /// Gives what the followers are to be told.
    pub fn handle_issued(
        &mut self,
        now: Time,
        from: ServerId,
        it: Issued,
        replica: &mut Replica,
    ) -> Option<StampedEntries> {
        let Some(first) = it.first else {
            self.give_up(from);
            return None;
        };
        self.counters.note_answer(from);
        let is_awaited = |request: &&mut Request| {
            (request.number == it.number || planted::is_on(Bug::TakeLateStamp) && it.number != 0)
                && request.issued.is_none()
        };
        let leads = replica.leads() && replica.term() == self.term;
        let request = self.request.as_mut().filter(is_awaited).filter(|_| leads)?;
        self.counters.note_wait(from, now - request.sent_at);
        // A late answer will do, though the counter has been given up.
        (request.counter, request.issued) = (Some(from), Some((first, replica.release(now))));
        Some(StampedEntries {
            first_index: self.cleared + 1,
            last_index: request.last_index,
            first,
        })
    }

    pub fn give_up(&mut self, server: ServerId) {
        self.counters.doubt(server);
        if let Some(request) = self.request.as_mut().filter(|it| it.issued.is_none()) {
            request.counter.take_if(|it| *it == server);
        }
    }

    pub fn advance(
        &mut self,
        now: Time,
        map: &Map,
        replica: &mut Replica,
        needs_stamp: impl Fn(u64) -> bool,
    ) -> Vec<Output> {
        let mut outputs = Vec::from_iter(self.end_request(now, replica).map(Output::Confirmed));
        let last_index = match planted::is_on(Bug::StampBeforeQuorum) {
            true => replica.last_index(),
            false => replica.committed(),
        };
        // Its entries have waited already.
        let until =
            self.request.take_if(|it| it.counter.is_none()).map_or(now + WAIT_MAX, |it| it.until);
        while self.request.is_none() && self.cleared < last_index && !needs_stamp(self.cleared + 1)
        {
            self.cleared += 1;
        }
        let is_due = self.request.is_none() && self.cleared < last_index;
        if map.live_cells().nth(1).is_none() {
            // One log is in order by itself, so its entries wait for nothing.
            let first = Stamp { counter: self.own_counter, count: self.cleared + 1 };
            outputs.extend(is_due.then(|| Output::Stamped(self.clear(last_index, first))));
            return outputs;
        }
        self.counters.follow(map);
        outputs.extend(
            self.counters.take_calls(now).map(|server| Output::Ask(server, AskStamps::CALL)),
        );
        match (is_due, self.counters.chosen()) {
            (false, _) => {}
            (true, None) if planted::is_on(Bug::StampInheritedEntries) => {}
            (true, None) => {
                probe::hit("stamps: entries went without, since no counter answered");
                (self.cleared, self.counters.has_unstamped) = (last_index, true);
            }
            (true, Some(counter)) => {
                let count = u32::try_from(last_index - self.cleared).unwrap_or(u32::MAX);
                let (number, last_index) = (self.last_number + 1, self.cleared + u64::from(count));
                self.last_number = number;
                self.request = Some(Request {
                    counter: Some(counter),
                    number,
                    last_index,
                    sent_at: now,
                    until,
                    issued: None,
                });
                replica.keep_readers_for(last_index);
                if planted::is_on(Bug::ReleaseBeforeIssue) {
                    replica.release(now);
                }
                outputs.push(Output::Ask(counter, AskStamps { number, count, leaders: 1 }));
            }
        }
        outputs
    }

    fn end_request(&mut self, now: Time, replica: &Replica) -> Option<StampedEntries> {
        let &Request { counter, last_index, sent_at, until, issued, .. } = self.request.as_ref()?;
        let is_confirmed = |check| {
            replica.has_confirmed_lead(check) || planted::is_on(Bug::StampWithoutConfirming)
        };
        match issued {
            Some((first, Some(check))) if is_confirmed(check) => {
                probe::hit("stamps: entries were stamped");
                self.request = None;
                return Some(self.clear(last_index, first));
            }
            None | Some((_, Some(_))) if now < until => return None,
            None => {
                counter.into_iter().for_each(|it| self.counters.note_wait(it, now - sent_at));
                self.counters.doubt_all();
            }
            Some(_) => {}
        }
        probe::hit("stamps: a request was given up");
        self.counters.has_unstamped = true;
        // Those behind it have waited too.
        (self.request, self.cleared) = (None, last_index.max(replica.committed()));
        None
    }

    fn clear(&mut self, last_index: u64, first: Stamp) -> StampedEntries {
        let first_index = std::mem::replace(&mut self.cleared, last_index) + 1;
        StampedEntries { first_index, last_index, first }
    }
}
