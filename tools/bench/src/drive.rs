//! One client's work: when it sends each step, and how it loads its share of the catalogue.
//!
//! Open-loop clients take steps in turn, on one shared schedule. Closed-loop clients draw the next
//! step from a shared counter. Either way the trace is played in order, so its drift is real.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use huddle_workload::Item;
use tokio::sync::Notify;
use tokio::time::{timeout, timeout_at};

use crate::Script;
use crate::checker::Checker;
use crate::tally::{PATIENCE, Tally};
use crate::target::Connection;
use crate::timer::Timer;
use crate::work::{Books, Progress, Query, Writes};

/// For each client. Open-loop work beyond this isn't sent, and so is an error.
const IN_FLIGHT_MAX: usize = 4096;
/// A closed-loop client waits once this many of its writes are unanswered, so they can't pile up.
const CLOSED_LOOP_WRITES_MAX: usize = 64;
/// A client that is behind its schedule looks for replies after this many sends.
const BURST_STEPS_MAX: u32 = 4;
const BACKLOG_PATIENCE: Duration = Duration::from_secs(20);
const LOAD_BATCH_BYTES: usize = 256 << 10;
const LOAD_BATCH_ITEMS_MAX: usize = 1024;
const LOAD_BATCHES_IN_FLIGHT: usize = 2;
const LOAD_PATIENCE: Duration = Duration::from_secs(30);
/// For each client. Its remaining reads then count as failed.
const READ_BACK_FAILURES_MAX: u64 = 10;

/// When queries are sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// This many a second from all clients together, evenly spaced, whatever the answers do.
    Open(f64),
    /// Each client sends its next as soon as its last is answered.
    Closed,
}

/// A part of a phase. As text: `START+LENGTH`, in whole seconds from the start of the warm-up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    start: Duration,
    length: Duration,
}

impl FromStr for Interval {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let seconds = |text: &str| Some(Duration::from_secs(text.parse::<u32>().ok()?.into()));
        let parts =
            text.split_once('+').and_then(|(start, length)| seconds(start).zip(seconds(length)));
        let (start, length) = parts.ok_or("expected START+LENGTH, in whole seconds")?;
        Ok(Self { start, length })
    }
}

/// One unbroken stretch of load.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    /// When queries are sent.
    pub pace: Pace,
    /// An open loop's rate rises evenly from nothing during this time.
    pub ramp: Duration,
    /// An open loop's rate is doubled during this time.
    pub surge: Interval,
    /// The first part, which only the timeline shows.
    pub warmup: Duration,
    /// The rest.
    pub measured: Duration,
    /// An open-loop phase ends early once it is certain that its p99 will be over this.
    pub p99_limit: Option<Duration>,
}

impl Phase {
    /// A phase that is measured from start to end.
    pub fn new(pace: Pace, measured: Duration) -> Self {
        let (ramp, warmup) = (Duration::ZERO, Duration::ZERO);
        Self { pace, ramp, surge: Interval::default(), warmup, measured, p99_limit: None }
    }

    pub(crate) fn length(&self) -> Duration {
        self.warmup + self.measured
    }

    /// When an open loop's step is due. The ramp holds half as many steps as the full rate would.
    pub(crate) fn due(&self, rate: f64, step: u64) -> Duration {
        let (ramp, at_full_rate) = (self.ramp.as_secs_f64(), step as f64 / rate);
        let without_surge = Duration::from_secs_f64(if at_full_rate < ramp / 2.0 {
            (2.0 * at_full_rate * ramp).sqrt()
        } else {
            at_full_rate + ramp / 2.0
        });
        without_surge - (without_surge.saturating_sub(self.surge.start) / 2).min(self.surge.length)
    }

    /// The steps of an open loop that are due during `interval`.
    pub(crate) fn steps_in(&self, rate: f64, interval: Interval) -> Range<usize> {
        let steps_before = |time| (0..).take_while(|&step| self.due(rate, step) < time).count();
        steps_before(interval.start)..steps_before(interval.start + interval.length)
    }
}

/// A phase, as all clients are to play it.
#[derive(Clone)]
pub struct Cue {
    pub phase: Phase,
    pub start: Instant,
    pub first_step: u64,
    pub progress: Arc<Progress>,
}

/// One client.
pub struct Driver {
    pub index: usize,
    pub client_count: usize,
    pub script: Arc<Script>,
    pub checker: Arc<Checker>,
    pub connection: Connection,
    pub timer: Timer,
}

impl Driver {
    pub async fn play(&self, cue: &Cue) -> Tally {
        let books = self.open_books(cue);
        let deadline = cue.start + cue.phase.length() + PATIENCE;
        self.timer.sleep_until(cue.start).await;
        match cue.phase.pace {
            Pace::Open(rate) => self.play_open(cue, rate, &books).await,
            Pace::Closed => _ = timeout_at(deadline.into(), self.play_closed(cue, &books)).await,
        }
        _ = timeout_at(deadline.into(), books.until(Books::is_idle)).await;
        let tally = books.tally.borrow().clone();
        // What is left has been counted as failed, but its backlog would spoil the next phase too.
        _ = timeout(BACKLOG_PATIENCE, books.until(Books::is_idle)).await;
        tally
    }

