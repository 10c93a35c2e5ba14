//! Checks every interleaving of moves, writes, expiries and a handover, for one key on three cells.
//!
//! The cells are the production [`State`], so only the leaders and the network are modelled. A
//! message is never used up, which covers loss, repeats and any order. A leader remembers nothing
//! but may act on any message ever sent, which covers every change of leader, and entries that a
//! deposed leader got into the log late. An offer may be staged more than once, at any time.
//! A router may ask any cell, with any proof ever given.
//!
//! The key may also be in a share of a commit that some other cell decides. `commits` models that cell.

mod cluster;
mod commits;
mod crowded_slot;
mod flushes;
mod overwriters;
mod pairs;
mod pools;
mod salvages;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_commands::operations::steps_of;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{CommitId, Lane, Share, ShareId, Writer};
use huddle_wire::item::{Deadline, Expiry, Operation};
use huddle_wire::{CellId, MoveId, RouterId, Slot, SlotRange};
use stateright::{Checker, Model, Property};

use self::cluster::Cluster;
use self::pairs::Pairs;
use super::home::WHOLE_RESERVE_BYTES_MAX;
use super::{Command, CommitCommand, Notice, Setting, Sharing, State, Step};

const KEY: &[u8] = b"k";
const CELLS: [CellId; 3] = [CellId(0), CellId(1), CellId(2)];
const SLOTS: SlotRange = SlotRange { first: Slot(0), last: Slot(u16::MAX) };
const ROOM_BYTES: u64 = 1 << 30;
const SETTING: Setting = Setting {
    lead_millis: 0,
    era: None,
    absences: crate::Absences::Unbroken,
    notice: Notice::Given,
    room_bytes: ROOM_BYTES,
    wall_time: UnixMillis(0),
    expiry_seen: UnixMillis(0),
    allowance_bytes: Some(usize::MAX),
};
/// What the share writes.
const SHARED_VALUE: u8 = 9;
const EXPIRES_AT: UnixMillis = UnixMillis(1);
/// Times at which an item has expired, and at which its placeholder has too.
const LATER: [UnixMillis; 2] = [UnixMillis(2), UnixMillis(1 << 40)];

#[derive(Clone, Copy, Default)]
struct Bounds {
    /// Whether a missing key may be given a placeholder, which counts as a write.
    is_sought: bool,
    /// How many offers of the item are made.
    moves: u8,
    writes: u8,
    handovers: u8,
    /// How many more offers may be staged than were made.
    repeats: u8,
    /// Whether each value has an expiry, which a leader may find to have passed at any time.
    expires: bool,
    /// Whether a directory is handed over as that of a crowded slot is.
    is_in_parts: bool,
    /// How often the share may be prepared.
    prepares: u8,
    bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// A cell applies an entry.
    Apply(CellId, Bytes),
    Decide {
        is_committed: bool,
    },
    Offer {
        source: CellId,
        target: CellId,
        is_handover: bool,
    },
}

