//! What a replica saves beside its entries and in its table, and how a start reads it back.
//!
//! The log and the table are synced separately, and either may be old or missing. Where they
//! disagree the table is used, since it holds only committed entries. Nothing read here is believed
//! to be recent: see `catch_up::rejoin`.

use bytes::Bytes;
use huddle_base::{UnixMillis, probe};
use huddle_store::{Applied, Disk, LogEntry, Table};
use huddle_wire::replica::{Era, Lineage, Position, Standing, Start};
use huddle_wire::seeding::{Condition, DiskSurvey, SEED_TERM_GAP};
use huddle_wire::{Seats, ServerId};
use serde::{Deserialize, Serialize};

use super::blank_disks;
use super::memory_log::{MemoryLog, NUMBER_MAX, is_possible, position_of};
use crate::consensus::Vote;
use crate::exclusion::Records;
use crate::{Config, Seat};

/// The table's key for the last entry applied to it.
pub(crate) const APPLIED_KEY: &[u8] = &[0];
/// Keys below this are the replica's own, and each replica writes them itself.
pub(crate) const FIRST_CALLER_KEY: &[u8] = &[1];

/// The record beside the log's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SavedState {
    pub hard: HardState,
    pub exclusions: Records,
}

/// Raft's term and vote, and whom they concern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: Vote,
    /// False from when the disk was empty until it first caught up.
    pub trusted: bool,
    pub seats: Seats,
    /// For each peer's seat, a former holder that may not know that it has lost it: see
    /// `replica::succession`. This and the rest follow the exclusions: see [`SavedState::decode`].
    #[serde(skip)]
    pub contested_by: [Option<ServerId>; 3],
    #[serde(skip)]
    pub lineage: Lineage,
    /// The latest era in which this disk took entries.
    #[serde(skip)]
    pub written_era: Era,
    /// Whether its history has turned out not to be the group's: see [`crate::lineage`].
    #[serde(skip)]
    pub is_forked: bool,
    /// On the first disk of a seat's new holder, until it has caught up: a position that covers all
    /// that was saved with the former holder's help.
    #[serde(skip)]
    pub floor: Option<Position>,
    /// From [`Config::is_new_holder`], until it has caught up.
    #[serde(skip)]
    pub is_new_holder: bool,
    /// From when it lost its seat until it has caught up in another: see `replica::farewells`.
    #[serde(skip)]
    pub standing: Option<Standing>,
    /// Whether an earlier release found that a peer's disk may have gone on without this one. Only a
    /// recovery can choose between them, so it takes no part.
    #[serde(skip)]
    pub is_disputed: bool,
    /// From its seed until it first joins: see `replica::seeding`.
    #[serde(skip)]
    pub start: Option<Start>,
    /// See [`crate::completeness`].
    #[serde(skip)]
    pub complete_at: Option<UnixMillis>,
    /// The mark of [`blank_disks`].
    #[serde(skip)]
    pub is_clearing: bool,
}

impl HardState {
    pub fn empty(seats: Seats) -> Self {
        Self {
            term: 0,
            vote: 0,
            trusted: false,
            seats,
            contested_by: [None; 3],
            lineage: Lineage::default(),
            written_era: Era::default(),
            is_forked: false,
            floor: None,
            is_new_holder: false,
            standing: None,
            is_disputed: false,
            start: None,
            complete_at: None,
            is_clearing: false,
        }
    }

    /// Entries are gone that the disk had when it saved this.
    pub fn note_gap(&mut self) {
        (self.trusted, self.complete_at) = (false, None);
    }

    /// A disk stays trusted for the seat that it was written in, and for that seat's successor.
    pub fn change_seats(&mut self, me: ServerId, seats: Seats, records: Records) {
        let seat = self.seats.seat_of(me);
        let standing = (seat.filter(|_| self.trusted))
            .map(|seat| self.standing_in(seat, self.seats.generation, records));
        // It may get its own seat back without ever having heard that it had lost it.
        let is_successor = seats.change.is_some_and(|change| change.successor == me);
        let stays_trusted =
            seat.is_some() && seat == seats.seat_of(me).or(seats.seat_left_by(me)) && !is_successor;
        self.trusted &= stays_trusted;
        let keeps_seat = seat.is_some() && seat == seats.seat_of(me);
        self.standing = standing.filter(|_| !keeps_seat || is_successor).or(self.standing);
        self.contested_by = [0, 1, 2].map(|seat| {
            let former = Some(self.seats.servers[seat]).filter(|&it| it != seats.servers[seat]);
            self.contested_by[seat].or(former).filter(|_| keeps_seat)
        });
        (self.seats, self.floor, self.is_new_holder) = (seats, None, false);
    }

