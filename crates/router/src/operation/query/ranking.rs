//! Keeps each step of a query unsent while its rank is over the cutoff of a server that it needs.
//!
//! A query may go round a holder that is only busy. But such *detours* cost many visits, and would make every server
//! busy. So they are ranked as new work, by what they add, and take only the room that others leave.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::cutoff::Rank;
use huddle_wire::policy::SeatId;
use huddle_wire::{CellId, RequestId, ServerId};

use super::Query;
use super::rounds::Round;
use crate::Reads;
use crate::health::cluster::{CUTOFF_TOLERANCE, Cluster, Target};
use crate::health::holders::{Fitness, Holders};
use crate::health::in_flight::SentRequest;
use crate::operation::key_search::Stage;
use crate::overload::{Ranking, Shedding};
use crate::shared::Shared;

/// Rounds from this one on have no head start, or repeats would crowd out the queries that need none.
const FIRST_ROUND_OF_NEW_WORK: Round = 2;
/// A query would rather wait this long for a holder's cutoff than go round it. Guessed: a detour may take as long.
const HOLDERS_WAIT_MAX: Duration = Duration::from_millis(100);

impl Query {
    /// Plans its first step, and gives whom that will ask.
    pub fn first_targets(&mut self, now: Time, shared: &mut Shared) -> Vec<Target> {
        self.plan_step(now, shared);
        self.targets(now, shared)
    }

    /// Whom it would ask now.
    fn targets(&self, now: Time, shared: &Shared) -> Vec<Target> {
        let needs_leaders = shared.options.reads == Reads::Leader || self.attempts.lock().is_some();
        let ready = self.search.per_key.iter().filter(|it| it.is_ready(now));
        let owners = ready.map(|it| match needs_leaders || it.needs_leader {
            true => Target::Leader(it.cell),
            false => Target::AnyReplica(it.cell),
        });
        distinct(owners.chain(self.plan.unsent.iter().map(|&(seat, _)| Target::Holder(seat))))
    }

    /// Ranks what it has ready, and says whether that may be sent. If it can't be in time, the query ends.
    pub(super) fn is_step_admitted(&mut self, now: Time, shared: &mut Shared) -> bool {
        let targets = self.targets(now, shared);
        if targets.is_empty() {
            return true;
        }
        self.ranking.has_head_start &= self.rounds.latest() < FIRST_ROUND_OF_NEW_WORK;
        // Writers wait for a query's locks, so one that has any waits for nobody.
        self.search.rank = match self.attempts.lock() {
            Some(_) => Rank::FIRST,
            None => self.ranking.rank(now, targets.len()),
        };
        let Some((wait, _)) = shared.cluster.longest_wait(now, self.search.rank, &targets) else {
            return true;
        };
        probe::hit("router: a query's step waits for a cutoff");
        self.ranking.has_waited = true;
        // It is shed as an unsent one is, or it would keep the cutoffs low by its age.
        let is_shed = shared.options.sheds_backlog
            && Shedding::shows_overload(self.ranking.age(shared.cluster.cutoffs.latest_arrival));
        if is_shed || now + wait >= self.search.deadline {
            self.search.deadline = now;
        }
        false
    }

    /// The server that was picked for a part of a step may have a lower cutoff than the step was judged by.
    pub(super) fn is_admitted_by(&self, now: Time, server: ServerId, shared: &Shared) -> bool {
        self.search.rank.wait_for(shared.cluster.cutoffs.of(now, server).reads) <= CUTOFF_TOLERANCE
    }

    /// What may be asked of the holder of these keys. None if it is to be passed over.
    pub(super) fn fitness_for(
        &self,
        now: Time,
        (seat, positions): (SeatId, &[u32]),
        shared: &mut Shared,
    ) -> Option<(ServerId, Fitness)> {
        let owners = positions.iter().map(|&at| self.search.per_key[at as usize].cell);
        fitness(now, (seat, owners), self.ranking, &shared.holders, &mut shared.cluster)
    }

