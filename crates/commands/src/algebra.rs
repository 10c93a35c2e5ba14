//! Intersections, unions and differences, of sets and of sorted sets. A set's members have the score 1.
//!
//! Those that only reply are one query for their whole items, which is a snapshot, and are worked out from its answers.

use bytes::Bytes;
use huddle_base::Seeded;
use huddle_wire::item::Kind::{self, Set, SortedSet};
use indexmap::IndexMap;

use crate::choosing::{Choice, choose};
use crate::draft::Body;
use crate::error::{Error, Limit};
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::KeyPlaces::{All, Counted, FirstAndCounted};
use crate::row::{Row, beside, joint};
use crate::sorted_sets::ranking::{Ranking, sort, trees_of};
use crate::words::{NO_KEYS, at_least, either, integer, is};
use crate::{collections, doubles, sorted_sets};
use Operator::{Difference, Intersection, Union};

#[rustfmt::skip]
pub(crate) const SET_ROWS: &[Row] = &[
    joint("sinter", -2, All, |keys, names, _| show_set(keys, names, Intersection)),
    joint("sunion", -2, All, |keys, names, _| show_set(keys, names, Union)),
    joint("sdiff", -2, All, |keys, names, _| show_set(keys, names, Difference)),
    joint("sintercard", -3, Counted, count_sets).checked_by(check_set_count),
    beside("sinterstore", -3, All, |keys, names, _| store_set(keys, names, Intersection)),
    beside("sunionstore", -3, All, |keys, names, _| store_set(keys, names, Union)),
    beside("sdiffstore", -3, All, |keys, names, _| store_set(keys, names, Difference)),
];

#[rustfmt::skip]
pub(crate) const SORTED_ROWS: &[Row] = &[
    joint("zinter", -3, Counted, |keys, names, words| show_sorted(keys, names, words, Intersection)).checked_by(check_count),
    joint("zunion", -3, Counted, |keys, names, words| show_sorted(keys, names, words, Union)).checked_by(check_count),
    joint("zdiff", -3, Counted, |keys, names, words| show_sorted(keys, names, words, Difference)).checked_by(check_count),
    joint("zintercard", -3, Counted, count_sorted).checked_by(check_count),
    beside("zinterstore", -4, FirstAndCounted, |keys, names, words| store_sorted(keys, names, words, Intersection)).checked_by(check_count),
    beside("zunionstore", -4, FirstAndCounted, |keys, names, words| store_sorted(keys, names, words, Union)).checked_by(check_count),
    beside("zdiffstore", -4, FirstAndCounted, |keys, names, words| store_sorted(keys, names, words, Difference)).checked_by(check_count),
];

/// A source is read through unless it has this many times the members that would be looked up in it. Measured.
const LOOK_UP_FACTOR: usize = 6;
/// Derived: in a reply, a string has a marker, a length and two line endings.
const FRAMING_BYTES_MIN: usize = 6;

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    Intersection,
    Union,
    Difference,
}

/// Makes one score of a member's score so far and its next.
type Aggregate = fn(f64, f64) -> f64;
const SUM: Aggregate = |sum, score| number_or_zero(sum + score);

struct Source<'a> {
    name: &'a Bytes,
    count: usize,
    weight: f64,
}

/// Checks each key's type. Sets may stand in for sorted sets.
fn sources<'a>(keys: &mut Keys, names: &'a [Bytes], kind: Kind) -> Result<Vec<Source<'a>>, Error> {
    let source = |name: &'a Bytes| {
        let mut key = keys.key(name);
        let count = match kind == SortedSet && key.item.kind() == Some(SortedSet) {
            true => Ranking::of(key.item, key.pages)?.map_or(0, |ranking| ranking.count()),
            false => collections::count(&mut key, Set)?,
        };
        Ok(Source { name, count, weight: 1.0 })
    };
    names.iter().map(source).collect()
}

fn members(key: &mut Key<'_>) -> Result<Vec<(Bytes, f64)>, Error> {
    match key.item.kind() {
        Some(SortedSet) => sorted_sets::choose(key, Choice::All),
        _ => choose(key, Set, Choice::All, |it| Ok((it.member()?, 1.0))),
    }
}

/// The score that a source gives each of the members so far, if it has that member.
fn scores(
    key: &mut Key<'_>,
    count: usize,
    so_far: &IndexMap<Bytes, f64, Seeded>,
) -> Result<Vec<Option<f64>>, Error> {
    if count < so_far.len() * LOOK_UP_FACTOR {
        key.context.meter.spend(so_far.len())?;
        let mut scores = vec![None; so_far.len()];
        for (member, score) in members(key)? {
            so_far.get_index_of(&member).into_iter().for_each(|place| scores[place] = Some(score));
        }
        return Ok(scores);
    }
    let wanted = key.context.meter.collect(so_far.keys().cloned())?;
    if key.item.kind() == Some(SortedSet) {
        return sorted_sets::look_up(key, &wanted);
    }
    let found = collections::look_up(key, Set, &wanted)?.into_iter();
    Ok(found.map(|it| (it != Reply::Null).then_some(1.0)).collect())
}

fn combine(
    keys: &mut Keys,
    mut sources: Vec<Source<'_>>,
    operator: Operator,
    aggregate: Aggregate,
) -> Result<Vec<(Bytes, f64)>, Error> {
    // Beginning with the smallest is the least work for an intersection. Sums are rounded as in Redis, too.
    if operator != Difference {
        sources.sort_by_key(|source| source.count);
    }
    let mut result = IndexMap::<Bytes, f64, Seeded>::default();
    for (place, Source { name, count, weight }) in sources.into_iter().enumerate() {
        let key = &mut keys.key(name);
        if place == 0 || operator == Union {
            let members = members(key)?;
            result.reserve(members.len());
            for (member, score) in members {
                let score = number_or_zero(score * weight);
                result.entry(member).and_modify(|it| *it = aggregate(*it, score)).or_insert(score);
            }
        } else {
            let mut scores = scores(key, count, &result)?.into_iter();
            result.retain(|_, total| {
                let score = scores.next().flatten();
                score.inspect(|it| *total = aggregate(*total, it * weight)).is_some()
                    == (operator == Intersection)
            });
        }
    }
    Ok(result.into_iter().collect())
}

