//! The router's inputs and timers.
//!
//! Queries have no timers of their own. While any is unfinished, one sweep every few milliseconds
//! serves for all deadlines, pauses and hedges.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::control::Notice;
use huddle_wire::data::{Refusal, Reply, ReplyBody};
use huddle_wire::item::Projection;
use huddle_wire::keyspace::{self, List};
use huddle_wire::limits::ARGUMENTS_BYTES_MAX;
use huddle_wire::{Map, RequestId, RouterId, ServerId, Time, probe};

use crate::background::Background;
use crate::common::Common;
use crate::in_flight::{Purpose, SentRequest};
use crate::operation::{Batch, Failure, Listing, Operation, Query};
use crate::overload::{Admission, WaitingQuery};
use crate::shared::Shared;
use crate::silence::REPORTED_SILENCE;
use crate::{Change, Counters, OPERATION_KEYS_MAX, Options, Output, Port, Rejected, Ticket, Want};

/// How often unfinished operations are checked for timeouts. Guessed: below the earliest hedge.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);
/// How long a write waits for a server that no longer leads. Derived: an election takes about 0.7
/// s, and a former leader that is well learns the outcome a few milliseconds after it.
const FORMER_LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// While queries wait for their turn, a hedge costs the budget this many requests. Measured
/// (`journal/overload.md`).
const CROWDED_HEDGE_PRICE: usize = 8;

/// One router.
pub struct Router {
    shared: Shared,
    /// Only the first of siblings has one.
    background: Option<Background>,
    admission: Admission,
    /// Late reads that wait for the budget to allow a hedge, the oldest first.
    unhedged: VecDeque<RequestId>,
    operations: BTreeMap<Ticket, Operation>,
    /// The operations that inputs have touched since the last `advance`.
    to_advance: Vec<Ticket>,
    last_ticket: Ticket,
    keys_in_flight: usize,
    sweep_at: Time,
    /// Whether the last sweep ran late, and so left hedging to the next one.
    woke_late: bool,
}

impl Router {
    /// `id` must be new for each incarnation of a router. It also seeds its choices.
    pub fn new(id: RouterId, options: Options, map: Arc<Map>, now: Time) -> Self {
        let common = Arc::new(Common::new(id, options, map));
        let signal = Arc::clone(&common.background);
        let mut shared = Shared::new(now, common, signal);
        Self::from_parts(Some(Background::new(now, &mut shared)), shared)
    }

