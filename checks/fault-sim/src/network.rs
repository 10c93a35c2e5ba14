//! The simulated network.
//!
//! Between servers, messages are lost, repeated and reordered. A router's link to a server is a
//! connection: it may stall or break, but what arrives is in order, though a request may repeat.

use std::collections::{BTreeMap, VecDeque};

use huddle_router::Port;
use huddle_wire::ServerId;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Heading, Reply, Request};
use huddle_wire::founding::Sender;
use huddle_wire::peer::PeerMessage;
use rand::Rng;

use crate::surge::Queued;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Process {
    Server(usize),
    Router(usize),
}

#[derive(Default)]
pub(crate) struct Network {
    /// Until when nothing passes from the first process to the second.
    pub cuts: BTreeMap<(Process, Process), Micros>,
    /// Every link there has been. Its position is its connection id.
    pub links: Vec<Link>,
}

pub(crate) struct Link {
    pub router: usize,
    /// The machine, and the id with which it ran.
    pub server: usize,
    pub id: ServerId,
    pub port: Port,
    /// Whether the server's present incarnation has accepted it, and not seen it close.
    pub is_accepted: bool,
    /// When its requests in the server's queue will have their turns, and how long each will have waited.
    waits: VecDeque<(Micros, Micros)>,
    pub to_server: VecDeque<ToServer>,
    pub to_router: VecDeque<ToRouter>,
}

#[derive(Clone, Debug)]
pub(crate) enum ToServer {
    Open,
    Request(Request),
    /// One that has waited too long in its server's queue.
    OldRequest(Request),
    /// One that is refused unread.
    OverCutoff(Heading),
    Control(Control),
    Close,
}

#[derive(Debug)]
pub(crate) enum ToRouter {
    Opened,
    Reply(Reply),
    Notice(Notice),
    Closed,
}

impl World {
    fn latency(&mut self) -> Micros {
        self.random.random_range(20..=self.scenario.latency_max)
    }

    pub fn is_cut(&self, from: Process, to: Process) -> bool {
        self.network.cuts.get(&(from, to)).is_some_and(|&until| self.now < until)
    }

    /// When to try again to deliver along a link, if that can't be done now.
    pub fn stalled_until(&mut self, from: Process, to: Process) -> Option<Micros> {
        let cut_until = self.network.cuts.get(&(from, to)).copied().unwrap_or(0);
        let until = cut_until.max(self.paused_until(to));
        // It is looked at again soon, because the recovery phase may end a fault early.
        (self.now < until).then(|| until.min(self.now + 500 * MILLISECOND) + self.latency())
    }

    pub fn send_to_peer(&mut self, machine: usize, from: Sender, to: usize, message: PeerMessage) {
        let to = self.machine_reached(Process::Server(machine), to);
        let is_cut = self.is_cut(Process::Server(machine), Process::Server(to));
        // A foreign folder's map may name servers that don't exist.
        if is_cut || to >= self.servers.len() || self.should_inject(self.scenario.loss_odds) {
            return;
        }
        if !self.passes_filters(machine, from, to, &message)
            || self.is_waylaid((machine, to), &message)
            || self.would_warn((machine, to), &message)
        {
            return;
        }
        let Some(waylaid) = self.waylay(&message) else { return };
        let Some(plotted) = self.plotted_delay(machine, to, &message) else { return };
        let plotted =
            plotted + self.delay_of_stamps(machine, &message) + self.delay_of_looks(&message);
        let repeat = self.should_inject(self.scenario.repeat_odds).then(|| message.clone());
        for message in repeat.into_iter().chain([message]) {
            let is_delayed = self.should_inject(self.scenario.long_delay_odds);
            let delay = if is_delayed { self.random.random_range(0..3 * SECOND) } else { 0 };
            let at =
                self.now + waylaid + plotted + delay + self.latency() + self.network_delay(false);
            self.schedule(at, Event::Peer { from, to, message: Box::new(message) });
        }
    }

    pub fn open_link(&mut self, router: usize, id: ServerId, port: Port) -> usize {
        let (to_server, to_router) = (VecDeque::new(), VecDeque::new());
        let server = self.machine_reached(Process::Router(router), id.0 as usize);
        let link = self.network.links.len();
        self.network.links.push(Link {
            router,
            server,
            id,
            port,
            is_accepted: false,
            waits: VecDeque::new(),
            to_server,
            to_router,
        });
        self.send_to_server(link, ToServer::Open);
        link
    }

    pub fn send_to_server(&mut self, link: usize, what: ToServer) {
        let repeats =
            matches!(what, ToServer::Request(_)) && self.should_inject(self.scenario.repeat_odds);
        for what in repeats.then(|| what.clone()).into_iter().chain([what]) {
            let (what, delay) = match what {
                ToServer::Request(it) => {
                    let Queued { waited, delay, is_old, is_over_cutoff } =
                        self.join_queue(self.network.links[link].server, &it);
                    self.network.links[link].waits.push_back((self.now + delay, waited));
                    let heading = Heading { id: it.id, sent: it.sent, rank: it.rank };
                    match is_old {
                        _ if is_over_cutoff => (ToServer::OverCutoff(heading), delay),
                        true => (ToServer::OldRequest(it), delay),
                        false => (ToServer::Request(it), delay),
                    }
                }
                other => (other, 0),
            };
            self.network.links[link].to_server.push_back(what);
            let at = self.now + delay + self.delay_of_request() + self.latency();
            self.schedule(at, Event::AtServer(link));
        }
    }

    pub fn send_to_router(&mut self, link: usize, mut what: ToRouter) {
        if let ToRouter::Reply(reply) = &mut what {
            let waits = &mut self.network.links[link].waits;
            while waits.get(1).is_some_and(|&(turn_at, _)| turn_at <= self.now) {
                waits.pop_front();
            }
            reply.waited_millis = waits.front().map_or(0, |it| (it.1 / MILLISECOND) as u32);
            reply.cutoffs = self.cutoffs[self.network.links[link].server].cutoffs();
        }
        let delay = self.network_delay(matches!(what, ToRouter::Reply(_)));
        self.network.links[link].to_router.push_back(what);
        let at = self.now + delay + self.latency();
        self.schedule(at, Event::AtRouter(link));
    }

    /// Breaks a link. Replies on their way are lost, but requests may still arrive.
    pub fn reset_link(&mut self, link: usize) {
        self.network.links[link].to_router.clear();
        self.send_to_router(link, ToRouter::Closed);
        self.send_to_server(link, ToServer::Close);
    }
}
