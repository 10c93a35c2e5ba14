//! Running one share on the table.
//!
//! A run only works out the changes, and so can be dropped. On the way it adopts released items and
//! deletes expired ones, which any entry may do. That is the only way in which an item ever expires.
//!
//! Invariant: one run's work and replies are bounded. A share that needs more is refused as heavy.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, UnixMillis, panics, probe};
use huddle_commands::trees::{has_pages, whole_bytes};
use huddle_commands::{
    Keys, Limit, Stored, is_blind, is_placeholder, is_sought_placeholder, needs_value, own_expiry,
    placeholder, sought_placeholder, watched_placeholder,
};
use huddle_store::HEADS_ONLY;
use huddle_wire::commit::shares::{CommitId, Outcome, Share};
use huddle_wire::commit::{Commit, Committed, Times, Version};
use huddle_wire::limits::{LONGEST_REPLY_BYTES, REPLY_BYTES_MAX};
use huddle_wire::policy::PlacementTag;
use huddle_wire::version::{Feature, made_up};
use huddle_wire::{MoveId, Redirect};

use super::{Setting, Sharing};
use crate::items::Location;
use crate::lacks::Need;
use crate::layout::{Header, Item, ItemHeader, ItemKey, Record, Section, charge_bytes, lend_all};
use crate::pages::{DROP_WORK_BYTES_MAX, drop_work_bytes};
use crate::{Absences, Applier, PageReader, State};

/// A share of several keys is heavy if it has handled this much, and has steps left. Derived: replies
/// count as work, so this keeps them within a frame.
const WORK_BYTES_MAX: usize = REPLY_BYTES_MAX;
/// How long a placeholder is kept. Guessed: an item that isn't asked for again within a minute is read
/// too seldom for its place to be worth much.
const PLACEHOLDER_MILLIS: i64 = 60_000;
/// How long one is kept for a key that keeps being read. Guessed: renewing it costs far less than its reads.
pub const SOUGHT_MILLIS: i64 = 600_000;
/// Any entry may drop pages for so much work. Derived: it takes about a millisecond, and a second entry longer.
const FREE_DROP_WORK_BYTES: usize = 64 << 10;
/// So few positions are compared with each other, to spare them a hash table. Guessed.
const FEW_POSITIONS: usize = 8;

/// What a share would do.
pub(super) struct Run<'s> {
    /// Each key once.
    pub keys: Vec<RunKey<'s>>,
    pub yielded: Committed,
    pub times: Times,
    /// Of the items that it relies on.
    pub first_expiry: UnixMillis,
    /// Whether the run has set that itself.
    pub is_expiry_new: bool,
    /// What it writes is a note of this.
    pub expiry_seen: UnixMillis,
}

pub(super) struct RunKey<'s> {
    pub name: &'s Bytes,
    pub key: ItemKey<'s>,
    /// Its first position in the share.
    pub position: u32,
    pub old: Option<ItemHeader>,
    /// What it is to hold, if that changes. The inner none is a delete.
    pub new: Option<Option<Bytes>>,
    /// The version that it is to have, if not that of the entry which writes it.
    pub version: Option<u64>,
    /// Whether its new expiry was given as a time from now.
    pub is_expiry_relative: bool,
    /// Whether it has come and gone, and so is to be deleted though it holds nothing. That gives watches a date.
    pub has_passed: bool,
    needs_value: bool,
}

impl RunKey<'_> {
    /// Whether the cell holds bytes for it: an item or a placeholder.
    pub fn has_value(&self) -> bool {
        self.old.is_some_and(|item| item.value_bytes.is_some())
    }

    pub fn old_bytes(&self) -> u64 {
        self.old.map_or(0, |item| Header::Owned(item).charge_bytes(self.name))
    }

    /// No less than it counts toward capacity afterwards.
    pub fn new_bytes(&self) -> u64 {
        self.new.as_ref().map_or(self.old_bytes(), |it| charge_bytes(self.name, it.as_deref()))
    }

    pub fn exists(&self) -> bool {
        self.old.is_some_and(|item| item.exists)
    }
}

impl Run<'_> {
    /// A patch counts as itself, and not as its whole item.
    pub fn changed_bytes(&self) -> u64 {
        let changed = |key: &RunKey<'_>| {
            let unchanged_bytes = key
                .new
                .as_ref()?
                .as_deref()
                .map_or(0, |it| whole_bytes(it).saturating_sub(it.len()));
            Some(key.new_bytes() - unchanged_bytes as u64)
        };
        self.keys.iter().filter_map(changed).sum()
    }
}

