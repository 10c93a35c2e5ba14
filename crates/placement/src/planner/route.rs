//! One query's way through bundles: which holders it probes.
//!
//! A router knows only a few keys of each bundle, from *signs*. So it *probes*: it asks a holder for all
//! of the query, and then asks others for what that lacked.
//!
//! Owners don't see the reads that a holder answers. So now and then a query passes a holder by: one that
//! is busy, so that its set gets a second holder, or one that has the rest of a set, so that the two merge.

use huddle_wire::policy::{SeatId, SeatPrices, Sketch, Twin};
use huddle_wire::{CellId, KeyHash};

use super::Planner;
use crate::price::SPILL_ODDS;
use crate::{LARGE_CELLS_MIN, mix};

/// Each probe takes a round trip. Guessed.
const PROBES_MAX: usize = 3;
/// In a query of more keys, one sign alone is probably of another set that shares the key. Guessed.
const ONE_SIGN_KEYS_MAX: usize = 8;
/// A holder with this many signs is as likely to have the query as any. Derived: a reading of most of a
/// set has about that many of a new bundle's six.
const ENOUGH_SIGNS: usize = 4;
/// A server above this load seeks second holders.
pub(super) const BUSY_PERCENT: u8 = 100;
/// In a large cluster, the odds of drawing a busy holder also fall by this power of its load. Guessed: to a fifth at 130%.
const RELIEF_POWER: i32 = 6;
/// An owner below this load needs no relief. Derived: in a busy cluster the mean server is at 62.
const EASY_PERCENT: u8 = 50;
/// A larger query brings its holder more load, so it passes a busy one by more often.
const USUAL_KEYS: f32 = 100.0;
/// But with this many holders, they may be why it is so. Guessed.
const RELIEVERS_MIN: usize = 3;
/// What a query spends, in visits, on showing owners the keys that a further probe would find.
pub(super) const MERGE_VISITS: f32 = 0.5;

/// A sign that a router has for one key of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignAt {
    /// The key's position.
    pub item: u32,
    /// The server that has a copy.
    pub seat: SeatId,
    /// Whether the key stands for a whole bundle there.
    pub is_set: bool,
}

/// What a planner remembers of one query between its rounds.
#[derive(Clone, Debug, Default)]
pub struct Route {
    random: u64,
    /// All its keys, and those that were unread in the latest round. Zero before the first.
    pub(super) size: usize,
    unread: usize,
    /// Whether the next four are known.
    pub(super) is_described: bool,
    /// Of the keys that no probe found and that aren't known to be shared: the first one's rank and
    /// cell, and what the summary says of them.
    pub(super) first: (u64, CellId),
    pub(super) first_rank_max: u16,
    pub(super) sketch: Sketch,
    /// How many of its keys a server has by chance.
    pub(super) chance: f32,
    /// The holders that it has probed, each with the keys that it had. Then those of its cover.
    pub(super) holders: Vec<(SeatId, usize)>,
    pub(super) probes: usize,
    pub(super) is_probing: bool,
    /// Whether its set has several holders, and whether it has passed them by because they are busy.
    pub(super) has_choice: bool,
    pub(super) is_spilled: bool,
    /// The twin that its latest probe asks for.
    pub(super) twin: Option<Twin>,
    /// Whether the router has left out the signs of holders that it can't ask just now. Those need no twin.
    pub is_detour: bool,
}

impl Route {
    /// For a query that has asked nobody yet.
    pub fn new(random: u64) -> Self {
        Self { random: mix(random), ..Self::default() }
    }

    /// A number from zero to just below one, which is always the same for one `salt`.
    pub(super) fn draw(&self, salt: u64) -> f32 {
        (mix(self.random ^ salt) >> 40) as f32 / (1 << 24) as f32
    }

    /// Notes what the last probe found.
    pub(super) fn begin_round(&mut self, unread: usize) {
        self.holders.truncate(self.probes);
        if std::mem::take(&mut self.is_probing) {
            self.holders[self.probes - 1].1 = self.unread.saturating_sub(unread);
        }
        (self.size, self.unread) = (self.size.max(unread), unread);
    }

    pub(super) fn has_probed(&self, seat: SeatId) -> bool {
        self.holders[..self.probes].iter().any(|probed| probed.0 == seat)
    }
}

