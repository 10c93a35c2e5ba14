//! Preparing and settling the shares of commits that another entry decides.
//!
//! Invariant: a prepared share can always be committed. Its keys are locked and stay in this cell,
//! and what it may add is counted toward capacity before it is decided. It ends only by a Settle, or by
//! being run again for a router that has found it too old to commit.
//!
//! Invariant: of shares that hold a key together and change it, the one that was decided last has its
//! way, in whatever order they are settled.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{SeededSet, UnixMillis, probe};
use huddle_commands::Stored;
use huddle_commands::trees::has_pages;
use huddle_store::Table;
use huddle_wire::CellId;
use huddle_wire::commit::shares::{Outcome, Share, ShareId, Verdict};
use huddle_wire::commit::{CHANGED_BYTES_MAX, Committed, Rank, Times};
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;
use serde::{Deserialize, Serialize};

use super::claims::Claims;
use super::pools::{Growth, Pools};
use super::running::{Run, RunKey};
use super::timing::delayed;
use super::{Locks, Setting, Sharing};
use crate::layout::{self, Header, ItemKey, Section, charge_bytes};
use crate::pages::drop_work_bytes;
use crate::{Applier, State, Totals};

/// The most memory that prepared shares take. Derived: two of the largest commits.
const PREPARED_BYTES_MAX: usize = 2 * CHANGED_BYTES_MAX as usize;

#[derive(Debug, Serialize, Deserialize)]
pub struct PreparedShare {
    pub rank: Rank,
    /// The entry that prepared it.
    pub index: u64,
    pub sharing: Sharing,
    times: Times,
    /// Of the items that it relies on. None after a restart.
    #[serde(skip)]
    pub first_expiry: Option<UnixMillis>,
    /// What it counts toward capacity, beside its claims.
    reserved_bytes: u64,
    changed_bytes: u64,
    keys: Vec<(Bytes, Option<Change>)>,
    /// It is stored apart, since a frame has no room for it and the changes, if both are the longest string.
    #[serde(skip)]
    yielded: Committed,
}

#[derive(Debug, Serialize, Deserialize)]
struct Change {
    /// None deletes.
    value: Option<Bytes>,
    version: Option<u64>,
    /// Whether it relies on the record that the key had.
    replaces: bool,
    /// Whether its expiry is to run from the commit's time.
    is_expiry_relative: bool,
    /// What the key's record counted toward capacity, when the share was run or loaded.
    #[serde(skip)]
    record_bytes: u64,
}

impl Change {
    /// What is stored, if the commit's time is so much after its share's.
    fn into_value(self, delay_millis: i64) -> Option<Bytes> {
        delayed(self.value, if self.is_expiry_relative { delay_millis } else { 0 })
    }
}

/// The keys that a share has written while others still held them.
#[derive(Debug, Serialize, Deserialize)]
struct Overwrite {
    decider: CellId,
    decided_at: u64,
    keys: Vec<Bytes>,
}

#[derive(Debug, Default)]
pub struct Shares {
    prepared: BTreeMap<ShareId, PreparedShare>,
    /// By the entry that settled each. It is kept while any of those others is prepared.
    overwrites: BTreeMap<u64, Overwrite>,
    /// Reading threads share it.
    locks: Arc<Locks>,
    pub claims: Claims,
    pub pools: Pools,
    /// What they would free, were they all committed.
    freeing_bytes: u64,
    memory_bytes: usize,
    /// How many decided writes have found their key gone, since this was loaded.
    pub dropped_writes: u64,
}

impl PreparedShare {
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.keys.iter().map(|(key, _)| key)
    }

    /// Each with its key, what that one's record counted for, and what it counts for itself.
    fn claims(&self) -> impl Iterator<Item = (&Bytes, u64, u64)> {
        let keys = if matches!(self.sharing.of_keys(), Sharing::Overwriters(_)) {
            &self.keys[..]
        } else {
            &[]
        };
        keys.iter().filter_map(|(key, change)| {
            let Change { value, record_bytes, .. } = change.as_ref()?;
            let bytes =
                if self.sharing.is_pooled() { 0 } else { charge_bytes(key, value.as_deref()) };
            Some((key, *record_bytes, bytes))
        })
    }

    fn freeing_bytes(&self) -> u64 {
        let freed = |(key, change): &(Bytes, Option<Change>)| {
            let Change { value, record_bytes, .. } = change.as_ref()?;
            Some(
                record_bytes
                    .saturating_sub(value.as_deref().map_or(0, |it| charge_bytes(key, Some(it)))),
            )
        };
        self.keys.iter().filter_map(freed).sum()
    }

    pub fn outcome(&self) -> Outcome {
        let &Self { index, changed_bytes, times, .. } = self;
        Outcome::Done { yielded: self.yielded.clone(), index, changed_bytes, times }
    }

    /// What committing it costs.
    pub fn work_bytes(&self) -> usize {
        self.memory_bytes() + drop_work_bytes(self.freeing_bytes() as usize)
    }

    pub fn memory_bytes(&self) -> usize {
        let key_bytes: usize = self.keys().map(|key| key.len() + WRITE_OVERHEAD_BYTES).sum();
        key_bytes + self.changed_bytes as usize + self.yielded.reply_bytes()
    }
}

