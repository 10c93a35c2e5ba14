//! At which times of day a run may take effect. `huddle_wire::commit::Times` has the protocol.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use huddle_commands::Stored;
use huddle_store::Table;
use huddle_wire::commit::Times;
use huddle_wire::commit::shares::{Outcome, Share};

use super::running::Run;
use super::seen_expiries::reads_keys;
use super::{Setting, Sharing};
use crate::{Applier, ItemKey, State};

impl State {
    /// No later than the first expiry of the items that the share with this outcome relies on.
    pub fn first_expiry_in(&self, outcome: &Outcome) -> UnixMillis {
        match *outcome {
            Outcome::Done { index, times, .. } if times.until < UnixMillis::NEVER => {
                let share = self.shares.prepared().values().find(|it| it.index == index);
                share.and_then(|it| it.first_expiry).unwrap_or(times.until)
            }
            _ => UnixMillis::NEVER,
        }
    }

    /// If this is a prepared share's outcome, the latest expiry for which one of its keys may have gone early.
    pub fn early_expiry_in(&self, table: &dyn Table, outcome: &Outcome) -> Option<UnixMillis> {
        let (latest, &Outcome::Done { index, .. }) = (self.time?.expired_early()?, outcome) else {
            return None;
        };
        let share = self.shares.prepared().values().find(|it| it.index == index)?;
        let item = |key| Self::header(table, ItemKey::new(key))?.owned();
        let lacks_key = || share.keys().any(|key| !item(&key[..]).is_some_and(|it| it.exists));
        (share.sharing.of_keys() == Sharing::Nobody && lacks_key()).then_some(latest)
    }
}

impl Applier<'_> {
    /// The time as of which an entry with this date runs a share.
    pub(super) fn time_to_run(&self, share: &Share, date: UnixMillis) -> UnixMillis {
        match share.times {
            Some(others) if share.commit.is_empty() => others.from,
            Some(others) if self.state.time.is_none() => others.from.max(date),
            _ => date,
        }
    }

    /// Puts a share's first run off, if it relies on an expiry that its cell's commits or a faster cell have passed.
    pub(super) fn postpone(&self, run: &mut Run<'_>, is_alone: bool, setting: Setting) {
        if run.keys.len() <= 1 && is_alone {
            return;
        }
        // A commit on one of its other keys may have found that item's twin gone, in a faster cell.
        let committed = self.state.time.unwrap_or_default().committed;
        if setting.has_passed_elsewhere(run.first_expiry) {
            probe::hit("cell: a commit waited for an expiry that a faster cell had passed");
            run.times.from = setting.foremost();
        } else if run.first_expiry < committed {
            probe::hit("cell: a commit waited for an expiry that an earlier one had passed");
            run.times.from = run.first_expiry.plus(1);
        }
    }

    /// A time to live can't run from a date that is in doubt, unless the router has a time for it.
    pub(super) fn limit_by_doubt(&self, share: &Share, run: &mut Run<'_>, date: UnixMillis) {
        let is_sure = match share.times {
            Some(others) => self.state.time_reached() <= others.from.max(date),
            None => self.span_of(date).latest == date,
        };
        if !is_sure && run.keys.iter().any(|key| key.is_expiry_relative) {
            run.times.until = run.times.until.min(date);
        }
    }

    /// The times at which the last share's run can decide its commit. If there are none, it is late.
    pub(super) fn times_to_decide(
        &self,
        share: &Share,
        run: &Run<'_>,
        setting: Setting,
    ) -> Option<Times> {
        let date = setting.wall_time;
        let mut times = share.times.map_or(run.times, |others| others.and(run.times));
        if let Some(own) = self.state.time.filter(|_| !share.commit.is_empty()) {
            times.from = times.from.max(own.reached);
            let is_overtaken = share.times.is_some_and(|others| {
                others.until < own.committed || setting.has_passed_elsewhere(others.until)
            });
            let first_expiry = run.first_expiry.min(share.times.unwrap_or_default().until);
            let may_lack_twin = Some(first_expiry) <= own.expired_early() && lacks_key(share, run);
            if is_overtaken || may_lack_twin || times.until < self.span_of(date).latest {
                return None;
            }
        }
        (!times.is_empty()).then_some(times)
    }
}

/// Whether it may rely on a key's absence.
fn lacks_key(Share { commit, .. }: &Share, run: &Run<'_>) -> bool {
    reads_keys(commit) && run.keys.iter().any(|key| !key.exists())
}

/// An item whose time to live is to run from so much later.
pub(super) fn delayed(value: Option<Bytes>, delay_millis: i64) -> Option<Bytes> {
    if delay_millis == 0 || planted::is_on(Bug::LiveFromOwnShare) {
        return value;
    }
    let stored = Stored::parse(value.as_deref()?);
    let expires_at = stored.expires_at.map(|at| at.plus(delay_millis));
    Some(Stored { expires_at, ..stored }.encode().into())
}
