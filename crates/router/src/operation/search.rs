//! What queries and writes have in common: a [`KeySearch`] for each key, a deadline, and the list
//! of servers contacted. Every request is sent from here, so that list is the fan-out, with the servers that were sent
//! a look for it.

use std::hash::Hash;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Seeded, SeededMap, Time, probe};
use huddle_wire::bundles::Borrow;
use huddle_wire::cutoff::Rank;
use huddle_wire::data::{Read, ReadMode, RequestBody};
use huddle_wire::keys::Keys;
use huddle_wire::{CellId, KeyHash, RequestId, ServerId};

use super::key_search::{KeySearch, Reason, Stage};
use crate::Ticket;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::health::outages::Service;
use crate::shared::Shared;

/// An operation ends one part in this many before its deadline, so that its error reaches the
/// client in time. Guessed.
const DEADLINE_MARGIN_DIVISOR: u32 = 50;
/// Derived: the hinted cell, the home, and the hinted cell again each get one part of the deadline.
const FALLBACK_DIVISOR: u32 = 3;

/// An operation that has run this long copies its values, which would each keep a whole buffer. Guessed: few do.
const UNSHARE_AFTER: Duration = Duration::from_millis(30);

/// The servers that were sent looks, and the items that were sent.
pub(crate) type Trail = (Vec<ServerId>, Option<Vec<(ServerId, KeyHash)>>);

/// Some keys that are ready for one cell, and the server that will be asked.
pub(super) struct SubRequest {
    pub cell: CellId,
    pub server: ServerId,
    pub positions: Vec<u32>,
}

pub(super) struct Search {
    pub ticket: Ticket,
    pub per_key: Vec<KeySearch>,
    pub began_at: Time,
    pub deadline: Time,
    /// As `outages` explains.
    pub is_hasty: bool,
    pub found_router_idle: bool,
    /// Whether witnesses have failed it.
    pub needs_checks: bool,
    /// What its requests carry.
    pub rank: Rank,
    fall_back_at: Time,
    /// The server of each request sent.
    contacted: Vec<ServerId>,
    /// Those that other servers have asked for its hot keys.
    looked_at: Vec<ServerId>,
    /// Each item that was sent, after its server, if the caller wants to know.
    pub sent_items: Option<Vec<(ServerId, KeyHash)>>,
}

