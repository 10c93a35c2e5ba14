//! What is left of attempts once they have been decided, or given up.
//!
//! An attempt whose outcome is unknown is cancelled, for as long as that takes. The answer tells
//! whether it had taken effect. Then its shares are settled, and only then is its lane free. But *loose* shares are
//! dropped at once, so that their keys don't wait for a cell which their commands don't need.
//!
//! Cells do all this by themselves if the router dies, only later.
//!
//! Invariant: nobody is told that a commit took effect until each of its cells has logged the verdict. So a cell that
//! keeps its disks keeps its shares, whichever others are lost.

use std::collections::BTreeMap;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_wire::commit::shares::{
    CommitId, CommitReply, CommitRequest, Outcome, Prepared, ShareId, Verdict,
};
use huddle_wire::stamps::Effect;
use huddle_wire::{CellId, CellStage, RequestId};

use super::Lanes;
use super::call::{Call, LAZY, PROMPT};
use crate::health::cluster::Cluster;
use crate::health::in_flight::{InFlight, Part, Purpose};
use crate::operation::Failure;
use crate::{Output, Resolution, Ticket};

/// No commit begins while there are this many. Guessed: they are left by cells that are down.
const CLOSINGS_MAX: usize = 1 << 16;

/// How an attempt has ended.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    /// It took effect, by this entry of its deciding cell, at this time of day, having seen this expiry,
    /// and with this stamp.
    Decided(u64, UnixMillis, UnixMillis, Option<Effect>),
    Aborted,
    /// The caller with this ticket is owed a [`Resolution`].
    Unknown(Ticket),
}

/// A share that may be prepared.
pub(super) struct OpenShare {
    pub number: u32,
    pub cell: CellId,
    /// The entry that prepared it, if that has been heard.
    pub index: Option<u64>,
    /// Whether it has only whole units, and nobody is told that they took effect. It is dropped in any case.
    pub is_loose: bool,
}

impl OpenShare {
    pub fn prepared(&self) -> Option<Prepared> {
        Some(Prepared { number: self.number, cell: self.cell, index: self.index? })
    }
}

struct Closing {
    id: CommitId,
    ending: Ending,
    cancel: Call,
    shares: Vec<(OpenShare, Call)>,
    /// The commit that waits for the verdict to reach its cells.
    waiting: Option<Ticket>,
    /// One that has ended as unknown, and is to be resolved then.
    owed: Option<Ticket>,
    /// The cells that would need the deciding one to keep their shares.
    unaware: Vec<CellId>,
    /// Whether the deciding cell keeps an outcome that should soon be replaced.
    is_large: bool,
    /// Whether its outcome is not to be told: the guard withheld its results, or it may have taken effect in part.
    is_withheld: bool,
}

/// By their attempts' numbers.
#[derive(Default)]
pub(crate) struct Closings {
    all: BTreeMap<u64, Closing>,
    /// Those that have something to do before the next sweep.
    touched: Vec<u64>,
    /// Commits that have ended, though their callers have just been told that the outcome is unknown.
    resolved: Vec<Ticket>,
}

