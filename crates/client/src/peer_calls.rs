//! Single questions and orders to servers, and the search for a group's leader. The crate
//! `huddle-admin` builds on them, and applications have no need of them.
//!
//! They go to peer ports, apart from the router's connections, and each carries one request at a
//! time. A request that changes something is never sent again once a server may have acted on it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use huddle_net::{Connection, Port};
use huddle_router::{Found, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Order, Question};
use huddle_wire::{CellId, Map, RequestId, ServerEntry, ServerId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::dialer::Dialer;
use crate::{Client, Error, lock};

/// A connection carries one question at a time, so one id serves for all.
pub const REQUEST_ID: RequestId = RequestId(0);
/// How long a server may take to accept a connection, or to answer a question that changes nothing.
/// Guessed.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after no seat of a group turned out to lead. Guessed.
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// A move of scattered keys asks many servers, so many moves at once need many connections to
/// each. This many are kept for the next, for about this long. Guessed.
const IDLE_CONNECTIONS_MAX: usize = 64;
const IDLE_MAX: Duration = Duration::from_secs(2);
/// A server that answered this recently is not probed again. Guessed.
const RESPONSIVE_FOR: Duration = Duration::from_millis(20);
/// One that is making a change is probed this often. Guessed.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// It is given up after this long a silence. Derived: its group has long had another leader.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Why there is no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// Nothing was done.
    NotAsked,
    /// It may have been done.
    NoAnswer,
}

/// Where a key is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    /// The key, with its database, as cells know it.
    pub key: Bytes,
    /// The cell that owns it, or would if it were set now.
    pub cell: CellId,
    /// Whether it exists.
    pub exists: bool,
}

#[doc(hidden)]
impl Client {
    /// Asks one server a question that changes nothing.
    pub async fn ask_server(
        &self,
        server: &ServerEntry,
        control: &Control,
    ) -> Result<Notice, Unanswered> {
        self.inner.admin.ask(server, control, ANSWER_TIMEOUT).await
    }

    /// Asks the leader of `group`, which may take `wait_max` to answer. The search for it lasts until the
    /// client's deadline, unless the question is for an overview.
    pub async fn ask_leader(
        &self,
        group: huddle_wire::Group,
        control: &Control,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        let is_brief = matches!(control, Control::GetOverview { .. });
        let deadline = Instant::now() + if is_brief { Duration::ZERO } else { self.inner.deadline };
        let errand = Errand::Ask(control);
        self.inner.admin.ask_leader(|| self.map(), group, errand, wait_max, deadline).await
    }

    /// Gives the coordinator's leader an order, in the same way.
    pub async fn give_order(
        &self,
        order: &Order,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        let (group, errand) = (huddle_wire::Group::Coordinator, Errand::Give(order));
        let deadline = Instant::now() + self.inner.deadline;
        self.inner.admin.ask_leader(|| self.map(), group, errand, wait_max, deadline).await
    }

    /// A connection of the caller's own to a server's peer port.
    pub async fn dial(&self, server: ServerEntry) -> Option<Connection> {
        self.inner.admin.connect(&server).await
    }

    /// Why `server` has refused this client's calls, if it has since then.
    pub fn refusal(&self, server: ServerId, since: Instant) -> Option<String> {
        self.inner.admin.dialer.refusal(server, since)
    }

    /// Where each key is, confirmed by that cell.
    pub async fn find(&self, keys: Vec<Bytes>) -> Result<Vec<Located>, Error> {
        let answered = self.read(keys, Want::Presence).await?;
        let locate = |(key, found)| Located {
            key,
            cell: crate::answering_cell(&found),
            exists: matches!(found, Found::Present(_)),
        };
        Ok(answered.keys.to_vec().into_iter().zip(answered.found).map(locate).collect())
    }
}

