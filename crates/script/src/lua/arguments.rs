//! The arguments of a library's function, checked and complained of as Lua's own functions do.

use mlua::{Error, Lua, LuaString, Value};

use super::errors::failure;

pub struct Arguments<'a> {
    pub lua: &'a Lua,
    pub function: &'a str,
    pub values: &'a [Value],
}

impl Arguments<'_> {
    /// `place` counts from one, here and below.
    pub fn number(&self, place: usize) -> mlua::Result<f64> {
        self.lua.coerce_number(self.value(place))?.ok_or_else(|| self.unexpected(place, "number"))
    }

    /// The same, or `default` if it is nil or missing.
    pub fn number_or(&self, place: usize, default: f64) -> mlua::Result<f64> {
        if self.value(place).is_nil() { Ok(default) } else { self.number(place) }
    }

    pub fn string(&self, place: usize) -> mlua::Result<LuaString> {
        self.lua.coerce_string(self.value(place))?.ok_or_else(|| self.unexpected(place, "string"))
    }

    pub fn bad(&self, place: usize, problem: &str) -> Error {
        failure(self.lua, format!("bad argument #{place} to '{}' ({problem})", self.function))
    }

    fn value(&self, place: usize) -> Value {
        self.values.get(place - 1).cloned().unwrap_or(Value::Nil)
    }

    fn unexpected(&self, place: usize, wanted: &str) -> Error {
        self.bad(
            place,
            &format!(
                "{wanted} expected, got {}",
                self.values.get(place - 1).map_or("no value", Value::type_name)
            ),
        )
    }
}

/// A table of these functions.
pub fn library<R: mlua::IntoLuaMulti + 'static>(
    lua: &Lua,
    functions: &[(&'static str, LibraryFunction<R>)],
) -> mlua::Result<mlua::Table> {
    let table = lua.create_table()?;
    for &(function, run) in functions {
        let call = move |lua: &Lua, values: mlua::Variadic<Value>| {
            run(&Arguments { lua, function, values: &values })
        };
        table.set(function, lua.create_function(call)?)?;
    }
    Ok(table)
}

pub type LibraryFunction<R> = fn(&Arguments<'_>) -> mlua::Result<R>;
