//! Whether a replica may answer a read, and what it answers. Nothing here changes any state.

use bytes::Bytes;
use huddle_base::{Time, UnixMillis, probe};
use huddle_item::{self as item, Question, Stored};
use huddle_replica::Replica;
use huddle_store::{self as store, Fetch, HEADS_ONLY};
use huddle_wire::data::{Answer, Lookup, Read, ReadMode, Refusal};
use huddle_wire::guard::Place;
use huddle_wire::item::{Projection, Value};
use huddle_wire::limits::{ARGUMENTS_BYTES_MAX, REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::{CellId, KeyHash, MoveId, keyspace};

use crate::state::{Item, ItemKey, Location, Record, Section, Slots, lend_all, missing_records};

/// The facts that decide whether a replica may answer a read: its lease and its role.
#[derive(Clone, Copy)]
pub(super) struct ReadAuthority {
    lease_until: Option<Time>,
    pub leads: bool,
    joined: bool,
}

impl ReadAuthority {
    pub fn of(replica: &Replica) -> Self {
        let lease_until = replica.may_read_until();
        Self { lease_until, leads: replica.leads(), joined: replica.joined() }
    }

    /// A read that is [`ReadMode::Checked`] needs its check as well.
    pub fn admit(self, now: Time, read: &Read) -> Result<(), Refusal> {
        if !is_within_limits(read) {
            return Err(Refusal::Invalid);
        }
        match read.mode {
            ReadMode::Lease | ReadMode::Checked
                if self.lease_until.is_some_and(|until| now < until) =>
            {
                Ok(())
            }
            ReadMode::SignOfLife if self.joined => Ok(()),
            ReadMode::Lease | ReadMode::Checked | ReadMode::SignOfLife => Err(Refusal::NotReady),
        }
    }
}

/// The result of looking up a read's keys.
pub(super) struct ReadResults {
    pub answers: Vec<Answer>,
    /// The hashes of the items whose value, or a part of it, is in the answers, in order.
    pub served: Vec<KeyHash>,
    /// The positions of the items whose expiry has passed. Their answer is to ask the leader.
    pub due: Vec<usize>,
}

/// The time of day by which a read sees its items.
#[derive(Clone, Copy)]
pub(super) struct ReadTime {
    /// Only items that had expired by then are due, so that a read is held at most once.
    pub arrived: UnixMillis,
    pub now: UnixMillis,
}

impl ReadTime {
    pub fn at(now: UnixMillis) -> Self {
        Self { arrived: now, now }
    }

    /// An item that expired while the read was held is seen in its last millisecond. Any other is seen
    /// as of now, since it may have been written meanwhile.
    fn of(self, stored: &[u8]) -> UnixMillis {
        let expires_at = Stored::parse(stored).expires_at;
        expires_at.map_or(self.now, |at| at.max(self.arrived).min(self.now))
    }
}

/// What to fetch first, if [`look_up`] would wait for the disk.
pub(super) fn missing(table: &dyn store::Lookup, read: &Read) -> Option<Fetch> {
    if read.mode == ReadMode::SignOfLife || !is_within_limits(read) {
        return None;
    }
    let keys = read.lookups.iter().map(|lookup| &lookup.key[..]);
    let fetch = missing_records(table, keys, lent_bytes_max(read))?;
    Some(if read.wants_values { fetch } else { fetch.without_learning() })
}

/// A cell's state, as far as reads need it.
pub(super) struct Holdings<'a> {
    pub id: CellId,
    /// The last entry that the table shows.
    pub applied: u64,
    /// Whether this replica's clock is the one that keys expire by.
    pub leads: bool,
    pub table: &'a dyn store::Lookup,
    pub slots: &'a Slots,
    /// The item that a move has staged here under a key.
    pub staged: &'a dyn Fn(MoveId, &[u8]) -> Option<Item<'a>>,
}

