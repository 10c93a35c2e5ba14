//! The signs that a router has heard of (`huddle_wire::signs`), at about four bytes each.
//!
//! Like the hints, they are fingerprints in pages, and a full page drops one that hasn't been used lately. But a
//! key has an entry for each server that has announced it. Those of shared items are kept apart, since a
//! best-seller may have hundreds, and most queries need none of them.

use huddle_wire::KeyHash;
use huddle_wire::policy::SeatId;
use huddle_wire::signs::{Sign, SignKind};

use super::hot::HotKeys;
use super::pages::Pages;

/// Derived: 4,096 seats, and whether the sign is for the whole cell.
const VALUE_BITS: u32 = 13;
/// Derived: in a full table, one key in 8,000 then matches falsely.
const BUCKETS: usize = 64;
/// The signs of shared items get one part in this many of the memory. Guessed.
const ITEMS_DIVISOR: usize = 4;

/// A table of signs that grows up to a fixed size.
#[derive(Debug)]
pub struct Signs {
    pub(crate) hot: HotKeys,
    sets: Pages<VALUE_BITS, { BUCKETS + 1 }>,
    items: Pages<VALUE_BITS, { BUCKETS + 1 }>,
}

impl Signs {
    /// An empty table that will never take more than `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        let item_bytes = bytes_max / ITEMS_DIVISOR;
        Self {
            hot: HotKeys::default(),
            sets: Pages::new(bytes_max - item_bytes),
            items: Pages::new(item_bytes),
        }
    }

    /// How many signs it holds.
    pub fn len(&self) -> usize {
        self.sets.len() + self.items.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it takes now.
    pub fn bytes(&self) -> usize {
        self.sets.bytes() + self.items.bytes()
    }

    /// Whether it is dropping signs for lack of room.
    pub fn is_full(&self) -> bool {
        self.sets.is_full() || self.items.is_full()
    }

    /// Takes what the server in `seat` has said.
    pub fn hear(&mut self, seat: SeatId, Sign { hash, kind }: Sign) {
        let value = |is_owned| u32::from(seat.0) << 1 | u32::from(is_owned);
        self.items.set(hash, value(false), kind == SignKind::Item);
        self.sets.set(hash, value(false), kind == SignKind::Set);
        self.sets.set(hash, value(true), kind == SignKind::Owned);
    }

    /// Gives `found` each sign of a set among the keys: the key's number, the seat, and the kind.
    pub fn find_sets(
        &self,
        hashes: impl Iterator<Item = KeyHash> + Clone,
        mut found: impl FnMut(u32, SeatId, SignKind),
    ) {
        self.sets.find_all(hashes, |number, value| {
            let kind = if value & 1 == 1 { SignKind::Owned } else { SignKind::Set };
            found(number, SeatId((value >> 1) as u16), kind)
        });
    }

    /// The same for the signs of shared items.
    pub fn find_items(
        &self,
        hashes: impl Iterator<Item = KeyHash> + Clone,
        mut found: impl FnMut(u32, SeatId),
    ) {
        self.items.find_all(hashes, |number, value| found(number, SeatId((value >> 1) as u16)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(number: u32) -> KeyHash {
        KeyHash::of(&number.to_le_bytes())
    }

    fn of(signs: &Signs, number: u32) -> Vec<(u16, SignKind)> {
        let (mut all, key) = (Vec::new(), [hash(number)].into_iter());
        signs.find_sets(key.clone(), |_, seat, kind| all.push((seat.0, kind)));
        signs.find_items(key, |_, seat| all.push((seat.0, SignKind::Item)));
        all.sort_by_key(|it| it.0);
        all
    }

    #[test]
    fn each_servers_last_word_on_a_key_stands() {
        let mut signs = Signs::new(1 << 20);
        let kinds = [SignKind::Set, SignKind::Item, SignKind::Owned, SignKind::Gone];
        for (shift, seat) in [1, 0].into_iter().flat_map(|it| (0..1000).map(move |seat| (it, seat)))
        {
            let kind = kinds[usize::from(seat + shift) % 4];
            signs.hear(SeatId(seat), Sign { hash: hash(7), kind });
        }
        let said = (0..1000).zip(kinds.into_iter().cycle());
        assert_eq!(of(&signs, 7), Vec::from_iter(said.filter(|it| it.1 != SignKind::Gone)));
        assert_eq!((signs.len(), of(&signs, 8)), (750, Vec::new()));
    }

    #[test]
    fn a_full_table_stays_under_its_cap_keeps_what_is_used_and_is_rarely_wrong() {
        let mut signs = Signs::new(1 << 18);
        for number in 0..200_000 {
            signs.hear(SeatId(5), Sign { hash: hash(number), kind: SignKind::Set });
            assert_eq!(of(&signs, number % 500), [(5, SignKind::Set)]);
        }
        assert!(signs.bytes() <= 1 << 18 && signs.bytes() < 5 * signs.len());
        let invented = (200_000..400_000).filter(|&number| !of(&signs, number).is_empty()).count();
        assert!(invented < 200_000 / 4000, "{invented} invented");
    }
}
