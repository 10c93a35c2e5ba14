//! The keys that have been absent, or were replaced whole, while a flush ran.
//!
//! Such a key holds nothing from before the flush, so the flush may leave it and still succeed. This is kept in memory
//! only, and only while some flush keeps asking. Invariant: a key may be missing here, but is never here wrongly.

use bytes::Bytes;
use huddle_base::{SeededMap, UnixMillis};
use huddle_commands::{Reply, is_blind};
use huddle_wire::backup::FLUSH_SILENCE_MAX;
use huddle_wire::step::Step;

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

    /// The entry at `index` has run these steps. Each comes with its reply, and with whether its key existed before them.
    pub(super) fn note_run<'a>(
        &mut self,
        index: u64,
        wall_time: UnixMillis,
        steps: impl Iterator<Item = (&'a Step, &'a Bytes, bool)> + Clone,
    ) {
        match self.wanted_until {
            None => return,
            Some(end) if end < wall_time => return *self = Self::default(),
            Some(_) => {}
        }
        for (step, ..) in steps.clone() {
            self.keys.get_mut(&step.key).into_iter().for_each(|it| it.is_to_be_replaced = false);
        }
        for (step, reply, existed) in steps {
            if !existed {
                self.place_for(&step.key).into_iter().for_each(|it| it.index = index);
            } else if is_blind(step) && !matches!(Reply::decode(reply.clone()), Reply::Error(_)) {
                self.place_for(&step.key).into_iter().for_each(|it| it.is_to_be_replaced = true);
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
