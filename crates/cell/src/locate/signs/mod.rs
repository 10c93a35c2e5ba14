//! The signs that this server has announced (`huddle_wire::signs`), of its bundles and of its cell's sets (`gathered`).
//!
//! It tells its news to its two peers, so that each replica's feed has that of the whole cell (`heard`). The
//! list itself stays here, and a router's request for a page of it is passed on. So a server that is down, or
//! has restarted, gives a new router no sign. Nothing is durable.

mod gathered;
mod heard;

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{SeededMap, Time};
use huddle_wire::control::Notice;
use huddle_wire::peer::CellMessage;
use huddle_wire::signs::{Sign, SignKind, SignMessage, SignNews, SignRequest, SignSpan};
use huddle_wire::{ConnectionId, KeyHash, ServerId};

use crate::log::context::Context;
pub(crate) use gathered::GatheredSets;
pub(crate) use heard::HeardSigns;

/// News waits at most this long, to share a message. Derived: a set that lives for a second loses 1% of its gain.
pub(crate) const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// The same at a server that is full, and for this long afterwards. Guessed.
const FULL_INTERVAL: Duration = Duration::from_millis(200);
/// Without news, the peers are told this often how far it has got, since they may have restarted. Guessed.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond this many, the oldest is withdrawn. Derived: a quarter of 7.5 GB of copies of 2 KB. They take 60 MB.
const SIGNS_MAX: usize = 1 << 20;
/// The most in one message. Guessed.
const PAGE_SIGNS_MAX: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct OwnSigns {
    /// Those that stand, by their numbers.
    standing: BTreeMap<u64, Sign>,
    numbers: SeededMap<KeyHash, u64>,
    last_number: u64,
    /// The latest announcements, of which the last has that number.
    unsent: Vec<Sign>,
    sent_at: Time,
    full_until: Time,
}

impl OwnSigns {
    /// Does nothing if that has been said already.
    pub fn announce(&mut self, sign: Sign) {
        if self.kind_of(sign.hash) == sign.kind {
            return;
        }
        self.numbers.remove(&sign.hash).and_then(|number| self.standing.remove(&number));
        self.add_news(sign);
        if sign.kind != SignKind::Gone {
            self.numbers.insert(sign.hash, self.last_number);
            self.standing.insert(self.last_number, sign);
        }
        if self.standing.len() > SIGNS_MAX
            && let Some((_, &oldest)) = self.standing.first_key_value()
        {
            self.announce(Sign { kind: SignKind::Gone, ..oldest });
        }
    }

    /// Routers that miss this hear it again, if it still holds.
    pub fn announce_hot(&mut self, hash: KeyHash) {
        self.add_news(Sign { hash, kind: SignKind::Hot });
    }

    fn add_news(&mut self, sign: Sign) {
        self.last_number += 1;
        if self.unsent.len() == PAGE_SIGNS_MAX {
            // Routers will see the gap.
            self.unsent.clear();
        }
        self.unsent.push(sign);
    }

    pub fn note_full(&mut self, now: Time) {
        self.full_until = now + FULL_INTERVAL;
    }

    fn kind_of(&self, hash: KeyHash) -> SignKind {
        self.numbers.get(&hash).map_or(SignKind::Gone, |number| self.standing[number].kind)
    }

    pub fn advance(&mut self, now: Time, context: &mut Context, heard: &mut HeardSigns) {
        heard.forget_silent(now);
        if now < self.poll_timeout() {
            return;
        }
        self.sent_at = now;
        let (server, through) = (context.config.me, self.last_number);
        let span = SignSpan { server, after: through - self.unsent.len() as u64, through };
        let news = SignNews { span, signs: std::mem::take(&mut self.unsent) };
        let seats = context.replica.seats().servers;
        for peer in seats.into_iter().filter(|&it| it != server) {
            context.send(peer, CellMessage::Signs(SignMessage::News(news.clone())));
        }
        heard.record(now, news, seats);
    }

    pub fn poll_timeout(&self) -> Time {
        match (self.unsent.is_empty(), self.last_number) {
            (false, _) if self.sent_at < self.full_until => self.sent_at + FULL_INTERVAL,
            (false, _) => self.sent_at + BATCH_INTERVAL,
            (true, 0) => Time::NEVER,
            (true, _) => self.sent_at + IDLE_INTERVAL,
        }
    }

    /// A router asks for the signs of any of the cell's servers.
    pub fn handle_request(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        request: SignRequest,
    ) {
        let server = request.server();
        if server == context.config.me {
            context.notify(connection, Notice::Signs(self.answer(request)));
        } else if context.replica.seats().servers.contains(&server) {
            context.send(server, CellMessage::Signs(SignMessage::Ask(connection, request)));
        }
    }

    pub fn handle_message(
        &self,
        now: Time,
        context: &mut Context,
        heard: &mut HeardSigns,
        (from, message): (ServerId, SignMessage),
    ) {
        match message {
            SignMessage::News(news) => heard.record(now, news, context.replica.seats().servers),
            SignMessage::Ask(connection, request) => {
                let page = SignMessage::Page(connection, self.answer(request));
                context.send(from, CellMessage::Signs(page));
            }
            SignMessage::Page(connection, page) => context.notify(connection, Notice::Signs(page)),
        }
    }

    fn answer(&self, request: SignRequest) -> SignNews {
        match request {
            SignRequest::Page(span) => self.page(span),
            SignRequest::Keys(server, hashes) => {
                let sign = |hash| Sign { hash, kind: self.kind_of(hash) };
                let signs = hashes.into_iter().take(PAGE_SIGNS_MAX).map(sign).collect();
                SignNews { span: SignSpan { server, after: 0, through: 0 }, signs }
            }
        }
    }

    /// The end of the span, since the newest sets are the likeliest to be read.
    fn page(&self, asked: SignSpan) -> SignNews {
        let newest_first = self.standing.range(..=asked.through).rev();
        let mut rest = newest_first.take_while(|&(&number, _)| number > asked.after);
        let mut signs = Vec::from_iter(rest.by_ref().take(PAGE_SIGNS_MAX).map(|(_, &sign)| sign));
        signs.reverse();
        let after = rest.next().map_or(asked.after, |(&number, _)| number);
        SignNews { span: SignSpan { after, ..asked }, signs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_run_backward_and_hold_each_standing_sign_once() {
        let (mut own, sign) =
            (OwnSigns::default(), |hash, kind| Sign { hash: KeyHash(hash), kind });
        (0..10_000).chain(0..10_000).for_each(|hash| own.announce(sign(hash, SignKind::Set)));
        own.announce(sign(0, SignKind::Gone));
        own.announce(sign(1, SignKind::Item));
        assert_eq!(own.last_number, 10_002);

        let mut rest = SignSpan { server: ServerId(0), after: 0, through: own.last_number };
        let mut listed = Vec::new();
        while rest.through > 0 {
            let page = own.page(rest);
            assert!(page.signs.len() <= PAGE_SIGNS_MAX);
            (listed, rest.through) = ([page.signs, listed].concat(), page.span.after);
        }
        let standing = (2..10_000).map(|hash| sign(hash, SignKind::Set));
        assert_eq!(listed, Vec::from_iter(standing.chain([sign(1, SignKind::Item)])));
    }
}
