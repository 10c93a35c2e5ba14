//! The items that some commands work on, as an overlay on the stored records.
//!
//! Commands change only the overlay, and count their work and replies as they go. So nothing need
//! predict what a command does: if a limit is passed, the overlay is dropped, and nothing is done.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::{Seeded, UnixMillis};
use huddle_wire::step::{Action, Step};
use indexmap::IndexMap;

use crate::draft::Draft;
use crate::key::{Context, Key};
use crate::meter::LOOK_UP_BYTES;
use crate::tree::NO_PAGES;

/// A script's time to live that is no longer than this always runs from its commit. It could be over
/// before then, and a lock would never be held. Guessed: several of a gateway's deadlines.
const SHORT_LIFE_MILLIS_MAX: i64 = 30_000;

/// Some keys at one instant, with the changes that commands have made to them.
#[derive(Debug)]
pub struct Keys {
    drafts: IndexMap<Bytes, Draft, Seeded>,
    pub(crate) context: Context,
    /// What the items' contents took when they were loaded.
    loaded_bytes: usize,
    /// The bytes that the encoded replies have taken, and the most that they may.
    pub(crate) reply_bytes: usize,
    pub(crate) reply_bytes_max: usize,
    /// Whether the script that is running has read the time.
    has_shown_clock: bool,
    has_run_script: bool,
    /// The expiries that were given as a time from now, and yet can't run from the commit.
    fixed_expiries: BTreeSet<UnixMillis>,
    /// That of the scripts which have ended.
    time_use: TimeUse,
    own_expiry: Option<UnixMillis>,
}

/// How far some commands depend on the time of day. Each is more than the one before.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub enum TimeUse {
    /// On the same records, they would do the same at any time.
    #[default]
    None,
    /// They have seen it, or been judged by it, only through an expiry.
    Expiry,
    /// They have read it.
    Clock,
}

impl Keys {
    /// No key is loaded yet. In a cell, `time` and `seed` must come from the log's entry.
    pub fn new(time: UnixMillis, seed: u64, reply_bytes_max: usize) -> Self {
        let (drafts, context) = (IndexMap::default(), Context::new(time, seed));
        Self {
            drafts,
            context,
            loaded_bytes: 0,
            reply_bytes: 0,
            reply_bytes_max,
            has_shown_clock: false,
            has_run_script: false,
            fixed_expiries: BTreeSet::new(),
            time_use: TimeUse::None,
            own_expiry: None,
        }
    }

    /// Gives a qualified key its stored item, which is neither due nor a placeholder. A key that is
    /// loaded already keeps what it has.
    pub fn load(&mut self, key: Bytes, stored: Option<Bytes>) {
        self.drafts.entry(key).or_insert_with(|| {
            // The next command finds out if this was too much.
            let (meter, stored_bytes) =
                (&mut self.context.meter, stored.as_ref().map_or(0, Bytes::len));
            meter.spent_bytes += stored_bytes;
            let draft = Draft::new(stored);
            meter.allow_for(draft.payload_bytes());
            meter.allowance.paged_bytes += draft.payload_bytes().saturating_sub(stored_bytes);
            self.loaded_bytes += draft.payload_bytes();
            draft
        });
    }

    /// Whether [`Self::load`] has been called for the key.
    pub fn is_loaded(&self, key: &[u8]) -> bool {
        self.drafts.contains_key(key)
    }

    /// The work so far, in bytes read, made or copied.
    pub fn work_bytes(&self) -> usize {
        self.context.meter.spent_bytes
    }

    /// Commands stop with [`crate::Limit::Work`] before they do more work than this, counting their pages.
    /// None is for a log entry of format 8, whose collections were smaller too.
    pub fn allow_only(&mut self, bytes: Option<usize>) {
        if bytes.is_none() {
            self.context.meter.collection_bytes_max = crate::limits::VALUE_BYTES_MAX;
        }
        self.context.meter.allowance.bytes = bytes;
    }

    /// Lifts the limit on work, for a caller that holds up no server.
    pub fn allow_any_work(&mut self) {
        self.context.meter.work_bytes_max = usize::MAX / 2;
    }

    /// If that has stopped them, the least that they need.
    pub fn wanted_bytes(&self) -> Option<usize> {
        self.context.meter.allowance.wanted_bytes
    }

    /// What the replies of steps have taken so far.
    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    /// Forgets the work so far, for a caller that bounds the time itself and holds up no server.
    /// The next command may go through all the loaded items, however short their entries are.
    pub fn renew_allowance(&mut self) {
        let meter = &mut self.context.meter;
        meter.allow_for(self.loaded_bytes);
        // An entry takes at least a byte.
        meter.entry_credit_bytes = LOOK_UP_BYTES * self.loaded_bytes.max(meter.large_item_bytes);
        meter.spent_bytes = 0;
    }

    /// What a loaded key's contents take now.
    pub fn item_bytes(&self, key: &[u8]) -> usize {
        self.drafts.get(key).map_or(0, Draft::payload_bytes)
    }

