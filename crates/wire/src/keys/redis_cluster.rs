//! How Redis Cluster places keys. Huddle has its own slots, but the same tags.

use memchr::memchr;

/// The number of Redis Cluster's slots.
pub const REDIS_SLOTS: u16 = 16_384;

/// The part of a key that Redis Cluster hashes: what is in its first braces, or else all of it.
pub fn tag(key: &[u8]) -> &[u8] {
    in_braces(key).unwrap_or(key)
}

/// What is in a key's first braces, unless that is nothing.
#[inline]
pub(crate) fn in_braces(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}

/// A key's slot in Redis Cluster.
pub fn redis_slot(key: &[u8]) -> u16 {
    crc16::State::<crc16::XMODEM>::calculate(tag(key)) % REDIS_SLOTS
}
