//! What hashes and sets share: a member is a field with an empty value.
//!
//! A small one is a list of [`Fields`]. One that outgrows that becomes a tree of [`Names`], and stays so.

use bytes::Bytes;
use huddle_wire::item::Kind;
use huddle_wire::step::WORD_OVERHEAD_BYTES;

use crate::draft::{Body, Members};
use crate::error::Error;
use crate::fields::Fields;
use crate::key::Key;
use crate::names::Names;
use crate::reply::Reply;

/// The value of each of these fields, or null.
pub(crate) fn look_up(key: &mut Key<'_>, kind: Kind, names: &[Bytes]) -> Result<Vec<Reply>, Error> {
    let Some(mut members) = key.item.members(kind, key.pages)? else {
        return Ok(vec![Reply::Null; names.len()]);
    };
    let meter = &mut key.context.meter;
    match &mut members {
        Members::Few(fields) => {
            meter.spend(names.len() * WORD_OVERHEAD_BYTES)?;
            fields.expect_searches(names.len());
        }
        Members::Many(_) => meter.spend_on_look_ups(names.len())?,
    }
    let value = |name: &Bytes| members.get(name).map_or(Ok(Reply::Null), |it| meter.bulk(it));
    Ok(names.iter().map(value).collect::<Result<_, _>>()?)
}

/// The value of one field, which is not paid for.
pub(crate) fn field(key: &mut Key<'_>, kind: Kind, name: &[u8]) -> Result<Option<Bytes>, Error> {
    Ok(key.item.members(kind, key.pages)?.and_then(|mut members| members.get(name)))
}

pub(crate) fn count(key: &mut Key<'_>, kind: Kind) -> Result<usize, Error> {
    Ok(match key.item.members(kind, key.pages)? {
        None => 0,
        Some(Members::Few(fields)) => fields.count(),
        Some(Members::Many(Names(entries))) => entries.count(),
    })
}

/// Sets all of the fields or none, and says how many are new.
pub(crate) fn set<'a>(
    key: &mut Key<'_>,
    kind: Kind,
    pairs: impl IntoIterator<Item = (&'a Bytes, Bytes)>,
) -> Result<usize, Error> {
    let (mut created, pairs) = (Fields::default(), pairs.into_iter());
    let fields = match key.item.members(kind, key.pages)? {
        None => &mut created,
        Some(Members::Few(fields)) => fields,
        Some(Members::Many(mut names)) => {
            key.context.meter.spend_on_look_ups(pairs.size_hint().0)?;
            let added = pairs.filter(|(name, value)| names.set(name, value).is_none()).count();
            key.note_change(added > 0 || kind == Kind::Hash)?;
            return Ok(added);
        }
    };
    fields.expect_searches(pairs.size_hint().0);
    let replaced: Vec<_> = pairs.map(|(field, value)| fields.set(field, value)).collect();
    if let Err(limit) = key.context.meter.check_size(kind, fields.encoded_bytes()) {
        replaced.into_iter().rev().for_each(|change| fields.undo(change));
        return Err(limit.into());
    }
    let added = replaced.iter().filter(|change| change.is_new()).count();
    let is_changed = added > 0 || kind == Kind::Hash && !replaced.is_empty();
    if is_changed && fields.are_many() && key.context.may_make_trees {
        key.context.meter.spend_on_look_ups(added)?;
        key.item.body = Body::of_fields(kind, std::mem::take(fields));
    } else if created.count() > 0 {
        key.item.body = Body::Fields(kind, created.into());
    }
    key.note_change(is_changed)?;
    Ok(added)
}

/// Says how many of the fields existed. Deleting the last one deletes the item.
pub(crate) fn delete(key: &mut Key<'_>, kind: Kind, names: &[Bytes]) -> Result<usize, Error> {
    let deleted = match key.item.members(kind, key.pages)? {
        None => 0,
        Some(Members::Few(fields)) => {
            fields.expect_searches(names.len());
            names.iter().filter(|name| fields.delete(name)).count()
        }
        Some(Members::Many(mut all)) => {
            key.context.meter.spend_on_look_ups(names.len())?;
            names.iter().filter(|name| all.delete(name)).count()
        }
    };
    key.note_change(deleted > 0)?;
    Ok(deleted)
}
