//! Reads the keys of a Redis, from version 4 on.
//!
//! Each page of a scan takes three steps: the keys' types, their sizes, and then the values of those
//! that may fit. So a huge value is never asked for, and Redis never has to buffer many large ones.
//! A key whose type changes between two steps goes through them again.

use std::fmt::{self, Display};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::dump::can_be_stored;
use huddle_commands::type_named;
use huddle_launch::{convert, error_code};
use huddle_wire::dump::Entry;
use huddle_wire::item::{Contents, Item, Kind, Score};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::{ELEMENTS_MAX, KEY_BYTES_MAX, VALUE_BYTES_MAX};
use redis::{Cmd, Value, cmd};

use super::address::Address;
use super::identity::{Identity, await_catching_up};
use super::kept_alive::KeptAlive;
use super::memory::Memory;
use super::recent_keys::RecentKeys;
use crate::clock::Clock;

/// The keys asked of each `SCAN`. Guessed: about a millisecond of Redis's time.
const SCAN_KEYS: usize = 1000;
/// A Redis with more databases isn't imported whole. Guessed.
const DATABASES_MAX: usize = 1 << 16;
/// The values asked for in one pipeline weigh up to about this much. Guessed.
const PIPELINE_BYTES_MAX: u64 = 4 << 20;
/// Redis evicts keys to buffer replies, so they take only this part of its room. Guessed: dozens of
/// connections may read at once.
const PIPELINES_PER_ROOM: u64 = 128;
/// Derived: half of the buffer that Redis gives every client anyway.
const PIPELINE_BYTES_MIN: u64 = 8 << 10;
/// A collection that takes more of Redis's memory can't fit. Derived: over 200 bytes for each element.
const HASH_MEMORY_BYTES_MAX: usize = 256 << 20;
/// What a field is taken to weigh, if Redis refuses `MEMORY USAGE`. Guessed.
const FIELD_BYTES_ASSUMED: usize = 1024;
/// How often one key may change under us before the import fails. Guessed.
const CHANGES_MAX: usize = 100;
/// A time to live that falls by more than this while its value is read has been changed. Guessed.
const READING_MILLIS_MAX: i64 = 50;

/// What a scan makes of one key.
pub enum Found {
    Entry(Entry),
    Skipped(Bytes, Skip),
    /// Its slot has gone to another node of the cluster, or is on its way.
    Elsewhere(Bytes),
}

impl Found {
    pub fn key(&self) -> &Bytes {
        let (Self::Entry(Entry { key, .. }) | Self::Skipped(key, _) | Self::Elsewhere(key)) = self;
        key
    }
}

/// Why Huddle can't hold a key.
pub enum Skip {
    Type(String),
    KeyTooLong,
    ValueTooLong,
    DatabaseAbove15,
    /// A field of the hash has an expiry of its own. A copy of it would live for ever.
    FieldExpiry,
}

/// A value, which may be an error reply, and its expiry.
type Reading = (Value, i64);

type Visit<'a> = &'a mut dyn FnMut(Found) -> anyhow::Result<()>;

/// A string, a hash or a set whose value is still to be read.
struct Wanted {
    key: Bytes,
    kind: Kind,
    /// Its bytes, or at first a hash's fields or a set's members.
    size: usize,
}

pub struct Source {
    connection: KeptAlive,
    address: Address,
    /// `PEXPIRETIME` is exact, but came with Redis 7.
    has_expiry_times: bool,
    /// Single fields can expire from Redis 7.4.
    has_field_expiries: bool,
    /// A Redis that is over its `maxmemory` answers reads, but not inside `MULTI`.
    is_full: bool,
}

impl Source {
    pub fn connect(address: &Address) -> anyhow::Result<Self> {
        let connection = KeptAlive::new(address.connect()?);
        let probes = [on_key("PEXPIRETIME", b""), field_expiries(b"", &[Default::default()])];
        let [expiry_time, field_expiry] =
            connection.pipeline(probes)?.try_into().expect("each command has a reply");
        Ok(Self {
            connection,
            address: address.clone(),
            has_expiry_times: is_allowed(expiry_time),
            has_field_expiries: error_code(&field_expiry) != Some("ERR"),
            is_full: false,
        })
    }

    pub fn identity(&self) -> anyhow::Result<Identity> {
        Identity::ask(&self.connection).with_context(|| self.address.refusal())
    }

