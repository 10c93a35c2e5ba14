//! The commands on a run of a sorted set's members. However a run is given, it is first turned into ranks.

use std::ops::Range;

use bytes::Bytes;
use huddle_wire::item::Kind;

use super::ranking::{Ranking, scored, trees_of};
use super::reply_of;
use crate::doubles;
use crate::draft::Body;
use crate::error::{Error, Limit};
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::lists::End;
use crate::meter::Meter;
use crate::reply::Reply;
use crate::tree::partition_point;
use crate::words::{either, integer, is, ranks};

/// What a run's two ends are.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum By {
    Rank,
    Score,
    Member,
}

/// A run's ends. Beside a score or a member is whether it is left out.
enum Run<'a> {
    Ranks(i64, i64),
    Scores([(f64, bool); 2]),
    Members([Border<'a>; 2]),
}

#[derive(Clone, Copy)]
enum Border<'a> {
    Lowest,
    At(&'a [u8], bool),
    Highest,
}

/// What `ZRANGE` and its like ask for.
struct Request<'a> {
    run: Run<'a>,
    from: End,
    offset: i64,
    /// All, if it is negative.
    count: i64,
    with_scores: bool,
}

impl<'a> Run<'a> {
    fn parse(by: By, low: &'a [u8], high: &'a [u8]) -> Result<Self, Error> {
        let score = |word: &[u8]| {
            let number = word.strip_prefix(b"(");
            let score = doubles::parse_border(number.unwrap_or(word));
            score.map(|it| (it, number.is_some())).ok_or("ERR min or max is not a float")
        };
        let member = |word: &'a [u8]| match word {
            b"-" => Ok(Border::Lowest),
            b"+" => Ok(Border::Highest),
            [mark @ (b'(' | b'['), member @ ..] => Ok(Border::At(member, *mark == b'(')),
            _ => Err("ERR min or max not valid string range item"),
        };
        Ok(match by {
            By::Rank => Self::Ranks(integer(low)?, integer(high)?),
            By::Score => Self::Scores([score(low)?, score(high)?]),
            By::Member => Self::Members([member(low)?, member(high)?]),
        })
    }

    fn ranks(&self, ranking: &mut Ranking<'_>) -> Range<usize> {
        let (start, end) = match *self {
            Self::Ranks(start, stop) => return ranks(start, stop, ranking.count()),
            Self::Scores([low, high]) => {
                (ranking.count_below(low.0, low.1), ranking.count_below(high.0, !high.1))
            }
            Self::Members([low, high]) => (low.rank(ranking, false), high.rank(ranking, true)),
        };
        start..end.max(start)
    }
}

impl Border<'_> {
    /// As in Redis, it means little unless all scores are equal.
    fn rank(self, ranking: &mut Ranking<'_>, is_upper: bool) -> usize {
        match self {
            Self::Lowest => 0,
            Self::Highest => ranking.count(),
            Self::At(border, is_left_out) => partition_point(0..ranking.count(), |rank| {
                let (member, _) = scored(ranking.entries().get(rank).unwrap_or_default());
                member < border || member == border && is_left_out != is_upper
            }),
        }
    }
}

