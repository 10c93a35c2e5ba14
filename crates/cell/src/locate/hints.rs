//! The list from which a router fills its hints: all the displaced items that this cell owns.
//!
//! In an old cluster they don't fit. The router then stops reading it, and goes by `signs`.

use huddle_state::{Section, scan_keys};
use huddle_wire::KeyHash;
use huddle_wire::control::Notice;

use crate::log::context::Context;

/// Guessed.
const PAGE_ITEMS_MAX: usize = 4096;

pub(crate) fn page(context: &Context, from: KeyHash) -> Notice {
    let (mut owned, mut start) = (Vec::new(), Some(from));
    while let Some(from) = start.take() {
        scan_keys(context.replica.table(), Section::Displaced, from, |key, _| {
            // Any number of keys may share a hash, so it jumps over the rest of them.
            if owned.last() == Some(&key.hash) {
                start = key.hash.0.checked_add(1).map(KeyHash);
                return false;
            }
            owned.push(key.hash);
            owned.len() <= PAGE_ITEMS_MAX
        });
    }
    let next = if owned.len() > PAGE_ITEMS_MAX { owned.pop() } else { None };
    Notice::Hints { cell: context.state.id, owned, next }
}
