//! The changes to hashes and sets, which share all their code: a member is a field with an empty value.
//!
//! The invariants are those of `operations`.

use std::borrow::Cow;

use bytes::Bytes;
use huddle_wire::item::{ItemError, Kind, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::draft::{Body, Draft, count};
use super::fields::Fields;
use super::operations::{Yield, check_size};

impl<'a> Draft<'a> {
    /// Sets all of the fields or none, and says how many are new.
    pub(super) fn set_fields(
        &mut self,
        kind: Kind,
        pairs: impl IntoIterator<Item = (&'a [u8], Cow<'a, [u8]>)>,
    ) -> Result<usize, ItemError> {
        let mut created = Fields::default();
        let fields = self.body.fields(kind)?.unwrap_or(&mut created);
        let pairs = pairs.into_iter();
        fields.expect_searches(pairs.size_hint().0);
        let set = |(field, value)| (field, fields.set(field, value));
        let replaced: Vec<_> = pairs.map(set).collect();
        if let Err(error) = check_size(fields.encoded_bytes()) {
            for (field, old) in replaced.into_iter().rev() {
                match old {
                    Some(old) => drop(fields.set(field, old)),
                    None => drop(fields.delete(field)),
                }
            }
            return Err(error);
        }
        if created.count() > 0 {
            self.body = Body::Parsed(kind, created);
        }
        let added = replaced.iter().filter(|(_, old)| old.is_none()).count();
        self.is_changed |= added > 0 || kind == Kind::Hash && !replaced.is_empty();
        Ok(added)
    }

    pub(super) fn delete_fields(&mut self, kind: Kind, names: &[Bytes]) -> Yield {
        let Some(fields) = self.body.fields(kind)? else { return Ok(count(0)) };
        fields.expect_searches(names.len());
        let deleted = names.iter().filter(|name| fields.delete(name)).count();
        self.is_changed |= deleted > 0;
        if fields.count() == 0 {
            self.delete();
        }
        Ok(count(deleted))
    }

    pub(super) fn pop_members(&mut self, count: u64, seed: u64) -> Yield {
        let Some(fields) = self.body.fields(Kind::Set)? else { return Ok(Value::Absent) };
        // Choosing passes over every member.
        self.allowance.spend(fields.places())?;
        let mut members: Vec<_> = fields.iter().map(|(member, _)| member).collect();
        let count = count.min(members.len() as u64) as usize;
        for place in 0..count {
            // Every replica must choose the same, so this can't be a library's changeable generator.
            let random = xxh3_64_with_seed(&(place as u64).to_le_bytes(), seed);
            let chosen = place + (random % (members.len() - place) as u64) as usize;
            members.swap(place, chosen);
        }
        let popped = members[..count].iter().map(|member| self.allowance.copy(member));
        let popped: Vec<_> = popped.collect::<Result<_, _>>()?;
        self.delete_fields(Kind::Set, &popped)?;
        Ok(Value::List(popped.into_iter().map(Some).collect()))
    }
}

/// A new hash or set, and the bytes that it takes.
pub(super) fn body_of<'a>(
    kind: Kind,
    pairs: impl Iterator<Item = (&'a [u8], Cow<'a, [u8]>)>,
) -> (Body<'a>, usize) {
    let mut fields = Fields::default();
    pairs.for_each(|(field, value)| drop(fields.set(field, value)));
    let payload_bytes = fields.encoded_bytes();
    (if fields.count() == 0 { Body::Absent } else { Body::Parsed(kind, fields) }, payload_bytes)
}

pub(super) fn as_fields(members: &[Bytes]) -> impl Iterator<Item = (&[u8], Cow<'_, [u8]>)> {
    members.iter().map(|member| (&member[..], Cow::default()))
}

pub(super) fn borrowed(pairs: &[(Bytes, Bytes)]) -> impl Iterator<Item = (&[u8], Cow<'_, [u8]>)> {
    pairs.iter().map(|(field, value)| (&field[..], Cow::Borrowed(&value[..])))
}
