//! Operators' questions and orders. They go to peer ports, apart from the router's connections.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::task::{Context, Waker};
use std::time::Duration;

use huddle_net::{Connection, Port};
use huddle_wire::control::{Control, Notice};
use huddle_wire::{Map, RequestId, Seats, ServerEntry, ServerId};
use tokio::time::{Instant, sleep, timeout};

use crate::dialer::Dialer;
use crate::lock;

/// A connection carries one question at a time, so one id serves for all.
pub(crate) const ID: RequestId = RequestId(0);
/// How long a server may take to accept a connection, or to answer a question that changes nothing.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const SEARCH_PAUSE: Duration = Duration::from_millis(100);

/// Why there is no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Silence {
    /// Nothing was done.
    NotAsked,
    /// It may have been done.
    NoAnswer,
}

pub(crate) struct Console {
    pub dialer: Dialer,
    /// At most one for each server.
    idle: Mutex<BTreeMap<ServerId, Connection>>,
    /// The server that last answered as each group's leader.
    leaders: Mutex<BTreeMap<Group, ServerId>>,
}

/// A Raft group, by the holders of its seats. The coordinator may sit exactly where a cell does.
type Group = ([ServerId; 3], bool);

impl Console {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, idle: Mutex::default(), leaders: Mutex::default() }
    }

    pub async fn ask(
        &self,
        server: &ServerEntry,
        control: &Control,
        patience: Duration,
    ) -> Result<Notice, Silence> {
        let mut connection = self.connect(server).await.ok_or(Silence::NotAsked)?;
        let exchange = async {
            connection.writer.send(control).await?;
            connection.reader.receive().await
        };
        let Ok(Ok(notice)) = timeout(patience, exchange).await else {
            return Err(Silence::NoAnswer);
        };
        lock(&self.idle).insert(server.id, connection);
        Ok(notice)
    }

    async fn connect(&self, server: &ServerEntry) -> Option<Connection> {
        let idle = lock(&self.idle).remove(&server.id);
        if let Some(mut connection) = idle
            && connection.reader.poll_frame(&mut Context::from_waker(Waker::noop())).is_pending()
        {
            return Some(connection);
        }
        let dialing = self.dialer.clone().dial(server.clone(), Port::Peer);
        timeout(ANSWER_TIMEOUT, dialing).await.ok()?.ok()
    }

    /// Looks for the leader of `seats` until `deadline`, and asks it. Each seat is tried at least
    /// once. `control` goes to a second server only if the first did nothing, or if it only reads.
    pub async fn ask_leader(
        &self,
        map: &Map,
        seats: Seats,
        control: &Control,
        patience: Duration,
        deadline: Instant,
    ) -> Result<Notice, Silence> {
        let changes = matches!(control, Control::Move { .. } | Control::Order { .. });
        let coordinates = matches!(control, Control::GetOverview { .. } | Control::Order { .. });
        let group = (seats.servers, coordinates);
        let mut next = lock(&self.leaders).get(&group).copied();
        loop {
            let mut untried = seats.servers.to_vec();
            while !untried.is_empty() {
                let id =
                    untried.remove(untried.iter().position(|&id| Some(id) == next).unwrap_or(0));
                let Some(server) = map.server(id) else { continue };
                // A paused server must be found out before it is given anything to do.
                let probe = Control::GetStatus { id: ID };
                if changes && self.ask(server, &probe, ANSWER_TIMEOUT).await.is_err() {
                    continue;
                }
                match self.ask(server, control, patience).await {
                    Ok(Notice::NotLeader { leader, .. }) => next = leader,
                    Ok(notice) => {
                        lock(&self.leaders).insert(group, id);
                        return Ok(notice);
                    }
                    Err(Silence::NoAnswer) if changes => return Err(Silence::NoAnswer),
                    Err(_) => {}
                }
            }
            if Instant::now() + SEARCH_PAUSE >= deadline {
                return Err(Silence::NotAsked);
            }
            sleep(SEARCH_PAUSE).await;
        }
    }
}