impl Model for Bounds {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::default();
        for cell in CELLS {
            let slots = (cell == CELLS[0]).then_some(SLOTS);
            let capacity = super::Capacity { serial: 0, bytes: ROOM_BYTES };
            cluster.run(cell, Command::Found { slots, capacity });
        }
        cluster.run(CELLS[0], self.set(0, None));
        cluster.writes = 0;
        vec![cluster]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Self::Action>) {
        actions.extend(cluster.proposals.iter().map(|(cell, it)| Action::Apply(*cell, it.clone())));
        actions.extend([false, true].map(|is_committed| Action::Decide { is_committed }));
        for cell in CELLS {
            let (state, _) = cluster.state(cell);
            for target in CELLS.into_iter().filter(|&target| target != cell) {
                let offer = |is_handover| Action::Offer { source: cell, target, is_handover };
                actions.extend((cluster.moves < self.moves).then(|| offer(false)));
                if cluster.handovers < self.handovers && state.slots.is_home(Slot(0)) {
                    actions.push(offer(true));
                }
            }
            let mut propose =
                |command: Command| actions.push(Action::Apply(cell, command.encode()));
            for proof in cluster.proofs_for(cell).filter(|_| cluster.writes < self.writes) {
                propose(self.set(cluster.writes + 1, proof));
                if self.expires {
                    let expire = |wall_time| CommitCommand::Expire {
                        keys: vec![(KEY.into(), proof)],
                        wall_time,
                    };
                    LATER.into_iter().for_each(|time| propose(Command::Commit(expire(time))));
                } else {
                    propose(write(&Operation::Delete, proof));
                }
            }
            if self.is_sought && cluster.writes < self.writes {
                propose(Command::Commit(CommitCommand::KeepPlaces {
                    keys: vec![KEY.into()],
                    room_bytes: u64::MAX,
                    wall_time: UnixMillis(0),
                }));
            }
            let may_prepare =
                cluster.prepares < self.prepares && cluster.prepared.is_none_or(|it| it.0 == cell);
            for proof in cluster.proofs_for(cell).filter(|_| may_prepare) {
                let (share, sharing) =
                    (share_of(&self.setting(SHARED_VALUE), proof), Sharing::Nobody);
                propose(Command::Commit(CommitCommand::Prepare {
                    id: SHARE,
                    share,
                    sharing,
                    setting: SETTING,
                }));
            }
            for (&id, open) in &state.outgoing {
                let home_knows = state.slots.is_home(Slot(0))
                    || open
                        .released
                        .iter()
                        .all(|(_, epoch)| cluster.repointed_epochs.contains(epoch));
                if home_knows && cluster.settled.contains(&id) {
                    propose(Command::Round(vec![Step::Close(vec![id])]));
                }
            }
        }
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        planted::plant(self.bug);
        let mut next = cluster.clone();
        match action {
            Action::Apply(cell, entry) => next.run(cell, Command::decode(&entry)?),
            Action::Decide { is_committed } => next.decide(is_committed)?,
            Action::Offer { source, target, is_handover } => {
                let reserve_bytes = if self.is_in_parts { WHOLE_RESERVE_BYTES_MAX + 1 } else { 99 };
                next.offer(source, target, is_handover.then_some(reserve_bytes))?
            }
        }
        let is_in_bounds = next.stagings <= next.moves + next.handovers + self.repeats;
        (is_in_bounds && next != *cluster).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("latest", |_, it: &Cluster| it.every_answer_is_the_latest()),
            Property::always("one owner", |_, it: &Cluster| it.has_one_owner()),
            Property::always("found from home", |_, it: &Cluster| it.is_found_from_home()),
            Property::always("nothing left", |_, it: &Cluster| it.leaves_nothing_behind()),
            Property::always("listed", |_, it: &Cluster| it.lists_just_the_displaced_items()),
            Property::always("counted", |bounds: &Self, it: &Cluster| {
                let is_true = |(state, table): (State, &Pairs)| state.key_counts_are_correct(table);
                !bounds.expires || CELLS.into_iter().all(|cell| is_true(it.state(cell)))
            }),
            Property::sometimes("its hardest case", |bounds: &Self, it: &Cluster| {
                match (bounds.handovers, bounds.writes) {
                    _ if bounds.prepares > it.prepares => false,
                    (0, 2..) => it.was_recreated_after_a_move(),
                    (0, _) => it.proofs.len() == usize::from(bounds.moves),
                    _ => it.home() > Some(CELLS[0]) && it.proofs.len() == usize::from(bounds.moves),
                }
            }),
        ]
    }
}

impl Bounds {
    fn setting(&self, value: u8) -> Operation {
        let expiry =
            if self.expires { Expiry::Set(Deadline::At(EXPIRES_AT)) } else { Expiry::Never };
        Operation::set(vec![value], expiry)
    }

    fn set(&self, value: u8, proof: Option<MoveId>) -> Command {
        write(&self.setting(value), proof)
    }
}

const SHARE: ShareId = ShareId { commit: commit_id(CellId(9), 1), number: 0 };

const fn commit_id(decider: CellId, lane: u8) -> CommitId {
    CommitId { decider, lane: Lane(Writer(RouterId(0), 0), lane as u32), number: 1, since: 0 }
}

fn share_of(operation: &Operation, proof: Option<MoveId>) -> Share {
    let proofs = Vec::from_iter(proof.map(|proof| (0, proof)));
    Share { commit: Commit::of(steps_of(&KEY.into(), operation)), proofs, times: None }
}

fn write(operation: &Operation, proof: Option<MoveId>) -> Command {
    let (id, share) = (commit_id(CELLS[0], 0), share_of(operation, proof));
    Command::Commit(CommitCommand::Decide { id, share, prepared: Vec::new(), setting: SETTING })
}

/// An entry that appends to each key. Each call gives a new commit.
pub(super) fn appending(keys: impl IntoIterator<Item = Bytes>, bytes: &[u8]) -> Command {
    static NUMBERS: AtomicU64 = AtomicU64::new(1);
    let append = Operation::Append(Bytes::copy_from_slice(bytes));
    let commit = Commit::of(keys.into_iter().flat_map(|key| steps_of(&key, &append)).collect());
    let id = CommitId { number: NUMBERS.fetch_add(1, Relaxed), ..commit_id(CELLS[0], 0) };
    let (share, setting) =
        (Share { commit, ..Share::default() }, Setting { room_bytes: u64::MAX, ..SETTING });
    Command::Commit(CommitCommand::Decide { id, share, prepared: Vec::new(), setting })
}

