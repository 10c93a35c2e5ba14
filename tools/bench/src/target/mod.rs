//! The systems that can be measured, and each client's connection to one.
//!
//! Sending never waits: a connection takes the work, and drops it when it has ended.

mod bare;
mod direct;
mod link;
pub mod resp;

use std::rc::Rc;
use std::sync::Arc;

use huddle_client::{Client, Options};

use self::link::Link;
use self::resp::Awaited;
use crate::work::{Query, Writes};
use crate::{Endpoint, Usage};

/// What the clients talk to.
#[derive(Clone)]
pub enum Target {
    /// Huddle's gateways, with the clients dealt out among them.
    Gateways(Vec<Endpoint>),
    /// Huddle's servers, with a router in each client.
    Direct {
        /// Asked only for the cluster's totals.
        gateway: Endpoint,
        /// Servers' peer addresses.
        seeds: Vec<String>,
        /// The routers' options.
        options: Box<Options>,
        /// How many servers there are.
        server_count: usize,
    },
    /// Separate Redis servers. A query is one `MGET` for each that holds any of its items.
    Redis {
        /// The servers.
        servers: Vec<Endpoint>,
        /// Each item's position among them.
        placement: Arc<[u16]>,
    },
    /// A thread for each client that sends back as many bytes as the answer would have.
    BareSocket,
}

impl Target {
    pub(crate) async fn connect(&self, client_index: usize) -> anyhow::Result<Connection> {
        Ok(match self {
            Self::Gateways(gateways) => {
                let gateway = &gateways[client_index % gateways.len()];
                Connection::Gateway { reads: Link::open(gateway)?, writes: Link::open(gateway)? }
            }
            Self::Direct { seeds, options, .. } => {
                Connection::Direct(Client::connect(seeds, Options::clone(options)).await?)
            }
            Self::Redis { servers, placement } => Connection::Redis {
                links: servers.iter().map(Link::open).collect::<Result<_, _>>()?,
                placement: Arc::clone(placement),
            },
            Self::BareSocket => Connection::Bare(Link::open(&bare::listen()?)?),
        })
    }

    pub(crate) fn sockets_per_client(&self) -> usize {
        match self {
            Self::Gateways(_) | Self::BareSocket => 2,
            // One to each server for reads, and one to each cell for its feed.
            Self::Direct { server_count, .. } => server_count + server_count / 3,
            Self::Redis { servers, .. } => servers.len(),
        }
    }

    /// The servers that have the items between them, each by the Redis protocol.
    pub(crate) fn stores(&self) -> &[Endpoint] {
        match self {
            Self::Redis { servers, .. } => servers,
            _ => self.gateway().map_or(&[], std::slice::from_ref),
        }
    }

    /// Which of those has an item.
    pub(crate) fn store_of(&self, item: u32) -> usize {
        if let Self::Redis { placement, .. } = self { placement[item as usize].into() } else { 0 }
    }

    /// The gateway that takes operators' commands.
    pub(crate) fn gateway(&self) -> Option<&Endpoint> {
        match self {
            Self::Gateways(gateways) => gateways.first(),
            Self::Direct { gateway, .. } => Some(gateway),
            Self::Redis { .. } | Self::BareSocket => None,
        }
    }

    pub(crate) fn usage(&self) -> Option<Usage> {
        match self {
            Self::Gateways(gateways) => gateways.iter().find_map(|gateway| gateway.usage().ok()),
            Self::Direct { gateway, .. } => gateway.usage().ok(),
            Self::Redis { servers, .. } => {
                let hits = servers.iter().map(Endpoint::redis_hits);
                let served = (0..).zip(hits).filter_map(|(id, hits)| Some((id, hits.ok()?)));
                Some(Usage { items_served: served.collect(), ..Usage::default() })
            }
            Self::BareSocket => Some(Usage::default()),
        }
    }
}

/// One client's way to the target.
pub enum Connection {
    /// Replies come in order, so writes have their own link: a read must not wait for a disk.
    Gateway {
        reads: Link<Awaited>,
        writes: Link<Awaited>,
    },
    Direct(Client),
    Redis {
        links: Vec<Link<Awaited>>,
        placement: Arc<[u16]>,
    },
    Bare(Link<bare::Awaited>),
}

impl Connection {
    pub fn read(&self, mut query: Query) {
        match self {
            Self::Gateway { reads, .. } => resp::fetch(reads, Rc::new(query)),
            Self::Direct(client) => direct::read(client, query),
            Self::Redis { links, placement } => {
                let shares =
                    split(&mut query.expected, |expected| placement[expected.item as usize]);
                query.goes_to(shares.len() as u32);
                let query = Rc::new(query);
                for (server, positions) in shares {
                    resp::get_many(&links[server], Rc::clone(&query), positions);
                }
            }
            Self::Bare(link) => bare::read(link, query),
        }
    }

    pub fn write(&self, mut writes: Writes) {
        match self {
            Self::Gateway { writes: link, .. } => {
                let positions = 0..writes.drafts.len();
                resp::set_many(link, Rc::new(writes), positions);
            }
            Self::Direct(client) => direct::write(client, writes),
            Self::Redis { links, placement } => {
                let shares = split(&mut writes.drafts, |draft| placement[draft.item as usize]);
                let writes = Rc::new(writes);
                for (server, positions) in shares {
                    resp::set_many(&links[server], Rc::clone(&writes), positions);
                }
            }
            Self::Bare(link) => bare::write(link, writes),
        }
    }
}

/// Sorts `parts` by server, and says which positions each server has.
fn split<T>(parts: &mut [T], server: impl Fn(&T) -> u16) -> Vec<(usize, std::ops::Range<usize>)> {
    parts.sort_unstable_by_key(&server);
    let runs = parts.chunk_by(|left, right| server(left) == server(right));
    let mut end = 0;
    runs.map(|run| {
        end += run.len();
        (usize::from(server(&run[0])), end - run.len()..end)
    })
    .collect()
}
