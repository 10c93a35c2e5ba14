//! Checks that what clients saw of one key is linearizable. Porcupine does the search.
//!
//! Every value written must be different, and the key must start absent.
//!
//! A write with an unknown outcome may take effect at any later time, and each one left open would
//! double the search. So one whose value somebody saw must have taken effect by then. The others
//! become spares, each of which may be spent once to explain an answer that nothing else does. The
//! conditions of unknown writes are ignored: that can excuse a history, but never accuse one.
//!
//! That is the model of plain strings. [`commands`] has one for hashes, counters and expiries.

pub mod commands;

use std::collections::HashMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

const SEARCH_MAX: Duration = Duration::from_secs(30);

/// One operation on the key. Leave out reads that failed, and writes certainly not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// When it was sent, on a clock that all calls share.
    pub start: u64,
    /// When its answer came.
    pub end: u64,
    /// What was asked and answered.
    pub action: Action,
}

/// What was asked and answered. Values are given as numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A read returned this.
    Read(Option<u64>),
    /// A read found that the key exists, without its value.
    Exists,
    /// A write was acknowledged.
    Applied {
        /// What it wrote; none is a delete.
        value: Option<u64>,
        /// What held just before. If the answer says whether the key existed, that belongs here.
        condition: Condition,
    },
    /// A write was refused because this didn't hold.
    Failed(Condition),
    /// A write of this may or may not be applied, at any time after its start.
    Unknown(Option<u64>),
    /// What the key held may have been lost, during this call and no later.
    PossibleLoss,
}

/// Something that is true or false of the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Always true.
    Always,
    /// It doesn't exist.
    Absent,
    /// It exists.
    Present,
    /// It has this value.
    Equals(u64),
}

