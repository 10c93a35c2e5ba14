//! Fetches the signs that no feed has brought: those from before the router began, and any that were lost.
//!
//! A few pages are outstanding at once. The pause after each grows with the time that it took, so when
//! every router restarts at once, busy servers are asked less.

use std::collections::{BTreeMap, VecDeque};

use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::signs::SignSpan;

use super::fetch::{PAGE_TIMEOUT, pause_after};

/// Derived: a router then has the first page of each of 400 servers within a third of a second.
const PAGES_AT_ONCE: usize = 4;
/// Beyond this many of one server, gaps are joined. Guessed.
const GAPS_PER_SERVER_MAX: usize = 4;
/// After so many pages in a row haven't come, a gap is left until its server next has news. Guessed.
const ATTEMPTS_MAX: u8 = 3;

#[derive(Debug, Default)]
pub(crate) struct SignGaps {
    /// The number of each server's latest announcement.
    heard_through: BTreeMap<ServerId, u64>,
    waiting: VecDeque<Gap>,
    turns: [Turn; PAGES_AT_ONCE],
}

#[derive(Clone, Copy, Debug)]
struct Gap {
    span: SignSpan,
    attempts: u8,
}

#[derive(Debug, Default)]
struct Turn {
    /// The gap whose page is awaited, and since when.
    asked: Option<(Gap, Time)>,
    next_at: Time,
}

impl SignGaps {
    pub fn due(&self) -> Time {
        let busy = self.turns.iter().filter(|it| it.asked.is_some() || !self.waiting.is_empty());
        busy.map(|it| it.next_at).min().unwrap_or(Time::NEVER)
    }

    /// Notes a part of a feed. Numbers start again when their server does.
    pub fn handle_news(&mut self, news: SignSpan) {
        let heard = self.heard_through.insert(news.server, news.through).unwrap_or(0);
        // News that is only a little old has come by a slower way.
        let after = if news.through < heard / 2 { 0 } else { heard };
        if news.after <= after {
            return;
        }
        probe::hit("router: had missed some signs");
        let span = SignSpan { server: news.server, after, through: news.after };
        let mut same = self.waiting.iter_mut().filter(|it| it.span.server == news.server);
        match same.nth(GAPS_PER_SERVER_MAX - 1).map(|it| &mut it.span) {
            Some(it) => (it.after, it.through) = (it.after.min(after), it.through.max(news.after)),
            None => self.waiting.push_back(Gap { span, attempts: 0 }),
        }
    }

    /// Asks for pages through `ask`.
    pub fn advance(&mut self, now: Time, mut ask: impl FnMut(SignSpan)) {
        for turn in self.turns.iter_mut().filter(|it| it.next_at <= now) {
            match turn.asked.take() {
                Some((gap, _)) if gap.attempts < ATTEMPTS_MAX => self.waiting.push_back(gap),
                Some((Gap { span, .. }, _)) => {
                    self.heard_through
                        .entry(span.server)
                        .and_modify(|it| *it = span.after.min(*it));
                }
                None => {}
            }
            if let Some(Gap { span, attempts }) = self.waiting.pop_front() {
                ask(span);
                let asked = Some((Gap { span, attempts: attempts + 1 }, now));
                *turn = Turn { asked, next_at: now + PAGE_TIMEOUT };
            }
        }
    }

    /// A page is the end of what was asked for.
    pub fn handle_page(&mut self, now: Time, page: SignSpan) {
        let is_awaited = |(Gap { span, .. }, _): &mut (Gap, Time)| {
            (span.server, span.through) == (page.server, page.through)
        };
        for turn in &mut self.turns {
            let Some((Gap { span, .. }, since)) = turn.asked.take_if(is_awaited) else { continue };
            turn.next_at = now + pause_after(now - since);
            if span.after < page.after && page.after < span.through {
                let span = SignSpan { through: page.after, ..span };
                self.waiting.push_back(Gap { span, attempts: 0 });
            }
        }
    }
}
