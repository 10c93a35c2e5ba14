//! Deleting a cache's items before the cell is full, if its log has a policy for that.
//!
//! As with expiry, only a delete in the log evicts an item, and only once its copies are revoked. The leader samples its
//! records in the order of their hashes, and proposes the coldest few of each sample.
//!
//! Under LRU, followers and the holders of copies report what they have served. Holders do so only once a second, so an
//! item whose copies were in use at their last report goes after all others.
//!
//! Three things call for eviction: writes have filled the cell beyond its limit (`state::fill`), a write has found
//! no room (`state::lacks`, `committing::reserving`), or the cluster has passed its `maxmemory` (`leader::census`).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_copies::IN_USE_FOR;
use huddle_placement::room_bytes;
use huddle_replica::Position;
use huddle_state::{Command, CommitCommand, Header, ItemKey, Section, State, scan_keys_after};
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::keyspace::Database;
use huddle_wire::limits::REPLY_BYTES_MAX;
use huddle_wire::peer::CellMessage;
use huddle_wire::service::{RemovalRules, Victim};
use huddle_wire::step::Action;

use crate::copies::Copies;
use crate::log::context::Context;
use crate::moves::Leader;

/// The records in one sample. Guessed: it takes as long as a few large queries.
const SAMPLE_RECORDS: usize = 1024;
/// One in this many of a sample's candidates may go. As in Redis.
const CANDIDATES_PER_VICTIM: usize = 5;
/// A sample with fewer candidates also takes this many from the index of expiries. Guessed.
const CANDIDATES_MIN: usize = 128;
/// One entry frees this part of the capacity more than it must, so that not every write needs one. Guessed.
const SLACK_DIVISOR: u64 = 200;
/// How long to wait after a sample in which nothing could go, and between a follower's reports of reads. Guessed.
const PAUSE: Duration = Duration::from_millis(5);
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// How long room is kept free for a write that was told to try again. Guessed: its router has by then.
const ROOM_KEPT_FOR: Duration = Duration::from_secs(1);
/// Reads beyond this many in one report are left out. Guessed.
const REPORTED_READS_MAX: usize = 1 << 14;
/// The leader remembers reads in a table of so many places. Guessed: it takes 8 MiB.
const READ_PLACES: usize = 1 << 20;
/// A place has these bits of an item's hash, and below them the log's index at its last read.
const HASH_MASK: u64 = 0xFFFF << 48;

/// The items that this replica has lately served, while the policy depends on that.
#[derive(Debug, Default)]
pub(crate) struct Reads {
    are_wanted: bool,
    items: Vec<KeyHash>,
    report_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Eviction {
    last_reads: Vec<u64>,
    /// Since when the policy has been LRU. Holders report nothing before that.
    lru_since: Option<Time>,
    /// The key after which the next sample begins.
    cursor: Option<Bytes>,
    /// Those chosen items whose copies were still to be revoked.
    chosen: Vec<Candidate>,
    /// The last entry, until it is applied.
    proposed: Option<Position>,
    retry_at: Option<Time>,
    /// The entry whose write waits for room, and until when room is made for it.
    awaited: Option<(u64, Time)>,
    /// The size of each write in the log that isn't applied yet, by its index, and their sum.
    unapplied: VecDeque<(u64, u64)>,
    unapplied_bytes: u64,
    /// That in which it last led.
    term: Option<u64>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    has_copies_in_use: bool,
    warmth: u64,
    key: Bytes,
    version: u64,
    has_expiry: bool,
    bytes: u64,
}

impl Reads {
    #[inline]
    pub fn note(&mut self, items: &[KeyHash]) {
        if self.are_wanted && self.items.len() < REPORTED_READS_MAX {
            self.items.extend_from_slice(items);
        }
    }

