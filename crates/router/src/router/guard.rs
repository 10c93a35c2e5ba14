//! Keeps a router from believing cells that a recovery gave up while they ran.
//!
//! Such cells may never hear of it, and their servers vouch for each other. But every surviving
//! server refuses a router of the old generation. So a router trusts no cell alone:
//!
//! - An operation's results count only once [`guard_cells`] cells have answered requests that were
//!   sent after it began. This needs no clock, so fewer cells than that fool nobody, whatever freezes.
//! - It serves only while half of the cells have answered what it sent in the last [`GUARD_SPAN`].
//!   A recovery outwaits that before any key becomes absent.
//!
//! Any query's visits count, and *pings*, which are reads without keys, make up the rest. A busy
//! router thus sends few, and an idle one none. With two cells there is no guard, since each must serve
//! while the other is down. The cells are those of the router's own map, however old, and
//! [`Map::could_fool_a_router`] must allow for every such count. `journal/the-guard.md` has the reasons.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe, shrunk};
use huddle_wire::data::{Read, RequestBody};
use huddle_wire::recovery::{GUARD_SPAN, GUARDED_CELLS_MIN, guard_cells};
use huddle_wire::{CellId, Map, RequestId};
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::Ticket;
use crate::cluster::Cluster;
use crate::in_flight::{InFlight, Purpose, SentRequest};
use crate::server::Need;

/// An answer is renewed once it is this old. Guessed: the rest of its span outlasts several elections.
const RENEWAL_AGE: Duration = Duration::from_secs(4);
/// A cell that owes an answer is asked again after one part in this many of its silence. Guessed.
const PAUSE_DIVISOR: u32 = 4;
/// The shortest pause. Derived: with none, a ping that can't leave would be tried for ever in one turn.
const PAUSE_MIN: Duration = Duration::from_micros(1);
/// The longest. Guessed: a cell that stays down then costs little.
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// Beyond this many, the oldest mark is forgotten. Its operations then wait for the next. Guessed.
const MARKS_MAX: usize = 1024;

/// The last request that was sent before an operation began. Ids rise, so no clock is involved.
type Mark = RequestId;

#[derive(Default)]
pub(crate) struct Guard {
    /// The cells that count. None if there are fewer than three.
    cells: FxHashMap<CellId, Record>,
    /// The latest answered request of each of the cells that were asked last, latest first.
    latest: Vec<(RequestId, CellId)>,
    /// Operations whose marks are below this have passed.
    passed: Mark,
    /// Half of the cells have answered requests that were sent at this time or later.
    half_heard_at: Option<Time>,
    by_ticket: FxHashMap<Ticket, Mark>,
    /// The marks that haven't passed, oldest first.
    marks: VecDeque<Mark>,
    /// The operations that wait for nothing else.
    held: Vec<Ticket>,
    /// Until then, hasty operations don't wait.
    down_until: Time,
}

#[derive(Default)]
struct Record {
    /// The last request that it has answered, and when that was sent.
    answered: Option<(RequestId, Time)>,
    /// Since when a ping has been wanted of it, without any answer.
    owes_since: Option<Time>,
    ping: Option<RequestId>,
    next_ping_at: Time,
    /// Makes routers differ in which cells they ask first.
    lot: u32,
}

impl Guard {
    /// Cells that are being added can't answer yet.
    pub fn follow_map(&mut self, map: &Map, random: &mut impl Rng) {
        let mut known = std::mem::take(&mut self.cells);
        let counted = Vec::from_iter(map.live_cells().filter(|(_, it)| !it.is_being_added()));
        for &(cell, _) in counted.iter().filter(|_| counted.len() >= GUARDED_CELLS_MIN) {
            let new = || Record { lot: random.random(), ..Record::default() };
            self.cells.insert(cell, known.remove(&cell).unwrap_or_else(new));
        }
        self.latest.retain(|(_, cell)| self.cells.contains_key(cell));
        self.count_half();
    }

