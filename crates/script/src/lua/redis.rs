//! All of the table `redis` that doesn't depend on what the script has done.

use mlua::{Lua, Table, Value, Variadic};

use super::errors::raise;
use crate::cache::sha1;
use crate::{REDIS_VERSION, REDIS_VERSION_NUMBER};

type Values = Variadic<Value>;

const CONSTANTS: [(&str, u32); 10] = [
    ("LOG_DEBUG", 0),
    ("LOG_VERBOSE", 1),
    ("LOG_NOTICE", 2),
    ("LOG_WARNING", 3),
    ("REPL_NONE", 0),
    ("REPL_AOF", 1),
    ("REPL_REPLICA", 2),
    ("REPL_SLAVE", 2),
    ("REPL_ALL", 3),
    ("REDIS_VERSION_NUM", REDIS_VERSION_NUMBER),
];

pub fn table(lua: &Lua) -> mlua::Result<Table> {
    let redis = lua.create_table_from(CONSTANTS)?;
    redis.set("REDIS_VERSION", REDIS_VERSION)?;
    redis.set("sha1hex", lua.create_function(digest)?)?;
    redis.set("status_reply", lua.create_function(status_reply)?)?;
    redis.set("error_reply", lua.create_function(error_reply)?)?;
    redis.set("log", lua.create_function(log)?)?;
    redis.set("set_repl", lua.create_function(set_replication)?)?;
    redis.set("replicate_commands", lua.create_function(|_, _: Values| Ok(true))?)?;
    // As in Redis when no debugger is attached.
    redis.set("breakpoint", lua.create_function(|_, _: Values| Ok(false))?)?;
    redis.set("debug", lua.create_function(|_, _: Values| Ok(()))?)?;
    Ok(redis)
}

/// Redis takes all but strings and numbers for the empty string, such as an absent value.
fn digest(lua: &Lua, values: Values) -> mlua::Result<String> {
    let [value] = &values[..] else { return Err(raise("ERR wrong number of arguments")) };
    Ok(lua.coerce_string(value.clone())?.map_or(sha1(b""), |it| sha1(&it.as_bytes())))
}

fn status_reply(lua: &Lua, values: Values) -> mlua::Result<Table> {
    let [text @ Value::String(_)] = &values[..] else { return wrong_arguments(lua) };
    lua.create_table_from([("ok", text)])
}

fn error_reply(lua: &Lua, values: Values) -> mlua::Result<Table> {
    let [Value::String(text)] = &values[..] else { return wrong_arguments(lua) };
    let text = text.as_bytes();
    let mut text = text.strip_prefix(b"-").unwrap_or(&text);
    let code: &[u8] = if text.contains(&b' ') { b"" } else { b"ERR " };
    while let [rest @ .., b'\r' | b'\n'] = text {
        text = rest;
    }
    lua.create_table_from([("err", lua.create_string([code, text].concat())?)])
}

fn wrong_arguments(lua: &Lua) -> mlua::Result<Table> {
    lua.create_table_from([("err", "ERR wrong number or type of arguments")])
}

/// It writes nothing: a script may run more than once, so its log would mislead.
fn log(lua: &Lua, values: Values) -> mlua::Result<()> {
    let [level, _, ..] = &values[..] else {
        return Err(raise("ERR redis.log() requires two arguments or more."));
    };
    match lua.coerce_number(level.clone())?.map(|level| level as i32) {
        Some(0..=3) => Ok(()),
        Some(_) => Err(raise("ERR Invalid debug level.")),
        None => Err(raise("ERR First argument must be a number (log level).")),
    }
}

/// Every write is replicated all the same: all of a cell's servers answer reads.
fn set_replication(lua: &Lua, values: Values) -> mlua::Result<()> {
    let [flags] = &values[..] else {
        return Err(raise("ERR redis.set_repl() requires one argument."));
    };
    match lua.coerce_number(flags.clone())?.unwrap_or(0.0) as i32 {
        0..=3 => Ok(()),
        _ => Err(raise(
            "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.",
        )),
    }
}
