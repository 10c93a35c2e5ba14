//! One budget for the buffers of all connections.
//!
//! While the total is over the budget, a connection that holds more than an even share of it is
//! told to close. So the total stays under twice the budget, and modest clients are never harmed.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What all connections hold.
#[derive(Debug)]
pub struct Memory {
    budget_bytes: usize,
    held_bytes: AtomicUsize,
    holders: AtomicUsize,
}

/// What one connection holds. Dropping it gives that back.
#[derive(Debug)]
pub struct Holding<'a> {
    memory: &'a Memory,
    bytes: usize,
}

/// Room for a large answer, until it has joined its connection's replies.
#[derive(Debug)]
pub struct Loan<'a> {
    memory: &'a Memory,
    bytes: usize,
}

impl Memory {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, held_bytes: AtomicUsize::new(0), holders: AtomicUsize::new(0) }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub fn holders(&self) -> usize {
        self.holders.load(Relaxed)
    }

    /// Sets `bytes` aside for as long as the loan lives, if the budget has room.
    pub fn lend(&self, bytes: usize) -> Option<Loan<'_>> {
        let total_bytes = self.held_bytes.fetch_add(bytes, Relaxed) + bytes;
        Some(Loan { memory: self, bytes }).filter(|_| total_bytes <= self.budget_bytes)
    }

    pub fn join(&self) -> Holding<'_> {
        self.holders.fetch_add(1, Relaxed);
        Holding { memory: self, bytes: 0 }
    }
}

impl Holding<'_> {
    /// Records what the connection now holds, and says whether it may.
    pub fn set(&mut self, bytes: usize) -> bool {
        let Memory { budget_bytes, held_bytes, holders } = self.memory;
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes != before {
            held_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
        bytes <= before
            || held_bytes.load(Relaxed) <= *budget_bytes
            || bytes <= budget_bytes / holders.load(Relaxed)
    }
}

impl Drop for Holding<'_> {
    fn drop(&mut self) {
        self.set(0);
        self.memory.holders.fetch_sub(1, Relaxed);
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.memory.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn over_the_budget_only_the_greedy_are_refused() {
        let memory = Memory::new(100);
        let (mut greedy, mut modest) = (memory.join(), memory.join());
        assert!(greedy.set(90));
        assert!(modest.set(50));
        assert!(!greedy.set(91));
        drop(greedy);
        assert!(modest.set(100));
        assert_eq!(memory.held_bytes(), 100);
    }
}