impl Closings {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.all.len() >= CLOSINGS_MAX
    }

    pub fn has_work(&self) -> bool {
        !self.touched.is_empty() || !self.resolved.is_empty()
    }

    pub(super) fn add(
        &mut self,
        (id, ticket): (CommitId, Ticket),
        ending: Ending,
        shares: Vec<OpenShare>,
        is_large: bool,
    ) {
        let is_withheld = shares.iter().any(|share| share.is_loose);
        let tied =
            shares.iter().filter(|it| !it.is_loose && !planted::is_on(Bug::ConfirmUnsettled));
        let mut unaware = Vec::from_iter(tied.map(|it| it.cell).filter(|&it| it != id.decider));
        unaware.dedup();
        let waiting = matches!(ending, Ending::Decided(..)).then_some(ticket);
        let pause_max = if waiting.is_some() && !unaware.is_empty() { PROMPT } else { LAZY };
        let with_call = |share: OpenShare| (Call::new(share.cell, pause_max), share);
        let shares = shares.into_iter().map(with_call).map(|(call, share)| (share, call)).collect();
        let cancel = Call::new(id.decider, LAZY);
        let owed = None;
        let closing =
            Closing { id, ending, cancel, shares, waiting, owed, unaware, is_large, is_withheld };
        self.all.insert(id.number, closing);
        self.touched.push(id.number);
    }

    /// The cells that have yet to log the verdict of a decided attempt.
    pub(super) fn unaware(&self, attempt: u64) -> &[CellId] {
        self.all.get(&attempt).map_or(&[], |it| &it.unaware)
    }

    /// Its commit has stopped waiting for them, and is owed a [`Resolution`].
    pub(super) fn resolve_later(&mut self, attempt: u64) {
        let Some(closing) = self.all.get_mut(&attempt) else { return };
        closing.owed = closing.waiting.take();
        closing.shares.iter_mut().for_each(|(_, call)| call.relax());
    }

    pub(super) fn add_resolved(&mut self, ticket: Ticket) {
        self.resolved.push(ticket);
    }

    pub(super) fn withhold(&mut self, ticket: Ticket) {
        let is_its = |it: &&mut Closing| {
            it.owed == Some(ticket) || matches!(it.ending, Ending::Unknown(own) if own == ticket)
        };
        self.all.values_mut().rfind(is_its).into_iter().for_each(|it| it.is_withheld = true);
    }

    /// Resolves all, since their generation has ended. The cells settle what is left.
    pub fn forget(&mut self, cluster: &mut Cluster) {
        for mut closing in std::mem::take(&mut self.all).into_values() {
            closing.resolve(Resolution::Forgotten, cluster);
            closing.tell(Resolution::Forgotten, cluster);
        }
        self.tell_resolved(cluster);
    }

    fn tell_resolved(&mut self, cluster: &mut Cluster) {
        let outputs = self.resolved.drain(..).map(|it| Output::Resolved(it, Resolution::Forgotten));
        cluster.outputs.extend(outputs);
    }

    /// Has them all looked at.
    pub fn sweep(&mut self) {
        self.touched = self.all.keys().copied().collect();
    }

    /// Sends what is due.
    pub fn advance(
        &mut self,
        now: Time,
        lanes: &mut Lanes,
        cluster: &mut Cluster,
        in_flight: &mut InFlight,
    ) {
        self.tell_resolved(cluster);
        for number in self.touched.drain(..) {
            let Some(closing) = self.all.get_mut(&number) else { continue };
            closing.advance(now, cluster, in_flight);
            if closing.shares.is_empty() && !matches!(closing.ending, Ending::Unknown(_)) {
                lanes.end(closing.id);
                if closing.is_large {
                    replace_outcome(now, closing.id.decider, lanes, cluster, in_flight);
                }
                self.all.remove(&number);
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        number: u64,
        part: Part,
        reply: &CommitReply,
        cluster: &mut Cluster,
    ) {
        let Some(closing) = self.all.get_mut(&number) else { return };
        self.touched.push(number);
        match (part, &reply.outcome) {
            (Part::Share(number), _) => {
                // Its cell keeps the verdict for any other shares that it has.
                for (share, _) in closing.shares.extract_if(.., |it| it.0.number == number) {
                    closing.unaware.retain(|&cell| share.is_loose || cell != share.cell);
                }
            }
            (_, &Outcome::Done { index, times, .. }) => {
                let decided = Ending::Decided(index, times.from, reply.expiry_seen, reply.effect);
                closing.learn(decided);
            }
            // If it took effect, its shares were settled before that was forgotten.
            (_, Outcome::TooOld) => closing.resolve(Resolution::Forgotten, cluster),
            _ => closing.resolve(Resolution::NotCommitted, cluster),
        }
    }

    pub fn handle_failure(&mut self, now: Time, id: RequestId, number: u64, cluster: &Cluster) {
        let Some(closing) = self.all.get_mut(&number) else { return };
        self.touched.push(number);
        let calls = closing.shares.iter_mut().map(|(_, call)| call).chain([&mut closing.cancel]);
        calls.for_each(|call| call.handle_failure(now, id, Failure::Lost, cluster));
    }
}

impl Closing {
    fn advance(&mut self, now: Time, cluster: &mut Cluster, in_flight: &mut InFlight) {
        let is_gone = |cell, cluster: &Cluster| {
            cluster.map().cell(cell).is_some_and(|entry| entry.stage == CellStage::Removed)
        };
        if is_gone(self.id.decider, cluster) {
            self.resolve(Resolution::Forgotten, cluster);
        }
        self.shares.retain(|(share, _)| !is_gone(share.cell, cluster));
        self.unaware.retain(|&cell| !is_gone(cell, cluster));
        if self.unaware.is_empty() {
            self.tell(Resolution::Committed, cluster);
        }
        let ticket = self.waiting.unwrap_or(Ticket(0));
        let (commit, attempt) = (self.id, self.id.number);
        let mut is_open = false;
        let effect = if let Ending::Decided(.., effect) = self.ending { effect } else { None };
        let decision = match self.ending {
            Ending::Decided(index, time, expiry_seen, _) => Some((index, time, expiry_seen)),
            Ending::Aborted => None,
            Ending::Unknown(_)
                if planted::is_on(Bug::AbortUnknownCommit) && !self.shares.is_empty() =>
            {
                None
            }
            Ending::Unknown(_) => {
                if let Some(server) = self.cancel.due(now, cluster) {
                    let purpose = (Ticket(0), Purpose::Closing { attempt, part: Part::Cancel });
                    let request = (server, CommitRequest::Cancel(commit));
                    self.cancel.send(now, purpose, request, (cluster, in_flight));
                }
                is_open = true;
                None
            }
        };
        let tied =
            self.shares.iter().map(|it| &it.0).filter(|it| !it.is_loose && decision.is_some());
        let committed = Vec::from_iter(tied.filter_map(OpenShare::prepared));
        let ended = self.shares.iter_mut().filter(|(share, _)| share.is_loose || !is_open);
        for &mut (OpenShare { number, index, is_loose, .. }, ref mut call) in ended {
            let Some(server) = call.due(now, cluster) else { continue };
            let commit_at = |(prepared_at, (decided_at, time, expiry_seen))| Verdict::Commit {
                prepared_at,
                decided_at,
                time,
                expiry_seen,
            };
            let verdict =
                index.zip(decision).filter(|_| !is_loose).map_or(Verdict::Abort, commit_at);
            let others = committed.iter().filter(|it| it.number != number).copied().collect();
            let request =
                CommitRequest::Settle { id: ShareId { commit, number }, verdict, others, effect };
            let purpose = Purpose::Closing { attempt, part: Part::Share(number) };
            call.send(now, (ticket, purpose), (server, request), (cluster, in_flight));
        }
    }

    fn learn(&mut self, ending: Ending) {
        if let Ending::Unknown(ticket) = self.ending {
            (self.owed, self.ending) = (Some(ticket), ending);
        }
    }

    /// If its outcome is still unknown, no share is left that takes effect.
    fn resolve(&mut self, resolution: Resolution, cluster: &mut Cluster) {
        if let Ending::Unknown(_) = self.ending {
            self.learn(Ending::Aborted);
            self.tell(resolution, cluster);
        }
    }

    fn tell(&mut self, resolution: Resolution, cluster: &mut Cluster) {
        if let Some(ticket) = self.owed.take() {
            probe::hit("router: an unknown outcome was resolved");
            let resolution = if self.is_withheld { Resolution::Forgotten } else { resolution };
            cluster.outputs.push_back(Output::Resolved(ticket, resolution));
        }
    }
}

/// Cancels an attempt that was never made, in the lane that was freed last. If that is lost, the cell
/// forgets the large outcome in time.
fn replace_outcome(
    now: Time,
    cell: CellId,
    lanes: &mut Lanes,
    cluster: &mut Cluster,
    in_flight: &mut InFlight,
) {
    let (id, mut call) = (lanes.begin(cell), Call::new(cell, LAZY));
    if let Some(server) = call.due(now, cluster) {
        let purpose = (Ticket(0), Purpose::Closing { attempt: id.number, part: Part::Cancel });
        call.send(now, purpose, (server, CommitRequest::Cancel(id)), (cluster, in_flight));
    }
    lanes.end(id);
}
