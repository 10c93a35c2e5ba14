//! Decides when a leader that routers can't reach hands over to another replica.
//!
//! Raft sees only the links between replicas, so such a leader would stay for ever. A router that
//! gets no answer tells any replica, which passes that on to the leader. The router may be the one
//! at fault, and a new leader starts with an empty ledger, so the leader asks for more evidence
//! while other routers still reach it. Lost packets are such evidence, since being busy loses none.
//! The router's kernel sees lost requests, and the leader's own sees lost replies.
//! It also limits how often it hands over.
//!
//! No answer depends on this module: a wrong decision costs one change of leader.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::peer::CellMessage;

use crate::log::context::Context;

/// A leader without a request for this long may be cut off from every router. Derived: a little
/// less than a router waits before it complains.
const ISOLATED_AFTER: Duration = Duration::from_millis(400);
/// How long a router must have gone unanswered while others reach the leader. Guessed: longer than
/// an overloaded machine keeps a process waiting.
const ONE_ROUTER_SILENCE: Duration = Duration::from_secs(2);
/// The same, if the leader has lately been held up. Derived: longer than a router waits for a write.
const STRAINED_SILENCE: Duration = Duration::from_secs(4);
/// The least time between two of one server's handovers, when no router reaches it. Guessed.
const ISOLATED_INTERVAL: Duration = Duration::from_secs(3);
/// The same, when some do. Routers that each reach another server would otherwise move the
/// leadership back and forth. Guessed.
const ONE_ROUTER_INTERVAL: Duration = Duration::from_secs(30);
/// An entry that takes this long to be applied explains a router's wait. Derived: a little less than
/// a router waits before it complains.
const SLOW_ENTRY: Duration = ISOLATED_AFTER;
/// A leader that hasn't advanced for this long was held up. Derived: two pings.
const HELD_UP_AFTER: Duration = Duration::from_millis(200);
/// After a silence this long, the leader asks whether its replies are lost. Derived: as a router does for its
/// requests.
const LOSSY_SILENCE: Duration = Duration::from_millis(800);
/// It asks at most this often. Derived: as often as one router complains.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A leader that hands over for lost packets takes no read lease for this long. It may miss the next leader's
/// entries too, and the writes that have waited for it once would wait again. Derived: the handover, and two leases.
const LOSSY_LEASELESS: Duration = Duration::from_millis(1800);

/// What a router says of a leader.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Complaint {
    SilentFor(Duration),
    LosesPackets,
}

#[derive(Default)]
pub(crate) struct Reachability {
    request_at: Time,
    advanced_at: Time,
    handed_over_at: Option<Time>,
    /// Who last passed on a complaint that lost replies would explain, until that has been checked.
    unexplained: Option<ServerId>,
    losses_checked_at: Time,
    /// An entry that is not yet applied, and when it was first seen.
    timed_entry: Option<(u64, Time)>,
    /// Until then, a silence may be due to a long turn.
    slow_until: Time,
    /// Until then, a short one may be due to a write that waits, in the log or outside it.
    waiting_until: Time,
    /// Until then, a part of a long one may have been due to a long turn.
    strained_until: Time,
}

impl Reachability {
    pub fn note_request(&mut self, now: Time) {
        self.request_at = now;
    }

    /// A write is waiting for copies, for room or in the log, so its router may hear nothing for a while.
    /// That excuses no longer silence, since the router then asks for a sign of life.
    pub fn note_waiting_write(&mut self, now: Time) {
        self.waiting_until = now + SLOW_ENTRY;
    }

    /// Times one entry after another, from the log to the state.
    pub fn note_progress(&mut self, now: Time, applied_index: u64, last_index: u64) {
        let is_entry_slow = self.timed_entry.is_some_and(|(_, since)| now - since >= SLOW_ENTRY);
        if is_entry_slow {
            self.note_waiting_write(now);
        }
        if self.was_held_up(now) {
            self.slow_until = now + SLOW_ENTRY;
            self.strained_until = now + ONE_ROUTER_SILENCE;
        }
        self.advanced_at = now;
        self.timed_entry.take_if(|(index, _)| last_index.min(*index) <= applied_index);
        if applied_index < last_index {
            self.timed_entry.get_or_insert((last_index, now));
        }
    }

