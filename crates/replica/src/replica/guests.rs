//! Serves a *guest*: a spare that copies the group before it gets a seat (`understudy`).
//!
//! A guest gets only what this replica has applied, so nothing that it holds is ever dropped from the
//! group's log. All that it can change here is how much log is kept, and the pace of writes.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::replica::{Incarnation, Preparation, Pull, Pulled, ReplicaMessage, Token};
use rand::Rng;

use super::Replica;
use crate::catch_up::sender::GUEST;
use crate::{Event, Seat};

/// How long the log is kept for a guest that has gone quiet. Derived: it has probably got its seat, and
/// takes 5 s to turn from a source that has died to this replica.
const QUIET_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub(super) struct Guest {
    server: ServerId,
    incarnation: Incarnation,
    token: Token,
    needs_after: u64,
    has_table: bool,
    heard_at: Time,
}

impl Replica {
    /// The caller must pass on only the messages of the spare that was chosen.
    pub(super) fn handle_guest(&mut self, server: ServerId, message: Preparation) {
        match message {
            _ if !self.joined() => {}
            Preparation::Announce { incarnation, seats, needs_after, has_table }
                if seats == self.state.seats =>
            {
                let known =
                    self.guest.filter(|it| (it.server, it.incarnation) == (server, incarnation));
                let token = known.map(|it| it.token).unwrap_or_else(|| {
                    self.sender.note_fenced(GUEST);
                    Token(self.random.random())
                });
                let heard_at = self.now;
                self.guest =
                    Some(Guest { server, incarnation, token, needs_after, has_table, heard_at });
                let (leads, lineage) = (self.leads(), Box::new(self.state.lineage));
                self.send_preparation(
                    server,
                    Preparation::Offer { incarnation, token, leads, lineage },
                );
            }
            Preparation::Pull { token, pull } if self.guest.is_some_and(|it| it.token == token) => {
                self.answer_guest(pull);
            }
            _ => {}
        }
    }

    fn answer_guest(&mut self, pull: Pull) {
        let applied = self.applied;
        if matches!(pull, Pull::Entries(after) if after.index > applied.index) {
            return;
        }
        let (sender, source) = self.sender_and_source();
        let Some(mut pulled) = sender.handle_pull(GUEST, pull, source) else { return };
        if let Pulled::Entries { range, last } = &mut pulled {
            range.entries.truncate((applied.index - range.after.index) as usize);
            *last = applied;
        }
        self.send_to_guest(pulled);
    }

    pub(super) fn advance_guest(&mut self) {
        let Some(guest) = self.guest else { return };
        if self.now - guest.heard_at >= QUIET_MAX {
            self.guest = None;
            return self.sender.note_fenced(GUEST);
        }
        let held_index = if guest.has_table { guest.needs_after } else { 0 };
        let (sender, source) = self.sender_and_source();
        if let Some(page) = sender.advance(GUEST, held_index, source) {
            self.send_to_guest(Pulled::Page(page));
        }
    }

    pub(super) fn seat_of_guest(&self, server: ServerId) -> Option<Seat> {
        self.guest.filter(|guest| guest.server == server).map(|_| GUEST)
    }

    /// The entries after this one are kept, as for a follower that lags.
    pub(super) fn guest_needs_after(&self) -> u64 {
        self.guest.map_or(u64::MAX, |guest| guest.needs_after)
    }

    fn send_to_guest(&mut self, pulled: Pulled) {
        if let Some(Guest { server, token, .. }) = self.guest {
            self.send_preparation(
                server,
                Preparation::Pulled { token, term: self.state.term, pulled },
            );
        }
    }

    pub(super) fn send_preparation(&mut self, to: ServerId, message: Preparation) {
        self.events.push_back(Event::Send(to, ReplicaMessage::Preparation(Box::new(message))));
    }
}
