//! Making room, by evicting items that nobody reads: guests first, and home if they fit there.
//!
//! Gathering stops at a fill a little above the mean of all cells ([`move_room_bytes`]). A cell makes room only for as
//! many items as have come or are waiting, or when writes have nearly filled it. A cell with no cold items evicts nothing. The price
//! of its space rises instead, until some item's rent takes it elsewhere.
//!
//! Only a cell that is *pressed* sends any warm items away: writes are about to fill it, or a drain needs its room.
//! Guests may have to leave sooner (`give_back`).

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::policy::{CellPrices, ClusterPrices, Reason};
use huddle_wire::{CellId, KeyHash};

use super::Ledger;
use super::give_back::GivingBack;
use super::share::Share;
use crate::move_history::MoveHistory;
use crate::{Held, Holdings, Kind, move_room_bytes, room_bytes};

/// How often a cell looks whether it has cold items, and at how many of each kind.
/// Guessed, as are the other constants here.
const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
const SURVEY_ITEMS: usize = 32;
/// While it has room for this many more, it looks less often.
const ROOMY_ITEMS: i64 = 1024;
const ROOMY_SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// A cell keeps room for this many items to come, or for one part in so many of its capacity if
/// less.
const HEADROOM_ITEMS: u64 = 256;
const HEADROOM_PART: u64 = 100;
/// The room that it keeps under its share. Derived: enough to admit the largest move.
const SHARE_HEADROOM_ITEMS: i64 = 64;
const BATCH_ITEMS_MAX: u64 = 256;
/// The same for a cell that is pressed. Derived: a second of the default budget of 16 servers.
const PRESSED_BATCH_ITEMS_MAX: u64 = 2048;
/// A cell holds cold items if more than one in this many of a sample are cold.
const COLD_ONE_IN: usize = 8;
/// To find cold items it samples this many for each that it wants, and this many more.
const SAMPLE_ITEMS: (usize, usize) = (4, 16);
/// A gathered item is not cold until it has missed this many of its usual reads.
const MISSED_READS_MIN: f32 = 4.0;

/// A cell is pressed if what writes added since its last report would fill it in so many more. Derived: it bids
/// at one, and has moved the items by the second after that.
const REPORTS_AHEAD: u64 = 3;
/// How long it makes room for a drain that has asked. Derived: longer than the pauses between a drain's offers.
const ASKED_FOR: Duration = Duration::from_secs(60);
/// A pressed cell keeps smaller items of its own, since their pointers would take nearly as much. Guessed.
const PRESSED_ITEM_BYTES_MIN: u64 = 256;

#[derive(Debug, Default)]
pub(super) struct Room {
    /// Items admitted, or kept out by its share, since room was last made.
    pub owed_items: u64,
    pub holds_cold_items: bool,
    pub mean_item_bytes: u64,
    /// Whether it had room for more than [`ROOMY_ITEMS`] at the last report.
    pub is_ample: bool,
    pub share: Share,
    pub giving_back: GivingBack,
    /// What the open cells hold on average. None until the coordinator has said.
    mean_bytes: Option<u64>,
    /// Where the next sample of natives starts.
    sweep: KeyHash,
    surveyed_at: Option<Time>,
    /// The room that a drain has asked for, and when.
    asked: Option<(u64, Time)>,
    /// What the cell held at its last report, unless items have been admitted since.
    pub reported_bytes: Option<u64>,
    /// The room that it keeps free for the next writes, and for that drain.
    kept_bytes: u64,
}

impl Room {
    pub fn follow_prices(&mut self, prices: &ClusterPrices) {
        let open = prices.cells.iter().filter(|cell| cell.open);
        let bytes = open.clone().fold(0_u64, |sum, cell| sum.saturating_add(cell.held_bytes));
        self.mean_bytes = bytes.checked_div(open.count() as u64).or(self.mean_bytes);
    }

    fn asked_bytes(&self, now: Time) -> Option<u64> {
        self.asked.filter(|&(bytes, at)| bytes > 0 && now - at < ASKED_FOR).map(|it| it.0)
    }
}

