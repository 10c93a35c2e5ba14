//! One commit, from its keys to its outcome. `huddle_wire::commit::shares` explains the protocol.
//!
//! It makes one attempt after another, each with a new id, until one takes effect or is refused for
//! good. An attempt fails if a key has moved, a cell is down or busy, or an older commit wanted its
//! keys. Every request of an attempt is repeated until it is answered, so a leader's death costs time.
//!
//! Shortly before the deadline it cancels an attempt that is still open. So the outcome stays unknown
//! only if the deciding cell doesn't answer even that, or if another cell falls silent before it has logged the verdict.
//!
//! | module | what it does |
//! |---|---|
//! | `cutting` | cuts it into shares |
//! | `attempt` | sends one attempt's shares |
//! | `reserving` | gets room for an attempt whose shares didn't each find their own |
//! | `call` | repeats one request |
//! | `lanes` | makes ids and ranks |
//! | `closing` | settles shares, and resolves unknown outcomes |

mod attempt;
mod call;
mod closing;
mod cutting;
mod lanes;
mod reserving;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, TimeSpan, UnixMillis, backoff, probe};
use huddle_commands::may_set_expiry;
use huddle_wire::commit::shares::{
    CommitReply, MARK_LIFETIME, Outcome, Room, SMALL_OUTCOME_BYTES_MAX,
};
use huddle_wire::commit::{CHANGED_BYTES_MAX, Commit, Committed};
use huddle_wire::data::{Reply, ReplyBody};
use huddle_wire::keyspace::unmarked;
use huddle_wire::policy::Summary;
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX, UNHEARD_LEAD_MILLIS};
use huddle_wire::step::Limit;
use huddle_wire::{CellId, Placement, RequestId};

use self::attempt::{Attempt, Progress, Run};
pub(crate) use self::closing::Closings;
use self::closing::Ending;
use self::cutting::Cutter;
pub(crate) use self::lanes::Lanes;
use super::key_search::{KeySearch, Stage};
use super::search::Search;
use super::{CLOCK_PAUSE_MAX, Failure};
use crate::health::in_flight::{Part, Purpose, SentRequest};
use crate::health::outages::Service;
use crate::shared::Shared;
use crate::{Contact, Output, Rejected, Terms, Ticket, Uncommitted};

/// The last one of this many parts of a deadline is kept for cancelling. Guessed: by default that is
/// many times what an entry takes.
const CANCEL_DIVISOR: u32 = 10;
/// Of a commit's own time, which may be far shorter, that is at most one part in this many. Nor does it begin
/// with less than that part left. Derived: by default it is enough for an election.
const LAST_PART_DIVISOR: u32 = 3;
/// After a pause, it gets at most one part in this many of a deadline. Guessed: it may have to connect again.
const OVERTIME_DIVISOR: u32 = 3;
/// The first and the longest pause after an attempt that met a busy or a failing cell. Guessed.
const PAUSE: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(40));
/// Every attempt takes log entries. So while a key has no home, a commit pauses for one part in this many
/// of the time that it has waited, up to the longest pause. Guessed.
const LOOP_PAUSE_DIVISOR: u32 = 4;
const LOOP_PAUSE_MAX: Duration = Duration::from_millis(250);

pub(crate) struct Committing {
    pub(super) search: Search,
    cutter: Cutter,
    terms: Terms,
    attempt: Option<Attempt>,
    /// The attempt that has taken effect, and what it has yielded, until all its cells have logged that.
    decided: Option<(u64, Committed)>,
    /// The attempts that have met a busy or a failing cell, and when the next may begin.
    setbacks: u32,
    next_at: Time,
    /// The cells that it last waited for in vain.
    blamed: Vec<CellId>,
    /// Whether its deadline was put off, so that it may only learn its outcome.
    is_overdue: bool,
    contacts: BTreeSet<Contact>,
    result: Option<Result<Committed, Uncommitted>>,
    /// A time of day since it began, which it has waited for because a cell was in doubt.
    awaited_time: Option<UnixMillis>,
    /// As in its next attempt.
    yields: bool,
}