    /// An operation has begun, whose results rest on no clock.
    pub fn begin(&mut self, ticket: Ticket, mark: Mark) {
        if self.cells.is_empty() {
            return;
        }
        self.by_ticket.insert(ticket, mark);
        if self.marks.back() != Some(&mark) {
            self.marks.push_back(mark);
        }
        if self.marks.len() > MARKS_MAX {
            self.marks.pop_front();
        }
    }

    pub fn end(&mut self, ticket: Ticket) {
        self.by_ticket.remove(&ticket);
        if self.by_ticket.is_empty() {
            self.marks.clear();
        }
    }

    /// Whether half of the cells have answered lately. No write is sent until then, so that it is sure
    /// to have had no effect.
    pub fn may_serve(&self, now: Time) -> bool {
        self.cells.is_empty()
            || self.half_heard_at.is_some_and(|at| now - at < shrunk(GUARD_SPAN))
            || planted::is_on(Bug::ServeWithoutHalf)
    }

    /// Whether the operation's results may be passed on.
    pub fn has_passed(&self, now: Time, ticket: Ticket) -> bool {
        let is_behind = |mark: &Mark| *mark >= self.passed && !planted::is_on(Bug::TrustOneCell);
        self.cells.is_empty()
            || (self.may_serve(now) && !self.by_ticket.get(&ticket).is_some_and(is_behind))
    }

    /// Has the operation woken when it may have passed. Every sweep does so too.
    pub fn hold(&mut self, ticket: Ticket) {
        self.held.push(ticket);
    }

    /// All operations are about to be looked at.
    pub fn sweep(&mut self) {
        self.held.clear();
    }

    /// An operation has waited in vain. The rest of its pipeline needn't, for `span`.
    pub fn note_miss(&mut self, now: Time, span: Duration) {
        self.down_until = now + span;
    }

    pub fn is_down(&self, now: Time) -> bool {
        now < self.down_until
    }

    /// A peer has vouched for the answer to a request. Adds to `woken` the operations that may now go on.
    pub fn note_answer(
        &mut self,
        now: Time,
        (id, sent): (RequestId, &SentRequest),
        woken: &mut Vec<Ticket>,
    ) {
        let (count, before) = (guard_cells(self.cells.len()), (self.passed, self.may_serve(now)));
        let Some(record) = self.cells.get_mut(&sent.cell) else { return };
        (record.owes_since, record.next_ping_at) = (None, Time::ZERO);
        if record.answered.is_some_and(|(last, _)| last > id) {
            return;
        }
        let was_fresh = record.is_fresh(now);
        record.answered = Some((id, sent.sent_at));
        self.latest.retain(|&(_, cell)| cell != sent.cell);
        self.latest.insert(self.latest.partition_point(|&(other, _)| other > id), (id, sent.cell));
        self.latest.truncate(count);
        if let Some(&(id, _)) = self.latest.get(count - 1) {
            self.passed = self.passed.max(id);
        }
        while self.marks.pop_front_if(|mark| *mark < self.passed).is_some() {}
        if !was_fresh {
            self.count_half();
        }
        if (self.passed, self.may_serve(now)) != before && self.may_serve(now) {
            self.down_until = Time::ZERO;
            woken.append(&mut self.held);
        }
    }

    /// Sends the pings that unfinished operations need, and says how many. `read` has no keys.
    pub fn send_pings(
        &mut self,
        now: Time,
        read: &Read,
        cluster: &mut Cluster,
        in_flight: &mut InFlight,
    ) -> u64 {
        let is_due = |it: &Self| it.half_heard_at.is_none_or(|at| now - at >= RENEWAL_AGE);
        if self.cells.is_empty() {
            return 0;
        }
        if is_due(self) {
            self.count_half();
        }
        let mut pinging = Pinging { now, read, cluster, in_flight, sent: 0 };
        if is_due(self) {
            let fresh = self.cells.iter().filter(|(_, it)| it.is_fresh(now));
            let fresh = fresh.map(|(&cell, _)| cell).collect();
            self.fill(self.cells.len().div_ceil(2), fresh, Mark::default(), &mut pinging);
        }
        // Only for the oldest, so that all that begin meanwhile share the next pings, or need none.
        if let Some(&mark) = self.marks.front() {
            let count = guard_cells(self.cells.len());
            let answered = self.latest.iter().filter(|&&(id, _)| id > mark);
            let mut covered = Vec::from_iter(answered.map(|&(_, cell)| cell));
            let is_prompt = |it: &&SentRequest| {
                matches!(it.purpose, Purpose::Read { .. } | Purpose::Ping) && !it.late
            };
            for SentRequest { cell, .. } in pinging.in_flight.after(mark).filter(is_prompt) {
                if covered.len() >= count {
                    break;
                }
                if !covered.contains(cell) && self.cells.contains_key(cell) {
                    covered.push(*cell);
                }
            }
            self.fill(count, covered, mark, &mut pinging);
        }
        pinging.sent
    }