    /// A router for another thread, which shares the id, hints, copies and beliefs of the one whose
    /// [`Self::common`] this is. It opens only data connections, so that first router must keep
    /// running. Each of them needs a [waker](Self::set_waker).
    pub fn sibling(common: Arc<Common>, now: Time) -> Self {
        Self::from_parts(None, Shared::new(now, common, Arc::default()))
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
            unhedged: VecDeque::new(),
            shared,
            operations: BTreeMap::new(),
            to_advance: Vec::new(),
            last_ticket: Ticket(0),
            keys_in_flight: 0,
            sweep_at: Time::NEVER,
            woke_late: false,
        }
    }

    /// Begins a query. Copies are checked against `now`, so it must be read after the query began.
    pub fn read(&mut self, now: Time, keys: Vec<Bytes>, want: Want) -> Result<Ticket, Rejected> {
        self.query(now, keys, want, None)
    }

    /// Begins a query for a projection of each key. All those of one key see it at one instant.
    /// Under [`Want::Values`], a key that is only read as a string is found as by [`Self::read`].
    pub fn project(
        &mut self,
        now: Time,
        mut asked: Vec<(Bytes, Projection)>,
        want: Want,
    ) -> Result<Ticket, Rejected> {
        if want == Want::Values && asked.iter().all(|(_, it)| *it == Projection::String) {
            return self.read(now, asked.into_iter().map(|(key, _)| key).collect(), want);
        }
        if asked.iter().map(|(_, it)| it.size_bytes()).sum::<usize>() > ARGUMENTS_BYTES_MAX {
            return Err(Rejected::ValueTooLong);
        }
        if !self.shared.format_version().is_at_least_0_4()
            && !asked.iter_mut().all(|(_, projection)| projection.rewrite_for_0_3())
        {
            return Err(Rejected::NeedsUpgrade);
        }
        let (keys, projections) = asked.into_iter().unzip();
        self.query(now, keys, want, Some(projections))
    }

    /// Makes a query that has just begun end as too large if its own values pass `bytes_max`, or
    /// all queries' values pass half of their limit. `usize::MAX` changes nothing.
    pub fn limit_values(&mut self, ticket: Ticket, bytes_max: usize) {
        if let Some(Operation::Query(query)) = self.operations.get_mut(&ticket) {
            query.value_bytes_max = bytes_max;
        } else if let Some(query) = self.admission.newest().filter(|it| it.ticket == ticket) {
            query.value_bytes_max = bytes_max;
        }
    }

    /// Begins to get one page of a scan.
    pub fn list(&mut self, now: Time, list: List) -> Result<Ticket, Rejected> {
        let ticket = self.admit([].iter())?;
        let listing = Listing::new(now, ticket, list, &self.shared);
        Ok(self.begin(now, ticket, Operation::Listing(listing)))
    }

    fn query(
        &mut self,
        now: Time,
        keys: Vec<Bytes>,
        want: Want,
        projections: Option<Vec<Projection>>,
    ) -> Result<Ticket, Rejected> {
        let ticket = self.admit(keys.iter())?;
        let (arrived_at, value_bytes_max) = (now, usize::MAX);
        let query = WaitingQuery { ticket, arrived_at, keys, want, projections, value_bytes_max };
        self.admission.push(query);
        self.begin_waiting_queries(now);
        Ok(ticket)
    }

    /// Refuses the queries that have waited too long, and begins those for which there is room.
    fn begin_waiting_queries(&mut self, now: Time) {
        while let Some(query) = self.admission.pop_refused(now) {
            probe::hit("router: refused a query that had waited");
            self.keys_in_flight -= query.keys.len();
            self.shared.counters.overloaded += 1;
            self.shared.cluster.outputs.push_back(Output::Refused(query.ticket));
        }
        while let Some(waiting) = self.admission.pop_admitted(now) {
            let WaitingQuery { ticket, keys, want, projections, .. } = waiting;
            let shared = &mut self.shared;
            let mut query = Query::new(now, ticket, keys, want, projections, shared);
            query.backdate(waiting.arrived_at, shared);
            query.value_bytes_max = waiting.value_bytes_max;
            self.begin(now, ticket, Operation::Query(query));
        }
    }

    /// Begins a write. It isn't atomic, but changes to one key are applied in order.
    pub fn write(&mut self, now: Time, mut changes: Vec<Change>) -> Result<Ticket, Rejected> {
        let version = self.shared.format_version();
        if !version.is_at_least_0_4() {
            changes.iter_mut().for_each(|change| change.edit.rewrite_for_0_3());
        }
        if !changes.iter().all(|change| change.edit.suits(version)) {
            return Err(Rejected::NeedsUpgrade);
        }
        if !changes.iter().all(|change| change.edit.is_within_limits()) {
            return Err(Rejected::ValueTooLong);
        }
        let ticket = self.admit(changes.iter().map(|change| &change.key))?;
        let batch = Batch::new(now, ticket, changes, &mut self.shared);
        Ok(self.begin(now, ticket, Operation::Batch(batch)))
    }

    fn admit<'key>(
        &mut self,
        mut keys: impl ExactSizeIterator<Item = &'key Bytes>,
    ) -> Result<Ticket, Rejected> {
        let count = keys.len();
        if count > OPERATION_KEYS_MAX {
            return Err(Rejected::TooManyKeys);
        }
        if keys.any(|key| !keyspace::is_within_limit(key)) {
            return Err(Rejected::KeyTooLong);
        }
        if self.keys_in_flight > 0
            && self.keys_in_flight + count > self.shared.options.keys_in_flight_max
        {
            self.shared.counters.overloaded += 1;
            return Err(Rejected::Overloaded);
        }
        self.shared.catch_up();
        self.keys_in_flight += count;
        self.last_ticket.0 += 1;
        Ok(self.last_ticket)
    }

    fn begin(&mut self, now: Time, ticket: Ticket, operation: Operation) -> Ticket {
        self.operations.insert(ticket, operation);
        self.to_advance.push(ticket);
        self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
        ticket
    }

    /// A connection has opened.
    pub fn handle_connected(&mut self, now: Time, server: ServerId, port: Port) {
        let cluster = &mut self.shared.cluster;
        if port == Port::Data {
            cluster.server(server).opened();
            self.sweep_at = now;
        } else if let Some(background) = &mut self.background {
            background.handle_connected(now, server, cluster);
        }
    }

    /// A connection has closed, or failed to open.
    pub fn handle_closed(&mut self, now: Time, server: ServerId, port: Port) {
        let cluster = &mut self.shared.cluster;
        if port == Port::Data {
            cluster.server(server).closed(now);
            self.sweep_at = now;
            for id in self.shared.in_flight.to_server(server) {
                self.fail(now, id, Failure::Lost);
            }
        } else if let Some(background) = &mut self.background {
            background.handle_closed(now, server, cluster);
        }
    }

    /// No byte of a request was written, and none ever will be.
    pub fn handle_unsent(&mut self, now: Time, id: RequestId) {
        probe::hit("router: a request never left");
        self.fail(now, id, Failure::Unsent);
    }

    /// A reply has come.
    pub fn handle_reply(&mut self, now: Time, server: ServerId, reply: Reply) {
        let Shared { cluster, in_flight, .. } = &mut self.shared;
        cluster.server(server).replied(now, reply.load);
        let Some(sent) = in_flight.get(reply.id).filter(|sent| sent.server == server) else {
            return;
        };
        // A server that has lost its seat reports another cell's term and leader.
        let seated = !matches!(reply.body, ReplyBody::Refused(Refusal::WrongCell));
        let (term, leader) = if seated { (reply.term, reply.leader) } else { (0, None) };
        if cluster.learn_leader(now, sent.cell, server, term, leader) {
            cluster.suspect_leader(sent.cell);
        }
        cluster.map_is_old |= !seated;
        if let ReplyBody::Refused(refusal) = reply.body {
            // A follower that turns a write away may serve reads perfectly well.
            if sent.is_read() || refusal != Refusal::NotLeader {
                cluster.server(server).fail(now);
            }
            if sent.is_read() {
                cluster.server(server).note_refused_read();
            }
            if refusal == Refusal::Overloaded {
                self.admission.note_overloaded_server(now);
            }
            return self.fail(now, reply.id, Failure::Refused);
        }
        let Some(sent) = self.take_in_flight(reply.id) else { return };
        if sent.is_read() {
            let (cluster, latency) = (&mut self.shared.cluster, now - sent.sent_at);
            self.shared.in_flight.measure(latency);
            let was_slow = cluster.median_latency.observe(latency, sent.positions.len());
            let server = cluster.server(server);
            server.slowness.record_reply(now, sent.sent_at, was_slow);
            server.served_read();
            self.shared.hedge_budget.earn();
            self.shared.fallback_budget.earn();
        }
        if let Some(operation) = self.operations.get_mut(&sent.ticket) {
            self.to_advance.push(sent.ticket);
            operation.handle_reply(now, sent, reply, &mut self.shared);
            self.shared.learn_places();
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

    /// Takes a map that didn't come through one of its own connections.
    pub fn handle_map(&mut self, now: Time, map: Arc<Map>) {
        if let Some(background) = &mut self.background {
            background.handle_map(now, map, &mut self.shared);
        }
    }

    fn take_in_flight(&mut self, id: RequestId) -> Option<SentRequest> {
        let sent = self.shared.in_flight.take(id)?;
        *self.shared.cluster.server(sent.server).awaited(sent.is_read()) -= 1;
        Some(sent)
    }

    fn fail(&mut self, now: Time, id: RequestId, failure: Failure) {
        let Some(sent) = self.take_in_flight(id) else { return };
        if let Some(operation) = self.operations.get_mut(&sent.ticket) {
            self.shared.counters.retries += 1;
            self.to_advance.push(sent.ticket);
            operation.handle_failure(now, id, &sent, failure);
        }
    }

    /// Acts on the inputs so far, and on the time.
    pub fn advance(&mut self, now: Time) {
        self.shared.catch_up();
        if self.shared.signal.lower() {
            self.sweep_at = now;
        }
        self.abandon_old_requests(now);
        let sweeping = self.sweep_at <= now;
        if sweeping {
            // A router that was kept from running may not have read replies that came long ago.
            self.woke_late = !self.woke_late && now - self.sweep_at > SWEEP_INTERVAL / 2;
            if !self.woke_late {
                self.hedge_late_requests(now);
                self.notice_silent_leaders(now);
                self.admission.release_late(now, self.shared.in_flight.read_timeout());
            }
            self.to_advance.clear();
            self.to_advance.extend(self.operations.keys());
        }
        loop {
            self.advance_operations(now);
            self.begin_waiting_queries(now);
            if self.to_advance.is_empty() {
                break;
            }
        }
        if sweeping {
            let idle = self.operations.is_empty();
            self.sweep_at = if idle { Time::NEVER } else { now + SWEEP_INTERVAL };
        }
        let has_errands = self.shared.leave_errands();
        match &mut self.background {
            Some(background) => background.advance(now, &mut self.shared),
            None if has_errands => self.shared.common.background.wake(),
            None => {}
        }
    }

    fn advance_operations(&mut self, now: Time) {
        self.to_advance.sort_unstable();
        self.to_advance.dedup();
        for ticket in self.to_advance.drain(..) {
            let Some(operation) = self.operations.get_mut(&ticket) else { continue };
            if !operation.has_ended(now) {
                operation.advance(now, &mut self.shared);
            }
            if !operation.has_ended(now) {
                if matches!(operation, Operation::Query(query) if !query.awaits_a_reply()) {
                    self.admission.note_stranded(now, ticket);
                }
            } else if let Some(operation) = self.operations.remove(&ticket) {
                self.keys_in_flight -= operation.len();
                if let Operation::Query(query) = &operation {
                    self.admission.finish(now, ticket, query.sample());
                }
                let output = operation.end(now, &mut self.shared);
                self.shared.cluster.outputs.push_back(output);
            }
        }
    }

    fn hedge_late_requests(&mut self, now: Time) {
        let already_withheld = self.unhedged.len();
        self.note_late_requests(now);
        let newly_late = self.unhedged.len() - already_withheld;
        let price = if self.admission.is_crowded(now) { CROWDED_HEDGE_PRICE } else { 1 };
        while let Some(&id) = self.unhedged.front() {
            if let Some(sent) = self.shared.in_flight.get(id)
                && let Some(operation) = self.operations.get_mut(&sent.ticket)
            {
                if !self.shared.hedge_budget.try_spend(now, price) {
                    probe::hit("router: a hedge waits for the budget");
                    break;
                }
                operation.handle_failure(now, id, sent, Failure::Late);
            }
            self.unhedged.pop_front();
        }
        self.shared.counters.hedges_withheld += newly_late.min(self.unhedged.len()) as u64;
    }

    fn note_late_requests(&mut self, now: Time) {
        for id in self.shared.in_flight.newly_late(now) {
            let Shared { cluster, in_flight, .. } = &mut self.shared;
            let Some(sent) = in_flight.get(id) else { continue };
            probe::hit("router: a request was late");
            if cluster.server(sent.server).replied_at <= sent.sent_at {
                // A healthy leader may be slow over a write, so only a slow read marks it as
                // stalled.
                if sent.is_read() {
                    cluster.server(sent.server).stall(now);
                }
                if cluster.leader(sent.cell) == Some(sent.server) {
                    cluster.suspect_leader(sent.cell);
                }
            }
            // A write is never sent twice.
            if !matches!(sent.purpose, Purpose::Write) {
                self.unhedged.push_back(id);
            }
        }
    }

    /// A write that a former leader hasn't answered ends as unknown now, and not at its deadline,
    /// so that its client can go on with the new leader.
    fn notice_silent_leaders(&mut self, now: Time) {
        let Shared { cluster, in_flight, .. } = &mut self.shared;
        let mut stranded = Vec::new();
        for (id, sent) in in_flight.older_than(now, REPORTED_SILENCE) {
            let (cell, server) = (sent.cell, sent.server);
            let leader = cluster.leader(cell);
            let silent_since = cluster.server(server).replied_at.max(sent.sent_at);
            if leader == Some(server) && now - silent_since >= REPORTED_SILENCE {
                cluster.silences.miss(now, cell, server, silent_since);
                cluster.suspect_leader(cell);
            } else if leader.is_some_and(|leader| leader != server)
                && !sent.is_read()
                && now - sent.sent_at >= FORMER_LEADER_TIMEOUT
            {
                probe::hit("router: gave up a write to a former leader");
                stranded.push(id);
            }
        }
        stranded.into_iter().for_each(|id| self.fail(now, id, Failure::Lost));
    }

    /// Forgets requests that have outlived their deadline, and closes a connection that has been
    /// silent all that time.
    fn abandon_old_requests(&mut self, now: Time) {
        let timeout = self.shared.options.deadline.max(Duration::from_secs(1));
        while let Some((id, sent)) = self.shared.in_flight.oldest()
            && now - sent.sent_at > timeout
        {
            let server = sent.server;
            if self.shared.cluster.server(server).replied_at <= sent.sent_at {
                probe::hit("router: closed a silent connection");
                self.shared.cluster.outputs.push_back(Output::Close(server, Port::Data));
                self.handle_closed(now, server, Port::Data);
            } else {
                self.fail(now, id, Failure::Lost);
            }
        }
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.shared.cluster.outputs.pop_front()
    }

    /// When to call [`Self::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Time {
        if !self.to_advance.is_empty() {
            return Time::ZERO;
        }
        self.sweep_at.min(self.background.as_ref().map_or(Time::NEVER, |it| it.due(&self.shared)))
    }

    /// Whether it has found each cell's leader, or has tried to and failed. Queries before that
    /// are answered rightly, but may touch more servers.
    pub fn is_settled(&self) -> bool {
        self.background.as_ref().is_none_or(|it| it.subscriptions.have_searched())
    }

    /// The bytes of values that unfinished queries hold.
    pub fn value_bytes(&self) -> usize {
        self.shared.value_bytes
    }

    /// The newest map seen.
    pub fn map(&self) -> &Arc<Map> {
        self.shared.cluster.map()
    }

    /// Its own totals so far. Only the first of siblings counts the hints and copies that they share.
    pub fn counters(&self) -> Counters {
        let mut counters = Counters {
            mirrored_items: self.shared.mirrors.items() as u64,
            keys_in_flight: self.keys_in_flight as u64,
            queries_waiting: self.admission.waiting_queries() as u64,
            in_flight_limit_bytes: self.admission.limit_bytes() as u64,
            ..self.shared.counters
        };
        if self.background.is_some() {
            counters.copies = self.shared.common.copies().len() as u64;
            let hints = self.shared.common.hints.read();
            (counters.hints, counters.hint_bytes) = (hints.len() as u64, hints.bytes() as u64);
        }
        counters
    }
}
