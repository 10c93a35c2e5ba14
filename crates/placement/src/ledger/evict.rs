//! Moves that a cell makes for its own sake: cold items to make room, and hot ones for relief.
//!
//! A cell makes room only for as many items as have come or are waiting, or when writes have taken
//! it past the fill at which gathering stops. A cell with no cold items evicts nothing. The price
//! of its space rises instead, until some item's rent takes it elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::policy::{Demand, Reason, Summary};
use huddle_wire::{CellId, KeyHash, Time};

use super::load::{MAKE_WAY_ABOVE, SHED_ABOVE};
use super::shed::{Plight, Relief, Search, TRIES};
use super::{Ledger, Plan};
use crate::mark::Terms;
use crate::price::WORTH_OF_EVICTION;
use crate::{Held, Holdings, Kind, room_bytes};

/// How often a cell looks whether it has cold items, and at how many.
const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
const SURVEY_ITEMS: usize = 32;
/// A cell keeps room for this many items to come, or for a hundredth of its capacity if less.
const HEADROOM_ITEMS: u64 = 256;
const BATCH_ITEMS_MAX: usize = 256;
/// How long a cell that found no relief waits before it looks again.
const SHED_RETRY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Evictor {
    /// Items chosen and not yet planned: where each goes, and its reads a second.
    chosen: BTreeMap<KeyHash, (CellId, f32)>,
    /// Items in plans, and their reads a second.
    leaving: BTreeMap<KeyHash, f32>,
    /// Items admitted since room was last made.
    owed_items: usize,
    /// Where the next sample of items starts.
    sweep: KeyHash,
    mean_item_bytes: u64,
    holds_cold_items: bool,
    survey_at: Time,
    search: Option<Search>,
    tries: u8,
    search_at: Time,
}

impl Evictor {
    pub fn has_work(&self) -> bool {
        !self.chosen.is_empty()
    }

    pub fn owe_room(&mut self, items: usize) {
        self.owed_items += items;
    }

    #[inline]
    pub fn visit(&mut self, summary: &Summary, items: &[KeyHash]) {
        if let Some(search) = &mut self.search {
            search.visit(summary, items);
        }
    }

    /// An item's move is over. Returns its reads a second if it was being shed.
    pub fn ended(&mut self, hash: KeyHash) -> f32 {
        self.leaving.remove(&hash).unwrap_or(0.0)
    }
}

impl Ledger {
    pub(super) fn demand_evictions(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        demand: &mut Demand,
    ) {
        if now >= self.evictor.survey_at {
            self.survey(now, holdings);
        }
        let limit_bytes = room_bytes(holdings.capacity_bytes(), Some(Reason::Gather));
        let room_items =
            limit_bytes.saturating_sub(holdings.bytes()) / self.evictor.mean_item_bytes;
        if self.evictor.chosen.is_empty() && self.evictor.leaving.is_empty() {
            self.shed(now);
            self.make_room(now, holdings, limit_bytes, room_items);
        }
        demand.room_items = u16::try_from(room_items).unwrap_or(u16::MAX);
        demand.holds_cold_items = self.evictor.holds_cold_items;
        if self.evictor.has_work() {
            demand.bids.push((WORTH_OF_EVICTION, self.evictor.chosen.len() as u32));
        }
    }

    pub(super) fn plan_evictions(&mut self, permits: usize, holdings: &impl Holdings) -> Vec<Plan> {
        let mut plans = BTreeMap::new();
        for _ in 0..permits {
            let Some((hash, (target, reads_per_second))) = self.evictor.chosen.pop_first() else {
                break;
            };
            let Some(held) = holdings.item(hash) else { continue };
            self.evictor.leaving.insert(hash, reads_per_second);
            // A shed item is on probation, lest it be gathered straight back.
            let (seconds, before) = (self.outlook.seconds, Terms::of(held.mark));
            let strikes = before.strikes_at(seconds) + if reads_per_second > 0.0 { 2 } else { 0 };
            let terms =
                Terms { moved_at_seconds: seconds, strikes, steps: 0, reads_per_second, ..before };
            let plan = || Plan { target, reason: Reason::Evict, items: Vec::new() };
            plans.entry(target).or_insert_with(plan).items.push((hash, terms.pack()));
        }
        plans.into_values().collect()
    }

    /// A few cold items are more likely unlucky than unread, so they don't count.
    fn survey(&mut self, now: Time, holdings: &impl Holdings) {
        let sample = self.sample(holdings, SURVEY_ITEMS);
        let cold = sample.iter().filter(|held| self.is_cold(now, held)).count();
        let bytes: u64 = sample.iter().map(|held| held.bytes).sum();
        self.evictor.mean_item_bytes = (bytes / sample.len().max(1) as u64).max(1);
        self.evictor.holds_cold_items = cold * 8 > sample.len();
        self.evictor.survey_at = now + SURVEY_INTERVAL;
    }

