//! The simulated shell of a router: it feeds a production `Router`, and carries out what it asks.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::Time;
use huddle_router::{Output, Port, Router};
use huddle_wire::control::Notice;
use huddle_wire::{RouterId, ServerId};
use rand::Rng;

use crate::checks::{Checked, Promise, Violation, ensure};
use crate::network::{Process, ToRouter, ToServer};
use crate::siblings::Woken;
use crate::world::{Clock, Event, MILLISECOND, Micros, World};

/// A router that takes this many turns at one instant is spinning.
const TURNS_MAX: u32 = 100;

pub(crate) struct RouterHost {
    /// None while the process is down.
    pub router: Option<Router>,
    pub paused_until: Micros,
    /// Its open links, and those that it is opening.
    pub links: BTreeMap<(ServerId, Port), usize>,
    pub clock: Clock,
    pub woken: Arc<Woken>,
    wake_at: Option<Micros>,
}

impl RouterHost {
    pub fn new(clock: Clock) -> Self {
        let (links, woken) = Default::default();
        Self { router: None, paused_until: 0, links, clock, woken, wake_at: None }
    }
}

impl World {
    pub fn start_router(&mut self, router: usize) -> Checked {
        let family = self.family(router);
        if self.routers[router].router.is_some() || router != family[0] {
            return Ok(());
        }
        // It gets its map from any server, however old that server's is.
        let asked = &self.servers[self.random.random_range(0..self.servers.len())];
        let answer = asked.node.as_ref().and_then(|node| {
            Some((node.affiliation().cluster_id()?, node.map_for_routers()?.clone()))
        });
        let Some((cluster_id, map)) = answer else {
            self.schedule_within(200 * MILLISECOND, Event::Start(Process::Router(router)));
            return Ok(());
        };
        self.checks.identity.check_id("a router", cluster_id)?;
        let (id, options) = (RouterId(self.random.random()), self.scenario.routers[router].clone());
        let clock = self.routers[router].clock;
        let first = Router::new(id, options, map, clock.read(self.now));
        let common = Arc::clone(first.common());
        self.routers[router].router = Some(first);
        for &member in family.iter().filter(|_| family.len() > 1) {
            let host = &mut self.routers[member];
            let sibling = || Router::sibling(Arc::clone(&common));
            host.router.get_or_insert_with(sibling).set_waker(&Arc::clone(&host.woken).into());
            host.clock = clock;
        }
        family.into_iter().try_for_each(|member| self.run_router(member))
    }

    pub fn crash_router(&mut self, router: usize) {
        self.family(router).into_iter().for_each(|member| self.stop_router(member));
    }

    fn stop_router(&mut self, router: usize) {
        self.note(format_args!("router {router} crashes"));
        let host = &mut self.routers[router];
        (host.router, host.paused_until) = (None, 0);
        for link in std::mem::take(&mut host.links).into_values() {
            self.send_to_server(link, ToServer::Close);
        }
        self.abandon_operations(router);
        self.races.iter_mut().for_each(|it| it.abandon(router));
        self.flushes.iter_mut().for_each(|it| it.abandon(router, self.now));
        self.transactions.iter_mut().for_each(|it| it.abandon(router));
        self.schedule_within(500 * MILLISECOND, Event::Start(Process::Router(router)));
    }

    /// Gives a running router an input, and returns what that gave. [`Self::run_router`] must
    /// follow.
    pub fn give_router<T>(
        &mut self,
        router: usize,
        input: impl FnOnce(&mut Router, Time) -> T,
    ) -> Option<T> {
        let host = &mut self.routers[router];
        let running = host.router.as_mut().filter(|_| host.paused_until <= self.now)?;
        Some(input(running, host.clock.read(self.now)))
    }

    fn step_router(&mut self, router: usize, input: impl FnOnce(&mut Router, Time)) -> Checked {
        self.give_router(router, input);
        self.run_router(router)
    }

    /// Advances a router, and carries out what it asks. Says whether some request was left unsent.
    fn turn_router(&mut self, router: usize) -> Result<bool, Violation> {
        self.give_router(router, Router::advance);
        let mut unsent = Vec::new();
        while let Some(Some(output)) = self.give_router(router, |running, _| running.poll_output())
        {
            match output {
                // Its socket was full.
                Output::Request(server, request)
                    if self.should_inject(self.scenario.loss_odds / 4.0)
                        || self.is_blocked(router, server) =>
                {
                    unsent.push(request.id);
                }
                output => self.carry_out_for_router(router, output)?,
            }
        }
        self.give_router(router, |running, now| {
            unsent.iter().for_each(|&id| running.handle_unsent(now, id));
        });
        Ok(!unsent.is_empty())
    }

    /// Like the real shell, it goes on at the same instant while anything is unsent.
    pub fn run_router(&mut self, router: usize) -> Checked {
        let mut turns = 0;
        while self.turn_router(router)? {
            turns += 1;
            ensure(turns < TURNS_MAX, Promise::Rest, || format!("router {router} spins"))?;
        }
        let host = &self.routers[router];
        if let Some(at) = host.router.as_ref().and_then(|it| host.clock.when(it.poll_timeout())) {
            self.wake_router_at(router, at);
        }
        self.wake_siblings(router);
        Ok(())
    }

