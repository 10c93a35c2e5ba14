//! Lets many askers share one look. A server does so for its reads, and a forwarder for its servers.
//!
//! Invariant: an asker is answered only by a look that was first sent after it had asked.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{RunningMedian, Time, probe};
use huddle_wire::CellId;
use huddle_wire::looks::{Sought, Version};

/// A look is sent elsewhere too after this long, or after [`PATIENCE_FACTOR`] times the usual wait. Derived: a death must
/// delay no read by 50 ms, and the read may have waited 10 ms for its look to leave.
const PATIENCE_MIN: Duration = Duration::from_millis(25);
const PATIENCE_FACTOR: f32 = 2.0;
/// Nor before so many intervals. Derived: its forwarder may keep it for one, and a repeat at the usual wait doubles the looks.
const PATIENCE_INTERVALS_MIN: u32 = 3;
/// The least patience of a look whose reads all need more than so many owners. Derived: its forwarder may keep it for
/// [`INTERVALS_MAX`] intervals, so an earlier repeat would be the rule.
const WIDE_PATIENCE: Duration = Duration::from_millis(150);
const NARROW_OWNERS_MAX: u8 = 4;
/// It is sent so often at most. Derived: once to each server of the owner.
pub(super) const SENDINGS_MAX: u32 = 3;
/// It is given up after this long. Derived: as long as a read waits for an entry.
const WAIT_MAX: Duration = Duration::from_millis(300);
/// Reads that need many owners share their looks for longer, by one interval for each two of those, up to so many. Derived:
/// each owner of a scattered group would otherwise be as busy as the one owner of a gathered one.
const INTERVALS_MAX: u32 = 12;
/// While so many looks at a cell are unanswered, the next waits. So a slow owner gets fewer. Derived: those of the least
/// patience, on 400 servers.
const UNANSWERED_MAX: usize = 3;
/// The most keys in a look. Derived: four of the largest sets.
pub(super) const KEYS_MAX: usize = 1024;
/// The most askers that wait, for all owners. Guessed: a tenth of a second of reads that each have dozens.
const ASKERS_MAX: usize = 16_384;

pub(super) struct Sharing<Asker> {
    lines: BTreeMap<CellId, Line<Asker>>,
    askers: usize,
    usual_wait: RunningMedian<16>,
    due: Time,
}

/// The looks at one cell.
struct Line<Asker> {
    next: Batch<Asker>,
    /// Oldest first.
    sent: VecDeque<Sent<Asker>>,
    /// When the next may leave.
    free_at: Time,
}

/// A look's keys, each with the version that it names, and those who wait for it.
pub(super) struct Batch<Asker> {
    pub keys: BTreeMap<Bytes, (Sought, Option<Version>)>,
    pub askers: Vec<Asker>,
}

struct Sent<Asker> {
    number: u64,
    batch: Batch<Asker>,
    first_at: Time,
    sendings: u32,
    /// When it is sent again, or given up.
    until: Time,
}

/// What is to be done now.
pub(super) enum Step<Asker> {
    Send(u64, Vec<Sought>),
    GiveUp(u64, Vec<Asker>),
}

impl<Asker> Line<Asker> {
    fn may_send(&self) -> bool {
        !self.next.askers.is_empty() && self.sent.len() < UNANSWERED_MAX
    }
}

impl<Asker> Default for Batch<Asker> {
    fn default() -> Self {
        Self { keys: BTreeMap::new(), askers: Vec::new() }
    }
}

impl<Asker> Default for Sharing<Asker> {
    fn default() -> Self {
        let (lines, askers, usual_wait) = Default::default();
        Self { lines, askers, usual_wait, due: Time::NEVER }
    }
}

