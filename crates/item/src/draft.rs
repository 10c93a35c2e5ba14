//! An item in a form that is cheap to query and to change, and each projection of it.
//!
//! A draft borrows from the stored bytes and from the operations. It parses a hash at most once and
//! encodes it at most once, however many projections and operations there are.
//!
//! Invariant: the values that one draft yields add up to about [`RESULTS_BYTES_MAX`] at most.

use std::borrow::Cow;

use bytes::Bytes;
use huddle_wire::UnixMillis;
use huddle_wire::item::{
    Contents, ELEMENT_OVERHEAD_BYTES, Item, ItemError, Kind, Projection, Value,
};
use huddle_wire::limits::RESULTS_BYTES_MAX;

use super::fields::Fields;
use super::stored::Stored;

/// One key's item, or the lack of one, at one instant.
#[derive(Debug)]
pub struct Draft<'a> {
    pub(super) body: Body<'a>,
    /// None while the body is absent.
    pub(super) expires_at: Option<UnixMillis>,
    pub(super) wall_time: UnixMillis,
    pub(super) is_changed: bool,
    pub(super) allowance: Allowance,
}

#[derive(Debug)]
pub(super) enum Body<'a> {
    Absent,
    String(Cow<'a, [u8]>),
    /// A hash whose fields nothing has needed yet.
    UnparsedHash(&'a [u8]),
    Hash(Fields<'a>),
}

/// The bytes that results may still take.
#[derive(Debug)]
pub(super) struct Allowance(usize);

impl Allowance {
    pub fn spend(&mut self, bytes: usize) -> Result<(), ItemError> {
        let left = self.0.checked_sub(bytes);
        self.0 = left.unwrap_or(0);
        left.map(drop).ok_or(ItemError::ResultsTooLarge)
    }

    pub fn copy(&mut self, bytes: &[u8]) -> Result<Bytes, ItemError> {
        self.spend(ELEMENT_OVERHEAD_BYTES + bytes.len())?;
        Ok(Bytes::copy_from_slice(bytes))
    }
}

impl<'a> Body<'a> {
    /// The string; none if the key doesn't exist.
    pub fn string(&self) -> Result<Option<&[u8]>, ItemError> {
        match self {
            Self::Absent => Ok(None),
            Self::String(string) => Ok(Some(string)),
            Self::UnparsedHash(_) | Self::Hash(_) => Err(ItemError::WrongType),
        }
    }

    /// The hash; none if the key doesn't exist.
    pub fn fields(&mut self) -> Result<Option<&mut Fields<'a>>, ItemError> {
        if let Self::UnparsedHash(payload) = *self {
            *self = Self::Hash(Fields::parse(payload));
        }
        match self {
            Self::Absent => Ok(None),
            Self::Hash(fields) => Ok(Some(fields)),
            Self::String(_) | Self::UnparsedHash(_) => Err(ItemError::WrongType),
        }
    }

    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Absent => None,
            Self::String(_) => Some(Kind::String),
            Self::UnparsedHash(_) | Self::Hash(_) => Some(Kind::Hash),
        }
    }
}

impl<'a> Draft<'a> {
    /// `stored` must not be due at `wall_time`.
    pub fn new(stored: Option<Stored<'a>>, wall_time: UnixMillis) -> Self {
        let body = stored.map_or(Body::Absent, |stored| match stored.kind {
            Kind::String => Body::String(Cow::Borrowed(stored.payload)),
            Kind::Hash => Body::UnparsedHash(stored.payload),
        });
        let expires_at = stored.and_then(|stored| stored.expires_at);
        let allowance = Allowance(RESULTS_BYTES_MAX);
        Self { body, expires_at, wall_time, is_changed: false, allowance }
    }

    /// Whether any operation has changed it.
    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    /// How much of its allowance has been used, for results or for other work.
    pub fn spent_bytes(&self) -> usize {
        RESULTS_BYTES_MAX - self.allowance.0
    }