    pub fn wake_router_at(&mut self, router: usize, at: Micros) {
        let host = &mut self.routers[router];
        let at = at.max(self.now + 10).max(host.paused_until);
        if host.wake_at.is_none_or(|armed| at < armed) {
            host.wake_at = Some(at);
            self.schedule(at, Event::Wake(Process::Router(router)));
        }
    }

    fn carry_out_for_router(&mut self, router: usize, output: Output) -> Checked {
        let links = &mut self.routers[router].links;
        match output {
            Output::Connect(server, port) => {
                let link = self.open_link(router, server, port);
                let replaced = self.routers[router].links.insert((server, port), link);
                assert!(replaced.is_none(), "a router opens one connection to a port at a time");
            }
            Output::Close(server, port) => {
                if let Some(link) = links.remove(&(server, port)) {
                    self.send_to_server(link, ToServer::Close);
                }
            }
            Output::Request(server, request) => {
                let link = *links.get(&(server, Port::Data)).expect("requests go on open links");
                // A surge's queries share keys, so the observer couldn't tell them apart.
                if self.surge.is_none() {
                    self.checks.fanout.saw(router, server, &request)?;
                }
                let breaks = self.stall_write(link, &request);
                self.send_to_server(link, ToServer::Request(request));
                if breaks {
                    self.reset_link(link);
                }
            }
            Output::Control(server, control) => {
                let link = *links.get(&(server, Port::Peer)).expect("controls go on open links");
                self.send_to_server(link, ToServer::Control(control));
            }
            Output::Answered(..) | Output::Committed(..) | Output::Resolved(..)
                if self.transactions.is_some() =>
            {
                self.transaction_ended(router, output)?;
            }
            Output::Answered(..) | Output::Committed(..) | Output::Resolved(..)
                if self.flushes.is_some() =>
            {
                self.call_beside_flushes_ended(router, output)?;
            }
            Output::Answered(..) | Output::Committed(..) | Output::Resolved(..)
                if self.races.is_some() =>
            {
                self.race_ended(router, output)?;
            }
            Output::Answered(ticket, answered) if self.surge.is_some() => {
                self.end_surge_query(router, ticket, answered)?;
            }
            Output::Committed(ticket, ended, _) if self.surge.is_some() => {
                self.end_surge_call(router, ticket, ended.is_ok());
            }
            Output::Answered(ticket, answered) if self.commands.is_some() => {
                self.reads_answered(router, ticket, &answered)?;
            }
            Output::Committed(ticket, ended, _) if self.commands.is_some() => {
                self.commands_committed(router, ticket, ended)?
            }
            Output::Locked(ticket, locked, _) => self.guarded_locked(router, ticket, locked.ok()),
            Output::Resolved(ticket, _) if self.commands.is_some() => {
                self.commands_resolved(router, ticket)
            }
            Output::Answered(ticket, answered) => self.answered(router, ticket, &answered)?,
            Output::Refused(ticket) if self.surge.is_some() => {
                self.end_surge_call(router, ticket, false);
            }
            Output::Refused(ticket) if self.has_full_servers => self.refused(router, ticket)?,
            Output::Refused(_) => {
                return Err(Violation::new(Promise::Overload, "a light load was refused"));
            }
            Output::Listed(ticket, page) => self.listed(router, ticket, page)?,
            Output::Committed(ticket, ended, _) => self.committed(router, ticket, ended),
            // A flood's write that ended as unknown has counted as failed already.
            Output::Resolved(..) if self.surge.is_some() => {}
            Output::Resolved(ticket, resolution) => self.resolved(router, ticket, resolution),
        }
        Ok(())
    }

    pub fn wake_router(&mut self, router: usize) -> Checked {
        match self.routers[router].wake_at.take_if(|at| *at <= self.now) {
            Some(_) => self.run_router(router),
            None => Ok(()),
        }
    }

    pub fn deliver_to_router(&mut self, link: usize) -> Checked {
        let open = &self.network.links[link];
        let (router, from, server, port) = (open.router, open.server, open.id, open.port);
        if self.routers[router].links.get(&(server, port)) != Some(&link) {
            return Ok(());
        }
        if let Some(at) = self.stalled_until(Process::Server(from), Process::Router(router)) {
            self.schedule(at, Event::AtRouter(link));
            return Ok(());
        }
        let Some(what) = self.network.links[link].to_router.pop_front() else { return Ok(()) };
        self.note(format_args!("server {server} -> router {router}: {what:?}"));
        if matches!(what, ToRouter::Closed) {
            self.routers[router].links.remove(&(server, port));
        }
        self.step_router(router, |running, now| match what {
            ToRouter::Opened => running.handle_connected(now, server, port),
            ToRouter::Reply(reply) => running.handle_reply(now, server, reply),
            // So that routers but the first take themselves for one of many, and use relays.
            ToRouter::Notice(Notice::Subscribers(count)) => {
                running.handle_notice(now, server, Notice::Subscribers(count + 20 * router as u32))
            }
            ToRouter::Notice(notice) => running.handle_notice(now, server, notice),
            ToRouter::Closed => running.handle_closed(now, server, port),
        })
    }

    pub fn paused_until(&self, process: Process) -> Micros {
        match process {
            Process::Server(server) => self.servers[server].paused_until,
            Process::Router(router) => self.routers[router].paused_until,
        }
    }
}
