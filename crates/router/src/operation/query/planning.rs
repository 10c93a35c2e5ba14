//! What a query makes of its signs.
//!
//! The planner may have a holder *probed*: asked for all the unread keys, before anybody else is. If hints are
//! lacking, `sampling` then aims the rest at the cells that own their set. Last, the planner *covers* the shared
//! items by a few holders, which are asked beside the owners. `bundled` sends the holders' requests.

use std::sync::atomic::Ordering::Relaxed;

use huddle_base::{Time, probe};
use huddle_placement::{Route, SignAt};
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::policy::{SeatId, Summary};
use huddle_wire::signs::SignKind;
use huddle_wire::{CellId, KeyHash, Placement};
use rand::Rng;

use super::hot::HotPart;
use super::{Query, needs_leader, ranking};
use crate::health::cluster::Cluster;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::operation::sampling::{Clues, Sampling};
use crate::shared::Shared;
use crate::{Reads, Want};

/// With fewer cells, a sample could cost more round trips than it saves servers. Guessed.
const SAMPLING_CELLS_MIN: usize = 5;

/// A seat, and the positions of the keys to ask it for.
pub(super) type Visit = (SeatId, Vec<u32>);

#[derive(Debug, Default)]
pub(super) struct Plan {
    /// None if the query can use no bundle.
    route: Option<Route>,
    is_complete: bool,
    pub lacks_hints: bool,
    /// Those of bundles. Their items are positions in the query, in order.
    pub signs: Vec<SignAt>,
    /// Those of gathered sets, each after its position.
    owned_signs: Vec<(u32, SeatId)>,
    pub hot: HotPart,
    pub unsent: Vec<Visit>,
    /// That of the latest step, if there has been any holder.
    pub summary: Option<Summary>,
    /// The holders that have lent anything, with those keys.
    pub lenders: Vec<Visit>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Probe,
    Cover,
}

impl Plan {
    /// Sums the query up for a cell. `items` gives the keys that cells are asked for. Without hints, they may
    /// not be where they were planned to be.
    pub fn summarize(
        &self,
        items: impl FnOnce() -> Vec<(KeyHash, CellId)>,
        shared: &mut Shared,
    ) -> Option<Summary> {
        self.summary.clone().filter(|_| !self.lacks_hints).or_else(|| match &self.route {
            Some(route) => shared.planner.summarize_round(route, &items()),
            None => shared.planner.summarize(&items()),
        })
    }

    /// A holder has lacked some keys. After a cover, their owners hear nothing of bundles.
    pub fn note_misses(&mut self) {
        if self.is_complete {
            (self.route, self.summary) = (None, None);
        }
    }

    fn clues(&self, cells: usize) -> Clues {
        let mut shared =
            Vec::from_iter(self.signs.iter().filter(|it| !it.is_set).map(|it| it.item));
        shared.dedup();
        let owned = self.owned_signs.iter().map(|&(position, seat)| (position, seat.cell()));
        // What a holder has left over is no set.
        let may_sample = self.lenders.is_empty() && cells >= SAMPLING_CELLS_MIN;
        Clues { owned: owned.collect(), shared, may_sample }
    }
}

impl Query {
    pub(super) fn consult_signs(&mut self, shared: &mut Shared) {
        // Keys that copies may be unable to answer for are gathered by moves.
        let for_leaders =
            || (0..self.keys.len()).filter(|&at| needs_leader(&self.asks, at)).count();
        let may_borrow = self.want == Want::Values
            && (self.asks.is_none() || 2 * for_leaders() < self.unanswered)
            && self.keys.len() <= REQUEST_KEYS_MAX
            && shared.options.reads == Reads::AnyReplica
            && shared.options.sign_bytes_max > 0;
        let Plan { route, lacks_hints, signs, owned_signs, hot, .. } = &mut self.plan;
        *route = may_borrow.then(|| Route::new(shared.cluster.random.random()));
        *lacks_hints = shared.common.hints_are_lacking.load(Relaxed);
        let (table, hashes) =
            (shared.common.signs.read(), self.search.per_key.iter().map(|it| it.hash));
        hot.may_look = may_borrow;
        if may_borrow || *lacks_hints {
            table.find_sets(hashes, |item, seat, kind| match kind {
                SignKind::Owned => owned_signs.extend(lacks_hints.then_some((item, seat))),
                _ => signs.push(SignAt { item, seat, is_set: true }),
            });
        }
    }

    /// Only for the keys that probes have left: a best-seller has a sign for each of its many holders.
    fn consult_signs_of_items(&mut self, shared: &Shared) {
        let (per_key, signs) = (&self.search.per_key, &mut self.plan.signs);
        let is_left =
            |it: &(u32, &KeySearch)| it.1.stage != Stage::Done && it.1.reason != Reason::Copy;
        let mut left = Vec::with_capacity(self.unanswered);
        left.extend((0..).zip(per_key).filter(is_left).map(|it| it.0));
        let hashes = left.iter().map(|&position| per_key[position as usize].hash);
        shared.common.signs.read().find_items(hashes, |at, seat| {
            signs.push(SignAt { item: left[at as usize], seat, is_set: false })
        });
        signs.sort_by_key(|sign| (sign.item, sign.is_set));
    }

