//! What a server says of itself with every read, and how a router judges an answer by two such *words*.
//!
//! An answer counts only once two servers of its cell have spoken since the query began. In a *check*, the
//! answering server asks a peer. Or else it answers at once, and the router takes the word of a *witness*: any
//! reply of another server of that cell, to a request that was sent after the query began.
//!
//! # Why that is safe
//!
//! Take an entry that had been applied anywhere when the query began. Two seats had acknowledged it, so it is
//! within the `reach` of the answerer or of the witness. Any log that is as up to date as both has it, by Raft's
//! election restriction. So the answer stands if it `covers` both.
//!
//! If one of the two leads, and the other is in no later term, then no later leader had been elected. Followers
//! apply only what a leader has, so that one's reach is enough.
//!
//! Each must speak for all that its *seat* has ever acknowledged. So they must share a *bond*, which they have
//! under just the conditions of a check: both have rejoined, and neither has fenced or excluded the other's
//! process. No clock is involved, and it doesn't matter which spoke first.
//!
//! A witness speaks for the answerer's copies too, by the [`Vouchers`] that it would add to a check. A write that was seen
//! before the query began, and passed a copy, had that session fenced by every peer that the reply lists.

use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use serde::{Deserialize, Serialize};

use crate::bundles::Lent;
use crate::replica::Position;
use crate::{KeyHash, RouterId, ServerId};

/// Guessed: several times what a cell changes between two replies.
const CHANGES_MAX: usize = 12;

/// The default shows nothing, and bears nothing out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// Whether a peer has vouched for the server since the request came. The reply then needs no witness.
    pub is_checked: bool,
    /// With the next seat, and with the one before. Each is made of the two processes' fencing tokens.
    pub bonds: [Option<u64>; 2],
    /// The highest term that it has seen.
    pub term: u64,
    /// Whether it leads, and has applied all of earlier terms.
    pub leads: bool,
    /// The last entry that it has acknowledged, or applied if it leads, or that a check has called for.
    pub reach: Position,
    /// No unapplied entry of its log, up to this one, touches the reply's keys.
    pub covers: Position,
    /// What the last entries up to `reach` touch.
    pub changes: LastChanges,
    /// The time of day is no earlier. A server that was frozen with its clocks may not know that.
    pub time: UnixMillis,
    /// What it says of its peers' copies.
    pub vouchers: Option<Vouchers>,
}

/// A server's [`Voucher`](crate::replica::Voucher) for each of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouchers {
    /// The id of its process.
    pub process: RouterId,
    /// It has fenced each one's sessions up to that number.
    pub fenced: [(ServerId, u32); 2],
}

/// A witness may have taken entries since the answer was given. Few of them touch its keys, and this shows which.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastChanges {
    /// It has all the items of so many entries.
    entries: u8,
    /// Each is an entry, counted back from one, and two bytes of an item's hash. Zero is no entry.
    items: [(u8, [u8; 2]); CHANGES_MAX],
}

impl LastChanges {
    /// `items` has every item that is touched by an entry after `after` and up to `last`, with that entry's index,
    /// the latest first.
    pub fn new(after: u64, last: u64, items: impl Iterator<Item = (u64, KeyHash)>) -> Self {
        let entries = last.saturating_sub(after).try_into().unwrap_or(u8::MAX);
        let mut changes = Self { entries, ..Self::default() };
        let mut places = changes.items.iter_mut();
        for (index, item) in items.take_while(|it| last - it.0 < u64::from(entries)) {
            let later_entries = (last - index) as u8;
            let Some(place) = places.next() else {
                changes.entries = later_entries;
                break;
            };
            *place = (later_entries + 1, tag(item));
        }
        changes
    }

    /// Whether the last `entries` surely touch none of the keys.
    fn spare(&self, entries: u64, mut keys: impl Iterator<Item = KeyHash>) -> bool {
        let touched = self.items.iter().filter(|it| (1..=entries).contains(&it.0.into()));
        entries <= self.entries.into()
            && !keys.any(|key| touched.clone().any(|it| it.1 == tag(key)))
    }
}

/// The top of a hash is its slot, which most of a cell's items have nearly in common.
fn tag(item: KeyHash) -> [u8; 2] {
    ((item.0 >> 16) as u16).to_le_bytes()
}

impl Word {
    /// Whether they are of two seats, and each still accepts the other's process.
    pub fn is_bound_to(&self, other: &Self) -> bool {
        self.shares_bond([other.bonds[1], other.bonds[0]])
            || planted::is_on(Bug::WitnessWithoutBond) && self.bonds != other.bonds
    }

    fn shares_bond(&self, bonds: [Option<u64>; 2]) -> bool {
        self.bonds.into_iter().zip(bonds).any(|(own, other)| own.is_some() && own == other)
    }

