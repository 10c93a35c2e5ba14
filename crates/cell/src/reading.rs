//! Serving one cell's share of a query.
//!
//! A leader applies an entry before any other replica may, so its state is always the latest. A
//! follower with a lease has every entry that the leader has applied, but may not have applied it
//! yet: a read of such an item is parked until it has. A server never forwards a read.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::data::{Answer, CopyOffer, Lookup, Read, Refusal, ReplyBody, Warrant};
use huddle_wire::limits::{KEY_BYTES_MAX, REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{KeyHash, Time, probe};

use crate::Cell;
use crate::purpose::Asker;
use crate::state::{Found, ItemKey};

/// A write normally applies within a sync and two round trips. Past this, the leader is quicker.
const PARK_MAX: Duration = Duration::from_millis(10);
const PARKED_READS_MAX: usize = 256;

/// Reads that wait for an entry, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Parked {
    reads: VecDeque<ParkedRead>,
}

#[derive(Debug)]
struct ParkedRead {
    asker: Asker,
    read: Read,
    /// Entries that came after the read did can't have been acknowledged before it began.
    index: u64,
    term: u64,
    until: Time,
}

impl Parked {
    pub fn poll_timeout(&self) -> Time {
        self.reads.front().map_or(Time::NEVER, |parked| parked.until)
    }
}

impl Cell {
    pub(crate) fn read(&mut self, now: Time, asker: Asker, read: Read) {
        if let Err(refusal) = self.check_read(now, &read) {
            return self.base.refuse(asker, refusal);
        }
        if read.warrant == Warrant::Witness {
            return self.base.reply(asker, ReplyBody::Read { answers: Vec::new(), grant: None });
        }
        match self.entry_awaited(&read.lookups) {
            None => self.answer(now, asker, &read),
            Some(_) if self.parked.reads.len() >= PARKED_READS_MAX => {
                self.base.refuse(asker, Refusal::NotLeader);
            }
            Some(index) => {
                probe::hit("cell: a follower parked a read");
                let (term, until) = (self.base.replica.term(), now + PARK_MAX);
                self.parked.reads.push_back(ParkedRead { asker, read, index, term, until });
            }
        }
    }

    pub(crate) fn resume_reads(&mut self, now: Time) {
        for _ in 0..self.parked.reads.len() {
            let parked = self.parked.reads.pop_front().expect("counted just above");
            let replica = &self.base.replica;
            if replica.term() == parked.term && replica.applied() >= parked.index {
                self.answer(now, parked.asker, &parked.read);
            } else if now >= parked.until {
                self.base.refuse(parked.asker, Refusal::NotLeader);
            } else {
                self.parked.reads.push_back(parked);
            }
        }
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

    fn entry_awaited(&self, lookups: &[Lookup]) -> Option<u64> {
        let is_latest = self.pending.is_empty() || self.base.replica.leads();
        if is_latest || planted::is_on(Bug::ReadPastPendingWrite) {
            return None;
        }
        lookups.iter().filter_map(|lookup| self.pending.index_for(KeyHash::of(&lookup.key))).max()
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
        self.evidence.record(now, &mut self.leader, read.summary.as_ref(), served);
    }

    /// The answers, and the hashes of those that are values.
    fn look_up(&self, read: &Read) -> (Vec<Answer>, Vec<KeyHash>) {
        let (state, table) = (&self.base.state, self.base.replica.table());
        let mut served = Vec::with_capacity(read.lookups.len());
        let mut reply_bytes = 0;
        let answers = read.lookups.iter().map(|lookup| {
            if reply_bytes >= REPLY_BYTES_MAX {
                return Answer::Again;
            }
            let key = ItemKey::new(&lookup.key);
            let value = match state.find(table, key, lookup.proof) {
                Found::Owned(item) => item.value,
                Found::Released(_, item) => {
                    probe::hit("cell: served on a reader's proof");
                    item.value
                }
                Found::Absent => None,
                Found::Elsewhere(redirect) => return Answer::Redirect(redirect),
            };
            match value {
                None => Answer::Absent,
                Some(_) if !read.wants_values => Answer::Present,
                Some(value) => {
                    reply_bytes += value.len();
                    served.push(key.hash);
                    Answer::Value { value: Bytes::copy_from_slice(value), copy: CopyOffer::None }
                }
            }
        });
        (answers.collect(), served)
    }
}
