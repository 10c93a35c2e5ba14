//! What each operation does to an item, as in Redis 7.
//!
//! Invariants: an operation that fails changes nothing; no payload grows past [`VALUE_BYTES_MAX`];
//! a hash or a set is never empty; a key that doesn't exist has no expiry.

use std::borrow::Cow;

use huddle_base::UnixMillis;
use huddle_wire::data::Condition;
use huddle_wire::item::{
    Contents, Deadline, ExpireIf, Expiry, Item, ItemError, Kind, Operation, Projection, Value,
};
use huddle_wire::limits::VALUE_BYTES_MAX;

use super::collections::{as_fields, body_of, borrowed};
use super::draft::{Allowance, Body, Draft, count};
use super::numbers::{Float, parse_integer};

pub(super) type Yield = Result<Value, ItemError>;

impl<'a> Draft<'a> {
    /// Carries out one operation, and returns what it yields.
    pub fn run(&mut self, operation: &'a Operation) -> Value {
        self.try_run(operation).unwrap_or_else(Value::Error)
    }

    /// Whether `condition` is true of the item. A hash or a set equals no string.
    pub fn satisfies(&self, condition: &Condition) -> bool {
        match condition {
            Condition::Always => true,
            Condition::Absent => !self.exists(),
            Condition::Present => self.exists(),
            Condition::Equals(expected) => self.body.string() == Ok(Some(expected)),
        }
    }

    fn try_run(&mut self, operation: &'a Operation) -> Yield {
        match operation {
            Operation::Read(projection) => self.try_project(projection),
            Operation::Set { value, condition, expiry, get } => {
                self.set(value, condition, *expiry, *get)
            }
            Operation::Delete => Ok(flag(self.delete())),
            Operation::GetDelete => self.try_project(&Projection::String).inspect(|_| {
                self.delete();
            }),
            Operation::GetExpire(expiry) => {
                self.try_project(&Projection::String).inspect(|_| self.set_expiry(*expiry))
            }
            Operation::Expire { deadline, only_if } => Ok(flag(self.expire(*deadline, *only_if))),
            Operation::Persist => {
                let had_expiry = self.expires_at.is_some();
                self.set_expiry(Expiry::Never);
                Ok(flag(had_expiry))
            }
            Operation::Increment(by) => self.increment(*by),
            Operation::IncrementFloat(by) => self.increment_float(by),
            Operation::Append(bytes) => self.overwrite(self.string_bytes()?, bytes),
            Operation::SetRange { bytes, .. } if bytes.is_empty() => self.string_bytes().map(count),
            Operation::SetRange { offset, bytes } => {
                self.overwrite(usize::try_from(*offset).unwrap_or(usize::MAX), bytes)
            }
            Operation::SetFields(pairs) => self.set_fields(Kind::Hash, borrowed(pairs)).map(count),
            Operation::AddField { field, value } => match self.field(field)? {
                Some(_) => Ok(count(0)),
                None => self
                    .set_fields(Kind::Hash, [(&field[..], Cow::Borrowed(&value[..]))])
                    .map(count),
            },
            Operation::DeleteFields(names) => self.delete_fields(Kind::Hash, names),
            Operation::IncrementField { field, by } => self.increment_field(field, *by),
            Operation::IncrementFieldFloat { field, by } => self.increment_field_float(field, by),
            Operation::PutIfAbsent(_) if self.exists() => Ok(flag(false)),
            Operation::Put(item) | Operation::PutIfAbsent(item) => self.put(item),
            Operation::AddMembers(members) => {
                self.set_fields(Kind::Set, as_fields(members)).map(count)
            }
            Operation::RemoveMembers(members) => self.delete_fields(Kind::Set, members),
            Operation::PopMembers { count, seed } => self.pop_members(*count, *seed),
        }
    }

    fn exists(&self) -> bool {
        self.body.kind().is_some()
    }

    fn string_bytes(&self) -> Result<usize, ItemError> {
        Ok(self.body.string()?.map_or(0, <[u8]>::len))
    }

    fn field(&mut self, name: &[u8]) -> Result<Option<&[u8]>, ItemError> {
        Ok(self.body.fields(Kind::Hash)?.and_then(|fields| fields.get(name)))
    }

