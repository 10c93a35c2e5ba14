//! The simulated hand-over between a server's node and its reading threads.
//!
//! Reads are answered from the state that the node published last. The node may have taken further
//! inputs since, and in half of all pauses only its own thread stands still, while reads go on.

use std::collections::BTreeMap;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_node::{Arrival, Attempt, Node, Reader, Served};
use huddle_wire::RequestId;
use huddle_wire::data::{Request, RequestBody};

use crate::network::{Process, ToRouter, ToServer};
use crate::world::{Event, World};

/// In microseconds. The node may take further steps meanwhile.
const THREAD_DELAY_MAX: u64 = 300;

/// What the threads of one process share.
#[derive(Default)]
pub(crate) struct ReadingThreads {
    published: Option<Reader>,
    /// Only with the planted bug: what will be published at the next step.
    late: Option<Reader>,
    served: Vec<Served>,
    last_arrival: Arrival,
    /// The reads that wait for a check, each with its link.
    unchecked: Vec<(Arrival, usize, Request)>,
    /// Those whose check has ended. They are back on their links, until their thread runs.
    decided: BTreeMap<(usize, RequestId), Arrival>,
}

impl ReadingThreads {
    /// The node's part before it advances.
    pub fn collect(&mut self, node: &mut Node, now: Time) {
        self.served.drain(..).for_each(|served| node.handle_served(now, served));
        node.handle_arrivals(now, self.last_arrival);
    }

    /// The node's part before its output is sent.
    pub fn publish(&mut self, node: &mut Node) {
        self.published = match planted::is_on(Bug::PublishAfterSending) {
            true => std::mem::replace(&mut self.late, node.reader()),
            false => node.reader(),
        };
    }
}

impl World {
    /// Wakes the threads whose reads need wait no longer.
    pub fn wake_reading_threads(&mut self, server: usize) {
        let Some(threads) = &mut self.servers[server].reading_threads else { return };
        let last = threads.published.as_ref().map_or(threads.last_arrival, Reader::decided);
        let decided = Vec::from_iter(threads.unchecked.extract_if(.., |it| it.0 <= last));
        threads
            .decided
            .extend(decided.iter().map(|(arrival, link, it)| ((*link, it.id), *arrival)));
        for (_, link, request) in decided {
            if self.network.links[link].is_accepted {
                self.network.links[link].to_server.push_front(ToServer::Request(request));
                self.schedule_within(THREAD_DELAY_MAX, Event::AtServer(link));
            }
        }
    }

    /// Lets a reading thread answer the oldest request on a link, and says whether one did.
    pub fn answer_on_reading_thread(&mut self, link: usize) -> bool {
        let open = &self.network.links[link];
        let (router, server) = (open.router, open.server);
        let host = &self.servers[server];
        let is_paused = self.now < host.paused_until;
        let is_running = host.node.is_some() && !(is_paused && host.paused_until.is_multiple_of(2));
        let is_cut = self.is_cut(Process::Router(router), Process::Server(server));
        let (Some(threads), Some(ToServer::Request(request))) =
            (&host.reading_threads, open.to_server.front())
        else {
            return false;
        };
        let (Some(reader), RequestBody::Read(read)) = (&threads.published, &request.body) else {
            return false;
        };
        if !is_running
            || is_cut
            || !open.is_accepted
            || !reader.is_for(request, self.wall_clock_of(server).unwrap_or_default())
        {
            return false;
        }
        let name = (link, request.id);
        let arrival = threads.decided.get(&name).copied();
        let attempt = reader.answer(host.clock.read(self.now), request.id, read, arrival);
        let threads = self.servers[server].reading_threads.get_or_insert_default();
        threads.decided.remove(&name);
        let (reply, served) = match attempt {
            Attempt::Answered(reply, served) => (reply, served),
            Attempt::ForCell => {
                probe::hit("sim: a reading thread left a read to the node");
                return false;
            }
            Attempt::Unchecked => {
                let Some(ToServer::Request(request)) =
                    self.network.links[link].to_server.pop_front()
                else {
                    unreachable!("it was just seen")
                };
                threads.last_arrival.0 += 1;
                threads.unchecked.push((threads.last_arrival, link, request));
                self.wake_server_at(server, self.now + 1);
                return true;
            }
        };
        if is_paused {
            probe::hit("sim: a reading thread answered while the node stood still");
        }
        let request = self.network.links[link].to_server.pop_front();
        self.note(format_args!("router {router} -> a thread of server {server}: {request:?}"));
        self.servers[server].reading_threads.get_or_insert_default().served.push(served);
        let reply = self.add_load(reply);
        self.send_to_router(link, ToRouter::Reply(reply));
        true
    }
}
