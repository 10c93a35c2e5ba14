//! What the words of a [`Task`] ask for, and which are refused whatever the cluster holds.

mod channels;
mod clients;
mod config;
mod service;

use bytes::Bytes;
use huddle_commands::Error;
use huddle_commands::words::{PageOptions, check_pattern, cursor, is};
use huddle_script::CacheRequest;

use crate::request::Task;
use crate::table::TaskKind;
pub use channels::{ChannelRequest, confirmation, delivery};
pub use clients::{ClientFilter, ClientRequest};
pub use config::{ConfigRequest, SlowLogRequest, SlowLogSetting};
pub use huddle_wire::channels::TOPICS_MAX;

/// `SCAN cursor [MATCH pattern] [COUNT n] [TYPE type]`
pub fn parse_scan(words: &[Bytes]) -> Result<(u64, PageOptions), Error> {
    Ok((cursor(&words[0])?, PageOptions::parse(&words[1..], Some("type"))?))
}

/// `FLUSHDB [SYNC | ASYNC]`, and `FLUSHALL`.
pub fn check_flush(words: &[Bytes]) -> Result<(), Error> {
    match words {
        [] => Ok(()),
        [mode] if is(mode, "sync") || is(mode, "async") => Ok(()),
        _ => Err(Error::Syntax),
    }
}

/// Whether it changes the cluster's users or settings.
pub(crate) fn changes_rules(Task { kind, words, .. }: &Task) -> bool {
    match kind {
        TaskKind::Acl => is(&words[0], "setuser") || is(&words[0], "deluser"),
        TaskKind::Config => {
            matches!(ConfigRequest::parse(words, Vec::new()), Ok(ConfigRequest::Set(_, it)) if !it.is_empty())
        }
        _ => false,
    }
}

/// Reads its words as a gateway does. Huddle's own commands aren't looked at.
pub(crate) fn check(Task { kind, words, .. }: &Task) -> Result<(), Error> {
    use TaskKind::*;
    match kind {
        Channels(verb) => ChannelRequest::parse(*verb, words).map(drop),
        Client => ClientRequest::parse(words).map(drop),
        Config => ConfigRequest::parse(words, Vec::new()).map(drop),
        FlushAll | FlushDb => check_flush(words),
        Keys => check_pattern(&words[0]),
        Scan => parse_scan(words).map(drop),
        Script => CacheRequest::parse(words).map(drop),
        SlowLog => SlowLogRequest::parse(words).map(drop),
        AgreedSlots | DbSize | HotKeys | Info | Monitor | Time => Ok(()),
        Acl | Admin | Backup | Cluster | Dump | Explain | Join | Load | Move | Bundle | Status => {
            Ok(())
        }
    }
}
