//! Keeps a router from believing cells that a recovery gave up while they ran.
//!
//! Such cells may never hear of it, and their servers vouch for each other. But a recovery waits for every router that
//! [stands](crate::fresh::enrolment), so such a router needs no guard. Any other trusts no cell alone, since every
//! surviving server refuses the old generation:
//!
//! - An operation's results count only once half of the cells have answered requests that were sent after it began.
//!   This needs no clock. A cell has answered once two of its servers have spoken. Visits count, and *pings*, which are
//!   reads without keys, make up the rest.
//! - An operator may wrongly say that cells are off. So every router serves only while half of the cells have answered
//!   what it sent in the last [`GUARD_SPAN`], which a recovery outwaits before any key becomes absent. Its calls see to that.
//!
//! With two cells there is no guard, since each must serve while the other is down. The cells are those of the router's
//! own map, however old, and [`Map::could_fool_a_router`] must allow for every such count. `journal/the-guard.md` has the reasons.
//!
//! An operation may also want word from a cell that it names.

mod pings;
mod wants;

use std::sync::Arc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, shrunk};
use huddle_wire::recovery::{GUARD_SPAN, GUARDED_CELLS_MIN};
use huddle_wire::word::Word;
use huddle_wire::{CellId, Map, RequestId, ServerId};
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::Ticket;
use crate::fresh::contacts::{Answers, Contact, Contacts, Heard, Mark};
use crate::fresh::enrolment::{Enrolment, reached_by_half};
use crate::health::in_flight::SentRequest;
use crate::signal::Signal;

/// A process is busy if it takes so many marks during one operation. Guessed: they can share witnesses.
const BUSY_MARKS_MIN: u64 = 8;

#[derive(Default)]
pub(crate) struct Guard {
    contacts: Arc<Contacts>,
    enrolment: Arc<Enrolment>,
    signal: Arc<Signal>,
    /// How many cells the map has, removed ones included.
    mapped: usize,
    /// Every live cell.
    cells: FxHashMap<CellId, Record>,
    /// How many of them count. None do if there are fewer than three.
    counted: usize,
    /// Operations whose marks are no higher have passed.
    passed: Mark,
    /// Half of the cells have answered requests that this router sent at this time or later.
    half_heard_at: Option<Time>,
    by_ticket: FxHashMap<Ticket, Guarded>,
    /// The operations that must pass even while the router stands.
    insisting: Vec<Ticket>,
    is_busy: bool,
    /// The operations that have their results.
    idle: Vec<Ticket>,
    /// The cells whose word is awaited by name.
    wanted: Vec<CellId>,
    /// This turn's answers, of which siblings have yet to be told.
    unannounced: Vec<Answers>,
    /// The last request that the contacts know of.
    noted_through: RequestId,
    due: Time,
    /// Until then, hasty operations don't wait.
    down_until: Time,
}

#[derive(Default)]
struct Guarded {
    mark: Mark,
    /// When it first had nothing else to wait for.
    idle_since: Option<Time>,
}

/// An operation that waits for nothing but answers from `mark` on.
#[derive(Clone, Copy)]
struct Idle {
    ticket: Ticket,
    mark: Mark,
    since: Time,
}

#[derive(Default)]
struct Record {
    contact: Arc<Contact>,
    counts: bool,
    /// What the contact said at the start of this turn.
    answered: Mark,
    /// When this router sent the latest request that the cell has answered.
    heard_at: Option<Time>,
    /// The latest mark for which it is wanted by name, and those who wait for that, by their marks.
    wanted: Mark,
    idle: Vec<Idle>,
    /// Since when a ping has been wanted of it, without any answer, and how long that may take.
    owes_since: Option<Time>,
    patience: Duration,
    ping: Option<RequestId>,
    next_ping_at: Time,
    /// This router's last request to each of its servers.
    requests: Vec<(ServerId, RequestId)>,
    /// Until then, witnesses aren't tried.
    checked_until: Time,
    /// Makes routers differ in which cells they ask first.
    lot: u32,
}

