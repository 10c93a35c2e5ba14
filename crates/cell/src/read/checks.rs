//! Questions that wait until a peer has vouched for this replica (`huddle-replica`'s read checks).
//!
//! A machine may be paused with its clock, and then wakes with a lease that only seems to hold. So
//! nothing is answered on a lease alone. All that waits
//! here shares one check. Timers only decide when to give up.
//!
//! A read needs a check that has passed. The rest is answered from a leader's table alone, and needs
//! one that has confirmed its lead.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::{READ_CHECK_TIMEOUT, ReadCheck};
use huddle_wire::control::Notice;
use huddle_wire::data::{Answer, Read, Refusal};
use huddle_wire::keyspace::List;
use huddle_wire::limits::REPLY_BYTES_MAX;

use super::{PendingKeys, Reading, answers};
use crate::log::proposal::Requester;
use crate::read::listing;

/// How long a question waits at a replica that has a lease, whose peers are thus only slow.
/// Derived: a lease. Routers ask elsewhere much sooner.
const WAIT_MAX: Duration = Duration::from_millis(600);
/// Any more are refused. Guessed: a tenth of a second of a full server's reads.
const WAITING_MAX: usize = 1024;
/// The most bytes of keys and asks that wait. Guessed: several of the largest reads.
pub(super) const WAITING_BYTES_MAX: usize = 32 << 20;
/// A turn answers no more once its answers have this much, so that the shell sends those first, and
/// peers' messages don't wait. Derived: one full reply.
const TURN_BYTES_MAX: usize = REPLY_BYTES_MAX;

/// Numbers the reads that a process's reading threads have received, from one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival(pub u64);

/// How far the checks for those reads have got.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Arrivals {
    pub requested: Arrival,
    pub passed: Arrival,
    pub refused: Arrival,
}

#[derive(Debug)]
pub(crate) enum Question {
    /// May reading threads answer the reads up to this one?
    Arrived(Arrival),
    Read(Requester, Read),
    List(Requester, List),
    CountKeys(Requester),
}

/// Oldest first, and so in the order of their checks.
#[derive(Debug, Default)]
pub(crate) struct Unchecked {
    questions: VecDeque<Waiting>,
    bytes: usize,
    /// What the answers have come to, since the last turn began.
    answered_bytes: usize,
    pub(super) arrivals: Arrivals,
}

#[derive(Debug)]
struct Waiting {
    question: Question,
    bytes: usize,
    check: ReadCheck,
    since: Time,
    /// When to ask the peers again, or give up.
    until: Time,
}

impl Question {
    fn size_bytes(&self) -> usize {
        if let Self::Read(_, read) = self { read_bytes(read) } else { 0 }
    }
}

pub(super) fn read_bytes(read: &Read) -> usize {
    /// Derived: where it ends, and the handle of its asks.
    const KEY_OVERHEAD_BYTES: usize = 32;
    let listed_bytes = read.keys.len() * KEY_OVERHEAD_BYTES + size_of_val(&read.proofs[..]);
    listed_bytes + read.keys.joined().len() + read.asks.size_bytes()
}

impl Unchecked {
    pub fn poll_timeout(&self) -> Time {
        self.questions.front().map_or(Time::NEVER, |waiting| waiting.until)
    }

    pub fn is_empty(&self) -> bool {
        self.questions.is_empty()
    }

    pub fn count_answers(&mut self, answers: &[Answer]) {
        let bytes = answers.iter().map(|it| size_of_val(it) + answers::value_bytes(it));
        self.answered_bytes = self.answered_bytes.saturating_add(bytes.sum());
    }

    /// Each queue of reads has a turn of its own, so that none starves another.
    pub(super) fn begin_turn(&mut self) {
        self.answered_bytes = 0;
    }

    pub(super) fn is_turn_over(&self) -> bool {
        self.answered_bytes >= TURN_BYTES_MAX
    }

    fn has_room(&self) -> bool {
        self.questions.len() < WAITING_MAX && self.bytes < WAITING_BYTES_MAX
    }

    fn pop(&mut self) -> Option<Question> {
        let Waiting { question, bytes, .. } = self.questions.pop_front()?;
        self.bytes -= bytes;
        Some(question)
    }
}

