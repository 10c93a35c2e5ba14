//! Keeps a leader's log from holding more work than can be applied in a moment.
//!
//! A short write may cost as much to apply as its whole item, and no later entry can overtake it.
//! So each write is weighed (`work`), and waits here, outside the log, while the log holds enough or
//! the replica has no room. Light writes have a lane of their own, and within a lane the items take
//! turns (`fair_queue`). So a flood of writes to one item keeps only that item's writers waiting.
//! When the turn of a long string has come, it waits on while the replica sends it ahead.
//!
//! Invariants: this changes only the order of writes that overlap. A write
//! waits at most [`PACED_WAIT_MAX`] for its turn. Nothing that waits has been proposed, so it can still be refused.

mod fair_queue;
mod settles;
mod undated;
mod work;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::KeyHash;
use huddle_wire::data::Refusal;
use huddle_wire::step::Step;

use self::fair_queue::FairQueue;
pub(crate) use self::settles::{Settle, Settles};
pub(crate) use self::undated::{Undated, Waiting};
use self::work::Growth;
pub(crate) use self::work::Work;
use crate::log::context::Context;
use crate::log::proposal::{Requester, ShareWrite};

/// The most work that one lane keeps in the log, but for its last entry. Derived: applying so much
/// of the widest sets takes about 0.2 s.
const LANE_WORK_BYTES_MAX: usize = 8 << 20;
/// The log is backed up while it holds this much of heavy writes. Guessed: two of the largest requests.
const BACKED_UP_WORK_BYTES: usize = 2 << 20;
/// A write is light up to this much work. Derived: as for the replica's throttle.
const LIGHT_WORK_BYTES_MAX: usize = 16 << 10;
/// After this long a write is refused, and its router sends it again if there is time. Derived: half
/// of a router's deadline.
const WAIT_MAX: Duration = Duration::from_millis(1500);
/// The same at a slow follower's pace, where it would come back behind a queue as long. Derived: most of the deadline.
const PACED_WAIT_MAX: Duration = Duration::from_millis(2500);
/// That holds only for a lane with less than this. Derived: with more, writes may have spent their time in a router's window.
const PACED_WAITING_BYTES_MAX: usize = 7 << 20;
/// The most memory that one lane's waiting writes take. Guessed: the windows of eight routers.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// How often waiting writes are looked at when nothing else happens. Guessed.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// A string of this length is sent ahead of its entry. Derived: at 1 Gbit/s, it would keep later entries waiting for 16 ms.
const SENT_AHEAD_BYTES_MIN: usize = 1 << 20;

const LIGHT: usize = 0;
const HEAVY: usize = 1;

/// A share that has nothing else to wait for.
pub(crate) struct Weighed {
    pub requester: Requester,
    pub write: ShareWrite,
    pub items: Vec<KeyHash>,
    pub work: Work,
}

#[derive(Default)]
struct Lane {
    waiting: FairQueue<Weighed>,
    waiting_bytes: usize,
    logged_work_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Those that haven't been admitted yet.
    pub undated: Undated,
    lanes: [Lane; 2],
    /// This leader's unapplied writes, by index.
    logged: VecDeque<(u64, Work)>,
    growth: Growth,
    /// The write whose string is being sent ahead. It still counts as waiting, first in its lane.
    sent_ahead: Option<Weighed>,
    sent_ahead_at: Time,
    /// The work of its unapplied Settles.
    pub settling_bytes: usize,
    retry_at: Time,
}

impl Backlog {
    /// Returns the writes if they may be proposed now. Otherwise they wait, or are refused.
    #[must_use]
    pub fn enter(
        &mut self,
        now: Time,
        context: &mut Context,
        requester: Requester,
        write: ShareWrite,
    ) -> Option<Weighed> {
        let items = write.items();
        let work = Work::of(context, &self.growth, &write, &items);
        let (lane, request) = (lane_of(&work), Weighed { requester, write, items, work });
        if self.lanes[lane].waiting.is_empty()
            && long_string(&request).is_none()
            && self.has_room(context, &request.work)
        {
            return Some(request);
        }
        probe::hit("cell: a write waited for room in the log");
        self.lanes[lane].waiting_bytes += request.work.own_bytes;
        self.lanes[lane].waiting.push(now, request.work.heaviest_item, request.work.bytes, request);
        while self.lanes[lane].waiting_bytes > WAITING_BYTES_MAX
            && let Some(last) = self.lanes[lane].waiting.pop_last()
        {
            self.refuse(context, last);
        }
        None
    }