/// Whether some order of the calls, each at an instant within its span, explains every answer.
///
/// # Panics
///
/// If the search takes too long, rather than use up all memory. It doubles with each call that is
/// open at the same time, so clients should keep to about ten on one key.
pub fn is_linearizable(calls: &[Call]) -> bool {
    let mut first_seen: HashMap<u64, u64> = HashMap::new();
    for call in calls {
        if let Action::Read(Some(value))
        | Action::Applied { condition: Condition::Equals(value), .. } = call.action
        {
            first_seen.entry(value).and_modify(|end| *end = call.end.min(*end)).or_insert(call.end);
        }
    }
    let operations = calls.iter().map(|call| {
        let (op, end) = match call.action {
            Action::Unknown(value) => match value.and_then(|value| first_seen.get(&value)) {
                Some(&seen) => (Action::Applied { value, condition: Condition::Always }, seen),
                None => (call.action, call.start),
            },
            action => (action, call.end),
        };
        let (call_time, return_time) = (call.start as i64, end.max(call.start) as i64);
        Operation::<Register> { client_id: None, call_time, return_time, op, metadata: None }
    });
    let result = porcupine_rs::check_operations_timeout(&Vec::from_iter(operations), SEARCH_MAX);
    assert!(result != CheckResult::Unknown, "too many calls overlap for the history to be checked");
    result == CheckResult::Ok
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Register {
    holds: Holds,
    spare_sets: u32,
    spare_deletes: u32,
    /// Whether no answer has shown yet what came of a possible loss.
    may_be_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Holds {
    #[default]
    Nothing,
    Value(u64),
    /// A value that nobody ever saw.
    Unseen,
    /// Some spare has replaced the last value, and nothing shows yet which.
    Replaced,
}

impl Register {
    /// The register once `condition` is known to be true, spending a spare if that takes one.
    fn given(self, condition: Condition) -> Option<Self> {
        let known = Self { may_be_lost: false, ..self };
        match (condition, self.holds) {
            (Condition::Always, _) => Some(self),
            (Condition::Absent, Holds::Nothing)
            | (Condition::Present, Holds::Value(_) | Holds::Unseen) => Some(known),
            (Condition::Equals(value), holds) => (holds == Holds::Value(value)).then_some(known),
            (Condition::Absent, _) if self.may_be_lost => {
                Some(Self { holds: Holds::Nothing, ..known })
            }
            (Condition::Absent, _) => {
                let spare_deletes = self.spare_deletes.checked_sub(1)?;
                Some(Self { holds: Holds::Nothing, spare_deletes, ..known })
            }
            (Condition::Present, _) => {
                let spare_sets = self.spare_sets.checked_sub(1)?;
                Some(Self { holds: Holds::Unseen, spare_sets, ..known })
            }
        }
    }

    fn given_not(self, condition: Condition) -> Option<Self> {
        match condition {
            Condition::Always => None,
            Condition::Absent => self.given(Condition::Present),
            Condition::Present => self.given(Condition::Absent),
            Condition::Equals(value) if self.holds != Holds::Value(value) => Some(self),
            Condition::Equals(_) => (self.may_be_lost || self.spare_sets + self.spare_deletes > 0)
                .then_some(Self { holds: Holds::Replaced, ..self }),
        }
    }

    fn after(self, action: Action) -> Option<Self> {
        match action {
            Action::Read(value) => self.given(value.map_or(Condition::Absent, Condition::Equals)),
            Action::Exists => self.given(Condition::Present),
            Action::Applied { value, condition } => {
                let holds = value.map_or(Holds::Nothing, Holds::Value);
                Some(Self { holds, may_be_lost: false, ..self.given(condition)? })
            }
            Action::Failed(condition) => self.given_not(condition),
            Action::Unknown(Some(_)) => Some(Self { spare_sets: self.spare_sets + 1, ..self }),
            Action::Unknown(None) => Some(Self { spare_deletes: self.spare_deletes + 1, ..self }),
            Action::PossibleLoss => Some(Self { may_be_lost: true, ..self }),
        }
    }
}

impl Model for Register {
    type State = Self;
    type Op = Action;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, action: &Action) -> (bool, Self) {
        state.after(*action).map_or((false, *state), |next| (true, next))
    }
}

#[cfg(test)]
mod tests {
    use super::Action::{Exists, Failed, PossibleLoss, Read, Unknown};
    use super::*;

    fn set(value: u64) -> Action {
        Action::Applied { value: Some(value), condition: Condition::Always }
    }

    fn one_after_another(actions: &[Action]) -> bool {
        let call = |(at, &action): (u64, _)| Call { start: 2 * at, end: 2 * at + 1, action };
        is_linearizable(&(0..).zip(actions).map(call).collect::<Vec<_>>())
    }

    #[test]
    fn known_bad_histories_are_refused() {
        let swap = |value| Action::Applied { value: Some(value), condition: Condition::Equals(1) };
        let bad: [&[Action]; 9] = [
            &[set(1), set(2), Read(Some(1))],
            &[set(1), Read(None)],
            &[Read(Some(1)), set(1)],
            &[Read(Some(1)), Unknown(Some(1))],
            &[set(1), swap(2), swap(3)],
            &[set(1), Failed(Condition::Equals(1))],
            &[Exists],
            &[Unknown(Some(1)), Read(Some(1)), set(2), Read(Some(1))],
            &[set(1), Unknown(None), Read(None), set(2), Read(None)],
        ];
        for history in bad {
            assert!(!one_after_another(history), "{history:?}");
        }
    }

    #[test]
    fn an_unknown_write_may_land_late_or_never() {
        let good: [&[Action]; 4] = [
            &[Unknown(Some(1)), set(2), Read(Some(2)), Read(Some(1))],
            &[Unknown(Some(1)), Read(None)],
            &[Unknown(Some(1)), Read(None), Exists],
            &[set(1), Unknown(None), Failed(Condition::Equals(1)), Read(None)],
        ];
        for history in good {
            assert!(one_after_another(history), "{history:?}");
        }
    }

    #[test]
    fn a_possible_loss_excuses_no_later_one() {
        assert!(one_after_another(&[set(1), PossibleLoss, Read(None)]));
        assert!(one_after_another(&[set(1), PossibleLoss, Read(Some(1))]));
        assert!(!one_after_another(&[set(1), PossibleLoss, set(2), Read(None)]));
        assert!(!one_after_another(&[set(1), PossibleLoss, Read(Some(1)), Read(None)]));
    }

    #[test]
    fn reads_during_a_write_may_see_either_value_but_never_go_back() {
        let history = |first, second| {
            let spans = [(0, 1, set(1)), (2, 9, set(2)), (3, 4, Read(first)), (5, 6, Read(second))];
            is_linearizable(&spans.map(|(start, end, action)| Call { start, end, action }))
        };
        assert!(history(Some(1), Some(2)));
        assert!(!history(Some(2), Some(1)));
    }
}
