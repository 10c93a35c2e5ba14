//! Which errors inside Lua are limits of Huddle's own, after which a script must change nothing.
//!
//! Our functions raise those as values of their own type. The interpreter raises plain strings, and so may a script.
//! So `error` and `assert` record what they throw. Invariant: nothing that a script has thrown is taken for a limit.

#![allow(unsafe_code, reason = "only a C function can throw any value and keep its caller's line")]

use std::ffi::{CStr, c_int};

use huddle_commands::Error as CommandError;
use mlua::{Error, Lua, Value, ffi};

use super::errors::innermost;

/// The most that Lua may allocate. Guessed: it fits the widest hash as a table.
pub const MEMORY_BYTES_MAX: usize = 64 << 20;
/// Where the registry has what the script threw, until that is caught.
const THROWN: &CStr = c"thrown";

/// A limit that a script has passed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Passed {
    #[error("ERR a script may allocate at most {MEMORY_BYTES_MAX} bytes")]
    Memory,
    #[error("ERR a call in a script may have at most about 7,900 arguments")]
    Arguments,
    /// Redis has the same one, and scripts find it by trying. So it counts only if nothing catches it.
    #[error(
        "ERR too many results to unpack: a call in a script may have at most about 7,900 arguments"
    )]
    Unpacking,
    /// Our own frames count too, and near this limit an error can't be looked at, so it might have been another's.
    #[error("ERR a script's calls are nested too deeply")]
    Depth,
    #[error(
        "ERR Huddle's cjson takes only UTF-8 with its control characters escaped and its numbers \
         finite and decimal, of at most 8 MiB, and nested at most 127 deep"
    )]
    Json,
}

impl From<Passed> for Error {
    fn from(limit: Passed) -> Self {
        Self::external(limit)
    }
}

impl Passed {
    /// The one that an error stands for, if any. It must be asked once whenever an error is caught.
    pub fn by(lua: &Lua, caught: &Value) -> mlua::Result<Option<Self>> {
        let name = THROWN.to_string_lossy();
        let thrown: Value = lua.named_registry_value(&name)?;
        lua.set_named_registry_value(&name, false)?;
        Ok(match (caught, thrown) {
            (Value::Error(error), _) => Self::of_error(error),
            // `coroutine.wrap` puts its line in front.
            (Value::String(text), Value::String(own))
                if text.as_bytes().ends_with(&own.as_bytes()) =>
            {
                None
            }
            (Value::String(text), _) => Self::of_interpreter(&text.as_bytes()),
            _ => None,
        })
    }

    fn of_error(error: &Error) -> Option<Self> {
        match error {
            Error::CallbackError { cause, .. } | Error::BadArgument { cause, .. } => {
                Self::of_error(cause)
            }
            Error::MemoryError(_) => Some(Self::Memory),
            Error::StackError => Some(Self::Arguments),
            // `mlua` adds a traceback to the interpreter's message.
            Error::RuntimeError(message) => {
                Self::of_interpreter(message.lines().next()?.as_bytes())
            }
            other => other.downcast_ref().copied(),
        }
    }

    /// A message that has any of a script's names ends with a quote or a bracket.
    fn of_interpreter(message: &[u8]) -> Option<Self> {
        let endings = [
            ("not enough memory", Self::Memory),
            ("too many results to unpack", Self::Unpacking),
            ("(not enough stack slots available)", Self::Arguments),
            ("stack overflow", Self::Depth),
            ("error in error handling", Self::Depth),
        ];
        endings.into_iter().find(|(end, _)| message.ends_with(end.as_bytes())).map(|it| it.1)
    }
}

/// Refuses to make a string that Lua couldn't hold.
pub fn check_length(bytes: usize) -> mlua::Result<()> {
    if bytes > MEMORY_BYTES_MAX { Err(Passed::Memory.into()) } else { Ok(()) }
}

/// The reply of a script that must change nothing.
pub fn stopped(error: Error) -> CommandError {
    let limit = Passed::of_error(&error).map(|it| it.to_string());
    let reason = limit.unwrap_or_else(|| format!("ERR {}", innermost(&error)));
    format!("{reason}; the script changed nothing").into()
}

/// Replaces `error` and `assert`.
pub fn install(lua: &Lua) -> mlua::Result<()> {
    // With its place made now, recording needs no memory.
    lua.set_named_registry_value(&THROWN.to_string_lossy(), false)?;
    for (name, function) in [("error", error as ffi::lua_CFunction), ("assert", assert)] {
        // SAFETY: both keep to Lua's rules for C functions.
        lua.globals().set(name, unsafe { lua.create_c_function(function) }?)?;
    }
    Ok(())
}

/// `error(value [, level])`
unsafe extern "C-unwind" fn error(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Lua calls this with a valid state, and a jump out of it has nothing to drop.
    unsafe {
        let level = ffi::luaL_optinteger(state, 2, 1) as c_int;
        ffi::lua_settop(state, 1);
        throw(state, level)
    }
}

/// `assert(value [, message, ...])`
unsafe extern "C-unwind" fn assert(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: as for `error`.
    unsafe {
        ffi::luaL_checkany(state, 1);
        if ffi::lua_toboolean(state, 1) != 0 {
            return ffi::lua_gettop(state);
        }
        let message =
            ffi::luaL_optlstring(state, 2, c"assertion failed!".as_ptr(), std::ptr::null_mut());
        ffi::lua_pushstring(state, message);
        throw(state, 1)
    }
}

/// Records and throws the top of the stack. A string gets the line of the caller at `level` in front.
unsafe fn throw(state: *mut ffi::lua_State, level: c_int) -> ! {
    // SAFETY: as for `error`. A C function has room for 20 more values.
    unsafe {
        if level > 0 && ffi::lua_isstring(state, -1) != 0 {
            ffi::luaL_where(state, level);
            ffi::lua_insert(state, -2);
            ffi::lua_concat(state, 2);
        }
        ffi::lua_pushvalue(state, -1);
        ffi::lua_setfield(state, ffi::LUA_REGISTRYINDEX, THROWN.as_ptr());
        ffi::lua_error(state)
    }
}
