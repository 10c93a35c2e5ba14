//! The sandbox that one script runs in, and how its result becomes a reply, as in Redis 7.
//!
//! Invariants: each run has a new Lua state, so nothing passes from one script to the next. Its memory
//! is bounded, and it reaches nothing but its item. Its time is bounded by `runner`.

use std::cell::RefCell;

use bytes::{Buf, Bytes};
use huddle_item::{Draft, Scratch, TimeUse};
use mlua::chunk::ChunkMode;
use mlua::{Error, Function, Lua, LuaOptions, MultiValue, StdLib, Table, Value};
use typed_arena::Arena;

use super::cache::sha1;
use super::calls::{Calls, Raised};
use super::runners::{Ending, Item, Notes, Ran, Script};
use super::{cjson, random};
use crate::handshake::{REDIS_VERSION, REDIS_VERSION_NUMBER};
use crate::resp::Outbox;

/// The most that Lua may allocate. Guessed: it fits the widest hash as a table.
const MEMORY_BYTES_MAX: usize = 64 << 20;
/// The longest reply. Guessed: it fits the widest hash.
pub const REPLY_BYTES_MAX: usize = 8 << 20;
/// How deep a reply's lists may be nested. Guessed.
const REPLY_DEPTH_MAX: usize = 256;
const CHUNK_NAME: &str = "@user_script";
const OUT_OF_MEMORY: &str = "not enough memory";
/// How `mlua` says that a call has more arguments than it can hold. Redis takes a few more.
const OUT_OF_STACK: &str = "out of Lua stack";
/// How Lua says that calls are nested too deeply. Our own frames count too, and near the limit an error
/// can't be looked at, so it might have been another limit's.
const TOO_DEEP: [&str; 2] = ["stack overflow", "error in error handling"];

/// Only says whether a script is valid.
pub fn compile(text: &[u8]) -> Ending {
    let valid = Ending::Replied { reply: Bytes::new(), changed: None };
    new_state()
        .map_err(stopped)
        .and_then(|lua| load(&lua, text).map(|_| valid))
        .unwrap_or_else(|it| it)
}

/// Runs a script, which may touch only `item`.
pub fn run(script: &Script, item: Option<&Item>) -> Ran {
    let notes = RefCell::default();
    let ending = try_run(script, item, &notes).unwrap_or_else(|ending| ending);
    Ran { ending, notes: notes.take() }
}

fn try_run(script: &Script, item: Option<&Item>, notes: &RefCell<Notes>) -> Result<Ending, Ending> {
    let lua = new_state().map_err(stopped)?;
    let (function, may_write) = load(&lua, &script.text)?;
    let operations = Arena::new();
    let calls = Calls::new(&lua, item, script.may_write && may_write, &operations, notes)
        .map_err(stopped)?;
    let result = lua.scope(|scope| {
        let redis = redis_table(&lua)?;
        redis.set("call", scope.create_function(|lua, words| calls.call(lua, words))?)?;
        redis
            .set("pcall", scope.create_function(|lua, words| calls.protected_call(lua, words))?)?;
        let note_lack = scope.create_function(|_, name: mlua::BString| {
            calls.note_lacking_name(&name);
            Ok(())
        })?;
        let note_error = scope.create_function(|_, error: Value| {
            if let Some(limit) = error.as_string().and_then(|it| own_limit(&it.to_string_lossy())) {
                calls.stop(limit);
            }
            Ok(())
        })?;
        prepare(&lua, script, redis, [note_lack, note_error])?.call::<(bool, Value)>(function)
    });
    let has_failed = match &result {
        // With nothing to drop, the script's own error says more than ours would.
        Ok((true, value)) => is_error_reply(value) && calls.has_written(),
        _ => true,
    };
    let draft = calls.finish(has_failed)?;
    notes.borrow_mut().time_use = draft.as_ref().map_or(TimeUse::None, Draft::time_use);
    let mut outbox = Outbox::default();
    outbox.protocol = script.protocol;
    match result.map_err(stopped)? {
        (true, value) => write_reply(&value, 0, &mut outbox).map_err(stopped)?,
        (false, error) => match text_of(&error) {
            error if own_limit(&error).is_some() => return Err(stopped(Error::runtime(error))),
            error => outbox.error(&error),
        },
    }
    let reply = outbox.copy_to_bytes(outbox.remaining());
    Ok(Ending::Replied { reply, changed: draft.as_ref().and_then(Scratch::changed_to) })
}

fn is_error_reply(value: &Value) -> bool {
    value.as_table().is_some_and(|table| matches!(table.raw_get("err"), Ok(Value::String(_))))
}