impl Ledger {
    /// The fill up to which the cell stages a move made for that reason.
    pub fn room_bytes(&self, holdings: &impl Holdings, reason: Reason) -> u64 {
        let mean_bytes = self.room.mean_bytes.unwrap_or(holdings.bytes());
        move_room_bytes(holdings.capacity_bytes(), mean_bytes, reason)
    }

    /// A draining cell has slots whose directory needs so much room, and can't be split.
    pub fn ask_for_room(&mut self, now: Time, bytes: u64) {
        self.room.asked = Some((bytes, now));
    }

    pub(super) fn foresee_room(&mut self, now: Time, holdings: &impl Holdings) {
        let asked_bytes = self.room.asked_bytes(now).unwrap_or(0);
        let Room { reported_bytes, kept_bytes, .. } = &mut self.room;
        let earlier_bytes = reported_bytes.replace(holdings.bytes());
        let written_bytes = earlier_bytes.map_or(0, |it| holdings.bytes().saturating_sub(it));
        *kept_bytes =
            (REPORTS_AHEAD * written_bytes).min(holdings.capacity_bytes() / 16) + asked_bytes;
    }

    /// How many more items the cell could gather; less than zero if it is past that fill.
    pub(super) fn room_items(&self, holdings: &impl Holdings) -> i64 {
        self.gathering_room_items(holdings).min(self.room.share.room_items())
    }

    fn gathering_room_items(&self, holdings: &impl Holdings) -> i64 {
        let limit_bytes = self.room_bytes(holdings, Reason::Gather);
        self.items_between(holdings.bytes(), limit_bytes).min(self.capacity_room_items(holdings))
    }

    fn capacity_room_items(&self, holdings: &impl Holdings) -> i64 {
        let limit_bytes = room_bytes(holdings.capacity_bytes(), Some(Reason::Gather));
        self.items_between(holdings.bytes() + self.room.kept_bytes, limit_bytes)
    }

    fn items_between(&self, held_bytes: u64, limit_bytes: u64) -> i64 {
        let free_bytes = i128::from(limit_bytes) - i128::from(held_bytes);
        let items = free_bytes.div_euclid(self.room.mean_item_bytes.max(1).into());
        i64::try_from(items).unwrap_or(i64::MAX)
    }

    /// Now and then, finds how big the items are and whether many are cold. A few cold ones are
    /// probably read, only not lately, so they don't count.
    pub(super) fn survey(&mut self, now: Time, holdings: &impl Holdings) {
        self.room.is_ample =
            self.room.mean_item_bytes > 0 && self.room_items(holdings) > ROOMY_ITEMS;
        let interval = if self.room.is_ample { ROOMY_SURVEY_INTERVAL } else { SURVEY_INTERVAL };
        if self.room.surveyed_at.is_some_and(|at| now - at < interval) {
            return;
        }
        let sample = self.sample(holdings, SURVEY_ITEMS);
        let cold = sample.iter().filter(|held| self.is_cold(now, held)).count();
        let bytes: u64 = sample.iter().map(|held| held.bytes).sum();
        self.room.mean_item_bytes = bytes / sample.len().max(1) as u64;
        self.room.holds_cold_items = cold * COLD_ONE_IN > sample.len();
        self.room.surveyed_at = Some(now);
    }

