//! Models of five services. [`Mix`] says what each is.
//!
//! Unlike the reference workloads, these are made of sessions: a user arrives, makes some queries a
//! few seconds apart, and may return later. Only `storefront` was used to develop the policy.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::draw::{Ranking, add_once, log_normal};
use crate::{Item, Mix, Operation, Workload};

const WRITE_ODDS: f64 = 0.1;

/// One user's run of queries. Times are counted in queries of the whole trace.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Session {
    due: usize,
    /// Who or what it is about: the service says which items that stands for.
    subject: usize,
    queries_left: usize,
    mean_gap: usize,
}

pub fn generate<E>(
    workload: &Workload,
    mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut service = Service::new(workload);
    let (mut sessions, mut query) = (BinaryHeap::<Reverse<Session>>::new(), Vec::new());
    for now in 0..workload.query_count() {
        // New sessions fill the time that the running ones leave.
        let is_due = sessions.peek().is_some_and(|Reverse(next)| next.due <= now);
        let due = if is_due { sessions.pop() } else { None };
        let mut session = due.map_or_else(|| service.arrive(now), |Reverse(session)| session);
        query.clear();
        service.read(now, &mut session, &mut query);
        sink(Operation::Query(&query))?;
        if service.rng.random_bool(WRITE_ODDS) {
            sink(Operation::Write(query[service.rng.random_range(0..query.len())]))?;
        }
        session.queries_left -= 1;
        if session.queries_left > 0 {
            let gaps = -(1.0 - service.rng.random::<f64>()).ln();
            session.due = now + 1 + (gaps * session.mean_gap as f64) as usize;
            sessions.push(Reverse(session));
        }
    }
    Ok(())
}

struct Service {
    workload: Workload,
    rng: Xoshiro256PlusPlus,
    subjects: usize,
    ranking: Ranking,
}

impl Service {
    fn new(workload: &Workload) -> Self {
        let (subjects, exponent) = match workload.mix {
            Mix::Storefront => (3_000, 0.7),
            Mix::Feed => (20_000, 0.8),
            Mix::Tiles => (300, 1.0),
            Mix::Dashboards => (8_000, 0.9),
            _ => (1_500, 0.8),
        };
        let subjects = workload.scaled(subjects);
        let rng = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        Self { workload: *workload, rng, subjects, ranking: Ranking::new(subjects, exponent, 10) }
    }

    fn arrive(&mut self, now: usize) -> Session {
        let (popular, rng) = (self.ranking.draw(&mut self.rng), &mut self.rng);
        let never_seen = self.subjects + now;
        // The subject, the median and spread of the number of queries, and the seconds between them.
        let (subject, median, spread, seconds): (_, f64, _, _) = match self.workload.mix {
            Mix::Storefront if rng.random_bool(0.02) => (never_seen, 25.0, 0.4, 1.0),
            Mix::Storefront => (popular, 1.0, 0.0, 0.0),
            Mix::Feed => (popular, 6.0, 1.0, 8.0),
            Mix::Tiles => (self.near_town(popular), 12.0, 0.9, 1.5),
            Mix::Dashboards if rng.random_bool(0.5) => (never_seen, 3.0, 0.7, 4.0),
            Mix::Dashboards => (popular, 15.0, 1.6, 10.0),
            _ => (popular, 2.0, 0.8, 5.0),
        };
        let queries_left = log_normal(median.ln(), spread, &mut self.rng).round().max(1.0) as usize;
        let mean_gap = (seconds * self.workload.queries_per_hour() as f64 / 3600.0) as usize;
        Session { due: now, subject, queries_left, mean_gap }
    }

    fn read(&mut self, now: usize, session: &mut Session, query: &mut Vec<Item>) {
        let subject = session.subject;
        let size = 20 + self.fixed(subject, usize::MAX) as usize % 100;
        match self.workload.mix {
            Mix::Storefront => self.add_list(subject, 0..size, 0.9, query),
            Mix::Dashboards => self.add_list(subject, 0..size, 1.0, query),
            Mix::Feed => self.read_friends(subject, size, query),
            Mix::Tiles => self.read_view(session, query),
            _ => {
                // A segment's candidates are replaced one by one, all of them within two hours.
                let oldest = now * size / self.workload.queries_per_hour();
                self.add_list(subject, oldest..oldest + 2 * size, 0.35, query);
                let trending = self.ranking.draw(&mut self.rng) % 20;
                self.add_list(self.subjects + trending, 0..20, 0.2, query);
            }
        }
        if query.is_empty() {
            query.push(self.fixed(subject, 0));
        }
    }

    /// Four friends in five are from the user's own community, of 20 users who share 400 friends.
    fn read_friends(&mut self, user: usize, friends: usize, query: &mut Vec<Item>) {
        let community = self.subjects + user % self.subjects.div_ceil(20);
        for friend in 0..friends {
            let anyone = self.fixed(user, friend);
            let local = self.fixed(community, anyone as usize % 400);
            add_once(query, if friend % 5 == 4 { anyone } else { local });
        }
    }

    /// A view of 8 by 6 tiles, which then pans by a tile or two.
    fn read_view(&mut self, session: &mut Session, query: &mut Vec<Item>) {
        let (tiles, width) = (self.workload.item_count() as usize, self.map_width());
        for (row, column) in (0..6).flat_map(|row| (0..8).map(move |column| (row, column))) {
            add_once(query, ((session.subject + row * width + column) % tiles) as Item);
        }
        let pan = self.rng.random_range(0..3) * width + self.rng.random_range(0..5);
        session.subject = (session.subject + tiles + pan - width - 2) % tiles;
    }

    fn near_town(&mut self, town: usize) -> usize {
        let [rows, columns] = [(); 2].map(|()| self.rng.random_range(0..12));
        self.fixed(town, 0) as usize + rows * self.map_width() + columns
    }

    fn map_width(&self) -> usize {
        self.workload.item_count().isqrt() as usize
    }

    /// Adds these places of a subject's list, each at the given odds.
    fn add_list(
        &mut self,
        subject: usize,
        places: std::ops::Range<usize>,
        odds: f64,
        query: &mut Vec<Item>,
    ) {
        for place in places {
            if self.rng.random_bool(odds) {
                add_once(query, self.fixed(subject, place));
            }
        }
    }

    /// The item at one place of a subject's endless list. It is the same whenever it is asked for.
    fn fixed(&self, subject: usize, place: usize) -> Item {
        let words = [self.workload.seed, subject as u64, place as u64].map(u64::to_le_bytes);
        let hash = huddle_wire::KeyHash::of(words.as_flattened());
        (hash.0 % u64::from(self.workload.item_count())) as Item
    }
}
