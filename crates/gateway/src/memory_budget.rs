//! One budget for what all connections hold: unfinished commands, values fetched, and unsent replies.
//! Small [work](crate::work) is charged here too, when its pool is full.
//!
//! A connection's *share* is the budget divided by the number of connections. There are four
//! rules.
//!
//! - Well before the budget is reached, connections stop reading ahead, and begin no chunk while a
//!   reply is unsent. So commands can't take the room that their own values need, and values that
//!   have been fetched nearly always fit.
//! - Values are kept only if they fit: within three quarters of the budget, or within all of it for
//!   a connection that is within its share. Otherwise they are dropped, and the read waits for room
//!   or is refused.
//! - Commands can't be refused unread, so while the total is over the budget, a connection that
//!   grows beyond its share is closed. So the total stays under twice the budget.
//! - While a read waits for room, a connection that has over half its share and is stalled is closed.
//!
//! Slow pipelines may *borrow* a quarter of the budget, to be read further ahead. The first rule ignores
//! that, or a few of them would keep everybody else from sending.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// How often a read that waits for room looks for it. Guessed.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// This much is never refused, so small reads work whatever others do. Guessed.
const GUARANTEED_BYTES: usize = 16 << 10;
/// Derived: twenty times the buffers that an idle connection may keep for its next commands.
const CROWDED_SHARE_BYTES: usize = 1 << 20;

/// What all connections hold.
#[derive(Debug)]
pub struct Memory {
    budget_bytes: usize,
    held_bytes: AtomicUsize,
    /// The part of that which is borrowed.
    borrowed_bytes: AtomicUsize,
    holders: AtomicUsize,
    /// Reads that are waiting for room.
    waiters: AtomicUsize,
}

/// What one connection holds. Dropping it gives that back.
#[derive(Debug)]
pub struct Reservation<'a> {
    memory: &'a Memory,
    /// Only one task uses it, but several of that task's queries do at once.
    bytes: AtomicUsize,
    borrowed_bytes: AtomicUsize,
    is_overdrawn: AtomicBool,
}

/// Counts as a waiter until it is dropped.
struct Waiter<'a>(&'a Memory);

impl Memory {
    pub fn new(budget_bytes: usize) -> Self {
        let [held_bytes, borrowed_bytes, holders, waiters] = Default::default();
        Self { budget_bytes, held_bytes, borrowed_bytes, holders, waiters }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub fn holders(&self) -> usize {
        self.holders.load(Relaxed)
    }

    /// Whether some read is waiting for room.
    pub fn is_short(&self) -> bool {
        self.waiters.load(Relaxed) > 0
    }

    /// Whether connections should hold as few replies as they can.
    pub fn is_tight(&self) -> bool {
        self.would_be_tight(0)
    }

    /// The same, if they held `more_bytes`.
    pub fn would_be_tight(&self, more_bytes: usize) -> bool {
        self.is_short() || self.unborrowed_bytes() + more_bytes > self.budget_bytes / 2
    }

    /// Whether there are so many connections that idle ones should keep no buffers.
    pub fn is_crowded(&self) -> bool {
        self.holders().saturating_mul(CROWDED_SHARE_BYTES) > self.budget_bytes
    }

    /// Whether more replies may pile up for a client that reads none until it has sent everything.
    pub fn has_spare_room(&self) -> bool {
        !self.is_short() && self.held_bytes() < self.unreserved_bytes() - self.budget_bytes / 16
    }

    /// What a connection may hold of commands that aren't needed yet, before parsing and again
    /// after. A buffer may be twice as large as its contents, so all these come to under a half of
    /// the budget.
    pub fn read_ahead_bytes(&self) -> usize {
        let is_plentiful = self.unborrowed_bytes() <= self.budget_bytes / 4;
        if is_plentiful { usize::MAX } else { self.budget_bytes / self.holders().max(1) / 8 }
    }

    pub fn join(&self) -> Reservation<'_> {
        self.holders.fetch_add(1, Relaxed);
        let [bytes, borrowed_bytes] = Default::default();
        Reservation { memory: self, bytes, borrowed_bytes, is_overdrawn: false.into() }
    }

    fn unborrowed_bytes(&self) -> usize {
        self.held_bytes().saturating_sub(self.borrowed_bytes.load(Relaxed))
    }

    fn is_within_share(&self, bytes: usize) -> bool {
        bytes <= self.budget_bytes / self.holders()
    }

    fn unreserved_bytes(&self) -> usize {
        self.budget_bytes / 4 * 3
    }
}