    pub(super) fn make_room(&mut self, now: Time, holdings: &impl Holdings) {
        let capacity_items = holdings.capacity_bytes() / self.room.mean_item_bytes.max(1);
        let headroom = (capacity_items / HEADROOM_PART).clamp(1, HEADROOM_ITEMS);
        let queued = u64::from(self.prices_of(self.me).queued_items);
        let owed = std::mem::take(&mut self.room.owed_items).max(queued);
        let wanted = match self.capacity_room_items(holdings) {
            over @ ..0 => over.unsigned_abs() + owed.min(headroom),
            _ => {
                let lacking = (headroom as i64).saturating_sub(self.gathering_room_items(holdings));
                owed.min(lacking.max(0).unsigned_abs())
            }
        };
        // The share is no promise. Items that an operator put here stay until others want their place.
        let lacking = SHARE_HEADROOM_ITEMS.saturating_sub(self.room.share.room_items()).max(0);
        let (wanted, headroom) = match wanted {
            0 => (owed.min(lacking.unsigned_abs()), headroom.min(SHARE_HEADROOM_ITEMS as u64)),
            _ => (wanted, headroom),
        };
        let is_pressed = self.is_pressed(holdings);
        if wanted > 0 && (self.room.holds_cold_items || is_pressed) {
            let items_max = if is_pressed { PRESSED_BATCH_ITEMS_MAX } else { BATCH_ITEMS_MAX };
            self.evict_cold(now, wanted.min(items_max) as usize, headroom, holdings);
        }
    }

    fn is_pressed(&self, holdings: &impl Holdings) -> bool {
        self.room.kept_bytes > 0 && self.capacity_room_items(holdings) < 0
    }

    /// Only cells with more than `headroom` take evictions, so that none sets off another.
    fn evict_cold(&mut self, now: Time, wanted: usize, headroom: u64, holdings: &impl Holdings) {
        let spare_at = |(id, cell): (u16, &CellPrices)| {
            let takes_items = cell.open && CellId(id) != self.me;
            if takes_items { u64::from(cell.room_items).saturating_sub(headroom) } else { 0 }
        };
        let mut spare: Vec<u64> = (0..=u16::MAX).zip(&self.prices.cells).map(spare_at).collect();
        // Cells that evict at once would all pick the emptiest, so each adds its own noise.
        let noisy = spare.iter().map(|&items| (items as f32 * (1.0 + self.rng.draw())) as u64);
        let Some((1.., emptiest)) = noisy.zip(0..).max() else { return };
        // A larger batch is a pressed cell's, which finds nearly every item fit to go.
        let sampled = (wanted.min(BATCH_ITEMS_MAX as usize) * SAMPLE_ITEMS.0).max(wanted);
        let mut cold = self.sample(holdings, sampled + SAMPLE_ITEMS.1);
        let is_pressed = self.is_pressed(holdings);
        let frees_room = |held: &Held| held.home != self.me || held.bytes >= PRESSED_ITEM_BYTES_MIN;
        cold.retain(|held| self.is_cold(now, held) || is_pressed && frees_room(held));
        cold.sort_by_key(|held| {
            (!self.is_cold(now, held)).then(|| MoveHistory::of(held.tag).recent_moves)
        });
        for held in cold.iter().take(wanted) {
            let home = usize::from(held.home.0);
            let target =
                if spare.get(home).is_some_and(|&items| items > 0) { home } else { emptiest };
            if spare[target] > 0 {
                spare[target] -= 1;
                self.evictions.choose(held.hash, CellId(target as u16), 0.0);
            }
        }
    }

    /// An item that was gathered here is not cold until its move has stopped counting as recent,
    /// and it has missed several reads.
    pub(super) fn is_cold(&self, now: Time, held: &Held) -> bool {
        let history = MoveHistory::of(held.tag);
        let missed_reads = history.reads_per_second * self.recency.memory(now).as_secs_f32();
        let is_awaited =
            history.recent_moves_at(self.prices.seconds) > 0 || missed_reads < MISSED_READS_MIN;
        self.recency.is_cold(held.hash) && !(history.recent_moves > 0 && is_awaited)
    }

    /// Guests and then natives, up to `count` of each, starting somewhere new each time.
    fn sample(&mut self, holdings: &impl Holdings, count: usize) -> Vec<Held> {
        let anywhere = KeyHash(self.rng.draw_bits());
        let mut sample = holdings.sample(Kind::Guest, anywhere, count);
        let natives = holdings.sample(Kind::Native, self.room.sweep, count);
        self.room.sweep =
            natives.last().map_or(anywhere, |held| KeyHash(held.hash.0.wrapping_add(1)));
        sample.extend(natives);
        sample
    }
}
