//! Reads the output of Redis's `MONITOR`: `1700000000.000123 [0 10.0.0.1:5000] "MGET" "a" "b"`.
//!
//! A gateway treats the reads that a connection sends together as one query. A capture doesn't say
//! which those were, so it is inferred: they are inside one `MULTI`, or they follow each other too
//! closely for a reply to have travelled in between. Commands that Huddle lacks are counted, named
//! and left out.

use std::collections::BTreeMap;
use std::io::BufRead;

use super::builder::Builder;
use super::{Input, LineError, TraceError, printable};
use crate::Item;

/// How many of the commands that were left out are named.
const NAMED_COMMANDS_MAX: usize = 8;

/// What a command does to the keys among its arguments.
enum Effect {
    ReadsFirst,
    ReadsAll,
    WritesFirst,
    /// Writes every key, with this many arguments for each.
    WritesEvery(usize),
    Begins,
    Ends,
    /// It names no item, and no placement changes its cost.
    Nothing,
    Unsupported,
}

fn effect(name: &str) -> Effect {
    match name {
        "GET" | "HGET" | "HMGET" | "HGETALL" | "HLEN" | "HEXISTS" | "HKEYS" | "HVALS"
        | "STRLEN" | "TYPE" | "TTL" | "PTTL" | "EXPIRETIME" | "PEXPIRETIME" => Effect::ReadsFirst,
        "MGET" | "EXISTS" => Effect::ReadsAll,
        "SET" | "SETEX" | "PSETEX" | "SETNX" | "GETEX" | "GETDEL" | "GETSET" | "HSET"
        | "HSETNX" | "HMSET" | "HDEL" | "HINCRBY" | "INCR" | "INCRBY" | "INCRBYFLOAT" | "DECR"
        | "DECRBY" | "EXPIRE" | "PEXPIRE" | "EXPIREAT" | "PEXPIREAT" | "PERSIST" => {
            Effect::WritesFirst
        }
        "DEL" | "UNLINK" => Effect::WritesEvery(1),
        "MSET" => Effect::WritesEvery(2),
        "MULTI" => Effect::Begins,
        "EXEC" | "DISCARD" | "RESET" => Effect::Ends,
        "PING" | "ECHO" | "SELECT" | "AUTH" | "HELLO" | "CLIENT" | "COMMAND" | "INFO" | "QUIT"
        | "SCAN" | "KEYS" | "DBSIZE" | "FLUSHDB" | "FLUSHALL" => Effect::Nothing,
        _ => Effect::Unsupported,
    }
}

struct Command<'a> {
    micros: u64,
    database: &'a str,
    client: &'a str,
    name: String,
    arguments: Vec<Vec<u8>>,
}

pub fn is_command(line: &[u8]) -> bool {
    parse(line).is_some()
}

fn parse(line: &[u8]) -> Option<Command<'_>> {
    let (head, quoted) = line.split_at(line.iter().position(|&byte| byte == b'"')?);
    // A capture made without `redis-cli` has the protocol's `+` before each line.
    let (time, source) = str::from_utf8(head).ok()?.trim_start_matches('+').split_once(" [")?;
    let (database, client) = source.trim_end().strip_suffix(']')?.split_once(' ')?;
    let micros = (time.parse::<f64>().ok()? * 1e6).round() as u64;
    let mut words = unquote(quoted)?.into_iter();
    let name = printable(&words.next()?).to_ascii_uppercase();
    Some(Command { micros, database, client, name, arguments: words.collect() })
}

/// Splits `"a" "b\x00"` into its words, undoing Redis's escapes.
fn unquote(text: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (mut words, mut bytes) = (Vec::new(), text.iter().copied());
    while let Some(opening) = bytes.find(|byte| !byte.is_ascii_whitespace()) {
        (opening == b'"').then_some(())?;
        let mut word = Vec::new();
        loop {
            match bytes.next()? {
                b'"' => break,
                b'\\' => word.push(unescape(&mut bytes)?),
                byte => word.push(byte),
            }
        }
        words.push(word);
    }
    Some(words)
}

fn unescape(bytes: &mut impl Iterator<Item = u8>) -> Option<u8> {
    Some(match bytes.next()? {
        b'x' => {
            u8::from_str_radix(str::from_utf8(&[bytes.next()?, bytes.next()?]).ok()?, 16).ok()?
        }
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'a' => 7,
        b'b' => 8,
        byte => byte,
    })
}

/// The reads of one connection that may yet be joined by more.
#[derive(Default)]
struct OpenQuery {
    items: Vec<Item>,
    commands: usize,
    last_micros: u64,
    in_transaction: bool,
}

