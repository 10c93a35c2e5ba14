//! Judges a history of appends to lists, and reads of them, as Elle does.
//!
//! A list's last state gives the order of its appends, and a read's length says where it fell among
//! them. If these orders and that of real time have no cycle, the history is strictly serializable.

use std::collections::BTreeMap;

/// A transaction or a query. Its position in the history is the number that it appends.
#[derive(Clone, Debug, Default)]
pub(super) struct Call {
    pub start: usize,
    /// None while it may yet take effect.
    pub end: Option<usize>,
    /// None if that isn't known.
    pub took_effect: Option<bool>,
    /// Each list that it read, before any append of its own.
    pub reads: Vec<(usize, Vec<usize>)>,
    pub appends: Vec<usize>,
    /// Calls that must come after it, though they began before it ended.
    pub precedes: Vec<usize>,
}

/// `lists` are as they were after all calls, and no instant is later than `last_instant`.
pub(super) fn judge(
    calls: &[Call],
    lists: &BTreeMap<usize, Vec<usize>>,
    last_instant: usize,
) -> Result<(), String> {
    check_appends(calls, lists)?;
    let instant = |at: usize| calls.len() + at;
    let mut edges = Vec::from_iter((0..last_instant).map(|at| (instant(at), instant(at + 1))));
    edges.extend(lists.values().flat_map(|list| list.windows(2)).map(|pair| (pair[0], pair[1])));
    for (number, call) in calls.iter().enumerate() {
        edges.push((instant(call.start), number));
        edges.extend(call.end.map(|end| (number, instant(end))));
        edges.extend(call.precedes.iter().map(|&later| (number, later)));
        for (list, seen) in &call.reads {
            let Some(rest) = lists[list].strip_prefix(&seen[..]) else {
                return Err(format!("call {number} read {seen:?}, which list {list} never held"));
            };
            edges.extend(seen.last().map(|&writer| (writer, number)));
            edges.extend(rest.first().filter(|&&it| it != number).map(|&it| (number, it)));
        }
    }
    match find_cycle(instant(last_instant + 1), &edges) {
        None => Ok(()),
        Some(mut cycle) => {
            cycle.retain(|&node| node < calls.len());
            Err(format!("each of the calls {cycle:?} comes after the next"))
        }
    }
}

/// One query has found each call's number in all the lists that it appends to, or in none.
pub(super) fn check_wholeness(
    calls: &[Call],
    seen: &BTreeMap<usize, Vec<usize>>,
) -> Result<(), String> {
    let mut counts = vec![0; calls.len()];
    for &number in seen.values().flatten() {
        *counts.get_mut(number).ok_or("a number that nobody appended")? += 1;
    }
    let expected = |call: &Call| call.appends.iter().filter(|&it| seen.contains_key(it)).count();
    match seen.values().flatten().find(|&&number| counts[number] != expected(&calls[number])) {
        Some(number) => Err(format!("a query saw a part of call {number}: {seen:?}")),
        None => Ok(()),
    }
}

/// Each call has appended once to all its lists, or to none.
fn check_appends(calls: &[Call], lists: &BTreeMap<usize, Vec<usize>>) -> Result<(), String> {
    let mut found = vec![Vec::new(); calls.len()];
    for (&list, numbers) in lists {
        for &number in numbers {
            found.get_mut(number).ok_or("a number that nobody appended")?.push(list);
        }
    }
    for (number, (call, found)) in calls.iter().zip(found).enumerate() {
        let took_effect = call.took_effect.unwrap_or(!found.is_empty());
        if found != if took_effect { &call.appends[..] } else { &[] } {
            return Err(format!("call {number} is in the lists {found:?}, but was {call:?}"));
        }
    }
    Ok(())
}

/// Takes away the nodes that nothing leads to, and then walks backwards among any that are left.
fn find_cycle(nodes: usize, edges: &[(usize, usize)]) -> Option<Vec<usize>> {
    let (mut onward, mut inward) = (vec![Vec::new(); nodes], vec![0; nodes]);
    for &(from, to) in edges {
        onward[from].push(to);
        inward[to] += 1;
    }
    let mut free = Vec::from_iter((0..nodes).filter(|&node| inward[node] == 0));
    while let Some(node) = free.pop() {
        for &next in &onward[node] {
            inward[next] -= 1;
            free.extend((inward[next] == 0).then_some(next));
        }
    }
    let left = edges.iter().filter(|&&(from, _)| inward[from] > 0);
    let earlier = BTreeMap::from_iter(left.map(|&(from, to)| (to, from)));
    let on_cycle = (0..nodes).fold(*earlier.keys().next()?, |node, _| earlier[&node]);
    let before = |node: &usize| Some(earlier[node]).filter(|&it| it != on_cycle);
    Some(std::iter::successors(Some(on_cycle), before).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Call 0 appends to list 0, and then call 1 to list 1. A query that overlaps both sees these.
    fn judge_query(first: &[usize], second: &[usize]) -> Result<(), String> {
        let call =
            |start, end| Call { start, end: Some(end), took_effect: Some(true), ..Call::default() };
        let calls = [
            Call { appends: vec![0], ..call(1, 2) },
            Call { appends: vec![1], ..call(3, 4) },
            Call { reads: vec![(0, first.to_vec()), (1, second.to_vec())], ..call(0, 5) },
        ];
        judge(&calls, &BTreeMap::from([(0, vec![0]), (1, vec![1])]), 5)
    }

    #[test]
    fn a_query_may_not_see_a_write_without_one_that_had_ended_before_that() {
        assert_eq!(judge_query(&[], &[]), Ok(()));
        assert_eq!(judge_query(&[0], &[]), Ok(()));
        assert_eq!(judge_query(&[0], &[1]), Ok(()));
        assert!(judge_query(&[], &[1]).unwrap_err().contains("comes after"));
        assert!(judge_query(&[1], &[1]).unwrap_err().contains("never held"));
    }

    #[test]
    fn a_transaction_of_unknown_outcome_may_not_be_half_done() {
        let calls = [Call { appends: vec![0, 1], ..Call::default() }];
        let lists = |second| BTreeMap::from([(0, vec![0]), (1, second)]);
        assert_eq!(judge(&calls, &lists(vec![0]), 0), Ok(()));
        assert!(judge(&calls, &lists(vec![]), 0).is_err());
        assert!(judge(&calls, &lists(vec![0, 0]), 0).is_err());
    }
}
