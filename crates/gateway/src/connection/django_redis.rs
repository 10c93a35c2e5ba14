//! Knows django-redis's `incr`, which must not be told that it failed. django-valkey has copied it.
//!
//! It takes any error from its script for a number that is too large. It then sends `GET` and `SET`,
//! and so overwrites other clients' increments. It does raise an error if its connection breaks, which
//! is how a fault of Redis would show. It doesn't say who it is, so only its scripts tell.

use std::sync::LazyLock;

use bytes::Bytes;
use huddle_wire::limits::KEY_BYTES_MAX;

use crate::command::words::is;

/// No such command is longer. Derived: its key, and ample room for the rest.
pub const INCREMENT_BYTES_MAX: usize = KEY_BYTES_MAX + 1024;

/// Byte for byte as in django-redis 4.12 to 7.0, django-valkey 0.1 and 0.2, and that package's 0.3 and 0.4.
/// Another client may resend on a broken connection, and must get its error, so the indentation counts.
static SCRIPTS: LazyLock<[[String; 2]; 3]> = LazyLock::new(|| {
    [("redis", 20), ("server", 20), ("server", 12)].map(|(library, indentation)| {
        let line = format!("\n{}", " ".repeat(indentation));
        let increment = format!("return {library}.call('INCRBY', KEYS[1], ARGV[1])");
        let if_it_exists = format!(
            "local exists = {library}.call('EXISTS', KEYS[1]){line}if (exists == 1) then\
             {line}    {increment}{line}else return false end"
        );
        [if_it_exists, increment].map(|body| format!("{line}{body}{line}"))
    })
});

/// Its fallback is meant for the first two. The others fail the fallback too.
const ERRORS_OF_REDIS: [&str; 4] =
    ["-ERR value is not an integer", "-ERR increment or decrement", "-WRONGTYPE ", "-NOAUTH "];

/// Whether the command is its `incr` or `decr`.
pub fn is_increment(name: &[u8], arguments: &[Bytes]) -> bool {
    is(name, "eval")
        && arguments.first().is_some_and(|text| SCRIPTS.iter().flatten().any(|it| text == it))
}

/// Whether the reply is an error that Redis wouldn't give.
pub fn would_misread(reply: &[u8]) -> bool {
    reply.starts_with(b"-") && !ERRORS_OF_REDIS.iter().any(|it| reply.starts_with(it.as_bytes()))
}
