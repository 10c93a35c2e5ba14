//! Catching up by asking: entries while coming back, and a snapshot whenever entries won't do.
//!
//! One request is under way at a time, and the next waits for room in the table, so the puller
//! sets the pace. Entries are dropped only where they conflict with a log that reaches the target,
//! or with a snapshot; such entries were never committed.

use bytes::Bytes;
use huddle_store::{KEY_BYTES_MAX, LogEntry, Ticket};
use huddle_wire::replica::{Body, Page, Position, Pull, Pulled, Run};
use huddle_wire::{Time, probe};

use crate::checkpoints::Checkpoints;
use crate::recovery::{APPLIED_KEY, encode_applied};
use crate::retained::{is_possible, is_possible_run};
use crate::{Event, Replica, Seat};

/// A request is sent this often before the pull is given up.
const ATTEMPTS_MAX: u32 = 8;
/// The wait for an answer doubles this often, so that a slow link isn't flooded with repeats.
const DOUBLINGS_MAX: u32 = 3;

pub(crate) enum Pulling {
    Requesting(Request),
    /// The snapshot is whole, and replaces the table when the disk reaches the ticket.
    Swapping {
        ticket: Ticket,
        applied: Position,
    },
}

pub(crate) struct Request {
    source: Seat,
    pull: Pull,
    attempts: u32,
    due: Time,
}

impl Pulling {
    pub fn timeout(&self) -> Time {
        match self {
            Self::Requesting(request) => request.due,
            Self::Swapping { .. } => Time::NEVER,
        }
    }
}

impl Replica {
    pub(crate) fn start_pulling_entries(&mut self, source: Seat) {
        probe::hit("replica: it pulls entries");
        self.request(source, Pull::Entries(self.log().last()));
    }

    pub(crate) fn start_pulling_snapshot(&mut self, source: Seat) {
        probe::hit("replica: it pulls a snapshot");
        self.transfers_begun += 1;
        let pull = Pull::Page { transfer: self.transfers_begun, number: 0 };
        self.request(source, pull);
    }

    /// A swap can't be called back, and is left to finish.
    pub(crate) fn stop_pulling(&mut self) {
        if let Some(Pulling::Requesting(request)) = &self.pulling {
            if matches!(request.pull, Pull::Page { number: 1.., .. }) {
                // This frees the pages taken in so far.
                self.table.begin_replacement();
            }
            self.pulling = None;
        }
    }

    pub(crate) fn is_swapping_table(&self) -> bool {
        matches!(self.pulling, Some(Pulling::Swapping { .. }))
    }

    /// Whether this replica is without a committed entry.
    pub(crate) fn lacks(&self, committed: Position) -> bool {
        committed.index > self.applied.index && !self.log().contains(committed)
    }

    pub(crate) fn advance_pulling(&mut self) {
        if self.pulling.is_none() {
            return;
        }
        let synced = self.table.synced();
        let (is_full, renew) = (self.table_is_full(), self.config.timing.renew);
        match &mut self.pulling {
            Some(Pulling::Swapping { ticket, applied }) if synced >= *ticket => {
                let applied = *applied;
                self.finish_swap(applied);
            }
            Some(Pulling::Requesting(request)) if request.attempts == 0 && is_full => {
                probe::hit("replica: pulling waits for the table");
                request.due = self.now + renew;
            }
            Some(Pulling::Requesting(request))
                if request.attempts == 0 || self.now >= request.due =>
            {
                if request.attempts == ATTEMPTS_MAX {
                    return self.give_up_pulling();
                }
                request.due = self.now + renew * (1 << request.attempts.min(DOUBLINGS_MAX));
                request.attempts += 1;
                let (source, pull) = (request.source, request.pull);
                self.send(source, Body::Pull(pull));
            }
            _ => {}
        }
    }

