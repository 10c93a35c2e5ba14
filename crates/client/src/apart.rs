//! Many small commits that needn't be atomic together, each with its own result.
//!
//! Those that seem to be for one cell travel as one commit, which keeps to one cell. So a cell that is down
//! fails only its own. If it is refused for the sake of some parts, it is split, and both sides are tried again.
//! Only a few run in each cell at once, and each has a deadline of its own.
//!
//! Invariant: a part is sent only once no earlier one of its key can still take effect.

use std::collections::{BTreeMap, HashSet, VecDeque};

use huddle_base::SeededMap;
use huddle_router::{Rejected, Uncommitted};
use huddle_wire::commit::shares::{SHARE_BYTES_MAX, SHARE_KEYS_MAX};
use huddle_wire::commit::{Commit, Committed};
use huddle_wire::keyspace::unmarked;
use huddle_wire::{CellId, KeyHash};
use tokio::task::JoinSet;

use crate::{Client, CommitError, Error};

/// No more groups begin in a cell whose running ones weigh this much. Derived: the router's window for large writes.
const RUNNING_WEIGHT_MAX: usize = 8 * SHARE_BYTES_MAX;

/// The parts for one key, in order, each with its position. They stay together as long as they can.
type Run = Vec<(usize, Commit)>;
type Ended = Result<Committed, CommitError>;

/// What travels as one commit.
struct Group {
    runs: Vec<Run>,
    /// If its one run has been cut, the other pieces, the last first.
    rest: Vec<Run>,
}

impl Group {
    fn new(runs: Vec<Run>) -> Self {
        Self { runs, rest: Vec::new() }
    }

    /// A full share weighs [`SHARE_BYTES_MAX`].
    fn weight(&self) -> usize {
        let parts = self.runs.iter().flatten();
        parts.map(|(_, it)| it.size_bytes().max(SHARE_BYTES_MAX / SHARE_KEYS_MAX)).sum()
    }

    /// Notes the results that are final, and gives what is to be tried next.
    fn end(self, ended: Ended, results: &mut [Ended]) -> Vec<Self> {
        let Self { mut runs, mut rest } = self;
        match ended {
            Ok(committed) => share_out(committed, &runs, results),
            Err(error) if !is_for_one(&error) => {
                if let CommitError::Uncommitted(Uncommitted::Unreachable { keys }) = &error
                    && keys.len() < runs.len()
                {
                    let keys = HashSet::<_>::from_iter(keys);
                    runs.sort_by_cached_key(|run| !keys.contains(&unmarked(run[0].1.key(0))));
                    return vec![Self::new(runs.split_off(keys.len().max(1))), Self::new(runs)];
                }
                let unsent =
                    CommitError::Uncommitted(Uncommitted::Unreachable { keys: Vec::new() });
                fail(&runs, &error, results);
                fail(&rest, &unsent, results);
                return Vec::new();
            }
            Err(_) if runs.len() > 1 => {
                return vec![Self::new(runs.split_off(runs.len() / 2)), Self::new(runs)];
            }
            Err(_) if runs[0].len() > 1 => {
                let mut run = runs.remove(0);
                rest.extend([run.split_off(run.len() / 2), run]);
            }
            Err(error) => fail(&runs, &error, results),
        }
        Vec::from_iter(rest.pop().map(|run| Self { runs: vec![run], rest }))
    }
}

/// The groups that seem to be for one cell.
#[derive(Default)]
struct Line {
    waiting: VecDeque<Group>,
    running_weight: usize,
    /// Whether one couldn't reach it. The others would then wait out one deadline after another.
    is_hasty: bool,
}

impl Client {
    /// Commits each part, which must be for one qualified key. Those for one key take effect in order.
    pub(crate) async fn commit_apart(&self, parts: Vec<Commit>) -> Vec<Ended> {
        // A part keeps this only if its task is stopped with the runtime.
        let unless_empty =
            |part: &Commit| part.is_empty().then(Committed::default).ok_or(Error::Stopped.into());
        let mut results: Vec<_> = parts.iter().map(unless_empty).collect();
        let (mut groups, mut lines) = (self.groups(parts), BTreeMap::<CellId, Line>::new());
        let (mut tasks, mut lacks_room) = (JoinSet::new(), false);
        loop {
            for group in groups {
                lines.entry(self.likely_cell(&group.runs[0])).or_default().waiting.push_back(group);
            }
            for (&cell, line) in &mut lines {
                while line.running_weight < RUNNING_WEIGHT_MAX
                    && (tasks.is_empty() || !lacks_room)
                    && let Some(group) = line.waiting.pop_front()
                {
                    line.running_weight += group.weight();
                    let client = self.clone().hasty(self.patience.is_hasty || line.is_hasty);
                    let is_alone = lacks_room;
                    tasks.spawn(async move {
                        (client.send_group(&group.runs).await, cell, group, is_alone)
                    });
                }
            }
            let Some(Ok((ended, cell, group, was_alone))) = tasks.join_next().await else {
                return results;
            };
            let line = lines.entry(cell).or_default();
            line.running_weight -= group.weight();
            line.is_hasty |= ended.as_ref().is_err_and(|error| !is_for_one(error));
            // Its own other groups may have taken the client's room.
            lacks_room =
                matches!(ended, Err(CommitError::Other(Error::Rejected(Rejected::Overloaded))));
            groups =
                if lacks_room && !was_alone { vec![group] } else { group.end(ended, &mut results) };
        }
    }

