//! The clock and the network, as a flush uses them. The fault simulation has its own, and so runs the same driver.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use huddle_wire::control::{Control, Notice};
use huddle_wire::flush::FlushId;
use huddle_wire::{CellId, CellStage, Map};
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::peer_calls::ANSWER_TIMEOUT;
use crate::{Client, Error};

/// Whoever drives a [`Flush`](crate::Flush). Applications have no need of it.
#[doc(hidden)]
pub trait FlushCaller: Clone + Send + Sync + 'static {
    fn now(&self) -> Instant;
    /// The span begins at this call.
    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;
    /// Lets the task go on by itself, if it can.
    fn detach(&self, task: impl Future<Output = ()> + Send + 'static);
    fn new_id(&self) -> FlushId;
    fn deadline(&self) -> Duration;
    fn is_hasty(&self) -> bool;
    fn map(&self) -> Arc<Map>;
    /// Fails if a recovery may have given up cells of the map.
    fn pass_guard(&self) -> impl Future<Output = Result<(), Error>> + Send;
    /// Looks for the cell's leader, and asks it.
    fn ask_cell(
        &self,
        cell: CellId,
        control: &Control,
    ) -> impl Future<Output = Option<Notice>> + Send;

    fn is_removed(&self, cell: CellId) -> bool {
        self.map().cell(cell).is_some_and(|it| it.stage == CellStage::Removed)
    }
}

impl FlushCaller for Client {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    /// Without a runtime the cells wait until the caller's silence is too long.
    fn detach(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(task);
        }
    }

    fn new_id(&self) -> FlushId {
        FlushId(RandomState::new().hash_one(()))
    }

    fn deadline(&self) -> Duration {
        self.inner.deadline
    }

    fn is_hasty(&self) -> bool {
        self.patience.is_hasty
    }

    fn map(&self) -> Arc<Map> {
        Client::map(self)
    }

    async fn pass_guard(&self) -> Result<(), Error> {
        Client::pass_guard(self).await
    }

    async fn ask_cell(&self, cell: CellId, control: &Control) -> Option<Notice> {
        self.ask_needed_leader(cell, control, ANSWER_TIMEOUT).await.ok()
    }
}