fn stopped(error: Error) -> Ending {
    let message = match error {
        Error::MemoryError(_) => OUT_OF_MEMORY.into(),
        other => innermost(&other),
    };
    let reason = own_limit(&message).unwrap_or_else(|| format!("ERR {message}"));
    Ending::Stopped(format!("{reason}; the script changed nothing"))
}

/// The limit of Huddle's own that an error inside Lua speaks of, if any. Redis would have gone on.
fn own_limit(message: &str) -> Option<String> {
    if message.contains(OUT_OF_MEMORY) {
        Some(format!("ERR a script may allocate at most {MEMORY_BYTES_MAX} bytes"))
    } else if message.contains(OUT_OF_STACK) {
        Some("ERR a call in a script may have at most about 7,900 arguments".into())
    } else if TOO_DEEP.iter().any(|it| message.contains(it)) {
        Some("ERR a script's calls are nested too deeply".into())
    } else {
        message.contains(cjson::BEYOND_LIMITS).then(|| format!("ERR {}", cjson::BEYOND_LIMITS))
    }
}

fn new_state() -> mlua::Result<Lua> {
    let lua = Lua::new_with(StdLib::TABLE | StdLib::STRING | StdLib::MATH, LuaOptions::new())?;
    lua.set_memory_limit(MEMORY_BYTES_MAX)?;
    Ok(lua)
}

/// The script as a function, and whether its `#!lua` line, if it has one, lets it write.
fn load(lua: &Lua, text: &[u8]) -> Result<(Function, bool), Ending> {
    let line_end = text.iter().position(|&byte| byte == b'\n').unwrap_or(text.len());
    let (shebang, code) = text.split_at(if text.starts_with(b"#!lua") { line_end } else { 0 });
    let may_write = !String::from_utf8_lossy(shebang).contains("no-writes");
    match lua.load(code).set_name(CHUNK_NAME).set_mode(ChunkMode::Text).into_function() {
        Ok(function) => Ok((function, may_write)),
        Err(Error::SyntaxError { message, .. }) => {
            Err(Ending::Invalid(format!("ERR Error compiling script (new function): {message}")))
        }
        Err(error) => Err(stopped(error)),
    }
}

/// Sets the globals, and returns the prelude's function.
fn prepare(
    lua: &Lua,
    script: &Script,
    redis: Table,
    [note_lack, note_error]: [Function; 2],
) -> mlua::Result<Function> {
    let globals = lua.globals();
    for (name, words) in [("KEYS", &script.keys), ("ARGV", &script.arguments)] {
        let words = words.iter().map(|word| mlua::BString::from(&word[..]));
        globals.set(name, lua.create_sequence_from(words)?)?;
    }
    // Valkey's name for it. Without that, django-valkey's `incr` would always overwrite its counter.
    globals.set("server", &redis)?;
    globals.set("redis", redis)?;
    globals.set("cjson", cjson::table(lua)?)?;
    random::install(lua, &globals.get("math")?, script.seed)?;
    let digest = script.digest.clone();
    let describe = lua.create_function(move |lua, error| describe(lua, &error, &digest))?;
    let (message_of, as_raised) =
        (lua.create_function(message_of)?, lua.create_function(as_raised)?);
    lua.load(include_str!("prelude.lua"))
        .set_name("=prelude")
        .call((message_of, as_raised, describe, note_lack, note_error))
}

/// All of `redis` that doesn't need the item.
fn redis_table(lua: &Lua) -> mlua::Result<Table> {
    let redis = lua.create_table()?;
    // Redis takes all but strings and numbers for the empty string, such as an absent value.
    let digest = |lua: &Lua, values: mlua::Variadic<Value>| match &values[..] {
        [value] => {
            Ok(lua.coerce_string(value.clone())?.map_or(sha1(b""), |it| sha1(&it.as_bytes())))
        }
        _ => Err(Error::runtime("wrong number of arguments")),
    };
    redis.set("sha1hex", lua.create_function(digest)?)?;
    let status = |lua: &Lua, text: mlua::BString| lua.create_table_from([("ok", text)]);
    redis.set("status_reply", lua.create_function(status)?)?;
    let error = |lua: &Lua, text: Value| {
        let text =
            text.as_string().map_or_else(|| text_of(&text).into(), |it| it.as_bytes().to_vec());
        let mut text = text.strip_prefix(b"-").unwrap_or(&text);
        let code: &[u8] = if text.contains(&b' ') { b"" } else { b"ERR " };
        while let [rest @ .., b'\r' | b'\n'] = text {
            text = rest;
        }
        lua.create_table_from([("err", lua.create_string([code, text].concat())?)])
    };
    redis.set("error_reply", lua.create_function(error)?)?;
    // A script is never replicated, and may run more than once, so its log would mislead.
    redis.set("replicate_commands", lua.create_function(|_, _: MultiValue| Ok(true))?)?;
    redis.set("log", lua.create_function(|_, _: MultiValue| Ok(()))?)?;
    for (level, name) in
        ["LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"].iter().enumerate()
    {
        redis.set(*name, level)?;
    }
    redis.set("REDIS_VERSION", REDIS_VERSION)?;
    redis.set("REDIS_VERSION_NUM", REDIS_VERSION_NUMBER)?;
    Ok(redis)
}

