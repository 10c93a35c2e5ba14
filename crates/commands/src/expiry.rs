//! Expiry times as clients write them, and the commands that read and set them.

use bytes::Bytes;
use huddle_base::UnixMillis;

use crate::error::Error;
use crate::key::{Deadline, Key, Replied};
use crate::reply::Reply;
use crate::row::{Row, read, write};
use crate::words::{echoed, integer, is};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    write(200, "expire", -3, |key, words| expire(key, words, Unit::Seconds, "expire")).narrow().expiring(),
    write(201, "pexpire", -3, |key, words| expire(key, words, Unit::Millis, "pexpire")).narrow().expiring(),
    Row { fixed_expiry: |words| Unit::UnixSeconds.time_of_day(&words[0]), ..write(202, "expireat", -3, |key, words| expire(key, words, Unit::UnixSeconds, "expireat")).narrow().expiring() },
    Row { fixed_expiry: |words| Unit::UnixMillis.time_of_day(&words[0]), ..write(203, "pexpireat", -3, |key, words| expire(key, words, Unit::UnixMillis, "pexpireat")).narrow().expiring() },
    write(204, "persist", 2, persist).narrow(),
    // Keys expire by their leader's clock.
    Row { needs_leader: true, ..read(205, "ttl", 2, |key, _| show(key, Unit::Seconds)).on_head() },
    Row { needs_leader: true, ..read(206, "pttl", 2, |key, _| show(key, Unit::Millis)).on_head() },
    read(207, "expiretime", 2, |key, _| show(key, Unit::UnixSeconds)).on_head(),
    read(208, "pexpiretime", 2, |key, _| show(key, Unit::UnixMillis)).on_head(),
];

/// What the number in an expiry counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Seconds,
    Millis,
    UnixSeconds,
    UnixMillis,
}

/// The options of `EXPIRE`. All that are true must hold. No expiry counts as later than any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExpireIf {
    /// `NX`: the item has no expiry.
    pub has_none: bool,
    /// `XX`: it has one.
    pub has_one: bool,
    /// `GT`: the new one is later.
    pub is_later: bool,
    /// `LT`: the new one is earlier.
    pub is_earlier: bool,
}

impl Unit {
    /// The nearest count of units between two times, and how many milliseconds less would give the same.
    pub fn count_between(self, start: i64, end: i64) -> (i64, u64) {
        let unit_millis = self.millis() as u64;
        let rounded = end.saturating_sub(start).max(0) as u64 + unit_millis / 2;
        ((rounded / unit_millis) as i64, rounded % unit_millis)
    }

    /// The unit that an option of `SET` or `GETEX` names.
    pub fn of_option(word: &[u8]) -> Option<Self> {
        let units = [
            ("ex", Self::Seconds),
            ("px", Self::Millis),
            ("exat", Self::UnixSeconds),
            ("pxat", Self::UnixMillis),
        ];
        units.into_iter().find_map(|(name, unit)| is(word, name).then_some(unit))
    }

    /// Reads the expiry of the command `name`, which unlike `EXPIRE` takes only a positive number.
    pub fn positive_deadline(
        self,
        key: &Key<'_>,
        word: &[u8],
        name: &str,
    ) -> Result<Deadline, Error> {
        let count = Some(integer(word)?).filter(|&count| count > 0);
        count.and_then(|count| self.deadline(key, count)).ok_or_else(|| invalid_time(name))
    }

    /// The time that `word` gives in this unit, unless it counts from now.
    pub fn time_of_day(self, word: &[u8]) -> Option<UnixMillis> {
        let count = integer(word).ok().filter(|_| !self.is_relative())?;
        count.checked_mul(self.millis()).map(UnixMillis)
    }

    /// None if the time doesn't fit in Unix milliseconds.
    fn deadline(self, key: &Key<'_>, count: i64) -> Option<Deadline> {
        let millis = count.checked_mul(self.millis())?;
        match self.is_relative() {
            true => millis.checked_add(key.context.time.0).map(|_| Deadline::AfterMillis(millis)),
            false => Some(Deadline::At(UnixMillis(millis))),
        }
    }