/// `is_pending` says whether another replica or cell may have applied a change to an item that this hasn't.
pub(super) fn look_up(
    Holdings { id, applied, leads, table, slots, staged }: Holdings,
    is_pending: impl Fn(ItemKey<'_>) -> bool,
    read: &Read,
    time: ReadTime,
) -> ReadResults {
    let keys: Vec<_> = read.lookups.iter().map(|lookup| ItemKey::new(&lookup.key)).collect();
    let records = lend_all(table, Section::Records, &keys, lent_bytes_max(read), read.wants_values);
    let mut records = records.into_iter();
    let (mut served, mut due) = (Vec::with_capacity(keys.len()), Vec::new());
    let (wants_strings, mut reply_bytes) = (read.wants_values && read.projections.is_empty(), 0);
    let answers = keys.iter().zip(&read.lookups).enumerate().map(|(position, (&key, lookup))| {
        let Some(record) = records.next().filter(|_| reply_bytes < REPLY_BYTES_MAX) else {
            return Answer::Again;
        };
        if is_pending(key) {
            probe::hit("cell: a follower sent a reader to the leader");
            return Answer::AskLeader;
        }
        let asked = read.projections.get(position);
        if !leads && asked.is_some_and(|all| all.iter().any(Projection::needs_leader)) {
            return Answer::AskLeader;
        }
        let staged = |id| staged(id, key.bytes);
        let unowned = |pointer| Location::of_unowned(id, slots, key, pointer, lookup.proof, staged);
        let stored = match record.map(Record::into_value).transpose() {
            // The usual `MGET` takes a shorter way to the same answer.
            Ok(Some(Some(stored))) if wants_strings && item::is_plain_string(&stored) => {
                reply_bytes += stored.len();
                served.push(key.hash);
                return item::answer_plain_string(stored);
            }
            Ok(Some(value)) => value.ok_or(Answer::Absent),
            Ok(None) => not_owned(unowned(None)),
            Err(pointer) => not_owned(unowned(Some(pointer))),
        };
        let question = Question::of(read, position);
        let answer =
            stored.map(|it| (time.of(&it), it)).map(|(at, it)| item::answer(it, question, at));
        let answer = match answer.unwrap_or_else(Some) {
            Some(Answer::Absent) => {
                return item::answer_absent(question, time.now);
            }
            Some(answer) => answer,
            None => {
                due.push(position);
                return Answer::AskLeader;
            }
        };
        reply_bytes += value_bytes(&answer);
        if read.wants_values && is_served(&answer) {
            served.push(key.hash);
        }
        answer
    });
    let mut answers: Vec<_> = answers.collect();
    place_snapshots(read, &mut answers, Place { cell: id, index: applied });
    ReadResults { answers, served, due }
}

fn place_snapshots(read: &Read, answers: &mut [Answer], here: Place) {
    for (asked, answer) in read.projections.iter().zip(answers) {
        let Answer::Projected(values) = answer else { continue };
        let placed = asked.iter().zip(values).filter(|it| *it.0 == Projection::PlacedSnapshot);
        placed.for_each(|(_, value)| value.place(here));
    }
}

fn is_served(answer: &Answer) -> bool {
    matches!(answer, Answer::Value { .. } | Answer::Projected(_))
}

/// The bytes of an item that is only staged here, or else the answer that says why there are none.
fn not_owned(location: Location) -> Result<Bytes, Answer> {
    match location {
        Location::Released(_, item) => {
            probe::hit("cell: served on a reader's proof");
            item.value.map(Bytes::copy_from_slice).ok_or(Answer::Absent)
        }
        Location::Absent => Err(Answer::Absent),
        Location::Elsewhere(redirect) => Err(Answer::Redirect(redirect)),
    }
}

fn is_within_limits(read: &Read) -> bool {
    let fits = |lookup: &Lookup| keyspace::is_within_limit(&lookup.key);
    let projection_bytes: usize =
        read.projections.iter().flatten().map(Projection::size_bytes).sum();
    read.lookups.len() <= REQUEST_KEYS_MAX
        && read.lookups.iter().all(fits)
        && projection_bytes <= ARGUMENTS_BYTES_MAX
}

/// A scan reads no value. That spares the disk, and the table doesn't learn to pack its pages together.
fn lent_bytes_max(read: &Read) -> usize {
    let needs_value =
        read.wants_values || read.projections.iter().flatten().any(item::needs_payload);
    if needs_value { REPLY_BYTES_MAX } else { HEADS_ONLY }
}

pub(super) fn value_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Value { value, .. } => value.len(),
        Answer::Projected(values) => values.iter().map(Value::size_bytes).sum(),
        _ => 0,
    }
}
