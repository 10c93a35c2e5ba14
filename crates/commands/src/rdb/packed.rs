//! The three ways in which Redis packs a small collection into one string.

use bytes::{Buf, Bytes};

use super::{Malformed, take, take_integer};
use crate::error::Error;

/// Is given each string in turn.
pub(super) type Add<'a> = &'a mut dyn FnMut(Bytes) -> Result<(), Error>;

const END: u8 = 0xFF;

/// A width, a count, and that many numbers.
pub(super) fn integers(mut input: Bytes, add: Add<'_>) -> Result<(), Error> {
    let (width @ (2 | 4 | 8), count) = (input.try_get_u32_le()?, input.try_get_u32_le()?) else {
        return Err(Malformed.into());
    };
    (0..count).try_for_each(|_| add(take_integer(&mut input, width as usize)?))?;
    check_end(&input)
}

/// The form of Redis 6 and earlier. Each entry begins with the length of the one before it.
pub(super) fn ziplist(mut input: Bytes, add: Add<'_>) -> Result<(), Error> {
    let input = &mut input;
    take(input, 10)?;
    loop {
        match input.try_get_u8()? {
            END => return check_end(input),
            0xFE => _ = take(input, 4)?,
            _ => {}
        }
        let tag = input.try_get_u8()?;
        let length = match tag {
            ..0x40 => tag.into(),
            0x40..0x80 => u16::from_be_bytes([tag - 0x40, input.try_get_u8()?]).into(),
            0x80..0xC0 => input.try_get_u32()? as usize,
            0xFE => 1,
            0xC0 => 2,
            0xF0 => 3,
            0xD0 => 4,
            0xE0 => 8,
            0xF1..=0xFD => 0,
            _ => return Err(Malformed.into()),
        };
        add(match tag {
            ..0xC0 => take(input, length)?,
            0xF1..=0xFD => (tag - 0xF1).to_string().into(),
            _ => take_integer(input, length)?,
        })?;
    }
}

/// The form of Redis 7. Each entry ends with its own length.
pub(super) fn listpack(mut input: Bytes, add: Add<'_>) -> Result<(), Error> {
    let input = &mut input;
    take(input, 6)?;
    loop {
        let (bytes_before, tag) = (input.len(), input.try_get_u8()?);
        let number = match tag {
            END => return check_end(input),
            0xC0..0xF0 => u16::from_be_bytes([tag, input.try_get_u8()?]).into(),
            0xF0 => input.try_get_u32_le()? as usize,
            _ => tag.into(),
        };
        add(match tag {
            ..0x80 => number.to_string().into(),
            0x80..0xC0 => take(input, number - 0x80)?,
            0xC0..0xE0 => ((number << 3) as i16 >> 3).to_string().into(),
            0xE0..0xF0 => take(input, number - 0xE000)?,
            0xF0 => take(input, number)?,
            0xF1..=0xF4 => take_integer(input, [2, 3, 4, 8][number - 0xF1])?,
            _ => return Err(Malformed.into()),
        })?;
        let entry_bytes = bytes_before - input.len();
        let longer =
            [128, 16_383, 2_097_151, 268_435_455].into_iter().filter(|&it| entry_bytes >= it);
        take(input, 1 + longer.count())?;
    }
}

fn check_end(rest: &Bytes) -> Result<(), Error> {
    if rest.is_empty() { Ok(()) } else { Err(Malformed.into()) }
}