    pub(crate) fn handle_pulled(&mut self, peer: Seat, term: u64, pulled: Pulled) {
        let answered = match &pulled {
            Pulled::Entries { run, .. } => Pull::Entries(run.after),
            Pulled::Page(page) => Pull::Page { transfer: page.transfer, number: page.number },
            Pulled::Refused(pull) => *pull,
        };
        let Some(Pulling::Requesting(request)) = &self.pulling else { return };
        if request.source != peer || request.pull != answered {
            return;
        }
        // What it takes in may have been committed in the source's term, so it must never again
        // acknowledge anything to the leader of an earlier one.
        if term > self.state.term && self.joined() {
            self.step_down(term);
        }
        self.state.term = self.state.term.max(term);
        match pulled {
            Pulled::Entries { run, last } => self.take_entries(peer, run, last),
            Pulled::Page(page) => self.take_page(peer, page),
            Pulled::Refused(Pull::Entries(after)) if after != self.applied => {
                self.request(peer, Pull::Entries(self.applied));
            }
            Pulled::Refused(Pull::Entries(_)) => self.start_pulling_snapshot(peer),
            Pulled::Refused(Pull::Page { .. }) => self.give_up_pulling(),
        }
    }

    fn request(&mut self, source: Seat, pull: Pull) {
        let request = Request { source, pull, attempts: 0, due: self.now };
        self.pulling = Some(Pulling::Requesting(request));
    }

    fn give_up_pulling(&mut self) {
        probe::hit("replica: a pull is given up");
        self.stop_pulling();
        if self.target().is_some() {
            self.ask_again();
        }
    }

    fn take_entries(&mut self, source: Seat, run: Run, source_last: Position) {
        let conflict = self.log().first_conflict(&run);
        let is_sound = is_possible_run(&run, self.state.term)
            && !run.entries.is_empty()
            && conflict.is_none_or(|index| index > self.applied.index);
        let Some(target) = self.target().filter(|target| is_sound && source_last >= *target) else {
            return self.give_up_pulling();
        };
        let mut after = run.after;
        for (term, command) in run.entries {
            after = Position { term, index: after.index + 1 };
            if self.lacks(after) {
                self.put_entry(LogEntry { index: after.index, term, command });
            }
        }
        self.pulling = None;
        if self.log().last() < target {
            self.request(source, Pull::Entries(after));
        }
    }

    fn take_page(&mut self, source: Seat, page: Page) {
        if !is_possible_page(&page, self.state.term) || !self.lacks(page.applied) {
            return self.give_up_pulling();
        }
        let Page { transfer, number, applied, mut changes, is_last } = page;
        if number == 0 {
            self.table.begin_replacement();
        }
        if !is_last {
            self.table.extend_replacement(changes);
            return self.request(source, Pull::Page { transfer, number: number + 1 });
        }
        changes.push((Bytes::from_static(APPLIED_KEY), Some(encode_applied(applied).into())));
        self.table.extend_replacement(changes);
        if self.joined() {
            // A campaign under way must not succeed while the table is frozen.
            self.step_down(0);
        }
        let ticket = self.table.finish_replacement();
        self.pulling = Some(Pulling::Swapping { ticket, applied });
    }

    fn finish_swap(&mut self, applied: Position) {
        probe::hit("replica: a snapshot replaces the table");
        self.pulling = None;
        self.applied = applied;
        self.checkpoints = Checkpoints::new(applied.index);
        self.raft.mut_store().restart_after(applied);
        // They promised their pullers the entries that have just been dropped.
        self.transfers = [None, None, None];
        self.restart_raft();
        self.events.push_back(Event::TableReplaced);
    }
}

fn is_possible_page(page: &Page, term: u64) -> bool {
    let is_callers = |key: &Bytes| key.len() <= KEY_BYTES_MAX && key.first() > Some(&0);
    is_possible(page.applied, term)
        && (page.is_last || !page.changes.is_empty())
        && page.changes.iter().all(|(key, _)| is_callers(key))
}
