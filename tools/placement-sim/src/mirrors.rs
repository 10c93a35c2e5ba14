//! The modelled mirrors: which servers hold copies of what, and which of them a query asks.
//!
//! The choices are the production ones. Fills and refills take no time, and leases cost nothing.

use huddle_placement::{
    CopyChooser, MIRROR_COPIES_MAX, MirrorChooser, MirrorUpkeep, ReadWork, Workload,
};
use huddle_wire::KeyHash;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;

use crate::cluster::Place;
use crate::policies::Policy;
use crate::routers::UTILIZATION;
use crate::{Config, PolicyName};

/// As live: how many mirrors a router compares.
const CHOICES: usize = 3;

struct Mirror {
    chooser: CopyChooser,
    copies: FxHashSet<KeyHash>,
    upkeep: MirrorUpkeep,
}

/// One query's visit to a mirror.
pub struct MirrorVisit {
    /// The mirror's cell, and its seat there. The first seat leads.
    pub cell: usize,
    pub seat: usize,
    /// The positions of the items that it held.
    pub hits: Vec<u32>,
}

pub struct Mirrors {
    /// One for each router.
    pub choosers: Vec<MirrorChooser>,
    /// In the order that routers share, as far as any has been asked.
    mirrors: Vec<Mirror>,
    cells: usize,
    value_bytes: usize,
    random: Xoshiro256PlusPlus,
}

impl Mirrors {
    /// None if the cluster uses no mirrors.
    pub fn new(config: &Config) -> Option<Self> {
        let is_on =
            config.routers > 64 && config.policy == PolicyName::Adaptive && config.cells() > 1;
        is_on.then(|| Self {
            choosers: (0..config.routers).map(|_| MirrorChooser::default()).collect(),
            mirrors: Vec::new(),
            cells: config.cells(),
            value_bytes: config.value_bytes as usize,
            random: Xoshiro256PlusPlus::seed_from_u64(config.seed),
        })
    }

    /// Asks a mirror for the items at the `chosen` positions of `places`.
    pub fn read(
        &mut self,
        router: usize,
        chosen: &[u32],
        places: &[Place],
        served: &[[u64; 3]],
        policy: &mut dyn Policy,
    ) -> MirrorVisit {
        let width = self.choosers[router].width.among(Workload {
            cells: self.cells,
            utilization: UTILIZATION,
            defers_reviews: false,
        });
        let first = self.random.random_range(0..width);
        let seat_at = |index: usize| (self.cells - 1 - index % self.cells, 2 - index / self.cells);
        let index = (first..first + CHOICES).map(|index| index % width);
        let index = index.min_by_key(|&index| served[seat_at(index).0][seat_at(index).1]);
        let index = index.expect("there are choices");
        let (cell, seat) = seat_at(index);
        while self.mirrors.len() <= index {
            let (chooser, copies) = (CopyChooser::new(MIRROR_COPIES_MAX), FxHashSet::default());
            self.mirrors.push(Mirror { chooser, copies, upkeep: MirrorUpkeep::default() });
        }
        let (mirror, chooser) = (&mut self.mirrors[index], &mut self.choosers[router]);
        mirror.chooser.count_visit();
        let mut hits = Vec::new();
        for &position in chosen {
            let place = places[position as usize];
            if mirror.copies.contains(&place.hash) {
                mirror.chooser.hit(place.hash);
                chooser.answered(place.hash, place.writes.into());
                hits.push(position);
            } else if mirror.fill(place) {
                policy.copied(place);
            } else {
                chooser.declined(place.hash);
            }
        }
        let work = ReadWork { visits: 1, items: hits.len(), bytes: hits.len() * self.value_bytes };
        mirror.upkeep.record_read(width as u16, work);
        chooser.width.record_report(mirror.upkeep.width_max());
        MirrorVisit { cell, seat, hits }
    }

    /// Tells a router of the work that its query caused.
    pub fn record(&mut self, router: usize, visit: Option<&MirrorVisit>, all: (usize, usize)) {
        let work = |(visits, items): (usize, usize)| ReadWork {
            visits: visits as u32,
            items,
            bytes: items * self.value_bytes,
        };
        let mirrored = work(visit.map_or((0, 0), |visit| (1, visit.hits.len())));
        self.choosers[router].width.record_query(mirrored, work(all));
    }

    /// Revokes every mirror's copy of an item, and says how many there were. After a write, those
    /// that had paid are refilled.
    pub fn revoke(&mut self, Place { hash, owner, .. }: Place, is_written: bool) -> u64 {
        let mut revoked = 0;
        for mirror in &mut self.mirrors {
            if mirror.copies.remove(&hash) {
                if mirror.chooser.revoked(hash, 1) && is_written {
                    mirror.keep(hash);
                }
                mirror.upkeep.record_revocation(owner);
                revoked += 1;
            }
        }
        revoked
    }
}

impl Mirror {
    /// Gets a copy of an item that it lacks, if one is likely to pay.
    fn fill(&mut self, Place { owner, hash, .. }: Place) -> bool {
        self.chooser.advised(owner, hash);
        if self.chooser.wants(owner, hash).is_none() {
            return false;
        }
        self.keep(hash);
        true
    }

    fn keep(&mut self, hash: KeyHash) {
        self.copies.insert(hash);
        self.chooser.granted(hash).inspect(|evicted| _ = self.copies.remove(evicted));
    }
}
