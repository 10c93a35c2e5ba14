//! `cjson.encode`, `cjson.decode` and `cjson.null`, with the defaults that Redis's have.
//!
//! `serde_json` does the decoding, so the text must be UTF-8, and JSON but for its numbers. Encoding is written out,
//! because it follows Lua's order of keys, `%.14g` and cjson's own escapes.

use std::fmt;

use mlua::{BString, Error, Function, Lua, Table, Value};
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::errors::failure;
use super::limits::Passed;
use super::replies::REPLY_BYTES_MAX;

/// cjson's default.
const DEPTH_MAX: usize = 1000;
/// The longest text, either way. Derived: no longer one could be stored or returned.
const TEXT_BYTES_MAX: usize = REPLY_BYTES_MAX;

pub fn table(lua: &Lua) -> mlua::Result<Table> {
    let cjson = lua.create_table()?;
    let format: Function = lua.globals().get::<Table>("string")?.get("format")?;
    let encode = move |lua: &Lua, value: Value| {
        let mut encoder = Encoder { lua, format: &format, text: Vec::new() };
        encoder.value(&value, 0)?;
        lua.create_string(encoder.text)
    };
    cjson.set("encode", lua.create_function(encode)?)?;
    cjson.set("decode", lua.create_function(decode)?)?;
    cjson.set("null", Value::NULL)?;
    Ok(cjson)
}

fn decode(lua: &Lua, text: BString) -> mlua::Result<Value> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(Passed::Json.into());
    }
    let text = match parse(lua, &text) {
        Err(error) if !error.is_data() => with_strict_numbers(&text),
        // An error about the data is Lua's own: it has run out of memory.
        parsed => return parsed.map_err(|_| Passed::Memory.into()),
    };
    parse(lua, &text).map_err(|error| match error {
        _ if error.is_data() => Passed::Memory.into(),
        _ if has_json_syntax(&text) => Passed::Json.into(),
        _ => failure(lua, error),
    })
}

fn parse(lua: &Lua, text: &[u8]) -> serde_json::Result<Value> {
    let mut json = serde_json::Deserializer::from_slice(text);
    Decoder(lua).deserialize(&mut json).and_then(|value| json.end().map(|()| value))
}

/// Rewrites as JSON the numbers that Redis takes too, such as `007`, `1.` and `+1`.
fn with_strict_numbers(text: &[u8]) -> Vec<u8> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
    let (mut strict, mut is_in_string, mut is_escaped) = (Vec::new(), false, false);
    for piece in text.chunk_by(|left, right| is_in_word(left) && is_in_word(right)) {
        let number = if is_in_string { None } else { strict_number(piece) };
        strict.extend(number.as_ref().map_or(piece, String::as_bytes));
        is_in_string ^= piece == b"\"" && !is_escaped;
        is_escaped = piece == b"\\" && !is_escaped;
    }
    strict
}

/// One that isn't finite or decimal becomes one that is beyond the limits.
fn strict_number(word: &[u8]) -> Option<String> {
    let word = str::from_utf8(word).ok().filter(|word| !word.starts_with('.'))?;
    let unsigned = word.strip_prefix(['+', '-']).unwrap_or(word);
    let number = if is_hexadecimal(&unsigned.to_ascii_lowercase()) {
        f64::NAN
    } else {
        word.parse().ok()?
    };
    Some(if number.is_finite() { format!("{number:e}") } else { "1e999".into() })
}

/// Whether C would read all of the word as a number in base 16.
fn is_hexadecimal(word: &str) -> bool {
    let Some(number) = word.strip_prefix("0x") else { return false };
    let (digits, exponent) = number.split_once('p').unwrap_or((number, "0"));
    let digits = digits.replacen('.', "", 1);
    !digits.is_empty()
        && digits.bytes().all(|it| it.is_ascii_hexdigit())
        && exponent.parse::<i64>().is_ok()
}

/// Whatever its depth, the bytes in its strings, and the size of its numbers.
fn has_json_syntax(text: &[u8]) -> bool {
    let without_controls: Vec<u8> = text.iter().map(|&byte| byte.max(b' ')).collect();
    serde_json::from_slice::<IgnoredAny>(&without_controls).is_ok()
}

/// Builds Lua's values as it reads. A tree of its own would escape the limit on Lua's memory.
#[derive(Clone, Copy)]
struct Decoder<'a>(&'a Lua);

