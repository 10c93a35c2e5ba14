//! Answering a read [as of a stamp](huddle_wire::stamps::AsOf), and saying which stamps a reply has.
//!
//! Such a read waits like any other, so the server has every change up to that stamp, and the latest version. It goes
//! back from there. Where it can't, it gives the latest, which the router may then make the others go with.

use huddle_base::planted::{self, Bug};
use std::ops::Deref;

use huddle_base::{UnixMillis, probe};
use huddle_commands as commands;
use huddle_copies::Copy;
use huddle_state::ItemKey;
use huddle_wire::CellId;
use huddle_wire::ask::Ask;
use huddle_wire::data::{Answer, Read};
use huddle_wire::snapshot::Entry;
use huddle_wire::stamps::{Past, ReplyStamps};

use crate::stamps::{Gap, PastVersion, Recent};

/// The entry of `cell` as of which the query has its answer for the key at `position`.
#[inline]
pub(super) fn known(read: &Read, position: usize, cell: CellId) -> Option<u64> {
    let entry = (*read.as_of.as_ref()?.known.get(position)?)?;
    (entry.cell == cell).then_some(entry.index)
}

/// If the read is as of a stamp, it needs no value that is as old as this entry.
pub(super) fn least_known(read: &Read, cell: CellId) -> Option<u64> {
    read.as_of.as_ref()?;
    (0..read.keys.len()).map(|at| known(read, at, cell).unwrap_or(0)).min()
}

/// The earlier version that is wanted, if it is known, and is still of use at `time`. A missing stamp is noted in `stamps`.
#[inline]
pub(super) fn find<R: Deref<Target = Recent>>(
    recent: impl FnOnce() -> R,
    read: &Read,
    (position, key): (usize, ItemKey<'_>),
    latest: impl Fn() -> Entry,
    (time, stamps): (UnixMillis, &mut ReplyStamps),
) -> Option<(Past, PastVersion)> {
    let (target, latest) = (read.as_of.as_ref()?.target, latest());
    let known = known(read, position, latest.cell)?;
    // What such an ask is told depends on the time of day.
    let tells_time = read.asks.of(position).iter().any(Ask::needs_leader);
    let found = recent().history.as_of(key, (known, latest), target);
    stamps.lacks_stamp |= found.as_ref().is_err_and(|gap| *gap == Gap::Stamp);
    let found =
        found.ok()?.filter(|(past, _)| time <= past.until && !(tells_time && past.born.is_some()));
    found.inspect(|_| probe::hit("stamps: an earlier version was found"))
}

/// Completes `stamps`, for answers that no entry after `changed` has changed, from a table that shows those up to `applied`.
pub(super) fn reply_stamps(
    Recent { entries, .. }: &Recent,
    (changed, applied): (u64, u64),
    stamps: ReplyStamps,
) -> Box<ReplyStamps> {
    let (born, through) = (entries.bound_for(changed, applied), entries.last_through(applied));
    Box::new(ReplyStamps { born, through, ..stamps })
}

/// Notes in `stamps` what a copy's past shows. Returns the answer and its work, unless the copy itself is to give it.
#[inline]
pub(super) fn lend(
    recent: &Recent,
    read: &Read,
    (position, key): (usize, ItemKey<'_>),
    copy: &Copy,
    stamps: &mut ReplyStamps,
) -> Option<(Answer, usize)> {
    let latest = copy.origin.changed();
    if known(read, position, latest.cell)? >= latest.index {
        return Some((Answer::Unchanged, 0));
    }
    let (past, version) =
        find(|| recent, read, (position, key), || latest, (UnixMillis(0), stamps))?;
    let answer = match version {
        PastVersion::Known => (Answer::Unchanged, 0),
        // Only an owner says that a key is absent.
        PastVersion::Later(item) => {
            let stored = item.filter(|it| !commands::is_placeholder(it))?;
            let asks = read.asks.of(position);
            let takes_latest = !asks.is_empty() && planted::is_on(Bug::LendLatestForPast);
            copy.answer_from(if takes_latest { copy.stored.clone() } else { stored }, asks)
        }
    };
    probe::hit("stamps: an earlier version was lent");
    stamps.past.push((position as u16, past));
    Some(answer)
}
