//! Reading queries' costs. No reply has them, so they are read once a second from whatever routes the queries.
//!
//! A query's costs thus belong to the second in which it ended. A gateway's include those of its other clients, and so
//! does the number of answers by which they are divided.

use std::net::TcpStream;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use huddle_client::Client;

use crate::control::call;
use crate::costs::Costs;
use crate::drive::Cue;
use crate::target::Connection;
use crate::{Endpoint, Target};

/// A gateway that takes longer to answer is asked again a second later. Guessed.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Where totals are read.
pub enum Meter {
    Gateway(Endpoint, Option<TcpStream>),
    Router(Client),
}

impl Meter {
    /// None if an earlier client's meter has this client's queries, or if the target has no router.
    pub fn for_client(target: &Target, index: usize, connection: &Connection) -> Option<Self> {
        match (target, connection) {
            (_, Connection::Direct(client)) => Some(Self::Router(client.clone())),
            (Target::Gateways(all), _) => Some(Self::Gateway(all.get(index)?.clone(), None)),
            _ => None,
        }
    }

    /// Reads at the phase's start, at each second, at the end of the warm-up, and once `stop`'s sender has been dropped.
    /// Returns each rise, with the time in the phase at which it began.
    pub fn watch(&mut self, cue: &Cue, stop: &Receiver<()>) -> Vec<(Duration, Costs)> {
        let (warmup, end) = (cue.phase.warmup, cue.phase.warmup + cue.phase.measured);
        let (mut rises, mut from, mut last) = (Vec::new(), Duration::ZERO, self.read());
        loop {
            let second = Duration::from_secs(from.as_secs() + 1);
            let until = if from < warmup { second.min(warmup) } else { second };
            let wait =
                if until < end { until.saturating_sub(cue.start.elapsed()) } else { Duration::MAX };
            let is_over = stop.recv_timeout(wait) != Err(RecvTimeoutError::Timeout);
            if let Some(now) = self.read() {
                rises.extend(last.replace(now).map(|before| (from, now.since(before))));
            }
            if is_over {
                return rises;
            }
            // A slow reading may have taken the place of others.
            from = until.max(Duration::from_secs(cue.start.elapsed().as_secs()));
        }
    }

    fn read(&mut self) -> Option<Costs> {
        match self {
            Self::Gateway(gateway, kept) => {
                let mut stream = kept.take().or_else(|| gateway.open_within(TIMEOUT).ok())?;
                let info = call(&mut stream, &[b"INFO", b"queries"]).ok()?;
                *kept = Some(stream);
                parse_info(&info)
            }
            Self::Router(client) => {
                let all = client.counters();
                Some(Costs {
                    queries: all.queries,
                    answers: all.queries - all.queries_failed,
                    requests: all.requests,
                    servers_waited_for: all.servers_waited_for,
                })
            }
        }
    }
}

/// None if the gateway is of a release that doesn't count them.
fn parse_info(info: &str) -> Option<Costs> {
    let field = |name: &str| info.lines().find_map(|it| it.strip_prefix(name)?.parse().ok());
    Some(Costs {
        queries: field("queries_tried:")?,
        answers: field("queries_answered:")?,
        requests: field("requests_sent:")?,
        servers_waited_for: field("servers_waited_for:")?,
    })
}
