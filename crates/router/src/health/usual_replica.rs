//! Has all routers read a group at the same replica, in a cell that has more data than memory.
//!
//! Its three servers then cache different items, and so three times as many. Each group has an order of the seats, by
//! its lowest hash, which most reads of a part of it share. So a dead server's groups are split between the other two.
//!
//! A cell that is all in memory gains nothing by this, and is read as ever. Distance, slowness, failures and load
//! override it, and a hot group uses all three servers.

use huddle_base::Time;
use huddle_wire::cutoff::Rank;
use huddle_wire::{CellId, KeyHash, ServerId};
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::health::cluster::Cluster;
use crate::health::server::{InCell, Need};

/// Fewer keys aren't taken for a group. Derived: tables seldom pack fewer.
const GROUP_KEYS_MIN: usize = 16;
/// The usual replica may owe this many more reads than the best. Derived: half of the penalty for distance.
const EXTRA_READS_MAX: u32 = 8;
/// A group is hot if it has had so many of the router's last reads of groups in its cell. Derived: that is true of
/// nine in ten reads of one with a third of them, and of one in a hundred if it has a thirtieth.
const HOT_READS_MIN: usize = 3;
const RECENT_READS: usize = 16;
/// A busy server loses all its groups if it is busier than the best by this part of its CPU. Guessed.
const EXCESS_UTILIZATION_MAX: f32 = 0.5;

/// The groups that were read last in each cold cell.
#[derive(Default)]
pub(crate) struct RecentGroups(FxHashMap<CellId, [u16; RECENT_READS]>);

impl RecentGroups {
    /// Says whether the group is hot.
    fn note(&mut self, cell: CellId, lowest: KeyHash) -> bool {
        let (recent, group) = (self.0.entry(cell).or_default(), (lowest.0 >> 16) as u16 | 1);
        let reads = recent.iter().filter(|&&it| it == group).count();
        recent.rotate_right(1);
        recent[0] = group;
        reads >= HOT_READS_MIN
    }
}

impl Cluster {
    /// The server to ask for these keys of a cell in place of `best`, which [`Self::pick_for`] has given.
    pub fn usual_replica(
        &mut self,
        now: Time,
        (cell, best): (CellId, ServerId),
        hashes: impl ExactSizeIterator<Item = KeyHash>,
        rank: Rank,
    ) -> Option<ServerId> {
        let mut seats = (hashes.len() >= GROUP_KEYS_MIN).then(|| self.seats(cell))??;
        let is_cold = seats.iter().any(|&id| self.server(id).is_cold);
        let lowest = is_cold.then(|| hashes.min())??;
        if self.recent_groups.note(cell, lowest) {
            return None;
        }
        // The high bits of a lowest hash are zeros.
        let order = lowest.0 as u16 % 6;
        seats.rotate_left(usize::from(order / 2));
        seats[1..].rotate_left(usize::from(order % 2));

        let best_rank = self.server(best).rank(now, Need::Any, InCell::default(), 0)?;
        let best_utilization = self.server(best).utilization(now);
        seats.into_iter().find(|&id| {
            let is_admitted = rank <= self.cutoffs.of(now, id).reads;
            let tolerance = self.random.random_range(0.0..EXCESS_UTILIZATION_MAX);
            let server = self.server(id);
            let is_busier =
                server.is_busy(now) && server.utilization(now) > best_utilization + tolerance;
            let own_rank = server.rank(now, Need::Any, InCell::default(), 0);
            let is_fit = own_rank.is_some_and(|it| it.is_near(best_rank, EXTRA_READS_MAX));
            id == best || is_admitted && is_fit && !is_busier
        })
    }
}
