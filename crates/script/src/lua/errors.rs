//! How a script's errors are worded, as in Redis, and which of them are limits of Huddle's own.

use huddle_commands::Error as CommandError;
use mlua::{Error, Lua, Value};

/// The most that Lua may allocate. Guessed: it fits the widest hash as a table.
pub const MEMORY_BYTES_MAX: usize = 64 << 20;
/// The error for JSON that Redis's `cjson` would have taken. It stops the script.
pub const BEYOND_LIMITS: &str = "Huddle's cjson takes only UTF-8 with its control characters \
    escaped and its numbers finite and decimal, of at most 8 MiB, and nested at most 127 deep";
pub const CHUNK_NAME: &str = "@user_script";
const OUT_OF_MEMORY: &str = "not enough memory";
/// How `mlua` says that a call has more arguments than it can hold. Redis takes a few more.
const OUT_OF_STACK: &str = "out of Lua stack";
/// How Lua says that calls are nested too deeply. Our own frames count too, and near the limit an error
/// can't be looked at, so it might have been another limit's.
pub const TOO_DEEP: [&str; 2] = ["stack overflow", "error in error handling"];

/// An error with a code of its own, such as a command's, on its way through Lua.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Raised(String);

/// Refuses to make a string that Lua couldn't hold.
pub fn check_length(bytes: usize) -> mlua::Result<()> {
    if bytes > MEMORY_BYTES_MAX { Err(Error::runtime(OUT_OF_MEMORY)) } else { Ok(()) }
}

pub fn raise(error: impl Into<String>) -> Error {
    Error::external(Raised(error.into()))
}

/// The reply of a script that must change nothing.
pub fn stopped(error: Error) -> CommandError {
    let message = match error {
        Error::MemoryError(_) => OUT_OF_MEMORY.into(),
        other => innermost(&other),
    };
    let reason = own_limit(&message).unwrap_or_else(|| format!("ERR {message}"));
    format!("{reason}; the script changed nothing").into()
}

/// The limit of Huddle's own that an error inside Lua speaks of, if any. Redis would have gone on.
pub fn own_limit(message: &str) -> Option<String> {
    if message.contains(OUT_OF_MEMORY) {
        Some(format!("ERR a script may allocate at most {MEMORY_BYTES_MAX} bytes"))
    } else if message.contains(OUT_OF_STACK) {
        Some("ERR a call in a script may have at most about 7,900 arguments".into())
    } else if TOO_DEEP.iter().any(|it| message.contains(it)) {
        Some("ERR a script's calls are nested too deeply".into())
    } else {
        message.contains(BEYOND_LIMITS).then(|| format!("ERR {}", BEYOND_LIMITS))
    }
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

fn innermost(error: &Error) -> String {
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
