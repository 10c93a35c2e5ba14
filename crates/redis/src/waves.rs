//! Sending the queries of a long run of reads, some at a time.
//!
//! Each stays a query of its own, so that placement learns from it. But a router would refuse some of very many at
//! once, and very large ones would find no room. Once they can't be one snapshot, or have been slow, the rest aren't
//! sent: their connection then asks for all as one medley.

use std::iter::Peekable;
use std::vec;

use huddle_base::Time;
use huddle_router::Dating;

use crate::batch::{Answered, Asked, Refusal};

/// A batch has about this many waves at most. Derived: the longest run, in parts of the usual size.
const WAVES_MAX: usize = 16;
/// No wave begins after one part in this many of the batch's time. Guessed: the rest is for the medley.
const TIME_DIVISOR: u32 = 8;

/// The queries of one batch, and their answers so far.
pub struct Waves {
    unsent: Peekable<vec::IntoIter<Asked>>,
    answers: Vec<Answered>,
    keys_at_once: usize,
    last_start: Time,
}

impl Waves {
    /// `keys_at_once` and `ends_by` are the batch's.
    pub fn new(now: Time, queries: Vec<Asked>, keys_at_once: usize, ends_by: Time) -> Self {
        let keys: usize = queries.iter().map(|it| it.keys().count()).sum();
        Self {
            answers: Vec::with_capacity(queries.len()),
            unsent: queries.into_iter().peekable(),
            keys_at_once: keys_at_once.max(keys / WAVES_MAX),
            last_start: now + (ends_by.max(now) - now) / TIME_DIVISOR,
        }
    }

    /// The queries to send side by side. The last wave's answers must have been [taken](Self::take).
    pub fn next(&mut self, now: Time) -> Option<Vec<Asked>> {
        self.unsent.peek()?;
        if !self.answers.is_empty() && (now > self.last_start || !are_one_snapshot(&self.answers)) {
            return None;
        }
        let (mut wave, mut keys) = (Vec::new(), 0);
        while let Some(asked) = self.unsent.next_if(|asked| {
            keys += asked.keys().count();
            wave.is_empty() || keys <= self.keys_at_once
        }) {
            wave.push(asked);
        }
        Some(wave)
    }

    /// Takes the answers to a wave.
    pub fn take(&mut self, answers: impl Iterator<Item = Answered>) {
        self.answers.extend(answers);
    }

    /// One answer for each query, sent or not.
    pub fn finish(mut self) -> Vec<Answered> {
        self.answers.extend(self.unsent.map(|_| Answered::from(Refusal::TooMany)));
        self.answers
    }
}

/// Whether the values of all these queries held at one instant.
pub(crate) fn are_one_snapshot(answers: &[Answered]) -> bool {
    let is_final = |it: &Answered| matches!(it.values, Ok(_) | Err(Refusal::Unavailable(_)));
    answers.iter().all(is_final) && Dating::is_one_snapshot(answers.iter().map(|it| &it.dating))
}
