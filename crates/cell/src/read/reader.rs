//! Answering reads on other threads, from a frozen state of the replica (read-copy-update).
//!
//! A [`Reader`] answers exactly as its cell would have when it was taken. That stays right if the
//! shell keeps two rules:
//!
//! 1. It publishes a new reader before it sends any of the cell's output.
//! 2. A thread takes the published reader after it has received the request, and then reads its clock.
//!
//! Whatever the cell has done since the last reader was published, nobody else knows of it. So the
//! reader is the state of a replica that was paused at that instant, and a pause is always safe. In
//! particular its [`Word`] shows every entry that it has acknowledged, and every vote that it has given.
//!
//! A checked read needs neither rule. Its thread gives it the next [`Arrival`], and has the cell make a check for all
//! so far. Any reader that is taken after that has passed may answer it.
//!
//! A reader changes nothing. A read that must change something is left to the cell: one whose query
//! has a lock at this leader, or finds an expired item there. So is one that needs a staged item, or must
//! wait: for a pending write, or for a lock. What was served reaches the ledger later.

use std::ops::Range;
use std::sync::Arc;

use huddle_base::planted::{self, Bug};
use huddle_base::{CellClock, Time, UnixMillis, WallClock, probe};
use huddle_copies::{Held, Lock};
use huddle_state::{CellTime, Changes, Locks, Slots, Versions};
use huddle_store::{Fetch, FrozenTable};
use huddle_wire::data::{Read, ReadMode, Refusal, Reply, ReplyBody, Request};
use huddle_wire::enrolment::Floor;
use huddle_wire::keys::Keys;
use huddle_wire::policy::Summary;
use huddle_wire::snapshot::CLOCK_TOLERANCE_MILLIS;
use huddle_wire::word::Word;
use huddle_wire::{CellId, KeyHash, MoveId, RequestId, ServerId};

use super::absences::missed_keys;
use super::answers::{self, Holdings, ReadAuthority, ReadResults};
use super::checks::{Arrival, Arrivals, Question};
use super::lending;
use super::locked::meets_lock;
use super::read_time::ReadTime;
use crate::Cell;
use crate::copies::vouching::Vouched;
use crate::log::pending::PendingItems;
use crate::log::reliances::ReliedExpiries;
use crate::stamps::Recent;

/// One replica of a cell as it was at one instant. Any thread may use it.
pub struct Reader {
    cell: CellId,
    history: u64,
    versions: Versions,
    authority: ReadAuthority,
    arrivals: Arrivals,
    applied: u64,
    table: FrozenTable,
    slots: Slots,
    changes: Arc<Changes>,
    relied: ReliedExpiries,
    recent: Arc<Lock<Recent>>,
    /// It covers the numbers of the moves that are staged here. Only the cell has their items.
    staged_moves: Range<u64>,
    /// None if there are too many to share, or if whole slots are being given away.
    pending: Option<PendingItems>,
    word: Word,
    locks: Arc<Locks>,
    /// These aren't frozen: a copy leaves them before its revocation is answered.
    copies: Arc<Lock<Held>>,
    vouched: Option<Vouched>,
    witnessed: Option<Vouched>,
    clock: CellClock,
    time: CellTime,
    idle_through: UnixMillis,
    /// The server's own time of day, as it was when the cell's was agreed on.
    own_clock: WallClock,
    term: u64,
    leader: Option<ServerId>,
    load: u32,
    floor: Floor,
}

/// What a reader has made of a read.
#[expect(clippy::large_enum_variant, reason = "it is only returned, and mostly an answer")]
pub enum Attempt {
    /// Send this, and tell the cell.
    Answered(Reply, Served),
    /// Try again, once [`Reader::decided`] has reached its arrival.
    Unchecked,
    /// Only the cell itself can answer.
    ForCell,
}

/// What a reader served, for [`Cell::handle_served`].
#[derive(Debug, Default)]
pub struct Served {
    summary: Option<Summary>,
    items: Vec<KeyHash>,
    lent_items: Vec<KeyHash>,
    missed: Keys,
    /// Items of other reads, which count as load but aren't shown to the ledger.
    more_items: u64,
    /// These include those other reads.
    visits: u64,
    pings: u64,
    value_bytes: u64,
}

