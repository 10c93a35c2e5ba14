//! The scripts that this gateway has seen, by their SHA-1. A client that gets `NOSCRIPT` sends the text again.
//!
//! Invariant: it is bounded. Scripts that only came with an `EVAL` go first, and of those the one unused for longest,
//! so that a client which makes up a script for each call doesn't push out any that is called by its digest.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;

/// Guessed.
const BYTES_MAX: usize = 16 << 20;
/// What a script takes beside its text. Derived: its digest twice, and its places in two maps.
const SCRIPT_OVERHEAD_BYTES: usize = 256;

/// How a script came, in the order in which scripts are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Evaluated,
    /// Evaluated, and then called by its digest.
    Called,
    Loaded,
}

type Rank = (Origin, u64);

#[derive(Default)]
pub struct Cache {
    scripts: HashMap<String, (Bytes, Rank)>,
    digests: BTreeMap<Rank, String>,
    added: u64,
    bytes: usize,
    /// Whether a script may be missing that Redis would still have.
    pub has_dropped_any: bool,
}

/// What a `SCRIPT` does to the cache.
pub enum Change {
    Add(Bytes, Origin),
    Flush,
}

/// In lower-case hexadecimal.
pub fn sha1(bytes: &[u8]) -> String {
    sha1_smol::Sha1::from(bytes).digest().to_string()
}

impl Cache {
    /// The digest in its usual form, and the text.
    pub fn get(&self, digest: &[u8]) -> Option<(String, Bytes)> {
        let digest = str::from_utf8(digest).ok().filter(|it| it.len() == 40)?.to_ascii_lowercase();
        let text = self.scripts.get(&digest)?.0.clone();
        Some((digest, text))
    }

    /// The same, for a script that is about to run.
    pub fn get_to_run(&mut self, digest: &[u8]) -> Option<(String, Bytes)> {
        let found = self.get(digest)?;
        self.added += 1;
        let rank = &mut self.scripts.get_mut(&found.0)?.1;
        let digest = self.digests.remove(rank)?;
        *rank = (rank.0.max(Origin::Called), self.added);
        self.digests.insert(*rank, digest);
        Some(found)
    }

    /// Returns what [`Self::get`] would.
    pub fn add(&mut self, text: &[u8], origin: Origin) -> (String, Bytes) {
        let digest = sha1(text);
        if let Some((text, _)) = self.scripts.get(&digest).filter(|(_, rank)| rank.0 >= origin) {
            return (digest, text.clone());
        }
        self.remove(&digest);
        self.bytes += text.len() + SCRIPT_OVERHEAD_BYTES;
        while self.bytes > BYTES_MAX
            && let Some((_, oldest)) = self.digests.pop_first()
        {
            self.remove(&oldest);
            self.has_dropped_any = true;
        }
        self.added += 1;
        let (text, rank) = (Bytes::copy_from_slice(text), (origin, self.added));
        self.digests.insert(rank, digest.clone());
        self.scripts.insert(digest.clone(), (text.clone(), rank));
        (digest, text)
    }

    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Add(text, origin) => drop(self.add(text, *origin)),
            Change::Flush => *self = Self::default(),
        }
    }

    /// A copy that has only these scripts.
    pub fn excerpt<'a>(&self, digests: impl Iterator<Item = &'a Bytes>) -> Self {
        let mut excerpt = Self { has_dropped_any: self.has_dropped_any, ..Self::default() };
        for (digest, text) in digests.filter_map(|digest| self.get(digest)) {
            if !excerpt.scripts.contains_key(&digest) {
                excerpt.add(&text, Origin::Loaded);
            }
        }
        excerpt
    }

    pub fn remove(&mut self, digest: &str) {
        if let Some((text, rank)) = self.scripts.remove(digest) {
            self.digests.remove(&rank);
            self.bytes -= text.len() + SCRIPT_OVERHEAD_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_new_scripts_is_bounded_and_spares_a_loaded_one() {
        let mut cache = Cache::default();
        let (loaded, _) = cache.add(b"return 1", Origin::Loaded);
        let (evaluated, _) = cache.add(b"return 2", Origin::Evaluated);
        let (called, _) = cache.add(b"return 3", Origin::Evaluated);
        cache.get_to_run(called.as_bytes());
        for number in 0..40 {
            cache.add(&vec![number; 1 << 19], Origin::Evaluated);
        }
        assert!(cache.bytes <= BYTES_MAX && cache.digests.len() == cache.scripts.len());
        assert!(cache.get(loaded.to_uppercase().as_bytes()).is_some());
        assert!(cache.get(called.as_bytes()).is_some() && cache.has_dropped_any);
        assert!(cache.get(evaluated.as_bytes()).is_none());
    }
}
