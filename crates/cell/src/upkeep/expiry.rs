//! Deleting items whose expiry has passed.
//!
//! Clocks differ, and can be set back. So no replica ever tells a reader that an item has expired
//! on the strength of its own clock. An item expires only by a delete in the log, which the leader
//! proposes, and which reaches followers, copies and moves as any other delete does. Once anybody
//! has seen the key absent, the item is gone for good. It goes by the earliest time that the cell's
//! clocks allow (`time_of_day`).
//!
//! Nor does a replica serve an item that is *due*: one whose expiry has passed on its own clock. A
//! follower sends the reader to the leader. The leader deletes the item at once, and holds the read
//! until then. This is rare, because the leader also *sweeps*: it deletes due items unasked, a batch
//! at a time, in the order of their expiries.
//!
//! A cache writes an expired key again at its next miss. So an item that expires away from home
//! leaves a *placeholder* for a minute, which reads as absent and keeps the key in this cell. Only
//! when that expires in turn does it become a tombstone, and go home.
//!
//! A delete would undo a move, as a write does. So an item that a drain has frozen is left alone, and
//! its readers ask again. It moves though it is due, and its new cell deletes it. An item that may still
//! have copies is left alone too, until those have been revoked.
//!
//! Nothing here is durable. A new leader starts from the index of expiries.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, WallClock, probe};
use huddle_replica::Position;
use huddle_state::{Command, CommitCommand, State};
use huddle_wire::MoveId;
use huddle_wire::data::Read;

use crate::log::context::Context;
use crate::log::proposal::Requester;

/// Guessed: applying so many deletes takes about as long as a large query.
const ENTRY_KEYS_MAX: usize = 128;
/// A sweep that is behind takes more entries, in proportion to the writes since the last, up to this
/// many keys. Guessed: more than writers get into the log at once.
const SWEEP_KEYS_MAX: usize = 1 << 16;
/// The least time between sweeps that find less than a full batch. Guessed: each costs a sync on
/// three disks, and a read that gets to a due item first waits for one.
const SWEEP_INTERVAL: Duration = Duration::from_millis(25);
/// Guessed. Any more are told to ask again, by which time their items have been deleted.
const HELD_READS_MAX: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Expiry {
    /// In the order of the log.
    held: VecDeque<HeldRead>,
    /// The last sweep's last entry, until it is applied.
    sweeping: Option<Position>,
    /// Whether that sweep may have left due items.
    is_behind: bool,
    /// Its keys for which the log has had no room yet. They go in ahead of waiting writes.
    unproposed: VecDeque<Bytes>,
    next_sweep_at: Time,
}

#[derive(Debug)]
pub(crate) struct HeldRead {
    /// The entry that deletes its due items.
    pub entry: Position,
    pub requester: Requester,
    pub read: Read,
    /// The read is judged by this time again, so that it finds no further items due.
    pub wall_time: UnixMillis,
}

impl Expiry {
    /// Has the items at the positions `due` of a read deleted. It takes the read, to be answered
    /// afterwards, unless too many are held. Only a leader may call it.
    pub fn hold_read(
        &mut self,
        context: &mut Context,
        wall_time: UnixMillis,
        requester: Requester,
        read: &Read,
        due: &[usize],
    ) -> bool {
        let keys = due.iter().map(|&at| (Bytes::copy_from_slice(&read.keys[at]), read.proof(at)));
        if self.held.len() >= HELD_READS_MAX {
            return false;
        }
        let Some(entry) = propose(context, keys.collect(), wall_time) else {
            return false;
        };
        probe::hit("cell: a read waited for an item to expire");
        self.held.push_back(HeldRead { entry, requester, read: read.clone(), wall_time });
        true
    }

    /// Takes the held reads whose delete has been applied, or never will be. `term` is the one in
    /// which this replica leads, if it does.
    #[must_use]
    pub fn release_reads(&mut self, applied: u64, term: Option<u64>) -> Vec<HeldRead> {
        let is_over = |entry: Position| entry.index <= applied || Some(entry.term) != term;
        self.sweeping.take_if(|entry| is_over(*entry));
        if term.is_none() {
            self.unproposed = VecDeque::new();
        }
        std::iter::from_fn(|| self.held.pop_front_if(|held| is_over(held.entry))).collect()
    }

    /// When the next sweep is due, if this replica leads.
    pub fn sweep_at(&self, state: &State, wall_clock: WallClock) -> Time {
        if self.sweeping.is_some() || planted::is_on(Bug::NeverSweep) {
            return Time::NEVER;
        }
        let soonest = state.expiry_floor.expires_at;
        wall_clock.when(soonest.plus(1)).max(self.next_sweep_at)
    }

    /// Has a batch of due items deleted, if it is time to. Only a leader may call it.
    pub fn sweep_if_due(
        &mut self,
        now: Time,
        context: &mut Context,
        wall_clock: WallClock,
        mut may_delete: impl FnMut(&mut Context, &[u8]) -> bool,
    ) {
        let wall_time = wall_clock.at(now);
        if self.unproposed.is_empty() {
            if now < self.sweep_at(&context.state, wall_clock) {
                return;
            }
            // Writers have many entries in the log at once, and would outrun one. A write may leave
            // both an item and its placeholder to delete.
            let written = std::mem::take(&mut context.keys_since_sweep);
            let more = if self.is_behind { 2 * written } else { 0 };
            let count_max = (ENTRY_KEYS_MAX + more).min(SWEEP_KEYS_MAX);
            let keys = context.state.due_keys(context.replica.table(), wall_time, count_max);
            (self.is_behind, self.unproposed) = (keys.len() == count_max, keys.into());
        }
        self.unproposed.retain(|key| !context.keeps_still(key) && may_delete(context, key));
        while let count @ 1.. = self.unproposed.len().min(ENTRY_KEYS_MAX) {
            let keys = self.unproposed.range(..count).map(|key| (key.clone(), None)).collect();
            let Some(entry) = propose(context, keys, wall_time) else { break };
            self.unproposed.drain(..count);
            self.sweeping = Some(entry);
        }
        let hurries = self.is_behind && self.sweeping.is_some();
        self.next_sweep_at = if hurries { now } else { now + SWEEP_INTERVAL };
    }
}

/// Has those of the items deleted that are due. Returns the entry's place, if the log took it.
fn propose(
    context: &mut Context,
    keys: Vec<(Bytes, Option<MoveId>)>,
    wall_time: UnixMillis,
) -> Option<Position> {
    context.log_doubt().ok()?;
    context.propose_untracked(&Command::Commit(CommitCommand::Expire { keys, wall_time })).ok()
}
