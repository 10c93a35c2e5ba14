//! `CONFIG` and `SLOWLOG`.
//!
//! Huddle is configured on its command line and with `HUDDLE.ADMIN`. `CONFIG` only describes it
//! in Redis's terms, so `CONFIG SET` refuses anything that would promise other behaviour.
//! Only the slow log's settings can be changed, and those in `service`.

use bytes::Bytes;
use huddle_commands::words::{check_pattern, echoed, integer, is, unknown_subcommand};
use huddle_commands::{Error, glob_matches};
use huddle_wire::limits::VALUE_BYTES_MAX;
use huddle_wire::service::Change;

use super::service;

/// Redis's names for how Huddle behaves.
const SETTINGS: [(&str, &str); 7] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "16"),
    ("replica-read-only", "yes"),
    ("save", ""),
    ("slave-read-only", "yes"),
    ("timeout", "0"),
];

/// Settings that only choose how Redis lays a value out in memory, which changes no reply. They can
/// be set, to no effect, because Redis's test suite needs that.
const LAYOUT_PATTERNS: [&str; 6] =
    ["hash-max-*", "set-max-*", "zset-max-*", "list-*", "hll-*", "sanitize-dump-payload"];

/// As in Redis.
const SLOW_LOG_COUNT_DEFAULT: usize = 10;
/// Derived: the slow log then takes at most 64 MB.
const SLOW_LOG_LENGTH_MAX: i64 = 10_000;

/// A name in Redis's terms, and its value.
type Setting = (&'static str, String);

/// One `CONFIG`.
#[derive(Debug)]
pub enum ConfigRequest {
    /// These are the settings that it asks for.
    Get(Vec<Setting>),
    /// These are all that it would change: in the gateway, and in the cluster.
    Set(Vec<(SlowLogSetting, i64)>, Vec<Change>),
}

/// What may be changed.
#[derive(Clone, Copy, Debug)]
pub enum SlowLogSetting {
    /// In microseconds. A negative one turns the log off.
    Threshold,
    /// The most entries.
    Length,
}

/// One `SLOWLOG`.
#[derive(Debug)]
#[allow(missing_docs, reason = "each is named after its subcommand")]
pub enum SlowLogRequest {
    /// With the most entries to give.
    Get(usize),
    Length,
    Reset,
    Help,
}

impl ConfigRequest {
    /// There must be a word. `own` are the settings that differ from one gateway to another.
    pub fn parse(words: &[Bytes], own: Vec<Setting>) -> Result<Self, Error> {
        let mut settings = Vec::from(SETTINGS.map(|(name, value)| (name, value.to_owned())));
        settings.push(("proto-max-bulk-len", VALUE_BYTES_MAX.to_string()));
        settings.extend(own);
        match words {
            [verb] if is(verb, "get") => Err(Error::wrong_arity("config|get")),
            [verb, patterns @ ..] if is(verb, "get") => {
                check_pattern(&patterns.concat())?;
                let patterns: Vec<_> = patterns.iter().map(|it| it.to_ascii_lowercase()).collect();
                settings.retain(|(name, _)| {
                    patterns.iter().any(|it| glob_matches(it, name.as_bytes()))
                });
                Ok(Self::Get(settings))
            }
            [verb, pairs @ ..] if is(verb, "set") => {
                let (pairs @ [_, ..], []) = pairs.as_chunks() else {
                    return Err(Error::wrong_arity("config|set"));
                };
                let (mut own, mut shared) = (Vec::new(), Vec::new());
                for [name, value] in pairs {
                    match service::change(name, value) {
                        Some(change) => shared.push(change?),
                        None => own.extend(change(name, value, &settings)?),
                    }
                }
                Ok(Self::Set(own, shared))
            }
            _ => Err(unknown_subcommand("CONFIG", &words[0])),
        }
    }
}

/// None if it has no effect.
fn change(
    name: &[u8],
    value: &[u8],
    settings: &[Setting],
) -> Result<Option<(SlowLogSetting, i64)>, Error> {
    use SlowLogSetting::{Length, Threshold};
    let ranges = [(Threshold, -1..=i64::MAX), (Length, 0..=SLOW_LOG_LENGTH_MAX)];
    if let Some((setting, range)) = ranges.into_iter().find(|(it, _)| is(name, it.name())) {
        let (name, least, most) = (setting.name(), range.start(), range.end());
        return match integer(value) {
            Ok(value) if range.contains(&value) => Ok(Some((setting, value))),
            _ => {
                Err(format!("ERR CONFIG SET failed: '{name}' must be from {least} to {most}")
                    .into())
            }
        };
    }
    let is_so_already = settings.iter().any(|setting| is(name, setting.0) && is(value, &setting.1));
    if is_so_already || LAYOUT_PATTERNS.iter().any(|layout| glob_matches(layout.as_bytes(), name)) {
        return Ok(None);
    }
    Err(format!("ERR CONFIG SET failed: Huddle can't change '{}'", echoed(name)).into())
}

impl SlowLogSetting {
    /// As in Redis.
    pub fn name(self) -> &'static str {
        match self {
            Self::Threshold => "slowlog-log-slower-than",
            Self::Length => "slowlog-max-len",
        }
    }
}

impl SlowLogRequest {
    /// There must be a word.
    pub fn parse(words: &[Bytes]) -> Result<Self, Error> {
        Ok(match words {
            [verb] if is(verb, "get") => Self::Get(SLOW_LOG_COUNT_DEFAULT),
            [verb, count] if is(verb, "get") => match integer(count) {
                Ok(count @ -1..) => Self::Get(count.try_into().unwrap_or(usize::MAX)),
                _ => return Err("ERR count should be greater than or equal to -1".into()),
            },
            [verb] if is(verb, "len") => Self::Length,
            [verb] if is(verb, "reset") => Self::Reset,
            [verb] if is(verb, "help") => Self::Help,
            _ => return Err(unknown_subcommand("SLOWLOG", &words[0])),
        })
    }
}
