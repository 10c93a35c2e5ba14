//! Answers peers that are catching up. Any replica does, joined or not.
//!
//! Each peer has at most one frozen snapshot here. The entries after it stay in the log until that
//! peer has caught up, has gone quiet, or would make the log too large.

use std::time::Duration;

use bytes::Bytes;
use huddle_store::Snapshot;
use huddle_wire::replica::{Body, Page, Position, Pull, Pulled, Run};
use huddle_wire::{Time, probe};

use crate::pacing::Allowance;
use crate::{Replica, Seat};

/// How long a transfer is kept without progress. The puller may be syncing a large table.
const QUIET_MAX: Duration = Duration::from_secs(30);
/// What a pair costs in a page beside its key and value.
const PAIR_OVERHEAD_BYTES: usize = 16;
/// Keys below this are the replica's own, and each replica writes them itself.
const FIRST_CALLER_KEY: &[u8] = &[1];

pub(crate) struct Transfer {
    number: u64,
    applied: Position,
    /// Dropped once the peer has it, because a frozen view keeps the disk from reusing space.
    snapshot: Option<Box<dyn Snapshot>>,
    /// The peer still needs the entries after this one.
    needed_after: u64,
    /// The highest key that the peer has asked for the pairs after.
    taken_through: Bytes,
    allowance: Allowance,
    /// When the peer last asked for a page, or acknowledged an entry.
    active_at: Time,
}

impl Replica {
    pub(crate) fn handle_pull(&mut self, peer: Seat, pull: Pull) {
        let pulled = match &pull {
            Pull::Entries(after) => self.entries_after(*after),
            Pull::Page { transfer, after } => self.page(peer, *transfer, after),
        };
        self.send(peer, Body::Pulled(pulled.unwrap_or(Pulled::Refused(pull))));
    }

    pub(crate) fn advance_transfers(&mut self) {
        for peer in self.peers() {
            let Some(mut transfer) = self.transfers[peer].take() else { continue };
            let matched = if self.leadership.is_some() { self.matched(peer) } else { 0 };
            if matched > transfer.needed_after {
                let log = self.log();
                let taken_bytes = log.bytes_after(transfer.needed_after) - log.bytes_after(matched);
                transfer.allowance.note_entries_taken(taken_bytes);
                transfer.snapshot = None;
                transfer.needed_after = matched;
                transfer.active_at = self.now;
            }
            let pinned_bytes = self.log().bytes_after(transfer.needed_after);
            let has_caught_up = matched >= transfer.needed_after.max(1)
                && pinned_bytes <= self.config.log_bytes_max / 2;
            let pinned_bytes_max = self.config.pinned_log_bytes_max(self.table_bytes);
            if pinned_bytes > pinned_bytes_max || self.now >= transfer.active_at + QUIET_MAX {
                probe::hit("replica: a transfer is dropped");
            } else if !has_caught_up {
                self.transfers[peer] = Some(transfer);
            }
        }
    }

    pub(crate) fn transfers_timeout(&self) -> Time {
        self.transfers
            .iter()
            .flatten()
            .map(|transfer| transfer.active_at + QUIET_MAX)
            .fold(Time::NEVER, Time::min)
    }

    /// A peer that has stopped making progress doesn't count: it may be dead, or its disk hung.
    pub(crate) fn is_outrunning_a_transfer(&self) -> bool {
        let is_active = |it: &&Transfer| self.now - it.active_at < self.config.timing.disk_stall;
        self.transfers.iter().flatten().filter(is_active).any(|transfer| {
            let allowed_bytes = transfer.allowance.bytes.max(self.config.log_bytes_max / 2);
            self.log().bytes_after(transfer.needed_after) > allowed_bytes
        })
    }

    /// Entries after this index must stay in the log.
    pub(crate) fn pinned_after(&self) -> u64 {
        self.transfers
            .iter()
            .flatten()
            .map(|transfer| transfer.needed_after)
            .fold(u64::MAX, u64::min)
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

    fn page(&mut self, peer: Seat, number: u64, after: &Bytes) -> Option<Pulled> {
        let is_new = self.transfers[peer].as_ref().is_none_or(|transfer| transfer.number < number);
        if is_new && after.is_empty() && !self.is_swapping_table() {
            let pinned_bytes_max = self.config.pinned_log_bytes_max(self.table_bytes);
            self.transfers[peer] = Some(Transfer {
                number,
                applied: self.applied,
                snapshot: Some(self.table.snapshot()),
                needed_after: self.applied.index,
                taken_through: Bytes::new(),
                allowance: Allowance::new(pinned_bytes_max, self.table_bytes),
                active_at: self.now,
            });
        }
        let transfer =
            self.transfers[peer].as_mut().filter(|transfer| transfer.number == number)?;
        transfer.active_at = self.now;
        let (snapshot, page_bytes) = (transfer.snapshot.as_deref()?, self.config.page_bytes());
        if *after > transfer.taken_through {
            transfer.taken_through = after.clone();
            transfer.allowance.note_page_taken(page_bytes);
        }
        let (pairs, is_last) = read_page(snapshot, after, page_bytes);
        if let Some((last_key, _)) = pairs.last() {
            // The disk reads the next page while this one travels.
            snapshot.prefetch(last_key, page_bytes);
        }
        let (applied, after) = (transfer.applied, after.clone());
        Some(Pulled::Page(Page { transfer: number, after, applied, pairs, is_last }))
    }
}

/// The pairs above `after`, until they fill `bytes_max`, and whether they are the last.
fn read_page(
    snapshot: &dyn Snapshot,
    after: &[u8],
    bytes_max: usize,
) -> (Vec<(Bytes, Bytes)>, bool) {
    let (mut pairs, mut bytes) = (Vec::new(), 0);
    let from = &after[..after.len().min(huddle_store::KEY_BYTES_MAX)];
    snapshot.scan(from.max(FIRST_CALLER_KEY), &mut |key, value| {
        if key > after {
            bytes += key.len() + value.len() + PAIR_OVERHEAD_BYTES;
            pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        }
        bytes < bytes_max
    });
    (pairs, bytes < bytes_max)
}
