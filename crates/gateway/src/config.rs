//! `CONFIG GET` and `CONFIG SET`.
//!
//! Huddle is configured on its command line and with `HUDDLE.ADMIN`. These commands only describe it
//! in Redis's terms, so `CONFIG SET` refuses anything that would promise other behaviour.
//! Only the slow log's settings can be changed.

use bytes::Bytes;
use huddle_client::glob_matches;

use crate::command::Refusal;
use crate::command::words::{check_pattern, echoed, is, unknown_subcommand, wrong_arity};
use crate::gateway::Gateway;
use crate::resp::Reply;
use crate::slow_log::SlowLog;

/// Redis's names for how Huddle behaves.
const SETTINGS: [(&str, &str); 11] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "16"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("notify-keyspace-events", ""),
    ("proto-max-bulk-len", "1048576"),
    ("replica-read-only", "yes"),
    ("save", ""),
    ("slave-read-only", "yes"),
    ("timeout", "0"),
];

/// Settings that only choose how Redis lays a value out in memory, which changes no reply. They can
/// be set, to no effect, because Redis's test suite needs that.
const LAYOUT_PATTERNS: [&str; 3] = ["hash-max-*", "set-max-*", "sanitize-dump-payload"];

pub fn run(arguments: &[Bytes], gateway: &Gateway) -> Result<Reply, Refusal> {
    let Gateway { args, slow_log, .. } = gateway;
    let fixed = SETTINGS.into_iter().map(|(name, value)| (name, value.to_owned()));
    let settings: Vec<_> = fixed
        .chain([("maxclients", args.max_clients.to_string())])
        .chain([("cluster-enabled", if args.cluster_mode { "yes" } else { "no" }.into())])
        .chain(slow_log.settings())
        .collect();
    match arguments {
        [verb] if is(verb, "get") => Err(wrong_arity("config|get")),
        [verb, patterns @ ..] if is(verb, "get") => {
            check_pattern(&patterns.concat())?;
            let patterns: Vec<_> = patterns.iter().map(|it| it.to_ascii_lowercase()).collect();
            let is_wanted =
                |name: &str| patterns.iter().any(|it| glob_matches(it, name.as_bytes()));
            let wanted = settings.into_iter().filter(|(name, _)| is_wanted(name));
            Ok(Reply::Map(wanted.map(|(name, value)| (name, Reply::bulk(value))).collect()))
        }
        [verb, pairs @ ..] if is(verb, "set") => {
            if pairs.is_empty() || pairs.len() % 2 == 1 {
                return Err(wrong_arity("config|set"));
            }
            pairs.chunks(2).try_for_each(|pair| check_setting(&pair[0], &pair[1], &settings))?;
            pairs.chunks(2).for_each(|pair| slow_log.set(&pair[0], &pair[1]));
            Ok(Reply::OK)
        }
        _ => Err(unknown_subcommand("CONFIG", &arguments[0])),
    }
}

/// Whether this `CONFIG` would have any effect.
pub fn changes_a_setting(arguments: &[Bytes]) -> bool {
    let is_slow_logs = |[name, value]: &[Bytes; 2]| SlowLog::check_setting(name, value).is_some();
    matches!(arguments, [verb, pairs @ ..]
        if is(verb, "set") && pairs.as_chunks().0.iter().any(is_slow_logs))
}

fn check_setting(name: &[u8], value: &[u8], settings: &[(&str, String)]) -> Result<(), Refusal> {
    if let Some(checked) = SlowLog::check_setting(name, value) {
        return checked.map(drop);
    }
    let is_so_already = settings.iter().any(|setting| is(name, setting.0) && is(value, &setting.1));
    if is_so_already || LAYOUT_PATTERNS.iter().any(|layout| glob_matches(layout.as_bytes(), name)) {
        return Ok(());
    }
    Err(format!("ERR CONFIG SET failed: Huddle can't change '{}'", echoed(name)))
}