    fn set_body(&mut self, body: Body<'a>) {
        (self.body, self.is_changed) = (body, true);
    }

    /// Says whether the key existed.
    pub(super) fn delete(&mut self) -> bool {
        let existed = self.exists();
        (self.body, self.expires_at) = (Body::Absent, None);
        self.is_changed |= existed;
        existed
    }

    fn set(&mut self, value: &'a [u8], condition: &Condition, expiry: Expiry, get: bool) -> Yield {
        check_size(value.len())?;
        if matches!(condition, Condition::Equals(_)) {
            self.body.string()?;
        }
        let holds = self.satisfies(condition);
        let result = if get { self.try_project(&Projection::String)? } else { flag(holds) };
        if holds {
            self.set_body(Body::String(Cow::Borrowed(value)));
            self.set_expiry(expiry);
        }
        Ok(result)
    }

    fn put(&mut self, item: &'a Item) -> Yield {
        let (body, payload_bytes) = match &item.contents {
            Contents::String(string) => (Body::String(Cow::Borrowed(string)), string.len()),
            Contents::Hash(pairs) => body_of(Kind::Hash, borrowed(pairs)),
            Contents::Set(members) => body_of(Kind::Set, as_fields(members)),
        };
        check_size(payload_bytes)?;
        self.delete();
        self.set_body(body);
        self.set_expiry(item.expires_at.map_or(Expiry::Never, |at| Expiry::Set(Deadline::At(at))));
        Ok(flag(true))
    }

    fn time_of(&self, deadline: Deadline) -> UnixMillis {
        match deadline {
            Deadline::At(time) => time,
            Deadline::AfterMillis(millis) => self.wall_time.plus(millis),
        }
    }

    fn set_expiry(&mut self, expiry: Expiry) {
        let expires_at = match expiry {
            Expiry::Never => None,
            Expiry::Keep => self.expires_at,
            Expiry::Set(deadline) => Some(self.time_of(deadline)),
        };
        if expiry != Expiry::Keep {
            self.is_expiry_relative = matches!(expiry, Expiry::Set(Deadline::AfterMillis(_)));
        }
        self.has_compared_time |= matches!(expiry, Expiry::Set(_)) && !self.is_expiry_relative;
        if matches!(expiry, Expiry::Set(_)) && expires_at <= Some(self.wall_time) {
            self.delete();
        } else if self.exists() && expires_at != self.expires_at {
            (self.expires_at, self.is_changed) = (expires_at, true);
        }
    }

    fn expire(&mut self, deadline: Deadline, only_if: ExpireIf) -> bool {
        let (old, new) = (self.expires_at, self.time_of(deadline));
        self.has_compared_time |= old.is_some() && (only_if.is_later || only_if.is_earlier);
        let holds = self.exists()
            && (!only_if.has_none || old.is_none())
            && (!only_if.has_one || old.is_some())
            && (!only_if.is_later || old.is_some_and(|old| new > old))
            && (!only_if.is_earlier || old.is_none_or(|old| new < old));
        if holds {
            // An expiry that was found to be earlier must not be put off afterwards.
            self.has_shown_time |= only_if.is_earlier && old.is_some() && !self.is_expiry_relative;
            self.set_expiry(Expiry::Set(deadline));
        }
        holds
    }

    fn increment(&mut self, by: i64) -> Yield {
        let sum = add_integer(self.body.string()?, by, ItemError::NotAnInteger)?;
        self.set_body(Body::String(sum.to_string().into_bytes().into()));
        Ok(Value::Integer(sum))
    }

    fn increment_field(&mut self, field: &'a [u8], by: i64) -> Yield {
        let sum = add_integer(self.field(field)?, by, ItemError::FieldNotAnInteger)?;
        self.set_fields(Kind::Hash, [(field, sum.to_string().into_bytes().into())])?;
        Ok(Value::Integer(sum))
    }

