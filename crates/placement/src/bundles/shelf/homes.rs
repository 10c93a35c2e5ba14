//! Which seats of its cell a shelf keeps each copy for, so that a peer's bundles can go back after its restart.

use std::cmp::Reverse;

use huddle_wire::KeyHash;
use huddle_wire::bundles::SeatSet;
use huddle_wire::policy::Terms;
use huddle_wire::signs::{Sign, SignKind};

use super::{Kept, Shelf};

/// The peers' seats that a copy is kept for, and whether it is this server's own too.
pub type Homes = (SeatSet, bool);

impl Kept {
    fn is_only_for(&self, seat: usize) -> bool {
        self.homes == (SeatSet::of(seat), false)
    }
}

impl Shelf {
    /// Whether it may have copies for the peer in that seat.
    pub fn keeps_for(&self, seat: usize) -> bool {
        self.owed.contains(seat)
    }

    /// All its copies, or those that it keeps for one seat. The last read comes first.
    pub fn by_last_read(&mut self, seat: Option<usize>) -> Vec<KeyHash> {
        let is_wanted =
            |it: &(&KeyHash, &Kept)| seat.is_none_or(|seat| it.1.homes.0.contains(seat));
        let wanted = self.copies.iter().filter(is_wanted);
        let mut items =
            Vec::from_iter(wanted.map(|(&hash, it)| (Reverse(it.read_at_millis), hash)));
        items.sort_unstable();
        if let Some(seat) = seat.filter(|_| items.is_empty()) {
            self.owed = self.owed.split(seat).0;
        }
        items.into_iter().map(|it| it.1).collect()
    }

    /// What another holder should know of a copy, and its [`Homes`].
    pub fn terms(&self, hash: KeyHash) -> Option<(Terms, SeatSet, bool)> {
        let &Kept { class, reads, gap_millis, rent, is_shared, is_announced, homes, .. } =
            self.copies.get(&hash)?;
        let gap_millis = gap_millis as u32;
        Some((Terms { class, reads, gap_millis, rent, is_shared, is_announced }, homes.0, homes.1))
    }

    /// Says for whom it has just admitted a copy.
    pub fn keep_only_for(&mut self, hash: KeyHash, homes: Homes) {
        self.copies.get_mut(&hash).into_iter().for_each(|it| it.homes = Homes::default());
        self.keep_also_for(hash, homes);
    }

    /// Says whether it has the copy.
    pub fn keep_also_for(&mut self, hash: KeyHash, (others, is_own): Homes) -> bool {
        let Some(kept) = self.copies.get_mut(&hash) else { return false };
        kept.homes = (kept.homes.0.union(others), kept.homes.1 || is_own);
        self.owed = self.owed.union(others);
        true
    }

    /// Has routers hear of a copy, even if it has been hidden.
    pub fn show(&mut self, hash: KeyHash) {
        if let Some(kept) = self.copies.get_mut(&hash) {
            kept.is_announced = true;
            self.news.push(kept.sign(hash));
        }
    }

    /// Withdraws the sign of a copy that is about to go: of any, or of one that is kept only for that seat. No read
    /// announces it again.
    pub fn hide(&mut self, hash: KeyHash, seat: Option<usize>) {
        if let Some(kept) = self.copies.get_mut(&hash)
            && seat.is_none_or(|seat| kept.is_only_for(seat))
            && std::mem::replace(&mut kept.is_announced, true)
        {
            self.news.push(Sign { hash, kind: SignKind::Gone });
        }
    }

    /// The peer in that seat has the copy again. It is dropped, unless it is kept for another.
    pub fn release(&mut self, hash: KeyHash, seat: usize) {
        match self.copies.get_mut(&hash) {
            Some(kept) if kept.is_only_for(seat) => self.evict(hash),
            Some(kept) => kept.homes.0 = kept.homes.0.split(seat).0,
            None => {}
        }
    }
}
