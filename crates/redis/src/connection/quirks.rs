//! Two client libraries that would take one of Huddle's errors for something else.
//!
//! Redis has no such errors: its faults break the connection, and both libraries raise for that. Neither says who it is.
//!
//! - django-redis's `incr` takes any error from its script for a number that is too large. It then sends `GET` and
//!   `SET`, and so overwrites other clients' increments. django-valkey has copied it.
//! - phpredis takes a scan that fails for one that is complete. Its release 5 also reads only one byte of the error,
//!   so that each later command gets an earlier one's reply. Its `RedisCluster` sends `DISCARD` after a failed `EXEC`,
//!   and reads only one byte of that one's error too.
//! - It also takes any reply to `EXEC` for the head of an array. In a pipeline it then gives an empty one. Alone, its
//!   release 5 waits for the elements in vain, and comes back in database 0. It raises for an array of errors.
//!
//! Invariant: a connection is broken only for a command that was sent alone, so no other reply is lost.

use std::sync::LazyLock;

use bytes::Bytes;
use huddle_commands::words::is;
use huddle_commands::{Error, Reply};
use huddle_wire::limits::KEY_BYTES_MAX;

use crate::failure::Failure;
use crate::session::Session;
use crate::table::{Action, Own, Spec};

/// No `incr` of django-redis is longer. Derived: its key, and ample room for the rest.
pub const INCREMENT_BYTES_MAX: usize = KEY_BYTES_MAX + 1024;
/// The first release that has a timeout by default.
const RESENDING_REDIS_PY_MIN: u32 = 8;
/// A cursor that means a scan's start, where 0 would mean its end. It is exact even as a double.
const START_AGAIN: &str = "9007199254740991";
/// It follows the cursor of a page that stands for an error. A client that keeps cursors as text sends it back, one
/// that wants an integer raises, and `atol` drops it. To JavaScript it must still be the same number.
const MARK: &[u8] = b".0";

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

/// What a connection has shown of its client.
#[derive(Default)]
pub(super) struct Quirks {
    awaited: Awaited,
    /// Whether it has sent the `ECHO` with which phpredis tries a connection from its pool.
    is_phpredis: bool,
    /// Whether its last `MULTI` may have been phpredis's, outside a pipeline. That awaits each `QUEUED`, unlike Jedis.
    is_stepwise: bool,
    /// Whether its last command was an `EXEC` that failed, and may have been a `RedisCluster`'s.
    has_exec_failed: bool,
    cursors: Cursors,
    /// What it has said of itself, even if its user may not say that.
    is_redis_py: bool,
    major_version: u32,
}

/// What the only command that awaits its reply may be.
#[derive(Default)]
pub(super) enum Awaited {
    #[default]
    Other,
    Increment,
    /// With its cursor.
    Scan(Bytes),
    ClusterExec,
    /// With the number of its commands. Unlike the others, it may be in a pipeline.
    Exec(u32),
    DiscardAfterFailure,
}

/// What the client does with a cursor that ends in [`MARK`].
#[derive(Default)]
enum Cursors {
    #[default]
    Unknown,
    /// It has been given this one, with the mark.
    Asked(Bytes),
    KeepsMark,
    /// As phpredis, node-redis 4 and `redis-cli` do, which come back with their database and user, or not at all.
    DropsMark,
}

pub(super) enum Telling {
    Reply(Reply),
    Break,
}

