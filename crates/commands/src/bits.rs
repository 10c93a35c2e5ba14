//! The commands on the bits of a string. Bit 0 is the highest of its first byte, and bits beyond its end are 0.

use std::ops::Range;

use bytes::Bytes;

use crate::draft::Draft;
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::KeyPlaces::Rest;
use crate::row::{Row, beside, read, write};
use crate::strings::edit;
use crate::words::{either, integer, is};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    Row { padding_bytes: |words| offset(&words[0], None).unwrap_or(0) / 8, ..write(700, "setbit", 4, set) },
    read(701, "getbit", 3, get),
    read(702, "bitcount", -2, count),
    read(703, "bitpos", -3, position),
    Row { padding_bytes: |words| parse(words).map_or(0, |all| written_bytes(&all)), only_looks: |words| parse(words).is_ok_and(|all| written_bytes(&all) == 0), ..write(704, "bitfield", -2, |key, words| fields(key, words, true)) },
    read(705, "bitfield_ro", -2, |key, words| fields(key, words, false)),
    beside("bitop", -4, Rest, combine),
];

/// A whole number that lies in some bits.
#[derive(Clone, Copy)]
struct Field {
    offset: usize,
    width: usize,
    is_signed: bool,
}

/// What `BITFIELD` does to a field.
#[derive(Clone, Copy)]
enum Operation {
    Get,
    Set(i64, Overflow),
    Add(i64, Overflow),
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

impl Field {
    fn bit(word: &[u8]) -> Result<Self, Error> {
        Ok(Self { offset: offset(word, None)?, width: 1, is_signed: false })
    }

    /// Reads a type, such as `u8` or `i16`, and an offset.
    fn parse(kind: &[u8], word: &[u8]) -> Result<Self, Error> {
        let width = kind.get(1..).and_then(|digits| integer(digits).ok());
        let (is_signed, width) = match (kind.first(), width) {
            (Some(b'i'), Some(width @ 1..=64)) => (true, width as usize),
            (Some(b'u'), Some(width @ 1..=63)) => (false, width as usize),
            _ => {
                return Err(
                    "ERR Invalid bitfield type: it must be from i1 to i64, or from u1 to u63"
                        .into(),
                );
            }
        };
        Ok(Self { offset: offset(word, Some(width))?, width, is_signed })
    }

    fn end_bytes(self) -> usize {
        (self.offset + self.width).div_ceil(8)
    }

    fn get(self, string: &[u8]) -> i64 {
        let bits = (self.offset..self.offset + self.width).map(|place| is_set(string, place));
        self.wrapped(bits.fold(0, |number, bit| number << 1 | i128::from(bit)))
    }

    fn set(self, string: &mut [u8], number: i64) {
        for (shift, place) in (self.offset..self.offset + self.width).rev().enumerate() {
            let (byte, mask) = (&mut string[place / 8], 0x80 >> (place % 8));
            *byte = if number >> shift & 1 == 1 { *byte | mask } else { *byte & !mask };
        }
    }

    fn least(self) -> i128 {
        if self.is_signed { -(1 << (self.width - 1)) } else { 0 }
    }

    fn wrapped(self, number: i128) -> i64 {
        ((number - self.least()).rem_euclid(1 << self.width) + self.least()) as i64
    }

    /// What it holds if it is given `number`.
    fn fitted(self, number: i128, overflow: Overflow) -> Option<i64> {
        let nearest = number.clamp(self.least(), self.least() + (1 << self.width) - 1);
        match overflow {
            Overflow::Wrap => Some(self.wrapped(number)),
            Overflow::Saturate => Some(nearest as i64),
            Overflow::Fail => (nearest == number).then_some(nearest as i64),
        }
    }