    fn millis(self) -> i64 {
        if matches!(self, Self::Seconds | Self::UnixSeconds) { 1000 } else { 1 }
    }

    fn is_relative(self) -> bool {
        matches!(self, Self::Seconds | Self::Millis)
    }
}

impl ExpireIf {
    fn parse(words: &[Bytes]) -> Result<Self, Error> {
        let mut only_if = Self::default();
        for word in words {
            match word {
                _ if is(word, "nx") => only_if.has_none = true,
                _ if is(word, "xx") => only_if.has_one = true,
                _ if is(word, "gt") => only_if.is_later = true,
                _ if is(word, "lt") => only_if.is_earlier = true,
                _ => return Err(format!("ERR Unsupported option {}", echoed(word)).into()),
            }
        }
        let Self { has_none, has_one, is_later, is_earlier } = only_if;
        if has_none && (has_one || is_later || is_earlier) {
            Err("ERR NX and XX, GT or LT options at the same time are not compatible".into())
        } else if is_later && is_earlier {
            Err("ERR GT and LT options at the same time are not compatible".into())
        } else {
            Ok(only_if)
        }
    }
}

/// `EXPIRE key seconds [NX | XX | GT | LT]`, and the three like it.
fn expire(key: &mut Key<'_>, words: &[Bytes], unit: Unit, name: &str) -> Replied {
    let only_if = ExpireIf::parse(&words[1..])?;
    let deadline = unit.deadline(key, integer(&words[0])?).ok_or_else(|| invalid_time(name))?;
    Ok(expire_if(key, deadline, only_if))
}

pub(crate) fn expire_if(key: &mut Key<'_>, deadline: Deadline, only_if: ExpireIf) -> Reply {
    let (old, new) = (key.item.expires_at, key.context.time_of(deadline));
    if let Some(old) = old.filter(|_| only_if.is_later || only_if.is_earlier) {
        key.context.has_compared_time = true;
        if key.item.is_expiry_relative != matches!(deadline, Deadline::AfterMillis(_)) {
            key.context.hold_only_for(old.0.abs_diff(new.0).saturating_sub(1));
        }
    }
    let holds = key.item.exists()
        && (!only_if.has_none || old.is_none())
        && (!only_if.has_one || old.is_some())
        && (!only_if.is_later || old.is_some_and(|old| new > old))
        && (!only_if.is_earlier || old.is_none_or(|old| new < old));
    if holds {
        // An expiry that was found to be earlier must not be put off afterwards.
        if only_if.is_earlier && old.is_some() && !key.item.is_expiry_relative {
            (key.item.has_shown_time, key.item.shown_expiry) = (true, Some(new));
        }
        key.set_expiry(Some(deadline));
    }
    Reply::flag(holds)
}

/// `PERSIST key`
fn persist(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    let had_expiry = key.item.expires_at.is_some();
    key.set_expiry(None);
    Ok(Reply::flag(had_expiry))
}

/// `TTL key`, and the three like it: -2 if there is no such key, and -1 if it has no expiry.
fn show(key: &mut Key<'_>, unit: Unit) -> Replied {
    let Some(expires_at) = key.item.expires_at else {
        return Ok(Reply::Integer(if key.item.exists() { -1 } else { -2 }));
    };
    key.item.has_shown_time |= !(unit.is_relative() && key.item.is_expiry_relative);
    let start = if unit.is_relative() { key.context.time.0 } else { 0 };
    let (count, spare_millis) = unit.count_between(start, expires_at.0);
    key.item.shown_expiry = Some(UnixMillis(start).plus(count.saturating_mul(unit.millis())));
    key.item.is_renewed = false;
    match (unit.is_relative(), key.item.is_expiry_relative) {
        (true, false) => key.context.hold_only_for(spare_millis),
        (false, true) => key.context.hold_only_for(unit.millis() as u64 - 1 - spare_millis),
        _ => {}
    }
    Ok(Reply::Integer(count))
}

fn invalid_time(name: &str) -> Error {
    format!("ERR invalid expire time in '{name}' command").into()
}
