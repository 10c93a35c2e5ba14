//! A *mirror*: leased copies that a server holds, and answers routers from.
//!
//! # The problem
//!
//! A gathered set lies on three servers, however many queries read it. Routers' own copies relieve
//! those servers, but every write must then reach every router. A few mirrors cost a write far less,
//! and a query one visit, however many cells own the items.
//!
//! # How it works
//!
//! It is a read-through cache that never makes a query wait for a fill. For a key that it lacks it
//! says so at once, and the router asks the owner. Meanwhile it asks the owner's leader for a copy.
//! It keeps copies with a router's own code (`crate::copies`), so to a leader it is one
//! more holder, and the same rent-or-buy rule drops an item that is written too often. One that
//! pays is refilled after each write, and its readers wait a moment for that (`open_reads`).
//!
//! Routers choose the mirrors (`crate::operation::query::mirroring`). Any server with a seat answers
//! as one when it is asked, and holds nothing otherwise.
//!
//! # Invariants
//!
//! - It answers only from a copy whose lease holds, at a time read after the request came. Unless
//!   the router trusts clocks, the copy must also have been confirmed since (`unconfirmed_reads`).
//! - It ignores whatever was meant for an earlier incarnation, whose clock was another.
//! - Its copies never take more than the room that the server's own items leave.

mod leaders;
mod open_reads;
mod unconfirmed_reads;

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_placement::{MIRROR_COPIES_MAX, MirrorUpkeep, ReadWork};
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{CopyStamp, Refusal};
use huddle_wire::limits::{REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::mirror::{MirrorAnswer, MirrorBody, MirrorMessage, MirrorRead, MirrorReply};
use huddle_wire::{CellId, KeyHash, Map, RouterId, ServerId, keyspace};

use self::leaders::Leaders;
use self::open_reads::{Asker, OpenRead, Waiting};
use self::unconfirmed_reads::{UnconfirmedRead, UnconfirmedReads};
use crate::holder::{Copies, Mark, Revoked};

/// The most memory for copies. Guessed.
const BYTES_MAX: u64 = 64 << 20;
/// The most refills that one read waits for, which bounds its reply. Guessed.
const AWAITED_KEYS_MAX: usize = 32;

/// A mirror's present size, and its running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MirrorCounters {
    /// Copies held now.
    pub copies: u64,
    /// The bytes of their keys and values, which count toward the server's capacity.
    pub bytes: u64,
    /// Reads that it has answered.
    pub visits: u64,
    /// Keys that it had a copy of.
    pub hits: u64,
    /// Keys that it had none of.
    pub misses: u64,
    /// Copies that it has been sent, whether first ones or after a write.
    pub fills: u64,
    /// Copies that a write or a move has revoked.
    pub revoked: u64,
}

/// One server's mirror. Hand it inputs, call [`Mirror::advance`], and drain [`Mirror::poll_reply`]
/// and [`Mirror::poll_message`].
pub struct Mirror {
    id: RouterId,
    copies: Copies,
    leaders: Leaders,
    unconfirmed: UnconfirmedReads,
    waiting: Waiting,
    upkeep: MirrorUpkeep,
    room_bytes: u64,
    counters: MirrorCounters,
    outbox: VecDeque<(CellId, Control)>,
}

impl Mirror {
    /// `id` must be new for each incarnation of each server. It has no room until it is given some.
    pub fn new(id: RouterId) -> Self {
        Self {
            id,
            copies: Copies::new(MIRROR_COPIES_MAX),
            leaders: Leaders::default(),
            unconfirmed: UnconfirmedReads::default(),
            waiting: Waiting::default(),
            upkeep: MirrorUpkeep::default(),
            room_bytes: 0,
            counters: MirrorCounters::default(),
            outbox: VecDeque::new(),
        }
    }

    /// Says how much of the server's capacity is free. If the copies take more, they are all dropped.
    pub fn set_room(&mut self, room_bytes: u64) {
        self.room_bytes = room_bytes.min(BYTES_MAX);
        if self.copies.bytes() > self.room_bytes && !planted::is_on(Bug::MirrorBeyondCapacity) {
            probe::hit("mirror: its copies gave way to owned items");
            self.copies.drop_all();
        }
    }