impl Quirks {
    /// It also turns a cursor that [`Self::tell`] gave back into the one that it stands for. `is_first` says that
    /// nothing else was sent with the command.
    #[inline]
    pub fn examine(
        &mut self,
        (spec, name): (Option<&Spec>, &[u8]),
        words: &mut [Bytes],
        session: &Session,
        is_alone: bool,
        is_first: bool,
    ) -> Awaited {
        let has_exec_failed = std::mem::take(&mut self.has_exec_failed);
        let Some(spec) = spec else { return Awaited::Other };
        let is_increment = |text: &Bytes| INCREMENTS.iter().flatten().any(|it| text == it);
        let may_be_phpredis = || {
            is_alone
                && is_first
                && session.settings.may_be_phpredis()
                && name.iter().all(u8::is_ascii_uppercase)
        };
        self.is_stepwise = self.is_stepwise && is_alone && is_first;
        match spec.action {
            Action::Own(Own::Echo)
                if words.first().is_some_and(|it| it.starts_with(b"phpredis:")) =>
            {
                self.is_phpredis = !session.is_in_cluster_mode();
            }
            Action::Own(Own::Multi) => self.is_stepwise = may_be_phpredis(),
            Action::Own(Own::Exec)
                if self.is_phpredis
                    || self.is_stepwise
                        && may_be_phpredis()
                        && session.settings.database != Some(Default::default()) =>
            {
                return Awaited::Exec(session.queued_commands() as u32);
            }
            Action::Own(Own::Exec) if session.is_in_cluster_mode() && may_be_phpredis() => {
                return Awaited::ClusterExec;
            }
            Action::Own(Own::Discard) if has_exec_failed => return Awaited::DiscardAfterFailure,
            // Even if its user may not run this, it shows that the client is another.
            Action::Own(Own::Client) if words.first().is_some_and(|verb| is(verb, "setinfo")) => {
                self.cursors = Cursors::KeepsMark;
                self.note_library(&words[1..]);
            }
            Action::Eval { is_digest: false }
                if is_alone
                    && session.reads_at_once()
                    && words.first().is_some_and(is_increment) =>
            {
                return Awaited::Increment;
            }
            _ => {}
        }
        let Some(cursor) = spec.cursor_place().and_then(|place| words.get_mut(place)) else {
            return Awaited::Other;
        };
        self.take_back(cursor);
        match session.reads_at_once() && may_be_phpredis() {
            true if cursor == "0" => Awaited::Scan(START_AGAIN.into()),
            true => Awaited::Scan(Bytes::copy_from_slice(cursor)),
            false => Awaited::Other,
        }
    }

    fn note_library(&mut self, words: &[Bytes]) {
        match words {
            [field, name] if is(field, "lib-name") => {
                self.is_redis_py = name.starts_with(b"redis-py");
            }
            [field, version] if is(field, "lib-ver") => {
                let major = str::from_utf8(version).ok().and_then(|it| it.split('.').next());
                self.major_version = major.and_then(|it| it.parse().ok()).unwrap_or(0);
            }
            _ => {}
        }
    }

    pub fn resends(&self) -> bool {
        self.is_redis_py && self.major_version >= RESENDING_REDIS_PY_MIN
    }

    fn take_back(&mut self, cursor: &mut Bytes) {
        if let Some(number) = cursor.strip_suffix(MARK) {
            (*cursor, self.cursors) = (cursor.slice_ref(number), Cursors::KeepsMark);
        } else if matches!(&self.cursors, Cursors::Asked(number) if number == cursor) {
            self.cursors = Cursors::DropsMark;
        }
        if cursor == START_AGAIN {
            *cursor = "0".into();
        }
    }

    /// Another command has been queued.
    pub fn expect(&mut self, awaited: Awaited) {
        self.awaited = awaited;
    }

    /// A command with more behind it isn't phpredis's.
    pub fn note_backlog(&mut self) {
        if !matches!(self.awaited, Awaited::Increment) {
            self.awaited = Awaited::Other;
        }
    }

    /// What to do in place of giving `reply`.
    #[inline]
    pub fn tell(&mut self, reply: Reply) -> Telling {
        let is_redis =
            |error: &Error| ERRORS_OF_REDIS.iter().any(|it| error.to_string().starts_with(it));
        match (std::mem::take(&mut self.awaited), &reply) {
            (Awaited::Increment, Reply::Error(error)) if !is_redis(error) => Telling::Break,
            (Awaited::ClusterExec, Reply::Error(_)) => {
                self.has_exec_failed = true;
                Telling::Reply(reply)
            }
            (Awaited::DiscardAfterFailure, _) => Telling::Reply(Reply::OK),
            (Awaited::Scan(cursor), Reply::Error(Error::Other(error)))
                if Failure::of(error).is_some() =>
            {
                self.tell_failed_scan(cursor, reply)
            }
            _ => Telling::Reply(reply),
        }
    }

    /// A broken connection might cost another client its database, user or watch, or end it for good. So it first
    /// finds out which client this is, by an empty page that leads to the same place.
    fn tell_failed_scan(&mut self, cursor: Bytes, error: Reply) -> Telling {
        match self.cursors {
            Cursors::KeepsMark => Telling::Reply(error),
            Cursors::DropsMark => Telling::Break,
            _ => {
                let marked = Reply::bulk([&cursor, MARK].concat());
                self.cursors = Cursors::Asked(cursor);
                Telling::Reply(Reply::Array(vec![marked, Reply::Array(Vec::new())]))
            }
        }
    }
}

/// In place of a failed `EXEC`'s error, one for each of its commands. Only the first has more than a word.
pub(super) fn for_each_command(error: Error, commands: u32) -> Reply {
    let word = error.to_string().split(' ').next().unwrap_or_default().to_owned();
    let errors = [error].into_iter().chain(std::iter::repeat(word.into()));
    Reply::Array(errors.take(commands as usize).map(Reply::Error).collect())
}
