//! One read or write of one key, for commands that take several turns with the cluster.
//!
//! Invariant: as in a chunk, only a write that can never be applied is called unavailable.

use bytes::Bytes;
use huddle_base::Time;
use huddle_client::{Change, Client, Database, Edit, Error, Projection, Value, Written};
use huddle_wire::guard::{Place, Snapshot};
use tokio::time::Instant;

use crate::failure::{Failure, name_keys};
use crate::gateway::Worker;
use crate::setbacks::{IN_DOUBT, Setbacks};

/// A key of a database.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub database: Database,
    pub name: Bytes,
}

/// How long a command waits for the cluster.
#[derive(Clone, Copy)]
pub struct Patience {
    /// Whether its pipeline is [late](crate::setbacks).
    pub is_hasty: bool,
    /// As in [`Setbacks::unknown_at`].
    pub unknown_at: Option<Time>,
    /// All its turns with the cluster share this.
    pub deadline: Instant,
}

/// What went wrong, and perhaps why.
#[derive(Clone, Debug)]
pub struct Trouble(pub Failure, pub Option<String>);

impl Trouble {
    pub fn unavailable(reason: impl ToString) -> Self {
        Self(Failure::Unavailable, Some(reason.to_string()))
    }
}

impl Key {
    pub async fn snapshot(
        &self,
        worker: &Worker,
        patience: Patience,
    ) -> Result<(Snapshot, Place), Trouble> {
        let client = self.client(worker, patience).await?;
        let asked = vec![(self.name.clone(), Projection::PlacedSnapshot)];
        match client.peek(asked).await.map(|it| it.values.last().and_then(Value::to_snapshot)) {
            Ok(Some(snapshot)) => Ok(snapshot),
            Ok(_) | Err(Error::Unreachable { .. }) => Err(Trouble(Failure::Unavailable, None)),
            Err(error) => Err(Trouble::unavailable(error)),
        }
    }

    /// Gives only the outcomes of a write that its cell has judged, and that found room.
    pub async fn write(
        &self,
        worker: &Worker,
        edit: Edit,
        patience: Patience,
    ) -> Result<Written, Trouble> {
        let (client, started) = (self.client(worker, patience).await?, Instant::now());
        let written = client.write_each(vec![Change { key: self.name.clone(), edit }]).await;
        worker.observe_write(started.elapsed());
        match written.map(|mut written| written.remove(0)) {
            Ok(Written::Full) => Err(Trouble(Failure::Full, None)),
            Ok(Written::NotApplied) => Err(Trouble(Failure::Unavailable, None)),
            Ok(Written::Unknown) => Err(Trouble(Failure::Unknown, None)),
            Ok(judged) => Ok(judged),
            Err(error @ (Error::Rejected(_) | Error::Unavailable(_))) => {
                Err(Trouble::unavailable(error))
            }
            Err(error) => Err(Trouble(Failure::Unknown, Some(error.to_string()))),
        }
    }

    /// Refuses a command that could overtake an earlier write of its pipeline.
    pub fn check_doubt(&self, setbacks: &Setbacks) -> Result<(), Trouble> {
        match setbacks.is_in_doubt(self.database, &self.name) {
            true => Err(Trouble::unavailable(IN_DOUBT)),
            false => Ok(()),
        }
    }

    /// Keeps the rest of a pipeline from overtaking a write that has ended so.
    pub fn note_trouble(&self, setbacks: &Setbacks, trouble: &Trouble) {
        if trouble.0 == Failure::Unknown {
            setbacks.doubt(self.database, &self.name);
        }
    }

    /// Counts a failure, and returns its error.
    pub fn report(&self, worker: &Worker, Trouble(failure, reason): &Trouble) -> String {
        worker.counters().count_failure(*failure);
        let named = name_keys([(*failure, &self.name)].into_iter()).expect("there is a key");
        named + &reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default()
    }

    async fn client(&self, worker: &Worker, patience: Patience) -> Result<Client, Trouble> {
        let client = worker.client().await.map_err(Trouble::unavailable)?;
        let left = patience.deadline.saturating_duration_since(Instant::now());
        let client = client.database(self.database).after_writes(patience.unknown_at);
        Ok(client.hasty(patience.is_hasty).within(left))
    }
}
