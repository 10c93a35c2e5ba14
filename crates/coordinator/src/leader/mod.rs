//! The leader's work: it gathers its inputs in memory, and acts on them in *cycles*.
//!
//! A cycle reads the committed state and proposes at most one entry. The next cycle waits until
//! that entry is applied. Nothing here is replicated or outlives the term, and a leader without its
//! lease decides nothing.

mod drafting;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_replica::Position;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{
    Effect, Heartbeat, HeartbeatReply, Order, OrderTicket, Overview, Report,
};
use huddle_wire::counting::CounterFinding;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::rolling::{Run, Wave};
use huddle_wire::{CellStage, ConnectionId, Map, RequestId, Seats, ServerEntry, ServerId};

use crate::bids::{self, Bids};
use crate::counting::Counting;
use crate::data_ports::DataPorts;
use crate::liveness::Liveness;
use crate::pending_orders::PendingOrders;
use crate::slow_servers::Cures;
use crate::spread::Spread;
use crate::state::{Decisions, State};
use crate::successions::Vacating;
use crate::tickets::Tickets;
use crate::waves::Waves;
use crate::{Config, HEARTBEAT_INTERVAL, SILENCE, census, layout};

/// The least time between cycles. Whatever arrives meanwhile shares one entry. Guessed.
const CYCLE_GAP_MIN: Duration = Duration::from_millis(100);
/// A cycle may have to send every cell a directive, so more cells get longer cycles. Guessed;
/// `journal/permits.md` measures it only together with other changes.
const CYCLE_GAP_PER_CELL: Duration = Duration::from_micros(750);
/// While permits cool, the clock is logged this often, so that a new leader loses little of it.
/// Guessed.
const CLOCK_LOG_INTERVAL: Duration = Duration::from_secs(2);
/// A drain that waits for less says nothing. Guessed: longer than a new host takes to catch up.
const DRAIN_WAIT_UNTOLD: Duration = Duration::from_secs(5);

/// What the leader borrows for one call.
pub(crate) struct Context<'a> {
    pub now: Time,
    /// Whether the replica holds its lease. No later leader exists then, unless its clock stood still.
    pub leased: bool,
    pub seats: Seats,
    /// The index that the next proposal gets.
    pub next_index: u64,
    /// The hosts that are running and hold the whole log.
    pub hosts_caught_up: [Option<ServerId>; 3],
    pub config: &'a Config,
    pub state: &'a State,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Context<'_> {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        self.outputs.push_back(Output::Peer(to, message));
    }
}

pub(crate) struct Leader {
    term: u64,
    elected_at: Time,
    /// The replicated clock's reading at `elected_at`.
    elected_clock: Time,
    liveness: Liveness,
    bids: Bids,
    tickets: Tickets,
    pending_orders: PendingOrders,
    vacating: Vacating,
    cures: Cures,
    counting: Counting,
    spread: Spread,
    waves: Waves,
    /// Since when a host has been unable to leave a draining cell, and why it is now.
    drain_wait: Option<(Time, String)>,
    /// The index of the cycle in flight.
    in_flight: Option<u64>,
    last_cycle: Time,
    next_cycle: Time,
    cycle_gap: Duration,
    next_homes: Time,
    next_greeting: Time,
    /// A server with a map that this leader lacks, that map's version, and until when it counts.
    later_map: Option<(ServerId, u64)>,
    outdated_until: Time,
}

