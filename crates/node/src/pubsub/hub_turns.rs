//! The turns of transactions that publish. `huddle_wire::channels` says what they are for.
//!
//! Invariant: two turns that share a key are never held together. They come in the order asked, so none waits for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::channels::{Audience, CHECK_INTERVAL, TurnId};
use huddle_wire::{ConnectionId, KeyHash};

/// The most keys of all turns, where each turn counts as one more. Guessed: about 64 MiB.
const KEYS_MAX: usize = 1 << 20;
/// The most that all their audiences take. Guessed.
const AUDIENCE_BYTES_MAX: usize = 64 << 20;
/// A gateway that is silent for longer loses the turns that others wait for. Derived: they still have half a deadline.
const SILENCE_MAX: Duration = CHECK_INTERVAL.saturating_mul(3);

pub(crate) type Owner = (ConnectionId, TurnId);

#[derive(Default)]
pub(crate) struct Turns {
    /// By their serial numbers, which rise.
    all: BTreeMap<u64, Turn>,
    serials: BTreeMap<Owner, u64>,
    /// Each key's line. Turns on all keys have a line of their own.
    lines: BTreeSet<(Line, u64)>,
    heard_at: BTreeMap<ConnectionId, Time>,
    next_sweep: Time,
    /// The turns that have just come.
    pub granted: Vec<Owner>,
    /// The audiences of those that have just been taken from their gateways, which may have committed.
    pub lost: Vec<Audience>,
    audience_bytes: usize,
}

type Line = Option<u64>;

struct Turn {
    owner: Owner,
    lines: BTreeSet<Line>,
    /// In how many of those another turn is ahead.
    behind: usize,
    is_held: bool,
    audience: Audience,
}

impl Turns {
    pub fn is_held(&self, owner: Owner) -> bool {
        self.serials.get(&owner).is_some_and(|serial| self.all[serial].is_held)
    }

    /// Says whether there was room.
    pub fn ask(&mut self, owner: Owner, keys: Option<Vec<KeyHash>>, audience: Audience) -> bool {
        self.end(owner);
        let lines: BTreeSet<Line> =
            keys.map_or([None].into(), |keys| keys.into_iter().map(|it| Some(it.0)).collect());
        if self.all.len() + self.lines.len() + lines.len() >= KEYS_MAX
            || self.audience_bytes >= AUDIENCE_BYTES_MAX
        {
            return false;
        }
        self.audience_bytes += size_bytes(&audience);
        let serial = self.all.last_key_value().map_or(0, |(last, _)| last + 1);
        let behind = lines.iter().filter(|&&line| self.first_in(line).is_some()).count();
        self.lines.extend(lines.iter().map(|&line| (line, serial)));
        self.all.insert(serial, Turn { owner, lines, behind, is_held: false, audience });
        self.serials.insert(owner, serial);
        self.grant_if_due(serial);
        true
    }

    pub fn end(&mut self, owner: Owner) {
        let Some(serial) = self.serials.remove(&owner) else { return };
        let turn = self.all.remove(&serial).expect("each serial has its turn");
        self.audience_bytes -= size_bytes(&turn.audience);
        let mut next = Vec::from_iter(self.all.keys().next().copied());
        for &line in &turn.lines {
            let was_first = self.first_in(line) == Some(serial);
            self.lines.remove(&(line, serial));
            if let Some(first) = self.first_in(line).filter(|_| was_first) {
                self.all.entry(first).and_modify(|it| it.behind -= 1);
                next.push(first);
            }
        }
        if turn.lines.contains(&None) {
            next.extend(self.all.range(..self.first_in(None).unwrap_or(u64::MAX)).map(|it| *it.0));
        }
        next.into_iter().for_each(|serial| self.grant_if_due(serial));
    }

    /// A gateway has moved to another connection.
    pub fn hand_over(&mut self, from: ConnectionId, to: ConnectionId) {
        for (serial, (_, id)) in self.turns_of(from).into_iter().filter(|_| from != to) {
            self.end((to, id));
            self.serials.remove(&(from, id));
            self.serials.insert((to, id), serial);
            self.all.entry(serial).and_modify(|it| it.owner = (to, id));
        }
    }

    pub fn forget(&mut self, gateway: ConnectionId) {
        self.heard_at.remove(&gateway);
        self.turns_of(gateway).into_iter().rev().for_each(|(serial, _)| self.take_away(serial));
    }

