//! What a leader does: sends entries and pings, tells followers what it has applied, and gives way.
//!
//! It gives way when it resigns, when its disk falls behind both followers', and when nobody
//! answers it. It frees its followers from their promises only after all its leases are over.

use huddle_wire::replica::{Body, Ping, Position};
use huddle_wire::{ServerId, Time, probe};
use raft::eraftpb::MessageType;

use crate::consensus::raft_id;
use crate::exclusion::third_seat;
use crate::following::Resignation;
use crate::leadership::Leadership;
use crate::{Replica, Seat};

/// A checkpoint may take this many times as long as a log write before the disk counts as stalled.
const CHECKPOINT_STALL_FACTOR: u32 = 10;

impl Replica {
    /// If this replica leads, it hands over once its leases have run out: to `preferred`, unless the
    /// other follower has more of the log. Unlike after [`Replica::resign`], it may lead again.
    pub fn transfer_leadership(&mut self, now: Time, preferred: ServerId) {
        let seat = self.state.seats.servers.iter().position(|server| *server == preferred);
        if let Some(leadership) = &mut self.leadership {
            leadership.start_yielding(now);
            leadership.preferred_successor = seat;
        }
    }

    pub(crate) fn advance_leading(&mut self) {
        let table_is_full = self.table_is_full();
        self.leadership.iter_mut().for_each(|leader| leader.note_table(self.now, table_is_full));
        let (now, is_stalled) = (self.now, self.is_worse_than_followers());
        let is_done = table_is_full || self.applied.index == self.last_index();
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.is_unheard(now) {
            probe::hit("replica: an unheard leader steps down");
            return self.step_down(0);
        }
        if is_stalled {
            probe::hit("replica: a leader's disk has stalled");
        }
        if is_stalled || self.resignation != Resignation::None {
            leadership.start_yielding(now);
        }
        let hands_over = !leadership.accepts(now) && (is_done || leadership.must_hand_over(now));
        let is_ping_due = leadership.is_ping_due(now);
        let announced_index =
            std::mem::replace(&mut leadership.announced_index, self.applied.index);

        self.send_entries();
        if is_ping_due && !hands_over {
            self.send_pings();
        } else if announced_index < self.applied.index {
            self.peers().into_iter().for_each(|peer| self.send(peer, Body::Applied(self.applied)));
        }
        if hands_over {
            self.hand_over();
        }
    }

    pub(crate) fn handle_pong(
        &mut self,
        peer: Seat,
        term: u64,
        sent: Time,
        last: Position,
        asked: Option<Time>,
    ) {
        let Some(leadership) = &mut self.leadership else { return };
        if term != self.state.term || sent > self.now {
            return;
        }
        leadership.note_pong(peer, sent, asked);
        let trimmed = self.raft.store().trimmed();
        if self.raft.store().contains(last) {
            leadership.note_held(peer, last.index);
        }
        // Raft waits for ever on a follower that is behind the log, even after its snapshot.
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer))
            && progress.next_idx <= trimmed.index
            && last.index >= trimmed.index
        {
            progress.become_probe();
            progress.next_idx = trimmed.index + 1;
        }
        self.step_bare(MessageType::MsgHeartbeatResponse, peer, term, 0);
    }

    /// Stops counting on anything that a seat has acknowledged.
    pub(crate) fn forget_progress(&mut self, peer: Seat) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.fence(self.now, peer);
        let next_index = self.last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.become_probe();
            progress.matched = 0;
            progress.next_idx = next_index;
        }
    }

    fn disk_has_stalled(&self) -> bool {
        let stall = self.config.timing.disk_stall;
        self.saver.delay(self.now) >= stall || self.table_has_stalled()
    }

    fn table_has_stalled(&self) -> bool {
        let stall = self.config.timing.disk_stall * CHECKPOINT_STALL_FACTOR;
        self.checkpoints.delay(self.now) >= stall && self.table_is_full()
    }

    /// When every disk is slow, an election would only add to the wait.
    fn is_worse_than_followers(&self) -> bool {
        let log = &self.raft.raft_log;
        let table_alone = |leader: &Leadership| leader.is_blocked_by_own_table(self.now);
        self.disk_has_stalled() && (log.committed > log.persisted || self.table_has_stalled())
            || self.leadership.as_ref().is_some_and(table_alone)
    }

    fn send_entries(&mut self) {
        let last_index = self.last_index();
        for id in self.peers().map(raft_id) {
            // Each turn fills a place in flight, or sends nothing and ends the loop.
            while self.raft.prs().get(id).is_some_and(|progress| progress.next_idx <= last_index) {
                let queued = self.raft.msgs.len();
                self.raft.send_append(id);
                if self.raft.msgs.len() == queued {
                    break;
                }
            }
        }
        self.absorb_raft();
    }

    fn send_pings(&mut self) {
        let (now, leads, committed) = (self.now, self.leads(), self.raft.raft_log.committed);
        for peer in self.peers() {
            let granting = self.leadership.as_mut().filter(|_| leads);
            let ping = Ping {
                grant: granting.and_then(|leader| leader.grant(now, peer, self.applied.index)),
                sent: now,
                committed: committed.min(self.matched(peer)),
                applied: self.applied,
                trimmed: self.log().trimmed(),
                misses_third: self.contacts.is_missing(now, third_seat(self.seat, peer)),
            };
            self.send(peer, Body::Ping(ping));
        }
        self.leadership.iter_mut().for_each(|leader| leader.note_pinged(now, committed));
    }

    fn hand_over(&mut self) {
        probe::hit("replica: a leader hands over");
        let successor = self.leadership.as_ref().and_then(|leadership| {
            self.peers().into_iter().max_by_key(|peer| leadership.fitness(*peer))
        });
        self.step_down(0);
        self.following.release();
        for peer in self.peers() {
            self.send(peer, Body::Resigned { successor: Some(peer) == successor });
        }
    }
}