impl Guard {
    pub fn new(contacts: Arc<Contacts>, enrolment: Arc<Enrolment>, signal: Arc<Signal>) -> Self {
        Self { contacts, enrolment, signal, due: Time::NEVER, ..Self::default() }
    }

    pub fn follow_map(&mut self, map: &Map, random: &mut impl Rng) {
        let mut known = std::mem::take(&mut self.cells);
        let active = map.counted_cells().count();
        self.mapped = map.cells.len();
        self.counted = if active >= GUARDED_CELLS_MIN { active } else { 0 };
        for (cell, entry) in map.live_cells() {
            let record = known.remove(&cell).unwrap_or_else(|| Record {
                contact: self.contacts.of(cell),
                lot: random.random(),
                ..Record::default()
            });
            let counts = self.counted > 0 && !entry.is_being_added();
            self.cells.insert(cell, Record { counts, ..record });
        }
        self.wanted.retain(|cell| self.cells.contains_key(cell));
        self.count_half();
    }

    /// Whatever any sibling sends from now on is after it.
    pub fn mark(&self) -> Mark {
        match planted::is_on(Bug::CountEarlierRequest) {
            true => (self.contacts.latest.get(), self.contacts.mark()).0,
            false => self.contacts.mark(),
        }
    }

    /// The mark with which the operation began, or a new one if it has none.
    pub fn mark_of(&self, ticket: Ticket) -> Mark {
        let known = self.by_ticket.get(&ticket).map(|it| it.mark);
        known.filter(|&mark| mark > Mark::default()).unwrap_or_else(|| self.mark())
    }

    /// An operation has begun, whose results rest on no clock.
    pub fn begin(&mut self, ticket: Ticket) {
        let mark = self.mark();
        self.by_ticket.entry(ticket).or_default().mark = mark;
    }

    /// It vouches for answers that don't come to the router, and so show it no floor.
    pub fn insist(&mut self, ticket: Ticket) {
        self.insisting.push(ticket);
    }

    pub fn end(&mut self, ticket: Ticket) {
        if let Some(Guarded { mark, .. }) = self.by_ticket.remove(&ticket) {
            self.is_busy = self.contacts.latest.get().count_since(mark) >= BUSY_MARKS_MIN;
        }
        self.insisting.retain(|&it| it != ticket);
        if self.by_ticket.is_empty() {
            self.sweep();
        }
    }

    /// Whether many of the process's operations overlap.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Whether half of the cells have answered lately. No write is sent until then, so that it is sure
    /// to have had no effect.
    pub fn may_serve(&self, now: Time) -> bool {
        self.counted == 0
            || self.half_answered_at().is_some_and(|at| now - at < shrunk(GUARD_SPAN))
            || planted::is_on(Bug::ServeWithoutHalf)
    }

    /// How many cells an operation that begins now must hear from.
    pub fn cells_needed(&self, now: Time) -> usize {
        if self.may_serve(now) && self.stands() { 0 } else { self.half() }
    }

    /// Whether the operation's results may be passed on.
    pub fn has_passed(&self, now: Time, ticket: Ticket) -> bool {
        let is_behind = |it: &Guarded| it.mark > self.passed && !planted::is_on(Bug::TrustOneCell);
        let is_spared = || self.stands() && !self.insisting.contains(&ticket);
        self.counted == 0
            || self.may_serve(now)
                && (is_spared() || !self.by_ticket.get(&ticket).is_some_and(is_behind))
    }

    /// Has the operation woken when it may have passed. Every sweep does so too.
    pub fn hold(&mut self, ticket: Ticket) {
        self.idle.push(ticket);
    }

    /// All operations are about to be looked at.
    pub fn sweep(&mut self) {
        self.idle.clear();
        self.due = Time::NEVER;
        for cell in self.wanted.drain(..) {
            let record = self.cells.get_mut(&cell).expect("only known cells are wanted");
            record.wanted = Mark::default();
            record.idle.clear();
        }
    }

    /// An operation has waited in vain. The rest of its pipeline needn't, for `span`.
    pub fn note_miss(&mut self, now: Time, span: Duration) {
        self.down_until = now + span;
    }

