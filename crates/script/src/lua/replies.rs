//! A command's reply as a Lua value, and a script's value as its reply.

use bytes::Bytes;
use huddle_commands::limits::{COLLECTION_BYTES_MAX, REPLY_DEPTH_MAX, USUAL_ITEM_BYTES_MAX};
use huddle_commands::{Error as CommandError, Reply};
use mlua::{Error, IntoLua, Lua, Table, Value};

/// The longest reply. Guessed: it fits any usual hash. One long string doesn't count.
pub const REPLY_BYTES_MAX: usize = 8 << 20;
/// What each element counts beside its bytes. Derived: the least that it takes in RESP.
const ELEMENT_BYTES: usize = 4;

/// `is_resp3` is whether the script has called `redis.setresp(3)`.
pub fn value_of(lua: &Lua, reply: Reply, is_resp3: bool) -> mlua::Result<Value> {
    let inner = |reply| value_of(lua, reply, is_resp3);
    let string = |bytes: &[u8]| lua.create_string(bytes).map(Value::String);
    let named = |name: &str, value: Value| lua.create_table_from([(name, value)])?.into_lua(lua);
    let keyed = |pairs: &mut dyn Iterator<Item = (Reply, Reply)>| {
        let table = lua.create_table()?;
        for (name, value) in pairs {
            table.raw_set(inner(name)?, inner(value)?)?;
        }
        table.into_lua(lua)
    };
    match reply {
        Reply::Null | Reply::NullArray if is_resp3 => Ok(Value::Nil),
        Reply::Null | Reply::NullArray => Ok(Value::Boolean(false)),
        Reply::Boolean(truth) => Ok(Value::Boolean(truth)),
        Reply::Status(word) => named("ok", string(&word)?),
        Reply::Error(error) => named("err", string(&error.to_bytes())?),
        Reply::Integer(number) => Ok(Value::Number(number as f64)),
        Reply::Double(text) if is_resp3 => {
            named("double", lua.coerce_number(string(&text)?)?.into_lua(lua)?)
        }
        Reply::Bulk(text)
        | Reply::Double(text)
        | Reply::BigNumber(text)
        | Reply::Verbatim(_, text) => string(&text),
        Reply::Set(members) if is_resp3 => {
            named("set", keyed(&mut members.into_iter().map(|it| (it, Reply::Boolean(true))))?)
        }
        Reply::Map(pairs) if is_resp3 => named("map", keyed(&mut pairs.into_iter())?),
        Reply::Pairs(pairs) if is_resp3 => inner(Reply::Array(
            pairs.into_iter().map(|it| Reply::Array(vec![it.0, it.1])).collect(),
        )),
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            inner(Reply::Array(pairs.into_iter().flat_map(<[_; 2]>::from).collect()))
        }
        Reply::Array(replies) | Reply::Set(replies) | Reply::Push(replies) => {
            let table = lua.create_table_with_capacity(replies.len(), 0)?;
            (1..)
                .zip(replies)
                .try_for_each(|(index, reply)| table.raw_set(index, inner(reply)?))?;
            Ok(Value::Table(table))
        }
    }
}

/// It runs none of the script's code.
pub fn reply_of(value: &Value, is_resp3: bool) -> mlua::Result<Reply> {
    Converter { is_resp3, bytes: 0, has_long_string: false }.reply(value, 0)
}

struct Converter {
    is_resp3: bool,
    bytes: usize,
    has_long_string: bool,
}

impl Converter {
    fn reply(&mut self, value: &Value, depth: usize) -> mlua::Result<Reply> {
        self.count(ELEMENT_BYTES)?;
        Ok(match value {
            Value::String(text) => Reply::Bulk(self.copy(text)?),
            Value::Boolean(truth) if self.is_resp3 => Reply::Boolean(*truth),
            Value::Boolean(true) => Reply::Integer(1),
            Value::Integer(number) => Reply::Integer(*number),
            // What C's cast gives on x86 for a number that doesn't fit.
            Value::Number(number) if number.is_nan() || number.abs() >= 2_f64.powi(63) => {
                Reply::Integer(i64::MIN)
            }
            Value::Number(number) => Reply::Integer(*number as i64),
            Value::Table(table) => self.table(table, depth)?,
            _ => Reply::Null,
        })
    }

    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<Reply> {
        let field = |name| table.raw_get::<Value>(name);
        if let Value::String(error) = field("err")? {
            return Ok(Reply::Error(CommandError::Raised(self.line(&error)?)));
        }
        if let Value::String(status) = field("ok")? {
            return self.line(&status).map(Reply::Status);
        }
        if let Some(number) = number_of(&field("double")?) {
            return Ok(Reply::double(number));
        }
        if let Value::String(digits) = field("big_number")? {
            return self.line(&digits).map(Reply::BigNumber);
        }
        if let Value::Table(parts) = field("verbatim_string")?
            && let (Value::String(format), Value::String(text)) =
                (parts.raw_get("format")?, parts.raw_get("string")?)
        {
            let format =
                std::array::from_fn(|at| format.as_bytes().get(at).copied().unwrap_or(b' '));
            return Ok(Reply::Verbatim(format, self.copy(&text)?));
        }
        if depth == REPLY_DEPTH_MAX {
            return Err(Error::runtime("the reply is nested too deeply"));
        }
        let mut inner = |value: Value| self.reply(&value, depth + 1);
        if let Value::Table(map) = field("map")? {
            let pair = |pair: mlua::Result<_>| {
                pair.and_then(|(name, value)| Ok((inner(name)?, inner(value)?)))
            };
            return map.pairs().map(pair).collect::<Result<_, _>>().map(Reply::Map);
        }
        if let Value::Table(set) = field("set")? {
            return set
                .pairs::<_, Value>()
                .map(|pair| inner(pair?.0))
                .collect::<Result<_, _>>()
                .map(Reply::Set);
        }
        table
            .sequence_values()
            .map(|value| inner(value?))
            .collect::<Result<_, _>>()
            .map(Reply::Array)
    }

    fn count(&mut self, bytes: usize) -> mlua::Result<()> {
        self.bytes += bytes;
        if self.bytes > REPLY_BYTES_MAX {
            return Err(Error::runtime(format!(
                "a script's reply may take at most {REPLY_BYTES_MAX} bytes, beside one long string"
            )));
        }
        Ok(())
    }

    fn copy(&mut self, text: &mlua::LuaString) -> mlua::Result<Bytes> {
        let text = text.as_bytes();
        let is_long = (USUAL_ITEM_BYTES_MAX + 1..=COLLECTION_BYTES_MAX).contains(&text.len());
        self.count(if is_long && !self.has_long_string { 0 } else { text.len() })?;
        self.has_long_string |= is_long;
        Ok(Bytes::copy_from_slice(&text))
    }

    /// Text for a type of reply that ends with its line.
    fn line(&mut self, text: &mlua::LuaString) -> mlua::Result<Bytes> {
        Ok(self
            .copy(text)?
            .iter()
            .map(|&it| if matches!(it, b'\r' | b'\n') { b' ' } else { it })
            .collect())
    }
}

/// `mlua` tells whole numbers from the others, though Lua 5.1 doesn't.
pub fn number_of(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(number) => Some(number as f64),
        Value::Number(number) => Some(number),
        _ => None,
    }
}
