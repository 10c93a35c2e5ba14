//! One query's way through bundles: which holders it probes, and which server it pays rent toward.
//!
//! A router knows only a few keys of each bundle, from *signs*. So it *probes*: it asks a holder for all
//! of the query, and then asks others for what that lacked.

use huddle_wire::policy::{Bundling, SeatId, SeatPrices, Standing, Summary, Targets};
use huddle_wire::{CellId, KeyHash};

use super::{Planner, SUMMARY_CELLS_MAX};
use crate::first_keys::{FirstKeys, rank_of};
use crate::mix;

/// Each probe takes a round trip.
const PROBES_MAX: usize = 3;
/// In a query of more keys, one sign alone is probably of another set that shares the key.
const ONE_SIGN_KEYS_MAX: usize = 8;
/// A sign of a bundle counts as this many keys that are known to be there. Guessed.
const SIGN_KEYS: f32 = 4.0;
/// New bundles go to servers below this load. A server above the next seeks second holders.
const QUIET_PERCENT: u8 = 70;
pub(super) const BUSY_PERCENT: u8 = 100;
/// The odds that a query passes a busy holder by, so that owners see it.
const SPILL_ODDS: f32 = 1.0 / 64.0;
/// So many servers are tried as the anchor of a new set. Guessed.
const ANCHOR_TRIES: u64 = 16;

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
    size: usize,
    unread: usize,
    /// Its first key that isn't known to be shared: the rank, and the cell.
    first: (u64, CellId),
    first_rank_max: u16,
    /// How many of its keys a server has by chance.
    chance: f32,
    /// The holders that it has probed, each with the keys that it had. Then those of its cover.
    pub(super) holders: Vec<(SeatId, usize)>,
    pub(super) probes: usize,
    is_probing: bool,
    is_spilled: bool,
}

