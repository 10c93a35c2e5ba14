//! Tells a short record of the log that a crash has torn from one that reached the disk whole.
//!
//! It was written over zeroes, so a torn one has a blank sector or a blank end. `journal/one-sync.md` has the limits.

/// Only a record up to this size is sure to be written over zeroes. Guessed: for a larger one, writing every byte
/// twice would cost more.
pub(crate) const SMALL_APPEND_BYTES_MAX: usize = 16 << 10;
/// The least that a disk writes whole.
const SECTOR_BYTES: usize = 512;
/// The engine's record begins with its length, in so many bytes, most significant first.
const LENGTH_BYTES: usize = 7;
/// It ends with a checksum.
const CHECKSUM_BYTES: usize = 4;

/// Whether all of the short record has reached the disk, with which `bytes` begin, at `offset` in their file.
pub(crate) fn is_whole(bytes: &[u8], offset: usize) -> bool {
    let length = bytes.iter().take(LENGTH_BYTES).fold(0, |sum, &it| sum << 8 | usize::from(it));
    let is_short = (LENGTH_BYTES + CHECKSUM_BYTES..=SMALL_APPEND_BYTES_MAX).contains(&length);
    let Some(record) = bytes.get(..length).filter(|_| is_short) else { return false };
    let (first, rest) = record.split_at(length.min(SECTOR_BYTES - offset % SECTOR_BYTES));
    !rest.chunks(SECTOR_BYTES).chain([first, &record[length - CHECKSUM_BYTES..]]).any(is_blank)
}

/// Whether these bytes might fill a sector with zeroes, wherever they lie.
pub(crate) fn may_blank_a_sector(bytes: &[u8]) -> bool {
    bytes.chunks_exact(SECTOR_BYTES / 2).any(is_blank)
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
