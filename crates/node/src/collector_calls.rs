//! Which collectors a server of a very large cluster asks for its pass, and when it does without.
//!
//! Everybody tries the same few servers in the same order, so the calls grow only with the cells.
//! If those are dead or cut off, a leader asks all cells itself before its pass ends. It doesn't if
//! two of them answer: then the cells are down or slow, and more calls would keep them slow.
//! None of this decides what counts as a pass.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::{Map, ServerId};

use crate::wide_calls::Reach;

/// From so many cells on, roll calls go through collectors. Measured: about where they save messages.
const CELLS_MIN: usize = 24;
/// Where the collectors are in the list of cells, in sixteenths. Any half that is lost in one piece
/// leaves one of the first three, and the coordinator's first hosts are spared.
const PLACES: [usize; 6] = [15, 7, 3, 11, 5, 13];
/// The time between tries. Derived: a collector may take half of it to begin a round.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A follower leaves it to its leader until so much of its pass is left. Derived: three tries.
const FOLLOWERS_RESERVE: Duration = Duration::from_secs(4);
/// One without a pass waits for this long. Guessed: longer than an election.
const FOLLOWERS_PATIENCE: Duration = Duration::from_secs(3);
/// A leader asks the other leaders itself, and then all servers, when so much of its pass is left.
/// Derived: every collector has had its try by then.
const RESERVES: [(Duration, Reach); 2] = [
    (Duration::from_millis(2500), Reach::AllLeaders),
    (Duration::from_millis(1500), Reach::AllServers),
];
/// Without a pass it asks all servers once in this long for each cell, so these calls too grow only
/// with the cells. Guessed.
const LAST_RESORT_PER_CELL: Duration = Duration::from_millis(250);
/// A follower waits this many times as long, and so does one that collectors answer. Guessed.
const LAST_RESORT_FACTOR: u32 = 4;

/// Whether the servers of this map ask collectors.
pub(crate) fn is_used(map: &Map) -> bool {
    map.live_cells().count() >= CELLS_MIN
}

/// In the order in which they are tried. They differ in their seats, and so in their domains.
fn collectors(map: &Map) -> Vec<ServerId> {
    let cells = Vec::from_iter(map.live_cells().map(|(_, entry)| entry.seats.servers));
    (0..).zip(PLACES).map(|(rank, place)| cells[cells.len() * place / 16][rank % 3]).collect()
}

/// The tries since a server last had a fresh pass.
#[derive(Default)]
pub(crate) struct CollectorCalls {
    since: Option<Time>,
    tries: usize,
    next_try: Time,
    /// The collectors that have answered, and how many vouchers each had at most.
    answered: BTreeMap<ServerId, usize>,
    /// The one that had enough last time.
    last_good: Option<ServerId>,
    /// How many of the reserves it has used.
    reserves_used: usize,
    last_resort_at: Option<Time>,
}

impl CollectorCalls {
    pub fn note_answer(&mut self, from: ServerId, vouchers: usize) {
        let most = self.answered.entry(from).or_default();
        *most = vouchers.max(*most);
    }

    /// Call it when the pass is fresh. `needed` is how many vouchers that takes.
    pub fn restart(&mut self, map: &Map, needed: usize) {
        let is_good = |it: &ServerId| self.answered.get(it).is_some_and(|&most| most >= needed);
        let good = (!self.answered.is_empty()).then(|| collectors(map).into_iter().find(is_good));
        *self = Self { last_good: good.unwrap_or(self.last_good), ..Self::default() };
    }

    /// The collectors to ask now. `left` is what is left of its pass.
    pub fn take_due(&mut self, now: Time, map: &Map, leads: bool, left: Duration) -> Vec<ServerId> {
        let waited = now - *self.since.get_or_insert(now);
        let is_patient =
            if left.is_zero() { waited < FOLLOWERS_PATIENCE } else { left > FOLLOWERS_RESERVE };
        if (is_patient && !leads) || now < self.next_try {
            return Vec::new();
        }
        let mut asked = collectors(map);
        let answering =
            Vec::from_iter(asked.iter().copied().filter(|it| self.answered.contains_key(it)));
        match self.tries {
            // The first is always among them, so that all return to it.
            0 => asked.truncate(1),
            1 => asked.truncate(3),
            tries if tries % 4 != 2 && answering.len() >= 2 => asked = answering[..2].to_vec(),
            _ => {}
        }
        asked.extend(self.last_good.filter(|it| self.tries < 2 && !asked.contains(it)));
        (self.tries, self.next_try) = (self.tries + 1, now + RETRY_AFTER);
        asked
    }

    /// Whom it is to ask itself now, if anybody. `own` is its cell's place among so many others.
    pub fn take_direct(
        &mut self,
        now: Time,
        (own, cells): (usize, usize),
        leads: bool,
        left: Duration,
    ) -> Option<Reach> {
        let is_answered = self.answered.len() >= 2;
        if !left.is_zero() {
            let &(reserve, reach) = RESERVES.get(self.reserves_used)?;
            let is_due = leads && left <= reserve && self.tries > 0 && !is_answered;
            self.reserves_used += usize::from(is_due);
            return is_due.then_some(reach);
        }
        let factor = LAST_RESORT_FACTOR.pow(u32::from(!leads) + u32::from(is_answered));
        let per_cell = LAST_RESORT_PER_CELL * factor;
        // Cells that lost their passes together take turns.
        let (last, turns) = match self.last_resort_at {
            Some(at) => (at, cells),
            None => (self.since?, CELLS_MIN + own),
        };
        let is_due = now - last >= per_cell * turns as u32;
        self.last_resort_at = if is_due { Some(now) } else { self.last_resort_at };
        is_due.then_some(Reach::AllServers)
    }
}