    /// If so, as by a long turn, requests may lie unread behind a complaint.
    fn was_held_up(&self, now: Time) -> bool {
        now - self.advanced_at >= HELD_UP_AFTER
    }

    fn should_hand_over(&self, now: Time, complaint: Complaint) -> bool {
        let is_under = |limit| matches!(complaint, Complaint::SilentFor(it) if it < limit);
        let is_brief = is_under(ONE_ROUTER_SILENCE);
        let is_slow = now < self.slow_until || self.was_held_up(now);
        let interval = match now - self.request_at >= ISOLATED_AFTER {
            _ if is_slow && complaint != Complaint::LosesPackets => return false,
            _ if now < self.waiting_until && is_brief => return false,
            true => ISOLATED_INTERVAL,
            false if is_brief => return false,
            false if now < self.strained_until && is_under(STRAINED_SILENCE) => return false,
            false => ONE_ROUTER_INTERVAL,
        };
        self.handed_over_at.is_none_or(|at| now - at >= interval)
    }

    /// A router has told `recipient`, which may be this server, that `leader` doesn't answer it.
    pub fn handle_complaint(
        &mut self,
        now: Time,
        context: &mut Context,
        recipient: ServerId,
        leader: ServerId,
        complaint: Complaint,
    ) {
        if context.replica.leader() != Some(leader) {
            return;
        }
        if leader != context.config.me {
            let message = match complaint {
                Complaint::SilentFor(silent_for) => CellMessage::LeaderUnreachable { silent_for },
                Complaint::LosesPackets => CellMessage::LeaderLosesPackets,
            };
            return context.send(leader, message);
        }
        if self.should_hand_over(now, complaint) {
            probe::hit("cell: a leader that a router can't reach hands over");
            self.handed_over_at = Some(now);
            context.replica.transfer_leadership(now, recipient);
            if complaint == Complaint::LosesPackets {
                context.replica.decline_read_leases(now + LOSSY_LEASELESS);
            }
        } else if matches!(complaint, Complaint::SilentFor(it) if it >= LOSSY_SILENCE) {
            self.unexplained = Some(recipient);
        }
    }

    /// The recipient of a complaint for which to ask now whether replies are being lost.
    pub fn take_unexplained(&mut self, now: Time) -> Option<ServerId> {
        let is_due = now - self.losses_checked_at >= LOSS_CHECK_INTERVAL;
        let recipient = self.unexplained.take_if(|_| is_due)?;
        self.losses_checked_at = now;
        Some(recipient)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_was_held_up_is_cut_off_only_once_it_has_listened_in_vain() {
        let (mut reachability, mut now) = (Reachability::default(), Time::ZERO + ISOLATED_AFTER);
        let complaint = Complaint::SilentFor(ISOLATED_AFTER);
        for _ in 0..4 {
            assert!(!reachability.should_hand_over(now, complaint));
            reachability.note_progress(now, 0, 0);
            now = now + ISOLATED_AFTER / 4;
        }
        assert!(reachability.should_hand_over(now, complaint));
    }

    #[test]
    fn a_leader_that_was_lately_held_up_waits_for_a_longer_silence() {
        let (mut reachability, now) = (Reachability::default(), Time::ZERO + ONE_ROUTER_INTERVAL);
        reachability.note_progress(now, 0, 0);
        let now = now + SLOW_ENTRY;
        reachability.advanced_at = now;
        reachability.note_request(now);
        assert!(!reachability.should_hand_over(now, Complaint::SilentFor(ONE_ROUTER_SILENCE)));
        assert!(reachability.should_hand_over(now, Complaint::SilentFor(STRAINED_SILENCE)));
    }

    #[test]
    fn writes_that_wait_for_copies_excuse_only_a_short_silence() {
        let (mut reachability, now) = (Reachability::default(), Time::ZERO + ONE_ROUTER_INTERVAL);
        reachability.advanced_at = now;
        reachability.note_waiting_write(now);
        assert!(!reachability.should_hand_over(now, Complaint::SilentFor(ONE_ROUTER_SILENCE / 2)));
        reachability.note_request(now);
        assert!(reachability.should_hand_over(now, Complaint::SilentFor(ONE_ROUTER_SILENCE)));
    }
}
