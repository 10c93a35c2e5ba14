//! The commands on strings, counters included.

use bytes::Bytes;
use huddle_base::SeededSet;
use huddle_client::{Condition, Expiry, Operation, Projection};

use super::Refusal;
use super::expiry::Unit;
use super::words::{first, integer, is, syntax_error, wrong_arity};
use crate::reply_format::ReplyFormat;
use crate::resp::{Reply, Words};
use crate::step::Access;

/// The options of `SET` and `GETEX`. An option may be repeated, but not contradicted.
#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition>,
    lifetime: Option<Lifetime<'a>>,
    get: bool,
}

#[derive(Clone, Copy)]
enum Lifetime<'a> {
    Keep,
    Persist,
    Until(Unit, &'a Bytes),
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Self, Refusal> {
        let (mut options, mut words) = (Self::default(), words.iter());
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or_else(syntax_error);
            match Unit::of_option(word) {
                Some(unit) => options.set_lifetime(Lifetime::Until(unit, operand()?))?,
                None if is(word, "keepttl") => options.set_lifetime(Lifetime::Keep)?,
                None if is(word, "persist") => options.set_lifetime(Lifetime::Persist)?,
                None if is(word, "nx") => options.set_condition(Condition::Absent)?,
                None if is(word, "xx") => options.set_condition(Condition::Present)?,
                None if is(word, "ifeq") => {
                    options.set_condition(Condition::Equals(operand()?.clone()))?
                }
                None if is(word, "get") => options.get = true,
                None => return Err(syntax_error()),
            }
        }
        Ok(options)
    }

    fn set_condition(&mut self, condition: Condition) -> Result<(), Refusal> {
        let agrees = *self.condition.get_or_insert_with(|| condition.clone()) == condition;
        if agrees { Ok(()) } else { Err(syntax_error()) }
    }

    fn set_lifetime(&mut self, lifetime: Lifetime<'a>) -> Result<(), Refusal> {
        match (self.lifetime.replace(lifetime), lifetime) {
            (None, _) | (Some(Lifetime::Keep), Lifetime::Keep) => Ok(()),
            (Some(Lifetime::Persist), Lifetime::Persist) => Ok(()),
            (Some(Lifetime::Until(old, _)), Lifetime::Until(new, _)) if old == new => Ok(()),
            _ => Err(syntax_error()),
        }
    }
}

/// `SET key value [NX | XX | IFEQ old] [GET] [EX s | PX ms | EXAT s | PXAT ms | KEEPTTL]`
pub fn set(arguments: Words) -> Result<Access, Refusal> {
    let Options { condition, lifetime, get } = Options::parse(&arguments[2..])?;
    let expiry = match lifetime {
        None => Expiry::Never,
        Some(Lifetime::Keep) => Expiry::Keep,
        Some(Lifetime::Persist) => return Err(syntax_error()),
        Some(Lifetime::Until(unit, word)) => unit.positive_expiry(word, "set")?,
    };
    let (value, condition) = (arguments[1].clone(), condition.unwrap_or(Condition::Always));
    let format = if get { ReplyFormat::Plain } else { ReplyFormat::OkIfDone };
    Ok(Access::write(format, &arguments[0], Operation::Set { value, condition, expiry, get }))
}

/// `SETEX key seconds value`, and `PSETEX`.
pub fn set_expiring(arguments: &[Bytes], unit: Unit, name: &str) -> Result<Access, Refusal> {
    let expiry = unit.positive_expiry(&arguments[1], name)?;
    Ok(Access::write(ReplyFormat::Ok, &arguments[0], Operation::set(arguments[2].clone(), expiry)))
}

/// `SETNX key value`, and `GETSET`.
pub fn set_when(arguments: &[Bytes], condition: Condition, get: bool) -> Result<Access, Refusal> {
    let set = Operation::Set { value: arguments[1].clone(), condition, expiry: Expiry::Never, get };
    Ok(Access::write(ReplyFormat::Plain, &arguments[0], set))
}

/// `MSET key value...`
pub fn set_many(arguments: Words) -> Result<Access, Refusal> {
    if arguments.len() % 2 == 1 {
        return Err(wrong_arity("mset"));
    }
    // Nobody could see the earlier values of a key that is repeated, in Redis or here.
    let mut seen = SeededSet::default();
    let last_pairs = arguments.chunks(2).rev().filter(|pair| seen.insert(&pair[0]));
    let set = |pair: &[Bytes]| (pair[0].clone(), Operation::set(pair[1].clone(), Expiry::Never));
    let mut operations: Vec<_> = last_pairs.map(set).collect();
    operations.reverse();
    Ok(Access::Write { format: ReplyFormat::Ok, operations })
}

/// `GETEX key [EX s | PX ms | EXAT s | PXAT ms | PERSIST]`
pub fn get_expire(arguments: Words) -> Result<Access, Refusal> {
    let Options { condition: None, lifetime, get: false } = Options::parse(&arguments[1..])? else {
        return Err(syntax_error());
    };
    let expiry = match lifetime {
        None => return Ok(Access::read(ReplyFormat::Plain, arguments, Projection::String)),
        Some(Lifetime::Keep) => return Err(syntax_error()),
        Some(Lifetime::Persist) => Ok(Expiry::Never),
        Some(Lifetime::Until(unit, word)) => unit.positive_expiry(word, "getex"),
    };
    Ok(match expiry {
        Ok(expiry) => {
            Access::write(ReplyFormat::Plain, &arguments[0], Operation::GetExpire(expiry))
        }
        Err(refusal) => {
            let format = ReplyFormat::RefusedIfPresent(Box::new((refusal, Reply::Null)));
            Access::read(format, first(arguments), Projection::Length)
        }
    })
}

/// `GETRANGE key start end`
pub fn get_range(arguments: Words) -> Result<Access, Refusal> {
    let format =
        ReplyFormat::Range { start: integer(&arguments[1])?, end: integer(&arguments[2])? };
    Ok(Access::read(format, first(arguments), Projection::String))
}

/// `SETRANGE key offset bytes`
pub fn set_range(arguments: Words) -> Result<Access, Refusal> {
    let offset = integer(&arguments[1])?.try_into().map_err(|_| "ERR offset is out of range")?;
    let operation = Operation::SetRange { offset, bytes: arguments[2].clone() };
    Ok(Access::write(ReplyFormat::Plain, &arguments[0], operation))
}

/// `DECRBY key decrement`
pub fn decrement_by(arguments: Words) -> Result<Access, Refusal> {
    let by = integer(&arguments[1])?.checked_neg().ok_or("ERR decrement would overflow")?;
    Ok(Access::write(ReplyFormat::Plain, &arguments[0], Operation::Increment(by)))
}
