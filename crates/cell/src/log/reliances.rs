//! The unapplied entries that must count as having come before some expiry, and their keys.
//!
//! A deciding entry that relies on an item takes effect as of its date, but readers see nothing of it until it is
//! applied. Once that item has expired, others may act on that in another cell, and nobody may see what they did
//! without the entry. The same holds for each unapplied entry that it *follows* on some key, and so on back, since its
//! outcome rests on those. All of them are then *overdue*.
//!
//! Whoever reads after the expiry waits for the overdue entries on what it reads (`read/locked.rs`), and a query asks
//! again if another cell has answered it later. No earlier version goes back past one either (`stamps`). A prepared
//! share needs no such rule, since its keys are locked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_commands::{is_blind, own_expiry};
use huddle_state::{Command, CommitCommand, ItemKey, State, missing_records};
use huddle_store::{HEADS_ONLY, Table};
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;

/// A key, an expiry that an entry with it comes before, and that entry's index.
type Reliance = (KeyHash, UnixMillis, u64);

/// One item of an unapplied entry.
#[derive(Clone, Copy, Debug)]
pub(super) struct Touch {
    pub index: u64,
    pub item: KeyHash,
    /// The entry before it with that item, or zero. It may have been applied since.
    pub follows: u64,
}

/// Those of the entry at `index`, among all in the order of the log.
fn touches_of(all: &VecDeque<Touch>, index: u64) -> impl Iterator<Item = &Touch> {
    all.range(all.partition_point(|it| it.index < index)..).take_while(move |it| it.index == index)
}

/// What readers need of them. Reading threads share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReliedExpiries(Arc<BTreeSet<Reliance>>);

impl ReliedExpiries {
    /// The last time of day for which an answer from the table holds.
    #[inline]
    pub fn limit_for(&self, item: KeyHash) -> UnixMillis {
        let first = self.0.range((item, UnixMillis(i64::MIN), 0)..).next();
        first.filter(|it| it.0 == item).map_or(UnixMillis::NEVER, |it| it.1)
    }
}

/// The first expiries that an entry comes before.
#[derive(Debug)]
struct Deadline {
    of_all: UnixMillis,
    /// Of those that later entries rely on, which its own outcome won't show.
    of_followers: UnixMillis,
    items: Vec<KeyHash>,
}

/// The replica bounds the unapplied entries, and so these.
#[derive(Debug, Default)]
pub(crate) struct Reliances {
    pub expiries: ReliedExpiries,
    by_entry: BTreeMap<u64, Deadline>,
}

impl Reliances {
    /// The last of the unapplied entries, which is at `index`, relies on this expiry.
    pub(super) fn add(&mut self, touches: &VecDeque<Touch>, index: u64, expiry: UnixMillis) {
        let mut reached = vec![index];
        while let Some(at) = reached.pop() {
            if touches.front().is_none_or(|first| at < first.index) {
                continue;
            }
            let deadline = self.by_entry.entry(at).or_insert_with(|| Deadline {
                of_all: UnixMillis::NEVER,
                of_followers: UnixMillis::NEVER,
                items: touches_of(touches, at).map(|it| it.item).collect(),
            });
            if at < index {
                deadline.of_followers = deadline.of_followers.min(expiry);
            }
            if deadline.of_all <= expiry {
                continue;
            }
            let (later, all) = (
                std::mem::replace(&mut deadline.of_all, expiry),
                Arc::make_mut(&mut self.expiries.0),
            );
            for touch in touches_of(touches, at) {
                if later < UnixMillis::NEVER {
                    all.remove(&(touch.item, later, at));
                }
                all.insert((touch.item, expiry, at));
                if touch.follows < at && !planted::is_on(Bug::OverlookFollowedEntries) {
                    reached.push(touch.follows);
                }
            }
        }
    }

    /// The last entry with one of the keys that comes before an expiry before `time`.
    pub fn overdue<'k>(
        &self,
        keys: impl Iterator<Item = &'k [u8]>,
        time: UnixMillis,
    ) -> Option<u64> {
        let all = &self.expiries.0;
        let items = keys.take_while(|_| !all.is_empty()).map(KeyHash::of);
        items
            .flat_map(|it| all.range((it, UnixMillis(i64::MIN), 0)..(it, time, 0)))
            .map(|it| it.2)
            .max()
    }

    /// The same with any key.
    pub fn last_overdue(&self, time: UnixMillis) -> Option<u64> {
        self.by_entry.iter().rfind(|(_, it)| it.of_all < time).map(|(&index, _)| index)
    }

    /// Those of these entries that later ones follow, each with the first expiry that those rely on.
    pub fn followed(&self, entries: RangeInclusive<u64>) -> Vec<(u64, UnixMillis)> {
        let all = self.by_entry.range(entries).map(|(&index, it)| (index, it.of_followers));
        all.filter(|it| it.1 < UnixMillis::NEVER).collect()
    }

    pub fn applied(&mut self, index: u64) {
        while let Some(entry) = self.by_entry.first_entry().filter(|it| *it.key() <= index) {
            let (at, Deadline { of_all, items, .. }) = entry.remove_entry();
            let all = Arc::make_mut(&mut self.expiries.0);
            items.into_iter().for_each(|item| _ = all.remove(&(item, of_all, at)));
        }
    }
}

/// No later than any expiry that a new entry relies on, if it decides a commit.
pub(super) fn relied_by(
    state: &State,
    table: &dyn Table,
    command: &Command,
    pending: (impl Fn(&[u8]) -> bool, impl Fn(&[u8]) -> bool),
) -> Option<UnixMillis> {
    let Command::Commit(CommitCommand::Decide { share, setting, .. }) = command else {
        return None;
    };
    let own = first_expiry(state, table, (&share.commit, setting.wall_time), pending)
        .min(own_expiry(&share.commit.steps, setting.wall_time));
    let expiry = share.times.map_or(own, |others| others.until.min(own));
    (expiry < UnixMillis::NEVER && !share.commit.is_empty()).then_some(expiry)
}

/// No later than that of the items which a commit with this date relies on. One key's doesn't count if the
/// commit has no other, since its readers then find it due, and wait for the log. But it does if an unapplied commit
/// `has_company` for that key, whose readers know nothing of it.
fn first_expiry(
    state: &State,
    table: &dyn Table,
    (commit, date): (&Commit, UnixMillis),
    (is_getting_expiry, has_company): (impl Fn(&[u8]) -> bool, impl Fn(&[u8]) -> bool),
) -> UnixMillis {
    if commit.keys().all(|key| key == commit.key(0))
        && !commit.keys().take(1).any(|it| has_company(it))
        || commit.len() == commit.steps.len() && commit.steps.iter().all(is_blind)
    {
        return UnixMillis::NEVER;
    }
    if commit.keys().any(|key| is_getting_expiry(key)) {
        return date;
    }
    if !state.has_expiring_keys() {
        return UnixMillis::NEVER;
    }
    // This thread mustn't wait for the disk.
    if missing_records(table, commit.keys().map(|key| &key[..]), HEADS_ONLY).is_some() {
        return date;
    }
    let items = commit.keys().filter_map(|key| State::header(table, ItemKey::new(key))?.owned());
    let expiries = items.filter(|item| item.exists).filter_map(|item| item.expires_at);
    expiries.min().map_or(UnixMillis::NEVER, |first| first.max(date))
}
