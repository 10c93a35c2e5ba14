//! Keeps a sound disk from two old ones that run a program from before 0.5.
//!
//! Two backups from when this seat was excluded go on at once, and such a program never stops. The only
//! proof is their record of that exclusion, which this disk knows to have ended. They would take over
//! the later record if they saw it, and readmit this replica if they heard it.
//!
//! So beside such a program a peer gets only hellos, and welcomes without that record, until it has shown
//! its own. If that is the old one, it stays *suspect*, also once both are upgraded. One old disk learns
//! better from its partner. Two never do, and this replica stops them: it says that both are being excluded.
//! An upgraded one of them then takes no part. Nor does it join while the third answers with a later log.
//! If this replica hears only one, which doesn't learn better, it says so of that one alone.
//!
//! It leaves out a pair of which the third meets an upgraded one first, or only one whose partner it has excluded,
//! and a pair that has given the third's seat away.
//!
//! Nor does such a program rejoin when a stand-in has superseded it. Its welcome then has a token from
//! before the stand-in's, and isn't taken. That leaves out one whose token has changed meanwhile.

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::replica::{Exclusion, ExclusionStage as Stage, Position, ReplicaStatus, Token};

use super::Replica;
use crate::catch_up::rejoin::OVERRIDE_TERM_GAP;
use crate::exclusion::Records;
use crate::{Seat, third_seat};

/// With this many tokens of a seat, no old program counts in it: any token that was forgotten could be
/// a superseded machine's. Guessed: over an hour of a restart each second.
const TOKENS_MAX: usize = 4096;
/// How many leases a suspect gets to learn better. Guessed: a partner that it hears tells it within one.
const LEARNING_LEASES: u32 = 2;

/// By seat.
#[derive(Default)]
pub(super) struct OldPrograms {
    /// The holder, if it was last heard running one.
    holders: [Option<ServerId>; 3],
    /// When the peer first showed its records, since it or this replica last began to rejoin.
    pub shown_at: [Option<Time>; 3],
    /// Since when each of its welcomes has made it suspect.
    suspect_since: [Option<Time>; 3],
    /// The tokens of its welcomes to this incarnation, by when they first came.
    pub tokens: [Vec<Token>; 3],
    /// Whether its last welcome came from a superseded process.
    is_superseded: [bool; 3],
    /// Where the peer's log ended in its last answer, and when that came.
    pub shown_logs: [(Position, Time); 3],
}

impl Replica {
    /// Says whether a server runs a program from before 0.5. Call it before each of its messages.
    pub fn note_program(&mut self, server: ServerId, is_old: bool) {
        if let Some(seat) = self.state.seats.seat_of(server) {
            self.old_programs.holders[seat] = is_old.then_some(server);
        }
    }

    /// Whether a peer does, as far as the caller has said.
    pub fn runs_old_program(&self, server: ServerId) -> bool {
        self.old_programs.holders.contains(&Some(server))
    }

    /// Takes the token of a peer's welcome, and returns whether the welcome must be ignored.
    pub(super) fn refuse_superseded(&mut self, peer: Seat, token: Token) -> bool {
        let is_old = self.runs_old_program(self.server(peer));
        let known = &mut self.old_programs;
        let tokens = &mut known.tokens[peer];
        if tokens.len() < TOKENS_MAX && !tokens.contains(&token) {
            tokens.push(token);
        }
        let is_latest = tokens.len() < TOKENS_MAX && tokens.last() == Some(&token);
        known.is_superseded[peer] = is_old && !is_latest;
        known.is_superseded[peer]
    }

    /// A peer that isn't counted until it has restarted. A welcome that was only late shows none.
    pub(super) fn superseded_peer(&self) -> Option<ServerId> {
        let is_refused =
            |&it: &Seat| self.old_programs.is_superseded[it] && !self.fencing.is_answered(it);
        let peers = self.peers().into_iter().filter(is_refused);
        peers.map(|it| self.server(it)).find(|&it| self.runs_old_program(it))
    }

    /// Whether the peer must neither hear this replica, nor learn that it was readmitted.
    pub(super) fn hides_return_from(&self, peer: Seat) -> bool {
        let is_unknown = self.old_programs.shown_at[peer].is_none() && self.is_wary();
        self.has_return_to_prove(peer) && (is_unknown || self.state.suspects[peer])
    }

