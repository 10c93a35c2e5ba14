//! The library `cmsgpack`: Lua's values as MessagePack, with the choices that Redis's makes.

use mlua::{Lua, MultiValue, Table, Value};
use rmp::{Marker, decode, encode};

use super::arguments::{Arguments, library};
use super::errors::failure;
use super::limits::{Passed, check_length};
use super::replies::number_of;

/// A table that is nested deeper is packed as nil, as in Redis.
const PACKED_DEPTH_MAX: usize = 16;
/// Guessed: it leaves most of a runner's stack free.
const UNPACKED_DEPTH_MAX: usize = 500;
const MEMORY_TAKES_IT: &str = "a vector takes any bytes";

pub fn table(lua: &Lua) -> mlua::Result<Table> {
    library(
        lua,
        &[
            ("pack", pack),
            ("unpack", |it| unpack(it, 0.0, 0.0)),
            ("unpack_one", |it| unpack(it, 1.0, it.number_or(2, 0.0)?)),
            ("unpack_limit", |it| unpack(it, it.number(2)?, it.number_or(3, 0.0)?)),
        ],
    )
}

fn pack(arguments: &Arguments<'_>) -> mlua::Result<MultiValue> {
    if arguments.values.is_empty() {
        return Err(arguments.bad(0, "MessagePack pack needs input."));
    }
    let mut packed = Vec::new();
    arguments.values.iter().try_for_each(|value| put(&mut packed, value, 0))?;
    Ok([Value::String(arguments.lua.create_string(packed)?)].into_iter().collect())
}

fn put(packed: &mut Vec<u8>, value: &Value, depth: usize) -> mlua::Result<()> {
    match (value, number_of(value)) {
        (_, Some(number))
            if number.fract() == 0.0 && (-2_f64.powi(63)..2_f64.powi(63)).contains(&number) =>
        {
            encode::write_sint(packed, number as i64).expect(MEMORY_TAKES_IT);
        }
        (_, Some(number)) if f64::from(number as f32) == number => {
            encode::write_f32(packed, number as f32).expect(MEMORY_TAKES_IT)
        }
        (_, Some(number)) => encode::write_f64(packed, number).expect(MEMORY_TAKES_IT),
        (Value::Boolean(truth), _) => encode::write_bool(packed, *truth).expect(MEMORY_TAKES_IT),
        (Value::String(string), _) => {
            encode::write_str_len(packed, string.as_bytes().len() as u32).expect(MEMORY_TAKES_IT);
            packed.extend_from_slice(&string.as_bytes());
        }
        (Value::Table(table), _) if depth < PACKED_DEPTH_MAX => {
            put_table(packed, table, depth + 1)?
        }
        _ => encode::write_nil(packed).expect(MEMORY_TAKES_IT),
    }
    check_length(packed.len())
}

/// It is an array if its keys are all the numbers from 1 to their count.
fn put_table(packed: &mut Vec<u8>, table: &Table, depth: usize) -> mlua::Result<()> {
    let (mut count, mut highest) = (0, 0);
    table.for_each(|key: Value, _: Value| {
        count += 1;
        highest = highest.max(key.as_integer().filter(|index| *index > 0).unwrap_or(i64::MAX));
        Ok(())
    })?;
    if highest == i64::from(count) {
        encode::write_array_len(packed, count).expect(MEMORY_TAKES_IT);
        return (1..=count).try_for_each(|index| put(packed, &table.raw_get(index)?, depth));
    }
    encode::write_map_len(packed, count).expect(MEMORY_TAKES_IT);
    table.for_each(|key: Value, value: Value| {
        put(packed, &key, depth).and_then(|()| put(packed, &value, depth))
    })
}

/// Up to `limit` values from `offset` on, after the next offset. With neither, just all the values.
fn unpack(arguments: &Arguments<'_>, limit: f64, offset: f64) -> mlua::Result<MultiValue> {
    let (lua, packed) = (arguments.lua, arguments.string(1)?.as_bytes());
    let (limit, offset, length) = (limit as i32, offset as i32, packed.len());
    if limit < 0 || offset < 0 {
        return Err(failure(
            lua,
            format!("Invalid request to unpack with offset of {offset} and limit of {length}."),
        ));
    }
    let beyond =
        || failure(lua, format!("Start offset {offset} greater than input length {length}."));
    let (mut rest, mut values) =
        (packed.get(offset as usize..).ok_or_else(beyond)?, MultiValue::new());
    let takes_all = limit == 0 && offset == 0;
    while !rest.is_empty() && (takes_all || values.len() < limit as usize) {
        values.push_back(take(lua, &mut rest, 0)?);
    }
    if !takes_all {
        values.push_front(Value::Number(if rest.is_empty() {
            -1.0
        } else {
            (length - rest.len()) as f64
        }));
    }
    Ok(values)
}

fn take(lua: &Lua, rest: &mut &[u8], depth: usize) -> mlua::Result<Value> {
    use Marker::*;
    if depth > UNPACKED_DEPTH_MAX {
        return Err(Passed::Depth.into());
    }
    let missing = || failure(lua, "Missing bytes in input.");
    let number = |number: Option<f64>| number.map(Value::Number).ok_or_else(missing);
    match Marker::from_u8(*rest.first().ok_or_else(missing)?) {
        Null => decode::read_nil(rest).map(|()| Value::Nil).map_err(|_| missing()),
        True | False => decode::read_bool(rest).map(Value::Boolean).map_err(|_| missing()),
        // Redis takes the largest numbers for negative ones.
        FixPos(_) | FixNeg(_) | U8 | U16 | U32 | U64 | I8 | I16 | I32 | I64 => {
            number(decode::read_int::<i128, _>(rest).ok().map(|it| it as i64 as f64))
        }
        F32 => number(decode::read_f32(rest).ok().map(f64::from)),
        F64 => number(decode::read_f64(rest).ok()),
        FixStr(_) | Str8 | Str16 | Str32 => {
            let string = decode::read_str_len(rest)
                .ok()
                .and_then(|length| rest.split_off(..length as usize));
            lua.create_string(string.ok_or_else(missing)?).map(Value::String)
        }
        FixArray(_) | Array16 | Array32 => {
            let (table, count) =
                (lua.create_table()?, decode::read_array_len(rest).map_err(|_| missing())?);
            (1..=count).try_for_each(|index| table.raw_set(index, take(lua, rest, depth + 1)?))?;
            Ok(Value::Table(table))
        }
        FixMap(_) | Map16 | Map32 => {
            let (table, count) =
                (lua.create_table()?, decode::read_map_len(rest).map_err(|_| missing())?);
            (0..count).try_for_each(|_| {
                table.raw_set(take(lua, rest, depth + 1)?, take(lua, rest, depth + 1)?)
            })?;
            Ok(Value::Table(table))
        }
        _ => Err(failure(lua, "Bad data format in input.")),
    }
}
