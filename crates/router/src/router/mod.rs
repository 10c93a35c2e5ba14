//! The router's state, and its turn: [`Router::advance`].
//!
//! Operations come in through `requests`, and the servers' answers through `replies`. Queries have
//! no timers of their own. While any is unfinished, one `sweep` every few milliseconds serves for
//! all deadlines, pauses and hedges.

mod domains;
mod generations;
mod replies;
mod requests;
mod sweep;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::control::Notice;
use huddle_wire::{Map, RequestId, RouterId, ServerId};

use crate::background::Background;
use crate::common::Common;
use crate::operation::Operation;
use crate::overload::{Admission, Turn, Turns, Unsent};
use crate::shared::Shared;
use crate::{Counters, Options, Output, Ticket};

/// How often unfinished operations are checked for timeouts. Guessed: below the earliest hedge.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);
/// A router that hasn't advanced for longer than this, though it has operations, was paused. Guessed.
const PAUSE_MIN: Duration = Duration::from_millis(100);

/// The most commits that run in one cell. Guessed: even a slow cell answers so many in the last third of a deadline.
const COMMITS_MAX: usize = 1024;

/// One router.
pub struct Router {
    shared: Shared,
    /// Only the first of siblings has one.
    background: Option<Background>,
    admission: Admission,
    turns: Turns<Operation>,
    /// Commits that are over a cutoff.
    unsent: Unsent<Turn<Operation>>,
    /// Late reads that wait for the budget to allow a hedge, the oldest first.
    unhedged: VecDeque<RequestId>,
    /// The last few servers that queries have found silent, the latest first.
    found_silent: Vec<ServerId>,
    operations: BTreeMap<Ticket, Operation>,
    held: witnesses::HeldAnswers,
    /// The operations that inputs have touched since the last `advance`.
    to_advance: Vec<Ticket>,
    last_ticket: Ticket,
    keys_in_flight: usize,
    write_bytes: usize,
    advanced_at: Time,
    sweep_at: Time,
    /// When an operation last ended.
    ended_at: Time,
    /// Whether the last sweep ran late, and so left hedging to the next one.
    woke_late: bool,
    /// The last server that refused a request because their maps disagree.
    disagreeing: Option<ServerId>,
}

impl Router {
    /// `id` must be new for each incarnation of a router. It also seeds its choices.
    pub fn new(id: RouterId, options: Options, map: Arc<Map>, now: Time) -> Self {
        let common = Arc::new(Common::new(id, options, map));
        let signal = Arc::clone(&common.background);
        let mut shared = Shared::new(common, signal);
        Self::from_parts(Some(Background::new(now, &mut shared)), shared)
    }

    /// A router for another thread, which shares the id, hints, signs and beliefs of the one whose
    /// [`Self::common`] this is. It opens only data connections, so that first router must keep
    /// running. Each of them needs a [waker](Self::set_waker).
    pub fn sibling(common: Arc<Common>) -> Self {
        let common = common.successor().unwrap_or(common);
        Self::from_parts(None, Shared::new(common, Arc::default()))
    }

    /// What it shares with its siblings.
    pub fn common(&self) -> &Arc<Common> {
        &self.shared.common
    }

    /// Gives it, once, the waker that its siblings use when it should advance.
    pub fn set_waker(&self, waker: &Waker) {
        self.shared.signal.set_waker(waker);
    }

    fn from_parts(background: Option<Background>, shared: Shared) -> Self {
        Self {
            background,
            admission: Admission::new(&shared.options),
            turns: Turns::new(COMMITS_MAX),
            unsent: Unsent::new(shared.options.keys_in_flight_max),
            unhedged: VecDeque::new(),
            found_silent: Vec::new(),
            shared,
            operations: BTreeMap::new(),
            held: Default::default(),
            to_advance: Vec::new(),
            last_ticket: Ticket(0),
            keys_in_flight: 0,
            write_bytes: 0,
            advanced_at: Time::ZERO,
            sweep_at: Time::NEVER,
            ended_at: Time::ZERO,
            woke_late: false,
            disagreeing: None,
        }
    }

    /// A notice has come.
    pub fn handle_notice(&mut self, now: Time, server: ServerId, notice: Notice) {
        if let Some(background) = &mut self.background {
            background.handle_notice(now, server, notice, &mut self.shared);
        }
    }

    /// Whether it has lost touch with every cell that it subscribes to. Its map may then name only
    /// addresses that are gone, so the caller should ask the seeds for a newer one.
    pub fn is_cut_off(&self) -> bool {
        self.background.as_ref().is_some_and(|it| it.subscriptions.are_all_lost())
    }

