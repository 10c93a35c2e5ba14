//! Keeps a server that has been off from serving, until it knows that no recovery has given it up.
//!
//! A recovery goes on from more than a tenth of the cells, and the servers that it takes along never answer their old
//! generation again. So a server needs a *pass*, and gets one in one of three ways:
//!
//! - Another server has one, and shares what is left of it. So it is after any restart in a running cluster.
//! - Of all cells but a tenth, two servers answer with their disks, or all three. So it is after a power cut.
//! - It and a peer in its cell have both run on since they had one. So it is after the network has been down.
//!
//! A pass stays valid for as long as the server's cell keeps working. Sharing never makes one last longer, so
//! servers without a working cell can't keep each other's alive. A process's first pass counts only once it has
//! heard [how far its cell had got](crate::joining::rollbacks). See `journal/roll-calls.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::counting::counter_candidates;
use huddle_wire::recovery::GUARD_SPAN;
use huddle_wire::{CellEntry, CellId, CellStage, Map, ServerId};

use crate::joining::rollbacks::{keepers, seated_keepers};
use crate::membership::Membership;

/// How long an answer counts, and a pass that isn't renewed. Derived: no key of a cell that was given up
/// becomes absent sooner.
const SPAN: Duration = GUARD_SPAN;
/// It asks again after this long, and then ever more slowly. Guessed.
const INTERVAL_MIN: Duration = Duration::from_millis(20);
const INTERVAL_MAX: Duration = Duration::from_millis(500);
/// Once it asks that slowly, it also tries so many further servers each time, of which one may have a
/// pass. Guessed: few enough for a thousand servers that all wait.
const STRANGERS_MAX: usize = 4;

/// What a server has said to the question of `asked_at`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Answer {
    pub asked_at: Time,
    /// What was left of its own pass.
    pub pass: Duration,
    pub has_disk: bool,
}

#[derive(Default)]
pub(crate) struct RollCall {
    pass_until: Time,
    /// Whether it has heard how far its cell had got, from the keepers or from a peer with a pass.
    has_recalled: bool,
    /// Until then it has run without a long pause, ever since it had a pass.
    runs_on_until: Time,
    /// Each server's latest answer.
    answered: BTreeMap<ServerId, Answer>,
    /// Whether this server's log of its cell has any entry, and it has ever caught up in a seat that it took over.
    pub has_own_disk: bool,
    /// When it next asks; none while its pass has long enough to run.
    ask_at: Option<Time>,
    rounds: u32,
}

impl RollCall {
    /// How much longer its pass lasts.
    pub fn pass(&self, now: Time) -> Duration {
        if self.has_recalled { self.pass_until.max(now) - now } else { Duration::ZERO }
    }

    /// Whether only the keepers' silence keeps its pass from counting.
    pub fn awaits_keepers(&self, now: Time) -> bool {
        !self.has_recalled && now < self.pass_until
    }

    /// Whether this process has had a pass, and has not been off or paused since.
    pub fn has_run_on(&self, now: Time) -> bool {
        now < self.runs_on_until
    }

    /// Takes the word of a peer in its cell that it [has run on](Self::has_run_on).
    pub fn note_running_peer(&mut self, now: Time, asked_at: Time) {
        if self.has_run_on(now) {
            self.pass_until = self.pass_until.max(asked_at + SPAN);
        }
    }

    /// Ends a pass that has run out. After a pause, requests may come before the server next advances.
    pub fn expire(&mut self, now: Time) {
        if now >= self.pass_until {
            self.pass_until = Time::ZERO;
        }
    }

    pub fn handle_answer(&mut self, from: ServerId, answer: Answer) {
        self.pass_until = self.pass_until.max(answer.asked_at + answer.pass.min(SPAN));
        let answered = self.answered.entry(from).or_default();
        *answered = answer.max(*answered);
    }

    /// One of more cells than it does without, whose silent servers may have been recovered. An empty server may have been among those
    /// before it lost its folder. This server's own cell counts too, since others may take its pass.
    /// One that surely has never started doesn't.
    pub fn unheard_cell(&self, now: Time, membership: &Membership, map: &Map) -> Option<CellId> {
        let me = membership.me().id;
        let has_disk = |server: ServerId| match server == me {
            true => Some(self.has_own_disk),
            false => self.answer(now, server, SPAN).map(|it| it.has_disk),
        };
        let is_unheard = |entry: &CellEntry| {
            let answers = entry.seats.servers.map(has_disk);
            let counted =
                answers.into_iter().flatten().filter(|&it| it || entry.stage == CellStage::New);
            answers.contains(&None) && counted.count() < 2
        };
        let spared =
            if planted::is_on(Bug::AwaitEveryCell) { 0 } else { map.cells_spared_by_roll_call() };
        map.live_cells()
            .filter(|&(cell, entry)| is_unheard(entry) && !membership.is_surely_new(cell))
            .nth(spared)
            .map(|(cell, _)| cell)
    }

