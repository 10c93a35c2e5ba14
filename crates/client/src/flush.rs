//! Having all cells delete the keys of a database. `huddle_wire::flush` explains the protocol.
//!
//! Invariant: the first mark is sent soon after the flush began, or never. So a flush whose caller has given up unnoticed
//! deletes nothing that is written much later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, TryStreamExt};
use huddle_base::planted::{self, Bug};
use huddle_wire::control::{Control, Notice};
use huddle_wire::flush::{CALLER_SILENCE_MAX, FlushId, FlushReply, FlushRequest};
use huddle_wire::keyspace::Database;
use huddle_wire::{CellId, CellStage};
use tokio::time::Instant;

use crate::flush_caller::FlushCaller;
use crate::peer_calls::REQUEST_ID;
use crate::{Client, Error};

/// The deciding cell hears from a caller that waits for others this often. Derived: two may be late.
const REMINDER_INTERVAL: Duration = CALLER_SILENCE_MAX.checked_div(3).unwrap();
/// Holds stop commits on several cells. So they are released after one part in this many of a deadline, and asked
/// for anew. Derived: those commits then keep the rest of theirs.
const HOLDING_DIVISOR: u32 = 2;
/// The pause before that. Derived: over twice the longest between two attempts at a commit.
const HOLD_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// The pause before a cell that isn't ready is asked again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A cell's silence is timed in this many parts, so that a pause of the caller counts as only one. Guessed.
const SILENCE_PARTS: u32 = 10;
/// A hasty flush waits for its holds for one part in this many of a deadline. Guessed: several syncs.
const HASTE_DIVISOR: u32 = 10;

/// A flush for which every cell is ready. Commits on several cells wait for [`Self::mark`], so call that at once. If
/// this is dropped before then, nothing is deleted.
pub struct Flush<C: FlushCaller = Client> {
    client: C,
    id: FlushId,
    decider: CellId,
    /// Those that have been asked to hold.
    cells: BTreeSet<CellId>,
    /// The entry since which each has held.
    holds: BTreeMap<CellId, u64>,
    held_at: Instant,
    may_be_marked: AtomicBool,
}

impl<C: FlushCaller> Flush<C> {
    #[doc(hidden)]
    pub async fn prepare(client: &C, database: Option<Database>) -> Result<Self, Error> {
        let divisor = if client.is_hasty() { HASTE_DIVISOR } else { 1 };
        let end = client.now() + client.deadline() / divisor;
        client.pass_guard().await?;
        loop {
            let mut flush = Self::new(client)?;
            let begin = vec![(flush.decider, FlushRequest::Begin)];
            flush.ask_all(begin, Some(end)).await.map_err(Error::Unavailable)?;
            let released_at = end.min(client.now() + client.deadline() / HOLDING_DIVISOR);
            let (id, decider) = (flush.id, flush.decider);
            let request = FlushRequest::Hold { database, decider };
            let reminding = async {
                loop {
                    client.sleep(REMINDER_INTERVAL).await;
                    ask(client, id, decider, request.clone()).await;
                }
            };
            let held = tokio::select! {
                biased;
                held = flush.hold(&request, released_at) => held,
                never = reminding => never,
            };
            match held {
                Ok(()) => return Ok(flush),
                Err(reason) if end <= client.now() + HOLD_AGAIN_AFTER => {
                    return Err(Error::Unavailable(reason));
                }
                Err(_) => drop(flush),
            }
            client.sleep(HOLD_AGAIN_AFTER).await;
        }
    }

    fn new(client: &C) -> Result<Self, Error> {
        let map = client.map();
        let cells = BTreeSet::from_iter(map.stocked_cells());
        // One at the end of its drain decides nothing.
        let is_leaving =
            |&&it: &&CellId| map.cell(it).is_some_and(|it| it.stage == CellStage::Draining);
        Ok(Self {
            client: client.clone(),
            id: client.new_id(),
            decider: *cells
                .iter()
                .min_by_key(is_leaving)
                .ok_or_else(|| Error::Unavailable("there is no cell yet".into()))?,
            cells,
            holds: BTreeMap::new(),
            held_at: client.now(),
            may_be_marked: AtomicBool::new(false),
        })
    }

    /// It asks all cells once more after the last has held. One that answered early may have given slots to a new
    /// cell since, and a commit have written both there and in a cell that answered late.
    async fn hold(&mut self, request: &FlushRequest, end: Instant) -> Result<(), String> {
        let mut held_before = 0;
        while held_before < self.cells.len() {
            held_before = self.holds.len();
            let requests = self.cells.iter().map(|&cell| (cell, request.clone())).collect();
            for (cell, reply) in self.ask_all(requests, Some(end)).await? {
                match reply {
                    FlushReply::Held { held_at, targets } => {
                        self.holds.insert(cell, held_at);
                        // This client's map may be older than a cell that has been added.
                        self.cells.extend(targets);
                    }
                    _ if cell != self.decider && self.client.is_removed(cell) => {}
                    _ => return Err(given_up_by(cell)),
                }
            }
            self.cells.extend(self.client.map().stocked_cells());
            self.cells
                .retain(|cell| self.holds.contains_key(cell) || !self.client.is_removed(*cell));
            if planted::is_on(Bug::AskForHoldsOnce) {
                held_before = self.holds.len();
            }
        }
        self.held_at = self.client.now();
        Ok(())
    }