    pub(super) fn hide_return(&self, peer: Seat, records: &mut Records) {
        if self.hides_return_from(peer) {
            records[self.seat] = Exclusion::default();
        }
    }

    pub(super) fn is_suspect(&self, peer: Seat) -> bool {
        self.has_return_to_prove(peer) && self.state.suspects[peer]
    }

    /// Takes what a peer's welcome says, and returns whether the rest of it must be ignored.
    pub(super) fn suspect_old_disk(
        &mut self,
        peer: Seat,
        status: ReplicaStatus,
        records: Records,
    ) -> bool {
        let third = third_seat(self.seat, peer);
        // An override readmits without asking, and is the operator's choice of a history.
        let has_missed_return = self.may_have_forked(records, None)
            && status.term / OVERRIDE_TERM_GAP == self.override_count()
            && !status.overrides;
        let shown_at = *self.old_programs.shown_at[peer].get_or_insert(self.now);
        // Beside a dead partner it has nobody else to learn from. But an excluded one may be back with
        // an old disk too, so that gets time to show it. This peer then no longer counts.
        let is_only_behind = self.exclusions.stage(third) == Stage::Excluded
            && self.now >= shown_at + self.config.timing.exclude_after
            && self.exclusions.counts(peer)
            && !status.leads
            && status.last <= self.last();
        self.state.suspects[peer] = has_missed_return
            && !is_only_behind
            && self.has_return_to_prove(peer)
            && self.is_wary();
        if self.is_suspect(peer) && self.is_suspect(third) {
            probe::hit("replica: it stops two old disks that run old programs");
            // If either turns out to be sound, both are heard again, and so readmitted.
            for seat in [peer, third] {
                if self.exclusions.stage(seat) == Stage::Included {
                    self.set_exclusion_stage(seat, Stage::Excluding);
                }
            }
            self.welcome(peer);
        }
        self.stop_lone_suspect(peer);
        self.state.suspects[peer]
    }

    /// A suspect that doesn't learn better hears no sound partner. So either it is no quorum anyway, or
    /// its partner is old too, and must stop counting it.
    fn stop_lone_suspect(&mut self, peer: Seat) {
        let (is_suspect, third) = (self.is_suspect(peer), third_seat(self.seat, peer));
        let since = &mut self.old_programs.suspect_since[peer];
        *since = is_suspect.then(|| since.unwrap_or(self.now));
        if since.is_some_and(|it| self.now >= it + self.config.timing.lease * LEARNING_LEASES)
            && [peer, third].into_iter().all(|it| self.exclusions.stage(it) == Stage::Included)
            && !self.exclusions.is_heard(self.now, third)
        {
            probe::hit("replica: it stops an old disk whose partner it doesn't hear");
            self.set_exclusion_stage(peer, Stage::Excluding);
            self.welcome(peer);
        }
    }

    /// Whether it is one of a pair that the excluded third has stopped. No quorum can then form
    /// before all three have heard each other.
    pub(super) fn is_stopped(&self) -> bool {
        self.has_excluded_peer() && (0..3).all(|it| self.exclusions.stage(it) != Stage::Included)
    }

    /// The excluded peer that keeps it from joining with a log that ends at `last`. One that hides its
    /// return gives no echo and no entries, so its answer would be dropped as a dead server's.
    pub(super) fn held_back_by(&self, last: Position) -> Option<Seat> {
        self.peers().into_iter().find(|&peer| {
            let (shown, at) = self.old_programs.shown_logs[peer];
            let is_further = shown > last && self.now < at + self.config.timing.exclude_after;
            self.exclusions.stage(peer) == Stage::Excluded && (is_further || self.is_stopped())
        })
    }

    /// Whether either peer runs an old program, or is suspect. What one is told, the other learns.
    fn is_wary(&self) -> bool {
        let mut peers = self.peers().into_iter();
        peers.any(|it| self.state.suspects[it] || self.runs_old_program(self.server(it)))
    }

    fn has_return_to_prove(&self, peer: Seat) -> bool {
        let is_sound = self.is_seated() && self.state.trusted && !self.state.is_forked;
        is_sound && peer != self.seat && self.exclusions.records()[self.seat].readmissions > 0
    }
}
