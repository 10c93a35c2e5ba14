//! A turn of only the log, the stamps and the reads.
//!
//! Most of a cell's inputs are a step of an entry or of a check, and concern no other part. A whole turn visits about thirty,
//! each cold in the cache, and takes twice as long. Once an entry can be applied, or anything else has changed that those
//! parts follow, a whole turn must come next.

use huddle_base::Time;
use huddle_base::planted::{self, Bug};

use crate::Cell;

impl Cell {
    /// Takes the place of [`Cell::advance`] after reads, steps of the log and messages for this server's bundles, if no
    /// timer is due. Says whether that was enough.
    #[must_use]
    pub fn advance_briefly(&mut self, now: Time) -> bool {
        // Looks are sent before the replica is advanced.
        if self.hot.has_readers() {
            return false;
        }
        let shares_write = self.context.take_has_proposed();
        self.context.end_round_if_due(now, shares_write);
        self.context.take_has_proposed();
        self.advance_replica(now);
        self.context.advance_stamps(now, &self.pending);
        if self.has_log_left_work(now) && !planted::is_on(Bug::EndTurnTooSoon) {
            return false;
        }
        self.context.advance_idle_through(now);
        if self.has_news_for_bundles || self.bundles.poll_timeout() <= now {
            self.advance_bundles(now);
        }
        if self.has_waiting_reads() {
            self.reading().advance_waiters(now);
        }
        !self.have_reads_left_more_than_waits()
            && !self.traffic.absences.is_due(now)
            && (self.leader.is_some() || !self.traffic.evidence.reads.is_report_due(now))
            && !self.bundles.have_reads_left_news()
    }

    /// Whether anything has changed that other parts follow, or one of them waits for the log.
    fn has_log_left_work(&mut self, now: Time) -> bool {
        let limit = self.apply_limit();
        let replica = &self.context.replica;
        replica.may_apply(limit)
            || self.standing != self.standing(now)
            || self.backlog.poll_timeout() != Time::NEVER
            || self.context.has_unpromised_capacity()
            || !self.locked_out.is_empty()
    }

    pub(crate) fn standing(&self, now: Time) -> Standing {
        let replica = &self.context.replica;
        Standing {
            term: replica.term(),
            leader: replica.leader(),
            applied: replica.applied(),
            may_read: replica.may_read(now),
            capacity_bytes: self.pending.capacity_bytes(),
        }
    }
}

/// What the other parts follow of the log.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Standing {
    term: u64,
    leader: Option<huddle_wire::ServerId>,
    applied: u64,
    may_read: bool,
    capacity_bytes: u64,
}
