//! Which pings the guard sends, and when. Nothing here bears on safety.
//!
//! A quiet process pings beside a query's visits, so that it waits no longer. In a busy one, other
//! queries' visits nearly always do. So it is *lazy*: it pings for the guard only once an operation has nothing
//! else to wait for, and too few cells have been asked since that began. It shares the pings to cells that are
//! wanted by name, of which each has one under way at a time.

use std::cmp::Reverse;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::CellId;
use huddle_wire::data::{Read, RequestBody};
use huddle_wire::recovery::guard_cells;

use super::{Guard, Idle, Record};
use crate::cluster::Cluster;
use crate::contacts::Mark;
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
/// An idle operation relies on others' requests for this long. Guessed: a few round trips under load.
const RELIANCE: Duration = Duration::from_millis(3);
/// Once laziness has cost an operation a round trip, so many others don't try it. Guessed.
const EAGER_OPERATIONS: u32 = 8;

impl Guard {
    /// Sends the pings that unfinished operations need, and says how many. `read` has no keys.
    pub fn send_pings(
        &mut self,
        now: Time,
        read: &Read,
        cluster: &mut Cluster,
        in_flight: &mut InFlight,
    ) -> u64 {
        for sent in in_flight.after(self.noted_through).filter(|it| it.is_vouched()) {
            self.cells.get(&sent.cell).inspect(|it| it.contact.asked.raise(sent.stamp));
        }
        let mut pinging = Pinging { now, read, cluster, in_flight, sent: 0, due: Time::NEVER };
        self.ping_wanted(&mut pinging);
        if self.counted > 0 {
            self.ping_for_half(&mut pinging);
            self.ping_for_marks(&mut pinging);
        }
        (self.noted_through, self.due) = (pinging.in_flight.last_id(), pinging.due);
        pinging.sent
    }

    fn ping_wanted(&mut self, pinging: &mut Pinging<'_>) {
        for &cell in &self.wanted {
            let record = self.cells.get_mut(&cell).expect("only known cells are wanted");
            let (contact, asked) = (&record.contact, record.contact.asked.get());
            let may_lead = !self.is_busy || contact.pinged.get() <= contact.answered.get();
            match record.idle.first() {
                Some(&idle) if !pinging.may_rely(idle, asked) => {
                    pinging.ping(cell, record, idle.mark)
                }
                _ if asked < record.wanted && may_lead => pinging.ping(cell, record, record.wanted),
                _ => {}
            }
        }
    }

    fn ping_for_half(&mut self, pinging: &mut Pinging<'_>) {
        let now = pinging.now;
        let is_due = |it: &Self| it.half_heard_at.is_none_or(|at| now - at >= RENEWAL_AGE);
        if is_due(self) {
            self.count_half();
        }
        if is_due(self) {
            let fresh = self.cells.iter().filter(|(_, it)| it.counts && it.is_fresh(now));
            let fresh = fresh.map(|(&cell, _)| cell).collect();
            self.fill(self.counted.div_ceil(2), fresh, Mark::default(), pinging);
        }
    }

    /// Only for the oldest, so that all that begin meanwhile share the next pings, or need none.
    fn ping_for_marks(&mut self, pinging: &mut Pinging<'_>) {
        let idle = self.idle.iter().find(|it| it.mark > self.passed).copied();
        let urgent =
            idle.filter(|&it| !pinging.may_rely(it, self.reached(|it| it.contact.asked.get())));
        let oldest = urgent.map(|it| it.mark).or(self.eager_marks.front().copied());
        let Some(mark) = oldest else { return };
        let (count, before) = (guard_cells(self.counted), pinging.sent);
        let answered = self.cells.iter().filter(|(_, it)| it.counts && it.answered >= mark);
        let mut covered = Vec::from_iter(answered.map(|(&cell, _)| cell));
        let is_prompt = |it: &&SentRequest| it.is_vouched() && !it.late;
        for SentRequest { cell, purpose, .. } in pinging.in_flight.since(mark).filter(is_prompt) {
            if covered.len() >= count {
                break;
            }
            // Pings for half of the cells also go to those that have long been silent.
            let is_likely = |it: &Record| {
                it.counts
                    && (it.is_fresh(pinging.now) && !it.is_late(pinging.now)
                        || !matches!(purpose, Purpose::Ping))
            };
            if !covered.contains(cell) && self.cells.get(cell).is_some_and(is_likely) {
                covered.push(*cell);
            }
        }
        self.fill(count, covered, mark, pinging);
        if urgent.is_some() && pinging.sent > before {
            self.eager_operations = EAGER_OPERATIONS;
        }
    }