    /// Dooms every key that exists. The cells then delete those, whatever the caller does, and no later write.
    pub async fn mark(&self) -> Result<(), Error> {
        let too_late = || Error::Unavailable("the flush was held up for too long".into());
        if self.client.now() - self.held_at > CALLER_SILENCE_MAX
            && !self.may_be_marked.load(Relaxed)
        {
            return Err(too_late());
        }
        self.may_be_marked.store(true, Relaxed);
        // Each round waits for a sync, so each has a deadline of its own.
        let end = || Some(self.client.now() + self.client.deadline());
        let others = self.holds.keys().copied().filter(|&it| it != self.decider).collect();
        let first = FlushRequest::Mark { held_at: self.holds[&self.decider], others };
        let first = vec![(self.decider, first)];
        match self.ask_all(first, end()).await.map_err(some_are_left)?[0].1 {
            FlushReply::Lapsed => {
                self.may_be_marked.store(false, Relaxed);
                return Err(too_late());
            }
            FlushReply::Forgotten => return Err(some_are_left(forgotten_by(self.decider))),
            _ => {}
        }
        match self.client.is_removed(self.decider) {
            // It may have left without a mark. The others know, or will find out.
            true => self.confirm(|held_at| FlushRequest::End { held_at }, None).await,
            false => {
                let mark = |held_at| FlushRequest::Mark { held_at, others: Vec::new() };
                self.confirm(mark, end()).await
            }
        }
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
            while ask(&self.client, self.id, cell, request.clone()).await.is_none() {}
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
        replies.into_iter().try_for_each(|(cell, reply)| match reply {
            FlushReply::Lapsed => Err(some_are_left(given_up_by(cell))),
            FlushReply::Forgotten => Err(some_are_left(forgotten_by(cell))),
            _ => Ok(()),
        })
    }

    /// It fails as soon as one cell does.
    async fn ask_all(
        &self,
        requests: Vec<(CellId, FlushRequest)>,
        end: Option<Instant>,
    ) -> Result<Vec<(CellId, FlushReply)>, String> {
        let (client, id) = (&self.client, self.id);
        let ask_one = |(cell, request)| async move {
            let reply = ask(client, id, cell, request);
            let reply = match end.map(|end| end.saturating_duration_since(client.now())) {
                Some(Duration::ZERO) => None,
                Some(left) => within(client, left, reply).await,
                None => reply.await,
            };
            let silence = || format!("cell {cell} has no leader that answers in time");
            reply.map(|reply| (cell, reply)).ok_or_else(silence)
        };
        FuturesUnordered::from_iter(requests.into_iter().map(ask_one)).try_collect().await
    }
}

impl<C: FlushCaller> Drop for Flush<C> {
    fn drop(&mut self) {
        if *self.may_be_marked.get_mut() {
            return;
        }
        for &cell in &self.cells {
            let (client, id) = (self.client.clone(), self.id);
            self.client.detach(async move {
                within(&client, client.deadline(), ask(&client, id, cell, FlushRequest::Release))
                    .await;
            });
        }
    }
}

/// Asks until the cell is ready. None if it has been silent for a deadline.
async fn ask(
    client: &impl FlushCaller,
    flush: FlushId,
    cell: CellId,
    request: FlushRequest,
) -> Option<FlushReply> {
    let control = Control::Flush { id: REQUEST_ID, flush, request };
    loop {
        let answer = async {
            // A removed cell has no keys.
            while !client.is_removed(cell) {
                match client.ask_cell(cell, &control).await {
                    Some(Notice::Flush { reply, .. }) => return reply,
                    _ => client.sleep(ASK_AGAIN_AFTER).await,
                }
            }
            FlushReply::Swept
        };
        let silence = async {
            for _ in 0..SILENCE_PARTS {
                client.sleep(client.deadline() / SILENCE_PARTS).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = answer => reply,
            () = silence => return None,
        };
        if reply != FlushReply::NotYet {
            return Some(reply);
        }
        client.sleep(ASK_AGAIN_AFTER).await;
    }
}

async fn within<T>(
    client: &impl FlushCaller,
    span: Duration,
    answer: impl Future<Output = Option<T>>,
) -> Option<T> {
    tokio::select! {
        biased;
        answer = answer => answer,
        () = client.sleep(span) => None,
    }
}

fn given_up_by(cell: CellId) -> String {
    format!("cell {cell} has given the flush up")
}

fn forgotten_by(cell: CellId) -> String {
    format!("cell {cell} has forgotten what became of the flush")
}

fn some_are_left(reason: impl std::fmt::Display) -> Error {
    Error::Unknown(format!("some keys may be left: {reason}"))
}