    /// The same, once it is shown to have all the keys that it should: a replica may lack some.
    pub fn establish(&self) -> anyhow::Result<Identity> {
        let identity = self.identity()?;
        identity.is_replica.then(|| await_catching_up(&self.address)).transpose()?;
        Ok(identity)
    }

    pub fn has_expiry_times(&self) -> bool {
        self.has_expiry_times
    }

    pub fn connection(&self) -> &KeptAlive {
        &self.connection
    }

    /// The databases to copy, each with its number of keys. It tries each number in turn, which
    /// needs no right but those that copying does.
    pub fn databases(&mut self, only: Option<usize>) -> anyhow::Result<Vec<(usize, u64)>> {
        let first = only.unwrap_or(0);
        self.select(first)?;
        let mut all = vec![(first, self.connection.call(&cmd("DBSIZE"))?)];
        for number in (1..).take_while(|_| only.is_none()) {
            ensure!(number <= DATABASES_MAX, "its databases have no end: name one in the URL");
            let commands = [cmd("SELECT").arg(number).to_owned(), cmd("DBSIZE")];
            let [selected, keys] =
                self.connection.pipeline(commands)?.try_into().expect("each command has a reply");
            // A lack of rights has another code, and must fail the import.
            if error_code(&selected) == Some("ERR") {
                break;
            }
            convert::<()>(selected).with_context(|| format!("can't select database {number}"))?;
            all.push((number, convert(keys)?));
        }
        // After a refused `SELECT`, another Huddle answers nothing until the next.
        self.select(first)?;
        all.retain(|&(_, keys)| keys > 0);
        Ok(all)
    }

    /// Visits every key that exists throughout, once.
    pub fn scan(
        &mut self,
        number: usize,
        mut clock: impl FnMut() -> anyhow::Result<Clock>,
        visit: Visit,
    ) -> anyhow::Result<()> {
        let (mut cursor, mut recent) = (0, RecentKeys::default());
        loop {
            let mut keys;
            (cursor, keys) = self.list(number, cursor)?;
            keys.retain(|key| recent.insert(key));
            self.read(number, keys, clock()?, visit)?;
            if cursor == 0 {
                return Ok(());
            }
        }
    }

    /// One step of a `SCAN`.
    pub fn list(&mut self, number: usize, cursor: u64) -> anyhow::Result<(u64, Vec<Bytes>)> {
        self.select(number)?;
        let (cursor, keys): (_, Vec<Vec<u8>>) =
            self.connection.call(cmd("SCAN").arg(cursor).arg("COUNT").arg(SCAN_KEYS))?;
        Ok((cursor, keys.into_iter().map(Bytes::from).collect()))
    }

    /// Selects a database, and visits those of the keys that exist. If any has an expiry, Redis must
    /// agree with the cluster's `clock`.
    pub fn read(
        &mut self,
        number: usize,
        keys: Vec<Bytes>,
        clock: Clock,
        visit: Visit,
    ) -> anyhow::Result<()> {
        self.select(number)?;
        if let Some(database) = Database::new(number) {
            return self.read_page(database, keys, clock, visit);
        }
        let skip = |key| Found::Skipped(key, Skip::DatabaseAbove15);
        let existing = self.learn_types(keys, &mut |found| match found {
            Found::Skipped(key, _) => visit(skip(key)),
            other => visit(other),
        })?;
        existing.into_iter().try_for_each(|it| visit(skip(it.key)))
    }

    pub fn select(&mut self, number: usize) -> anyhow::Result<()> {
        let selected = self.connection.call::<()>(cmd("SELECT").arg(number));
        selected.with_context(|| format!("can't select database {number}"))
    }

