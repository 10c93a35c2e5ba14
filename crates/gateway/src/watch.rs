//! `WATCH` of one key, and the transaction on that key that follows it.
//!
//! The watch asks the key's cell for its version, through the log. The transaction is one write, whose
//! condition is that version. No cell remembers who watches, so a connection that closes leaves nothing.
//!
//! Invariant: the transaction runs only if the key was not written, deleted or expired since the watch,
//! even back to what it was. It may also be refused without that: if the item has moved, or if the key
//! was absent and a minute has passed. If an earlier `WATCH` of the connection gave an error, what the client
//! has read since then is unguarded, so `EXEC` gives nil. Clients try again after that.

use std::sync::{Mutex, MutexGuard, PoisonError};

use huddle_client::{Edit, ItemError, Operation, Value, Written};
use huddle_wire::guard::Version;
use tokio::time::Instant;

use crate::chunk::Chunk;
use crate::failure::Failure;
use crate::one_key::{Key, Patience, Trouble};
use crate::resp::{Outbox, Reply};
use crate::step::{Access, Transaction};

const WATCH_FAILED: &str = "EXECABORT Transaction discarded because its WATCH failed.";

/// A session shares it with its steps, since it interprets `EXEC` before the watch has been answered.
#[derive(Debug)]
pub struct Watch {
    pub key: Key,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// The cell hasn't answered yet.
    New,
    Watching(Version),
    Failed,
    /// It follows a `WATCH` that gave an error.
    Void,
}

impl Watch {
    pub fn new(key: Key) -> Self {
        Self { key, state: Mutex::new(State::New) }
    }

    /// One that follows a `WATCH` that gave an error.
    pub fn void(key: Key) -> Self {
        Self { key, state: Mutex::new(State::Void) }
    }

    pub fn has_failed(&self) -> bool {
        *self.state() == State::Failed
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Carries out `WATCH`. A repeat keeps the first version, as in Redis.
    pub async fn begin(&self, chunk: &Chunk<'_>) -> Reply {
        if self.has_failed() {
            *self.state() = State::Void;
        }
        if *self.state() != State::New {
            return Reply::OK;
        }
        let trouble = match self.write(chunk, Edit::Watch).await {
            Ok(Written::Ran(values)) if let [Value::Version(version)] = values[..] => {
                *self.state() = State::Watching(version);
                return Reply::OK;
            }
            // Nothing that a client can see was written, whatever became of it.
            Ok(_) | Err(Trouble(Failure::Unknown, _)) => Trouble(Failure::Unavailable, None),
            Err(trouble) => trouble,
        };
        *self.state() = State::Failed;
        Reply::Error(self.key.report(chunk.worker, &trouble))
    }

    /// Carries out `EXEC`.
    pub async fn execute(&self, chunk: &Chunk<'_>, transaction: &Transaction, outbox: &mut Outbox) {
        let version = match *self.state() {
            State::Watching(version) => version,
            State::Void => return outbox.null_array(),
            State::New | State::Failed => return outbox.error(WATCH_FAILED),
        };
        let operations: Vec<_> = transaction.accesses().flat_map(Access::operations).collect();
        let (count, writes) = (operations.len(), !operations.iter().all(Operation::only_reads));
        let trouble = match self.write(chunk, Edit::Watched(version, operations)).await {
            Ok(Written::ConditionFailed) => return outbox.null_array(),
            Ok(Written::Ran(values)) if values.len() == count => {
                match ItemError::undoing(&values).filter(|_| writes) {
                    None => {
                        chunk.await_turn(transaction.repeats()).await;
                        return transaction.reply(values.into_iter(), outbox);
                    }
                    Some(limit) => Trouble(Failure::Full, Some(limit.to_string())),
                }
            }
            Ok(_) => Trouble(Failure::Unknown, None),
            Err(trouble) => trouble,
        };
        self.key.note_trouble(chunk.setbacks, &trouble);
        outbox.error(&self.key.report(chunk.worker, &trouble));
    }

    async fn write(&self, chunk: &Chunk<'_>, edit: Edit) -> Result<Written, Trouble> {
        self.key.check_doubt(chunk.setbacks)?;
        let deadline =
            Instant::now() + chunk.worker.gateway.deadline().saturating_sub(chunk.waited);
        let (is_hasty, unknown_at) = (chunk.setbacks.is_late(), chunk.setbacks.unknown_at());
        let patience = Patience { is_hasty, unknown_at, deadline };
        self.key.write(chunk.worker, edit, patience).await
    }
}