impl<'de> DeserializeSeed<'de> for Decoder<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Decoder<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Value, E> {
        Ok(Value::Boolean(truth))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(Value::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        self.0.create_string(text).map(Value::String).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value, A::Error> {
        let table = self.0.create_table().map_err(de::Error::custom)?;
        while let Some(element) = elements.next_element_seed(self)? {
            table.raw_push(element).map_err(de::Error::custom)?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Value, A::Error> {
        let table = self.0.create_table().map_err(de::Error::custom)?;
        while let Some((name, value)) = members.next_entry_seed(self, self)? {
            table.raw_set(name, value).map_err(de::Error::custom)?;
        }
        Ok(Value::Table(table))
    }
}

struct Encoder<'a> {
    lua: &'a Lua,
    /// Lua's `string.format`.
    format: &'a Function,
    text: Vec<u8>,
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        match value {
            _ if self.text.len() > TEXT_BYTES_MAX => {
                return Err(Passed::Json.into());
            }
            _ if value.is_nil() || value.is_null() => self.text.extend(b"null"),
            Value::Boolean(truth) => self.text.extend(truth.to_string().bytes()),
            Value::Integer(_) | Value::Number(_) => self.number(value)?,
            Value::String(text) => self.string(&text.as_bytes()),
            Value::Table(_) if depth == DEPTH_MAX => {
                return Err(failure(
                    self.lua,
                    format!("Cannot serialise, excessive nesting ({})", depth + 1),
                ));
            }
            Value::Table(table) => match self.array_length(table)? {
                0 => self.object(table, depth + 1)?,
                length => self.array(table, length, depth + 1)?,
            },
            _ => return Err(self.refusal(value, "type not supported")),
        }
        Ok(())
    }

    fn refusal(&self, value: &Value, reason: &str) -> Error {
        failure(self.lua, format!("Cannot serialise {}: {reason}", value.type_name()))
    }

    fn number(&mut self, number: &Value) -> mlua::Result<()> {
        if number.as_f64().is_some_and(|number| !number.is_finite()) {
            return Err(self.refusal(number, "must not be NaN or Inf"));
        }
        self.text.extend_from_slice(&self.format.call::<BString>(("%.14g", number))?);
        Ok(())
    }

    fn string(&mut self, bytes: &[u8]) {
        self.text.push(b'"');
        for &byte in bytes {
            match byte {
                b'"' | b'\\' | b'/' => self.text.extend([b'\\', byte]),
                8..=10 | 12 | 13 => self.text.extend([b'\\', b"btn fr"[usize::from(byte) - 8]]),
                0..32 | 127 => self.text.extend(format!("\\u{byte:04x}").bytes()),
                _ => self.text.push(byte),
            }
        }
        self.text.push(b'"');
    }

    /// The highest key, if all keys are whole numbers from 1 on that fit in C's `int`. Otherwise zero.
    fn array_length(&self, table: &Table) -> mlua::Result<i64> {
        let (mut highest, mut count) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            let Value::Integer(index @ 1..=0x7fff_ffff) = pair?.0 else { return Ok(0) };
            (highest, count) = (highest.max(index), count + 1);
        }
        if highest > 10.max(2 * count) {
            return Err(failure(self.lua, "Cannot serialise table: excessively sparse array"));
        }
        Ok(highest)
    }

    fn array(&mut self, table: &Table, length: i64, depth: usize) -> mlua::Result<()> {
        for index in 1..=length {
            self.text.push(if index == 1 { b'[' } else { b',' });
            self.value(&table.raw_get(index)?, depth)?;
        }
        self.text.push(b']');
        Ok(())
    }

    fn object(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        self.text.push(b'{');
        for (position, pair) in table.pairs::<Value, Value>().enumerate() {
            let (name, value) = pair?;
            self.text.extend((position > 0).then_some(b','));
            match &name {
                Value::String(name) => self.string(&name.as_bytes()),
                Value::Integer(_) | Value::Number(_) => {
                    self.text.push(b'"');
                    self.number(&name)?;
                    self.text.push(b'"');
                }
                _ => return Err(self.refusal(&name, "table key must be a number or string")),
            }
            self.text.push(b':');
            self.value(&value, depth)?;
        }
        self.text.push(b'}');
        Ok(())
    }
}
