//! One budget for all that connections hold: their buffers, and their batches with the replies of those.
//!
//! A connection's *share* is the budget divided by the number of connections.
//!
//! - A batch *reserves* its memory before it starts. If there is none, it waits in the order of arrival, and is
//!   refused once it is too old. Large batches may fill three quarters of the budget. Modest ones have a line of their
//!   own and may use the rest, so that large values stall nobody else.
//! - Well before the budget is reached, connections stop reading ahead, and begin no batch while a reply is unsent.
//! - A long word of a command waits for its memory as a batch does, and is left unread meanwhile.
//! - Other commands can't be refused unread, so while the total is over the budget, a connection that grows beyond its
//!   share is closed. So the total stays under twice the budget.
//! - While a batch waits, a connection that has over half its share and is stalled is closed.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout, timeout_at};

/// A reservation of this much is never refused, so small commands work whatever others do. Guessed.
const GUARANTEED_BYTES: usize = 16 << 10;
/// One part in this many of the budget is modest, however small a share is. Guessed: by default, a query of some
/// hundreds of keys with its values.
const MODEST_DIVISOR: usize = 256;
/// Derived: twenty times the buffers that an idle connection may keep for its next commands.
const CROWDED_SHARE_BYTES: usize = 1 << 20;
/// How often the first in a line asks those that run to make way. Guessed.
const ASK_INTERVAL: Duration = Duration::from_millis(50);

/// What all connections hold.
#[derive(Debug, Default)]
pub struct Budget {
    bytes: usize,
    held_bytes: AtomicUsize,
    holders: AtomicUsize,
    /// Those of large batches, and of modest ones.
    lines: [Line; 2],
    freed: Notify,
}

#[derive(Debug, Default)]
struct Line {
    /// The first holds it, and the others get it in turn.
    front: Mutex<()>,
    length: AtomicUsize,
}

/// What one connection holds. Dropping it gives that back.
#[derive(Debug)]
pub struct Holding<'a> {
    budget: &'a Budget,
    /// Only one task uses these, but several of that task's futures do at once.
    buffer_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
}

/// Counts in a line's length until it is dropped.
struct Place<'a>(&'a Line);

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// The most that one connection can be sure to get, once the others have given theirs back.
    pub fn holding_bytes_max(&self) -> usize {
        self.bytes / 3 * 2
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(SeqCst)
    }

    pub fn holders(&self) -> usize {
        self.holders.load(Relaxed)
    }

    /// Whether some batch is waiting for room.
    pub fn is_short(&self) -> bool {
        self.lines.iter().any(|line| line.length.load(SeqCst) > 0)
    }

    /// Whether connections should hold as few replies as they can.
    pub fn is_tight(&self) -> bool {
        !self.has_room(0, 2)
    }

    /// Whether nobody waits, and `more_bytes` would fill no more than one part in `divisor` of the budget.
    pub fn has_room(&self, more_bytes: usize, divisor: usize) -> bool {
        !self.is_short() && self.held_bytes() + more_bytes <= self.bytes / divisor
    }

    /// Whether there are so many connections that idle ones should keep no buffers.
    pub fn is_crowded(&self) -> bool {
        self.holders().saturating_mul(CROWDED_SHARE_BYTES) > self.bytes
    }

    /// Whether more replies may pile up for a client that reads none until it has sent everything.
    pub fn has_spare_room(&self) -> bool {
        !self.is_short() && self.held_bytes() < self.holding_bytes_max()
    }

    /// What a connection may hold of commands that aren't needed yet, before parsing and again
    /// after. A buffer may be twice as large as its contents, so all these come to under a half of
    /// the budget.
    pub fn read_ahead_bytes(&self) -> usize {
        if self.held_bytes() <= self.bytes / 8 * 3 { usize::MAX } else { self.share_bytes() / 8 }
    }

    pub fn join(&self) -> Holding<'_> {
        self.holders.fetch_add(1, Relaxed);
        Holding { budget: self, buffer_bytes: 0.into(), reserved_bytes: 0.into() }
    }

    fn share_bytes(&self) -> usize {
        self.bytes / self.holders().max(1)
    }

    fn is_modest(&self, bytes: usize) -> bool {
        bytes <= (self.share_bytes() / 4).max(self.bytes / MODEST_DIVISOR)
    }

    /// One connection has gone from `before` to `after`.
    fn change(&self, before: usize, after: usize) {
        if after != before {
            self.held_bytes.fetch_add(after.wrapping_sub(before), SeqCst);
        }
        if after < before && self.is_short() {
            self.freed.notify_waiters();
        }
    }
}

