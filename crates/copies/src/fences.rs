//! The fences that a cell has applied, and those that a router has heard of.
//!
//! No request names a session. Each read says how much of its cell's fences the router knows, and the reply
//! brings the rest. So any read, by any of a gateway's threads, speaks for every holder.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};

use huddle_base::{Time, UnixMillis};
use huddle_wire::CellId;
use huddle_wire::copies::{FENCE_COUNTERS, Fence, FenceNews, Session};

use crate::sharing::{Lock, POISONED};

/// One cell's fences.
#[derive(Clone, Debug, Default)]
pub struct Fences {
    /// Each counter's number, and the entry that set it.
    counters: BTreeMap<u16, (u32, u64)>,
    last_index: u64,
}

impl Fences {
    /// Takes the fence of the entry at `index`. Says whether it was news.
    pub fn add(&mut self, index: u64, fence: Fence) -> bool {
        let is_news = self.covering(fence).is_none();
        if is_news {
            self.counters.insert(fence.counter, (fence.number, index));
            self.last_index = self.last_index.max(index);
        }
        is_news
    }

    /// Its fence that ends all that `fence` does, if it has one.
    pub fn covering(&self, fence: Fence) -> Option<Fence> {
        let &(number, _) = self.counters.get(&fence.counter)?;
        Some(Fence { number, ..fence }).filter(|it| it.covers(fence))
    }

    /// Those of later entries than `index`.
    pub fn after(&self, index: u64) -> Vec<Fence> {
        if index >= self.last_index {
            return Vec::new();
        }
        let later = self.counters.iter().filter(|(_, (_, at))| *at > index);
        later.map(|(&counter, &(number, _))| Fence { counter, number }).collect()
    }

    /// The entry of the last.
    pub fn last_index(&self) -> u64 {
        self.last_index
    }
}

/// What all cells have told the routers of one process.
///
/// Invariant: a fence is in `numbers` before any reply that had it, or that could leave it out, is counted.
#[derive(Default)]
pub struct KnownFences {
    /// The highest of each counter, in any cell.
    numbers: OnceLock<Box<[AtomicU32]>>,
    /// Indexed by cell.
    cells: Lock<Vec<Mutex<Told>>>,
}

#[derive(Clone, Copy, Default)]
struct Told {
    through: u64,
    wall_time: UnixMillis,
    /// When the last of the answered requests was sent.
    asked: Time,
}

impl KnownFences {
    /// Takes the news in a reply of `cell`, to a request that was sent at `asked`.
    pub fn learn(&self, cell: CellId, asked: Time, news: &FenceNews) {
        for fence in &news.fences {
            let all = self.numbers.get_or_init(|| (0..FENCE_COUNTERS).map(|_| 0.into()).collect());
            all[usize::from(fence.counter) % FENCE_COUNTERS].fetch_max(fence.number, SeqCst);
        }
        let position = usize::from(cell.0);
        if self.cells.read().len() <= position {
            let mut cells = self.cells.write();
            let count = cells.len().max(position + 1);
            cells.resize_with(count, Mutex::default);
        }
        let cells = self.cells.read();
        let mut told = cells[position].lock().expect(POISONED);
        *told = Told {
            through: told.through.max(news.through),
            // A clock may be set back, but not by a reply that is merely late.
            wall_time: match asked > told.asked {
                true => news.wall_time,
                false => news.wall_time.max(told.wall_time),
            },
            asked: told.asked.max(asked),
        };
    }

    /// The fence that ends the session, if any cell has shown one.
    #[inline]
    pub fn ending(&self, session: Session) -> Option<Fence> {
        let (numbers, least) = (self.numbers.get()?, session.fence());
        let number = numbers[usize::from(least.counter)].load(SeqCst);
        Some(Fence { number, ..least }).filter(|it| it.covers(least))
    }

    /// The entry of the cell's log up to which its fences are known.
    pub fn through(&self, cell: CellId) -> u64 {
        self.told(cell).through
    }

    /// The cell's time of day, as it last said.
    pub fn wall_time(&self, cell: CellId) -> UnixMillis {
        self.told(cell).wall_time
    }

    fn told(&self, cell: CellId) -> Told {
        let told = |it: &Mutex<Told>| *it.lock().expect(POISONED);
        self.cells.read().get(usize::from(cell.0)).map(told).unwrap_or_default()
    }
}
