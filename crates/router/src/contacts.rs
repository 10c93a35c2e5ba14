//! Which cells a process's routers have asked, and which have answered, in an order that needs no clock.
//!
//! Each request is *stamped* with the latest [`Mark`] before it is sent. So an answer whose stamp is as
//! high as a mark was given after that mark was taken, whichever of the siblings asked.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use huddle_copies::{POISONED, Signal};
use huddle_wire::CellId;
use rustc_hash::FxHashMap;

/// A point in the order of a process's requests. The default is before all that are taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

/// A mark that only rises.
#[derive(Debug, Default)]
pub(crate) struct Highest(AtomicU64);

/// The stamps of the latest requests to one cell.
#[derive(Debug, Default)]
pub(crate) struct Contact {
    pub asked: Highest,
    pub pinged: Highest,
    /// Only answers count for which a peer has vouched.
    pub answered: Highest,
}

#[derive(Default)]
pub(crate) struct Contacts {
    pub latest: Arc<Highest>,
    by_cell: Mutex<FxHashMap<CellId, Arc<Contact>>>,
    /// The routers that wait for their siblings' answers, each for those from some mark on.
    listeners: Mutex<Vec<(Mark, Arc<Signal>)>>,
    listener_count: AtomicU64,
}

impl Mark {
    /// How many were taken after `earlier`, up to this one.
    pub fn count_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Highest {
    pub fn get(&self) -> Mark {
        Mark(self.0.load(SeqCst))
    }

    pub fn raise(&self, mark: Mark) {
        if self.get() < mark {
            self.0.fetch_max(mark.0, SeqCst);
        }
    }
}

impl Contacts {
    /// No request so far has so high a stamp, and every later one will.
    pub fn mark(&self) -> Mark {
        Mark(self.latest.0.fetch_add(1, SeqCst) + 1)
    }

    pub fn of(&self, cell: CellId) -> Arc<Contact> {
        Arc::clone(self.by_cell.lock().expect(POISONED).entry(cell).or_default())
    }

    /// Has a router woken once, by the next answer from `mark` on. It must then look for those that came meanwhile.
    pub fn listen(&self, mark: Mark, signal: &Arc<Signal>) {
        let mut listeners = self.listeners.lock().expect(POISONED);
        listeners.retain(|(_, other)| !Arc::ptr_eq(other, signal));
        listeners.push((mark, Arc::clone(signal)));
        self.listener_count.store(listeners.len() as u64, SeqCst);
    }

    /// The router with `own` has had answers, of which the latest had this stamp.
    pub fn announce(&self, stamp: Mark, own: &Arc<Signal>) {
        if self.listener_count.load(SeqCst) == 0 {
            return;
        }
        let mut listeners = self.listeners.lock().expect(POISONED);
        let woken = Vec::from_iter(listeners.extract_if(.., |(mark, _)| *mark <= stamp));
        self.listener_count.store(listeners.len() as u64, SeqCst);
        drop(listeners);
        woken.iter().filter(|it| !Arc::ptr_eq(&it.1, own)).for_each(|it| it.1.wake());
    }
}
