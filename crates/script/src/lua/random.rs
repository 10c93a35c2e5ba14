//! `math.random` and `math.randomseed` with Redis's generator, `lrand48`, so that a seed gives the same
//! numbers here. Each call begins with a seed of its own.

use std::cell::Cell;
use std::rc::Rc;

use mlua::{Lua, Table, Value, Variadic};

use super::arguments::Arguments;
use super::errors::failure;

/// These are POSIX's.
const MULTIPLIER: u64 = 0x5_DEEC_E66D;
const INCREMENT: u64 = 0xB;
const SEED_LOW_BITS: u64 = 0x330E;
const STATE_MASK: u64 = (1 << 48) - 1;
const OUTPUT_MAX: u64 = i32::MAX as u64;

pub fn install(lua: &Lua, math: &Table, seed: u64) -> mlua::Result<()> {
    let state = Rc::new(Cell::new(seed));
    let seeded = state.clone();
    let seed = move |lua: &Lua, values: Variadic<Value>| {
        let seed = integer(&Arguments { lua, function: "randomseed", values: &values }, 1)?
            .cast_unsigned();
        seeded.set(u64::from(seed) << 16 | SEED_LOW_BITS);
        Ok(())
    };
    math.set("randomseed", lua.create_function(seed)?)?;
    let random = move |lua: &Lua, bounds: Variadic<Value>| {
        state.update(|it| it.wrapping_mul(MULTIPLIER).wrapping_add(INCREMENT) & STATE_MASK);
        let fraction = ((state.get() >> 17) % OUTPUT_MAX) as f64 / OUTPUT_MAX as f64;
        scale(fraction, &Arguments { lua, function: "random", values: &bounds })
    };
    math.set("random", lua.create_function(random)?)
}

fn scale(fraction: f64, bounds: &Arguments<'_>) -> mlua::Result<f64> {
    let bound = |place| integer(bounds, place).map(f64::from);
    let (low, high) = match bounds.values.len() {
        0 => return Ok(fraction),
        1 => (1.0, bound(1)?),
        2 => (bound(1)?, bound(2)?),
        _ => return Err(failure(bounds.lua, "wrong number of arguments")),
    };
    if low > high {
        return Err(bounds.bad(bounds.values.len(), "interval is empty"));
    }
    Ok((fraction * (high - low + 1.0)).floor() + low)
}

/// As in C, only the low bits of a large number count.
fn integer(arguments: &Arguments<'_>, place: usize) -> mlua::Result<i32> {
    Ok(arguments.number(place)? as i64 as i32)
}
