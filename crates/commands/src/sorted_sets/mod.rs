//! The commands on sorted sets. `ranges` has those on a run of members, and `ranking` their encoding.

mod ranges;
pub(crate) mod ranking;

use bytes::Bytes;
use huddle_wire::item::Kind;

use crate::choosing::{Choice, next_pairs, page_of};
use crate::doubles;
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::lists::End;
use crate::reply::Reply;
use crate::row::KeyPlaces::{Counted, FirstTwo};
use crate::row::{Row, beside, read, write};
use crate::words::{PageOptions, count, cursor, either, is, pop_key_count, pop_options};
use ranges::By::{Member, Rank, Score};
use ranking::{Ranking, scored};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    write(600, "zadd", -4, |key, words| add(key, words, Adding::default())).narrow(),
    write(601, "zincrby", 4, |key, words| add(key, words, Adding { increments: true, ..Adding::default() })).narrow(),
    write(602, "zrem", -3, remove).narrow(),
    read(603, "zscore", 3, |key, words| Ok(scores(key, words)?.remove(0))).narrow(),
    read(604, "zmscore", -3, |key, words| scores(key, words).map(Reply::Array)).narrow(),
    read(605, "zcard", 2, |key, _| Ok(Reply::count(Ranking::of(key.item, key.pages)?.map_or(0, |it| it.count())))).narrow(),
    read(606, "zrank", -3, |key, words| rank(key, words, End::Head, "zrank")).narrow(),
    read(607, "zrevrank", -3, |key, words| rank(key, words, End::Tail, "zrevrank")).narrow(),
    read(608, "zrange", -4, |key, words| ranges::show(key, words, None)),
    read(609, "zrevrange", -4, |key, words| ranges::show(key, words, Some((Rank, End::Tail)))),
    read(610, "zrangebyscore", -4, |key, words| ranges::show(key, words, Some((Score, End::Head)))),
    read(611, "zrevrangebyscore", -4, |key, words| ranges::show(key, words, Some((Score, End::Tail)))),
    read(612, "zrangebylex", -4, |key, words| ranges::show(key, words, Some((Member, End::Head)))),
    read(613, "zrevrangebylex", -4, |key, words| ranges::show(key, words, Some((Member, End::Tail)))),
    beside("zrangestore", -5, FirstTwo, ranges::store),
    read(614, "zcount", 4, |key, words| ranges::count(key, words, Score)).narrow(),
    read(615, "zlexcount", 4, |key, words| ranges::count(key, words, Member)).narrow(),
    write(616, "zremrangebyrank", 4, |key, words| ranges::remove(key, words, Rank)).narrow(),
    write(617, "zremrangebyscore", 4, |key, words| ranges::remove(key, words, Score)).narrow(),
    write(618, "zremrangebylex", 4, |key, words| ranges::remove(key, words, Member)).narrow(),
    write(619, "zpopmin", -2, |key, words| pop(key, words, End::Head)).narrow(),
    write(620, "zpopmax", -2, |key, words| pop(key, words, End::Tail)).narrow(),
    beside("zmpop", -4, Counted, pop_from_first).checked_by(pop_key_count),
    Row { is_random: true, ..read(621, "zrandmember", -2, random_members) },
    read(622, "zscan", -3, scan).checked_by(crate::words::check_scan_pattern),
];

/// The options of `ZADD`.
#[derive(Clone, Copy, Default)]
struct Adding {
    only_new: bool,
    only_old: bool,
    only_greater: bool,
    only_less: bool,
    counts_changed: bool,
    increments: bool,
}

