//! What an item can be, what a read can ask of it, and what a write can do to it.
//!
//! An item is a string or a collection, and may have an expiry. [`Projection`], [`Operation`] and [`Value`] are
//! the client library's typed calls and their results, and the contents of log entries of formats 5 to 7.
//! No message carries them: `huddle-commands` translates them to commands.

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::guard::{Place, Snapshot, Version};

/// What each projection, operation, field or result counts toward a limit on bytes, beside its own
/// bytes. Derived: no less than the tag and the length that encode it.
pub const ELEMENT_OVERHEAD_BYTES: usize = 4;

/// The type of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Bytes. A counter is a string that holds a decimal number.
    String,
    /// Fields, each with a value. It has at least one.
    Hash,
    /// Distinct strings, its *members*. It has at least one.
    Set,
    /// Strings in an order, its *elements*. It has at least one.
    List,
    /// Members, each with a score. It has at least one.
    SortedSet,
}

/// What a sorted set's members are ordered by: a double that is a number, and not the negative zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Score(u64);

impl Score {
    /// None if it is not a number.
    pub fn new(score: f64) -> Option<Self> {
        (!score.is_nan()).then_some(Self((score + 0.0).to_bits()))
    }

    /// Its value.
    pub fn get(self) -> f64 {
        f64::from_bits(self.0)
    }
}

/// A whole item, as a backup reads and writes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// What it holds.
    pub contents: Contents,
    /// It is deleted once the time of day is past this.
    pub expires_at: Option<UnixMillis>,
}

/// What an item holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// A string.
    String(Bytes),
    /// A hash's fields and values. Those of a small one are in the order in which they were added.
    Hash(Vec<(Bytes, Bytes)>),
    /// A set's members, likewise.
    Set(Vec<Bytes>),
    /// A list's elements, from its head.
    List(Vec<Bytes>),
    /// A sorted set's members, from the lowest score.
    SortedSet(Vec<(Bytes, Score)>),
}

/// A question about one item. If the key doesn't exist, the answer is [`Value::Absent`], but to
/// [`Self::Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Projection {
    /// `GET`: the string, as [`Value::Bytes`].
    String,
    /// `STRLEN`: the string's length, as [`Value::Integer`].
    Length,
    /// [`Self::Kind`] in a log entry of format 5. A set is of the wrong type.
    KindBefore0_4,
    /// `PTTL`: the milliseconds left, as [`Value::Integer`], or -1 if it has no expiry.
    TimeToLive,
    /// `PEXPIRETIME`: the expiry in Unix milliseconds, as [`Value::Integer`], or -1 if it has none.
    ExpiryTime,
    /// `HGET` and `HMGET`: a [`Value::List`] with one entry for each field named.
    Fields(Vec<Bytes>),
    /// `HSTRLEN` and `HEXISTS`: the length of the field's value, as [`Value::Integer`], or
    /// [`Value::Absent`] if there is no such field.
    FieldLength(Bytes),
    /// `HLEN`: [`Value::Integer`].
    FieldCount,
    /// `HKEYS`: [`Value::List`].
    FieldNames,
    /// `HVALS`: [`Value::List`].
    FieldValues,
    /// `HGETALL`: a [`Value::List`] in which each field is followed by its value.
    AllFields,
    /// [`Self::Item`] in a log entry of format 5. A set is of the wrong type.
    ItemBefore0_4,
    /// `TYPE` and `EXISTS`: [`Value::Kind`].
    Kind,
    /// Everything, as [`Value::Item`].
    Item,
    /// `SMEMBERS`: [`Value::List`].
    Members,
    /// `SCARD`: [`Value::Integer`].
    MemberCount,
    /// `SISMEMBER` and `SMISMEMBER`: a [`Value::List`] with an empty string for each that is a member.
    AreMembers(Vec<Bytes>),
    /// What a script starts from: [`Value::Snapshot`].
    Snapshot,
    /// The same, as a [`Value::PlacedSnapshot`].
    PlacedSnapshot,
}