fn number_or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn of_sets(
    keys: &mut Keys,
    names: &[Bytes],
    operator: Operator,
) -> Result<impl ExactSizeIterator<Item = Bytes> + use<>, Error> {
    let sources = sources(keys, names, Set)?;
    Ok(combine(keys, sources, operator, SUM)?.into_iter().map(|(member, _)| member))
}

/// `SINTER key...`, and the two like it.
fn show_set(keys: &mut Keys, names: &[Bytes], operator: Operator) -> Replied {
    let sources = sources(keys, names, Set)?;
    let members = combine(keys, sources, operator, SUM)?;
    check_reply(keys, &members, 1)?;
    Ok(Reply::Set(members.into_iter().map(|(member, _)| Reply::Bulk(member)).collect()))
}

/// Refuses a reply that has so many strings for each member and can't fit, before it is made.
fn check_reply(keys: &Keys, members: &[(Bytes, f64)], strings: usize) -> Result<(), Limit> {
    let bytes: usize = members.iter().map(|it| it.0.len() + strings * FRAMING_BYTES_MIN).sum();
    if bytes > keys.reply_bytes_max { Err(Limit::Reply { bytes: bytes as u64 }) } else { Ok(()) }
}

/// `SINTERSTORE destination key...`, and the two like it.
fn store_set(keys: &mut Keys, names: &[Bytes], operator: Operator) -> Replied {
    let fields = of_sets(keys, &names[1..], operator)?.map(|it| (it, Bytes::new())).collect();
    keys.key(&names[0]).store(Body::of_fields(Set, fields))
}

/// `SINTERCARD count key... [LIMIT n]`
fn count_sets(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let limit = limit(&words[1 + names.len()..])?;
    Ok(Reply::count(of_sets(keys, names, Intersection)?.len().min(limit)))
}

/// `ZINTERCARD count key... [LIMIT n]`
fn count_sorted(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let (sources, limit) = (sources(keys, names, SortedSet)?, limit(&words[1 + names.len()..])?);
    Ok(Reply::count(combine(keys, sources, Intersection, SUM)?.len().min(limit)))
}

fn limit(options: &[Bytes]) -> Result<usize, Error> {
    let limit = options.chunks(2).try_fold(0, |_, option| match option {
        [name, word] if is(name, "limit") => at_least(0, word, "ERR LIMIT can't be negative"),
        _ => Err(Error::Syntax),
    })?;
    Ok(if limit == 0 { usize::MAX } else { limit })
}

/// Carries out `[WEIGHTS weight...] [AGGREGATE SUM|MIN|MAX]`. `WITHSCORES` is allowed only if it can be noted.
fn of_sorted(
    keys: &mut Keys,
    names: &[Bytes],
    mut options: &[Bytes],
    operator: Operator,
    mut with_scores: Option<&mut bool>,
) -> Result<Vec<(Bytes, f64)>, Error> {
    let (mut sources, mut aggregate) = (sources(keys, names, SortedSet)?, SUM);
    while let Some(option) = options.split_off_first() {
        let mut operands = |count| options.split_off(..count).ok_or(Error::Syntax);
        if is(option, "weights") && operator != Difference {
            for (source, word) in sources.iter_mut().zip(operands(names.len())?) {
                source.weight = doubles::parse(word).ok_or("ERR weight value is not a float")?;
            }
        } else if is(option, "aggregate") && operator != Difference {
            aggregate =
                either(&operands(1)?[0], [("sum", SUM), ("min", f64::min), ("max", f64::max)])?;
        } else {
            **with_scores.as_mut().ok_or(Error::Syntax)? = either(option, [("withscores", true)])?;
        }
    }
    combine(keys, sources, operator, aggregate)
}

/// `ZINTER count key... [options] [WITHSCORES]`, and the two like it.
fn show_sorted(keys: &mut Keys, names: &[Bytes], words: &[Bytes], operator: Operator) -> Replied {
    let (options, mut with_scores) = (&words[1 + names.len()..], false);
    let mut members = of_sorted(keys, names, options, operator, Some(&mut with_scores))?;
    check_reply(keys, &members, 1 + usize::from(with_scores))?;
    sort(&mut members);
    Ok(sorted_sets::reply_of(members, with_scores))
}

/// `ZINTERSTORE destination count key... [options]`, and the two like it.
fn store_sorted(keys: &mut Keys, names: &[Bytes], words: &[Bytes], operator: Operator) -> Replied {
    let members = of_sorted(keys, &names[1..], &words[1 + names.len()..], operator, None)?;
    keys.key(&names[0]).store(Body::Trees(SortedSet, trees_of(members).into()))
}

fn check_set_count(_: &str, words: &[Bytes]) -> Result<(), Error> {
    match at_least(1, &words[0], NO_KEYS)? < words.len() {
        true => Ok(()),
        false => Err("ERR Number of keys can't be greater than number of args".into()),
    }
}

fn check_count(name: &str, words: &[Bytes]) -> Result<(), Error> {
    match integer(&words[0])? {
        ..1 => Err(format!("ERR at least 1 input key is needed for '{name}' command").into()),
        count if count < words.len() as i64 => Ok(()),
        _ => Err(Error::Syntax),
    }
}
