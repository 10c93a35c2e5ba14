//! The modelled routers: their hints and copies, and the servers that each query reaches.
//!
//! A query goes where the hints say. Wrong hints cost redirects, as they do live. It asks one
//! replica of each cell: the least loaded, or the leader if it wants a copy there.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{CopyChooser, Unread};
use huddle_router::{Hints, Options};
use huddle_wire::{CellId, KeyHash};
use huddle_workload::Item;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::causes::Blame;
use crate::cluster::{Cluster, Move, Place};
use crate::cpu::Cores;
use crate::mirrors::{MirrorVisit, Mirrors};
use crate::policies::{Policy, Query, Visit};
use crate::{Config, PolicyName};

/// From a Release until routers have it from the target's move feed.
const FEED_DELAY: Duration = Duration::from_millis(100);
/// A modelled server has no CPU to measure, so routers take the mean one to be this busy. Derived: one
/// at the default read limit, three times the mean, is then nearly full.
pub const UTILIZATION: f32 = 0.25;

struct Router {
    /// What redirects have taught it, and the feeds haven't yet.
    learned: FxHashMap<KeyHash, CellId>,
    chooser: CopyChooser,
    copies: FxHashSet<KeyHash>,
}

/// Every router, and the load that they put on servers.
pub struct Routers {
    /// Only kept if asked for, since it slows a replay.
    pub blame: Option<Blame>,
    /// Likewise.
    pub cores: Option<Cores>,
    /// Copies revoked by writes and moves, ever.
    pub revocations: u64,
    routers: Vec<Router>,
    keeps_copies: bool,
    finds_loud_items: bool,
    mirrors: Option<Mirrors>,
    /// All routers hear the same feeds, so one table stands for all of theirs.
    hints: Hints,
    feed: VecDeque<(Time, Place)>,
    /// Items served by each server, ever. A cell's first server leads it.
    served: Vec<[u64; 3]>,
    /// The current query, and its visit to each cell.
    places: Vec<Place>,
    /// The positions of its items that no copy has answered, and whether the router wants one.
    unread: Vec<(u32, bool)>,
    items: Vec<Item>,
    asked: Vec<(KeyHash, CellId)>,
    touched: Vec<CellId>,
    visits: Vec<Visit>,
}

impl Routers {
    pub fn new(config: &Config, cluster: &Cluster) -> Self {
        let router = |_| Router {
            learned: FxHashMap::default(),
            chooser: CopyChooser::new(config.copies),
            copies: FxHashSet::default(),
        };
        Self {
            blame: config.causes.then(|| Blame::new(cluster)),
            routers: (0..config.routers).map(router).collect(),
            cores: Cores::new(config),
            revocations: 0,
            keeps_copies: config.copies > 0,
            // A capture is played at its own pace, which seldom keeps the modelled servers busy.
            finds_loud_items: config.policy == PolicyName::Adaptive
                && config.query_micros.is_none(),
            mirrors: Mirrors::new(config),
            unread: Vec::new(),
            hints: Hints::new(Options::default().hint_bytes_max),
            feed: VecDeque::new(),
            places: Vec::new(),
            served: vec![[0; 3]; config.cells()],
            items: Vec::new(),
            asked: Vec::new(),
            touched: Vec::new(),
            visits: vec![Visit::default(); config.cells()],
        }
    }

    /// Items served by each server, ever.
    pub fn served(&self) -> &[u64] {
        self.served.as_flattened()
    }

    /// Runs one query through one router, and returns its fan-out.
    pub fn query(
        &mut self,
        now: Time,
        router: usize,
        items: &[Item],
        cluster: &Cluster,
        policy: &mut dyn Policy,
    ) -> usize {
        // Looking everything up first lets the cache misses overlap.
        self.places.clear();
        self.places.extend(items.iter().map(|&item| cluster.place(item)));
        self.hints.prefetch(self.places.iter().map(|place| place.hash));
        if self.finds_loud_items {
            let utilization = self.cores.as_ref().map_or(UTILIZATION, |cores| cores.utilization);
            let workload = huddle_placement::Workload {
                cells: self.served.len(),
                utilization,
                defers_reviews: false,
            };
            let hashes = self.places.iter().map(|place| place.hash);
            self.routers[router].chooser.count_query(workload, hashes);
        }
        self.unread.clear();
        for position in 0..items.len() {
            self.read_copy(router, position, policy);
        }
        let mirror_visit = self.read_mirror(router, policy);
        for index in 0..self.unread.len() {
            let position = self.unread[index].0 as usize;
            let (item, place) = (items[position], self.places[position]);
            self.items.push(item);
            self.read(router, place);
            self.take_advice(router, item, place, policy);
        }
        let (asked, touched, visits) = (&self.asked, &self.touched, &self.visits);
        let query = Query { router, items: &self.items, asked, touched, visits };
        policy.query(now, &query);
        if let Some(cores) = &mut self.cores {
            cores.query(now, &query, mirror_visit.as_ref());
        }
        if let Some(blame) = &mut self.blame {
            blame.count(&self.items, touched, cluster);
        }

        let fanout = self.touched.len() + usize::from(mirror_visit.is_some());
        if let Some(mirrors) = &mut self.mirrors {
            mirrors.record(router, mirror_visit.as_ref(), (fanout, items.len()));
        }
        for cell in self.touched.drain(..) {
            let visit = &mut self.visits[usize::from(cell.0)];
            let servers = &mut self.served[usize::from(cell.0)];
            let choices = if visit.wants_leader { 1 } else { servers.len() };
            if let Some(server) = servers[..choices].iter_mut().min() {
                *server += visit.served;
            }
            visit.clear();
        }
        self.items.clear();
        self.asked.clear();
        fanout
    }

