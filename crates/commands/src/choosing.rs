//! Replying with some of the fields of a hash or a set: all of them, a scan's page, or a random few.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::item::Kind;
use huddle_wire::limits::RESULTS_BYTES_MAX;

use crate::draft::Members;
use crate::error::{Error, Limit};
use crate::fields::Fields;
use crate::glob::Glob;
use crate::key::{Context, Key, Replied};
use crate::meter::{LOOK_UP_BYTES, Meter};
use crate::names::{Names, pair_of};
use crate::reply::Reply;
use crate::tree::Entries;
use crate::words::{PageOptions, cursor, is, negatable};

/// What preparing each 128 bytes of a pattern spends. Derived: the size of its table.
const PATTERN_COST_BYTES: usize = 4096;
/// What each field that may be drawn again counts as, beside its bytes. Derived: it bounds the memory
/// of a reply that a few words can ask for.
const REPEAT_COST_BYTES: usize = size_of::<u128>();
/// Derived: look-ups of one part in this many of the largest collection are within the limit on work.
const READ_ALL_DIVISOR: usize = 8;

/// Which fields a command replies with.
#[derive(Clone, Copy)]
pub(crate) enum Choice {
    All,
    /// So many at random, or all if there are fewer.
    Distinct(u64),
    /// So many at random, each drawn from all.
    Repeating(u64),
}

impl Choice {
    /// The count of `SRANDMEMBER` and its like, which allows repeats if it is negative.
    pub fn of_count(word: &[u8]) -> Result<Self, Error> {
        match negatable(word)? {
            count @ 0.. => Ok(Self::Distinct(count.unsigned_abs())),
            count => Ok(Self::Repeating(count.unsigned_abs())),
        }
    }

    /// The same, and whether `option` follows it to ask for pairs.
    pub fn with_option(count: &[u8], rest: &[Bytes], option: &str) -> Result<(Self, bool), Error> {
        let choice = Self::of_count(count)?;
        match rest {
            [] => Ok((choice, false)),
            [word] if is(word, option) => match negatable(count)?.abs() > i64::MAX / 2 {
                true => Err("ERR value is out of range".into()),
                false => Ok((choice, true)),
            },
            _ => Err(Error::Syntax),
        }
    }

    /// The entries that it chooses, which are paid for.
    pub fn among(
        self,
        entries: &mut Entries<'_>,
        context: &mut Context,
    ) -> Result<Vec<Bytes>, Limit> {
        let total = entries.count();
        let (count, repeats) = match self {
            Self::Distinct(count) if count < total as u64 => (count as usize, false),
            Self::Repeating(count) if total > 0 => (count.try_into().unwrap_or(usize::MAX), true),
            _ => return context.meter.collect(entries.range(0..total, false)),
        };
        if repeats && count > RESULTS_BYTES_MAX / LOOK_UP_BYTES {
            return Err(Limit::Repeats);
        }
        // Outside a log, any collection may be read through once. That is less work than very many look-ups.
        let reads_all = context.meter.entry_credit_bytes > 0 && count > total / READ_ALL_DIVISOR;
        context.meter.spend_on_look_ups(if reads_all && !repeats { 0 } else { count })?;
        let all = reads_all.then(|| Vec::from_iter(entries.range(0..total, false)));
        // This shuffles the first of the ranks, and notes only those that have changed places.
        let (mut draw, mut moved) = (context.draws(), SeededMap::default());
        let ranks = (0..count).map(|next| {
            if repeats {
                return draw(total);
            }
            let (chosen, displaced) =
                (next + draw(total - next), *moved.get(&next).unwrap_or(&next));
            moved.insert(chosen, displaced).unwrap_or(chosen)
        });
        context.meter.collect(ranks.filter_map(|rank| match &all {
            Some(all) => all.get(rank).cloned(),
            None => entries.get(rank),
        }))
    }

    /// The same for a small collection, as places.
    fn places(self, fields: &Fields, context: &mut Context) -> Result<Vec<usize>, Limit> {
        // Choosing passes over every place. Where all fields are taken, they pay for their own.
        let taken = if matches!(self, Self::All) { fields.count() } else { 0 };
        context.meter.spend(fields.places() - taken)?;
        let mut places: Vec<_> = fields.present().collect();
        match self {
            Self::All => {}
            Self::Distinct(count) => {
                let (count, mut draw) = (count.min(places.len() as u64) as usize, context.draws());
                for next in 0..count {
                    let chosen = next + draw(places.len() - next);
                    places.swap(next, chosen);
                }
                places.truncate(count);
            }
            Self::Repeating(_) if places.is_empty() => {}
            Self::Repeating(count) => {
                let count = usize::try_from(count).unwrap_or(usize::MAX);
                let entry_bytes = |&it: &usize| fields.name(it).len() + fields.value(it).len();
                let longest_bytes = places.iter().map(entry_bytes).max().unwrap_or(0);
                if count.saturating_mul(longest_bytes + REPEAT_COST_BYTES) > RESULTS_BYTES_MAX {
                    return Err(Limit::Repeats);
                }
                context.meter.spend(count * size_of::<usize>())?;
                let mut draw = context.draws();
                places = (0..count).map(|_| places[draw(places.len())]).collect();
            }
        }
        Ok(places)
    }
}