impl Holding<'_> {
    /// Records what its buffers hold now, and says whether they may.
    pub fn set(&self, buffer_bytes: usize) -> bool {
        self.replace(buffer_bytes, self.reserved_bytes.load(Relaxed))
    }

    /// The same, where they have grown into what was reserved.
    pub fn grow(&self, buffer_bytes: usize) -> bool {
        let grown_bytes = buffer_bytes.saturating_sub(self.buffer_bytes.load(Relaxed));
        self.replace(buffer_bytes, self.reserved_bytes.load(Relaxed).saturating_sub(grown_bytes))
    }

    /// The same, once its batch has ended and the replies are in those buffers.
    pub fn end_batch(&self, buffer_bytes: usize) -> bool {
        self.replace(buffer_bytes, 0)
    }

    /// An estimate, cut down to what it could ever be given.
    pub fn at_most(&self, bytes: usize) -> usize {
        bytes.min(self.budget.holding_bytes_max().saturating_sub(self.buffer_bytes.load(Relaxed)))
    }

    /// Reserves `bytes` for a batch that is to start, if there is room and it would pass nobody. Any more that was
    /// reserved for its commands is given back.
    pub fn try_reserve(&self, bytes: usize) -> bool {
        if bytes < self.reserved_bytes.load(Relaxed) {
            return self.replace(self.buffer_bytes.load(Relaxed), bytes);
        }
        (bytes <= GUARANTEED_BYTES || self.line(bytes).length.load(SeqCst) == 0)
            && self.try_raise(bytes)
    }

    /// Raises its reservation to `bytes`, if there is room.
    pub fn try_raise(&self, bytes: usize) -> bool {
        let budget = self.budget;
        let Some(more @ 1..) = bytes.checked_sub(self.reserved_bytes.load(Relaxed)) else {
            return true;
        };
        let total_max = match bytes {
            ..=GUARANTEED_BYTES => usize::MAX,
            _ if budget.is_modest(bytes) => budget.bytes,
            _ => budget.bytes / 4 * 3,
        };
        let add = |total: usize| total.checked_add(more).filter(|&total| total <= total_max);
        let fits = budget.held_bytes.fetch_update(SeqCst, SeqCst, add).is_ok();
        if fits {
            self.reserved_bytes.store(bytes, Relaxed);
        }
        fits
    }

    /// Waits for its turn and for room, until `deadline`. `make_way` asks the batches that run to end soon.
    pub async fn reserve(&self, bytes: usize, deadline: Instant, make_way: impl Fn()) -> bool {
        let line = self.line(bytes);
        line.length.fetch_add(1, SeqCst);
        let _place = Place(line);
        let wait = async {
            let _front = line.front.lock().await;
            loop {
                let freed = self.budget.freed.notified();
                if self.try_raise(bytes) {
                    return;
                } else if timeout(ASK_INTERVAL, freed).await.is_err() {
                    make_way();
                }
            }
        };
        timeout_at(deadline, wait).await.is_ok()
    }

    /// Whether it holds over half its share while others wait for room. In a shortage, at least one
    /// connection does.
    pub fn keeps_others_waiting(&self) -> bool {
        self.budget.is_short() && 2 * self.buffer_bytes.load(Relaxed) > self.budget.share_bytes()
    }

    fn line(&self, bytes: usize) -> &Line {
        &self.budget.lines[usize::from(self.budget.is_modest(bytes))]
    }

    fn replace(&self, buffer_bytes: usize, reserved_bytes: usize) -> bool {
        let before = self.buffer_bytes.swap(buffer_bytes, Relaxed)
            + self.reserved_bytes.swap(reserved_bytes, Relaxed);
        let (budget, after) = (self.budget, buffer_bytes + reserved_bytes);
        budget.change(before, after);
        after <= before || budget.held_bytes() <= budget.bytes || after <= budget.share_bytes()
    }
}

impl Drop for Holding<'_> {
    fn drop(&mut self) {
        self.end_batch(0);
        self.budget.holders.fetch_sub(1, Relaxed);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.length.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn over_the_budget_only_the_greedy_are_refused() {
        let budget = Budget::new(100);
        let (greedy, small) = (budget.join(), budget.join());
        assert!(greedy.set(90));
        assert!(small.set(50));
        assert!(!greedy.set(91));
        drop(greedy);
        assert!(small.set(100));
        assert_eq!(budget.held_bytes(), 100);
    }

    #[test]
    fn the_last_quarter_is_kept_for_modest_batches() {
        let budget = Budget::new(100 * MIB);
        let [greedy, large, modest, late] = [(); 4].map(|()| budget.join());
        assert!(!greedy.try_reserve(76 * MIB));
        assert!(greedy.try_reserve(75 * MIB) && !large.try_reserve(7 * MIB));
        assert!(modest.try_reserve(6 * MIB) && large.set(19 * MIB));
        assert!(!late.try_reserve(MIB) && late.try_reserve(GUARANTEED_BYTES));
    }

    #[tokio::test(start_paused = true)]
    async fn large_batches_start_in_the_order_of_arrival_and_hold_up_no_modest_one() {
        let budget = Budget::new(100 * MIB);
        let [running, first, second, modest] = [(); 4].map(|()| budget.join());
        let deadline = Instant::now() + Duration::from_secs(1);
        assert!(running.try_reserve(50 * MIB));
        let mut waiting = pin!(first.reserve(60 * MIB, deadline, || ()));
        assert_eq!(waiting.as_mut().now_or_never(), None);
        assert!(!second.try_reserve(20 * MIB), "it passed the first");
        assert!(modest.try_reserve(MIB));

        running.end_batch(0);
        assert_eq!(waiting.now_or_never(), Some(true));
        assert!(!second.reserve(20 * MIB, deadline, || ()).await);
        assert!(Instant::now() >= deadline && !budget.is_short());
    }
}
