//! The modelled holders: each server's production shelf, the copies on their way to it, and the signs on
//! their way to routers.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{Purchase, Shelf, SignAt};
use huddle_wire::KeyHash;
use huddle_wire::policy::{SeatId, Summary};
use huddle_wire::signs::{Sign, SignKind};
use huddle_workload::Item;
use rustc_hash::FxHashMap;

use crate::Config;
use crate::cluster::Cluster;
use crate::policies::Policy;

/// From the read that buys a copy until its holder has it: a follower's evidence, and the leader's push.
const FILL_DELAY: Duration = Duration::from_millis(10);
/// From an announcement until routers have it, directly and through relays.
const NEWS_DELAY: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
/// A server reports once in this many ticks.
const TICKS_PER_REPORT: usize = 10;

/// What has been done for bundles, ever.
#[derive(Clone, Copy, Debug, Default)]
pub struct BundleCounts {
    /// Copies that ledgers bought.
    pub copies: u64,
    /// Signs that were announced or withdrawn.
    pub signs: u64,
}

pub struct Bundles {
    pub counts: BundleCounts,
    /// By seat.
    shelves: Vec<Shelf>,
    /// The seats that hold a copy of each item, and those of which routers have a sign.
    holders: SeatsByItem,
    set_signs: SeatsByItem,
    item_signs: SeatsByItem,
    fills: VecDeque<(Time, Purchase)>,
    news: VecDeque<(Time, SeatId, Sign)>,
    news_delay: Duration,
    ticks: usize,
}

impl Bundles {
    pub fn new(config: &Config, cluster: &Cluster) -> Self {
        let by_item = || SeatsByItem {
            has_any: vec![false; cluster.item_count()],
            seats: FxHashMap::default(),
        };
        Self {
            counts: BundleCounts::default(),
            shelves: (0..3 * config.cells()).map(|_| Shelf::default()).collect(),
            holders: by_item(),
            set_signs: by_item(),
            item_signs: by_item(),
            fills: VecDeque::new(),
            news: VecDeque::new(),
            news_delay: if config.has_crowd() { NEWS_DELAY.1 } else { NEWS_DELAY.0 },
            ticks: 0,
        }
    }

    /// The bytes of all servers' copies.
    pub fn bytes(&self) -> u64 {
        self.shelves.iter().map(Shelf::bytes).sum()
    }

    /// The signs that routers have for these items.
    pub fn find_signs(&self, items: impl Iterator<Item = Item>, found: &mut Vec<SignAt>) {
        found.clear();
        for (position, item) in (0..).zip(items) {
            for (is_set, signs) in [(false, &self.item_signs), (true, &self.set_signs)] {
                found.extend(signs.get(item).iter().map(|&seat| SignAt {
                    item: position,
                    seat,
                    is_set,
                }));
            }
        }
    }

    #[inline]
    pub fn has(&self, seat: SeatId, hash: KeyHash) -> bool {
        self.shelves[usize::from(seat.0)].has(hash)
    }

    pub fn read(
        &mut self,
        now: Time,
        seat: SeatId,
        summary: &Summary,
        owned: usize,
        lent: &[KeyHash],
    ) {
        self.shelf(seat).read(now, Some(summary), owned, lent);
        if !lent.is_empty() {
            self.send_news(now, seat);
        }
    }

    pub fn bought(&mut self, now: Time, purchase: Purchase) {
        self.counts.copies += 1;
        self.fills.push_back((now + FILL_DELAY, purchase));
    }

    /// Revokes an item's copies, and says how many. After a write, those with credit get the new value.
    pub fn revoke(&mut self, now: Time, item: Item, hash: KeyHash, is_written: bool) -> u64 {
        let holders = self.holders.get(item).to_vec();
        for &seat in &holders {
            if !(is_written && self.shelf(seat).written(hash)) {
                self.shelf(seat).remove(hash);
                self.holders.set(item, seat, false);
                self.send_news(now, seat);
            }
        }
        holders.len() as u64
    }

    /// Delivers the copies and signs whose time has come.
    pub fn deliver(&mut self, now: Time, cluster: &mut Cluster) {
        while let Some((at, purchase)) = self.fills.pop_front_if(|fill| fill.0 <= now) {
            let Purchase { hash, seat, terms } = purchase;
            let item = item_of(cluster, hash);
            let is_kept = self.shelf(seat).admit(at, hash, cluster.item_bytes(item), terms);
            self.holders.set(item, seat, is_kept);
            self.settle(at, seat, cluster);
        }
        while let Some((_, seat, sign)) = self.news.pop_front_if(|news| news.0 <= now) {
            let item = item_of(cluster, sign.hash);
            self.set_signs.set(item, seat, sign.kind == SignKind::Set);
            self.item_signs.set(item, seat, sign.kind == SignKind::Item);
        }
    }

    /// Gives each shelf the room that its cell's items leave, and lets some report.
    pub fn tick(&mut self, now: Time, cluster: &mut Cluster, policy: &mut dyn Policy) {
        self.ticks += 1;
        for seat in (0..self.shelves.len() as u16).map(SeatId) {
            self.shelf(seat).set_room(now, cluster.spare_bytes(seat.cell()));
            self.settle(now, seat, cluster);
            if (self.ticks + usize::from(seat.0)).is_multiple_of(TICKS_PER_REPORT) {
                policy.shelf_reported(seat, &self.shelf(seat).report(now));
            }
        }
    }

    fn shelf(&mut self, seat: SeatId) -> &mut Shelf {
        &mut self.shelves[usize::from(seat.0)]
    }

    fn settle(&mut self, now: Time, seat: SeatId, cluster: &mut Cluster) {
        for hash in self.shelf(seat).take_dropped() {
            self.holders.set(item_of(cluster, hash), seat, false);
        }
        self.send_news(now, seat);
        cluster.note_copies(seat.cell(), self.shelf(seat).bytes());
    }

    fn send_news(&mut self, now: Time, seat: SeatId) {
        for sign in self.shelf(seat).take_news() {
            self.counts.signs += 1;
            self.news.push_back((now + self.news_delay, seat, sign));
        }
    }
}

fn item_of(cluster: &Cluster, hash: KeyHash) -> Item {
    cluster.item_of(hash).expect("only items of the catalogue are copied")
}

struct SeatsByItem {
    /// Most items have none, which this shows with few cache misses.
    has_any: Vec<bool>,
    seats: FxHashMap<Item, Vec<SeatId>>,
}

impl SeatsByItem {
    #[inline]
    fn get(&self, item: Item) -> &[SeatId] {
        if self.has_any[item as usize] { &self.seats[&item] } else { &[] }
    }

    fn set(&mut self, item: Item, seat: SeatId, is_included: bool) {
        let mut seats = self.seats.remove(&item).unwrap_or_default();
        seats.retain(|&other| other != seat);
        seats.extend(is_included.then_some(seat));
        self.has_any[item as usize] = !seats.is_empty();
        if !seats.is_empty() {
            self.seats.insert(item, seats);
        }
    }
}
