//! A round: pipelined commands that are carried out together.
//!
//! Its writes go to the cluster as one batch, beside its reads. Invariants: replies are in the order
//! of the commands; writes to one key are applied in order; and a read and a write of one key are
//! never in the same round, so each sees the other as if they had been sent one at a time.
//! Commands on different keys, and reads of the same key, may take effect in any order.

mod read;
mod write;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{join, join_all};
use huddle_wire::KeyHash;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::command::Step;
use crate::gateway::Worker;
use crate::operate;
use crate::resp::Outbox;

/// A round takes another step only while it stays within these. Its first may be of any size.
const STEPS_MAX: usize = 2048;
const KEYS_MAX: usize = 4096;
/// Writes to one key take a round trip each, and all must fit in the round's one deadline.
const WRITES_PER_KEY_MAX: u32 = 16;
/// A round reads as many keys as should bring this many bytes. Far more needs a loan of memory.
const VALUE_BYTES_USUAL: usize = 2 << 20;

/// What a connection's rounds pass on to each other.
#[derive(Debug)]
pub struct Past {
    /// The fan-out of the last read.
    fanout: u32,
    /// The most keys for the next round to read, going by the size of the last values.
    read_keys_max: usize,
}

impl Default for Past {
    fn default() -> Self {
        Self { fanout: 0, read_keys_max: 16 }
    }
}

/// Steps that don't depend on each other.
#[derive(Debug, Default)]
pub struct Round {
    steps: Vec<Step>,
    read_count: usize,
    write_count: usize,
    /// The keys of the first `hashed_steps`. A round of reads alone never needs them.
    read_hashes: FxHashSet<KeyHash>,
    /// With how often each is written.
    write_hashes: FxHashMap<KeyHash, u32>,
    hashed_steps: usize,
}

impl Round {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Adds a step, or gives it back if it must wait for the next round.
    pub fn push(&mut self, step: Step, past: &Past) -> Option<Step> {
        let (reads, writes) = match &step {
            Step::Read(_, keys) => (keys.len(), 0),
            Step::Write(_, changes) => (0, changes.len()),
            _ => (0, 0),
        };
        if let Some(first) = self.steps.first() {
            let is_alone = |step: &Step| matches!(step, Step::Operate(_));
            let key_count = self.read_count + self.write_count + reads + writes;
            let is_full = self.steps.len() == STEPS_MAX
                || key_count > KEYS_MAX
                || reads > 0 && self.read_count + reads > past.read_keys_max;
            if is_full || is_alone(first) || is_alone(&step) || self.conflicts_with(&step) {
                return Some(step);
            }
        }
        self.read_count += reads;
        self.write_count += writes;
        self.steps.push(step);
        None
    }

    fn conflicts_with(&mut self, step: &Step) -> bool {
        match step {
            Step::Read(_, keys) if self.write_count > 0 => {
                self.hash_keys();
                keys.iter().any(|key| self.write_hashes.contains_key(&KeyHash::of(key)))
            }
            Step::Write(_, changes) => {
                self.hash_keys();
                changes.iter().map(|change| KeyHash::of(&change.key)).any(|hash| {
                    self.read_hashes.contains(&hash)
                        || self.write_hashes.get(&hash) >= Some(&WRITES_PER_KEY_MAX)
                })
            }
            _ => false,
        }
    }

    fn hash_keys(&mut self) {
        for step in &self.steps[self.hashed_steps..] {
            match step {
                Step::Read(_, keys) => {
                    self.read_hashes.extend(keys.iter().map(|key| KeyHash::of(key)));
                }
                Step::Write(_, changes) => {
                    for change in changes {
                        *self.write_hashes.entry(KeyHash::of(&change.key)).or_default() += 1;
                    }
                }
                _ => {}
            }
        }
        self.hashed_steps = self.steps.len();
    }

    /// Carries the steps out and replies to each.
    pub async fn run(self, worker: &Worker, past: &mut Past, outbox: &mut Outbox) {
        let mut changes = Vec::with_capacity(self.write_count);
        let (value_bytes, mut queries) = (AtomicUsize::new(0), Vec::new());
        for step in &self.steps {
            match step {
                Step::Read(form, keys) => {
                    queries.push(read::query(worker, *form, keys, &value_bytes))
                }
                Step::Write(_, own) => changes.extend_from_slice(own),
                _ => {}
            }
        }
        let (answers, mut batch) = join(join_all(queries), write::apply(worker, changes)).await;
        if self.read_count > 0 {
            let fitting = self.read_count * VALUE_BYTES_USUAL / value_bytes.load(Relaxed).max(1);
            past.read_keys_max = fitting.min(4 * past.read_keys_max).clamp(1, KEYS_MAX);
        }
        let mut answers = answers.into_iter();
        for step in self.steps {
            match step {
                Step::Reply(reply) => reply.write(outbox),
                Step::Last => outbox.integer(past.fanout),
                Step::Read(form, keys) => {
                    let answer = answers.next().expect("each read made a query");
                    past.fanout = answer.fanout;
                    answer.reply(form, &keys, outbox);
                }
                Step::Write(form, changes) => batch.reply(form, &changes, outbox),
                Step::Operate(operation) => {
                    Box::pin(operate::run(worker, operation)).await.write(outbox);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_client::Change;

    use super::*;
    use crate::command::{Operation, ReadForm, WriteForm};

    /// The sizes of the rounds that a pipeline of `r`eads, `w`rites and `o`perations is cut into.
    fn rounds(pipeline: &'static str) -> Vec<usize> {
        let mut rounds = vec![Round::default()];
        for command in pipeline.split(' ') {
            let step = match command.split_at(1) {
                ("r", key) => Step::Read(ReadForm::Get, vec![key.into()]),
                ("w", key) => Step::Write(WriteForm::Delete, vec![Change::delete(key)]),
                _ => Step::Operate(Operation::Status),
            };
            if let Some(step) = rounds.last_mut().unwrap().push(step, &Past::default()) {
                rounds.push(Round::default());
                assert_eq!(rounds.last_mut().unwrap().push(step, &Past::default()), None);
            }
        }
        rounds.iter().map(|round| round.steps.len()).collect()
    }

    #[test]
    fn only_a_read_and_a_write_of_one_key_are_kept_apart() {
        assert_eq!(rounds("w1 w2 w1 r3 r3 w4"), [6]);
        assert_eq!(rounds("w1 r2 w3 r1"), [3, 1]);
        assert_eq!(rounds("r1 w2 r3 w3 r3"), [3, 1, 1]);
    }

    #[test]
    fn a_long_run_of_writes_to_one_key_is_cut_into_rounds() {
        assert_eq!(rounds(["w1"; 40].join(" ").leak()), [16, 16, 8]);
    }

    #[test]
    fn an_operation_runs_alone() {
        assert_eq!(rounds("w1 o o r1 r2"), [1, 1, 1, 2]);
    }
}
