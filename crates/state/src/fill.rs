//! What a cell's keys take, and how far it may fill before it evicts.
//!
//! Invariant: only what writes have added takes a cell beyond that limit. Moves, pointers and placeholders don't.

use huddle_store::Table;
use huddle_wire::KeyHash;
use huddle_wire::keyspace::{DATABASES, Database};
use huddle_wire::service::RemovalRules;
use serde::{Deserialize, Serialize};

use super::Totals;
use super::layout::{self, Header, ItemKey, Section, scan_keys};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fill {
    /// What the keys that exist count toward capacity: by database, those without an expiry and those with one.
    key_bytes: [[u64; 2]; DATABASES],
    /// How far the cell has been filled by other things than writes, while it had a policy.
    pub(super) excused_bytes: u64,
    /// What the placeholders of keys that keep being read count.
    pub sought_bytes: u64,
}

impl Fill {
    /// Reads the head of every record.
    fn count(table: &dyn Table) -> Self {
        let mut fill = Self::default();
        scan_keys(table, Section::Records, KeyHash(0), |key, head| {
            fill.replace(key, None, Some(Header::decode(head)));
            true
        });
        fill
    }

    pub(super) fn is_correct(&self, table: &dyn Table) -> bool {
        let counted = Self::count(table);
        (self.key_bytes, self.sought_bytes) == (counted.key_bytes, counted.sought_bytes)
    }

    #[inline]
    pub(super) fn replace(&mut self, key: ItemKey<'_>, old: Option<Header>, new: Option<Header>) {
        let weigh = |header: Header| {
            let item = header.owned().filter(|it| it.exists)?;
            Some((usize::from(item.expires_at.is_some()), header.charge_bytes(key.bytes)))
        };
        let sought_bytes = |header: Option<Header>| {
            let sought = header.filter(|it| it.owned().is_some_and(|item| item.is_sought));
            sought.map_or(0, |it| it.charge_bytes(key.bytes))
        };
        self.sought_bytes = self.sought_bytes - sought_bytes(old) + sought_bytes(new);
        let totals = &mut self.key_bytes[Database::of(key.bytes).number()];
        old.and_then(weigh).into_iter().for_each(|(kind, bytes)| totals[kind] -= bytes);
        new.and_then(weigh).into_iter().for_each(|(kind, bytes)| totals[kind] += bytes);
    }

    pub fn key_bytes(&self) -> u64 {
        self.key_bytes.as_flattened().iter().sum()
    }

    pub fn evictable_bytes(&self, rules: &RemovalRules) -> u64 {
        let of = |(database, [lasting, expiring]): (Database, [u64; 2])| {
            lasting * u64::from(rules.may_evict(database, false))
                + expiring * u64::from(rules.may_evict(database, true))
        };
        (0..).map_while(Database::new).zip(self.key_bytes).map(of).sum()
    }
}

impl Totals {
    /// The fill follows the rest. Formats 5 to 8 stored none, so it is counted once.
    pub(super) fn load(table: &dyn Table) -> Self {
        let Some(stored) = table.get(&layout::table_key(Section::Totals, ())) else {
            return Self::default();
        };
        let (totals, rest) = postcard::take_from_bytes(&stored).expect("what `save` stored");
        let fill = match rest {
            [] => Fill::count(table),
            _ => postcard::from_bytes(rest).expect("what `save` stored"),
        };
        Self { fill, ..totals }
    }

    pub(super) fn save(&self, table: &mut dyn Table) {
        layout::save(table, Section::Totals, (), &(self, &self.fill));
    }

    pub(super) fn stage(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.staged_bytes += bytes;
    }

    pub fn record_bytes(&self) -> u64 {
        self.bytes - self.staged_bytes
    }

    /// Eviction keeps the records within this. The last tenth of the capacity takes the writes that come meanwhile.
    pub fn limit_bytes(&self) -> u64 {
        (self.capacity_bytes - self.capacity_bytes / 10).max(self.fill.excused_bytes)
    }

    /// Lets the limit follow what an entry has added or freed, apart from the keys that a commit has changed.
    pub(super) fn excuse(&mut self, before: &Self, is_commit: bool, rules: &RemovalRules) {
        if rules.policy.is_none() {
            self.fill.excused_bytes = 0;
            return;
        }
        let [earlier, later] =
            [before, self].map(|it| it.record_bytes() - u64::from(is_commit) * it.fill.key_bytes());
        let excused_bytes = self.fill.excused_bytes;
        self.fill.excused_bytes = match later > earlier {
            true => (self.limit_bytes().saturating_add(later - earlier))
                .min(self.record_bytes())
                .max(excused_bytes),
            false => excused_bytes.saturating_sub(earlier - later),
        };
    }
}
