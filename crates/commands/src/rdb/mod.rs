//! `DUMP` and `RESTORE`, and the form that Redis gives one value in those and in its snapshots.
//!
//! Huddle writes only the plain form of each type, which every Redis since 5.0 reads. It also reads the `packed` ones.
//! Invariant: no length in the input is believed, so a short input never takes much memory.

mod packed;

use bytes::{Buf, BufMut, Bytes};
use huddle_base::UnixMillis;
use huddle_wire::item::{Contents, Item, Kind, Score};

use crate::error::{Error, Limit};
use crate::key::{Deadline, Replied};
use crate::keys::Keys;
use crate::limits::{ELEMENTS_MAX, VALUE_BYTES_MAX};
use crate::reply::Reply;
use crate::words::{integer, is};
use crate::{doubles, dump};

const VERSION: u16 = 9;
static CHECKSUM: crc::Crc<u64, crc::Table<16>> =
    crc::Crc::<u64, crc::Table<16>>::new(&crc::CRC_64_REDIS);
/// Derived: three bytes of LZF stand for at most 264.
const EXPANSION_MAX: usize = 88;

/// A value isn't in any form that is known here.
struct Malformed;

/// What `DUMP` gives for an item.
pub fn payload_of(contents: &Contents) -> Vec<u8> {
    let mut output = Vec::new();
    let mut begin = |form: u8, length: usize| {
        output.push(form);
        put_length(&mut output, length);
    };
    match contents {
        Contents::String(string) => {
            begin(0, string.len());
            output.extend_from_slice(string);
        }
        Contents::List(all) | Contents::Set(all) => {
            begin(if matches!(contents, Contents::List(_)) { 1 } else { 2 }, all.len());
            all.iter().for_each(|it| put_string(&mut output, it));
        }
        Contents::Hash(pairs) => {
            begin(4, pairs.len());
            pairs.iter().flat_map(|it| [&it.0, &it.1]).for_each(|it| put_string(&mut output, it));
        }
        Contents::SortedSet(members) => {
            begin(5, members.len());
            for (member, score) in members {
                put_string(&mut output, member);
                output.put_f64_le(score.get());
            }
        }
    }
    output.put_u16_le(VERSION);
    output.put_u64_le(CHECKSUM.checksum(&output));
    output
}

/// What a reply of `DUMP` holds, whether Huddle's or Redis's.
pub fn contents_of(payload: &Bytes) -> Result<Contents, Error> {
    let checked =
        payload.split_last_chunk().filter(|it| CHECKSUM.checksum(it.0).to_le_bytes() == *it.1);
    let Some((value, _version)) = checked.and_then(|it| it.0.split_last_chunk::<2>()) else {
        return Err("ERR DUMP payload version or checksum are wrong".into());
    };
    let mut input = payload.slice_ref(value);
    let contents = take_value(input.try_get_u8()?, &mut input)?;
    if input.is_empty() { Ok(contents) } else { Err(Malformed.into()) }
}

fn is_distinct(contents: &Contents) -> bool {
    let mut seen = huddle_base::SeededSet::default();
    match contents {
        Contents::String(_) | Contents::List(_) => true,
        Contents::Set(members) => members.iter().all(|it| seen.insert(it)),
        Contents::Hash(pairs) => pairs.iter().all(|it| seen.insert(&it.0)),
        Contents::SortedSet(members) => members.iter().all(|it| seen.insert(&it.0)),
    }
}

