//! Reading single arguments as Redis does, and the errors that many commands share.

use std::str::FromStr;

use bytes::Bytes;

use super::Refusal;
use crate::resp::Words;

/// How much of a client's words an error repeats, as in Redis.
const ECHOED_BYTES_MAX: usize = 128;
/// A longer pattern takes longer for each byte of text, on a thread that other clients share.
/// Derived: it fits the longest key with every byte escaped.
const PATTERN_BYTES_MAX: usize = 1024;

/// Whether a client's word is `name`, in any case.
#[inline]
pub fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

/// Reads a whole number, which must be written exactly as Redis would write it: no `+1` or `01`.
pub fn integer(word: &[u8]) -> Result<i64, Refusal> {
    let parsed: i64 = number(word)?;
    if itoa::Buffer::new().format(parsed).as_bytes() == word {
        Ok(parsed)
    } else {
        Err(not_an_integer())
    }
}

/// Reads a number of any type, however it is written.
pub fn number<T: FromStr>(word: &[u8]) -> Result<T, Refusal> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or_else(not_an_integer)
}

/// Refuses a pattern that is too long to match.
pub fn check_pattern(pattern: &[u8]) -> Result<(), Refusal> {
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(format!("ERR a pattern may take at most {PATTERN_BYTES_MAX} bytes"));
    }
    Ok(())
}

/// Keeps only the first argument, which is the key.
pub fn first(mut arguments: Words) -> Words {
    arguments.truncate(1);
    arguments
}

/// The start of a client's word, made fit to repeat in an error.
pub fn echoed(word: &[u8]) -> String {
    String::from_utf8_lossy(&word[..word.len().min(ECHOED_BYTES_MAX)]).into_owned()
}

fn not_an_integer() -> Refusal {
    "ERR value is not an integer or out of range".into()
}

pub fn syntax_error() -> Refusal {
    "ERR syntax error".into()
}

pub fn wrong_arity(name: &str) -> Refusal {
    format!("ERR wrong number of arguments for '{name}' command")
}

pub fn unknown_command(name: &[u8], arguments: &[Bytes]) -> Refusal {
    let mut shown = String::new();
    for argument in arguments {
        let Some(room @ 1..) = ECHOED_BYTES_MAX.checked_sub(shown.len()) else { break };
        shown += &format!("'{}' ", echoed(&argument[..argument.len().min(room)]));
    }
    format!("ERR unknown command '{}', with args beginning with: {shown}", echoed(name))
}

pub fn unknown_subcommand(command: &str, verb: &[u8]) -> Refusal {
    format!("ERR unknown subcommand or wrong number of arguments for '{command} {}'", echoed(verb))
}

/// What one of the two errors above calls unknown, as Redis writes it: `lpush`, or `client|tracking`.
pub fn name_if_unknown(refusal: &str) -> Option<String> {
    let name = refusal.strip_prefix("ERR unknown ")?.split('\'').nth(1)?;
    Some(name.to_ascii_lowercase().replace(' ', "|"))
}

/// Whether Redis would have given this error as the command was queued, and aborted the transaction.
pub fn is_bad_subcommand(refusal: &str) -> bool {
    refusal.starts_with("ERR unknown subcommand")
        || ["config|get", "config|set"].iter().any(|name| refusal == wrong_arity(name))
}
