//! Operations that have sent nothing, because their rank is over the cutoff of a server that they need.
//!
//! Each is ranked again and again, until it may begin or has waited too long. So one that waits holds up no other.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::cutoff::Rank;

use super::cutoffs::DRAW_INTERVAL;
use crate::Ticket;
use crate::health::cluster::{Cluster, Target};

/// Those that wait for one cell may have this part of the keys that a router takes. Guessed.
const CELLS_SHARE_DIVISOR: usize = 4;

/// An operation that hasn't begun.
pub(crate) struct Held<T> {
    /// Whom it asks first.
    pub targets: Vec<Target>,
    /// The cell that had the lowest cutoff.
    pub cell: CellId,
    pub keys: usize,
    pub begins_by: Time,
    pub operation: T,
}

pub(crate) struct Unsent<T> {
    held: BTreeMap<Ticket, Held<T>>,
    keys_by_cell: BTreeMap<CellId, usize>,
    cells_keys_max: usize,
    draws_at: Time,
}

impl<T> Unsent<T> {
    pub fn new(keys_in_flight_max: usize) -> Self {
        let (held, keys_by_cell, draws_at) = Default::default();
        let cells_keys_max = keys_in_flight_max / CELLS_SHARE_DIVISOR;
        Self { held, keys_by_cell, cells_keys_max, draws_at }
    }

    /// Gives the operation back if its cell has too many waiting.
    pub fn hold(&mut self, ticket: Ticket, held: Held<T>) -> Option<T> {
        let keys = self.keys_by_cell.entry(held.cell).or_default();
        if *keys > 0 && *keys + held.keys > self.cells_keys_max {
            return Some(held.operation);
        }
        *keys += held.keys;
        self.held.insert(ticket, held);
        None
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Held<T>> {
        self.held.get_mut(&ticket)
    }

    pub fn oldest(&self) -> Option<(Ticket, &T)> {
        self.held.first_key_value().map(|(&ticket, it)| (ticket, &it.operation))
    }

    pub fn take(&mut self, ticket: Ticket) -> Option<Held<T>> {
        let held = self.held.remove(&ticket)?;
        self.keys_by_cell.entry(held.cell).and_modify(|keys| *keys -= held.keys);
        Some(held)
    }

    /// Ranks all again, if it is time. Takes those that are now admitted, with their ranks, and those that
    /// are too late to begin, with none.
    pub fn draw(
        &mut self,
        now: Time,
        cluster: &mut Cluster,
    ) -> Vec<(Ticket, Option<Rank>, Held<T>)> {
        if self.held.is_empty() || now < self.draws_at {
            return Vec::new();
        }
        self.draws_at = now + DRAW_INTERVAL;
        let due = self.held.iter().filter_map(|(&ticket, held)| match now < held.begins_by {
            true => Some((ticket, Some(cluster.draw_rank(now, &held.targets).ok()?))),
            false => Some((ticket, None)),
        });
        let due = Vec::from_iter(due).into_iter();
        due.filter_map(|(ticket, rank)| Some((ticket, rank, self.take(ticket)?))).collect()
    }
}
