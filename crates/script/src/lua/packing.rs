//! The library `struct`, which packs numbers and strings as C would lay them out on x86-64.

use mlua::{Lua, MultiValue, Table, Value};

use super::arguments::{Arguments, library};
use super::errors::failure;
use super::limits::check_length;

const INTEGER_BYTES_MAX: usize = 32;

pub fn table(lua: &Lua) -> mlua::Result<Table> {
    library(lua, &[("pack", pack), ("unpack", unpack), ("size", size)])
}

/// One letter of a format that stands for data.
struct Field {
    letter: u8,
    bytes: usize,
    is_big_endian: bool,
    /// It starts at a multiple of this.
    alignment: usize,
}

impl Field {
    fn start(&self, end_of_last: usize) -> usize {
        let mask = self.alignment - 1;
        end_of_last + ((self.alignment - (end_of_last & mask)) & mask)
    }

    /// Turns little-endian bytes into its own, or the reverse.
    fn ordered(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }
}

fn fields(arguments: &Arguments<'_>) -> mlua::Result<Vec<Field>> {
    let format = arguments.string(1)?.as_bytes();
    let mut format = format.split(|&byte| byte == 0).next().unwrap_or_default();
    let (mut fields, mut is_big_endian, mut alignment_max) = (Vec::new(), false, 1);
    let fail = |problem: String| Err(failure(arguments.lua, problem));
    while let Some(&letter) = format.split_off_first() {
        let digits =
            format.iter().take_while(|it| it.is_ascii_digit() && b"iIc!".contains(&letter)).count();
        let digits = String::from_utf8_lossy(format.split_off(..digits).unwrap_or_default());
        let Ok(given) = (!digits.is_empty()).then(|| digits.parse::<i32>()).transpose() else {
            return fail("integral size overflow".into());
        };
        let bytes = match (letter, given.map(|it| it as usize)) {
            (b'i' | b'I', Some(bytes)) if bytes > INTEGER_BYTES_MAX => {
                return fail(format!(
                    "integral size {bytes} is larger than limit of {INTEGER_BYTES_MAX}"
                ));
            }
            (b'!', Some(bytes)) if !bytes.is_power_of_two() => {
                return fail(format!("alignment {bytes} is not a power of 2"));
            }
            (b' ' | b'<' | b'>' | b'!', given) => {
                is_big_endian = letter == b'>' || letter != b'<' && is_big_endian;
                alignment_max = if letter == b'!' { given.unwrap_or(8) } else { alignment_max };
                continue;
            }
            (_, Some(bytes)) => bytes,
            (b's', _) => 0,
            (b'b' | b'B' | b'x' | b'c', _) => 1,
            (b'h' | b'H', _) => 2,
            (b'i' | b'I' | b'f', _) => 4,
            (b'l' | b'L' | b'T' | b'd', _) => 8,
            _ => {
                return Err(
                    arguments.bad(1, &format!("invalid format option '{}'", char::from(letter)))
                );
            }
        };
        let alignment = if letter == b'c' { 1 } else { bytes.clamp(1, alignment_max) };
        fields.push(Field { letter, bytes, is_big_endian, alignment });
    }
    Ok(fields)
}

fn pack(arguments: &Arguments<'_>) -> mlua::Result<MultiValue> {
    let (mut packed, mut place) = (Vec::new(), 1);
    for field in fields(arguments)? {
        place += usize::from(field.letter != b'x');
        packed.resize(field.start(packed.len()), 0);
        packed.extend(match field.letter {
            b'x' => vec![0],
            b's' => [&arguments.string(place)?.as_bytes()[..], &[0]].concat(),
            b'c' => {
                let string = arguments.string(place)?.as_bytes();
                let taken = string.get(..if field.bytes == 0 { string.len() } else { field.bytes });
                taken.ok_or_else(|| arguments.bad(place + 1, "string too short"))?.to_vec()
            }
            b'f' => field.ordered((arguments.number(place)? as f32).to_le_bytes().into()),
            b'd' => field.ordered(arguments.number(place)?.to_le_bytes().into()),
            _ => {
                let number = arguments.number(place)?;
                let mut bytes = if number < 0.0 { number as i64 as u64 } else { number as u64 }
                    .to_le_bytes()
                    .to_vec();
                bytes.resize(field.bytes, 0);
                field.ordered(bytes)
            }
        });
        check_length(packed.len())?;
    }
    Ok([Value::String(arguments.lua.create_string(packed)?)].into_iter().collect())
}

/// The values, and then the place after them.
fn unpack(arguments: &Arguments<'_>) -> mlua::Result<MultiValue> {
    let (lua, fields, data) = (arguments.lua, fields(arguments)?, arguments.string(2)?.as_bytes());
    let first = (arguments.number_or(3, 1.0)? as i64 as usize).checked_sub(1);
    let (mut at, mut values) =
        (first.ok_or_else(|| arguments.bad(3, "offset must be 1 or greater"))?, MultiValue::new());
    for mut field in fields {
        let too_short = || arguments.bad(2, "data string too short");
        let rest = data
            .get(at..)
            .and(data.get(field.start(at.min(data.len()))..))
            .ok_or_else(too_short)?;
        if field.letter == b's' {
            let end = rest.iter().position(|&byte| byte == 0);
            field.bytes = end.ok_or_else(|| failure(lua, "unfinished string in data"))? + 1;
        } else if (field.letter, field.bytes) == (b'c', 0) {
            let length = lua.coerce_number(values.pop_back().unwrap_or_default())?;
            field.bytes = length.ok_or_else(|| failure(lua, "format 'c0' needs a previous size"))?
                as i64 as usize;
        }
        let bytes = rest.get(..field.bytes).ok_or_else(too_short)?;
        at = field.start(at) + field.bytes;
        let word = || {
            let mut word = field.ordered(bytes.to_vec());
            let is_negative =
                field.letter.is_ascii_lowercase() && word.last().is_some_and(|it| *it >= 0x80);
            word.resize(8, if is_negative { 0xFF } else { 0 });
            u64::from_le_bytes(word.try_into().expect("it was resized"))
        };
        values.push_back(match field.letter {
            b'x' => continue,
            b's' => Value::String(lua.create_string(&bytes[..bytes.len() - 1])?),
            b'c' => Value::String(lua.create_string(bytes)?),
            b'f' => Value::Number(f32::from_bits(word() as u32).into()),
            b'd' => Value::Number(f64::from_bits(word())),
            letter if letter.is_ascii_lowercase() => Value::Number(word().cast_signed() as f64),
            _ => Value::Number(word() as f64),
        });
    }
    values.push_back(Value::Number(at as f64 + 1.0));
    Ok(values)
}

fn size(arguments: &Arguments<'_>) -> mlua::Result<MultiValue> {
    let end =
        fields(arguments)?.iter().try_fold(0, |end, field| match (field.letter, field.bytes) {
            (b's', _) => Err(arguments.bad(1, "option 's' has no fixed size")),
            (b'c', 0) => Err(arguments.bad(1, "option 'c0' has no fixed size")),
            _ => Ok(field.start(end) + field.bytes),
        })?;
    Ok([Value::Number(end as f64)].into_iter().collect())
}