    /// A server whose map has disagreed with its own since the last call. If that lasts, the server is of a
    /// generation that the router doesn't follow.
    pub fn take_disagreeing_server(&mut self) -> Option<ServerId> {
        self.disagreeing.take()
    }

    /// Whether it is one of many routers of a large cluster, so that whatever all of them do adds up.
    pub fn is_in_crowd(&self) -> bool {
        self.shared.cluster.is_in_crowd()
    }

    /// Takes a map that didn't come through one of its own connections.
    pub fn handle_map(&mut self, now: Time, map: Arc<Map>) {
        if let Some(background) = &mut self.background {
            background.handle_map(now, map, &mut self.shared);
        }
    }

    /// Acts on the inputs so far, and on the time.
    pub fn advance(&mut self, now: Time) {
        self.follow_generation(now);
        self.shared.catch_up();
        self.make_up_for_pause(now);
        if self.shared.signal.lower() {
            self.sweep_at = now;
        }
        self.abandon_old_requests(now);
        self.shared.guard.review(now, &mut self.to_advance);
        let sweeping = self.sweep_at <= now;
        if sweeping {
            self.shared.outages.note_sweep(now);
            self.shared.cluster.has_queues = self.admission.are_servers_full();
            self.shared.cluster.is_crowded = self.admission.is_crowded(now);
            // A router that was kept from running may not have read replies that came long ago.
            self.woke_late = !self.woke_late && now - self.sweep_at > SWEEP_INTERVAL / 2;
            if !self.woke_late {
                self.hedge_late_requests(now);
                self.notice_silent_leaders(now);
                self.admission.release_late(now, self.shared.in_flight.read_timeout());
                self.turns.sweep(now, |ticket, cell| {
matches!(self.operations.get(&ticket), Some(Operation::Commit(it)) if it.awaits(cell))
 });
            }
            self.shared.guard.sweep();
            self.to_advance.clear();
            self.to_advance.extend(self.operations.keys());
            self.shared.closings.sweep();
        }
        while let Some(&(_, ticket)) = self.shared.alarms.first().filter(|it| it.0 <= now) {
            self.shared.alarms.pop_first();
            self.to_advance.push(ticket);
        }
        loop {
            // First, so that a Settle goes ahead of the caller's next commit on those keys.
            self.advance_closings(now);
            self.advance_operations(now);
            self.begin_waiting_queries(now);
            self.begin_waiting_commits(now);
            for ticket in self.shared.write_windows.next_in_turn(now) {
                self.to_advance.extend(self.operations.contains_key(&ticket).then_some(ticket));
            }
            if self.to_advance.is_empty() {
                break;
            }
        }
        self.advance_closings(now);
        self.send_pings(now);
        if sweeping {
            // Siblings may be waiting for a large write that has outlived its operation.
            let idle = self.operations.is_empty()
                && self.admission.waiting_queries() + self.turns.waiting() + self.unsent.len() == 0
                && !self.shared.write_windows.has_sent()
                && self.shared.closings.is_empty();
            self.sweep_at = if idle { Time::NEVER } else { now + SWEEP_INTERVAL };
        }
        let has_errands = self.shared.leave_errands();
        match &mut self.background {
            Some(background) => background.advance(now, &mut self.shared),
            None if has_errands => self.shared.common.background.wake(),
            None => {}
        }
    }