#[derive(Default)]
struct Capture {
    builder: Builder,
    open: BTreeMap<String, OpenQuery>,
    commands: usize,
    joined_commands: usize,
    joined_queries: usize,
    left_out: BTreeMap<String, usize>,
    first_micros: Option<u64>,
    last_micros: u64,
}

pub fn read(input: impl BufRead, gap_micros: u64) -> Result<Input, TraceError> {
    let mut capture = Capture::default();
    let mut lines = input.split(b'\n').zip(1..).peekable();
    while let Some((text, line)) = lines.next() {
        let text = text?;
        let text = text.trim_ascii();
        let outcome = match parse(text) {
            Some(command) => capture.add(&command, gap_micros),
            // Before the first command comes `OK`, and perhaps a warning. A capture is ended by
            // interrupting it, which may cut its last line.
            None if text.is_empty() || text == b"OK" || lines.peek().is_none() => Ok(()),
            None if capture.commands == 0 => Ok(()),
            None => Err(LineError::NotMonitor(printable(text))),
        };
        outcome.map_err(|problem| TraceError::Line { line, problem })?;
    }
    Ok(capture.finish(gap_micros))
}

impl Capture {
    fn add(&mut self, command: &Command<'_>, gap_micros: u64) -> Result<(), LineError> {
        self.commands += 1;
        self.first_micros.get_or_insert(command.micros);
        self.last_micros = command.micros;
        self.close_queries(|query| {
            !query.in_transaction && command.micros.abs_diff(query.last_micros) > gap_micros
        });
        if command.client == "lua" {
            *self.left_out.entry("commands of scripts".into()).or_default() += 1;
            return Ok(());
        }
        let query = self.open.entry(command.client.into()).or_default();
        query.last_micros = command.micros;
        let (first, all) = (command.arguments.iter().take(1), command.arguments.iter());
        let (is_read, keys): (bool, Vec<_>) = match effect(&command.name) {
            Effect::ReadsFirst => (true, first.collect()),
            Effect::ReadsAll => (true, all.collect()),
            Effect::WritesFirst => (false, first.collect()),
            Effect::WritesEvery(step) => (false, all.step_by(step).collect()),
            edge @ (Effect::Begins | Effect::Ends) => {
                query.in_transaction = matches!(edge, Effect::Begins);
                return Ok(());
            }
            Effect::Nothing => return Ok(()),
            Effect::Unsupported => {
                *self.left_out.entry(command.name.clone()).or_default() += 1;
                return Ok(());
            }
        };
        query.commands += usize::from(is_read);
        for key in keys {
            let item = match command.database {
                "0" => self.builder.item(key)?,
                other => self.builder.item(&[b"db", other.as_bytes(), b":", key].concat())?,
            };
            if is_read { query.items.push(item) } else { self.builder.write(item) }
        }
        Ok(())
    }

    fn close_queries(&mut self, has_ended: impl Fn(&OpenQuery) -> bool) {
        let ended = self.open.extract_if(.., |_, query| has_ended(query));
        let mut ended: Vec<_> = ended.map(|(_, query)| query).collect();
        ended.sort_by_key(|query| query.last_micros);
        for query in ended {
            if query.commands > 1 {
                self.joined_commands += query.commands;
                self.joined_queries += 1;
            }
            self.builder.query(query.items);
        }
    }

    fn finish(mut self, gap_micros: u64) -> Input {
        self.close_queries(|_| true);
        let trace = self.builder.finish();
        let micros = self.last_micros.saturating_sub(self.first_micros.unwrap_or(0)).max(1);
        let seconds = micros as f64 / 1e6;
        let mut understood_as = format!(
            "a Redis MONITOR capture of {} commands in {seconds:.1} s ({:.0} queries a second). \
             {} reads that were in a MULTI, or pipelined (at most {gap_micros} µs apart on one \
             connection), make {} of the queries",
            self.commands,
            trace.query_count() as f64 / seconds,
            self.joined_commands,
            self.joined_queries,
        );
        let mut left_out: Vec<_> = self.left_out.into_iter().collect();
        left_out.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let named = left_out.iter().take(NAMED_COMMANDS_MAX);
        let named: Vec<_> = named.map(|(name, count)| format!("{count} {name}")).collect();
        if !named.is_empty() {
            let more = if left_out.len() > named.len() { " and others" } else { "" };
            understood_as +=
                &format!(". Left out, as Huddle lacks them: {}{more}", named.join(", "));
        }
        Input { trace, understood_as }
    }
}
