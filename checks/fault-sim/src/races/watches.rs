//! Each flag is absent, except inside transactions that make it, delete it, and count that. So a transaction that
//! watches a flag may run only if it finds the count as it was.

use std::ops::Range;

use huddle_base::probe;
use huddle_commands::Reply;
use huddle_wire::commit::Commit;
use huddle_wire::guard::Version;
use rand::Rng;

use super::{Asked, offers};
use crate::checks::{Checked, Promise, ensure};
use crate::transactions::step;
use crate::world::World;

/// Each flag is followed by its count.
pub(super) const KEYS: Range<usize> = offers::KEYS..offers::KEYS + 6;

impl World {
    pub(super) fn race_watch(&mut self) -> Checked {
        let flag = KEYS.start + 2 * self.random.random_range(0..KEYS.len() / 2);
        let keys = &self.clients.keys;
        let steps = vec![step("get", &keys[flag + 1], None)];
        let commit = Commit { watched: vec![keys[flag].clone()], ..Commit::of(steps) };
        self.send_racer(commit, Asked::Watch { flag })
    }

    /// As often as not, a change sets out just before it.
    pub(super) fn run_watched(&mut self, flag: usize, version: Version, before: Reply) -> Checked {
        let [key, count] = [flag, flag + 1].map(|it| self.clients.keys[it].clone());
        if self.random.random() {
            let steps = vec![
                step("set", &key, Some(b"1".into())),
                step("del", &key, None),
                step("incr", &count, None),
            ];
            self.send_racer(Commit::of(steps), Asked::Change)?;
        }
        let commit = Commit {
            expected: vec![(key, version)],
            ..Commit::of(vec![step("get", &count, None)])
        };
        self.send_racer(commit, Asked::Watched(before))
    }
}

pub(super) fn judge(before: &Reply, after: &Reply) -> Checked {
    probe::hit("sim: a watch of an absent key held");
    ensure(before == after, Promise::Serializable, || {
        format!("a watch missed a change: the counts are {:?}", [before, after])
    })
}
