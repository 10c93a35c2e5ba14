//! Which parts of a run's commit must take effect together. A task may rest on any other that touched one of its keys.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::Seeded;
use huddle_wire::commit::Commit;
use indexmap::IndexMap;

/// Gives [`Commit::units`]. `of_tasks` has each task's unit, and `last_tasks` and `ties` are as the run has ended.
pub(super) fn units_of(
    commit: &Commit,
    of_tasks: &[u32],
    last_tasks: &IndexMap<Bytes, usize, Seeded>,
    ties: &BTreeSet<(usize, usize)>,
) -> Option<Box<[u32]>> {
    let mut parents = Vec::from_iter(0..of_tasks.len());
    let root = |parents: &mut [usize], task: usize| {
        let mut unit = *of_tasks.get(task)? as usize;
        while parents[unit] != unit {
            (parents[unit], unit) = (parents[parents[unit]], parents[unit]);
        }
        Some(unit)
    };
    for &(earlier, later) in ties {
        let (earlier, later) = (root(&mut parents, earlier)?, root(&mut parents, later)?);
        parents[later] = earlier;
    }
    let mut first_positions = vec![None; of_tasks.len()];
    let unit = |(position, key)| {
        Some(*first_positions[root(&mut parents, *last_tasks.get(key)?)?].get_or_insert(position))
    };
    (0..).zip(commit.keys()).map(unit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_of_one_transaction_or_with_a_key_in_common_are_one_unit() {
        let watched = Vec::from(["a", "b", "c", "d", "e"].map(Bytes::from));
        let last_tasks = watched.iter().cloned().zip(0..).collect();
        let commit = Commit { watched, ..Commit::default() };
        let units = |of_tasks| units_of(&commit, of_tasks, &last_tasks, &[(1, 4)].into());
        assert_eq!(units(&[0, 0, 2, 3, 4]), Some([0, 0, 2, 3, 0].into()));
        assert_eq!(units(&[]), None);
    }
}
