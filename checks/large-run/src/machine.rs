//! One machine: its processes, each with a core, and one more core that all their packets pass.
//!
//! That core stands for the kernel and a tunnel. No process can see its queue. Nothing is lost between
//! running machines, and what one sends to another stays in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::founding::Sender;
use huddle_wire::{ConnectionId, Port};
use rand::rngs::SmallRng;

use crate::Options;
use crate::delays::Delays;
use crate::hardware::{self, Core, Prices, Side};

const GATEWAYS_ON_A_MACHINE: u32 = 4;

/// Names a process. The servers come first, by their ids, and then the gateways.
pub(crate) type Address = u32;

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub servers: u32,
    pub gateways: u32,
}

impl Layout {
    pub fn machines(self) -> usize {
        (self.servers + self.gateways.div_ceil(GATEWAYS_ON_A_MACHINE)) as usize
    }

    pub fn addresses_on(self, machine: usize) -> Range<Address> {
        let Some(beyond) = (machine as u32).checked_sub(self.servers) else {
            return machine as u32..machine as u32 + 1;
        };
        let first = self.servers + beyond * GATEWAYS_ON_A_MACHINE;
        first..(first + GATEWAYS_ON_A_MACHINE).min(self.servers + self.gateways)
    }

    pub fn machine_of(self, address: Address) -> usize {
        let beyond = address.checked_sub(self.servers);
        beyond.map_or(address, |it| self.servers + it / GATEWAYS_ON_A_MACHINE) as usize
    }
}

/// A gateway's connection to a server.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Connection(pub ConnectionId);

impl Connection {
    pub fn new(gateway: Address, port: Port, serial: u32) -> Self {
        let low = u64::from(serial) << 1 | u64::from(port == Port::Peer);
        Self(ConnectionId(u64::from(gateway) << 33 | low))
    }

    /// The one that is always open, and that isn't the router's.
    pub fn of_operator(gateway: Address) -> Self {
        Self::new(gateway, Port::Peer, 0)
    }

    pub fn is_operators(self) -> bool {
        self == Self::of_operator(self.gateway())
    }

    pub fn gateway(self) -> Address {
        (self.0.0 >> 33) as Address
    }

    pub fn port(self) -> Port {
        if self.0.0 & 1 == 1 { Port::Peer } else { Port::Data }
    }
}

pub(crate) enum Kind {
    /// A frame between servers.
    Peer(Sender),
    /// A frame on a connection, either way.
    Frame(Connection),
    /// Asks for a connection, or accepts it.
    Open(Connection),
    Close(Connection),
}

pub(crate) struct Packet {
    pub from: Address,
    pub to: Address,
    pub kind: Kind,
    pub frame: Bytes,
    /// Those of a reply include its request's.
    pub delays: Delays,
    /// When it reaches its machine, and from then on, its process.
    pub at: Time,
    /// Whether it is the first of its turn for that process. The others share its cost.
    is_first: bool,
    /// Its price in the network that has taken it in.
    pub price: u64,
}

/// A server or a gateway.
pub(crate) trait Process {
    /// The packet is there from its time on, which is no earlier than the last one's.
    fn receive(&mut self, packet: Packet);
    /// When it next has work, and a core for it.
    fn next_turn(&self) -> Time;
    fn take_turn(&mut self, at: Time, network: &mut Network);
    /// Adds the second that ends `now` to the timeline. The machine's first process is given the network's work in it.
    fn report(&mut self, now: Time, network_work: Duration);
}

/// A machine's side of the network.
pub(crate) struct Network {
    pub core: Core,
    layout: Layout,
    prices: Prices,
    side: Side,
    random: SmallRng,
    turn_began: Time,
    turn: u32,
    /// For each address, the last turn that sent to it, and when that arrives.
    last_sent: Vec<(u32, Time)>,
    /// With the machines that they are for.
    pub sent: Vec<(usize, Packet)>,
}

impl Network {
    pub fn turn_began(&self) -> Time {
        self.turn_began
    }

