//! Servers that have this cluster's name and another id, and call this server as one of their own.
//!
//! They show that two clusters claim this address, as after a second `huddle init`. A new router
//! that names no id may mean either. So it is refused while the other seems the larger: it has
//! servers that this cluster never had, or most of those that it has. One stray folder can't do that.
//! Those that are connected are hung up on, so that they call again and are told why.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::Time;
use huddle_net::{Caller, Hello, Welcome, contested_in};
use huddle_wire::founding::ClusterId;
use huddle_wire::{Map, ServerId};
use tokio::sync::Notify;

/// How long a call counts. Guessed: a server that is refused calls again within a second.
const CALL_MEMORY: Duration = Duration::from_secs(10);
/// The most callers that are remembered. Guessed.
const CALLERS_MAX: usize = 1024;
/// This many that the map doesn't list are a cluster. Derived: one alone serves nobody.
const UNLISTED_MIN: usize = 2;

#[derive(Default)]
pub struct Rivals {
    /// The last call of each.
    calls: BTreeMap<ServerId, (ClusterId, Time)>,
    /// Wakes its waiters at each call that leaves this server contested.
    pub contested: Rc<Notify>,
}

impl Rivals {
    /// Notes a caller of the peer port, and refuses it if it may mean another cluster.
    pub fn screen(
        &mut self,
        now: Time,
        hello: &Hello,
        me: &Welcome,
        map: &Map,
    ) -> Result<(), String> {
        self.calls.retain(|_, (_, called_at)| now - *called_at < CALL_MEMORY);
        let Some(ours) = me.cluster_id else { return Ok(()) };
        let means_me =
            hello.cluster.as_ref() == Some(&me.cluster) && hello.server == Some(me.server);
        match (hello.caller, hello.cluster_id) {
            (Caller::Server(caller), Some(theirs)) if theirs != ours => {
                if means_me && self.calls.len() < CALLERS_MAX {
                    self.calls.insert(caller, (theirs, now));
                }
                if self.check(ours, map).is_err() {
                    self.contested.notify_waiters();
                }
            }
            (Caller::Server(caller), _) => _ = self.calls.remove(&caller),
            (Caller::Router, None) => return self.check(ours, map),
            (Caller::Router, Some(_)) => {}
        }
        Ok(())
    }

    fn check(&self, ours: ClusterId, map: &Map) -> Result<(), String> {
        let mut clusters: BTreeMap<ClusterId, Vec<ServerId>> = BTreeMap::new();
        self.calls
            .iter()
            .for_each(|(&server, &(id, _))| clusters.entry(id).or_default().push(server));
        for (theirs, servers) in clusters {
            let unlisted = servers.iter().filter(|&&it| map.server(it).is_none()).count();
            if unlisted >= UNLISTED_MIN || 2 * (servers.len() - unlisted) > map.servers.len() {
                return Err(format!(
                    "{}, and server {} and \
                     others call it as part of {theirs}. Of the two, start the one that is wrong \
                     on new, empty folders, or give a gateway --cluster-id",
                    contested_in(ours),
                    servers[0]
                ));
            }
        }
        Ok(())
    }
}
