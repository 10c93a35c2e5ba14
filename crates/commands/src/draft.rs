//! An item in a form that is cheap to query and to change.
//!
//! A hash or a set is parsed at most once and encoded at most once, however many commands use it.
//!
//! Invariants: a hash or a set is never empty, and a key that doesn't exist has no expiry.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::Kind;

use crate::error::Error;
use crate::fields::Fields;
use crate::stored::Stored;

/// One key's item, or the lack of one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Draft {
    pub body: Body,
    pub expires_at: Option<UnixMillis>,
    /// Whether the expiry was last set as a time from now.
    pub is_expiry_relative: bool,
    /// Whether somebody has learned how long it is from now until an expiry that was a time of day,
    /// or the reverse.
    pub has_shown_time: bool,
    pub is_changed: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) enum Body {
    #[default]
    Absent,
    /// As it is stored. A string is always so.
    Payload(Kind, Bytes),
    Fields(Kind, Box<Fields>),
}

impl Draft {
    pub fn new(stored: Option<Bytes>) -> Self {
        let Some(bytes) = stored else { return Self::default() };
        let Stored { kind, expires_at, payload } = Stored::parse(&bytes);
        let body = Body::Payload(kind, bytes.slice(bytes.len() - payload.len()..));
        Self { body, expires_at, ..Self::default() }
    }

    /// The bytes to store; none if the key doesn't exist.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let stored = |kind, payload| Stored { kind, expires_at: self.expires_at, payload }.encode();
        match &self.body {
            Body::Absent => None,
            Body::Payload(kind, payload) => Some(stored(*kind, payload)),
            Body::Fields(kind, fields) => Some(stored(*kind, &fields.encode())),
        }
    }

    pub fn kind(&self) -> Option<Kind> {
        match self.body {
            Body::Absent => None,
            Body::Payload(kind, _) | Body::Fields(kind, _) => Some(kind),
        }
    }

    pub fn exists(&self) -> bool {
        self.kind().is_some()
    }

    /// What its contents take when stored.
    pub fn payload_bytes(&self) -> usize {
        match &self.body {
            Body::Absent => 0,
            Body::Payload(_, payload) => payload.len(),
            Body::Fields(_, fields) => fields.encoded_bytes(),
        }
    }

    /// The string; none if the key doesn't exist.
    pub fn string(&self) -> Result<Option<&Bytes>, Error> {
        match &self.body {
            Body::Absent => Ok(None),
            Body::Payload(Kind::String, string) => Ok(Some(string)),
            _ => Err(Error::WrongType),
        }
    }

    /// The fields of a hash or a set, whichever is `wanted`; none if the key doesn't exist.
    pub fn fields(&mut self, wanted: Kind) -> Result<Option<&mut Fields>, Error> {
        if let Body::Payload(kind, payload) = &self.body
            && *kind == wanted
        {
            self.body = Body::Fields(wanted, Fields::parse(payload).into());
        }
        match &mut self.body {
            Body::Absent => Ok(None),
            Body::Fields(kind, fields) if *kind == wanted => Ok(Some(fields)),
            _ => Err(Error::WrongType),
        }
    }

    /// Keeps the expiry.
    pub fn set_string(&mut self, string: impl Into<Bytes>) {
        (self.body, self.is_changed) = (Body::Payload(Kind::String, string.into()), true);
    }

    /// Makes it what `other` is, with that one's expiry.
    pub fn replace(&mut self, other: Self) {
        let has_shown_time = self.has_shown_time || other.has_shown_time;
        *self = Self { is_changed: true, has_shown_time, ..other };
    }

    /// Deletes the item, and returns it.
    pub fn take(&mut self) -> Self {
        self.is_changed |= self.exists();
        Self { body: std::mem::take(&mut self.body), expires_at: self.expires_at.take(), ..*self }
    }

    /// Says whether the key existed.
    pub fn delete(&mut self) -> bool {
        self.take().exists()
    }
}
