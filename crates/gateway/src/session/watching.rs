//! What a connection's next transaction is guarded by.
//!
//! Invariant: a transaction that follows a `WATCH` is either one write to the one watched key, or is
//! aborted with nothing run. Nothing shows whether a client has read a refusal, however long it waits,
//! so a refused `WATCH` aborts the next transaction too, unless `UNWATCH` comes first. After another
//! `WATCH` it gives nil instead, since some clients send no `UNWATCH` after an error, and must get on.

use std::sync::Arc;

use bytes::Bytes;
use huddle_client::Operation;
use huddle_wire::limits::KEY_BYTES_MAX;

use super::Session;
use crate::command::{self, Refusal};
use crate::one_key::Key;
use crate::step::{Access, Step, Task, Transaction};
use crate::watch::Watch;

pub const ONLY_ONE_KEY: &str =
    "ERR Huddle can WATCH only one key, for a transaction that names no other and runs no script";

#[derive(Clone, Default)]
pub enum Watching {
    #[default]
    Nothing,
    Key(Arc<Watch>),
    Refused,
}

impl Session<'_> {
    pub(super) fn watch(&mut self, keys: &[Bytes]) -> Result<Step, Refusal> {
        if self.queued.is_some() {
            return Err("ERR WATCH inside MULTI is not allowed".into());
        }
        let before = std::mem::replace(&mut self.watching, Watching::Refused);
        let database = self.database.ok_or(super::NO_DATABASE)?;
        if keys[0].len() > KEY_BYTES_MAX {
            return Err(format!("ERR {}", huddle_client::Rejected::KeyTooLong));
        }
        let key = Key { database, name: Bytes::copy_from_slice(&keys[0]) };
        let watch = match before {
            _ if keys.iter().any(|other| *other != key.name) => return Err(ONLY_ONE_KEY.into()),
            Watching::Nothing => Arc::new(Watch::new(key)),
            Watching::Key(watch) if watch.key == key => watch,
            Watching::Key(watch) if !watch.has_failed() => return Err(ONLY_ONE_KEY.into()),
            Watching::Key(_) | Watching::Refused => Arc::new(Watch::void(key)),
        };
        self.watching = Watching::Key(watch.clone());
        Ok(Step::Task(database, Task::Watch(watch)))
    }
}

/// The one step that runs all of a transaction's `steps` under `watch`.
pub fn guard(watch: Arc<Watch>, mut steps: Vec<Step>) -> Result<Step, Refusal> {
    let Key { database, name } = &watch.key;
    let transaction = match steps.pop() {
        None => Transaction::default(),
        Some(Step::Transaction(own, transaction))
            if steps.is_empty()
                && transaction
                    .accesses()
                    .flat_map(Access::keys)
                    .all(|key| (own, key) == (*database, name)) =>
        {
            transaction
        }
        Some(_) => return Err(ONLY_ONE_KEY.into()),
    };
    let operations = transaction.accesses().flat_map(Access::operations);
    command::check_argument_bytes(operations.map(|it| Operation::size_bytes(&it)).sum())?;
    Ok(Step::Task(*database, Task::Watched(watch, transaction)))
}
