//! An *offer* and its *hold* are keys that get one time to live together. A purchase reads the hold, and appends its
//! number to *paid*. If it found the hold alive, it comes before the offer's expiry. So every read that follows one
//! of that expiry must have it (bug 426).
//!
//! For each offer, one cell's clocks step ahead by under 50 ms, and the others may not hear from it. They catch up
//! before the next, so no clock is ever set back.

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_base::{Time, WallClock, probe};
use huddle_commands::Reply;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use rand::Rng;

use super::Asked;
use crate::checks::{Checked, Promise, ensure};
use crate::network::Process;
use crate::scenario::pick;
use crate::transactions::{numbers_in, step};
use crate::world::{Event, MILLISECOND, Micros, World};

/// The offer is one of the first three keys, the hold another, and paid one of the others. So their cells vary.
pub(super) const KEYS: usize = 6;
const LIFE: Micros = 200 * MILLISECOND;
/// A later purchase waits for the hold's expiry.
const LAST_CHANCE: Range<Micros> = LIFE - 90 * MILLISECOND..LIFE - 50 * MILLISECOND;
const ROUND: Micros = 2 * LIFE;

#[derive(Default)]
pub(crate) struct Offers {
    /// Each round's offer, hold and paid.
    rounds: Vec<[usize; 3]>,
    began_at: Micros,
    /// How far all clocks are ahead of the true time, and the cell that is further ahead, and by how much.
    ahead: Micros,
    fast: (usize, Micros),
    /// When each round's offer was known to be made, and when it was first seen to be gone.
    made_by: BTreeMap<u16, Micros>,
    gone_by: BTreeMap<u16, Micros>,
    /// Each purchase's key.
    purchases: Vec<usize>,
    /// Those that found a hold alive, with its round.
    in_time: Vec<(u16, u16)>,
    /// Each read of a paid key: its start, the key, and what it found.
    reads: Vec<(Micros, usize, Vec<usize>)>,
}

impl Offers {
    pub fn wall_clock(&self, server: usize, now: Micros, reading: Time) -> WallClock {
        let ahead = self.ahead + if server / 3 == self.fast.0 { self.fast.1 } else { 0 };
        WallClock { offset_micros: (now + ahead) as i64 - reading.micros as i64 }
    }

    pub(super) fn note_purchase(&mut self, number: u16, hold: &Reply) {
        if let Reply::Bulk(round) = hold {
            probe::hit("sim: a purchase found its hold alive");
            self.in_time.push((number, numbers_in(round)[0] as u16));
        }
    }

    pub(super) fn judge(&self) -> Checked {
        for &(number, round) in &self.in_time {
            let Some(&gone_by) = self.gone_by.get(&round) else { continue };
            let paid = self.purchases[usize::from(number)];
            for (start, _, found) in self.reads.iter().filter(|it| gone_by < it.0 && it.1 == paid) {
                ensure(found.contains(&number.into()), Promise::Serializable, || {
                    format!(
                        "offer {round} had expired by {gone_by}, but a read at {start} lacks purchase {number}"
                    )
                })?;
            }
        }
        Ok(())
    }
}

impl World {
    fn offers(&mut self) -> &mut Offers {
        &mut self.races().offers
    }

    pub(super) fn race_expiry(&mut self) -> Checked {
        let age = self.now - self.offers().began_at;
        let Some(&[offer, hold, paid]) = self.offers().rounds.last().filter(|_| age < ROUND) else {
            return self.make_offer();
        };
        if age > LIFE / 2 {
            self.look_at(offer)?;
        }
        if !self.random.random_bool(if age > LIFE / 2 && age < LIFE { 0.3 } else { 0.05 }) {
            return Ok(());
        }
        if LAST_CHANCE.contains(&age) && self.should_inject(0.5) {
            self.stall_disks_of(hold, self.now + LIFE - age);
        }
        let number = self.offers().purchases.len() as u16;
        self.offers().purchases.push(paid);
        let (keys, word) = (&self.clients.keys, number.to_le_bytes().into());
        let steps = vec![step("get", &keys[hold], None), step("append", &keys[paid], Some(word))];
        self.send_racer(Commit::of(steps), Asked::Buy(number))
    }

