//! A value that its reader may only need to look at.

use std::ops::Deref;

use bytes::Bytes;

/// One value of [`Lookup::show`](crate::Lookup::show).
pub enum Shown<'a> {
    /// The next will take its place.
    Brief(&'a [u8]),
    /// It has its own memory.
    Own(Bytes),
}

impl Shown<'_> {
    /// Copies it if need be.
    #[inline]
    pub fn keep(self) -> Bytes {
        match self {
            Self::Brief(value) => Bytes::copy_from_slice(value),
            Self::Own(value) => value,
        }
    }
}

impl Deref for Shown<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Brief(value) => value,
            Self::Own(value) => value,
        }
    }
}
