//! `redis.call` and `redis.pcall`: a script's commands, run on its draft of one item.
//!
//! They are parsed, run and answered by the code that a client's commands go through, so they mean the
//! same. Invariant: once a script has passed a limit of Huddle's own, nothing that it did is kept,
//! even if it catches the error.

use std::cell::{Cell, RefCell};

use bytes::{Buf, Bytes};
use huddle_base::UnixMillis;
use huddle_client::Operation;
use huddle_item::Draft;
use mlua::{Error, Function, Lua, MultiValue, Table, Value};
use typed_arena::Arena;

use super::runners::{Ending, Item, Notes};
use crate::command::words::{echoed, name_if_unknown};
use crate::command::{self, Action, Refusal, Spec};
use crate::reply_format::TOO_MANY_REPEATS;
use crate::resp::{Outbox, Reply, Words};
use crate::step::Access;
use crate::work::strings_of;

/// What the operations of one script may take. The draft borrows them, so all are kept. Guessed.
const OPERATIONS_BYTES_MAX: usize = 64 << 20;

/// The most that one script is noted to lack. Guessed.
const LACKS_MAX: usize = 8;

const STOPPED: &str = "ERR the script has been stopped";

/// A command's error, on its way through Lua.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Raised(Refusal);

/// One script's commands so far.
pub struct Calls<'a> {
    item: Option<&'a Item>,
    draft: RefCell<Option<Draft<'a>>>,
    may_write: bool,
    operations: &'a Arena<Operation>,
    operation_bytes: Cell<usize>,
    /// Lua's `string.format`, which prints numbers as Redis does.
    format: Function,
    /// Why the script is over, whatever it goes on to do.
    ending: RefCell<Option<Ending>>,
    /// A command or a name that Redis may have. If the script fails after that, Redis's might not have.
    lack: RefCell<Option<String>>,
    notes: &'a RefCell<Notes>,
}

impl<'a> Calls<'a> {
    pub fn new(
        lua: &Lua,
        item: Option<&'a Item>,
        may_write: bool,
        operations: &'a Arena<Operation>,
        notes: &'a RefCell<Notes>,
    ) -> mlua::Result<Self> {
        Ok(Self {
            item,
            draft: item.map(|item| item.scratch.draft()).into(),
            may_write,
            operations,
            operation_bytes: Cell::new(0),
            format: lua.globals().get::<Table>("string")?.get("format")?,
            ending: RefCell::default(),
            lack: RefCell::default(),
            notes,
        })
    }

    pub fn has_written(&self) -> bool {
        self.draft.borrow().as_ref().is_some_and(Draft::is_changed)
    }

