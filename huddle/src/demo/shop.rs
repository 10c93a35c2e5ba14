//! The demo's shop: pages that each show most of one set of products, and seasons that change them.

use huddle_workload::{Catalogue, Item, Operation, Trace};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

pub const QUERIES_PER_SECOND: u32 = 200;
const SETS: usize = 20;
const SET_ITEMS: usize = 100;
const QUERY_ITEMS: usize = 70;
const WRITES_PER_QUERY: f64 = 0.05;

/// A stretch of time in which the sets stay as they are.
pub struct Scene {
    pub title: &'static str,
    pub seconds: u32,
    /// At its start, the items of this many sets are dealt out among them again.
    sets_changed: usize,
}

/// First hashing, and then three seasons.
pub fn scenes(seconds: u32) -> [Scene; 4] {
    [
        Scene {
            title: "Hashing. Gathering is paused, so this is any sharded store.",
            seconds: seconds.div_ceil(6),
            sets_changed: SETS,
        },
        Scene {
            title: "Gathering is on. Nobody tells Huddle what the groups are.",
            seconds,
            sets_changed: 0,
        },
        Scene { title: "Drift: half of the groups change.", seconds, sets_changed: SETS / 2 },
        Scene { title: "A new season: every group changes.", seconds, sets_changed: SETS },
    ]
}

pub fn description() -> String {
    format!(
        "A shop has {SETS} groups of {SET_ITEMS} products. Each query reads {QUERY_ITEMS} from one \
         group, and prices keep changing."
    )
}

pub fn trace(scenes: &[Scene]) -> Trace {
    let mut random = SmallRng::seed_from_u64(1);
    let mut items: Vec<Item> = (0..(SETS * SET_ITEMS) as Item).collect();
    let mut trace = Trace::new(Catalogue::numbered(items.len() as u32));
    for scene in scenes {
        items[..scene.sets_changed * SET_ITEMS].shuffle(&mut random);
        for _ in 0..scene.seconds * QUERIES_PER_SECOND {
            let set = &items[random.random_range(0..SETS) * SET_ITEMS..][..SET_ITEMS];
            let query: Vec<_> = set.choose_multiple(&mut random, QUERY_ITEMS).copied().collect();
            trace.push(Operation::Query(&query));
            if random.random_bool(WRITES_PER_QUERY) {
                trace.push(Operation::Write(query[0]));
            }
        }
    }
    trace
}