    /// Too much work for a cell is first split up, and runs here only if it is one part.
    async fn send_group(&self, runs: &[Run]) -> Ended {
        match runs {
            [run] if matches!(&run[..], [(_, it)] if it.expected.is_empty() && it.watched.is_empty()) => {
                self.commit_however_heavy(|| joined(runs), true).await
            }
            _ => self.send_commit(joined(runs), true).await,
        }
    }

    fn likely_cell(&self, run: &Run) -> CellId {
        self.inner.task.common.likely_cell(KeyHash::of(run[0].1.key(0)))
    }

    /// Each is about one share.
    fn groups(&self, mut parts: Vec<Commit>) -> Vec<Group> {
        self.map().mark_tags(parts.iter_mut().flat_map(Commit::keys_mut));
        let (mut runs, mut places) = (Vec::<Run>::new(), SeededMap::default());
        for (position, part) in parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty()) {
            let place = *places.entry(part.key(0).clone()).or_insert(runs.len());
            runs.resize_with(runs.len().max(place + 1), Vec::new);
            runs[place].push((position, part));
        }
        let (mut groups, mut open) = (Vec::new(), BTreeMap::new());
        for run in runs {
            let cell = self.likely_cell(&run);
            let (group, positions, bytes) = open.entry(cell).or_insert((Vec::new(), 0, 0));
            let more =
                run.iter().fold((0, 0), |sum, (_, it)| (sum.0 + it.len(), sum.1 + it.size_bytes()));
            if !group.is_empty()
                && (*positions + more.0 > SHARE_KEYS_MAX || *bytes + more.1 > SHARE_BYTES_MAX)
            {
                groups.push(std::mem::take(group));
                (*positions, *bytes) = (0, 0);
            }
            (*positions, *bytes) = (*positions + more.0, *bytes + more.1);
            group.push(run);
        }
        groups.extend(open.into_values().map(|(group, ..)| group));
        groups.into_iter().map(Group::new).collect()
    }
}

/// Whether a commit was refused for what it holds, so that fewer parts may succeed.
fn is_for_one(error: &CommitError) -> bool {
    match error {
        CommitError::Uncommitted(why) => !matches!(why, Uncommitted::Unreachable { .. }),
        CommitError::Other(Error::Rejected(why)) => *why != Rejected::Overloaded,
        _ => false,
    }
}

fn fail(runs: &[Run], error: &CommitError, results: &mut [Ended]) {
    let mut error = error.clone();
    for (position, part) in runs.iter().flatten() {
        // All its group's keys would take 32 KB for each part.
        if let CommitError::Uncommitted(Uncommitted::Unreachable { keys })
        | CommitError::Unknown { keys, .. } = &mut error
        {
            *keys = vec![unmarked(part.key(0))];
        }
        results[*position] = Err(error.clone());
    }
}

fn joined(group: &[Run]) -> Commit {
    let mut all = Commit::default();
    for (_, part) in group.iter().flatten().cloned() {
        all.steps.extend(part.steps);
        all.expected.extend(part.expected);
        all.watched.extend(part.watched);
        all.keeps_places |= part.keeps_places;
    }
    all
}

fn share_out(all: Committed, group: &[Run], results: &mut [Ended]) {
    let (mut replies, mut versions) = (all.replies.into_iter(), all.versions.into_iter());
    for (position, part) in group.iter().flatten() {
        results[*position] = Ok(Committed {
            replies: replies.by_ref().take(part.steps.len()).collect(),
            versions: versions.by_ref().take(part.watched.len()).collect(),
        });
    }
}

#[cfg(test)]
mod tests {
    use huddle_commands::changes::{Change, commit_of};

    use super::*;

    #[test]
    fn no_later_part_of_a_key_is_sent_after_one_that_may_still_take_effect() {
        let run = Vec::from_iter((0..4).map(|at| (at, commit_of(&[Change::set("tea", "1")]))));
        let mut results = vec![Ok(Committed::default()); 4];
        let too_long = Error::from(Rejected::ValueTooLong).into();
        let mut next = Group::new(vec![run]).end(Err(too_long), &mut results);
        assert_eq!((next.len(), next[0].runs[0].len()), (1, 2));
        assert!(next.remove(0).end(Err(Error::Stopped.into()), &mut results).is_empty());
        let unsent = results.iter().map(|it| matches!(it, Err(CommitError::Uncommitted(_))));
        assert!(unsent.eq([false, false, true, true]));
    }
}