    fn apply(self, string: &mut [u8], operation: Operation) -> Reply {
        let old = self.get(string);
        let new = match operation {
            Operation::Get => return Reply::Integer(old),
            Operation::Set(number, overflow) if self.is_signed => {
                self.fitted(number.into(), overflow)
            }
            Operation::Set(number, overflow) => self.fitted((number as u64).into(), overflow),
            Operation::Add(number, overflow) => {
                self.fitted(i128::from(old) + i128::from(number), overflow)
            }
        };
        let Some(new) = new else { return Reply::Null };
        self.set(string, new);
        Reply::Integer(if matches!(operation, Operation::Set(..)) { old } else { new })
    }
}

fn is_set(string: &[u8], place: usize) -> bool {
    string.get(place / 8).is_some_and(|byte| byte << (place % 8) >= 0x80)
}

/// With a field's `width`, an offset that begins with `#` counts such fields.
fn offset(word: &[u8], width: Option<usize>) -> Result<usize, Error> {
    let (digits, unit) = word.strip_prefix(b"#").zip(width).unwrap_or((word, 1));
    let offset =
        integer(digits).ok().and_then(|it| u32::try_from(it.checked_mul(unit as i64)?).ok());
    Ok(offset.ok_or("ERR bit offset is not an integer or out of range")? as usize)
}

/// `SETBIT key offset 0|1`
fn set(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let field = Field::bit(&words[0])?;
    let Ok(bit @ (0 | 1)) = integer(&words[1]) else {
        return Err("ERR bit is not an integer or out of range".into());
    };
    edit(key, field.end_bytes(), |string| field.apply(string, Operation::Set(bit, Overflow::Wrap)))
}

/// `GETBIT key offset`
fn get(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let field = Field::bit(&words[0])?;
    Ok(Reply::Integer(key.item.string()?.map_or(0, |string| field.get(string))))
}

/// The bits that `[start [end [BYTE|BIT]]]` names in a string. Both ends count from its end if they are negative.
fn span(words: &[Bytes], string: &[u8]) -> Result<Range<usize>, Error> {
    if words.len() > 3 {
        return Err(Error::Syntax);
    }
    let number = |place: usize, usual| words.get(place).map_or(Ok(usual), |word| integer(word));
    let (start, end) = (number(0, 0)?, number(1, -1)?);
    let unit = words.get(2).map_or(Ok(8), |word| either(word, [("byte", 8), ("bit", 1)]))?;
    let total = (string.len() * 8 / unit) as i64;
    let place = |index: i64| if index < 0 { (total + index).max(0) } else { index };
    let (start, end) = (place(start), place(end).saturating_add(1).min(total));
    Ok(if start < end { start as usize * unit..end as usize * unit } else { 0..0 })
}

/// A span's bits before its whole bytes, the places of those bytes, and its bits after them.
fn cut(span: Range<usize>) -> [Range<usize>; 3] {
    let start = span.start.next_multiple_of(8).min(span.end);
    let end = (span.end / 8 * 8).max(start);
    [span.start..start, start / 8..end / 8, end..span.end]
}

/// `BITCOUNT key [start end [BYTE|BIT]]`
fn count(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let Some(string) = key.item.string()? else { return Ok(Reply::Integer(0)) };
    match words {
        [_] | [_, _, _, _, ..] => return Err(Error::Syntax),
        [start, end, ..] if (integer(end)?.saturating_add(1)..0).contains(&integer(start)?) => {
            return Ok(Reply::Integer(0));
        }
        _ => {}
    }
    let [before, bytes, after] = cut(span(words, string)?);
    key.context.meter.spend(bytes.len() / 8)?;
    let (longs, rest) = string[bytes].as_chunks();
    let ones = longs.iter().map(|it| u64::from_ne_bytes(*it).count_ones());
    let ones: u32 = ones.chain(rest.iter().map(|byte| byte.count_ones())).sum();
    Ok(Reply::count(ones as usize + before.chain(after).filter(|&it| is_set(string, it)).count()))
}

/// `BITPOS key 0|1 [start [end [BYTE|BIT]]]`
fn position(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let wanted = match integer(&words[0])? {
        bit @ (0 | 1) => bit == 1,
        _ => return Err("ERR The bit argument must be 1 or 0.".into()),
    };
    let Some(string) = key.item.string()? else { return Ok(Reply::Integer(-i64::from(wanted))) };
    let span = span(&words[1..], string)?;
    let ([before, bytes, _], unwanted) = (cut(span.clone()), if wanted { 0 } else { 0xFF });
    let passed = string[bytes].iter().take_while(|&&byte| byte == unwanted).count();
    key.context.meter.spend(passed / 8)?;
    let rest = before.end + 8 * passed..span.end;
    let found = before.chain(rest).find(|&place| is_set(string, place) == wanted);
    let beyond = (!wanted && words.len() < 3 && !span.is_empty()).then_some(span.end);
    Ok(found.or(beyond).map_or(Reply::Integer(-1), Reply::count))
}

/// Reads `[GET type offset | SET type offset value | INCRBY type offset increment | OVERFLOW WRAP|SAT|FAIL]...`
fn parse(mut words: &[Bytes]) -> Result<Vec<(Field, Operation)>, Error> {
    use Overflow::{Fail, Saturate, Wrap};
    let (mut operations, mut overflow) = (Vec::new(), Wrap);
    loop {
        words = match words {
            [] => return Ok(operations),
            [verb, word, rest @ ..] if is(verb, "overflow") => {
                let named = either(word, [("wrap", Wrap), ("sat", Saturate), ("fail", Fail)]);
                overflow = named.map_err(|_| "ERR Invalid OVERFLOW type specified")?;
                rest
            }
            [verb, kind, offset, rest @ ..] if is(verb, "get") => {
                operations.push((Field::parse(kind, offset)?, Operation::Get));
                rest
            }
            [verb, kind, offset, number, rest @ ..] if is(verb, "set") || is(verb, "incrby") => {
                let operation = if is(verb, "set") { Operation::Set } else { Operation::Add };
                operations
                    .push((Field::parse(kind, offset)?, operation(integer(number)?, overflow)));
                rest
            }
            _ => return Err(Error::Syntax),
        };
    }
}

/// How long a string must be for these. Zero if none writes.
fn written_bytes(operations: &[(Field, Operation)]) -> usize {
    let writes = operations.iter().filter(|(_, operation)| !matches!(operation, Operation::Get));
    writes.map(|(field, _)| field.end_bytes()).max().unwrap_or(0)
}

/// `BITFIELD key operation...`, and `BITFIELD_RO`.
fn fields(key: &mut Key<'_>, words: &[Bytes], may_write: bool) -> Replied {
    let all = parse(words)?;
    match written_bytes(&all) {
        0 => {
            let string = key.item.string()?.cloned().unwrap_or_default();
            Ok(Reply::Array(
                all.iter().map(|(field, _)| Reply::Integer(field.get(&string))).collect(),
            ))
        }
        _ if !may_write => Err("ERR BITFIELD_RO only supports the GET subcommand".into()),
        bytes => edit(key, bytes, |string| {
            Reply::Array(all.into_iter().map(|(field, it)| field.apply(string, it)).collect())
        }),
    }
}

/// `BITOP AND|OR|XOR|NOT destination key...`
fn combine(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    type Merge = fn(&mut [u8], &[u8]);
    let and: Merge = |result, other| {
        result.iter_mut().zip(other).for_each(|(byte, other)| *byte &= other);
        result[other.len()..].fill(0);
    };
    let or: Merge = |result, other| result.iter_mut().zip(other).for_each(|(byte, it)| *byte |= it);
    let xor: Merge =
        |result, other| result.iter_mut().zip(other).for_each(|(byte, it)| *byte ^= it);
    let merge = either(&words[0], [("and", and), ("or", or), ("xor", xor), ("not", xor)])?;
    if is(&words[0], "not") && names.len() > 2 {
        return Err("ERR BITOP NOT must be called with a single source key.".into());
    }
    let string = |name: &Bytes| Ok(keys.key(name).item.string()?.cloned().unwrap_or_default());
    let sources = names[1..].iter().map(string).collect::<Result<Vec<_>, Error>>()?;
    let key = keys.key(&names[0]);
    let length = sources.iter().map(Bytes::len).max().unwrap_or(0);
    key.context.meter.spend(length * sources.len() / 64)?;
    let mut result =
        vec![if is(&words[0], "and") || is(&words[0], "not") { 0xFF } else { 0 }; length];
    sources.iter().for_each(|source| merge(&mut result, source));
    key.item.replace(Draft::default());
    if length > 0 {
        key.item.set_string(result);
    }
    Ok(Reply::count(length))
}
