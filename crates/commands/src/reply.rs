//! What a command gives, in the types of RESP3, and how that travels from a cell.
//!
//! The encoding is a tag, and then a length or a number as a varint. Decoding shares the encoded
//! bytes, gives a meaning to any bytes, and never panics.

use bytes::{Buf, Bytes};
use huddle_wire::step::WORD_OVERHEAD_BYTES;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::Error;
use crate::limits::REPLY_DEPTH_MAX;

/// A command's reply. Only scripts make a boolean or a big number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// Nothing.
    Null,
    /// Nothing, where a list was expected.
    NullArray,
    /// A word, such as `OK`.
    Status(Bytes),
    /// The command failed.
    Error(Error),
    /// A whole number.
    Integer(i64),
    /// A string.
    Bulk(Bytes),
    /// A list.
    Array(Vec<Reply>),
    /// A list that a subscriber is sent.
    Push(Vec<Reply>),
    /// A list without an order.
    Set(Vec<Reply>),
    /// Names and their values. In RESP2 it is one flat list.
    Map(Vec<(Reply, Reply)>),
    /// A list of lists of two. In RESP2 it is one flat list.
    Pairs(Vec<(Reply, Reply)>),
    /// In RESP2 it is 1 or 0.
    Boolean(bool),
    /// A float, as Redis prints it. In RESP2 it is a string.
    Double(Bytes),
    /// Digits. In RESP2 it is a string.
    BigNumber(Bytes),
    /// A format, such as `txt`, and a string. In RESP2 it is the string.
    Verbatim([u8; 3], Bytes),
}

const NULL: u8 = 0;
const STATUS: u8 = 1;
const ERROR: u8 = 2;
const INTEGER: u8 = 3;
const BULK: u8 = 4;
const ARRAY: u8 = 5;
const SET: u8 = 6;
const MAP: u8 = 7;
const PAIRS: u8 = 8;
const BOOLEAN: u8 = 9;
const DOUBLE: u8 = 10;
const BIG_NUMBER: u8 = 11;
const VERBATIM: u8 = 12;
const NULL_ARRAY: u8 = 13;

impl Reply {
    /// The usual sign of success.
    pub const OK: Self = Self::status("OK");

    /// A word.
    pub const fn status(word: &'static str) -> Self {
        Self::Status(Bytes::from_static(word.as_bytes()))
    }

    /// A string.
    pub fn bulk(bytes: impl Into<Bytes>) -> Self {
        Self::Bulk(bytes.into())
    }

    /// How many there are of something.
    pub fn count(count: usize) -> Self {
        Self::Integer(count as i64)
    }

    /// 1 or 0.
    pub fn flag(is_true: bool) -> Self {
        Self::Integer(is_true.into())
    }

    /// A float. One that is no number has no sign.
    pub fn double(number: f64) -> Self {
        Self::Double(
            crate::doubles::text(if number.is_nan() { number.abs() } else { number }).into(),
        )
    }

    /// A list of strings.
    pub fn strings(strings: impl IntoIterator<Item = impl Into<Bytes>>) -> Self {
        Self::Array(strings.into_iter().map(Self::bulk).collect())
    }

    /// A page of a scan. After the last, the cursor is zero.
    pub fn page(cursor: u64, entries: Vec<Self>) -> Self {
        Self::Array(vec![Self::bulk(cursor.to_string()), Self::Array(entries)])
    }

    /// The memory that its lists take, beside the strings in them.
    pub fn list_bytes(&self) -> usize {
        let entry = |reply: &Self| size_of::<Self>() + reply.list_bytes();
        match self {
            Self::Array(replies) | Self::Set(replies) => replies.iter().map(entry).sum(),
            Self::Map(pairs) | Self::Pairs(pairs) => {
                pairs.iter().map(|it| entry(&it.0) + entry(&it.1)).sum()
            }
            _ => 0,
        }
    }

    /// The bytes that travel.
    pub fn encode(&self) -> Bytes {
        match self {
            // Most writes give one of these, which need no memory.
            Self::Null => Bytes::from_static(&[NULL]),
            Self::Integer(0) => Bytes::from_static(&[INTEGER, 0]),
            Self::Integer(1) => Bytes::from_static(&[INTEGER, 2]),
            Self::Status(word) if word == "OK" => Bytes::from_static(&[STATUS, 2, b'O', b'K']),
            _ => {
                let mut output = Vec::with_capacity(self.likely_encoded_bytes());
                self.put(&mut output);
                output.into()
            }
        }
    }

    fn likely_encoded_bytes(&self) -> usize {
        WORD_OVERHEAD_BYTES
            + match self {
                Self::Bulk(string) | Self::Double(string) => string.len(),
                Self::Array(replies) | Self::Set(replies) => {
                    replies.iter().map(Self::likely_encoded_bytes).sum()
                }
                Self::Map(pairs) | Self::Pairs(pairs) => {
                    let all = pairs.iter().flat_map(|pair| [&pair.0, &pair.1]);
                    all.map(Self::likely_encoded_bytes).sum()
                }
                _ => 0,
            }
    }

    /// Reads what [`Self::encode`] made. Any other bytes give an error reply.
    pub fn decode(mut encoded: Bytes) -> Self {
        let reply = Self::take(&mut encoded, REPLY_DEPTH_MAX).filter(|_| encoded.is_empty());
        reply.unwrap_or_else(|| Self::Error("ERR a server's reply is malformed".into()))
    }

