//! How one router asks another of its process to advance.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::Waker;

#[derive(Default)]
pub(crate) struct Signal {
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
