//! Keeps each step of a query unsent while its rank is over the cutoff of a server that it needs.

use huddle_base::{Time, probe};
use huddle_wire::{RequestId, ServerId};

use super::Query;
use super::rounds::Round;
use crate::Reads;
use crate::health::cluster::Target;
use crate::health::in_flight::SentRequest;
use crate::operation::key_search::Stage;
use crate::overload::Ranking;
use crate::shared::Shared;

/// Each round from this one on is ranked as new work, or repeats would crowd out the queries that need none.
const FIRST_ROUND_RANKED_AGAIN: Round = 2;

impl Query {
    /// Plans its first step, and gives whom that will ask.
    pub fn first_targets(&mut self, now: Time, shared: &mut Shared) -> Vec<Target> {
        self.plan_step(now, shared);
        self.targets(now, shared)
    }

    pub fn set_ranking(&mut self, ranking: Ranking) {
        self.search.ranking = ranking;
    }

    /// Whom it would ask now.
    fn targets(&self, now: Time, shared: &Shared) -> Vec<Target> {
        let needs_leaders = shared.options.reads == Reads::Leader || self.attempts.lock().is_some();
        let ready = self.search.per_key.iter().filter(|it| it.is_ready(now));
        let owners = ready.map(|it| match needs_leaders || it.needs_leader {
            true => Target::Leader(it.cell),
            false => Target::AnyReplica(it.cell),
        });
        let holders = self.plan.unsent.iter().map(|&(seat, _)| Target::Holder(seat));
        let mut targets = Vec::from_iter(owners.chain(holders));
        targets.sort_unstable();
        targets.dedup();
        targets
    }

    /// Whether what it has ready may be sent.
    pub(super) fn is_step_admitted(&mut self, now: Time, shared: &mut Shared) -> bool {
        if !shared.cluster.cutoffs.are_in_use() {
            return true;
        }
        let targets = self.targets(now, shared);
        let Some((cutoff, _)) = shared.cluster.lowest_cutoff(now, &targets) else { return true };
        let round = self.rounds.latest();
        if std::mem::replace(&mut self.ranked_round, round) < round
            && round >= FIRST_ROUND_RANKED_AGAIN
        {
            self.search.ranking.forget();
        }
        let random = &mut shared.cluster.random;
        let is_admitted = self.search.ranking.admits(now, targets.len(), cutoff, random);
        if !is_admitted {
            probe::hit("router: a query's step waits for a cutoff");
        }
        is_admitted
    }

    /// The server that was picked for a part of a step may have a lower cutoff than the step was judged by.
    pub(super) fn is_admitted_by(
        &mut self,
        now: Time,
        server: ServerId,
        shared: &mut Shared,
    ) -> bool {
        let (ranking, cutoff) =
            (&mut self.search.ranking, shared.cluster.cutoffs.of(now, server).reads);
        ranking.rank() <= cutoff || ranking.admits(now, 1, cutoff, &mut shared.cluster.random)
    }

    /// A request was over its server's cutoff. Its keys haven't failed, so they go on as if it had never been sent.
    pub fn handle_over_cutoff(&mut self, id: RequestId, sent: &SentRequest, shared: &Shared) {
        self.summarized_to.retain(|&cell| cell != sent.cell);
        self.search.for_awaiting(id, sent, |key_search| key_search.stage = Stage::NOW);
        self.ask_holder_again(sent, shared);
    }
}
