//! `redis.call` and `redis.pcall`: a script's commands, run on its overlay.
//!
//! They go through the rows and functions that a client's commands do, so they mean the same.
//! Invariant: once a script has passed a limit of Huddle's own, nothing that it did is kept, even if it
//! catches the error.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::words::{echoed, integer, is};
use huddle_commands::{Command, Error, KeyPlaces, Reply, Row, doubles};
use huddle_wire::keyspace::Database;
use mlua::{Lua, MultiValue, Value};

use super::errors::raise;

use super::replies::{number_of, value_of};
use crate::overlay::Overlay;
use crate::work::Script;

/// The most that one command's words may take. Guessed.
const WORD_BYTES_MAX: usize = 64 << 20;
/// The most that one script is noted to lack. Guessed.
const LACKS_MAX: usize = 8;

/// What a script may call that touches no key.
const KEYLESS: &str = "time ping echo select";
/// What Redis doesn't let a script call either.
const NOT_IN_SCRIPTS: &str = "multi exec discard watch unwatch auth hello reset quit client config monitor \
    eval evalsha eval_ro evalsha_ro script function role acl subscribe psubscribe ssubscribe unsubscribe \
    punsubscribe sunsubscribe";
/// What a gateway has, but can't do at a script's instant. So are Huddle's own commands.
const REFUSED: &str = "scan keys dbsize flushdb flushall info command cluster readonly readwrite asking slowlog \
    publish spublish pubsub";

const NO_WORDS: &str = "ERR Please specify at least one argument for this redis lib call";
const WRONG_ARITY: &str = "ERR Wrong number of args calling Redis command from script";
const STOPPED: &str = "ERR the script has been stopped";

/// One script's commands so far.
pub struct Calls<'a, 'b>(RefCell<State<'a, 'b>>);

struct State<'a, 'b> {
    overlay: &'a mut Overlay<'b>,
    database: Database,
    script: &'a Script,
    may_write: bool,
    has_written: bool,
    is_resp3: bool,
    /// What `TIME` adds to the overlay's time, which is in whole milliseconds.
    micros: u16,
    /// Why the script is over, whatever it goes on to do.
    stop: Option<Error>,
    /// A command or a name that Redis may have. If the script fails after that, Redis's might not have.
    lack: Option<String>,
    counted: &'a mut BTreeSet<String>,
}

impl<'a, 'b> Calls<'a, 'b> {
    pub fn new(
        overlay: &'a mut Overlay<'b>,
        script: &'a Script,
        may_write: bool,
        micros: u16,
        counted: &'a mut BTreeSet<String>,
    ) -> Self {
        let (has_written, is_resp3, stop, lack) = Default::default();
        Self(
            State {
                overlay,
                database: script.database,
                script,
                may_write,
                has_written,
                is_resp3,
                micros,
                stop,
                lack,
                counted,
            }
            .into(),
        )
    }

    pub fn has_written(&self) -> bool {
        self.0.borrow().has_written
    }

    pub fn is_resp3(&self) -> bool {
        self.0.borrow().is_resp3
    }

    /// An error means that what the script did must be dropped.
    pub fn finish(self, has_failed: bool) -> Result<(), Error> {
        let State { overlay, stop, lack, .. } = self.0.into_inner();
        overlay.keys.end_script();
        let lack = lack.filter(|_| has_failed);
        let lack = lack
            .map(|it| format!("ERR unknown {it}, used by a script, which changed nothing").into());
        stop.or(lack).map_or(Ok(()), Err)
    }

    /// The script has looked for a part of a library that Huddle doesn't have.
    pub fn note_lacking_name(&self, name: &[u8]) {
        self.0.borrow_mut().note_lack("name", name, &format!("eval|{}", echoed(name)));
    }

    /// Ends the script, whatever it goes on to do.
    pub fn stop(&self, error: String) {
        self.0.borrow_mut().stop(error.into());
    }

    pub fn call(&self, lua: &Lua, values: MultiValue) -> mlua::Result<Value> {
        let reply = self.0.borrow_mut().call(values).map_err(raise)?;
        value_of(lua, reply, self.is_resp3())
    }

    pub fn protected_call(&self, lua: &Lua, values: MultiValue) -> mlua::Result<Value> {
        let result = self.0.borrow_mut().call(values);
        // Going on would be wasted.
        if self.0.borrow().stop.is_some() {
            return Err(raise(STOPPED));
        }
        value_of(lua, result.into(), self.is_resp3())
    }

    /// `redis.acl_check_cmd`
    pub fn is_allowed(&self, values: MultiValue) -> mlua::Result<bool> {
        let words = self.0.borrow_mut().words_of(values).map_err(raise)?;
        let (name, words) = words.split_first().ok_or_else(|| raise(NO_WORDS))?;
        if !is_known(name) {
            return Err(raise("ERR Invalid command passed to redis.acl_check_cmd()"));
        }
        let (lower, row) = (echoed(name).to_ascii_lowercase(), huddle_commands::find(name));
        Ok(self.0.borrow().check_access(&lower, row, words).is_ok())
    }

    /// `redis.setresp`
    pub fn set_protocol(&self, lua: &Lua, mut values: MultiValue) -> mlua::Result<()> {
        let version = values.pop_front().filter(|_| values.is_empty());
        let version = version.ok_or_else(|| raise("ERR redis.setresp() requires one argument."))?;
        self.0.borrow_mut().is_resp3 = match lua.coerce_number(version)?.map(|it| it as i32) {
            Some(version @ (2 | 3)) => version == 3,
            _ => return Err(raise("ERR RESP version must be 2 or 3.")),
        };
        Ok(())
    }
}

