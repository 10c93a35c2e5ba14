//! Queries and writes in flight. A target fills them in and drops them, and dropping counts them.
//!
//! So no path through a target can lose one: a query is a success only if every value was shown to
//! the checker and passed, and writes only if every one was confirmed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use huddle_workload::Item;
use tokio::sync::Notify;

use crate::checker::{Checker, Draft, Expected, Flaw};
use crate::costs::Costs;
use crate::tally::Tally;

const ERRORS_SHOWN_MAX: u64 = 5;

/// What all clients add to while a phase runs.
#[derive(Default)]
pub struct Progress {
    /// Closed-loop clients draw their steps from this.
    pub steps: AtomicU64,
    pub answered: AtomicU64,
    pub fanout: AtomicU64,
    /// Queries that failed, or were over the phase's limit.
    pub late: AtomicU64,
    errors_shown: AtomicU64,
}

/// One client's books for one phase.
pub struct Books {
    pub checker: Arc<Checker>,
    pub progress: Arc<Progress>,
    pub start: Instant,
    pub late_after: Duration,
    pub tally: RefCell<Tally>,
    pub queries_in_flight: Cell<usize>,
    pub writes_in_flight: Cell<usize>,
    pub work_ended: Notify,
}

impl Books {
    /// Waits until enough work has ended for `is_done` to hold.
    pub async fn until(&self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            self.work_ended.notified().await;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queries_in_flight.get() + self.writes_in_flight.get() == 0
    }

    fn show_error(&self, work: &str, error: &str) {
        if self.progress.errors_shown.fetch_add(1, Ordering::Relaxed) < ERRORS_SHOWN_MAX {
            eprintln!("a {work} failed: {error:.200}");
        }
    }
}

/// A query in flight.
pub struct Query {
    books: Rc<Books>,
    due: Duration,
    /// A target may reorder these before it sends anything.
    pub expected: Vec<Expected>,
    pub fanout: Cell<u32>,
    /// Only for a target that has no meter.
    costs: Cell<Costs>,
    passed: Cell<usize>,
    is_wrong: Cell<bool>,
}

impl Query {
    pub fn begin(books: &Rc<Books>, due: Duration, items: &[Item]) -> Self {
        books.queries_in_flight.update(|count| count + 1);
        Self {
            books: Rc::clone(books),
            due,
            expected: items.iter().map(|&item| books.checker.expect(item)).collect(),
            fanout: Cell::new(0),
            costs: Cell::default(),
            passed: Cell::new(0),
            is_wrong: Cell::new(false),
        }
    }

    /// It sends one request to each of so many servers, and waits for no other.
    pub fn goes_to(&self, servers: u32) {
        self.fanout.set(servers);
        self.costs.set(Costs::of_plain_query(servers.into()));
    }

    pub fn check(&self, position: usize, value: Option<&[u8]>) {
        match self.books.checker.check(&self.expected[position], value) {
            Ok(()) => self.passed.update(|count| count + 1),
            Err(flaw) => self.reject(position, flaw),
        }
    }

    pub fn reject(&self, position: usize, flaw: Flaw) {
        if !self.is_wrong.replace(true) {
            self.books.checker.report(self.expected[position].key, flaw);
        }
    }

    /// For the bare socket alone, whose bytes mean nothing.
    pub fn pass_unchecked(&self) {
        self.passed.set(self.expected.len());
    }

    pub fn show_error(&self, error: &str) {
        self.books.show_error("query", error);
    }

    pub fn value_bytes(&self) -> usize {
        self.books.checker.value_bytes()
    }
}

impl Drop for Query {
    fn drop(&mut self) {
        let Books { progress, tally, .. } = &*self.books;
        let now = self.books.start.elapsed();
        let wait = now.saturating_sub(self.due);
        let is_right = self.passed.get() == self.expected.len() && !self.is_wrong.get();
        if is_right {
            let fanout = u64::from(self.fanout.get());
            let mut tally = tally.borrow_mut();
            tally.last_answer = now;
            tally.update(self.due, |span| {
                span.queries.record(wait);
                span.fanout += fanout;
                span.costs += self.costs.get();
                span.keys += self.expected.len() as u64;
            });
            progress.answered.fetch_add(1, Ordering::Relaxed);
            progress.fanout.fetch_add(fanout, Ordering::Relaxed);
        }
        if (!is_right || wait > self.books.late_after) && self.due >= tally.borrow().warmup {
            progress.late.fetch_add(1, Ordering::Relaxed);
        }
        self.books.queries_in_flight.update(|count| count - 1);
        self.books.work_ended.notify_one();
    }
}

/// Writes in flight that were sent together.
pub struct Writes {
    books: Rc<Books>,
    due: Duration,
    /// A target may reorder these before it sends anything.
    pub drafts: Vec<Draft>,
    confirmed: Cell<usize>,
}

impl Writes {
    pub fn begin(books: &Rc<Books>, due: Duration, items: &[Item]) -> Self {
        books.writes_in_flight.update(|count| count + 1);
        let drafts = books.checker.begin_writes(items);
        Self { books: Rc::clone(books), due, drafts, confirmed: Cell::new(0) }
    }

    pub fn checker(&self) -> &Checker {
        &self.books.checker
    }

    pub fn confirm(&self, count: usize) {
        self.confirmed.update(|confirmed| confirmed + count);
    }

    pub fn show_error(&self, error: &str) {
        self.books.show_error("write", error);
    }
}

impl Drop for Writes {
    fn drop(&mut self) {
        let saved = self.confirmed.get() == self.drafts.len();
        self.books.checker.end_writes(&self.drafts, saved);
        if saved {
            let wait = self.books.start.elapsed().saturating_sub(self.due);
            self.books.tally.borrow_mut().update(self.due, |span| span.writes.record(wait));
        }
        self.books.writes_in_flight.update(|count| count - 1);
        self.books.work_ended.notify_one();
    }
}
