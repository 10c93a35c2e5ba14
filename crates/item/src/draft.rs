//! An item in a form that is cheap to query and to change, and each projection of it.
//!
//! A draft borrows from the stored bytes and from the operations. It parses a hash at most once and
//! encodes it at most once, however many projections and operations there are.
//!
//! Invariant: the values that one draft yields add up to about [`RESULTS_BYTES_MAX`] at most.

use std::borrow::Cow;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::guard::Snapshot;
use huddle_wire::item::{
    Contents, ELEMENT_OVERHEAD_BYTES, Item, ItemError, Kind, Projection, Value,
};
use huddle_wire::limits::RESULTS_BYTES_MAX;

use super::fields::Fields;
use super::scratch::TimeUse;
use super::stored::Stored;

/// One key's item, or the lack of one, at one instant.
#[derive(Debug)]
pub struct Draft<'a> {
    pub(super) body: Body<'a>,
    /// None while the body is absent.
    pub(super) expires_at: Option<UnixMillis>,
    pub(super) wall_time: UnixMillis,
    pub(super) is_changed: bool,
    /// Whether the expiry was last set as a time from now.
    pub(super) is_expiry_relative: bool,
    /// Whether somebody has learned how long a given time is from now.
    pub(super) has_shown_time: bool,
    /// Whether somebody has learned what time it is.
    pub(super) has_shown_clock: bool,
    /// Whether an operation has compared the time with one that was given or stored.
    pub(super) has_compared_time: bool,
    pub(super) allowance: Allowance,
}

#[derive(Debug)]
pub(super) enum Body<'a> {
    Absent,
    String(Cow<'a, [u8]>),
    /// A hash or a set whose fields nothing has needed yet.
    Unparsed(Kind, &'a [u8]),
    /// A set's members are fields with empty values.
    Parsed(Kind, Fields<'a>),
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
            Self::Unparsed(..) | Self::Parsed(..) => Err(ItemError::WrongType),
        }
    }

    /// The fields of a hash or a set, whichever is `wanted`; none if the key doesn't exist.
    pub fn fields(&mut self, wanted: Kind) -> Result<Option<&mut Fields<'a>>, ItemError> {
        if let Self::Unparsed(kind, payload) = *self
            && kind == wanted
        {
            *self = Self::Parsed(kind, Fields::parse(payload));
        }
        match self {
            Self::Absent => Ok(None),
            Self::Parsed(kind, fields) if *kind == wanted => Ok(Some(fields)),
            _ => Err(ItemError::WrongType),
        }
    }

    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Absent => None,
            Self::String(_) => Some(Kind::String),
            Self::Unparsed(kind, _) | Self::Parsed(kind, _) => Some(*kind),
        }
    }
}

impl<'a> Draft<'a> {
    /// `stored` must not be due at `wall_time`.
    pub fn new(stored: Option<Stored<'a>>, wall_time: UnixMillis) -> Self {
        let body = stored.map_or(Body::Absent, |stored| match stored.kind {
            Kind::String => Body::String(Cow::Borrowed(stored.payload)),
            kind => Body::Unparsed(kind, stored.payload),
        });
        let expires_at = stored.and_then(|stored| stored.expires_at);
        let allowance = Allowance(RESULTS_BYTES_MAX);
        Self {
            body,
            expires_at,
            wall_time,
            is_changed: false,
            is_expiry_relative: false,
            has_shown_time: false,
            has_shown_clock: false,
            has_compared_time: false,
            allowance,
        }
    }

    /// Whether any operation has changed it.
    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    /// The time of day that operations see. Whoever asks may work out an expiry from it.
    pub fn show_time(&mut self) -> UnixMillis {
        self.has_shown_clock = true;
        self.has_shown_time |= self.expires_at.is_some() && !self.is_expiry_relative;
        self.wall_time
    }

    /// How far what was done with it depends on the time of day.
    pub fn time_use(&self) -> TimeUse {
        match (self.has_shown_clock, self.has_shown_time || self.has_compared_time) {
            (true, _) => TimeUse::Clock,
            (false, true) => TimeUse::Expiry,
            (false, false) => TimeUse::None,
        }
    }

    /// How much of its allowance has been used, for results or for other work.
    pub fn spent_bytes(&self) -> usize {
        RESULTS_BYTES_MAX - self.allowance.0
    }

    /// Forgets what has been spent, for a caller that keeps no results and bounds the work itself.
    pub fn renew_allowance(&mut self) {
        self.allowance = Allowance(RESULTS_BYTES_MAX);
    }

