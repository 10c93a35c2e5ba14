//! What queries and writes have in common: a trail for each key, and a deadline.

use bytes::Bytes;
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{CellId, KeyHash, RequestId, ServerId, Time};

use super::trail::{Basis, Stage, Trail};
use crate::flights::{Flight, Purpose};
use crate::shared::Shared;
use crate::{Output, Ticket};

/// Some keys that are ready for one cell, and the server that will be asked.
pub(super) struct Share {
    pub cell: CellId,
    pub server: ServerId,
    pub positions: Vec<u32>,
}

pub(super) struct Search {
    pub ticket: Ticket,
    pub trails: Vec<Trail>,
    pub deadline: Time,
    detour_at: Time,
    /// The server of each request sent.
    contacted: Vec<ServerId>,
}

impl Search {
    /// Aims every key at its home. A key that came before is put behind its latest occurrence.
    pub fn new<'key>(
        now: Time,
        ticket: Ticket,
        count: usize,
        key: impl Fn(usize) -> &'key Bytes,
        shared: &Shared,
    ) -> Self {
        const EMPTY: u32 = u32::MAX;
        let mask = (count * 4).next_power_of_two() - 1;
        let mut seen = vec![EMPTY; mask + 1];
        let mut trails: Vec<Trail> = Vec::with_capacity(count);
        // In a loop of their own, the keys' cache misses overlap.
        let hashes: Vec<_> = (0..count).map(|position| KeyHash::of(key(position))).collect();
        for (position, hash) in hashes.into_iter().enumerate() {
            let mut trail = Trail::new(hash, shared.cluster.home(hash));
            let mut place = hash.0 as usize & mask;
            while seen[place] != EMPTY {
                let earlier = seen[place] as usize;
                if trails[earlier].hash == hash && key(earlier) == key(position) {
                    trail.stage = Stage::Behind(seen[place]);
                    break;
                }
                place = (place + 1) & mask;
            }
            seen[place] = position as u32;
            trails.push(trail);
        }
        Self::along(now, ticket, trails, shared)
    }

    pub fn along(now: Time, ticket: Ticket, trails: Vec<Trail>, shared: &Shared) -> Self {
        let span = shared.options.deadline;
        // It gives up a little early, so that the error reaches the client within the deadline.
        let (deadline, detour_at) = (now + (span - span / 50), now + span / 3);
        Self { ticket, trails, deadline, detour_at, contacted: Vec::new() }
    }

    pub fn consult_hints(&mut self, shared: &mut Shared) {
        shared.hints.prefetch(self.trails.iter().map(|trail| trail.hash));
        for trail in self.trails.iter_mut().filter(|trail| trail.stage == Stage::NOW) {
            if let Some(cell) = shared.hints.get(trail.hash) {
                trail.aim(cell, Basis::Hint);
            }
        }
    }

    /// Gives each key the proof, if one is kept, that it was released to the cell it is aimed at.
    pub fn attach_proofs(&mut self, now: Time, keys: &[Bytes], shared: &mut Shared) {
        shared.proofs.forget_old(now);
        if !shared.proofs.is_empty() {
            for (trail, key) in self.trails.iter_mut().zip(keys) {
                trail.proof = shared.proofs.get(trail.hash, key, trail.cell);
            }
        }
    }

    /// At each third of the deadline, keys that have got nowhere try another way. `may_leave` says
    /// at which stages a key can.
    pub fn detour(&mut self, now: Time, may_leave: impl Fn(&Trail) -> bool, shared: &mut Shared) {
        if self.detour_at <= now {
            self.detour_at = now + shared.options.deadline / 3;
            let stuck = self.trails.iter_mut().filter(|trail| may_leave(trail));
            stuck.for_each(|trail| trail.detour(shared));
        }
    }

    /// The keys to send now, sorted by cell and then by position.
    pub fn ready(&mut self, now: Time, shared: &mut Shared) -> Vec<(CellId, u32)> {
        let mut ready: Vec<(CellId, u32)> = Vec::new();
        let count = self.trails.len();
        for (position, trail) in (0..).zip(&mut self.trails) {
            if !trail.is_ready(now) {
                continue;
            }
            let checked = ready.last().is_some_and(|&(cell, _)| cell == trail.cell);
            if !checked && shared.cluster.seats(trail.cell).is_none() {
                // A cell that is gone gave everything away. One beyond the map needs a newer map.
                shared.cluster.map_is_old = true;
                if shared.cluster.map().cell(trail.cell).is_some() {
                    trail.aim(shared.cluster.home(trail.hash), Basis::Redirect);
                }
            }
            if ready.is_empty() {
                ready.reserve(count - position as usize);
            }
            ready.push((trail.cell, position));
        }
        ready.sort_unstable_by_key(|&(cell, position)| {
            u64::from(cell.0) << 32 | u64::from(position)
        });
        ready
    }

    pub fn send(
        &mut self,
        now: Time,
        share: Share,
        purpose: Purpose,
        body: RequestBody,
        shared: &mut Shared,
    ) {
        let Share { cell, server, positions } = share;
        let redirected = |&position: &u32| self.trails[position as usize].basis == Basis::Redirect;
        if !(planted::is_on(Bug::UncountedRedirect) && positions.iter().all(redirected)) {
            self.contacted.push(server);
        }
        let ticket = self.ticket;
        let flight = Flight { ticket, server, cell, positions, purpose, sent_at: now, late: false };
        shared.cluster.server(server).reads_awaited += u32::from(flight.is_read());
        let (id, flight) = shared.flights.add(flight);
        for &position in &flight.positions {
            let trail = &mut self.trails[position as usize];
            if trail.is_under_way() && trail.cell == cell {
                trail.stage = Stage::Sent(id);
            }
        }
        shared.cluster.outputs.push_back(Output::Request(server, Request { id, cell, body }));
    }

    /// Applies `change` to the keys that wait for nothing but this flight.
    pub fn for_awaiting(&mut self, id: RequestId, flight: &Flight, change: impl Fn(&mut Trail)) {
        for &position in &flight.positions {
            let trail = &mut self.trails[position as usize];
            if trail.stage == Stage::Sent(id) {
                change(trail);
            }
        }
    }

    /// A request never left this process, so it doesn't count.
    pub fn uncount(&mut self, server: ServerId) {
        if let Some(position) = self.contacted.iter().position(|&contacted| contacted == server) {
            self.contacted.swap_remove(position);
        }
    }

    pub fn take_servers(&mut self) -> Vec<ServerId> {
        self.contacted.sort_unstable();
        self.contacted.dedup();
        std::mem::take(&mut self.contacted)
    }
}
