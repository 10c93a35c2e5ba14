//! What a cell's keys take, and how much room it lacks. Eviction goes by nothing else.
//!
//! Invariant: only what writes have really added, or have failed to add when they ran, calls for eviction.
//! Moves, pointers, placeholders and reservations call for none.

use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::KeyHash;
use huddle_wire::keyspace::{DATABASES, Database};
use huddle_wire::service::RemovalRules;
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, ItemHeader, ItemKey, Section, scan_keys};
use super::{Applier, State, Totals};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fill {
    /// What the keys that exist count toward capacity: by database, those without an expiry and those with one.
    key_bytes: [[u64; 2]; DATABASES],
    /// How far the cell has been filled by other things than writes, while it had a policy.
    excused_bytes: u64,
    /// What the placeholders of keys that keep being read count.
    pub sought_bytes: u64,
}

/// A write has found no room, and has been told to try again. This isn't stored.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lack {
    /// The entry that ran it.
    pub index: u64,
    /// Its first key, by which it is known again.
    pub item: KeyHash,
    /// It fits once the cell holds no more than this.
    level_bytes: u64,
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

impl State {
    /// How much must be evicted for the sake of the capacity.
    pub fn excess_bytes(&self) -> u64 {
        let beyond_limit = self.totals.record_bytes().saturating_sub(self.totals.limit_bytes());
        self.removals.lack.map_or(0, |lack| self.lacking_bytes(lack)).max(beyond_limit)
    }

    /// A write waits for prepared shares, which may yet be aborted.
    pub fn lacking_bytes(&self, lack: Lack) -> u64 {
        (self.totals.bytes - self.shares.reserved_bytes()).saturating_sub(lack.level_bytes)
    }
}

impl Applier<'_> {
    /// A write to these keys needs `growth_bytes`, which don't fit. Says whether evicting other keys
    /// can change that, and if so asks the leader for it.
    pub(super) fn ask_for_room<'k>(
        &mut self,
        keys: impl Iterator<Item = (ItemKey<'k>, Option<ItemHeader>)> + Clone,
        growth_bytes: u64,
        room_bytes: u64,
    ) -> bool {
        let (state, rules) = (&*self.state, self.state.logged.rules);
        let room_bytes = room_bytes.min(state.totals.capacity_bytes);
        let (Some(_), Some((first, _)), Some(level_bytes)) =
            (rules.policy, keys.clone().next(), room_bytes.checked_sub(growth_bytes))
        else {
            return false;
        };
        let lack = Lack { index: self.index, item: first.hash, level_bytes };
        let mut others = state.totals.fill.clone();
        keys.for_each(|(key, item)| others.replace(key, item.map(Header::Owned), None));
        if others.evictable_bytes(&rules) < state.lacking_bytes(lack).max(1) {
            return false;
        }
        probe::hit("cell: a write waited for items to be evicted");
        let State { totals: Totals { fill, .. }, removals, .. } = self.state;
        removals.lack = removals.lack.filter(|it| it.level_bytes < level_bytes).or(Some(lack));
        // If moves have taken all the room, every few writes would otherwise have to wait.
        fill.excused_bytes = fill.excused_bytes.min(room_bytes - room_bytes / 100);
        true
    }
}
