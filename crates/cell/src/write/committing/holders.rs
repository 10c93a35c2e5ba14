//! Who holds which keys, as they will be once the log has been applied.
//!
//! A share holds its keys from the proposal of its Prepare to that of its Settle, so the next in line
//! can follow that entry at once. A script's *turn* holds keys too, but only here: losing one costs a try.
//!
//! A Settle waits for no write, so it may overtake its Prepare. Aborted shares are therefore remembered for
//! a while, or that Prepare would hold its keys for nobody.
//!
//! Nobody holds a key for longer than [`SILENCE_MAX`] after its router was last heard, unless its deciding
//! cell is silent too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{SeededMap, Time, backoff, probe};
use huddle_state::{Locks, Sharing, State};
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::{SILENCE_MAX, ShareId};
use huddle_wire::{ConnectionId, KeyHash};

/// A new leader waits this long for routers to settle the shares that it finds. Derived: they learn
/// who leads well within that.
const FIRST_PATIENCE: Duration = Duration::from_millis(300);
/// No router's wish makes it wait longer than this. Guessed.
const PATIENCE_MAX: Duration = Duration::from_secs(30);
/// The first and the longest wait before a deciding cell is asked again. Guessed.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));
/// A holder may keep an older one waiting for this long. Guessed: most have ended by then, and a
/// deadlock lasts no longer.
pub(super) const GRACE: Duration = Duration::from_millis(10);
/// A share is in doubt once its deciding cell has left so many questions open. Guessed.
const ASKS_UNTIL_DOUBT: u32 = 3;
/// So many aborted shares are remembered. Derived: four times what can wait at the gate.
const ABORTED_MAX: usize = 1 << 14;

struct Holder {
    rank: Rank,
    keys: Vec<Bytes>,
    /// The last entry that prepares it.
    index: u64,
    connection: Option<ConnectionId>,
    since: Time,
    /// When to ask about it, unless its router falls silent first.
    ask_at: Time,
    asks: u32,
}

/// When each router that is connected last made a request.
#[derive(Default)]
struct Heard(BTreeMap<ConnectionId, Time>);

impl Heard {
    fn silent_at(&self, connection: ConnectionId) -> Time {
        self.0.get(&connection).map_or(Time::ZERO, |&at| at + SILENCE_MAX)
    }

    fn ask_at(&self, holder: &Holder) -> Time {
        let router = holder.connection.filter(|_| holder.asks == 0);
        router.map_or(holder.ask_at, |it| holder.ask_at.min(self.silent_at(it)))
    }
}

struct Turn {
    keys: Vec<Bytes>,
    since: Time,
    until: Time,
}

pub(crate) struct Holders {
    shares: BTreeMap<ShareId, Holder>,
    locks: Locks,
    heard: Heard,
    turns: BTreeMap<Rank, Turn>,
    turn_keys: SeededMap<Bytes, Rank>,
    /// The shares that were aborted last, and the same with the oldest first.
    aborted: BTreeSet<ShareId>,
    aborted_in_order: VecDeque<ShareId>,
    /// No share is to be asked about, and no turn ends, before this.
    due: Time,
    /// Whether any key has come free, since the gate cleared this.
    pub(super) has_freed: bool,
}

