//! Just enough RESP2 to ask for values and to check them as they stream past.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use huddle_wire::limits::FRAME_BYTES_MAX;

use super::link::{Link, Reply};
use crate::checker::Flaw;
use crate::work::{Query, Writes};

/// One piece of a reply. An array's elements follow it as tokens of their own.
#[derive(Debug, PartialEq, Eq)]
pub enum Token<'a> {
    Simple(&'a [u8]),
    Error(&'a [u8]),
    Integer(u64),
    Bulk(Option<&'a [u8]>),
    Array(usize),
}

fn malformed() -> io::Error {
    io::Error::other("a malformed reply")
}

/// The first token and what follows it; none until all of the token is there.
pub fn next_token(input: &[u8]) -> io::Result<Option<(Token<'_>, &[u8])>> {
    let Some(line_end) = input.iter().position(|&byte| byte == b'\n') else {
        return if input.len() > FRAME_BYTES_MAX { Err(malformed()) } else { Ok(None) };
    };
    let rest = &input[line_end + 1..];
    let token = match &input[..line_end] {
        b"$-1\r" => Token::Bulk(None),
        [b'$', digits @ .., b'\r'] => {
            let length = Some(number(digits)? as usize).filter(|&it| it <= FRAME_BYTES_MAX);
            return match rest.split_at_checked(length.ok_or_else(malformed)?) {
                Some((value, [b'\r', b'\n', rest @ ..])) => {
                    Ok(Some((Token::Bulk(Some(value)), rest)))
                }
                Some((_, [_, _, ..])) => Err(malformed()),
                _ => Ok(None),
            };
        }
        [b'*', digits @ .., b'\r'] => Token::Array(number(digits)? as usize),
        [b':', digits @ .., b'\r'] => Token::Integer(number(digits)?),
        [b'+', text @ .., b'\r'] => Token::Simple(text),
        [b'-', text @ .., b'\r'] => Token::Error(text),
        _ => return Err(malformed()),
    };
    Ok(Some((token, rest)))
}

fn number(digits: &[u8]) -> io::Result<u64> {
    if !(1..=18).contains(&digits.len()) || !digits.iter().all(u8::is_ascii_digit) {
        return Err(malformed());
    }
    Ok(digits.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')))
}

fn put_header(output: &mut Vec<u8>, kind: u8, length: usize) {
    output.push(kind);
    output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    output.extend_from_slice(b"\r\n");
}

fn put_bulk(output: &mut Vec<u8>, bytes: &[u8]) {
    put_header(output, b'$', bytes.len());
    output.extend_from_slice(bytes);
    output.extend_from_slice(b"\r\n");
}

pub fn put_command<'a>(
    output: &mut Vec<u8>,
    name: &[u8],
    arguments: impl ExactSizeIterator<Item = &'a [u8]>,
) {
    put_header(output, b'*', 1 + arguments.len());
    put_bulk(output, name);
    arguments.for_each(|argument| put_bulk(output, argument));
}

/// Sends a whole query to a gateway, which also tells its fan-out.
pub fn fetch(link: &Link<Awaited>, query: Rc<Query>) {
    link.send(|output| {
        put_command(output, b"HUDDLE.FETCH", query.expected.iter().map(|expected| expected.key));
        Awaited::Values { positions: 0..query.expected.len(), query, next: Next::Pair }
    });
}

/// Sends part of a query as an `MGET`.
pub fn get_many(link: &Link<Awaited>, query: Rc<Query>, positions: Range<usize>) {
    link.send(|output| {
        put_command(output, b"MGET", query.expected[positions.clone()].iter().map(|it| it.key));
        Awaited::Values { query, positions, next: Next::Count }
    });
}

/// Sends some writes as a `SET` or an `MSET`.
pub fn set_many(link: &Link<Awaited>, writes: Rc<Writes>, positions: Range<usize>) {
    link.send(|output| {
        let count = positions.len();
        put_header(output, b'*', 1 + 2 * count);
        put_bulk(output, if count == 1 { b"SET" } else { b"MSET" });
        for draft in &writes.drafts[positions] {
            put_bulk(output, draft.key);
            put_header(output, b'$', writes.checker().value_bytes());
            writes.checker().append_value(draft, output);
            output.extend_from_slice(b"\r\n");
        }
        Awaited::Saved { writes, count }
    });
}

/// What the next token of a read's reply must be.
#[derive(Clone, Copy)]
pub enum Next {
    Pair,
    Fanout,
    Count,
    Value,
}

/// The reply that a command waits for.
pub enum Awaited {
    Values { query: Rc<Query>, positions: Range<usize>, next: Next },
    Saved { writes: Rc<Writes>, count: usize },
}

impl Awaited {
    /// Says whether that was the reply's last token.
    fn take(&mut self, token: Token<'_>) -> io::Result<bool> {
        match self {
            Self::Values { query, positions, next } => take_for_read(query, positions, next, token),
            Self::Saved { writes, count } => {
                match token {
                    Token::Simple(b"OK") => writes.confirm(*count),
                    Token::Error(text) => writes.show_error(&String::from_utf8_lossy(text)),
                    _ => return Err(malformed()),
                }
                Ok(true)
            }
        }
    }
}

fn take_for_read(
    query: &Query,
    positions: &mut Range<usize>,
    next: &mut Next,
    token: Token<'_>,
) -> io::Result<bool> {
    match (*next, token) {
        (Next::Value, Token::Bulk(value)) => {
            query.check(positions.start, value);
            positions.start += 1;
            return Ok(positions.start == positions.end);
        }
        (Next::Pair, Token::Array(2)) => *next = Next::Fanout,
        (Next::Fanout, Token::Integer(fanout)) => {
            query.fanout.set(fanout as u32);
            *next = Next::Count;
        }
        (Next::Count, Token::Array(count)) if count == positions.len() => *next = Next::Value,
        (Next::Pair | Next::Count, Token::Error(text)) => {
            if text.starts_with(b"MISSING") {
                query.reject(positions.start, Flaw::Absent);
            }
            query.show_error(&String::from_utf8_lossy(text));
            return Ok(true);
        }
        _ => {
            query.reject(positions.start, Flaw::Miscounted);
            return Err(malformed());
        }
    }
    Ok(false)
}

impl Reply for Awaited {
    fn consume(&mut self, input: &mut &[u8]) -> io::Result<bool> {
        while let Some((token, rest)) = next_token(input)? {
            *input = rest;
            if self.take(token)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