impl Committing {
    pub fn new(
        now: Time,
        ticket: Ticket,
        mut commit: Commit,
        terms: Terms,
        shared: &mut Shared,
    ) -> Result<Self, Rejected> {
        commit.rank.get_or_insert_with(|| shared.lanes.next_rank());
        let mut search = Search::new(now, ticket, commit.len(), |at| commit.key(at), shared);
        search.deadline = Search::deadline_after(terms.asked_at, shared).min(terms.ends_by);
        search.is_hasty = terms.is_hasty;
        search.consult_hints(shared);
        let result = commit.is_empty().then(|| Ok(Committed::default()));
        let cutter = Cutter::new(commit, &search.per_key)?;
        let (attempt, setbacks, next_at, blamed, is_overdue, contacts) = Default::default();
        Ok(Self {
            search,
            cutter,
            terms,
            attempt,
            decided: None,
            setbacks,
            next_at,
            blamed,
            is_overdue,
            contacts,
            result,
            awaited_time: None,
            yields: false,
        })
    }

    /// How many distinct keys it has.
    pub fn len(&self) -> usize {
        self.cutter.key_count
    }

    /// What it was given to write.
    pub fn bytes(&self) -> usize {
        self.cutter.bytes
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.result.is_some() || self.search.deadline <= now
    }