    /// A purchase's entry is then still in the log when the offer expires.
    fn stall_disks_of(&mut self, key: usize, until: Micros) {
        let Some(cell) = self.cell_of(key) else { return };
        for host in &mut self.servers[3 * cell..3 * cell + 3] {
            host.disk_stalled_until = host.disk_stalled_until.max(until);
        }
    }

    /// One that finds an earlier one alive changes nothing. All three keys always expire together.
    fn make_offer(&mut self) -> Checked {
        let offer = self.random.random_range(0..3);
        let hold = (offer + self.random.random_range(1..3)) % 3;
        // A purchase in one cell takes no lock, which would make readers wait anyway.
        let beside = (3..KEYS).find(|&it| self.cell_of(it) == self.cell_of(hold));
        let any = self.random.random_range(3..KEYS);
        let round = [offer, hold, beside.filter(|_| self.random.random_bool(0.7)).unwrap_or(any)];
        let (now, offers) = (self.now, self.offers());
        let number = offers.rounds.len() as u16;
        offers.rounds.push(round);
        (offers.began_at, offers.ahead) = (now, offers.ahead + std::mem::take(&mut offers.fast.1));
        let life = (LIFE / MILLISECOND).to_string();
        let words = [&number.to_le_bytes()[..], b"nx", b"px", life.as_bytes()].map(Vec::from);
        let steps =
            self.clients.keys[..3].iter().map(|key| step("set", key, words.clone())).collect();
        self.send_racer(Commit::of(steps), Asked::Offer(number))
    }

    fn cell_of(&self, key: usize) -> Option<usize> {
        let key = &self.clients.keys[key];
        let owner =
            self.nodes().find(|it| it.1.cell().is_some_and(|it| it.inspect(key).owned.is_some()));
        owner
            .map(|it| it.0 / 3)
            .or_else(|| Some(self.newest_map()?.home(KeyHash::of(key)).0.into()))
    }

    /// The offer's cell now steps ahead.
    pub(super) fn note_offer(&mut self, number: u16, reply: &Reply) {
        let (now, [offer, ..]) = (self.now, self.offers().rounds[usize::from(number)]);
        if *reply == Reply::Null {
            return;
        }
        self.offers().made_by.insert(number, now);
        let may_step = self.is_fault_phase && self.offers().fast.1 == 0;
        let Some(cell) = self.cell_of(offer).filter(|_| may_step) else { return };
        let lead_millis = pick(&mut self.random, &[15, 19, 35, 48, 48]);
        self.offers().fast = (cell, lead_millis * MILLISECOND);
        self.note(format_args!("cell {cell} steps {lead_millis} ms ahead"));
        for from in (3 * cell..3 * cell + 3).filter(|_| lead_millis > 20) {
            for to in (0..self.servers.len()).filter(|it| it / 3 != cell) {
                let until = self
                    .network
                    .cuts
                    .entry((Process::Server(from), Process::Server(to)))
                    .or_default();
                *until = (*until).max(now + LIFE);
            }
        }
    }

    /// A read that began at `start` has found this value, which is empty if the key is absent.
    pub(super) fn note_sight(&mut self, start: Micros, key: usize, value: &[u8]) {
        let (now, offers) = (self.now, self.offers());
        if (3..KEYS).contains(&key) {
            return offers.reads.push((start, key, numbers_in(value)));
        }
        let made = offers.made_by.iter().rev().find(|it| *it.1 < start).map(|it| *it.0);
        if let Some(round) =
            made.filter(|it| key < 3 && value.is_empty() && !offers.gone_by.contains_key(it))
        {
            offers.gone_by.insert(round, now);
            let paid = offers.rounds[usize::from(round)][2];
            self.schedule_within(50, Event::FollowUpRead(paid));
        }
    }
}
