//! What a replica saves beside its entries and in its table, and how a start reads it back.
//!
//! The log and the table are synced apart, and either may be old or missing. The table wins: it
//! holds only committed entries. Nothing read here is believed to be recent; see `coming_back`.

use bytes::Bytes;
use huddle_store::{Applied, Disk, LogEntry, Table};
use huddle_wire::replica::{Exclusion, Position};
use huddle_wire::{Seats, probe};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::retained::{NUMBER_MAX, RetainedLog, is_possible, position_of};

/// The table's key for the last entry applied to it.
pub(crate) const APPLIED_KEY: &[u8] = &[0];

/// The record beside the log's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub term: u64,
    /// Raft's id for the seat voted for in `term`, or zero.
    pub vote: u64,
    /// False from when the disk was empty until it first caught up.
    pub trusted: bool,
    pub seats: Seats,
    pub exclusions: [Exclusion; 3],
}

impl State {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("numbers always encode").into()
    }
}

pub(crate) fn encode_applied(applied: Position) -> Vec<u8> {
    postcard::to_stdvec(&applied).expect("numbers always encode")
}

fn applied_position(table: &dyn Table) -> Position {
    let applied = table.get(APPLIED_KEY).and_then(|bytes| postcard::from_bytes(bytes).ok());
    applied.filter(|applied| is_possible(*applied, NUMBER_MAX)).unwrap_or_default()
}

/// The last entry that a replica has applied to this table.
pub fn last_applied(table: &dyn Table) -> Applied {
    let Position { index, term } = applied_position(table);
    Applied { index, term }
}

pub(crate) struct Recovered {
    pub saved_state: Option<State>,
    pub state: State,
    pub log: RetainedLog,
    pub applied: Position,
}

pub(crate) fn recover(disk: &mut Disk, config: &Config) -> Recovered {
    let contents = disk.log.recover();
    let saved_state = contents.state.and_then(|bytes| postcard::from_bytes::<State>(&bytes).ok());
    let saved_state = saved_state.filter(|state| state.term < NUMBER_MAX);
    let applied = applied_position(&*disk.table);

    // A table that was salvaged without its log is old, but whole.
    let trusted = config.trust_own_disk && applied.index > 0;
    let exclusions = Default::default();
    let empty = State { term: 0, vote: 0, trusted, seats: config.seats, exclusions };
    let mut state = saved_state.unwrap_or(empty);
    if config.seats.generation > state.seats.generation {
        let seat_in = |seats: Seats| seats.servers.iter().position(|server| *server == config.me);
        state.trusted &= seat_in(state.seats) == seat_in(config.seats);
        state.seats = config.seats;
    }
    if contents.entries.first().is_some_and(|first| first.index > applied.index + 1) {
        probe::hit("replica: the table is older than the log");
        state.trusted = false;
    }
    let log = continue_from(applied, contents.entries);
    state.term = state.term.max(log.last().term);
    Recovered { saved_state, state, log, applied }
}

/// The log, if it continues the table; otherwise an empty one that does.
fn continue_from(applied: Position, entries: Vec<LogEntry>) -> RetainedLog {
    let Some(first) = entries.first().map(position_of) else {
        let mut log = RetainedLog::default();
        log.restart_after(applied);
        return log;
    };
    let mut log = match first.index {
        index if index == applied.index + 1 => RetainedLog::recovered(applied, entries),
        1 => RetainedLog::recovered(Position::default(), entries),
        _ => RetainedLog::recovered(first, entries.into_iter().skip(1)),
    };
    if !log.contains(applied) {
        probe::hit("replica: the log doesn't continue the table");
        log.restart_after(applied);
    }
    log
}