/// Takes one value from the front of `input`. `form` is the byte that gives its type and encoding.
pub fn take_value(form: u8, input: &mut Bytes) -> Result<Contents, Error> {
    let mut reader = Reader { input, strings: Vec::new(), expanded_bytes: 0 };
    let kind = match form {
        0 => return Ok(Contents::String(reader.string()?)),
        1 | 10 | 14 | 18 => Kind::List,
        2 | 11 | 20 => Kind::Set,
        3 | 5 | 12 | 17 => Kind::SortedSet,
        4 | 13 | 16 => Kind::Hash,
        _ => {
            return Err(
                "ERR Bad data format: Huddle has no such type, and no expiries of fields".into()
            );
        }
    };
    let parts = if matches!(form, 1..=5 | 14 | 18) { reader.length()? } else { 1 };
    (0..parts).try_for_each(|_| reader.part(form))?;
    let strings = reader.strings;
    let scored = |[member, score]: &[Bytes; 2]| {
        Some((member.clone(), Score::new(doubles::rounded(score)?)?))
    };
    let contents = match (kind, strings.as_chunks()) {
        _ if strings.is_empty() => return Err(Malformed.into()),
        (Kind::List, _) => Contents::List(strings),
        (Kind::Set, _) => Contents::Set(strings),
        (Kind::Hash, (pairs, [])) => {
            Contents::Hash(pairs.iter().cloned().map(Into::into).collect())
        }
        (_, (pairs, [])) => {
            Contents::SortedSet(pairs.iter().map(scored).collect::<Option<_>>().ok_or(Malformed)?)
        }
        _ => return Err(Malformed.into()),
    };
    if is_distinct(&contents) { Ok(contents) } else { Err(Malformed.into()) }
}

struct Reader<'a> {
    input: &'a mut Bytes,
    /// The collection so far. A field is followed by its value, and a member by its score as text.
    strings: Vec<Bytes>,
    expanded_bytes: usize,
}

impl Reader<'_> {
    /// Reads an element, a pair, or a run of either that is packed into one string.
    fn part(&mut self, form: u8) -> Result<(), Error> {
        let is_one_element = match (form == 18).then(|| self.length()).transpose()? {
            None | Some(2) => false,
            Some(1) => true,
            Some(_) => return Err(Malformed.into()),
        };
        let first = self.string()?;
        let unpack = match form {
            10 | 12..=14 => packed::ziplist,
            11 => packed::integers,
            16.. if !is_one_element => packed::listpack,
            _ => |string, add: packed::Add<'_>| add(string),
        };
        unpack(first, &mut |string| self.add(string))?;
        let second = match form {
            3 => match self.input.try_get_u8()? {
                254 => "inf".into(),
                255 => "-inf".into(),
                length => take(self.input, length.into())?,
            },
            4 => self.string()?,
            5 => doubles::text(self.input.try_get_f64_le()?).into(),
            _ => return Ok(()),
        };
        self.add(second)
    }

    fn add(&mut self, string: Bytes) -> Result<(), Error> {
        self.strings.push(string);
        if self.strings.len() > 2 * ELEMENTS_MAX { Err(Limit::Collection.into()) } else { Ok(()) }
    }

    fn length(&mut self) -> Result<usize, Error> {
        Ok(match self.input.try_get_u8()? {
            first @ ..0x40 => first.into(),
            first @ 0x40..0x80 => {
                u16::from_be_bytes([first - 0x40, self.input.try_get_u8()?]).into()
            }
            0x80 => self.input.try_get_u32()? as usize,
            0x81 => self.input.try_get_u64()? as usize,
            _ => return Err(Malformed.into()),
        })
    }

    fn string(&mut self) -> Result<Bytes, Error> {
        let Some(&special @ 0xC0..=0xC3) = self.input.first() else {
            return self.length().and_then(|length| take(self.input, length));
        };
        self.input.advance(1);
        if special < 0xC3 {
            return take_integer(self.input, 1 << (special - 0xC0));
        }
        let (compressed_bytes, bytes) = (self.length()?, self.length()?);
        let compressed = take(self.input, compressed_bytes)?;
        if bytes > compressed_bytes * EXPANSION_MAX {
            return Err(Malformed.into());
        }
        self.expanded_bytes += bytes;
        if self.expanded_bytes > 2 * VALUE_BYTES_MAX {
            return Err(Limit::Collection.into());
        }
        let string = lzf::decompress(&compressed, bytes).ok().filter(|it| it.len() == bytes);
        Ok(string.ok_or(Malformed)?.into())
    }
}

