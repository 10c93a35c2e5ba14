//! Which pings the guard sends, and when. Nothing here bears on safety.
//!
//! For a cell that is wanted by name, a quiet process pings beside a query's visits, so that it waits no longer. In a
//! busy one, other queries' visits nearly always do. So it is *lazy*: it pings only once an operation has nothing else to
//! wait for from that cell, and too few servers have been asked since that began. A router that uses witnesses then pings
//! two servers, or one beside its visit.
//!
//! Any other ping goes to one server, which makes a check. So do those for a cell that has been slow.

use std::cmp::Reverse;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::{Read, ReadMode, RequestBody};
use huddle_wire::{CellId, RequestId, ServerId};

use super::{Guard, Idle, Record};
use crate::fresh::contacts::Mark;
use crate::health::cluster::Cluster;
use crate::health::in_flight::{InFlight, Purpose, SentRequest};
use crate::health::server::Need;

/// An answer is renewed once it is this old. Guessed: the rest of its span outlasts several elections.
const RENEWAL_AGE: Duration = Duration::from_secs(4);
/// A cell that owes an answer is asked again after one part in this many of its silence. Guessed.
const PAUSE_DIVISOR: u32 = 4;
/// The shortest pause. Derived: with none, a ping that can't leave would be tried for ever in one turn.
const PAUSE_MIN: Duration = Duration::from_micros(1);
/// The longest. Guessed: a cell that stays down then costs little.
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// An idle operation relies on others' requests for this long, or for two usual reads. Guessed: a few round trips under load.
const RELIANCE: Duration = Duration::from_millis(3);

impl Guard {
    /// Sends the pings that unfinished operations need, and says how many.
    pub fn send_pings(
        &mut self,
        now: Time,
        cluster: &mut Cluster,
        in_flight: &mut InFlight,
    ) -> u64 {
        for (id, sent) in in_flight.after(self.noted_through).filter(|it| it.1.is_vouched()) {
            let Some(record) = self.cells.get_mut(&sent.cell) else { continue };
            record.note_asked(id, sent);
            if sent.is_lone && !matches!(sent.purpose, Purpose::Ping) {
                record.want(sent.stamp, || self.wanted.push(sent.cell));
            }
        }
        let may_pair = self.uses_witnesses(cluster);
        let mut pinging = Pinging { now, may_pair, cluster, in_flight, sent: 0, due: Time::NEVER };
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
            let asked = record.contact.asked.get();
            match record.idle.iter().rfind(|&&it| !pinging.may_rely(it, asked)) {
                Some(&Idle { mark, .. }) if asked >= mark => pinging.ping(cell, record, mark, 3),
                Some(&Idle { mark, .. }) => pinging.ping(cell, record, mark, 2),
                _ if asked < record.wanted && !self.is_busy => {
                    pinging.ping(cell, record, record.wanted, 2)
                }
                _ => {}
            }
        }
    }

    fn ping_for_half(&mut self, pinging: &mut Pinging<'_>) {
        let now = pinging.now;
        let is_due = |it: &Self| it.half_answered_at().is_none_or(|at| now - at >= RENEWAL_AGE);
        if is_due(self) {
            self.count_half();
        }
        if is_due(self) {
            let fresh = self.cells.iter().filter(|(_, it)| it.counts && it.is_fresh(now));
            let fresh = fresh.map(|(&cell, _)| cell).collect();
            self.fill(fresh, Mark::default(), pinging);
        }
    }

    /// Only for the oldest, so that all that begin meanwhile share the next pings, or need none.
    fn ping_for_marks(&mut self, pinging: &mut Pinging<'_>) {
        let is_behind = |&mark: &Mark| mark > self.passed;
        let oldest = match self.stands() {
            true => self.insisting.iter().map(|it| self.by_ticket[it].mark).filter(is_behind).min(),
            false => self.by_ticket.values().map(|it| it.mark).filter(is_behind).min(),
        };
        let Some(mark) = oldest else { return };
        let answered = self.cells.iter().filter(|(_, it)| it.counts && it.answered >= mark);
        let mut covered = Vec::from_iter(answered.map(|(&cell, _)| cell));
        let is_prompt = |it: &&SentRequest| it.is_vouched() && !it.late;
        for SentRequest { cell, purpose, .. } in pinging.in_flight.since(mark).filter(is_prompt) {
            // Pings also go to cells that have long been silent.
            let is_likely = |it: &Record| {
                it.counts && (!it.is_late(pinging.now) || !matches!(purpose, Purpose::Ping))
            };
            if !covered.contains(cell) && self.cells.get(cell).is_some_and(is_likely) {
                covered.push(*cell);
            }
        }
        self.fill(covered, mark, pinging);
    }

    /// Pings other cells than the `covered`, until half are likely to answer something later than
    /// `mark`. Those that answered last come first, since their connections are open.
    fn fill(&mut self, covered: Vec<CellId>, mark: Mark, pinging: &mut Pinging<'_>) {
        let Some(mut lacking) = self.half().checked_sub(covered.len()).filter(|&it| it > 0) else {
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
            pinging.ping(cell, record, mark, 1);
            lacking -= usize::from(!record.is_late(now) && !was_refused);
            if lacking == 0 {
                return;
            }
        }
        probe::hit("router: too few cells answer the guard");
    }
}

