//! One request to a cell's leader, which is repeated until it has been answered.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, backoff};
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::RequestBody;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::Ticket;
use crate::health::cluster::Cluster;
use crate::health::in_flight::{InFlight, Purpose, SentRequest};
use crate::health::server::Need;
use crate::operation::Failure;

/// Derived: each of three replicas may be tried once without a pause.
const FAILURES_WITHOUT_PAUSE: u32 = 2;
/// The first pause before a repeat. Guessed.
const PAUSE_MIN: Duration = Duration::from_millis(5);
/// The longest while a caller waits. Guessed: short, so that it adds little to the wait for an election.
pub(super) const PROMPT: Duration = Duration::from_millis(20);
/// The longest while none does. Guessed: a cell that stays down then costs little.
pub(super) const LAZY: Duration = Duration::from_millis(300);
/// In a crowd of routers, whose repeats add up, pauses are this many times as long. Guessed.
const CROWD_FACTOR: u32 = 16;

pub(super) struct Call {
    pub cell: CellId,
    pause_max: Duration,
    /// The latest copy, until it fails.
    awaited: Option<(RequestId, ServerId)>,
    /// The copies that a server may act on, or may have acted on.
    open_copies: u32,
    failures: u32,
    next_at: Time,
    /// Who was known to lead at the last try.
    leader: Option<ServerId>,
}

impl Call {
    pub fn new(cell: CellId, pause_max: Duration) -> Self {
        let (awaited, open_copies, failures, next_at, leader) = Default::default();
        Self { cell, pause_max, awaited, open_copies, failures, next_at, leader }
    }

    pub fn open_copies(&self) -> u32 {
        self.open_copies
    }

    /// Its caller waits no longer.
    pub fn relax(&mut self) {
        self.pause_max = LAZY;
    }

    /// Whether its cell can't take it just now.
    pub fn is_failing(&self) -> bool {
        self.failures > FAILURES_WITHOUT_PAUSE
    }

    /// Whom to send it to, if a copy is due: none is awaited from the leader, and any pause is over.
    pub fn due(&mut self, now: Time, cluster: &mut Cluster) -> Option<ServerId> {
        let leader = cluster.leader(self.cell);
        let is_news = leader.is_some() && leader != self.leader;
        let is_due = match self.awaited {
            Some((_, server)) => is_news && leader != Some(server),
            None => self.next_at <= now || is_news && self.pause_max > PROMPT,
        };
        // A pause must not end the leader's silence, which only an unbroken run of misses shows.
        if let Some(lost) = leader.filter(|&it| !is_due && cluster.server(it).has_lost_connection())
        {
            cluster.silences.miss(now, self.cell, lost, now);
        }
        let server = is_due.then(|| cluster.pick(now, self.cell, Need::Leader, None))?;
        // The end of the wait for a connection wakes the router.
        self.failures =
            self.failures.max(if server.is_none() { FAILURES_WITHOUT_PAUSE + 1 } else { 0 });
        server
    }

    pub fn send(
        &mut self,
        now: Time,
        (ticket, purpose): (Ticket, Purpose),
        (server, request): (ServerId, CommitRequest),
        (cluster, in_flight): (&mut Cluster, &mut InFlight),
    ) -> RequestId {
        let (cell, positions) = (self.cell, Vec::new());
        let sent = SentRequest::new(now, ticket, (cell, server), positions, purpose);
        *cluster.server(server).awaited(sent.is_read()) += 1;
        let (id, body) = (in_flight.add(sent).0, RequestBody::Commit(request.into()));
        cluster.send(server, id, cell, body);
        (self.awaited, self.leader) = (Some((id, server)), cluster.leader(cell));
        self.open_copies += 1;
        id
    }

    /// No copy is awaited, and the next is to be sent at this time.
    pub fn repeat(&mut self, at: Time) {
        (self.awaited, self.failures, self.next_at) = (None, 0, at);
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        failure: Failure,
        cluster: &Cluster,
    ) {
        // It may be the failure of a copy that an earlier call sent.
        self.open_copies = self.open_copies.saturating_sub(u32::from(failure != Failure::Lost));
        if self.awaited.take_if(|(awaited, _)| *awaited == id).is_some() {
            self.failures = self.failures.saturating_add(1);
            let factor = if cluster.is_in_crowd() { CROWD_FACTOR } else { 1 };
            self.next_at = match self.failures.saturating_sub(FAILURES_WITHOUT_PAUSE) {
                0 => now,
                _ if planted::is_on(Bug::RepeatWithoutPause) => now,
                failures => now + backoff(PAUSE_MIN, self.pause_max * factor, failures),
            };
        }
    }
}
