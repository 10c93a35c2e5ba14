//! A holder's part: which of its copies routers hear of, which outlive a write, and which give way.
//!
//! A copy earns *credit* with each read, and spends it on each write. This is the counter of online file
//! allocation (Bartal, Fiat and Rabani, 1992). Its *worth* is the visits a second that it seems to save.
//! Silence is measured against its own gaps between reads, so the rules hold at any rate of queries.
//!
//! Invariant: the copies' bytes are within the room.

mod homes;

use huddle_base::{DecayingAverage, Time};
use huddle_wire::KeyHash;
use huddle_wire::bundles::SeatSet;
use huddle_wire::policy::{Bundling, Purchase, ShelfReport, Summary, Terms, Twin};
use huddle_wire::signs::{Sign, SignKind};
use indexmap::IndexMap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxBuildHasher;

pub use self::homes::Homes;
use super::COPY_WRITE_VISITS;
use super::forecast::{self, Tally};
use super::twins::Pacing;
use crate::first_keys::{FIRST_KEYS, FirstKeys, rank_of};
use crate::millis;

/// A new copy has credit for this many writes, and none has for more than the next number.
const CREDIT_WRITES: (f32, f32) = (2.0, 8.0);
/// The size that [`COPY_WRITE_VISITS`] allows for.
const USUAL_COPY_BYTES: u32 = 2048;
/// The copy that gives way is the worst of this many, drawn at random.
const VICTIM_DRAWS: usize = 16;
/// A newcomer must be worth this many times as much. With less, full shelves spend the budget on replacing live
/// bundles. Measured: `journal/real-proportions.md`.
const STICKINESS: f32 = 6.0;
/// A copy's gap is averaged over at most about this many reads.
const GAP_WINDOW_READS: u16 = 16;
/// A shelf asks a price for space once this part of it is taken. Guessed.
const FULL_PART: f32 = 0.95;
/// That price is averaged over about this many reports. Guessed.
const PRICE_WINDOW_REPORTS: f32 = 4.0;
/// A key stands for its bundle until this many more probes that it drew have found under half of their
/// query than have found more. From then on it is announced as a shared item. Sets that overlap draw each
/// other's probes, and must not lose their signs for it.
const MISLED_MAX: u8 = 4;
/// One such probe is enough if this part of what it found is shared already, as among shopping baskets. Measured, as
/// is the last: `journal/second-holders-first.md`.
const SHARED_COMPANY_PART: f32 = 0.15;
/// A second holder has yet to grow, so it need only have one part in this many.
const SECOND_HOLDER_PART: usize = 5;
/// Silence counts in full against a set, which may have ended, and this much against a shared item.
const SHARED_SILENCE_WEIGHT: f32 = 0.1;
/// A newcomer has been paid for, so it is refused only for a copy that is worth this many times as much.
const REFUSAL_FACTOR: f32 = 4.0;
/// A copy is dropped once it has gone unread for an hour. It is looked at once in about so many reports.
/// Guessed.
const ABANDONED_MILLIS: u32 = 3_600_000;
const SWEEP_REPORTS: usize = 1024;
/// Wishes that may wait to be collected. Guessed: a hundred bundles.
const WISHES_MAX: usize = 8192;

#[derive(Clone, Copy, Debug)]
struct Kept {
    bytes: u32,
    read_at_millis: u32,
    gap_millis: f32,
    credit_visits: f32,
    reads: u16,
    class: u8,
    rent: u8,
    misled: u8,
    is_shared: bool,
    is_announced: bool,
    /// By the twin's place in its cell.
    twins: [Pacing; 3],
    homes: Homes,
}

impl Kept {
    /// In visits a second.
    fn worth(&self, millis: u32) -> f32 {
        let idle_millis = millis.wrapping_sub(self.read_at_millis) as f32;
        let weight = if self.is_shared { SHARED_SILENCE_WEIGHT } else { 1.0 };
        f32::from(self.rent) / 255.0 * 1000.0 / (self.gap_millis + weight * idle_millis + 1.0)
    }

    fn sign(&self, hash: KeyHash) -> Sign {
        Sign { hash, kind: if self.is_shared { SignKind::Item } else { SignKind::Set } }
    }
}

