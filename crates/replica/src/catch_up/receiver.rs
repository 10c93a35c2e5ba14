//! The requests of a replica that is catching up: for entries, or for pages of a peer's table.
//!
//! One request is under way at a time, and the next waits for room in the table, so the receiver
//! sets the pace. Pages go into a replacement for the table, which is swapped in atomically.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_store::{KEY_BYTES_MAX, Table, Ticket};
use huddle_wire::replica::{Incarnation, Packed, Page, Position, Pull, Pulled, Token};

use crate::Seat;
use crate::log::memory_log::is_possible;
use crate::log::recovery::{APPLIED_KEY, encode_applied};

/// A request is sent this often before it is given up. Guessed: about 5 s in all.
const ATTEMPTS_MAX: u32 = 8;
/// The wait for an answer doubles this often, so that repeats don't flood a slow link. Guessed.
const DOUBLINGS_MAX: u32 = 3;
/// Each transfer that a source lets run out doubles the attempts for its pages, up to so many times, since one large
/// item may take longer than they last. Derived: 16 MiB then have time to cross a link of 400 KB a second.
const TIMEOUTS_MAX: u32 = 3;

pub(crate) struct Receiver {
    activity: Activity,
    last_transfer: u64,
    /// How many transfers from each source have run out of attempts since the last one that was complete.
    timeouts: [u32; 3],
}

enum Activity {
    Idle,
    Requesting(Request),
    /// The replacement is complete, and becomes the table when the disk reaches the ticket.
    Swapping {
        ticket: Ticket,
        applied: Position,
    },
}

struct Request {
    source: Seat,
    pull: Pull,
    attempts: u32,
    due: Time,
    /// The source's fencing token that it was first sent with.
    token: Option<Token>,
}

/// What the replica must do for its receiver.
pub(crate) enum Action {
    Send(Seat, Pull),
    /// The source doesn't answer, or may have forgotten the transfer.
    GiveUp,
    /// The table is now a peer's, as of this entry.
    TableReplaced(Position),
}

impl Receiver {
    /// A peer may answer an earlier process's pull with this one's token, so their numbers must differ.
    pub fn new(first: Incarnation) -> Self {
        Self { activity: Activity::Idle, timeouts: [0; 3], last_transfer: first.0 / 2 }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.activity, Activity::Idle)
    }

    /// While it is, the table must not be changed.
    pub fn is_swapping_table(&self) -> bool {
        matches!(self.activity, Activity::Swapping { .. })
    }

    pub fn timeout(&self) -> Time {
        match &self.activity {
            Activity::Requesting(request) => request.due,
            Activity::Idle | Activity::Swapping { .. } => Time::NEVER,
        }
    }

    pub fn request_entries(&mut self, now: Time, source: Seat, after: Position) {
        self.request(now, source, Pull::Entries(after));
    }

    pub fn request_table(&mut self, now: Time, source: Seat) {
        probe::hit("replica: it pulls a snapshot");
        self.last_transfer += 1;
        self.request(now, source, Pull::Page { transfer: self.last_transfer, number: 0 });
    }

    /// Drops the request, and the pages so far. A swap can't be cancelled, and is left to finish.
    pub fn stop(&mut self, table: &mut dyn Table) {
        if let Activity::Requesting(request) = &self.activity {
            if matches!(request.pull, Pull::Page { number: 1.., .. }) {
                table.begin_replacement();
            }
            self.activity = Activity::Idle;
        }
    }

    /// `synced` is how far the table's disk has got.
    pub fn poll(
        &mut self,
        now: Time,
        synced: Ticket,
        table_is_full: bool,
        retry_wait: Duration,
        token_of: impl Fn(Seat) -> Option<Token>,
    ) -> Option<Action> {
        match &mut self.activity {
            Activity::Swapping { ticket, applied } if synced >= *ticket => {
                let action = Action::TableReplaced(*applied);
                self.activity = Activity::Idle;
                Some(action)
            }
            Activity::Requesting(request) if request.attempts == 0 && table_is_full => {
                probe::hit("replica: pulling waits for the table");
                request.due = now + retry_wait;
                None
            }
            Activity::Requesting(request) if request.attempts == 0 || now >= request.due => {
                // A source with a new token may have restarted. It would begin the transfer again,
                // while the first page of the old one may still be on its way.
                let is_new_token = token_of(request.source)
                    .is_some_and(|token| *request.token.get_or_insert(token) != token);
                let is_page = matches!(request.pull, Pull::Page { .. });
                let timeouts = &mut self.timeouts[request.source];
                if request.attempts >= ATTEMPTS_MAX << if is_page { *timeouts } else { 0 } {
                    *timeouts = TIMEOUTS_MAX.min(*timeouts + u32::from(is_page));
                    return Some(Action::GiveUp);
                }
                if is_new_token && is_page {
                    return Some(Action::GiveUp);
                }
                request.due = now + retry_wait * (1 << request.attempts.min(DOUBLINGS_MAX));
                request.attempts += 1;
                Some(Action::Send(request.source, request.pull))
            }
            _ => None,
        }
    }

    /// Whether this answers the request that is under way.
    pub fn awaits(&self, peer: Seat, pulled: &Pulled) -> bool {
        let answered = match pulled {
            Pulled::Entries { range, .. } => Pull::Entries(range.after),
            Pulled::Page(page) => Pull::Page { transfer: page.transfer, number: page.number },
            Pulled::Refused(pull) => *pull,
        };
        matches!(&self.activity, Activity::Requesting(it) if (it.source, it.pull) == (peer, answered))
    }

    /// Stores a page, and asks for the next or begins the swap.
    pub fn take_page(&mut self, now: Time, source: Seat, page: Page, table: &mut dyn Table) {
        let Page { transfer, number, applied, mut changes, packed, is_last } = page;
        if number == 0 {
            table.begin_replacement();
        }
        if !is_last {
            table.extend_replacement_with(packed, changes);
            return self.request(now, source, Pull::Page { transfer, number: number + 1 });
        }
        changes.push((Bytes::from_static(APPLIED_KEY), Some(encode_applied(applied).into())));
        table.extend_replacement_with(packed, changes);
        self.timeouts = [0; 3];
        self.activity = Activity::Swapping { ticket: table.finish_replacement(), applied };
    }

    fn request(&mut self, now: Time, source: Seat, pull: Pull) {
        self.activity =
            Activity::Requesting(Request { source, pull, attempts: 0, due: now, token: None });
    }
}

/// Whether a replica in `term` could have sent this page.
pub(crate) fn is_possible_page(page: &Page, term: u64) -> bool {
    let is_callers = |key: &Bytes| key.len() <= KEY_BYTES_MAX && key.first() > Some(&0);
    is_possible(page.applied, term)
        && (page.is_last || !page.changes.is_empty() || !page.packed.is_empty())
        && page
            .packed
            .iter()
            .all(|it| !matches!(it, Packed::Locator { key, .. } if !is_callers(key)))
        && page.changes.iter().all(|(key, _)| is_callers(key))
}
