//! Asks the seeds for a map again, while the router can reach no cell, or a server keeps refusing its map.
//!
//! A router normally gets new maps from the servers in its old one. If all of those have moved or
//! been replaced, only the seeds, which may be names, still lead to the cluster.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use huddle_base::Time;
use huddle_router::Router;
use huddle_wire::Map;

use crate::dialer::Dialer;

/// Guessed: no more often than a router tries a cell that is down.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// The same for hundreds of routers, each of which is sent a large map by every seed. Guessed.
const CROWD_ATTEMPT_INTERVAL: Duration = Duration::from_secs(20);

type Attempt = Pin<Box<dyn Future<Output = Option<Arc<Map>>> + Send>>;

pub(crate) struct Rediscovery {
    dialer: Dialer,
    attempt: Option<Attempt>,
    next_attempt: Time,
    /// The version of the map that a server refused in the last interval.
    refused_version: Option<u64>,
}

impl Rediscovery {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, attempt: None, next_attempt: Time::ZERO, refused_version: None }
    }

    /// It needs no timer of its own, since a router that is cut off keeps retrying.
    pub fn poll(&mut self, now: Time, context: &mut Context, router: &mut Router) {
        if self.attempt.is_none() && now >= self.next_attempt {
            self.next_attempt =
                now + if router.is_in_crowd() { CROWD_ATTEMPT_INTERVAL } else { ATTEMPT_INTERVAL };
            let (server, map) = (router.take_disagreeing_server(), router.map().clone());
            let refused = std::mem::replace(&mut self.refused_version, server.map(|_| map.version));
            let refuser = server.filter(|_| refused == Some(map.version));
            if router.is_cut_off() || refuser.is_some() {
                self.attempt = Some(Box::pin(self.dialer.clone().rediscover(map, refuser)));
            }
        }
        let Some(attempt) = &mut self.attempt else { return };
        if let Poll::Ready(map) = attempt.as_mut().poll(context) {
            self.attempt = None;
            map.into_iter().for_each(|map| router.handle_map(now, map));
        }
    }
}
