//! How a script's errors are worded, as in Redis.

use mlua::{Error, Lua, Value};

pub const CHUNK_NAME: &str = "@user_script";

/// An error with a code of its own, such as a command's, on its way through Lua.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Raised(String);

pub fn raise(error: impl Into<String>) -> Error {
    Error::external(Raised(error.into()))
}

/// An error that a function of ours has raised, or a table that stands for one, as a string.
pub fn message_of(lua: &Lua, error: Value) -> mlua::Result<Value> {
    Ok(match &error {
        Value::Error(error) => Value::String(lua.create_string(innermost(error))?),
        Value::Table(table) if let message @ Value::String(_) = table.raw_get("err")? => message,
        _ => error,
    })
}

/// An error as Redis would have raised it: a command's is a table.
pub fn as_raised(lua: &Lua, error: Value) -> mlua::Result<Value> {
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

/// An error of a library's function. If the script has called that itself, its line comes first.
pub fn failure(lua: &Lua, message: impl std::fmt::Display) -> Error {
    let place = line_at(lua, 1).flatten().map(|line| format!("user_script:{line}: "));
    Error::runtime(format!("{}{message}", place.unwrap_or_default()))
}

/// The reply for an error that nothing caught.
pub fn describe(lua: &Lua, error: &Value, digest: &str) -> mlua::Result<String> {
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
    (0..).map_while(|level| line_at(lua, level)).flatten().next()
}

/// None if the stack isn't so deep. The inner none is for a function that isn't the script's.
fn line_at(lua: &Lua, level: usize) -> Option<Option<usize>> {
    lua.inspect_stack(level, |frame| {
        frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
    })
}

pub fn innermost(error: &Error) -> String {
    match error {
        Error::CallbackError { cause, .. } => innermost(cause),
        Error::RuntimeError(message) => message.clone(),
        other => other.to_string(),
    }
}

/// It runs no `__tostring`, whose error would be lost.
pub fn text_of(value: &Value) -> String {
    match value {
        Value::String(text) => text.to_string_lossy(),
        Value::Table(_) => value.type_name().into(),
        other => other.to_string().unwrap_or_default(),
    }
}
