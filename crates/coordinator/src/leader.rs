//! The leader's work: it gathers its inputs in memory, and holds rounds.
//!
//! A round reads the committed state and proposes at most one entry. The next round waits until
//! that entry is applied. Nothing here outlives the term.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_replica::Position;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Echo, Heartbeat, Order, Overview, Report};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::{
    CellId, CellStage, ConnectionId, Group, Map, RequestId, Seats, ServerId, Time, probe,
};

use crate::bids::{self, Bids};
use crate::layout::{self, Draft, Layout};
use crate::orders::{Objection, Survey};
use crate::permits::Posting;
use crate::roster::Roster;
use crate::state::{Round, State};
use crate::{Config, HEARTBEAT_INTERVAL, SILENCE};

/// The least time between rounds. Whatever arrives meanwhile shares one entry.
const ROUND_GAP_MIN: Duration = Duration::from_millis(100);
/// A round may owe every cell a directive, so more cells get longer rounds.
const ROUND_GAP_PER_CELL: Duration = Duration::from_micros(750);
/// Every server must be sent each new map. So slots' new homes, which can wait, are gathered for
/// this long for each server.
const HOMES_GAP_PER_SERVER: Duration = Duration::from_millis(4);
/// While permits cool, the clock is logged this often, so that a new leader loses little of it.
const CLOCK_LOG_INTERVAL: Duration = Duration::from_secs(2);
/// How long an order may wait for its objection to pass.
const ORDER_PATIENCE: Duration = Duration::from_secs(3);
const ORDERS_MAX: usize = 64;

/// What the leader borrows for one call.
pub(crate) struct Context<'a> {
    pub now: Time,
    /// Whether the replica holds its lease, so that no later leader can exist.
    pub leased: bool,
    pub seats: Seats,
    pub config: &'a Config,
    pub state: &'a State,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Context<'_> {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        self.outputs.push_back(Output::Peer(to, message));
    }
}

struct Pending {
    connection: ConnectionId,
    id: RequestId,
    order: Order,
    deadline: Time,
}

impl Pending {
    fn answer(&self, result: Result<(), String>) -> Output {
        Output::Notice(self.connection, Notice::Ordered { id: self.id, result })
    }

    fn turn_away(&self, leader: Option<ServerId>) -> Output {
        Output::Notice(self.connection, Notice::NotLeader { id: Some(self.id), leader })
    }
}

pub(crate) struct Leader {
    term: u64,
    elected_at: Time,
    /// The replicated clock's reading at `elected_at`.
    elected_clock: Time,
    roster: Roster,
    bids: Bids,
    orders: Vec<Pending>,
    /// The orders that the round in flight carries out.
    obeyed: Vec<Pending>,
    /// The servers that waiting orders want out of their cells.
    vacating: BTreeSet<ServerId>,
    /// The index of the round in flight.
    in_flight: Option<u64>,
    last_round: Time,
    next_round: Time,
    round_gap: Duration,
    next_homes: Time,
    next_greeting: Time,
}

