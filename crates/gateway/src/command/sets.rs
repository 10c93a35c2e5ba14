//! The commands on sets that need only one key.

use std::hash::{BuildHasher, RandomState};

use huddle_client::{Operation, Projection};

use super::Refusal;
use super::keyspace::{cursor, empty_page, page_options};
use super::words::{first, integer, syntax_error};
use crate::reply_format::ReplyFormat;
use crate::resp::Words;
use crate::step::Access;

/// `SISMEMBER key member`, and `SMISMEMBER`.
pub fn are_members(mut arguments: Words, is_list: bool) -> Result<Access, Refusal> {
    let members: Vec<_> = arguments.drain(1..).collect();
    let format = ReplyFormat::Memberships { count: is_list.then_some(members.len()) };
    Ok(Access::read(format, arguments, Projection::AreMembers(members)))
}

/// `SPOP key [count]`
pub fn pop(arguments: Words) -> Result<Access, Refusal> {
    let (format, count) = match &arguments[1..] {
        [] => (ReplyFormat::Field, Some(1)),
        [count] => (ReplyFormat::Set, integer(count).ok().and_then(|it| it.try_into().ok())),
        _ => return Err(syntax_error()),
    };
    let count = count.ok_or("ERR value is out of range, must be positive")?;
    let seed = RandomState::new().hash_one(0);
    Ok(Access::write(format, &arguments[0], Operation::PopMembers { count, seed }))
}

/// `SRANDMEMBER key [count]`
pub fn random_members(arguments: Words) -> Result<Access, Refusal> {
    let count = match &arguments[1..] {
        [] => None,
        [count] => Some(integer(count)?),
        _ => return Err(syntax_error()),
    };
    if count == Some(i64::MIN) {
        let max = i64::MAX;
        return Err(format!("ERR value is out of range, value must between -{max} and {max}"));
    }
    let format = ReplyFormat::RandomFields { count, with_values: false };
    Ok(Access::read(format, first(arguments), Projection::Members))
}

/// `SSCAN key cursor [MATCH pattern] [COUNT n]`. A set is one item, so it is one page.
pub fn scan(arguments: Words) -> Result<Access, Refusal> {
    cursor(&arguments[1])?;
    let (format, projection) = match page_options(&arguments[2..], None) {
        Ok(options) => (ReplyFormat::MemberPage { pattern: options.pattern }, Projection::Members),
        Err(refusal) => (
            ReplyFormat::RefusedIfPresent(Box::new((refusal, empty_page()))),
            Projection::MemberCount,
        ),
    };
    Ok(Access::read(format, first(arguments), projection))
}