impl Shares {
    pub fn load(table: &dyn Table) -> Self {
        let mut shares = Self {
            overwrites: layout::load_all(table, Section::Overwrites),
            pools: Pools::load(table),
            ..Self::default()
        };
        let prepared: BTreeMap<_, PreparedShare> = layout::load_all(table, Section::Shares);
        let mut yields: BTreeMap<ShareId, _> = layout::load_all(table, Section::Yields);
        for (id, mut share) in prepared {
            for (key, change) in &mut share.keys {
                let record = State::header(table, ItemKey::new(key));
                change
                    .iter_mut()
                    .zip(record)
                    .for_each(|(it, record)| it.record_bytes = record.charge_bytes(key));
            }
            let yielded = yields.remove(&id).expect("it was saved with its share");
            // The stored totals count its claims already.
            shares.insert(&mut Totals::default(), id, PreparedShare { yielded, ..share });
        }
        shares
    }

    #[inline]
    pub fn locks(&self) -> &Arc<Locks> {
        &self.locks
    }

    pub fn prepared(&self) -> &BTreeMap<ShareId, PreparedShare> {
        &self.prepared
    }

    /// Whether any of them gives the key an item with an expiry.
    pub fn sets_expiry(&self, key: &[u8]) -> bool {
        let keys = self.prepared.values().flat_map(|share| &share.keys);
        let mut values =
            keys.filter(|it| it.0 == key).filter_map(|it| it.1.as_ref()?.value.as_ref());
        self.locks.has(key) && values.any(|it| Stored::parse(it).expires_at.is_some())
    }

    /// Whether any that an entry up to `index` prepared is still to be settled.
    pub fn has_any_through(&self, index: u64) -> bool {
        self.prepared.values().any(|share| share.index <= index)
    }

    /// The most that any of them writes for each of its keys.
    pub fn item_bytes_max(&self) -> usize {
        let average =
            |share: &PreparedShare| share.changed_bytes as usize / share.keys.len().max(1);
        self.prepared.values().map(average).max().unwrap_or(0)
    }

    /// What they count toward capacity.
    pub fn reserved_bytes(&self) -> u64 {
        self.prepared.values().map(|share| share.reserved_bytes).sum::<u64>()
            + self.claims.reserved_bytes()
            + self.pools.reserved().map(|(_, pool)| pool.needed_bytes()).sum::<u64>()
    }

    pub fn freeing_bytes(&self) -> u64 {
        self.freeing_bytes
    }

    fn insert(&mut self, totals: &mut Totals, id: ShareId, share: PreparedShare) {
        for (key, record_bytes, bytes) in share.claims() {
            self.claims.add(totals, key, record_bytes, bytes);
        }
        let locks = Arc::make_mut(&mut self.locks);
        share.keys().for_each(|key| locks.add(key, share.sharing));
        self.memory_bytes += share.memory_bytes();
        self.freeing_bytes += share.freeing_bytes();
        self.prepared.insert(id, share);
    }
}

