//! Corrects single bad bytes in the small pairs of a salvaged copy.
//!
//! Such a pair has one checksum for its key and its value. If that fails, nobody can say which key is lost, so the pair can't
//! be dropped. But it is short enough to try every change of one byte, and a wrong one passes once in 2^45 searches.

use std::fs::File;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64;

use super::format::{Entry, Frame, LEAF_VALUE_BYTES_MAX, NODE_HEADER_BYTES, Space, TRAILER_BYTES};
use super::inspect::find_leaf_pages;
use super::lmdb_format::{LEAF_PAGE, PAGE_HEADER_BYTES, Value, nodes};
use crate::error::{damaged, require};
use crate::{DiskError, KEY_BYTES_MAX};

/// Fails at the first pair that is damaged further. What it has corrected must still pass every check of an opening.
pub(super) fn correct_pairs(file: &File) -> Result<(), DiskError> {
    let ((meta, leaves), file_bytes) = (find_leaf_pages(file)?, file.metadata()?.len());
    let read = |start: u64, bytes: usize| {
        require(start + bytes as u64 <= file_bytes, "the table is cut short")?;
        let mut contents = vec![0; bytes];
        file.read_exact_at(&mut contents, start)?;
        Ok::<_, DiskError>(contents)
    };
    for start in leaves.into_iter().map(|it| it * meta.page_bytes as u64) {
        let page = read(start, meta.page_bytes)?;
        for node in nodes(&page, LEAF_PAGE, meta.pairs)? {
            let place_of =
                |part: &[u8]| start + (part.as_ptr().addr() - page.as_ptr().addr()) as u64;
            match (Space::split(&node.key)?, node.value) {
                ((Space::Pairs | Space::Summary, key), Value::Inline(stored)) => {
                    correct_pair(file, place_of(stored) - key.len() as u64, key, stored)?;
                }
                ((Space::Runs, _), Value::Inline(run)) => correct_run(file, place_of(run), run)?,
                ((Space::Runs, _), Value::Overflow { page, bytes }) => {
                    let start = u64::from(page) * meta.page_bytes as u64 + PAGE_HEADER_BYTES as u64;
                    correct_run(file, start, &read(start, bytes as usize)?)?;
                }
                _ => {}
            }
        }
    }
    Ok(())
}

fn correct_run(file: &File, mut start: u64, run: &[u8]) -> Result<(), DiskError> {
    for frame in Frame::parse_all(&run[..run.len().saturating_sub(TRAILER_BYTES)]) {
        let frame = frame?;
        // A deletion has no checksum of its own.
        if !frame.stored.is_empty() {
            correct_pair(file, start + NODE_HEADER_BYTES as u64 + 1, frame.key(), frame.stored)?;
        }
        start += frame.length() as u64;
    }
    Ok(())
}

/// The key lies at `start`, and what is stored follows it.
fn correct_pair(file: &File, start: u64, key: &[u8], stored: &[u8]) -> Result<(), DiskError> {
    let is_sound = |key: &[u8], stored: &[u8]| Entry::check(xxh3_64(key), stored).is_ok();
    if is_sound(key, stored) {
        return Ok(());
    }
    let is_small =
        key.len() <= KEY_BYTES_MAX && stored.len() <= LEAF_VALUE_BYTES_MAX + TRAILER_BYTES;
    require(is_small, "a small value has a bad length")?;
    let mut pair = [key, stored].concat();
    for place in 0..pair.len() {
        for flipped in 1..=u8::MAX {
            pair[place] ^= flipped;
            if is_sound(&pair[..key.len()], &pair[key.len()..]) {
                return Ok(file.write_all_at(&pair, start)?);
            }
            pair[place] ^= flipped;
        }
    }
    Err(damaged("a small value doesn't match its checksum"))
}