impl Reading<'_> {
    pub fn answer_after_check(&mut self, now: Time, question: Question) {
        if planted::is_on(Bug::ReadWithoutCheck) && self.context.replica.may_read(now) {
            return self.answer_checked(now, question, self.context.replica.leads(), u64::MAX);
        }
        if !self.unchecked.has_room() {
            return self.give_up(question, Refusal::Blocked);
        }
        match self.context.replica.request_read_check(now) {
            Some(check) => {
                let (bytes, since, until) = (question.size_bytes(), now, now + READ_CHECK_TIMEOUT);
                self.unchecked.bytes += bytes;
                self.unchecked.questions.push_back(Waiting {
                    question,
                    bytes,
                    check,
                    since,
                    until,
                });
            }
            None => self.give_up(question, Refusal::NotReady),
        }
    }

    /// Goes on with the questions whose wait is over. `pending` must be up to date.
    pub(super) fn advance_checks(&mut self, now: Time) {
        self.unchecked.begin_turn();
        loop {
            let is_turn_over = self.unchecked.is_turn_over();
            let Some(waiting) = self.unchecked.questions.front_mut() else { return };
            let replica = &mut self.context.replica;
            let horizon = replica.horizon_of(waiting.check);
            let has_passed = horizon.is_some();
            let is_lead_confirmed = replica.has_confirmed_lead(waiting.check);
            if has_passed && is_turn_over {
                waiting.until = now;
                return;
            }
            if !has_passed && now < waiting.until {
                return;
            }
            if !has_passed && replica.may_read(now) && now - waiting.since < WAIT_MAX {
                // The question or its answers may have been lost, and a later check does as well.
                replica.request_read_check(now);
                waiting.until = now + READ_CHECK_TIMEOUT;
                return;
            }
            let question = self.unchecked.pop().expect("it is at the front");
            match horizon {
                Some(horizon) => self.answer_checked(now, question, is_lead_confirmed, horizon),
                None => self.give_up(question, Refusal::NotReady),
            }
        }
    }

    fn answer_checked(
        &mut self,
        now: Time,
        question: Question,
        is_lead_confirmed: bool,
        horizon: u64,
    ) {
        match question {
            // A leader's reader knows nothing of pending entries.
            Question::Arrived(_) if self.context.replica.leads() && !is_lead_confirmed => {
                self.give_up(question, Refusal::NotReady)
            }
            Question::Arrived(last) => self.unchecked.arrivals.passed = last,
            Question::Read(requester, read) => {
                self.waiting_reads.count_vouched(1);
                match is_lead_confirmed && self.context.replica.leads_with_latest_table() {
                    true => self.serve(now, requester, &read, PendingKeys::Answer),
                    false => self.read_after_pending(now, requester, read, horizon),
                }
            }
            question if !is_lead_confirmed => self.give_up(question, Refusal::NotLeader),
            Question::List(..) | Question::CountKeys(_) => self.answer_after_shares(now, question),
        }
    }

    /// Answers a scan or a count from the table as it is.
    pub(super) fn answer_about_all(&mut self, now: Time, question: Question) {
        match question {
            Question::List(requester, list) => listing::list(self.context, requester, &list),
            Question::CountKeys(Requester { connection, id, .. }) => {
                let (context, state) = (&self.context, &self.context.state);
                let time = context.clock.at(now).through(state.time.unwrap_or_default().reached);
                let calm = state.calm(time.latest).filter(|_| !context.is_reconciling());
                let counts = Box::new(state.totals.key_counts);
                self.context.notify(connection, Notice::KeyCounts { id, counts, calm });
            }
            _ => unreachable!("it is about some keys only"),
        }
    }

    pub(super) fn give_up(&mut self, question: Question, refusal: Refusal) {
        match question {
            Question::Arrived(last) => {
                self.unchecked.arrivals.refused = last.max(self.unchecked.arrivals.refused)
            }
            Question::Read(requester, _) | Question::List(requester, _) => {
                self.context.refuse(requester, refusal);
            }
            Question::CountKeys(Requester { connection, id, .. }) => {
                self.context.notify_not_leader(connection, Some(id));
            }
        }
    }
}
