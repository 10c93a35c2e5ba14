//! Connects the parts in [`crate::catch_up`] to the log, the table and Raft.
//!
//! Entries are dropped only where they conflict with a log that reaches the target, or with a
//! peer's table. Such entries were never committed.

use huddle_base::probe;
use huddle_store::LogEntry;
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, EntryRange, Page, Position, Pull, Pulled};

use super::Replica;
use crate::catch_up::receiver::{Action, is_possible_page};
use crate::catch_up::rejoin::Phase;
use crate::catch_up::sender::{Sender, Source};
use crate::log::checkpoints::Checkpoints;
use crate::log::memory_log::is_possible_range;
use crate::{Event, Seat};

/// Receiving entries, or a table.
impl Replica {
    /// Whether this replica is without a committed entry.
    pub(super) fn lacks(&self, committed: Position) -> bool {
        committed.index > self.applied.index && !self.log().contains(committed)
    }

    pub(super) fn advance_receiver(&mut self) {
        if self.receiver.is_idle() {
            return;
        }
        let (synced, table_is_full) = (self.table.synced(), self.table_is_full());
        let (retry_wait, token_of) =
            (self.config.timing.renew, |source| self.fencing.outgoing_token(source));
        match self.receiver.poll(self.now, synced, table_is_full, retry_wait, token_of) {
            Some(Action::Send(source, pull)) => self.send(source, Body::Pull(pull)),
            Some(Action::GiveUp) => self.give_up_receiving(),
            Some(Action::TableReplaced(applied)) => self.note_table_replaced(applied),
            None => {}
        }
    }

    pub(super) fn handle_pulled(&mut self, peer: Seat, term: u64, pulled: Pulled) {
        if !self.receiver.awaits(peer, &pulled) {
            return;
        }
        // What it takes in may have been committed in the source's term, so it must never again
        // acknowledge anything to the leader of an earlier one.
        if term > self.state.term && self.joined() {
            self.step_down(term);
        }
        self.state.term = self.state.term.max(term);
        match pulled {
            Pulled::Entries { range, last } => self.take_entries(peer, range, last),
            Pulled::Page(page) => self.take_page(peer, page),
            // Its unapplied entries may differ from the source's, but the applied ones can't.
            Pulled::Refused(Pull::Entries(after)) if after != self.applied => {
                self.receiver.request_entries(self.now, peer, self.applied);
            }
            Pulled::Refused(Pull::Entries(_)) => self.receiver.request_table(self.now, peer),
            Pulled::Refused(Pull::Page { .. }) => self.give_up_receiving(),
        }
    }

    fn give_up_receiving(&mut self) {
        probe::hit("replica: a pull is given up");
        self.receiver.stop(&mut *self.table);
        self.ask_again();
    }

    pub(super) fn ask_again(&mut self) {
        if let Phase::CatchingUp { answers, .. } = self.phase {
            self.phase = Phase::Asking(answers.ask_again(self.now));
        }
    }

    fn take_entries(&mut self, source: Seat, range: EntryRange, source_last: Position) {
        let is_sound = is_possible_range(&range, self.state.term)
            && !range.entries.is_empty()
            && self.log().first_conflict(&range).is_none_or(|index| index > self.applied.index);
        let target = match self.phase {
            Phase::CatchingUp { target, .. } if is_sound && source_last >= target => target,
            _ => return self.give_up_receiving(),
        };
        let mut after = range.after;
        for (term, command) in range.entries {
            after = Position { term, index: after.index + 1 };
            if self.lacks(after) {
                self.put_entry(LogEntry { index: after.index, term, command });
            }
        }
        self.receiver.stop(&mut *self.table);
        if self.log().last() < target {
            self.receiver.request_entries(self.now, source, after);
        }
    }

    fn take_page(&mut self, source: Seat, page: Page) {
        if !is_possible_page(&page, self.state.term) {
            return self.give_up_receiving();
        }
        if !self.lacks(page.applied) {
            return self.pull_entries_instead(source, page.applied);
        }
        self.receiver.take_page(self.now, source, page, &mut *self.table);
        if self.receiver.is_swapping_table() && self.joined() {
            // A campaign under way must not succeed while nothing can be applied.
            self.step_down(0);
        }
    }

    /// The source's table holds nothing that this log lacks. If the two logs conflict further on, and
    /// the source has dropped what this replica would apply next, no other request can succeed.
    fn pull_entries_instead(&mut self, source: Seat, source_applied: Position) {
        let is_catching_up = matches!(self.phase, Phase::CatchingUp { .. });
        if !is_catching_up || source_applied.index <= self.applied.index {
            return self.give_up_receiving();
        }
        probe::hit("replica: it pulls entries instead of a table that it doesn't need");
        self.receiver.stop(&mut *self.table);
        self.receiver.request_entries(self.now, source, source_applied);
    }

    pub(super) fn note_table_replaced(&mut self, applied: Position) {
        probe::hit("replica: a snapshot replaces the table");
        self.applied = applied;
        self.note_written();
        self.checkpoints = Checkpoints::new(applied.index);
        self.consensus.log_mut().restart_after(applied);
        // Peers that it was rebuilding would need the entries that have just been dropped.
        self.sender.forget_all();
        self.restart_consensus();
        self.events.push_back(Event::TableReplaced);
    }
}

/// Sending them.
impl Replica {
    /// What was on its way to `server` may have been lost with a connection. A page is then sent again when asked for.
    pub fn handle_broken_link(&mut self, server: ServerId) {
        if let Some(peer) = self.state.seats.seat_of(server).or(self.seat_of_guest(server)) {
            self.sender.note_broken_link(peer);
        }
    }

    pub(super) fn handle_pull(&mut self, peer: Seat, pull: Pull) {
        if self.sender.is_out_of_order(peer, pull) {
            probe::hit("replica: a pull of an earlier transfer fences its sender");
            return self.fence(peer);
        }
        let (sender, source) = self.sender_and_source();
        if let Some(pulled) = sender.handle_pull(peer, pull, source) {
            self.send(peer, Body::Pulled(pulled));
        }
    }

    pub(super) fn advance_sender(&mut self) {
        self.sender.note_changed_keys(&mut *self.table);
        for peer in 0..3 {
            if !self.sender.is_rebuilding(peer) {
                continue;
            }
            let matched = if self.is_leader() { self.consensus.matched_index(peer) } else { 0 };
            let (sender, source) = self.sender_and_source();
            if let Some(page) = sender.advance(peer, matched, source) {
                self.send(peer, Body::Pulled(Pulled::Page(page)));
            }
        }
    }

    pub(super) fn sender_and_source(&mut self) -> (&mut Sender, Source<'_>) {
        let source = Source {
            now: self.now,
            config: &self.config,
            log: self.consensus.log(),
            table: &mut *self.table,
            applied: self.applied,
            is_swapping_table: self.receiver.is_swapping_table(),
        };
        (&mut self.sender, source)
    }
}
