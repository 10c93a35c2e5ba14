//! Answering a read from this server's bundles, beside its cell's own items.
//!
//! A key that has a copy is *lent*, if the read's check has spoken for that, or a witness can (`copies/vouching`). The reply names the
//! copy's session and origin, and says which answers held together. Any other key is the cell's to answer, so only an
//! owner or a home ever says "absent". A copy may be of any type, and answers by its owner's code.
//!
//! A write takes many times as long as a visit, so the first reads that miss a revoked copy go on to its owner.
//! Later ones wait a moment for the new value, since the owner couldn't bear all the reads of a loud key.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, prefetch_all, probe};
use huddle_commands::Stored;
use huddle_copies::{Copy, Held, Lock};
use huddle_state::ItemKey;
use huddle_wire::KeyHash;
use huddle_wire::ask::Ask;
use huddle_wire::bundles::{Lent, Together};
use huddle_wire::data::{Answer, Read, ReadMode};
use huddle_wire::framed::{Span, UNCOPIED_BYTES_MIN, framed_bytes};
use huddle_wire::item::Kind;
use huddle_wire::limits::REPLY_BYTES_MAX;
use huddle_wire::looks::Looked;
use huddle_wire::stamps::ReplyStamps;

use super::answers::{ReadResults, is_within_limits, reply_bytes_max, value_bytes};
use super::{Reading, past};
use crate::copies::vouching::{Instant, Vouched};
use crate::log::proposal::Requester;
use crate::stamps::Recent;

/// After this long, a read is answered without the values that it awaits. Measured: at 10 ms, one slow write sent
/// a hot key's readers to its leader, which made the next write slow (`journal/mirrors.md`).
const WAIT_MAX: Duration = Duration::from_millis(50);
/// Further reads don't wait. Guessed.
const WAITING_MAX: usize = 512;
/// Nor does a read of more keys, which bounds the memory that they take. Derived: more than a set has.
const WAITING_KEYS_MAX: usize = 256;
/// Nor one that asks more than this of them. Derived: about what the keys may take.
const WAITING_ASK_BYTES_MAX: usize = 256 << 10;
/// While a value is copied, the one so many places later is prefetched, up to so many bytes. Guessed, as in the table.
const FETCH_AHEAD_VALUES: usize = 2;
const FETCH_AHEAD_BYTES_MAX: usize = 4096;

/// The reads that wait for new values, oldest first.
#[derive(Default)]
pub(crate) struct Borrowers(VecDeque<Borrower>);

struct Borrower {
    until: Time,
    requester: Requester,
    read: Read,
    awaited: Vec<KeyHash>,
}

impl Borrowers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |it| it.until)
    }
}

/// The keys that may be lent, each after its position.
fn borrowed(read: &Read) -> impl Iterator<Item = (usize, &[u8])> {
    let may_lend = read.borrow.is_some()
        && read.mode != ReadMode::SignOfLife
        && read.wants_values
        && read.repeat.as_ref().is_none_or(|it| it.since.is_none() && it.lock.is_none());
    read.keys.iter().take(if may_lend { usize::MAX } else { 0 }).enumerate()
}

