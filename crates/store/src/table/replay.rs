//! Gets a table's deferred entries back from its runs, at open.

use xxhash_rust::xxh3::xxh3_64;

use super::commit::Contents;
use super::deferred::Deferred;
use super::format::{Entry, Frame, Space};
use super::view::View;
use crate::DiskError;
use crate::error::require;

/// The runs are the oldest first. `packs` has counted the tree's locators, and afterwards those in force.
pub(super) fn replay(
    runs: &[Vec<u8>],
    tree: &View,
    Contents { keys, packs, .. }: &mut Contents,
) -> Result<Deferred, DiskError> {
    let newest_first = runs.iter().rev().flat_map(|run| Frame::parse_all(run));
    let mut latest: Vec<Frame> = newest_first.collect::<Result<_, _>>()?;
    latest.sort_by_key(|frame| frame.name);
    latest.dedup_by_key(|frame| frame.name);

    let mut deferred = Vec::new();
    for frame in latest {
        let (space, key) = Space::split(frame.name)?;
        let (key_hash, is_deleted) = (xxh3_64(key), frame.stored.is_empty());
        let old = tree.find_in_tree(key, key_hash)?;
        require(space == Space::Pairs && (!is_deleted || old.is_none()), "a run is corrupt")?;
        if is_deleted || old.as_ref().and_then(|it| it.0.in_leaf.as_deref()) == Some(frame.stored) {
            continue;
        }
        if let Some((_, Entry::Locator(old))) = old {
            packs.note_frame_dropped(old.pack, Frame::bytes(key.len(), old.head.value_bytes))?;
        }
        if let Entry::Locator(new) = Entry::check(key_hash, frame.stored)? {
            packs.note_frame_added(new.pack, Frame::bytes(key.len(), new.head.value_bytes));
        }
        keys.add(key_hash);
        deferred.push(frame);
    }
    packs.check()?;
    Ok(Deferred::default().with(&deferred))
}
