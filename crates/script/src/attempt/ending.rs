//! When a run counts, and the commit that makes it so.
//!
//! **What was seen.** Records may come from several reads, so they may never have existed together. No
//! ending is given out until a commit has shown that they did, even one that changes nothing or is an
//! error. One record alone needs no such commit.
//!
//! **The time.** A run sees the latest of its keys' leaders' clocks. That has passed before its commit can begin, and
//! others may have read its keys since. So a run that reads `TIME` is repeated with a time a little *ahead* (`lead`), and
//! its commit holds its keys at that [instant](Commit::instant). No reader, expiry or other script then contradicts it.
//!
//! A run that has used the time must also conflict with any script that touched its keys since they were read. An absent
//! key has no version to show that, so it is watched first, and the run begins again with a later time. So it does if it
//! came to a key only after it had read the time, but not for ever, since the key may be named after that.
//!
//! **Expiries.** An item that has expired since the run has another version. One whose expiry the run has set itself
//! has not, so the commit is due before the first of those that it has then found alive. That holds in every run, even if
//! the expiry follows the time: a script that can't commit within its own key's life fails at its deadline. It makes way
//! for others meanwhile, and calls that only share a commit run apart.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Seeded, UnixMillis, probe};
use huddle_commands::dump::stamp_step;
use huddle_commands::{Showing, ShownTime, TimeUse};
use huddle_wire::commit::{COMMIT_BYTES_MAX, Commit, HOLD_MAX, Version};
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX};
use huddle_wire::step::{Action, Step};
use indexmap::IndexMap;

use super::units::units_of;
use super::{Attempt, Lateness, Next, Sent, ended};
use crate::work::{Ending, Stop, too_much};

/// How often a run begins again because it read a key after the time. One that names its keys after the
/// microsecond would never stop. Guessed.
const NEW_TIMES_MAX: u32 = 3;

impl Attempt {
    /// Takes the ending of the work.
    pub fn ran(&mut self, ending: Ending) -> Next {
        self.awaited_time = None;
        self.judge_for_query(&ending);
        if self.is_query {
            return self.ran_as_query(ending);
        }
        match ending {
            Ending::Wants { keys, has_read_clock, .. } => {
                self.is_time_pinned |= has_read_clock;
                self.want(keys);
                self.fetch()
            }
            Ending::Stopped(stop) => {
                self.end(Err(stop), self.keys(), Vec::new(), Vec::new(), false)
            }
            // The passed steps would see a later time than it has.
            Ending::Done { time_use, .. }
                if time_use != TimeUse::None && !self.given.passed.is_empty() =>
            {
                self.ran(Ending::stopped(self.tasks.len() - 1, too_much("read")))
            }
            Ending::Done {
                replies,
                mut steps,
                touched,
                ties,
                time_use,
                own_expiry,
                is_expiry_shared,
            } => {
                let keys: Vec<_> = touched.iter().map(|(key, _)| key.clone()).collect();
                let has_read_clock = time_use == TimeUse::Clock;
                let rests_on_time =
                    has_read_clock || time_use == TimeUse::Expiry && !steps.is_empty();
                let was_ahead = self.is_ahead;
                self.is_ahead |=
                    has_read_clock && !keys.is_empty() && !planted::is_on(Bug::SwapOvertakenItem);
                if let Some(next) = self.order_by_time(&keys, time_use, rests_on_time) {
                    return next;
                }
                if self.is_ahead && !was_ahead {
                    self.given.time = self.ahead_of(self.given.time, 2);
                    return self.fetch();
                }
                self.awaited_time = match time_use {
                    // It has no commit that could wait.
                    TimeUse::Clock if keys.is_empty() => Some(self.given.time.plus(1)),
                    // Its commit waits for the rest, with its keys locked.
                    _ if self.is_ahead => {
                        let lead = self.ahead_of(UnixMillis(0), 2).0;
                        Some(self.given.time.plus(-lead - CLOCK_WAIT_MAX.as_millis() as i64))
                    }
                    TimeUse::None | TimeUse::Clock => None,
                    TimeUse::Expiry => Some(self.given.time.plus(-CLOCK_TOLERANCE_MILLIS)),
                };
                let last_tasks: IndexMap<_, _, Seeded> = touched.into_iter().collect();
                let writers = steps
                    .iter()
                    .map(|step| last_tasks.get(&step.key).copied().unwrap_or(0))
                    .chain((self.tasks.len()..).take(self.given.passed.len()))
                    .collect();
                steps.extend_from_slice(&self.given.passed);
                let mut next = self.end(Ok(replies), keys, steps, writers, has_read_clock);
                if let Next::Commit { commit } = &mut next {
                    commit.due_before = own_expiry;
                    self.lateness =
                        match is_expiry_shared && self.given.units.iter().any(|&it| it > 0) {
                            true => Some(Lateness::Shared),
                            // A conflict long before the expiry is another writer's doing.
                            false => own_expiry
                                .filter(|it| it.since(self.given.time) < HOLD_MAX)
                                .map(|_| Lateness::Own),
                        };
                    if self.given.watched.is_empty() {
                        commit.units = units_of(commit, &self.given.units, &last_tasks, &ties)
                            .unwrap_or_default();
                    }
                }
                next
            }
        }
    }

