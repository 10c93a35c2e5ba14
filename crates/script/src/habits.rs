//! Which scripts have lately done nothing but read, so that their next call is likely to.
//!
//! Only a run shows what a script does, but its items must be read first. No answer depends on this guess.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use crate::work::Task;

/// Scripts share places by the first so many digits of their digests. Guessed: far more places than an application
/// has scripts.
const DIGITS: usize = 3;
/// A script that has done more than read must then only read so many times. Derived: wrong guesses add at most one
/// read and one run to so many calls.
const READS_AFTER_OTHER_USE: u8 = 8;

/// For each place, how many more calls must only read before the next is expected to.
pub(crate) struct Habits(Box<[AtomicU8]>);

impl Default for Habits {
    /// A script that is made up for one call is never guessed at.
    fn default() -> Self {
        Self((0..1 << (4 * DIGITS)).map(|_| AtomicU8::new(1)).collect())
    }
}

impl Habits {
    fn of(&self, task: &Task) -> Option<&AtomicU8> {
        let Task::Script(script) = task else { return None };
        self.0.get(usize::from_str_radix(script.digest.get(..DIGITS)?, 16).ok()?)
    }

    pub fn will_only_read(&self, tasks: &[Task]) -> bool {
        tasks.iter().all(|task| match self.of(task) {
            Some(reads_left) => reads_left.load(Relaxed) == 0,
            None => !task.may_write(),
        })
    }

    /// Tasks that ran together are judged together.
    pub fn note(&self, tasks: &[Task], has_only_read: bool) {
        for reads_left in tasks.iter().filter_map(|task| self.of(task)) {
            match has_only_read {
                true => _ = reads_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)),
                false => reads_left.store(READS_AFTER_OTHER_USE, Relaxed),
            }
        }
    }
}
