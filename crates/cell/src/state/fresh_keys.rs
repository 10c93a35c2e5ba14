//! The keys that have been absent, or were replaced whole, while a flush ran.
//!
//! Such a key holds nothing from before the flush, so the flush may leave it and still succeed. This is kept in memory
//! only, and only while some flush keeps asking. Invariant: a key may be missing here, but is never here wrongly.

use bytes::Bytes;
use huddle_base::{SeededMap, UnixMillis};
use huddle_commands::{Reply, is_blind};
use huddle_wire::backup::FLUSH_SILENCE_MAX;
use huddle_wire::commit::Commit;
use huddle_wire::step::Action;

/// Guessed: several hundred thousand keys.
const BYTES_MAX: usize = 64 << 20;
/// What a key takes beside its bytes. Derived: its place in a table that is half full.
const OVERHEAD_BYTES: usize = 112;

#[derive(Debug, Default)]
pub(crate) struct FreshKeys {
    wanted_until: Option<UnixMillis>,
    keys: SeededMap<Bytes, Freshness>,
    bytes: usize,
}

#[derive(Debug, Default)]
struct Freshness {
    /// The last entry that found the key absent, or replaced it.
    index: u64,
    /// Whether the last share that ran on it replaces it. That may yet be cancelled.
    is_to_be_replaced: bool,
}

impl FreshKeys {
    pub fn want(&mut self, wall_time: UnixMillis) {
        self.wanted_until = Some(wall_time.plus(FLUSH_SILENCE_MAX.as_millis() as i64));
    }

    pub fn is_fresh_since(&self, index: u64, key: &[u8]) -> bool {
        self.keys.get(key).is_some_and(|it| it.index > index)
    }

    /// The entry at `index` has run a commit. `ends` has each step's reply, and whether its key existed before the commit.
    pub(super) fn note_run<'a>(
        &mut self,
        (index, wall_time): (u64, UnixMillis),
        commit: &Commit,
        ends: impl DoubleEndedIterator<Item = (&'a Bytes, bool)> + ExactSizeIterator,
    ) {
        match self.wanted_until {
            None => return,
            Some(end) if end < wall_time => return *self = Self::default(),
            Some(_) => {}
        }
        // A key's first step has the last word.
        for (step, (reply, existed)) in commit.steps.iter().zip(ends).rev() {
            // A script or a watched transaction may have worked its value out from the old one.
            let replaces = commit.expected.is_empty()
                && matches!(step.action, Action::Call(_))
                && is_blind(step)
                && !matches!(Reply::decode(reply.clone()), Reply::Error(_));
            let own = if replaces || !existed {
                self.place_for(&step.key)
            } else {
                self.keys.get_mut(&step.key)
            };
            if let Some(own) = own {
                *own = Freshness {
                    index: if existed { own.index } else { index },
                    is_to_be_replaced: replaces,
                };
            }
        }
    }

    pub(super) fn note_stored(&mut self, index: u64, key: &[u8]) {
        if let Some(own) = self.keys.get_mut(key).filter(|it| it.is_to_be_replaced) {
            *own = Freshness { index, is_to_be_replaced: false };
        }
    }

    fn place_for(&mut self, key: &[u8]) -> Option<&mut Freshness> {
        if self.bytes < BYTES_MAX && !self.keys.contains_key(key) {
            self.bytes += OVERHEAD_BYTES + key.len();
            // A view would keep the whole entry that it came in.
            self.keys.insert(Bytes::copy_from_slice(key), Freshness::default());
        }
        self.keys.get_mut(key)
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::commit::Version;
    use huddle_wire::step::{Call, Step};

    use super::*;

    #[test]
    fn an_old_key_is_fresh_only_if_its_commit_never_looked_at_it() {
        for (names, is_watched, is_fresh) in [
            (&["set", "incrby"][..], false, true),
            (&["set"], true, false),
            (&["incrby", "set"], false, false),
        ] {
            let step = |name: &&str| {
                let command = huddle_commands::find(name.as_bytes()).unwrap().number().unwrap();
                Step {
                    key: "k".into(),
                    action: Action::Call(Call { command, words: vec!["1".into()] }),
                }
            };
            let expected = Vec::from_iter(is_watched.then(|| ("k".into(), Version::ABSENT)));
            let commit =
                Commit { steps: names.iter().map(step).collect(), expected, ..Commit::default() };
            let (mut fresh, reply) = (FreshKeys::default(), Reply::OK.encode());
            fresh.want(UnixMillis(0));
            fresh.note_run((2, UnixMillis(0)), &commit, names.iter().map(|_| (&reply, true)));
            assert!(!fresh.is_fresh_since(1, b"k"), "it may yet be cancelled");
            fresh.note_stored(3, b"k");
            assert_eq!(fresh.is_fresh_since(1, b"k"), is_fresh, "{names:?}");
        }
    }
}