    /// Lets the keys go on that wait for a holder which is now to be passed over.
    pub(super) fn leave_unfit_holders(&mut self, now: Time, shared: &mut Shared) {
        for (seat, positions) in std::mem::take(&mut self.plan.unsent) {
            match self.fitness_for(now, (seat, &positions), shared) {
                Some(_) => self.plan.unsent.push((seat, positions)),
                None => self.pass_over_holder(&positions),
            }
        }
    }

    /// Whether its late request had better stay with a holder, which may be only busy.
    pub fn waits_for_holder(
        &self,
        now: Time,
        sent: &SentRequest,
        holders: &Holders,
        cluster: &Cluster,
    ) -> bool {
        let owners = sent.positions.iter().map(|&at| self.search.per_key[at as usize].cell);
        cluster.known(sent.server).is_some_and(|it| holders.may_be_busy(now, sent.server, it))
            && (self.is_patient_with_looks(&sent.positions)
                || cluster.is_in_crowd()
                    && cluster.known(sent.server).is_some_and(|it| !it.is_silent())
                || !has_room_for_detour(now, owners, self.ranking, cluster))
    }

    /// A request was over its server's cutoff. Its keys haven't failed, so they go on as if it had never been sent.
    pub fn handle_over_cutoff(&mut self, id: RequestId, sent: &SentRequest, shared: &Shared) {
        self.summarized_to.retain(|&cell| cell != sent.cell);
        self.search.for_awaiting(id, sent, |key_search| key_search.stage = Stage::NOW);
        self.ask_holder_again(sent, shared);
    }
}

/// The same as [`Query::fitness_for`], given the keys' owners.
pub(super) fn fitness(
    now: Time,
    (seat, owners): (SeatId, impl Iterator<Item = CellId>),
    ranking: Ranking,
    holders: &Holders,
    cluster: &mut Cluster,
) -> Option<(ServerId, Fitness)> {
    let id = cluster.seats(seat.cell())?[seat.seat()];
    let usual = holders.fitness(now, id, cluster.connect(now, id));
    let is_full = is_full(now, seat, ranking, cluster);
    if matches!(usual, Some(Fitness::Fit | Fitness::Soon)) && !is_full {
        return usual.map(|it| (id, it));
    }
    // A crowd's detours would use all the room up before any cutoff fell. So it waits for a holder that still answers.
    let is_awaited = cluster.is_in_crowd() && !is_full && !cluster.server(id).is_silent();
    let stays = holders.may_be_busy(now, id, cluster.server(id))
        && (is_awaited || !has_room_for_detour(now, owners, ranking, cluster));
    if stays {
        probe::hit("router: a query stayed with a busy holder");
        return Some((id, Fitness::of_busy(cluster.server(id))));
    }
    usual.filter(|_| !is_full).map(|it| (id, it))
}

/// Whether the query would have to wait long for that holder's cutoff.
pub(super) fn is_full(now: Time, seat: SeatId, ranking: Ranking, cluster: &Cluster) -> bool {
    !cluster.cutoffs.are_all_open(now)
        && ranking.rank(now, 1).wait_for(cluster.cutoff_of(now, Target::Holder(seat)))
            > HOLDERS_WAIT_MAX
}

fn has_room_for_detour(
    now: Time,
    owners: impl Iterator<Item = CellId>,
    ranking: Ranking,
    cluster: &Cluster,
) -> bool {
    // The router's own link or thread may be what is full.
    if cluster.is_crowded || cluster.cutoffs.are_all_open(now) {
        return !cluster.is_crowded;
    }
    let owners = distinct(owners.map(Target::AnyReplica));
    let rank = ranking.rank_as_new(owners.len());
    owners.iter().all(|it| cluster.has_spare_room(now, it.cell(), rank))
}

fn distinct(targets: impl Iterator<Item = Target>) -> Vec<Target> {
    let mut distinct = Vec::new();
    // Most of a gathered query's keys follow one of the same cell.
    targets.for_each(|it| distinct.extend((distinct.last() != Some(&it)).then_some(it)));
    distinct.sort_unstable();
    distinct.dedup();
    distinct
}
