//! A spare copies a group while all three holders still take part, so that it has little left to
//! fetch once it gets a seat.
//!
//! It takes the leader's table, and then the entries that the leader has applied. It greets nobody,
//! answers nobody, and its disk stays untrusted. So when it gets the seat, it rejoins by every rule for
//! an empty disk, like a successor that has restarted part of the way through its copy.
//!
//! Invariant: its table and log are a committed prefix of the history of the era that its disk names.

use huddle_base::{Time, probe};
use huddle_store::{Disk, LogEntry};
use huddle_wire::replica::{
    EntryRange, Lineage, Position, Preparation, Pull, Pulled, ReplicaMessage, Token,
};
use huddle_wire::{Seats, ServerId};

use super::Replica;
use crate::catch_up::receiver::{Action, is_possible_page};
use crate::log::memory_log::{NUMBER_MAX, is_possible_range};
use crate::{Config, Event, Seat};

/// A replica without a seat that copies its group.
pub struct Understudy {
    /// The holder whose seat it is to get.
    pub leaver: ServerId,
    replica: Replica,
    /// Each holder's token, and when it last offered that.
    offers: [Option<(Token, Time)>; 3],
    /// The holder that last said that it leads.
    leader: Option<Seat>,
    /// The last entry in the latest page of the table.
    page_index: u64,
    /// When it last had all that the leader had applied.
    level_at: Option<Time>,
    next_round: Time,
    is_spoilt: bool,
}

impl Understudy {
    /// Begins to copy the group of `config.seats` onto an empty disk.
    pub fn new(config: Config, disk: Disk, leaver: ServerId, now: Time) -> Self {
        let replica = Replica::new(config, disk, now);
        assert!(!replica.is_seated() && replica.last_index() == 0, "an understudy starts empty");
        Self {
            leaver,
            replica,
            offers: [None; 3],
            leader: None,
            page_index: 0,
            level_at: None,
            next_round: now,
            is_spoilt: false,
        }
    }

    /// Its replica, to look at.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Whether it could join at once: it has lately been level, reaches the holders that stay, and its disk keeps up.
    pub fn is_ready(&self, now: Time) -> bool {
        let stall = self.replica.config.timing.disk_stall;
        let mut offers = self.replica.seats().servers.into_iter().zip(self.offers);
        self.level_at.is_some_and(|at| now - at < stall)
            && offers.all(|(holder, it)| {
                holder == self.leaver || it.is_some_and(|(_, at)| now - at < stall)
            })
            && self.replica.writer.delay(now) < stall
    }

    /// Whether it can never become ready. The caller should begin again on an empty disk.
    pub fn is_spoilt(&self) -> bool {
        self.is_spoilt || self.replica.log_bytes() > self.replica.config.pinned_log_bytes_max()
    }

    /// Begins to rejoin in the seat that `seats` give it.
    pub fn take_seat(self, now: Time, seats: Seats) -> Replica {
        let mut replica = self.replica;
        if replica.last_index() > 0 {
            probe::hit("replica: a successor takes its seat with a copy");
        }
        replica.now = now;
        replica.events.clear();
        replica.set_seats(seats);
        replica.state.is_new_holder = true;
        replica
    }