    /// Whether a follower should now pass them on.
    pub fn is_report_due(&self, now: Time) -> bool {
        !self.items.is_empty() && now >= self.report_at
    }
}

impl Eviction {
    /// Passes this replica's reads on to the leader. `term` is the one in which it leads, if it does.
    pub fn follow(
        &mut self,
        now: Time,
        context: &mut Context,
        (reads, copies): (&mut Reads, &mut Copies),
        term: Option<u64>,
    ) {
        let used_copies = copies.grantor.as_mut().map(|it| it.take_used()).unwrap_or_default();
        let (policy, applied) = (context.state.logged.rules.policy, context.replica.applied());
        reads.are_wanted = policy.is_some_and(|policy| policy.first == Victim::LeastRecent);
        let term = term.filter(|_| policy.is_some());
        if term.is_none() || term != self.term {
            *self = Self { term, ..Self::default() };
            context.state.removals.lack = None;
        }
        if term.is_some() {
            self.note_reads(applied, &std::mem::take(&mut reads.items));
            self.note_reads(applied, &used_copies);
            self.lru_since = reads.are_wanted.then(|| self.lru_since.unwrap_or(now));
            self.proposed.take_if(|entry| entry.index <= applied);
            while let Some((_, bytes)) = self.unapplied.pop_front_if(|it| it.0 <= applied) {
                self.unapplied_bytes -= bytes;
            }
            // What a write lacked under another capacity is no reason to evict.
            let room_bytes = room_bytes(context.capacity_bytes(), None);
            context.state.removals.lack.take_if(|lack| lack.room_bytes != room_bytes);
            context.state.removals.lack.take_if(|lack| {
                self.awaited.take_if(|(index, _)| *index != lack.index);
                self.awaited.get_or_insert((lack.index, now + ROOM_KEPT_FOR)).1 <= now
            });
            return;
        }
        if reads.is_report_due(now) {
            context.send_to_leader(CellMessage::Reads(std::mem::take(&mut reads.items)));
            reads.report_at = now + REPORT_INTERVAL;
        }
    }

    pub fn note_reads(&mut self, applied: u64, items: &[KeyHash]) {
        for item in items {
            self.last_reads.resize(READ_PLACES, 0);
            self.last_reads[item.0 as usize % READ_PLACES] = fingerprint(*item) | applied;
        }
    }

    /// A guess at what a share adds, while there is a policy. It never has anything evicted.
    pub fn weigh(&self, commit: &Commit) -> u64 {
        let steps = commit.steps.iter().filter(|it| !matches!(it.action, Action::Delete));
        self.term.map_or(0, |_| steps.map(|it| it.size_bytes() as u64).sum())
    }

    /// Whether a commit of one share is to wait for the room that is being made. Logging it again and again would
    /// hold eviction up.
    pub fn holds_back(&self, state: &State, commit: &Commit, bytes: u64) -> bool {
        let own = state.removals.lack.filter(|lack| lack.rank == commit.rank);
        own.is_some_and(|lack| state.bytes_beyond(lack.level_bytes) > 0)
            // A trickle of small writes must not keep a large one out.
            || self.would_overflow(state, bytes)
                && state.totals.fill.evictable_bytes(&state.logged.rules) >= bytes
                && self.unapplied_bytes + self.proposed.map_or(0, |_| state.excess_bytes())
                    >= bytes.min(state.totals.capacity_bytes / 100)
    }

    /// Whether a share is unlikely to fit, or would reserve room for which others wait. Reservations get only half of
    /// the free room, since they may be waiting for the keys of a pool.
    pub fn is_tight(&self, state: &State, bytes: u64, wanted_bytes: u64) -> bool {
        let kept_bytes =
            if bytes > 0 { state.totals.staged_bytes + self.unapplied_bytes } else { 0 };
        self.would_overflow(state, bytes + wanted_bytes + kept_bytes)
            || state.removals.lack.is_some_and(|it| state.totals.bytes + bytes > it.level_bytes)
    }

    fn would_overflow(&self, State { totals, .. }: &State, bytes: u64) -> bool {
        bytes > 0
            && totals.bytes + self.unapplied_bytes + bytes > room_bytes(totals.capacity_bytes, None)
    }

    pub fn note_proposed(&mut self, index: u64, bytes: u64) {
        self.unapplied.extend((bytes > 0).then_some((index, bytes)));
        self.unapplied_bytes += bytes;
    }

    pub fn poll_timeout(&self) -> Time {
        self.retry_at.unwrap_or(Time::NEVER)
    }

