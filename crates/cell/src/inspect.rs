//! Views of a replica's applied state, for operators and for checkers.
//!
//! Nothing here changes any state or checks a lease, so a view may be stale.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis};
use huddle_commands::Stored;
use huddle_state::{Command, Header, ItemKey, Phase, Record, Routers, Section, State, scan_keys};
use huddle_store::{LogEntry, Table};
use huddle_wire::control::CellStatus;
use huddle_wire::control::survey::TableSurvey;
use huddle_wire::enrolment::{Ban, Named};
use huddle_wire::generation::Generation;
use huddle_wire::{CellId, KeyHash, MoveId};

use crate::Cell;
use crate::log::context::Context;

/// What a replica holds for one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inspection {
    /// Whether the cell is the key's home.
    pub is_home: bool,
    /// The epoch and stored bytes of the item, if the cell owns it. A tombstone has no bytes.
    pub owned: Option<(u64, Option<Vec<u8>>)>,
    /// The expiry of the item, if the cell owns it and it has one.
    pub expires_at: Option<UnixMillis>,
    /// The cell and epoch that its pointer names, if it has one.
    pub pointer: Option<(CellId, u64)>,
    /// The moves that have it staged here.
    pub staged_by: Vec<MoveId>,
    /// The open moves that have released it from here.
    pub released_by: Vec<MoveId>,
}

/// What a salvage must know of a cell's table.
pub const TABLE_CONTENTS: huddle_store::Contents = huddle_store::Contents {
    applied: huddle_replica::last_applied,
    drop_items: |table, names| {
        let applied = huddle_replica::last_applied(table).index;
        huddle_state::drop_bad_values(table, applied, names)
    },
    void_entries: huddle_state::void_reliant_entries,
};

/// What the `table` of `cell` tells a survey. Its disk is of `generation`, and has seen `term`.
pub fn survey_table(
    cell: CellId,
    table: &dyn Table,
    generation: Generation,
    term: u64,
) -> TableSurvey {
    let state = State::load(cell, table);
    TableSurvey {
        items: state.totals.keys(),
        mend_serial: state.totals.recovery.serial,
        is_unmended: state.reconciling.is_unmended(generation, term),
        is_unchecked: !table.finish_checking(),
        lost_items: 0,
    }
}

/// The routers of `generation` that a disk has. Another replica may have applied the rest of its log, and told them.
pub fn survey_routers<'a>(
    table: &dyn Table,
    unapplied: impl Iterator<Item = &'a LogEntry>,
    generation: Generation,
) -> Named {
    let mut routers = Routers::load(table);
    for entry in unapplied.filter(|_| !planted::is_on(Bug::SurveyAppliedRoster)) {
        if let Some(Command::Routers(command)) = Command::decode(&entry.command) {
            routers.take(entry.index, command);
        }
    }
    routers.named(generation)
}

impl Cell {
    /// The routers that this replica has applied.
    pub fn routers(&self) -> Named {
        self.context.state.routers.named(self.context.map.generation())
    }

    /// Those for which its writes have long been waiting.
    pub fn overdue_routers(&self, now: Time) -> Named {
        self.routers.overdue(now, &self.context)
    }

    /// For checkers: has a leader ban copies, and says whether every router has confirmed that.
    pub fn ban(&mut self, ban: Ban) -> bool {
        self.routers.ban(ban);
        self.routers.is_confirmed(ban, &self.context)
    }

    /// What the server says of its cell.
    pub fn status(&self, now: Time) -> CellStatus {
        let (replica, totals) = (&self.context.replica, &self.context.state.totals);
        let offering = self.leader.as_ref().map(|leader| leader.open_moves(&self.context));
        let open_moves = offering.unwrap_or(self.context.state.outgoing.len());
        let ahead = self.context.state.time.unwrap_or_default().ahead.latest();
        CellStatus {
            clock_skew_millis: 0,
            set_back_millis: ahead.since(self.context.clock.at(now).latest).as_millis() as u64,
            id: self.context.state.id,
            ready: totals.phase != Phase::Unfounded
                && replica.may_read(now)
                && !replica.is_behind(),
            leads: replica.leads(),
            term: replica.term(),
            applied: replica.applied(),
            bytes: totals.bytes,
            staged_bytes: totals.staged_bytes,
            capacity_bytes: totals.capacity_bytes,
            capacity_serial: totals.capacity_serial,
            items: totals.keys(),
            moved: self.context.state.items_moved(),
            bundles: self.bundles.counts(),
            removed: self.context.state.removals.counts,
            open_moves: open_moves as u32,
            items_served: self.traffic.evidence.items_served + self.bundles.counts().hits,
            pings: self.traffic.pings,
            looks: self.traffic.looks,
            check_messages: replica.check_messages(),
        }
    }

    /// Whether this replica has applied the end of the cell's drain.
    pub fn is_sealed(&self) -> bool {
        self.context.state.totals.phase == huddle_state::Phase::Sealed
    }