    /// Plans the next step once the last probe has ended, and sends what it can to holders.
    pub(super) fn follow_signs(&mut self, now: Time, shared: &mut Shared) {
        loop {
            if !self.plan.unsent.is_empty() && !self.is_step_admitted(now, shared) {
                self.leave_unfit_holders(now, shared);
                if !self.plan.unsent.is_empty() {
                    return;
                }
            }
            for visit in std::mem::take(&mut self.plan.unsent) {
                self.ask_holder(now, visit, shared);
            }
            let is_probing = || self.search.per_key.iter().any(|it| it.stage == Stage::AtHolder);
            if self.plan.is_complete {
                if !self.plan.unsent.is_empty() || !self.draw_for_hot_keys(now, shared) {
                    return;
                }
            } else if is_probing() {
                return;
            } else {
                self.plan_step(now, shared);
            }
        }
    }

    pub(super) fn plan_step(&mut self, now: Time, shared: &mut Shared) {
        if !self.probe_for_hot_group(now, shared) && !self.choose_holders(now, Step::Probe, shared)
        {
            self.plan.is_complete = true;
            if self.plan.route.is_some() {
                self.consult_signs_of_items(shared);
            }
            if self.plan.lacks_hints {
                self.sampling = Sampling::begin(
                    now,
                    &mut self.search.per_key,
                    self.plan.clues(shared.cluster.map().cells.len()),
                );
                shared.counters.queries_sampled +=
                    self.sampling.as_ref().map_or(0, |it| u64::from(it.samples));
            }
            self.cover_with_hot_keys(now, shared, |query, shared| {
                query.choose_holders(now, Step::Cover, shared)
            });
        }
    }

    /// Says whether it chose any.
    fn choose_holders(&mut self, now: Time, step: Step, shared: &mut Shared) -> bool {
        let Plan { route: Some(route), signs, summary, unsent, .. } = &mut self.plan else {
            return false;
        };
        if step == Step::Cover && signs.is_empty() {
            return false;
        }
        let per_key = &mut self.search.per_key;
        let (mut positions, mut keys) =
            (Vec::with_capacity(self.unanswered), Vec::with_capacity(self.unanswered));
        for (position, key_search) in (0..).zip(&*per_key).filter(|it| it.1.stage == Stage::NOW) {
            positions.push(position);
            keys.push((key_search.hash, key_search.cell));
        }
        let mut signs = renumbered(signs, &positions);
        let Shared { planner, holders, cluster, .. } = shared;
        let mut choose = |route: &Route, signs: &[SignAt], cluster: &mut Cluster| {
            let (mut route, everything) =
                (route.clone(), |seat| (seat, (0..keys.len() as u32).collect()));
            let visits = match step {
                Step::Probe => {
                    let queue = |seat: SeatId| {
                        let id = cluster.seats(seat.cell()).map(|seats| seats[seat.seat()]);
                        id.map_or(0, |id| cluster.likely_queue(now, id).into())
                    };
                    Vec::from_iter(planner.probe(&mut route, &keys, signs, queue).map(everything))
                }
                Step::Cover => planner.cover(&mut route, &keys, signs),
            };
            (visits, route)
        };
        // Nearly always all are fit, and a look at each of a best-seller's holders would be dear.
        let mut chosen = choose(route, &signs, cluster);
        let is_unfit = |(seat, items): &Visit| {
            let owners = items.iter().map(|&item| keys[item as usize].1);
            ranking::fitness(now, (*seat, owners), self.ranking, holders, cluster).is_none()
        };
        if chosen.0.iter().any(is_unfit) {
            probe::hit("router: a holder was passed over");
            route.is_detour = true;
            signs.retain(|sign| {
                let id = cluster.seats(sign.seat.cell()).map(|seats| seats[sign.seat.seat()]);
                id.is_some_and(|id| holders.fitness(now, id, cluster.server(id)).is_some())
                    && !ranking::is_full(now, sign.seat, self.ranking, cluster)
            });
            chosen = choose(route, &signs, cluster);
        }
        let mut visits;
        (visits, *route) = chosen;
        for (seat, items) in &mut visits {
            for item in items {
                keys[*item as usize].1 = seat.cell();
                *item = positions[*item as usize];
                per_key[*item as usize].stage = Stage::AtHolder;
            }
        }
        let has_chosen = !visits.is_empty();
        if (has_chosen || step == Step::Cover && summary.is_some())
            && cluster.map().settings.placement == Placement::Adaptive
        {
            *summary = planner.summarize_round(route, &keys);
        }
        unsent.append(&mut visits);
        has_chosen
    }

    /// The query has ended. A key that wasn't where its sign said makes that sign doubtful.
    pub(super) fn doubt_signs_of_owners(&self, shared: &mut Shared) {
        for &(position, seat) in &self.plan.owned_signs {
            let key_search = &self.search.per_key[position as usize];
            if key_search.cell != seat.cell()
                && key_search.reason != Reason::Copy
                && key_search.stage == Stage::Done
            {
                let server = shared.cluster.seats(seat.cell()).map(|seats| seats[seat.seat()]);
                shared.doubts.extend(server.map(|server| (server, key_search.hash)));
            }
        }
    }
}

/// The signs of the keys at `positions`, with those keys numbered from zero. Both are in order.
fn renumbered(signs: &[SignAt], positions: &[u32]) -> Vec<SignAt> {
    let (mut kept, mut item) = (Vec::with_capacity(signs.len()), 0);
    for sign in signs {
        item += positions[item..].iter().take_while(|&&position| position < sign.item).count();
        if positions.get(item) == Some(&sign.item) {
            kept.push(SignAt { item: item as u32, ..*sign });
        }
    }
    kept
}