    /// Takes a holder's answer.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: Preparation) {
        self.replica.now = now;
        let Some(holder) = self.replica.seats().seat_of(from) else { return };
        match message {
            Preparation::Offer { incarnation, token, leads, lineage }
                if incarnation == self.replica.incarnation() =>
            {
                self.handle_offer(holder, token, leads, &lineage);
            }
            Preparation::Pulled { token, term, pulled }
                if term < NUMBER_MAX
                    && self.offers[holder].is_some_and(|it| it.0 == token)
                    && self.replica.receiver.awaits(holder, &pulled) =>
            {
                self.replica.state.term = self.replica.state.term.max(term);
                self.handle_pulled(holder, pulled);
            }
            _ => {}
        }
    }

    /// It keeps to the era of its first leader. In another, the group may have gone on from old disks.
    fn handle_offer(&mut self, holder: Seat, token: Token, leads: bool, lineage: &Lineage) {
        let known = &mut self.replica.state.lineage;
        if leads && self.leader.replace(holder).is_none() {
            *known = *lineage;
        }
        let is_same_era = known.eras[0] == lineage.eras[0];
        self.is_spoilt |= leads && !is_same_era;
        self.offers[holder] = is_same_era.then_some((token, self.replica.now));
    }

    fn handle_pulled(&mut self, source: Seat, pulled: Pulled) {
        let replica = &mut self.replica;
        let (now, term) = (replica.now, replica.state.term);
        match pulled {
            Pulled::Page(page) if is_possible_page(&page, term) => {
                self.page_index = page.applied.index;
                replica.receiver.take_page(now, source, page, &mut *replica.table);
            }
            Pulled::Entries { range, last } if is_possible_range(&range, term) => {
                self.take_entries(source, range, last);
            }
            _ => {
                self.is_spoilt |= matches!(pulled, Pulled::Refused(Pull::Entries(_)));
                replica.receiver.stop(&mut *replica.table);
            }
        }
    }

    fn take_entries(&mut self, source: Seat, range: EntryRange, source_applied: Position) {
        let replica = &mut self.replica;
        for (index, (term, command)) in (range.after.index + 1..).zip(range.entries) {
            replica.put_entry(LogEntry { index, term, command });
        }
        replica.receiver.stop(&mut *replica.table);
        if replica.last() < source_applied {
            replica.receiver.request_entries(replica.now, source, replica.last());
        } else {
            self.level_at = Some(replica.now);
        }
    }

    /// Acts on timers and on the disk's progress.
    pub fn advance(&mut self, now: Time) {
        self.replica.now = now;
        if now >= self.next_round {
            self.next_round = now + self.replica.config.timing.renew;
            self.begin_round();
        }
        let replica = &mut self.replica;
        let is_full = replica.table_is_full() || replica.log_disk_is_slow();
        let (synced, retry_wait) = (replica.table.synced(), replica.config.timing.renew);
        let token_of = |holder: Seat| self.offers[holder].map(|(token, _)| token);
        match replica.receiver.poll(now, synced, is_full, retry_wait, token_of) {
            Some(Action::Send(source, pull)) => {
                if let Some(token) = token_of(source) {
                    replica.send_preparation(
                        replica.seats().servers[source],
                        Preparation::Pull { token, pull },
                    );
                }
            }
            Some(Action::GiveUp) => replica.receiver.stop(&mut *replica.table),
            Some(Action::TableReplaced(applied)) => replica.note_table_replaced(applied),
            None => {}
        }
        replica.write_log();
    }

    /// Tells every holder what to keep, and asks the leader for more unless a request is under way.
    fn begin_round(&mut self) {
        let replica = &mut self.replica;
        let (incarnation, seats, last) = (replica.incarnation(), replica.seats(), replica.last());
        let (needs_after, has_table) = (last.index.max(self.page_index), last.index > 0);
        for holder in seats.servers {
            replica.send_preparation(
                holder,
                Preparation::Announce { incarnation, seats, needs_after, has_table },
            );
        }
        match self.leader.filter(|_| replica.receiver.is_idle()) {
            Some(leader) if has_table => {
                replica.receiver.request_entries(replica.now, leader, last)
            }
            Some(leader) => replica.receiver.request_table(replica.now, leader),
            None => {}
        }
    }

    /// The next message to send.
    pub fn poll_message(&mut self) -> Option<(ServerId, ReplicaMessage)> {
        self.replica.poll_message()
    }

    /// When to call [`Understudy::advance`] next, unless an input comes or the disk progresses first.
    pub fn poll_timeout(&self) -> Time {
        self.next_round.min(self.replica.receiver.timeout()).max(self.replica.now)
    }
}

impl Replica {
    /// The next message to send, for a caller that derives nothing from the table or the log.
    pub fn poll_message(&mut self) -> Option<(ServerId, ReplicaMessage)> {
        loop {
            if let Event::Send(to, message) = self.poll_event()? {
                return Some((to, message));
            }
        }
    }
}
