//! Notices which of a leader's links to its followers lose packets.
//!
//! TCP hides such losses, so the leader keeps its lease, and no silence is long enough for a router to
//! complain. Yet many requests wait for TCP's timeout. If the links to *both* followers lose packets, the
//! fault is most likely the leader's. It then complains of itself, and `reachability` decides. If only one
//! does, that follower gets no read lease, so that the leader doesn't count on its disk.
//!
//! No answer depends on this module: a wrong decision costs one change of leader, or a follower's readiness.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::usage::Packets;

use crate::log::context::Context;

/// How often the links are sampled. Derived: as often as a leader pings.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// How many samples are judged together. Derived: with the handover, they take under 2 s.
const SAMPLES_MAX: usize = 15;
/// A link is lossy if it has lost one packet in this many. Measured: `journal/lossy-links.md`.
const PACKETS_PER_LOSS_MAX: u64 = 50;
/// And only if so many samples have losses. Guessed: one hiccup may span two.
const LOSSY_SAMPLES_MIN: usize = 3;
/// A follower gets no read lease until its link has been sound for this long. Guessed: a link that is waiting out
/// TCP's timeouts shows no new losses meanwhile.
const LEASELESS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Losses {
    /// The term in which they were taken.
    term: u64,
    /// By seat, the oldest first.
    samples: VecDeque<[Packets; 3]>,
    sample_at: Time,
}

impl Losses {
    /// If this leader's link is lossy, returns a follower to hand over to.
    pub fn check(
        &mut self,
        now: Time,
        context: &mut Context,
        take_packets: impl FnMut(ServerId) -> Packets,
    ) -> Option<ServerId> {
        if now < self.sample_at || !context.replica.leads() {
            return None;
        }
        let (servers, term) = (context.replica.seats().servers, context.replica.term());
        self.sample_at = now + SAMPLE_INTERVAL;
        self.samples.push_back(servers.map(take_packets));
        // A term's first sample reaches back to another's.
        let kept = if std::mem::replace(&mut self.term, term) == term { SAMPLES_MAX } else { 0 };
        self.samples.drain(..self.samples.len().saturating_sub(kept));
        let is_lossy = |&seat: &usize| servers[seat] != context.config.me && self.is_lossy(seat);
        let mut lossy = (0..3).filter(is_lossy).map(|seat| servers[seat]);
        let (first, second) = (lossy.next()?, lossy.next());
        if second.is_none() {
            context.replica.withhold_read_leases(first, now + LEASELESS);
        }
        second
    }

    fn is_lossy(&self, seat: usize) -> bool {
        let samples = self.samples.iter().map(|sample| sample[seat]);
        let sent: u64 = samples.clone().map(|it| u64::from(it.sent)).sum();
        let losses = samples.map(|it| u64::from(it.lost)).filter(|&lost| lost > 0);
        losses.clone().count() >= LOSSY_SAMPLES_MIN
            && losses.sum::<u64>() * PACKETS_PER_LOSS_MAX >= sent
    }
}