impl Applier<'_> {
    pub(super) fn prepare(
        &mut self,
        id: ShareId,
        share: &Share,
        mut sharing: Sharing,
        mut setting: Setting,
    ) -> Outcome {
        let is_first = !self.state.shares.prepared.contains_key(&id);
        if let Some(prepared) = self.state.shares.prepared.get(&id) {
            let Some(others) = share.times.filter(|it| it.from > prepared.times.until) else {
                return prepared.outcome();
            };
            probe::hit("cell: a share was run again as of a later time");
            // Its keys have been locked since before then, so they are as they were at that time.
            (sharing, setting.wall_time) = (prepared.sharing, setting.wall_time.min(others.from));
            self.settle_with_pool(id, Verdict::Abort);
        }
        let (share, growth) = match self.work_out(id, share, sharing, setting, is_first) {
            Ok(both) => both,
            Err(refusal) => return refusal,
        };
        if self.state.shares.memory_bytes + share.memory_bytes() > PREPARED_BYTES_MAX {
            probe::hit("cell: too much was prepared already");
            return Outcome::Busy;
        }
        self.state.totals.stage(share.reserved_bytes);
        growth.into_iter().for_each(|growth| self.save_growth(id, growth));
        layout::save(self.table, Section::Shares, id, &share);
        layout::save(self.table, Section::Yields, id, &share.yielded);
        let outcome = share.outcome();
        self.state.shares.insert(&mut self.state.totals, id, share);
        outcome
    }

    fn work_out(
        &mut self,
        id: ShareId,
        share: &Share,
        sharing: Sharing,
        setting: Setting,
        is_first: bool,
    ) -> Result<(PreparedShare, Option<Growth>), Outcome> {
        if is_first && self.state.flushes.stop_share(&share.commit) {
            return Err(Outcome::Busy);
        }
        let holders = sharing.of_keys();
        let mut run = self.run_share(id.commit, share, holders, setting)?;
        if is_first {
            self.postpone(&mut run, false, setting);
        }
        // A tombstone may be dropped meanwhile, and another holder may put a smaller item there.
        let replaces = |key: &RunKey<'_>| key.has_value() && holders == Sharing::Nobody;
        let (claims, has_claims) =
            (&self.state.shares.claims, matches!(sharing, Sharing::Overwriters(_)));
        let growth = |key: &RunKey<'_>| match key.new {
            Some(_) if planted::is_on(Bug::PrepareWithoutRoom) => 0,
            Some(_) if has_claims => {
                key.new_bytes().saturating_sub(key.old_bytes() + claims.reserved_for(key.name))
            }
            Some(_) if replaces(key) => key.new_bytes().saturating_sub(key.old_bytes()),
            Some(_) => key.new_bytes(),
            None => 0,
        };
        let growth_bytes = run.keys.iter().map(growth).sum();
        let pooled = sharing.is_pooled().then(|| self.growth_of(&run, replaces));
        match self.check_room(&run, setting.room_bytes, |key| growth(key) as i64) {
            // Alone, it may need less.
            Err(_) if matches!(sharing, Sharing::OldOverwriters(_)) => return Err(Outcome::Busy),
            Err(_) if pooled.is_some_and(|it| it.bytes.max(0) as u64 <= setting.room_bytes) => {}
            fits => fits?,
        }
        let change = |key: RunKey<'_>| {
            let (replaces, record_bytes) = (replaces(&key), key.old_bytes());
            let RunKey { name, new, version, is_expiry_relative, has_passed, .. } = key;
            let change =
                |value| Change { value, version, replaces, is_expiry_relative, record_bytes };
            (name.clone(), new.or(has_passed.then_some(None)).map(change))
        };
        let share = PreparedShare {
            rank: share.commit.rank.unwrap_or_default(),
            index: self.index,
            sharing,
            times: run.times,
            first_expiry: Some(run.first_expiry),
            reserved_bytes: if has_claims || pooled.is_some() { 0 } else { growth_bytes },
            changed_bytes: run.changed_bytes(),
            keys: run.keys.into_iter().map(change).collect(),
            yielded: run.yielded,
        };
        Ok((share, pooled))
    }

    fn growth_of(&self, run: &Run<'_>, replaces: impl Fn(&RunKey<'_>) -> bool + Copy) -> Growth {
        let growths = run.keys.iter().filter(|key| key.new.is_some()).map(|key| {
            let old_bytes = if replaces(key) { key.old_bytes() } else { 0 };
            (key.new_bytes() as i64 - old_bytes as i64, key.position)
        });
        Growth {
            bytes: growths.clone().map(|it| it.0).sum(),
            largest: growths.min_by_key(|it| -it.0).unwrap_or_default(),
            evictable_bytes: self
                .state
                .evictable_bytes_of(run.keys.iter().map(|it| (it.key, it.old))),
            is_reserved: false,
        }
    }

    pub(super) fn settle_share(&mut self, id: ShareId, verdict: Verdict) {
        let shares = &mut self.state.shares;
        let Some(share) = shares.prepared.remove(&id) else { return };
        shares.memory_bytes -= share.memory_bytes();
        shares.freeing_bytes -= share.freeing_bytes();
        self.state.work_bytes += share.memory_bytes();
        let locks = Arc::make_mut(&mut shares.locks);
        let counts_all = matches!(share.sharing, Sharing::OldOverwriters(_));
        let still_held = share.keys.iter().filter(|(key, _)| locks.remove(key));
        let keys =
            still_held.filter(|it| it.1.is_some() || counts_all).map(|it| it.0.clone()).collect();
        for (key, _, bytes) in share.claims() {
            shares.claims.remove(&mut self.state.totals, key, bytes);
        }
        layout::remove(self.table, Section::Shares, id);
        layout::remove(self.table, Section::Yields, id);
        self.unreserve(share.reserved_bytes);
        if let Verdict::Commit { prepared_at, decided_at, time, expiry_seen } = verdict
            && (prepared_at == share.index || planted::is_on(Bug::SettleLateCopy))
        {
            let decider = id.commit.decider;
            self.note_commit_time(time, expiry_seen);
            for (key, _) in share.keys.iter().filter(|it| expiry_seen.0 > 0 && it.1.is_some()) {
                self.make_note(ItemKey::new(key).hash, expiry_seen);
            }
            self.make_changes(share, time, Overwrite { decider, decided_at, keys });
        }
        self.forget_overwrites();
    }

    fn make_changes(&mut self, share: PreparedShare, time: UnixMillis, own: Overwrite) {
        let overwrites = self.state.shares.overwrites.range(share.index..).map(|it| it.1);
        let later =
            overwrites.filter(|it| it.decider == own.decider && it.decided_at > own.decided_at);
        let outdone: SeededSet<Bytes> = later.flat_map(|it| &it.keys).cloned().collect();
        for (name, change) in share.keys {
            let Some(change @ Change { version, replaces, .. }) = change else { continue };
            if outdone.contains(&name) && !planted::is_on(Bug::SettleInAnyOrder) {
                probe::hit("cell: a share's key had been written by a later one");
                continue;
            }
            let key = ItemKey::new(&name);
            let is_new_here = !replaces && self.state.keeps_directory(key);
            let old = match State::header(self.table, key) {
                Some(Header::Owned(item)) => Some(item),
                None if is_new_here => None,
                _ => {
                    self.drop_write(share.sharing);
                    continue;
                }
            };
            // A patch fits only the item that it was made from.
            let is_same_item = old.is_some_and(|item| item.version <= share.index);
            if change.value.as_deref().is_some_and(has_pages) && !is_same_item {
                self.drop_write(share.sharing);
                continue;
            }
            let value = change.into_value(time.0.saturating_sub(share.times.from.0));
            let is_doomed = self.state.flushes.doom_write(&name, share.index);
            self.store(key, old, value.as_deref().filter(|_| !is_doomed), version);
        }
        if !own.keys.is_empty() {
            layout::save(self.table, Section::Overwrites, self.index, &own);
            self.state.shares.overwrites.insert(self.index, own);
        }
    }

    /// Only a recovery may take a locked key away, from a cell that should never have had it. A server
    /// logs this and goes on, since a panic here would stop its cell at every start.
    fn drop_write(&mut self, sharing: Sharing) {
        self.state.shares.dropped_writes += 1;
        let is_recovered =
            self.state.totals.recovery.serial > 0 || self.state.reconciling.is_under_way();
        debug_assert!(
            is_recovered || matches!(sharing, Sharing::OldOverwriters(_)) || planted::is_any_on(),
            "a decided write found its key gone"
        );
    }

    fn forget_overwrites(&mut self) {
        let Shares { prepared, overwrites, .. } = &mut self.state.shares;
        if overwrites.is_empty() {
            return;
        }
        let mut oldest = BTreeMap::new();
        for (id, share) in prepared {
            let index = oldest.entry(id.commit.decider).or_insert(share.index);
            *index = share.index.min(*index);
        }
        let is_over = |&settled_at: &u64, overwrite: &mut Overwrite| {
            oldest.get(&overwrite.decider).is_none_or(|&index| settled_at < index)
        };
        for (settled_at, _) in overwrites.extract_if(.., is_over) {
            layout::remove(self.table, Section::Overwrites, settled_at);
        }
    }

    /// Gives each such key that is locked and doesn't exist a placeholder, so that it stays in this cell
    /// when it gets a new home. Says whether there was room.
    pub(crate) fn pin_locked_keys(&mut self, leaves: impl Fn(ItemKey<'_>) -> bool) -> bool {
        let mut locked = Vec::new();
        for share in self.state.shares.prepared.values() {
            let inside = share.keys().filter(|key| leaves(ItemKey::new(key)));
            locked.extend(inside.map(|key| (key.clone(), share.times.from)));
        }
        locked.iter().all(|(name, wall_time)| {
            let key = ItemKey::new(name);
            let old = State::header(self.table, key);
            if old.is_some() || !self.state.slots.is_home_of(key) {
                return true;
            }
            probe::hit("cell: a locked key stayed behind its slot");
            planted::is_on(Bug::HandOverLockedKey) || self.keep_place(key, None, *wall_time)
        })
    }
}