impl Holders {
    pub fn resume(now: Time, state: &State) -> Self {
        let ask_at = now + FIRST_PATIENCE;
        let shares = state.shares.prepared().iter().map(|(&id, share)| {
            let (rank, keys, index) = (share.rank, share.keys().cloned().collect(), share.index);
            (id, Holder { rank, keys, index, connection: None, since: now, ask_at, asks: 0 })
        });
        Self {
            shares: shares.collect(),
            locks: Locks::clone(state.shares.locks()),
            heard: Heard::default(),
            turns: BTreeMap::new(),
            turn_keys: SeededMap::default(),
            aborted: BTreeSet::new(),
            aborted_in_order: VecDeque::new(),
            due: ask_at,
            has_freed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.turn_keys.is_empty()
    }

    pub fn has(&self, id: ShareId) -> bool {
        self.shares.contains_key(&id)
    }

    /// Whether somebody of this rank, who would hold `key` on these terms, must wait.
    pub fn exclude(&self, key: &[u8], rank: Rank, sharing: Sharing) -> bool {
        self.locks.excludes(key, sharing) || self.turn_of(key).is_some_and(|it| it != rank)
    }

    pub(super) fn turn_of(&self, key: &[u8]) -> Option<Rank> {
        (!self.turn_keys.is_empty()).then(|| self.turn_keys.get(key).copied())?
    }

    /// The entry at `index` prepares a share, for a router that may take until `ask_at` to settle it.
    pub fn add(
        &mut self,
        now: Time,
        (id, index): (ShareId, u64),
        (keys, rank, sharing): (Vec<Bytes>, Rank, Sharing),
        (connection, patience): (ConnectionId, Duration),
    ) {
        let (connection, ask_at) = (Some(connection), now + patience.min(PATIENCE_MAX));
        let holder = self.shares.entry(id).or_insert_with(|| {
            keys.iter().for_each(|key| self.locks.add(key, sharing));
            Holder { rank, keys, index, connection, since: now, ask_at, asks: 0 }
        });
        (holder.index, holder.connection) = (index, connection);
        self.due = self.due.min(self.heard.ask_at(holder));
    }

    /// A Settle of the share is in the log.
    pub fn remove(&mut self, id: ShareId) {
        for key in self.shares.remove(&id).iter().flat_map(|holder| &holder.keys) {
            self.locks.remove(key);
            self.has_freed = true;
        }
    }

    /// The share's attempt has failed, so a Prepare of it that is still on its way is of no use.
    pub(super) fn note_aborted(&mut self, id: ShareId) {
        if self.aborted.insert(id) {
            self.aborted_in_order.push_back(id);
        }
        if self.aborted.len() > ABORTED_MAX
            && let Some(oldest) = self.aborted_in_order.pop_front()
        {
            self.aborted.remove(&oldest);
        }
    }

    pub fn is_aborted(&self, id: ShareId) -> bool {
        self.aborted.contains(&id)
    }

    /// The entry at `index` has not prepared the share after all.
    pub fn remove_failed(&mut self, id: ShareId, index: u64) {
        if self.shares.get(&id).is_some_and(|holder| holder.index == index) {
            self.remove(id);
        }
    }

    /// Gives the keys to a script, or lets it keep them for longer.
    pub fn begin_turn<'k>(
        &mut self,
        now: Time,
        rank: Rank,
        keys: impl Iterator<Item = &'k Bytes>,
        (connection, span): (ConnectionId, Duration),
    ) {
        let until = self.heard.silent_at(connection).min(now + span);
        let turn = self.turns.entry(rank).or_insert(Turn { keys: Vec::new(), since: now, until });
        turn.until = until;
        let new = keys.filter(|&key| self.turn_keys.insert(key.clone(), rank).is_none());
        turn.keys.extend(new.cloned());
        self.due = self.due.min(until);
    }

    pub fn end_turn(&mut self, rank: Rank) {
        for key in self.turns.remove(&rank).iter().flat_map(|turn| &turn.keys) {
            self.turn_keys.remove(key);
            self.has_freed = true;
        }
    }

    /// A share of the script's commit holds these keys now. Its other shares are still to come.
    pub fn shorten_turn(&mut self, rank: Rank, keys: &[Bytes]) {
        let Some(turn) = self.turns.get_mut(&rank) else { return };
        for key in keys {
            if self.turn_keys.get(key) == Some(&rank) {
                self.turn_keys.remove(key);
            }
        }
        turn.keys.retain(|key| self.turn_keys.contains_key(key));
        if turn.keys.is_empty() {
            self.turns.remove(&rank);
        }
    }

    pub fn has_turn(&self, rank: Rank) -> bool {
        self.turns.contains_key(&rank)
    }

