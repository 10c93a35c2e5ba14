//! Expiry times as clients write them, and the `EXPIRE` family.
//!
//! A relative time stays relative until the owning cell's leader takes the write, so the gateway's
//! clock decides nothing but whether the sum would overflow.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use huddle_client::{Deadline, ExpireIf, Expiry, Operation, UnixMillis};

use super::Refusal;
use super::words::{echoed, integer, is};
use crate::reply_format::ReplyFormat;
use crate::step::Access;

/// What the number in an expiry counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Seconds,
    Millis,
    UnixSeconds,
    UnixMillis,
}

impl Unit {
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
    pub fn positive_expiry(self, word: &[u8], name: &str) -> Result<Expiry, Refusal> {
        let deadline =
            Some(integer(word)?).filter(|&count| count > 0).and_then(|count| self.deadline(count));
        deadline.map(Expiry::Set).ok_or_else(|| invalid_time(name))
    }

    /// None if the time doesn't fit in Unix milliseconds.
    fn deadline(self, count: i64) -> Option<Deadline> {
        let in_seconds = matches!(self, Self::Seconds | Self::UnixSeconds);
        let millis = count.checked_mul(if in_seconds { 1000 } else { 1 })?;
        if matches!(self, Self::UnixSeconds | Self::UnixMillis) {
            return Some(Deadline::At(UnixMillis(millis)));
        }
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        millis.checked_add(now.as_millis() as i64).map(|_| Deadline::AfterMillis(millis))
    }
}

/// `EXPIRE key seconds [NX | XX | GT | LT]`, and the three like it.
pub fn expire(arguments: &[Bytes], unit: Unit, name: &str) -> Result<Access, Refusal> {
    let only_if = expire_options(&arguments[2..])?;
    let deadline = unit.deadline(integer(&arguments[1])?).ok_or_else(|| invalid_time(name))?;
    Ok(Access::write(ReplyFormat::Plain, &arguments[0], Operation::Expire { deadline, only_if }))
}

fn expire_options(words: &[Bytes]) -> Result<ExpireIf, Refusal> {
    let mut only_if = ExpireIf::default();
    for word in words {
        match word {
            _ if is(word, "nx") => only_if.has_none = true,
            _ if is(word, "xx") => only_if.has_one = true,
            _ if is(word, "gt") => only_if.is_later = true,
            _ if is(word, "lt") => only_if.is_earlier = true,
            _ => return Err(format!("ERR Unsupported option {}", echoed(word))),
        }
    }
    let ExpireIf { has_none, has_one, is_later, is_earlier } = only_if;
    if has_none && (has_one || is_later || is_earlier) {
        Err("ERR NX and XX, GT or LT options at the same time are not compatible".into())
    } else if is_later && is_earlier {
        Err("ERR GT and LT options at the same time are not compatible".into())
    } else {
        Ok(only_if)
    }
}

fn invalid_time(name: &str) -> Refusal {
    format!("ERR invalid expire time in '{name}' command")
}
