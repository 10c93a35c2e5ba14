//! Whom a server sends a look to, and how often. No answer depends on it.
//!
//! Servers form fixed *groups* of about the square root of their number: those in the same seat of neighbouring cells, which
//! mostly share a zone. For each owner, one server of a group forwards its looks. So neither that nor the owner hears from
//! more than that many.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::{CellId, CellStage, Map, ServerId};

use crate::log::context::Context;

/// An owner gets one look in this long from all groups together. Derived: each of its servers then has about 4,000 messages
/// a second, with the checks, and so has a forwarder.
const OWNERS_INTERVAL: Duration = Duration::from_micros(500);
/// It is this many times longer in a large cluster, which has a dozen hot items at once. Guessed.
const LARGE_FACTOR: u32 = 2;
/// A server that another has overtaken is passed over until it is heard, or for this long. Guessed.
const PASSED_OVER_FOR: Duration = Duration::from_secs(2);
/// The latest looks whose way is remembered. Derived: more than are unanswered at once, for a few owners.
const WAYS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Routes {
    /// Those that are passed over, and until when.
    late: BTreeMap<ServerId, Time>,
    /// Where each look has gone, in order.
    ways: BTreeMap<u64, Vec<ServerId>>,
}

/// How many servers a group has.
fn group_size(map: &Map) -> usize {
    (3 * map.cells.len()).isqrt() + 1
}

/// The least time between one server's looks at one cell.
pub(super) fn interval(map: &Map) -> Duration {
    let factor =
        if map.cells.len() >= huddle_placement::LARGE_CELLS_MIN { LARGE_FACTOR } else { 1 };
    OWNERS_INTERVAL * factor * (3 * map.cells.len().div_ceil(group_size(map))) as u32
}

impl Routes {
    pub fn hear(&mut self, server: ServerId) {
        self.late.remove(&server);
    }

    /// The look has been answered by that server, or given up. Lateness alone says nothing of a forwarder: a slow owner would
    /// have all of a group's servers forward, and be slower still. Returns the servers that it was sent to.
    pub fn end(&mut self, now: Time, number: u64, answerer: Option<ServerId>) -> Vec<ServerId> {
        let asked = self.ways.remove(&number).unwrap_or_default();
        for &server in asked.iter().take_while(|&&it| Some(it) != answerer) {
            self.late.retain(|_, until| now < *until);
            self.late.insert(server, now + PASSED_OVER_FOR);
        }
        asked
    }

    /// It may be this server. None is of the owner, which has enough to do.
    pub fn forwarder(&mut self, now: Time, look: (CellId, u64), context: &Context) -> ServerId {
        let (map, me, owner) = (&context.map, context.config.me, usize::from(look.0.0));
        let seat = context.replica.seats().servers.iter().position(|&it| it == me).unwrap_or(0);
        let size = group_size(map);
        let first = usize::from(context.state.id.0) / size * size;
        let count = size.min(map.cells.len().saturating_sub(first));
        let cells = (0..count).map(|turn| first + (owner + turn) % count);
        let cells = cells.filter(|&it| it != owner && map.cells[it].stage != CellStage::Removed);
        self.choose(now, look.1, cells.map(|it| map.cells[it].seats.servers[seat])).unwrap_or(me)
    }

    /// They take turns.
    pub fn server_of(&mut self, now: Time, look: (CellId, u64), map: &Map) -> Option<ServerId> {
        let servers = map.cell(look.0)?.seats.servers;
        // Numbers are shared with this server's own looks, so theirs may fall into step.
        let first = (look.1.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        self.choose(now, look.1, (0..3).map(|turn| servers[(first + turn) % 3]))
    }

    /// Of those that haven't had the look, the first that isn't late, or else the one that has been so for longest.
    fn choose(
        &mut self,
        now: Time,
        number: u64,
        servers: impl Iterator<Item = ServerId>,
    ) -> Option<ServerId> {
        let asked = self.ways.entry(number).or_default();
        if !asked.is_empty() {
            probe::hit("looks: one was sent again");
        }
        let lateness = |it: &ServerId| self.late.get(it).filter(|&&until| now < until);
        let chosen = servers.min_by_key(|it| (asked.contains(it), lateness(it)))?;
        asked.push(chosen);
        if self.ways.len() > WAYS_MAX {
            self.ways.pop_first();
        }
        Some(chosen)
    }
}
