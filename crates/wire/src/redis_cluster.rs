//! How Redis Cluster places keys. It decides nothing in Huddle, but its clients and captures follow it.

/// The number of Redis Cluster's slots.
pub const REDIS_SLOTS: u16 = 16_384;

/// The part of a key that Redis Cluster hashes: what is in its first braces, or else all of it.
pub fn tag(key: &[u8]) -> &[u8] {
    let in_braces = || {
        let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
        Some(&rest[..rest.iter().position(|&byte| byte == b'}')?])
    };
    in_braces().filter(|tag| !tag.is_empty()).unwrap_or(key)
}

/// A key's slot in Redis Cluster.
pub fn redis_slot(key: &[u8]) -> u16 {
    crc16::State::<crc16::XMODEM>::calculate(tag(key)) % REDIS_SLOTS
}
