//! Which sessions may hold which items: one record of twelve bytes for each copy, in the order of the items.
//!
//! So a write finds its holders by one look-up, however many sessions there are. A record names a session by a
//! *tag*. When a session ends, or a list replaces what was known of it, its tag is only *retired*. Such records
//! mean nothing, and are swept away later, a few at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use huddle_base::{Time, UnixMillis};
use huddle_wire::{KeyHash, RouterId};

/// One step of a sweep looks at this many records. Guessed: about a millisecond's work.
const SWEPT_AT_ONCE: usize = 8192;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tag(u16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(2))]
struct Record {
    item: KeyHash,
    tag: Tag,
}

/// When a copy was last granted or said to be read, in quarters of a second. It wraps after four and a half hours,
/// so an unread copy then passes for a read one for a moment.
#[derive(Clone, Copy, Debug)]
struct UsedAt(u16);

impl UsedAt {
    const UNIT_MICROS: u64 = 250_000;

    fn of(now: Time) -> Self {
        Self((now.micros / Self::UNIT_MICROS) as u16)
    }

    fn age(self, now: Time) -> Duration {
        Duration::from_micros(u64::from(Self::of(now).0.wrapping_sub(self.0)) * Self::UNIT_MICROS)
    }
}

#[derive(Debug, Default)]
pub(super) struct Records {
    all: BTreeMap<Record, UsedAt>,
    tags: Tags,
    swept_to: Record,
    /// Of the recorded items that have one.
    expiries: BTreeMap<KeyHash, UnixMillis>,
    by_expiry: BTreeSet<(UnixMillis, KeyHash)>,
}

#[derive(Debug, Default)]
struct Tags {
    /// Each one's holder, unless it is retired, and how many records have it.
    uses: Vec<(Option<RouterId>, usize)>,
    /// Retired, and in no record.
    free: Vec<Tag>,
    retired_records: usize,
}

impl Tags {
    fn holder(&self, tag: Tag) -> Option<RouterId> {
        self.uses[usize::from(tag.0)].0
    }

    fn count_removal(&mut self, tag: Tag) {
        let (holder, records) = &mut self.uses[usize::from(tag.0)];
        *records -= 1;
        if holder.is_none() {
            self.retired_records -= 1;
            self.free.extend((*records == 0).then_some(tag));
        }
    }
}

fn records_of(item: KeyHash) -> RangeInclusive<Record> {
    Record { item, tag: Tag(0) }..=Record { item, tag: Tag(u16::MAX) }
}

impl Records {
    /// A roster is short enough that most tags are retired.
    pub fn new_tag(&mut self, holder: RouterId) -> Tag {
        while self.tags.free.is_empty() {
            match u16::try_from(self.tags.uses.len()) {
                Ok(next) => {
                    self.tags.uses.push((None, 0));
                    self.tags.free.push(Tag(next));
                }
                Err(_) => self.sweep_some(),
            }
        }
        let tag = self.tags.free.pop().expect("the loop has found one");
        self.tags.uses[usize::from(tag.0)].0 = Some(holder);
        tag
    }

    pub fn retire(&mut self, tag: Tag) {
        let (holder, records) = &mut self.tags.uses[usize::from(tag.0)];
        assert!(holder.take().is_some(), "a tag is retired once");
        self.tags.retired_records += *records;
        self.tags.free.extend((*records == 0).then_some(tag));
    }

    pub fn count(&self, tag: Tag) -> usize {
        self.tags.uses[usize::from(tag.0)].1
    }

    /// Records a grant.
    pub fn add(&mut self, now: Time, item: KeyHash, tag: Tag, expires_at: UnixMillis) {
        self.insert(Record { item, tag }, UsedAt::of(now), expires_at);
    }

    /// Records a copy in a list that replaces the one with the tag `earlier`. Being listed again is no use.
    pub fn add_listed(
        &mut self,
        now: Time,
        (item, expires_at): (KeyHash, UnixMillis),
        (tag, earlier): (Tag, Tag),
    ) {
        let known = [tag, earlier].into_iter().find_map(|tag| self.all.get(&Record { item, tag }));
        self.insert(Record { item, tag }, known.copied().unwrap_or(UsedAt::of(now)), expires_at);
    }

