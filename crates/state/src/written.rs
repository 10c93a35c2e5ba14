//! Lists what each entry does to its keys, for a cell that [remembers changes](huddle_wire::stamps).
//!
//! It isn't stored, and no entry's outcome depends on it.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::trees::has_pages;
use huddle_wire::limits::COPY_BYTES_MAX;
use huddle_wire::stamps::{Change, Left};

use super::Applier;
use super::layout::{Header, ItemKey, Record};

impl Applier<'_> {
    /// The `old` record is about to be replaced. Only an item's new version, or a delete at home, is a change.
    pub(super) fn note_written(
        &mut self,
        key: ItemKey<'_>,
        old: Option<Header>,
        new: Option<Record<'_>>,
    ) {
        if self.state.written.is_none() {
            return;
        }
        let at_home = self.state.keeps_directory(key);
        let left = match new {
            None if at_home => Left::Nothing,
            Some(Record::Owned(item)) if item.version == self.index => match item.value {
                None => Left::Nothing,
                Some(value) if value.len() > COPY_BYTES_MAX || has_pages(value) => Left::Unknown,
                Some(value) => Left::Stored(Bytes::copy_from_slice(value)),
            },
            _ => return,
        };
        let previous = match old {
            Some(old) => old.owned().map(|item| item.version),
            None => {
                at_home.then(|| self.state.changes.read().unrecorded.date_of(key.hash, self.index))
            }
        };
        // A share that still holds the key may have been decided earlier, and will then never write it.
        let may_skip_one =
            self.state.shares.locks().has(key.bytes) && !planted::is_on(Bug::OverlookOutdoneShare);
        let previous = previous.filter(|_| !may_skip_one);
        let change = Change { index: self.index, previous, effect: None, left };
        let written = self.state.written.iter_mut();
        written.for_each(|all| all.push((Bytes::copy_from_slice(key.bytes), change.clone())));
    }
}
