//! Knows django-redis's `incr`, which must not be told that it failed.
//!
//! It takes any error from its script for a number that is too large. It then sends `GET` and `SET`,
//! and so overwrites other clients' increments. It does raise an error if its connection breaks, which
//! is how a fault of Redis would show. It doesn't say who it is, so only its scripts tell.

use bytes::Bytes;

use crate::command::words::is;

/// Byte for byte as in its releases 4.12 to 7.0. Another client may resend on a broken connection, and
/// must get its error, so the indentation counts.
const SCRIPTS: [&str; 2] = [
    "
                    local exists = redis.call('EXISTS', KEYS[1])
                    if (exists == 1) then
                        return redis.call('INCRBY', KEYS[1], ARGV[1])
                    else return false end
                    ",
    "
                    return redis.call('INCRBY', KEYS[1], ARGV[1])
                    ",
];

/// Whether the command is its `incr` or `decr`.
pub fn is_increment(name: &[u8], arguments: &[Bytes]) -> bool {
    is(name, "eval") && arguments.first().is_some_and(|text| SCRIPTS.iter().any(|it| text == it))
}

/// Whether the reply is an error that Redis wouldn't give.
pub fn would_misread(reply: &[u8]) -> bool {
    ["-UNKNOWN ", "-UNAVAILABLE ", "-FULL "].iter().any(|word| reply.starts_with(word.as_bytes()))
}