    /// Forgets the entries that have been applied, and refuses the writes that have waited too long.
    pub fn advance(&mut self, now: Time, context: &mut Context) {
        let applied = context.replica.applied();
        while let Some((_, work)) = self.logged.pop_front_if(|(index, _)| *index <= applied) {
            self.lanes[lane_of(&work)].logged_work_bytes -= work.bytes;
            self.growth.remove(&work);
        }
        for lane in 0..self.lanes.len() {
            let is_patient = context.replica.is_paced()
                && self.lanes[lane].waiting_bytes < PACED_WAITING_BYTES_MAX;
            let wait_max = if is_patient { PACED_WAIT_MAX } else { WAIT_MAX };
            while let Some(overdue) = self.lanes[lane].waiting.pop_older_than(now, wait_max) {
                self.refuse(context, overdue);
            }
        }
        if let Some(overdue) = self.sent_ahead.take_if(|_| now - self.sent_ahead_at >= 2 * WAIT_MAX)
        {
            self.refuse(context, overdue);
        }
        let since = self.lanes.iter().filter_map(|lane| lane.waiting.oldest_since()).min();
        context.replica.set_waiting_since(now, since);
        self.retry_at = now + RETRY_INTERVAL;
    }

    /// The next waiting request that may be proposed now. The lane with less in the log goes first.
    #[must_use]
    pub fn take_next(&mut self, now: Time, context: &mut Context) -> Option<Weighed> {
        let replica = &context.replica;
        let has_arrived = |it: &mut Weighed| {
            !replica.is_sending_ahead(now) && !replica.is_too_busy_for(it.work.bytes)
        };
        let mut request = match self.sent_ahead.take_if(has_arrived) {
            Some(request) => request,
            None => {
                let request = self.pop_next(context)?;
                if let Some(string) = long_string(&request) {
                    context.replica.send_ahead(now, string);
                    (self.sent_ahead, self.sent_ahead_at) = (Some(request), now);
                    return self.take_next(now, context);
                }
                request
            }
        };
        self.note_left(&request);
        // Its items may have grown meanwhile.
        request.work = Work::of(context, &self.growth, &request.write, &request.items);
        Some(request)
    }

    fn pop_next(&mut self, context: &Context) -> Option<Weighed> {
        let may_go = |lane: &&Lane| {
            lane.waiting.first().is_some_and(|first| self.has_room(context, &first.work))
        };
        let next = self.lanes.iter().filter(may_go).min_by_key(|lane| lane.logged_work_bytes)?;
        let lane = lane_of(&next.waiting.first()?.work);
        self.lanes[lane].waiting.pop_first()
    }

    /// The request has become the entry at `index`.
    pub fn note_proposed(&mut self, index: u64, work: Work) {
        self.lanes[lane_of(&work)].logged_work_bytes += work.bytes;
        self.growth.add(&work);
        self.logged.push_back((index, work));
    }

    /// This replica's time as leader has ended. The next begins with nothing unapplied.
    pub fn refuse_waiting(&mut self, context: &mut Context) {
        if let Some(request) = self.sent_ahead.take() {
            context.refuse(request.requester, Refusal::NotLeader);
        }
        for mut lane in std::mem::take(self).lanes {
            while let Some(request) = lane.waiting.pop_first() {
                context.refuse(request.requester, Refusal::NotLeader);
            }
        }
    }

    pub fn is_backed_up(&self) -> bool {
        self.lanes[HEAVY].logged_work_bytes >= BACKED_UP_WORK_BYTES
    }

    pub fn has_waiting_writes(&self) -> bool {
        self.sent_ahead.is_some() || self.lanes.iter().any(|lane| !lane.waiting.is_empty())
    }

    pub fn poll_timeout(&self) -> Time {
        let own = if self.has_waiting_writes() { self.retry_at } else { Time::NEVER };
        own.min(self.undated.poll_timeout())
    }

    fn has_room(&self, context: &Context, work: &Work) -> bool {
        let settling_bytes = if lane_of(work) == HEAVY { self.settling_bytes } else { 0 };
        self.lanes[lane_of(work)].logged_work_bytes + settling_bytes < LANE_WORK_BYTES_MAX
            && (lane_of(work) == LIGHT || self.sent_ahead.is_none())
            && !context.replica.is_too_busy_for(work.bytes)
    }

    fn refuse(&mut self, context: &mut Context, request: Weighed) {
        probe::hit("cell: a write that waited for room in the log was refused");
        self.note_left(&request);
        context.refuse(request.requester, Refusal::Overloaded);
    }

    fn note_left(&mut self, request: &Weighed) {
        self.lanes[lane_of(&request.work)].waiting_bytes -= request.work.own_bytes;
    }
}

fn long_string(request: &Weighed) -> Option<&Bytes> {
    let steps = (lane_of(&request.work) == HEAVY).then_some(&request.write.share.commit.steps)?;
    steps.iter().filter_map(Step::longest_word).find(|it| it.len() >= SENT_AHEAD_BYTES_MIN)
}

fn lane_of(work: &Work) -> usize {
    if work.bytes > LIGHT_WORK_BYTES_MAX { HEAVY } else { LIGHT }
}
