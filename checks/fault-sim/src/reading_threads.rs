//! The simulated hand-over between a server's node and its reading threads.
//!
//! Reads are answered from the state that the node published last. The node may have taken further
//! inputs since, and in half of all pauses only its own thread stands still, while reads go on.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_node::{Node, Reader, Served};
use huddle_wire::data::RequestBody;

use crate::network::{Process, ToRouter, ToServer};
use crate::world::World;

/// What the threads of one process share.
#[derive(Default)]
pub(crate) struct ReadingThreads {
    published: Option<Reader>,
    /// Only with the planted bug: what will be published at the next step.
    late: Option<Reader>,
    served: Vec<Served>,
}

impl ReadingThreads {
    /// The node's part before it advances.
    pub fn collect(&mut self, node: &mut Node, now: Time) {
        self.served.drain(..).for_each(|served| node.handle_served(now, served));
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
        if !is_running || is_cut || !open.is_accepted || !reader.is_for(request) {
            return false;
        }
        let Some((reply, served)) = reader.answer(host.clock.read(self.now), request.id, read)
        else {
            probe::hit("sim: a reading thread left a read to the node");
            return false;
        };
        if is_paused {
            probe::hit("sim: a reading thread answered while the node stood still");
        }
        let request = self.network.links[link].to_server.pop_front();
        self.note(format_args!("router {router} -> a thread of server {server}: {request:?}"));
        self.servers[server].reading_threads.get_or_insert_default().served.push(served);
        let reply = self.add_copy_advice(reply);
        self.send_to_router(link, ToRouter::Reply(reply));
        true
    }
}
