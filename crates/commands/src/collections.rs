//! What hashes and sets share: a member is a field with an empty value.

use bytes::Bytes;
use huddle_wire::item::Kind;
use huddle_wire::limits::RESULTS_BYTES_MAX;
use huddle_wire::step::WORD_OVERHEAD_BYTES;

use crate::draft::Body;
use crate::error::{Error, Limit};
use crate::fields::Fields;
use crate::glob::Glob;
use crate::key::{Key, Replied};
use crate::meter::Meter;
use crate::reply::Reply;
use crate::words::{PageOptions, cursor, integer};

/// What preparing each 128 bytes of a pattern spends. Derived: the size of its table.
const PATTERN_COST_BYTES: usize = 4096;
/// What each field that may be drawn again counts as, beside its bytes. Derived: it bounds the memory
/// of a reply that a few words can ask for.
const REPEAT_COST_BYTES: usize = size_of::<u128>();

/// Which fields a command replies with.
pub(crate) enum Choice<'a> {
    All,
    /// Those whose names match.
    Matching(&'a [u8]),
    /// So many at random, or all if there are fewer.
    Distinct(u64),
    /// So many at random, each drawn from all.
    Repeating(u64),
}

impl Choice<'_> {
    /// The count of `HRANDFIELD` or `SRANDMEMBER`, which allows repeats if it is negative.
    pub fn of_count(word: &[u8]) -> Result<Self, Error> {
        let max = i64::MAX;
        match integer(word)? {
            i64::MIN => {
                Err(format!("ERR value is out of range, value must between -{max} and {max}")
                    .into())
            }
            count @ 0.. => Ok(Self::Distinct(count.unsigned_abs())),
            count => Ok(Self::Repeating(count.unsigned_abs())),
        }
    }
}

/// A field that has been chosen. Each part of it is paid for as it is taken.
pub(crate) struct Chosen<'a> {
    fields: &'a Fields,
    place: usize,
    meter: &'a mut Meter,
}

impl Chosen<'_> {
    pub fn name(&mut self) -> Result<Reply, Limit> {
        self.meter.bulk(self.fields.name(self.place))
    }

    pub fn value(&mut self) -> Result<Reply, Limit> {
        self.meter.bulk(self.fields.value(self.place))
    }

    pub fn pair(&mut self) -> Result<(Reply, Reply), Limit> {
        Ok((self.name()?, self.value()?))
    }
}

