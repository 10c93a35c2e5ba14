//! The commands that take keys of any type, or a whole database.

use bytes::Bytes;
use huddle_base::SeededSet;
use huddle_client::{Kind, Operation, Projection, ScanOptions};

use super::Refusal;
use super::words::{check_pattern, integer, is, number, syntax_error, unknown_subcommand};
use crate::reply_format::ReplyFormat;
use crate::resp::{Reply, Words};
use crate::scan_cursor;
use crate::step::{Access, Task};

/// Redis's default `COUNT`.
const PAGE_KEYS_DEFAULT: usize = 10;

/// The options of `SCAN`, `HSCAN` and `SSCAN`.
pub struct PageOptions {
    pub pattern: Option<Bytes>,
    pub count: usize,
    pub type_name: Option<Bytes>,
    pub no_values: bool,
}

/// `DEL key...`, and `UNLINK`.
pub fn delete(keys: Words) -> Result<Access, Refusal> {
    let mut seen = SeededSet::default();
    let distinct = keys.iter().filter(|&key| seen.insert(key));
    let operations = distinct.map(|key| (key.clone(), Operation::Delete)).collect();
    Ok(Access::Write { format: ReplyFormat::Sum, operations })
}

/// `MEMORY USAGE key [SAMPLES n]`
pub fn memory_usage(arguments: Words) -> Result<Access, Refusal> {
    match &arguments[..] {
        [verb, key] | [verb, key, _, _] if is(verb, "usage") => {
            let format = ReplyFormat::StoredBytes { key_bytes: key.len() };
            Ok(Access::read(format, [key.clone()].into(), Projection::Item))
        }
        _ => Err(unknown_subcommand("MEMORY", &arguments[0])),
    }
}

/// `KEYS pattern`
pub fn keys(mut arguments: Words) -> Result<Task, Refusal> {
    check_pattern(&arguments[0])?;
    Ok(Task::Keys(arguments.remove(0)))
}

/// `SCAN cursor [MATCH pattern] [COUNT n] [TYPE type]`
pub fn scan(arguments: Words) -> Result<Task, Refusal> {
    let cursor = scan_cursor::parse(&arguments[0]).map_or_else(|| cursor(&arguments[0]), Ok)?;
    let PageOptions { pattern, count, type_name, .. } =
        page_options(&arguments[1..], Some("type"))?;
    let kind = match type_name {
        None => None,
        Some(name) if is(&name, "string") => Some(Kind::String),
        Some(name) if is(&name, "hash") => Some(Kind::Hash),
        Some(name) if is(&name, "set") => Some(Kind::Set),
        Some(_) => return Ok(Task::ScanNothing),
    };
    Ok(Task::Scan { cursor, options: ScanOptions { pattern, count, kind } })
}

/// `FLUSHDB [SYNC | ASYNC]`, and `FLUSHALL`. Both ways, the reply waits until the keys are gone.
pub fn flush(arguments: &[Bytes], task: Task) -> Result<Task, Refusal> {
    match arguments {
        [] => Ok(task),
        [mode] if is(mode, "sync") || is(mode, "async") => Ok(task),
        _ => Err(syntax_error()),
    }
}

pub fn cursor(word: &[u8]) -> Result<u64, Refusal> {
    number(word).map_err(|_| "ERR invalid cursor".into())
}

/// `own_option` is the one that only this command has: `type` or `novalues`.
pub fn page_options(words: &[Bytes], own_option: Option<&str>) -> Result<PageOptions, Refusal> {
    let mut options =
        PageOptions { pattern: None, count: PAGE_KEYS_DEFAULT, type_name: None, no_values: false };
    let mut words = words.iter();
    while let Some(word) = words.next() {
        let mut operand = || words.next().cloned().ok_or_else(syntax_error);
        if is(word, "match") {
            let pattern = operand()?;
            check_pattern(&pattern)?;
            options.pattern = Some(pattern).filter(|pattern| pattern != "*");
        } else if is(word, "count") {
            let count = usize::try_from(integer(&operand()?)?).ok().filter(|&count| count > 0);
            options.count = count.ok_or_else(syntax_error)?;
        } else if own_option.is_none_or(|own| !is(word, own)) {
            return Err(syntax_error());
        } else if own_option == Some("type") {
            options.type_name = Some(operand()?);
        } else {
            options.no_values = true;
        }
    }
    Ok(options)
}

/// The last page of a scan, with nothing on it.
pub fn empty_page() -> Reply {
    Reply::Array(vec![Reply::bulk("0"), Reply::Array(Vec::new())])
}
