//! Answers the requests of peers that are catching up. Any replica does, joined or not.
//!
//! Each peer has at most one [`Transfer`] here. The entries after its last view stay in the log
//! until that peer has caught up, has gone quiet, or would make the log too large.
//!
//! Invariant: a transfer that has been dropped isn't begun again under its number. The peer might join
//! its first page, which knows nothing of the writes since, to the later pages of the new one.
//! So the numbers of the transfers that are begun under one fencing token only rise, and the peer
//! asks for a transfer's first page under only one token.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_store::Table;
use huddle_wire::replica::{EntryRange, Packed, Page, Position, Pull, Pulled, RebuildNeeds};

use super::transfer::{Transfer, VIEW_AGE_MAX};
use crate::log::memory_log::MemoryLog;
use crate::{Config, Seat};

/// How long a transfer is kept without progress. Guessed: the peer may be syncing a large table.
const QUIET_MAX: Duration = Duration::from_secs(30);

/// A page isn't sent again while it may still be crossing a link that takes so many bytes a second. A second copy
/// would make the next page late too, and so waste half of a slow link. Guessed: the throttle's lowest rate.
const SLOW_LINK_BYTES: f64 = (1 << 20) as f64;

/// Stands for a spare that copies the group before it gets a seat.
pub(crate) const GUEST: Seat = 3;

#[derive(Default)]
pub(crate) struct Sender {
    rebuilds: [Option<Rebuild>; GUEST + 1],
    last_begun: [Option<Begun>; GUEST + 1],
}

/// The last transfer that was begun for a peer.
#[derive(Clone, Copy)]
struct Begun {
    transfer: u64,
    /// Whether the peer has been fenced since. No pull of an earlier transfer can then arrive.
    is_fenced: bool,
}

/// A peer that is being rebuilt from this replica.
struct Rebuild {
    transfer: Transfer,
    /// The last entry that it has acknowledged, once it has the table.
    acknowledged_index: u64,
    /// How much log may wait for it before writes are throttled. It falls by one byte for every two
    /// that the peer acknowledges, so that the peer gains on the leader.
    allowed_log_bytes: usize,
    /// When it last asked for a page, or acknowledged an entry.
    active_at: Time,
    /// Until when the page that was sent last may be on its way.
    crossing_until: Time,
}

/// What this replica has to give.
pub(crate) struct Source<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub log: &'a MemoryLog,
    pub table: &'a mut dyn Table,
    /// The last entry applied to the table.
    pub applied: Position,
    pub is_swapping_table: bool,
}

impl Rebuild {
    /// The peer will need the entries after this one.
    fn needed_after(&self) -> u64 {
        self.transfer.applied().map_or(u64::MAX, |it| it.index.max(self.acknowledged_index))
    }

    /// Says whether it is still needed.
    fn advance(&mut self, matched_index: u64, source: &Source<'_>) -> bool {
        let &Source { now, config, log, .. } = source;
        if now - self.active_at >= VIEW_AGE_MAX {
            self.transfer.release_view();
        }
        if self.transfer.is_complete() && matched_index > self.needed_after() {
            let taken_bytes = log.bytes_after(self.needed_after()) - log.bytes_after(matched_index);
            self.allowed_log_bytes = self.allowed_log_bytes.saturating_sub(taken_bytes / 2);
            (self.acknowledged_index, self.active_at) = (matched_index, now);
        }
        let pinned_bytes = log.bytes_after(self.needed_after());
        let owes_too_much = pinned_bytes > config.pinned_log_bytes_max()
            || self.transfer.backlog_bytes() > config.resent_bytes_max();
        if owes_too_much || now - self.active_at >= QUIET_MAX {
            probe::hit("replica: a transfer is dropped");
            return false;
        }
        matched_index < self.needed_after().max(1) || pinned_bytes > config.log_bytes_max / 2
    }
}

impl Sender {
    /// The answer, unless it is a page that must first be read.
    pub fn handle_pull(&mut self, peer: Seat, pull: Pull, source: Source<'_>) -> Option<Pulled> {
        match pull {
            Pull::Entries(after) if source.log.contains(after) => {
                Some(entries_after(after, &source))
            }
            Pull::Entries(_) => Some(Pulled::Refused(pull)),
            Pull::Page { transfer, number } => {
                self.handle_page_pull(peer, transfer, number, source)
            }
        }
    }

    /// Call it after the table may have changed, and before [`Sender::advance`].
    pub fn note_changed_keys(&mut self, table: &mut dyn Table) {
        let is_wanted = self.rebuilds.iter().flatten().any(|it| !it.transfer.is_complete());
        for (key, value_bytes) in table.take_changed_keys(is_wanted) {
            for rebuild in self.rebuilds.iter_mut().flatten() {
                rebuild.transfer.note_changed(&key, value_bytes);
            }
        }
    }

    pub fn is_rebuilding(&self, peer: Seat) -> bool {
        self.rebuilds[peer].is_some()
    }

