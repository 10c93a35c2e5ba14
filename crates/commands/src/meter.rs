//! What commands may still spend, and how large they may make an item.
//!
//! Invariant: a command's time is in proportion to its words' bytes plus what it spends here, once its
//! item is loaded. It spends before it changes anything.

use bytes::Bytes;
use huddle_wire::item::Kind;
use huddle_wire::step::WORD_OVERHEAD_BYTES;

use crate::error::Limit;
use crate::limits::{COLLECTION_BYTES_MAX, VALUE_BYTES_MAX, WORK_BYTES_MAX};
use crate::reply::Reply;

#[derive(Clone, Debug)]
pub(crate) struct Meter {
    pub spent_bytes: usize,
    pub work_bytes_max: usize,
    pub string_bytes_max: usize,
    pub collection_bytes_max: usize,
    /// The longest string that has been met, if no hash can be so long. It may be handled twice more.
    pub long_string_bytes: usize,
}

impl Default for Meter {
    fn default() -> Self {
        Self {
            spent_bytes: 0,
            work_bytes_max: WORK_BYTES_MAX,
            string_bytes_max: VALUE_BYTES_MAX,
            collection_bytes_max: COLLECTION_BYTES_MAX,
            long_string_bytes: 0,
        }
    }
}

impl Meter {
    /// After a failure, nothing is left.
    pub fn spend(&mut self, bytes: usize) -> Result<(), Limit> {
        let total = self.spent_bytes.saturating_add(bytes);
        let bytes_max = self.work_bytes_max + 2 * self.long_string_bytes;
        self.spent_bytes = total.min(bytes_max);
        if total <= bytes_max { Ok(()) } else { Err(Limit::Work) }
    }

    /// Commands may now work on an item whose contents take this much.
    pub fn allow_for(&mut self, payload_bytes: usize) {
        if payload_bytes > self.collection_bytes_max {
            self.long_string_bytes = self.long_string_bytes.max(payload_bytes);
        }
    }

    /// Pays for a string in a reply.
    pub fn bulk(&mut self, string: Bytes) -> Result<Reply, Limit> {
        self.spend(WORD_OVERHEAD_BYTES + string.len())?;
        Ok(Reply::Bulk(string))
    }

    /// Whether an item's contents may take this much.
    pub fn check_size(&mut self, kind: Kind, payload_bytes: usize) -> Result<(), Limit> {
        let (bytes_max, limit) = match kind {
            Kind::String => (self.string_bytes_max, Limit::String),
            Kind::Hash | Kind::Set => (self.collection_bytes_max, Limit::Collection),
        };
        if payload_bytes <= bytes_max {
            self.allow_for(payload_bytes);
            Ok(())
        } else {
            Err(limit)
        }
    }
}
