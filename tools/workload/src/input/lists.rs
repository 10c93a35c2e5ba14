//! Splits a field that lists a query's keys, as in `a b`, `a|b`, `["a", "b"]` or `{a,b}`.
//!
//! Invariant: one character separates all lists of a file, apart from quotes and padding. If two
//! could, either may be a part of the keys, and the user must say which.

use super::{LineError, printable, shapes};

/// Beside white space.
const MARKS: &[u8] = b",;|";

pub struct Lists {
    given: Option<u8>,
    /// The one that has been met in bare lists, and in those with brackets.
    met: [Option<u8>; 2],
}

impl Lists {
    pub fn new(given: Option<u8>) -> Self {
        Self { given, met: [None; 2] }
    }

    pub fn split<'a>(&mut self, field: &'a [u8]) -> Result<Vec<&'a [u8]>, LineError> {
        let (field, mut keys) = (field.trim_ascii(), Vec::new());
        let inner = inside_brackets(field);
        let mut rest = inner.unwrap_or(field).trim_ascii();
        let odd = || LineError::OddList(printable(field));
        while !rest.is_empty() {
            let length = match rest[0] {
                b'"' | b'\'' => {
                    let length = quoted_length(rest).ok_or_else(odd)?;
                    keys.push(&rest[1..length - 1]);
                    length
                }
                _ => {
                    let length = rest.iter().position(|&it| self.is_mark(it)).unwrap_or(rest.len());
                    let key = rest[..length].trim_ascii();
                    if self.given.is_none() && (key.contains(&b'"') || !shapes::is_balanced(key)) {
                        return Err(odd());
                    }
                    if self.given.is_none() && shapes::has_hard_space(key) {
                        return Err(LineError::HardSpace(printable(key)));
                    }
                    keys.extend(Some(key).filter(|it| !shapes::is_null(it)));
                    length
                }
            };
            let is_gap = |byte: &&u8| byte.is_ascii_whitespace() || self.is_mark(**byte);
            let gap;
            (gap, rest) = rest[length..].split_at(rest[length..].iter().take_while(is_gap).count());
            if gap.is_empty() && !rest.is_empty() {
                return Err(odd());
            }
            self.note(gap, inner.is_some())?;
        }
        Ok(keys)
    }

    fn is_mark(&self, byte: u8) -> bool {
        self.given.map_or(MARKS.contains(&byte) || byte.is_ascii_whitespace(), |it| it == byte)
    }

    /// White space beside another mark is only padding.
    fn note(&mut self, gap: &[u8], has_brackets: bool) -> Result<(), LineError> {
        let marks = match gap.trim_ascii() {
            _ if self.given.is_some() => &[],
            [] => gap.get(..1).map_or(&[][..], |it| if it == b"\n" { b" " } else { it }),
            marks => marks,
        };
        for &mark in marks {
            let met = *self.met[usize::from(has_brackets)].get_or_insert(mark);
            if met != mark {
                return Err(LineError::TwoMarks(met.into(), mark.into()));
            }
        }
        Ok(())
    }
}

/// Whether it could be a list of two keys or more.
pub fn may_be_several(field: &[u8]) -> bool {
    !Lists::new(None).split(field).is_ok_and(|keys| keys.len() < 2)
}

/// What is between the brackets of `[a, b]` or PostgreSQL's `{a,b}`, but not of the tagged keys `{a}:1 2:{a}`.
fn inside_brackets(list: &[u8]) -> Option<&[u8]> {
    let ([b'[', inner @ .., b']'] | [b'{', inner @ .., b'}'] | [b'(', inner @ .., b')']) = list
    else {
        return None;
    };
    let has_quotes = inner.iter().any(|it| b"\"'".contains(it));
    (has_quotes || shapes::is_balanced(inner)).then_some(inner)
}

/// With both quotes. One inside is doubled, or has a backslash.
fn quoted_length(text: &[u8]) -> Option<usize> {
    let (quote, mut place) = (text[0], 1);
    loop {
        place += match text.get(place..)? {
            [b'\\', _, ..] => 2,
            [one, next, ..] if [*one, *next] == [quote; 2] => 2,
            [one, ..] if *one == quote => return Some(place + 1),
            _ => 1,
        };
    }
}
