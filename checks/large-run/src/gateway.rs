//! The shell around a router, after `huddle-client`'s. Its clients and an operator call the router directly.
//!
//! A turn reads the clock once, takes all that has come and is due, advances the router, and sends.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_router::{Options, Output, Port, Router};
use huddle_wire::codec::Message;
use huddle_wire::data::{Reply, RequestBody, Stamp};
use huddle_wire::{RouterId, ServerId};
use rustc_hash::FxHashMap;

use crate::Run;
use crate::clients::Clients;
use crate::delays::{Delays, micros};
use crate::hardware::{Core, Side};
use crate::machine::{Address, Connection, Kind, Network, Packet, Process};
use crate::operator::Operator;
use crate::server::decode;
use crate::timeline::Counts;

pub(crate) struct Gateway<'a> {
    run: &'a Run<'a>,
    address: Address,
    core: Core,
    /// None until it has a map.
    router: Option<Router>,
    clients: Clients<'a>,
    operator: Operator<'a>,
    inbox: VecDeque<Packet>,
    /// Each with whether it has opened.
    connections: FxHashMap<(ServerId, Port), (Connection, bool)>,
    last_serial: u32,
    timeout: Time,
    reported: (Duration, huddle_router::Counters),
}

impl<'a> Gateway<'a> {
    pub fn new(run: &'a Run<'a>, address: Address, core: Core) -> Self {
        let number = (address - run.layout.servers) as usize;
        Self {
            run,
            address,
            core,
            router: None,
            clients: Clients::new(run, number),
            operator: Operator::new(run, number),
            inbox: VecDeque::new(),
            connections: FxHashMap::default(),
            last_serial: 0,
            timeout: Time::ZERO,
            reported: Default::default(),
        }
    }

    fn take(&mut self, now: Time, packet: Packet) {
        let Packet { from, kind, frame, mut delays, at, .. } = packet;
        let (Kind::Frame(connection) | Kind::Open(connection) | Kind::Close(connection)) = kind
        else {
            unreachable!("only servers are peers")
        };
        let (server, port) = (ServerId(from), connection.port());
        delays.computing += self.pay_for(&frame);
        if connection.is_operators() {
            if let Some(map) = self.operator.handle_notice(decode(frame)) {
                let id = RouterId(self.operator.draw_id());
                // As a gateway sets them, since its connections wait for their batches.
                let options = Options {
                    sheds_backlog: false,
                    keys_in_flight_max: usize::MAX,
                    write_bytes_max: usize::MAX,
                    ..Options::default()
                };
                self.router.get_or_insert_with(|| Router::new(id, options, map, now));
            }
            return;
        }
        let current = self.connections.get_mut(&(server, port)).filter(|it| it.0 == connection);
        let (Some(router), Some((_, is_open))) = (&mut self.router, current) else { return };
        match (kind, port) {
            (Kind::Open(_), _) => {
                *is_open = true;
                router.handle_connected(now, server, port);
            }
            (Kind::Close(_), _) => {
                self.connections.remove(&(server, port));
                router.handle_closed(now, server, port);
            }
            (_, Port::Peer) => router.handle_notice(now, server, decode(frame)),
            (_, Port::Data) => {
                let reply: Reply = decode(frame);
                if let Some(path) = router.ticket_of(reply.id).and_then(|it| self.clients.path(it))
                {
                    path.note_reply(
                        now,
                        reply.id,
                        Delays { gateway_queue: micros(now - at), ..delays },
                    );
                }
                router.handle_reply(now, server, reply);
            }
        }
    }

