//! At which times of day a run may take effect. `huddle_wire::commit::Times` has the protocol.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use huddle_commands::Stored;
use huddle_wire::commit::Times;
use huddle_wire::commit::shares::Share;
use huddle_wire::snapshot::CLOCK_WAIT_MAX;

use super::running::Run;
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

    /// Puts a share's first run off, as far as its cell's time calls for. Its commit may have other shares.
    pub(super) fn postpone(&self, run: &mut Run<'_>, date: UnixMillis, is_alone: bool) {
        let latest = self.span_of(date).latest;
        // A time to live runs from the end of a short doubt, and the router confirms it only then.
        if latest <= run.times.until && latest.since(date) <= CLOCK_WAIT_MAX {
            let delay_millis = latest.since(run.times.from).as_millis() as i64;
            for key in run.keys.iter_mut().filter(|it| it.is_expiry_relative && delay_millis > 0) {
                (key.new, run.times.from) =
                    (key.new.take().map(|it| delayed(it, delay_millis)), latest);
            }
        } else {
            self.limit_by_doubt(run, date);
        }
        // A commit on one of its other keys may have found that item's twin gone, in a faster cell.
        let committed = self.state.time.unwrap_or_default().committed;
        if run.first_expiry < committed && (run.keys.len() > 1 || !is_alone) {
            probe::hit("cell: a commit waited for an expiry that an earlier one had passed");
            run.times.from = run.first_expiry.plus(1);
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
            if times.until < self.span_of(date).latest {
                return None;
            }
        }
        (!times.is_empty()).then_some(times)
    }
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
