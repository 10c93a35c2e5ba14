//! A *mirror*: copies that a server holds, and answers routers from.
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
//! It keeps copies with a router's own code (`holder`), so to a leader it is one
//! more holder, and the same rent-or-buy rule drops an item that is written too often. One that
//! pays is refilled after each write, and its readers wait a moment for that (`open_reads`).
//!
//! Routers choose the mirrors. Any server with a seat answers
//! as one when it is asked, and holds nothing otherwise.
//!
//! # Invariants
//!
//! - A reply's values were all granted to the session that it names. The router makes sure that this has no fence.
//! - Its copies never take more than the room that the server's own items leave.

mod open_reads;

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_placement::{MIRROR_COPIES_MAX, MirrorUpkeep, ReadWork};
use huddle_wire::copies::{GrantorSays, ToGrantor, ToHolder};
use huddle_wire::data::Refusal;
use huddle_wire::limits::{REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::mirror::{MirrorAnswer, MirrorRead, MirrorReply};
use huddle_wire::{CellId, KeyHash, Map, RouterId, ServerId, keyspace};

use self::open_reads::{Asker, OpenRead, Waiting, answer};
use crate::bundles::leaders::Leaders;
use crate::holder::Copies;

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
    copies: Copies,
    leaders: Leaders,
    waiting: Waiting,
    upkeep: MirrorUpkeep,
    room_bytes: u64,
    map_version: u64,
    counters: MirrorCounters,
    /// An answer goes to whoever asked, and the rest to the leader.
    outbox: VecDeque<(Option<ServerId>, ToGrantor)>,
}

impl Mirror {
    /// `id` must be new for each incarnation of each server. It has no room until it is given some.
    pub fn new(id: RouterId) -> Self {
        Self {
            copies: Copies::new(id, MIRROR_COPIES_MAX),
            leaders: Leaders::default(),
            waiting: Waiting::default(),
            upkeep: MirrorUpkeep::default(),
            room_bytes: 0,
            map_version: 0,
            counters: MirrorCounters::default(),
            outbox: VecDeque::new(),
        }
    }

    /// Whether the message is for it.
    pub fn is_meant(&self, message: &ToHolder) -> bool {
        message.session.holder == self.copies.session().holder
    }

    /// Says how much of the server's capacity is free. If the copies take more, they are all dropped.
    pub fn set_room(&mut self, room_bytes: u64) {
        self.room_bytes = room_bytes.min(BYTES_MAX);
        if self.copies.bytes() > self.room_bytes && !planted::is_on(Bug::MirrorBeyondCapacity) {
            probe::hit("mirror: its copies gave way to owned items");
            self.copies.drop_all();
        }
    }

    /// Takes a router's read, unless it breaks a limit. The answer comes from [`Self::poll_reply`].
    pub fn read(&mut self, now: Time, asker: Asker, read: MirrorRead) -> Result<(), Refusal> {
        let fits = |(_, key): &(CellId, Bytes)| keyspace::is_within_limit(key);
        if read.keys.len() > REQUEST_KEYS_MAX || !read.keys.iter().all(fits) {
            return Err(Refusal::Invalid);
        }
        read.fence.into_iter().for_each(|fence| self.copies.handle_fence(now, fence));
        self.copies.count_visit();
        let (held, mut awaited) = (self.copies.held(), Vec::new());
        let mut work = ReadWork { visits: 1, ..ReadWork::default() };
        let mut reply = MirrorReply {
            width_max: 0,
            session: held.read().session(),
            expires_at: UnixMillis::NEVER,
            answers: vec![MirrorAnswer::Missing; read.keys.len()],
        };
        for (position, (owner, key)) in read.keys.into_iter().enumerate() {
            let hash = KeyHash::of(&key);
            if work.bytes >= REPLY_BYTES_MAX {
                reply.answers[position] = MirrorAnswer::Declined;
            } else if let Some((cell, bytes)) = answer(&mut reply, position, &held, hash, &key) {
                probe::hit("mirror: answered from a copy");
                (work.items, work.bytes) = (work.items + 1, work.bytes + bytes);
                self.copies.count_hit(now, cell, hash);
            } else if !self.copies.is_being_written(now, owner, hash) {
                reply.answers[position] = self.miss(now, owner, hash, &key);
            } else if awaited.len() < AWAITED_KEYS_MAX {
                awaited.push((position, key));
            }
        }
        self.upkeep.record_read(read.width, work);
        self.waiting.add(now, OpenRead { asker, reply, awaited });
        Ok(())
    }

