//! Deletes the items whose values a salvaged disk has lost to damage, and voids the commits that rely on them.
//!
//! No log entry does this. That disk is then its cell's only one, and the others are copied from it.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_commands::is_blind;
use huddle_store::{LogEntry, Table};
use huddle_wire::backup::Lapse;
use huddle_wire::{CellId, KeyHash};

use crate::layout::{Header, ItemKey, Section};
use crate::{Applier, Command, State, pages};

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

/// Empties each entry whose commit relies on what a `lost` key held, since it could now do what it never did. The keys
/// that it would have written keep an earlier value, so they are lost from there on too.
pub fn void_reliant_entries(entries: &mut [LogEntry], lost: &mut Vec<Bytes>) {
    let mut known = BTreeSet::from_iter(lost.iter().cloned());
    for entry in entries {
        let Some(Command::Commit(command)) = Command::decode(&entry.command) else { continue };
        let Some(commit) = command.share().map(|it| &it.commit) else { continue };
        let relies = |(position, key): (usize, &Bytes)| {
            known.contains(key) && !commit.steps.get(position).is_some_and(is_blind)
        };
        if commit.keys().enumerate().any(relies) {
            let written = commit.keys().take(commit.steps.len());
            lost.extend(written.filter(|&key| known.insert(key.clone())).cloned());
            entry.command = Bytes::new();
        }
    }
}
