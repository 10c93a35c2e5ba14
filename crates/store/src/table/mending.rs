//! Rids a salvaged copy of its damaged packs, so that a bad value costs no more than itself.
//!
//! The tree must be sound once it is corrected, since it says which keys exist. Every value of a damaged pack is written again. One that fails
//! its own checksum gets a *stand-in*: its head, which the tree has, and then zeros. The caller deletes those.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;

use super::correcting::correct_pairs;
use super::file::TableFile;
use super::inspect::LongPacks;
use super::lmdb_format::{OVERFLOW_PAGE, PAGE_HEADER_BYTES};
use super::pack_finder::{ask_for_packs, read_packs};
use super::pages::Span;
use super::view::View;
use crate::DiskError;
use crate::context::Context;
use crate::manifest::Manifest;

/// One commit rewrites so much. Guessed: it bounds the memory.
const COMMIT_BYTES_MIN: usize = 32 << 20;
/// The packs that the disk is asked for at once. Guessed.
const READ_BYTES_MIN: usize = 4 << 20;

/// Returns the keys that have stand-ins.
pub(crate) fn mend(context: &Arc<Context>, manifest: Manifest) -> Result<Vec<Bytes>, DiskError> {
    let writable =
        File::options().read(true).write(true).open(manifest.table_path(&context.current))?;
    correct_pairs(&writable)?;
    let (mut file, commits) = TableFile::open_with(context, manifest, LongPacks::Distrust)?;
    let view = file.view();
    let packs = find_damaged_packs(&view, &writable)?;
    let (mut entries, mut lost, mut is_done) = (view.entries_from(&[])?, Vec::new(), false);
    while !is_done {
        let (mut values, mut bytes) = (Vec::new(), 0);
        while bytes < COMMIT_BYTES_MIN {
            let Some((key, entry)) = entries.next_entry()? else {
                is_done = true;
                break;
            };
            let Some(locator) = entry.locator().filter(|it| packs.contains(&it.pack)) else {
                continue;
            };
            let value = unless_damaged(view.value(&key, &entry))?.unwrap_or_else(|| {
                lost.push(Bytes::copy_from_slice(&key));
                let mut stand_in = locator.head.bytes().to_vec();
                stand_in.resize(locator.head.value_bytes, 0);
                stand_in.into()
            });
            bytes += key.len() + value.len();
            values.push((key, value));
        }
        file.commit(commits, |commit| {
            // Cleaning a damaged pack would fail, unless it is empty.
            if !is_done {
                commit.keep_packs();
            }
            values.iter().try_for_each(|(key, value)| commit.put_packed(key, value))
        })?;
    }
    Ok(lost)
}

/// It gives each a sound header, without which LMDB couldn't free it.
fn find_damaged_packs(view: &View, file: &File) -> Result<BTreeSet<u64>, DiskError> {
    let (mut damaged, mut next) = (BTreeSet::new(), Some(0));
    while let Some(first) = next {
        let packs;
        (packs, next) = ask_for_packs(view, first..=u64::MAX, READ_BYTES_MIN)?;
        for (number, node) in packs {
            if unless_damaged(read_packs(view, number..=number, 0))?.is_none() {
                damaged.insert(number);
                if node.in_leaf.is_none() {
                    write_header(file, node.stored, view.pages.meta.page_bytes as u64)?;
                }
            }
        }
    }
    Ok(damaged)
}

fn write_header(file: &File, stored: Span, page_bytes: u64) -> Result<(), DiskError> {
    let start = stored.start - PAGE_HEADER_BYTES as u64;
    let (number, count) = (start / page_bytes, (stored.end - start).div_ceil(page_bytes) as u32);
    let (kind, count) = (OVERFLOW_PAGE.to_ne_bytes(), count.to_ne_bytes());
    Ok(file.write_all_at(&[&number.to_ne_bytes()[..], &[0; 2], &kind, &count].concat(), start)?)
}

fn unless_damaged<T>(result: Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}
