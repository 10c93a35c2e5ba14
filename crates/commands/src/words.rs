//! Reading a command's words as Redis does.

use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;

use crate::error::Error;
use crate::limits::PATTERN_BYTES_MAX;
use crate::numbers::parse_integer;

/// How much of a client's word an error repeats, as in Redis.
pub const ECHOED_BYTES_MAX: usize = 128;
pub(crate) const NO_KEYS: &str = "ERR numkeys should be greater than 0";
/// Redis's default `COUNT`.
const PAGE_KEYS_DEFAULT: usize = 10;

/// Whether a client's word is `name`, in any case.
#[inline]
pub fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

/// Reads a whole number, which must be written exactly as Redis would write it: no `+1` or `01`.
pub fn integer(word: &[u8]) -> Result<i64, Error> {
    parse_integer(word).ok_or(Error::NotAnInteger)
}

/// Reads a whole number that has a negation.
pub(crate) fn negatable(word: &[u8]) -> Result<i64, Error> {
    let max = i64::MAX;
    match integer(word)? {
        i64::MIN => {
            Err(format!("ERR value is out of range, value must between -{max} and {max}").into())
        }
        number => Ok(number),
    }
}

/// Reads a whole number of at least `least`. Any other word gets `error`.
pub(crate) fn at_least(least: usize, word: &[u8], error: &str) -> Result<usize, Error> {
    let number = parse_integer(word).and_then(|number| usize::try_from(number).ok());
    number.filter(|&number| number >= least).ok_or_else(|| error.into())
}

/// Reads how many members or elements to take.
pub(crate) fn count(word: &[u8]) -> Result<usize, Error> {
    at_least(0, word, "ERR value is out of range, must be positive")
}

/// What a word means, which must be one of these.
pub fn either<T, const N: usize>(word: &[u8], meanings: [(&str, T); N]) -> Result<T, Error> {
    meanings.into_iter().find_map(|(name, it)| is(word, name).then_some(it)).ok_or(Error::Syntax)
}

/// The ranks from `start` through `stop` among `total`. A negative one counts from the end.
pub(crate) fn ranks(start: i64, stop: i64, total: usize) -> Range<usize> {
    let place = |index: i64| if index < 0 { index + total as i64 } else { index };
    let (start, end) = (place(start).max(0), place(stop).saturating_add(1).min(total as i64));
    if start < end { start as usize..end as usize } else { 0..0 }
}

/// Checks the count of keys with which the words of `LMPOP` or `ZMPOP` begin.
pub(crate) fn pop_key_count(_: &str, words: &[Bytes]) -> Result<(), Error> {
    if at_least(1, &words[0], NO_KEYS)? < words.len() - 1 { Ok(()) } else { Err(Error::Syntax) }
}

/// Reads what follows their keys: `end [COUNT n]`.
pub(crate) fn pop_options<T>(
    words: &[Bytes],
    end: fn(&[u8]) -> Result<T, Error>,
) -> Result<(T, usize), Error> {
    let end = end(&words[0])?;
    let (count, rest) = match &words[1..] {
        [name, word, rest @ ..] if is(name, "count") => {
            (at_least(1, word, "ERR count should be greater than 0")?, rest)
        }
        rest => (1, rest),
    };
    if rest.is_empty() { Ok((end, count)) } else { Err(Error::Syntax) }
}

/// Reads a number of any type, however it is written.
pub fn number<T: FromStr>(word: &[u8]) -> Result<T, Error> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or(Error::NotAnInteger)
}

/// Reads the cursor of a scan.
pub fn cursor(word: &[u8]) -> Result<u64, Error> {
    number(word).map_err(|_| "ERR invalid cursor".into())
}

/// Refuses a pattern that is too long to match.
pub fn check_pattern(pattern: &[u8]) -> Result<(), Error> {
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(crate::Limit::Pattern.into());
    }
    Ok(())
}

/// The same for the words of `HSCAN` and its like, before any cell sees them.
pub(crate) fn check_scan_pattern(_: &str, words: &[Bytes]) -> Result<(), Error> {
    PageOptions::parse(&words[2..], Some("novalues"))
        .err()
        .filter(Error::is_limit)
        .map_or(Ok(()), Err)
}

/// The start of a client's word, made fit to repeat in an error.
pub fn echoed(word: &[u8]) -> String {
    String::from_utf8_lossy(&word[..word.len().min(ECHOED_BYTES_MAX)]).into_owned()
}

/// `command` has no subcommand `verb`, or none with so many words.
pub fn unknown_subcommand(command: &str, verb: &[u8]) -> Error {
    let verb = echoed(verb);
    format!("ERR unknown subcommand or wrong number of arguments for '{command} {verb}'").into()
}

/// The options of `SCAN` and its like.
#[derive(Debug)]
pub struct PageOptions {
    /// `MATCH`, unless it matches everything.
    pub pattern: Option<Bytes>,
    /// `COUNT`.
    pub count: usize,
    /// `TYPE`.
    pub type_name: Option<Bytes>,
    /// `NOVALUES`.
    pub no_values: bool,
}

impl PageOptions {
    /// `own_option` is the one that only this command has: `type` or `novalues`.
    pub fn parse(words: &[Bytes], own_option: Option<&str>) -> Result<Self, Error> {
        let mut options =
            Self { pattern: None, count: PAGE_KEYS_DEFAULT, type_name: None, no_values: false };
        let mut words = words.iter();
        while let Some(word) = words.next() {
            let mut operand = || words.next().cloned().ok_or(Error::Syntax);
            if is(word, "match") {
                let pattern = operand()?;
                check_pattern(&pattern)?;
                options.pattern = Some(pattern).filter(|pattern| pattern != "*");
            } else if is(word, "count") {
                let count = usize::try_from(integer(&operand()?)?).ok().filter(|&count| count > 0);
                options.count = count.ok_or(Error::Syntax)?;
            } else if own_option.is_none_or(|own| !is(word, own)) {
                return Err(Error::Syntax);
            } else if own_option == Some("type") {
                options.type_name = Some(operand()?);
            } else {
                options.no_values = true;
            }
        }
        Ok(options)
    }
}