impl Adding {
    /// Takes the options from the front, and returns the scores and members after them.
    fn parse<'a>(&mut self, mut words: &'a [Bytes]) -> Result<Vec<(f64, &'a Bytes)>, Error> {
        while let [word, rest @ ..] = words {
            *match word {
                _ if is(word, "nx") => &mut self.only_new,
                _ if is(word, "xx") => &mut self.only_old,
                _ if is(word, "gt") => &mut self.only_greater,
                _ if is(word, "lt") => &mut self.only_less,
                _ if is(word, "ch") => &mut self.counts_changed,
                _ if is(word, "incr") => &mut self.increments,
                _ => break,
            } = true;
            words = rest;
        }
        let (pairs @ [_, ..], []) = words.as_chunks() else { return Err(Error::Syntax) };
        let exclusive = [self.only_new, self.only_greater, self.only_less];
        if self.only_new && self.only_old {
            Err("ERR XX and NX options at the same time are not compatible".into())
        } else if exclusive.into_iter().filter(|&is_given| is_given).count() > 1 {
            Err("ERR GT, LT, and/or NX options at the same time are not compatible".into())
        } else if self.increments && pairs.len() > 1 {
            Err("ERR INCR option supports a single increment-element pair".into())
        } else {
            let pair = |[score, member]: &'a [_; 2]| Some((doubles::parse(score)?, member));
            pairs.iter().map(pair).collect::<Option<_>>().ok_or(Error::NotAFloat)
        }
    }

    /// The score that a member gets, unless an option leaves it out.
    fn new_score(self, old: Option<f64>, given: f64) -> Result<Option<f64>, Error> {
        let Some(old) = old else { return Ok((!self.only_old).then_some(given)) };
        let score = if self.increments { old + given } else { given };
        if score.is_nan() && !self.only_new {
            return Err("ERR resulting score is not a number (NaN)".into());
        }
        let is_barred = self.only_greater && score <= old || self.only_less && score >= old;
        Ok((!self.only_new && !is_barred).then_some(score))
    }
}

/// `ZADD key [NX|XX] [GT|LT] [CH] [INCR] score member...`, and `ZINCRBY`.
fn add(key: &mut Key<'_>, words: &[Bytes], mut options: Adding) -> Replied {
    let pairs = options.parse(words)?;
    let (mut added, mut changed, mut last) = (0, 0, None);
    if key.item.exists() || !options.only_old {
        let trees = key.item.trees_or_new(Kind::SortedSet)?;
        let mut ranking = Ranking { trees, pages: key.pages };
        key.context.meter.spend_on_look_ups(2 * pairs.len())?;
        for (given, member) in pairs {
            let old = ranking.score(member);
            last = options.new_score(old, given)?;
            if let Some(score) = last.filter(|_| last != old) {
                ranking.set(member, old, score);
                (added, changed) = (added + usize::from(old.is_none()), changed + 1);
            }
        }
        key.note_change(changed > 0)?;
    }
    Ok(match options.increments {
        true => last.map_or(Reply::Null, Reply::double),
        false => Reply::count(if options.counts_changed { changed } else { added }),
    })
}

/// `ZREM key member...`
fn remove(key: &mut Key<'_>, members: &[Bytes]) -> Replied {
    let Some(mut ranking) = Ranking::of(key.item, key.pages)? else { return Ok(Reply::Integer(0)) };
    key.context.meter.spend_on_look_ups(members.len())?;
    let mut removed = 0;
    for member in members {
        if let Some(score) = ranking.score(member) {
            let rank = ranking.rank(member, score);
            ranking.remove(rank..rank + 1, [member].into_iter());
            removed += 1;
        }
    }
    key.note_change(removed > 0)?;
    Ok(Reply::count(removed))
}

/// The score of each of these members, if it has one.
pub(crate) fn look_up(key: &mut Key<'_>, members: &[Bytes]) -> Result<Vec<Option<f64>>, Error> {
    let mut ranking = Ranking::of(key.item, key.pages)?;
    key.context.meter.spend_on_look_ups(members.len())?;
    Ok(members.iter().map(|member| ranking.as_mut()?.score(member)).collect())
}

fn scores(key: &mut Key<'_>, members: &[Bytes]) -> Result<Vec<Reply>, Error> {
    Ok(look_up(key, members)?.into_iter().map(|it| it.map_or(Reply::Null, Reply::double)).collect())
}

/// `ZRANK key member [WITHSCORE]`, and `ZREVRANK`.
fn rank(key: &mut Key<'_>, words: &[Bytes], from: End, name: &str) -> Replied {
    let with_score = match words {
        [_] => false,
        [_, option] => either(option, [("withscore", true)])?,
        _ => return Err(Error::wrong_arity(name)),
    };
    let found = Ranking::of(key.item, key.pages)?.and_then(|mut ranking| {
        let score = ranking.score(&words[0])?;
        let rank = ranking.rank(&words[0], score);
        Some((
            if from == End::Head { rank } else { ranking.count().saturating_sub(rank + 1) },
            score,
        ))
    });
    Ok(match (found, with_score) {
        (None, false) => Reply::Null,
        (None, true) => Reply::NullArray,
        (Some((rank, _)), false) => Reply::count(rank),
        (Some((rank, score)), true) => Reply::Array(vec![Reply::count(rank), Reply::double(score)]),
    })
}

