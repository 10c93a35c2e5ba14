//! What lets the threads of one holder share its copies.

use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Why a lock is never found poisoned.
pub const POISONED: &str = "another thread panicked, and may have left its change half made";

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
