//! The queues that give the network or the servers a capacity.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::data::{Request, RequestBody};

use super::Surge;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// What one reply takes of the network, or one request of its server.
const NETWORK_COST: Micros = MILLISECOND;
pub(super) const SERVER_COST: Micros = 4 * MILLISECOND;
const SLOWDOWN: Micros = 10;
/// A server refuses a read that has waited this long, at this part of the cost, as a real one does.
const QUEUE_DELAY_MAX: Micros = 100 * MILLISECOND;
const REFUSAL_COST_DIVISOR: Micros = 10;
/// While there are faults, each server's cutoffs take it to be full for so long, a quarter of the time.
const FULL_SPELL: Micros = 500 * MILLISECOND;
/// The wait that they see then. Even a few requests make a long queue of that.
const FULL_WAIT: Micros = 5 * SECOND;

pub(super) enum Bottleneck {
    /// All replies and all messages between servers wait in one queue, which is empty at this time.
    Network(Micros),
    /// Each server's requests wait in a queue of its own.
    Servers(Vec<Queue>),
}

/// What becomes of a request in its server's queue.
#[derive(Default)]
pub(crate) struct Queued {
    pub waited: Micros,
    /// That wait, and the server's work on it.
    pub delay: Micros,
    pub is_old: bool,
    pub is_over_cutoff: bool,
}

#[derive(Clone, Default)]
pub(super) struct Queue {
    free_at: Micros,
    /// Whether its server works at a tenth of its speed.
    pub is_slow: bool,
    /// The requests that have joined it, and those of them that had waited too long.
    pub requests: usize,
    pub overdue: usize,
}

impl World {
    /// How long a message waits for the network. Only replies to routers take any of it up.
    pub fn network_delay(&mut self, is_reply: bool) -> Micros {
        let Some(Surge { bottleneck: Bottleneck::Network(free_at), .. }) = &mut self.surge else {
            return 0;
        };
        *free_at = self.now.max(*free_at) + if is_reply { NETWORK_COST } else { 0 };
        *free_at - self.now
    }

    pub fn join_queue(&mut self, server: usize, request: &Request) -> Queued {
        let (rank, is_read) = (request.rank, matches!(request.body, RequestBody::Read(_)));
        let now = self.now;
        let mut is_over_cutoff = |turn_at, waited| {
            let (turn_at, waited) = (Time { micros: turn_at }, Duration::from_micros(waited));
            !self.cutoffs[server].admits(turn_at, rank, waited)
        };
        let Some(Surge { bottleneck: Bottleneck::Servers(queues), .. }) = &mut self.surge else {
            let seems_full = self.has_full_servers
                && self.is_fault_phase
                && (now / FULL_SPELL + server as u64).is_multiple_of(4);
            let is_over_cutoff = is_over_cutoff(now, if seems_full { FULL_WAIT } else { 0 });
            return Queued { is_over_cutoff, ..Queued::default() };
        };
        let queue = &mut queues[server];
        let waited = queue.free_at.saturating_sub(now);
        let (is_old, is_over_cutoff) =
            (waited > QUEUE_DELAY_MAX, is_over_cutoff(now + waited, waited));
        let is_refused = is_old && is_read || is_over_cutoff;
        let cost = SERVER_COST * if queue.is_slow { SLOWDOWN } else { 1 };
        let delay = waited + if is_refused { cost / REFUSAL_COST_DIVISOR } else { cost };
        queue.free_at = now + delay;
        (queue.requests, queue.overdue) = (queue.requests + 1, queue.overdue + usize::from(is_old));
        Queued { waited, delay, is_old, is_over_cutoff }
    }
}
