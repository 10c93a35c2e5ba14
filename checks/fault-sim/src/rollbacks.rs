//! Checks a key's history, in which a recovery may have taken it back to an earlier value.

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_history::{Action, Call, Condition, is_linearizable};

use crate::world::Micros;

/// What one recovery may have done to a key.
#[derive(Clone)]
pub(crate) struct Risk {
    /// That of the commit. No call starts or ends at it, or at the next.
    pub instant: u64,
    pub may_vanish: bool,
    pub back_to: Option<Micros>,
}

/// A value that a commit tried to write. A salvaged disk may hold it, though its cell went on without it.
#[derive(Clone)]
pub(crate) struct Try {
    pub start: u64,
    pub end: u64,
    pub value: Option<u64>,
}

/// At one instant from `start` to `end`, the key may have got any of these values again.
#[derive(Debug)]
pub(crate) struct Rollback {
    start: u64,
    end: u64,
    values: Vec<Option<u64>>,
}

/// What the risks amount to. `instants` says when calls ended.
pub(crate) fn of(
    history: &[Call],
    tries: &[Try],
    risks: &[Risk],
    instants: &BTreeMap<Micros, u64>,
) -> Vec<Rollback> {
    let before = |time: Micros| instants.range(..time).next_back().map_or(0, |(_, &it)| it);
    let mut rollbacks = Vec::new();
    for risk in risks {
        let (start, end) = (risk.instant, risk.instant + 1);
        let mut values = Vec::new();
        if let Some(since) = risk.back_to.map(before) {
            values = values_during(history, &rollbacks, since..end);
            values.extend(
                tries.iter().filter(|it| it.end > since && it.start < end).map(|it| it.value),
            );
        }
        values.extend(risk.may_vanish.then_some(None));
        rollbacks.push(Rollback { start, end, values });
    }
    rollbacks
}

/// The values that a key may have had at some instant of `span`.
fn values_during(history: &[Call], earlier: &[Rollback], span: Range<u64>) -> Vec<Option<u64>> {
    let is_applied =
        |it: &&Call| matches!(it.action, Action::Applied { .. }) && it.end <= span.start;
    // Whatever had ended before this write began was overwritten.
    let overwritten = history.iter().filter(is_applied).map(|it| it.start).max();
    let written =
        history.iter().filter(|it| it.start < span.end).filter_map(|call| match call.action {
            Action::Applied { value, .. } if Some(call.end) > overwritten => Some(value),
            Action::Unknown(value) => Some(value),
            _ => None,
        });
    let earlier = earlier.iter().filter(|it| Some(it.end) > overwritten);
    let returned = earlier.flat_map(|it| it.values.iter().copied());
    written.chain(returned).chain(overwritten.is_none().then_some(None)).collect()
}

/// Whether some outcome of each rollback makes `history` linearizable.
pub(crate) fn is_explained(history: &mut Vec<Call>, rollbacks: &[Rollback]) -> bool {
    let Some((first, later)) = rollbacks.split_first() else { return is_linearizable(history) };
    let is_seen = |value: &Option<u64>| {
        history.iter().filter(|it| it.end > first.start).any(|call| match call.action {
            Action::Applied { condition: Condition::Equals(it), .. } => Some(it) == *value,
            action => action == Action::Read(*value) || value.is_none(),
        })
    };
    let (mut values, unseen): (Vec<_>, Vec<_>) = first.values.iter().copied().partition(is_seen);
    // One value that nobody has seen since explains as much as another.
    values.extend(unseen.into_iter().take(2));
    values.sort_unstable();
    values.dedup();
    is_explained(history, later)
        || values.into_iter().any(|value| {
            let action = Action::Applied { value, condition: Condition::Always };
            history.push(Call { start: first.start, end: first.end, action });
            let is_explained = is_explained(history, later);
            history.pop();
            is_explained
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(value: u64) -> Action {
        Action::Applied { value: Some(value), condition: Condition::Always }
    }

    /// The key is set to 1, 2 and 3, and the disk that is salvaged was complete after the second.
    fn explains(reads: &[Option<u64>]) -> bool {
        let actions =
            [set(1), set(2), set(3)].into_iter().chain(reads.iter().map(|&it| Action::Read(it)));
        let call = |(start, action)| Call { start, end: start + 1, action };
        let mut history = Vec::from_iter((0..).step_by(10).zip(actions).map(call));
        let rollback =
            Rollback { start: 25, end: 26, values: values_during(&history, &[], 15..26) };
        is_explained(&mut history, &[rollback])
    }

    #[test]
    fn a_key_goes_back_once_and_no_further_than_the_printed_time() {
        assert!(explains(&[Some(3), Some(3)]) && explains(&[Some(2), Some(2)]));
        assert!(!explains(&[Some(1)]) && !explains(&[None]));
        assert!(!explains(&[Some(3), Some(2)]) && !explains(&[Some(2), Some(3)]));
    }
}
