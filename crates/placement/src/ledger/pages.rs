//! A ledger's rents in pages, for the next leader.
//!
//! They leave out what a ledger measures afresh within a minute or is told by the market: its load, its samples, and
//! which items are cold.

use huddle_base::Time;
use huddle_wire::KeyHash;
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::entry::{Entry, Stage};
use crate::bundles::RentsPage;
use crate::millis;

/// The memory that one page covers. Guessed: a tenth of a millisecond's work.
const PAGE_BYTES: u64 = 64 << 10;

/// One part of each of a ledger's tables.
#[derive(Debug, Serialize, Deserialize)]
pub struct LedgerPage {
    /// The tables' size, on which a rent's place depends.
    memory_bytes: u64,
    /// The sender's clock.
    millis: u32,
    entries: Vec<(KeyHash, Entry)>,
    rents: RentsPage,
}

impl LedgerPage {
    /// Whether it isn't worth sending.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.rents.is_empty()
    }
}

impl Ledger {
    /// The page with this number, counted from zero, unless the last has a lower one.
    pub fn page(&self, now: Time, number: usize) -> Option<LedgerPage> {
        let memory_bytes = self.memory_bytes();
        let pages = memory_bytes.div_ceil(PAGE_BYTES) as usize;
        let part = |count: usize| count * number / pages..count * (number + 1) / pages;
        (number < pages).then(|| LedgerPage {
            memory_bytes,
            millis: millis(now),
            entries: self.table.part(part).collect(),
            rents: self.buyer.rents.page(part),
        })
    }

    /// Takes a page of an earlier leader's ledger, in place of the little that this one knows of those items.
    pub fn take_page(&mut self, now: Time, page: LedgerPage) {
        let ahead_millis = millis(now).wrapping_sub(page.millis);
        if self.grow_to(page.memory_bytes) {
            self.buyer.rents.take_page(page.rents, ahead_millis);
        }
        for (hash, mut entry) in page.entries {
            let index =
                self.table.find(hash).unwrap_or_else(|| self.table.insert(hash, millis(now)));
            entry.rate.shift(ahead_millis);
            if entry.stage == Stage::Leaving {
                entry.stage = Stage::Considered;
            }
            if self.table.at(index).stage != Stage::Leaving {
                *self.table.at(index) = entry;
            }
        }
    }
}
