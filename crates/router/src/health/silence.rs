//! Notices a leader that this router needs and can't reach, so that its cell can be told.
//!
//! A leader is *missed* whenever a request to it is found unanswered, or a connection to it is
//! wanted and has failed. A *silence* is an unbroken run of misses. The router reports a long one
//! to another replica, and the cell decides whether to change its leader.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::control::Control;
use huddle_wire::{CellId, ServerId};
use rustc_hash::FxHashMap;

/// A silence this long is reported. Derived: with the 0.6 s that a leader needs to hand over, and
/// the search for a follower to tell, writes resume within 2 s.
pub(crate) const REPORTED_SILENCE: Duration = Duration::from_millis(500);
/// One this long, in which TCP loses packets, is reported as that. Derived: TCP's second repeat has had
/// time to arrive, and writes still resume within 2 s.
const LOSSY_SILENCE: Duration = Duration::from_millis(800);
/// Reports may be lost, so they are repeated this often. Derived: as often as a leader pings.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A silence has ended if the leader wasn't missed for this long. Derived: above a retry's pause.
const SILENCE_GAP_MAX: Duration = Duration::from_millis(250);

struct Silence {
    leader: ServerId,
    since: Time,
    missed_at: Time,
    report_at: Time,
    is_lossy_until: Time,
}

/// At most one silence for each cell.
#[derive(Default)]
pub(crate) struct Silences {
    by_cell: FxHashMap<CellId, Silence>,
    reports: Vec<(CellId, Control)>,
}

impl Silences {
    /// Nothing has come from `leader` since `since`, although something was due.
    pub fn miss(&mut self, now: Time, cell: CellId, leader: ServerId, since: Time) {
        // A router that was running would have noticed sooner. So it was paused, and the answer may lie unread.
        let since = if now - since > 2 * REPORTED_SILENCE { now } else { since };
        let fresh = || Silence {
            leader,
            since,
            missed_at: now,
            report_at: now,
            is_lossy_until: Time::ZERO,
        };
        let silence = self.by_cell.entry(cell).or_insert_with(fresh);
        if silence.leader != leader || now - silence.missed_at > SILENCE_GAP_MAX {
            *silence = fresh();
        }
        silence.missed_at = now;
        let silent_for = now - silence.since;
        if silent_for >= REPORTED_SILENCE && now >= silence.report_at {
            silence.report_at = now + REPORT_INTERVAL;
            let report = match silent_for >= LOSSY_SILENCE && now < silence.is_lossy_until {
                true => Control::LeaderLosesPackets { leader },
                false => Control::LeaderUnreachable { leader, silent_for },
            };
            self.reports.push((cell, report));
        }
    }

    /// Whether a write to `server` would most likely go unanswered too, and so end as unknown.
    pub fn is_silent(&self, now: Time, cell: CellId, server: ServerId, replied_at: Time) -> bool {
        self.by_cell.get(&cell).is_some_and(|silence| {
            silence.leader == server
                && replied_at <= silence.since
                && now - silence.since >= REPORTED_SILENCE
                && now - silence.missed_at <= SILENCE_GAP_MAX
        })
    }

    /// Packets to `server` are being lost. If it is a silent leader, the next reports say so.
    pub fn blame_network(&mut self, now: Time, server: ServerId) {
        let silences = self.by_cell.values_mut().filter(|silence| silence.leader == server);
        silences.for_each(|silence| silence.is_lossy_until = now + SILENCE_GAP_MAX);
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// The next report to send to any replica of its cell.
    pub fn poll_report(&mut self) -> Option<(CellId, Control)> {
        self.reports.pop()
    }
}