    /// Returns the servers to ask now. `has_lease` says whether its replica of a cell may read.
    pub fn advance(
        &mut self,
        now: Time,
        membership: &Membership,
        map: &Map,
        has_lease: bool,
    ) -> BTreeSet<ServerId> {
        let me = membership.me().id;
        if self.has_recalled && now < self.pass_until.max(self.runs_on_until) {
            self.runs_on_until = now + SPAN;
        }
        if has_lease && now < self.pass_until {
            self.pass_until = now + SPAN;
        } else if self.pass(now) <= SPAN / 2 && self.unheard_cell(now, membership, map).is_none() {
            probe::hit("node: enough cells answered its roll call");
            self.pass_until = now + SPAN;
        }
        self.has_recalled |=
            self.awaits_keepers(now) && self.has_heard_keepers(now, membership, map);
        let is_host = || map.coordinator.servers.contains(&me);
        if self.pass(now) > SPAN / 2 || !is_host() && map.cell_of(me).is_none() {
            (self.answered, self.ask_at, self.rounds) = Default::default();
            return BTreeSet::new();
        }
        if self.ask_at.is_some_and(|at| now < at) {
            return BTreeSet::new();
        }
        let interval = INTERVAL_MAX.min(INTERVAL_MIN * 2_u32.saturating_pow(self.rounds));
        (self.ask_at, self.rounds) = (Some(now + interval), self.rounds.saturating_add(1));

        let seated = Vec::from_iter(map.live_cells().flat_map(|(_, it)| it.seats.servers));
        let peers = map.cell_of(me).and_then(|it| map.cell(it)).map(|it| it.seats.servers);
        let mut asked = BTreeSet::from_iter(peers.into_iter().flatten());
        asked.extend(map.coordinator.servers);
        asked.extend(map.cell_of(me).into_iter().flat_map(|cell| keepers(map, cell)));
        // They have heard of the last writes before the keepers.
        if map.cell_of(me).is_some() && !planted::is_on(Bug::RollCallOmitsCounter) {
            asked.extend(counter_candidates(map));
        }
        // Only the three hosts call everybody, or a large cluster would start with a link between any two. While they
        // are silent, so do the first cells, which are more than it does without.
        let is_deputy = || {
            let mut deputies = seated.iter().take(3 * (map.cells_spared_by_roll_call() + 1));
            let mut hosts = map.coordinator.servers.iter();
            deputies.any(|&it| it == me) && hosts.all(|&it| self.answer(now, it, SPAN).is_none())
        };
        if is_host() && self.rounds > 1 || interval == INTERVAL_MAX && is_deputy() {
            let is_heard = |&it: &_| self.answer(now, it, SPAN / 2).is_some_and(|it| it.has_disk);
            asked.extend(seated.iter().filter(|it| !is_heard(it)));
        } else if interval == INTERVAL_MAX {
            let first = me.0 as usize + self.rounds as usize * STRANGERS_MAX;
            asked.extend((first..first + STRANGERS_MAX).map(|at| seated[at % seated.len()]));
        }
        asked.remove(&me);
        asked
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.ask_at
    }

    /// It takes two, since one may have been down while the cell wrote.
    fn has_heard_keepers(&self, now: Time, membership: &Membership, map: &Map) -> bool {
        let own = map.cell_of(membership.me().id).filter(|&it| !membership.is_surely_new(it));
        let Some(cell) = own else { return true };
        let answer = |server| self.answer(now, server, SPAN);
        let peers = map.cell(cell).into_iter().flat_map(|it| it.seats.servers);
        let answers = Vec::from_iter(seated_keepers(map, cell).map(answer));
        peers.filter_map(answer).any(|it| !it.pass.is_zero())
            || !answers.contains(&None)
            || answers.iter().flatten().filter(|it| it.has_disk).count() >= 2
    }

    fn answer(&self, now: Time, server: ServerId, within: Duration) -> Option<Answer> {
        self.answered.get(&server).copied().filter(|it| now < it.asked_at + within)
    }
}
