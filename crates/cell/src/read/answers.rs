//! Whether a replica may answer a read, and what it answers. Nothing here changes any state.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_commands::{self as commands, Stored};
use huddle_copies::Lock;
use huddle_replica::Replica;
use huddle_state::{
    Changes, Item, ItemKey, Location, PageReader, Record, Section, Slots, Versions, expiry_behind,
    lend_all, missing_records,
};
use huddle_store::{self as store, Fetch, HEADS_ONLY};
use huddle_wire::ask::{Ask, Told};
use huddle_wire::bundles::Lent;
use huddle_wire::commit::{Seen, Times, Version};
use huddle_wire::data::{Answer, Read, ReadMode, Refusal};
use huddle_wire::limits::{ARGUMENTS_BYTES_MAX, REPLY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::snapshot::{Age, Dates, Entry};
use huddle_wire::stamps::ReplyStamps;
use huddle_wire::{CellId, KeyHash, MoveId, keyspace};

use super::past;
use super::read_time::{ReadTime, Reliance};
use super::records::{Got, frame_strings, is_unchanged, lend_changed};
use crate::log::reliances::ReliedExpiries;
use crate::stamps::{PastVersion, Recent};

/// The facts that decide whether a replica may answer a read: its lease and its role.
#[derive(Clone, Copy)]
pub(super) struct ReadAuthority {
    lease_until: Option<Time>,
    pub leads: bool,
    pub joined: bool,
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
        let is_ready = match read.mode {
            ReadMode::SignOfLife => self.joined,
            _ => self.lease_until.is_some_and(|until| now < until),
        };
        is_ready.then_some(()).ok_or(Refusal::NotReady)
    }
}

/// The result of looking up a read's keys.
pub(super) struct ReadResults {
    pub answers: Vec<Answer>,
    /// The block that the framed ones lie in.
    pub framed: Bytes,
    /// The hashes of the items whose value, or a part of it, is in the answers, and of the placeholders, in order.
    pub served: Vec<KeyHash>,
    /// The positions of the items whose expiry has passed. Their answer is to ask the leader.
    pub due: Vec<usize>,
    pub dates: Dates,
    /// The answers that are from copies, and their hashes.
    pub lent: Option<Box<Lent>>,
    pub lent_items: Vec<KeyHash>,
    /// Whether a key without a copy may be about to get one.
    pub may_await: bool,
    pub stamps: Option<Box<ReplyStamps>>,
}

/// What to fetch first, if [`look_up`] would wait for the disk.
pub(super) fn missing(table: &dyn store::Lookup, read: &Read) -> Option<Fetch> {
    if read.mode == ReadMode::SignOfLife || !is_within_limits(read) {
        return None;
    }
    let missing = |bytes_max| missing_records(table, read.keys.iter(), bytes_max);
    // A later round looks at the heads first.
    let heads = (read.repeat.is_some() || read.as_of.is_some()).then(|| missing(HEADS_ONLY));
    let fetch = Fetch::both(heads.flatten(), missing(lent_bytes_max(read)))?;
    Some(if read.wants_values { fetch } else { fetch.without_learning() })
}

/// A cell's state, as far as reads need it.
pub(super) struct Holdings<'a> {
    pub id: CellId,
    pub versions: Versions,
    /// The last entry that the table shows.
    pub applied: u64,
    /// Whether this replica's clock is the one that keys expire by.
    pub leads: bool,
    pub table: &'a dyn store::Lookup,
    pub slots: &'a Slots,
    /// The item that a move has staged here under a key.
    pub staged: &'a dyn Fn(MoveId, &[u8]) -> Option<Item<'a>>,
    pub changes: &'a Changes,
    pub relied: &'a ReliedExpiries,
    /// Applying an entry waits for its readers, so a read takes it only for a moment.
    pub recent: &'a Lock<Recent>,
}

