//! What a router does with each notice from a cell or a relay.

use std::sync::atomic::Ordering::Relaxed;

use huddle_base::Time;
use huddle_wire::control::{Control, Notice};
use huddle_wire::signs::{SignKind, SignNews};
use huddle_wire::snapshot::Entry;
use huddle_wire::{CellId, KeyHash, ServerId};

use super::Background;
use crate::Output;
use crate::health::cluster::MANY_ROUTERS;
use crate::shared::{Shared, Sighting};

/// The most hints that are changed under one hold of their lock. Guessed: a query then waits about
/// as long as its own look-ups take.
const HINTS_PER_LOCK: usize = 128;

impl Background {
    pub fn handle_notice(
        &mut self,
        now: Time,
        from: ServerId,
        notice: Notice,
        shared: &mut Shared,
    ) {
        if let Notice::Relayed(parts) = &notice {
            self.relay.note_heard(now, from);
            for news in parts.iter() {
                self.subscriptions.handle_relayed(news.cell, news.through);
                self.take_sign_news(now, &news.signs, shared);
                self.take_arrivals(
                    Entry { cell: news.cell, index: news.through },
                    &news.arrived,
                    shared,
                );
            }
            self.decline_arrivals(from, parts.iter().any(|it| !it.arrived.is_empty()), shared);
            return;
        }
        let Some(subscribed) = self.subscriptions.cell_at(from) else { return };
        let cluster = &mut shared.cluster;
        cluster.server(from).clear_stall();
        match notice {
            Notice::Map(map) => self.handle_map(now, map, shared),
            Notice::ClusterPrices(prices) => shared.common.latest.write().prices = Some(prices),
            Notice::Subscribers(routers) => {
                // A new leader has few subscribers at first, so the count falls only slowly.
                let known = &shared.common.cluster_routers;
                known.store(routers.max(known.load(Relaxed) / 8 * 7), Relaxed);
                shared.common.is_one_of_many.fetch_or(routers > MANY_ROUTERS, Relaxed);
                // A crowd would otherwise change its relays at each answer of a new leader.
                let routers = if cluster.is_in_crowd() { known.load(Relaxed) } else { routers };
                self.relay.handle_count(now, routers, shared.id, cluster);
            }
            Notice::Status { status, .. } => {
                cluster.server(from).note_alive(now);
                self.subscriptions.handle_status(now, subscribed, status.cell, cluster);
                if cluster.leader(subscribed) == Some(from) {
                    self.waiting.raise(subscribed);
                }
                self.enrolling.enrol(now, subscribed, &self.subscriptions, shared);
            }
            Notice::Enrolment(message) if message.cell == subscribed => {
                self.enrolling.handle(now, message, &self.subscriptions, shared)
            }
            Notice::NotLeader { leader, .. } => {
                self.subscriptions.handle_not_leader(now, subscribed, leader, cluster);
            }
            Notice::Feed { cell, map_version, after, through, arrived, signs }
                if cell == subscribed =>
            {
                cluster.map_is_old |= map_version > cluster.map().version;
                if self.subscriptions.handle_feed(now, cell, after, through) {
                    self.begin_fetch(cell, shared);
                }
                self.take_arrivals(Entry { cell, index: through }, &arrived, shared);
                self.decline_arrivals(from, !arrived.is_empty(), shared);
                self.take_sign_news(now, &signs, shared);
                self.leave_feed_to_relay(now, cell, shared);
            }
            Notice::Signs(page) => {
                self.gaps.handle_page(now, page.span);
                take_signs(now, &page, shared);
            }
            Notice::Hints { cell, owned, next } if cell == subscribed && !self.goes_by_signs => {
                take_page(cell, &owned, shared);
                self.fetch.handle_page(now, cell, next);
            }
            // The rest answer questions that a router doesn't ask.
            _ => {}
        }
    }

    fn take_arrivals(&self, through: Entry, arrived: &[KeyHash], shared: &mut Shared) {
        let cell = through.cell;
        shared.common.progress.note(through);
        shared.counters.feed_items += arrived.len() as u64;
        // It wouldn't hear of their next moves.
        if self.goes_by_signs {
            return;
        }
        for hashes in arrived.chunks(HINTS_PER_LOCK) {
            shared.common.hints.read().prefetch(hashes.iter().copied());
            let sighting = |&hash| Sighting { hash, cell, hint_was_wrong: false };
            shared.sightings.extend(hashes.iter().map(sighting));
            shared.learn_places();
        }
    }

    fn decline_arrivals(&self, from: ServerId, has_sent_any: bool, shared: &mut Shared) {
        if has_sent_any && self.goes_by_signs {
            shared.cluster.outputs.push_back(Output::Control(from, Control::SkipArrivals));
        }
    }

    fn take_sign_news(&mut self, now: Time, all: &[SignNews], shared: &mut Shared) {
        for news in all {
            shared.counters.feed_signs += news.signs.len() as u64;
            if take_signs(now, news, shared) {
                self.gaps.handle_news(news.span);
            }
        }
    }

    /// Tells a leader that has sent its feed to stop, if a relay brings the same news.
    fn leave_feed_to_relay(&mut self, now: Time, cell: CellId, shared: &mut Shared) {
        if self.relay.is_working(&shared.cluster) {
            // So that it is resumed if the relay fails before the next `advance`.
            self.subscriptions.set_relayed(now, true, &mut shared.cluster);
            self.subscriptions.send(cell, Control::UsesRelay, &mut shared.cluster);
        }
    }
}

/// Says whether the map gives their server a seat.
fn take_signs(now: Time, news: &SignNews, shared: &Shared) -> bool {
    let Some(seat) = shared.cluster.seat_of(news.span.server) else { return false };
    for some in news.signs.chunks(HINTS_PER_LOCK) {
        let mut signs = shared.common.signs.write();
        for &sign in some {
            match sign.kind {
                SignKind::Hot => signs.hot.hear(now, sign.hash),
                _ => signs.hear(seat, sign),
            }
        }
    }
    true
}

fn take_page(cell: CellId, owned: &[KeyHash], shared: &Shared) {
    for hashes in owned.chunks(HINTS_PER_LOCK) {
        shared.common.hints.read().prefetch(hashes.iter().copied());
        let mut hints = shared.common.hints.write();
        hashes.iter().for_each(|&hash| hints.insert(hash, cell));
    }
}
