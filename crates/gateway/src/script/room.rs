//! The memory for scripts' items and replies, until they are written or their connections have them.
//!
//! A command of a few bytes can read or make an item of a mebibyte, and a reply of several. But that is
//! known before anything is written, so such a script can still be refused. Invariant: the large items
//! and replies that scripts keep take no more than the room, whatever the number of connections.

use std::sync::Arc;

use bytes::Bytes;
use huddle_item::HEAD_BYTES_MAX;
use huddle_wire::limits::VALUE_BYTES_MAX;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::lua::REPLY_BYTES_MAX;

/// An item or a reply of this size is never refused. Guessed: about what an idle connection holds.
const FREE_BYTES_MAX: usize = 4 << 10;
/// Derived: a reply, and an item as it was read, as the script found it, and as the script left it.
const ONE_SCRIPT_BYTES_MAX: usize = REPLY_BYTES_MAX + 3 * (VALUE_BYTES_MAX + HEAD_BYTES_MAX);

/// One permit is one byte.
pub struct Room(Arc<Semaphore>);

struct Admitted {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Room {
    /// Any one script fits, however small `bytes` is.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes.clamp(ONE_SCRIPT_BYTES_MAX, Semaphore::MAX_PERMITS))))
    }

    /// Says whether there is room for `bytes`. They then keep it until their last clone is dropped.
    #[must_use]
    pub fn admit(&self, bytes: &mut Bytes) -> bool {
        if bytes.len() <= FREE_BYTES_MAX {
            return true;
        }
        let permits = bytes.len().try_into().unwrap_or(u32::MAX);
        let Ok(room) = self.0.clone().try_acquire_many_owned(permits) else { return false };
        *bytes = Bytes::from_owner(Admitted { bytes: std::mem::take(bytes), _room: room });
        true
    }
}

impl AsRef<[u8]> for Admitted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