    fn make_up_for_pause(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.advanced_at, now);
        if gap > PAUSE_MIN {
            for operation in self.operations.values_mut() {
                if let Operation::Commit(commit) = operation {
                    commit.note_pause(now, gap, &self.shared);
                }
            }
        }
    }

    fn advance_closings(&mut self, now: Time) {
        let Shared { closings, lanes, cluster, in_flight, .. } = &mut self.shared;
        closings.advance(now, lanes, cluster, in_flight);
    }

    fn advance_operations(&mut self, now: Time) {
        self.shared.cluster.behind_on_users.retain(|_, until| now < *until);
        let lacks_rights = self.shared.common.user_news.are_ignored();
        if lacks_rights {
            self.to_advance.extend(self.operations.keys());
        }
        self.to_advance.sort_unstable();
        self.to_advance.dedup();
        let mut tickets = std::mem::take(&mut self.to_advance);
        for ticket in tickets.drain(..) {
            self.judge_held_answers(now, ticket);
            let Some(operation) = self.operations.get_mut(&ticket) else { continue };
            let shared = &mut self.shared;
            // One that kept a turn which it can't use would be woken for ever.
            shared.write_windows.leave(ticket);
            if lacks_rights {
                operation.cut_short(now);
            }
            let may_send = shared.guard.may_serve(now) || matches!(operation, Operation::Query(_));
            if may_send && !operation.has_ended(now) {
                operation.advance(now, shared);
            }
            if may_send && !operation.has_ended(now) {
                if matches!(operation, Operation::Query(query) if !query.awaits_a_reply()) {
                    self.admission.note_stranded(now, ticket);
                }
                continue;
            }
            if !shared.guard.has_passed(now, ticket) {
                let (deadline, is_hasty) = operation.patience();
                // Its values would only take the room that others need.
                let is_of_use =
                    !matches!(operation, Operation::Query(query) if query.is_too_large());
                if is_of_use && now < deadline && !(is_hasty && shared.guard.is_down(now)) {
                    shared.guard.hold(ticket);
                    continue;
                }
                if is_of_use {
                    probe::hit("router: the guard withheld an operation's results");
                    shared.guard.note_miss(now, shared.options.deadline);
                }
                operation.withhold(now, shared);
            }
            let operation = self.operations.remove(&ticket).expect("it was just seen");
            self.end(now, ticket, operation);
        }
        tickets.append(&mut self.to_advance);
        self.to_advance = tickets;
    }

    fn end(&mut self, now: Time, ticket: Ticket, operation: Operation) {
        self.keys_in_flight -= operation.len();
        if let Operation::Commit(commit) = &operation {
            self.write_bytes -= commit.bytes();
        }
        self.ended_at = now;
        self.shared.guard.end(ticket);
        self.held.forget(ticket);
        if let Operation::Query(query) = &operation {
            self.admission.finish(now, ticket, query.sample());
            self.admission.note_wait(query.ranking.has_waited);
        }
        let output = operation.end(now, &mut self.shared);
        if let Output::Committed(_, result, _) = &output {
            self.turns.finish(ticket, result.is_ok());
        }
        self.shared.cluster.outputs.push_back(output);
    }

    fn send_pings(&mut self, now: Time) {
        let Shared { guard, cluster, in_flight, counters, .. } = &mut self.shared;
        let Some(newest) = self.operations.values_mut().next_back() else { return };
        let pings = guard.send_pings(now, cluster, in_flight);
        guard.listen();
        counters.pings += pings;
        // Many may wait for a ping, but it counts once. Most are sent as their operation begins.
        if let Operation::Query(query) = newest {
            query.cost.add_requests(pings as u32);
        }
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.shared.cluster.outputs.pop_front()
    }

    /// When to call [`Self::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Time {
        if !self.to_advance.is_empty() || self.shared.closings.has_work() {
            return Time::ZERO;
        }
        let background = self.background.as_ref().map_or(Time::NEVER, |it| it.due(&self.shared));
        let alarm = self.shared.alarms.first().map_or(Time::NEVER, |it| it.0);
        self.sweep_at.min(self.shared.guard.poll_timeout()).min(background).min(alarm)
    }

    /// Whether it has found each cell's leader, or has tried to and failed. Queries before that
    /// are answered rightly, but may touch more servers.
    pub fn is_settled(&self) -> bool {
        self.background.as_ref().is_none_or(|it| it.subscriptions.have_searched())
    }

    /// Gives up its enrolment for good, so that no write or recovery waits for it once it has stopped. Only the first of siblings can.
    pub fn withdraw(&mut self, now: Time) {
        self.background.iter_mut().for_each(|it| it.withdraw(now, &mut self.shared));
    }

    /// The memory of the values that unfinished queries hold.
    pub fn value_bytes(&self) -> usize {
        self.shared.value_bytes
    }

    /// As in [`Counters::is_full`].
    pub fn is_full(&self) -> bool {
        self.admission.is_limit_reached() || self.admission.are_servers_full()
    }

    /// As in [`Counters::meets_queue`].
    pub fn meets_queue(&self) -> bool {
        self.admission.has_shared_queue()
    }

    /// The newest map seen.
    pub fn map(&self) -> &Arc<Map> {
        self.shared.cluster.map()
    }

    /// Its own totals so far. Only the first of siblings counts the hints and signs that they share.
    pub fn counters(&self) -> Counters {
        let mut counters = Counters {
            keys_in_flight: self.keys_in_flight as u64,
            queries_waiting: self.admission.waiting_queries() as u64,
            is_full: self.is_full(),
            meets_queue: self.meets_queue(),
            in_flight_limit_bytes: self.admission.limit_bytes() as u64,
            ..self.shared.counters
        };
        if self.background.is_some() {
            let hints = self.shared.common.hints.read();
            (counters.hints, counters.hint_bytes) = (hints.len() as u64, hints.bytes() as u64);
            drop(hints);
            let signs = self.shared.common.signs.read();
            (counters.signs, counters.sign_bytes) = (signs.len() as u64, signs.bytes() as u64);
            counters.are_signs_full = signs.is_full();
        }
        counters
    }
}
