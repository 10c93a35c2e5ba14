//! The items that entries in this replica's log are about to change.
//!
//! Another replica may already have applied such an entry and told a client. So a follower makes
//! readers of these items wait, or sends them to the leader, and a leader grants no copies of them.
//!
//! An entry counts as soon as it is held. A check may show that its readers needn't wait for it yet.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, SeededSet};
use huddle_commands::may_set_expiry;
use huddle_replica::{Position, Replica};
use huddle_state::{Command, CommitCommand, Notice, Phase, State, Touched};
use huddle_store::LogEntry;
use huddle_wire::KeyHash;
use huddle_wire::enrolment::Floor;
use huddle_wire::word::Word;

use crate::log::last_changes::ChangeLog;
use crate::log::reliances::{Reliances, Touch, relied_by};
use crate::stamps::needs_stamp;

/// Guessed: copying so many hashes for other threads takes about as long as a query.
const SHARED_ITEMS_MAX: usize = 4096;

/// Guessed: more than a replica that keeps up has unapplied. A longer backlog is decoded twice.
const DECODED_ENTRIES_MAX: usize = 32;

pub(crate) type PendingItems = Arc<SeededSet<KeyHash>>;

#[derive(Debug, Default)]
pub(crate) struct Pending {
    changes: ChangeLog,
    pub reliances: Reliances,
    /// The commands of some unapplied entries, so that applying them needn't decode them again.
    decoded: VecDeque<(Position, Command)>,
    /// The last unapplied entry that touches each item.
    last_index: SeededMap<KeyHash, u64>,
    /// The same, in the order of the log, for forgetting.
    in_order: VecDeque<Touch>,
    /// The last of them that may set its expiry.
    last_expiry_index: SeededMap<KeyHash, u64>,
    /// The last of them that is a commit with other items too.
    last_wide_index: SeededMap<KeyHash, u64>,
    /// The unapplied entries that need no stamp, in order.
    unstamped: VecDeque<u64>,
    /// The same for those that followers may lack when an expiry passes: they have notice of all that it and the entries
    /// which it follows write.
    noticed: VecDeque<u64>,
    /// The last unapplied entry that gives slots away.
    slots_index: Option<u64>,
    /// The last unapplied entry that sets the capacity, and the least that any of them sets.
    capacity: Option<(u64, u64)>,
    /// The last unapplied entry that seals the cell.
    seal_index: Option<u64>,
    /// The highest floor of any entry that it has held.
    floor: u32,
    /// The last result of [`Pending::items`], until something changes.
    shared: Option<PendingItems>,
}

impl Pending {
    /// Takes note of the log's new entries, and shows each to `inspect`.
    pub fn track(
        &mut self,
        replica: &Replica,
        state: &State,
        mut inspect: impl FnMut(u64, &Command),
    ) {
        for entry in replica.unapplied(self.tracked_through()) {
            self.changes.begin_entry(position(entry));
            let Some(command) = Command::decode(&entry.command) else { continue };
            inspect(entry.index, &command);
            self.unstamped.extend((!needs_stamp(&command)).then_some(entry.index));
            let is_getting_expiry = |key: &[u8]| {
                self.last_expiry_index.contains_key(&KeyHash::of(key))
                    || state.shares.sets_expiry(key)
            };
            let has_company = |key: &[u8]| self.last_wide_index.contains_key(&KeyHash::of(key));
            let relied =
                relied_by(state, replica.table(), &command, (is_getting_expiry, has_company));
            match &command {
                Command::SetCapacity(capacity) => {
                    self.capacity = Some((entry.index, capacity.bytes.min(self.capacity_bytes())));
                }
                Command::Commit(command) => {
                    let steps = command.share().into_iter().flat_map(|it| &it.commit.steps);
                    let keys = steps.filter(|it| may_set_expiry(it)).map(|it| KeyHash::of(&it.key));
                    self.last_expiry_index.extend(keys.map(|it| (it, entry.index)));
                }
                Command::Routers(command) if !planted::is_on(Bug::HideUnappliedFloor) => {
                    self.floor = self.floor.max(command.floor)
                }
                Command::Seal => self.seal_index = Some(entry.index),
                _ => {}
            }
            let touched = command.touched();
            if let Some(Touched::Items(items)) = &touched
                && has_notice(&command)
                && self.have_notice(items)
            {
                self.noticed.push_back(entry.index);
            }
            if let Some(Touched::Items(items)) = &touched
                && matches!(command, Command::Commit(CommitCommand::Decide { .. }))
                && items.iter().any(|&it| it != items[0])
            {
                self.last_wide_index.extend(items.iter().map(|&it| (it, entry.index)));
            }
            if self.decoded.len() < DECODED_ENTRIES_MAX {
                self.decoded.push_back((position(entry), command));
            }
            let Some(touched) = touched else { continue };
            self.shared = None;
            self.changes.add(&touched);
            match &touched {
                Touched::Slots => self.slots_index = Some(entry.index),
                Touched::Items(items) => {
                    self.in_order.extend(items.iter().map(|&item| {
                        let follows = self.last_index.insert(item, entry.index).unwrap_or(0);
                        Touch { index: entry.index, item, follows }
                    }));
                }
            }
            if let Some(expiry) = relied {
                self.reliances.add(&self.in_order, entry.index, expiry);
            }
        }
    }

