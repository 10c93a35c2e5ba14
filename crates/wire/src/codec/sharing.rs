//! Lets a decoded value be a slice of its frame, and not a copy.
//!
//! Serde can only lend a plain slice, and has no place for a context. So the thread remembers the frame
//! that it is decoding. A slice keeps all of that alive, so only fields that are soon dropped ask for one.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

thread_local! {
    static FRAME: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Runs `decode`, in which the fields that ask for it become slices of `frame`.
pub fn sharing<T>(frame: &Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let outer = FRAME.replace(frame.clone());
    let decoded = decode(frame);
    FRAME.set(outer);
    decoded
}

/// Bytes that are copied only if they aren't a part of that frame.
struct Shared(Bytes);

impl<'de> Deserialize<'de> for Shared {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(input)?;
        Ok(Self(FRAME.with_borrow(|frame| match frame.as_ptr_range().contains(&bytes.as_ptr()) {
            true => frame.slice_ref(bytes),
            false => Bytes::copy_from_slice(bytes),
        })))
    }
}

pub(crate) fn one<'de, D: Deserializer<'de>>(input: D) -> Result<Bytes, D::Error> {
    Ok(Shared::deserialize(input)?.0)
}

pub(crate) fn each<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Bytes>, D::Error> {
    Ok(Vec::deserialize(input)?.into_iter().map(|Shared(bytes)| bytes).collect())
}

pub(crate) fn pairs<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<(Bytes, Bytes)>, D::Error> {
    Ok(Vec::deserialize(input)?
        .into_iter()
        .map(|(Shared(key), Shared(value))| (key, value))
        .collect())
}