    /// The next reply to a router.
    pub fn poll_reply(&mut self, now: Time) -> Option<(Asker, MirrorReply)> {
        let OpenRead { asker, reply, .. } = self.waiting.poll(now)?;
        let hits = reply.answers.iter().filter(|it| matches!(it, MirrorAnswer::Value(..))).count();
        self.counters.visits += 1;
        self.counters.hits += hits as u64;
        self.counters.misses += (reply.answers.len() - hits) as u64;
        Some((asker, MirrorReply { width_max: self.upkeep.width_max(), ..reply }))
    }

    /// A miss costs the router a visit to the owner. That is the rent, and a fill costs as much.
    fn miss(&mut self, now: Time, owner: CellId, hash: KeyHash, key: &[u8]) -> MirrorAnswer {
        // Half of the room stays free, or every write to this server might drop the copies.
        if self.copies.bytes() >= self.room_bytes / 2 {
            return MirrorAnswer::Declined;
        }
        self.copies.advised(owner, hash);
        if self.copies.is_refilling(now, owner, hash) {
            return MirrorAnswer::Missing;
        }
        if self.copies.wants(now, owner, hash) {
            self.copies.fill(now, owner, hash, key);
            return MirrorAnswer::Missing;
        }
        probe::hit("mirror: declined an item");
        MirrorAnswer::Declined
    }

    /// Takes a message from a replica of a cell.
    pub fn handle_message(&mut self, now: Time, from: ServerId, mut message: ToHolder) {
        let (cell, mut leader, mut granted) = (message.cell, Some(from), None);
        match &mut message.body {
            GrantorSays::Grant(key, copy) => {
                let bytes =
                    copy.as_ref().and_then(|it| it.value.as_ref()).map(|it| key.len() + it.len());
                copy.take_if(|_| self.copies.bytes() + bytes.unwrap_or(0) as u64 > self.room_bytes);
                self.counters.fills += u64::from(copy.is_some());
                granted = Some(key.clone());
            }
            GrantorSays::Revoke(items) => {
                probe::hit("mirror: a copy was revoked");
                items.retain(|_| !planted::is_on(Bug::MirrorKeepsRevoked));
                self.upkeep.record_revocation(cell);
            }
            GrantorSays::NotLeader(other) => leader = *other,
            GrantorSays::List(_)
            | GrantorSays::Push(..)
            | GrantorSays::Invite
            | GrantorSays::Ended(_) => {}
        }
        let misdirected = self.leaders.heard(cell, from, leader);
        self.outbox.extend(misdirected.map(|message| (None, message)));
        let answers = self.copies.handle_message(now, message);
        self.outbox.extend(answers.into_iter().map(|answer| (Some(from), answer)));
        if let Some(key) = granted {
            let hash = KeyHash::of(&key);
            let hits = self.waiting.refilled(&self.copies.held(), hash, &key);
            (0..hits).for_each(|_| self.copies.count_hit(now, cell, hash));
        }
    }

    /// Asks for the copies that it has missed.
    pub fn advance(&mut self, now: Time, map: &Map) {
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            self.copies.follow_map(now, map);
        }
        if self.copies.due() <= now {
            self.outbox.extend(self.copies.take_messages(now).into_iter().map(|it| (None, it)));
        }
    }

    /// The next message, and the server to send it to.
    pub fn poll_message(&mut self, now: Time, map: &Map) -> Option<(ServerId, ToGrantor)> {
        loop {
            let (to, message) = self.outbox.pop_front()?;
            if let Some(to) = to.or_else(|| self.leaders.ask(now, map, &message)) {
                return Some((to, message));
            }
        }
    }

    /// When [`Self::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        self.copies.due().min(self.waiting.poll_timeout())
    }

    /// Its size and totals.
    pub fn counters(&self) -> MirrorCounters {
        let (copies, bytes) = (self.copies.len() as u64, self.copies.bytes());
        MirrorCounters { copies, bytes, revoked: self.copies.revoked(), ..self.counters }
    }
}