/// An error that a function of ours has raised, or a table that stands for one, as a string.
fn message_of(lua: &Lua, error: Value) -> mlua::Result<Value> {
    Ok(match &error {
        Value::Error(error) => Value::String(lua.create_string(innermost(error))?),
        Value::Table(table) if let message @ Value::String(_) = table.raw_get("err")? => message,
        _ => error,
    })
}

/// An error as Redis would have raised it: a command's is a table.
fn as_raised(lua: &Lua, error: Value) -> mlua::Result<Value> {
    match &error {
        Value::Error(error) if is_a_commands(error) => {
            lua.create_table_from([("err", innermost(error))]).map(Value::Table)
        }
        Value::Error(_) => message_of(lua, error),
        _ => Ok(error),
    }
}

fn is_a_commands(error: &Error) -> bool {
    error.chain().any(|cause| cause.is::<Raised>())
}

/// An error of a library's function, with the script's line before it, as Lua's own have.
pub fn failure(lua: &Lua, message: impl std::fmt::Display) -> Error {
    Error::runtime(format!("user_script:{}: {message}", script_line(lua).unwrap_or(0)))
}

/// The reply for an error that nothing caught.
fn describe(lua: &Lua, error: &Value, digest: &str) -> mlua::Result<String> {
    let has_code = match error {
        Value::Error(error) => is_a_commands(error),
        other => other.is_table(),
    };
    let message = text_of(&message_of(lua, error.clone())?);
    let code = if has_code { "" } else { "ERR " };
    let place = script_line(lua).map(|line| format!(" script: {digest}, on {CHUNK_NAME}:{line}."));
    Ok(format!("{code}{message}{}", place.unwrap_or_default()))
}

/// The line that the script itself has reached.
fn script_line(lua: &Lua) -> Option<usize> {
    let line = |level| {
        lua.inspect_stack(level, |frame| {
            frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
        })
    };
    (0..).map_while(line).flatten().next()
}

fn innermost(error: &Error) -> String {
    match error {
        Error::CallbackError { cause, .. } => innermost(cause),
        Error::RuntimeError(message) => message.clone(),
        other => other.to_string(),
    }
}

/// It runs no `__tostring`, whose error would be lost.
fn text_of(value: &Value) -> String {
    match value {
        Value::String(text) => text.to_string_lossy(),
        Value::Table(_) => value.type_name().into(),
        other => other.to_string().unwrap_or_default(),
    }
}

/// Redis doesn't take such a table for a list, even in RESP2.
fn stands_for_resp3_type(table: &Table) -> bool {
    let field = |name| table.raw_get(name).unwrap_or(Value::Nil);
    matches!(field("double"), Value::Integer(_) | Value::Number(_))
        || field("big_number").is_string()
        || ["map", "set", "verbatim_string"].into_iter().any(|name| field(name).is_table())
}

fn write_reply(value: &Value, depth: usize, outbox: &mut Outbox) -> mlua::Result<()> {
    match value {
        Value::String(text) => outbox.bulk(text.as_bytes()),
        Value::Boolean(true) => outbox.integer(1),
        Value::Integer(number) => outbox.integer(*number),
        // What C's cast gives on x86 for a number that doesn't fit.
        Value::Number(number) if number.is_nan() || number.abs() >= 2_f64.powi(63) => {
            outbox.integer(i64::MIN)
        }
        Value::Number(number) => outbox.integer(*number as i64),
        Value::Table(table) => match (table.raw_get("err")?, table.raw_get("ok")?) {
            (Value::String(error), _) => outbox.error_bytes(&error.as_bytes()),
            (_, Value::String(status)) => outbox.simple_bytes(&status.as_bytes()),
            _ if stands_for_resp3_type(table) => {
                return Err(Error::runtime("Huddle has no RESP3 types in a script's reply"));
            }
            _ if depth == REPLY_DEPTH_MAX => {
                return Err(Error::runtime("the reply is nested too deeply"));
            }
            _ => {
                let length = table.sequence_values::<Value>().count();
                outbox.array(length);
                for element in table.sequence_values().take(length) {
                    write_reply(&element?, depth + 1, outbox)?;
                }
            }
        },
        _ => outbox.null(),
    }
    if outbox.remaining() > REPLY_BYTES_MAX {
        return Err(Error::runtime(format!(
            "a script's reply may take at most {REPLY_BYTES_MAX} bytes"
        )));
    }
    Ok(())
}
