//! What the clients' commits have done to each key, given that a commit takes effect at one instant.
//!
//! So once anybody has seen one of its values, it has taken effect on all its keys. And once its router
//! has resolved it, it has taken effect or never will. But a value that a later salvage may have brought
//! shows nothing of the time before: it may have been only on a disk that the cell had gone on without.

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_history::{Action, Call, Condition};

use crate::rollbacks::Risk;
use crate::world::Micros;

/// The number of no value.
const UNSEEN: u64 = u64::MAX;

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
    pub began_at: Micros,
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
pub(crate) fn add_commits(histories: &mut [Vec<Call>], commits: &[Saved], risks: &[Vec<Risk>]) {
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
        let is_salvaged = |attempt: &Attempt| {
            let seen = attempt.value.and_then(|it| first_seen.get(&it));
            let may_bring = |risk: &Risk| {
                commit.end.zip(seen).is_some_and(|(end, &seen)| (end..seen).contains(&risk.instant))
                    && risk.back_to.is_some_and(|since| since <= commit.began_at)
            };
            !commit.is_certain && risks[attempt.key].iter().any(may_bring)
        };
        let seen_at = |attempt: &Attempt| {
            first_seen.get(&attempt.value?).copied().filter(|_| !is_salvaged(attempt))
        };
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
                    // Only that salvage may explain its value.
                    _ if is_salvaged(attempt) => (commit.start, Action::Unknown(Some(UNSEEN))),
                    _ => (commit.start, Action::Unknown(value)),
                };
            histories[key].push(Call { start: commit.start, end: end.max(commit.start), action });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rollbacks::{self, Try};

    /// A write of 7 ends as unknown, and a salvage follows at the instant 30. The key is read at 20, 40 and 50.
    fn explains(reads: [Option<u64>; 3], back_to: Option<Micros>) -> bool {
        let read = |(start, value)| Call { start, end: start + 1, action: Action::Read(value) };
        let mut histories = [Vec::from_iter([20, 40, 50].into_iter().zip(reads).map(read))];
        let commit = Saved {
            start: 10,
            began_at: 1000,
            attempts: vec![Attempt { key: 0, value: Some(7), condition: Condition::Always }],
            actions: None,
            end: Some(11),
            is_certain: false,
            orphans: Vec::new(),
        };
        let risks = [vec![Risk { instant: 30, may_vanish: false, back_to }]];
        add_commits(&mut histories, &[commit], &risks);
        let (tries, instants) = ([Try { start: 10, end: 11, value: Some(7) }], [(1001, 11)].into());
        let rollbacks = rollbacks::of(&histories[0], &tries, &risks[0], &instants);
        rollbacks::is_explained(&mut histories[0], &rollbacks)
    }

    #[test]
    fn an_unknown_write_shows_late_only_with_a_salvage_that_may_bring_it() {
        assert!(explains([None, Some(7), Some(7)], Some(0)));
        assert!(!explains([None, None, Some(7)], Some(0)));
        assert!(!explains([None, Some(7), Some(7)], Some(2000)));
        assert!(!explains([None, Some(7), Some(7)], None));
    }
}
