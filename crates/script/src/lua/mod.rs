//! The sandbox that one script runs in, as in Redis 7.2.
//!
//! | module | what it does |
//! |---|---|
//! | `shebang`, `brackets` | a script's `#!lua` line, and its long strings |
//! | `calls`, `redis` | `redis.call`, and the rest of that table |
//! | `replies`, `numbers` | replies as Lua's values and the reverse, and numbers as text |
//! | `errors`, `limits` | how an error is worded, and which ones are Huddle's own limits |
//! | `cjson`, `cmsgpack`, `bit`, `packing`, `random` | Redis's libraries, with `struct` and `math.random` |
//! | `arguments` | what those are given |
//!
//! Invariants: each run has a new Lua state, so nothing passes from one script to the next. Its memory
//! is bounded, and it reaches nothing but its overlay. Its time is bounded by `runner`.

mod arguments;
mod bit;
mod brackets;
mod calls;
mod cjson;
mod cmsgpack;
mod errors;
mod limits;
mod packing;
mod random;
mod redis;
mod replies;
mod shebang;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use huddle_commands::{Error as CommandError, Reply};
use huddle_wire::keyspace::unqualified;
use mlua::chunk::ChunkMode;
use mlua::{BString, Error, Function, Lua, LuaOptions, StdLib, Table, Value};

use self::calls::Calls;
pub use self::calls::may_call;
use self::errors::{CHUNK_NAME, as_raised, describe, message_of, text_of};
use self::limits::{MEMORY_BYTES_MAX, Passed, stopped};
use self::shebang::Shebang;
use crate::overlay::Overlay;
use crate::work::Script;

/// What a script asked for on its way, however it ended.
#[derive(Debug, Default)]
pub(crate) struct Notes {
    /// What Huddle lacks or refuses, by the names that are counted.
    pub lacks: BTreeSet<String>,
    pub is_invalid: bool,
}

/// Only says whether a script is valid. An error is one of Huddle's own limits.
pub(crate) fn compile(text: &[u8]) -> Result<Reply, CommandError> {
    Ok(load(&new_state().map_err(stopped)?, text)?.map(|_| Reply::OK).into())
}

/// Runs a script. After an error, which is one of Huddle's own limits, the overlay must be dropped.
pub(crate) fn run(
    script: &Script,
    micros: u16,
    overlay: &mut Overlay<'_>,
    notes: &mut Notes,
) -> Result<Reply, CommandError> {
    let lua = new_state().map_err(stopped)?;
    let (function, shebang) = match load(&lua, &script.text)? {
        Ok((_, Some(Shebang { may_write: true }))) if !script.may_write => {
            return Ok(Reply::Error(
                "ERR Can not execute a script with write flag using *_ro command.".into(),
            ));
        }
        Ok(loaded) => loaded,
        Err(error) => {
            notes.is_invalid = true;
            return Ok(Reply::Error(error));
        }
    };
    let may_write = script.may_write && shebang.is_none_or(|it| it.may_write);
    let calls = Calls::new(overlay, script, may_write, micros, &mut notes.lacks);
    let result = lua.scope(|scope| {
        let redis = redis::table(&lua)?;
        redis.set("call", scope.create_function(|lua, words| calls.call(lua, words))?)?;
        redis
            .set("pcall", scope.create_function(|lua, words| calls.protected_call(lua, words))?)?;
        redis
            .set("setresp", scope.create_function(|lua, words| calls.set_protocol(lua, words))?)?;
        redis.set("acl_check_cmd", scope.create_function(|_, words| calls.is_allowed(words))?)?;
        let note_lack = scope.create_function(|_, name: BString| {
            calls.note_lacking_name(&name);
            Ok(())
        })?;
        let note_error = scope.create_function(|lua, (error, is_uncaught): (Value, bool)| {
            if let Some(limit) = Passed::by(lua, &error)?
                && (is_uncaught || !matches!(limit, Passed::Unpacking))
            {
                calls.stop(limit.to_string());
            }
            Ok(())
        })?;
        prepare(&lua, script, redis, [note_lack, note_error])?.call::<(bool, Value)>(function)
    });
    let is_resp3 = calls.is_resp3();
    let has_failed = match &result {
        // With nothing to drop, the script's own error says more than ours would.
        Ok((true, value)) => is_error_reply(value) && calls.has_written(),
        _ => true,
    };
    calls.finish(has_failed)?;
    match result.map_err(stopped)? {
        (true, value) => replies::reply_of(&value, is_resp3).map_err(stopped),
        (false, error) => Ok(Reply::Error(text_of(&error).into())),
    }
}