    /// Serves an item from a copy if there is one. If not, it may get one for next time.
    fn read_copy(&mut self, router: usize, position: usize, policy: &mut dyn Policy) {
        let place = self.places[position];
        let Router { chooser, copies, .. } = &mut self.routers[router];
        if self.keeps_copies && copies.contains(&place.hash) {
            if chooser.hit(place.hash).is_some() {
                return;
            }
            copies.remove(&place.hash);
        }
        let times_loud = chooser.loudness().times_loud(place.hash);
        let allows = |mirrors: &Mirrors| {
            mirrors.choosers[router].allows_own_copy(place.hash, times_loud, 1.0)
        };
        let wants_copy = self.keeps_copies
            && self.mirrors.as_ref().is_none_or(allows)
            && chooser.wants(place.owner, place.hash).is_some();
        if wants_copy {
            copies.insert(place.hash);
            if let Some(evicted) = chooser.granted(place.hash) {
                copies.remove(&evicted);
            }
            self.visit(place.owner).wants_leader = true;
            policy.copied(place);
        }
        self.unread.push((position as u32, wants_copy));
    }

    /// Serves what it can of the unread items at a mirror, if the router would ask one.
    fn read_mirror(&mut self, router: usize, policy: &mut dyn Policy) -> Option<MirrorVisit> {
        let (mirrors, places, unread) = (self.mirrors.as_mut()?, &self.places, &mut self.unread);
        let loudness = self.routers[router].chooser.loudness();
        let item = |&(position, _): &(u32, bool)| {
            let Place { hash, owner, .. } = places[position as usize];
            Unread { position, hash, cell: owner, times_loud: loudness.times_loud(hash) }
        };
        let items: Vec<_> = unread.iter().map(item).collect();
        let mut chosen = mirrors.choosers[router].choose(&items);
        chosen.retain(|&at| unread.binary_search(&(at, true)).is_err());
        if chosen.is_empty() {
            return None;
        }
        let visit = mirrors.read(router, &chosen, places, &self.served, policy);
        unread.retain(|(at, _)| visit.hits.binary_search(at).is_err());
        self.served[visit.cell][visit.seat] += visit.hits.len() as u64;
        Some(visit)
    }

    /// Only a leader has a ledger to advise from.
    fn take_advice(&mut self, router: usize, item: Item, place: Place, policy: &dyn Policy) {
        let [leader, second, third] = self.served[usize::from(place.owner.0)];
        let seeks = |mirrors: &mut Mirrors| mirrors.choosers[router].seeks_advice(place.hash);
        let is_sought = self.mirrors.as_mut().is_some_and(seeks);
        self.visits[usize::from(place.owner.0)].wants_leader |= is_sought;
        let is_heard = is_sought
            || (self.keeps_copies || self.mirrors.is_some()) && leader <= second.min(third);
        if is_heard && policy.is_shared(item, place) {
            self.routers[router].chooser.advised(place.owner, place.hash);
            if let Some(mirrors) = &mut self.mirrors {
                mirrors.choosers[router].advised(place.hash);
                mirrors.choosers[router].answered(place.hash, place.writes.into());
            }
        }
    }

    fn read(&mut self, router: usize, place: Place) {
        let mut hinted = self.hints.get(place.hash).unwrap_or(place.home);
        if hinted != place.owner {
            hinted = self.routers[router].learned.insert(place.hash, place.owner).unwrap_or(hinted);
        }
        self.asked.push((place.hash, hinted));
        let visit = self.visit(place.owner);
        visit.served += 1;
        if hinted == place.owner {
            return visit.observed.push(place.hash);
        }
        self.visit(hinted);
        if hinted != place.former {
            self.visit(place.home);
        }
    }

    #[inline]
    fn visit(&mut self, cell: CellId) -> &mut Visit {
        let visit = &mut self.visits[usize::from(cell.0)];
        if !std::mem::replace(&mut visit.made, true) {
            self.touched.push(cell);
        }
        visit
    }

    /// A write or a Release revokes every copy of the item. After a write, those that had paid are
    /// refilled.
    pub fn revoke(&mut self, place: Place, is_written: bool) {
        let hash = place.hash;
        self.revocations +=
            self.mirrors.as_mut().map_or(0, |mirrors| mirrors.revoke(place, is_written));
        for router in &mut self.routers {
            if router.copies.remove(&hash) {
                if router.chooser.revoked(hash, 1) && is_written {
                    router.copies.insert(hash);
                    router
                        .chooser
                        .granted(hash)
                        .inspect(|evicted| _ = router.copies.remove(evicted));
                }
                self.revocations += 1;
            }
        }
    }

    pub fn released(&mut self, now: Time, released: &Move, cluster: &Cluster) {
        if let Some(cores) = &mut self.cores {
            cores.moved([released.source, released.target], released.items.len());
        }
        for &(item, _) in &released.items {
            let place = cluster.place(item);
            self.revoke(place, false);
            self.feed.push_back((now + FEED_DELAY, place));
        }
    }

    /// Delivers the move feeds.
    pub fn advance(&mut self, now: Time) {
        while let Some((_, place)) = self.feed.pop_front_if(|(heard_at, _)| *heard_at <= now) {
            if place.owner == place.home {
                self.hints.remove(place.hash);
            } else {
                self.hints.insert(place.hash, place.owner);
            }
            for router in &mut self.routers {
                router.learned.remove(&place.hash);
            }
        }
    }
}