    /// Has some items evicted, if the cell holds too much, or pools lack so many bytes. Only a leader may call it.
    pub fn advance(
        &mut self,
        now: Time,
        context: &mut Context,
        copies: &mut Copies,
        leader: &mut Leader,
        lacking_bytes: u64,
    ) {
        self.retry_at.take_if(|at| *at <= now);
        let (rules, totals) = (rules(context), &context.state.totals);
        let Some(policy) =
            rules.policy.filter(|_| self.proposed.is_none() && self.retry_at.is_none())
        else {
            return;
        };
        let for_capacity = match context.state.excess_bytes().max(lacking_bytes) {
            0 => 0,
            // The order for a lower capacity may yet be refused.
            _ if context.has_unpromised_capacity() => 0,
            // It may be about to drop items that other cells own.
            _ if context.is_reconciling() => 0,
            bytes => bytes + totals.capacity_bytes / SLACK_DIVISOR,
        };
        let bytes = for_capacity.max(leader.census.owed_bytes()).min(REPLY_BYTES_MAX as u64);
        if bytes == 0 || totals.fill.evictable_bytes(&rules) == 0 {
            return self.chosen.clear();
        }
        let mut earlier = std::mem::take(&mut self.chosen);
        earlier.retain(|it| rules.may_evict(Database::of(&it.key), it.has_expiry));
        let is_second_try = !earlier.is_empty();
        let mut chosen =
            if is_second_try { earlier } else { self.sample(now, context, copies, policy.first) };
        let (may_pass, has_any) =
            (for_capacity > 0 || leader.census.rounds_up(), !chosen.is_empty());
        let mut chosen_bytes = 0;
        chosen.retain(|it| {
            chosen_bytes += it.bytes;
            chosen_bytes <= bytes || may_pass && chosen_bytes - it.bytes < bytes
        });
        if has_any && chosen.is_empty() {
            leader.census.leave_the_rest();
        }
        let (victims, waiting): (Vec<_>, _) = chosen.into_iter().partition(|it| {
            !context.keeps_still(&it.key)
                && !leader.in_flight.is_frozen(now, &it.key)
                && copies.clear_for_delete(now, context, &it.key)
        });
        self.chosen = if is_second_try { Vec::new() } else { waiting };
        if !victims.is_empty() {
            let items = victims.into_iter().map(|it| (it.key, it.version)).collect();
            self.proposed =
                context.propose_untracked(&Command::Commit(CommitCommand::Evict(items))).ok();
        }
        self.retry_at = self.proposed.is_none().then_some(now + PAUSE);
    }

    /// The coldest few of the next sample, in order.
    fn sample(
        &mut self,
        now: Time,
        context: &Context,
        copies: &Copies,
        first: Victim,
    ) -> Vec<Candidate> {
        let (table, state, rules) = (context.replica.table(), &context.state, rules(context));
        let candidate = |key: ItemKey<'_>, header: Header| {
            let item = header
                .owned()
                .filter(|item| item.exists && !state.shares.locks().has(key.bytes))?;
            let has_expiry = item.expires_at.is_some();
            rules.may_evict(Database::of(key.bytes), has_expiry).then(|| Candidate {
                has_copies_in_use: self.has_copies_in_use(now, copies, key.hash),
                warmth: match first {
                    Victim::LeastRecent => item.version.max(self.last_read(key.hash)),
                    Victim::Soonest => item.expires_at.map_or(u64::MAX, |at| at.0.max(0) as u64),
                    Victim::Random => key.hash.0.wrapping_mul(2 * context.replica.applied() + 1),
                },
                key: Bytes::copy_from_slice(key.bytes),
                version: item.version,
                has_expiry,
                bytes: header.charge_bytes(key.bytes),
            })
        };
        let (mut all, mut records, mut cursor) = (Vec::new(), 0, None);
        scan_keys_after(
            table,
            Section::Records,
            KeyHash(0),
            self.cursor.as_deref(),
            |key, head| {
                all.extend(candidate(key, Header::decode(head)));
                records += 1;
                cursor = (records == SAMPLE_RECORDS).then(|| Bytes::copy_from_slice(key.bytes));
                cursor.is_none()
            },
        );
        if all.len() < CANDIDATES_MIN || first == Victim::Soonest {
            let soonest = state.soonest_keys(table, CANDIDATES_MIN);
            let keys = soonest.iter().map(|key| ItemKey::new(key));
            all.extend(keys.filter_map(|key| candidate(key, State::header(table, key)?)));
        }
        self.cursor = cursor;
        all.sort_unstable();
        all.dedup();
        all.truncate(all.len().div_ceil(CANDIDATES_PER_VICTIM));
        all
    }

    /// Only LRU asks. Until holders have had the time to report, any copy may be in use.
    fn has_copies_in_use(&self, now: Time, copies: &Copies, item: KeyHash) -> bool {
        let (Some(since), Some(grantor)) = (self.lru_since, &copies.grantor) else { return false };
        match now - since <= IN_USE_FOR || planted::is_on(Bug::KeepUnreadCopies) {
            true => grantor.is_held(item),
            false => grantor.is_in_use(now, item) && !planted::is_on(Bug::EvictBetweenReports),
        }
    }

    fn last_read(&self, item: KeyHash) -> u64 {
        let place = self.last_reads.get(item.0 as usize % READ_PLACES);
        place.filter(|&it| it & HASH_MASK == fingerprint(item)).map_or(0, |it| it & !HASH_MASK)
    }
}

/// Not the top bits, which all keys with one tag share.
fn fingerprint(item: KeyHash) -> u64 {
    item.0 << 16 & HASH_MASK
}

/// Those in the log, unless a later map is about to replace them.
fn rules(context: &Context) -> RemovalRules {
    let logged = &context.state.logged;
    let are_ending = logged.successor(&context.map).is_some_and(|it| it.rules != logged.rules);
    if are_ending { RemovalRules::default() } else { logged.rules }
}
