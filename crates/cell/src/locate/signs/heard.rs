//! The latest signs of all three servers of a cell, which one replica's feed passes on.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::signs::{SignNews, SignSpan};

/// How many are kept. Each batch counts as one more. Guessed.
const SIGNS_MAX: usize = 16_384;
/// A server that has said nothing for this long isn't named to newcomers, who would wait for its pages.
/// Derived: one lost message is forgiven.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct HeardSigns {
    batches: VecDeque<SignNews>,
    size: usize,
    /// How many batches there have ever been.
    count: u64,
    /// How far each seat has got, as an empty span, and when it said so.
    reached: [Option<(SignSpan, Time)>; 3],
}

impl HeardSigns {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn record(&mut self, now: Time, news: SignNews, seats: [ServerId; 3]) {
        let Some(seat) = seats.iter().position(|&it| it == news.span.server) else { return };
        let end = SignSpan { after: news.span.through, ..news.span };
        if self.reached[seat].replace((end, now)).is_some_and(|it| it.0 == news.span) {
            return;
        }
        (self.count, self.size) = (self.count + 1, self.size + news.signs.len() + 1);
        self.batches.push_back(news);
        while let Some(oldest) = self.batches.pop_front_if(|_| self.size > SIGNS_MAX) {
            self.size -= oldest.signs.len() + 1;
        }
    }

    pub fn forget_silent(&mut self, now: Time) {
        self.reached = self.reached.map(|it| it.filter(|&(_, at)| now - at < SILENCE_MAX));
    }

    /// What has come since [`Self::count`] was `told`. A newcomer hears only how far each server has got.
    pub fn since(&self, told: Option<u64>) -> Vec<SignNews> {
        let Some(told) = told else {
            let reached = self.reached.into_iter().flatten();
            return reached.map(|(span, _)| SignNews { span, signs: Vec::new() }).collect();
        };
        let first = self.batches.len().saturating_sub(self.count.saturating_sub(told) as usize);
        self.batches.range(first..).cloned().collect()
    }
}
