//! Checks every interleaving of moves, writes, expiries and a handover, for one key on three cells.
//!
//! The cells are the production [`State`], so only the leaders and the network are modelled. A
//! message is never used up, which covers loss, repeats and any order. A leader remembers nothing
//! but may act on any message ever sent, which covers every change of leader, and entries that a
//! deposed leader got into the log late. An offer may be staged more than once, at any time.
//! A router may ask any cell, with any proof ever given.
//!
//! The key may also be in a share of a commit that some other cell decides. `commits` models that cell.

mod commits;
mod crowded_slot;
mod pairs;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_commands::operations::steps_of;
use huddle_commands::{Stored, is_placeholder};
use huddle_store::{Lookup, Table};
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{CommitId, Lane, Outcome, Share, ShareId, Verdict, Writer};
use huddle_wire::item::{Deadline, Expiry, Operation};
use huddle_wire::moves::{Decision, Handover, OfferId, Payload, StagedContents};
use huddle_wire::policy::PlacementTag;
use huddle_wire::{CellId, MoveId, Redirect, RouterId, Slot, SlotRange};
use stateright::{Checker, Model, Property};

use self::pairs::Pairs;
use super::home::WHOLE_RESERVE_BYTES_MAX;
use super::layout::table_key;
use super::{
    Applied, Command, CommitCommand, ItemKey, Location, Record, Section, Setting, Sharing, State,
    Step, settled_pointer,
};

const KEY: &[u8] = b"k";
const CELLS: [CellId; 3] = [CellId(0), CellId(1), CellId(2)];
const SLOTS: SlotRange = SlotRange { first: Slot(0), last: Slot(u16::MAX) };
const ROOM_BYTES: u64 = 1 << 30;
const SETTING: Setting = Setting { room_bytes: ROOM_BYTES, wall_time: UnixMillis(0) };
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cluster {
    tables: [Pairs; 3],
    indexes: [u64; 3],
    /// Entries that a cell's leader may propose at any time from now on, encoded.
    proposals: BTreeSet<(CellId, Bytes)>,
    settled: BTreeSet<MoveId>,
    repointed_epochs: BTreeSet<u64>,
    proofs: BTreeSet<MoveId>,
    /// What a read must return.
    latest: Option<u8>,
    moves: u8,
    writes: u8,
    handovers: u8,
    stagings: u8,
    prepares: u8,
    /// Where the share was first prepared, and by which entry.
    prepared: Option<(CellId, u64)>,
    is_decided: bool,
}

impl Cluster {
    fn state(&self, cell: CellId) -> (State, &Pairs) {
        let table = &self.tables[usize::from(cell.0)];
        (State::load(cell, table), table)
    }

    fn apply(&mut self, cell: CellId, command: Command) -> Applied {
        let at = usize::from(cell.0);
        let (before, index) = (self.tables[at].clone(), self.indexes[at] + 1);
        let keeps_index = match &command {
            Command::Round(steps) => matches!(steps[0], Step::Settle { .. }),
            Command::ReleaseSlots { .. } => self.is_locked(cell),
            other => matches!(other, Command::Commit(_)),
        };
        let applied = self.state(cell).0.apply(&mut self.tables[at], index, command, &mut vec![]);
        // Each write is a new commit, so its outcome needn't be kept.
        self.tables[at].delete(&table_key(Section::Outcomes, commit_id(cell, 0).lane));
        // Only an index that ends up stored can matter, and counting others would never end.
        if keeps_index && self.tables[at] != before {
            self.indexes[at] = index;
        }
        applied
    }

    fn may_propose(&mut self, cell: CellId, step: Step) {
        self.proposals.insert((cell, Command::Round(vec![step]).encode()));
    }