    async fn play_open(&self, cue: &Cue, rate: f64, books: &Rc<Books>) {
        let late_max = cue.phase.p99_limit.map(|_| rate * cue.phase.measured.as_secs_f64() / 100.0);
        let mut burst = 0;
        for step in (self.index as u64..).step_by(self.client_count) {
            if late_max.is_some_and(|max| cue.progress.late.load(Ordering::Relaxed) as f64 > max) {
                return;
            }
            let due = cue.phase.due(rate, step);
            if due >= cue.phase.length() {
                return;
            }
            let now = cue.start.elapsed();
            if now < due {
                burst = 0;
                self.timer.sleep_until(cue.start + due).await;
            } else if burst == BURST_STEPS_MAX {
                burst = 0;
                tokio::task::yield_now().await;
            }
            burst += 1;
            cue.progress.steps.fetch_max(step + 1, Ordering::Relaxed);
            let may_send = now < cue.phase.length() + PATIENCE;
            self.take_step(books, cue.first_step + step, due, may_send);
        }
    }

    async fn play_closed(&self, cue: &Cue, books: &Rc<Books>) {
        while let Some(now) = Some(cue.start.elapsed()).filter(|&now| now < cue.phase.length()) {
            let step = cue.progress.steps.fetch_add(1, Ordering::Relaxed);
            self.take_step(books, cue.first_step + step, now, true);
            if books.queries_in_flight.get() == 0 {
                // It failed without being sent. Spinning would keep the link from reconnecting.
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let may_go_on = |books: &Books| {
                books.queries_in_flight.get() == 0
                    && books.writes_in_flight.get() < CLOSED_LOOP_WRITES_MAX
            };
            books.until(may_go_on).await;
        }
    }

    fn take_step(&self, books: &Rc<Books>, step: u64, due: Duration, may_send: bool) {
        books.tally.borrow_mut().update(due, |span| span.queries.due += 1);
        if may_send && books.queries_in_flight.get() < IN_FLIGHT_MAX {
            self.connection.read(Query::begin(books, due, self.script.query(step)));
        }
        for item in self.script.writes(step) {
            books.tally.borrow_mut().update(due, |span| span.writes.due += 1);
            if may_send && books.writes_in_flight.get() < IN_FLIGHT_MAX {
                self.connection.write(Writes::begin(books, due, &[item]));
            }
        }
    }

    /// Writes each item once. The checker knows which were saved.
    pub async fn load(&self, cue: &Cue, items: &[Item]) {
        let books = self.open_books(cue);
        let batch_items = LOAD_BATCH_BYTES / self.checker.value_bytes();
        for batch in items.chunks(batch_items.clamp(1, LOAD_BATCH_ITEMS_MAX)) {
            let has_room = |books: &Books| books.writes_in_flight.get() < LOAD_BATCHES_IN_FLIGHT;
            if timeout(LOAD_PATIENCE, books.until(has_room)).await.is_err() {
                return;
            }
            self.connection.write(Writes::begin(&books, Duration::ZERO, batch));
            cue.progress.steps.fetch_add(batch.len() as u64, Ordering::Relaxed);
        }
        _ = timeout(LOAD_PATIENCE, books.until(Books::is_idle)).await;
    }

    /// Reads each item, a few at a time. A read that fails is tried again, until too many have.
    pub async fn read_back(&self, cue: &Cue, items: &[Item]) -> Tally {
        let (books, batches) = (self.open_books(cue), Vec::from_iter(items.chunks(100)));
        let due = batches.len() as u64;
        books.tally.borrow_mut().update(Duration::ZERO, |span| span.queries.due += due);
        for tries in 0.. {
            let answered = books.tally.borrow().measured.queries.answered();
            if answered == due || tries - answered > READ_BACK_FAILURES_MAX || !books.is_idle() {
                break;
            }
            self.connection.read(Query::begin(&books, Duration::ZERO, batches[answered as usize]));
            _ = timeout(BACKLOG_PATIENCE, books.until(Books::is_idle)).await;
        }
        books.tally.borrow().clone()
    }

    fn open_books(&self, cue: &Cue) -> Rc<Books> {
        Rc::new(Books {
            checker: Arc::clone(&self.checker),
            progress: Arc::clone(&cue.progress),
            start: cue.start,
            late_after: cue.phase.p99_limit.unwrap_or(Duration::MAX),
            tally: RefCell::new(Tally::new(cue.phase.warmup)),
            queries_in_flight: Cell::new(0),
            writes_in_flight: Cell::new(0),
            work_ended: Notify::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ramp_holds_half_the_steps_and_a_surge_twice_as_many() {
        let (ramp, surge) = (Duration::from_secs(4), "6+2".parse().unwrap());
        let phase = Phase { ramp, surge, ..Phase::new(Pace::Open(8.0), Duration::from_secs(10)) };
        let steps =
            ["0+4", "4+2", "6+2", "8+2"].map(|text| phase.steps_in(8.0, text.parse().unwrap()));
        assert_eq!(steps, [0..16, 16..32, 32..64, 64..80]);
    }
}
