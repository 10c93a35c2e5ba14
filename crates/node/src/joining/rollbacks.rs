//! Notices that all of a cell's disks have gone back in time, as they do if its machines are restored from snapshots.
//!
//! A leader tells a few servers outside its cell, its *keepers*, how far its log has got, within two heartbeats. Before each
//! reply it tells one of them, unless the counter has had that word with a request for stamps. They save it, and tell it
//! back in their answers to a [roll call](crate::joining::roll_call), which a cell awaits if all its servers have restarted.
//! The cell's log then judges it.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::replica::Position;
use huddle_wire::{CellId, CellStage, Map, ServerId};

/// Derived: two cells, so that a cell may restart while any other is dead.
const KEEPERS_MAX: usize = 6;
/// A keeper syncs what it has heard at most this often. Guessed: far less often than a busy log is synced.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// An entry that follows such a lull may be the last, so a keeper in each of the two cells hears of it. Guessed.
const LULL: Duration = Duration::from_millis(100);

/// A keeper's part: the last entry that each cell is known to have applied.
pub(crate) struct Reached {
    entries: BTreeMap<CellId, Position>,
    is_saved: bool,
    next_sync_at: Time,
}

impl Reached {
    pub fn new(saved: BTreeMap<CellId, Position>) -> Self {
        Self { entries: saved, is_saved: true, next_sync_at: Time::ZERO }
    }

    pub fn note(&mut self, cell: CellId, entry: Position) {
        let known = self.entries.entry(cell).or_default();
        // A cell that has gone back has later terms, but not later entries.
        if entry.index > known.index {
            (*known, self.is_saved) = (entry, false);
        }
    }

    pub fn by(&self, cell: CellId) -> Option<(CellId, Position)> {
        self.entries
            .get(&cell)
            .filter(|_| !planted::is_on(Bug::VoteFromOldDisk))
            .map(|&entry| (cell, entry))
    }

    /// What is to be synced now.
    pub fn take_unsaved(&mut self, now: Time) -> Option<&BTreeMap<CellId, Position>> {
        self.poll_timeout().filter(|&at| at <= now)?;
        (self.is_saved, self.next_sync_at) = (true, now + SYNC_INTERVAL);
        Some(&self.entries)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_saved).then_some(self.next_sync_at)
    }
}

/// A leader's part.
#[derive(Default)]
pub(crate) struct Told {
    /// The last entry of which a keeper was told, or which the counter has heard of.
    pub index: u64,
    /// The last request for stamps, and the entry of which the counter was told with it.
    question: Option<(u64, u64)>,
    at: Time,
    turn: usize,
    /// How many turns there have been since the last heartbeat.
    recent_turns: usize,
    /// The entry that the last heartbeat told, and how many keepers have yet to hear of it.
    news: (Position, usize),
}

impl Told {
    /// It doesn't lead, and may next lead another log.
    pub fn forget(&mut self) {
        (self.index, self.question) = (0, None);
    }

    pub fn note_question(&mut self, number: u64, index: u64) {
        self.question = Some((number, index));
    }

    /// The counter has answered the request of that `number`.
    pub fn note_answer(&mut self, number: u64) {
        if let Some((_, index)) = self.question.take_if(|it| it.0 == number) {
            self.index = self.index.max(index);
        }
    }

    /// Those of `keepers` who are to hear of the new entry `index`.
    pub fn choose(&mut self, now: Time, index: u64, keepers: &[ServerId]) -> Vec<ServerId> {
        let follows_lull = now - self.at >= LULL;
        (self.index, self.at) = (index, now);
        self.recent_turns += 1;
        let mut chosen = Vec::from_iter(self.next_in_turn(keepers));
        let opposite = keepers.iter().cycle().nth(self.turn + keepers.len() / 2);
        chosen.extend(opposite.filter(|it| follows_lull && !chosen.contains(it)));
        chosen
    }

    /// Those who are to hear of `entry` with a heartbeat: half of them. If it is no news, one still does, in case its word was lost.
    pub fn choose_for_heartbeat(&mut self, entry: Position, keepers: &[ServerId]) -> Vec<ServerId> {
        if std::mem::take(&mut self.recent_turns) >= keepers.len() {
            return Vec::new();
        }
        let unaware = if self.news.0 == entry { self.news.1 } else { keepers.len() };
        let count = unaware.clamp(1, KEEPERS_MAX / 2);
        self.news = (entry, unaware.saturating_sub(count));
        (0..count).filter_map(|_| self.next_in_turn(keepers)).collect()
    }

    fn next_in_turn(&mut self, keepers: &[ServerId]) -> Option<ServerId> {
        self.turn = (self.turn + 1) % keepers.len().max(1);
        keepers.get(self.turn).copied()
    }
}

/// The keepers of `cell`: the servers of the next cells that have started. A small cluster adds any others.
pub(crate) fn keepers(map: &Map, cell: CellId) -> Vec<ServerId> {
    let mut keepers = Vec::from_iter(seated_keepers(map, cell));
    let others = map.servers.iter().map(|it| it.id);
    let others = others.filter(|it| !keepers.contains(it) && map.cell_of(*it) != Some(cell));
    keepers.extend(Vec::from_iter(others.take(KEEPERS_MAX - keepers.len())));
    keepers
}

/// Those of them that a restart may wait for.
pub(crate) fn seated_keepers(map: &Map, cell: CellId) -> impl Iterator<Item = ServerId> {
    let later = map.live_cells().filter(move |it| it.0 > cell);
    let others = later.chain(map.live_cells().take_while(move |it| it.0 < cell));
    let started = others.filter(|it| it.1.stage != CellStage::New);
    started.flat_map(|it| it.1.seats.servers).take(KEEPERS_MAX)
}