impl Reservation<'_> {
    /// Records what the connection now holds, and says whether it may.
    pub fn set(&self, bytes: usize) -> bool {
        let memory = self.memory;
        let before = self.bytes.swap(bytes, Relaxed);
        if bytes != before {
            memory.held_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
        bytes <= before
            || memory.held_bytes() <= memory.budget_bytes
            || memory.is_within_share(bytes)
    }

    /// Counts at least `bytes` of what it holds, or is about to hold, as borrowed, if there is room for that.
    pub fn try_borrow(&self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.borrowed_bytes.load(Relaxed));
        let add = |total| Some(total + more).filter(|&it| it <= self.memory.budget_bytes / 4);
        let fits = self.memory.borrowed_bytes.fetch_update(Relaxed, Relaxed, add).is_ok();
        if fits {
            self.borrowed_bytes.fetch_add(more, Relaxed);
        }
        fits
    }

    /// Counts at most `bytes` as borrowed.
    pub fn repay_down_to(&self, bytes: usize) {
        if let Some(less @ 1..) = self.borrowed_bytes.load(Relaxed).checked_sub(bytes) {
            self.borrowed_bytes.store(bytes, Relaxed);
            self.memory.borrowed_bytes.fetch_sub(less, Relaxed);
        }
    }

    /// Records it only if it is within the connection's share, however much the others hold.
    pub fn try_share(&self, bytes: usize) -> bool {
        self.memory.is_within_share(bytes) && self.set(bytes)
    }

    /// Records the results of writes, which can't be refused. If they don't fit, it is *overdrawn*.
    pub fn force(&self, bytes: usize) {
        self.is_overdrawn.fetch_or(!self.set(bytes), Relaxed);
    }

    /// Whether it has been overdrawn since this was last asked.
    pub fn take_overdrawn(&self) -> bool {
        self.is_overdrawn.swap(false, Relaxed)
    }

    /// Whether this much is at most half its share.
    pub fn is_modest(&self, bytes: usize) -> bool {
        self.memory.is_within_share(2 * bytes)
    }

    /// Raises what the connection holds to `bytes`, if there is room for values.
    pub fn try_raise_to(&self, bytes: usize) -> bool {
        let memory = self.memory;
        let Some(more @ 1..) = bytes.checked_sub(self.bytes.load(Relaxed)) else { return true };
        let total_bytes = memory.held_bytes.fetch_add(more, Relaxed) + more;
        let fits = total_bytes <= memory.unreserved_bytes()
            || total_bytes <= memory.budget_bytes && memory.is_within_share(bytes)
            || bytes <= GUARANTEED_BYTES;
        if fits {
            self.bytes.store(bytes, Relaxed);
        } else {
            memory.held_bytes.fetch_sub(more, Relaxed);
        }
        fits
    }

    /// The same, but it waits for room until `deadline`, unless there could never be enough.
    pub async fn raise_to(&self, bytes: usize, deadline: Instant) -> bool {
        self.memory.waiters.fetch_add(1, Relaxed);
        let _waiter = Waiter(self.memory);
        while !self.try_raise_to(bytes) {
            if bytes > self.memory.unreserved_bytes() || Instant::now() >= deadline {
                return false;
            }
            sleep(POLL_INTERVAL).await;
        }
        true
    }

    /// Whether it holds over half its share while others wait for room. In a shortage, at least one
    /// connection does.
    pub fn keeps_others_waiting(&self) -> bool {
        self.memory.is_short() && !self.is_modest(self.bytes.load(Relaxed))
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.set(0);
        self.repay_down_to(0);
        self.memory.holders.fetch_sub(1, Relaxed);
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiters.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn over_the_budget_only_the_greedy_are_refused() {
        let memory = Memory::new(100);
        let (greedy, small) = (memory.join(), memory.join());
        assert!(greedy.set(90));
        assert!(small.set(50));
        assert!(!greedy.set(91));
        drop(greedy);
        assert!(small.set(100));
        assert_eq!(memory.held_bytes(), 100);
    }

    #[test]
    fn a_quarter_can_be_borrowed_and_keeps_nobody_from_reading_ahead() {
        let memory = Memory::new(100);
        let [slow, late, usual] = [(); 3].map(|()| memory.join());
        assert!(slow.try_borrow(25) && slow.set(30) && usual.set(20));
        assert!(!late.try_borrow(1));
        assert_eq!(memory.read_ahead_bytes(), usize::MAX);
        slow.repay_down_to(24);
        assert!(memory.read_ahead_bytes() < 100);
        drop(slow);
        assert!(late.try_borrow(25));
    }

    #[test]
    fn the_last_quarter_is_kept_for_the_values_of_connections_within_their_share() {
        let memory = Memory::new(100 << 20);
        let [greedy, small, late, _idle] = [(); 4].map(|()| memory.join());
        assert!(!greedy.try_raise_to(76 << 20));
        assert!(greedy.try_raise_to(75 << 20));
        assert!(small.try_raise_to(25 << 20));
        assert!(!late.try_raise_to(1 << 20));
        assert!(late.try_raise_to(GUARANTEED_BYTES));
    }
}