impl Record {
    fn note_asked(&mut self, id: RequestId, sent: &SentRequest) {
        self.contact.note_asked(sent.server, sent.stamp, sent.is_lone);
        self.requests.retain(|it| it.0 != sent.server);
        self.requests.truncate(2);
        self.requests.insert(0, (sent.server, id));
    }

    pub(super) fn is_fresh(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|sent_at| now - sent_at < RENEWAL_AGE)
    }

    pub(super) fn is_late(&self, now: Time) -> bool {
        self.owes_since.is_some_and(|since| now - since >= self.patience)
    }
}

struct Pinging<'a> {
    now: Time,
    may_pair: bool,
    cluster: &'a mut Cluster,
    in_flight: &'a mut InFlight,
    sent: u64,
    /// When an operation will have relied on others for long enough.
    due: Time,
}

impl Pinging<'_> {
    /// Whether requests that are under way, with the stamp `asked`, may yet do for an operation.
    fn may_rely(&mut self, idle: Idle, asked: Mark) -> bool {
        let until = idle.since + RELIANCE.max(2 * self.cluster.median_latency.get());
        let may_rely = asked >= idle.mark && self.now < until;
        if may_rely {
            self.due = self.due.min(until);
        }
        may_rely
    }

    /// Sees to it that so many of the cell's `servers` are asked after `mark`, unless it has lately been tried
    /// in vain. One that is asked alone makes a check.
    fn ping(&mut self, cell: CellId, record: &mut Record, mark: Mark, servers: usize) {
        let (now, is_new) = (self.now, record.owes_since.is_none());
        let since = *record.owes_since.get_or_insert(now);
        record.patience = self.in_flight.read_timeout();
        let last = record.ping.and_then(|id| self.in_flight.get(id));
        if is_new && last.is_none() {
            record.ping = None;
        }
        let is_awaited = last.is_some_and(|it| it.stamp >= mark && !it.late && !it.is_lone);
        if is_awaited || now < record.next_ping_at {
            return;
        }
        let (slow, before) = (last.filter(|sent| sent.late).map(|sent| sent.server), self.sent);
        if record.is_late(now) {
            record.prefer_checks(now);
        }
        if servers > 1 && self.may_pair && record.may_pair(now, cell, self.cluster) {
            self.ping_several(cell, record, mark, servers);
        } else if let Some(server) = self.cluster.pick(now, cell, Need::Follower, slow) {
            let is_planted = planted::is_on(Bug::PingWithoutCheck);
            self.send(
                (cell, server),
                record,
                if is_planted { ReadMode::SignOfLife } else { ReadMode::Checked },
            );
        }
        if self.sent > before {
            record.next_ping_at = now + ((now - since) / PAUSE_DIVISOR).clamp(PAUSE_MIN, PAUSE_MAX);
        }
    }

    /// A sibling's request may count as one of two. All three are wanted only when such have been slow.
    fn ping_several(&mut self, cell: CellId, record: &mut Record, mark: Mark, servers: usize) {
        let siblings = record.contact.asked_since(mark).filter(|_| servers < 3);
        let is_prompt = |id| self.in_flight.get(id).is_some_and(|it| it.stamp >= mark && !it.late);
        let is_asked = |server| {
            Some(server) == siblings
                || record.requests.iter().any(|it| it.0 == server && is_prompt(it.1))
                || record.contact.find_word(mark, |it| it.server == server).is_some()
        };
        let Some(seats) = self.cluster.seats(cell) else { return };
        let seats = seats.map(|server| (server, is_asked(server)));
        if servers == 3 {
            for (server, _) in seats.into_iter().filter(|it| !it.1) {
                if self.cluster.server(server).is_prompt(self.now) {
                    self.send((cell, server), record, ReadMode::Witnessed);
                }
            }
            return;
        }
        let mut asked = seats.into_iter().filter(|it| it.1).map(|it| it.0);
        let (count, mut other) = (asked.clone().count(), asked.next());
        for _ in count..servers {
            other = self.cluster.pick(self.now, cell, Need::Follower, other);
            other.into_iter().for_each(|it| self.send((cell, it), record, ReadMode::Witnessed));
        }
    }

    fn send(&mut self, to: (CellId, ServerId), record: &mut Record, mode: ReadMode) {
        let body = RequestBody::Read(Read { mode, ..Read::sign_of_life() });
        let id = self.in_flight.send(self.now, self.cluster, to, Purpose::Ping, body);
        record.note_asked(id, self.in_flight.get(id).expect("it was just sent"));
        record.ping = Some(id);
        self.sent += 1;
    }
}
