//! Taking over the bundles that a peer lists (`giving`).
//!
//! Each owner is asked for its copies at its own pace, so that one which is down holds up no other. Routers hear of
//! the copies only once all have come that will, since a part of a bundle would cost them a further visit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::bundles::{Gift, GiftMessage};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::{CellId, KeyHash, ServerId, keyspace};

use super::Bundles;
use super::giving::{SILENCE_MAX, STEP_COPIES, STEP_INTERVAL};

/// A copy that hasn't come is asked for so often, and so long apart. Derived: that outlasts its owner's election.
const TRIES_MAX: u8 = 5;
const TRY_INTERVAL: Duration = Duration::from_millis(400);
/// The rest is given up once no copy has come for this long, or after the next in all. Derived: those tries, and a
/// million copies.
const STALL_MAX: Duration = Duration::from_secs(2);
const FETCHING_MAX: Duration = Duration::from_secs(20);
/// The most pages that it takes. Derived: more copies wouldn't come in that time.
const PAGES_MAX: u32 = 4096;
/// A server takes its own bundles back once it has been sound for this long. Derived: routers have called it again.
const STEADY_MIN: Duration = Duration::from_secs(3);

pub(super) struct Taking {
    from: ServerId,
    handing: u64,
    /// The last page that has come, and whether that was the giver's last.
    page: u32,
    has_all_pages: bool,
    owners: BTreeMap<CellId, Owner>,
    to_announce: Vec<KeyHash>,
    began_at: Time,
    heard_at: Time,
    progressed_at: Time,
    due: Time,
}

#[derive(Default)]
struct Owner {
    waiting: VecDeque<(Gift, u8)>,
    asked: Vec<(KeyHash, Gift, u8)>,
    /// Those that didn't come, and when they were found missing.
    missed: VecDeque<(Time, Gift, u8)>,
}

impl Taking {
    fn is_fetched(&self) -> bool {
        self.has_all_pages && self.owners.is_empty()
    }

    fn is_announced(&self) -> bool {
        self.is_fetched() && self.to_announce.is_empty()
    }

    fn answer(&self) -> (ServerId, GiftMessage) {
        let (handing, page, is_announced) = (self.handing, self.page, self.is_announced());
        (self.from, GiftMessage::Taken { handing, page, is_announced })
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_announced() { Time::NEVER } else { self.due }
    }
}

impl Bundles {
    /// Says whether this server could answer reads from further copies. Call it in each turn.
    pub fn set_fit(&mut self, now: Time, is_fit: bool) {
        self.fit_since = is_fit.then(|| self.fit_since.unwrap_or(now));
    }

    /// Takes a peer's message about bundles that change hands.
    pub fn handle_gift(&mut self, now: Time, from: ServerId, message: GiftMessage) {
        let GiftMessage::Page { handing, page, is_return, is_last, gifts } = message else {
            return self.handle_taker(now, from, message);
        };
        let is_known = |it: &Taking| (it.from, it.handing) == (from, handing);
        // A stop can't wait for a return.
        let is_free = |it: &Taking| it.from == from || it.is_announced() || !is_return;
        let steady = if is_return { STEADY_MIN } else { Duration::ZERO };
        if page == 0
            && self.fit_since.is_some_and(|since| now - since >= steady)
            && self.taking.as_ref().is_none_or(|it| !is_known(it) && is_free(it))
        {
            self.copies.keeper.gifts.clear();
            self.taking = Some(Taking {
                from,
                handing,
                page,
                has_all_pages: false,
                owners: BTreeMap::new(),
                to_announce: Vec::new(),
                began_at: now,
                heard_at: now,
                progressed_at: now,
                due: now,
            });
        }
        let is_open = !self.is_leaving() && !self.copies.is_closed;
        let Some(taking) = self.taking.as_mut().filter(|it| is_known(it) && is_open) else {
            return self.gift_messages.push_back((from, GiftMessage::Declined { handing }));
        };
        taking.heard_at = now;
        if page == taking.page + 1 {
            (taking.page, taking.has_all_pages, taking.progressed_at) = (page, is_last, now);
            let is_valid = |it: &Gift| page <= PAGES_MAX && keyspace::is_within_limit(&it.key);
            for gift in gifts.into_iter().take(STEP_COPIES).filter(is_valid) {
                taking.to_announce.extend(gift.terms.is_announced.then(|| KeyHash::of(&gift.key)));
                taking.owners.entry(gift.owner).or_default().waiting.push_back((gift, 0));
            }
        }
        self.gift_messages.push_back(taking.answer());
    }

    /// This server has `seat` in `cell`.
    pub(super) fn advance_taking(&mut self, now: Time, cell: CellId, seat: usize) {
        let is_open = !self.is_leaving() && !self.copies.is_closed;
        if self.taking.take_if(|it| now - it.heard_at >= SILENCE_MAX || !is_open).is_some() {
            self.copies.keeper.gifts.clear();
        }
        let Some(taking) = self.taking.as_mut().filter(|it| now >= it.poll_timeout()) else {
            return;
        };
        taking.due = now + STEP_INTERVAL;
        let copies = &mut self.copies;
        let mut budget = if copies.keeper.may_grow { STEP_COPIES } else { 0 };
        for (&id, owner) in taking.owners.iter_mut().filter(|it| *it.0 != cell) {
            let ended = owner.asked.extract_if(.., |it| !copies.is_refilling(now, id, it.0));
            for (item, gift, tries) in Vec::from_iter(ended) {
                // The keeper takes it out when the copy comes.
                match copies.keeper.gifts.remove(&item) {
                    None => taking.progressed_at = now,
                    Some(_) if tries < TRIES_MAX => owner.missed.push_back((now, gift, tries)),
                    Some(_) => {}
                }
            }
            while let Some((_, gift, tries)) =
                owner.missed.pop_front_if(|it| now - it.0 >= TRY_INTERVAL)
            {
                owner.waiting.push_back((gift, tries));
            }
            while budget > 0
                && owner.asked.len() < REFILL_KEYS_MAX
                && let Some((gift, tries)) = owner.waiting.pop_front()
            {
                budget -= 1;
                let (item, homes) = (KeyHash::of(&gift.key), gift.homes.split(seat));
                if copies.keeper.shelf.keep_also_for(item, homes) {
                    taking.progressed_at = now;
                } else {
                    copies.keeper.gifts.insert(item, (gift.terms, homes));
                    copies.fill(now, id, item, &gift.key);
                    owner.asked.push((item, gift, tries + 1));
                }
            }
        }
        let is_late =
            now - taking.progressed_at >= STALL_MAX || now - taking.began_at >= FETCHING_MAX;
        taking.owners.retain(|&id, it| {
            id != cell && !is_late && it.waiting.len() + it.asked.len() + it.missed.len() > 0
        });
        if taking.is_fetched() {
            copies.keeper.gifts.clear();
            let rest = taking.to_announce.len().saturating_sub(STEP_COPIES);
            taking.to_announce.drain(rest..).for_each(|item| copies.keeper.shelf.show(item));
            self.gift_messages.extend(taking.is_announced().then(|| taking.answer()));
        }
    }
}