fn take(input: &mut Bytes, length: usize) -> Result<Bytes, Error> {
    if length <= input.len() { Ok(input.split_to(length)) } else { Err(Malformed.into()) }
}

/// Takes a signed little-endian number of so many bytes, and gives its digits.
fn take_integer(input: &mut Bytes, bytes: usize) -> Result<Bytes, Error> {
    let spare_bits = 64 - 8 * bytes;
    Ok(((input.try_get_uint_le(bytes)? << spare_bits) as i64 >> spare_bits).to_string().into())
}

fn put_length(output: &mut Vec<u8>, length: usize) {
    match length {
        ..0x40 => output.put_u8(length as u8),
        0x40..0x4000 => output.put_u16(0x4000 | length as u16),
        _ => output.put_uint(0x80 << 32 | length as u64, 5),
    }
}

fn put_string(output: &mut Vec<u8>, string: &[u8]) {
    put_length(output, string.len());
    output.extend_from_slice(string);
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Self {
        "ERR Bad data format".into()
    }
}

impl From<bytes::TryGetError> for Error {
    fn from(_: bytes::TryGetError) -> Self {
        Malformed.into()
    }
}

/// `DUMP key`
pub(crate) fn dump(keys: &mut Keys, names: &[Bytes], _: &[Bytes]) -> Replied {
    let key = keys.key(&names[0]);
    key.context.meter.spend(key.item.payload_bytes())?;
    Ok(dump::contents_of(key.item, key.pages)
        .map_or(Reply::Null, |it| Reply::bulk(payload_of(&it))))
}

/// `RESTORE key milliseconds payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ n]`. The last two have no effect.
pub(crate) fn restore(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let (mut may_replace, mut is_absolute, mut options) = (false, false, words[3..].iter());
    while let Some(option) = options.next() {
        if is(option, "replace") {
            may_replace = true;
        } else if is(option, "absttl") {
            is_absolute = true;
        } else if !(is(option, "idletime") || is(option, "freq"))
            || integer(options.next().ok_or(Error::Syntax)?)? < 0
        {
            return Err(Error::Syntax);
        }
    }
    let mut key = keys.key(&names[0]);
    if key.item.exists() && !may_replace {
        return Err("BUSYKEY Target key name already exists.".into());
    }
    let deadline = match integer(&words[1])? {
        ..0 => return Err("ERR Invalid TTL value, must be >= 0".into()),
        0 => None,
        time if is_absolute => Some(Deadline::At(UnixMillis(time))),
        millis => Some(Deadline::AfterMillis(millis)),
    };
    let item = Item { contents: contents_of(&words[2])?, expires_at: None };
    if has_repeats(&item.contents) {
        return Err(Malformed.into());
    }
    key.put(&dump::stored_of(&item).into())?;
    key.set_expiry(deadline);
    Ok(Reply::OK)
}

fn has_repeats(contents: &Contents) -> bool {
    let mut names = huddle_base::SeededSet::default();
    match contents {
        Contents::String(_) | Contents::List(_) => false,
        Contents::Set(members) => members.iter().any(|it| !names.insert(it)),
        Contents::Hash(pairs) => pairs.iter().any(|it| !names.insert(&it.0)),
        Contents::SortedSet(members) => members.iter().any(|it| !names.insert(&it.0)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_with_a_repeated_member_is_refused() {
        let tea = || Bytes::from("tea");
        for (contents, is_sound) in [
            (Contents::List(vec![tea(); 2]), true),
            (Contents::Set(vec![tea(); 2]), false),
            (Contents::Hash(vec![(tea(), tea()); 2]), false),
            (Contents::SortedSet(vec![(tea(), Score::new(1.0).unwrap()); 2]), false),
        ] {
            assert_eq!(contents_of(&payload_of(&contents).into()).is_ok(), is_sound);
        }
    }
}
