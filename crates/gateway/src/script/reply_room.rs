//! The memory for scripts' replies, from when they are made until their connections have them.
//!
//! A command of a few bytes can have a reply of megabytes. But that is known before anything is
//! written, so such a script can still be refused. Invariant: the large replies that are on their way
//! take no more than the room, whatever the number of connections.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::lua::REPLY_BYTES_MAX;

/// A reply of this size is never refused. Guessed: about what an idle connection holds.
const FREE_BYTES_MAX: usize = 4 << 10;

/// One permit is one byte.
pub struct ReplyRoom(Arc<Semaphore>);

struct Admitted {
    reply: Bytes,
    _room: OwnedSemaphorePermit,
}

impl ReplyRoom {
    /// Any one reply fits, however small `bytes` is.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes.clamp(REPLY_BYTES_MAX, Semaphore::MAX_PERMITS))))
    }

    /// The same reply, which keeps its room until it is dropped. None if there is no room.
    pub fn admit(&self, reply: Bytes) -> Option<Bytes> {
        if reply.len() <= FREE_BYTES_MAX {
            return Some(reply);
        }
        let room = self.0.clone().try_acquire_many_owned(reply.len().try_into().ok()?).ok()?;
        Some(Bytes::from_owner(Admitted { reply, _room: room }))
    }
}

impl AsRef<[u8]> for Admitted {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}
