//! Which items are hot. No answer depends on it.
//!
//! An item becomes hot where it hurts: at a leader that revokes very many of its copies, or at a busy server that has it in
//! most reads. It stays so while its owner sees enough looks for it. In each case there must be so many writes that copies
//! on all servers would cost more than the looks. Those to a group's items count together.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{SeededMap, Time, decay, probe};
use huddle_wire::looks::{Pull, Sought};
use huddle_wire::{CellId, KeyHash};

/// Derived: a hot group must be spread within two seconds, and that takes several steps.
const INTERVAL: Duration = Duration::from_millis(100);
/// Counts fade over this many seconds, so they stand for rates a second.
const WINDOW_SECONDS: f32 = 1.0;
/// Routers are told again this often. Derived: they go by that for over two seconds.
const REMINDER_INTERVAL: Duration = Duration::from_secs(1);
/// A busy server looks at the first so many reads of each interval. Derived: with the next number, a key that three
/// quarters of them have is then missed once in 500 times.
const SAMPLED_READS: u32 = 32;
/// A loud item is in this many of those. Derived: it has then doubled the visits.
const LOUD_READS_MIN: u32 = 17;
/// So many items are a group, which only a full server turns hot, if each is in half as many reads as a loud one. A group's
/// items differ by chance, and would otherwise turn hot a few at a time. Guessed.
const GROUP_ITEMS_MIN: usize = 4;
/// The server must have been full for this long, with no longer break than the next. One pause of its thread lowers its
/// cutoff too, and a group stays hot for as long as it is loud. Guessed.
const FULL_SPAN_MIN: Duration = Duration::from_secs(1);
const FULL_BREAK_MAX: Duration = Duration::from_millis(250);
/// It looks at no more keys of a read. Derived: more than a set has.
const SAMPLED_KEYS_MAX: usize = 256;
/// The most items whose looks or revocations are counted. Guessed.
const ITEMS_MAX: usize = 4096;
/// Fewer revocations at once aren't counted. Derived: at that width, an item is hot from 100 writes a second.
const REVOCATIONS_MIN: u32 = 16;
/// Once a leader's revocations together are enough, an item need only have this part of them. Derived: its holders then read
/// it often enough to keep it hot.
const REVOCATIONS_PART: f32 = 1.0 / 3.0;
/// An item moves once the lead of one cell is this part of its reads. Derived: a best-seller is read with a group that
/// takes a third of all queries, but no more often than without it.
const PULL_PART: f32 = 0.25;

/// When items count as hot.
#[derive(Clone, Copy, Debug)]
pub struct HeatConfig {
    /// So many reads a second are needed, at one server or in all looks.
    pub reads_min: f32,
    /// So many revocations a second, whether they were sent or copies on all servers would need them.
    pub revocations_min: f32,
    /// A server is busy from this share of its time on, and full from twice that, or by its cutoff. A holder that copes is far
    /// quicker than looks at a scattered group (`journal/hot-keys.md`).
    pub busy_share: f32,
}

impl Default for HeatConfig {
    /// Derived: a revocation is three messages, so a leader has under 5,000 a second for an item that isn't hot.
    fn default() -> Self {
        Self { reads_min: 500.0, revocations_min: 1500.0, busy_share: 0.5 }
    }
}

pub(crate) struct Heat {
    config: HeatConfig,
    sample: Sample,
    tallies: SeededMap<KeyHash, Tally>,
    reviewed_at: Time,
    /// Until then, the server counts as busy.
    busy_until: Time,
    /// The same for being full, and since when it has been.
    full_until: Time,
    full_since: Time,
}

/// One interval's reads.
#[derive(Default)]
struct Sample {
    began_at: Time,
    reads: u32,
    /// For each item of the first, how many had it, and its writes since.
    items: SeededMap<KeyHash, (u32, u32)>,
}

/// What an owner's server knows of one item.
#[derive(Default)]
struct Tally {
    key: Option<Bytes>,
    looked_reads: f32,
    revocations: f32,
    writes: f32,
    /// These two are since the last review.
    pull: Pull,
    pulling_reads: u32,
    is_looked_at_enough: bool,
    announced_at: Option<Time>,
}

/// What a review has found.
#[derive(Default)]
pub(super) struct Findings {
    /// Routers are to hear of these.
    pub hot: Vec<KeyHash>,
    /// These should join their groups.
    pub pulled: Vec<(CellId, Bytes)>,
}