    /// Applies an entry, and sends what a leader sends after it.
    fn run(&mut self, cell: CellId, command: Command) {
        let (index, was_locked) = (self.indexes[usize::from(cell.0)], self.is_locked(cell));
        match (self.apply(cell, command.clone()), command) {
            (Applied::Steps(mut steps), _) => self.follow_up(cell, steps.remove(0)),
            (Applied::Commit(outcome), Command::Commit(command)) => match (command, outcome) {
                (CommitCommand::Decide { share, .. }, Some(Outcome::Done { .. })) => {
                    (self.latest, self.writes) = (value_after(&share), self.writes + 1);
                }
                (CommitCommand::Prepare { .. }, Some(Outcome::Done { index, .. })) => {
                    self.prepares += u8::from(!was_locked);
                    self.prepared.get_or_insert((cell, index));
                }
                (CommitCommand::KeepPlaces { .. }, _) => self.writes += 1,
                (CommitCommand::Expire { .. }, _)
                    if self.indexes[usize::from(cell.0)] > index
                        && self.ask(cell, None) == Ok(None) =>
                {
                    (self.latest, self.writes) = (None, self.writes + 1);
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// Some other cell decides the share's commit, or cancels it.
    fn decide(&mut self, is_committed: bool) -> Option<()> {
        let (cell, prepared_at) = self.prepared.filter(|_| !self.is_decided)?;
        self.is_decided = true;
        self.latest = if is_committed { Some(SHARED_VALUE) } else { self.latest };
        let verdict = if is_committed {
            Verdict::Commit { prepared_at, decided_at: 1, time: SETTING.wall_time }
        } else {
            Verdict::Abort
        };
        let settle = Command::Commit(CommitCommand::Settle { id: SHARE, verdict });
        self.proposals.insert((cell, settle.encode()));
        Some(())
    }

    fn is_locked(&self, cell: CellId) -> bool {
        self.state(cell).0.shares.locks().has(KEY)
    }

    fn follow_up(&mut self, cell: CellId, step: Applied) {
        match step {
            Applied::Staged { source, number: Some(number), .. } => {
                self.stagings += 1;
                self.ask_for_release(source, MoveId { target: cell, number });
            }
            Applied::Decided(id) | Applied::PartReleased(id, _) => self.announce(cell, id),
            Applied::PartKept { number, is_kept: true } => {
                let source = self.state(cell).0.incoming[&number].source;
                self.announce(source, MoveId { target: cell, number });
            }
            Applied::Settled(number) => self.tell_home(MoveId { target: cell, number }),
            Applied::Repointed { keys, .. } => {
                self.repointed_epochs.extend(keys.iter().map(|(_, epoch)| epoch));
            }
            _ => {}
        }
    }

    /// Sends an offer, which no log hears of until it is staged.
    fn offer(&mut self, source: CellId, target: CellId, reserve_bytes: Option<u64>) -> Option<()> {
        let payload = if let Some(reserve_bytes) = reserve_bytes {
            self.handovers += 1;
            Payload::Slots(Handover { slots: SLOTS, reserve_bytes })
        } else {
            self.moves += 1;
            let ((state, table), key) = (self.state(source), Bytes::from_static(KEY));
            Payload::Items(vec![state.offered(table, &key, PlacementTag::default())?])
        };
        let stage = Step::Stage { source, offer: OfferId(0), payload, room_bytes: ROOM_BYTES };
        self.may_propose(target, stage);
        Some(())
    }

    /// The source's leader may grant the request, or cancel the move.
    fn ask_for_release(&mut self, source: CellId, id: MoveId) {
        let (request, contents) = self.state(id.target).0.release_request(id.number);
        let release = |items| Step::Release { request, items, granted_total: 9 };
        self.may_propose(source, release(Vec::new()));
        match contents {
            StagedContents::Items(items) => self.may_propose(source, release(items)),
            StagedContents::Slots(handover) => {
                self.proposals
                    .insert((source, Command::ReleaseSlots { request, handover }.encode()));
            }
        }
    }

    fn announce(&mut self, source: CellId, id: MoveId) {
        let decision = self.state(source).0.decision(id).expect("it is decided");
        if let Decision::SlotsInParts { parts, .. } = decision
            && let (number, part) = (id.number, self.state(id.target).0.parts_kept(id.number))
            && parts != Some(part)
        {
            return match State::released_part(self.state(source).1, id, part) {
                Some(pointers) => {
                    self.may_propose(id.target, Step::KeepPart { number, part, pointers })
                }
                None => self.may_propose(source, Step::ReleasePart { id, part }),
            };
        }
        if decision == Decision::Items(vec![0]) {
            self.proofs.insert(id);
        }
        self.may_propose(id.target, Step::Settle { number: id.number, decision });
    }

    fn tell_home(&mut self, id: MoveId) {
        self.settled.insert(id);
        for (source, home) in CELLS.into_iter().flat_map(|source| CELLS.map(|home| (source, home)))
        {
            let (state, _) = self.state(source);
            for (key, epoch) in state.outgoing.get(&id).iter().flat_map(|open| &open.released) {
                let pointers = vec![(key.clone(), settled_pointer(id.target, *epoch))];
                self.may_propose(home, Step::Repoint { source, pointers });
            }
        }
    }

    fn proofs_for(&self, cell: CellId) -> impl Iterator<Item = Option<MoveId>> {
        self.proofs.iter().filter(move |id| id.target == cell).copied().map(Some).chain([None])
    }

    /// What a cell answers: a value or its absence, or where to ask.
    fn ask(&self, cell: CellId, proof: Option<MoveId>) -> Result<Option<u8>, Redirect> {
        let (state, table) = self.state(cell);
        let record = State::copy_of_record(table, ItemKey::new(KEY));
        let owned = record.as_deref().map(Record::decode).and_then(Record::owned);
        let item = match (owned, state.find_unowned(table, ItemKey::new(KEY), proof)) {
            (Some(item), _) | (None, Location::Released(_, item)) => item,
            (None, Location::Absent) => return Ok(None),
            (None, Location::Elsewhere(redirect)) => return Err(redirect),
        };
        let value = item.value.filter(|value| !is_placeholder(value));
        Ok(value.map(|value| Stored::parse(value).payload[0]))
    }

    fn home(&self) -> Option<CellId> {
        CELLS.into_iter().find(|&cell| self.state(cell).0.slots.is_home(Slot(0)))
    }

    fn every_answer_is_the_latest(&self) -> bool {
        let is_right = |cell, proof| self.ask(cell, proof).ok().is_none_or(|it| it == self.latest);
        let mut unlocked = CELLS.into_iter().filter(|&cell| !self.is_locked(cell));
        unlocked.all(|cell| self.proofs_for(cell).all(|proof| is_right(cell, proof)))
    }

    fn has_one_owner(&self) -> bool {
        let key = ItemKey::new(KEY);
        let holds =
            |cell| State::header(self.state(cell).1, key).is_some_and(|it| it.owned().is_some());
        let was_released = |&&id: &&MoveId| self.state(id.target).0.staged(id, KEY).is_some();
        let owners = CELLS.into_iter().filter(|&cell| holds(cell)).count()
            + self.proofs.iter().filter(was_released).count();
        // An absent key has no record where its directory is, also before the last part has come.
        let awaits_share = |cell| self.state(cell).0.keeps_directory(key) && self.is_locked(cell);
        owners == 1
            || (owners == 0 && (self.latest.is_none() || CELLS.into_iter().any(awaits_share)))
    }

    fn is_found_from_home(&self) -> bool {
        let Some(home) = self.home() else { return true };
        let (mut cell, mut proof) = (home, None);
        for _ in 0..=self.moves + 1 {
            match self.ask(cell, proof) {
                Ok(_) => return true,
                Err(Redirect::Moved { cell: next, proof: shown }) => (cell, proof) = (next, shown),
                Err(_) => return false,
            }
        }
        false
    }

    fn leaves_nothing_behind(&self) -> bool {
        let states = CELLS.map(|cell| self.state(cell).0);
        let is_clean = |state: &State| {
            state.incoming.is_empty() && state.totals.staged_bytes == state.shares.reserved_bytes()
        };
        let moved: u64 = states.iter().map(|state| state.totals.permits.moved_total).sum();
        let have_all_settled = self.settled.len() == usize::from(self.stagings);
        moved == self.proofs.len() as u64 && (!have_all_settled || states.iter().all(is_clean))
    }

    fn lists_just_the_displaced_items(&self) -> bool {
        CELLS.into_iter().all(|cell| {
            let ((state, table), key) = (self.state(cell), ItemKey::new(KEY));
            let header = State::header(table, key);
            let is_owned = header.is_some_and(|it| it.owned().is_some());
            let is_listed = |index| key.within(index, |name| table.get(name).is_some());
            is_listed(Section::Displaced) == (is_owned && !state.keeps_directory(key))
                && is_listed(Section::Homing) <= is_listed(Section::Displaced)
        })
    }

    fn was_recreated_after_a_move(&self) -> bool {
        let floor = |cell| self.state(cell).0.totals.epoch_floor;
        self.latest.is_some() && CELLS.into_iter().any(|cell| floor(cell) > 1)
    }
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
        vec![Cluster { writes: 0, ..cluster }]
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
                let setting = Setting { room_bytes: u64::MAX, ..Setting::default() };
                propose(Command::Commit(CommitCommand::KeepPlaces {
                    keys: vec![KEY.into()],
                    setting,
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