/// What one server knows of the copies that it holds. It has none of their values.
#[derive(Debug)]
pub struct Shelf {
    copies: IndexMap<KeyHash, Kept, FxBuildHasher>,
    bytes: u64,
    room_bytes: u64,
    /// The peers that it may keep copies for.
    owed: SeatSet,
    news: Vec<Sign>,
    dropped: Vec<KeyHash>,
    wishes: Vec<Purchase>,
    tally: Tally,
    report: ShelfReport,
    space_price: DecayingAverage,
    random: SmallRng,
}

impl Default for Shelf {
    fn default() -> Self {
        Self {
            copies: IndexMap::default(),
            bytes: 0,
            room_bytes: 0,
            owed: SeatSet::default(),
            news: Vec::new(),
            dropped: Vec::new(),
            wishes: Vec::new(),
            tally: Tally::default(),
            report: ShelfReport::default(),
            space_price: DecayingAverage::default(),
            random: SmallRng::seed_from_u64(0),
        }
    }
}

impl Shelf {
    /// What its copies count toward the capacity.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether it holds a copy of this item.
    #[inline]
    pub fn has(&self, hash: KeyHash) -> bool {
        self.copies.contains_key(&hash)
    }

    /// Whether its copy is of an item that many sets share, and so many servers hold.
    pub fn is_shared(&self, hash: KeyHash) -> bool {
        self.copies.get(&hash).is_some_and(|kept| kept.is_shared)
    }

    /// Tells how many bytes copies may take, which is none at first. It drops what no longer fits.
    pub fn set_room(&mut self, now: Time, room_bytes: u64) {
        self.room_bytes = room_bytes;
        while self.bytes > room_bytes
            && let Some((victim, _)) = self.victim(millis(now))
        {
            self.evict(victim);
        }
    }

    /// Whether to keep a copy that has come. Worse ones are dropped for it. One that is held already
    /// keeps its record, but takes the new size, and is announced again if the terms say so.
    pub fn admit(&mut self, now: Time, hash: KeyHash, bytes: u64, terms: Terms) -> bool {
        let Terms { class, reads, gap_millis, rent, is_shared, is_announced } = terms;
        let held = self.copies.swap_remove(&hash).inspect(|it| self.bytes -= u64::from(it.bytes));
        let mut kept = held.unwrap_or(Kept {
            bytes: 0,
            read_at_millis: millis(now),
            gap_millis: gap_millis as f32,
            credit_visits: CREDIT_WRITES.0 * COPY_WRITE_VISITS,
            reads,
            class,
            rent,
            misled: 0,
            is_shared,
            is_announced: false,
            twins: Default::default(),
            homes: (SeatSet::default(), true),
        });
        kept.bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        if !self.make_room(millis(now), &kept) {
            self.withdraw(hash, &kept);
            return false;
        }
        if is_announced {
            (kept.is_announced, kept.is_shared, kept.misled) = (true, is_shared, 0);
            self.news.push(kept.sign(hash));
        }
        self.bytes += u64::from(kept.bytes);
        self.copies.insert(hash, kept);
        true
    }

    /// A large newcomer must be worth more than all that it displaces together.
    fn make_room(&mut self, millis: u32, newcomer: &Kept) -> bool {
        let Some(others_max) = self.room_bytes.checked_sub(newcomer.bytes.into()) else {
            return false;
        };
        let worth_of_byte = newcomer.worth(millis) / newcomer.bytes.max(1) as f32;
        while self.bytes > others_max {
            match self.victim(millis) {
                Some((victim, worth)) if worth <= REFUSAL_FACTOR * worth_of_byte => {
                    self.evict(victim)
                }
                _ => return false,
            }
        }
        true
    }