    /// Takes a router's read, unless it breaks a limit. `now` must have been read after the request
    /// came. The answer comes from [`Self::poll_reply`].
    pub fn read(&mut self, now: Time, asker: Asker, read: MirrorRead) -> Result<(), Refusal> {
        let fits = |(_, key): &(CellId, Bytes)| keyspace::is_within_limit(key);
        if read.keys.len() > REQUEST_KEYS_MAX || !read.keys.iter().all(fits) {
            return Err(Refusal::Invalid);
        }
        if read.trusts_clocks || planted::is_on(Bug::MirrorUsesUnconfirmedCopy) {
            self.look_up(now, asker, read, None);
        } else if let Some(read) = self.unconfirmed.add(now, asker, read, &mut self.copies) {
            self.stop_waiting(now, read);
        }
        Ok(())
    }

    fn stop_waiting(&mut self, now: Time, waited: UnconfirmedRead) {
        self.look_up(now, waited.asker, waited.read, Some(waited.mark));
    }

    fn look_up(&mut self, now: Time, asker: Asker, read: MirrorRead, mark: Option<Mark>) {
        self.copies.count_visit();
        let mut work = ReadWork { visits: 1, ..ReadWork::default() };
        let (mut answers, mut awaited) = (Vec::with_capacity(read.keys.len()), Vec::new());
        for (position, (owner, key)) in read.keys.into_iter().enumerate() {
            let hash = KeyHash::of(&key);
            answers.push(match self.copies.get(now, mark, hash, &key) {
                _ if work.bytes >= REPLY_BYTES_MAX => MirrorAnswer::Declined,
                Some((value, origin)) => {
                    probe::hit("mirror: answered from a copy");
                    (work.items, work.bytes) = (work.items + 1, work.bytes + value.len());
                    MirrorAnswer::Value(value, origin)
                }
                None if self.copies.is_being_written(now, owner, hash) => {
                    if awaited.len() < AWAITED_KEYS_MAX {
                        awaited.push((position, key));
                    }
                    MirrorAnswer::Missing
                }
                None if self.copies.source_of(now, hash, &key).is_some() => {
                    probe::hit("mirror: a copy wasn't confirmed");
                    MirrorAnswer::Missing
                }
                None => self.miss(now, owner, hash, &key),
            });
        }
        self.upkeep.record_read(read.width, work);
        self.waiting.add(now, OpenRead { asker, mark, answers, awaited });
    }

    /// The next reply to a router.
    pub fn poll_reply(&mut self, now: Time) -> Option<(Asker, MirrorReply)> {
        let OpenRead { asker, answers, .. } = self.waiting.poll(now)?;
        let hits = answers.iter().filter(|it| matches!(it, MirrorAnswer::Value(..))).count();
        self.counters.visits += 1;
        self.counters.hits += hits as u64;
        self.counters.misses += (answers.len() - hits) as u64;
        Some((asker, MirrorReply { width_max: self.upkeep.width_max(), answers }))
    }

    /// A miss costs the router a visit to the owner. That is the rent, and a fill costs as much.
    fn miss(&mut self, now: Time, owner: CellId, hash: KeyHash, key: &[u8]) -> MirrorAnswer {
        // Half of the room stays free, or every write to this server might drop the copies.
        if self.copies.bytes() >= self.room_bytes / 2 {
            return MirrorAnswer::Declined;
        }
        self.copies.advised(now, owner, hash);
        if self.copies.is_refilling(now, owner, hash) || !self.copies.has_lease(now, owner) {
            return MirrorAnswer::Missing;
        }
        if self.copies.wants(now, owner, hash) {
            self.copies.fill(now, owner, hash, key);
            return MirrorAnswer::Missing;
        }
        probe::hit("mirror: declined an item");
        MirrorAnswer::Declined
    }

    fn has_room_for(&self, key: &[u8], value: &[u8]) -> bool {
        self.copies.bytes() + (key.len() + value.len()) as u64 <= self.room_bytes
    }