/// One command's effect on one item. One that yields [`Value::Error`] changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Operation {
    /// Changes nothing, and yields what the projection does. It sees the operations before it.
    Read(Projection),
    /// `SET`: makes the item the string `value`, if `condition` holds. It yields 1 if so, and else 0.
    /// With `get` it yields the old string instead, or [`Value::Absent`], and fails on a hash.
    Set { value: Bytes, condition: Condition, expiry: Expiry, get: bool },
    /// `DEL`: yields 1 if the key existed, and else 0.
    Delete,
    /// `GETDEL`: yields the string, or [`Value::Absent`].
    GetDelete,
    /// `GETEX`: yields the string, or [`Value::Absent`].
    GetExpire(Expiry),
    /// The `EXPIRE` family: yields 1 if the key exists and `only_if` holds, and else 0.
    Expire { deadline: Deadline, only_if: ExpireIf },
    /// `PERSIST`: yields 1 if there was an expiry to remove, and else 0.
    Persist,
    /// `INCRBY`: yields the sum, as [`Value::Integer`].
    Increment(i64),
    /// `INCRBYFLOAT`, with the increment as the user wrote it: yields the sum, as [`Value::Bytes`].
    IncrementFloat(Bytes),
    /// `APPEND`: yields the new length.
    Append(Bytes),
    /// `SETRANGE`: yields the new length.
    SetRange { offset: u64, bytes: Bytes },
    /// `HSET`: yields how many of the fields are new.
    SetFields(Vec<(Bytes, Bytes)>),
    /// `HSETNX`: yields 1 if the field is new, and else 0.
    AddField { field: Bytes, value: Bytes },
    /// `HDEL`: yields how many of the fields existed. Deleting the last field deletes the item.
    DeleteFields(Vec<Bytes>),
    /// `HINCRBY`: yields the sum, as [`Value::Integer`].
    IncrementField { field: Bytes, by: i64 },
    /// `HINCRBYFLOAT`: yields the sum, as [`Value::Bytes`].
    IncrementFieldFloat { field: Bytes, by: Bytes },
    /// Replaces the item with this one, and yields 1. If its expiry has passed, the key is deleted.
    Put(Box<Item>),
    /// The same if the key doesn't exist. If it does, this yields 0.
    PutIfAbsent(Box<Item>),
    /// `SADD`: yields how many of the members are new.
    AddMembers(Vec<Bytes>),
    /// `SREM`: yields how many were members. Removing the last member deletes the item.
    RemoveMembers(Vec<Bytes>),
    /// `SPOP`: removes up to `count` members, chosen by `seed`, and yields them as a [`Value::List`].
    PopMembers { count: u64, seed: u64 },
}

/// What must hold for a write to take effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Nothing.
    Always,
    /// The key doesn't exist.
    Absent,
    /// The key exists.
    Present,
    /// The key has this value.
    Equals(Bytes),
}

impl Condition {
    pub(crate) fn size_bytes(&self) -> usize {
        if let Self::Equals(expected) = self { expected.len() } else { 0 }
    }
}

/// When an item expires. An operation whose deadline has come already deletes the item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deadline {
    /// At this time of day.
    At(UnixMillis),
    /// This many milliseconds after the owning cell's leader takes the write.
    AfterMillis(i64),
}

/// What a write does to an item's expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// Removes it.
    Never,
    /// Leaves it as it is.
    Keep,
    /// Sets it.
    Set(Deadline),
}

/// The options of `EXPIRE`. All that are true must hold. No expiry counts as later than any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpireIf {
    /// `NX`: the item has no expiry.
    pub has_none: bool,
    /// `XX`: it has one.
    pub has_one: bool,
    /// `GT`: the new one is later.
    pub is_later: bool,
    /// `LT`: the new one is earlier.
    pub is_earlier: bool,
}

/// What a projection or an operation yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// There is no such key, or no such field.
    Absent,
    /// A string.
    Bytes(Bytes),
    /// A number.
    Integer(i64),
    /// The item's type.
    Kind(Kind),
    /// Fields or their values; none for a field that was named and doesn't exist.
    List(Vec<Option<Bytes>>),
    /// The whole item.
    Item(Box<Item>),
    /// It couldn't be done.
    Error(ItemError),
    /// The item as it is stored.
    Snapshot(Box<Snapshot>),
    /// What a watch found.
    Version(Version),
    /// A snapshot, and where it was taken.
    PlacedSnapshot(Box<(Snapshot, Place)>),
}

/// Why a projection or an operation couldn't be done. Each displays as its Redis error reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message explains it")]
pub enum ItemError {
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    #[error("ERR value is not an integer or out of range")]
    NotAnInteger,
    #[error("ERR hash value is not an integer")]
    FieldNotAnInteger,
    #[error("ERR increment or decrement would overflow")]
    Overflow,
    #[error("ERR value is not a valid float")]
    NotAFloat,
    #[error("ERR hash value is not a float")]
    FieldNotAFloat,
    #[error("ERR value is NaN or Infinity")]
    IncrementNotFinite,
    #[error("ERR increment would produce NaN or Infinity")]
    SumNotFinite,
    #[error("ERR string exceeds maximum allowed size (1 MiB, which is also the limit for a hash)")]
    ItemTooLarge,
    #[error("ERR the replies for one key exceed the maximum allowed size (8 MiB)")]
    ResultsTooLarge,
}

impl ItemError {
    /// Whether it is one of Huddle's own limits, rather than an error that Redis would give too.
    pub fn is_own_limit(self) -> bool {
        matches!(self, Self::ItemTooLarge | Self::ResultsTooLarge)
    }

    /// The limit that undid a transaction, if its operations yielded these values for that reason.
    pub fn undoing(values: &[Value]) -> Option<Self> {
        let Value::Error(first) = *values.first()? else { return None };
        (first.is_own_limit() && values.iter().all(|it| *it == Value::Error(first)))
            .then_some(first)
    }
}