    /// A copy that is worth little for its size, and its worth for each byte.
    fn victim(&mut self, millis: u32) -> Option<(KeyHash, f32)> {
        let count = self.copies.len().max(1);
        let draws = (0..VICTIM_DRAWS).map(|_| self.random.random_range(0..count));
        let drawn = draws.filter_map(|index| self.copies.get_index(index));
        let worths = drawn.map(|(&hash, it)| (hash, it.worth(millis) / it.bytes.max(1) as f32));
        worths.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// Even with room to spare, a copy takes memory at its owner and in routers.
    fn drop_abandoned(&mut self, millis: u32) {
        for _ in 0..self.copies.len().div_ceil(SWEEP_REPORTS) {
            let index = self.random.random_range(0..self.copies.len().max(1));
            if let Some((&hash, kept)) = self.copies.get_index(index)
                && millis.wrapping_sub(kept.read_at_millis) > ABANDONED_MILLIS
            {
                self.evict(hash);
            }
        }
    }

    fn evict(&mut self, hash: KeyHash) {
        self.remove(hash);
        self.dropped.push(hash);
    }

    /// Records a read that the server answered with `owned` items of its cell, and with these copies.
    pub fn read(&mut self, now: Time, summary: Option<&Summary>, owned: usize, lent: &[KeyHash]) {
        let (millis, served) = (millis(now), owned + lent.len());
        self.report.visits = self.report.visits.saturating_add(1);
        self.report.items = self.report.items.saturating_add(served as u32);
        let probe = summary.filter(|summary| matches!(summary.bundling, Bundling::Probe(_)));
        if let Some(summary) = probe {
            self.report.probes = self.report.probes.saturating_add(1);
            self.report.probed_visits_if_hashed +=
                summary.cells_if_hashed * served as f32 / f32::from(summary.items.max(1));
        }
        if lent.is_empty() {
            return;
        }
        // A copy that is read alone saves no visit, but a probe for it relieves a busy owner.
        let earned = if probe.is_some() { 1.0 } else { 1.0 - 1.0 / served as f32 };
        let asked = probe.map_or(0, |it| usize::from(it.items));
        let shared = || lent.iter().filter(|&&hash| self.is_shared(hash)).count();
        let is_among_shared =
            2 * served < asked && shared() as f32 >= SHARED_COMPANY_PART * lent.len() as f32;
        let (mut first_keys, mut reads, mut unshared, mut gaps_millis) =
            (FirstKeys::default(), 0, 0, 0.0);
        // In a loop of their own, the look-ups wait for memory together.
        let mut indexes = Vec::with_capacity(lent.len());
        indexes.extend(lent.iter().filter_map(|hash| self.copies.get_index_of(hash)));
        for index in indexes {
            let Some((&hash, kept)) = self.copies.get_index_mut(index) else { continue };
            let gap_millis = millis.wrapping_sub(kept.read_at_millis) as f32;
            let window = kept.reads.clamp(1, GAP_WINDOW_READS);
            kept.gap_millis += (gap_millis - kept.gap_millis) / f32::from(window);
            (kept.read_at_millis, kept.reads) = (millis, kept.reads.saturating_add(1));
            // Lost alone, it would cost a whole visit; lost with its set, only its rent.
            let earned = earned * (f32::from(kept.rent) / 255.0).sqrt();
            kept.credit_visits =
                (kept.credit_visits + earned).min(CREDIT_WRITES.1 * COPY_WRITE_VISITS);
            self.tally.count(kept.class, kept.reads);
            reads += usize::from(kept.reads) * usize::from(!kept.is_shared);
            gaps_millis += if kept.is_shared { 0.0 } else { kept.gap_millis };
            unshared += usize::from(!kept.is_shared);
            if kept.is_shared || probe.is_none() {
                continue;
            }
            let part = if forecast::is_spilled(kept.class) { SECOND_HOLDER_PART } else { 2 };
            if part * served >= asked {
                kept.misled = kept.misled.saturating_sub(1);
                first_keys.offer(rank_of(hash), index);
            } else if kept.is_announced {
                kept.misled += if is_among_shared { MISLED_MAX } else { 1 };
                kept.is_shared = kept.misled >= MISLED_MAX;
                self.news.extend(kept.is_shared.then(|| kept.sign(hash)));
            }
        }
        if lent.len() > FIRST_KEYS {
            first_keys.iter().for_each(|(_, index)| self.announce(index));
        }
        // Items join a bundle one by one, and a twin of only its oldest would serve no query.
        let reads = (reads / unshared.max(1)) as u16;
        if let Some(&Summary { bundling: Bundling::Probe(Some(twin)), .. }) = probe
            && reads >= twin.reads_min
        {
            self.wish(twin, (reads, (gaps_millis / unshared.max(1) as f32) as u32), lent);
        }
    }

    /// A copy that writes have left short of credit isn't worth having twice.
    fn wish(&mut self, twin: Twin, (reads, gap_millis): (u16, u32), lent: &[KeyHash]) {
        for &hash in lent.iter().take(WISHES_MAX.saturating_sub(self.wishes.len())) {
            if let Some(kept) = self.copies.get_mut(&hash)
                && kept.credit_visits >= CREDIT_WRITES.0 * COPY_WRITE_VISITS
                && kept.twins[twin.seat.seat()].is_due(kept.gap_millis)
            {
                let Twin { seat, class, rent, .. } = twin;
                let Kept { is_shared, is_announced, .. } = *kept;
                let terms = Terms { class, reads, gap_millis, rent, is_shared, is_announced };
                self.wishes.push(Purchase { hash, seat, terms });
            }
        }
    }

    /// The copies that their owners should be asked to buy for other servers.
    pub fn take_wishes(&mut self) -> Vec<Purchase> {
        std::mem::take(&mut self.wishes)
    }

    /// Each reading of a set has other first keys, and announced ones are dropped now and then.
    fn announce(&mut self, index: usize) {
        if let Some((&hash, kept)) = self.copies.get_index_mut(index)
            && !std::mem::replace(&mut kept.is_announced, true)
        {
            self.news.push(kept.sign(hash));
        }
    }

    /// A write has revoked a copy. Says whether to fetch the new value. If not, the copy is forgotten.
    pub fn written(&mut self, hash: KeyHash) -> bool {
        let Some(kept) = self.copies.get_mut(&hash) else { return false };
        self.report.revocations = self.report.revocations.saturating_add(1);
        // A write to one field has the whole item sent again.
        let further_parts = (kept.bytes / USUAL_COPY_BYTES).saturating_sub(1);
        kept.credit_visits -= COPY_WRITE_VISITS + further_parts as f32 * (COPY_WRITE_VISITS - 1.0);
        let has_credit = kept.credit_visits >= 0.0;
        if !has_credit {
            self.remove(hash);
        }
        has_credit
    }

    /// Forgets a copy that the server no longer has.
    pub fn remove(&mut self, hash: KeyHash) {
        if let Some(kept) = self.copies.swap_remove(&hash) {
            self.bytes -= u64::from(kept.bytes);
            self.withdraw(hash, &kept);
        }
    }

    fn withdraw(&mut self, hash: KeyHash, kept: &Kept) {
        self.news.extend(kept.is_announced.then_some(Sign { hash, kind: SignKind::Gone }));
    }

    /// What routers are to hear, in order. Take it after any change.
    pub fn take_news(&mut self) -> Vec<Sign> {
        std::mem::take(&mut self.news)
    }

    /// Whether it has any signs or wishes to be taken.
    pub fn has_news(&self) -> bool {
        !self.news.is_empty() || !self.wishes.is_empty()
    }

    /// The copies that have given way, which the server must drop. Take them after any change.
    pub fn take_dropped(&mut self) -> Vec<KeyHash> {
        std::mem::take(&mut self.dropped)
    }

    /// What to tell the market, about once a second.
    pub fn report(&mut self, now: Time) -> ShelfReport {
        self.drop_abandoned(millis(now));
        let mean_bytes = self.bytes as f32 / self.copies.len().max(1) as f32;
        let is_full = self.bytes as f32 + mean_bytes >= FULL_PART * self.room_bytes as f32;
        let victim = if is_full { self.victim(millis(now)) } else { None };
        let latest = victim.map_or(0.0, |(_, worth)| STICKINESS * worth * mean_bytes);
        self.space_price.add_one(latest, PRICE_WINDOW_REPORTS);
        let space_price = if self.room_bytes == 0 { f32::MAX } else { self.space_price.get() };
        ShelfReport { space_price, reached: self.tally.take(), ..std::mem::take(&mut self.report) }
    }
}
