//! Recognises a set of values that has been read before, and keeps its account.
//!
//! A read is sampled by its lowest hashes (a bottom-k sketch). If most of the sample were last seen in one earlier
//! read, both reads are of one *set*. Each such repeat pays rent, until that covers the price of rewriting the values.
//! The price doubles each time, which bounds the waste on sets that no layout suits.
//!
//! Each sampled key has one slot, which it takes from whichever had it. So old sets fade one key at a time, and
//! nothing is ever cleared or rehashed under a reader. The slots grow with the table's keys.

/// The k of the sketch. Guessed.
const SAMPLE_KEYS: usize = 8;
/// Rewriting a value is taken to cost as much as reading it this often while it is scattered. Guessed.
const FIRST_PRICE: u16 = 16;
/// The price doubles so many times at most. Guessed.
const DOUBLINGS_MAX: u8 = 4;
/// A large table has a slot for at most this many keys. Derived: if all are in sets of 100 that are read in turn,
/// three quarters of a sample then outlast a round.
const KEYS_PER_SLOT: u64 = 4;
/// A smaller one has a slot for each key, up to this many. Guessed: 1 MB, for 16,000 sets.
const SMALL_SLOTS_MAX: u64 = 1 << 17;
const SLOTS_MIN: u64 = 1 << 10;
/// Derived: 128 MB, for 67 million keys.
const SLOTS_MAX: u64 = 1 << 24;

#[derive(Default)]
pub(super) struct Sightings {
    /// Each is an encoded [`Sighting`], so that the kernel supplies the zeros as they are touched.
    slots: Vec<u64>,
    last_set: u32,
}

/// A sampled key's set, with that set's account.
#[derive(Clone, Copy, Default)]
struct Sighting {
    /// Bits of the key's hash that don't choose its slot.
    check: u16,
    /// Zero in a slot that was never used.
    set: u32,
    rent: u8,
    doublings: u8,
}

/// A read of a set that has been read before.
pub(super) struct Repeat {
    pub set: u32,
    /// Whether its rent has just reached the price.
    pub buys: bool,
}

impl Sighting {
    fn encode(self) -> u64 {
        let account = u64::from(self.rent) << 8 | u64::from(self.doublings);
        u64::from(self.set) << 32 | u64::from(self.check) << 16 | account
    }

    fn decode(word: u64) -> Self {
        let (set, check) = ((word >> 32) as u32, (word >> 16) as u16);
        Self { set, check, rent: (word >> 8) as u8, doublings: word as u8 }
    }
}

/// The hashes that stand for a read.
pub(super) fn sample(key_hashes: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut hashes = Vec::from_iter(key_hashes);
    if hashes.len() > SAMPLE_KEYS {
        hashes.select_nth_unstable(SAMPLE_KEYS);
        hashes.truncate(SAMPLE_KEYS);
    }
    hashes
}

impl Sightings {
    /// Takes note of a read in a table of `keys`. `rent_of` says what a repeat of a set pays.
    pub fn note(
        &mut self,
        sample: &[u64],
        keys: u64,
        rent_of: impl FnOnce(u32) -> u16,
    ) -> Option<Repeat> {
        let slots = (keys / KEYS_PER_SLOT).max(keys.min(SMALL_SLOTS_MAX));
        let slots = slots.clamp(SLOTS_MIN, SLOTS_MAX).next_power_of_two() as usize;
        if slots > self.slots.len() {
            self.slots = vec![0; slots];
        }
        // The high bits of a sample's hashes are zeros.
        let mask = self.slots.len() - 1;
        let (slot_of, check_of) = (|hash| hash as usize & mask, |hash| (hash >> 24) as u16);
        let sighting = |&hash: &u64| {
            let found = Sighting::decode(self.slots[slot_of(hash)]);
            (found.set != 0 && found.check == check_of(hash)).then_some(found)
        };
        let seen = Vec::from_iter(sample.iter().filter_map(sighting));
        let votes = |set: u32| seen.iter().filter(|other| other.set == set).count();
        let known = seen.iter().filter(|it| votes(it.set) >= (sample.len() / 2).max(3));
        let (account, repeat) = match known.max_by_key(|it| (it.doublings, it.rent)) {
            Some(&known) => {
                let (account, buys) = pay(known, rent_of(known.set));
                (account, Some(Repeat { set: known.set, buys }))
            }
            None => {
                self.last_set = self.last_set.checked_add(1).unwrap_or(1);
                (Sighting { set: self.last_set, ..Sighting::default() }, None)
            }
        };
        for &hash in sample {
            self.slots[slot_of(hash)] = Sighting { check: check_of(hash), ..account }.encode();
        }
        repeat
    }
}

/// Also says whether the rent has reached the price.
fn pay(account: Sighting, rent: u16) -> (Sighting, bool) {
    let rent = u16::from(account.rent) + rent;
    match rent >= FIRST_PRICE << account.doublings {
        true => {
            let doublings = DOUBLINGS_MAX.min(account.doublings + 1);
            (Sighting { rent: 0, doublings, ..account }, true)
        }
        false => (Sighting { rent: rent as u8, ..account }, false),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// They are read in turn, three quarters at a time, and each stops being noted once it has been bought.
    #[test]
    fn nearly_all_of_150_000_sets_are_bought_within_four_reads_from_the_disk() {
        const SETS: u64 = 150_000;
        let (mut sightings, mut random) = (Sightings::default(), SmallRng::seed_from_u64(1));
        let mut scattered = Vec::from_iter(0..SETS);
        for _ in 0..4 {
            scattered.retain(|set| {
                // Only a set's lowest hashes matter, and these stand for them.
                let keys = (set * 100..set * 100 + 16).filter(|_| random.random_bool(0.75));
                let sample = sample(keys.map(|key| xxh3_64(&key.to_le_bytes())));
                !sightings.note(&sample, SETS * 100, |_| FIRST_PRICE).is_some_and(|it| it.buys)
            });
        }
        assert!(scattered.len() < SETS as usize / 20, "{} are left", scattered.len());
        assert!(size_of_val(&*sightings.slots) as u64 <= 4 * SETS * 100);
    }

    #[test]
    fn a_small_table_gives_them_little_memory() {
        let mut sightings = Sightings::default();
        sightings.note(&[1, 2, 3], 5000, |_| 1);
        assert!(size_of_val(&*sightings.slots) <= 64 << 10);
    }
}