    /// Whether this replica has applied a write-off of `cell`.
    pub fn has_written_off(&self, cell: CellId) -> bool {
        self.context.state.is_lost(cell)
    }

    /// Whether the cell was salvaged, and may still hold items or slots that it had given away.
    pub fn may_hold_given_keys(&self) -> bool {
        self.context.is_reconciling()
    }

    /// Takes another server's word that the cell has applied this entry.
    pub fn note_reached(&mut self, entry: huddle_replica::Position) {
        if entry.index > self.context.reached.word.index {
            self.context.reached.word = entry;
        }
    }

    /// Notes that this leader has given other servers such a word.
    pub fn note_told(&mut self, entry: huddle_replica::Position) {
        self.context.reached.told = entry;
    }

    /// Whether this replica has yet to apply such an entry. It never will if all the cell's disks are old.
    pub fn is_short_of_reached(&self) -> bool {
        let Context { reached, replica, .. } = &self.context;
        replica.applied() < reached.word.index || reached.is_contradicted(replica)
    }

    /// Whether it went on from a disk that may be old, and only a recovery can begin its mend.
    pub fn awaits_recovery(&self) -> bool {
        self.context.is_unmended() && !self.context.awaits_mend()
    }

    /// Whether a map of format 7 has given up this replica's history.
    pub fn is_left_behind(&self) -> bool {
        self.context.map.losses.has_left_behind(self.id(), self.context.replica.term())
    }

    /// Whether the log has begun a recovery that the map lacks.
    pub fn is_ahead_of_map(&self) -> bool {
        self.context.state.totals.recovery.serial > self.context.map.losses.serial()
    }

    /// Whether a client's write is still waiting for its answer.
    pub fn owes_answers(&self) -> bool {
        self.context.proposals().any(|purpose| purpose.requester().is_some())
    }

    /// How many shares of commits are prepared here, and how many outcomes and verdicts are recorded.
    pub fn commit_counts(&self) -> (usize, usize) {
        let state = &self.context.state;
        (state.shares.prepared().len(), state.outcomes.count() + state.heard_verdicts.count())
    }

    /// How many decided writes this replica has not made, because their keys had been taken away.
    pub fn dropped_writes(&self) -> u64 {
        self.context.state.shares.dropped_writes
    }

    /// What this replica holds for `key`.
    pub fn inspect(&self, key: &[u8]) -> Inspection {
        let (state, table, item_key) =
            (&self.context.state, self.context.replica.table(), ItemKey::new(key));
        let record = State::copy_of_record(table, item_key);
        let (owned, pointer) = match record.as_deref().map(Record::decode) {
            Some(Record::Owned(item)) => (Some(item), None),
            Some(Record::Pointer(pointer)) => (None, Some((pointer.cell, pointer.epoch))),
            None => (None, None),
        };
        let staged = self.staged_moves().filter(|&id| state.staged(id, key).is_some());
        let released = (state.outgoing.iter())
            .filter(|(_, outgoing)| outgoing.released.iter().any(|(released, _)| released == key))
            .map(|(&id, _)| id);
        Inspection {
            is_home: state.slots.is_home(item_key.hash.slot()),
            owned: owned.map(|item| (item.epoch, item.value.map(<[u8]>::to_vec))),
            expires_at: owned.and_then(|item| Stored::parse(item.value?).expires_at),
            pointer,
            staged_by: staged.collect(),
            released_by: released.collect(),
        }
    }

    /// The moves that have released something from this cell, and haven't closed.
    pub fn released_moves(&self) -> impl Iterator<Item = MoveId> {
        self.context.state.outgoing.keys().copied()
    }

    /// How many moves from this cell have had a decision that released nothing.
    pub fn cancelled_moves(&self) -> u64 {
        self.context.state.totals.moves_cancelled
    }

    /// The moves that are staged in this cell.
    pub fn staged_moves(&self) -> impl Iterator<Item = MoveId> {
        let state = &self.context.state;
        state.incoming.keys().map(|&number| MoveId { target: state.id, number })
    }

    /// Whether the counts of keys and the index of expiries match the items. It reads every record.
    pub fn key_counts_are_correct(&self) -> bool {
        self.context.state.key_counts_are_correct(self.context.replica.table())
    }

    /// Adds up what the table really holds, without the running totals. It visits every record,
    /// so only tests and the simulation may call it.
    pub fn count_bytes(&self) -> u64 {
        let (state, table) = (&self.context.state, self.context.replica.table());
        let mut bytes = 0;
        scan_keys(table, Section::Records, KeyHash(0), |key, head| {
            bytes += Header::decode(head).charge_bytes(key.bytes);
            true
        });
        bytes
            + state.shares.reserved_bytes()
            + state.incoming.values().map(|incoming| incoming.bytes()).sum::<u64>()
    }
}