    fn put(&self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.push(NULL),
            Self::NullArray => output.push(NULL_ARRAY),
            Self::Status(word) => put_string(output, STATUS, word),
            Self::Error(error) => put(output, &(ERROR, error)),
            Self::Integer(number) => put(output, &(INTEGER, number)),
            Self::Bulk(string) => put_string(output, BULK, string),
            Self::Array(replies) | Self::Set(replies) | Self::Push(replies) => {
                let tag = if matches!(self, Self::Set(_)) { SET } else { ARRAY };
                put(output, &(tag, replies.len()));
                replies.iter().for_each(|reply| reply.put(output));
            }
            Self::Map(pairs) | Self::Pairs(pairs) => {
                let tag = if matches!(self, Self::Map(_)) { MAP } else { PAIRS };
                put(output, &(tag, pairs.len()));
                pairs.iter().flat_map(|pair| [&pair.0, &pair.1]).for_each(|it| it.put(output));
            }
            Self::Boolean(is_true) => put(output, &(BOOLEAN, is_true)),
            Self::Double(text) => put_string(output, DOUBLE, text),
            Self::BigNumber(digits) => put_string(output, BIG_NUMBER, digits),
            Self::Verbatim(format, text) => {
                put_string(output, VERBATIM, text);
                output.extend(format);
            }
        }
    }

    fn take(input: &mut Bytes, depth_left: usize) -> Option<Self> {
        let inner = |input: &mut Bytes| Self::take(input, depth_left.checked_sub(1)?);
        let pair = |input: &mut Bytes| inner(input).zip(inner(input));
        Some(match input.try_get_u8().ok()? {
            NULL => Self::Null,
            NULL_ARRAY => Self::NullArray,
            STATUS => Self::Status(take_string(input)?),
            ERROR => Self::Error(take(input)?),
            INTEGER => Self::Integer(take(input)?),
            BULK => Self::Bulk(take_string(input)?),
            ARRAY => Self::Array(take_list(input, inner)?),
            SET => Self::Set(take_list(input, inner)?),
            MAP => Self::Map(take_list(input, pair)?),
            PAIRS => Self::Pairs(take_list(input, pair)?),
            BOOLEAN => Self::Boolean(take(input)?),
            DOUBLE => Self::Double(take_string(input)?),
            BIG_NUMBER => Self::BigNumber(take_string(input)?),
            VERBATIM => {
                let text = take_string(input)?;
                Self::Verbatim(take(input)?, text)
            }
            _ => return None,
        })
    }
}

impl From<Option<Bytes>> for Reply {
    fn from(string: Option<Bytes>) -> Self {
        string.map_or(Self::Null, Self::Bulk)
    }
}

impl From<Result<Reply, Error>> for Reply {
    fn from(result: Result<Reply, Error>) -> Self {
        result.unwrap_or_else(Self::Error)
    }
}

impl Serialize for Reply {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encode().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Reply {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self::decode)
    }
}

fn put(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("memory takes it");
}

fn put_string(output: &mut Vec<u8>, tag: u8, string: &[u8]) {
    put(output, &(tag, string.len()));
    output.extend_from_slice(string);
}

fn take<T: DeserializeOwned>(input: &mut Bytes) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    input.advance(input.len() - rest.len());
    Some(value)
}

fn take_string(input: &mut Bytes) -> Option<Bytes> {
    let length = take(input).filter(|length| *length <= input.len())?;
    Some(input.split_to(length))
}

fn take_list<T>(input: &mut Bytes, each: impl Fn(&mut Bytes) -> Option<T>) -> Option<Vec<T>> {
    /// A declared length gets room for only so many. Guessed.
    const RESERVED_MAX: usize = 16;
    let length: usize = take(input)?;
    let mut list = Vec::with_capacity(length.min(RESERVED_MAX));
    for _ in 0..length {
        list.push(each(input)?);
    }
    Some(list)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limit;

    fn every_kind() -> Reply {
        let pairs = vec![(Reply::bulk("field"), Reply::Null)];
        Reply::Array(vec![
            Reply::status("string"),
            Reply::NullArray,
            Reply::Error(Limit::Reply { bytes: 9 }.into()),
            Reply::Error("ERR no such key".into()),
            Reply::Set(vec![Reply::Integer(i64::MIN), Reply::bulk(vec![7; 300])]),
            Reply::Map(pairs.clone()),
            Reply::Pairs(pairs),
            Reply::Boolean(true),
            Reply::Double("1.5".into()),
            Reply::BigNumber("12".into()),
            Reply::Verbatim(*b"txt", "text".into()),
        ])
    }

    #[test]
    fn a_reply_comes_back_as_it_was() {
        for reply in [every_kind(), Reply::OK, Reply::Null, Reply::flag(true), Reply::flag(false)] {
            assert_eq!(Reply::decode(reply.encode()), reply);
        }
    }

    #[test]
    fn bytes_that_are_cut_short_or_nested_without_end_are_an_error() {
        let whole = every_kind().encode();
        let cut = (0..whole.len()).map(|length| whole.slice(..length));
        for encoded in cut.chain([[ARRAY, 1].repeat(1 << 20).into()]) {
            assert!(matches!(Reply::decode(encoded), Reply::Error(Error::Other(_))));
        }
    }
}
