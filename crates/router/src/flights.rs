//! Requests that have been sent and not answered, and how long an answer should take.
//!
//! A flight outlives its query, because a server that owes replies is a poor choice for the next.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::data::Answer;
use huddle_wire::{CellId, RequestId, ServerId, Time};

use crate::Ticket;

const HEDGE_AFTER_MIN: Duration = Duration::from_millis(25);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(250);
/// The slowest recent reply fades by one part in this many with each newer reply.
const SLOWEST_FADES_OVER_REPLIES: u32 = 2048;

/// One request.
#[derive(Debug)]
pub(crate) struct Flight {
    pub ticket: Ticket,
    pub server: ServerId,
    pub cell: CellId,
    /// The keys that it is about, as positions in its query or write.
    pub positions: Vec<u32>,
    pub purpose: Purpose,
    pub sent_at: Time,
    /// Whether it has been found slow already.
    pub late: bool,
}

#[derive(Debug)]
pub(crate) enum Purpose {
    Read {
        carries_summary: bool,
    },
    /// Asks a second replica whether a leader's answers count.
    Witness(Claim),
    Write,
    /// Asks for a page of a scan.
    List,
}

/// What a server answered to a quorum read, believing that it led.
#[derive(Debug)]
pub(crate) struct Claim {
    pub leader: ServerId,
    pub stamp: Option<u64>,
    pub answers: Vec<Answer>,
}

impl Flight {
    /// Whether it is part of a query.
    pub fn is_read(&self) -> bool {
        !matches!(self.purpose, Purpose::Write | Purpose::List)
    }
}

#[derive(Debug)]
pub(crate) struct Flights {
    /// Ids rise with time, so the oldest comes first.
    by_id: BTreeMap<RequestId, Flight>,
    last_id: RequestId,
    slowest: Duration,
}

impl Flights {
    pub fn new() -> Self {
        Self { by_id: BTreeMap::new(), last_id: RequestId(0), slowest: HEDGE_AFTER_MAX / 4 }
    }

    pub fn add(&mut self, flight: Flight) -> (RequestId, &Flight) {
        self.last_id.0 += 1;
        (self.last_id, self.by_id.entry(self.last_id).or_insert(flight))
    }

    pub fn get(&self, id: RequestId) -> Option<&Flight> {
        self.by_id.get(&id)
    }

    pub fn take(&mut self, id: RequestId) -> Option<Flight> {
        self.by_id.remove(&id)
    }

    pub fn oldest(&self) -> Option<(RequestId, &Flight)> {
        self.by_id.first_key_value().map(|(&id, flight)| (id, flight))
    }

    /// Oldest first.
    pub fn older_than(
        &self,
        now: Time,
        age: Duration,
    ) -> impl Iterator<Item = (RequestId, &Flight)> {
        let flights = self.by_id.iter().map(|(&id, flight)| (id, flight));
        flights.take_while(move |(_, flight)| now - flight.sent_at >= age)
    }

    pub fn to_server(&self, server: ServerId) -> Vec<RequestId> {
        self.by_id.iter().filter(|(_, flight)| flight.server == server).map(|(&id, _)| id).collect()
    }

    /// Notes how long a read took.
    pub fn measure(&mut self, latency: Duration) {
        let faded = self.slowest - self.slowest / SLOWEST_FADES_OVER_REPLIES;
        self.slowest = faded.max(latency.min(HEDGE_AFTER_MAX));
    }

    /// The flights that have just become late: far slower than any recent read. A hedge counts in
    /// fan-out, so the bar rises when the whole machine is slow.
    pub fn newly_late(&mut self, now: Time) -> Vec<RequestId> {
        let read_patience = (self.slowest * 2).clamp(HEDGE_AFTER_MIN, HEDGE_AFTER_MAX);
        let patience = |flight: &Flight| match flight.purpose {
            Purpose::Write | Purpose::List => HEDGE_AFTER_MAX,
            Purpose::Read { .. } | Purpose::Witness(_) => read_patience,
        };
        let old = self.by_id.iter_mut().take_while(|(_, old)| now - old.sent_at >= read_patience);
        old.filter(|(_, flight)| !flight.late && now - flight.sent_at >= patience(flight))
            .map(|(&id, flight)| {
                flight.late = true;
                id
            })
            .collect()
    }
}