    /// What the script has made of its item, unless that must be dropped.
    pub fn finish(self, has_failed: bool) -> Result<Option<Draft<'a>>, Ending> {
        match (self.ending.take(), self.lack.take().filter(|_| has_failed)) {
            (Some(ending), _) => Err(ending),
            (None, Some(lack)) => Err(Ending::Stopped(format!(
                "ERR unknown {lack}, used by a script, which changed nothing"
            ))),
            (None, None) => Ok(self.draft.take()),
        }
    }

    /// The script has looked for a library, or a part of one, that Huddle doesn't have.
    pub fn note_lacking_name(&self, name: &[u8]) {
        self.note_lack("name", name, &format!("eval|{}", echoed(name)));
    }

    /// `what` is its kind.
    fn note_lack(&self, what: &str, name: &[u8], counted_as: &str) {
        self.lack.replace(Some(format!("{what} '{}'", echoed(name))));
        self.count(counted_as);
    }

    fn count(&self, name: &str) {
        let lacks = &mut self.notes.borrow_mut().lacks;
        if lacks.len() < LACKS_MAX {
            lacks.insert(name.to_ascii_lowercase());
        }
    }

    pub fn call(&self, lua: &Lua, words: MultiValue) -> mlua::Result<Value> {
        self.try_call(lua, words)?.map_err(|error| Error::external(Raised(error)))
    }

    pub fn protected_call(&self, lua: &Lua, words: MultiValue) -> mlua::Result<Value> {
        match self.try_call(lua, words)? {
            Ok(value) => Ok(value),
            // Going on would be wasted.
            Err(error) if self.ending.borrow().is_some() => Err(Error::external(Raised(error))),
            Err(error) => lua.create_table_from([("err", error)]).map(Value::Table),
        }
    }

    fn try_call(&self, lua: &Lua, values: MultiValue) -> mlua::Result<Result<Value, Refusal>> {
        let (mut words, mut outbox, mut word_bytes) = (Words::new(), Outbox::default(), 0);
        for value in values {
            let text = match value {
                Value::String(text) => text,
                Value::Integer(_) | Value::Number(_) => self.format.call(("%.17g", value))?,
                _ => {
                    return Ok(Err(
                        "ERR Lua redis lib command arguments must be strings or integers".into(),
                    ));
                }
            };
            // One string may be passed thousands of times, and Lua counts it once.
            word_bytes += text.as_bytes().len();
            if word_bytes > OPERATIONS_BYTES_MAX {
                return Ok(Err(self.stop("ERR a command's arguments are too large".into())));
            }
            words.push(Bytes::copy_from_slice(&text.as_bytes()));
        }
        if let Err(error) = self.run(words, &mut outbox) {
            if let Some(name) = name_if_unknown(&error) {
                self.note_lack("command", name.as_bytes(), &name);
            }
            return Ok(Err(error));
        }
        let mut reply = outbox.copy_to_bytes(outbox.remaining());
        match &reply[..] {
            [b'-', error @ .., _, _] if error == TOO_MANY_REPEATS.as_bytes() => {
                Ok(Err(self.stop(TOO_MANY_REPEATS.into())))
            }
            [b'-', error @ .., _, _] => Ok(Err(String::from_utf8_lossy(error).into())),
            _ => take_reply(lua, &mut reply).map(Ok),
        }
    }

    fn run(&self, mut words: Words, outbox: &mut Outbox) -> Result<(), Refusal> {
        if words.is_empty() {
            return Err("ERR Please specify at least one argument for this redis lib call".into());
        }
        let name = words.remove(0);
        let Some(spec) = Spec::find(&name) else {
            self.note_lack("command", &name, &echoed(&name));
            return Err("ERR Unknown Redis command called from script".into());
        };
        if !spec.takes(words.len() + 1) {
            return Err("ERR Wrong number of args calling Redis command from script".into());
        }
        if spec.flag == "write" && !self.may_write {
            return Err("ERR Write commands are not allowed from read-only scripts.".into());
        }
        match (spec.action, self.item) {
            (Action::Access(parse), _) if !spec.name.starts_with("huddle.") => {
                self.access(&parse(words)?, outbox)?
            }
            (_, Some(item)) if spec.name == "time" => self.time(item).write(outbox),
            (Action::Answer(answer), _) => answer(&words)?.write(outbox),
            _ => {
                self.count(&format!("eval|{}", spec.name));
                return Err(
                    self.stop(format!("ERR Huddle doesn't allow '{}' in a script", spec.name))
                );
            }
        }
        Ok(())
    }

    /// `TIME` by the clock that the item's expiry goes by.
    fn time(&self, item: &Item) -> Reply {
        let UnixMillis(millis) =
            self.draft.borrow_mut().as_mut().expect("it has an item").show_time();
        let parts = [millis / 1000, millis % 1000 * 1000 + i64::from(item.micros)];
        Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into())
    }

    fn access(&self, access: &Access, outbox: &mut Outbox) -> Result<(), Refusal> {
        command::check_limits(access).map_err(|error| self.stop(error))?;
        if self.ending.borrow().is_none()
            && self.item.is_some_and(|item| access.keys().any(|key| item.key == key))
        {
            self.notes.borrow_mut().has_touched_key = true;
        }
        if let Some(key) = access.keys().find(|&key| self.item.is_none_or(|it| it.key != key)) {
            self.ending.borrow_mut().get_or_insert(Ending::Wants(key.clone()));
            return Err(STOPPED.into());
        }
        let mut draft = self.draft.borrow_mut();
        let draft = draft.as_mut().expect("the command has a key, and it is the item's");
        draft.renew_allowance();
        let mut values = Vec::new();
        for operation in access.operations() {
            self.operation_bytes.update(|bytes| bytes + held_bytes(&operation));
            if self.operation_bytes.get() > OPERATIONS_BYTES_MAX {
                return Err(self.stop("ERR a script's commands are too many or too large".into()));
            }
            match draft.run(self.operations.alloc(operation)) {
                huddle_client::Value::Error(limit) if limit.is_own_limit() => {
                    return Err(self.stop(limit.to_string()));
                }
                value => values.push(value),
            }
        }
        access.reply(values, outbox);
        Ok(())
    }

    /// Ends the script, whatever it goes on to do. Returns the error to raise in it.
    pub fn stop(&self, error: Refusal) -> Refusal {
        let ending = Ending::Stopped(format!("{error}; the script changed nothing"));
        self.ending.borrow_mut().get_or_insert(ending);
        STOPPED.into()
    }
}

/// Each of an operation's strings has a handle and an allocation, which its size counts as four bytes.
fn held_bytes(operation: &Operation) -> usize {
    let strings = strings_of(operation).max(1);
    size_of::<Operation>() + operation.size_bytes() + strings * 2 * size_of::<Bytes>()
}

/// Converts the first of the RESP2 replies that an outbox has written.
fn take_reply(lua: &Lua, replies: &mut Bytes) -> mlua::Result<Value> {
    let line_bytes = replies.iter().position(|&byte| byte == b'\n').expect("each line is ended");
    let line = replies.split_to(line_bytes + 1);
    let text = String::from_utf8_lossy(&line[1..line_bytes - 1]);
    Ok(match (line[0], text.parse::<i64>()) {
        (b':', Ok(number)) => Value::Number(number as f64),
        (b'$', Ok(length @ 0..)) => {
            let string = replies.split_to(length as usize + 2);
            Value::String(lua.create_string(&string[..length as usize])?)
        }
        (b'*', Ok(length @ 0..)) => {
            let table = lua.create_table_with_capacity(length as usize, 0)?;
            (1..=length).try_for_each(|index| table.raw_set(index, take_reply(lua, replies)?))?;
            Value::Table(table)
        }
        (b'+', _) => Value::Table(lua.create_table_from([("ok", text)])?),
        (b'-', _) => Value::Table(lua.create_table_from([("err", text)])?),
        _ => Value::Boolean(false),
    })
}