/// Answers what it can from copies, and the rest by `look_up`. `time` is the latest that it may be.
pub(super) fn look_up(
    (now, time): (Time, UnixMillis),
    (held, recent): (&Lock<Held>, &Lock<Recent>),
    (read, vouched): (&Read, Option<Vouched>),
    look_up: impl FnOnce(&Read) -> ReadResults,
) -> ReadResults {
    let Some(vouched) = vouched.filter(|_| borrowed(read).next().is_some()) else {
        return look_up(read);
    };
    let (Vouched { named_since, mut instant, .. }, mut logged) = (vouched, u32::MAX);
    let (count, held) = (read.keys.len(), held.read());
    let (mut answers, mut items) = (vec![Answer::Again; count], Vec::with_capacity(count));
    let (session, copies) = (held.session(), Vec::with_capacity(count));
    let mut lent = Lent {
        session,
        witnesses: None,
        together: Together::OwnItems,
        apart: Vec::new(),
        time,
        expires_at: UnixMillis::NEVER,
        copies,
    };
    let (mut room_bytes, mut revoked) = (reply_bytes_max(read), Vec::new());
    let (mut of_copies, mut work_bytes) = (ReplyStamps::default(), 0);
    let mut wanted = Vec::with_capacity(count);
    wanted.extend(borrowed(read).map(|(_, key)| (KeyHash::of(key), key)));
    let mut found = held.get_all(&wanted);
    let looked = read.borrow.as_ref().and_then(|it| it.looked.as_deref());
    let seen = looked.map(|it| take_looked(read, it, &mut instant)).unwrap_or_default();
    seen.iter().for_each(|(position, copy)| found[*position] = Some(copy));
    lent.apart = looked.map(|it| it.apart.clone()).unwrap_or_default();
    revoked.extend(looked.iter().flat_map(|it| &it.unknown).map(|&at| usize::from(at)));
    let is_seen = |position| seen.binary_search_by_key(&position, |it| it.0).is_ok();
    let recent = recent.read();
    let block_bytes = if read.asks.is_empty() { likely_block_bytes(&found) } else { 0 };
    let mut block = Vec::with_capacity(block_bytes.min(room_bytes));
    let mut later = found.iter().flatten().skip(FETCH_AHEAD_VALUES).map(|copy| &copy.stored);
    for (((position, key), &(item, _)), copy) in borrowed(read).zip(&wanted).zip(&found) {
        let asks = read.asks.of(position);
        match copy {
            Some(_) if room_bytes == 0 => break,
            Some(copy) if !copy.can_answer(asks) => {}
            Some(copy)
                if held.logged_by(copy.origin.cell) < named_since
                    && !is_seen(position)
                    && !planted::is_on(Bug::CountPeerBeforeLogged) =>
            {
                probe::hit("bundles: a copy's owner hadn't logged the peer that vouched")
            }
            Some(copy) => {
                instant.take_if(|it| {
                    held.has_come_since(copy, it.taken)
                        && !is_seen(position)
                        && !planted::is_on(Bug::JoinLateCopy)
                });
                let key = (position, ItemKey { hash: item, bytes: key });
                let stamp = match is_seen(position) {
                    true => recent.history.stamp_of(key.1, copy.origin.changed()),
                    false => copy.recent_stamp(now),
                };
                of_copies.copies.extend(stamp.map(|it| (position as u16, it)));
                let earlier = past::lend(&recent, read, key, copy, &mut of_copies);
                let (answer, spent_bytes) = if let Some(answer) = earlier {
                    answer
                } else if read.borrow.as_ref().is_some_and(|it| it.has(copy.origin)) {
                    probe::hit("bundles: a copy was unchanged");
                    (Answer::Unchanged, 0)
                } else {
                    later
                        .next()
                        .inspect(|it| prefetch_all(&it[..it.len().min(FETCH_AHEAD_BYTES_MAX)]));
                    answer_from(copy, asks, &mut block)
                };
                work_bytes += spent_bytes;
                room_bytes = match work_bytes < REPLY_BYTES_MAX {
                    true => room_bytes.saturating_sub(value_bytes(&answer)),
                    false => 0,
                };
                answers[position] = answer;
                if !planted::is_on(Bug::LendWithoutExpiry) {
                    lent.expires_at = lent.expires_at.min(copy.expires_at);
                }
                lent.copies.push((position as u16, copy.origin));
                logged = logged.min(held.logged_by(copy.origin.cell));
                items.push(item);
            }
            None => revoked.extend(held.may_be_refilling(now, item).then_some(position)),
        }
    }
    drop((held, recent));
    let may_await = !revoked.is_empty();
    if items.is_empty() {
        let mut results = look_up(read);
        refer_to_leaders(&revoked, &mut results.answers);
        return ReadResults { may_await, ..results };
    }
    probe::hit("bundles: answered from a copy");
    // The first key is always answered.
    let asked = if room_bytes == 0 { 1 } else { count };
    let rest = Vec::from_iter((0..asked).filter(|&at| matches!(answers[at], Answer::Again)));
    let mut results = look_up(&part_of(read, &rest, room_bytes));
    let has_own_items =
        |applied: u64| results.dates.age.changed <= applied || planted::is_on(Bug::JoinLateOwnItem);
    lent.witnesses = vouched.witnesses_as_of(logged);
    lent.together = match instant {
        Some(it) if it.applied.is_some_and(has_own_items) => Together::All,
        Some(_) => Together::EachKind,
        None => Together::OwnItems,
    };
    results.due.iter_mut().for_each(|at| *at = rest[*at]);
    if let Some(stamps) = &mut results.stamps {
        stamps.past.iter_mut().for_each(|it| it.0 = rest[usize::from(it.0)] as u16);
        stamps.past.extend(of_copies.past);
        stamps.past.sort_unstable_by_key(|it| it.0);
        stamps.copies = of_copies.copies;
        stamps.lacks_stamp |= of_copies.lacks_stamp;
    }
    for (&at, answer) in rest.iter().zip(results.answers) {
        answers[at] = match answer {
            Answer::Framed { span } => Answer::Framed { span: span.behind(block.len()) },
            other => other,
        };
    }
    refer_to_leaders(&revoked, &mut answers);
    block.extend_from_slice(&results.framed);
    let (framed, lent) = (block.into(), Some(Box::new(lent)));
    ReadResults { answers, framed, lent, lent_items: items, may_await, ..results }
}

/// The items that looks have found, each after its position. The instant becomes the read's arrival.
fn take_looked(read: &Read, looked: &Looked, instant: &mut Option<Instant>) -> Vec<(usize, Copy)> {
    if !looked.items.is_empty() {
        *instant = instant.map(|checked| {
            let (taken, applied) = looked.since;
            match planted::is_on(Bug::JoinLookWithLaterItems) {
                true => checked,
                false => Instant { taken, applied: checked.applied.map(|it| it.min(applied)) },
            }
        });
    }
    let copy = |(at, version): &(u16, _)| {
        (usize::from(*at), Copy::for_one_read(&read.keys[usize::from(*at)], version))
    };
    looked.items.iter().map(copy).collect()
}

