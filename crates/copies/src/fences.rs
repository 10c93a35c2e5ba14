//! The fences that a cell has applied.

use std::collections::BTreeMap;

use huddle_wire::copies::Fence;

/// One cell's fences.
#[derive(Clone, Debug, Default)]
pub struct Fences {
    counters: BTreeMap<u16, u32>,
}

impl Fences {
    /// Says whether it was news.
    pub fn add(&mut self, fence: Fence) -> bool {
        let is_news = self.covering(fence).is_none();
        if is_news {
            self.counters.insert(fence.counter, fence.number);
        }
        is_news
    }

    /// Its fence that ends all that `fence` does, if it has one.
    pub fn covering(&self, fence: Fence) -> Option<Fence> {
        let &number = self.counters.get(&fence.counter)?;
        Some(Fence { number, ..fence }).filter(|it| it.covers(fence))
    }
}