    /// Takes a message from a replica of a cell.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: MirrorMessage) {
        if message.holder != self.id {
            return probe::hit("mirror: ignored a message for an earlier incarnation");
        }
        if let MirrorBody::Notice(notice) = message.body {
            self.handle_notice(now, from, message.cell, notice);
        }
    }

    fn handle_notice(&mut self, now: Time, from: ServerId, cell: CellId, notice: Notice) {
        match notice {
            Notice::CopyLease { stamp, asked_at, span, .. } => {
                self.leaders.heard_from(cell, Some(from));
                // Confirmations come with the reads, so fewer mirrors would hardly save any.
                if !self.copies.is_confirmation_wanted(cell) {
                    self.upkeep.record_renewal();
                }
                if self.copies.handle_lease(now, cell, stamp, (asked_at, span)) {
                    self.tell(cell, Control::Revoked { router: self.id, stamp });
                }
                for read in self.unconfirmed.take_confirmed(&self.copies) {
                    self.stop_waiting(now, read);
                }
            }
            Notice::Revoke { stamp, items, .. } => self.revoke(now, cell, stamp, &items),
            Notice::Refilled { key, copy, .. } => {
                let copy = copy.filter(|copy| self.has_room_for(&key, &copy.value));
                self.counters.fills += u64::from(copy.is_some());
                self.copies.refilled(now, cell, &key, copy);
                self.waiting
                    .refilled(&key, |mark| self.copies.get(now, mark, KeyHash::of(&key), &key));
            }
            Notice::NotLeader { leader, .. } if self.leaders.heard_from(cell, leader) => {
                let asked_at = self.copies.next_renewal_time(now);
                self.renew(cell, asked_at);
            }
            _ => {}
        }
    }

    fn revoke(&mut self, now: Time, cell: CellId, stamp: CopyStamp, items: &[KeyHash]) {
        probe::hit("mirror: a copy was revoked");
        let items = if planted::is_on(Bug::MirrorKeepsRevoked) { &[] } else { items };
        let Revoked { count, to_refill: keys } = self.copies.revoke(cell, stamp, items);
        self.upkeep.record_revocation(cell);
        self.counters.revoked += count;
        self.tell(cell, Control::Revoked { router: self.id, stamp });
        if !keys.is_empty() {
            self.copies.await_refills(now, cell, &keys);
            self.tell(cell, Control::Refill { router: self.id, keys });
        }
    }

    /// Renews leases, and asks for the copies that it has missed.
    pub fn advance(&mut self, now: Time) {
        while let Some(read) = self.unconfirmed.pop_overdue(now) {
            self.stop_waiting(now, read);
        }
        if now < self.copies.due() {
            return;
        }
        for (cell, keys) in self.copies.take_fills() {
            self.tell(cell, Control::Refill { router: self.id, keys });
        }
        for (cell, asked_at) in self.copies.leases_to_renew(now) {
            self.leaders.note_renewal(cell);
            self.renew(cell, asked_at);
        }
    }

    fn renew(&mut self, cell: CellId, asked_at: Time) {
        // Servers of two generations exchange nothing, so no history is compared.
        self.tell(cell, Control::RenewCopies { router: self.id, asked_at, history: 0 });
    }

    fn tell(&mut self, cell: CellId, control: Control) {
        self.outbox.push_back((cell, control));
    }

    /// The next message, and the server that is taken to lead its cell.
    pub fn poll_message(&mut self, map: &Map) -> Option<(ServerId, MirrorMessage)> {
        loop {
            let (cell, control) = self.outbox.pop_front()?;
            if let Some(to) = self.leaders.of(map, cell) {
                let body = MirrorBody::Control(control);
                return Some((to, MirrorMessage { holder: self.id, cell, body }));
            }
        }
    }

    /// When [`Self::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        self.copies.due().min(self.unconfirmed.poll_timeout()).min(self.waiting.poll_timeout())
    }

    /// Its size and totals.
    pub fn counters(&self) -> MirrorCounters {
        let (copies, bytes) = (self.copies.len() as u64, self.copies.bytes());
        MirrorCounters { copies, bytes, ..self.counters }
    }
}
