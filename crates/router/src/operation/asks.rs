//! What a query asks of each key, when that is more than its string.
//!
//! A key may come several times, with different asks. It is still looked up once, with all of them,
//! so that they see the item at one instant and the query pays for one item.

use std::collections::HashMap;

use huddle_base::UnixMillis;
use huddle_commands::Countdown;
use huddle_wire::ask::{Ask, Told};
use huddle_wire::item::unshare;
use smallvec::SmallVec;

use super::key_search::{KeySearch, Stage};
use crate::Found;

#[derive(Debug)]
pub(super) struct Asks {
    /// At each key's first position, its distinct asks. None if it is only read as a string.
    lists: Vec<SmallVec<[Ask; 1]>>,
    /// For each position, the key's first position and the place in that one's list.
    places: Vec<(u32, u32)>,
    /// At each key's first position, the answers to its list, once a cell has given them.
    told: Vec<Vec<Told>>,
    /// The positions whose answers have come since [`Self::unshare`].
    shared: Vec<u32>,
    /// The positions that ask for a time to live, with their asks as they were given.
    countdowns: Vec<(u32, Countdown, Ask)>,
}

impl Asks {
    /// Leaves a position marked as a duplicate only if its ask is one too.
    pub fn keep_apart(asks: &[Ask], per_key: &mut [KeySearch]) {
        // Nothing depends on its order.
        let (mut firsts, mut askers) = (Vec::<u32>::with_capacity(asks.len()), HashMap::new());
        for ((position, key_search), ask) in (0..).zip(per_key).zip(asks) {
            let first = match key_search.stage {
                Stage::DuplicateOf(earlier) => firsts[earlier as usize],
                _ => position,
            };
            firsts.push(first);
            let asker = *askers.entry((first, ask)).or_insert(position);
            key_search.stage =
                if asker == position { Stage::NOW } else { Stage::DuplicateOf(asker) };
        }
    }

    /// `strings_are_plain` lets a key that is only read as a string go without a list, as in
    /// `MGET`.
    pub fn new(asks: Vec<Ask>, per_key: &[KeySearch], strings_are_plain: bool) -> Self {
        let mut lists = vec![SmallVec::<[Ask; 1]>::new(); per_key.len()];
        let mut places: Vec<(u32, u32)> = Vec::with_capacity(per_key.len());
        // Holds only the later asks of repeated keys. Nothing depends on its order.
        let mut repeats = HashMap::new();
        let mut countdowns = Vec::new();
        for ((position, key_search), mut ask) in (0..).zip(per_key).zip(asks) {
            if let Some((countdown, instead)) = Countdown::of(&ask) {
                countdowns.push((position, countdown, std::mem::replace(&mut ask, instead)));
            }
            let Stage::DuplicateOf(earlier) = key_search.stage else {
                lists[position as usize] = [ask].into();
                places.push((position, 0));
                continue;
            };
            let first = places[earlier as usize].0;
            let list = &mut lists[first as usize];
            let place = match list[0] == ask {
                true => 0,
                false => *repeats.entry((first, ask.clone())).or_insert_with(|| {
                    list.push(ask);
                    list.len() as u32 - 1
                }),
            };
            places.push((first, place));
        }
        let is_plain =
            |list: &&mut SmallVec<[Ask; 1]>| strings_are_plain && list[..] == [Ask::String];
        lists.iter_mut().filter(is_plain).for_each(SmallVec::clear);
        let shared = Vec::with_capacity(lists.len());
        Self { told: vec![Vec::new(); lists.len()], shared, lists, places, countdowns }
    }

    /// What to send with the key whose first position this is.
    pub fn of(&self, position: usize) -> &[Ask] {
        &self.lists[position]
    }

    /// One for each position, as they were given.
    pub fn into_asks(self) -> Vec<Ask> {
        let ask =
            |&(first, place): &(u32, u32)| self.of(first as usize).get(place as usize).cloned();
        let mut asks = Vec::from_iter(self.places.iter().map(|it| ask(it).unwrap_or(Ask::String)));
        self.countdowns.into_iter().for_each(|(at, _, given)| asks[at as usize] = given);
        asks
    }

    pub fn keep(&mut self, position: usize, told: Vec<Told>) {
        self.told[position] = told;
        self.shared.push(position as u32);
    }

    /// Lets go of the buffers that its answers were received in.
    pub fn unshare(&mut self) {
        for position in self.shared.drain(..) {
            if let [Told::Reply(reply)] = &mut self.told[position as usize][..] {
                unshare(reply);
            }
        }
    }

    /// Gives each position the answer to its own ask, where a cell sent any. They share their bytes.
    /// `time_of` gives the time of day for a key, by its first position.
    pub fn distribute(self, found: &mut [Found], time: UnixMillis) {
        for (found, &(first, place)) in found.iter_mut().zip(&self.places) {
            let exists = match found {
                Found::Present(_) => true,
                Found::Absent(_) => false,
                // The query may have dropped a cell's answer after it came.
                _ => continue,
            };
            *found = match self.told[first as usize].get(place as usize).cloned() {
                Some(Told::Reply(reply)) => Found::Replied { reply, exists },
                Some(Told::Record(seen)) => Found::Record(seen),
                None => continue,
            };
        }
        for (position, countdown, _) in self.countdowns {
            if let Found::Replied { reply, .. } = &mut found[position as usize] {
                *reply = countdown.reply(std::mem::take(reply), time);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_the_query_has_dropped_is_not_given_out() {
        let (lists, told) = (vec![[Ask::Record].into()], vec![vec![Told::Reply("old".into())]]);
        let mut found = [Found::Unreachable];
        let asks =
            Asks { lists, places: vec![(0, 0)], told, shared: Vec::new(), countdowns: Vec::new() };
        asks.distribute(&mut found, UnixMillis(0));
        assert_eq!(found, [Found::Unreachable]);
    }
}