    fn insert(&mut self, record: Record, used_at: UsedAt, expires_at: UnixMillis) {
        let Record { item, tag } = record;
        let is_new = self.all.insert(record, used_at).is_none();
        self.tags.uses[usize::from(tag.0)].1 += usize::from(is_new);
        if expires_at < self.expiries.get(&item).copied().unwrap_or(UnixMillis::NEVER) {
            self.forget_expiry(item);
            self.expiries.insert(item, expires_at);
            self.by_expiry.insert((expires_at, item));
        }
    }

    /// One that is being listed may come twice.
    pub fn holders(&self, item: KeyHash) -> impl Iterator<Item = RouterId> {
        self.all.range(records_of(item)).filter_map(|(record, _)| self.tags.holder(record.tag))
    }

    /// The holder with these tags has read its copy.
    pub fn note_used(&mut self, now: Time, item: KeyHash, tags: impl Iterator<Item = Tag>) {
        for tag in tags {
            if let Some(used_at) = self.all.get_mut(&Record { item, tag }) {
                *used_at = UsedAt::of(now);
            }
        }
    }

    /// Whether some copy of the item was granted or read so lately.
    pub fn was_used_within(&self, now: Time, item: KeyHash, span: Duration) -> bool {
        self.all.range(records_of(item)).any(|(_, used_at)| used_at.age(now) <= span)
    }

    /// Says how many copies it had.
    pub fn remove(&mut self, item: KeyHash) -> u32 {
        let mut copies = 0;
        for (record, _) in self.all.extract_if(records_of(item), |_, _| true) {
            copies += u32::from(self.tags.holder(record.tag).is_some());
            self.tags.count_removal(record.tag);
        }
        self.forget_expiry(item);
        copies
    }

    fn forget_expiry(&mut self, item: KeyHash) {
        self.expiries.remove(&item).map(|expires_at| self.by_expiry.remove(&(expires_at, item)));
    }

    /// The items that expire, soonest first.
    pub fn expiring(&self) -> impl Iterator<Item = (UnixMillis, KeyHash)> {
        self.by_expiry.iter().copied()
    }

    /// Whether over a quarter of the records are retired.
    pub fn needs_sweep(&self) -> bool {
        self.tags.retired_records > self.all.len() / 4
    }

    pub fn sweep_some(&mut self) {
        let next = self.all.range(self.swept_to..).nth(SWEPT_AT_ONCE).map(|it| *it.0);
        let last = next.unwrap_or(*records_of(KeyHash(u64::MAX)).end());
        let is_retired = |record: &Record, _: &mut UsedAt| self.tags.holder(record.tag).is_none();
        for (Record { item, tag }, _) in
            Vec::from_iter(self.all.extract_if(self.swept_to..=last, is_retired))
        {
            self.tags.count_removal(tag);
            if self.expiries.contains_key(&item) && self.holders(item).next().is_none() {
                self.forget_expiry(item);
            }
        }
        self.swept_to = next.unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_is_used_again_only_once_its_records_are_gone() {
        assert_eq!(size_of::<Record>(), 10);
        let mut records = Records::default();
        let lasting = records.new_tag(RouterId(0));
        records.add(Time::ZERO, KeyHash(7), lasting, UnixMillis::NEVER);
        for holder in 1..200_000 {
            let tag = records.new_tag(RouterId(holder));
            assert_eq!(records.count(tag), 0);
            records.add(Time::ZERO, KeyHash(holder), tag, UnixMillis::default());
            records.retire(tag);
        }
        while records.needs_sweep() {
            records.sweep_some();
        }
        assert_eq!(Vec::from_iter(records.holders(KeyHash(7))), [RouterId(0)]);
        assert_eq!(records.all.len(), 1);
        records.remove(KeyHash(7));
        assert_eq!((records.count(lasting), records.expiring().count()), (0, 0));
    }

    #[test]
    fn a_new_list_does_not_make_an_unread_copy_a_used_one() {
        let (mut records, span) = (Records::default(), Duration::from_secs(1));
        let [earlier, tag] = [(); 2].map(|()| records.new_tag(RouterId(0)));
        let (now, [unread, read, unknown]) = (Time::ZERO + 5 * span, [1, 2, 3].map(KeyHash));
        for item in [unread, read] {
            records.add(Time::ZERO, item, earlier, UnixMillis::NEVER);
        }
        records.note_used(now, read, [tag, earlier].into_iter());
        let are_used = [unread, read, unknown].map(|item| {
            records.add_listed(now, (item, UnixMillis::NEVER), (tag, earlier));
            records.was_used_within(now, item, span)
        });
        assert_eq!(are_used, [false, true, true]);
    }
}
