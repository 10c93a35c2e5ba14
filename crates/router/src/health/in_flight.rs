//! The requests that have been sent and not answered, and the delay after which one is hedged.
//!
//! A request stays here after its query has ended, because a server with requests outstanding is a
//! poor choice for the next query. What to do about a late request is up to its operation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::data::{ReadMode, RequestBody};
use huddle_wire::{CellId, RequestId, ServerId};

use crate::Ticket;
use crate::fresh::contacts::{Highest, Mark};
use crate::health::cluster::Cluster;
use crate::health::outages::Service;

/// The shortest delay before a hedge. Guessed. Hedging much earlier was measured, and added 0.06 to
/// fan-out beside a slow server (`journal/choosing-a-replica.md`).
const HEDGE_AFTER_MIN: Duration = Duration::from_millis(25);
/// The longest. Derived: a read that meets a paused server still ends well within 250 ms.
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(120);
/// After this long a write counts as late, and so does a query, however slow others are. Guessed.
const LATE_AFTER_MAX: Duration = Duration::from_millis(250);
/// A long frame that is under way puts that off by at most this. Derived: the longest at 130 Mbit/s.
const PROGRESS_EXCUSES_MAX: Duration = Duration::from_secs(1);
/// The record of the slowest recent reply decays by one part in this many with each reply. Guessed.
const SLOWEST_FADES_OVER_REPLIES: u32 = 2048;

/// One request.
#[derive(Debug)]
pub(crate) struct SentRequest {
    pub ticket: Ticket,
    pub server: ServerId,
    pub cell: CellId,
    /// The keys that it is about, as positions in its query or write.
    pub positions: Vec<u32>,
    pub purpose: Purpose,
    pub sent_at: Time,
    /// The process's latest mark before it was sent.
    pub stamp: Mark,
    /// Whether it is a read whose answer may need a witness.
    pub is_lone: bool,
    /// Whether it has been found slow already.
    pub late: bool,
}

#[derive(Debug)]
pub(crate) enum Purpose {
    Read {
        carries_summary: bool,
        /// Whether the server may answer from its bundles.
        borrows: bool,
    },
    /// A read without keys, for the guard.
    Ping,
    /// A part of a commit's attempt with this number.
    Commit {
        attempt: u64,
        part: Part,
    },
    /// The same, once the attempt has no operation.
    Closing {
        attempt: u64,
        part: Part,
    },
    /// Asks for a cell's mark.
    Mark,
    Lock,
    /// Asks for a page of a scan.
    List,
}

/// Which of an attempt's requests it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Share(u32),
    Reserve(CellId),
    Cancel,
}

impl SentRequest {
    /// [`InFlight::add`] stamps it.
    pub fn new(
        now: Time,
        ticket: Ticket,
        (cell, server): (CellId, ServerId),
        positions: Vec<u32>,
        purpose: Purpose,
    ) -> Self {
        let stamp = Mark::default();
        Self {
            ticket,
            server,
            cell,
            positions,
            purpose,
            sent_at: now,
            stamp,
            is_lone: false,
            late: false,
        }
    }

    /// Whether its reply has the server's word.
    pub fn is_vouched(&self) -> bool {
        matches!(self.purpose, Purpose::Read { .. } | Purpose::Ping)
    }

    /// Whether a server answers it as a read.
    pub fn is_read(&self) -> bool {
        matches!(self.purpose, Purpose::Read { .. } | Purpose::Ping)
    }

    /// What an answer to it shows its cell to offer.
    pub fn service(&self) -> Option<Service> {
        match self.purpose {
            Purpose::Read { .. } => Some(Service::Reads),
            Purpose::Ping => None,
            _ => Some(Service::Writes),
        }
    }
}

#[derive(Debug)]
pub(crate) struct InFlight {
    /// Ids rise with time, so the oldest comes first.
    by_id: BTreeMap<RequestId, SentRequest>,
    last_id: RequestId,
    latest_mark: Arc<Highest>,
    slowest: Duration,
}

impl InFlight {
    pub fn new(latest_mark: Arc<Highest>) -> Self {
        let (by_id, last_id) = Default::default();
        Self { by_id, last_id, latest_mark, slowest: LATE_AFTER_MAX / 4 }
    }

