//! What commands may still spend, and how large they may make an item.
//!
//! Invariant: a command's time is in proportion to its words' bytes plus what it spends here, once its
//! item is loaded. It spends before it changes anything.

use bytes::Bytes;
use huddle_wire::item::Kind;
use huddle_wire::step::WORD_OVERHEAD_BYTES;

use crate::error::Limit;
use crate::limits::{COLLECTION_BYTES_MAX, USUAL_ITEM_BYTES_MAX, VALUE_BYTES_MAX, WORK_BYTES_MAX};
use crate::reply::Reply;
use crate::tree::LEAF_BYTES_MAX;

/// What finding an entry of a tree spends, and changing it. Derived: the most with which one command may have all its words.
pub(crate) const LOOK_UP_BYTES: usize = 64;
/// What passing over an entry of a tree spends, beside its bytes. Guessed.
pub(crate) const ENTRY_BYTES: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct Meter {
    pub spent_bytes: usize,
    pub work_bytes_max: usize,
    pub string_bytes_max: usize,
    pub collection_bytes_max: usize,
    /// The largest item that has been met, if it is larger than usual. It may be handled twice more.
    pub large_item_bytes: usize,
    /// What look-ups and passing over entries may still spend for free. Short entries cost far more than their bytes.
    pub entry_credit_bytes: usize,
    pub allowance: Allowance,
}

/// The work that a cell's leader has made room for in its log. It is no limit: commands that need more go again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Allowance {
    pub bytes: Option<usize>,
    /// What the loaded items have in pages. Each look-up may read one of those.
    pub paged_bytes: usize,
    look_ups: usize,
    /// The least that would have done, once this hasn't.
    pub wanted_bytes: Option<usize>,
}

impl Allowance {
    fn check(&mut self, spent_bytes: usize) -> Result<(), Limit> {
        let Some(allowed) = self.bytes else { return Ok(()) };
        let bytes =
            spent_bytes + self.look_ups.saturating_mul(LEAF_BYTES_MAX).min(self.paged_bytes);
        self.wanted_bytes = (bytes > allowed).then_some(bytes);
        if bytes > allowed { Err(Limit::Work) } else { Ok(()) }
    }
}

impl Default for Meter {
    fn default() -> Self {
        Self {
            spent_bytes: 0,
            work_bytes_max: WORK_BYTES_MAX,
            string_bytes_max: VALUE_BYTES_MAX,
            collection_bytes_max: COLLECTION_BYTES_MAX,
            large_item_bytes: 0,
            entry_credit_bytes: 0,
            allowance: Allowance::default(),
        }
    }
}

impl Meter {
    /// After a failure, nothing is left.
    pub fn spend(&mut self, bytes: usize) -> Result<(), Limit> {
        let total = self.spent_bytes.saturating_add(bytes);
        let bytes_max = self.work_bytes_max + 2 * self.large_item_bytes;
        if total > bytes_max {
            self.spent_bytes = bytes_max;
            return Err(Limit::Work);
        }
        self.allowance.check(total)?;
        self.spent_bytes = total;
        Ok(())
    }

    /// Commands may now work on an item whose contents take this much.
    pub fn allow_for(&mut self, payload_bytes: usize) {
        if payload_bytes > USUAL_ITEM_BYTES_MAX {
            self.large_item_bytes = self.large_item_bytes.max(payload_bytes);
        }
    }

    /// Pays for a string in a reply.
    pub fn bulk(&mut self, string: Bytes) -> Result<Reply, Limit> {
        self.spend_on_string(&string).map(|()| Reply::Bulk(string))
    }

    pub fn spend_on_string(&mut self, string: &[u8]) -> Result<(), Limit> {
        self.spend(WORD_OVERHEAD_BYTES + string.len())
    }

    pub fn spend_on_look_ups(&mut self, count: usize) -> Result<(), Limit> {
        self.allowance.look_ups = self.allowance.look_ups.saturating_add(count);
        let bytes = self.less_credit(count.saturating_mul(LOOK_UP_BYTES));
        self.spend(bytes)
    }

    pub fn spend_on_entry(&mut self, entry: &[u8]) -> Result<(), Limit> {
        let bytes = self.less_credit(ENTRY_BYTES);
        self.spend(bytes + entry.len())
    }

    fn less_credit(&mut self, bytes: usize) -> usize {
        let credit = self.entry_credit_bytes.min(bytes);
        self.entry_credit_bytes -= credit;
        bytes - credit
    }

    /// Pays for each of a tree's entries as it takes it.
    pub fn collect(&mut self, entries: impl Iterator<Item = Bytes>) -> Result<Vec<Bytes>, Limit> {
        entries.map(|entry| self.spend_on_entry(&entry).map(|()| entry)).collect()
    }

    /// Whether an item's contents may take this much.
    pub fn check_size(&mut self, kind: Kind, payload_bytes: usize) -> Result<(), Limit> {
        let (bytes_max, limit) = match kind {
            Kind::String => (self.string_bytes_max, Limit::String),
            _ => (self.collection_bytes_max, Limit::Collection),
        };
        if payload_bytes <= bytes_max {
            self.allow_for(payload_bytes);
            Ok(())
        } else {
            Err(limit)
        }
    }
}
