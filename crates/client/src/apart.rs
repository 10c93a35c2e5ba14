//! Many small commits that needn't be atomic together, each with its own result.
//!
//! Those that seem to be for one cell travel as one commit, so a cell that is down fails only its own.
//! If that is refused for the sake of one part, its halves are tried apart.

use std::collections::BTreeMap;

use huddle_base::SeededMap;
use huddle_router::Uncommitted;
use huddle_wire::KeyHash;
use huddle_wire::commit::shares::{SHARE_BYTES_MAX, SHARE_KEYS_MAX};
use huddle_wire::commit::{Commit, Committed};
use tokio::task::JoinSet;

use crate::{Client, CommitError, Error};

/// The parts for one key, in order, each with its position. They stay together as long as they can.
type Run = Vec<(usize, Commit)>;

impl Client {
    /// Commits each part, which must be for one qualified key. Those for one key take effect in order.
    pub(crate) async fn commit_apart(
        &self,
        parts: Vec<Commit>,
    ) -> Vec<Result<Committed, CommitError>> {
        // A part keeps this only if its task is stopped with the runtime.
        let unless_empty =
            |part: &Commit| part.is_empty().then(Committed::default).ok_or(Error::Stopped.into());
        let mut results: Vec<_> = parts.iter().map(unless_empty).collect();
        let (client, mut tasks) = (self.clone(), JoinSet::new());
        let mut groups = self.groups(parts);
        loop {
            for group in groups.drain(..) {
                let client = client.clone();
                tasks.spawn(async move { (client.commit(joined(&group)).await, group) });
            }
            let Some(Ok((ended, mut group))) = tasks.join_next().await else { return results };
            let is_for_one = matches!(&ended, Err(CommitError::Uncommitted(why)) if !matches!(why, Uncommitted::Unreachable { .. }));
            match ended {
                Ok(committed) => share_out(committed, &group, &mut results),
                Err(_) if is_for_one && group.len() > 1 => {
                    groups = vec![group.split_off(group.len() / 2), group]
                }
                Err(_) if is_for_one && group[0].len() > 1 => {
                    for (position, part) in group.remove(0) {
                        results[position] = client.commit(part).await;
                    }
                }
                Err(error) => {
                    group.iter().flatten().for_each(|it| results[it.0] = Err(error.clone()))
                }
            }
        }
    }

    /// Each is about one share.
    fn groups(&self, mut parts: Vec<Commit>) -> Vec<Vec<Run>> {
        self.map().mark_tags(parts.iter_mut().flat_map(Commit::keys_mut));
        let (mut runs, mut places) = (Vec::<Run>::new(), SeededMap::default());
        for (position, part) in parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty()) {
            let place = *places.entry(part.key(0).clone()).or_insert(runs.len());
            runs.resize_with(runs.len().max(place + 1), Vec::new);
            runs[place].push((position, part));
        }
        let (mut groups, mut open) = (Vec::new(), BTreeMap::new());
        for run in runs {
            let cell = self.inner.task.common.likely_cell(KeyHash::of(run[0].1.key(0)));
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
        groups
    }
}

fn joined(group: &[Run]) -> Commit {
    let mut all = Commit::default();
    for (_, part) in group.iter().flatten().cloned() {
        all.steps.extend(part.steps);
        all.expected.extend(part.expected);
        all.watched.extend(part.watched);
    }
    all
}

fn share_out(all: Committed, group: &[Run], results: &mut [Result<Committed, CommitError>]) {
    let (mut replies, mut versions) = (all.replies.into_iter(), all.versions.into_iter());
    for (position, part) in group.iter().flatten() {
        results[*position] = Ok(Committed {
            replies: replies.by_ref().take(part.steps.len()).collect(),
            versions: versions.by_ref().take(part.watched.len()).collect(),
        });
    }
}