impl Search {
    /// Directs every key to its home. A repeated key is marked as a duplicate of its latest
    /// occurrence.
    pub fn new<'key>(
        now: Time,
        ticket: Ticket,
        count: usize,
        key: impl Fn(usize) -> &'key [u8],
        shared: &Shared,
    ) -> Self {
        let unplaced = |position| KeySearch::new(KeyHash::of(key(position)), CellId(0));
        let mut per_key = Vec::from_iter((0..count).map(unplaced));
        // In a loop of their own, these cache misses overlap.
        per_key.iter_mut().for_each(|it| it.cell = shared.cluster.home(it.hash));
        let alike = may_be_repeated(&per_key);
        for (&position, earlier) in
            alike.iter().zip(earlier_positions(alike.len(), |at| key(alike[at])))
        {
            if let Some(earlier) = earlier {
                per_key[position].stage = Stage::DuplicateOf(alike[earlier as usize] as u32);
            }
        }
        Self::from_key_searches(now, ticket, per_key, shared)
    }

    pub fn from_key_searches(
        now: Time,
        ticket: Ticket,
        mut per_key: Vec<KeySearch>,
        shared: &Shared,
    ) -> Self {
        if shared.cluster.is_in_crowd() {
            per_key.iter_mut().for_each(|key_search| key_search.is_in_crowd = true);
        }
        let fall_back_at = now + shared.options.deadline / FALLBACK_DIVISOR;
        let deadline = Self::deadline_after(now, shared);
        let (began_at, is_hasty, contacted) = (now, false, Vec::new());
        Self {
            ticket,
            per_key,
            began_at,
            deadline,
            is_hasty,
            found_router_idle: false,
            needs_checks: false,
            rank: Rank::FIRST,
            fall_back_at,
            contacted,
            looked_at: Vec::new(),
            sent_items: None,
        }
    }

    /// When an operation that was asked for at `arrived_at` must end.
    pub fn deadline_after(arrived_at: Time, shared: &Shared) -> Time {
        let span = shared.options.deadline;
        arrived_at + (span - span / DEADLINE_MARGIN_DIVISOR)
    }

    pub fn should_unshare(&self, now: Time) -> bool {
        now - self.began_at >= UNSHARE_AFTER
    }

    pub fn consult_hints(&mut self, shared: &mut Shared) {
        let hints = shared.common.hints.read().get_all(self.per_key.iter().map(|it| it.hash));
        for (key_search, hint) in self.per_key.iter_mut().zip(hints) {
            if let Some(cell) = hint.filter(|_| key_search.stage == Stage::NOW) {
                key_search.direct_to(cell, Reason::Hint);
            }
        }
    }

    /// Gives each key the proof, if one is kept, that it was released to the cell it is directed
    /// to.
    pub fn attach_proofs(&mut self, keys: &Keys, shared: &mut Shared) {
        let proofs = shared.common.proofs.read();
        if !proofs.is_empty() {
            for (key_search, key) in self.per_key.iter_mut().zip(keys.iter()) {
                key_search.proof = proofs.get(key_search.hash, key, key_search.cell);
            }
        }
    }

    /// At each third of the deadline, unanswered keys switch between their hinted cell and their
    /// home, as soon as the budget allows. `may_leave` says at which stages a key can.
    pub fn fall_back(
        &mut self,
        now: Time,
        may_leave: impl Fn(&KeySearch) -> bool,
        shared: &mut Shared,
    ) {
        if now < self.fall_back_at {
            return;
        }
        let is_hinted = |it: &&KeySearch| may_leave(it) && it.reason == Reason::Hint;
        let hinted_keys = self.per_key.iter().filter(is_hinted).count();
        let requests = hinted_keys.min(shared.cluster.map().cells.len());
        if requests > 0 && !shared.fallback_budget.try_spend(now, requests) {
            return probe::hit("router: a look-up at homes waits for the budget");
        }
        self.fall_back_at = now + shared.options.deadline / FALLBACK_DIVISOR;
        let stuck = self.per_key.iter_mut().filter(|key_search| may_leave(key_search));
        stuck.for_each(|key_search| key_search.fall_back(shared));
    }

    /// Ends the search for the keys whose cell isn't worth waiting for, as `outages` explains, and gives
    /// their positions. A lock that has been sent is still waited for.
    pub fn give_up(&mut self, now: Time, service: Service, shared: &mut Shared) -> Vec<usize> {
        let mut given_up = Vec::new();
        if !self.is_hasty && !shared.outages.may_any_be_dead(now) {
            return given_up;
        }
        let (began_at, mut may_ask_homes) = (self.began_at, None);
        let homes = self.per_key.len().min(shared.cluster.map().cells.len());
        for (position, key_search) in self.per_key.iter_mut().enumerate() {
            let KeySearch { cell, reason, hash, .. } = *key_search;
            let may_end = match key_search.stage {
                Stage::Ready(_) => true,
                Stage::Sent(_) => service == Service::Reads,
                _ => false,
            };
            // Not in its first turn, since an answer of the cell's may lie unread.
            let fails_fast = may_end
                && began_at < now
                && !self.found_router_idle
                && reason != Reason::Copy
                && shared.outages.is_dead(now, cell, service)
                && (shared.outages.is_trial_over(now, began_at)
                    || !shared.cluster.may_answer(now, began_at, cell));
            if fails_fast {
                shared.outages.note_dead(now, cell, service);
                // The item may have left that cell before it died.
                let (home, budget) = (shared.cluster.home(hash), &mut shared.fallback_budget);
                let mut is_paid =
                    || *may_ask_homes.get_or_insert_with(|| budget.try_spend(now, homes));
                if cell != home && (reason == Reason::Guess || reason == Reason::Hint && is_paid())
                {
                    key_search.direct_to(home, Reason::Fallback);
                    continue;
                }
                probe::hit("router: an operation failed fast");
            }
            let is_hasty = self.is_hasty && may_end && reason != Reason::Guess;
            if fails_fast
                || is_hasty
                    && (key_search.is_in_doubt
                        || shared.outages.gives_up(now, began_at, cell, service))
            {
                key_search.stage = Stage::Done;
                given_up.push(position);
            }
        }
        given_up
    }

    /// If its time has run out, notes the cells that it was waiting for.
    pub fn note_misses(&self, now: Time, service: Service, shared: &mut Shared) {
        if self.deadline <= now {
            for key_search in self.per_key.iter().filter(|it| it.is_under_way()) {
                shared.outages.note_miss(now, self.began_at, key_search.cell, service);
            }
        }
    }

    /// The keys to send now, sorted by cell and then by position.
    pub fn ready(&mut self, now: Time, shared: &mut Shared) -> Vec<(CellId, u32)> {
        let mut ready: Vec<(CellId, u32)> = Vec::new();
        let count = self.per_key.len();
        for (position, key_search) in (0..).zip(&mut self.per_key) {
            if !key_search.is_ready(now) {
                continue;
            }
            let checked = ready.last().is_some_and(|&(cell, _)| cell == key_search.cell);
            if !checked && shared.cluster.seats(key_search.cell).is_none() {
                // A removed cell holds no items, so ask the home. A cell that the map lacks needs a
                // newer map.
                shared.cluster.map_is_old = true;
                if shared.cluster.map().cell(key_search.cell).is_some() {
                    key_search.direct_to(shared.cluster.home(key_search.hash), Reason::Redirect);
                }
            }
            if ready.is_empty() {
                ready.reserve(count - position as usize);
            }
            ready.push((key_search.cell, position));
        }
        ready.sort_unstable_by_key(|&(cell, position)| {
            u64::from(cell.0) << 32 | u64::from(position)
        });
        ready
    }

    pub fn send(
        &mut self,
        now: Time,
        part: SubRequest,
        purpose: Purpose,
        mut body: RequestBody,
        shared: &mut Shared,
    ) -> RequestId {
        let SubRequest { cell, server, positions } = part;
        let redirected =
            |&position: &u32| self.per_key[position as usize].reason == Reason::Redirect;
        if !(planted::is_on(Bug::UncountedRedirect) && positions.iter().all(redirected)) {
            self.contacted.push(server);
        }
        if let Some(items) = &mut self.sent_items {
            items.extend(positions.iter().map(|&at| (server, self.per_key[at as usize].hash)));
        }
        let ticket = self.ticket;
        let mut sent = SentRequest::new(now, ticket, (cell, server), positions, purpose);
        if let RequestBody::Read(Read { mode: mode @ ReadMode::Checked, borrow, as_of, .. }) =
            &mut body
            && borrow.as_deref().is_none_or(|it| as_of.is_none() && may_be_witnessed(it, shared))
            && !self.needs_checks
            && shared.guard.prefers_witness(now, cell, &shared.cluster)
        {
            (*mode, sent.is_lone) = (ReadMode::Witnessed, true);
        }
        *shared.cluster.server(server).awaited(sent.is_read()) += 1;
        let (id, sent) = shared.in_flight.add(sent);
        for &position in &sent.positions {
            let key_search = &mut self.per_key[position as usize];
            if key_search.is_under_way() && key_search.cell == cell {
                key_search.stage = Stage::Sent(id);
            }
        }
        shared.cluster.cutoffs.note_sent(now, server);
        shared.cluster.send_ranked(server, id, cell, self.rank, body);
        id
    }

    /// Applies `change` to the keys that wait for nothing but this request.
    pub fn for_awaiting(
        &mut self,
        id: RequestId,
        sent: &SentRequest,
        change: impl Fn(&mut KeySearch),
    ) {
        for &position in &sent.positions {
            let key_search = &mut self.per_key[position as usize];
            if key_search.stage == Stage::Sent(id) {
                change(key_search);
            }
        }
    }

    /// Takes over the requests that another search has sent for its keys, and returns their servers.
    pub fn count_also(&mut self, other: &mut Self) -> Vec<ServerId> {
        let (servers, items) = (other.take_servers(), other.sent_items.replace(Vec::new()));
        self.sent_items.iter_mut().for_each(|own| own.extend(items.iter().flatten()));
        self.contacted.extend_from_slice(&servers);
        servers
    }

    /// The server that got `sent` has passed some of its keys on.
    pub fn count_looks(&mut self, sent: &SentRequest, looks: &[(u16, ServerId)]) {
        for &(at, server) in looks.iter().filter(|_| !planted::is_on(Bug::UncountedLook)) {
            let Some(&position) = sent.positions.get(usize::from(at)) else { continue };
            if !self.looked_at.contains(&server) {
                self.looked_at.push(server);
            }
            let item = self.per_key[position as usize].hash;
            self.sent_items.iter_mut().for_each(|items| items.push((server, item)));
        }
    }

    /// Adds the servers that were sent looks to those of [`Self::take_servers`].
    pub fn add_looked_at(&mut self, servers: &mut Vec<ServerId>) {
        if !self.looked_at.is_empty() {
            servers.append(&mut self.looked_at);
            servers.sort_unstable();
            servers.dedup();
        }
    }

    /// Only `servers` count, since a request may never have left.
    pub fn take_items(&mut self, servers: &[ServerId]) -> Vec<(ServerId, KeyHash)> {
        let mut items = self.sent_items.take().unwrap_or_default();
        items.retain(|(server, _)| servers.binary_search(server).is_ok());
        items
    }

    /// Takes over what an earlier search for the same keys has counted, but for its requests.
    pub fn inherit(&mut self, (looked_at, sent_items): Trail) {
        (self.looked_at, self.sent_items) = (looked_at, sent_items);
    }

    pub fn take_trail(&mut self) -> Trail {
        (std::mem::take(&mut self.looked_at), self.sent_items.clone())
    }

    /// A request never left this process, so it doesn't count.
    pub fn uncount(&mut self, server: ServerId) {
        if let Some(position) = self.contacted.iter().position(|&contacted| contacted == server) {
            self.contacted.swap_remove(position);
        }
    }

    /// Counts a commit's request, or one that had been taken out of the count and leaves after all.
    pub fn recount(&mut self, server: ServerId) {
        self.contacted.push(server);
    }

    /// How many have been sent.
    pub fn requests(&self) -> usize {
        self.contacted.len()
    }

    pub fn take_servers(&mut self) -> Vec<ServerId> {
        self.contacted.sort_unstable();
        self.contacted.dedup();
        std::mem::take(&mut self.contacted)
    }
}

