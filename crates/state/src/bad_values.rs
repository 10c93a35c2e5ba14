//! Deletes the items whose values a salvaged disk has lost to damage.
//!
//! No log entry does this. That disk is then its cell's only one, and the others are copied from it.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::backup::Lapse;
use huddle_wire::{CellId, KeyHash};

use crate::layout::{Header, ItemKey, Section};
use crate::{Applier, State, pages};

/// Deletes the items that these table keys belong to, as if the entry `applied` had, and returns their keys. It reads
/// only the heads of their values. None if any value is one that the cell can't do without.
pub fn drop_bad_values(table: &mut dyn Table, applied: u64, names: &[Bytes]) -> Option<Vec<Bytes>> {
    let mut keys = BTreeSet::new();
    for name in names {
        let is_in = |section: Section| name[0] == section as u8;
        if is_in(Section::Records) {
            keys.insert(name.slice(1 + size_of::<KeyHash>()..));
        } else if is_in(Section::Pages) {
            keys.insert(name.slice_ref(pages::key_of_page(name)));
        } else if !is_in(Section::Kept) && !is_in(Section::KeptPages) {
            return None;
        }
    }
    // A deletion doesn't depend on the cell's id.
    let state = &mut State::load(CellId(0), table);
    let mut applier = Applier { state, table, index: applied, arrived: &mut Vec::new() };
    // It might otherwise keep a bad value.
    applier.end_backup(Lapse::Recovering);
    let mut lost = Vec::new();
    for name in keys {
        let key = ItemKey::new(&name);
        let item = State::header(applier.table, key).and_then(Header::owned);
        if item.is_some_and(|it| it.exists) {
            applier.store(key, item, None, None);
            lost.push(name);
        }
    }
    applier.state.totals.save(applier.table);
    Some(lost)
}
