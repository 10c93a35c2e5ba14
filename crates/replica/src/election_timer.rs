//! When a follower next campaigns. It replaces the Raft library's election timeout, which counts ticks.

use std::time::Duration;

use huddle_base::{Time, stretched};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::Timing;

/// The wait for votes doubles after each election without a result, up to this many times.
/// Guessed: 3.2 s lets voters whose syncs take over a second still elect somebody.
const DOUBLINGS_MAX: u32 = 4;
/// A candidate's own sync counts as at most this many ping intervals. One that took longer met a pause
/// or a hang, which says nothing of its voters' disks. Guessed: the doublings cover slower ones.
const OWN_SYNC_PINGS_MAX: u32 = 10;
/// How many times in one ping interval a new group's first seat campaigns. Guessed.
const FIRST_CAMPAIGNS_PER_PING: u32 = 4;
/// Guessed: a ping that TCP delivers late, the promise that follows it, and two elections.
const YIELDED_LEASES: u32 = 4;

pub(crate) struct ElectionTimer {
    timing: Timing,
    campaign_at: Time,
    failed_campaigns: u32,
    /// When it voted for itself, until its disk has that vote.
    voted_at: Option<Time>,
}

impl ElectionTimer {
    pub fn new(timing: Timing) -> Self {
        Self { timing, campaign_at: Time::ZERO, failed_campaigns: 0, voted_at: None }
    }

    pub fn campaign_at(&self) -> Time {
        self.campaign_at
    }

    pub fn campaign_now(&mut self, now: Time) {
        self.campaign_at = now;
    }

    /// Waits until a promise made now has run out.
    pub fn wait_one_lease(&mut self, now: Time, random: &mut SmallRng) {
        self.wait(now, stretched(self.timing.lease), random);
    }

    /// For a former leader whose own link may be bad. It has the longest log, and would often win again.
    pub fn let_others_go_first(&mut self, now: Time, random: &mut SmallRng) {
        self.wait(now, self.timing.lease * YIELDED_LEASES, random);
    }

    pub fn wait_one_ping(&mut self, now: Time, random: &mut SmallRng) {
        self.wait(now, self.timing.renew, random);
    }

    /// After a ping that came late. More may be just behind it.
    pub fn wait_for_next_ping(&mut self, now: Time, random: &mut SmallRng) {
        self.wait(now, self.timing.renew * 2, random);
    }

    /// For a new group's first seat, which has no rival, and only waits for its peers to join.
    pub fn wait_briefly(&mut self, now: Time) {
        self.campaign_at = now + self.timing.renew / FIRST_CAMPAIGNS_PER_PING;
    }

    /// The voters' disks may be slow, and a candidate that always gave up too soon would never win.
    pub fn wait_for_votes(&mut self, now: Time, random: &mut SmallRng) {
        self.voted_at = Some(now);
        self.wait(now, self.votes_wait(), random);
    }

    /// A candidate's disk has its vote, so its requests leave only now. A voter must sync too, and
    /// is given twice as long as this disk took.
    pub fn note_own_vote_synced(&mut self, now: Time, random: &mut SmallRng) {
        if let Some(voted_at) = self.voted_at.take() {
            let own_sync = (now - voted_at).min(self.timing.renew * OWN_SYNC_PINGS_MAX);
            self.wait(now, self.votes_wait() + 2 * own_sync, random);
        }
    }

    fn votes_wait(&self) -> Duration {
        self.timing.renew * (2 << self.failed_campaigns.min(DOUBLINGS_MAX))
    }

    pub fn note_failed_campaign(&mut self) {
        self.failed_campaigns += 1;
    }

    pub fn note_leader_elected(&mut self) {
        self.failed_campaigns = 0;
    }

    /// The random part makes it unlikely that two replicas campaign at once.
    fn wait(&mut self, now: Time, span: Duration, random: &mut SmallRng) {
        let jitter = random.random_range(Duration::ZERO..=self.timing.election_jitter);
        self.campaign_at = now + span + jitter;
    }
}