impl Leader {
    pub fn new(
        now: Time,
        term: u64,
        config: &Config,
        state: &State,
        outputs: &mut VecDeque<Output>,
    ) -> Self {
        let servers = state.map().into_iter().flat_map(|map| &map.servers);
        outputs
            .extend(servers.map(|server| Output::Peer(server.id, PeerMessage::CoordinatorLeads)));
        Self {
            term,
            elected_at: now,
            elected_clock: state.permits.clock(),
            liveness: Liveness::new(
                now,
                config.calls_data_ports.then(|| DataPorts::new(config.me)),
            ),
            bids: Bids::new(term),
            tickets: Tickets::new(term),
            pending_orders: PendingOrders::default(),
            vacating: Vacating::new(),
            cures: Cures::new(),
            counting: Counting::default(),
            spread: Spread::default(),
            waves: Waves::default(),
            drain_wait: None,
            in_flight: None,
            last_cycle: now,
            next_cycle: now + HEARTBEAT_INTERVAL,
            cycle_gap: CYCLE_GAP_MIN,
            next_homes: now,
            next_greeting: now + SILENCE,
            later_map: None,
            outdated_until: now,
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn poll_timeout(&self) -> Time {
        if self.in_flight.is_some() { Time::NEVER } else { self.next_cycle }
    }

    /// Whether a server has a later map than the one committed here. A leader that holds its lease
    /// has every map that left its group, unless the group went on from old disks. Its
    /// next maps would then undo what it has forgotten, so it decides nothing and counts as down.
    pub fn is_outdated(&self, now: Time, state: &State) -> bool {
        let is_behind = self.later_map.is_some_and(|(_, it)| it > state.map_version());
        now < self.outdated_until && is_behind
    }

    pub fn overview(&self, now: Time, state: &State) -> Overview {
        let silent = state.map().map(|map| self.liveness.silent(now, map, SILENCE));
        let [spent, paid] =
            [&state.permits, &state.for_copies].map(|it| it.moved_lately(self.clock(now)));
        let heard =
            self.liveness.heartbeats().filter_map(|it| self.liveness.alive(now, it.server.id));
        let program = |it: &Heartbeat| {
            (Run { server: it.server.id, incarnation: it.incarnation }, it.program.clone())
        };
        Overview {
            removed: self.bids.removed,
            moved_total: state.permits.moved_total().saturating_sub(state.for_copies.moved_total()),
            moved_last_minute: spent.saturating_sub(paid),
            paid_for_copies_last_minute: paid,
            permits_outstanding: state.permits.outstanding(),
            accounts: state.map().map(|map| self.bids.accounts(map)).unwrap_or_default(),
            reports: self.bids.reports().cloned().collect(),
            silent: silent.unwrap_or_default(),
            programs: heard.map(program).collect(),
            mismatch: self.waves.mismatch,
        }
    }

    pub fn drain_wait(&self, now: Time) -> Option<&str> {
        let (since, reason) = self.drain_wait.as_ref()?;
        (now - *since >= DRAIN_WAIT_UNTOLD).then_some(reason)
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context<'_>, mut heartbeat: Heartbeat) {
        if heartbeat.map_version > context.state.map_version() {
            probe::hit("coordinator: a server has a later map");
            self.later_map = Some((heartbeat.server.id, heartbeat.map_version));
            self.outdated_until = context.now + SILENCE;
        }
        self.reply(context, &heartbeat);
        if let Some(usage) = heartbeat.usage
            && let Some(server) =
                context.state.map().and_then(|map| map.server(heartbeat.server.id))
        {
            self.bids.accounting.record_usage(context.now, server.id, heartbeat.incarnation, usage);
        }
        if let Some((map, shelf)) = context.state.map().zip(heartbeat.shelf.take()) {
            self.bids.record_shelf(map, heartbeat.server.id, &shelf);
        }
        let is_successor =
            |map: &Arc<Map>| map.seating.cell_copied_by(heartbeat.server.id).is_some();
        let is_awaited =
            heartbeat.seeded.is_some() || context.state.map().is_some_and(is_successor);
        let server = heartbeat.server.id;
        self.liveness.record(context.now, heartbeat, context.state.map().map(Arc::as_ref));
        if let Some((map, heartbeat)) =
            context.state.map().zip(self.liveness.alive(context.now, server))
        {
            self.waves.compare(context.now, heartbeat, map, &self.liveness);
        }
        if is_awaited || self.liveness.has_unlisted() {
            self.schedule_cycle_soon();
        }
    }

    pub fn data_ports(&mut self) -> Option<&mut DataPorts> {
        self.liveness.data_ports.as_mut()
    }

    pub fn handle_data_port_call(
        &mut self,
        now: Time,
        server: &ServerEntry,
        result: Result<(), String>,
    ) -> bool {
        let is_news = self.data_ports().is_some_and(|ports| ports.record(now, server, result));
        if is_news {
            self.schedule_cycle_soon();
        }
        is_news
    }

    pub fn handle_report(&mut self, context: &mut Context<'_>, from: ServerId, mut report: Report) {
        let (cell, state) = (report.cell, context.state);
        if self.is_outdated(context.now, state) {
            return;
        }
        let Some(entry) = state.map().and_then(|map| map.cell(cell)) else { return };
        if entry.stage == CellStage::Removed || !entry.seats.servers.contains(&from) {
            return;
        }
        let routers = std::mem::take(&mut report.routers);
        let has_new_floor = self.bids.epochs.record(context.now, cell, routers);
        let account = state.permits.account(cell);
        let last = self.bids.recent(context.now, cell);
        if bids::wants_permits(&report)
            || has_new_floor
            || report.counter.finding.is_some_and(|it| it.1 != CounterFinding::Prompt)
            || entry.stage != CellStage::Active
            || account.reported(report.spent_total(), report.returned_total) != account
            || last
                .is_none_or(|last| last.slots != report.slots || last.recovery != report.recovery)
        {
            self.schedule_cycle_soon();
        }
        report.demand.load.utilization = self.bids.accounting.utilization(context.now, entry.seats);
        let disks = entry.seats.servers.map(|it| self.liveness.alive(context.now, it)?.disk);
        report.disk = disks.into_iter().flatten().min_by_key(|it| it.room_bytes);
        self.bids.record(context.now, from, report);
        context.outputs.extend(self.bids.answer(context.now, cell, state));
    }

    pub fn issue_ticket(&mut self, state: &State) -> OrderTicket {
        self.tickets.issue(state.generation())
    }

    pub fn handle_order(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        id: RequestId,
        ticket: OrderTicket,
        order: Order,
    ) {
        if context.state.layout.is_none() {
            let notice =
                Notice::Ordered { id, result: Err("the cluster isn't founded yet".into()) };
            return context.outputs.push_back(Output::Notice(connection, notice));
        }
        if self.is_outdated(context.now, context.state) {
            let reason = "the coordinator is older than the servers' map: run huddle recover";
            let notice = Notice::Ordered { id, result: Err(reason.into()) };
            return context.outputs.push_back(Output::Notice(connection, notice));
        }
        if !self.tickets.take(context.state.generation(), ticket, &order) {
            let notice = Notice::Ticket { id, ticket: self.issue_ticket(context.state) };
            return context.outputs.push_back(Output::Notice(connection, notice));
        }
        if let Order::Restart(wave) = order {
            let notice = Notice::Ordered { id, result: self.ask_for_wave(context, wave) };
            return context.outputs.push_back(Output::Notice(connection, notice));
        }
        context.outputs.extend(self.pending_orders.add(context.now, connection, id, order));
        self.schedule_cycle_soon();
    }

    fn ask_for_wave(&mut self, context: &mut Context<'_>, wave: Wave) -> Result<Effect, String> {
        let map = context.state.map().filter(|_| context.leased);
        let map = map.ok_or("the coordinator is changing leaders")?;
        let effect = self.waves.ask(context.now, wave.clone(), map, &self.liveness)?;
        for run in wave.runs {
            if let Some(heartbeat) = self.liveness.alive(context.now, run.server) {
                self.reply(context, heartbeat);
            }
        }
        Ok(effect)
    }

    /// Runs a cycle if one is due, and returns what is to be proposed.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Decisions> {
        let (now, state) = (context.now, context.state);
        if self.in_flight.is_some() || now < self.next_cycle {
            return None;
        }
        (self.last_cycle, self.next_cycle) = (now, now + HEARTBEAT_INTERVAL);
        // A leader that was paused finds everyone silent, and must first learn whether it leads.
        if !context.leased {
            self.schedule_cycle_soon();
            return None;
        }
        if self.is_outdated(now, state) {
            self.recall_later_map(context);
            return None;
        }
        let Some(committed) = &state.layout else {
            let layout = self.found(context)?;
            let (update, for_copies) = Default::default();
            return Some(Decisions { update, layout: Some(layout), for_copies });
        };
        self.cycle_gap = CYCLE_GAP_MIN.max(CYCLE_GAP_PER_CELL * self.bids.reports().count() as u32);
        self.greet_silent(context, &committed.map);
        let draft = self.update_layout(context, committed);
        let clock = self.clock(now);
        let update = self.bids.allocate_permits(now, clock, &draft.map, &state.permits);
        self.bids.advance_census(now, &committed.map);
        self.bids.advance_epochs(now, &committed.map);
        if committed.map.service.memory_bytes > 0 {
            self.next_cycle = self.next_cycle.min(now + census::ROUND_MIN);
        }
        let logged = state.permits.clock();
        let clock_is_due =
            state.permits.cooling(logged) > 0 && clock - logged >= CLOCK_LOG_INTERVAL;
        let layout = layout::finish(
            draft,
            committed,
            Position { term: self.term, index: context.next_index },
        );
        if layout.is_none() && update.accounts.is_empty() && !clock_is_due {
            self.finish_cycle(context);
            return None;
        }
        Some(Decisions { update, layout, for_copies: self.bids.payments(clock, &state.for_copies) })
    }

    /// Notes where the cycle went in the log, if it did.
    pub fn proposed(&mut self, position: Option<Position>, outputs: &mut VecDeque<Output>) {
        self.in_flight = position.map(|position| position.index);
        if position.is_none() {
            self.pending_orders.cycle_refused(outputs);
        }
    }

    pub fn applied(&mut self, context: &mut Context<'_>, index: u64, map_before: Option<&Map>) {
        if self.in_flight.take_if(|in_flight| *in_flight == index).is_none() {
            return;
        }
        if let Some(map) = context.state.map() {
            for server in layout::servers_to_notify(map_before, map) {
                context.send(server, PeerMessage::Map(Arc::clone(map)));
            }
        }
        self.finish_cycle(context);
    }

    pub fn step_down(self, successor: Option<ServerId>, outputs: &mut VecDeque<Output>) {
        if self.in_flight.is_some() {
            probe::hit("coordinator: deposed with an entry in flight");
        }
        self.pending_orders.abandon(successor, outputs);
    }

    /// The replicated clock: see `permits`.
    fn clock(&self, now: Time) -> Time {
        self.elected_clock + (now - self.elected_at)
    }

    fn schedule_cycle_soon(&mut self) {
        self.next_cycle = self.next_cycle.min(self.last_cycle + self.cycle_gap);
    }

    /// A reply lets a new cell's disks be seeded, so it must describe the present: hence the lease, and
    /// `unconfirmed`.
    fn reply(&self, context: &mut Context<'_>, heartbeat: &Heartbeat) {
        if !context.leased || self.is_outdated(context.now, context.state) {
            return;
        }
        let map = context.state.map();
        let discard = map.map(|map| self.liveness.unneeded_disks(context.now, heartbeat, map));
        let mut discard = discard.unwrap_or_default();
        if let Some(layout) = &context.state.layout {
            discard.retain(|&group| layout.knows_disk(heartbeat.server.id, group));
        }
        let reply = HeartbeatReply {
            incarnation: heartbeat.incarnation,
            map_version: context.state.map_version(),
            vacate: self.pending_orders.vacating() == Some(heartbeat.server.id)
                || self.vacating.contains_key(&heartbeat.server.id),
            discard,
            stop: map.and_then(|map| self.waves.stop(context.now, heartbeat, map, &self.liveness)),
        };
        let has_news = reply.vacate || reply.stop.is_some() || !reply.discard.is_empty();
        if heartbeat.wants_reply || has_news {
            context.send(heartbeat.server.id, PeerMessage::HeartbeatReply(reply));
        }
    }

    /// The server with the later map gets no reply, and turns to other hosts. If this leader then
    /// counted as up, nobody would know why it decides nothing.
    fn recall_later_map(&self, context: &mut Context<'_>) {
        if let Some((server, _)) = self.later_map
            && context.now < self.outdated_until
            && self.outdated_until - context.now <= SILENCE / 2
        {
            context.send(server, PeerMessage::CoordinatorLeads);
        }
    }

    /// A silent server may have missed the election, or have lost its map and know no present host.
    /// `huddle init` relies on how soon such a server is greeted.
    fn greet_silent(&mut self, context: &mut Context<'_>, map: &Map) {
        if context.now >= self.next_greeting {
            self.next_greeting = context.now + HEARTBEAT_INTERVAL;
            let silent = self.liveness.silent(context.now, map, SILENCE);
            let Some(me) = map.server(context.config.me) else { return };
            for server in silent {
                let greeting =
                    PeerMessage::Greeting { server: me.clone(), map_version: map.version };
                context.send(server, greeting);
            }
            // Its heartbeats may be going to a former leader. This is in time to end that.
            for server in self.liveness.silent(context.now, map, SILENCE / 2) {
                context.send(server, PeerMessage::CoordinatorLeads);
            }
        }
    }

    fn finish_cycle(&mut self, context: &mut Context<'_>) {
        self.bids.finish_cycle(context.now, context.state, context.outputs);
        self.pending_orders.cycle_committed(context.state.map().map(Arc::as_ref), context.outputs);
        if self.pending_orders.has_waiting() {
            self.schedule_cycle_soon();
        }
    }
}