    /// No entry beyond this one may be applied yet.
    pub fn tracked_through(&self) -> u64 {
        self.changes.last().index
    }

    /// The replica's word, for a reply that has no pending key.
    pub fn word(&self, replica: &Replica) -> Word {
        let word = replica.word();
        // Such a leader answers from its table, whatever is pending.
        let covers = if replica.leads_with_latest_table() {
            word.covers
        } else {
            word.covers.max(self.changes.last())
        };
        Word { covers, changes: self.changes.up_to(word.reach), ..word }
    }

    /// The command of the next entry to be applied. None for a leader's empty first entry.
    pub fn take_command(&mut self, entry: &LogEntry) -> Option<Command> {
        let decoded = self.decoded.pop_front_if(|(at, _)| *at == position(entry));
        decoded.map(|(_, command)| command).or_else(|| Command::decode(&entry.command))
    }

    pub fn applied(&mut self, index: u64) {
        self.reliances.applied(index);
        while self.unstamped.pop_front_if(|at| *at <= index).is_some() {}
        while self.noticed.pop_front_if(|at| *at <= index).is_some() {}
        while let Some(Touch { index: at, item: hash, .. }) =
            self.in_order.pop_front_if(|it| it.index <= index)
        {
            for last in [&mut self.last_expiry_index, &mut self.last_wide_index] {
                if last.get(&hash) == Some(&at) {
                    last.remove(&hash);
                }
            }
            if self.last_index.get(&hash) == Some(&at) {
                self.last_index.remove(&hash);
                self.shared = None;
            }
        }
        self.slots_index = self.slots_index.filter(|&at| at > index);
        self.capacity = self.capacity.filter(|&(at, _)| at > index);
        self.seal_index = self.seal_index.filter(|&at| at > index);
    }

    /// Whether followers have notice of all that is written by the entries which one with these items would follow.
    pub fn have_notice(&self, items: &[KeyHash]) -> bool {
        let mut followed = items.iter().filter_map(|item| self.last_index.get(item));
        followed.all(|index| self.noticed.binary_search(index).is_ok())
            || planted::is_on(Bug::FollowWithoutNotice)
    }

    pub fn needs_stamp(&self, index: u64) -> bool {
        self.unstamped.binary_search(&index).is_err()
    }

    /// What replies must say, since another replica may have applied any of these entries.
    pub fn floor(&self, state: &State) -> Floor {
        let is_sealed = self.seal_index.is_some() || state.totals.phase == Phase::Sealed;
        Floor { epoch: self.floor.max(state.routers.floor()), is_sealed }
    }

    pub fn may_set_expiry(&self, item: KeyHash) -> bool {
        self.last_expiry_index.contains_key(&item)
    }

    /// The least capacity that another replica may have applied before this one.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |(_, bytes)| bytes)
    }

    /// The items, for other threads. None if there are too many, or if slots are being given away.
    pub fn items(&mut self) -> Option<PendingItems> {
        let is_few = self.last_index.len() <= SHARED_ITEMS_MAX && self.slots_index.is_none();
        let copy = || Arc::new(self.last_index.keys().copied().collect());
        is_few.then(|| self.shared.get_or_insert_with(copy).clone())
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty() && self.slots_index.is_none()
    }

    /// The entry that must be applied before this replica's answer for an item is the latest.
    pub fn index_for(&self, hash: KeyHash) -> Option<u64> {
        self.last_index.get(&hash).copied().max(self.slots_index)
    }
}

/// A prepared share changes nothing yet, and followers see for themselves that an item is due.
fn has_notice(command: &Command) -> bool {
    match command {
        Command::Commit(CommitCommand::Decide { setting, .. }) => setting.notice == Notice::Given,
        Command::Commit(CommitCommand::Prepare { .. } | CommitCommand::Expire { .. }) => true,
        _ => false,
    }
}

fn position(entry: &LogEntry) -> Position {
    Position { term: entry.term, index: entry.index }
}
