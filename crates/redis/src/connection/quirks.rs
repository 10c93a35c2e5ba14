//! Two client libraries that would take one of Huddle's errors for something else.
//!
//! Redis has no such errors: its faults break the connection, and both libraries raise for that. Neither says who it is.
//!
//! - django-redis's `incr` takes any error from its script for a number that is too large. It then sends `GET` and
//!   `SET`, and so overwrites other clients' increments. django-valkey has copied it.
//! - phpredis takes a scan that fails for one that is complete. Its release 5 also reads only one byte of the error,
//!   so that each later command gets an earlier one's reply.
//!
//! Invariant: a connection is broken only for a command that was sent alone, so no other reply is lost.

use std::sync::LazyLock;

use bytes::Bytes;
use huddle_commands::{Error, Reply};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::KEY_BYTES_MAX;

use crate::failure::Failure;
use crate::session::Session;
use crate::table::Spec;

/// No `incr` of django-redis is longer. Derived: its key, and ample room for the rest.
pub const INCREMENT_BYTES_MAX: usize = KEY_BYTES_MAX + 1024;
/// A cursor that means a scan's start, where 0 would mean its end. It is exact even as a double.
const START_AGAIN: &str = "9007199254740991";

/// Byte for byte as in django-redis 4.12 to 7.0, django-valkey 0.1 and 0.2, and that package's 0.3 and 0.4.
/// Another client may resend on a broken connection, and must get its error, so the indentation counts.
static INCREMENTS: LazyLock<[[String; 2]; 3]> = LazyLock::new(|| {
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

/// django-redis's fallback is meant for the first two. The third fails the fallback too.
const ERRORS_OF_REDIS: [&str; 3] =
    ["ERR value is not an integer", "ERR increment or decrement", "WRONGTYPE "];

/// What the only command that awaits its reply may be.
pub(super) enum Quirk {
    None,
    Increment,
    /// With its cursor.
    Scan(Bytes),
}

pub(super) enum Telling {
    Reply(Reply),
    Break,
}

impl Quirk {
    /// It also turns [`START_AGAIN`] back into 0. `is_first` says that nothing else was sent with the command.
    #[inline]
    pub fn of(
        spec: Option<&Spec>,
        words: &mut [Bytes],
        session: &Session,
        is_alone: bool,
        is_first: bool,
    ) -> Self {
        let is_increment = |text: &Bytes| INCREMENTS.iter().flatten().any(|it| text == it);
        let cursor = match spec.map(|spec| spec.name) {
            Some("eval") if is_alone && words.first().is_some_and(is_increment) => {
                return Self::Increment;
            }
            Some("scan") => words.get_mut(0),
            Some("hscan" | "sscan") => words.get_mut(1),
            _ => None,
        };
        let Some(cursor) = cursor else { return Self::None };
        if cursor == START_AGAIN {
            *cursor = "0".into();
        }
        match is_alone && is_first && session.settings.may_be_phpredis() {
            true if cursor == "0" => Self::Scan(START_AGAIN.into()),
            true => Self::Scan(cursor.clone()),
            false => Self::None,
        }
    }

    /// A scan with more behind it isn't phpredis's.
    pub fn note_backlog(&mut self) {
        if let Self::Scan(_) = self {
            *self = Self::None;
        }
    }

    /// What to do in place of giving `reply`. A client that comes back on a new connection may have lost its
    /// database or its watch, so one that has either gets an empty page, and asks for the same place again.
    #[inline]
    pub fn tell(&mut self, reply: Reply, session: &Session) -> Telling {
        let is_redis =
            |error: &Error| ERRORS_OF_REDIS.iter().any(|it| error.to_string().starts_with(it));
        match (std::mem::replace(self, Self::None), &reply) {
            (Self::Increment, Reply::Error(error)) if !is_redis(error) => Telling::Break,
            (Self::Scan(cursor), Reply::Error(Error::Other(error)))
                if Failure::of(error).is_some() =>
            {
                if session.settings.database == Some(Database::default())
                    && session.watching.is_empty()
                {
                    return Telling::Break;
                }
                Telling::Reply(Reply::Array(vec![Reply::Bulk(cursor), Reply::Array(Vec::new())]))
            }
            _ => Telling::Reply(reply),
        }
    }
}
