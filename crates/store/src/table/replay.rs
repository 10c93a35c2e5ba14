//! Gets a table's deferred entries back from its runs, at open.

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::commit::Contents;
use super::deferred::Deferred;
use super::format::{Entry, Frame, Space, prefix};
use super::view::View;
use crate::DiskError;
use crate::error::require;

/// A deferred entry, and the packs and bytes of the frames that it outdates and that it locates.
type Change<'a> = (Frame<'a>, [Option<(u64, usize)>; 2]);

/// The runs are the oldest first. `packs` has counted the tree's locators, and afterwards those in force.
pub(super) fn replay(
    runs: &[Vec<u8>],
    tree: &View,
    Contents { keys, packs, .. }: &mut Contents,
) -> Result<Deferred, DiskError> {
    let newest_first = runs.iter().rev().flat_map(|run| Frame::parse_all(run));
    let with_prefixes = newest_first.map(|frame| frame.map(|it| (prefix(it.name), it)));
    let mut latest: Vec<(u64, Frame)> = with_prefixes.collect::<Result<_, _>>()?;
    latest.par_sort_by_key(|&(prefix, frame)| (prefix, frame.name));
    latest.dedup_by_key(|&mut (prefix, frame)| (prefix, frame.name));

    let changes = latest.into_par_iter().filter_map(|(_, frame)| compare(tree, frame).transpose());
    let mut deferred = Vec::new();
    for (frame, [old, new]) in changes.collect::<Result<Vec<_>, _>>()? {
        old.map_or(Ok(()), |(pack, bytes)| packs.note_frame_dropped(pack, bytes))?;
        new.into_iter().for_each(|(pack, bytes)| packs.note_frame_added(pack, bytes));
        keys.add(xxh3_64(frame.key()));
        deferred.push(frame);
    }
    packs.check()?;
    Ok(Deferred::default().with(&deferred))
}

/// None if the tree has the frame's change already.
fn compare<'a>(tree: &View, frame: Frame<'a>) -> Result<Option<Change<'a>>, DiskError> {
    let (space, key) = Space::split(frame.name)?;
    let (key_hash, is_deleted) = (xxh3_64(key), frame.stored.is_empty());
    let old = tree.find_in_tree(key, key_hash)?;
    require(space == Space::Pairs && (!is_deleted || old.is_none()), "a run is corrupt")?;
    if is_deleted || old.as_ref().and_then(|it| it.0.in_leaf.as_deref()) == Some(frame.stored) {
        return Ok(None);
    }
    let locators =
        [old.and_then(|it| it.1.locator()), Entry::check(key_hash, frame.stored)?.locator()];
    let frames =
        locators.map(|it| it.map(|it| (it.pack, Frame::bytes(key.len(), it.head.value_bytes))));
    Ok(Some((frame, frames)))
}