    /// The bytes to store; none if the key doesn't exist.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let payload = match &self.body {
            Body::Absent => return None,
            Body::String(string) => Cow::Borrowed(&string[..]),
            Body::UnparsedHash(payload) => Cow::Borrowed(*payload),
            Body::Hash(fields) => Cow::Owned(fields.encode()),
        };
        let (kind, expires_at) = (self.body.kind()?, self.expires_at);
        Some(Stored { kind, expires_at, payload: &payload }.encode())
    }

    /// Answers a question about it.
    pub fn project(&mut self, projection: &Projection) -> Value {
        self.try_project(projection).unwrap_or_else(Value::Error)
    }

    pub(super) fn try_project(&mut self, projection: &Projection) -> Result<Value, ItemError> {
        let Some(kind) = self.body.kind() else { return Ok(Value::Absent) };
        let Self { body, allowance, .. } = self;
        let (expires_at, wall_time) = (self.expires_at, self.wall_time);
        let time_left = |at: UnixMillis| at.0.saturating_sub(wall_time.0).max(0);
        Ok(match projection {
            Projection::Kind => Value::Kind(kind),
            Projection::TimeToLive => Value::Integer(expires_at.map_or(-1, time_left)),
            Projection::ExpiryTime => Value::Integer(expires_at.map_or(-1, |at| at.0)),
            Projection::String => Value::Bytes(allowance.copy(body.string()?.unwrap_or_default())?),
            Projection::Length => count(body.string()?.unwrap_or_default().len()),
            Projection::Item => {
                Value::Item(Box::new(Item { contents: contents(body, allowance)?, expires_at }))
            }
            Projection::Fields(names) => {
                let fields = body.fields()?.expect("the key exists");
                allowance.spend(names.len() * ELEMENT_OVERHEAD_BYTES)?;
                let value =
                    |name: &Bytes| fields.get(name).map(|it| allowance.copy(it)).transpose();
                Value::List(names.iter().map(value).collect::<Result<_, _>>()?)
            }
            Projection::FieldLength(name) => {
                let value = body.fields()?.and_then(|fields| fields.get(name));
                value.map_or(Value::Absent, |value| count(value.len()))
            }
            Projection::FieldCount => count(body.fields()?.map_or(0, |fields| fields.count())),
            Projection::FieldNames => list(body, allowance, |field, _| [field])?,
            Projection::FieldValues => list(body, allowance, |_, value| [value])?,
            Projection::AllFields => list(body, allowance, |field, value| [field, value])?,
        })
    }
}

pub(super) fn count(count: usize) -> Value {
    Value::Integer(count as i64)
}

/// Lists what `pick` takes from each field of a key that exists.
fn list<const PARTS: usize>(
    body: &mut Body<'_>,
    allowance: &mut Allowance,
    pick: impl for<'b> Fn(&'b [u8], &'b [u8]) -> [&'b [u8]; PARTS],
) -> Result<Value, ItemError> {
    let fields = body.fields()?.expect("the key exists");
    // Passing over deleted fields yields nothing, but it must have a bound too.
    allowance.spend(fields.places() - fields.count())?;
    let parts = fields.iter().flat_map(|(field, value)| pick(field, value));
    parts.map(|part| allowance.copy(part).map(Some)).collect::<Result<_, _>>().map(Value::List)
}

fn contents(body: &mut Body<'_>, allowance: &mut Allowance) -> Result<Contents, ItemError> {
    if let Body::String(string) = body {
        return allowance.copy(string).map(Contents::String);
    }
    let fields = body.fields()?.expect("the key exists");
    allowance.spend(fields.places() - fields.count())?;
    let pair = |(field, value)| Ok((allowance.copy(field)?, allowance.copy(value)?));
    fields.iter().map(pair).collect::<Result<_, _>>().map(Contents::Hash)
}