    /// Sends what the process has ready at `now`, and gives its price.
    pub fn send(
        &mut self,
        now: Time,
        (from, to): (Address, Address),
        kind: Kind,
        frame: Bytes,
        mut delays: Delays,
    ) -> u64 {
        let (last_turn, last_arrival) = self.last_sent[to as usize];
        let is_first = last_turn != self.turn;
        // A process runs ahead of its machine during a turn, and must not keep this core idle meanwhile.
        self.core.wake(self.turn_began);
        let price = self.prices.in_network(self.side, frame.len(), is_first);
        self.core.work(price);
        delays.network_queues += (self.core.now - now).as_micros() as u32;
        let latency =
            if is_first { hardware::latency(&mut self.random) } else { hardware::LATENCY_MIN };
        let at = (self.core.now.max(now) + latency).max(last_arrival);
        self.last_sent[to as usize] = (self.turn, at);
        let packet = Packet { from, to, kind, frame, delays, at, is_first, price };
        self.sent.push((self.layout.machine_of(to), packet));
        price
    }

    fn take_in(&mut self, packet: &mut Packet) {
        self.core.wake(packet.at);
        packet.price = self.prices.in_network(self.side, packet.frame.len(), packet.is_first);
        self.core.work(packet.price);
        packet.delays.network_queues += (self.core.now - packet.at).as_micros() as u32;
        packet.at = self.core.now;
    }
}

pub(crate) struct Machine<'a> {
    pub network: Network,
    first_address: Address,
    processes: Vec<Box<dyn Process + 'a>>,
    /// When each next has a turn.
    turns: Vec<Time>,
    /// Time, sender, the order of posting, and the place in `coming`. Senders post in their own order, so
    /// this one doesn't depend on threads.
    arrivals: BinaryHeap<Reverse<(Time, Address, u64, u32)>>,
    posted: u64,
    coming: Vec<Option<Packet>>,
    free_places: Vec<u32>,
    reported_work: Duration,
}

impl<'a> Machine<'a> {
    pub fn new(
        number: usize,
        layout: Layout,
        options: &Options,
        core: Core,
        processes: Vec<Box<dyn Process + 'a>>,
    ) -> Self {
        Self {
            network: Network {
                core,
                layout,
                prices: options.prices,
                side: if number < layout.servers as usize { Side::Servers } else { Side::Gateways },
                random: hardware::generator(options.seed, "latency", number),
                turn_began: Time::ZERO,
                turn: 0,
                last_sent: vec![(0, Time::ZERO); (layout.servers + layout.gateways) as usize],
                sent: Vec::new(),
            },
            first_address: layout.addresses_on(number).start,
            turns: processes.iter().map(|it| it.next_turn()).collect(),
            processes,
            arrivals: BinaryHeap::new(),
            posted: 0,
            coming: Vec::new(),
            free_places: Vec::new(),
            reported_work: Duration::ZERO,
        }
    }

    /// Takes a packet that is on its way here.
    pub fn post(&mut self, packet: Packet) {
        let place = self.free_places.pop().unwrap_or_else(|| {
            self.coming.push(None);
            self.coming.len() as u32 - 1
        });
        self.posted += 1;
        self.arrivals.push(Reverse((packet.at, packet.from, self.posted, place)));
        self.coming[place as usize] = Some(packet);
    }

    /// Does all that begins before `end`. Every packet that arrives by then must have been posted.
    pub fn run_until(&mut self, end: Time) {
        loop {
            let arrival = self.arrivals.peek().map_or(Time::NEVER, |it| it.0.0);
            let (turn, mut process) =
                self.turns.iter().copied().zip(0..).min().expect("it has one");
            if arrival.min(turn) >= end {
                return;
            } else if arrival <= turn {
                let Reverse((.., place)) = self.arrivals.pop().expect("it was just seen");
                let mut packet = self.coming[place as usize].take().expect("it was posted");
                self.free_places.push(place);
                self.network.take_in(&mut packet);
                process = (packet.to - self.first_address) as usize;
                self.processes[process].receive(packet);
            } else {
                (self.network.turn_began, self.network.turn) = (turn, self.network.turn + 1);
                self.processes[process].take_turn(turn, &mut self.network);
            }
            self.turns[process] = self.processes[process].next_turn();
        }
    }

    pub fn report(&mut self, now: Time) {
        let worked = self.network.core.worked;
        let mut work = worked - std::mem::replace(&mut self.reported_work, worked);
        self.processes.iter_mut().for_each(|it| it.report(now, std::mem::take(&mut work)));
    }
}