    /// What must be done before a run that has used the time can count, if anything.
    fn order_by_time(
        &mut self,
        touched: &[Bytes],
        time_use: TimeUse,
        rests_on_time: bool,
    ) -> Option<Next> {
        let held = |key: &Bytes| self.keys.get(key).expect("a run that is done had all its keys");
        let takes_new_time = time_use != TimeUse::None
            && self.new_times < NEW_TIMES_MAX
            && touched.iter().any(|key| held(key).is_late);
        let needs_anchor = |key: &&Bytes| {
            let held = held(key);
            rests_on_time && held.version() == Version::ABSENT && (takes_new_time || !held.is_late)
        };
        let watched: Vec<_> = touched.iter().filter(needs_anchor).cloned().collect();
        if watched.is_empty() && !takes_new_time || planted::is_on(Bug::SwapOvertakenItem) {
            return None;
        }
        self.new_times += u32::from(takes_new_time);
        self.keep_only(touched.to_vec());
        if watched.is_empty() {
            return Some(self.start_again());
        }
        probe::hit("script: an absent key was watched for the sake of the time");
        Some(self.send(Sent::Anchors(watched.clone()), Commit { watched, ..Commit::default() }))
    }

    fn end(
        &mut self,
        result: Result<Vec<Bytes>, Stop>,
        touched: Vec<Bytes>,
        mut steps: Vec<Step>,
        writers: Vec<usize>,
        has_read_clock: bool,
    ) -> Next {
        // Deleting an absent key does nothing, but a watch must notice a key that came and went.
        for step in steps.iter_mut().filter(|step| step.action == Action::Delete) {
            if self.keys.get(&step.key).is_some_and(|held| !held.version().exists) {
                *step = stamp_step(step.key.clone());
            }
        }
        if has_read_clock && !planted::is_on(Bug::SwapOvertakenItem) {
            let written: BTreeSet<_> = steps.iter().map(|step| step.key.clone()).collect();
            steps.extend(
                touched.iter().filter(|key| !written.contains(*key)).cloned().map(stamp_step),
            );
            let shown = ShownTime { time: self.given.time, showing: Showing::Ahead };
            steps.extend(touched.iter().map(|key| shown.step(key.clone())));
        }
        // A lock's records may be old.
        let needs_check = touched.len() > usize::from(self.rank.is_none() && !self.is_ahead);
        if steps.is_empty() && !needs_check && self.given.watched.is_empty() {
            return ended(result);
        }
        let version = |key: &Bytes| Some((key.clone(), self.keys.get(key)?.version()));
        let seen = touched.iter().filter_map(version);
        let expected = seen.chain(self.given.watched.iter().cloned()).collect();
        let instant = self.is_ahead.then_some(self.given.time);
        let mut commit = Commit { expected, instant, ..Commit::of(steps) };
        if !self.given.passed.is_empty() {
            commit.reply_bytes_max = self.given.reply_bytes_max;
        }
        if commit.size_bytes() > COMMIT_BYTES_MAX && !commit.steps.is_empty() {
            return self.ran(Ending::stopped(self.tasks.len() - 1, too_much("write")));
        }
        self.keep_only(touched.clone());
        self.send(Sent::Ending { result, writers, touched }, commit)
    }
}
