//! The part of a query that a mirror is asked for, in one request beside those to cells.
//!
//! A key that the mirror lacks goes to its owner next, and so does every key if the mirror fails or
//! is slow. A query asks one mirror at most. Mirrored keys are left out of its summary, as copied
//! ones are, so they don't pull its other items toward their owners.

use huddle_base::{Time, probe};
use huddle_placement::{ReadWork, Unread};
use huddle_wire::data::RequestBody;
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::mirror::{MirrorAnswer, MirrorRead, MirrorReply};
use huddle_wire::{CellId, KeyHash, ServerId};

use super::loans::{Lent, Loan, Witnesses};
use super::rounds::Round;
use super::{Query, asks_of};
use crate::Found;
use crate::Want;
use crate::in_flight::{Purpose, SentRequest};
use crate::operation::key_search::{KeySearch, Stage};
use crate::operation::search::SubRequest;
use crate::server::Link;
use crate::shared::Shared;

/// It changes with nearly every write. One that doesn't only makes an item seem steadier.
pub(super) fn digest_of(value: &[u8]) -> u16 {
    KeyHash::of(value).0 as u16
}

/// What a mirror does for one query.
#[derive(Debug, Default)]
pub(super) struct Mirroring {
    /// The keys to ask it for, until they are sent.
    unsent: Vec<u32>,
    /// The mirror, once it has been asked.
    place: Option<(CellId, ServerId)>,
    answered: ReadWork,
}

impl Query {
    /// Sets aside the keys to read at a mirror. Copies and hints must have been consulted.
    pub(super) fn choose_mirrored(&mut self, now: Time, shared: &mut Shared) {
        if self.want != Want::Values || !shared.may_use_mirrors() || shared.cluster.is_starved(now)
        {
            return;
        }
        let per_key = &mut self.search.per_key;
        let strings = (0..).zip(per_key.iter()).filter(|&(position, key_search)| {
            key_search.stage == Stage::NOW && asks_of(&self.asks, position as usize).is_empty()
        });
        let mut copies = shared.common.copies();
        let unread = |(position, &KeySearch { hash, cell, .. })| Unread {
            position,
            hash,
            cell,
            times_loud: copies.loudness().times_loud(hash),
        };
        let mut chosen = shared.mirrors.choose(&Vec::from_iter(strings.map(unread)));
        // The router's own copy is better still, and only the owner can grant that. While such a copy
        // is being refilled, so is a mirror's.
        chosen.retain(|&position| {
            let key_search = &mut per_key[position as usize];
            let KeySearch { cell, hash, .. } = *key_search;
            key_search.wants_copy = shared.wants_own_copy(now, &mut copies, cell, hash);
            !key_search.wants_copy && !copies.is_refilling(now, cell, hash)
        });
        drop(copies);
        chosen.truncate(REQUEST_KEYS_MAX);
        chosen.iter().for_each(|&position| per_key[position as usize].stage = Stage::AtMirror);
        self.mirroring.unsent = chosen;
    }

    /// Sets these keys aside for its mirror, if it has asked one.
    pub(super) fn ask_mirror_again(&mut self, mut copied: Vec<u32>) {
        copied.truncate(if self.mirroring.place.is_some() { REQUEST_KEYS_MAX } else { 0 });
        copied.iter().for_each(|&at| self.search.per_key[at as usize].stage = Stage::AtMirror);
        self.mirroring.unsent.append(&mut copied);
    }

    pub(super) fn ask_mirror(&mut self, now: Time, shared: &mut Shared) {
        if self.mirroring.unsent.is_empty() {
            return;
        }
        let positions = std::mem::take(&mut self.mirroring.unsent);
        let width = shared.mirrors.width.among(shared.cluster.workload(now));
        shared.counters.mirror_width = width as u64;
        self.mirroring.place = match self.mirroring.place {
            Some(place) => Some(place).filter(|it| shared.cluster.server(it.1).link == Link::Open),
            None => shared.cluster.pick_mirror(now, width),
        };
        let Some((cell, server)) = self.mirroring.place else {
            return self.leave_mirror(&positions);
        };
        let key =
            |&at: &u32| (self.search.per_key[at as usize].cell, self.keys[at as usize].clone());
        let keys = Vec::from_iter(positions.iter().map(key));
        // It will most likely answer in the same session, so the witnesses needn't wait for that.
        let session = shared.mirror_sessions.get(&server).copied();
        if let Some(session) = session {
            let mut owners = Vec::from_iter(keys.iter().map(|&(owner, _)| owner));
            owners.sort_unstable();
            owners.dedup();
            let witnesses = Witnesses::choose(now, session.panels, &owners, shared);
            witnesses.ask(self.search.ticket, self.round_mark(shared), &owners, shared);
        }
        let fence = session.and_then(|session| shared.common.fences.ending(session));
        let read = MirrorRead { width: width as u16, fence, keys };
        let part = SubRequest { cell, server, positions };
        self.search.send(now, part, Purpose::Mirror, RequestBody::Mirror(read), shared);
    }

    pub(super) fn take_mirrored(
        &mut self,
        now: Time,
        (sent, asked): (&SentRequest, Round),
        (reply, load): (MirrorReply, u32),
        shared: &mut Shared,
    ) {
        shared.mirrors.width.record_report(reply.width_max);
        let width = shared.counters.mirror_width as usize;
        shared.mirrors.width.record_utilization(now, width, load as f32 / 1000.0);
        let mut answered = ReadWork { visits: 1, ..ReadWork::default() };
        shared.mirror_sessions.insert(sent.server, reply.session);
        let (mut loan, expires_at) = (Loan::new(reply.session), reply.expires_at);
        for (&position, answer) in sent.positions.iter().zip(reply.answers) {
            let key_search = &mut self.search.per_key[position as usize];
            match answer {
                MirrorAnswer::Value(value, origin)
                    if key_search.stage != Stage::Done
                        && self.rounds.wants(position as usize, asked) =>
                {
                    shared.common.progress.note(origin.changed());
                    (answered.items, answered.bytes) =
                        (answered.items + 1, answered.bytes + value.len());
                    shared.mirrors.answered(key_search.hash, digest_of(&value));
                    loan.add(
                        key_search,
                        Lent {
                            position: position as usize,
                            value: Found::Value(value),
                            origin,
                            expires_at,
                        },
                    );
                }
                MirrorAnswer::Declined => shared.mirrors.declined(key_search.hash),
                MirrorAnswer::Value(..) | MirrorAnswer::Missing => {}
            }
        }
        self.borrow(now, loan, asked, shared);
        if asked == 0 {
            self.mirroring.answered = answered;
        }
        shared.counters.mirror_visits += 1;
        shared.counters.mirror_hits += answered.items as u64;
        shared.counters.mirror_misses += (sent.positions.len() - answered.items) as u64;
        self.leave_mirror(&sent.positions);
    }

    /// Sends those of the keys that still wait for the mirror to their owners.
    pub(super) fn leave_mirror(&mut self, positions: &[u32]) {
        for &position in positions {
            let key_search = &mut self.search.per_key[position as usize];
            if key_search.stage == Stage::AtMirror {
                probe::hit("router: a mirrored key went to its owner");
                key_search.stage = Stage::NOW;
            }
        }
    }
}

impl Mirroring {
    /// Tells the chooser of the mirror's part in a query that has ended.
    pub fn record(&self, all: ReadWork, shared: &mut Shared) {
        shared.mirrors.width.record_query(self.answered, all);
    }
}