    pub fn add(&mut self, sent: SentRequest) -> (RequestId, &SentRequest) {
        self.last_id.0 += 1;
        let stamp = self.latest_mark.get();
        (self.last_id, self.by_id.entry(self.last_id).or_insert(SentRequest { stamp, ..sent }))
    }

    /// Sends a request that belongs to no operation.
    pub fn send(
        &mut self,
        now: Time,
        cluster: &mut Cluster,
        (cell, server): (CellId, ServerId),
        purpose: Purpose,
        body: RequestBody,
    ) -> RequestId {
        let sent = SentRequest::new(now, Ticket(0), (cell, server), Vec::new(), purpose);
        *cluster.server(server).awaited(sent.is_read()) += 1;
        let is_lone = matches!(&body, RequestBody::Read(it) if it.mode == ReadMode::Witnessed);
        let (id, _) = self.add(SentRequest { is_lone, ..sent });
        cluster.send(server, id, cell, body);
        id
    }

    pub fn last_id(&self) -> RequestId {
        self.last_id
    }

    pub fn skip_to(&mut self, last_id: RequestId) {
        self.last_id = last_id;
    }

    /// Those that were sent after `id`, oldest first.
    pub fn after(&self, id: RequestId) -> impl Iterator<Item = (RequestId, &SentRequest)> {
        self.by_id.range(RequestId(id.0 + 1)..).map(|(&id, sent)| (id, sent))
    }

    /// Those that were sent after `mark`, latest first.
    pub fn since(&self, mark: Mark) -> impl Iterator<Item = &SentRequest> {
        self.by_id.values().rev().take_while(move |sent| sent.stamp >= mark)
    }

    pub fn get(&self, id: RequestId) -> Option<&SentRequest> {
        self.by_id.get(&id)
    }

    pub fn take(&mut self, id: RequestId) -> Option<SentRequest> {
        self.by_id.remove(&id)
    }

    pub fn oldest(&self) -> Option<(RequestId, &SentRequest)> {
        self.by_id.first_key_value().map(|(&id, sent)| (id, sent))
    }

    /// Oldest first.
    pub fn older_than(
        &self,
        now: Time,
        age: Duration,
    ) -> impl Iterator<Item = (RequestId, &SentRequest)> {
        let in_flight = self.by_id.iter().map(|(&id, sent)| (id, sent));
        in_flight.take_while(move |(_, sent)| now - sent.sent_at >= age)
    }

    pub fn to_server(&self, server: ServerId) -> Vec<RequestId> {
        self.by_id.iter().filter(|(_, sent)| sent.server == server).map(|(&id, _)| id).collect()
    }

    /// Notes how long a read took.
    pub fn measure(&mut self, latency: Duration) {
        let faded = self.slowest - self.slowest / SLOWEST_FADES_OVER_REPLIES;
        self.slowest = faded.max(latency.min(LATE_AFTER_MAX));
    }

    /// A read is late after this long: far slower than any recent one. A hedge counts in fan-out,
    /// so the threshold rises when the whole machine is slow.
    pub fn read_timeout(&self) -> Duration {
        (self.slowest * 2).clamp(HEDGE_AFTER_MIN, LATE_AFTER_MAX)
    }

    /// The requests that have just become late. Nothing is that its cell's `patience` excuses. Nor is one whose server
    /// has lately sent or taken a part of a long frame, since a hedge would only send those bytes again.
    pub fn newly_late(&mut self, now: Time, cluster: &mut Cluster) -> Vec<RequestId> {
        let read_timeout = self.read_timeout().min(HEDGE_AFTER_MAX);
        let timeout = |sent: &SentRequest| match sent.purpose {
            Purpose::Read { .. } | Purpose::Ping => read_timeout,
            _ => LATE_AFTER_MAX,
        };
        let old = self.by_id.iter_mut().take_while(|(_, old)| now - old.sent_at >= read_timeout);
        let mut is_late = |sent: &SentRequest| {
            let progressed_at = cluster.server(sent.server).progressed_at;
            let since = progressed_at.clamp(sent.sent_at, sent.sent_at + PROGRESS_EXCUSES_MAX);
            now - since >= timeout(sent).max(cluster.patience(now, sent.cell))
        };
        old.filter(|(_, sent)| !sent.late && is_late(sent))
            .map(|(&id, sent)| {
                sent.late = true;
                id
            })
            .collect()
    }
}
