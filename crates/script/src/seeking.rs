//! An attempt that others wait behind, and that may stall on keys which its scripts didn't declare.
//!
//! Those others may not need the cell of such a key. So a call that lacks one gives up its place, [awaits the
//! key](await_key) by itself, and then comes back. Invariant: an attempt stalls only while no commit is under way.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use huddle_client::{Client, CommitError, Error as ClientError, Uncommitted};
use huddle_commands::Reply;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::driving::{Call, Driven, Driver, Unrun, failed, unreachable};
use crate::work::Lacks;

/// How long a call may at first keep others waiting for its undeclared keys. It gets longer when it comes
/// back. Guessed: far longer than a read, while several such waits fit in a deadline.
pub const FIRST_PATIENCE: Duration = Duration::from_millis(200);

pub(crate) struct Seeking {
    pub driving: BoxFuture<'static, Driven>,
    /// Empty unless it is fetching undeclared keys.
    lacks: watch::Receiver<Lacks>,
}

impl Seeking {
    pub fn begin(driver: &Arc<Driver>, call: Call) -> Self {
        let (driver, (sender, lacks)) = (driver.clone(), watch::channel(Lacks::new()));
        let driving =
            Box::pin(
                async move { driver.drive(&call, &|lacks| _ = sender.send_replace(lacks)).await },
            );
        Self { driving, lacks }
    }

    /// None if a fetch of undeclared keys has taken longer than `patience`. It may then still be driven to its end.
    pub async fn unless_stalled(&mut self, patience: Duration) -> Option<Driven> {
        let mut lacks = self.lacks.clone();
        let stall = async {
            while lacks.wait_for(|it| !it.is_empty()).await.is_ok() {
                if timeout(patience, lacks.changed()).await.is_err() {
                    return;
                }
            }
            std::future::pending().await
        };
        tokio::select! { biased; driven = &mut self.driving => Some(driven), () = stall => None }
    }

    /// Ends as [`Unrun::Stalled`] if such a fetch is too slow, or fails.
    pub async fn within(mut self, patience: Duration) -> Driven {
        let driven = self.unless_stalled(patience).await;
        let lacks = self.lacks.borrow().clone();
        match driven {
            Some(driven) if lacks.is_empty() || !is_unreachable(&driven.0) => driven,
            _ => (Err(Unrun::Stalled(lacks)), false),
        }
    }
}

/// For a call that is in no queue.
pub(crate) async fn drive_alone(driver: &Arc<Driver>, call: Call) -> Result<Vec<Reply>, Unrun> {
    match call.patience {
        Some(patience) => Seeking::begin(driver, call).within(patience).await.0,
        None => driver.drive(&call, &drop).await.0,
    }
}

pub(crate) fn is_unreachable(result: &Result<Vec<Reply>, Unrun>) -> bool {
    matches!(result, Err(Unrun::Commit(CommitError::Uncommitted(Uncommitted::Unreachable { .. }))))
}

/// Ends once a script could read this key.
pub async fn await_key(client: &Client, key: Bytes) -> Result<(), Unrun> {
    match client.records(vec![key.clone()], usize::MAX).await.map(|it| it[0].is_some()) {
        Ok(true) | Err(ClientError::TooLarge { .. }) => Ok(()),
        Ok(false) => Err(unreachable(vec![key])),
        Err(error) => Err(failed(error)),
    }
}

/// The first key that any of the tasks at `places` lacks.
pub fn first_lack(lacks: &Lacks, places: std::ops::Range<usize>) -> Option<Bytes> {
    lacks.iter().find(|(place, _)| places.contains(place)).map(|(_, key)| key.clone())
}