    fn standing_in(&self, seat: Seat, generation: u64, records: Records) -> Standing {
        Standing {
            generation,
            seat: seat as u8,
            readmissions: records[seat].readmissions,
            leaps: self.term / SEED_TERM_GAP,
            era: self.written_era,
        }
    }
}

impl SavedState {
    /// What a disk with this state, and a log that ends at `last`, tells a survey.
    pub fn survey(&self, last: Position) -> DiskSurvey {
        let hard = &self.hard;
        let condition = match () {
            () if hard.is_forked => Condition::Stopped,
            () if hard.is_disputed => Condition::Disputed,
            () if hard.trusted => Condition::Sound,
            () if last.index > 0 => Condition::Partial,
            () => Condition::Empty,
        };
        DiskSurvey {
            seats: Some(hard.seats),
            term: hard.term.max(last.term),
            last,
            floor: hard.start.map(|start| start.floor).unwrap_or_default(),
            condition,
            has_joined: false,
            complete_at: hard.complete_at,
            exclusions: self.exclusions,
            lineage: hard.lineage,
            written_era: hard.written_era,
        }
    }

    pub fn encode(&self) -> Bytes {
        let hard = self.hard;
        let past = (hard.lineage, hard.written_era, false, hard.is_forked);
        let succession = (hard.floor, hard.is_new_holder, hard.standing);
        let of_format_7 = (past, succession, [false; 3], [hard.is_disputed; 3], false);
        let of_format_8 = (hard.start, hard.complete_at, hard.is_clearing);
        postcard::to_stdvec(&(self, hard.contested_by, of_format_7, of_format_8))
            .expect("numbers always encode")
            .into()
    }

