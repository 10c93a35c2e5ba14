//! Handing bundles to a peer in the cell: all of them before a stop, and a peer's own once that one is back.
//!
//! Only keys and terms are sent. The taker asks the owners for the copies as it would for any refill (`taking`), so no
//! answer depends on this module. The giver serves on until routers have heard of the taker:
//!
//! 1. It *lists* the copies in pages, the last read first, and waits until the taker has announced them.
//! 2. It *withdraws* its own signs, and *lingers* until routers have heard that too.
//! 3. It *drops* the copies, unless it is about to stop.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::bundles::{Gift, GiftMessage, SeatSet};
use huddle_wire::{KeyHash, ServerId};

use super::Bundles;

/// The copies that are listed, announced, withdrawn or dropped at once, and the time between. Derived: a quarter of
/// what routers can be told without a gap.
pub(super) const STEP_COPIES: usize = 1024;
pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(5);
/// An unanswered page is sent again after this long. Guessed.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is given up. Guessed.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(1);
/// Derived: news of signs passes through a feed and a relay, which each wait a few milliseconds.
const LINGER: Duration = Duration::from_millis(200);
/// A peer that has declined its own bundles is offered them again after this long. Guessed.
const RETURN_INTERVAL: Duration = Duration::from_secs(1);
/// A stop waits no longer. Derived: the taker's limit, and time for the signs.
const LEAVING_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Giving {
    handing: Option<Handing>,
    leaving: Option<Leaving>,
    /// Counts the handings, so that late answers are told apart.
    serial: u64,
    return_at: Time,
}

struct Leaving {
    /// The peers that are yet to be tried, the best last.
    takers: Vec<ServerId>,
    until: Time,
}

struct Handing {
    to: ServerId,
    /// The taker's seat, if it is only given its own.
    returned: Option<usize>,
    /// Empty until the taker has accepted the first page, which has no copies.
    items: Vec<KeyHash>,
    stage: Stage,
    due: Time,
}

/// Each with how many of the items it has got past.
#[derive(Clone, Copy)]
enum Stage {
    Listing { page: u32, heard_at: Time },
    Withdrawing(usize),
    Dropping(usize),
}

impl Giving {
    pub fn poll_timeout(&self) -> Time {
        self.handing.as_ref().map_or(Time::NEVER, |it| it.due)
    }

    fn begin(&mut self, now: Time, to: ServerId, returned: Option<usize>) {
        let stage = Stage::Listing { page: 0, heard_at: now };
        self.handing = Some(Handing { to, returned, items: Vec::new(), stage, due: now });
        self.serial += 1;
    }
}

impl Bundles {
    /// The server is about to stop. Says whether to wait for a peer to take its copies. The `busiest` is tried last.
    pub fn give_away(&mut self, now: Time, busiest: Option<ServerId>) -> bool {
        if self.giving.leaving.is_none() {
            let has_any = self.copies.len() > 0 && !planted::is_on(Bug::StopWithBundles);
            let mut takers = Vec::from_iter(self.peers.named().filter(|_| has_any));
            takers.sort_by_key(|&it| Some(it) != busiest);
            self.giving.leaving = Some(Leaving { takers, until: now + LEAVING_MAX });
            self.giving.handing = None;
            self.try_next_taker(now);
        }
        self.giving.handing.is_some()
    }

    /// Whether it has been told to [give away](Self::give_away).
    pub fn is_leaving(&self) -> bool {
        self.giving.leaving.is_some()
    }

    fn try_next_taker(&mut self, now: Time) {
        (self.giving.handing, self.giving.return_at) = (None, now + RETURN_INTERVAL);
        if let Some(to) = self.giving.leaving.as_mut().and_then(|it| it.takers.pop()) {
            self.giving.begin(now, to, None);
        }
    }