    pub fn hear(&mut self, now: Time, connection: ConnectionId) {
        self.heard.0.insert(connection, now);
    }

    pub fn is_silent(&self, now: Time, connection: ConnectionId) -> bool {
        self.heard.silent_at(connection) <= now
    }

    /// A router has hung up, and has probably died.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        if self.heard.0.remove(&connection).is_some() {
            self.due = Time::ZERO;
        }
    }

    /// Makes those give way who have long held a key for which somebody older waits. Everybody else
    /// waits only for older ones, so nothing deadlocks: this is *wound-wait*. Returns their ranks.
    /// `is_wanted` is also told whether the holder is a turn.
    pub(super) fn wound(
        &mut self,
        now: Time,
        oldest: Rank,
        is_wanted: impl Fn(&[u8], Rank, bool) -> bool,
    ) -> Vec<Rank> {
        let mut wounded = Vec::new();
        let is_in_the_way = |rank: Rank, since: Time, keys: &[Bytes], is_turn: bool| {
            oldest < rank
                && now - since >= GRACE
                && keys.iter().any(|key| is_wanted(key, rank, is_turn))
        };
        for holder in self.shares.values_mut().filter(|holder| holder.asks == 0) {
            if is_in_the_way(holder.rank, holder.since, &holder.keys, false) {
                probe::hit("cell: a share was in the way of an older commit");
                (holder.ask_at, self.due) = (now, now);
                wounded.push(holder.rank);
            }
        }
        let turns =
            self.turns.iter().filter(|(rank, it)| is_in_the_way(**rank, it.since, &it.keys, true));
        for rank in Vec::from_iter(turns.map(|(&rank, _)| rank)) {
            probe::hit("cell: a turn was in the way of an older commit");
            self.end_turn(rank);
            wounded.push(rank);
        }
        wounded
    }

    /// Makes those give way who only wait out a doubt of the time, and hold a key that a reader wants.
    pub fn wound_yielders(&mut self, wanted: &[KeyHash]) {
        for holder in
            self.shares.values_mut().filter(|it| it.asks == 0 && it.rank == it.rank.yielding())
        {
            let own = BTreeSet::from_iter(holder.keys.iter().map(|key| KeyHash::of(key)));
            if wanted.iter().any(|item| own.contains(item)) {
                holder.ask_at = holder.ask_at.min(holder.since + GRACE);
                self.due = self.due.min(holder.ask_at);
            }
        }
    }

    /// The keys that may stay locked for long, since their share's deciding cell is silent.
    pub fn keys_in_doubt(&self) -> BTreeSet<&Bytes> {
        let in_doubt = self.shares.values().filter(|holder| holder.asks >= ASKS_UNTIL_DOUBT);
        in_doubt.flat_map(|holder| &holder.keys).collect()
    }

    /// Ends the turns that have run out. Returns the shares to ask about now, each with the number
    /// of earlier questions.
    pub(super) fn take_due(&mut self, now: Time) -> Vec<(ShareId, u32)> {
        let mut due = Vec::new();
        if now < self.due {
            return due;
        }
        let ended = self.turns.iter().filter(|(_, turn)| turn.until <= now).map(|(&rank, _)| rank);
        Vec::from_iter(ended).into_iter().for_each(|rank| self.end_turn(rank));
        for (&id, holder) in self.shares.iter_mut().filter(|(_, it)| self.heard.ask_at(it) <= now) {
            due.push((id, holder.asks));
            holder.asks = holder.asks.saturating_add(1);
            holder.ask_at = now + backoff(ASK_AGAIN.0, ASK_AGAIN.1, holder.asks);
        }
        let (asks, ends) = (self.shares.values(), self.turns.values());
        let times = asks.map(|holder| self.heard.ask_at(holder)).chain(ends.map(|turn| turn.until));
        self.due = times.min().unwrap_or(Time::NEVER);
        due
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.due }
    }
}