impl Leader {
    pub fn new(now: Time, term: u64, state: &State, outputs: &mut VecDeque<Output>) -> Self {
        let servers = state.map().into_iter().flat_map(|map| &map.servers);
        outputs
            .extend(servers.map(|server| Output::Peer(server.id, PeerMessage::CoordinatorLeads)));
        Self {
            term,
            elected_at: now,
            elected_clock: state.permits.clock(),
            roster: Roster::new(now),
            bids: Bids::default(),
            orders: Vec::new(),
            obeyed: Vec::new(),
            vacating: BTreeSet::new(),
            in_flight: None,
            last_round: now,
            next_round: now + HEARTBEAT_INTERVAL,
            round_gap: ROUND_GAP_MIN,
            next_homes: now,
            next_greeting: now + SILENCE,
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn poll_timeout(&self) -> Time {
        if self.in_flight.is_some() { Time::NEVER } else { self.next_round }
    }

    pub fn overview(&self, now: Time, state: &State) -> Overview {
        let silent = state.map().map(|map| self.roster.silent(now, map, SILENCE));
        Overview {
            moved_total: state.permits.moved_total(),
            moved_last_minute: state.permits.cooling(self.clock(now)),
            permits_outstanding: state.permits.outstanding(),
            reports: self.bids.reports().cloned().collect(),
            silent: silent.unwrap_or_default(),
        }
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context<'_>, heartbeat: Heartbeat) {
        self.echo(context, &heartbeat);
        self.roster.record(context.now, heartbeat, context.state.map().map(Arc::as_ref));
        if self.roster.has_unlisted() {
            self.hurry();
        }
    }

    pub fn handle_report(&mut self, context: &mut Context<'_>, from: ServerId, report: Report) {
        let (cell, state) = (report.cell, context.state);
        let Some(entry) = state.map().and_then(|map| map.cell(cell)) else { return };
        if entry.stage == CellStage::Removed || !entry.seats.servers.contains(&from) {
            return;
        }
        let account = state.permits.account(cell);
        let last = self.bids.recent(context.now, cell);
        if bids::wants_permits(&report)
            || entry.stage != CellStage::Active
            || account.reported(report.moved_total, report.returned_total) != account
            || last.is_none_or(|last| last.slots != report.slots)
        {
            self.hurry();
        }
        self.bids.record(context.now, from, report);
        context.outputs.extend(self.bids.answer(cell, state));
    }

    pub fn handle_order(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        id: RequestId,
        order: Order,
    ) {
        let pending = Pending { connection, id, order, deadline: context.now + ORDER_PATIENCE };
        if context.state.layout.is_none() {
            context.outputs.push_back(pending.answer(Err("the cluster isn't founded yet".into())));
        } else if self.orders.len() >= ORDERS_MAX {
            context.outputs.push_back(pending.answer(Err("too many orders are waiting".into())));
        } else {
            self.orders.push(pending);
            self.hurry();
        }
    }

    /// Holds a round if one is due, and returns what is to be proposed.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Round> {
        let (now, state) = (context.now, context.state);
        if self.in_flight.is_some() || now < self.next_round {
            return None;
        }
        (self.last_round, self.next_round) = (now, now + HEARTBEAT_INTERVAL);
        // A leader that was paused finds everyone silent, and must first learn whether it leads.
        if !context.leased {
            self.hurry();
            return None;
        }
        let Some(committed) = &state.layout else {
            let layout = self.found(context)?;
            return Some(Round { posting: Posting::default(), layout: Some(layout) });
        };
        self.round_gap = ROUND_GAP_MIN.max(ROUND_GAP_PER_CELL * self.bids.reports().count() as u32);
        self.greet_silent(context, &committed.map);
        let draft = self.redraft(context, committed);
        let clock = self.clock(now);
        let posting = self.bids.hold_round(now, clock, &draft.map, &state.permits);
        let logged = state.permits.clock();
        let clock_is_due =
            state.permits.cooling(logged) > 0 && clock - logged >= CLOCK_LOG_INTERVAL;
        let layout = finish_draft(draft, committed);
        if layout.is_none() && posting.accounts.is_empty() && !clock_is_due {
            self.finish_round(context);
            return None;
        }
        Some(Round { posting, layout })
    }

    /// Notes where the round went in the log, if it did.
    pub fn proposed(&mut self, position: Option<Position>, outputs: &mut VecDeque<Output>) {
        self.in_flight = position.map(|position| position.index);
        if position.is_none() {
            outputs.extend(self.obeyed.drain(..).map(|pending| pending.turn_away(None)));
        }
    }

    pub fn applied(&mut self, context: &mut Context<'_>, index: u64, map_before: Option<&Map>) {
        if self.in_flight.take_if(|in_flight| *in_flight == index).is_none() {
            return;
        }
        if let Some(map) = context.state.map() {
            for server in concerned(map_before, map) {
                context.send(server, PeerMessage::Map(Arc::clone(map)));
            }
        }
        self.finish_round(context);
    }

    pub fn step_down(self, successor: Option<ServerId>, outputs: &mut VecDeque<Output>) {
        if self.in_flight.is_some() {
            probe::hit("coordinator: deposed with a round in flight");
        }
        let unknown = "the coordinator changed leaders: the order may or may not be carried out";
        outputs.extend(self.obeyed.iter().map(|pending| pending.answer(Err(unknown.into()))));
        outputs.extend(self.orders.iter().map(|pending| pending.turn_away(successor)));
    }

    /// The replicated clock: see `permits`.
    fn clock(&self, now: Time) -> Time {
        self.elected_clock + (now - self.elected_at)
    }

    fn hurry(&mut self) {
        self.next_round = self.next_round.min(self.last_round + self.round_gap);
    }

    /// An echo lets a new cell bootstrap, so it must describe the present: hence the lease.
    fn echo(&self, context: &mut Context<'_>, heartbeat: &Heartbeat) {
        if !context.leased {
            return;
        }
        let map = context.state.map();
        let discard = map.map(|map| self.roster.needless_disks(context.now, heartbeat, map));
        let echo = Echo {
            life: heartbeat.life,
            map_version: context.state.map_version(),
            vacate: self.vacating.contains(&heartbeat.server.id),
            discard: discard.unwrap_or_default(),
        };
        if heartbeat.wants_echo || echo.vacate || !echo.discard.is_empty() {
            context.send(heartbeat.server.id, PeerMessage::Echo(echo));
        }
    }

    /// A silent server may have missed the election, or have lost its map and know no present host.
    fn greet_silent(&mut self, context: &mut Context<'_>, map: &Map) {
        if context.now >= self.next_greeting {
            self.next_greeting = context.now + SILENCE;
            let silent = self.roster.silent(context.now, map, SILENCE);
            let Some(me) = map.server(context.config.me) else { return };
            for server in silent {
                let greeting =
                    PeerMessage::Greeting { server: me.clone(), map_version: map.version };
                context.send(server, greeting);
                context.send(server, PeerMessage::CoordinatorLeads);
            }
        }
    }

    fn found(&self, context: &Context<'_>) -> Option<Layout> {
        // A server with a map belongs to a cluster whose coordinator lost all three disks. Founding
        // it again would start empty cells in the place of full ones.
        if self.roster.heartbeats().any(|beat| beat.map_version > 0) {
            probe::hit("coordinator: refused to found a cluster twice");
            return None;
        }
        let servers: Vec<_> = self.roster.heartbeats().map(|beat| beat.server.clone()).collect();
        let founders = context.config.founders.max(3);
        let registered = |host: &ServerId| servers.iter().any(|server| server.id == *host);
        let complete = servers.len() >= founders && context.seats.servers.iter().all(registered);
        let settings = context.config.settings.clone();
        complete.then(|| Layout::found(servers, founders, context.seats, settings))
    }

    fn redraft<'a>(&mut self, context: &mut Context<'_>, committed: &'a Layout) -> Draft<'a> {
        let mut draft = Cow::Borrowed(committed);
        for server in self.roster.take_unlisted() {
            draft.to_mut().register(server);
        }
        let homes_are_due = context.now >= self.next_homes;
        for report in self.bids.reports() {
            if homes_are_due && layout::follow_slots(&mut draft, report) {
                let servers = committed.map.servers.len() as u32;
                self.next_homes = context.now + HOMES_GAP_PER_SERVER * servers;
            }
            layout::follow_stage(&mut draft, report);
        }
        self.obey_orders(context, &mut draft);
        if let Some(span) = context.config.replace_after {
            let survey = Survey { now: context.now, roster: &self.roster, bids: &self.bids };
            survey.replace_silent(&mut draft, span.max(SILENCE));
        }
        draft
    }

    fn obey_orders(&mut self, context: &mut Context<'_>, draft: &mut Draft<'_>) {
        let now = context.now;
        let survey = Survey { now, roster: &self.roster, bids: &self.bids };
        let mut vacating = BTreeSet::new();
        for pending in std::mem::take(&mut self.orders) {
            // One server at a time, lest two of one cell stop serving for the same spare.
            if matches!(pending.order, Order::Replace(_)) && !vacating.is_empty() {
                self.orders.push(pending);
                continue;
            }
            let overdue = now >= pending.deadline;
            match survey.obey(draft, &pending.order, overdue) {
                Ok(()) => self.obeyed.push(pending),
                Err(Objection::NotYet(_)) if !overdue => self.orders.push(pending),
                Err(Objection::Never(reason) | Objection::NotYet(reason)) => {
                    context.outputs.push_back(pending.answer(Err(reason)));
                }
                Err(Objection::Occupied(server)) => {
                    vacating.insert(server);
                    self.orders.push(pending);
                }
            }
        }
        self.vacating = vacating;
        for heartbeat in self.vacating.iter().filter_map(|&server| self.roster.alive(now, server)) {
            self.echo(context, heartbeat);
        }
        if !self.orders.is_empty() {
            self.hurry();
        }
    }

    fn finish_round(&mut self, context: &mut Context<'_>) {
        self.bids.finish_round(context.state, context.outputs);
        context.outputs.extend(self.obeyed.drain(..).map(|pending| pending.answer(Ok(()))));
    }
}

/// The layout to log, if it differs from the committed one. A changed map gets the next version.
fn finish_draft(draft: Draft<'_>, committed: &Layout) -> Option<Layout> {
    let Cow::Owned(mut layout) = draft else { return None };
    if layout.map != committed.map {
        layout.map_mut().version += 1;
    }
    (layout != *committed).then_some(layout)
}

/// The servers that should hear of a new map at once. The rest get it at their next heartbeat.
fn concerned(before: Option<&Map>, after: &Map) -> BTreeSet<ServerId> {
    let Some(before) = before.filter(|before| before.settings == after.settings) else {
        return after.servers.iter().map(|server| server.id).collect();
    };
    let cells = (0..).map(CellId).take(after.cells.len());
    let changed_cells =
        cells.filter(|&cell| before.cell(cell) != after.cell(cell)).map(Group::Cell);
    let changed_hosts = (before.coordinator != after.coordinator).then_some(Group::Coordinator);
    let seats =
        changed_cells.chain(changed_hosts).flat_map(|it| [before.seats(it), after.seats(it)]);
    seats.flatten().flat_map(|seats| seats.servers).collect()
}
