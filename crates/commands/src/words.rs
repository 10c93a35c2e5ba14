//! Reading a command's words as Redis does.

use std::str::FromStr;

use bytes::Bytes;

use crate::error::Error;
use crate::limits::PATTERN_BYTES_MAX;
use crate::numbers::parse_integer;

/// How much of a client's word an error repeats, as in Redis.
pub const ECHOED_BYTES_MAX: usize = 128;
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
        return Err(format!("ERR a pattern may take at most {PATTERN_BYTES_MAX} bytes").into());
    }
    Ok(())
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

/// The options of `SCAN`, `HSCAN` and `SSCAN`.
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
