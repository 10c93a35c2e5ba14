//! Answers peers that are catching up. Any replica does, joined or not.
//!
//! Each peer has at most one [`Transfer`] here. The entries after its last view stay in the log
//! until that peer has caught up, has gone quiet, or would make the log too large.

use std::time::Duration;

use huddle_wire::replica::{Body, Position, Pull, Pulled, Run};
use huddle_wire::{Time, probe};

use crate::pacing::Allowance;
use crate::transfer::{Transfer, VIEW_AGE_MAX};
use crate::{Replica, Seat};

/// How long a transfer is kept without progress. Guessed: the peer may be syncing a large table.
const QUIET_MAX: Duration = Duration::from_secs(30);

/// A peer that is being rebuilt from this replica.
pub(crate) struct Rebuild {
    transfer: Transfer,
    /// The last entry that it has acknowledged, once it has the table.
    acknowledged: u64,
    allowance: Allowance,
    /// When it last asked for a page, or acknowledged an entry.
    active_at: Time,
}

impl Rebuild {
    /// The peer will need the entries after this one.
    fn needed_after(&self) -> u64 {
        self.transfer.applied().map_or(u64::MAX, |applied| applied.index.max(self.acknowledged))
    }
}

impl Replica {
    pub(crate) fn handle_pull(&mut self, peer: Seat, pull: Pull) {
        let pulled = match pull {
            Pull::Entries(after) => self.entries_after(after),
            Pull::Page { transfer, number } => {
                return self.handle_page_pull(peer, transfer, number);
            }
        };
        self.send(peer, Body::Pulled(pulled.unwrap_or(Pulled::Refused(pull))));
    }

    pub(crate) fn advance_transfers(&mut self) {
        self.note_changed_keys();
        for peer in self.peers() {
            let Some(mut rebuild) = self.transfers[peer].take() else { continue };
            if let Some(page) = rebuild.transfer.poll_page() {
                self.send(peer, Body::Pulled(Pulled::Page(page.clone())));
            }
            if self.now - rebuild.active_at >= VIEW_AGE_MAX {
                rebuild.transfer.release_view();
            }
            let matched = if self.leadership.is_some() { self.matched(peer) } else { 0 };
            let log = self.log();
            if rebuild.transfer.is_complete() && matched > rebuild.needed_after() {
                let taken_bytes =
                    log.bytes_after(rebuild.needed_after()) - log.bytes_after(matched);
                rebuild.allowance.note_entries_taken(taken_bytes);
                (rebuild.acknowledged, rebuild.active_at) = (matched, self.now);
            }
            let pinned_bytes = log.bytes_after(rebuild.needed_after());
            let has_caught_up = matched >= rebuild.needed_after().max(1)
                && pinned_bytes <= self.config.log_bytes_max / 2;
            let owed_bytes = pinned_bytes.max(rebuild.transfer.backlog_bytes());
            if owed_bytes > self.config.pinned_log_bytes_max()
                || self.now - rebuild.active_at >= QUIET_MAX
            {
                probe::hit("replica: a transfer is dropped");
            } else if !has_caught_up {
                self.transfers[peer] = Some(rebuild);
            }
        }
    }

    pub(crate) fn transfers_timeout(&self) -> Time {
        let ends = self.transfers.iter().flatten().map(|rebuild| rebuild.active_at + QUIET_MAX);
        ends.fold(Time::NEVER, Time::min)
    }

    /// A peer that has stopped making progress doesn't count: it may be dead, or its disk hung.
    pub(crate) fn is_outrunning_a_transfer(&self) -> bool {
        let is_active = |it: &&Rebuild| self.now - it.active_at < self.config.timing.disk_stall;
        self.transfers.iter().flatten().filter(is_active).any(|rebuild| {
            let allowed_bytes = rebuild.allowance.bytes.max(self.config.log_bytes_max / 2);
            self.log().bytes_after(rebuild.needed_after()) > allowed_bytes
                || rebuild.transfer.backlog_bytes() > self.config.resent_bytes_max()
        })
    }

    /// Entries after this index must stay in the log.
    pub(crate) fn pinned_after(&self) -> u64 {
        self.transfers.iter().flatten().map(Rebuild::needed_after).fold(u64::MAX, u64::min)
    }

    fn entries_after(&self, after: Position) -> Option<Pulled> {
        let log = self.log();
        let entries = log.page_after(after.index, self.config.page_bytes() as u64);
        let entries = entries.map(|entry| (entry.term, entry.command.clone()));
        log.contains(after).then(|| Pulled::Entries {
            run: Run { after, entries: entries.collect() },
            last: log.last(),
        })
    }

    fn handle_page_pull(&mut self, peer: Seat, transfer: u64, number: u64) {
        let is_new = self.transfers[peer].as_ref().is_none_or(|it| it.transfer.number() < transfer);
        if is_new && number == 0 && !self.is_swapping_table() {
            self.transfers[peer] = Some(Rebuild {
                transfer: Transfer::new(transfer),
                acknowledged: 0,
                allowance: Allowance::new(self.config.pinned_log_bytes_max()),
                active_at: self.now,
            });
        }
        self.note_changed_keys();
        let rebuild = self.transfers[peer].as_mut().filter(|it| it.transfer.number() == transfer);
        let Some(Rebuild { transfer, active_at, .. }) = rebuild else {
            return self.send(peer, Body::Pulled(Pulled::Refused(Pull::Page { transfer, number })));
        };
        *active_at = self.now;
        if transfer.next_page() == Some(number) {
            let changed_bytes_max = self.config.checkpoint_bytes();
            transfer.renew_view(self.now, &mut *self.table, self.applied, changed_bytes_max);
            transfer.start_reading(self.config.page_bytes());
        } else if let Some(page) = transfer.page(number).cloned() {
            self.send(peer, Body::Pulled(Pulled::Page(page)));
        }
    }

    fn note_changed_keys(&mut self) {
        let is_wanted = self.transfers.iter().flatten().any(|it| !it.transfer.is_complete());
        for (key, value_bytes) in self.table.take_changed_keys(is_wanted) {
            for rebuild in self.transfers.iter_mut().flatten() {
                rebuild.transfer.note_changed(&key, value_bytes);
            }
        }
    }
}
