//! Serving one cell's share of a query.
//!
//! A leader applies an entry before any other replica may, so its state is always the latest. A
//! follower with a lease has every entry that the leader has applied, but may not have applied it
//! yet: it answers for the other items, and sends the reader to the leader for such a one. A server
//! never forwards a read, and makes one wait only while its expired items are deleted (`expiry`).

use bytes::Bytes;
use huddle_wire::data::{Answer, CopyOffer, Lookup, Read, Refusal, ReplyBody, Warrant};
use huddle_wire::item::Value;
use huddle_wire::keyspace;
use huddle_wire::limits::{REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{KeyHash, Time, UnixMillis, probe};

use crate::Cell;
use crate::base::Base;
use crate::copies::Copies;
use crate::item::{self, Question, Stored};
use crate::proposal::Asker;
use crate::state::{ItemKey, State, Whereabouts};

/// A value's checksum is checked even if only its presence is asked. Gigabytes would cost the lease.
const CHECKED_BYTES_MAX: usize = 32 << 20;

/// What a replica found for a read.
struct Findings {
    answers: Vec<Answer>,
    /// The hashes of the items that an application is sent something of, in order.
    served: Vec<KeyHash>,
    /// The positions of the items whose expiry has passed. Their answer is to ask the leader.
    due: Vec<usize>,
}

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
        let wall_time = self.wall_clock.at(now);
        let findings = self.look_up(&read, wall_time);
        if findings.due.is_empty() || !self.hold_read(wall_time, asker, &read, &findings.due) {
            self.answer(now, asker, &read, findings);
        }
    }

    /// Answers a read that was held at `wall_time`, as if it had only just come.
    pub(crate) fn read_again(
        &mut self,
        now: Time,
        wall_time: UnixMillis,
        asker: Asker,
        read: &Read,
    ) {
        match self.check_read(now, read) {
            Ok(()) => self.answer(now, asker, read, self.look_up(read, wall_time)),
            Err(refusal) => self.base.refuse(asker, refusal),
        }
    }

    fn check_read(&self, now: Time, read: &Read) -> Result<(), Refusal> {
        let too_long = |lookup: &Lookup| !keyspace::is_within_limit(&lookup.key);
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

    /// Whether this replica has applied every change that any other may have.
    fn is_latest(&self) -> bool {
        self.pending.is_empty() || self.base.replica.leads()
    }

    /// Whether some other replica may have applied a change to the item that this one hasn't.
    fn may_be_stale(&self, hash: KeyHash) -> bool {
        !self.is_latest()
            && self.pending.index_for(hash).is_some()
            && !planted::is_on(Bug::ReadPastPendingWrite)
    }

    fn answer(&mut self, now: Time, asker: Asker, read: &Read, findings: Findings) {
        let Findings { mut answers, served, .. } = findings;
        let mut grant = None;
        if let Some(leader) = &mut self.leader {
            let term = self.base.replica.leads().then(|| self.base.replica.term());
            let found = read.lookups.iter().zip(&mut answers).filter(|(_, it)| is_served(it));
            for ((lookup, answer), &hash) in found.zip(&served) {
                let Answer::Value { copy, .. } = answer else { continue };
                let may_copy = lookup.wants_copy && self.pending.index_for(hash).is_none();
                let stamp = term.filter(|_| may_copy).and_then(|term| {
                    let expires_at = expiry_of(&self.base, lookup)
                        .filter(|&at| Copies::may_copy(at, self.wall_clock.at(now)))?;
                    self.copies.grant(now, term, read.router, hash, expires_at)
                });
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

    fn look_up(&self, read: &Read, wall_time: UnixMillis) -> Findings {
        let keys: Vec<_> = read.lookups.iter().map(|lookup| ItemKey::new(&lookup.key)).collect();
        let is_presence = !read.wants_values && read.projections.is_empty();
        let bytes_max = if is_presence { CHECKED_BYTES_MAX } else { REPLY_BYTES_MAX };
        let mut values = State::lend_values(self.base.replica.table(), &keys, bytes_max);
        let (mut served, mut due) = (Vec::with_capacity(keys.len()), Vec::new());
        let mut reply_bytes = 0;
        // The usual `MGET` takes a shorter way to the same answers.
        let is_plain = self.is_latest() && read.wants_values && read.projections.is_empty();
        let answers =
            keys.iter().zip(&read.lookups).enumerate().map(|(position, (&key, lookup))| {
                let Some(value) = values.next().filter(|_| reply_bytes < REPLY_BYTES_MAX) else {
                    return Answer::Again;
                };
                let value = match value {
                    Some(stored) if is_plain && item::is_plain_string(&stored) => {
                        reply_bytes += stored.len();
                        served.push(key.hash);
                        return item::answer_plain_string(stored);
                    }
                    other => other,
                };
                let stored = match self.stored_value(key, lookup, value) {
                    Ok(stored) => stored,
                    Err(answer) => return answer,
                };
                let Some(answer) = item::answer(stored, Question::of(read, position), wall_time)
                else {
                    due.push(position);
                    return Answer::AskLeader;
                };
                reply_bytes += value_bytes(&answer);
                if read.wants_values && is_served(&answer) {
                    served.push(key.hash);
                }
                answer
            });
        Findings { answers: answers.collect(), served, due }
    }

    /// The item's bytes, or else the answer that says why this replica has none to give.
    /// `owned_value` is those bytes, if the cell holds the key as an ordinary item.
    fn stored_value(
        &self,
        key: ItemKey<'_>,
        lookup: &Lookup,
        owned_value: Option<Bytes>,
    ) -> Result<Bytes, Answer> {
        if self.may_be_stale(key.hash) {
            probe::hit("cell: a follower sent a reader to the leader");
            return Err(Answer::AskLeader);
        }
        if let Some(value) = owned_value {
            return Ok(value);
        }
        let value = match self.base.state.find(self.base.replica.table(), key, lookup.proof) {
            Whereabouts::Owned(item) => item.value,
            Whereabouts::Released(_, item) => {
                probe::hit("cell: served on a reader's proof");
                item.value
            }
            Whereabouts::Absent => None,
            Whereabouts::Elsewhere(redirect) => return Err(Answer::Redirect(redirect)),
        };
        value.map(Bytes::copy_from_slice).ok_or(Answer::Absent)
    }
}

fn is_served(answer: &Answer) -> bool {
    matches!(answer, Answer::Value { .. } | Answer::Projected(_))
}

fn value_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Value { value, .. } => value.len(),
        Answer::Projected(values) => values.iter().map(Value::size_bytes).sum(),
        _ => 0,
    }
}

/// When an item that the cell owns expires.
fn expiry_of(base: &Base, lookup: &Lookup) -> Option<UnixMillis> {
    match base.state.find(base.replica.table(), ItemKey::new(&lookup.key), lookup.proof) {
        Whereabouts::Owned(item) | Whereabouts::Released(_, item) => {
            Some(Stored::parse(item.value?).expires_at.unwrap_or(UnixMillis::NEVER))
        }
        Whereabouts::Absent | Whereabouts::Elsewhere(_) => None,
    }
}
