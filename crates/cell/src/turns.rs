//! A leader gives each script its turn on a busy item, by holding other writes back for a moment.
//!
//! A script's swap fails if the item has changed since it was read. On an item that is written
//! without pause it would always fail. So a swap begins a *turn*: until it is applied, other writes
//! to the item wait here. If it fails, its reply has the item as it now is, and the turn lasts until
//! its router's next try.
//!
//! Invariants: this changes only the order of writes that overlap, so no promise rests on it. A write
//! waits at most [`WAIT_MAX`]. Nothing here has been proposed, so a write that waits can still be refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_wire::data::{Edit, Outcome, Refusal, Write};
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;
use huddle_wire::{ConnectionId, KeyHash, RequestId, Time, probe};

use crate::context::Context;
use crate::copies::Change;
use crate::proposal::Requester;

/// How long a turn lasts after its swap has failed. Guessed: a round trip, and a full batch of scripts.
const RETRY_WAIT: Duration = Duration::from_millis(50);
/// After this long a write goes ahead regardless. Guessed: a third of a router's deadline.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// While there are this many turns, a swap gets none. Guessed.
const TURNS_MAX: usize = 4096;
/// While this much is waiting, further writes go ahead at once. Guessed.
const WAITING_BYTES_MAX: usize = 16 << 20;

#[derive(Debug)]
pub(crate) struct Turns {
    by_item: BTreeMap<KeyHash, Turn>,
    /// The item of each turn's first swap.
    by_request: BTreeMap<(ConnectionId, RequestId), KeyHash>,
    waiting_bytes: usize,
    /// No turn runs out before this.
    due: Time,
}

#[derive(Debug)]
struct Turn {
    holder: Requester,
    until: Time,
    /// Oldest first.
    waiting: VecDeque<Admitted>,
}

/// One request's writes, on their way to the log.
#[derive(Debug)]
pub(crate) struct Admitted {
    requester: Requester,
    writes: Vec<Write>,
    items: Vec<KeyHash>,
    waits_until: Time,
}

impl Admitted {
    pub fn new(now: Time, requester: Requester, writes: Vec<Write>, items: Vec<KeyHash>) -> Self {
        Self { requester, writes, items, waits_until: now + WAIT_MAX }
    }

    /// Its items, and the change to them.
    pub fn into_change(self) -> (Vec<KeyHash>, Change) {
        (self.items, Change::Writes(self.requester, self.writes))
    }

    fn is_swap(&self) -> bool {
        matches!(self.writes[..], [Write { edit: Edit::Swap(_) | Edit::PlacedSwap(_), .. }])
    }

    /// A script that has nothing to write on its second try sends an empty run instead.
    fn ends(&self, turn: &Turn) -> bool {
        let is_empty_run =
            matches!(&self.writes[..], [Write { edit: Edit::Run(all), .. }] if all.is_empty());
        self.requester.connection == turn.holder.connection && (self.is_swap() || is_empty_run)
    }

    fn bytes(&self) -> usize {
        self.writes
            .iter()
            .map(|it| it.key.len() + it.edit.size_bytes() + WRITE_OVERHEAD_BYTES)
            .sum()
    }
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            by_item: BTreeMap::new(),
            by_request: BTreeMap::new(),
            waiting_bytes: 0,
            due: Time::NEVER,
        }
    }
}

impl Turns {
    pub fn poll_timeout(&self) -> Time {
        self.due
    }

    /// Notes what became of a request's writes. The next advance acts on it.
    pub fn handle_outcomes(&mut self, now: Time, requester: Requester, outcomes: &[Outcome]) {
        let item = self.by_request.get(&(requester.connection, requester.id));
        if let Some(turn) = item.and_then(|item| self.by_item.get_mut(item)) {
            let has_failed = matches!(outcomes, [Outcome::Ran(_)]);
            turn.until = turn.until.min(if has_failed { now + RETRY_WAIT } else { now });
            self.due = self.due.min(turn.until);
        }
    }

    /// Returns the request if it may go on now, and adds to `released` those that waited for it.
    pub fn enter(
        &mut self,
        now: Time,
        request: Admitted,
        released: &mut VecDeque<Admitted>,
    ) -> Option<Admitted> {
        let taken = request.items.iter().find(|item| self.by_item.contains_key(item));
        let Some((&item, turn)) = taken.and_then(|item| Some((item, self.by_item.get_mut(item)?)))
        else {
            if request.is_swap() && self.by_item.len() < TURNS_MAX {
                self.begin(now, &request);
            }
            return Some(request);
        };
        if request.ends(turn) {
            probe::hit("cell: a script used its turn");
            released.extend(self.end(item));
        } else if now < request.waits_until && self.waiting_bytes < WAITING_BYTES_MAX {
            turn.until = turn.until.min(request.waits_until);
            self.due = self.due.min(turn.until);
            self.waiting_bytes += request.bytes();
            turn.waiting.push_back(request);
            return None;
        }
        Some(request)
    }

    fn begin(&mut self, now: Time, swap: &Admitted) {
        let (holder, until) = (swap.requester, now + WAIT_MAX);
        self.by_item.insert(swap.items[0], Turn { holder, until, waiting: VecDeque::new() });
        self.by_request.insert((holder.connection, holder.id), swap.items[0]);
        self.due = self.due.min(until);
    }

    /// Returns those that waited.
    fn end(&mut self, item: KeyHash) -> VecDeque<Admitted> {
        let Turn { holder, waiting, .. } = self.by_item.remove(&item).expect("it has a turn");
        self.by_request.remove(&(holder.connection, holder.id));
        self.waiting_bytes -= waiting.iter().map(Admitted::bytes).sum::<usize>();
        waiting
    }

    /// Ends the turns that have run out, and returns the writes that waited for them.
    #[must_use]
    pub fn end_overdue(&mut self, now: Time) -> Vec<Admitted> {
        if now < self.due {
            return Vec::new();
        }
        let over = self.by_item.iter().filter(|(_, turn)| turn.until <= now).map(|(&item, _)| item);
        let released = Vec::from_iter(over).into_iter().flat_map(|it| self.end(it)).collect();
        self.due = self.by_item.values().map(|turn| turn.until).min().unwrap_or(Time::NEVER);
        released
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(&mut self, context: &mut Context) {
        let turns = std::mem::take(self).by_item.into_values();
        for request in turns.flat_map(|turn| turn.waiting) {
            context.refuse(request.requester, Refusal::NotLeader);
        }
    }
}