    fn read_page(
        &mut self,
        database: Database,
        mut keys: Vec<Bytes>,
        clock: Clock,
        visit: Visit,
    ) -> anyhow::Result<()> {
        let room_bytes = Memory::ask(&self.connection)?
            .map_or(0, |it| if it.is_of_huddle { u64::MAX } else { it.room_bytes });
        let bytes_max =
            (room_bytes / PIPELINES_PER_ROOM).clamp(PIPELINE_BYTES_MIN, PIPELINE_BYTES_MAX);
        for _ in 0..CHANGES_MAX {
            let typed = self.learn_types(std::mem::take(&mut keys), visit)?;
            let mut wanted = self.learn_sizes(typed, visit)?;
            while !wanted.is_empty() {
                let mut bytes = 0;
                let is_full = |it: &Wanted| {
                    bytes += it.size as u64;
                    bytes > bytes_max
                };
                let count = wanted.iter().position(is_full).unwrap_or(wanted.len()).max(1);
                let some = wanted.drain(..count).collect();
                keys.extend(self.read_values(database, some, clock, visit)?);
            }
            if keys.is_empty() {
                return Ok(());
            }
        }
        bail!("the type, the expiry or a field of \"{}\" keeps changing", keys[0].escape_ascii())
    }

    fn learn_types(&mut self, keys: Vec<Bytes>, visit: Visit) -> anyhow::Result<Vec<Wanted>> {
        let types = self.connection.pipeline(keys.iter().map(|key| on_key("TYPE", key)))?;
        let mut wanted = Vec::new();
        for (key, reply) in keys.into_iter().zip(types) {
            if is_elsewhere(&reply) {
                visit(Found::Elsewhere(key))?;
                continue;
            }
            match convert::<String>(reply)?.as_str() {
                "none" => {}
                _ if key.len() > KEY_BYTES_MAX => visit(Found::Skipped(key, Skip::KeyTooLong))?,
                name => match type_named(name.as_bytes()) {
                    Some(kind) => wanted.push(Wanted { key, kind, size: 0 }),
                    None => visit(Found::Skipped(key, Skip::Type(name.to_owned())))?,
                },
            }
        }
        Ok(wanted)
    }

    /// Leaves out those that certainly don't fit. A reply that is an error tells nothing.
    fn learn_sizes(&mut self, mut all: Vec<Wanted>, visit: Visit) -> anyhow::Result<Vec<Wanted>> {
        let length = |it: &Wanted| on_key(commands_for(it.kind).0, &it.key);
        let lengths = self.connection.pipeline(all.iter().map(length))?;
        all.iter_mut().zip(lengths).for_each(|(it, reply)| it.size = convert(reply).unwrap_or(0));

        // Redis walks a whole hash to weigh it, so only those of few enough fields are weighed.
        let is_weighed = |it: &Wanted| it.kind != Kind::String && it.size <= ELEMENTS_MAX;
        let weigh = |it: &Wanted| {
            cmd("MEMORY").arg("USAGE").arg(&it.key[..]).arg("SAMPLES").arg(0).to_owned()
        };
        let commands = all.iter().filter(|it| is_weighed(it)).map(weigh);
        let mut weights = self.connection.pipeline(commands)?.into_iter();
        let mut wanted = Vec::new();
        for mut one in all {
            let mut fits = one.kind == Kind::String && one.size <= VALUE_BYTES_MAX;
            if is_weighed(&one) {
                let weight = weights.next().and_then(|reply| convert::<usize>(reply).ok());
                fits = weight.is_none_or(|bytes| bytes <= HASH_MEMORY_BYTES_MAX);
                one.size = weight.unwrap_or(one.size * FIELD_BYTES_ASSUMED);
            }
            match fits {
                true => wanted.push(one),
                false => visit(Found::Skipped(one.key, Skip::ValueTooLong))?,
            }
        }
        Ok(wanted)
    }

    /// Reads each value together with its expiry, and returns the keys that changed meanwhile.
    fn read_values(
        &mut self,
        database: Database,
        wanted: Vec<Wanted>,
        clock: Clock,
        visit: Visit,
    ) -> anyhow::Result<Vec<Bytes>> {
        let expiries_from = if self.has_expiry_times { UnixMillis(0) } else { clock.latest() };
        let readings = match self.is_full {
            false => self.read_in_transactions(&wanted)?,
            true => self.read_between_expiries(&wanted)?,
        };
        let expiries = wanted.iter().zip(&readings).filter_map(|it| Some((it.1.as_ref()?.1, it.0)));
        if let (true, Some((0.., last))) = (self.has_expiry_times, expiries.max_by_key(|it| it.0)) {
            clock.check(|| self.time_by(&last.key))?;
        }
        let (mut changed, mut hashes) = (Vec::new(), Vec::new());
        for (Wanted { key, kind, .. }, reading) in wanted.into_iter().zip(readings) {
            let is_same_type = |(value, _): &Reading| error_code(value) != Some("WRONGTYPE");
            let Some((value, expiry)) = reading.filter(is_same_type) else {
                changed.push(key);
                continue;
            };
            if let Some(contents) = contents(kind, value)? {
                let expires_at = (expiry >= 0).then(|| expiries_from.plus(expiry));
                let entry = Entry { database, key, item: Item { contents, expires_at } };
                visit(match can_be_stored(&entry) {
                    true if expiry < -1 => continue, // It expired between the two commands.
                    true if kind == Kind::Hash && self.has_field_expiries => {
                        hashes.push(entry);
                        continue;
                    }
                    true => Found::Entry(entry),
                    false => Found::Skipped(entry.key, Skip::ValueTooLong),
                })?;
            }
        }
        changed.extend(self.check_field_expiries(hashes, visit)?);
        Ok(changed)
    }