    /// Whether an answer for `keys` shows all that had been applied before both it and this word were asked for.
    pub fn bears_out(&self, answer: &Self, keys: impl Iterator<Item = KeyHash>) -> bool {
        if !(self.is_bound_to(answer) || self.is_checked && self.shares_bond(answer.bonds)) {
            return false;
        }
        let covers_own = answer.reach <= answer.covers || planted::is_on(Bug::ForgetAnswerersReach);
        if self.is_checked || self.outranks(answer) {
            self.is_covered(answer.covers, keys)
        } else if answer.outranks(self) {
            covers_own
        } else {
            !self.leads && !answer.leads && covers_own && self.is_covered(answer.covers, keys)
        }
    }

    /// Whether the holder's copies were the latest when this word was asked for, or became so later.
    pub fn vouches_for(&self, holder: ServerId, lent: &Lent) -> bool {
        let Some(witnesses) = lent.witnesses else { return true };
        let Some(Vouchers { process, fenced }) = self.vouchers else { return false };
        let is_open =
            |through| through < lent.session.number || planted::is_on(Bug::IgnoreWitnessFence);
        (witnesses.contains(&Some(process)) || planted::is_on(Bug::CountUnnamedWitness))
            && fenced.iter().any(|&(server, through)| server == holder && is_open(through))
    }

    fn outranks(&self, other: &Self) -> bool {
        self.leads && (other.term <= self.term || planted::is_on(Bug::WitnessForDeposedLeader))
    }

    /// Whether no entry within its reach, and beyond `covers`, touches the keys.
    fn is_covered(&self, covers: Position, keys: impl Iterator<Item = KeyHash>) -> bool {
        if self.reach <= covers || planted::is_on(Bug::ForgetWitnessReach) {
            return true;
        }
        probe::hit("router: a witness had entries that the answer lacked");
        let keys = keys.filter(|_| !planted::is_on(Bug::OverlookLastChanges));
        // Within one term, the shorter log is the start of the longer.
        self.reach.term == covers.term && self.changes.spare(self.reach.index - covers.index, keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(number: u64) -> KeyHash {
        KeyHash(number << 16)
    }

    /// A follower in term 2, whose log ends at `index`.
    fn seat(seat: u64, index: u64) -> Word {
        let (bonds, reach) = ([Some(seat), Some((seat + 2) % 3)], Position { term: 2, index });
        Word { bonds, term: 2, reach, covers: reach, ..Word::default() }
    }

    fn bears_out(witness: Word, answer: Word) -> bool {
        witness.bears_out(&answer, [item(7)].into_iter())
    }

    #[test]
    fn a_witness_is_another_seat_that_accepts_the_answerer_or_has_been_checked() {
        assert!(bears_out(seat(1, 5), seat(0, 5)) && bears_out(seat(2, 5), seat(0, 5)));
        assert!(!bears_out(seat(0, 5), seat(0, 5)));
        assert!(bears_out(Word { is_checked: true, ..seat(0, 5) }, seat(0, 5)));
        for bond in [None, Some(9)] {
            let witness = Word { bonds: [Some(1), bond], is_checked: true, ..seat(1, 5) };
            assert!(!bears_out(witness, seat(0, 5)));
        }
        assert!(!bears_out(Word::default(), Word::default()));
    }

    #[test]
    fn an_answer_must_cover_both_followers_or_a_leader_of_no_earlier_term() {
        let waiting = Word { covers: seat(0, 4).covers, ..seat(0, 5) };
        assert!(!bears_out(seat(1, 6), seat(0, 5)) && !bears_out(seat(1, 4), waiting));
        let leader = Word { leads: true, ..seat(1, 4) };
        assert!(bears_out(leader, waiting) && bears_out(seat(0, 9), leader));
        let later = Word { term: 3, ..seat(0, 4) };
        assert!(!bears_out(leader, later) && !bears_out(later, leader));
    }

    #[test]
    fn later_entries_are_excused_only_if_all_their_items_are_listed_and_none_was_read() {
        let witness = |after, items: &[(u64, u64)]| {
            let items = items.iter().map(|&(index, number)| (index, item(number)));
            Word { changes: LastChanges::new(after, 1000, items), ..seat(1, 1000) }
        };
        let least_covered = |witness| (0..).find(|&it| bears_out(witness, seat(0, it))).unwrap();
        assert_eq!(least_covered(witness(990, &[(1000, 1), (998, 2)])), 990);
        assert_eq!(least_covered(witness(990, &[(1000, 1), (998, 7)])), 998);
        assert_eq!(least_covered(witness(990, &[(995, 1); CHANGES_MAX + 1])), 995);
        assert_eq!(least_covered(witness(0, &[(745, 7)])), 745);
        let earlier = Position { term: 1, index: 999 };
        assert!(!bears_out(
            witness(0, &[]),
            Word { reach: earlier, covers: earlier, ..seat(0, 0) }
        ));
    }
}
