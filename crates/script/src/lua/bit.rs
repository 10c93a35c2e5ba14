//! The library `bit`, whose numbers are signed, and have 32 bits.

use mlua::{IntoLua, Lua, Table, Value};

use super::arguments::{Arguments, library};

/// Adding this to a double leaves its low bits, rounded, at the end of its mantissa.
const ROUNDER: f64 = ((1_u64 << 52) + (1 << 51)) as f64;

pub fn table(lua: &Lua) -> mlua::Result<Table> {
    library(
        lua,
        &[
            ("tobit", |it| bits(it, 1).map(number)),
            ("bnot", |it| Ok(number(!bits(it, 1)?))),
            ("bswap", |it| Ok(number(bits(it, 1)?.swap_bytes()))),
            ("band", |it| fold(it, |left, right| left & right)),
            ("bor", |it| fold(it, |left, right| left | right)),
            ("bxor", |it| fold(it, |left, right| left ^ right)),
            ("lshift", |it| shift(it, u32::wrapping_shl)),
            ("rshift", |it| shift(it, u32::wrapping_shr)),
            ("arshift", |it| {
                shift(it, |bits, by| bits.cast_signed().wrapping_shr(by).cast_unsigned())
            }),
            ("rol", |it| shift(it, u32::rotate_left)),
            ("ror", |it| shift(it, u32::rotate_right)),
            ("tohex", hexadecimal),
        ],
    )
}

fn bits(arguments: &Arguments<'_>, place: usize) -> mlua::Result<u32> {
    Ok((arguments.number(place)? + ROUNDER).to_bits() as u32)
}

fn number(bits: u32) -> Value {
    Value::Number(bits.cast_signed().into())
}

fn fold(arguments: &Arguments<'_>, join: fn(u32, u32) -> u32) -> mlua::Result<Value> {
    let next = |so_far, place| bits(arguments, place).map(|bits| join(so_far, bits));
    (2..=arguments.values.len()).try_fold(bits(arguments, 1)?, next).map(number)
}

fn shift(arguments: &Arguments<'_>, shift: fn(u32, u32) -> u32) -> mlua::Result<Value> {
    Ok(number(shift(bits(arguments, 1)?, bits(arguments, 2)?)))
}

/// The last so many digits, in capitals if that number is negative.
fn hexadecimal(arguments: &Arguments<'_>) -> mlua::Result<Value> {
    let number = bits(arguments, 1)?;
    let count = if arguments.values.len() < 2 { 8 } else { bits(arguments, 2)?.cast_signed() };
    let digits = if count < 0 { format!("{number:08X}") } else { format!("{number:08x}") };
    digits[8 - count.unsigned_abs().min(8) as usize..].into_lua(arguments.lua)
}