/// The first position of each key, and for each position the place of its key among those.
fn group(commit: &Commit) -> (Vec<u32>, Vec<u32>) {
    let (mut firsts, mut places) = (Vec::<u32>::new(), Vec::with_capacity(commit.len()));
    let mut known = (commit.len() > FEW_POSITIONS)
        .then(|| SeededMap::with_capacity_and_hasher(commit.len(), Default::default()));
    for (position, key) in (0..).zip(commit.keys()) {
        let place = match &mut known {
            Some(known) => *known.entry(&key[..]).or_insert(firsts.len()),
            None => firsts.iter().take_while(|&&first| commit.key(first as usize) != key).count(),
        };
        firsts.extend((place == firsts.len()).then_some(position));
        places.push(place as u32);
    }
    (firsts, places)
}

/// The earliest expiry of the items that a share relies on.
fn first_expiry(commit: &Commit, keys: &[RunKey<'_>], places: &[u32]) -> UnixMillis {
    let expiry = |(position, &place): (usize, &u32)| {
        let expires_at = keys[place as usize].old.filter(|item| item.exists)?.expires_at?;
        (!commit.steps.get(position).is_some_and(is_blind)).then_some(expires_at)
    };
    let first = places.iter().enumerate().filter_map(expiry).min();
    first.filter(|_| !planted::is_on(Bug::ExpireInMidCommit)).unwrap_or(UnixMillis::NEVER)
}

/// No command pays for the pages of an item that it deletes or replaces, so they are weighed here.
fn check_dropped_pages(keys: &[RunKey<'_>], allowance_bytes: usize) -> Result<(), Outcome> {
    let mut work_bytes = 0;
    for (earlier, key) in (0..).zip(keys) {
        let is_dropped = key.new.as_ref().is_some_and(|it| !it.as_deref().is_some_and(has_pages));
        let Some(item) = key.old.filter(|it| it.has_pages && is_dropped) else { continue };
        if work_bytes >= DROP_WORK_BYTES_MAX {
            return Err(Outcome::Heavy { keys: earlier });
        }
        work_bytes += item.drop_work_bytes();
    }
    let refusal = || Outcome::Underweighed { work_bytes: work_bytes as u64 };
    (work_bytes <= allowance_bytes.max(FREE_DROP_WORK_BYTES)).then_some(()).ok_or_else(refusal)
}

fn store_as_made_up(keys: &mut [RunKey<'_>]) {
    for key in keys.iter_mut().filter(|it| it.name == made_up::KEY && it.new.is_some()) {
        key.new = Some(Some(Stored::string(made_up::VALUE).encode().into()));
    }
}

/// If this is a placeholder, the latest expiry of an item whose place it can have taken.
pub fn expiry_behind(stored: &[u8]) -> Option<UnixMillis> {
    let own = is_placeholder(stored).then(|| Stored::parse(stored).expires_at)??;
    let life = if is_sought_placeholder(stored) { SOUGHT_MILLIS } else { PLACEHOLDER_MILLIS };
    Some(own.plus(-life - 1))
}

/// Each key of a commit, once.
pub fn distinct_keys(commit: &Commit) -> Vec<Bytes> {
    group(commit).0.into_iter().map(|first| commit.key(first as usize).clone()).collect()
}

impl Applier<'_> {
    /// The error is the share's outcome.
    pub(super) fn run_share<'s>(
        &mut self,
        id: CommitId,
        share: &'s Share,
        sharing: Sharing,
        Setting { wall_time, allowance_bytes, expiry_seen, notice, absences, .. }: Setting,
    ) -> Result<Run<'s>, Outcome> {
        self.spoil_unconfirmed_cut();
        let commit = &share.commit;
        // The leader keeps such a share out of the log.
        if commit.keys().any(|key| self.state.shares.locks().excludes(key, sharing)) {
            return Err(Outcome::Busy);
        }
        let (firsts, places) = group(commit);
        let mut keys = self.find_keys(share, &firsts, wall_time)?;
        let (step_places, other_places) = places.split_at(commit.steps.len());
        let (expected_places, watched_places) = other_places.split_at(commit.expected.len());
        for (&(_, expected), &place) in commit.expected.iter().zip(expected_places) {
            if !self.has_version(&keys[place as usize], expected, absences) {
                return Err(Outcome::Conflict);
            }
        }
        self.note_script_times(commit)?;
        let from = self.time_to_run(share, wall_time);
        let (replies, holds_until) =
            self.run_steps(id, commit, sharing, &mut keys, step_places, (from, allowance_bytes))?;
        if self.state.format.allows(Feature::MadeUp) {
            store_as_made_up(&mut keys);
        }
        if let Some(allowance_bytes) = allowance_bytes {
            check_dropped_pages(&keys, allowance_bytes)?;
        }
        let old_expiry = first_expiry(commit, &keys, &places);
        let new_expiry = if notice.is_old() { old_expiry } else { own_expiry(&commit.steps, from) };
        let first_expiry = old_expiry.min(new_expiry);
        let times = Times { from, until: holds_until.min(first_expiry) };
        if absences == Absences::Placeholders {
            keys.iter_mut().for_each(|key| key.has_passed = false);
        }
        let watch = |&place: &u32| self.watch(&mut keys[place as usize], wall_time, absences);
        let versions = watched_places.iter().map(watch).collect();
        let expiry_seen = self.see_expiries(commit, &keys, expiry_seen);
        let mut run = Run {
            keys,
            yielded: Committed { replies, versions },
            times,
            first_expiry,
            is_expiry_new: new_expiry < old_expiry,
            expiry_seen,
        };
        self.limit_by_doubt(share, &mut run, wall_time);
        Ok(run)
    }

    fn find_keys<'s>(
        &mut self,
        share: &'s Share,
        firsts: &[u32],
        wall_time: UnixMillis,
    ) -> Result<Vec<RunKey<'s>>, Outcome> {
        let (mut keys, mut redirects) = (Vec::with_capacity(firsts.len()), Vec::new());
        let earlier_bytes = self.state.work_bytes;
        for &position in firsts {
            // The items that have gone so far stay gone, so the next attempt gets further.
            if self.has_dropped_much(earlier_bytes) {
                probe::hit("cell: a share met many large items that were due");
                return Err(Outcome::Busy);
            }
            let name = share.commit.key(position as usize);
            let proof = share.proofs.iter().find(|it| it.0 == position).map(|it| it.1);
            let key = ItemKey::new(name);
            let mut found = self.find_for_change(key, proof, wall_time);
            if found.is_ok_and(|item| self.delete_if_doomed(key, item)) {
                found = self.find_for_change(key, None, wall_time);
            }
            match found {
                Ok(old) => {
                    let (new, version, is_expiry_relative, has_passed, needs_value) =
                        Default::default();
                    keys.push(RunKey {
                        name,
                        key,
                        position,
                        old,
                        new,
                        version,
                        is_expiry_relative,
                        has_passed,
                        needs_value,
                    });
                }
                Err(redirect) => redirects.push((position, redirect)),
            }
        }
        if redirects.is_empty() { Ok(keys) } else { Err(Outcome::Elsewhere(redirects)) }
    }

    /// Returns the replies, and the last time at which the steps would do the same.
    fn run_steps(
        &mut self,
        id: CommitId,
        commit: &Commit,
        sharing: Sharing,
        keys: &mut [RunKey<'_>],
        places: &[u32],
        (wall_time, allowance_bytes): (UnixMillis, Option<usize>),
    ) -> Result<(Vec<Bytes>, UnixMillis), Outcome> {
        let steps = || commit.steps.iter().zip(places.iter().map(|&place| place as usize));
        steps().for_each(|(step, place)| keys[place].needs_value |= needs_value(step));
        let seed = (id.lane.0.0.0 ^ id.number).rotate_left(32) ^ self.index;
        let reply_bytes_max = commit.reply_bytes_max.min(LONGEST_REPLY_BYTES);
        let mut overlay = Keys::new(wall_time, seed, reply_bytes_max);
        overlay.allow_only(allowance_bytes);
        let (mut loaded, mut page_bytes) = (0_usize, 0);
        let mut run = |(position, (step, place)): (u32, (_, usize))| {
            let work_bytes = overlay.work_bytes() + page_bytes;
            if keys.len() > 1 && work_bytes.max(overlay.reply_bytes()) >= WORK_BYTES_MAX {
                probe::hit("cell: a share was too heavy for one entry");
                return Err(Outcome::Heavy { keys: loaded as u32 - 1 });
            }
            if place == loaded {
                overlay.load(keys[place].name.clone(), self.stored(&keys[place]));
                loaded += 1;
            }
            let pages = PageReader::new(self.table, keys[place].key);
            let reply = overlay.run_on_pages(step, &|page| pages.get(page));
            page_bytes += pages.read_bytes();
            reply.map_err(|limit| match limit {
                Limit::Work if loaded > 1 => Outcome::Heavy { keys: loaded as u32 - 1 },
                limit => Outcome::Limit { position, limit },
            })
        };
        let replies: Result<_, _> = (0..).zip(steps()).map(&mut run).collect();
        self.state.work_bytes += overlay.work_bytes() + page_bytes;
        if let Some(bytes) = overlay.wanted_bytes() {
            return Err(Outcome::Underweighed { work_bytes: bytes as u64 });
        }
        let (replies, holds_until) = (replies?, overlay.holds_until());
        for (key, is_relative) in keys.iter_mut().zip(overlay.relative_expiries()) {
            key.is_expiry_relative = is_relative;
        }
        let (mut keys, mut changes) = (keys.iter_mut(), overlay.into_changes());
        let bug = || Outcome::Limit { position: 0, limit: Limit::Bug };
        while let Some((name, value)) = panics::contain(|| changes.next()).ok_or_else(bug)? {
            let key = keys.find(|key| *key.name == name).expect("they are in the order of loading");
            // A watch must notice a key that came and went, so even a placeholder is deleted. And
            // another holder may yet write a key that is absent now.
            let may_hold_value = key.has_value() || sharing != Sharing::Nobody;
            key.new = (value.is_some() || may_hold_value).then(|| value.map(Bytes::from));
            key.has_passed = key.new.is_none() && !planted::is_on(Bug::ForgetPassingKey);
        }
        Ok((replies, holds_until))
    }

    /// Its record, or only the head of that if no step needs more. So overwriting and deleting never
    /// wait for the disk to read a value.
    fn stored(&self, key: &RunKey<'_>) -> Option<Bytes> {
        let record = match key.needs_value {
            _ if !key.exists() => None,
            true => key.key.within(Section::Records, |name| self.table.get(name)),
            false => lend_all(self.table, Section::Records, &[key.key], HEADS_ONLY, false).pop()?,
        };
        Record::into_value(record?).ok()?
    }

    /// A tombstone has no version, since it may be dropped and made again.
    fn version_of(&self, key: &RunKey<'_>) -> Option<Version> {
        let item = key.old.filter(|_| key.has_value())?;
        Some(self.state.versions().of(item.version, item.exists))
    }

    fn has_version(&self, key: &RunKey<'_>, expected: Version, absences: Absences) -> bool {
        match absences {
            _ if expected == Version::ABSENT => !key.exists(),
            Absences::Unbroken if !expected.exists => !key.exists(),
            Absences::Broken if !expected.exists => {
                planted::is_on(Bug::WatchMissesAbsentKey) && !key.exists()
            }
            _ => self.version_of(key) == Some(expected) || planted::is_on(Bug::SwapChangedItem),
        }
    }

    /// Gives the key's version. `crate::watches` explains that of an absent one.
    fn watch(&self, key: &mut RunKey<'_>, wall_time: UnixMillis, absences: Absences) -> Version {
        let version = self.version_of(key).unwrap_or(self.state.versions().of(self.index, false));
        if absences == Absences::Placeholders && !version.exists && key.new.is_none() {
            let kept = key.old.filter(|_| key.has_value());
            let value = watched_placeholder(wall_time.plus(PLACEHOLDER_MILLIS));
            (key.new, key.version) =
                (Some(Some(value.into())), kept.map(|item| item.version).or(Some(self.index)));
        }
        version
    }

    /// The item that the cell has under a key of its own, once any that has expired is gone.
    pub(crate) fn find_for_change(
        &mut self,
        key: ItemKey<'_>,
        proof: Option<MoveId>,
        wall_time: UnixMillis,
    ) -> Result<Option<ItemHeader>, Redirect> {
        let header = State::header(self.table, key);
        let Some(item) = header.and_then(Header::owned) else {
            return match self.state.find_unowned_with(header, key, proof) {
                Location::Absent => Ok(None),
                Location::Elsewhere(redirect) => Err(redirect),
                Location::Released(id, _) => {
                    probe::hit("cell: adopted on a writer's proof");
                    self.adopt(id, key);
                    self.find_for_change(key, None, wall_time)
                }
            };
        };
        // A share that holds it may have relied on what it is.
        if item.expires_at.is_none_or(|at| at >= wall_time)
            || self.state.shares.locks().has(key.bytes)
        {
            return Ok(Some(item));
        }
        probe::hit(if item.exists {
            "cell: an item expired"
        } else {
            "cell: a placeholder expired"
        });
        if item.exists {
            self.pass_expiry(key.hash, item.expires_at);
            self.state.removals.note_expired(key.bytes);
        }
        // Away from home, an item leaves a placeholder.
        let keeps_place = item.exists && !self.state.slots.is_home(key.hash.slot());
        let value = keeps_place.then(|| placeholder(wall_time.plus(PLACEHOLDER_MILLIS)));
        self.store(key, Some(item), value.as_deref(), None);
        self.find_for_change(key, None, wall_time)
    }

    /// Whether it is to go on to no further item. Entries of format 8 go on all the same.
    fn has_dropped_much(&self, earlier_work_bytes: usize) -> bool {
        drop_work_bytes(self.state.work_bytes - earlier_work_bytes) >= DROP_WORK_BYTES_MAX
            && self.state.time.is_some()
    }

    /// Once it has dropped many pages, it leaves the rest to the next sweep.
    pub(super) fn expire_keys(&mut self, keys: &[(Bytes, Option<MoveId>)], wall_time: UnixMillis) {
        let earlier_bytes = self.state.work_bytes;
        self.state.changes.note_sweep(self.index);
        for (key, proof) in keys {
            if self.has_dropped_much(earlier_bytes) {
                break;
            }
            let _it_may_have_moved = self.find_for_change(ItemKey::new(key), *proof, wall_time);
        }
    }

    /// Gives those of the keys that don't exist a placeholder, or renews it. A watch may rely on its version.
    pub(super) fn keep_places(&mut self, keys: &[Bytes], room_bytes: u64, wall_time: UnixMillis) {
        let value = sought_placeholder(wall_time.plus(SOUGHT_MILLIS));
        for key in keys.iter().map(|key| ItemKey::new(key)) {
            let header = State::header(self.table, key);
            let old = header.and_then(Header::owned);
            let is_absent = match old {
                Some(item) => !item.exists,
                None => self.state.find_unowned_with(header, key, None) == Location::Absent,
            };
            let version = old.filter(|it| it.value_bytes.is_some()).map(|it| it.version);
            let fits = self.fits(charge_bytes(key.bytes, Some(&value)), room_bytes);
            if is_absent && fits && !self.state.shares.locks().has(key.bytes) {
                probe::hit("cell: a missing key kept its place");
                self.store(key, old, Some(&value), version);
            }
        }
    }

    /// Keeps a key that doesn't exist in this cell for a while, if there is room.
    pub(super) fn keep_place(
        &mut self,
        key: ItemKey<'_>,
        old: Option<ItemHeader>,
        from: UnixMillis,
    ) -> bool {
        // A plain placeholder tells readers of an expiry. Entries of format 8 leave one all the same.
        let kind = if self.state.time.is_some() { watched_placeholder } else { placeholder };
        let value = kind(from.plus(PLACEHOLDER_MILLIS));
        let fits = self.fits(charge_bytes(key.bytes, Some(&value)), u64::MAX);
        if fits {
            self.store(key, old, Some(&value), None);
        }
        fits
    }

    /// Gives a key of this cell's own a value, or deletes it. The caller has checked that it fits.
    pub(crate) fn store(
        &mut self,
        key: ItemKey<'_>,
        old: Option<ItemHeader>,
        value: Option<&[u8]>,
        version: Option<u64>,
    ) {
        let first = (self.state.totals.epoch_floor + 1, PlacementTag::default());
        let (epoch, tag) = old.map_or(first, |item| (item.epoch, item.tag));
        let item = Item { epoch, version: version.unwrap_or(self.index), tag, value };
        self.replace_known(key, old.map(Header::Owned), Some(Record::Owned(item)));
    }

    /// Has a run that doesn't fit tried again, in place of refusing it, if eviction can make room for it.
    pub(super) fn or_await_room(
        &mut self,
        fits: Result<(), Outcome>,
        run: &Run<'_>,
        need: Need,
    ) -> Result<(), Outcome> {
        if fits.is_ok() {
            let first = run.keys.first().map(|key| key.key.hash);
            self.state.removals.lack.take_if(|lack| Some(lack.item) == first);
            return fits;
        }
        let level_bytes = need.room_bytes.checked_sub(need.growth_bytes);
        self.state.removals.refused = level_bytes.map(|bytes| (self.index, bytes));
        let keys = run.keys.iter().map(|key| (key.key, key.old));
        if self.ask_for_room(keys, need) { Err(Outcome::Busy) } else { fits }
    }

    /// Refuses growth that doesn't fit, and names the first key at which the room runs out.
    pub(super) fn check_room(
        &self,
        run: &Run<'_>,
        room_bytes: u64,
        growth: impl Fn(&RunKey<'_>) -> i64,
    ) -> Result<(), Outcome> {
        let fits = |bytes: i64| bytes <= 0 || self.fits(bytes as u64, room_bytes);
        if fits(run.keys.iter().map(&growth).sum()) {
            return Ok(());
        }
        probe::hit("cell: a write found no room");
        let mut bytes = 0;
        let first = run.keys.iter().find(|key| {
            bytes += growth(key);
            !fits(bytes)
        });
        Err(Outcome::Full { position: first.map_or(0, |key| key.position) })
    }
}
