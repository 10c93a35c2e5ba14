//! Notices that a whole domain, such as a zone, may have fallen silent.
//!
//! A router finds each silent server by a read that must be hedged. With a hundred of them, that would delay its queries
//! for seconds, and use up its budget of hedges. So once queries have found a few in one domain, it pings the rest.
//! Overload seldom sets this off, since it silences all domains alike.

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::data::{Read, ReadMode, RequestBody};

use super::Router;
use crate::health::in_flight::Purpose;
use crate::health::server::Link;
use crate::shared::Shared;

/// A domain is doubted if it has all of the last so many servers that queries found silent, and that still are.
/// Derived: among three domains, that happens by chance once in 243 times.
const SILENT_SERVERS: usize = 6;

impl Router {
    /// A query has just found `server` silent.
    pub(super) fn doubt_domain_of(&mut self, now: Time, server: ServerId) {
        let Shared { cluster, in_flight, counters, .. } = &mut self.shared;
        let (map, found) = (cluster.map().clone(), &mut self.found_silent);
        found.retain(|&it| it != server && cluster.server(it).is_silent());
        found.insert(0, server);
        found.truncate(SILENT_SERVERS);
        let domain_of = |id| map.server(id).map(|it| &it.domain).filter(|it| !it.is_empty());
        let Some(domain) = domain_of(server) else { return };
        let inside = found.iter().filter(|&&it| domain_of(it) == Some(domain));
        if inside.count() < SILENT_SERVERS {
            return;
        }
        probe::hit("router: a domain was doubted");
        cluster.silent_in_one_domain = std::mem::take(found);
        for entry in map.servers.iter().filter(|it| it.domain == *domain) {
            let server = cluster.server(entry.id);
            if server.link == Link::Open
                && server.reads_awaited == 0
                && let Some(seat) = cluster.seat_of(entry.id)
            {
                let ping = Read { mode: ReadMode::Witnessed, ..Read::sign_of_life() };
                let to = (seat.cell(), entry.id);
                in_flight.send(now, cluster, to, Purpose::Ping, RequestBody::Read(ping));
                counters.pings += 1;
            }
        }
    }
}