    /// Ends a rebuild that is over, and returns a page that has just been read for it.
    pub fn advance(&mut self, peer: Seat, matched_index: u64, source: Source<'_>) -> Option<Page> {
        let rebuild = self.rebuilds[peer].as_mut()?;
        let page = rebuild.transfer.poll_page().cloned();
        if let Some(page) = &page {
            rebuild.crossing_until = source.now + crossing_time(page);
        }
        self.rebuilds[peer].take_if(|rebuild| !rebuild.advance(matched_index, &source));
        page
    }

    pub fn note_broken_link(&mut self, peer: Seat) {
        self.rebuilds[peer].iter_mut().for_each(|rebuild| rebuild.crossing_until = Time::ZERO);
    }

    pub fn note_fenced(&mut self, peer: Seat) {
        self.rebuilds[peer] = None;
        self.last_begun[peer].iter_mut().for_each(|begun| begun.is_fenced = true);
    }

    /// Whether the peer must be fenced instead of answered. Such a pull is either late, or from a
    /// new process that numbers its transfers lower. Only a new token tells the two apart.
    pub fn is_out_of_order(&self, peer: Seat, pull: Pull) -> bool {
        let Pull::Page { transfer, number: 0 } = pull else { return false };
        self.last_begun[peer].is_some_and(|begun| !begun.is_fenced && transfer < begun.transfer)
    }

    pub fn forget_all(&mut self) {
        self.rebuilds = Default::default();
    }

    pub fn timeout(&self) -> Time {
        let ends = self.rebuilds.iter().flatten().map(|rebuild| rebuild.active_at + QUIET_MAX);
        ends.fold(Time::NEVER, Time::min)
    }

    /// A peer that makes no progress at all needs nothing: it may be dead, or its disk may hang.
    pub fn needs(&self, now: Time, config: &Config, log: &MemoryLog) -> RebuildNeeds {
        let is_falling_behind = |rebuild: &Rebuild| {
            let allowed_bytes = rebuild.allowed_log_bytes.max(config.log_bytes_max / 2);
            log.bytes_after(rebuild.needed_after()) > allowed_bytes
                || rebuild.transfer.is_falling_behind(config)
        };
        RebuildNeeds {
            breaks: self.active_rebuilds(now, config).any(|it| !it.transfer.is_complete()),
            throttle: self.active_rebuilds(now, config).any(is_falling_behind),
        }
    }

    /// Entries after this index must stay in the log.
    pub fn pinned_after(&self) -> u64 {
        self.rebuilds.iter().flatten().map(Rebuild::needed_after).fold(u64::MAX, u64::min)
    }

    fn active_rebuilds(&self, now: Time, config: &Config) -> impl Iterator<Item = &Rebuild> {
        let stall = config.timing.disk_stall;
        self.rebuilds.iter().flatten().filter(move |rebuild| now - rebuild.active_at < stall)
    }

    fn handle_page_pull(
        &mut self,
        peer: Seat,
        transfer: u64,
        number: u64,
        source: Source<'_>,
    ) -> Option<Pulled> {
        let Source { now, config, table, applied, .. } = source;
        let is_new = self.last_begun[peer].is_none_or(|begun| {
            transfer > begun.transfer || (begun.is_fenced && transfer != begun.transfer)
        });
        if is_new && number == 0 && !source.is_swapping_table {
            self.last_begun[peer] = Some(Begun { transfer, is_fenced: false });
            // The rest of each is for the writes that pass the throttle.
            self.rebuilds[peer] = Some(Rebuild {
                transfer: Transfer::new(transfer, config.resent_bytes_max() / 2),
                acknowledged_index: 0,
                allowed_log_bytes: config.pinned_log_bytes_max() / 2,
                active_at: now,
                crossing_until: now,
            });
        }
        self.note_changed_keys(table);
        let rebuild = self.rebuilds[peer].as_mut().filter(|it| it.transfer.number() == transfer);
        let Some(Rebuild { transfer, active_at, crossing_until, .. }) = rebuild else {
            return Some(Pulled::Refused(Pull::Page { transfer, number }));
        };
        *active_at = now;
        if transfer.next_page() == Some(number) {
            transfer.renew_view(now, table, applied, config);
            transfer.start_reading(config.page_bytes());
        } else {
            transfer.note_late_page();
        }
        let page = transfer.page(number).filter(|_| now >= *crossing_until)?;
        *crossing_until = now + crossing_time(page);
        Some(Pulled::Page(page.clone()))
    }
}

fn crossing_time(page: &Page) -> Duration {
    let sizes =
        page.changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, |it| it.len()));
    let sizes = sizes.chain(page.packed.iter().map(Packed::bytes));
    Duration::from_secs_f64(sizes.sum::<usize>() as f64 / SLOW_LINK_BYTES)
}

fn entries_after(after: Position, source: &Source<'_>) -> Pulled {
    let entries = source.log.page_after(after.index, source.config.page_bytes() as u64);
    let entries = entries.map(|entry| (entry.term, entry.command.clone())).collect();
    Pulled::Entries { range: EntryRange { after, entries }, last: source.log.last() }
}