impl State<'_, '_> {
    fn call(&mut self, values: MultiValue) -> Result<Reply, Error> {
        if self.stop.is_some() {
            return Err(STOPPED.into());
        }
        let mut words = self.words_of(values)?;
        if words.is_empty() {
            return Err(NO_WORDS.into());
        }
        let name = words.remove(0);
        let Some(row) = huddle_commands::find(&name) else {
            return self.call_keyless(&name, &words);
        };
        if !row.takes(words.len() + 1) {
            return Err(WRONG_ARITY.into());
        }
        if row.writes && !self.may_write {
            return Err("ERR Write commands are not allowed from read-only scripts.".into());
        }
        self.check_access(row.name, Some(row), &words)?;
        let verb = words
            .first()
            .filter(|_| row.keys == KeyPlaces::Second)
            .map(|it| format!("{}|{}", row.name, echoed(it)));
        let command = match Command::new(row, self.database, words) {
            Err(limit @ Error::Limit(_)) => return Err(self.stop(limit)),
            Err(error) if let Some(verb) = verb => {
                self.note_lack("command", verb.as_bytes(), &verb);
                return Err(error);
            }
            command => command?,
        };
        self.overlay.keys.renew_allowance();
        match self.overlay.execute(&command).map_err(|limit| self.stop(limit))? {
            Reply::Error(error) => Err(error),
            reply => {
                self.has_written |= row.writes;
                Ok(reply)
            }
        }
    }

    fn check_access(&self, name: &str, row: Option<&Row>, words: &[Bytes]) -> Result<(), Error> {
        let Some(access) = &self.script.access else { return Ok(()) };
        access.check_command(name)?;
        row.map_or(Ok(()), |row| {
            access.check_keys(
                row.keys.among(words).map(|it| &words[it]),
                row.needs_right_to_write(words),
            )
        })
    }

    fn words_of(&mut self, values: MultiValue) -> Result<Vec<Bytes>, Error> {
        let (mut words, mut word_bytes) = (Vec::with_capacity(values.len()), 0);
        for value in values {
            words.push(match (&value, number_of(&value)) {
                (Value::String(text), _) => Bytes::copy_from_slice(&text.as_bytes()),
                (_, Some(number)) => doubles::text(number + 0.0).into(),
                _ => {
                    return Err(
                        "ERR Lua redis lib command arguments must be strings or integers".into()
                    );
                }
            });
            // One string may be passed thousands of times, and Lua counts it once.
            word_bytes += words.last().map_or(0, Bytes::len);
            if word_bytes > WORD_BYTES_MAX {
                return Err(self.stop("ERR a command's arguments are too large".into()));
            }
        }
        Ok(words)
    }

    fn call_keyless(&mut self, name: &[u8], words: &[Bytes]) -> Result<Reply, Error> {
        let lower = echoed(name).to_ascii_lowercase();
        if is_among(name, KEYLESS) {
            self.check_access(&lower, None, words)?;
        }
        match (&lower[..], words) {
            ("time", []) => {
                let UnixMillis(millis) = self.overlay.keys.show_time();
                let parts = [millis / 1000, millis % 1000 * 1000 + i64::from(self.micros)];
                Ok(Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into()))
            }
            ("ping", []) => Ok(Reply::status("PONG")),
            ("ping" | "echo", [word]) => Ok(Reply::Bulk(word.clone())),
            ("ping", _) => Err(Error::wrong_arity("ping")),
            ("select", [number]) => {
                let database = usize::try_from(integer(number)?).ok().and_then(Database::new);
                self.database = database.ok_or("ERR DB index is out of range")?;
                Ok(Reply::OK)
            }
            _ if is_among(name, KEYLESS) => Err(WRONG_ARITY.into()),
            _ if is_among(name, NOT_IN_SCRIPTS) => {
                Err("ERR This Redis command is not allowed from script".into())
            }
            _ if is_among(name, REFUSED) || lower.starts_with("huddle.") => {
                self.count(&format!("eval|{lower}"));
                Err(self.stop(format!("ERR Huddle doesn't allow '{lower}' in a script").into()))
            }
            _ => {
                self.note_lack("command", name, &lower);
                Err("ERR Unknown Redis command called from script".into())
            }
        }
    }

    /// `what` is its kind.
    fn note_lack(&mut self, what: &str, name: &[u8], counted_as: &str) {
        self.lack = Some(format!("{what} '{}'", echoed(name)));
        self.count(counted_as);
    }

    fn count(&mut self, name: &str) {
        if self.counted.len() < LACKS_MAX {
            self.counted.insert(name.to_ascii_lowercase());
        }
    }

    /// Returns the error to raise in the script.
    fn stop(&mut self, error: Error) -> Error {
        self.stop.get_or_insert_with(|| format!("{error}; the script changed nothing").into());
        STOPPED.into()
    }
}

/// Whether a script may call the command of this name. It then means what it does for a client.
pub fn may_call(name: &[u8]) -> bool {
    huddle_commands::find(name).is_some() || is_among(name, KEYLESS)
}

/// Whether a gateway has a command of this name.
pub fn is_known(name: &[u8]) -> bool {
    may_call(name) || [NOT_IN_SCRIPTS, REFUSED].iter().any(|names| is_among(name, names))
}

fn is_among(name: &[u8], names: &str) -> bool {
    names.split(' ').any(|known| is(name, known))
}