fn is_error_reply(value: &Value) -> bool {
    value.as_table().is_some_and(|table| matches!(table.raw_get("err"), Ok(Value::String(_))))
}

fn new_state() -> mlua::Result<Lua> {
    let lua = Lua::new_with(StdLib::TABLE | StdLib::STRING | StdLib::MATH, LuaOptions::new())?;
    lua.set_memory_limit(MEMORY_BYTES_MAX)?;
    Ok(lua)
}

/// A script as a function, with its `#!lua` line, or else why it isn't valid.
type Loaded = Result<(Function, Option<Shebang>), CommandError>;

fn load(lua: &Lua, text: &[u8]) -> Result<Loaded, CommandError> {
    let (shebang, code) = match Shebang::split(text) {
        Ok(split) => split,
        Err(error) => return Ok(Err(error)),
    };
    match load_text(lua, code, CHUNK_NAME).map_err(stopped)? {
        Ok(function) => Ok(Ok((function, shebang))),
        Err(message) => {
            Ok(Err(format!("ERR Error compiling script (new function): {message}").into()))
        }
    }
}

/// It takes no bytecode, with which a script could leave the sandbox.
fn load_text(lua: &Lua, code: &[u8], name: &str) -> mlua::Result<Result<Function, String>> {
    let load =
        |code: &[u8]| lua.load(code).set_name(name).set_mode(ChunkMode::Text).into_function();
    match load(code).or_else(|_| load(&brackets::widened(code))) {
        Err(Error::SyntaxError { message, .. }) => Ok(Err(message)),
        loaded => loaded.map(Ok),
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
    let keys: Vec<_> = script.keys.iter().map(unqualified).collect();
    for (name, words) in [("KEYS", &keys), ("ARGV", &script.arguments)] {
        globals.set(
            name,
            lua.create_sequence_from(words.iter().map(|word| BString::from(&word[..])))?,
        )?;
    }
    // Valkey's name for it. Without that, django-valkey's `incr` would always overwrite its counter.
    globals.set("server", &redis)?;
    globals.set("redis", redis)?;
    let load_string = |lua: &Lua, (code, name): (BString, Option<BString>)| {
        load_text(lua, &code, &name.as_ref().unwrap_or(&code).to_string().replace('\0', " "))
    };
    globals.set("loadstring", lua.create_function(load_string)?)?;
    limits::install(lua)?;
    random::install(lua, &globals.get("math")?, script.seed)?;
    let digest = script.digest.clone();
    let describe = lua.create_function(move |lua, error| describe(lua, &error, &digest))?;
    let errors = (lua.create_function(message_of)?, lua.create_function(as_raised)?, describe);
    lua.load(include_str!("prelude.lua")).set_name("=prelude").call((
        errors.0,
        errors.1,
        errors.2,
        note_lack,
        note_error,
        lua.create_function(library)?,
    ))
}

/// A library is made when a script first looks for it, since most use none.
fn library(lua: &Lua, name: Value) -> mlua::Result<Option<Table>> {
    match name.as_string().map(|name| name.as_bytes()).as_deref() {
        Some(b"cjson") => cjson::table(lua).map(Some),
        Some(b"cmsgpack") => cmsgpack::table(lua).map(Some),
        Some(b"bit") => bit::table(lua).map(Some),
        Some(b"struct") => packing::table(lua).map(Some),
        _ => Ok(None),
    }
}
