//! `CONFIG GET` and `CONFIG SET`.
//!
//! Huddle is configured on its command line and with `HUDDLE.ADMIN`. These commands only describe it
//! in Redis's terms, so `CONFIG SET` refuses anything that would promise other behaviour.
//! Only the slow log's settings can be changed.

use bytes::Bytes;
use huddle_commands::words::{check_pattern, echoed, is, unknown_subcommand};
use huddle_commands::{Error, Reply, glob_matches};
use huddle_redis::Right;
use huddle_redis::resp::map;
use huddle_wire::limits::VALUE_BYTES_MAX;

use crate::gateway::Gateway;
use crate::records::SlowLog;

/// Redis's names for how Huddle behaves.
const SETTINGS: [(&str, &str); 10] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "16"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("notify-keyspace-events", ""),
    ("replica-read-only", "yes"),
    ("save", ""),
    ("slave-read-only", "yes"),
    ("timeout", "0"),
];

/// Settings that only choose how Redis lays a value out in memory, which changes no reply. They can
/// be set, to no effect, because Redis's test suite needs that.
const LAYOUT_PATTERNS: [&str; 3] = ["hash-max-*", "set-max-*", "sanitize-dump-payload"];

pub fn run(arguments: &[Bytes], right: Right, gateway: &Gateway) -> Result<Reply, Error> {
    if right < Right::Operator && changes_a_setting(arguments) {
        return Err("NOPERM the slow log's settings need the operator's password".into());
    }
    let Gateway { args, slow_log, .. } = gateway;
    let fixed = SETTINGS.into_iter().map(|(name, value)| (name, value.to_owned()));
    let settings: Vec<_> = fixed
        .chain([("proto-max-bulk-len", VALUE_BYTES_MAX.to_string())])
        .chain([("maxclients", args.max_clients.to_string())])
        .chain([("cluster-enabled", if args.cluster_mode { "yes" } else { "no" }.into())])
        .chain(slow_log.settings())
        .collect();
    match arguments {
        [verb] if is(verb, "get") => Err(Error::wrong_arity("config|get")),
        [verb, patterns @ ..] if is(verb, "get") => {
            check_pattern(&patterns.concat())?;
            let patterns: Vec<_> = patterns.iter().map(|it| it.to_ascii_lowercase()).collect();
            let is_wanted =
                |name: &str| patterns.iter().any(|it| glob_matches(it, name.as_bytes()));
            let wanted = settings.into_iter().filter(|(name, _)| is_wanted(name));
            Ok(map(wanted.map(|(name, value)| (name, Reply::bulk(value)))))
        }
        [verb, pairs @ ..] if is(verb, "set") => {
            if pairs.is_empty() || pairs.len() % 2 == 1 {
                return Err(Error::wrong_arity("config|set"));
            }
            pairs.chunks(2).try_for_each(|pair| check_setting(&pair[0], &pair[1], &settings))?;
            pairs.chunks(2).for_each(|pair| slow_log.set(&pair[0], &pair[1]));
            Ok(Reply::OK)
        }
        _ => Err(unknown_subcommand("CONFIG", &arguments[0])),
    }
}

/// Whether this `CONFIG` would have any effect.
fn changes_a_setting(arguments: &[Bytes]) -> bool {
    let is_slow_logs = |[name, value]: &[Bytes; 2]| SlowLog::check_setting(name, value).is_some();
    matches!(arguments, [verb, pairs @ ..]
        if is(verb, "set") && pairs.as_chunks().0.iter().any(is_slow_logs))
}

fn check_setting(name: &[u8], value: &[u8], settings: &[(&str, String)]) -> Result<(), Error> {
    if let Some(checked) = SlowLog::check_setting(name, value) {
        return checked.map(drop);
    }
    let is_so_already = settings.iter().any(|setting| is(name, setting.0) && is(value, &setting.1));
    if is_so_already || LAYOUT_PATTERNS.iter().any(|layout| glob_matches(layout.as_bytes(), name)) {
        return Ok(());
    }
    Err(format!("ERR CONFIG SET failed: Huddle can't change '{}'", echoed(name)).into())
}