    /// The bytes to store; none if the key doesn't exist.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let payload = match &self.body {
            Body::Absent => return None,
            Body::String(string) => Cow::Borrowed(&string[..]),
            Body::Unparsed(_, payload) => Cow::Borrowed(*payload),
            Body::Parsed(_, fields) => Cow::Owned(fields.encode()),
        };
        let (kind, expires_at) = (self.body.kind()?, self.expires_at);
        Some(Stored { kind, expires_at, payload: &payload }.encode())
    }

    /// Answers a question about it.
    pub fn project(&mut self, projection: &Projection) -> Value {
        self.try_project(projection).unwrap_or_else(Value::Error)
    }

    pub(super) fn try_project(&mut self, projection: &Projection) -> Result<Value, ItemError> {
        if projection.is_snapshot() {
            return self.snapshot();
        }
        let Some(kind) = self.body.kind() else { return Ok(Value::Absent) };
        self.has_shown_time |= self.expires_at.is_some()
            && match projection {
                Projection::TimeToLive => !self.is_expiry_relative,
                other => *other == Projection::ExpiryTime,
            };
        let Self { body, allowance, .. } = self;
        let (expires_at, wall_time) = (self.expires_at, self.wall_time);
        let time_left = |at: UnixMillis| at.0.saturating_sub(wall_time.0).max(0);
        Ok(match projection {
            Projection::KindBefore0_4 | Projection::ItemBefore0_4 if kind == Kind::Set => {
                return Err(ItemError::WrongType);
            }
            Projection::Kind | Projection::KindBefore0_4 => Value::Kind(kind),
            Projection::TimeToLive => Value::Integer(expires_at.map_or(-1, time_left)),
            Projection::ExpiryTime => Value::Integer(expires_at.map_or(-1, |at| at.0)),
            Projection::String => Value::Bytes(allowance.copy(body.string()?.unwrap_or_default())?),
            Projection::Length => count(body.string()?.unwrap_or_default().len()),
            Projection::Item | Projection::ItemBefore0_4 => Value::Item(Box::new(Item {
                contents: contents(body, kind, allowance)?,
                expires_at,
            })),
            Projection::Fields(names) => look_up(existing(body, Kind::Hash)?, names, allowance)?,
            Projection::AreMembers(names) => look_up(existing(body, Kind::Set)?, names, allowance)?,
            Projection::FieldLength(name) => {
                let value = existing(body, Kind::Hash)?.get(name);
                value.map_or(Value::Absent, |value| count(value.len()))
            }
            Projection::FieldCount => count(existing(body, Kind::Hash)?.count()),
            Projection::MemberCount => count(existing(body, Kind::Set)?.count()),
            Projection::FieldNames => {
                list(existing(body, Kind::Hash)?, allowance, |field, _| [field])?
            }
            Projection::Members => {
                list(existing(body, Kind::Set)?, allowance, |member, _| [member])?
            }
            Projection::FieldValues => {
                list(existing(body, Kind::Hash)?, allowance, |_, value| [value])?
            }
            Projection::AllFields => {
                list(existing(body, Kind::Hash)?, allowance, |field, value| [field, value])?
            }
            Projection::Snapshot | Projection::PlacedSnapshot => {
                unreachable!("it was answered above")
            }
        })
    }

    fn snapshot(&mut self) -> Result<Value, ItemError> {
        self.allowance.spend(match &self.body {
            Body::Absent => 0,
            Body::String(string) => string.len(),
            Body::Unparsed(_, payload) => payload.len(),
            Body::Parsed(_, fields) => fields.encoded_bytes() + fields.places(),
        })?;
        let snapshot =
            Snapshot { stored: self.encode().map(Bytes::from), wall_time: self.wall_time };
        Ok(Value::Snapshot(snapshot.into()))
    }
}

fn existing<'a, 'b>(body: &'b mut Body<'a>, kind: Kind) -> Result<&'b mut Fields<'a>, ItemError> {
    Ok(body.fields(kind)?.expect("the key exists"))
}

fn look_up(
    fields: &mut Fields<'_>,
    names: &[Bytes],
    allowance: &mut Allowance,
) -> Result<Value, ItemError> {
    allowance.spend(names.len() * ELEMENT_OVERHEAD_BYTES)?;
    fields.expect_searches(names.len());
    let value = |name: &Bytes| fields.get(name).map(|it| allowance.copy(it)).transpose();
    names.iter().map(value).collect::<Result<_, _>>().map(Value::List)
}

pub(super) fn count(count: usize) -> Value {
    Value::Integer(count as i64)
}

/// Lists what `pick` takes from each field.
fn list<const PARTS: usize>(
    fields: &Fields<'_>,
    allowance: &mut Allowance,
    pick: impl for<'b> Fn(&'b [u8], &'b [u8]) -> [&'b [u8]; PARTS],
) -> Result<Value, ItemError> {
    // Passing over deleted fields yields nothing, but it must have a bound too.
    allowance.spend(fields.places() - fields.count())?;
    let parts = fields.iter().flat_map(|(field, value)| pick(field, value));
    parts.map(|part| allowance.copy(part).map(Some)).collect::<Result<_, _>>().map(Value::List)
}

fn contents(
    body: &mut Body<'_>,
    kind: Kind,
    allowance: &mut Allowance,
) -> Result<Contents, ItemError> {
    if let Body::String(string) = body {
        return allowance.copy(string).map(Contents::String);
    }
    let fields = existing(body, kind)?;
    allowance.spend(fields.places() - fields.count())?;
    if kind == Kind::Set {
        let members = fields.iter().map(|(member, _)| allowance.copy(member));
        return members.collect::<Result<_, _>>().map(Contents::Set);
    }
    let pair = |(field, value)| Ok((allowance.copy(field)?, allowance.copy(value)?));
    fields.iter().map(pair).collect::<Result<_, _>>().map(Contents::Hash)
}
