//! Which cells a process's routers have asked, and which have answered, in an order that needs no clock.
//!
//! Each request is *stamped* with the latest [`Mark`] before it is sent. So an answer whose stamp is as
//! high as a mark was given after that mark was taken, whichever of the siblings asked.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use huddle_base::Time;
use huddle_copies::POISONED;
use huddle_wire::word::Word;
use huddle_wire::{CellId, ServerId};

use crate::signal::Signal;
use rustc_hash::FxHashMap;

/// A point in the order of a process's requests. The default is before all that are taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

/// A mark that only rises.
#[derive(Debug, Default)]
pub(crate) struct Highest(AtomicU64);

/// The stamps of the latest requests to one cell. Each is of two servers, or of one that makes a check.
#[derive(Debug, Default)]
pub(crate) struct Contact {
    pub asked: Highest,
    pub answered: Highest,
    servers: Mutex<Servers>,
}

#[derive(Debug, Default)]
struct Servers {
    asked_last: Option<(Mark, ServerId)>,
    /// The latest word that was checked, and then each server's latest of the others.
    words: [Heard; 4],
}

/// A server's word, and the request that it answers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heard {
    pub stamp: Mark,
    pub sent_at: Time,
    pub server: ServerId,
    pub word: Word,
}

#[derive(Default)]
pub(crate) struct Contacts {
    pub latest: Arc<Highest>,
    by_cell: Mutex<FxHashMap<CellId, Arc<Contact>>>,
    /// The routers that wait for their siblings' answers.
    listeners: Mutex<Vec<(Answers, Arc<Signal>)>>,
    listener_count: AtomicU64,
}

/// That a cell has answered from a mark on.
pub(crate) type Answers = (CellId, Mark);

impl Contact {
    pub fn note_asked(&self, server: ServerId, stamp: Mark, is_lone: bool) {
        if !is_lone {
            self.asked.raise(stamp);
            return;
        }
        let last = &mut self.servers.lock().expect(POISONED).asked_last;
        if let Some((other_stamp, _)) = last.filter(|it| it.1 != server) {
            self.asked.raise(stamp.min(other_stamp));
        }
        *last = Some((stamp, server)).max(*last);
    }

    /// The last server that has been asked from `mark` on.
    pub fn asked_since(&self, mark: Mark) -> Option<ServerId> {
        let (stamp, server) = self.servers.lock().expect(POISONED).asked_last?;
        (stamp >= mark).then_some(server)
    }

    /// Keeps a word. If it makes a pair, this gives the stamp and the time of the earlier request.
    pub fn note_word(&self, new: Heard) -> Option<(Mark, Time)> {
        let words = &mut self.servers.lock().expect(POISONED).words;
        let partners = words.iter().filter(|it| it.word.is_bound_to(&new.word));
        let pair = partners.map(|it| (it.stamp.min(new.stamp), it.sent_at.min(new.sent_at))).max();
        let places = if new.word.is_checked { &mut words[..1] } else { &mut words[1..] };
        let place = places.iter_mut().min_by_key(|it| (it.server != new.server, it.stamp));
        place.filter(|it| it.stamp <= new.stamp).into_iter().for_each(|it| *it = new);
        pair
    }

    /// Any word from `mark` on that is such a one.
    pub fn find_word(&self, mark: Mark, is_such: impl Fn(&Heard) -> bool) -> Option<Word> {
        let words = &self.servers.lock().expect(POISONED).words;
        words.iter().find(|it| it.stamp >= mark && is_such(it)).map(|it| it.word)
    }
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

    /// Says whether it rose.
    pub fn raise(&self, mark: Mark) -> bool {
        self.get() < mark && self.0.fetch_max(mark.0, SeqCst) < mark.0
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

    /// Has a router woken once, by the next of these. It must then look for those that came meanwhile.
    pub fn listen(&self, awaited: impl Iterator<Item = Answers>, signal: &Arc<Signal>) {
        let mut listeners = self.listeners.lock().expect(POISONED);
        listeners.retain(|(_, other)| !Arc::ptr_eq(other, signal));
        listeners.extend(awaited.map(|it| (it, Arc::clone(signal))));
        self.listener_count.store(listeners.len() as u64, SeqCst);
    }

    /// The router with `own` has had these.
    pub fn announce(&self, news: &[Answers], own: &Arc<Signal>) {
        if self.listener_count.load(SeqCst) == 0 {
            return;
        }
        let mut listeners = self.listeners.lock().expect(POISONED);
        let has_come = |(cell, mark): Answers| news.iter().any(|it| it.0 == cell && it.1 >= mark);
        let woken = Vec::from_iter(listeners.extract_if(.., |it| has_come(it.0)));
        self.listener_count.store(listeners.len() as u64, SeqCst);
        drop(listeners);
        woken.iter().filter(|it| !Arc::ptr_eq(&it.1, own)).for_each(|it| it.1.wake());
    }
}
