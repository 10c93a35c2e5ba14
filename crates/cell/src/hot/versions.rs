//! The last version and owner that a server has seen of each hot item. They spare bytes and hops, and never answer alone.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{SeededMap, Time};
use huddle_wire::CellId;
use huddle_wire::looks::Version;

/// What hasn't been seen for this long is forgotten, within as long again. Derived: as long as changes are kept.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// The memory for all. Derived: 250 of the largest items that are copied.
const BYTES_MAX: usize = 16 << 20;
/// What an entry takes beside its key and its value. Derived from its size.
const OVERHEAD_BYTES: usize = 160;

#[derive(Default)]
pub(super) struct Versions {
    all: SeededMap<Bytes, Known>,
    bytes: usize,
    swept_at: Time,
}

struct Known {
    owner: CellId,
    version: Option<Version>,
    seen_at: Time,
}

impl Known {
    fn bytes(&self, key: &[u8]) -> usize {
        OVERHEAD_BYTES + key.len() + self.version.as_ref().map_or(0, |it| it.stored.len())
    }
}

impl Versions {
    pub fn owner(&self, key: &[u8]) -> Option<CellId> {
        self.all.get(key).map(|it| it.owner)
    }

    pub fn get(&self, owner: CellId, key: &[u8]) -> Option<&Version> {
        self.all.get(key).filter(|it| it.owner == owner)?.version.as_ref()
    }

    /// Answers may come out of order, so an earlier version replaces none.
    pub fn note(&mut self, now: Time, key: &[u8], owner: CellId, version: Option<&Version>) {
        let date = |it: Option<&Version>| it.map(|it| it.origin.age.changed);
        if let Some(known) = self.all.get_mut(key)
            && known.owner == owner
            && date(known.version.as_ref()) >= date(version)
        {
            known.seen_at = now;
            return;
        }
        let former = self.all.remove_entry(key);
        self.bytes -= former.as_ref().map_or(0, |(key, it)| it.bytes(key));
        let known = Known { owner, version: version.cloned(), seen_at: now };
        if self.bytes + known.bytes(key) <= BYTES_MAX {
            self.bytes += known.bytes(key);
            self.all.insert(former.map_or_else(|| Bytes::copy_from_slice(key), |it| it.0), known);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        if now >= self.poll_timeout() {
            self.swept_at = now;
            let old = self.all.extract_if(|_, it| now - it.seen_at >= KEPT_FOR);
            self.bytes -= old.map(|(key, it)| it.bytes(&key)).sum::<usize>();
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.all.is_empty() { Time::NEVER } else { self.swept_at + KEPT_FOR }
    }
}