impl<Asker> Sharing<Asker> {
    /// Returns the asker if there is no room for it.
    pub fn ask(&mut self, owner: CellId, sought: Vec<Sought>, asker: Asker) -> Option<Asker> {
        let new = || Line { next: Batch::default(), sent: VecDeque::new(), free_at: Time::ZERO };
        let line = self.lines.entry(owner).or_insert_with(new);
        if self.askers >= ASKERS_MAX || line.next.keys.len() + sought.len() > KEYS_MAX {
            return Some(asker);
        }
        self.askers += 1;
        let has_all = |it: &&mut Sent<Asker>| {
            planted::is_on(Bug::JoinEarlierLook)
                && sought.iter().all(|new| it.batch.keys.contains_key(&new.key))
        };
        if let Some(sent) = line.sent.iter_mut().find(has_all) {
            sent.batch.askers.push(asker);
            return None;
        }
        for Sought { key, reads, pull, owners, .. } in sought {
            let new =
                |key: &Bytes| (Sought { key: key.clone(), owners, ..Sought::default() }, None);
            let (all, _) = line.next.keys.entry(key).or_insert_with_key(new);
            all.reads = all.reads.saturating_add(reads);
            all.pull.add(pull);
            all.owners = all.owners.min(owners);
        }
        line.next.askers.push(asker);
        self.due = self.due.min(line.free_at);
        None
    }

    /// Looks at one cell leave `interval` apart. `begin` numbers a new one, and `known` gives the version at hand.
    pub fn take_steps(
        &mut self,
        (now, interval): (Time, Duration),
        mut begin: impl FnMut() -> u64,
        known: impl Fn(CellId, &Bytes) -> Option<Version>,
    ) -> Vec<(CellId, Step<Asker>)> {
        let mut steps = Vec::new();
        if now < self.due {
            return steps;
        }
        let patience = self
            .usual_wait
            .get()
            .mul_f32(PATIENCE_FACTOR)
            .max(PATIENCE_MIN)
            .max(interval * PATIENCE_INTERVALS_MIN);
        self.due = Time::NEVER;
        for (&owner, line) in &mut self.lines {
            while let Some(sent) = line.sent.pop_front_if(|it| now - it.first_at >= WAIT_MAX) {
                probe::hit("looks: one was given up");
                self.askers -= sent.batch.askers.len();
                steps.push((owner, Step::GiveUp(sent.number, sent.batch.askers)));
            }
            if line.may_send() && line.free_at <= now {
                let mut batch = std::mem::take(&mut line.next);
                for (key, (sought, version)) in &mut batch.keys {
                    *version = known(owner, key);
                    sought.had = version.as_ref().map(|it| it.origin.age.changed);
                }
                let owners = batch.keys.values().map(|it| u32::from(it.0.owners)).min();
                let number = begin();
                line.sent.push_back(Sent { number, batch, first_at: now, sendings: 0, until: now });
                line.free_at = now + interval * (owners.unwrap_or(0) / 2).clamp(1, INTERVALS_MAX);
            }
            for sent in &mut line.sent {
                if sent.until <= now {
                    sent.sendings += 1;
                    let end = sent.first_at + WAIT_MAX;
                    let is_wide =
                        sent.batch.keys.values().all(|it| it.0.owners > NARROW_OWNERS_MAX);
                    let patience = if is_wide { patience.max(WIDE_PATIENCE) } else { patience };
                    sent.until =
                        if sent.sendings < SENDINGS_MAX { end.min(now + patience) } else { end };
                    let sought = sent.batch.keys.values().map(|it| it.0.clone()).collect();
                    steps.push((owner, Step::Send(sent.number, sought)));
                }
                self.due = self.due.min(sent.until);
            }
            if line.may_send() {
                self.due = self.due.min(line.free_at);
            }
        }
        steps
    }

    /// Those who wait for the look with that number.
    pub fn askers_of(&self, (owner, number): (CellId, u64)) -> &[Asker] {
        let sent =
            self.lines.get(&owner).and_then(|line| line.sent.iter().find(|it| it.number == number));
        sent.map_or(&[], |it| &it.batch.askers)
    }

    /// The look with that number has had an answer for so many keys. Only the first counts.
    pub fn take_answered(
        &mut self,
        now: Time,
        (owner, number): (CellId, u64),
        keys: usize,
    ) -> Option<Batch<Asker>> {
        let Line { sent, free_at, next } = self.lines.get_mut(&owner)?;
        let is_it = |it: &Sent<Asker>| it.number == number || planted::is_on(Bug::TakeOtherLook);
        let at = sent.iter().position(|it| is_it(it) && it.batch.keys.len() == keys)?;
        let Sent { batch, first_at, .. } = sent.remove(at)?;
        if !next.askers.is_empty() {
            self.due = self.due.min(*free_at);
        }
        self.usual_wait.add(now - first_at);
        self.askers -= batch.askers.len();
        Some(batch)
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }
}