    /// Takes the answer to a page.
    pub(super) fn handle_taker(&mut self, now: Time, from: ServerId, message: GiftMessage) {
        let id = self.handing_id();
        let Some(handing) = self.giving.handing.as_mut().filter(|it| it.to == from) else { return };
        let Stage::Listing { page, heard_at } = &mut handing.stage else { return };
        match message {
            GiftMessage::Declined { handing } if handing == id => self.try_next_taker(now),
            GiftMessage::Taken { handing: answered, page: taken, is_announced }
                if (answered, taken) == (id, *page) =>
            {
                *heard_at = now;
                if taken == 0 {
                    handing.items = self.copies.keeper.shelf.by_last_read(handing.returned);
                }
                if is_announced {
                    (handing.stage, handing.due) = (Stage::Withdrawing(0), now);
                } else if taken == 0 || (taken as usize) * STEP_COPIES < handing.items.len() {
                    (*page, handing.due) = (taken + 1, now);
                }
            }
            _ => {}
        }
    }

    fn handing_id(&self) -> u64 {
        self.peers.me().id.0.wrapping_add(self.giving.serial)
    }

    pub(super) fn advance_giving(&mut self, now: Time, seats: [ServerId; 3]) {
        if self.copies.is_closed || self.giving.leaving.as_ref().is_some_and(|it| now >= it.until) {
            return self.giving.handing = None;
        }
        let Some(mine) = seats.iter().position(|&it| it == self.peers.me().server) else {
            return self.giving.handing = None;
        };
        if self.giving.handing.is_none() && now >= self.giving.return_at && !self.is_leaving() {
            self.begin_return(now, seats);
        }
        let id = self.handing_id();
        let Some(handing) = self.giving.handing.as_mut().filter(|it| now >= it.due) else { return };
        let (shelf, items) = (&mut self.copies.keeper.shelf, &handing.items);
        let step = |from: usize| &items[from.min(items.len())..items.len().min(from + STEP_COPIES)];
        handing.due = now + STEP_INTERVAL;
        match handing.stage {
            Stage::Listing { heard_at, .. } if now - heard_at >= SILENCE_MAX => {
                self.try_next_taker(now)
            }
            Stage::Listing { page, .. } => {
                let (held, end) = (self.held.read(), page as usize * STEP_COPIES);
                let gift = |&item: &KeyHash| {
                    let ((terms, others, is_own), copy) =
                        (shelf.terms(item)?, held.of_any_session(item)?);
                    let homes = handing.returned.map_or(others.with_if(mine, is_own), SeatSet::of);
                    Some(Gift { owner: copy.origin.cell, key: copy.key.clone(), terms, homes })
                };
                let gifts = step(end.saturating_sub(STEP_COPIES)).iter().filter_map(gift).collect();
                let (is_return, is_last) =
                    (handing.returned.is_some(), page > 0 && end >= items.len());
                let page = GiftMessage::Page { handing: id, page, is_return, is_last, gifts };
                self.gift_messages.push_back((handing.to, page));
                handing.due = now + REPEAT_INTERVAL;
            }
            Stage::Withdrawing(from) if from < items.len() => {
                step(from).iter().for_each(|&item| shelf.hide(item, handing.returned));
                handing.stage = Stage::Withdrawing(from + STEP_COPIES);
            }
            Stage::Withdrawing(_) => {
                (handing.stage, handing.due) = (Stage::Dropping(0), now + LINGER)
            }
            Stage::Dropping(from)
                if let Some(seat) = handing.returned.filter(|_| from < items.len()) =>
            {
                step(from).iter().for_each(|&item| shelf.release(item, seat));
                handing.stage = Stage::Dropping(from + STEP_COPIES);
                shelf.take_dropped().into_iter().for_each(|item| _ = self.copies.forget(item));
            }
            Stage::Dropping(_) => {
                probe::hit("bundles: a peer has taken copies over");
                self.giving.handing = None;
            }
        }
    }

    fn begin_return(&mut self, now: Time, seats: [ServerId; 3]) {
        let is_owed = |&seat: &usize| {
            self.copies.keeper.shelf.keeps_for(seat)
                && self.peers.named().any(|it| it == seats[seat])
                && !planted::is_on(Bug::KeepPeersBundles)
        };
        // It takes turns, since one of the two may go on declining.
        let first = self.giving.serial as usize;
        if let Some(seat) = (first..first + 3).map(|it| it % 3).find(is_owed) {
            self.giving.begin(now, seats[seat], Some(seat));
        }
    }
}