impl Cell {
    /// Begins a check for the reads that reading threads have received, up to the `last`.
    pub fn handle_arrivals(&mut self, now: Time, last: Arrival) {
        if std::mem::replace(&mut self.unchecked.arrivals.requested, last) < last {
            self.reading().answer_after_check(now, Question::Arrived(last));
        }
    }

    /// Freezes what answering a read needs. See [`Reader`] for how to use it safely.
    pub fn reader(&mut self, own_clock: WallClock) -> Reader {
        let (replica, state) = (&mut self.context.replica, &self.context.state);
        let staged = state.incoming.first_key_value().zip(state.incoming.last_key_value());
        Reader {
            cell: state.id,
            history: self.context.map.history_and(!self.context.map.service.users.is_empty()),
            versions: state.versions(),
            authority: ReadAuthority::of(replica),
            arrivals: self.unchecked.arrivals,
            applied: replica.applied(),
            table: replica.table_mut().freeze(),
            slots: state.slots.clone(),
            changes: Arc::clone(&state.changes),
            relied: self.pending.reliances.expiries.clone(),
            recent: Arc::clone(&self.context.stamps.recent),
            staged_moves: staged.map_or(0..0, |((&first, _), (&last, _))| first..last + 1),
            pending: if replica.leads_with_latest_table() {
                Some(PendingItems::default())
            } else {
                self.pending.items()
            },
            word: Word { vouchers: self.bundles.vouchers(), ..self.pending.word(replica) },
            locks: state.shares.locks().clone(),
            copies: Arc::clone(self.bundles.held()),
            vouched: self.vouching.vouched(replica),
            witnessed: Vouched::by_witness(&self.bundles),
            clock: self.context.clock,
            time: state.time.unwrap_or_default(),
            idle_through: self.context.idle_through,
            own_clock,
            term: replica.term(),
            leader: replica.leader(),
            load: self.context.load,
            floor: self.context.floor,
        }
    }

    /// Takes note of a read that a reader has answered.
    pub fn handle_served(&mut self, now: Time, served: Served) {
        let Served { summary, items, missed, lent_items, more_items, visits, pings, value_bytes } =
            served;
        self.traffic.pings += pings;
        self.traffic.absences.count_misses(now, &missed);
        self.waiting_reads.count_vouched(visits);
        if visits > 0 {
            self.hot.heat.note_read(now, [&items, &lent_items]);
        }
        self.bundles.count_read(now, summary.as_ref(), items.len(), &lent_items);
        let items_served = (items.len() + lent_items.len()) as u64 + more_items;
        self.traffic.meter.count_reads(visits, items_served, value_bytes, self.leader.is_some());
        self.reachability.note_request(now);
        self.traffic.note_set(now, &self.context, summary.as_ref(), &items);
        self.traffic.evidence.record(now, self.leader.as_mut(), summary.as_ref(), items);
        self.traffic.evidence.count(self.leader.as_mut(), more_items);
    }
}

impl Reader {
    /// Whether the request is for its cell, and from a router of its history, and the server's own time of day hasn't
    /// been set since, as after a freeze.
    pub fn is_for(&self, request: &Request, own_clock: WallClock) -> bool {
        let step_micros = own_clock.offset_micros.abs_diff(self.own_clock.offset_micros);
        (request.cell, request.history) == (self.cell, self.history)
            && step_micros <= CLOCK_TOLERANCE_MILLIS as u64 * 1000
    }

    /// What to fetch first, if answering the read would wait for the disk.
    pub fn missing(&self, read: &Read) -> Option<Fetch> {
        answers::missing(&*self.table, read)
    }

    /// The last read whose check has passed or failed.
    pub fn decided(&self) -> Arrival {
        self.arrivals.passed.max(self.arrivals.refused)
    }