/// The positions of the keys that share some bits of their hash with another. In a usual query, that is a few.
fn may_be_repeated(per_key: &[KeySearch]) -> Vec<usize> {
    const WORDS: usize = 64;
    if per_key.len() < 2 {
        return Vec::new();
    }
    let bits = per_key.iter().map(|it| ((it.hash.0 / 64) as usize % WORDS, 1 << (it.hash.0 % 64)));
    let (mut once, mut twice) = ([0_u64; WORDS], [0_u64; WORDS]);
    for (word, bit) in bits.clone() {
        twice[word] |= once[word] & bit;
        once[word] |= bit;
    }
    bits.enumerate().filter(|&(_, (word, bit))| twice[word] & bit != 0).map(|it| it.0).collect()
}

/// For each position, the latest one before it that has the same key. It doesn't go by the keys'
/// hashes, which a client can make equal.
fn earlier_positions<Key: Hash + Eq>(
    count: usize,
    key: impl Fn(usize) -> Key,
) -> impl Iterator<Item = Option<u32>> {
    let mut latest = SeededMap::with_capacity_and_hasher(count, Seeded::default());
    (0..count).map(move |position| latest.insert(key(position), position as u32))
}

/// Only a check shows that copies held together, which later rounds and hot keys need. And a quiet router would ping.
fn may_be_witnessed(borrow: &Borrow, shared: &Shared) -> bool {
    borrow.heard.is_empty() && borrow.hot.is_empty() && shared.guard.is_busy()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::hash::Hasher;

    use super::*;

    /// A key that counts how often it is compared.
    struct Counted<'a>(&'a [u8], &'a Cell<usize>);

    impl Hash for Counted<'_> {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            self.0.hash(hasher);
        }
    }

    impl PartialEq for Counted<'_> {
        fn eq(&self, other: &Self) -> bool {
            self.1.set(self.1.get() + 1);
            self.0 == other.0
        }
    }

    impl Eq for Counted<'_> {}

    #[test]
    fn a_repeated_key_points_to_its_latest_occurrence() {
        let earlier: Vec<_> = earlier_positions(5, |position| b"abaab"[position]).collect();
        assert_eq!(earlier, [None, None, Some(0), Some(2), Some(1)]);
    }

    #[test]
    fn chosen_keys_are_not_compared_with_each_other() {
        // The start makes XXH3 multiply by zero, and the end does the same to rustc-hash.
        let (start, wipe) = (0xbe4b_a423_396c_feb8, 0xa409_3822_299f_31d0);
        let key = |number| [start, number, 0, wipe, 0, wipe, 0, 0].map(u64::to_le_bytes).concat();
        let (keys, comparisons) = ((0..4096).map(key).collect::<Vec<_>>(), Cell::new(0));
        assert_eq!(KeyHash::of(&keys[0]), KeyHash::of(&keys[1]));

        let counted = |position: usize| Counted(&keys[position], &comparisons);
        assert_eq!(earlier_positions(keys.len(), counted).flatten().count(), 0);
        assert!(comparisons.get() < 10 * keys.len(), "{} comparisons", comparisons.get());
    }
}
