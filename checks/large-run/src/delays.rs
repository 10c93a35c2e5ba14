//! Where a query's time goes.
//!
//! Each read carries its delays with it, and its reply brings them back. A query's *critical path* is found
//! backward from its end: the last reply before then, the last before that one's request, and so on.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::RequestId;

pub(crate) const HEADING: &str = "  all  wire queues server inside gateway compute repeats  pings";

/// Microseconds, which add up to a wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Delays {
    /// Between machines.
    pub wire: u32,
    /// In the network cores of both machines, stalls included.
    pub network_queues: u32,
    /// Before a server has read a request.
    pub server_queue: u32,
    /// From then until its reply: for a check, a lock or a write.
    pub in_server: u32,
    /// Before the gateway has sent the first request, or read a reply, or ended the rest of a batch.
    pub gateway_queue: u32,
    pub computing: u32,
    /// All of the round trips that repeat a read for the snapshot's sake.
    pub repeats: u32,
    /// With none of its own reads on the way: for pings, or until a retry.
    pub pings: u32,
}

pub(crate) fn micros(span: Duration) -> u32 {
    span.as_micros() as u32
}

impl Delays {
    /// In the order of the heading.
    fn parts(&self) -> [u32; 8] {
        [
            self.wire,
            self.network_queues,
            self.server_queue,
            self.in_server,
            self.gateway_queue,
            self.computing,
            self.repeats,
            self.pings,
        ]
    }

    pub fn total(&self) -> u32 {
        self.parts().iter().sum()
    }

    /// What they leave of the wait was spent behind the other queries of a batch.
    pub fn with_rest_in_gateway(self, wait: Duration) -> Self {
        Self {
            gateway_queue: self.gateway_queue + micros(wait).saturating_sub(self.total()),
            ..self
        }
    }

    /// The means of these, in milliseconds, under [`HEADING`].
    pub fn describe(all: &[Self]) -> String {
        let mean = |part: &dyn Fn(&Self) -> u32| {
            all.iter().map(|it| f64::from(part(it))).sum::<f64>() / 1000.0 / all.len().max(1) as f64
        };
        let parts = [5, 6, 6, 6, 7, 7, 7, 6].into_iter().enumerate();
        let parts =
            parts.map(|(at, width)| format!(" {:width$.1}", mean(&|it| it.parts()[at]) + 0.0));
        format!("{:5.0}{}", mean(&Self::total) + 0.0, String::from_iter(parts))
    }
}

struct Trip {
    id: RequestId,
    sent: Time,
    is_repeat: bool,
    reply: Option<(Time, Delays)>,
}

/// The reads of one query, in the order of their ids.
#[derive(Default)]
pub(crate) struct Path(Vec<Trip>);

impl Path {
    pub fn note_request(&mut self, sent: Time, id: RequestId, is_repeat: bool) {
        self.0.push(Trip { id, sent, is_repeat, reply: None });
    }

    pub fn note_reply(&mut self, now: Time, id: RequestId, delays: Delays) {
        if let Ok(at) = self.0.binary_search_by_key(&id, |it| it.id) {
            self.0[at].reply = Some((now, delays));
        }
    }

    pub fn delays(&self, due: Time, end: Time) -> Delays {
        let (mut sum, mut until) = (Delays::default(), end);
        let answered = || self.0.iter().filter_map(|it| Some((it, it.reply?)));
        while let Some((trip, (replied, it))) =
            answered().filter(|it| it.1.0 <= until).max_by_key(|it| it.1.0)
        {
            sum.pings += micros(until - replied);
            let span = micros(replied - trip.sent);
            if trip.is_repeat {
                sum.repeats += span;
            } else {
                sum.wire += span.saturating_sub(it.total());
                sum.network_queues += it.network_queues;
                sum.server_queue += it.server_queue;
                sum.in_server += it.in_server;
                sum.gateway_queue += it.gateway_queue;
                sum.computing += it.computing;
            }
            until = trip.sent;
        }
        let begun = self.0.first().map_or(until, |it| it.sent.min(until));
        sum.pings += micros(until - begun);
        sum.gateway_queue += micros(begun - due);
        sum
    }
}
