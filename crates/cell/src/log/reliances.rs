//! The keys of deciding entries that aren't applied yet, and that rely on an item which will expire.
//!
//! Such an entry takes effect as of its date, but readers see nothing of it until it is applied. Once that item
//! has expired, others may act on that in another cell, and nobody may see what they did without it. So a
//! reader who comes after the expiry waits for the entry, and a query asks again if another cell has answered it
//! later. A prepared share needs no such rule, since its keys are locked.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use huddle_base::UnixMillis;
use huddle_commands::{is_blind, own_expiry};
use huddle_state::{Command, CommitCommand, ItemKey, State, missing_records};
use huddle_store::{HEADS_ONLY, Table};
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;

/// A key, the expiry that an entry with it relies on, and that entry's index.
type Reliance = (KeyHash, UnixMillis, u64);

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

/// The replica bounds the unapplied entries, and so these.
#[derive(Debug, Default)]
pub(crate) struct Reliances {
    pub expiries: ReliedExpiries,
    /// In the order of the log.
    in_order: VecDeque<Reliance>,
}

impl Reliances {
    /// Takes note of a new entry.
    pub fn track(
        &mut self,
        state: &State,
        table: &dyn Table,
        (index, command): (u64, &Command),
        is_getting_expiry: impl Fn(&[u8]) -> bool,
    ) {
        let Command::Commit(CommitCommand::Decide { share, setting, .. }) = command else { return };
        let own = first_expiry(state, table, (&share.commit, setting.wall_time), is_getting_expiry)
            .min(own_expiry(&share.commit.steps, setting.wall_time));
        let expiry = share.times.map_or(own, |others| others.until.min(own));
        for key in share.commit.keys().take_while(|_| expiry < UnixMillis::NEVER) {
            let reliance = (KeyHash::of(key), expiry, index);
            if Arc::make_mut(&mut self.expiries.0).insert(reliance) {
                self.in_order.push_back(reliance);
            }
        }
    }

    /// The last entry with one of the keys that relies on an expiry before `time`.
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

    pub fn applied(&mut self, index: u64) {
        while let Some(reliance) = self.in_order.pop_front_if(|it| it.2 <= index) {
            Arc::make_mut(&mut self.expiries.0).remove(&reliance);
        }
    }
}

/// No later than that of the items which a commit with this date relies on. One key's doesn't count if the
/// commit has no other, since its readers then find it due, and wait for the log.
fn first_expiry(
    state: &State,
    table: &dyn Table,
    (commit, date): (&Commit, UnixMillis),
    is_getting_expiry: impl Fn(&[u8]) -> bool,
) -> UnixMillis {
    if commit.keys().all(|key| key == commit.key(0))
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