    /// Pings other cells than the `covered`, until `count` are likely to answer something later than
    /// `mark`. Those that answered last come first, since their connections are open.
    fn fill(&mut self, count: usize, covered: Vec<CellId>, mark: Mark, pinging: &mut Pinging<'_>) {
        let Some(mut lacking) = count.checked_sub(covered.len()).filter(|&it| it > 0) else {
            return;
        };
        let now = pinging.now;
        let others = self.cells.iter_mut().filter(|it| it.1.counts && !covered.contains(it.0));
        let mut others = Vec::from_iter(others);
        others.sort_by_cached_key(|&(&cell, ref it)| {
            (it.is_late(now), Reverse(it.heard_at), !pinging.cluster.is_calling(cell), it.lot, cell)
        });
        for (&cell, record) in others {
            let was_refused = record.owes_since.is_some()
                && record.ping.is_some_and(|id| pinging.in_flight.get(id).is_none());
            pinging.ping(cell, record, mark);
            lacking -= usize::from(!record.is_late(now) && !was_refused);
            if lacking == 0 {
                return;
            }
        }
        probe::hit("router: too few cells answer the guard");
    }
}

impl Record {
    pub(super) fn is_fresh(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|sent_at| now - sent_at < RENEWAL_AGE)
    }

    pub(super) fn is_late(&self, now: Time) -> bool {
        self.owes_since.is_some_and(|since| now - since >= self.patience)
    }
}

struct Pinging<'a> {
    now: Time,
    read: &'a Read,
    cluster: &'a mut Cluster,
    in_flight: &'a mut InFlight,
    sent: u64,
    /// When an operation will have relied on others for long enough.
    due: Time,
}

impl Pinging<'_> {
    /// Whether requests that are under way, with the stamp `asked`, may yet do for an operation.
    fn may_rely(&mut self, idle: Idle, asked: Mark) -> bool {
        let may_rely = asked >= idle.mark && self.now < idle.since + RELIANCE;
        if may_rely {
            self.due = self.due.min(idle.since + RELIANCE);
        }
        may_rely
    }

    /// Pings the cell, unless it has lately been tried in vain, or has a ping that is later than `mark`.
    fn ping(&mut self, cell: CellId, record: &mut Record, mark: Mark) {
        let (now, is_new) = (self.now, record.owes_since.is_none());
        let since = *record.owes_since.get_or_insert(now);
        record.patience = self.in_flight.read_timeout();
        let last = record.ping.and_then(|id| self.in_flight.get(id));
        if is_new && last.is_none() {
            record.ping = None;
        }
        let is_awaited = last.is_some_and(|sent| sent.stamp >= mark && !sent.late);
        if is_awaited || now < record.next_ping_at {
            return;
        }
        let slow = last.filter(|sent| sent.late).map(|sent| sent.server);
        let Some(server) = self.cluster.pick(now, cell, Need::Follower, slow) else { return };
        let body = RequestBody::Read(match planted::is_on(Bug::PingWithoutCheck) {
            true => Read::sign_of_life(),
            false => self.read.clone(),
        });
        let id = self.in_flight.send(now, self.cluster, (cell, server), Purpose::Ping, body);
        let stamp = self.in_flight.get(id).expect("it was just sent").stamp;
        record.contact.asked.raise(stamp);
        record.contact.pinged.raise(stamp);
        record.ping = Some(id);
        record.next_ping_at = now + ((now - since) / PAUSE_DIVISOR).clamp(PAUSE_MIN, PAUSE_MAX);
        self.sent += 1;
    }
}