/// What `take` makes of each chosen field.
pub(crate) fn choose<T>(
    key: &mut Key<'_>,
    kind: Kind,
    choice: Choice<'_>,
    take: fn(&mut Chosen<'_>) -> Result<T, Limit>,
) -> Result<Vec<T>, Error> {
    let Some(fields) = key.item.fields(kind)? else { return Ok(Vec::new()) };
    // Choosing passes over every place. Where all fields are taken, they pay for their own.
    let taken = if matches!(choice, Choice::All) { fields.count() } else { 0 };
    key.context.meter.spend(fields.places() - taken)?;
    let mut places: Vec<_> = fields.present().collect();
    match choice {
        Choice::All => {}
        Choice::Matching(pattern) => {
            let steps = pattern.len() / 128 + 1;
            key.context.meter.spend(steps * (PATTERN_COST_BYTES + fields.encoded_bytes()))?;
            let glob = Glob::new(pattern);
            places.retain(|&place| glob.matches(&fields.name(place)));
        }
        Choice::Distinct(count) => {
            let (count, mut draw) = (count.min(places.len() as u64) as usize, key.context.draws());
            for next in 0..count {
                let chosen = next + draw(places.len() - next);
                places.swap(next, chosen);
            }
            places.truncate(count);
        }
        Choice::Repeating(_) if places.is_empty() => {}
        Choice::Repeating(count) => {
            let count = usize::try_from(count).unwrap_or(usize::MAX);
            let entry_bytes = |&place: &usize| fields.name(place).len() + fields.value(place).len();
            let longest_bytes = places.iter().map(entry_bytes).max().unwrap_or(0);
            if count.saturating_mul(longest_bytes + REPEAT_COST_BYTES) > RESULTS_BYTES_MAX {
                return Err(Limit::Repeats.into());
            }
            key.context.meter.spend(count * size_of::<usize>())?;
            let mut draw = key.context.draws();
            places = (0..count).map(|_| places[draw(places.len())]).collect();
        }
    }
    let (fields, meter) = (&*fields, &mut key.context.meter);
    let taken = places.into_iter().map(|place| take(&mut Chosen { fields, place, meter }));
    Ok(taken.collect::<Result<_, _>>()?)
}

/// The value of each of these fields, or null.
pub(crate) fn look_up(key: &mut Key<'_>, kind: Kind, names: &[Bytes]) -> Result<Vec<Reply>, Error> {
    let Some(fields) = key.item.fields(kind)? else { return Ok(vec![Reply::Null; names.len()]) };
    let meter = &mut key.context.meter;
    meter.spend(names.len() * WORD_OVERHEAD_BYTES)?;
    fields.expect_searches(names.len());
    let value = |name: &Bytes| fields.get(name).map_or(Ok(Reply::Null), |it| meter.bulk(it));
    Ok(names.iter().map(value).collect::<Result<_, _>>()?)
}

/// The value of one field, which is not paid for.
pub(crate) fn field(key: &mut Key<'_>, kind: Kind, name: &[u8]) -> Result<Option<Bytes>, Error> {
    Ok(key.item.fields(kind)?.and_then(|fields| fields.get(name)))
}

pub(crate) fn count(key: &mut Key<'_>, kind: Kind) -> Replied {
    Ok(Reply::count(key.item.fields(kind)?.map_or(0, |fields| fields.count())))
}

/// Sets all of the fields or none, and says how many are new.
pub(crate) fn set<'a>(
    key: &mut Key<'_>,
    kind: Kind,
    pairs: impl IntoIterator<Item = (&'a Bytes, Bytes)>,
) -> Result<usize, Error> {
    let mut created = Fields::default();
    let fields = key.item.fields(kind)?.unwrap_or(&mut created);
    let pairs = pairs.into_iter();
    fields.expect_searches(pairs.size_hint().0);
    let replaced: Vec<_> = pairs.map(|(field, value)| fields.set(field, value)).collect();
    if let Err(limit) = key.context.meter.check_size(kind, fields.encoded_bytes()) {
        replaced.into_iter().rev().for_each(|change| fields.undo(change));
        return Err(limit.into());
    }
    if created.count() > 0 {
        key.item.body = Body::Fields(kind, created.into());
    }
    let added = replaced.iter().filter(|change| change.is_new()).count();
    key.item.is_changed |= added > 0 || kind == Kind::Hash && !replaced.is_empty();
    Ok(added)
}

/// Says how many of the fields existed. Deleting the last one deletes the item.
pub(crate) fn delete(key: &mut Key<'_>, kind: Kind, names: &[Bytes]) -> Result<usize, Error> {
    let Some(fields) = key.item.fields(kind)? else { return Ok(0) };
    fields.expect_searches(names.len());
    let deleted = names.iter().filter(|name| fields.delete(name)).count();
    if fields.count() == 0 {
        key.item.delete();
    }
    key.item.is_changed |= deleted > 0;
    Ok(deleted)
}

/// `HSCAN key cursor [MATCH pattern] [COUNT n] [NOVALUES]`, and `SSCAN`. An item is one page.
pub(crate) fn scan(key: &mut Key<'_>, kind: Kind, words: &[Bytes]) -> Replied {
    cursor(&words[0])?;
    if key.item.fields(kind)?.is_none() {
        return Ok(Reply::last_page(Vec::new()));
    }
    let options = PageOptions::parse(&words[1..], (kind == Kind::Hash).then_some("novalues"))?;
    let choice = options.pattern.as_deref().map_or(Choice::All, Choice::Matching);
    if kind == Kind::Set || options.no_values {
        return choose(key, kind, choice, |it| it.name()).map(Reply::last_page);
    }
    let pairs = choose(key, kind, choice, |it| it.pair())?;
    Ok(Reply::last_page(pairs.into_iter().flat_map(<[_; 2]>::from).collect()))
}