    fn increment_float(&mut self, by: &[u8]) -> Yield {
        let (old, by) = read_floats(self.body.string()?, by, &mut self.allowance)?;
        let (old, by) = old.zip(by).ok_or(ItemError::NotAFloat)?;
        let sum = old.add_as_text(by).ok_or(ItemError::SumNotFinite)?;
        let result = self.allowance.copy(sum.as_bytes())?;
        self.set_body(Body::String(sum.into_bytes().into()));
        Ok(Value::Bytes(result))
    }

    fn increment_field_float(&mut self, field: &'a [u8], by: &[u8]) -> Yield {
        let old =
            self.body.fields(Kind::Hash).map(|fields| fields.and_then(|fields| fields.get(field)));
        let (parsed, by) = read_floats(old.unwrap_or_default(), by, &mut self.allowance)?;
        let by = by.ok_or(ItemError::NotAFloat)?;
        if !by.is_finite() {
            return Err(ItemError::IncrementNotFinite);
        }
        old?;
        let sum = parsed.ok_or(ItemError::FieldNotAFloat)?.add_as_text(by);
        let sum = sum.ok_or(ItemError::SumNotFinite)?;
        let result = self.allowance.copy(sum.as_bytes())?;
        self.set_fields(Kind::Hash, [(field, sum.into_bytes().into())])?;
        Ok(Value::Bytes(result))
    }

    /// Writes `bytes` into the string at `offset`, padding it with zeros, and yields its length.
    fn overwrite(&mut self, offset: usize, bytes: &[u8]) -> Yield {
        let end = offset.saturating_add(bytes.len());
        let (old_length, length) = self.string_bytes().map(|old| (old, old.max(end)))?;
        check_size(length)?;
        // Padding is work that neither the request's size nor the item's accounts for.
        self.allowance.spend(offset.saturating_sub(old_length))?;
        let mut string = match std::mem::replace(&mut self.body, Body::Absent) {
            Body::String(string) => string.into_owned(),
            _ => Vec::new(),
        };
        string.resize(length, 0);
        string[offset..end].copy_from_slice(bytes);
        self.set_body(Body::String(string.into()));
        Ok(count(length))
    }
}

/// What adding floats counts toward a draft's allowance. Guessed: software floats take about as
/// long as copying this much.
const FLOAT_COST_BYTES: usize = 512;
/// The same if either is extreme. Derived: one entry then adds at most 200 such floats. These two
/// numbers decide which operations fail, so they are part of the log's format.
const EXTREME_FLOAT_COST_BYTES: usize = 64 << 10;

/// The most of a draft's allowance that an operation can spend on work, whatever the item holds. What
/// it yields or picks from the item counts besides.
pub fn work_bytes_max(operation: &Operation) -> usize {
    match operation {
        Operation::IncrementFloat(_) | Operation::IncrementFieldFloat { .. } => {
            EXTREME_FLOAT_COST_BYTES
        }
        Operation::SetRange { offset, .. } => (*offset as usize).min(VALUE_BYTES_MAX),
        _ => 0,
    }
}

/// Reads a counter and its increment, and pays for that. Once the allowance is gone, it reads nothing.
fn read_floats(
    old: Option<&[u8]>,
    by: &[u8],
    allowance: &mut Allowance,
) -> Result<(Option<Float>, Option<Float>), ItemError> {
    allowance.spend(FLOAT_COST_BYTES)?;
    let (old, by) = (Float::read(old.unwrap_or(b"0")), Float::read(by));
    if old.is_extreme || by.is_extreme {
        allowance.spend(EXTREME_FLOAT_COST_BYTES - FLOAT_COST_BYTES)?;
    }
    Ok((old.float, by.float))
}

fn flag(is_true: bool) -> Value {
    Value::Integer(i64::from(is_true))
}

pub(super) fn check_size(payload_bytes: usize) -> Result<(), ItemError> {
    if payload_bytes <= VALUE_BYTES_MAX { Ok(()) } else { Err(ItemError::ItemTooLarge) }
}

fn add_integer(old: Option<&[u8]>, by: i64, if_malformed: ItemError) -> Result<i64, ItemError> {
    let old = old.map_or(Some(0), parse_integer).ok_or(if_malformed)?;
    old.checked_add(by).ok_or(ItemError::Overflow)
}
