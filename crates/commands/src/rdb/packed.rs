//! The three ways in which Redis packs a small collection into one string.
//!
//! Invariant: every size and count that a form gives is checked, so that a misreading is an error.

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
    check(input.is_empty())
}

/// The form of Redis 6 and earlier. Each entry begins with the length of the one before it.
pub(super) fn ziplist(mut input: Bytes, add: Add<'_>) -> Result<(), Error> {
    let input = &mut input;
    let (bytes, stated_last) = (take_size(input)?, input.try_get_u32_le()? as usize);
    let (stated_count, mut count) = (input.try_get_u16_le()?, 0);
    let mut last = bytes - input.len();
    loop {
        let start = bytes - input.len();
        let previous_bytes = match input.try_get_u8()? {
            END => return check(last == stated_last).and(check_end(input, stated_count, count)),
            0xFE => input.try_get_u32_le()? as usize,
            short => short.into(),
        };
        check(previous_bytes == start - last)?;
        (last, count) = (start, count + 1);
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
    take_size(input)?;
    let (stated_count, mut count) = (input.try_get_u16_le()?, 0);
    loop {
        let (bytes_before, tag) = (input.len(), input.try_get_u8()?);
        let number = match tag {
            END => return check_end(input, stated_count, count),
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
        take_own_length(bytes_before - input.len(), input)?;
        count += 1;
    }
}

/// It has seven bits to a byte, and every byte but the first has its top bit set.
fn take_own_length(length: usize, input: &mut Bytes) -> Result<(), Error> {
    // For a length whose bits are all set, some releases write a zero first, and others don't.
    let mut stated = usize::from(input.try_get_u8()?);
    check(stated < 0x80)?;
    while stated < length {
        let next = input.try_get_u8()?.checked_sub(0x80).ok_or(Malformed)?;
        stated = stated << 7 | usize::from(next);
    }
    check(stated == length)
}

/// Takes the size of the whole, with which it begins.
fn take_size(input: &mut Bytes) -> Result<usize, Error> {
    let bytes = input.len();
    check(input.try_get_u32_le()? as usize == bytes).map(|()| bytes)
}

/// The highest count stands for any.
fn check_end(rest: &Bytes, stated_count: u16, count: usize) -> Result<(), Error> {
    check(rest.is_empty() && (stated_count == u16::MAX || usize::from(stated_count) == count))
}

fn check(holds: bool) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Malformed.into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Unpack = fn(Bytes, Add<'_>) -> Result<(), Error>;

    fn read(unpack: Unpack, input: &[u8]) -> Option<Vec<Bytes>> {
        let mut all = Vec::new();
        let mut add = |string| {
            all.push(string);
            Ok(())
        };
        unpack(Bytes::copy_from_slice(input), &mut add).ok().map(|()| all)
    }

    #[test]
    fn both_forms_of_a_length_at_a_boundary_are_read() {
        let ends: [(u32, &[u8]); 4] = [
            (16_383, b"\x7f\xff"),
            (16_383, b"\0\xff\xff"),
            (2_097_151, b"\x7f\xff\xff"),
            (2_097_151, b"\0\xff\xff\xff"),
        ];
        for (bytes, end) in ends {
            let long = vec![b'x'; bytes as usize - 5];
            let length = (bytes - 5).to_le_bytes();
            let body = [&b"\x02\0\xf0"[..], &length, &long, end, b"\x81b\x02\xff"].concat();
            let input = [&(body.len() as u32 + 4).to_le_bytes()[..], &body].concat();
            assert!(read(listpack, &input) == Some(vec![long.into(), "b".into()]), "{end:?}");
        }
    }

    #[test]
    fn a_wrong_size_or_count_is_an_error() {
        let forms: [(Unpack, &[u8]); 2] = [
            (listpack, b"\x0d\0\0\0\x02\0\x81a\x02\x81b\x02\xff"),
            (ziplist, b"\x11\0\0\0\x0d\0\0\0\x02\0\0\x01a\x03\x01b\xff"),
        ];
        for (unpack, sound) in forms {
            assert_eq!(read(unpack, sound).unwrap(), ["a", "b"]);
            for at in (0..sound.len()).filter(|&at| !sound[at].is_ascii_lowercase()) {
                let mut wrong = sound.to_vec();
                wrong[at] ^= 1;
                assert_eq!(read(unpack, &wrong), None, "byte {at}");
            }
        }
    }
}