    /// Pings other cells than the `covered`, until `count` are likely to answer something later than
    /// `mark`. Those that answered last come first, since their connections are open.
    fn fill(&mut self, count: usize, covered: Vec<CellId>, mark: Mark, pinging: &mut Pinging<'_>) {
        let Some(mut lacking) = count.checked_sub(covered.len()).filter(|&it| it > 0) else {
            return;
        };
        let (now, patience) = (pinging.now, pinging.in_flight.read_timeout());
        let mut others = Vec::from_iter(self.cells.iter_mut().filter(|it| !covered.contains(it.0)));
        let is_late = |it: &Record| it.owes_since.is_some_and(|since| now - since >= patience);
        others.sort_by_cached_key(|&(&cell, ref it)| {
            (is_late(it), Reverse(it.answered), !pinging.cluster.is_calling(cell), it.lot, cell)
        });
        for (&cell, record) in others {
            let was_refused = record.owes_since.is_some()
                && record.ping.is_some_and(|id| pinging.in_flight.get(id).is_none());
            pinging.ping(cell, record, mark);
            lacking -= usize::from(!is_late(record) && !was_refused);
            if lacking == 0 {
                return;
            }
        }
        probe::hit("router: too few cells answer the guard");
    }

    fn count_half(&mut self) {
        let heard = self.cells.values().filter_map(|it| Some(Reverse(it.answered?.1)));
        let (mut heard, half) = (Vec::from_iter(heard), self.cells.len().div_ceil(2));
        self.half_heard_at =
            (half > 0 && heard.len() >= half).then(|| heard.select_nth_unstable(half - 1).1.0);
    }
}

impl Record {
    fn is_fresh(&self, now: Time) -> bool {
        self.answered.is_some_and(|(_, sent_at)| now - sent_at < RENEWAL_AGE)
    }
}

struct Pinging<'a> {
    now: Time,
    read: &'a Read,
    cluster: &'a mut Cluster,
    in_flight: &'a mut InFlight,
    sent: u64,
}

impl Pinging<'_> {
    /// Pings the cell, unless it has lately been tried in vain, or has a ping that is later than `mark`.
    fn ping(&mut self, cell: CellId, record: &mut Record, mark: Mark) {
        let (now, is_new) = (self.now, record.owes_since.is_none());
        let since = *record.owes_since.get_or_insert(now);
        let last = record.ping.and_then(|id| Some((id, self.in_flight.get(id)?)));
        if is_new && last.is_none() {
            record.ping = None;
        }
        let is_awaited = last.is_some_and(|(id, sent)| id > mark && !sent.late);
        if is_awaited || now < record.next_ping_at {
            return;
        }
        let slow = last.filter(|(_, sent)| sent.late).map(|(_, sent)| sent.server);
        let Some(server) = self.cluster.pick(now, cell, Need::Follower, slow) else { return };
        let body = RequestBody::Read(match planted::is_on(Bug::PingWithoutCheck) {
            true => Read::sign_of_life(self.read.router),
            false => self.read.clone(),
        });
        let id = self.in_flight.send(now, self.cluster, (cell, server), Purpose::Ping, body);
        record.ping = Some(id);
        record.next_ping_at = now + ((now - since) / PAUSE_DIVISOR).clamp(PAUSE_MIN, PAUSE_MAX);
        self.sent += 1;
    }
}