    /// Redis's time, as a key's expiry shows it, since a user who may only read is refused `TIME`.
    fn time_by(&self, key: &[u8]) -> anyhow::Result<Option<UnixMillis>> {
        let commands = ["PEXPIRETIME", "PTTL", "PEXPIRETIME"].map(|name| on_key(name, key));
        Ok(match self.connection.pipeline(commands)?[..] {
            [Value::Int(at), Value::Int(left @ 1..), Value::Int(again)] if at == again => {
                Some(UnixMillis(at - left))
            }
            _ => None,
        })
    }

    /// Skips the hashes in which a field has an expiry. It returns the keys of those that have lost
    /// a field since they were read, for that may have had one.
    fn check_field_expiries(
        &mut self,
        hashes: Vec<Entry>,
        visit: Visit,
    ) -> anyhow::Result<Vec<Bytes>> {
        let command = |entry: &Entry| match &entry.item.contents {
            Contents::Hash(pairs) => field_expiries(&entry.key, pairs),
            _ => unreachable!("it is a hash"),
        };
        let replies = self.connection.pipeline(hashes.iter().map(command))?;
        let mut changed = Vec::new();
        for (entry, reply) in hashes.into_iter().zip(replies) {
            let expiries: Vec<i64> = match error_code(&reply) {
                Some("WRONGTYPE") => Vec::new(),
                _ if is_elsewhere(&reply) => Vec::new(),
                _ => convert(reply)?,
            };
            if expiries.iter().any(|&it| it >= 0) {
                visit(Found::Skipped(entry.key, Skip::FieldExpiry))?;
            } else if expiries.iter().min() == Some(&-1) {
                visit(Found::Entry(entry))?;
            } else {
                changed.push(entry.key);
            }
        }
        Ok(changed)
    }

    /// A key has no reading if Redis was too full to run its transaction.
    fn read_in_transactions(&mut self, wanted: &[Wanted]) -> anyhow::Result<Vec<Option<Reading>>> {
        let has_times = self.has_expiry_times;
        let commands = |it: &Wanted| [cmd("MULTI"), it.value(), it.expiry(has_times), cmd("EXEC")];
        let mut replies = self.connection.pipeline(wanted.iter().flat_map(commands))?.into_iter();
        let mut readings = Vec::new();
        while let [Some(begun), Some(value), Some(expiry), Some(results)] =
            std::array::from_fn(|_| replies.next())
        {
            if [&value, &expiry].map(error_code).contains(&Some("OOM")) {
                self.is_full = true;
                readings.push(None);
            } else if [&value, &expiry, &results].into_iter().any(is_elsewhere) {
                readings.push(None);
            } else {
                [begun, value, expiry].into_iter().try_for_each(convert::<()>)?;
                readings.push(Some(results_of(results)?));
            }
        }
        Ok(readings)
    }

    /// Reads the expiry before and after the value. A key has no reading if the two differ.
    fn read_between_expiries(&mut self, wanted: &[Wanted]) -> anyhow::Result<Vec<Option<Reading>>> {
        let has_times = self.has_expiry_times;
        let commands = |it: &Wanted| [it.expiry(has_times), it.value(), it.expiry(has_times)];
        let mut replies = self.connection.pipeline(wanted.iter().flat_map(commands))?.into_iter();
        let mut readings = Vec::new();
        while let [Some(before), Some(value), Some(after)] = std::array::from_fn(|_| replies.next())
        {
            if [&before, &value, &after].into_iter().any(is_elsewhere) {
                readings.push(None);
                continue;
            }
            let (before, after): (i64, i64) = (convert(before)?, convert(after)?);
            let elapsed_max = if has_times || after < 0 { 0 } else { READING_MILLIS_MAX };
            readings.push((0..=elapsed_max).contains(&(before - after)).then_some((value, before)));
        }
        Ok(readings)
    }
}

