//! What a replica does after every start, before it counts toward any quorum.
//!
//! It can't tell whether its disk is old. But whatever its seat ever acknowledged or voted for, to
//! any effect, one of the two peers knows. So it asks both, which fences its former lives; pulls
//! until its synced log is as up to date as both answers; takes the highest term as voted in; and
//! keeps for one lease whatever promise it may have forgotten.
//!
//! One answer is enough while the other peer is excluded from all quorums: see `exclusion`.
//!
//! Peers answer while they are coming back themselves, so a group that lost power needs no leader.
//! Two disks that are old at once go unnoticed; two that are empty make the group wait.
//! A replaced server's old disk counts as one, until that server has heard that it was replaced.

use huddle_wire::planted::{self, Bug};
use huddle_wire::replica::{Position, Standing};
use huddle_wire::{Time, probe, stretched};

use crate::exclusion::Contacts;
use crate::links::Links;
use crate::{Phase, Replica, Seat, consensus};

/// How many leases an override waits for the second answer.
const OVERRIDE_WAIT_LEASES: u32 = 2;

pub(crate) enum ComingBack {
    Asking { since: Time, answers: [Option<Standing>; 3] },
    CatchingUp { source: Seat, target: Position },
}

impl ComingBack {
    pub fn is_asking(&self) -> bool {
        matches!(self, Self::Asking { .. })
    }
}

impl Replica {
    /// Leaves every quorum and begins a new life.
    pub(crate) fn come_back(&mut self) {
        self.leadership = None;
        self.following.lease = None;
        self.transfers = [None, None, None];
        self.stop_pulling();
        self.links = Links::new(&mut self.random);
        self.contacts = Contacts::new(self.now, self.config.timing);
        match self.state.seats.servers.iter().position(|server| *server == self.config.me) {
            Some(seat) => {
                self.seat = seat;
                self.ask_again();
            }
            None => {
                probe::hit("replica: it has lost its seat");
                self.phase = Phase::Unseated;
            }
        }
    }

    pub(crate) fn ask_again(&mut self) {
        self.phase = Phase::ComingBack(ComingBack::Asking { since: self.now, answers: [None; 3] });
    }

    pub(crate) fn note_standing(&mut self, peer: Seat, standing: Standing) {
        if let Phase::ComingBack(ComingBack::Asking { answers, .. }) = &mut self.phase {
            answers[peer] = Some(standing);
        }
    }

    /// The log position that must be reached, once it is known.
    pub(crate) fn target(&self) -> Option<Position> {
        match self.phase {
            Phase::ComingBack(ComingBack::CatchingUp { target, .. }) => Some(target),
            _ => None,
        }
    }

    pub(crate) fn advance_coming_back(&mut self) {
        if let Phase::ComingBack(ComingBack::Asking { since, answers }) = self.phase {
            if planted::is_on(Bug::VoteFromOldDisk) && self.state.trusted {
                self.plan(&[None; 3]);
            } else if self.answers_suffice(&answers) {
                self.plan(&answers);
            } else if self.is_overridden(since, &answers) {
                for seat in (0..3)
                    .filter(|seat| *seat == self.seat || answers[*seat].is_some())
                    .collect::<Vec<_>>()
                {
                    self.include_unconditionally(seat);
                }
                self.plan(&answers);
            }
        }
        let Phase::ComingBack(ComingBack::CatchingUp { source, target }) = self.phase else {
            return;
        };
        if self.pulling.is_some() {
            return;
        }
        if self.log().last() < target {
            return self.start_pulling_entries(source);
        }
        self.state.trusted = true;
        // A vote for itself stands for whichever vote it may have forgotten.
        self.state.vote = consensus::raft_id(self.seat);
        self.save();
        if self.saver.is_synced() && !self.saver.is_behind(self.log(), &self.state) {
            self.phase = Phase::Joined;
            self.restart_raft();
            self.schedule_first_campaign();
        }
    }

    pub(crate) fn is_blank(&self) -> bool {
        let mut has_state = false;
        self.table.scan(&[1], &mut |_, _| {
            has_state = true;
            false
        });
        !has_state && self.unapplied(0).all(|entry| entry.command.is_empty())
    }

    fn known(&self, answers: &[Option<Standing>; 3]) -> Vec<Standing> {
        answers.iter().flatten().copied().chain([self.standing()]).collect()
    }

    fn answers_suffice(&self, answers: &[Option<Standing>; 3]) -> bool {
        let known = self.known(answers);
        let trusted = known.iter().filter(|standing| standing.trusted).count();
        if known.len() == 3 {
            let all_blank = known.iter().all(|standing| standing.is_blank);
            if trusted >= 2 || (all_blank && self.config.may_bootstrap) {
                return true;
            }
            probe::hit("replica: it waits, as two disks are empty");
        }
        // The answer's records have been merged with this disk's, and either disk may be the good one.
        let is_excused = |peer: Seat| answers[peer].is_none() && self.is_excluded(peer);
        let suffices = known.len() == 2 && trusted >= 1 && self.peers().into_iter().any(is_excused);
        if suffices {
            probe::hit("replica: it rejoins without an excluded peer's answer");
        }
        suffices
    }

    fn is_overridden(&self, since: Time, answers: &[Option<Standing>; 3]) -> bool {
        let known = self.known(answers);
        let trusted = known.iter().filter(|standing| standing.trusted).count();
        let has_waited = self.now >= since + self.config.timing.lease * OVERRIDE_WAIT_LEASES;
        let overridden = known.iter().any(|standing| standing.overrides);
        overridden && has_waited && known.len() >= 2 && trusted >= 1
    }

    fn plan(&mut self, answers: &[Option<Standing>; 3]) {
        let answered = || (0..3).filter_map(|seat| Some((seat, answers[seat]?)));
        let term = answered().map(|(_, answer)| answer.term).fold(self.state.term, u64::max);
        let target = answered().map(|(_, answer)| answer.last).max().unwrap_or_default();
        // A leader is the best source, because it is the one that must keep the log afterwards.
        let source =
            answered().max_by_key(|(_, answer)| (answer.leads && answer.term == term, answer.last));
        self.state.term = term;
        // Counted from now, not from the start: a former holder could promise until it was fenced.
        // In term zero there has never been a leader to promise anything to.
        if term > 0 {
            self.following.promise(self.now + stretched(self.config.timing.lease));
        }
        let source = source.map_or(self.seat, |(seat, _)| seat);
        self.phase = Phase::ComingBack(ComingBack::CatchingUp { source, target });
    }
}