/// `is_pending` says whether another replica or cell may have applied a change to an item that this hasn't.
pub(super) fn look_up(
    Holdings { id, versions, applied, leads, table, slots, staged, changes, relied, recent }: Holdings,
    is_pending: impl Fn(ItemKey<'_>) -> bool,
    read: &Read,
    time: ReadTime,
) -> ReadResults {
    let keys: Vec<_> = read.keys.iter().map(ItemKey::new).collect();
    let since = read.repeat.as_ref().and_then(|repeat| repeat.since);
    let mut stamps = ReplyStamps::default();
    let time = time.for_query_of(read);
    let (records, framed) =
        get_records(table, &keys, read, since.or_else(|| past::least_known(read, id)), time);
    let (mut records, remembered, mut age) = (records.into_iter(), changes.read(), Age::default());
    let (mut shows_table, mut tells_life, mut until) = (false, false, UnixMillis::NEVER);
    let mut expiries = Times { from: UnixMillis(0), until: time.closed_through() };
    let (complete, closed) = (time.complete_through(), time.closed_without_notice());
    if !leads {
        expiries.until = expiries.until.max(closed.min(time.span.earliest.plus(-1)));
    }
    // A follower may lack an entry that relies on an expiry which has passed.
    let is_out_of_touch = time.of_cell.has_had_notice() && closed < time.span.earliest;
    let may_lack_commit = |item| {
        is_out_of_touch
            || complete < time.of_cell.noticed && remembered.may_have_notice(item, complete)
    };
    let mut expired_early = UnixMillis(0);
    let mut swept_through = UnixMillis(0);
    let mut note_date = |changed: u64, expiry: Option<UnixMillis>| {
        shows_table |= time.held_for != Some(changed) && expiry.is_none();
        swept_through = swept_through.max(expiry.unwrap_or_default());
        age = age.and(Age { changed });
    };
    let (mut served, mut due) = (Vec::with_capacity(keys.len()), Vec::new());
    let (reply_bytes_max, mut reply_bytes, mut work_bytes) = (reply_bytes_max(read), 0, 0);
    let answers = keys.iter().enumerate().map(|(position, &key)| {
        let has_room = reply_bytes < reply_bytes_max && work_bytes < REPLY_BYTES_MAX;
        let Some(record) = records.next().filter(|_| has_room) else {
            return Answer::Again;
        };
        if is_pending(key) || !leads && may_lack_commit(key.hash) {
            probe::hit("cell: a follower sent a reader to the leader");
            return Answer::AskLeader;
        }
        let record = match record {
            Got::Framed { span, version, expires_at } => {
                (reply_bytes, until) = (reply_bytes + span.value_bytes(), until.min(expires_at));
                served.push(key.hash);
                note_date(version, None);
                return Answer::Framed { span };
            }
            Got::Record(record) => record,
        };
        let asks = read.asks.of(position);
        if !leads && asks.iter().any(Ask::needs_leader) {
            return Answer::AskLeader;
        }
        let version = record.as_deref().and_then(Record::version);
        let mut index = version.unwrap_or(0);
        let date = || version.unwrap_or_else(|| remembered.unrecorded.date_of(key.hash, applied));
        let staged = |id| staged(id, key.bytes);
        let unowned =
            |pointer| Location::of_unowned(id, slots, key, pointer, read.proof(position), staged);
        let stored = match record.map(Record::into_value).transpose() {
            Ok(Some(value)) => Ok(value),
            Ok(None) => not_owned(unowned(None)),
            Err(pointer) => not_owned(unowned(Some(pointer))),
        };
        let mut stored = match stored {
            Ok(stored) => stored,
            Err(answer) => return answer,
        };
        // Of a record that is as old as `since`, only the head was fetched.
        let since = past::known(read, position, id).max(since);
        let latest = || Entry { cell: id, index: date() };
        let past = past::find(
            || recent.read(),
            read,
            (position, key),
            latest,
            (time.span.latest, &mut stamps),
        );
        let past = past.map(|(past, version)| {
            if let PastVersion::Later(item) = version {
                (stored, index) = (item, past.index);
            }
            past
        });
        if let Some(placeholder) = stored.take_if(|it| commands::is_placeholder(it)) {
            served.extend(read.wants_values.then_some(key.hash));
            // Its item may have expired in another cell. A later time is from before clocks were set back.
            let expiry = expiry_behind(&placeholder)
                .filter(|&it| it < time.of_table && is_left_by_expiry(&placeholder));
            expiries.from = expiries.from.max(expiry.unwrap_or_default());
        }
        let seen_at = time.of(stored.as_deref().and_then(|it| Stored::parse(it).expires_at));
        let is_due = stored.take_if(|it| Stored::parse(it).is_due(seen_at.earliest)).is_some();
        if is_due && !planted::is_on(Bug::ExpireOnOwnClock) {
            due.push(position);
            return Answer::AskLeader;
        }
        let mut last_expiry = None;
        if let Some(expires_at) = stored.as_deref().and_then(|it| Stored::parse(it).expires_at) {
            let asks_life =
                asks.iter().any(|it| matches!(it, Ask::Call { needs_leader: true, .. }));
            // The leader may know the time better. If not, this key alone is asked for until the deadline.
            if !leads && expires_at < seen_at.latest
                || time.is_too_unsure(read, expires_at, asks_life)
            {
                return Answer::AskLeader;
            }
            (until, tells_life) = (until.min(expires_at), tells_life || asks_life);
        } else if stored.is_none() {
            last_expiry = Some(remembered.expiry_of(key.hash, time.of_cell.expired));
            expiries.from = expiries.from.max(last_expiry.unwrap_or_default());
            if let Some(latest) = time.of_cell.expired_early() {
                expired_early = expired_early.max(remembered.early_expiry_of(key.hash, latest));
            }
        }
        stamps.past.extend(past.map(|it| (position as u16, it)));
        let date = date();
        if is_unchanged(Some(date), since) || past.is_some_and(|it| it.born.is_none()) {
            return Answer::Unchanged;
        }
        // A later round isn't put off to the present by what other readers have had deleted.
        let is_swept =
            || since.is_some() && remembered.is_swept_by(key.hash, date, version.is_some());
        match past {
            // It has a date of its own.
            Some(_) => note_date(0, None),
            None => note_date(date, last_expiry.filter(|_| is_swept())),
        }
        let answer = match stored {
            None if asks.is_empty() => return Answer::Absent,
            Some(_) if asks.is_empty() && !read.wants_values => return Answer::Present,
            Some(stored) if asks.is_empty() => commands::answer_string(stored),
            stored => {
                let version = versions.of(index, true);
                let version = if stored.is_some() { version } else { Version::ABSENT };
                let (wall_time, doubt_millis) = (seen_at.earliest, seen_at.doubt_millis());
                let (seen, pages) = (
                    Seen { stored, version, wall_time, doubt_millis },
                    PageReader::new(table, key),
                );
                let (answer, spent_bytes) =
                    commands::answer(key.bytes, &seen, asks, &|page| pages.get(page));
                work_bytes += spent_bytes + pages.read_bytes();
                answer
            }
        };
        reply_bytes += value_bytes(&answer);
        if read.wants_values && is_served(&answer) {
            served.push(key.hash);
        }
        answer
    });
    let answers = answers.collect();
    let first_expiry =
        if planted::is_on(Bug::ExpireInMidQuery) { UnixMillis::NEVER } else { until };
    let mut times = time.times(Reliance { shows_table, tells_life, first_expiry });
    times.from = times.from.max(swept_through.plus(1).min(time.of_table));
    if let Some(noted) =
        remembered.expiry_noted_by(keys.iter().map(|it| it.hash), time.span.earliest)
    {
        (times.from, expiries.from) = (times.from.max(noted.plus(1)), expiries.from.max(noted));
    }
    expiries.from = expiries.from.min(times.from.plus(-1)).max(UnixMillis(0));
    let relied = keys
        .iter()
        .map(|key| relied.limit_for(key.hash))
        .min()
        .filter(|&it| it < UnixMillis::NEVER);
    let behind_millis = times.from.0.saturating_sub(time.span.earliest.0);
    ReadResults {
        answers,
        framed,
        served,
        due,
        dates: Dates {
            applied,
            age,
            times,
            behind_millis,
            expiries,
            expired_early,
            relied,
            rank_clock: 0,
        },
        lent: None,
        lent_items: Vec::new(),
        may_await: false,
        stamps: Some(past::reply_stamps(&recent.read(), (age.changed, applied), stamps)),
    }
}

/// Those of the first keys, as far as a reply has room, and the block of those that are framed.
fn get_records(
    table: &dyn store::Lookup,
    keys: &[ItemKey<'_>],
    read: &Read,
    since: Option<u64>,
    time: ReadTime,
) -> (Vec<Got>, Bytes) {
    let records = match since {
        None if read.wants_values && read.asks.is_empty() => {
            return frame_strings(table, keys, lent_bytes_max(read), time.span.latest);
        }
        None => lend_all(table, Section::Records, keys, lent_bytes_max(read), read.wants_values),
        Some(since) => lend_changed(table, keys, lent_bytes_max(read), since),
    };
    (records.into_iter().map(Got::Record).collect(), Bytes::new())
}

/// Watches and misses leave placeholders of other kinds.
fn is_left_by_expiry(placeholder: &[u8]) -> bool {
    !commands::is_watched_placeholder(placeholder) && !commands::is_sought_placeholder(placeholder)
}

fn is_served(answer: &Answer) -> bool {
    matches!(answer, Answer::Value { .. } | Answer::Told { exists: true, .. })
}

/// Nothing if the key is absent, or else where to ask. The leader adopts an item that is only staged here.
fn not_owned(location: Location) -> Result<Option<Bytes>, Answer> {
    match location {
        Location::Released(..) => Err(Answer::AskLeader),
        Location::Absent => Ok(None),
        Location::Elsewhere(redirect) => Err(Answer::Redirect(redirect)),
    }
}

pub(super) fn is_within_limits(read: &Read) -> bool {
    read.keys.len() <= REQUEST_KEYS_MAX
        && read.keys.iter().all(keyspace::is_within_limit)
        && read.asks.size_bytes() <= ARGUMENTS_BYTES_MAX
        && read.as_of.as_ref().is_none_or(|it| it.known.len() <= read.keys.len())
}

/// At least one byte, so that the first key is answered.
pub(super) fn reply_bytes_max(read: &Read) -> usize {
    (read.reply_bytes_max as usize).clamp(1, REPLY_BYTES_MAX)
}

/// A scan reads no value. That spares the disk, and the table doesn't learn to pack its pages together.
/// An ask may take little of a large item, so only strings are lent by what the reply may have.
fn lent_bytes_max(read: &Read) -> usize {
    match (read.wants_values, read.asks.is_empty()) {
        (true, true) => reply_bytes_max(read),
        (false, _) if !read.asks.all().any(commands::ask_needs_value) => HEADS_ONLY,
        _ => REPLY_BYTES_MAX,
    }
}

pub(super) fn value_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Told { told, .. } => told.iter().map(Told::size_bytes).sum(),
        other => other.value_bytes().unwrap_or(0),
    }
}

/// The same for all answers of a reply.
pub(super) fn served_bytes(answers: &[Answer]) -> u64 {
    answers.iter().map(value_bytes).sum::<usize>() as u64
}
