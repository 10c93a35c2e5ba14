//! Puts the roll calls of many servers to all cells at once, so that each leader is asked once for all.
//!
//! A collector only carries questions and answers, and nobody relies on what it knows. A call joins
//! a round that begins after it arrived, and an answer counts only for the round that it names. So a
//! leader that vouches has done so after the caller asked, whatever any clock says. The caller counts
//! the vouchers by its own map, and its pass runs from when it asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::peer::{Caller, PeerMessage, Voucher};
use huddle_wire::recovery::{PASS_SPAN, vouchers_needed};
use huddle_wire::{Map, ServerId};

/// The least time between rounds. Guessed: a quarter of the time between a pass's renewals.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// The latest call of each server, with its nonce.
type Calls = BTreeMap<ServerId, (Caller, u64)>;

/// What a leader has said in a round.
pub(crate) struct Word {
    pub voucher: Voucher,
    pub refused: Vec<Caller>,
}

struct Round {
    begun_at: Time,
    calls: Calls,
    words: BTreeMap<ServerId, Word>,
    has_news: bool,
    /// When the callers are next told of too few vouchers.
    tell_at: Time,
}

impl Round {
    /// Whether any caller with this map can have a pass, even one that has none.
    fn has_enough(&self, map: &Map) -> bool {
        let (mut cells, mut all, mut known, mut serving) = (0, 0, 0, 0);
        for (_, entry) in map.live_cells() {
            let mut words = entry.seats.servers.iter().filter_map(|it| self.words.get(it));
            let word = words.find(|it| it.refused.is_empty());
            cells += 1;
            all += usize::from(word.is_some());
            known += usize::from(word.is_some() && !entry.is_being_added());
            serving += usize::from(word.is_some_and(|it| it.voucher.has_pass));
        }
        // One of them may be the caller's own.
        all == cells || (known > vouchers_needed(cells) && serving > 1)
    }

    fn tallies(&self) -> impl Iterator<Item = (ServerId, PeerMessage)> {
        self.calls.iter().map(|(&to, &(caller, nonce))| {
            let words = self.words.values().filter(|word| !word.refused.contains(&caller));
            let vouchers = words.map(|word| word.voucher).collect();
            (to, PeerMessage::Collected { cell: caller.cell, nonce, vouchers })
        })
    }
}

#[derive(Default)]
pub(crate) struct Collector {
    waiting: Calls,
    /// Oldest first. None is kept for longer than a pass lasts.
    rounds: VecDeque<Round>,
    next_round: Time,
    /// Those that have answered since the last round began.
    leaders: BTreeSet<ServerId>,
    /// Whether it has asked one of them for a later map since then.
    has_asked_for_map: bool,
}

impl Collector {
    pub fn handle_call(&mut self, from: ServerId, caller: Caller, nonce: u64) {
        self.waiting.insert(from, (caller, nonce));
    }

    pub fn handle_answer(&mut self, begun_at: Time, word: Word) {
        self.leaders.insert(word.voucher.leader);
        if let Some(round) = self.rounds.iter_mut().find(|it| it.begun_at == begun_at) {
            round.words.insert(word.voucher.leader, word);
            round.has_news = true;
        }
    }

    /// True once in a round, or hundreds of leaders would each send the same map.
    pub fn may_ask_for_map(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked_for_map, true)
    }

    /// Begins a round if one is due, and returns whom to ask about which callers.
    pub fn begin_round(&mut self, now: Time, map: &Map) -> Option<(Vec<ServerId>, Vec<Caller>)> {
        if self.waiting.is_empty() || now < self.next_round {
            return None;
        }
        (self.next_round, self.has_asked_for_map) = (now + ROUND_INTERVAL, false);
        let (calls, leaders) =
            (std::mem::take(&mut self.waiting), std::mem::take(&mut self.leaders));
        let callers = BTreeSet::from_iter(calls.values().map(|&(caller, _)| caller));
        let (words, tell_at) = (BTreeMap::new(), self.next_round);
        self.rounds.push_back(Round { begun_at: now, calls, words, has_news: false, tell_at });
        let asked = map.live_cells().flat_map(|(_, entry)| {
            let is_known = entry.seats.servers.iter().any(|it| leaders.contains(it));
            let leaders = &leaders;
            entry.seats.servers.into_iter().filter(move |it| !is_known || leaders.contains(it))
        });
        Some((asked.collect(), Vec::from_iter(callers)))
    }

    /// A round ends once it has enough. Until then its callers hear of it ever more seldom, so that
    /// they can tell a dead collector from one that gets too few answers.
    pub fn take_tallies(&mut self, now: Time, map: &Map) -> Vec<(ServerId, PeerMessage)> {
        let mut tallies = Vec::new();
        self.rounds.retain_mut(|round| {
            if now >= round.begun_at + PASS_SPAN {
                return false;
            }
            let has_enough = std::mem::take(&mut round.has_news) && round.has_enough(map);
            if has_enough || now >= round.tell_at {
                tallies.extend(round.tallies());
                round.tell_at = now + (now - round.begun_at);
            }
            !has_enough
        });
        tallies
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let next_round = (!self.waiting.is_empty()).then_some(self.next_round);
        self.rounds.iter().map(|it| it.tell_at).chain(next_round).min()
    }
}