/// `ZPOPMIN key [count]`, and `ZPOPMAX`.
fn pop(key: &mut Key<'_>, words: &[Bytes], end: End) -> Replied {
    match words {
        [] => Ok(Reply::Array(take(key, end, 1)?.pop().map_or_else(Vec::new, both))),
        [word] => Ok(reply_of(take(key, end, count(word)?)?, true)),
        _ => Err(Error::Syntax),
    }
}

/// `ZMPOP count key... MIN|MAX [COUNT n]`
fn pop_from_first(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let end = |word: &[u8]| either(word, [("min", End::Head), ("max", End::Tail)]);
    let (end, count) = pop_options(&words[1 + names.len()..], end)?;
    for (name, written) in names.iter().zip(&words[1..]) {
        let taken = take(&mut keys.key(name), end, count)?;
        if !taken.is_empty() {
            let pairs = taken.into_iter().map(both).map(Reply::Array).collect();
            return Ok(Reply::Array(vec![Reply::Bulk(written.clone()), Reply::Array(pairs)]));
        }
    }
    Ok(Reply::NullArray)
}

/// Removes up to `count` members, and gives them from the outermost.
fn take(key: &mut Key<'_>, end: End, count: usize) -> Result<Vec<(Bytes, f64)>, Error> {
    let Some(mut ranking) = Ranking::of(key.item, key.pages)? else { return Ok(Vec::new()) };
    let (ranks, meter) = (end.ranks(count, ranking.count()), &mut key.context.meter);
    let taken = meter.collect(ranking.entries().range(ranks.clone(), end == End::Tail))?;
    ranges::remove_ranks(&mut ranking, ranks, meter)?;
    key.note_change(!taken.is_empty())?;
    Ok(taken.into_iter().map(scored).collect())
}

/// The chosen members, with their scores.
pub(crate) fn choose(key: &mut Key<'_>, choice: Choice) -> Result<Vec<(Bytes, f64)>, Error> {
    let Some(mut ranking) = Ranking::of(key.item, key.pages)? else { return Ok(Vec::new()) };
    Ok(choice.among(&mut ranking.entries(), key.context)?.into_iter().map(scored).collect())
}

/// `ZRANDMEMBER key [count [WITHSCORES]]`
fn random_members(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let [count, options @ ..] = words else {
        return Ok(choose(key, Choice::Distinct(1))?.pop().map(|(member, _)| member).into());
    };
    let (choice, with_scores) = Choice::with_option(count, options, "withscores")?;
    Ok(reply_of(choose(key, choice)?, with_scores))
}

/// `ZSCAN key cursor [MATCH pattern] [COUNT n]`. A small item is one page.
fn scan(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let cursor = cursor(&words[0])?;
    let Some(mut ranking) = Ranking::of(key.item, key.pages)? else {
        return Ok(Reply::page(0, Vec::new()));
    };
    let options = PageOptions::parse(&words[1..], None)?;
    let (members, next) = match ranking.names() {
        None => (choose(key, Choice::All)?, 0),
        Some(mut names) => {
            let (pairs, next) =
                next_pairs(&mut names, cursor, options.count, &mut key.context.meter)?;
            (pairs.into_iter().map(|(member, score)| (member, scored(score).1)).collect(), next)
        }
    };
    let pairs = members.into_iter().map(|(member, score)| (member, doubles::text(score).into()));
    page_of(pairs.collect(), next, &options, &mut key.context.meter)
}

pub(crate) fn reply_of(members: Vec<(Bytes, f64)>, with_scores: bool) -> Reply {
    let members = members.into_iter().map(|(member, score)| (Reply::Bulk(member), score));
    match with_scores {
        true => Reply::Pairs(members.map(|(member, it)| (member, Reply::double(it))).collect()),
        false => Reply::Array(members.map(|(member, _)| member).collect()),
    }
}

fn both((member, score): (Bytes, f64)) -> Vec<Reply> {
    vec![Reply::Bulk(member), Reply::double(score)]
}
