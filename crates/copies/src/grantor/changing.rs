//! The one count of the items that are about to change, of which no copy is granted.
//!
//! Whatever revokes an item first takes a [`Claim`] on it, which goes wherever its change goes. A claim counts until it is
//! dropped: when the change is in the log, or has been abandoned. So no change can end another's, even if their keys share a hash.

use std::sync::{Arc, Mutex, MutexGuard};

use huddle_wire::KeyHash;

use super::Counts;
use crate::POISONED;

/// Only the cell's thread uses it. The lock lets that cell be handed to its thread.
#[derive(Clone, Debug, Default)]
pub(super) struct Changing(Arc<Mutex<Counts>>);

/// Keeps copies of some items from being granted. The default has no items.
#[derive(Debug, Default)]
#[must_use]
pub struct Claim(Option<(Changing, Vec<KeyHash>)>);

impl Changing {
    pub fn claim(&self, items: &[KeyHash]) -> Claim {
        self.counts().add(items);
        Claim(Some((self.clone(), items.to_vec())))
    }

    pub fn has(&self, item: KeyHash) -> bool {
        self.counts().has_any(&[item])
    }

    pub fn is_empty(&self) -> bool {
        self.counts().is_empty()
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect(POISONED)
    }
}

impl Claim {
    /// The items that it counts.
    pub fn items(&self) -> &[KeyHash] {
        self.0.as_ref().map_or(&[], |(_, items)| items)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some((changing, items)) = &self.0 {
            changing.counts().remove(items);
        }
    }
}