impl Route {
    /// For a query that has asked nobody yet.
    pub fn new(random: u64) -> Self {
        Self { random, ..Self::default() }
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
    pub fn probe(
        &mut self,
        route: &mut Route,
        keys: &[(KeyHash, CellId)],
        signs: &[SignAt],
    ) -> Option<SeatId> {
        route.begin_round(keys.len());
        if route.probes >= PROBES_MAX || route.is_spilled || keys.len() < 2 {
            return None;
        }
        let seat = self.likeliest_holder(route, keys, signs)?;
        let is_busy = self.seat(seat).load_percent > BUSY_PERCENT;
        let odds = if route.probes > 0 {
            0.0
        } else if is_busy {
            SPILL_ODDS
        } else {
            0.0
        };
        if route.draw(u64::MAX) < odds {
            route.is_spilled = route.probes == 0;
            return None;
        }
        route.holders.push((seat, 0));
        (route.probes, route.is_probing) = (route.probes + 1, true);
        Some(seat)
    }

    /// Notes the first keys of what no probe has found, and how widely those are copied.
    pub(super) fn describe(&self, route: &mut Route, keys: &[(KeyHash, CellId)], signs: &[SignAt]) {
        let mut first_keys = FirstKeys::default();
        let mut shared = signs.iter().filter(|sign| !sign.is_set).map(|sign| sign.item).peekable();
        let mut places = 3 * route.size;
        for (position, &(hash, _)) in keys.iter().enumerate() {
            let copies = std::iter::from_fn(|| shared.next_if_eq(&(position as u32))).count();
            places += copies;
            if copies == 0 {
                first_keys.offer(rank_of(hash), position);
            }
        }
        let ranks = keys.iter().map(|&(hash, cell)| (rank_of(hash), cell));
        let first = first_keys.iter().next().map(|(rank, position)| (rank, keys[position].1));
        route.first = first.or_else(|| ranks.min()).unwrap_or_default();
        route.first_rank_max = first_keys.short_rank_max();
        route.chance = places as f32 / (3 * self.cells.max(1)) as f32;
    }

    /// Among holders with as many signs, quieter ones are likelier.
    fn likeliest_holder(
        &mut self,
        route: &Route,
        keys: &[(KeyHash, CellId)],
        signs: &[SignAt],
    ) -> Option<SeatId> {
        let mut seats = std::mem::take(&mut self.signed_seats);
        seats.clear();
        seats.extend(signs.iter().filter(|sign| sign.is_set).map(|sign| sign.seat));
        seats.sort_unstable();
        let signs_min = if route.size <= ONE_SIGN_KEYS_MAX { 1 } else { 2 };
        let mut bundles =
            seats.chunk_by(PartialEq::eq).filter(|it| it.len() >= signs_min).peekable();
        let mut best = None;
        if bundles.peek().is_some() {
            self.count(keys);
            let mut most = self.touched.iter().map(|it| f32::from(it.1)).fold(0.0, f32::max);
            for bundle in bundles.filter(|bundle| !route.has_probed(bundle[0])) {
                let seat = bundle[0];
                let owned = self.counts.get(usize::from(seat.cell().0)).copied().unwrap_or(0);
                let load = f32::from(self.seat(seat).load_percent) / f32::from(BUSY_PERCENT);
                let burden = 1.0 + 1.0 * load * load * route.draw(seat.0.into());
                let known = SIGN_KEYS * bundle.len() as f32 + f32::from(owned);
                let score = keys.len() as f32 + known / burden;
                if (best.is_some() || known > most) && score > most {
                    (best, most) = (Some(seat), score);
                }
            }
            self.forget_counts();
        }
        self.signed_seats = seats;
        best
    }

    /// Sums up one round of a query, given each of its keys and the cell of the server that is asked.
    pub fn summarize_round(
        &mut self,
        route: &Route,
        items: &[(KeyHash, CellId)],
    ) -> Option<Summary> {
        let mut summary = self.summarize(items)?;
        if self.prices.bundles.seats.is_empty() || route.size == 0 {
            return Some(summary);
        }
        let size = route.size.max(items.len());
        summary.cells_if_hashed = self.cells_if_hashed(size) * items.len() as f32 / size as f32;
        if route.is_probing {
            return Some(Summary { bundling: Bundling::Probe, ..summary });
        }
        let targets = self.targets(route, &summary);
        if route.probes > 0 {
            summary.items = u16::try_from(size).unwrap_or(u16::MAX);
            summary.cells.truncate(SUMMARY_CELLS_MAX - route.probes);
        }
        for &(seat, count) in &route.holders[..route.probes] {
            summary.cells.insert(0, (seat.cell(), u16::try_from(count).unwrap_or(u16::MAX)));
        }
        if targets.standing == Standing::Gathered && route.probes > 0 {
            summary.anchor = Some(targets.anchor.cell());
        }
        Some(Summary { bundling: Bundling::Toward(targets), ..summary })
    }

    /// The anchor is the server with clearly more of the query than chance would give it. If there is
    /// none, it is the quiet server that the query's first key names.
    fn targets(&self, route: &Route, summary: &Summary) -> Targets {
        let is_plain = |cell: CellId| route.holders.iter().all(|it| it.0.cell() != cell);
        let owners = summary.cells.iter().filter(|it| it.1 >= 2 && is_plain(it.0));
        let owners = owners.map(|&(cell, count)| (self.seat_in(cell, route), usize::from(count)));
        let mut fullest = [(SeatId(0), 0); 4];
        for (seat, count) in route.holders.iter().copied().chain(owners) {
            if let Some(place) = fullest.iter().position(|it| count > it.1) {
                fullest.copy_within(place..3, place + 1);
                fullest[place] = (seat, count);
            }
        }
        let [(seat, count), others @ ..] = fullest;
        let excess = count as f32 - route.chance;
        let is_clear = count >= 2
            && (excess >= 3.0 * route.chance.sqrt() + 2.5
                || 3.0 * excess >= route.size as f32 - route.chance);
        let first_rank_max = route.first_rank_max;
        if route.is_spilled || !is_clear {
            let standing = if route.is_spilled { Standing::Spilled } else { Standing::Scattered };
            return Targets {
                anchor: self.quiet_seat(route),
                standing,
                others: [None; 3],
                first_rank_max,
            };
        }
        let is_open =
            |it: &(SeatId, usize)| it.1 >= 2 && self.seat(it.0).load_percent <= BUSY_PERCENT;
        let mut others = others.map(|it| (is_open(&it)).then_some((it.0, it.1.min(255) as u8)));
        // A server that is busy with shared items would draw in ever more of them.
        if !route.has_probed(seat) && !is_open(&(seat, count)) && count * 10 < route.size * 9 {
            let next = others.iter_mut().find_map(Option::take);
            let anchor = next.map_or_else(|| self.quiet_seat(route), |it| it.0);
            return Targets { anchor, standing: Standing::Scattered, others, first_rank_max };
        }
        // A holder that routers already find announces further keys itself.
        let first_rank_max = if route.has_probed(seat) { 0 } else { first_rank_max };
        Targets { anchor: seat, standing: Standing::Gathered, others, first_rank_max }
    }

    /// The first server that isn't busy in a cell, counting from the one that the first key names.
    fn seat_in(&self, cell: CellId, route: &Route) -> SeatId {
        let seat = |turn: u64| SeatId::new(cell, ((route.first.0 % 3 + turn) % 3) as usize);
        let is_quiet = |&seat: &SeatId| self.seat(seat).load_percent < QUIET_PERCENT;
        (0..3).map(seat).find(is_quiet).unwrap_or(seat(0))
    }

    /// The first choice is in the first key's cell, where moves would gather the set too.
    fn quiet_seat(&self, route: &Route) -> SeatId {
        let (rank, cell) = route.first;
        let seats = self.prices.bundles.seats.len() as u64;
        let drawn = (0..ANCHOR_TRIES).map(|turn| SeatId((mix(rank ^ turn) % seats) as u16));
        let first = self.seat_in(cell, route);
        let is_quiet = |&seat: &SeatId| {
            let prices = self.seat(seat);
            prices.open && prices.load_percent < QUIET_PERCENT
        };
        std::iter::once(first).chain(drawn).find(is_quiet).unwrap_or(first)
    }

    pub(super) fn seat(&self, seat: SeatId) -> SeatPrices {
        self.prices.bundles.seats.get(usize::from(seat.0)).copied().unwrap_or_default()
    }
}