    /// Tries to answer a read. It has no arrival until it has been found unchecked.
    pub fn answer(
        &self,
        now: Time,
        id: RequestId,
        read: &Read,
        arrival: Option<Arrival>,
    ) -> Attempt {
        let unserved = |body| Attempt::Answered(self.reply(id, body), Served::default());
        let needs_check = match self.authority.admit(now, read) {
            Ok(()) if read.mode == ReadMode::SignOfLife => {
                return unserved(ReplyBody::sign_of_life());
            }
            Ok(()) => read.mode == ReadMode::Checked,
            Err(Refusal::NotReady) if self.authority.joined => true,
            Err(refusal) => return unserved(ReplyBody::Refused(refusal)),
        };
        if self.is_for_cell(read) {
            return Attempt::ForCell;
        }
        let arrival = arrival
            .or(planted::is_on(Bug::ReaderUsesEarlierCheck).then_some(self.arrivals.requested));
        let is_within = |last: Arrival| arrival.is_some_and(|it| it <= last);
        if !needs_check || is_within(self.arrivals.passed) {
            self.look_up(now, id, read, Word { is_checked: needs_check, ..self.word })
        } else if is_within(self.arrivals.refused) {
            unserved(ReplyBody::Refused(Refusal::NotReady))
        } else {
            Attempt::Unchecked
        }
    }

    fn is_for_cell(&self, read: &Read) -> bool {
        let Some(pending) = &self.pending else { return true };
        let has_lock = read.repeat.as_ref().is_some_and(|repeat| repeat.lock.is_some());
        let is_pending = |key| pending.contains(&KeyHash::of(key));
        self.authority.leads && has_lock
            || read.borrow.as_ref().is_some_and(|it| !it.hot.is_empty())
            || !pending.is_empty() && read.keys.iter().any(is_pending)
            || meets_lock(&self.locks, read)
    }

    fn look_up(&self, now: Time, id: RequestId, read: &Read, word: Word) -> Attempt {
        let time = ReadTime::new(self.clock.at(now), self.time, self.idle_through);
        let word = Word { time: time.span.earliest, ..word };
        if read.keys.is_empty() {
            let served = Served { pings: 1, ..Served::default() };
            return Attempt::Answered(
                self.reply(id, ReplyBody::keyless(self.applied, word)),
                served,
            );
        }
        let needs_staged = std::cell::Cell::new(false);
        let staged = &|id: MoveId, _: &[u8]| {
            needs_staged.update(|needs| needs || self.staged_moves.contains(&id.number));
            None
        };
        let (applied, leads) = (self.applied, self.authority.leads);
        let recent = &*self.recent;
        let holdings = Holdings {
            id: self.cell,
            versions: self.versions,
            applied,
            leads,
            table: &*self.table,
            slots: &self.slots,
            staged,
            changes: &self.changes,
            relied: &self.relied,
            recent,
        };
        let own = |read: &Read| answers::look_up(holdings, |_| false, read, time);
        let ReadResults {
            answers,
            framed,
            served,
            due,
            dates,
            lent,
            lent_items,
            may_await,
            stamps,
        } = lending::look_up(
            (now, time.span.latest),
            (&self.copies, recent),
            (read, if word.is_checked { self.vouched } else { self.witnessed }),
            own,
        );
        let is_overdue = dates.relied.is_some_and(|it| it < time.overdue_before(self.clock));
        if may_await
            || is_overdue
            || needs_staged.get()
            || leads && (!due.is_empty() || time.open_expiry(read).is_some())
        {
            return Attempt::ForCell;
        }
        probe::hit("cell: a reader answered");
        let (summary, value_bytes) = (read.summary.clone(), super::answers::served_bytes(&answers));
        let served = Served {
            summary,
            items: served,
            missed: missed_keys(read, &answers),
            lent_items,
            more_items: 0,
            visits: 1,
            pings: 0,
            value_bytes,
        };
        Attempt::Answered(
            self.reply(
                id,
                ReplyBody::Read {
                    answers,
                    framed,
                    dates,
                    word,
                    lent,
                    stamps,
                    looks: Box::default(),
                },
            ),
            served,
        )
    }

    /// Says that nothing was done.
    pub fn refusal(&self, id: RequestId, refusal: Refusal) -> Reply {
        self.reply(id, ReplyBody::Refused(refusal))
    }

    fn reply(&self, id: RequestId, body: ReplyBody) -> Reply {
        let &Self { term, leader, load, floor, .. } = self;
        Reply { id, term, leader, load, waited_millis: 0, cutoffs: None, floor, body }
    }
}

impl Served {
    /// Adds another read's items to this one's count, for when there is no room to keep it.
    pub fn count_also(&mut self, other: &Self) {
        self.more_items += (other.items.len() + other.lent_items.len()) as u64 + other.more_items;
        self.visits += other.visits;
        self.pings += other.pings;
        self.value_bytes += other.value_bytes;
    }
}
