//! Giving a placeholder to a key that keeps being read though it doesn't exist.
//!
//! Without a record, only its home can say that a key is absent, so each missing key of a set costs
//! a visit. A placeholder is owned like an item, so it pays rent, and moves to the rest of its set.
//!
//! Each replica counts its misses, and now and then names a key to the leader. That makes a placeholder,
//! or renews one that is half spent. One that is no longer read expires, and goes home as any tombstone does.
//!
//! Invariant: this changes no answer. So a key that is never named, or is refused, only costs visits.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::HEAD_BYTES_MAX;
use huddle_placement::room_bytes;
use huddle_state::{Command, CommitCommand, Header, ItemKey, SOUGHT_MILLIS, State, charge_bytes};
use huddle_wire::data::{Answer, Read};
use huddle_wire::keys::Keys;
use huddle_wire::peer::CellMessage;
use huddle_wire::policy::Reason;
use huddle_wire::{KeyHash, Placement, keyspace};

use crate::log::context::Context;
use crate::moves::Leader;

/// Guessed: the missing keys of one cell's live sets at the target, in 512 KB.
const COUNTERS: usize = 1 << 17;
/// A key is named at this many misses, and whenever they have doubled. Derived: three replicas have then spent
/// about the visits that a placeholder costs, with its move there and back.
const MISSES_MIN: u16 = 8;
/// The counts begin again this often. Derived: twice in the second half of a placeholder's life.
const COUNTED_SPAN: Duration = Duration::from_millis(SOUGHT_MILLIS as u64 / 4);
/// Named keys wait this long for others, and at most so many do. Guessed: a small part of a cell's writes.
const BATCH_WAIT: Duration = Duration::from_millis(100);
const BATCH_KEYS_MAX: usize = 512;
/// These placeholders take at most so much of a cell's capacity. Guessed.
const CAPACITY_PERCENT_MAX: u64 = 2;

#[derive(Debug, Default)]
pub(crate) struct Absences {
    /// By hash. A key displaces the one that had its place.
    counters: Vec<Counter>,
    counted_since: Time,
    named: Vec<Bytes>,
    batch_at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counter {
    fingerprint: u16,
    misses: u16,
}

/// The keys that a read found absent, if it is a part of a set.
pub(super) fn missed_keys(read: &Read, answers: &[Answer]) -> Keys {
    if !read.wants_values || read.summary.as_ref().is_none_or(|summary| summary.items < 2) {
        return Keys::default();
    }
    let is_miss = |it: &Answer| matches!(it, Answer::Absent | Answer::Told { exists: false, .. });
    let missed = read.keys.iter().zip(answers).filter(|(_, answer)| is_miss(answer));
    missed.map(|(key, _)| key).collect()
}

/// The other half is for the pointers to those that have moved away.
fn sought_bytes_max(context: &Context) -> u64 {
    context.capacity_bytes() / 100 * CAPACITY_PERCENT_MAX / 2
}

fn unapplied_bytes(context: &Context) -> u64 {
    let (index, bytes) = context.unapplied_places;
    if index > context.replica.applied() { bytes } else { 0 }
}

impl Leader {
    /// How much more the placeholders of missing keys may take, beside those that are on their way.
    pub fn sought_room_bytes(&self, context: &Context) -> u64 {
        let coming_bytes = unapplied_bytes(context) + self.arriving_sought_bytes(&context.state);
        sought_bytes_max(context)
            .saturating_sub(context.state.totals.fill.sought_bytes + coming_bytes)
    }
}

impl Absences {
    pub fn count_misses(&mut self, now: Time, keys: &Keys) {
        if now - self.counted_since >= COUNTED_SPAN {
            (self.counters, self.counted_since) = (Vec::new(), now);
        }
        for key in keys.iter() {
            self.counters.resize(COUNTERS, Counter::default());
            let KeyHash(hash) = KeyHash::of(key);
            let (counter, fingerprint) =
                (&mut self.counters[hash as usize % COUNTERS], (hash >> 24) as u16);
            let earlier = if counter.fingerprint == fingerprint { counter.misses } else { 0 };
            *counter = Counter { fingerprint, misses: earlier.wrapping_add(1) };
            if counter.misses >= MISSES_MIN && counter.misses.is_power_of_two() {
                self.name(key);
            }
        }
    }

    pub fn name(&mut self, key: &[u8]) {
        if self.named.len() < BATCH_KEYS_MAX && keyspace::is_within_limit(key) {
            self.named.push(Bytes::copy_from_slice(key));
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        !self.named.is_empty() && self.batch_at <= now
    }

    /// It needs no timer, since a cell advances at each heartbeat.
    pub fn advance(&mut self, now: Time, context: &mut Context, leader: Option<&Leader>) {
        if !self.is_due(now) {
            return;
        }
        self.batch_at = now + BATCH_WAIT;
        let (keys, settings) = (std::mem::take(&mut self.named), &context.map.settings);
        let may_gather = settings.placement == Placement::Adaptive
            && !settings.moves_paused
            && context.map.live_cells().nth(1).is_some();
        match leader {
            _ if !may_gather => {}
            Some(leader) => self.propose(now, context, leader, keys),
            None => context.send_to_leader(CellMessage::Missed(keys)),
        }
    }

    fn propose(&mut self, now: Time, context: &mut Context, leader: &Leader, mut keys: Vec<Bytes>) {
        if context.is_draining() || context.is_marked() || !context.may_grow(now) {
            return;
        }
        // A placeholder must not be dated before the expiry that made its key absent.
        let wall_time = context.clock.at(now).earliest.max(context.state.time_reached());
        let capacity_bytes = context.capacity_bytes();
        // The last quarter is left to those that move here.
        let allowed_bytes =
            leader.sought_room_bytes(context).saturating_sub(sought_bytes_max(context) / 4);
        let mut new_bytes = 0;
        keys.sort_unstable();
        keys.dedup();
        keys.retain(|key| {
            let key = ItemKey::new(key);
            let header = State::header(context.replica.table(), key);
            let needs_place = header.is_none_or(|header| {
                let half_life = Some(wall_time.plus(SOUGHT_MILLIS / 2));
                Header::owned(header).is_some_and(|it| !it.exists && it.expires_at < half_life)
            });
            let is_renewal = header.and_then(Header::owned).is_some_and(|it| it.is_sought);
            let bytes =
                u64::from(!is_renewal) * charge_bytes(key.bytes, Some(&[0; HEAD_BYTES_MAX]));
            let is_taken = needs_place
                && new_bytes + bytes <= allowed_bytes
                && !leader.in_flight.is_any_frozen(now, &[key.hash])
                && !context.keeps_still(key.bytes);
            if is_taken {
                new_bytes += bytes;
            }
            is_taken
        });
        if !keys.is_empty() {
            let room_bytes = room_bytes(capacity_bytes, Some(Reason::Gather));
            let command = CommitCommand::KeepPlaces { keys, room_bytes, wall_time };
            // If the log has no room, the keys are named again.
            if let Ok(entry) = context.propose_untracked(&Command::Commit(command)) {
                context.unapplied_places = (entry.index, unapplied_bytes(context) + new_bytes);
            }
        }
    }
}