impl<'a> Request<'a> {
    /// Reads `start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]`. `fixed` is what the command's name says.
    fn parse(words: &'a [Bytes], fixed: Option<(By, End)>, stores: bool) -> Result<Self, Error> {
        let (mut by, mut from) = fixed.unzip();
        let (mut offset, mut count, mut with_scores, mut options) = (0, -1, false, &words[2..]);
        while let [option, rest @ ..] = options {
            options = rest;
            match rest {
                _ if is(option, "withscores") && !stores => with_scores = true,
                [first, second, rest @ ..] if is(option, "limit") => {
                    (offset, count, options) = (integer(first)?, integer(second)?, rest);
                }
                _ if is(option, "rev") && from.is_none() => from = Some(End::Tail),
                _ if by.is_none() => {
                    by = Some(either(option, [("byscore", By::Score), ("bylex", By::Member)])?);
                }
                _ => return Err(Error::Syntax),
            }
        }
        let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::Head));
        if by == By::Rank && count != -1 {
            return Err("ERR syntax error, LIMIT needs BYSCORE or BYLEX".into());
        } else if by == By::Member && with_scores {
            return Err("ERR syntax error, WITHSCORES can't go with BYLEX".into());
        }
        let low = usize::from(from == End::Tail && by != By::Rank);
        let run = Run::parse(by, &words[low], &words[1 - low])?;
        Ok(Self { run, from, offset: if by == By::Rank { 0 } else { offset }, count, with_scores })
    }

    fn members(&self, key: &mut Key<'_>) -> Result<Vec<(Bytes, f64)>, Error> {
        let Some(mut ranking) = Ranking::of(key.item, key.pages)? else { return Ok(Vec::new()) };
        let (mut run, is_reverse) = (self.run.ranks(&mut ranking), self.from == End::Tail);
        if is_reverse && matches!(self.run, Run::Ranks(..)) {
            run = ranking.count() - run.end..ranking.count() - run.start;
        }
        let skipped = usize::try_from(self.offset).unwrap_or(usize::MAX).min(run.len());
        let count = usize::try_from(self.count).unwrap_or(usize::MAX).min(run.len() - skipped);

        let start = if is_reverse { run.end - skipped - count } else { run.start + skipped };
        let entries =
            key.context.meter.collect(ranking.entries().range(start..start + count, is_reverse))?;
        Ok(entries.into_iter().map(scored).collect())
    }
}

/// `ZRANGE key start stop ...`, and the five older commands that it replaces.
pub(super) fn show(key: &mut Key<'_>, words: &[Bytes], fixed: Option<(By, End)>) -> Replied {
    let request = Request::parse(words, fixed, false)?;
    Ok(reply_of(request.members(key)?, request.with_scores))
}

/// `ZRANGESTORE destination source start stop ...`
pub(super) fn store(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let members = Request::parse(&words[2..], None, true)?.members(&mut keys.key(&names[1]))?;
    keys.key(&names[0]).store(Body::Trees(Kind::SortedSet, trees_of(members).into()))
}

/// `ZCOUNT key min max`, and `ZLEXCOUNT`.
pub(super) fn count(key: &mut Key<'_>, words: &[Bytes], by: By) -> Replied {
    let run = Run::parse(by, &words[0], &words[1])?;
    Ok(Reply::count(Ranking::of(key.item, key.pages)?.map_or(0, |mut it| run.ranks(&mut it).len())))
}

/// `ZREMRANGEBYRANK key start stop`, and the two like it.
pub(super) fn remove(key: &mut Key<'_>, words: &[Bytes], by: By) -> Replied {
    let run = Run::parse(by, &words[0], &words[1])?;
    let Some(mut ranking) = Ranking::of(key.item, key.pages)? else { return Ok(Reply::Integer(0)) };
    let ranks = run.ranks(&mut ranking);
    remove_ranks(&mut ranking, ranks.clone(), &mut key.context.meter)?;
    key.note_change(!ranks.is_empty())?;
    Ok(Reply::count(ranks.len()))
}

/// Looks each member up to remove it, or else makes the tree of names again, whichever spends less.
pub(super) fn remove_ranks(
    ranking: &mut Ranking<'_>,
    ranks: Range<usize>,
    meter: &mut Meter,
) -> Result<(), Limit> {
    if ranks.len() > ranking.count() / 4 {
        meter.spend(ranking.trees.whole_bytes())?;
        ranking.remove_most(ranks);
    } else {
        meter.spend_on_look_ups(ranks.len())?;
        let entries = meter.collect(ranking.entries().range(ranks.clone(), false))?;
        ranking.remove(ranks, Vec::from_iter(entries.into_iter().map(|it| scored(it).0)).iter());
    }
    Ok(())
}
