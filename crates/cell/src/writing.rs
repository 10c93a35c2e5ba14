//! Taking a router's writes into the log. They are judged, and answered, when they are applied.
//!
//! Invariant: a write is proposed at most once, and a refusal means that it was not proposed.

use huddle_placement::room_bytes;
use huddle_replica::ProposeError;
use huddle_wire::data::{Refusal, Write};
use huddle_wire::keyspace;
use huddle_wire::limits::{REQUEST_KEYS_MAX, WRITE_BYTES_MAX};
use huddle_wire::{KeyHash, Time, probe};

use crate::Cell;
use crate::proposal::{Purpose, Requester};
use crate::state::{Command, Phase};
use crate::turns::Admitted;

impl Cell {
    pub(crate) fn write(&mut self, now: Time, requester: Requester, writes: Vec<Write>) {
        let items: Vec<_> = writes.iter().map(|write| KeyHash::of(&write.key)).collect();
        match self.admit_writes(now, &writes, &items) {
            Ok(()) => self.take_turns(now, Admitted::new(now, requester, writes, items)),
            Err(refusal) => self.context.refuse(requester, refusal),
        }
    }

    fn admit_writes(
        &mut self,
        now: Time,
        writes: &[Write],
        items: &[KeyHash],
    ) -> Result<(), Refusal> {
        if !is_within_limits(writes) {
            return Err(Refusal::Invalid);
        }
        let leader = self.leader.as_mut().ok_or(Refusal::NotLeader)?;
        // A leader without a lease is probably cut off. Refusing leaves the writer sure of the
        // outcome, where proposing would leave it unknown.
        if self.context.state.totals.phase == Phase::Unfounded
            || !self.context.replica.may_read(now)
        {
            return Err(Refusal::NotReady);
        }
        // The router has heard of a new format version before this server.
        if !writes.iter().all(|write| write.edit.suits(self.context.map.format_version)) {
            return Err(Refusal::NotReady);
        }
        if items.iter().any(|&item| leader.in_flight.is_frozen(now, item)) {
            probe::hit("cell: a write was refused so that a drain could move its item");
            return Err(Refusal::Overloaded);
        }
        items.iter().for_each(|&item| leader.ledger.written(item));
        Ok(())
    }

    pub(crate) fn propose_writes(&mut self, now: Time, requester: Requester, writes: Vec<Write>) {
        let room_bytes = room_bytes(self.context.capacity_bytes(), None);
        let command = Command::Write { writes, room_bytes, wall_time: self.wall_clock.at(now) };
        match self.context.propose(&command, Purpose::Write(requester)) {
            Ok(()) => self.track_new_entries(now),
            Err(ProposeError::NotLeader) => self.context.refuse(requester, Refusal::NotLeader),
            Err(ProposeError::Busy) => self.context.refuse(requester, Refusal::Overloaded),
        }
    }
}

fn is_within_limits(writes: &[Write]) -> bool {
    let mut total_bytes = 0;
    for write in writes {
        if !keyspace::is_within_limit(&write.key) || !write.edit.is_within_limits() {
            return false;
        }
        total_bytes += write.key.len() + write.edit.size_bytes();
    }
    writes.len() == 1 || (writes.len() <= REQUEST_KEYS_MAX && total_bytes <= WRITE_BYTES_MAX)
}
