//! A queue in which items take turns: weighted fair queueing.
//!
//! Imagine that all items with waiting work were served at once, at equal rates. Each request is
//! marked with the point at which it would then be done, and the earliest goes first. So one item's
//! requests keep their order, a light one passes heavy ones, and none is passed for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;

struct Queued<T> {
    since: Time,
    item: KeyHash,
    work: u64,
    done_at: u64,
    request: T,
}

#[derive(Default)]
struct Flow {
    requests: usize,
    done_at: u64,
}

pub(super) struct FairQueue<T> {
    /// By number, and so the oldest first.
    queued: BTreeMap<u64, Queued<T>>,
    /// Each request's `done_at` and number.
    order: BTreeSet<(u64, u64)>,
    flows: BTreeMap<KeyHash, Flow>,
    /// How much work an item that always waited would have had done.
    served: u64,
    last_number: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (queued, order, flows) = Default::default();
        Self { queued, order, flows, served: 0, last_number: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn push(&mut self, now: Time, item: KeyHash, work: usize, request: T) {
        let (flow, work) = (self.flows.entry(item).or_default(), work as u64);
        let done_at = flow.done_at.max(self.served) + work;
        *flow = Flow { requests: flow.requests + 1, done_at };
        self.last_number += 1;
        self.order.insert((done_at, self.last_number));
        self.queued.insert(self.last_number, Queued { since: now, item, work, done_at, request });
    }

    pub fn first(&self) -> Option<&T> {
        self.order.first().map(|(_, number)| &self.queued[number].request)
    }

    /// Takes the request that is to be served next.
    pub fn pop_first(&mut self) -> Option<T> {
        let &(_, number) = self.order.first()?;
        self.served += self.queued[&number].work.div_ceil(self.flows.len() as u64);
        self.remove(number)
    }

    /// Takes the request that would be served last.
    pub fn pop_last(&mut self) -> Option<T> {
        let &(_, number) = self.order.last()?;
        self.remove(number)
    }

    pub fn oldest_since(&self) -> Option<Time> {
        self.queued.values().next().map(|it| it.since)
    }

    pub fn pop_older_than(&mut self, now: Time, age: Duration) -> Option<T> {
        let (&number, _) = self.queued.first_key_value().filter(|(_, it)| now - it.since >= age)?;
        self.remove(number)
    }

    fn remove(&mut self, number: u64) -> Option<T> {
        let Queued { item, done_at, request, .. } = self.queued.remove(&number)?;
        self.order.remove(&(done_at, number));
        let flow = self.flows.get_mut(&item)?;
        flow.requests -= 1;
        if flow.requests == 0 {
            self.flows.remove(&item);
        }
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_request_is_passed_by_light_ones_but_not_for_ever() {
        let mut queue = FairQueue::default();
        queue.push(Time::ZERO, KeyHash(0), 100, "heavy");
        let passed = (1..1000).take_while(|&item| {
            queue.push(Time::ZERO, KeyHash(item), 10, "light");
            queue.pop_first() == Some("light")
        });
        assert!((10..=20).contains(&passed.count()));
    }
}