impl Wanted {
    fn value(&self) -> Cmd {
        let (_, name, words) = commands_for(self.kind);
        on_key(name, &self.key).arg(words).to_owned()
    }

    fn expiry(&self, has_expiry_times: bool) -> Cmd {
        on_key(if has_expiry_times { "PEXPIRETIME" } else { "PTTL" }, &self.key)
    }
}

/// Whether a reply shows that the user may give that command, if not for that key.
fn is_allowed(reply: Value) -> bool {
    match error_code(&reply) {
        Some("NOPERM") => convert::<()>(reply).is_err_and(|it| !it.to_string().contains("to run")),
        code => code != Some("ERR"),
    }
}

fn is_elsewhere(reply: &Value) -> bool {
    matches!(error_code(reply), Some("MOVED" | "ASK" | "TRYAGAIN"))
}

fn on_key(name: &str, key: &[u8]) -> Cmd {
    let mut command = cmd(name);
    command.arg(key);
    command
}

/// Its reply has -1 for a field without an expiry, and -2 for one that is gone.
fn field_expiries(key: &[u8], pairs: &[(Bytes, Bytes)]) -> Cmd {
    let mut command = on_key("HPEXPIRETIME", key);
    command.arg("FIELDS").arg(pairs.len());
    pairs.iter().for_each(|(field, _)| _ = command.arg(&field[..]));
    command
}

/// The command that gives an item's length, and the one that gives its value, with its words after the key.
fn commands_for(kind: Kind) -> (&'static str, &'static str, &'static [&'static str]) {
    match kind {
        Kind::String => ("STRLEN", "GET", &[]),
        Kind::Hash => ("HLEN", "HGETALL", &[]),
        Kind::Set => ("SCARD", "SMEMBERS", &[]),
        Kind::List => ("LLEN", "LRANGE", &["0", "-1"]),
        Kind::SortedSet => ("ZCARD", "ZRANGE", &["0", "-1", "WITHSCORES"]),
    }
}

fn results_of(reply: Value) -> anyhow::Result<Reading> {
    let Value::Array(results) = reply else {
        convert::<()>(reply)?;
        bail!("a transaction wasn't run");
    };
    let [value, expiry] = <[Value; 2]>::try_from(results).ok().context("a bad reply to EXEC")?;
    Ok((value, convert(expiry)?))
}

/// None if the key has gone.
fn contents(kind: Kind, reply: Value) -> anyhow::Result<Option<Contents>> {
    if kind == Kind::String {
        return Ok(convert::<Option<Vec<u8>>>(reply)?.map(|it| Contents::String(it.into())));
    }
    let mut parts = convert::<Vec<Vec<u8>>>(reply)?.into_iter().map(Bytes::from);
    if matches!(kind, Kind::Set | Kind::List) {
        let contents = if kind == Kind::Set { Contents::Set } else { Contents::List };
        return Ok((parts.len() > 0).then(|| contents(parts.collect())));
    }
    let pairs: Vec<_> = std::iter::from_fn(|| parts.next().zip(parts.next())).collect();
    if pairs.is_empty() || kind == Kind::Hash {
        return Ok((!pairs.is_empty()).then_some(Contents::Hash(pairs)));
    }
    let scored = |(member, score): (Bytes, Bytes)| {
        Some((member, Score::new(str::from_utf8(&score).ok()?.parse().ok()?)?))
    };
    let members = pairs.into_iter().map(scored).collect::<Option<_>>();
    Ok(Some(Contents::SortedSet(members.context("a score is no number")?)))
}

impl Display for Skip {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Type(name) => write!(output, "type_{name}"),
            Self::KeyTooLong => output.write_str("key_too_long"),
            Self::ValueTooLong => output.write_str("value_too_long"),
            Self::DatabaseAbove15 => output.write_str("database_above_15"),
            Self::FieldExpiry => output.write_str("field_expiry"),
        }
    }
}