    /// Those that wait keep sending requests, so this is timer enough.
    pub fn note_request(&mut self, now: Time, gateway: ConnectionId) {
        self.heard_at.insert(gateway, now);
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + CHECK_INTERVAL / 2;
        let silent = self.heard_at.iter().filter(|(_, at)| **at + SILENCE_MAX < now);
        for (serial, _) in BTreeSet::from_iter(silent.flat_map(|it| self.turns_of(*it.0))) {
            if self.is_awaited(serial) {
                probe::hit("node: a silent gateway lost a turn");
                self.take_away(serial);
            }
        }
    }

    /// Those that have sent any request.
    pub fn into_gateways(self) -> impl Iterator<Item = ConnectionId> {
        self.heard_at.into_keys()
    }

    fn take_away(&mut self, serial: u64) {
        let Turn { owner, is_held, ref audience, .. } = self.all[&serial];
        self.lost.extend(is_held.then(|| audience.clone()));
        self.end(owner);
    }

    fn turns_of(&self, gateway: ConnectionId) -> BTreeSet<(u64, Owner)> {
        let own = self.serials.range((gateway, TurnId(0))..=(gateway, TurnId(u64::MAX)));
        own.map(|(&owner, &serial)| (serial, owner)).collect()
    }

    fn is_awaited(&self, serial: u64) -> bool {
        let has_later =
            |&line| self.lines.range((line, serial + 1)..=(line, u64::MAX)).next().is_some();
        let own = &self.all[&serial].lines;
        own.iter().chain([&None]).any(has_later)
            || own.contains(&None) && self.all.range(serial + 1..).next().is_some()
    }

    fn first_in(&self, line: Line) -> Option<u64> {
        self.lines.range((line, 0)..=(line, u64::MAX)).next().map(|it| it.1)
    }

    fn grant_if_due(&mut self, serial: u64) {
        let is_unbarred = self.all.keys().next() == Some(&serial)
            || self.first_in(None).is_none_or(|on_all_keys| serial < on_all_keys);
        let turn = self.all.get_mut(&serial).expect("each serial has its turn");
        if is_unbarred && turn.behind == 0 && !std::mem::replace(&mut turn.is_held, true) {
            self.granted.push(turn.owner);
        }
    }
}

fn size_bytes(Audience(channels): &Audience) -> usize {
    channels.iter().flatten().map(|it| size_of_val(it) + it.1.len()).sum()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_turn_is_held_exactly_if_no_earlier_one_shares_a_key() {
        let (mut turns, mut random) = (Turns::default(), SmallRng::seed_from_u64(1));
        // Each turn's keys are the bits of a byte, and all eight stand for every key.
        let mut open = Vec::<(Owner, u8)>::new();
        for id in 0..20_000 {
            if open.len() > random.random_range(0..12) {
                turns.end(open.remove(random.random_range(0..open.len())).0);
            } else {
                let two = 1 << random.random_range(0..8) | 1 << random.random_range(0..8);
                let bits = if random.random_ratio(1, 8) { u8::MAX } else { two };
                let keys = (0..8).filter(|key| bits >> key & 1 == 1).map(KeyHash).collect();
                open.push(((ConnectionId(1), TurnId(id)), bits));
                assert!(turns.ask(
                    (ConnectionId(1), TurnId(id)),
                    (bits < u8::MAX).then_some(keys),
                    Audience(None)
                ));
            }
            let mut taken = 0;
            for &(owner, bits) in &open {
                assert_eq!(turns.is_held(owner), taken & bits == 0, "{open:?}");
                taken |= bits;
            }
        }
        turns.forget(ConnectionId(1));
        assert!(turns.all.is_empty() && turns.lines.is_empty());
    }

    #[test]
    fn a_silent_gateway_loses_only_the_turns_that_others_wait_for() {
        let mut turns = Turns::default();
        let owners = [(1, 1), (1, 2), (2, 1)].map(|(gateway, key)| {
            let owner = (ConnectionId(gateway), TurnId(key));
            turns.note_request(Time::ZERO, owner.0);
            turns.ask(owner, Some(vec![KeyHash(key)]), Audience(None));
            owner
        });
        for (silences, held) in [(1, [true, true, false]), (2, [false, true, true])] {
            turns.note_request(Time::ZERO + silences * SILENCE_MAX, ConnectionId(2));
            assert_eq!(owners.map(|it| turns.is_held(it)), held);
        }
    }
}