impl Planner {
    /// A holder to ask for all of these keys before anybody else is asked. They are the query's unread
    /// ones, with their owners. `signs` are in order of position. Only those of sets count here.
    /// `queue` says how long the router would wait for a server, in any unit.
    pub fn probe(
        &mut self,
        route: &mut Route,
        keys: &[(KeyHash, CellId)],
        signs: &[SignAt],
        mut queue: impl FnMut(SeatId) -> u64,
    ) -> Option<SeatId> {
        route.begin_round(keys.len());
        let &(_, cell) = keys.first().filter(|_| route.probes < PROBES_MAX && !route.is_spilled)?;
        let sole_owner = keys.iter().all(|key| key.1 == cell).then_some(cell);
        let owners =
            sole_owner.into_iter().flat_map(|cell| [0, 1, 2].map(|it| SeatId::new(cell, it)));
        // Routers spare a cell's leader, so its busiest server shows how much more it could take.
        let owner_load = owners.clone().map(|seat| self.seat(seat).load_percent).max();
        let has_easy_owner = owner_load.is_some_and(|load| route.probes > 0 || load < EASY_PERCENT);
        let most_signs = self.find_holders(route, signs);
        let is_exposed = sole_owner.is_none() && self.are_holders_exposed();
        let has_choice = self.are_holders_apart();
        self.keep_near_holders(sole_owner);
        if has_easy_owner && (route.probes > 0 || self.signed_seats.len() < RELIEVERS_MIN) {
            return None;
        }
        if sole_owner.is_none() && (most_signs == 0 || self.has_better_owner(keys, most_signs)) {
            return None;
        }
        let choices = self.signed_seats.iter().copied().chain(owners);
        let loads = self.signed_seats.iter().map(|&seat| self.seat(seat).load_percent);
        let loads = loads.chain(owner_load).map(f32::from);
        let times_busy =
            loads.clone().sum::<f32>() / loads.count() as f32 / f32::from(BUSY_PERCENT);
        let odds_of_passing = match route.probes {
            0 if times_busy > 1.0 => {
                SPILL_ODDS * times_busy * (keys.len() as f32 / USUAL_KEYS).max(1.0)
            }
            0 => 0.0,
            _ => MERGE_VISITS / self.touched.len() as f32,
        };
        if route.draw(u64::MAX) < odds_of_passing {
            route.is_spilled = route.probes == 0;
            return None;
        }
        let drawn = [0, 1].map(|turn| self.draw_seat(route, turn, choices.clone()));
        let seat = drawn.into_iter().flatten().min_by_key(|&seat| queue(seat));
        let seat = seat.filter(|seat| Some(seat.cell()) != sole_owner)?;
        route.holders.push((seat, 0));
        route.has_choice |= has_choice;
        route.twin = self.lacked_twin(route, seat, is_exposed);
        (route.probes, route.is_probing) = (route.probes + 1, true);
        Some(seat)
    }

    /// Leaves the holders with most signs in `signed_seats`, and says how many the best has.
    fn find_holders(&mut self, route: &Route, signs: &[SignAt]) -> usize {
        self.signed_seats.clear();
        for sign in signs.iter().filter(|sign| sign.is_set && !route.has_probed(sign.seat)) {
            let count = super::grown(&mut self.sign_counts, sign.seat.0);
            self.signed_seats.extend((*count == 0).then_some(sign.seat));
            *count += 1;
        }
        let counts = &mut self.sign_counts;
        let most =
            self.signed_seats.iter().map(|seat| counts[usize::from(seat.0)]).max().unwrap_or(0);
        let least = most.clamp(if route.size <= ONE_SIGN_KEYS_MAX { 1 } else { 2 }, ENOUGH_SIGNS);
        self.signed_seats.retain(|seat| std::mem::take(&mut counts[usize::from(seat.0)]) >= least);
        if most >= least { most } else { 0 }
    }

    /// Whether a cell with none of those holders owns most of the keys, and more than the signs promise.
    fn has_better_owner(&mut self, keys: &[(KeyHash, CellId)], signs: usize) -> bool {
        self.count(keys);
        self.forget_counts();
        self.touched.iter().any(|&(cell, count)| {
            usize::from(count) > signs.max(keys.len() / 2)
                && self.signed_seats.iter().all(|seat| seat.cell() != cell)
        })
    }

    /// Loads are a second old, and all routers have the same. So the quietest is only the likeliest.
    fn draw_seat(
        &self,
        route: &Route,
        turn: u64,
        seats: impl Iterator<Item = SeatId>,
    ) -> Option<SeatId> {
        let (mut drawn, mut total) = (None, 0.0);
        for seat in seats {
            let load = f32::from(self.seat(seat).load_percent);
            let mut weight = (load + f32::from(EASY_PERCENT)).powi(-2);
            if self.needs_relief(seat) {
                weight /= (load / f32::from(BUSY_PERCENT)).powi(RELIEF_POWER);
            }
            total += weight;
            if route.draw(turn << 16 | u64::from(seat.0)) * total < weight {
                drawn = Some(seat);
            }
        }
        drawn
    }

    /// Whether its reads should go elsewhere if they can.
    pub(super) fn needs_relief(&self, seat: SeatId) -> bool {
        self.cells >= LARGE_CELLS_MIN && self.seat(seat).load_percent > BUSY_PERCENT
    }

    pub(super) fn seat(&self, seat: SeatId) -> SeatPrices {
        self.prices.bundles.seats.get(usize::from(seat.0)).copied().unwrap_or_default()
    }
}