impl Heat {
    pub fn new(config: HeatConfig) -> Self {
        let (sample, tallies, reviewed_at, busy_until) = Default::default();
        let (full_until, full_since) = Default::default();
        Self { config, sample, tallies, reviewed_at, busy_until, full_until, full_since }
    }

    /// The server has just been busy for this share of the time.
    pub fn note_load(&mut self, now: Time, share: f32) {
        if share >= 2.0 * self.config.busy_share {
            if now >= self.full_until {
                self.full_since = now;
            }
            self.full_until = now + FULL_BREAK_MAX;
        }
        if share >= self.config.busy_share {
            self.busy_until = now + REMINDER_INTERVAL;
        }
    }

    /// The server has answered a read with its own items and with copies.
    #[inline]
    pub fn note_read(&mut self, now: Time, items: [&[KeyHash]; 2]) {
        let sample = &mut self.sample;
        if sample.reads == 0 {
            if now >= self.busy_until {
                return;
            }
            sample.began_at = now;
        }
        sample.reads += 1;
        if sample.reads <= SAMPLED_READS {
            let items = items.into_iter().flatten().take(SAMPLED_KEYS_MAX);
            items.for_each(|&item| sample.items.entry(item).or_default().0 += 1);
        }
    }

    /// Whether any write would be counted.
    #[inline]
    pub fn is_watching(&self) -> bool {
        !self.sample.items.is_empty() || !self.tallies.is_empty()
    }

    /// Its own item has changed, or a copy has been revoked.
    pub fn note_write(&mut self, item: KeyHash) {
        self.sample.items.get_mut(&item).into_iter().for_each(|it| it.1 += 1);
        self.tallies.get_mut(&item).into_iter().for_each(|it| it.writes += 1.0);
    }

    pub fn note_revocations(&mut self, item: KeyHash, count: u32) {
        if count >= REVOCATIONS_MIN.min(self.config.revocations_min as u32)
            && let Some(tally) = self.tally(item)
        {
            tally.revocations += count as f32;
        }
    }

    /// It has given its own item to a look.
    pub fn note_look(&mut self, sought: &Sought) {
        let Some(tally) = self.tally(KeyHash::of(&sought.key)) else { return };
        tally.key.get_or_insert_with(|| Bytes::copy_from_slice(&sought.key));
        // The cell's servers take turns.
        tally.looked_reads += 3.0 * sought.reads as f32;
        tally.pulling_reads = tally.pulling_reads.saturating_add(sought.reads);
        tally.pull.add(sought.pull);
    }

    fn tally(&mut self, item: KeyHash) -> Option<&mut Tally> {
        let has_room = self.tallies.len() < ITEMS_MAX || self.tallies.contains_key(&item);
        has_room.then(|| self.tallies.entry(item).or_default())
    }

    /// Whether routers read the item by looks, so that it needs no copies.
    pub fn is_hot(&self, item: KeyHash) -> bool {
        self.tallies.get(&item).is_some_and(|it| it.is_looked_at_enough)
    }

    /// Call it in each turn, with the number of seated servers.
    pub(super) fn review(&mut self, now: Time, servers: usize) -> Findings {
        let mut findings = Findings::default();
        if now < self.poll_timeout() {
            return findings;
        }
        self.review_sample(now, servers as f32, &mut findings);
        findings.hot.sort_unstable();
        if now < self.reviewed_at + INTERVAL {
            return findings;
        }
        let seconds = (now - std::mem::replace(&mut self.reviewed_at, now)).as_secs_f32();
        self.review_tallies(now, servers as f32, &mut findings);
        let kept = decay(seconds.min(2.0 * INTERVAL.as_secs_f32()), WINDOW_SECONDS);
        self.tallies.retain(|_, tally| {
            tally.looked_reads *= kept;
            tally.revocations *= kept;
            tally.writes *= kept;
            tally.looked_reads + tally.revocations >= 1.0
        });
        findings.hot.sort_unstable();
        findings.pulled.sort_unstable();
        findings
    }