    fn carry_out(&mut self, now: Time, output: Output, network: &mut Network) {
        let router = self.router.as_mut().expect("it gave the output");
        let open = |end| self.connections.get(&end).filter(|it| it.1).map(|it| it.0);
        match output {
            Output::Connect(server, port) => {
                self.last_serial += 1;
                let connection = Connection::new(self.address, port, self.last_serial);
                self.connections.insert((server, port), (connection, false));
                self.send(network, server, Kind::Open(connection), Bytes::new());
            }
            Output::Close(server, port) => {
                if let Some((connection, _)) = self.connections.remove(&(server, port)) {
                    self.send(network, server, Kind::Close(connection), Bytes::new());
                }
            }
            Output::Request(server, mut request) => {
                let Some(connection) = open((server, Port::Data)) else {
                    return router.handle_unsent(now, request.id);
                };
                if let RequestBody::Read(read) = &request.body
                    && let Some(path) =
                        router.ticket_of(request.id).and_then(|it| self.clients.path(it))
                {
                    path.note_request(
                        now,
                        request.id,
                        read.repeat.is_some() || read.as_of.is_some(),
                    );
                }
                request.sent = Stamp::of(now);
                self.send(network, server, Kind::Frame(connection), request.to_bytes());
            }
            Output::Control(server, control) => {
                if let Some(connection) = open((server, Port::Peer)) {
                    self.send(network, server, Kind::Frame(connection), control.to_bytes());
                }
            }
            Output::Answered(ticket, answered) if self.operator.awaits(ticket) => {
                self.operator.order_moves(ticket, &answered, router.map());
            }
            Output::Answered(ticket, answered) => self.clients.end_query(now, ticket, &answered),
            Output::Refused(ticket) => {
                self.operator.forget(ticket);
                self.clients.note_refusal(now, ticket);
            }
            Output::Committed(ticket, ended, _) => {
                self.clients.end_write(now, ticket, ended.is_ok())
            }
            _ => {}
        }
    }

    /// Receives or sends it, and says how many microseconds that took.
    fn pay_for(&mut self, frame: &Bytes) -> u32 {
        micros(self.core.work(self.run.options.prices.in_process(Side::Gateways, frame.len())))
    }

    fn send(&mut self, network: &mut Network, to: ServerId, kind: Kind, frame: Bytes) {
        let began = network.turn_began();
        let waited = self.core.now - began;
        let computing = self.pay_for(&frame);
        let delays = Delays { computing: computing + micros(waited), ..Delays::default() };
        network.send(self.core.now, (self.address, to.0), kind, frame, delays);
    }
}

impl Process for Gateway<'_> {
    fn receive(&mut self, packet: Packet) {
        self.inbox.push_back(packet);
    }

    fn next_turn(&self) -> Time {
        self.inbox.front().map_or(self.timeout, |it| it.at.min(self.timeout)).max(self.core.now)
    }

    fn take_turn(&mut self, now: Time, network: &mut Network) {
        if !self.core.wake(now) {
            return;
        }
        let prices = self.run.options.prices;
        // Time must pass in every turn.
        self.core.work(prices.turn.max(1).into());
        while let Some(packet) = self.inbox.pop_front_if(|it| it.at <= now) {
            self.take(now, packet);
        }
        if let Some(router) = &mut self.router {
            let commands = self.clients.begin_due(now, router);
            self.operator.follow_queries(now, self.clients.queries_offered, router);
            self.core.work(commands * u64::from(prices.command));
            router.advance(now);
        }
        while let Some(output) = self.router.as_mut().and_then(Router::poll_output) {
            self.carry_out(now, output, network);
        }
        self.timeout = match &self.router {
            Some(router) => router.poll_timeout().min(self.clients.next_due()),
            None => self.operator.seek_cluster(now),
        };
        while let Some((server, control)) = self.operator.outbox.pop_front() {
            let kind = Kind::Frame(Connection::of_operator(self.address));
            self.send(network, server, kind, control.to_bytes());
        }
    }

    fn report(&mut self, now: Time, network_work: Duration) {
        let counters = self.router.as_ref().map(Router::counters).unwrap_or_default();
        let (worked, before) = std::mem::replace(&mut self.reported, (self.core.worked, counters));
        let mut counts = Counts::default();
        counts.add_router(&before, &counters);
        let mut timeline = self.run.timeline();
        timeline.add_process(
            now,
            Side::Gateways,
            self.address,
            &counts,
            0,
            [self.core.worked - worked, network_work],
        );
        self.clients.report(now, &mut timeline);
    }
}
