//! Where a query asks for its *hot* keys, which any server can answer by a look at their owner.
//!
//! They go along with any visit to a holder. A query that mostly has hot keys, or that has no such visit, draws a server.
//! So a hot group's reads spread at once: over the whole cluster, or over a part of it if the group is scattered.

use huddle_base::{Time, probe};
use huddle_wire::CellId;
use huddle_wire::data::Answer;
use huddle_wire::policy::SeatId;
use huddle_wire::signs::SET_KEYS_MIN;
use rand::Rng;

use super::{Query, ranking};
use crate::health::holders::Fitness;
use crate::operation::key_search::Stage;
use crate::shared::Shared;

/// So many servers are drawn for a visit, and the best is taken. Guessed.
const DRAWS: usize = 4;
/// After so many drawn servers, a query asks the owners. Guessed.
const VISITS_MAX: u8 = 10;
/// From so many on, it waits for one that is only slow, since the looks may be what is. A large request always does. Guessed.
const PATIENT_VISITS: u8 = 2;
/// Each server that is drawn sends looks to all of a group's owners. So only one in as many is, as the owners are times this.
/// Guessed.
const OWNERS_PER_NARROWING: usize = 4;
/// At least one server in so many is drawn, and so many in all. Guessed: they must carry a third of all queries.
const NARROWING_MAX: usize = 8;
const DRAWN_SEATS_MIN: usize = 12;

#[derive(Debug, Default)]
pub(super) struct HotPart {
    /// In order. A key that a server couldn't give is left out from then on.
    positions: Vec<u32>,
    /// Whether it may take further keys for hot.
    pub may_look: bool,
    /// From zero to one, once there have been any hot keys. It says which count that are cooling.
    draw: Option<f32>,
    visits: u8,
}

impl Query {
    /// The hot keys among those at `positions`, each with its likely owner.
    pub(super) fn hot_among(&self, positions: &[u32]) -> Vec<(u16, CellId)> {
        let hot = &self.plan.hot.positions;
        let asked = (0..).zip(positions).take_while(|_| !hot.is_empty());
        let asked = asked.filter(|it| hot.binary_search(it.1).is_ok());
        let all = asked.map(|(at, &position)| (at, self.search.per_key[position as usize].cell));
        all.collect()
    }

    /// A server in `cell` is being asked for these keys. It answers for those of its own cell as any replica does.
    pub(super) fn leave_own_hot_keys(&mut self, cell: CellId, positions: &[u32]) {
        let per_key = &self.search.per_key;
        let is_own =
            |at: &u32| per_key[*at as usize].cell == cell && positions.binary_search(at).is_ok();
        self.plan.hot.positions.retain(|at| !is_own(at));
    }

    /// Keys may have turned hot since the query began, above all if they have made it slow.
    fn unasked_hot_keys(&mut self, now: Time, shared: &mut Shared) -> Vec<u32> {
        let HotPart { positions, may_look, draw, .. } = &mut self.plan.hot;
        let all = (0..).zip(&self.search.per_key);
        let mut ready = all.filter(|it| it.1.stage == Stage::NOW).peekable();
        if !*may_look || ready.peek().is_none() {
            return Vec::new();
        }
        let table = &shared.common.signs.read().hot;
        if table.has_any(now) {
            let draw = *draw.get_or_insert_with(|| shared.cluster.random.random());
            positions.extend(ready.filter(|it| table.has(now, it.1.hash, draw)).map(|it| it.0));
            positions.sort_unstable();
            positions.dedup();
        }
        let is_unasked = |&at: &u32| {
            let key_search = &self.search.per_key[at as usize];
            key_search.stage == Stage::NOW && !key_search.needs_leader
        };
        self.plan.hot.positions.iter().copied().filter(is_unasked).collect()
    }

    /// If most of the keys that are left are hot, it asks a drawn server for all of them, and says so.
    pub(super) fn probe_for_hot_group(&mut self, now: Time, shared: &mut Shared) -> bool {
        let hot = self.unasked_hot_keys(now, shared);
        if hot.is_empty() {
            return false;
        }
        let all = (0..).zip(&self.search.per_key).filter(|it| it.1.stage == Stage::NOW);
        let all = Vec::from_iter(all.map(|it| it.0));
        let seat = (2 * hot.len() > all.len()).then(|| self.draw_seat(now, &hot, shared)).flatten();
        if seat.is_some() && hot.len() >= SET_KEYS_MIN && self.plan.hot.visits == 1 {
            self.take_for_members(&all, shared);
        }
        seat.inspect(|&seat| self.add_visit(seat, all)).is_some()
    }

    /// A key that is read with a hot group, and that other groups don't share, may be a member that nobody has announced.
    /// Its owner would get a visit from each of the group's queries.
    fn take_for_members(&mut self, positions: &[u32], shared: &Shared) {
        let hot = &mut self.plan.hot.positions;
        let others = Vec::from_iter(positions.iter().filter(|it| hot.binary_search(it).is_err()));
        let mut is_shared = vec![false; others.len()];
        let hashes = others.iter().map(|&&at| self.search.per_key[at as usize].hash);
        shared.common.signs.read().find_items(hashes, |at, _| is_shared[at as usize] = true);
        hot.extend(others.into_iter().zip(is_shared).filter(|it| !it.1).map(|it| it.0));
        hot.sort_unstable();
    }