    /// The time of day that commands see. Whoever asks may work out an expiry from it.
    pub fn show_time(&mut self) -> UnixMillis {
        self.has_shown_clock = true;
        for draft in self.drafts.values_mut() {
            draft.has_shown_time |= draft.expires_at.is_some() && !draft.is_expiry_relative;
        }
        self.context.time
    }

    /// How far what was done depends on the time of day.
    pub fn time_use(&self) -> TimeUse {
        let has_shown_time = || self.drafts.values().any(|draft| draft.has_shown_time);
        self.time_use.max(match self.has_shown_clock {
            true => TimeUse::Clock,
            false if self.context.has_compared_time || has_shown_time() => TimeUse::Expiry,
            false => TimeUse::None,
        })
    }

    /// The last time at which the commands would have done the same, on the same items.
    pub fn holds_until(&self) -> UnixMillis {
        self.context.holds_until
    }

    /// The first expiry that one command has given as a time of day, to an item that a later one has found alive.
    pub fn own_expiry(&self) -> Option<UnixMillis> {
        self.own_expiry
    }

    /// For each key, in the order of loading, whether it has been given an expiry as a time from now.
    pub fn relative_expiries(&self) -> impl Iterator<Item = bool> {
        self.drafts.values().map(|draft| draft.is_expiry_relative && draft.expires_at.is_some())
    }

    /// Decides what the times to live that a script has set run from.
    ///
    /// One runs from the commit, so the delay until then never cuts it short. But if the script has seen
    /// the time or the item's expiry, it runs from the script's own time: one that is read and written
    /// back would otherwise grow.
    pub fn end_script(&mut self) {
        self.has_run_script = true;
        self.fix_shown_expiries();
    }

    fn fix_shown_expiries(&mut self) {
        self.time_use = self.time_use();
        let has_shown_clock = std::mem::take(&mut self.has_shown_clock);
        let short_life_end = Some(self.context.time.plus(SHORT_LIFE_MILLIS_MAX));
        for draft in self.drafts.values_mut() {
            let has_shown_time = std::mem::take(&mut draft.has_shown_time);
            if (has_shown_time || has_shown_clock && draft.expires_at > short_life_end)
                && std::mem::take(&mut draft.is_expiry_relative)
            {
                draft.is_renewed = has_shown_time && draft.expires_at != draft.shown_expiry;
                self.fixed_expiries.extend(draft.expires_at.filter(|_| !draft.is_renewed));
            }
        }
    }

    /// Commands count all their times to live from one instant. Beside scripts, at least equal ones are: a
    /// renewal follows a new life to the commit, and both follow an expiry that was written back.
    fn fix_other_expiries(&mut self) {
        let fixes_all = !self.has_run_script
            && (!self.fixed_expiries.is_empty() || self.drafts.values().any(|it| it.is_renewed));
        let relative = self.drafts.values().filter(|it| it.is_expiry_relative);
        let new_lives = BTreeSet::from_iter(relative.filter_map(|it| it.expires_at));
        let may_move = |at| new_lives.contains(&at) && !self.fixed_expiries.contains(&at);
        for draft in self.drafts.values_mut().filter(|it| it.is_expiry_relative || it.is_renewed) {
            draft.is_expiry_relative = !fixes_all && draft.expires_at.is_some_and(may_move);
        }
    }

    /// What each key that was changed is to hold, in the order of loading. None deletes, and is also
    /// what a key gets that came and went.
    pub fn into_changes(self) -> impl Iterator<Item = (Bytes, Option<Vec<u8>>)> {
        let changed = self.drafts.into_iter().filter(|(_, draft)| draft.is_changed);
        changed.map(|(key, draft)| (key, draft.into_stored()))
    }

    /// The same, as steps for the owning cells.
    pub fn into_steps(mut self) -> Vec<Step> {
        self.fix_shown_expiries();
        self.fix_other_expiries();
        let time = self.context.time;
        let step = |(key, draft): (Bytes, Draft)| {
            let expires_at = draft.expires_at.filter(|_| draft.is_expiry_relative);
            let lifetime_millis = expires_at.map(|at| at.0.saturating_sub(time.0));
            let put = |stored: Vec<u8>| Action::Put { stored: stored.into(), lifetime_millis };
            Step { key, action: draft.into_stored().map_or(Action::Delete, put) }
        };
        self.drafts.into_iter().filter(|(_, draft)| draft.is_changed).map(step).collect()
    }

    /// The key must be loaded.
    pub(crate) fn key<'a>(&'a mut self, name: &'a [u8]) -> Key<'a> {
        let item = self.drafts.get_mut(name).expect("a command's keys are loaded before it runs");
        if item.is_expiry_new {
            self.own_expiry = self.own_expiry.into_iter().chain(item.expires_at).min();
        }
        Key { name, item, pages: NO_PAGES, context: &mut self.context }
    }
}
