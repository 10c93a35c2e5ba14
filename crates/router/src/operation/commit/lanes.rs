//! Gives each attempt its id and each commit its rank, from what cells' leaders have lately said.
//!
//! An id needs a recent *mark* of its cell. Each reply brings one, and a cell that fails loses its
//! mark. So a commit also knows by the marks that its cells are up, before it locks any key.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::{CommitId, CommitReply, CommitRequest, Lane, Writer};
use huddle_wire::{CellId, RequestId};

use super::call::{Call, PROMPT};
use crate::Ticket;
use crate::health::cluster::Cluster;
use crate::health::in_flight::{InFlight, Purpose, SentRequest};
use crate::operation::Failure;

#[derive(Default)]
struct CellLanes {
    /// An entry that it had applied, and when that was asked.
    mark: Option<(u64, Time)>,
    asking: Option<Call>,
    /// The last that was freed is used first, so the cell keeps few outcomes.
    free: Vec<u32>,
    count: u32,
}

pub(crate) struct Lanes {
    writer: Writer,
    cells: BTreeMap<CellId, CellLanes>,
    last_number: u64,
    clock: u64,
}

impl Lanes {
    pub fn new(writer: Writer) -> Self {
        Self { writer, cells: BTreeMap::new(), last_number: 0, clock: 0 }
    }

    /// It is younger than every commit that this router has heard of.
    pub fn next_rank(&mut self) -> Rank {
        let Writer(router, sibling) = self.writer;
        self.clock = self.clock.saturating_add(1);
        Rank { clock: self.clock, tie: router.0.wrapping_add(sibling) }
    }

    /// A rank of its own for a query that began when this was the [clock](Self::clock).
    pub fn rank_at(&mut self, clock: u64) -> Rank {
        let next = self.next_rank();
        Rank { clock, tie: next.tie ^ next.clock.rotate_left(32) }
    }

    /// The highest clock of any rank that this router has heard of.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    pub fn hear_clock(&mut self, clock: u64) {
        self.clock = self.clock.max(clock);
    }

    /// Whether the cell has a mark below this age, and its leader seems well. If not, it is asked for one.
    pub(super) fn renew_mark(
        &mut self,
        now: Time,
        cell: CellId,
        age_max: Duration,
        (cluster, in_flight): (&mut Cluster, &mut InFlight),
    ) -> bool {
        let lanes = self.cells.entry(cell).or_default();
        if lanes.mark.is_some_and(|(_, at)| now - at < age_max)
            && cluster.pick_for_write(now, cell).is_some()
        {
            return true;
        }
        let call = lanes.asking.get_or_insert(Call::new(cell, PROMPT));
        if let Some(server) = call.due(now, cluster) {
            call.send(
                now,
                (Ticket(0), Purpose::Mark),
                (server, CommitRequest::Mark),
                (cluster, in_flight),
            );
        }
        false
    }

    /// Takes a lane. Without a mark, the attempt may be refused as too old.
    pub(super) fn begin(&mut self, decider: CellId) -> CommitId {
        let lanes = self.cells.entry(decider).or_default();
        let lane = lanes.free.pop().unwrap_or(lanes.count);
        lanes.count = lanes.count.max(lane + 1);
        self.last_number += 1;
        let since = lanes.mark.map_or(0, |(index, _)| index);
        CommitId { decider, lane: Lane(self.writer, lane), number: self.last_number, since }
    }

    /// Nobody needs the attempt's outcome any more.
    pub(super) fn end(&mut self, id: CommitId) {
        self.cells.entry(id.decider).or_default().free.push(id.lane.1);
    }

    pub fn hear(&mut self, sent: &SentRequest, reply: &CommitReply) {
        let lanes = self.cells.entry(sent.cell).or_default();
        (lanes.mark, lanes.asking) = (Some((reply.applied, sent.sent_at)), None);
        self.hear_clock(reply.clock);
    }

    pub(super) fn forget_mark(&mut self, cell: CellId) {
        self.cells.entry(cell).or_default().mark = None;
    }

    /// A request for a mark has failed. Says whether to ask again at once.
    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        cell: CellId,
        cluster: &Cluster,
    ) -> bool {
        let call = self.cells.get_mut(&cell).and_then(|lanes| lanes.asking.as_mut());
        call.is_some_and(|call| {
            call.handle_failure(now, id, Failure::Lost, cluster);
            !call.is_failing()
        })
    }
}