/// A field that has been chosen.
pub(crate) struct Chosen<'a> {
    name: Bytes,
    value: Bytes,
    /// If it hasn't been paid for, each part of it is as it is taken.
    meter: Option<&'a mut Meter>,
}

impl Chosen<'_> {
    pub fn member(self) -> Result<Bytes, Limit> {
        paid(self.meter, self.name)
    }

    pub fn name(self) -> Result<Reply, Limit> {
        self.member().map(Reply::Bulk)
    }

    pub fn value(self) -> Result<Reply, Limit> {
        paid(self.meter, self.value).map(Reply::Bulk)
    }

    pub fn pair(mut self) -> Result<(Reply, Reply), Limit> {
        let name = paid(self.meter.as_deref_mut(), std::mem::take(&mut self.name))?;
        Ok((Reply::Bulk(name), self.value()?))
    }
}

fn paid(meter: Option<&mut Meter>, string: Bytes) -> Result<Bytes, Limit> {
    meter.map_or(Ok(()), |meter| meter.spend_on_string(&string)).map(|()| string)
}

/// What `take` makes of each chosen field.
pub(crate) fn choose<T>(
    key: &mut Key<'_>,
    kind: Kind,
    choice: Choice,
    take: fn(Chosen<'_>) -> Result<T, Limit>,
) -> Result<Vec<T>, Error> {
    let taken: Result<_, _> = match key.item.members(kind, key.pages)? {
        None => Ok(Vec::new()),
        Some(Members::Few(fields)) => {
            let places = choice.places(fields, key.context)?.into_iter();
            let meter = &mut key.context.meter;
            let pairs = places.map(|place| (fields.name(place), fields.value(place)));
            pairs.map(|(name, value)| take(Chosen { name, value, meter: Some(meter) })).collect()
        }
        Some(Members::Many(Names(mut entries))) => {
            let pairs = choice.among(&mut entries, key.context)?.into_iter().map(pair_of);
            pairs.map(|(name, value)| take(Chosen { name, value, meter: None })).collect()
        }
    };
    Ok(taken?)
}

/// `HSCAN key cursor [MATCH pattern] [COUNT n] [NOVALUES]`, and `SSCAN`. A small item is one page.
pub(crate) fn scan(key: &mut Key<'_>, kind: Kind, words: &[Bytes]) -> Replied {
    let cursor = cursor(&words[0])?;
    let Some(members) = key.item.members(kind, key.pages)? else {
        return Ok(Reply::page(0, Vec::new()));
    };
    let mut options = PageOptions::parse(&words[1..], (kind == Kind::Hash).then_some("novalues"))?;
    options.no_values |= kind == Kind::Set;
    let meter = &mut key.context.meter;
    let (pairs, next) = match members {
        Members::Many(mut names) => next_pairs(&mut names, cursor, options.count, meter)?,
        Members::Few(fields) => {
            meter.spend(fields.places() * size_of::<usize>() + fields.encoded_bytes())?;
            (fields.pairs().collect(), 0)
        }
    };
    page_of(pairs, next, &options, meter)
}

/// The names and values from a scan's cursor on, which are paid for, and the next cursor.
pub(crate) fn next_pairs(
    names: &mut Names<'_>,
    cursor: u64,
    count: usize,
    meter: &mut Meter,
) -> Result<(Vec<(Bytes, Bytes)>, u64), Limit> {
    let (ranks, next) = names.page(cursor, count);
    Ok((meter.collect(names.0.range(ranks, false))?.into_iter().map(pair_of).collect(), next))
}

/// A scan's reply, with those of the pairs whose names match.
pub(crate) fn page_of(
    mut pairs: Vec<(Bytes, Bytes)>,
    next: u64,
    options: &PageOptions,
    meter: &mut Meter,
) -> Replied {
    if let Some(pattern) = &options.pattern {
        let name_bytes: usize = pairs.iter().map(|(name, _)| 1 + name.len()).sum();
        meter.spend((pattern.len() / 128 + 1) * (PATTERN_COST_BYTES + name_bytes) - name_bytes)?;
        let glob = Glob::new(pattern);
        pairs.retain(|(name, _)| glob.matches(name));
    }
    let parts = |pair| <[_; 2]>::from(pair).into_iter().take(if options.no_values { 1 } else { 2 });
    Ok(Reply::page(next, pairs.into_iter().flat_map(parts).map(Reply::Bulk).collect()))
}
