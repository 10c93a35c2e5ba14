//! Operations that have sent nothing, because their rank is over the cutoff of a server that they need.
//!
//! Each waits until its rank has fallen far enough, and holds up no other. One that would wait too long is refused
//! at once, since its caller may have others behind it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::cutoff::Rank;

use super::Ranking;
use crate::Ticket;
use crate::health::cluster::{Cluster, Target};

/// Those that wait for one cell may have this part of the keys that a router takes. Guessed.
const CELLS_SHARE_DIVISOR: usize = 4;
/// They are looked at no more often than this. Derived: well below the wait that servers aim at.
const REVIEW_INTERVAL: Duration = Duration::from_millis(5);

/// An operation that hasn't begun.
pub(crate) struct Held<T> {
    pub ranking: Ranking,
    /// Whom it asks first, and the one of them that had the lowest cutoff.
    pub targets: Vec<Target>,
    pub awaited: Target,
    pub keys: usize,
    pub begins_by: Time,
    pub operation: T,
}

impl<T> Held<T> {
    fn first_rank(&self) -> Rank {
        self.ranking.rank_as_new(self.targets.len())
    }

    /// When its rank will be low enough, if no cutoff moves.
    fn admitted_at(&self, now: Time, cluster: &Cluster) -> Time {
        let rank = self.ranking.rank(now, self.targets.len());
        match rank.wait_for(cluster.cutoff_of(now, self.awaited)) {
            Duration::ZERO => {
                now + cluster
                    .longest_wait(now, rank, &self.targets)
                    .map_or(Duration::ZERO, |it| it.0)
            }
            wait => now + wait,
        }
    }
}

pub(crate) struct Unsent<T> {
    held: BTreeMap<Ticket, Held<T>>,
    /// The keys of those that wait for each cell, and their first ranks.
    by_cell: BTreeMap<CellId, (usize, BTreeSet<(Rank, Ticket)>)>,
    cells_keys_max: usize,
    reviews_at: Time,
}

impl<T> Unsent<T> {
    pub fn new(keys_in_flight_max: usize) -> Self {
        let (held, by_cell, reviews_at) = Default::default();
        let cells_keys_max = keys_in_flight_max / CELLS_SHARE_DIVISOR;
        Self { held, by_cell, cells_keys_max, reviews_at }
    }

    /// If its cell then has too many waiting, it gives back those of the highest first ranks. To turn the newest away
    /// would leave gaps in the queue, in which the server idles.
    pub fn hold(&mut self, ticket: Ticket, held: Held<T>) -> Vec<T> {
        let cell = held.awaited.cell();
        let (keys, ranks) = self.by_cell.entry(cell).or_default();
        *keys += held.keys;
        ranks.insert((held.first_rank(), ticket));
        self.held.insert(ticket, held);
        let mut refused = Vec::new();
        while let (keys, ranks) = &self.by_cell[&cell]
            && *keys > self.cells_keys_max
            && let Some(&(_, last)) = ranks.last().filter(|_| ranks.len() > 1)
        {
            refused.push(self.take(last));
        }
        refused
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Held<T>> {
        self.held.get_mut(&ticket)
    }

    /// Takes the oldest, if its time of arrival `is_too_early`.
    pub fn take_oldest_if(&mut self, is_too_early: impl Fn(Time) -> bool) -> Option<T> {
        let (&ticket, held) = self.held.first_key_value()?;
        is_too_early(held.ranking.arrived_at()).then(|| self.take(ticket))
    }

    fn take(&mut self, ticket: Ticket) -> T {
        let held = self.held.remove(&ticket).expect("it was just seen");
        let (keys, ranks) = self.by_cell.entry(held.awaited.cell()).or_default();
        *keys -= held.keys;
        ranks.remove(&(held.first_rank(), ticket));
        held.operation
    }

    /// Takes those that may now begin, oldest first, and as errors those that can't begin in time.
    pub fn take_due(&mut self, now: Time, cluster: &Cluster) -> Vec<Result<T, T>> {
        if self.held.is_empty() || now < self.reviews_at {
            return Vec::new();
        }
        self.reviews_at = now + REVIEW_INTERVAL;
        let due = self.held.iter().filter_map(|(&ticket, held)| {
            let admitted_at = held.admitted_at(now, cluster);
            let is_in_time = admitted_at < held.begins_by;
            (admitted_at == now || !is_in_time).then_some((ticket, is_in_time))
        });
        let due = Vec::from_iter(due).into_iter();
        due.map(|(it, is_in_time)| if is_in_time { Ok(self.take(it)) } else { Err(self.take(it)) })
            .collect()
    }
}
