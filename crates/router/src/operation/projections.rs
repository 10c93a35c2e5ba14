//! What a query asks of each key, when that is more than its string.
//!
//! A key may come several times, with different projections. It is still looked up once, with all
//! of them, so that they see the item at one instant and the query pays for one item.

use std::collections::HashMap;

use huddle_wire::item::{Projection, Value};

use super::key_search::{KeySearch, Stage};
use crate::Found;

#[derive(Debug)]
pub(super) struct Projections {
    /// At each key's first position, its distinct projections. None if it is only read as a string.
    lists: Vec<Vec<Projection>>,
    /// For each position, the key's first position and the place in that one's list.
    places: Vec<(u32, u32)>,
    /// At each key's first position, the values of its list, once a cell has answered.
    values: Vec<Vec<Value>>,
}

impl Projections {
    /// `strings_are_plain` lets a key that is only read as a string go without a list, as in
    /// `MGET`.
    pub fn new(
        projections: Vec<Projection>,
        per_key: &[KeySearch],
        strings_are_plain: bool,
    ) -> Self {
        let mut lists = vec![Vec::new(); per_key.len()];
        let mut places: Vec<(u32, u32)> = Vec::with_capacity(per_key.len());
        // Holds only the later projections of repeated keys. Nothing depends on its order.
        let mut repeats = HashMap::new();
        for ((position, key_search), projection) in (0..).zip(per_key).zip(projections) {
            let Stage::DuplicateOf(earlier) = key_search.stage else {
                lists[position as usize] = vec![projection];
                places.push((position, 0));
                continue;
            };
            let first = places[earlier as usize].0;
            let list = &mut lists[first as usize];
            let place = match list[0] == projection {
                true => 0,
                false => *repeats.entry((first, projection.clone())).or_insert_with(|| {
                    list.push(projection);
                    list.len() as u32 - 1
                }),
            };
            places.push((first, place));
        }
        let is_plain = |list: &&mut Vec<_>| strings_are_plain && **list == [Projection::String];
        lists.iter_mut().filter(is_plain).for_each(Vec::clear);
        Self { values: vec![Vec::new(); lists.len()], lists, places }
    }

    /// What to send with the key whose first position this is.
    pub fn of(&self, position: usize) -> &[Projection] {
        &self.lists[position]
    }

    pub fn keep(&mut self, position: usize, values: Vec<Value>) {
        self.values[position] = values;
    }

    pub fn unshare(&mut self, position: usize) {
        self.values[position].iter_mut().for_each(Value::unshare);
    }

    /// The memory that [`Self::distribute`] will take, to copy lists for keys that come again.
    pub fn copied_bytes(&self) -> usize {
        let repeats = (0..).zip(&self.places).filter(|&(position, &(first, _))| position != first);
        let bytes = |(_, &(first, place)): (u32, &(u32, u32))| match self.values[first as usize]
            .get(place as usize)
        {
            Some(Value::List(entries)) => size_of_val(&entries[..]),
            Some(item @ Value::Item(_)) => item.memory_bytes(),
            _ => 0,
        };
        repeats.map(bytes).sum()
    }

    /// Gives each position its own projection's value, where a cell sent values.
    pub fn distribute(mut self, found: &mut [Found]) {
        // Backward, so that a first position, which comes last, can take its value without a copy.
        for (position, &(first, place)) in self.places.iter().enumerate().rev() {
            let Some(value) = self.values[first as usize].get_mut(place as usize) else { continue };
            found[position] = Found::Projected(match position == first as usize {
                true => std::mem::replace(value, Value::Absent),
                false => value.clone(),
            });
        }
    }
}