    /// Those that it takes its keys to be in.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells = Vec::from_iter(self.cutter.firsts().map(|at| self.search.per_key[at].cell));
        cells.sort_unstable();
        cells.dedup();
        cells
    }

    pub fn begins_by(&self) -> Time {
        let span = self.search.deadline - self.terms.asked_at;
        self.terms.asked_at + (span - span / LAST_PART_DIVISOR)
    }

    pub fn awaits(&self, cell: CellId) -> bool {
        match &self.attempt {
            Some(attempt) => attempt.awaited_cells().contains(&cell),
            None => self.blamed.is_empty() || self.blamed.contains(&cell),
        }
    }

    fn time_to_cancel(&self, shared: &Shared) -> Duration {
        let usual = shared.options.deadline / CANCEL_DIVISOR;
        self.terms.span.map_or(usual, |span| usual.min(span / LAST_PART_DIVISOR))
    }

    fn is_nearly_over(&self, now: Time, shared: &Shared) -> bool {
        self.search.deadline <= now + self.time_to_cancel(shared)
    }

    /// The router was kept from running for so long. If that took the time for cancelling, it is made up
    /// for, once. Otherwise the outcome would be unknown although its cell is well.
    pub fn note_pause(&mut self, now: Time, pause: Duration, shared: &Shared) {
        let span = shared.options.deadline;
        if pause >= self.time_to_cancel(shared) / 2
            && !self.is_overdue
            && self.is_nearly_over(now, shared)
        {
            self.is_overdue = true;
            self.search.deadline =
                (self.search.deadline + pause).min(now + span / OVERTIME_DIVISOR);
        }
    }

    /// Sends whatever can be sent.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        if self.decided.is_some() {
            return self.confirm_if_heard(shared);
        }
        if self.is_overdue || self.is_nearly_over(now, shared) {
            return match &mut self.attempt {
                Some(attempt) if attempt.is_in_doubt() => {
                    attempt.send_cancel(now, &self.search, shared)
                }
                _ => self.give_up(now, shared),
            };
        }
        self.drop_failed_attempt(now, shared);
        if self.attempt.is_none() {
            self.begin_attempt(now, shared);
            self.attempt.iter_mut().for_each(|it| {
                (it.awaited_time, it.yields) = (self.awaited_time, std::mem::take(&mut self.yields))
            });
        }
        if let Some(attempt) = &mut self.attempt {
            for contact in attempt.send(now, &self.cutter, &self.search, shared) {
                self.search.recount(contact.server);
                self.contacts.insert(contact);
            }
        }
        self.drop_failed_attempt(now, shared);
    }

    fn confirm_if_heard(&mut self, shared: &Shared) {
        let Some((number, _)) = self.decided else { return };
        shared.closings.unaware(number).clone_into(&mut self.blamed);
        if self.blamed.is_empty() {
            self.result = self.decided.take().map(|(_, committed)| Ok(committed));
        }
    }

    fn drop_failed_attempt(&mut self, now: Time, shared: &mut Shared) {
        let Some(attempt) = self.attempt.take_if(|attempt| attempt.has_failed(now)) else { return };
        probe::hit("router: an attempt at a commit was given up");
        let cells = attempt.awaited_cells();
        cells.iter().for_each(|&cell| shared.lanes.forget_mark(cell));
        if !cells.is_empty() {
            self.pause(now, cells);
        }
        self.yields = attempt.should_yield && !attempt.yields;
        if attempt.is_far_ahead {
            probe::hit("router: a commit waited for clocks that differ widely");
            self.next_at = now + CLOCK_PAUSE_MAX;
        }
        attempt.close(Ending::Aborted, shared);
        shared.write_windows.leave(self.search.ticket);
    }

    fn pause(&mut self, now: Time, blamed: Vec<CellId>) {
        (self.setbacks, self.blamed) = (self.setbacks + 1, blamed);
        self.next_at = now + backoff(PAUSE.0, PAUSE.1, self.setbacks);
    }

    fn begin_attempt(&mut self, now: Time, shared: &mut Shared) {
        let cells = if self.terms.keeps_to_one_cell { self.cells() } else { Vec::new() };
        if cells.len() > 1 {
            let keys = self.keys(|cell| cell >= cells[cells.len() / 2]);
            self.result = Some(Err(Uncommitted::Unreachable { keys }));
            return;
        }
        let down = self.search.give_up(now, Service::Writes, shared);
        if !down.is_empty() {
            let keys = down.into_iter().map(|at| unmarked(self.cutter.commit.key(at))).collect();
            self.result = Some(Err(Uncommitted::Unreachable { keys }));
            return;
        }
        let is_stuck = |it: &KeySearch| it.is_under_way() && self.blamed.contains(&it.cell);
        self.search.fall_back(now, is_stuck, shared);
        let keys = if now < self.next_at { Vec::new() } else { self.search.ready(now, shared) };
        if keys.len() < self.cutter.key_count {
            return;
        }
        let Shared { lanes, cluster, in_flight, .. } = shared;
        let cells = keys.chunk_by(|left, right| left.0 == right.0).map(|keys| keys[0].0);
        let lacks_mark =
            |&it: &CellId| !lanes.renew_mark(now, it, MARK_LIFETIME, (cluster, in_flight));
        let unmarked = Vec::from_iter(cells.filter(lacks_mark));
        match unmarked.is_empty() {
            true => {
                let (cuts, summary) = (self.cutter.cut(&keys), self.summarize(shared));
                self.attempt =
                    Some(Attempt::new(self.search.ticket, (cuts, summary), &self.cutter, shared));
            }
            false => self.blamed = unmarked,
        }
    }

    /// Its reads are evidence for placement, once, if they are of several keys.
    fn summarize(&self, shared: &mut Shared) -> Option<Box<Summary>> {
        if !self.contacts.is_empty()
            || shared.cluster.map().settings.placement != Placement::Adaptive
        {
            return None;
        }
        let read = self.cutter.read_keys().into_iter().map(|at| &self.search.per_key[at]);
        let items = Vec::from_iter(read.map(|it| (it.hash, it.cell)));
        (items.len() > 1).then(|| shared.planner.summarize(&items))?.map(Box::new)
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        let Purpose::Commit { attempt: number, part } = sent.purpose else { return };
        let Some(attempt) = self.attempt.as_mut().filter(|it| it.id.number == number) else {
            return;
        };
        if let Part::Reserve(cell) = part {
            return match reply.body {
                _ if attempt.reserving.call(cell).is_none() => {}
                ReplyBody::Commit(CommitReply { outcome: Outcome::Room(room), .. }) => {
                    self.take_room(now, cell, room, shared)
                }
                _ => attempt.handle_failure(now, (reply.id, part), Failure::Lost, shared),
            };
        }
        let last = attempt.shares.len() - 1;
        let number = if let Part::Share(number) = part { number as usize } else { last };
        let (share, cutter) = (&attempt.shares[number], &self.cutter);
        let is_inside = |&position: &u32| (position as usize) < share.cut.positions.len();
        let is_sound = |outcome: &Outcome| match outcome {
            Outcome::Done { yielded, .. } => cutter.matches(&share.cut, yielded),
            Outcome::Limit { position, .. } | Outcome::Full { position } => is_inside(position),
            Outcome::Elsewhere(redirects) => redirects.iter().all(|it| is_inside(&it.0)),
            Outcome::Noted | Outcome::Seen(_) | Outcome::Room(_) => false,
            _ => true,
        };
        match reply.body {
            _ if !matches!(share.progress, Progress::Open) => {}
            ReplyBody::Commit(CommitReply { outcome: Outcome::InDoubt(positions), .. }) => {
                for &position in
                    positions.iter().filter_map(|&it| share.cut.positions.get(it as usize))
                {
                    self.search.per_key[cutter.first(position)].is_in_doubt = true;
                }
                attempt.handle_failure(now, (reply.id, part), Failure::Refused, shared);
            }
            ReplyBody::Commit(reply) if is_sound(&reply.outcome) => {
                // Another copy may have taken effect before that was forgotten.
                let own_copies = u32::from(part != Part::Cancel);
                if reply.outcome == Outcome::TooOld && share.call.open_copies() > own_copies {
                    self.search.deadline = now;
                    return;
                }
                attempt.is_large =
                    number == last && reply.outcome.size_bytes() > SMALL_OUTCOME_BYTES_MAX;
                let (time, is_late) = (reply.time, reply.outcome == Outcome::Late);
                let matters = is_late
                    || matches!(reply.outcome, Outcome::Done { times, .. } if times.until < time.latest);
                self.take_outcome(now, number, reply, shared);
                if time.doubt_millis() > if is_late { 0 } else { CLOCK_TOLERANCE_MILLIS } {
                    self.wait_out_doubt(now, time, matters, shared);
                }
            }
            _ => attempt.handle_failure(now, (reply.id, part), Failure::Lost, shared),
        }
    }

    fn take_room(&mut self, now: Time, cell: CellId, room: Room, shared: &mut Shared) {
        let attempt = self.attempt.as_mut().expect("the answer is to its attempt");
        match room {
            Room::Reserved | Room::Possible => return attempt.reserving.hear(now, cell, room),
            Room::Lost => self.pause(now, vec![cell]),
            Room::Never { number, position } => {
                let share = attempt.shares.get(number as usize);
                let position = share.and_then(|it| it.cut.positions.get(position as usize));
                let step = position
                    .map(|&it| it as usize)
                    .filter(|&it| it < self.cutter.commit.steps.len());
                self.result = Some(Err(Uncommitted::Full { step }));
            }
        }
        self.abort_attempt(shared);
    }

    fn abort_attempt(&mut self, shared: &mut Shared) {
        self.attempt.take().map(|attempt| attempt.close(Ending::Aborted, shared));
        shared.write_windows.leave(self.search.ticket);
    }

    /// A time to live runs from an instant of its commit. So it waits for the latest time that is possible now,
    /// and holds no key meanwhile.
    fn wait_out_doubt(&mut self, now: Time, time: TimeSpan, matters: bool, shared: &mut Shared) {
        if self.result.is_some()
            || self.awaited_time.or(self.cutter.commit.instant).is_some()
            || !matters && self.cutter.prepares_all
            || !self.cutter.commit.steps.iter().any(may_set_expiry)
        {
            return;
        }
        let Some(attempt) = self.attempt.take_if(|it| !it.is_in_doubt()) else { return };
        probe::hit("router: a commit waited out a doubt of the time");
        attempt.close(Ending::Aborted, shared);
        shared.write_windows.leave(self.search.ticket);
        if !matters {
            // A deciding share would trust this cell's time. A prepared one says whether it needs its own.
            self.cutter.prepares_all = true;
            return;
        }
        let wait = time.latest.since(time.earliest);
        self.awaited_time = (wait <= CLOCK_WAIT_MAX).then_some(time.latest);
        self.next_at = now + if wait <= CLOCK_WAIT_MAX { wait } else { CLOCK_PAUSE_MAX };
        self.cutter.prepares_all = false;
    }

    fn take_outcome(&mut self, now: Time, number: usize, reply: CommitReply, shared: &mut Shared) {
        let attempt = self.attempt.as_mut().expect("the outcome is of its attempt");
        let is_last = number == attempt.shares.len() - 1;
        let may_pool = attempt.shares.len() > 1 && !self.cutter.is_pooled;
        let earlier_bytes = if is_last { attempt.reply_bytes() as u64 } else { 0 };
        let share = &mut attempt.shares[number];
        let (cut, steps) = (&share.cut, self.cutter.commit.steps.len());
        let step_at = |position: u32| cut.positions[position as usize] as usize;
        share.progress = Progress::Refused;
        let refusal = match reply.outcome {
            Outcome::Done { yielded, index, changed_bytes, times } => {
                for &position in &cut.positions {
                    let key_search = &mut self.search.per_key[position as usize];
                    if !matches!(key_search.stage, Stage::DuplicateOf(_)) {
                        key_search.note_answer(cut.cell, shared);
                    }
                }
                share.progress = Progress::Done(Run {
                    index,
                    yielded,
                    changed_bytes,
                    times,
                    first_expiry: reply.first_expiry,
                    expired_early: reply.expired_early,
                    expiry_seen: reply.expiry_seen,
                    clock: (reply.time, now),
                });
                if is_last {
                    let ending =
                        Ending::Decided(index, times.from, reply.expiry_seen, reply.effect);
                    let ended =
                        self.attempt.take().map(|it| (it.id.number, it.close(ending, shared)));
                    self.decided = ended.map(|(number, shares)| (number, self.cutter.join(shares)));
                    return self.confirm_if_heard(shared);
                }
                if attempt.may_lack_twin() {
                    probe::hit("router: a commit was refused, since clocks were set back");
                    self.result =
                        Some(Err(Uncommitted::Limit { step: 0, limit: Limit::ClocksSetBack }));
                    return self.abort_attempt(shared);
                }
                if reply.expired_early.is_some() && !self.cutter.prepares_all {
                    // The deciding share might rely on a twin too.
                    self.cutter.prepares_all = true;
                    return self.abort_attempt(shared);
                }
                let TimeSpan { earliest, latest } = reply.time;
                let passed = reply.time_reached.max(reply.time_committed);
                let instant = self.cutter.commit.instant;
                if let Some(instant) = instant.filter(|&it| it <= passed.max(latest))
                    && !attempt.shares[number].is_repeated
                {
                    probe::hit("router: a commit missed its instant");
                    let by = passed.max(latest).since(instant);
                    self.result = Some(Err(Uncommitted::Late { by }));
                    return self.abort_attempt(shared);
                }
                let foremost = reply
                    .foremost
                    .max(attempt.manner.spans_keys.then(|| earliest.plus(UNHEARD_LEAD_MILLIS)));
                // As for any expiry, a faster cell matters only to a commit on several keys.
                let elsewhere = foremost.filter(|_| self.cutter.key_count > 1);
                let own = passed.max(times.from).max(latest);
                let time_at_most = Some(own).max(elsewhere).max(self.awaited_time);
                if self.cutter.commit.due_before.is_some_and(|it| Some(it) <= time_at_most) {
                    probe::hit("router: a commit was overdue");
                    self.result = Some(Err(Uncommitted::Conflict));
                    return self.abort_attempt(shared);
                }
                // In doubt it takes the latest time, but only if that makes a difference.
                let locked_by = if times.until < latest { latest } else { earliest };
                attempt.note_prepared(
                    now,
                    number,
                    instant.unwrap_or(locked_by.max(passed)),
                    foremost,
                );
                if let Some(at) = instant.and_then(|it| attempt.put_off_decision(now, it)) {
                    shared.alarms.insert((at, self.search.ticket));
                }
                excess(attempt, self.cutter.commit.reply_bytes_max)
            }
            Outcome::Conflict => Some(Uncommitted::Conflict),
            Outcome::Limit { position, limit: Limit::Reply { bytes } } => {
                let limit = Limit::Reply { bytes: bytes.saturating_add(earlier_bytes) };
                Some(Uncommitted::Limit { step: step_at(position), limit })
            }
            Outcome::Limit { position, limit } => {
                Some(Uncommitted::Limit { step: step_at(position), limit })
            }
            // One that only overwrites would get nothing but a second refusal, after a wait for its keys.
            Outcome::Full { .. }
                if may_pool
                    && (reply.may_make_room
                        || !reply.is_logged
                        || !self.cutter.commit.steps.iter().all(huddle_commands::is_blind)) =>
            {
                (self.cutter.prepares_all, self.cutter.is_pooled) = (true, true);
                return self.abort_attempt(shared);
            }
            Outcome::Full { position } => {
                Some(Uncommitted::Full { step: Some(step_at(position)).filter(|&it| it < steps) })
            }
            Outcome::Elsewhere(redirects) => {
                self.blamed = vec![cut.cell];
                for (position, redirect) in redirects {
                    let first = self.cutter.first(cut.positions[position as usize]);
                    self.search.per_key[first].follow(now, redirect, shared);
                    if self.search.per_key[first].is_looping() {
                        let pause = (now - self.search.began_at) / LOOP_PAUSE_DIVISOR;
                        self.next_at = now + pause.min(LOOP_PAUSE_MAX);
                    }
                }
                None
            }
            Outcome::Late => {
                self.cutter.prepares_all = true;
                None
            }
            Outcome::Heavy { keys } => {
                self.cutter.make_lighter(cut, keys);
                None
            }
            _ => {
                let cells = vec![cut.cell];
                self.pause(now, cells);
                None
            }
        };
        if let Some(refusal) = refusal {
            self.abort_attempt(shared);
            self.result = Some(Err(refusal));
        }
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        sent: &SentRequest,
        failure: Failure,
        shared: &Shared,
    ) {
        if failure == Failure::Unsent
            && matches!(sent.purpose, Purpose::Commit { part: Part::Share(_), .. })
        {
            self.search.uncount(sent.server);
        }
        if let Purpose::Commit { attempt: number, part } = sent.purpose
            && let Some(attempt) = self.attempt.as_mut().filter(|it| it.id.number == number)
        {
            attempt.handle_failure(now, (id, part), failure, shared);
        }
    }

    /// Its time has run out.
    fn give_up(&mut self, now: Time, shared: &mut Shared) {
        self.confirm_if_heard(shared);
        if matches!(self.result, Some(Ok(_))) {
            return;
        }
        let unheard = self.decided.take().inspect(|it| shared.closings.resolve_later(it.0));
        let is_unknown =
            unheard.is_some() || self.attempt.as_ref().is_some_and(Attempt::is_in_doubt);
        if let Some(mut attempt) = self.attempt.take() {
            attempt.ties = self.cutter.ties(attempt.shares.iter().map(|share| &share.cut));
            let cells = attempt.awaited_cells();
            self.blamed = if cells.is_empty() { std::mem::take(&mut self.blamed) } else { cells };
            let ending =
                if is_unknown { Ending::Unknown(self.search.ticket) } else { Ending::Aborted };
            attempt.close(ending, shared);
        }
        for &cell in &self.blamed {
            shared.outages.note_miss(now, self.search.began_at, cell, Service::Writes);
            shared.lanes.forget_mark(cell);
        }
        let mut keys = self.keys(|cell| !is_unknown && self.blamed.contains(&cell));
        if keys.is_empty() {
            keys = self.keys(|_| true);
        }
        self.result = Some(Err(match is_unknown {
            true => Uncommitted::Unknown { keys },
            false => Uncommitted::Unreachable { keys },
        }));
    }

    /// Those that it takes to be in some cells, each once.
    fn keys(&self, is_wanted: impl Fn(CellId) -> bool) -> Vec<Bytes> {
        let firsts = self.cutter.firsts().filter(|&at| is_wanted(self.search.per_key[at].cell));
        firsts.map(|at| unmarked(self.cutter.commit.key(at))).collect()
    }

    /// Nobody is ever told that it took effect, since that may have been in a cell that was given up.
    pub fn withhold(&mut self, now: Time, shared: &mut Shared) {
        if self.result.is_none() {
            self.give_up(now, shared);
        }
        let (ticket, keys) = (self.search.ticket, self.keys(|_| true));
        self.result = Some(Err(match self.result {
            Some(Ok(_)) => {
                shared.closings.add_resolved(ticket);
                Uncommitted::Unknown { keys }
            }
            Some(Err(Uncommitted::Unknown { .. })) => {
                shared.closings.withhold(ticket);
                Uncommitted::Unknown { keys }
            }
            _ => Uncommitted::Unreachable { keys },
        }));
    }

    pub fn end(mut self, now: Time, shared: &mut Shared) -> Output {
        shared.write_windows.leave(self.search.ticket);
        if self.result.is_none() {
            self.give_up(now, shared);
        }
        let (count, result) = (self.len() as u64, self.result.expect("giving up makes one"));
        shared.counters.changes += count;
        if matches!(result, Err(Uncommitted::Unknown { .. })) {
            probe::hit("router: a commit's outcome is unknown");
            shared.counters.changes_unknown += count;
        }
        let reached = self.search.take_servers();
        self.contacts.retain(|contact| reached.contains(&contact.server));
        Output::Committed(self.search.ticket, result, self.contacts.into_iter().collect())
    }
}

/// The limit that an attempt's prepared shares have passed together.
fn excess(attempt: &Attempt, reply_bytes_max: usize) -> Option<Uncommitted> {
    if attempt.runs().map(|run| run.changed_bytes).fold(0, u64::saturating_add) > CHANGED_BYTES_MAX
    {
        return Some(Uncommitted::TooLarge);
    }
    let bytes = attempt.reply_bytes();
    (bytes > reply_bytes_max).then(|| {
        let last_steps = attempt.shares.iter().filter_map(|share| match &share.progress {
            Progress::Done(run) => share.cut.positions[..run.yielded.replies.len()].last(),
            _ => None,
        });
        let step = last_steps.max().map_or(0, |&position| position as usize);
        Uncommitted::Limit { step, limit: Limit::Reply { bytes: bytes as u64 } }
    })
}