    /// Chooses the holders that `cover` the other keys, and adds the hot ones.
    pub(super) fn cover_with_hot_keys(
        &mut self,
        now: Time,
        shared: &mut Shared,
        cover: impl FnOnce(&mut Self, &mut Shared) -> bool,
    ) {
        let hot = self.unasked_hot_keys(now, shared);
        self.set_stages(&hot, Stage::AtHolder);
        let has_visit = cover(self, shared);
        self.set_stages(&hot, Stage::NOW);
        if hot.is_empty() {
            return;
        }
        if let Some((seat, others)) = self.plan.unsent.pop_if(|_| has_visit) {
            let mut all = [hot, others].concat();
            all.sort_unstable();
            self.add_visit(seat, all);
        } else {
            self.draw_for_hot_keys(now, shared);
        }
    }

    /// Asks a drawn server for the hot keys that would now go to their owners. Says whether it does.
    pub(super) fn draw_for_hot_keys(&mut self, now: Time, shared: &mut Shared) -> bool {
        let hot = self.unasked_hot_keys(now, shared);
        let may_borrow = !hot.is_empty() && self.attempts.lock().is_none();
        let seat = may_borrow.then(|| self.draw_seat(now, &hot, shared)).flatten();
        seat.inspect(|&seat| self.add_visit(seat, hot)).is_some()
    }

    /// Whether a late request for these keys had better not be sent elsewhere too.
    pub(super) fn is_patient_with_looks(&self, positions: &[u32]) -> bool {
        let HotPart { positions: hot, visits, .. } = &self.plan.hot;
        let count = positions.iter().filter(|it| hot.binary_search(it).is_ok()).count();
        count > 0 && (*visits >= PATIENT_VISITS || positions.len() >= SET_KEYS_MIN)
    }

    /// Whether most of these keys are hot. If they are outrun, that is because they are moving, and so are all their readers.
    pub(super) fn are_mostly_hot(&self, positions: &[usize]) -> bool {
        let is_hot = |at: &&usize| self.plan.hot.positions.binary_search(&(**at as u32)).is_ok();
        2 * positions.iter().filter(is_hot).count() > positions.len()
    }

    fn add_visit(&mut self, seat: SeatId, positions: Vec<u32>) {
        self.set_stages(&positions, Stage::AtHolder);
        self.plan.unsent.push((seat, positions));
    }

    fn set_stages(&mut self, positions: &[u32], stage: Stage) {
        positions.iter().for_each(|&at| self.search.per_key[at as usize].stage = stage);
    }

    /// A server that seems to be running, and that isn't of the first key's owner. It is in the router's zone, if any is.
    fn draw_seat(&mut self, now: Time, hot: &[u32], shared: &mut Shared) -> Option<SeatId> {
        let Shared { planner, holders, cluster, .. } = shared;
        let owner = self.search.per_key[hot[0] as usize].cell;
        if self.plan.hot.visits >= VISITS_MAX {
            self.plan.hot = HotPart::default();
            return None;
        }
        self.plan.hot.visits += 1;
        let mut owners =
            Vec::from_iter(hot.iter().map(|&at| self.search.per_key[at as usize].cell));
        owners.sort_unstable();
        owners.dedup();
        let all = 3 * cluster.map().cells.len();
        let narrowing = (owners.len() / OWNERS_PER_NARROWING).clamp(1, NARROWING_MAX);
        let seats = (all / narrowing).max(DRAWN_SEATS_MIN).min(all) as u16;
        let draw = |_| {
            let seat = planner.nearest(SeatId(cluster.random.random_range(0..seats)));
            let id = cluster.seats(seat.cell()).filter(|_| seat.cell() != owner)?[seat.seat()];
            let trouble = match holders.fitness(now, id, cluster.connect(now, id)) {
                _ if ranking::is_full(now, seat, self.ranking, cluster) => 3,
                Some(Fitness::Fit) => 0,
                Some(Fitness::Soon) => 1,
                _ => holders.may_be_busy(now, id, cluster.server(id)).then_some(2)?,
            };
            Some(((trouble, cluster.server(id).reads_awaited), seat))
        };
        let drawn = (0..DRAWS).filter_map(draw).min_by_key(|it| it.0);
        drawn.inspect(|_| probe::hit("router: drew a server for hot keys")).map(|it| it.1)
    }

    /// A server has given these `answers`. It redirects a hot key only if no look can give that.
    pub(super) fn forget_unfit_keys(
        &mut self,
        positions: &[u32],
        answers: &[Answer],
        shared: &Shared,
    ) {
        let hot = &mut self.plan.hot.positions;
        let count = if hot.is_empty() { 0 } else { answers.len() };
        for (position, answer) in positions.iter().zip(&answers[..count]) {
            if let (Answer::Redirect(_), Ok(at)) = (answer, hot.binary_search(position)) {
                hot.remove(at);
                let hash = self.search.per_key[*position as usize].hash;
                shared.common.signs.write().hot.forget(hash);
            }
        }
    }
}
