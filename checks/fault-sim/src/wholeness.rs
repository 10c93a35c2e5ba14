//! What the clients' commits have done to each key, given that a commit takes effect at one instant.
//!
//! So once anybody has seen one of its values, it has taken effect on all its keys. And once its router
//! has resolved it, it has taken effect or never will.

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_history::{Action, Call, Condition};

/// One key's part in a commit.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub key: usize,
    pub value: Option<u64>,
    pub condition: Condition,
}

/// A commit that has taken effect, or may have.
#[derive(Clone)]
pub(crate) struct Saved {
    pub start: u64,
    pub attempts: Vec<Attempt>,
    /// What each attempt did, if its client was told.
    pub actions: Option<Vec<Action>>,
    /// When it can take no effect any more.
    pub end: Option<u64>,
    /// Whether it is known to have taken effect.
    pub is_certain: bool,
    /// The keys whose share may have been dropped, because its deciding cell was lost.
    pub orphans: Vec<usize>,
}

/// Adds the commits' calls to the histories of their keys, which hold all others.
pub(crate) fn add_commits(histories: &mut [Vec<Call>], commits: &[Saved]) {
    let reads = histories.iter().flatten().map(|call| (call.action, call.end));
    let told = commits
        .iter()
        .flat_map(|it| it.actions.iter().flatten().copied().zip(it.end.into_iter().cycle()));
    let mut first_seen = BTreeMap::<u64, u64>::new();
    for (action, end) in reads.chain(told) {
        if let Action::Read(Some(value))
        | Action::Applied { condition: Condition::Equals(value), .. } = action
        {
            first_seen.entry(value).and_modify(|seen| *seen = end.min(*seen)).or_insert(end);
        }
    }
    for commit in commits {
        let seen_at = |attempt: &Attempt| first_seen.get(&attempt.value?).copied();
        let first = commit.attempts.iter().filter_map(seen_at).min();
        let end = first
            .into_iter()
            .chain(commit.end)
            .min()
            .filter(|_| commit.is_certain || first.is_some());
        for (position, attempt @ &Attempt { key, value, condition }) in
            commit.attempts.iter().enumerate()
        {
            let is_applied = condition == Condition::Always || seen_at(attempt).is_some();
            let (end, action) =
                match (end.filter(|_| !commit.orphans.contains(&key)), &commit.actions) {
                    (Some(end), Some(actions)) => (end, actions[position]),
                    (Some(end), None) if is_applied => {
                        probe::hit("sim: a commit of unknown outcome had taken effect");
                        (end, Action::Applied { value, condition: Condition::Always })
                    }
                    _ => (commit.start, Action::Unknown(value)),
                };
            histories[key].push(Call { start: commit.start, end: end.max(commit.start), action });
        }
    }
}
