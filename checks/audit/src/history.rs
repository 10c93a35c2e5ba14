//! Every key's calls, and the check that each key's are linearizable.
//!
//! A history that is sound until the last read of all counts against durability, and any other
//! against reads. A client can't always tell a lost write from a stale read. One that is too tangled to
//! search counts as broken, never as sound.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::{Mutex, MutexGuard};

use huddle_history::{Action, Call, search};

use crate::keys::Key;
use crate::report::{Findings, Promise};

const CHECKING_THREADS: usize = 4;
const CALLS_SHOWN: usize = 14;
/// Finding where a history goes wrong takes many searches, and only a few are shown.
const EXPLAINED_PER_THREAD: usize = 3;

#[derive(Default)]
pub struct History(Mutex<HashMap<Key, Vec<Call>>>);

impl History {
    fn calls(&self) -> MutexGuard<'_, HashMap<Key, Vec<Call>>> {
        self.0.lock().expect("nothing panics while holding it")
    }

    /// A key with no action is still read at the end: a write refused as "not applied" may be there.
    pub fn record(
        &self,
        start: u64,
        end: u64,
        actions: impl IntoIterator<Item = (Key, Option<Action>)>,
    ) {
        let mut calls = self.calls();
        for (key, action) in actions {
            calls.entry(key).or_default().extend(action.map(|action| Call { start, end, action }));
        }
    }

    pub fn keys(&self) -> Vec<Key> {
        self.calls().keys().copied().collect()
    }

    pub fn check(&self, last_reads_from: u64, findings: &Findings) {
        let remaining = Mutex::new(std::mem::take(&mut *self.calls()).into_iter());
        let check_some = || {
            let mut explained = 0;
            while let Some((key, calls)) = remaining.lock().ok().and_then(|mut keys| keys.next()) {
                findings.checked(Promise::Latest, calls.len());
                let is_sound = search(&calls);
                if is_sound.is_none() {
                    findings.breach(
                        Promise::Latest,
                        format!("the search gave up on the answers for {key}"),
                    );
                } else if is_sound == Some(false) {
                    let was_sound = search(&as_of(&calls, last_reads_from)) == Some(true);
                    explained += 1;
                    let detail = if explained <= EXPLAINED_PER_THREAD {
                        explain(&calls)
                    } else {
                        String::new()
                    };
                    let promise = if was_sound { Promise::Durable } else { Promise::Latest };
                    findings.breach(
                        promise,
                        format!("no order explains the answers for {key}{detail}"),
                    );
                }
            }
        };
        std::thread::scope(|scope| {
            (0..CHECKING_THREADS).for_each(|_| drop(scope.spawn(check_some)))
        });
    }
}

/// What the clients knew at `time`.
fn as_of(calls: &[Call], time: u64) -> Vec<Call> {
    let begun = calls.iter().filter(|call| call.start <= time);
    begun
        .filter_map(|&call| match call.action {
            _ if call.end <= time => Some(call),
            Action::Applied { value, .. } | Action::Unknown(value) => {
                Some(Call { action: Action::Unknown(value), ..call })
            }
            _ => None,
        })
        .collect()
}

/// The last calls up to the first answer that can't be explained, and the last writes.
fn explain(calls: &[Call]) -> String {
    let mut ends: Vec<u64> = calls.iter().map(|call| call.end).collect();
    ends.sort_unstable();
    let sound = ends.partition_point(|&end| search(&as_of(calls, end)) == Some(true));
    let mut known = as_of(calls, ends[sound.min(ends.len() - 1)]);
    known.sort_unstable_by_key(|call| std::cmp::Reverse(call.end));
    let mut shown = known.drain(..CALLS_SHOWN.min(known.len())).collect::<Vec<_>>();
    shown.extend(
        known
            .iter()
            .filter(|call| matches!(call.action, Action::Applied { .. } | Action::Unknown(_)))
            .take(3),
    );
    shown.iter().rev().fold(":".to_owned(), |mut text, Call { start, end, action }| {
        let _ = write!(
            text,
            "\n      {:.4} s to {:.4} s: {action:?}",
            *start as f64 / 1e6,
            *end as f64 / 1e6
        );
        text
    })
}

#[cfg(test)]
mod tests {
    use huddle_history::Condition;

    use super::*;
    use crate::keys::{Family, Set};

    fn verdicts(last_reads_from: u64) -> [String; 2] {
        let (history, findings) = (History::default(), Findings::default());
        let key = Set { family: Family::Shared, number: 0 }.keys()[0];
        let set = |value| Action::Applied { value: Some(value), condition: Condition::Always };
        for (start, action) in [(0, set(1)), (10, set(2)), (20, Action::Read(Some(1)))] {
            history.record(start, start + 1, [(key, Some(action))]);
        }
        history.check(last_reads_from, &findings);
        let report = serde_json::json!(findings.take_report(0));
        [0, 1].map(|place| report["promises"][place]["verdict"].as_str().unwrap().to_owned())
    }

    #[test]
    fn an_old_value_is_a_lost_write_at_the_end_and_a_stale_read_before() {
        assert_eq!(verdicts(15), ["broken", "kept"]);
        assert_eq!(verdicts(30), ["not checked", "broken"]);
    }
}