    /// An item that was gathered here gets the benefit of the doubt, until it has served its probation
    /// and missed several reads.
    fn is_cold(&self, now: Time, held: &Held) -> bool {
        let terms = Terms::of(held.mark);
        let missed_reads = terms.reads_per_second * self.warmth.memory(now).as_secs_f32();
        let is_awaited = terms.strikes_at(self.outlook.seconds) > 0 || missed_reads < 4.0;
        self.warmth.is_cold(held.hash) && !(terms.strikes > 0 && is_awaited)
    }

    /// Guests and then natives, up to `count` of each, starting somewhere new each time.
    fn sample(&mut self, holdings: &impl Holdings, count: usize) -> Vec<Held> {
        let anywhere = KeyHash(self.luck.draw_bits());
        let mut sample = holdings.sample(Kind::Guest, anywhere, count);
        let natives = holdings.sample(Kind::Native, self.evictor.sweep, count);
        self.evictor.sweep =
            natives.last().map_or(anywhere, |held| KeyHash(held.hash.0.wrapping_add(1)));
        sample.extend(natives);
        sample
    }

    fn make_room(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        limit_bytes: u64,
        room_items: u64,
    ) {
        let item_bytes = self.evictor.mean_item_bytes;
        let headroom = (holdings.capacity_bytes() / 100 / item_bytes).clamp(1, HEADROOM_ITEMS);
        let queued = usize::from(self.outlook_of(self.me).queued_items);
        let owed = std::mem::take(&mut self.evictor.owed_items).max(queued);
        let over = holdings.bytes().saturating_sub(limit_bytes).div_ceil(item_bytes) as usize;
        let wanted = over + owed.min(headroom.saturating_sub(room_items) as usize);
        if wanted == 0 || !self.evictor.holds_cold_items || self.evictor.has_work() {
            return;
        }
        // Only cells with room to spare take evictions, so that none sets off another.
        let spare = |cell: &huddle_wire::policy::CellOutlook| {
            if cell.open { u64::from(cell.room_items).saturating_sub(headroom) } else { 0 }
        };
        let mut spare: Vec<u64> = self.outlook.cells.iter().map(spare).collect();
        spare.get_mut(usize::from(self.me.0)).into_iter().for_each(|mine| *mine = 0);
        let wanted = wanted.min(BATCH_ITEMS_MAX);
        let sample = self.sample(holdings, wanted * 4 + 16);
        // Cells that evict at once would all pick the emptiest, so each blurs its view.
        let blurred: Vec<f32> =
            spare.iter().map(|&items| items as f32 * (1.0 + self.luck.draw())).collect();
        let Some(emptiest) = (0..spare.len()).max_by(|&a, &b| blurred[a].total_cmp(&blurred[b]))
        else {
            return;
        };
        let cold: Vec<_> =
            sample.iter().filter(|held| self.is_cold(now, held)).take(wanted).collect();
        for held in cold {
            let home = usize::from(held.home.0);
            let target =
                if spare.get(home).is_some_and(|&items| items > 0) { home } else { emptiest };
            if spare[target] > 0 {
                spare[target] -= 1;
                self.evictor.chosen.insert(held.hash, (CellId(target as u16), 0.0));
            }
        }
    }

    /// A cell sheds when it is over the limit. It also does when its load keeps others out, but
    /// then only groups that can go whole.
    fn shed(&mut self, now: Time) {
        let (load, limit) = (self.load.measured(), self.load.limit);
        let is_over = load > limit * if self.evictor.tries > 0 { 1.0 } else { SHED_ABOVE };
        let is_in_the_way = knob!("WAY", 0.0) > 0.0
            && self.outlook_of(self.me).is_too_busy
            && load > limit * MAKE_WAY_ABOVE;
        let evictor = &mut self.evictor;
        if !is_over && !is_in_the_way {
            (evictor.search, evictor.tries) = (None, 0);
            return;
        }
        if now < evictor.search_at {
            return;
        }
        evictor.search.get_or_insert_with(|| Search::new(self.luck.draw()));
        let Some(search) = evictor.search.take_if(|search| search.is_done()) else { return };
        evictor.tries += 1;
        let is_last_try = evictor.tries >= TRIES;
        let is_desperate = is_last_try && is_over;
        let plight = Plight { me: self.me, load, limit, outlook: &self.outlook, is_desperate };
        if let Some(Relief { target, items }) = search.relief(&plight) {
            evictor.tries = 0;
            evictor.chosen.extend(items.into_iter().map(|(hash, reads)| (hash, (target, reads))));
        } else if is_last_try {
            (evictor.tries, evictor.search_at) = (0, now + SHED_RETRY);
        }
    }
}
