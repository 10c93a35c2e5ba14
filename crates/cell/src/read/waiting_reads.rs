//! Reads that wait a moment, rather than send their router to another replica.
//!
//! A read that is refused or sent to the leader costs a second visit, at the busiest of the three.
//! So if unapplied entries touch its keys, a read waits here for the last of them to be applied.
//!
//! After a check (`checks`), the replica holds every entry that had been applied anywhere
//! when the read arrived. After this wait, its table has all of those that touch the keys, and it
//! never has anything that the leader hadn't applied. So the answer was the latest at some instant
//! while the read waited. It needs no lease by then, and entries that came later don't delay it.
//!
//! The entry may itself be waiting for a second disk. So the leader is asked too, and the read goes on if that
//! has not applied it either.
//!
//! The wait is short. An entry that takes longer is held up by something, so until it has been
//! applied, its readers are sent to the leader at once. But only so many a second are: what holds the
//! entry up may be a full leader, which the readers of a loud set would keep full. The rest wait on.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, TokenBucket, probe};
use huddle_replica::ReadCheck;
use huddle_wire::KeyHash;
use huddle_wire::data::Read;

use super::checks::{WAITING_BYTES_MAX, read_bytes};
use super::{PendingKeys, Reading};
use crate::log::proposal::Requester;

/// How long a read waits for an entry. The leader's readers wait for its stamp too. Derived: longer than a leader waits
/// for a counter, and less than a lease.
const ENTRY_WAIT: Duration = Duration::from_millis(300);
/// Reads are sent to the leader this far apart, but for a burst. Guessed: a tenth of what a small
/// leader can answer.
const REDIRECT_INTERVAL: Duration = Duration::from_millis(5);
const REDIRECT_BURST: Duration = Duration::from_millis(250);
/// Any more are sent to the leader. Guessed: a tenth of a second of a full server's reads.
const WAITING_READS_MAX: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct WaitingReads {
    reads: Vec<WaitingRead>,
    /// What their keys and asks take.
    bytes: usize,
    /// An entry that a read has waited for in vain.
    held_up_index: u64,
    redirects: TokenBucket,
    counts: WaitCounts,
}

/// How many reads have met each wait, since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct WaitCounts {
    /// Those for which a peer vouched.
    pub vouched: u64,
    /// Those that had a key with a pending write.
    pub met_write: u64,
    /// Those of them that were sent to the leader.
    pub sent_to_leader: u64,
}

#[derive(Debug)]
struct WaitingRead {
    requester: Requester,
    read: Read,
    bytes: usize,
    /// The entry that it waits for.
    index: u64,
    /// It may show that nobody had applied that entry.
    check: Option<ReadCheck>,
    until: Time,
}

impl WaitingReads {
    pub fn poll_timeout(&self) -> Time {
        self.reads.iter().map(|waiting| waiting.until).min().unwrap_or(Time::NEVER)
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn counts(&self) -> WaitCounts {
        self.counts
    }

    fn has_room(&self) -> bool {
        self.reads.len() < WAITING_READS_MAX && self.bytes < WAITING_BYTES_MAX
    }

    fn push(&mut self, waiting: WaitingRead) {
        self.bytes += waiting.bytes;
        self.reads.push(waiting);
    }

    pub fn count_vouched(&mut self, reads: u64) {
        self.counts.vouched += reads;
    }

    fn may_redirect(&self, now: Time) -> bool {
        self.redirects.debt(now) < REDIRECT_BURST
    }
}

impl Reading<'_> {
    /// Takes a read for which the replica holds every entry that matters, applied or pending. None of
    /// those is beyond `horizon`.
    pub(super) fn read_after_pending(
        &mut self,
        now: Time,
        requester: Requester,
        read: Read,
        horizon: u64,
    ) {
        let Some(index) = self.last_pending_entry(&read, horizon) else {
            return self.serve(now, requester, &read, PendingKeys::Answer);
        };
        self.waiting_reads.counts.met_write += 1;
        let is_held_up = self.context.replica.applied() < self.waiting_reads.held_up_index;
        if is_held_up && self.waiting_reads.may_redirect(now) || !self.waiting_reads.has_room() {
            return self.serve_all_but_pending(now, requester, &read);
        }
        probe::hit("cell: a read waited for a pending write");
        let (bytes, until, replica) =
            (read_bytes(&read), now + ENTRY_WAIT, &mut self.context.replica);
        let check = (!replica.leads()).then(|| replica.request_leaders_word());
        self.waiting_reads.push(WaitingRead { requester, read, bytes, index, check, until });
    }

    /// Goes on with the reads whose wait is over. `pending` must be up to date.
    pub(super) fn advance_waiting_reads(&mut self, now: Time) {
        self.unchecked.begin_turn();
        self.waiting_reads.bytes = 0;
        for waiting in std::mem::take(&mut self.waiting_reads.reads) {
            let WaitingRead { requester, index, check, until, .. } = waiting;
            let index = index
                .min(check.and_then(|it| self.context.replica.horizon_of(it)).unwrap_or(index));
            let is_applied = index <= self.context.replica.applied();
            if self.unchecked.is_turn_over() && (is_applied || until <= now) {
                self.waiting_reads.push(WaitingRead { until: now, ..waiting });
            } else if is_applied {
                self.serve(now, requester, &waiting.read, PendingKeys::Answer);
            } else if now < until {
                self.waiting_reads.push(waiting);
            } else {
                self.waiting_reads.held_up_index = index;
                self.serve_all_but_pending(now, requester, &waiting.read);
            }
        }
    }

    fn serve_all_but_pending(&mut self, now: Time, requester: Requester, read: &Read) {
        self.waiting_reads.counts.sent_to_leader += 1;
        self.waiting_reads.redirects.spend(now, REDIRECT_INTERVAL);
        self.waiting_reads.redirects.limit_debt(now, 2 * REDIRECT_BURST);
        self.serve(now, requester, read, PendingKeys::AskLeader);
    }

    fn last_pending_entry(&self, read: &Read, horizon: u64) -> Option<u64> {
        if self.pending.is_empty()
            || horizon <= self.context.replica.applied()
            || planted::is_on(Bug::ReadPastPendingWrite)
        {
            return None;
        }
        let hashes = read.keys.iter().map(KeyHash::of);
        hashes.filter_map(|hash| self.pending.index_for(hash)).max().min(Some(horizon))
    }
}