    /// Each format has added to the end of the record, and so a record may end early. It also says
    /// whether the record is from before format 8.
    fn decode(bytes: &[u8]) -> Option<(Self, bool)> {
        let (mut state, mut rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        let hard = &mut state.hard;
        if !rest.is_empty() {
            (hard.contested_by, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if rest.is_empty() {
            return Some((state, true));
        }
        let (may_have_forked, suspects): (bool, [bool; 3]);
        ((hard.lineage, hard.written_era, may_have_forked, hard.is_forked), rest) =
            postcard::take_from_bytes(rest).ok()?;
        ((hard.floor, hard.is_new_holder, hard.standing), rest) =
            postcard::take_from_bytes(rest).ok()?;
        (_, rest) = postcard::take_from_bytes::<[bool; 3]>(rest).unwrap_or_default();
        (suspects, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        (_, rest) = postcard::take_from_bytes::<bool>(rest).unwrap_or_default();
        hard.is_disputed = suspects.contains(&true);
        if !rest.is_empty() {
            (hard.start, hard.complete_at, hard.is_clearing) = postcard::from_bytes(rest).ok()?;
        } else if hard.lineage.lives == [0; 3] && !may_have_forked {
            // Below format 7 no peer was told of its eras, so any of them could pass for a fork.
            (hard.lineage.eras, hard.written_era) = Default::default();
        }
        Some((state, rest.is_empty()))
    }
}

pub(crate) fn encode_applied(applied: Position) -> Vec<u8> {
    postcard::to_stdvec(&applied).expect("numbers always encode")
}

fn applied_position(table: &dyn Table) -> Position {
    let applied = table.get(APPLIED_KEY).and_then(|bytes| postcard::from_bytes(&bytes).ok());
    applied.filter(|applied| is_possible(*applied, NUMBER_MAX)).unwrap_or_default()
}

/// The last entry that a replica has applied to this table.
pub fn last_applied(table: &dyn Table) -> Applied {
    let Position { index, term } = applied_position(table);
    Applied { index, term }
}

pub(crate) struct Recovered {
    pub state_on_disk: Option<SavedState>,
    pub state: SavedState,
    pub log: MemoryLog,
    pub applied: Position,
}

/// A disk as it is.
pub(crate) struct Stored {
    pub state: Option<SavedState>,
    pub log: MemoryLog,
    pub applied: Position,
    /// Whether entries are missing between the table and the log. The log is then dropped.
    pub has_gap: bool,
    /// Whether all this is what [`blank_disks`] has yet to make of it.
    pub is_clearing: bool,
}

pub(crate) fn read(disk: &mut Disk) -> Stored {
    let contents = disk.log.recover();
    let state = contents.state.and_then(|bytes| SavedState::decode(&bytes));
    let applied = applied_position(&*disk.table);
    // A disk that has lost its record may be of any format.
    let is_doubted =
        state.map_or(applied.index > 0, |(it, is_earlier)| is_earlier || it.hard.is_clearing);
    let must_clear = is_doubted && blank_disks::is_blank(&*disk.table, contents.entries.iter());
    let mut stored = Stored {
        state: state.map(|(state, _)| state).filter(|state| state.hard.term < NUMBER_MAX),
        is_clearing: false,
        has_gap: contents.entries.first().is_some_and(|first| first.index > applied.index + 1),
        log: continue_from(applied, contents.entries),
        applied,
    };
    if must_clear {
        blank_disks::begin_clearing(&mut stored);
    }
    stored
}

pub(crate) fn recover(disk: &mut Disk, config: &Config) -> Recovered {
    let Stored { state: saved_state, log, applied, has_gap, is_clearing } = read(disk);

    let mut state = saved_state.map_or(HardState::empty(config.seats), |state| state.hard);
    let exclusions = saved_state.map(|state| state.exclusions).unwrap_or_default();
    if let Some(seat) = state.seats.seat_left_by(config.me).filter(|_| state.trusted) {
        // Formats 5 and 6 have no standing.
        let left_in = state.seats.generation.saturating_sub(1);
        state.standing.get_or_insert(state.standing_in(seat, left_in, exclusions));
    }
    if config.seats.generation > state.seats.generation {
        state.change_seats(config.me, config.seats, exclusions);
    }
    if has_gap {
        probe::hit("replica: the table is older than the log");
        state.note_gap();
    }
    state.is_new_holder |= config.is_new_holder && !state.trusted;
    state.term = state.term.max(log.last().term);
    state.is_clearing = is_clearing;
    Recovered {
        state_on_disk: saved_state.filter(|_| !is_clearing),
        state: SavedState { hard: state, exclusions },
        log,
        applied,
    }
}

/// The log, if it continues the table; otherwise an empty one that does.
fn continue_from(applied: Position, entries: Vec<LogEntry>) -> MemoryLog {
    let Some(first) = entries.first().map(position_of) else {
        let mut log = MemoryLog::default();
        log.restart_after(applied);
        return log;
    };
    let mut log = match first.index {
        index if index == applied.index + 1 => MemoryLog::recovered(applied, entries),
        1 => MemoryLog::recovered(Position::default(), entries),
        _ => MemoryLog::recovered(first, entries.into_iter().skip(1)),
    };
    if !log.contains(applied) {
        probe::hit("replica: the log doesn't continue the table");
        log.restart_after(applied);
    }
    log
}

#[cfg(test)]
mod tests {
    use super::*;

    const ERA: Era = Era { count: 1, name: 7, generation: 0 };

    /// A record as formats 6 and 7 have it when 0.5 writes them.
    fn record(lives: [u64; 3], may_have_forked: bool, suspects: [bool; 3]) -> HardState {
        let seats = Seats::new(0, [0, 1, 2].map(ServerId));
        let first = ((3_u64, 1_u64, true, seats), Records::default(), [None::<ServerId>; 3]);
        let mut lineage = Lineage { lives, ..Lineage::default() };
        lineage.eras[0] = ERA;
        let past = (lineage, ERA, may_have_forked, false);
        let succession = (None::<Position>, true, None::<Standing>);
        let bytes = postcard::to_stdvec(&(first, past, succession, [true; 3], suspects, false));
        let (state, is_earlier) = SavedState::decode(&bytes.unwrap()).unwrap();
        assert!(is_earlier);
        assert_eq!(SavedState::decode(&state.encode()), Some((state, false)));
        assert_eq!(
            (state.hard.term, state.hard.trusted, state.hard.is_new_holder),
            (3, true, true)
        );
        state.hard
    }

    #[test]
    fn eras_that_no_peer_was_told_are_dropped_unless_the_disk_may_have_forked() {
        let eras = |it: HardState| (it.lineage.eras[0], it.written_era);
        assert_eq!(eras(record([0; 3], false, [false; 3])), Default::default());
        assert_eq!(eras(record([0; 3], true, [false; 3])), (ERA, ERA));
        assert_eq!(eras(record([1; 3], false, [false; 3])), (ERA, ERA));
    }

    #[test]
    fn a_disk_that_suspected_a_peer_is_disputed() {
        assert!(record([0; 3], false, [false, true, false]).is_disputed);
        assert!(!record([0; 3], false, [false; 3]).is_disputed);
    }
}
