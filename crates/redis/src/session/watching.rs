//! What a connection's next transaction is guarded by.
//!
//! `WATCH` asks the keys' cells for their versions, and `EXEC` commits only if those still hold. No cell
//! remembers who watches, so a connection that closes leaves nothing.
//!
//! Invariant: a transaction runs only if every `WATCH` before it succeeded. Nothing shows whether a client has
//! read an error, so a `WATCH` that failed aborts the next transaction, unless `UNWATCH` comes first. After another
//! `WATCH` it gives nil instead, since some clients send no `UNWATCH` after an error, and must get on. But
//! redis-py has raised by then, and its next `WATCH` is usually another caller's, so that one begins afresh, unless
//! an earlier one was confirmed.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_commands::{Error, Limit, Reply};
use huddle_wire::guard::Version;
use huddle_wire::limits::COMMAND_KEYS_MAX;

use super::Session;
use crate::request::Request;
use crate::resp::Words;

/// What a watched key takes beside its bytes. Derived: its handle, its version, and its table's spare room.
const KEY_OVERHEAD_BYTES: usize = 160;

#[derive(Default)]
pub(crate) struct Watching {
    guard: Guard,
    /// The error of a watched `EXEC` whose outcome is unknown, and the keys that it watched. phpredis takes that error
    /// for a conflict, and would run the transaction again. It does raise if its next `WATCH` fails.
    unknown: Option<(String, Vec<Bytes>)>,
}

#[derive(Default)]
pub(super) enum Guard {
    #[default]
    Nothing,
    /// Each key's version, with its place in the order of watching, and the memory that they take.
    Keys(SeededMap<Bytes, (usize, Version)>, usize),
    /// With whether every `WATCH` so far has failed, so that no confirmed one is lost.
    Failed(bool),
    /// A `WATCH` has followed one that failed.
    Void,
}

impl Watching {
    pub(super) fn take(&mut self) -> Guard {
        std::mem::take(&mut self.guard)
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.guard, Guard::Nothing)
    }

    pub fn held_bytes(&self) -> usize {
        let unknown = self.unknown.iter().flat_map(|(_, keys)| keys);
        let unknown_bytes: usize = unknown.map(|key| key.len() + KEY_OVERHEAD_BYTES).sum();
        unknown_bytes + if let Guard::Keys(_, bytes) = self.guard { bytes } else { 0 }
    }

    /// A `WATCH` has succeeded. A key that is watched already keeps its first version, as in Redis.
    pub fn add(&mut self, keys: &[Bytes], versions: Vec<Version>) {
        if self.is_empty() {
            self.guard = Guard::Keys(SeededMap::default(), 0);
        }
        let Guard::Keys(all, bytes) = &mut self.guard else { return };
        for (key, version) in keys.iter().zip(versions) {
            if !all.contains_key(key) {
                *bytes += key.len() + KEY_OVERHEAD_BYTES;
                all.insert(Bytes::copy_from_slice(key), (all.len(), version));
            }
        }
    }

    pub fn fail(&mut self) {
        self.guard = Guard::Failed(matches!(self.guard, Guard::Nothing | Guard::Failed(true)));
    }

    pub fn note_unknown(&mut self, error: String, keys: Vec<Bytes>) {
        self.unknown = Some((error, keys));
    }
}

/// The versions, in the order in which they were watched.
pub(super) fn in_order(all: SeededMap<Bytes, (usize, Version)>) -> Vec<(Bytes, Version)> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable_by_key(|(_, (place, _))| *place);
    all.into_iter().map(|(key, (_, version))| (key, version)).collect()
}

impl Session {
    pub(super) fn watch(&mut self, keys: Words) -> Result<Request, Error> {
        if self.queued.is_some() {
            return Err("ERR WATCH inside MULTI is not allowed".into());
        }
        self.begin_watch(keys).inspect_err(|_| self.watching.fail())
    }

    fn begin_watch(&mut self, keys: Words) -> Result<Request, Error> {
        let mut keys = self.qualified(keys)?.into_vec();
        let Watching { guard, unknown } = &mut self.watching;
        let is_retry = |(_, watched): &mut (_, Vec<Bytes>)| watched.contains(&keys[0]);
        if let Some((error, _)) = unknown.take_if(is_retry) {
            return Err(error.into());
        }
        match guard {
            Guard::Nothing => {}
            Guard::Keys(all, _) => {
                keys.retain(|key| !all.contains_key(key));
                if all.len() + keys.len() > COMMAND_KEYS_MAX {
                    return Err(Limit::KeyCount.into());
                }
            }
            Guard::Failed(true) if self.settings.library.is_redis_py() => *guard = Guard::Nothing,
            Guard::Failed(_) | Guard::Void => (*guard, keys) = (Guard::Void, Vec::new()),
        }
        Ok(if keys.is_empty() { Request::Reply(Reply::OK) } else { Request::Watch(keys) })
    }
}
