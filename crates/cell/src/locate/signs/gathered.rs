//! Chooses the signs of the sets that this cell owns.
//!
//! Items arrive one by one, so only reads show which belong together. A read of many keys that has none of this
//! replica's signs gets a few: its first displaced keys in MinHash order, which most readings of the set share.
//! Each replica chooses from its own third of the keys, so the three need no messages, and never announce one twice.
//!
//! A sign is withdrawn when its item leaves, or has long been unread. It ages only while reads come.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{SeededMap, Time};
use huddle_placement::rank_of;
use huddle_wire::KeyHash;
use huddle_wire::signs::{SET_KEYS_MIN, Sign, SignKind};

/// Derived: if a reading has four keys in five, one in 125 misses a single replica's signs.
const SIGNS_PER_SET: usize = 3;
/// A sign is withdrawn if it hasn't been read between two reviews. Guessed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(600);
/// Derived: ten times a server's share of 1.6 million sets.
const SIGNS_MAX: usize = 1 << 17;

#[derive(Debug, Default)]
pub(crate) struct GatheredSets {
    signs: SeededMap<KeyHash, Review>,
    /// In order of time. Some are of signs that have been withdrawn.
    reviews: VecDeque<(Time, KeyHash)>,
    /// What is yet to be announced.
    pub news: Vec<Sign>,
}

#[derive(Debug)]
struct Review {
    at: Time,
    was_read: bool,
}

impl GatheredSets {
    /// Takes note of one read, which the replica in `seat` has served.
    pub fn record(
        &mut self,
        now: Time,
        seat: usize,
        served: &[KeyHash],
        is_displaced: impl Fn(KeyHash) -> bool,
    ) {
        if served.len() < SET_KEYS_MIN {
            return;
        }
        let own = served.iter().copied().filter(|hash| hash.0 % 3 == seat as u64);
        let mut first = [(u64::MAX, None); SIGNS_PER_SET];
        for hash in own.clone() {
            if rank_of(hash) < first[SIGNS_PER_SET - 1].0 && is_displaced(hash) {
                first[SIGNS_PER_SET - 1] = (rank_of(hash), Some(hash));
                first.sort_unstable();
            }
        }
        let first = first.into_iter().filter_map(|(_, hash)| hash);
        // The first keys nearly always settle it, and spare a look at each of the others.
        if first.clone().next().is_some() && !self.renew(first.clone()) && !self.renew(own) {
            for hash in first.take(SIGNS_MAX - self.reviews.len()) {
                self.keep(now, hash);
            }
        }
        // One more than it adds, so that it keeps up.
        for _ in 0..=SIGNS_PER_SET {
            let Some((at, hash)) = self.reviews.pop_front_if(|it| it.0 <= now) else { break };
            match self.signs.get(&hash).filter(|it| it.at == at) {
                Some(review) if review.was_read => self.keep(now, hash),
                Some(_) => self.forget(hash),
                None => {}
            }
        }
    }

    /// Says whether any of the keys is a sign.
    fn renew(&mut self, hashes: impl Iterator<Item = KeyHash>) -> bool {
        hashes.filter_map(|hash| self.signs.get_mut(&hash).map(|it| it.was_read = true)).count() > 0
    }

    fn keep(&mut self, now: Time, hash: KeyHash) {
        let at = now + REVIEW_INTERVAL;
        self.signs.insert(hash, Review { at, was_read: false });
        self.reviews.push_back((at, hash));
        self.news.push(Sign { hash, kind: SignKind::Owned });
    }

    /// Any of the items may have left.
    pub fn forget_all(&mut self) {
        std::mem::take(&mut self.reviews).into_iter().for_each(|(_, hash)| self.forget(hash));
    }

    pub fn forget(&mut self, hash: KeyHash) {
        self.news.extend(self.signs.remove(&hash).map(|_| Sign { hash, kind: SignKind::Gone }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a set of 100 keys, and gives the kinds of sign that this causes.
    fn read(sets: &mut GatheredSets, minute: u64, set: u32) -> Vec<SignKind> {
        let keys = (set * 100..set * 100 + 100).map(|item| KeyHash::of(&item.to_le_bytes()));
        sets.record(
            Time::ZERO + Duration::from_secs(60 * minute),
            1,
            &Vec::from_iter(keys),
            |_| true,
        );
        sets.news.drain(..).map(|sign| sign.kind).collect()
    }

    #[test]
    fn a_set_is_announced_at_its_first_read_and_withdrawn_once_only_others_are_read() {
        let mut sets = GatheredSets::default();
        assert_eq!([0, 1, 0].map(|set| read(&mut sets, 0, set).len()), [3, 3, 0]);
        let later = (1..100).flat_map(|minute| read(&mut sets, minute, 0));
        assert_eq!(later.filter(|&kind| kind == SignKind::Gone).count(), 3);
        assert_eq!([0, 1].map(|set| read(&mut sets, 99, set).len()), [0, 3]);
    }

    #[test]
    fn a_scan_stays_within_the_bound_and_pushes_no_set_out() {
        let mut sets = GatheredSets::default();
        let kinds = Vec::from_iter((0..50_000).flat_map(|set| read(&mut sets, 0, set)));
        assert_eq!(kinds, vec![SignKind::Owned; SIGNS_MAX]);
    }
}
