//! How a value is stored with its checksum. This is a disk format, which `file` and `inspect` share.

use twox_hash::XxHash3_64;

use crate::error::{damaged, require};
use crate::{DiskError, KEY_BYTES_MAX};

/// Longer and higher than any caller's key, so it ends every scan.
pub(super) const SUMMARY_KEY: &[u8] = &[0xff; KEY_BYTES_MAX + 1];
pub(super) const CHECKSUM_BYTES: usize = 8;

/// A stored value and its checksum, not compared.
pub(super) fn split(stored: &[u8]) -> Result<(&[u8], u64), DiskError> {
    let (value, checksum) =
        stored.split_last_chunk().ok_or_else(|| damaged("a value has no checksum"))?;
    Ok((value, u64::from_le_bytes(*checksum)))
}

/// A stored value and its checksum, if they agree.
pub(super) fn checked(key_hash: u64, stored: &[u8]) -> Result<(&[u8], u64), DiskError> {
    let (value, expected) = split(stored)?;
    require(checksum(key_hash, value) == expected, "a value doesn't match its checksum")?;
    Ok((value, expected))
}

/// The same XXH3 as elsewhere, from a library that picks its vector instructions at run time.
pub(super) fn checksum(key_hash: u64, value: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(key_hash, value)
}