    fn review_sample(&mut self, now: Time, servers: f32, findings: &mut Findings) {
        let Sample { began_at, reads, .. } = self.sample;
        let seconds = (now - began_at).as_secs_f32();
        let is_whole = reads >= SAMPLED_READS && now - began_at >= INTERVAL / 2;
        // Fewer reads may yet be enough.
        if !is_whole
            && (seconds * self.config.reads_min < SAMPLED_READS as f32 || reads >= SAMPLED_READS)
        {
            return;
        }
        let reads_min = self.config.reads_min * seconds * SAMPLED_READS as f32 / reads as f32;
        let is_loud = |count: u32| is_whole && count >= LOUD_READS_MIN && count as f32 >= reads_min;
        let company = self.sample.items.values().filter(|it| 2 * it.0 >= LOUD_READS_MIN).count();
        let loud = Vec::from_iter(self.sample.items.drain().filter(|(_, it)| is_loud(it.0)));
        self.sample.reads = 0;
        let writes = loud.iter().map(|(_, it)| it.1).sum::<u32>() as f32;
        let is_full = began_at < self.full_until && now - self.full_since >= FULL_SPAN_MIN;
        let hurts = company < GROUP_ITEMS_MIN || is_full;
        if hurts && writes * servers >= self.config.revocations_min * seconds && !loud.is_empty() {
            probe::hit("looks: a busy server found items hot");
            findings.hot.extend(loud.into_iter().map(|it| it.0));
        }
    }

    /// Half of the writes that make items hot keep them so.
    fn review_tallies(&mut self, now: Time, servers: f32, findings: &mut Findings) {
        let HeatConfig { reads_min, revocations_min, .. } = self.config;
        let loud = self.tallies.values().filter(|it| it.looked_reads >= reads_min);
        // Whole numbers add up alike in any order.
        let writes = loud.map(|it| (it.writes * 1024.0) as u64).sum::<u64>() as f32 / 1024.0;
        let are_written = 2.0 * writes * servers >= revocations_min;
        let revocations = self.tallies.values().map(|it| it.revocations as u64).sum::<u64>() as f32;
        let part = if revocations >= revocations_min { REVOCATIONS_PART } else { 1.0 };
        for (&item, tally) in &mut self.tallies {
            let is_loud = tally.looked_reads >= reads_min;
            tally.is_looked_at_enough = is_loud && are_written;
            if (tally.is_looked_at_enough || tally.revocations >= part * revocations_min)
                && tally.announced_at.is_none_or(|at| now - at >= REMINDER_INTERVAL)
            {
                tally.announced_at = Some(now);
                findings.hot.push(item);
            }
            let (pull, reads) =
                (std::mem::take(&mut tally.pull), std::mem::take(&mut tally.pulling_reads));
            if is_loud && pull.lead as f32 >= PULL_PART * reads as f32 {
                findings.pulled.extend(pull.toward.zip(tally.key.clone()));
            }
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.sample.reads >= SAMPLED_READS {
            (self.sample.began_at + INTERVAL / 2).min(self.reviewed_at + INTERVAL)
        } else if self.sample.reads > 0 || !self.tallies.is_empty() {
            self.reviewed_at + INTERVAL
        } else {
            Time::NEVER
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a busy server finds hot, after it has been full in the last so many readings. Key `n` is in `counts[n]`
    /// of the sampled reads, and is written.
    fn hot(full_readings: u32, counts: &[u32]) -> usize {
        let (mut heat, mut now) = (Heat::new(HeatConfig::default()), Time::ZERO);
        for readings_left in (0..30).rev() {
            now = now + INTERVAL;
            heat.note_load(now, if readings_left < full_readings { 1.0 } else { 0.6 });
        }
        for read in 0..10 * SAMPLED_READS {
            let keys = (0..).zip(counts).filter(|it| read % SAMPLED_READS < *it.1);
            heat.note_read(now, [&Vec::from_iter(keys.map(|it| KeyHash(it.0))), &[]]);
        }
        (0..10).for_each(|_| heat.note_write(KeyHash(0)));
        heat.review(now + INTERVAL, 48).hot.len()
    }

    #[test]
    fn a_busy_server_turns_a_lone_key_hot_but_not_the_loudest_of_a_group() {
        assert_eq!(hot(0, &[30, 3, 2, 5, 1]), 1);
        assert_eq!(hot(0, &[18, 16, 15, 14, 12]), 0);
    }

    #[test]
    fn a_group_turns_hot_only_once_its_server_has_stayed_full() {
        assert_eq!([0, 3, 12].map(|readings| hot(readings, &[30; 8])), [0, 0, 8]);
    }
}