/// What the key holds after a set or a delete.
fn value_after(share: &Share) -> Option<u8> {
    let huddle_wire::step::Action::Call(call) = &share.commit.steps[0].action else { return None };
    Some(call.words.first()?[0])
}

fn explore(bounds: Bounds) -> impl Checker<Bounds> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = bounds.checker().threads(threads.min(16)).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn a_key_is_written_deleted_and_recreated_while_it_moves() {
    explore(Bounds { moves: 2, writes: 3, ..Bounds::default() }).assert_properties();
}

#[test]
fn an_offer_is_staged_again_after_its_item_has_moved_on() {
    explore(Bounds { moves: 2, writes: 1, repeats: 1, ..Bounds::default() }).assert_properties();
}

#[test]
fn a_key_expires_and_is_written_again_while_it_moves_and_its_slot_changes_hands() {
    let bounds = Bounds { expires: true, ..Bounds::default() };
    explore(Bounds { moves: 2, writes: 2, ..bounds }).assert_properties();
    explore(Bounds { moves: 1, writes: 2, handovers: 1, ..bounds }).assert_properties();
}

#[test]
#[ignore = "long"]
fn a_missing_key_gets_a_placeholder_while_it_is_written_and_moves_and_its_slot_changes_hands() {
    let bounds = Bounds { is_sought: true, moves: 1, writes: 2, ..Bounds::default() };
    explore(Bounds { moves: 2, ..bounds }).assert_properties();
    explore(Bounds { writes: 1, prepares: 1, ..bounds }).assert_properties();
    explore(Bounds { handovers: 1, is_in_parts: true, ..bounds }).assert_properties();
}

#[test]
fn three_moves_overlap() {
    explore(Bounds { moves: 3, ..Bounds::default() }).assert_properties();
}

#[test]
fn a_slot_changes_hands_while_its_key_moves() {
    explore(Bounds { moves: 1, writes: 2, handovers: 1, ..Bounds::default() }).assert_properties();
}

#[test]
fn a_slot_changes_hands_in_parts_while_its_key_moves() {
    let bounds = Bounds { moves: 1, handovers: 1, is_in_parts: true, ..Bounds::default() };
    explore(Bounds { writes: 2, ..bounds }).assert_properties();
    explore(Bounds { writes: 1, expires: true, ..bounds }).assert_properties();
}

#[test]
#[ignore = "it takes minutes"]
fn larger_bounds_in_parts() {
    let bounds = Bounds { writes: 1, is_in_parts: true, ..Bounds::default() };
    explore(Bounds { moves: 2, handovers: 1, ..bounds }).assert_properties();
    explore(Bounds { moves: 1, handovers: 2, ..bounds }).assert_properties();
}

#[test]
#[ignore = "it takes minutes"]
fn larger_bounds() {
    explore(Bounds { moves: 3, writes: 2, ..Bounds::default() }).assert_properties();
    explore(Bounds { moves: 2, writes: 2, handovers: 1, ..Bounds::default() }).assert_properties();
    explore(Bounds { moves: 1, writes: 2, handovers: 2, ..Bounds::default() }).assert_properties();
}

#[test]
#[cfg(debug_assertions)]
fn releasing_a_changed_item_is_caught() {
    let bounds =
        Bounds { moves: 1, writes: 1, bug: Some(Bug::ReleaseChangedItem), ..Bounds::default() };
    explore(bounds).assert_any_discovery("latest");
}

#[test]
#[ignore = "long"]
fn a_key_is_prepared_while_it_moves_or_expires_and_its_slot_changes_hands() {
    let bounds = Bounds { writes: 1, prepares: 1, ..Bounds::default() };
    explore(Bounds { moves: 1, prepares: 2, ..bounds }).assert_properties();
    explore(Bounds { moves: 1, expires: true, ..bounds }).assert_properties();
    for is_in_parts in [false, true] {
        explore(Bounds { moves: 1, handovers: 1, is_in_parts, ..bounds }).assert_properties();
    }
}

#[test]
#[cfg(debug_assertions)]
fn letting_a_locked_key_go_is_caught() {
    let bounds = Bounds { writes: 1, prepares: 1, ..Bounds::default() };
    explore(Bounds { moves: 1, bug: Some(Bug::ReleaseLockedItem), ..bounds })
        .assert_any_discovery("latest");
    explore(Bounds { handovers: 1, bug: Some(Bug::HandOverLockedKey), ..bounds })
        .assert_any_discovery("latest");
}
