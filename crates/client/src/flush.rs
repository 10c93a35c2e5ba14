//! Having all cells delete the keys of a database. `huddle_wire::flush` explains the protocol.
//!
//! Invariant: the marks are sent soon after the flush began, or never. So a flush whose caller has given up unnoticed
//! deletes nothing that is written much later.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use huddle_wire::CellId;
use huddle_wire::control::{Control, Notice};
use huddle_wire::flush::{FlushId, FlushReply, FlushRequest, HOLD_SPAN};
use huddle_wire::keyspace::Database;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::peer_calls::{ANSWER_TIMEOUT, REQUEST_ID};
use crate::{Client, Error};

/// No mark is sent for a hold that is older. Derived: by default, it then has a deadline to arrive in.
const HOLD_AGE_MAX: Duration = HOLD_SPAN.checked_div(2).unwrap();
/// Holds that took so long to get are asked for again. Derived: that leaves the caller a second.
const HOLDING_MAX: Duration = HOLD_AGE_MAX.saturating_sub(Duration::from_secs(1));
/// The pause before a cell that isn't ready is asked again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A hasty flush waits for its holds for one part in this many of a deadline. Guessed: several syncs.
const HASTE_DIVISOR: u32 = 10;

/// A flush for which every cell is ready. If it is dropped before [`Self::mark`], nothing is deleted.
pub struct Flush {
    client: Client,
    id: FlushId,
    /// The entry since which each cell has held.
    holds: BTreeMap<CellId, u64>,
    held_at: Instant,
}

impl Flush {
    pub(crate) async fn prepare(
        client: &Client,
        database: Option<Database>,
    ) -> Result<Self, Error> {
        let (id, held_at) = (FlushId(RandomState::new().hash_one(())), Instant::now());
        let divisor = if client.patience.is_hasty { HASTE_DIVISOR } else { 1 };
        let end = held_at + client.inner.deadline / divisor;
        let mut flush = Self { client: client.clone(), id, holds: BTreeMap::new(), held_at };
        client.pass_guard().await?;
        let mut cells = BTreeSet::from_iter(client.stocked_cells());
        loop {
            (flush.held_at, flush.holds) = (Instant::now(), BTreeMap::new());
            let requests = cells.iter().map(|&cell| (cell, FlushRequest::Hold(database)));
            let replies = flush.ask_all(requests.collect(), Some(end)).await;
            for (cell, reply) in replies.map_err(Error::Unavailable)? {
                if let FlushReply::Held { held_at, targets } = reply {
                    flush.holds.insert(cell, held_at);
                    // This client's map may be older than a cell that has been added.
                    cells.extend(targets);
                }
            }
            cells.extend(client.stocked_cells());
            cells.retain(|&cell| !client.is_removed(cell));
            if cells.iter().eq(flush.holds.keys()) && flush.held_at.elapsed() <= HOLDING_MAX {
                return Ok(flush);
            }
        }
    }

    /// Dooms every key that exists. The cells then delete those, whatever the caller does, and no later write.
    pub async fn mark(&self) -> Result<(), Error> {
        if self.held_at.elapsed() > HOLD_AGE_MAX {
            return Err(Error::Unavailable("the flush was held up for too long".into()));
        }
        let end = Instant::now() + self.client.inner.deadline;
        self.confirm(|held_at| FlushRequest::Mark { held_at }, Some(end)).await
    }

    /// After [`Self::mark`], waits until the keys are gone, for as long as every cell answers.
    pub async fn finish(&self) -> Result<(), Error> {
        self.confirm(|held_at| FlushRequest::End { held_at }, None).await?;
        self.client.pass_guard().await.map_err(some_are_left)
    }

    /// After an error, waits until it will delete nothing more. That takes as long as a cell stays down.
    pub async fn settle(self) {
        for (&cell, &held_at) in &self.holds {
            let request = FlushRequest::End { held_at };
            while ask(&self.client, self.id, cell, request).await.is_none() {}
        }
    }

    pub(crate) async fn run(self) -> Result<(), Error> {
        self.mark().await?;
        self.finish().await
    }

    async fn confirm(
        &self,
        request: fn(u64) -> FlushRequest,
        end: Option<Instant>,
    ) -> Result<(), Error> {
        let requests = self.holds.iter().map(|(&cell, &held_at)| (cell, request(held_at)));
        let replies = self.ask_all(requests.collect(), end).await.map_err(some_are_left)?;
        match replies.iter().find(|(_, reply)| *reply == FlushReply::Lapsed) {
            Some((cell, _)) => Err(some_are_left(format!("cell {cell} has given the flush up"))),
            None => Ok(()),
        }
    }

    /// It fails as soon as one cell does.
    async fn ask_all(
        &self,
        requests: Vec<(CellId, FlushRequest)>,
        end: Option<Instant>,
    ) -> Result<Vec<(CellId, FlushReply)>, String> {
        let (mut asking, mut replies) = (JoinSet::new(), Vec::new());
        for (cell, request) in requests {
            let (client, id) = (self.client.clone(), self.id);
            asking.spawn(async move {
                let reply = ask(&client, id, cell, request);
                match end {
                    Some(end) if end <= Instant::now() => (cell, None),
                    Some(end) => (cell, timeout_at(end, reply).await.ok().flatten()),
                    None => (cell, reply.await),
                }
            });
        }
        while let Some(asked) = asking.join_next().await {
            let (cell, reply) = asked.map_err(|error| error.to_string())?;
            let silence = || format!("cell {cell} has no leader that answers in time");
            replies.push((cell, reply.ok_or_else(silence)?));
        }
        Ok(replies)
    }
}

/// Asks until the cell is ready. None if it has been silent for a deadline.
async fn ask(
    client: &Client,
    flush: FlushId,
    cell: CellId,
    request: FlushRequest,
) -> Option<FlushReply> {
    let (control, mut heard_at) =
        (Control::Flush { id: REQUEST_ID, flush, request }, Instant::now());
    // A removed cell has no keys.
    while !client.is_removed(cell) {
        let left = client.inner.deadline.checked_sub(heard_at.elapsed())?;
        match timeout(left, ask_leader(client, cell, &control)).await {
            Ok(Some(Notice::Flush { reply: FlushReply::NotYet, .. })) => heard_at = Instant::now(),
            Ok(Some(Notice::Flush { reply, .. })) => return Some(reply),
            _ => {}
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
    Some(FlushReply::Swept)
}

async fn ask_leader(client: &Client, cell: CellId, control: &Control) -> Option<Notice> {
    tokio::select! {
        notice = client.ask_needed_leader(cell, control, ANSWER_TIMEOUT) => notice.ok(),
    }
}

fn some_are_left(reason: impl std::fmt::Display) -> Error {
    Error::Unknown(format!("some keys may be left: {reason}"))
}
