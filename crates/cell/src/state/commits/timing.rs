//! At which times of day a run may take effect. `huddle_wire::commit::Times` has the protocol.
//!
//! Readers don't know of a deciding share until its entry is committed. If it relies on an item that expires
//! meanwhile, they could see that gone, and yet not see the writes. So near such an expiry the share counts as
//! late. It is then prepared, which locks its keys before the commit's time is taken.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_commands::Stored;
use huddle_wire::commit::Times;
use huddle_wire::commit::shares::{ENTRY_DELAY_MAX, Share};

use super::running::{Run, RunKey};
use crate::state::Applier;

impl Applier<'_> {
    /// The time as of which an entry with this date runs a share.
    pub(super) fn time_to_run(&self, share: &Share, date: UnixMillis) -> UnixMillis {
        match share.times {
            Some(others) if share.commit.is_empty() => others.from,
            Some(others) if self.state.time.is_none() => others.from.max(date),
            _ => date,
        }
    }

    /// A time to live can't run from a date that is in doubt, so its share must be run again.
    pub(super) fn limit_by_doubt(&self, run: &mut Run<'_>, date: UnixMillis) {
        if self.span_of(date).latest > date && run.keys.iter().any(|key| key.is_expiry_relative) {
            run.times.until = run.times.until.min(date);
        }
    }

    /// The times at which the last share's run can decide its commit. If there are none, it is late.
    pub(super) fn times_to_decide(
        &self,
        share: &Share,
        run: &Run<'_>,
        date: UnixMillis,
    ) -> Option<Times> {
        let mut times = share.times.map_or(run.times, |others| others.and(run.times));
        if let Some(own) = self.state.time.filter(|_| !share.commit.is_empty()) {
            times.from = times.from.max(own.reached);
            let latest = self.span_of(date).latest;
            let end = share.times.map_or(run.first_expiry, |it| it.until.min(run.first_expiry));
            if times.until < latest
                || end.since(latest) < ENTRY_DELAY_MAX && writes_beyond(run, end)
            {
                return None;
            }
        }
        (!times.is_empty()).then_some(times)
    }
}

/// Whether the run writes a key whose readers wouldn't wait for its entry after `end`. Those of an item that
/// is due do.
fn writes_beyond(run: &Run<'_>, end: UnixMillis) -> bool {
    let expiry = |key: &RunKey<'_>| key.old.filter(|item| item.exists)?.expires_at;
    run.keys.iter().any(|key| key.new.is_some() && expiry(key).is_none_or(|at| at > end))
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