    pub fn is_down(&self, now: Time) -> bool {
        now < self.down_until
    }

    /// A read has been answered.
    pub fn note_answer(&mut self, now: Time, sent: &SentRequest, word: &Word, is_lone: bool) {
        let Some(record) = self.cells.get(&sent.cell) else { return };
        let &SentRequest { stamp, sent_at, server, .. } = sent;
        let pair = record.contact.note_word(Heard { stamp, sent_at, server, word: *word });
        let suffices = !is_lone || planted::is_on(Bug::PingWithoutCheck);
        if let Some(asked) = if suffices { Some((stamp, sent_at)) } else { pair } {
            self.note_two_servers(now, sent.cell, asked);
        }
    }

    /// Two of the cell's servers have spoken since a request with this stamp was sent.
    fn note_two_servers(&mut self, now: Time, cell: CellId, (stamp, sent_at): (Mark, Time)) {
        let Some(record) = self.cells.get_mut(&cell) else { return };
        let was_fresh = record.is_fresh(now);
        if record.heard_at < Some(sent_at) {
            (record.heard_at, record.owes_since, record.next_ping_at) =
                (Some(sent_at), None, Time::ZERO);
        }
        if record.contact.answered.raise(stamp) {
            self.unannounced.push((cell, stamp));
        }
        self.due = now;
        if !was_fresh {
            self.count_half();
        }
    }

    /// Takes in the whole process's answers so far. Adds to `woken` the operations that may now go on.
    pub fn review(&mut self, now: Time, woken: &mut Vec<Ticket>) {
        self.due = Time::NEVER;
        if self.by_ticket.is_empty() && self.unannounced.is_empty() && !self.is_down(now) {
            return;
        }
        for record in self.cells.values_mut() {
            let answered = record.contact.answered.get();
            if std::mem::replace(&mut record.answered, answered) < answered {
                (record.owes_since, record.next_ping_at) = (None, Time::ZERO);
                woken.extend(
                    record.idle.extract_if(.., |it| it.mark <= answered).map(|it| it.ticket),
                );
            }
        }
        self.wanted.retain(|cell| self.cells[cell].wanted > self.cells[cell].answered);
        if !self.unannounced.is_empty() {
            self.contacts.announce(&self.unannounced, &self.signal);
            self.unannounced.clear();
        }
        let (before, stands) = (self.passed, self.stands());
        if !stands || !self.insisting.is_empty() {
            self.passed =
                self.reached_by_half(|it| Some(it.answered)).unwrap_or_default().max(before);
        }
        if self.may_serve(now) {
            if stands || before < self.passed {
                self.down_until = Time::ZERO;
            }
            let mut idle = std::mem::take(&mut self.idle);
            woken.extend(idle.extract_if(.., |it| self.has_passed(now, *it)));
            self.idle = idle;
        }
    }

    /// Ends a turn. If an operation is idle, siblings' answers will wake the router.
    pub fn listen(&self) {
        let named = |cell: &CellId| Some((*cell, self.cells[cell].idle.first()?.mark));
        let mut awaited = self.wanted.iter().filter_map(named);
        if awaited.clone().next().is_none() {
            return;
        }
        self.contacts.listen(awaited.clone(), &self.signal);
        if awaited.any(|(cell, mark)| mark <= self.cells[&cell].contact.answered.get()) {
            self.signal.wake();
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }

    fn stands(&self) -> bool {
        self.enrolment.stands(self.mapped)
    }

    fn half(&self) -> usize {
        self.counted.div_ceil(2)
    }

    /// Half of the cells have answered requests or calls that were sent at this time or later.
    fn half_answered_at(&self) -> Option<Time> {
        self.half_heard_at.max(self.enrolment.half_called_at())
    }

    fn reached_by_half<T: Copy + Ord>(&self, value: impl Fn(&Record) -> Option<T>) -> Option<T> {
        reached_by_half(self.cells.values().filter(|it| it.counts).map(value))
    }

    fn count_half(&mut self) {
        self.half_heard_at = self.reached_by_half(|it| it.heard_at);
    }
}
