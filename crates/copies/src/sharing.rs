//! What lets the threads of one holder share its copies.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::task::Waker;

/// Why a lock is never found poisoned.
pub const POISONED: &str = "a sibling panicked, and may have left its change half made";

/// A readers-writer lock, on a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
pub struct Lock<T>(RwLock<T>);

impl<T> Lock<T> {
    /// Guards `value`.
    pub fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    /// Waits for any writer.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().expect(POISONED)
    }

    /// Waits for everybody else.
    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().expect(POISONED)
    }
}

/// How one router asks another to advance.
#[derive(Default)]
pub struct Signal {
    waker: OnceLock<Waker>,
    is_raised: AtomicBool,
}

impl Signal {
    /// Says how the router is woken. Only the first call counts.
    pub fn set_waker(&self, waker: &Waker) {
        self.waker.get_or_init(|| waker.clone());
    }

    /// Wakes the router.
    pub fn wake(&self) {
        self.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }

    /// Wakes the router, and has it look at all its unfinished operations.
    pub fn raise(&self) {
        self.is_raised.store(true, SeqCst);
        self.wake();
    }

    /// Says whether it was raised.
    pub fn lower(&self) -> bool {
        self.is_raised.load(Relaxed) && self.is_raised.swap(false, SeqCst)
    }
}