/// What a leader is wanted for.
#[derive(Clone, Copy)]
enum Errand<'a> {
    Ask(&'a Control),
    Give(&'a Order),
}

pub(crate) struct AdminConnections {
    pub dialer: Dialer,
    /// Each server's unused connections, with when it last answered on each, oldest first.
    idle: Mutex<BTreeMap<ServerId, Vec<(Instant, Connection)>>>,
    /// The server that last answered as each group's leader.
    leaders: Mutex<BTreeMap<Group, ServerId>>,
}

/// A Raft group, by the holders of its seats. The coordinator may sit exactly where a cell does.
type Group = ([ServerId; 3], bool);

impl AdminConnections {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, idle: Mutex::default(), leaders: Mutex::default() }
    }

    pub async fn ask(
        &self,
        server: &ServerEntry,
        control: &Control,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        let mut connection = self.connect(server).await.ok_or(Unanswered::NotAsked)?;
        let exchanged = exchange(&mut connection, control, wait_max).await;
        let notice = exchanged.ok_or(Unanswered::NoAnswer)?;
        self.keep(server.id, connection);
        Ok(notice)
    }

    /// A change may take long, but a server that has fallen silent isn't waited for.
    async fn ask_while_it_runs(
        &self,
        server: &ServerEntry,
        control: &Control,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        let silence = async {
            let probe = Control::GetStatus { id: REQUEST_ID };
            let is_heard = || async {
                sleep(PROBE_INTERVAL).await;
                while self.ask(server, &probe, SILENCE_MAX).await.is_err() {
                    sleep(SEARCH_PAUSE).await;
                }
            };
            while timeout(SILENCE_MAX, is_heard()).await.is_ok() {}
        };
        tokio::select! {
            biased;
            answer = self.ask(server, control, wait_max) => answer,
            () = silence => Err(Unanswered::NoAnswer),
        }
    }

    fn keep(&self, server: ServerId, connection: Connection) {
        let (now, mut idle) = (Instant::now(), lock(&self.idle));
        let kept = idle.entry(server).or_default();
        let stale = kept.partition_point(|(answered_at, _)| now - *answered_at > IDLE_MAX);
        kept.drain(..stale.max((kept.len() + 1).saturating_sub(IDLE_CONNECTIONS_MAX)));
        kept.push((now, connection));
    }

    /// Whether the server is running. A paused one must be detected before it is given anything to
    /// do, or the outcome would be unknown.
    async fn is_responsive(&self, server: &ServerEntry) -> bool {
        let answered_at = lock(&self.idle).get(&server.id).and_then(|it| Some(it.last()?.0));
        answered_at.is_some_and(|at| at.elapsed() < RESPONSIVE_FOR)
            || self
                .ask(server, &Control::GetStatus { id: REQUEST_ID }, ANSWER_TIMEOUT)
                .await
                .is_ok()
    }

    async fn connect(&self, server: &ServerEntry) -> Option<Connection> {
        let idle = lock(&self.idle).get_mut(&server.id).and_then(Vec::pop);
        if let Some((_, mut connection)) = idle
            && connection.reader.poll_frame(&mut Context::from_waker(Waker::noop())).is_pending()
        {
            return Some(connection);
        }
        let dialing = self.dialer.clone().dial(server.clone(), Port::Peer);
        timeout(ANSWER_TIMEOUT, dialing).await.ok()?.ok()
    }

    /// Looks for the leader of `asked` until `deadline`, and asks it. Each seat is tried at least
    /// once. The errand goes to a second server only if the first did nothing, or if it only reads.
    async fn ask_leader(
        &self,
        latest_map: impl Fn() -> Arc<Map>,
        asked: huddle_wire::Group,
        errand: Errand<'_>,
        wait_max: Duration,
        deadline: Instant,
    ) -> Result<Notice, Unanswered> {
        use Errand::{Ask, Give};
        let moves = matches!(errand, Ask(Control::Move { .. } | Control::Copy { .. }));
        let changes = moves || matches!(errand, Give(_));
        let coordinates = matches!(errand, Ask(Control::GetOverview { .. }) | Give(_));
        let mut next = None;
        loop {
            // The client may learn meanwhile of a new address or holder, or that the cell is removed.
            let map = latest_map();
            let seats = map.seats(asked).ok_or(Unanswered::NotAsked)?;
            let group = (seats.servers, coordinates);
            next = next.or_else(|| lock(&self.leaders).get(&group).copied());
            let mut untried = seats.servers.to_vec();
            // Each server that doesn't lead, with the one that it follows.
            let mut followers = BTreeMap::new();
            while !untried.is_empty() {
                let id =
                    untried.remove(untried.iter().position(|&id| Some(id) == next).unwrap_or(0));
                let Some(server) = map.server(id) else { continue };
                if moves && !self.is_responsive(server).await {
                    continue;
                }
                // Those who ask for figures may give up before a silent server is passed over.
                let is_brief =
                    matches!(errand, Ask(Control::CountKeys { .. } | Control::GetOverview { .. }));
                if let Some(&other) = untried.first().filter(|_| is_brief) {
                    lock(&self.leaders).insert(group, other);
                }
                let answer = match errand {
                    Give(order) => {
                        self.give(server, Control::asking, order, wait_max, deadline).await
                    }
                    Ask(control) if moves => {
                        self.ask_while_it_runs(server, control, wait_max).await
                    }
                    Ask(control) => self.ask(server, control, wait_max).await,
                };
                match answer {
                    Ok(Notice::NotLeader { leader, .. }) => {
                        followers.insert(id, leader);
                        next = leader;
                    }
                    Ok(notice) => {
                        lock(&self.leaders).insert(group, id);
                        return Ok(notice);
                    }
                    Err(Unanswered::NoAnswer) if changes => return Err(Unanswered::NoAnswer),
                    Err(_) => {}
                }
            }
            let is_out_of_reach = |leader: ServerId| !followers.contains_key(&leader);
            let host =
                followers.iter().find(|(_, it)| coordinates && it.is_some_and(is_out_of_reach));
            if let Some(host) = host.and_then(|(&id, _)| map.server(id)) {
                match self.ask_through(host, errand, wait_max, deadline).await {
                    Ok(Notice::NotLeader { .. }) | Err(Unanswered::NotAsked) => {}
                    answer => return answer,
                }
            }
            if Instant::now() + SEARCH_PAUSE >= deadline {
                return Err(Unanswered::NotAsked);
            }
            sleep(SEARCH_PAUSE).await;
        }
    }

    /// Asks the coordinator's leader by way of another `host`.
    async fn ask_through(
        &self,
        host: &ServerEntry,
        errand: Errand<'_>,
        wait_max: Duration,
        deadline: Instant,
    ) -> Result<Notice, Unanswered> {
        let forward = |id, question| Control::Forward { id, question };
        match errand {
            Errand::Give(order) => self.give(host, forward, order, wait_max, deadline).await,
            Errand::Ask(_) => {
                let question = forward(REQUEST_ID, Question::Overview);
                self.ask(host, &question, ANSWER_TIMEOUT).await.or(Err(Unanswered::NotAsked))
            }
        }
    }

    /// Gets a ticket, which also shows that the leader runs, and sends the order with it. If another order
    /// has overtaken this one, the leader does nothing and answers with a new ticket.
    async fn give(
        &self,
        server: &ServerEntry,
        wrap: fn(RequestId, Question) -> Control,
        order: &Order,
        wait_max: Duration,
        deadline: Instant,
    ) -> Result<Notice, Unanswered> {
        let first = wrap(REQUEST_ID, Question::Ticket);
        let mut answer =
            self.ask(server, &first, ANSWER_TIMEOUT).await.or(Err(Unanswered::NotAsked))?;
        while let Notice::Ticket { ticket, .. } = answer {
            let control = wrap(REQUEST_ID, Question::Order(ticket, order.clone()));
            answer = self.ask_while_it_runs(server, &control, wait_max).await?;
            if matches!(answer, Notice::Ticket { .. }) && Instant::now() >= deadline {
                return Err(Unanswered::NotAsked);
            }
        }
        Ok(answer)
    }
}

/// A backup's page may take any time to arrive, so for that only a silence of `wait_max` counts.
async fn exchange(
    connection: &mut Connection,
    control: &Control,
    wait_max: Duration,
) -> Option<Notice> {
    let (mut deadline, mut arrived_bytes) = (Instant::now() + wait_max, 0);
    timeout_at(deadline, connection.writer.send(control)).await.ok()?.ok()?;
    loop {
        if let Ok(received) = timeout_at(deadline, connection.reader.receive()).await {
            return received.ok();
        }
        let before = std::mem::replace(&mut arrived_bytes, connection.reader.arrived_bytes());
        if arrived_bytes == before || !matches!(control, Control::Backup { .. }) {
            return None;
        }
        deadline = Instant::now() + wait_max;
    }
}
