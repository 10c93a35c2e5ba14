//! `math.random` and `math.randomseed` with Redis's generator, `lrand48`, so that a seed gives the same
//! numbers here. Each call begins with a seed of its own.

use std::cell::Cell;
use std::rc::Rc;

use mlua::{Lua, Table, Value, Variadic};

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
    let seed = move |lua: &Lua, seed: Value| {
        let seed = integer(lua, &seed, 1, "randomseed")?.cast_unsigned();
        seeded.set(u64::from(seed) << 16 | SEED_LOW_BITS);
        Ok(())
    };
    math.set("randomseed", lua.create_function(seed)?)?;
    let random = move |lua: &Lua, bounds: Variadic<Value>| {
        state.update(|it| it.wrapping_mul(MULTIPLIER).wrapping_add(INCREMENT) & STATE_MASK);
        scale(lua, ((state.get() >> 17) % OUTPUT_MAX) as f64 / OUTPUT_MAX as f64, &bounds)
    };
    math.set("random", lua.create_function(random)?)
}

fn scale(lua: &Lua, fraction: f64, bounds: &[Value]) -> mlua::Result<f64> {
    let bound = |value, place| integer(lua, value, place, "random").map(f64::from);
    let (low, high) = match bounds {
        [] => return Ok(fraction),
        [high] => (1.0, bound(high, 1)?),
        [low, high] => (bound(low, 1)?, bound(high, 2)?),
        _ => return Err(failure(lua, "wrong number of arguments")),
    };
    if low > high {
        let place = bounds.len();
        return Err(failure(lua, format!("bad argument #{place} to 'random' (interval is empty)")));
    }
    Ok((fraction * (high - low + 1.0)).floor() + low)
}

/// As in C, only the low bits of a large number count.
fn integer(lua: &Lua, value: &Value, place: usize, function: &str) -> mlua::Result<i32> {
    lua.coerce_number(value.clone())?.map(|number| number as i64 as i32).ok_or_else(|| {
        let problem = format!("number expected, got {}", value.type_name());
        failure(lua, format!("bad argument #{place} to '{function}' ({problem})"))
    })
}