/// The owner's followers would only ask their leader about an item that is being written.
fn refer_to_leaders(revoked: &[usize], answers: &mut [Answer]) {
    for &position in revoked {
        if matches!(answers[position], Answer::Redirect(_)) {
            answers[position] = Answer::AskLeader;
        }
    }
}

/// The cell's own values are taken to be like the copies.
fn likely_block_bytes(found: &[Option<&Copy>]) -> usize {
    let lengths = found.iter().flatten().map(|copy| copy.stored.len());
    let short = lengths.clone().filter(|&length| length < UNCOPIED_BYTES_MIN);
    short.map(framed_bytes).sum::<usize>().div_ceil(lengths.count().max(1)) * found.len()
}

#[inline]
fn answer_from(copy: &Copy, asks: &[Ask], block: &mut Vec<u8>) -> (Answer, usize) {
    let Stored { kind, payload, .. } = Stored::parse(&copy.stored);
    match kind {
        Kind::String if asks.is_empty() && payload.len() < UNCOPIED_BYTES_MIN => {
            return (Answer::Framed { span: Span::append(block, payload) }, 0);
        }
        Kind::String => {}
        Kind::Hash | Kind::Set => probe::hit("bundles: a hash or a set was lent"),
        Kind::List | Kind::SortedSet => probe::hit("bundles: a list or a sorted set was lent"),
    }
    copy.answer(asks)
}

fn part_of(read: &Read, positions: &[usize], room_bytes: usize) -> Read {
    Read {
        keys: positions.iter().map(|&at| &read.keys[at]).collect(),
        proofs: (0..)
            .zip(positions)
            .filter_map(|(new, &at)| Some((new, read.proof(at)?)))
            .collect(),
        asks: positions
            .iter()
            .filter(|_| !read.asks.is_empty())
            .map(|&at| read.asks.of(at))
            .collect(),
        reply_bytes_max: room_bytes as u32,
        summary: None,
        borrow: None,
        repeat: read.repeat.clone(),
        as_of: read.as_of.as_ref().map(|it| it.select(positions).into()),
        ..*read
    }
}

impl Reading<'_> {
    /// Returns the read, unless it now waits for looks at its hot keys. It needs none while they all have copies.
    pub(super) fn await_looks(
        &mut self,
        now: Time,
        requester: Requester,
        read: Read,
    ) -> Option<Read> {
        let Some(hot) = read.borrow.as_ref().map(|it| &it.hot).filter(|it| !it.is_empty()) else {
            return Some(read);
        };
        if borrowed(&read).next().is_none() || !is_within_limits(&read) {
            return Some(read);
        }
        let held = self.bundles.held().read();
        let keys = hot.iter().map(|it| usize::from(it.0)).filter(|&at| at < read.keys.len());
        if keys.map(|at| &read.keys[at]).all(|key| held.get(KeyHash::of(key), key).is_some()) {
            return Some(read);
        }
        let since = (held.taken(), self.context.replica.applied());
        self.hot.look_for(now, (requester, read), (self.context.state.id, since))
    }

    /// Returns the read, unless it now waits for new values.
    pub(super) fn await_new_values(
        &mut self,
        now: Time,
        requester: Requester,
        read: Read,
    ) -> Option<Read> {
        let waiting = &mut self.borrowers.0;
        let is_small = || {
            read.keys.len() <= WAITING_KEYS_MAX && read.asks.size_bytes() <= WAITING_ASK_BYTES_MAX
        };
        if self.bundles.awaited().is_empty() || waiting.len() >= WAITING_MAX || !is_small() {
            return Some(read);
        }
        let items = borrowed(&read).map(|(_, key)| KeyHash::of(key));
        let awaited = Vec::from_iter(items.filter(|&item| match read.as_of {
            // It came for just these keys.
            Some(_) => self.bundles.awaited().contains_key(&item),
            None => self.bundles.should_await(item),
        }));
        if awaited.is_empty() || !is_within_limits(&read) {
            return Some(read);
        }
        probe::hit("bundles: a read waited for a new value");
        waiting.push_back(Borrower { until: now + WAIT_MAX, requester, read, awaited });
        None
    }

    /// Goes on with those whose values have come, or won't.
    pub fn advance_borrowers(&mut self, now: Time) {
        for mut borrower in std::mem::take(&mut self.borrowers.0) {
            borrower.awaited.retain(|item| self.bundles.awaited().contains_key(item));
            match borrower.awaited.is_empty() || borrower.until <= now {
                true => self.admit(now, borrower.requester, borrower.read),
                false => self.borrowers.0.push_back(borrower),
            }
        }
    }
}
