//! Following the cluster's users and settings, and changing them.
//!
//! Invariant: no command reaches the cluster unless it was judged by users that the cluster has told of.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use huddle_admin::Order;
use huddle_client::{Client, Error};
use huddle_wire::Map;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Effect;
use huddle_wire::service::{Change, Service};
use tokio::time::{sleep, timeout};

use crate::gateway::Gateway;

/// How often the router's map is looked at. Guessed.
const INTERVAL: Duration = Duration::from_millis(100);
/// The pause before a host is asked again for a map that has a change. Guessed.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

const UNHEARD: &str = "the change is made, but too few servers have saved it. Until they have, a cell may evict \
    by the old setting, and a recovery may undo the change: start or replace any that is down, and repeat this";

impl Gateway {
    /// Follows the router's map, for as long as the process lives.
    pub async fn follow_service(&self, client: &Client) {
        loop {
            sleep(INTERVAL).await;
            self.learn_service(client.map());
        }
    }

    /// Takes up a map's users, unless it is an old one, and has the subscribers judged by them.
    pub fn learn_service(&self, map: Arc<Map>) {
        if self.passwords.known.learn(map).is_some() {
            self.channels.wake_subscribers();
        }
    }

    /// Has the cluster make these changes, and waits until this gateway knows of them.
    pub async fn change_service(&self, client: &Client, changes: Vec<Change>) -> Result<(), Error> {
        let before = self.passwords.known.map().unwrap_or_else(|| client.map());
        let result = huddle_admin::order(client, Order::Configure(changes.clone())).await;
        let is_conflict =
            matches!(&result, Err(Error::Refused(reason)) if reason == Service::CONFLICT);
        // Another change may have replaced these already. No map then shows them, and the time runs out.
        let shows_them = |map: &Map| match is_conflict {
            true => map.version > before.version,
            false => changes.iter().all(|change| map.service.has(change)),
        };
        let ask = async |host| loop {
            if let Ok(Notice::Map(map)) =
                client.ask_server(host, &Control::GetMap { known_version: 0 }).await
            {
                self.learn_service(map.clone());
                if map.version >= before.version && shows_them(&map) {
                    return Ok::<_, ()>(());
                }
            }
            sleep(RETRY_PAUSE).await;
        };
        if result.is_ok() || is_conflict {
            let hosts = before.coordinator.servers.into_iter().filter_map(|id| before.server(id));
            _ = timeout(self.deadline() / 3, select_ok(hosts.map(|host| Box::pin(ask(host)))))
                .await;
        }
        match result? {
            Effect::Done => Ok(()),
            _ => Err(Error::Unknown(UNHEARD.into())),
        }
    }
}
