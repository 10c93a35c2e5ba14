//! Serving one cell's share of a query.
//!
//! A leader applies an entry before any other replica may, so its state is always the latest. A
//! follower with a lease has every entry that the leader has applied, but may not have applied it
//! yet: it answers for the other items, and sends the reader to the leader for such a one. A server
//! never forwards a read, and never makes one wait.

use bytes::Bytes;
use huddle_wire::data::{Answer, CopyOffer, Lookup, Read, Refusal, ReplyBody, Warrant};
use huddle_wire::limits::{KEY_BYTES_MAX, REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{KeyHash, Time, probe};

use crate::Cell;
use crate::purpose::Asker;
use crate::state::{ItemKey, State, Whereabouts};

/// A value's checksum is checked even if only its presence is asked. Gigabytes would cost the lease.
const CHECKED_BYTES_MAX: usize = 32 << 20;

impl Cell {
    pub(crate) fn read(&mut self, now: Time, asker: Asker, read: Read) {
        if let Err(refusal) = self.check_read(now, &read) {
            return self.base.refuse(asker, refusal);
        }
        if read.warrant == Warrant::Witness {
            return self.base.reply(asker, ReplyBody::Read { answers: Vec::new(), grant: None });
        }
        if let Some(leader) = &mut self.leader {
            leader.crowding.note_read(now);
        }
        self.answer(now, asker, &read);
    }

    fn check_read(&self, now: Time, read: &Read) -> Result<(), Refusal> {
        let too_long = |lookup: &Lookup| lookup.key.len() > KEY_BYTES_MAX;
        if read.lookups.len() > REQUEST_KEYS_MAX || read.lookups.iter().any(too_long) {
            return Err(Refusal::Invalid);
        }
        let replica = &self.base.replica;
        match read.warrant {
            Warrant::Lease if replica.may_read(now) => Ok(()),
            Warrant::Quorum if replica.leads() => Ok(()),
            Warrant::Witness if replica.joined() => Ok(()),
            Warrant::Quorum => Err(Refusal::NotLeader),
            Warrant::Lease | Warrant::Witness => Err(Refusal::NotReady),
        }
    }

    /// Whether some other replica may have applied a change to the item that this one hasn't.
    fn may_be_stale(&self, hash: KeyHash) -> bool {
        let is_latest = self.pending.is_empty() || self.base.replica.leads();
        !is_latest
            && self.pending.index_for(hash).is_some()
            && !planted::is_on(Bug::ReadPastPendingWrite)
    }

    fn answer(&mut self, now: Time, asker: Asker, read: &Read) {
        let (mut answers, served) = self.look_up(read);
        let mut grant = None;
        if let Some(leader) = &mut self.leader {
            let term = self.base.replica.leads().then(|| self.base.replica.term());
            let values = (read.lookups.iter().zip(&mut answers)).filter_map(|(lookup, answer)| {
                let Answer::Value { copy, .. } = answer else { return None };
                Some((lookup, copy))
            });
            for ((lookup, copy), &hash) in values.zip(&served) {
                let may_copy = lookup.wants_copy && self.pending.index_for(hash).is_none();
                let stamp = (term.filter(|_| may_copy))
                    .and_then(|term| self.copies.grant(now, term, read.router, hash));
                if stamp.is_some() {
                    (grant, *copy) = (stamp, CopyOffer::Granted);
                } else if leader.ledger.is_shared(hash) {
                    *copy = CopyOffer::Advised;
                }
            }
        }
        self.base.reply(asker, ReplyBody::Read { answers, grant });
        self.recent.record(now, &served, |hash| !self.base.state.slots.is_home(hash.slot()));
        self.evidence.record(now, &mut self.leader, read.summary.as_ref(), served);
    }

    /// The answers, and the hashes of those that are values.
    fn look_up(&self, read: &Read) -> (Vec<Answer>, Vec<KeyHash>) {
        let keys: Vec<_> = read.lookups.iter().map(|lookup| ItemKey::new(&lookup.key)).collect();
        let bytes_max = if read.wants_values { REPLY_BYTES_MAX } else { CHECKED_BYTES_MAX };
        let mut values = State::lend_values(self.base.replica.table(), &keys, bytes_max);
        let mut served = Vec::with_capacity(keys.len());
        let mut reply_bytes = 0;
        let answers = keys.iter().zip(&read.lookups).map(|(&key, lookup)| {
            let Some(value) = values.next().filter(|_| reply_bytes < REPLY_BYTES_MAX) else {
                return Answer::Again;
            };
            match self.look_up_one(key, lookup, value) {
                Answer::Value { .. } if !read.wants_values => Answer::Present,
                Answer::Value { value, copy } => {
                    reply_bytes += value.len();
                    served.push(key.hash);
                    Answer::Value { value, copy }
                }
                other => other,
            }
        });
        (answers.collect(), served)
    }

    /// `owned_value` is the key's value, if the cell holds it as an ordinary item.
    fn look_up_one(&self, key: ItemKey<'_>, lookup: &Lookup, owned_value: Option<Bytes>) -> Answer {
        if self.may_be_stale(key.hash) {
            probe::hit("cell: a follower sent a reader to the leader");
            return Answer::AskLeader;
        }
        if let Some(value) = owned_value {
            return Answer::Value { value, copy: CopyOffer::None };
        }
        let value = match self.base.state.find(self.base.replica.table(), key, lookup.proof) {
            Whereabouts::Owned(item) => item.value,
            Whereabouts::Released(_, item) => {
                probe::hit("cell: served on a reader's proof");
                item.value
            }
            Whereabouts::Absent => None,
            Whereabouts::Elsewhere(redirect) => return Answer::Redirect(redirect),
        };
        value.map_or(Answer::Absent, |value| Answer::Value {
            value: Bytes::copy_from_slice(value),
            copy: CopyOffer::None,
        })
    }
}
