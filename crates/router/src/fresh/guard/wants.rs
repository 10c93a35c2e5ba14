//! Word that an operation wants from a cell that it names: the witness of an answer.

use std::time::Duration;

use huddle_base::{Time, UnixMillis};
use huddle_wire::CellId;
use huddle_wire::word::Word;

use super::{Guard, Idle, Record};
use crate::Ticket;
use crate::fresh::contacts::Mark;
use crate::health::cluster::Cluster;

/// So many quiet routers leave the servers idle, and would share no check. Guessed, between measurements with 1
/// and 100: `journal/witnesses.md`.
const FEW_ROUTERS_MAX: u32 = 8;
/// Reads that take so long have met a queue, which a quiet router's pings would lengthen. Derived: half of the
/// queueing at which queries are held back.
const QUEUED_LATENCY: Duration = Duration::from_millis(10);
/// Once a cell's witnesses have been silent, its servers make checks for this long. Derived: as long as a
/// silent server is left alone.
const CHECKED_SPAN: Duration = Duration::from_secs(1);

impl Guard {
    /// Whether the cell has answered a read or a ping that was sent after the mark.
    pub fn has_answered(&self, cell: CellId, mark: Mark) -> bool {
        self.cells.get(&cell).is_some_and(|it| it.answered >= mark)
    }

    /// Has the operation woken when two of the cell's servers have answered from `mark` on.
    pub fn await_cell(&mut self, now: Time, ticket: Ticket, cell: CellId, mark: Mark) {
        let Some(record) = self.cells.get_mut(&cell) else { return };
        let since = *self.by_ticket.entry(ticket).or_default().idle_since.get_or_insert(now);
        record.want(mark, || self.wanted.push(cell));
        record.add_idle(Idle { ticket, mark, since });
    }

    /// The time of day in one of the cell's words from `mark` on that will do.
    pub fn time_of_witness(
        &self,
        cell: CellId,
        mark: Mark,
        will_do: impl Fn(&Word) -> bool,
    ) -> Option<UnixMillis> {
        self.cells.get(&cell)?.contact.find_word(mark, |it| will_do(&it.word)).map(|it| it.time)
    }

    /// Whether a read should do without its server's check.
    pub fn prefers_witness(&self, now: Time, cell: CellId, cluster: &Cluster) -> bool {
        self.uses_witnesses(cluster)
            && self.cells.get(&cell).is_some_and(|it| it.may_pair(now, cell, cluster))
    }

    /// A witness is shared by one process's queries, and a check by one server's readers.
    ///
    /// A check crosses a full network three times. So a busy router with a backlog makes checks too, or it would see
    /// a third of the queue that the others see, and take their share: `journal/checks-in-a-surge.md`. But if the
    /// queue is at the servers, checks would only add to their work.
    pub(super) fn uses_witnesses(&self, cluster: &Cluster) -> bool {
        let may_spare_pings = || {
            cluster.routers() <= FEW_ROUTERS_MAX && cluster.median_latency.get() < QUEUED_LATENCY
        };
        let may_fill_network = cluster.is_crowded && !cluster.has_queues;
        !cluster.is_in_crowd() && !may_fill_network && (self.is_busy || may_spare_pings())
    }

    pub fn prefer_checks(&mut self, now: Time, cell: CellId) {
        self.cells.entry(cell).and_modify(|it| it.prefer_checks(now));
    }
}

impl Record {
    pub(super) fn may_pair(&self, now: Time, cell: CellId, cluster: &Cluster) -> bool {
        self.checked_until <= now && cluster.has_prompt_pair(now, cell)
    }

    pub(super) fn prefer_checks(&mut self, now: Time) {
        self.checked_until = now + CHECKED_SPAN;
    }

    fn add_idle(&mut self, idle: Idle) {
        let place =
            self.idle.binary_search_by_key(&(idle.mark, idle.ticket), |it| (it.mark, it.ticket));
        place.err().into_iter().for_each(|at| self.idle.insert(at, idle));
    }

    /// Calls `list` unless its word is awaited already.
    pub(super) fn want(&mut self, mark: Mark, list: impl FnOnce()) {
        if self.wanted <= self.answered && self.answered < mark {
            list();
        }
        self.wanted = self.wanted.max(mark);
    }
}
