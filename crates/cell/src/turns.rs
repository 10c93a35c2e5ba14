//! A leader gives each script its turn on a busy item, by holding other writes back for a moment.
//!
//! A script's swap fails if the item has changed since it was read. On an item that is written
//! without pause it would always fail. So a swap begins a *turn*: until it is applied, other writes
//! to the item wait here. If it fails, its reply has the item as it now is, and the turn lasts until
//! its router's next try. A script that reads the time and changes nothing fails such a try too, but
//! isn't a write. So a turn that has run out *lingers*, and holds only those back. Other writes pass
//! it, since they may change nothing. Another script's swap takes it over, and it then lingers for both.
//!
//! Invariants: this changes only the order of writes that overlap, so no promise rests on it. A write
//! waits at most [`WAIT_MAX`] for others' turns.
//! Nothing here has been proposed, so a write that waits can still be refused.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::data::{Edit, Outcome, Refusal, Write};
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;
use huddle_wire::{ConnectionId, KeyHash, RequestId};

use crate::context::Context;
use crate::copies::Change;
use crate::proposal::{Requester, Writes};

/// How long a turn lasts after its swap has failed. Guessed: a round trip, and a full batch of scripts.
const RETRY_WAIT: Duration = Duration::from_millis(50);
/// After this long a write goes ahead regardless. Guessed: a third of a router's deadline.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// While there are this many turns, a swap gets none. Guessed.
const TURNS_MAX: usize = 4096;
/// A turn lingers for at most so many routers besides its holder. Guessed.
const EARLIER_HOLDERS_MAX: usize = 64;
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
    /// Whether its holder changes the item, and may still begin to linger.
    may_linger: bool,
    is_lingering: bool,
    /// Those from whom it was taken over, and who haven't tried again yet.
    earlier_holders: Vec<ConnectionId>,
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
        (self.items, Change::Writes(self.requester, Writes::Edits(self.writes)))
    }

    fn is_swap(&self) -> bool {
        matches!(self.writes[..], [Write { edit: Edit::Swap(_) | Edit::PlacedSwap(_), .. }])
    }

    fn only_shows_time(&self) -> bool {
        matches!(&self.writes[..], [Write { edit: Edit::PlacedSwap(it), .. }] if it.swap.is_none())
    }

    /// A script that has nothing to write on its second try sends an empty run instead.
    fn ends(&self, turn: &Turn) -> bool {
        let is_empty_run =
            matches!(&self.writes[..], [Write { edit: Edit::Run(all), .. }] if all.is_empty());
        let own = self.requester.connection;
        let is_awaited = own == turn.holder.connection
            || turn.is_lingering && turn.earlier_holders.contains(&own);
        is_awaited && (self.is_swap() || is_empty_run)
    }

    fn passes(&self, turn: &Turn) -> bool {
        turn.is_lingering && !self.is_swap() && !self.ends(turn)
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
            turn.may_linger &= has_failed;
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
        let is_taken =
            |item: &&KeyHash| self.by_item.get(item).is_some_and(|it| !request.passes(it));
        let taken = request.items.iter().find(is_taken);
        let Some((&item, turn)) = taken.and_then(|item| Some((item, self.by_item.get_mut(item)?)))
        else {
            if request.is_swap() && self.by_item.len() < TURNS_MAX {
                self.begin(now, &request, Vec::new());
            }
            return Some(request);
        };
        if request.ends(turn) {
            probe::hit("cell: a script used its turn");
            released.extend(self.end(item));
        } else if turn.is_lingering && !request.only_shows_time() {
            let mut earlier_holders = take(&mut turn.earlier_holders);
            earlier_holders.truncate(EARLIER_HOLDERS_MAX - 1);
            earlier_holders.push(turn.holder.connection);
            // They come back behind this swap, and wait for its turn.
            released.extend(self.end(item));
            self.begin(now, &request, earlier_holders);
        } else if now < request.waits_until && self.waiting_bytes < WAITING_BYTES_MAX {
            turn.until = turn.until.min(request.waits_until);
            self.due = self.due.min(turn.until);
            self.waiting_bytes += request.bytes();
            turn.waiting.push_back(request);
            return None;
        }
        Some(request)
    }

    fn begin(&mut self, now: Time, swap: &Admitted, earlier_holders: Vec<ConnectionId>) {
        let (holder, until) = (swap.requester, now + WAIT_MAX);
        let (may_linger, waiting) = (!swap.only_shows_time(), VecDeque::new());
        let turn =
            Turn { holder, until, may_linger, is_lingering: false, earlier_holders, waiting };
        self.by_item.insert(swap.items[0], turn);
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
        let mut released = Vec::new();
        for turn in self.by_item.values_mut().filter(|turn| turn.until <= now) {
            if take(&mut turn.may_linger) {
                let writes: VecDeque<_>;
                (turn.waiting, writes) =
                    take(&mut turn.waiting).into_iter().partition(Admitted::only_shows_time);
                self.waiting_bytes -= writes.iter().map(Admitted::bytes).sum::<usize>();
                released.extend(writes);
                let first = turn.waiting.iter().map(|it| it.waits_until).min();
                (turn.until, turn.is_lingering) = (first.unwrap_or(now + WAIT_MAX), true);
            }
        }
        let over = self.by_item.iter().filter(|(_, turn)| turn.until <= now).map(|(&item, _)| item);
        released.extend(Vec::from_iter(over).into_iter().flat_map(|it| self.end(it)));
        self.due = self.by_item.values().map(|turn| turn.until).min().unwrap_or(Time::NEVER);
        released
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(&mut self, context: &mut Context) {
        let Self { by_item, .. } = take(self);
        for request in by_item.into_values().flat_map(|turn| turn.waiting) {
            context.refuse(request.requester, Refusal::NotLeader);
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::guard::{Basis, PlacedSwap, Swap};

    use super::*;

    fn requester(connection: u64) -> Requester {
        Requester { connection: ConnectionId(connection), id: RequestId(1), writer: None }
    }

    /// Whether it goes on at once, and how many it releases.
    fn enter(turns: &mut Turns, now: Time, connection: u64, edit: Edit) -> (bool, usize) {
        let writes = vec![Write { key: "k".into(), proof: None, edit }];
        let request = Admitted::new(now, requester(connection), writes, vec![KeyHash::of(b"k")]);
        let mut released = VecDeque::new();
        (turns.enter(now, request, &mut released).is_some(), released.len())
    }

    fn script(changes: bool) -> Edit {
        let swap = Swap { expected: None, replacement: None, lifetime_millis: None };
        Edit::PlacedSwap(PlacedSwap { swap: changes.then_some(swap), basis: Basis::Bytes }.into())
    }

    /// A slow script's turn has run out, and one that only reads the time waits for it.
    fn lingering() -> (Turns, Time) {
        let (mut turns, start) = (Turns::default(), Time::default());
        assert_eq!(enter(&mut turns, start, 1, script(true)), (true, 0));
        turns.handle_outcomes(start, requester(1), &[Outcome::Ran(Vec::new())]);
        assert_eq!(enter(&mut turns, start, 2, script(false)), (false, 0));
        let later = start + 4 * RETRY_WAIT;
        assert!(turns.end_overdue(later).is_empty());
        (turns, later)
    }

    #[test]
    fn scripts_that_only_read_the_time_wait_for_a_slow_one_that_writes() {
        let (mut turns, now) = lingering();
        assert_eq!(enter(&mut turns, now, 3, script(false)), (false, 0));
        assert_eq!(enter(&mut turns, now, 1, script(true)), (true, 2));
    }

    #[test]
    fn but_not_for_ever_and_no_write_does() {
        assert_eq!(lingering().0.end_overdue(Time::default() + WAIT_MAX).len(), 1);
        let (mut turns, now) = lingering();
        assert_eq!(enter(&mut turns, now, 3, Edit::Watch), (true, 0));
    }

    /// It may have changed nothing, as when a client polls for a lock.
    #[test]
    fn a_write_that_waited_goes_on_without_the_readers() {
        let (mut turns, start) = (Turns::default(), Time::default());
        assert_eq!(enter(&mut turns, start, 1, script(true)), (true, 0));
        turns.handle_outcomes(start, requester(1), &[Outcome::Ran(Vec::new())]);
        assert_eq!(enter(&mut turns, start, 2, script(false)), (false, 0));
        assert_eq!(enter(&mut turns, start, 3, Edit::Watch), (false, 0));
        let released = turns.end_overdue(start + RETRY_WAIT);
        assert!(matches!(&released[..], [write] if !write.only_shows_time()));
        assert_eq!(enter(&mut turns, start + RETRY_WAIT, 1, script(true)), (true, 1));
    }

    #[test]
    fn readers_wait_until_the_first_of_several_slow_writers_tries_again() {
        let (mut turns, now) = lingering();
        // The reader is released behind the second writer, and waits for that one's turn.
        assert_eq!(enter(&mut turns, now, 3, script(true)), (true, 1));
        assert_eq!(enter(&mut turns, now, 2, script(false)), (false, 0));
        turns.handle_outcomes(now, requester(3), &[Outcome::Ran(Vec::new())]);
        assert_eq!(enter(&mut turns, now, 1, script(true)), (false, 0));
        assert_eq!(turns.end_overdue(now + RETRY_WAIT).len(), 1);
        assert_eq!(enter(&mut turns, now + RETRY_WAIT, 1, script(true)), (true, 1));
        assert!(turns.by_item.is_empty());
    }
}