impl Operation {
    /// A plain `SET`.
    pub fn set(value: impl Into<Bytes>, expiry: Expiry) -> Self {
        Self::Set { value: value.into(), condition: Condition::Always, expiry, get: false }
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        /// A tag, some flags, and a number.
        const FIXED_BYTES: usize = 16;
        FIXED_BYTES
            + match self {
                Self::Read(projection) => projection.size_bytes(),
                Self::Set { value, condition, .. } => sized(value) + condition.size_bytes(),
                Self::Delete | Self::GetDelete | Self::GetExpire(_) => 0,
                Self::Expire { .. } | Self::Persist | Self::Increment(_) => 0,
                Self::IncrementFloat(bytes)
                | Self::Append(bytes)
                | Self::SetRange { bytes, .. }
                | Self::IncrementField { field: bytes, .. } => sized(bytes),
                Self::SetFields(pairs) => sized_pairs(pairs),
                Self::DeleteFields(names)
                | Self::AddMembers(names)
                | Self::RemoveMembers(names) => names.iter().map(sized).sum(),
                Self::PopMembers { .. } => FIXED_BYTES,
                Self::AddField { field, value }
                | Self::IncrementFieldFloat { field, by: value } => sized(field) + sized(value),
                Self::Put(item) | Self::PutIfAbsent(item) => item.size_bytes(),
            }
    }

    /// Whether it can never change an item.
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Read(_))
    }
}

impl Projection {
    /// Whether its answer holds a time of day, or depends on one. Keys expire by their leader's clock,
    /// so only the leader answers it.
    #[inline]
    pub fn needs_leader(&self) -> bool {
        matches!(self, Self::TimeToLive) || self.is_snapshot()
    }

    /// Whether it is what a script starts from.
    #[inline]
    pub fn is_snapshot(&self) -> bool {
        matches!(self, Self::Snapshot | Self::PlacedSnapshot)
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        ELEMENT_OVERHEAD_BYTES
            + match self {
                Self::Fields(names) | Self::AreMembers(names) => names.iter().map(sized).sum(),
                Self::FieldLength(field) => sized(field),
                _ => 0,
            }
    }
}

impl Item {
    fn size_bytes(&self) -> usize {
        match &self.contents {
            Contents::String(value) => sized(value),
            Contents::Hash(pairs) => sized_pairs(pairs),
            Contents::Set(members) | Contents::List(members) => members.iter().map(sized).sum(),
            Contents::SortedSet(members) => {
                members.iter().map(|it| sized(&it.0) + 2 * size_of::<Score>()).sum()
            }
        }
    }
}

impl Value {
    /// A snapshot of either kind, and its place if it has one.
    pub fn to_snapshot(&self) -> Option<(Snapshot, Place)> {
        if let Self::PlacedSnapshot(placed) = self { Some((**placed).clone()) } else { None }
    }

    /// Gives it a place, if it is a snapshot.
    pub fn place(&mut self, place: Place) {
        if let Self::Snapshot(snapshot) = self {
            *self = Self::PlacedSnapshot((Snapshot::clone(snapshot), place).into());
        }
    }

    /// Gives a string a buffer of its own, as [`unshare`] does.
    pub fn unshare(&mut self) {
        if let Self::Bytes(bytes) = self {
            unshare(bytes);
        }
    }

    /// About the memory that it takes. For a wide hash or set, that is many times its encoding.
    pub fn memory_bytes(&self) -> usize {
        /// Derived: a handle, and the least allocation.
        const STRING_BYTES: usize = 64;
        let strings = match self {
            Self::List(entries) => entries.len(),
            Self::Item(item) => match &item.contents {
                Contents::String(_) => 0,
                Contents::Hash(pairs) => 2 * pairs.len(),
                Contents::Set(members) | Contents::List(members) => members.len(),
                Contents::SortedSet(members) => members.len(),
            },
            _ => 0,
        };
        self.size_bytes() + strings * STRING_BYTES
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        /// A tag and a number.
        const FIXED_BYTES: usize = 16;
        let entry = |entry: &Option<Bytes>| entry.as_ref().map_or(ELEMENT_OVERHEAD_BYTES, sized);
        FIXED_BYTES
            + match self {
                Self::Bytes(bytes) => bytes.len(),
                Self::List(entries) => entries.iter().map(entry).sum(),
                Self::Item(item) => item.size_bytes(),
                Self::Snapshot(snapshot) => snapshot.stored.as_ref().map_or(0, sized),
                Self::PlacedSnapshot(placed) => {
                    placed.0.stored.as_ref().map_or(0, sized) + size_of::<Place>()
                }
                Self::Version(_) => size_of::<Version>(),
                Self::Absent | Self::Integer(_) | Self::Kind(_) | Self::Error(_) => 0,
            }
    }
}

/// Copies a string that has to wait, if it may be a small part of the buffer that it was received in.
/// It would keep all of that.
pub fn unshare(bytes: &mut Bytes) {
    if bytes.len() < crate::limits::WAITING_VALUE_BYTES_MIN {
        *bytes = Bytes::copy_from_slice(bytes);
    }
}

fn sized(bytes: &Bytes) -> usize {
    ELEMENT_OVERHEAD_BYTES + bytes.len()
}

fn sized_pairs(pairs: &[(Bytes, Bytes)]) -> usize {
    pairs.iter().map(|(field, value)| sized(field) + sized(value)).sum()
}
