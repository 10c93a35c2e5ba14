//! Which runs of an attempt use stand-ins for the keys that they lack.
//!
//! A stand-in can send a script round in circles, or to keys that it doesn't need. So they are tried only once
//! two runs have wanted keys, and ever more seldom unless they pay.

/// Stand-ins have paid if the next run could use so many more keys. Guessed.
const GAINED_KEYS_MIN: usize = 32;
/// A trial takes so many runs, since the keys that one finds may only name the next. Guessed.
const TRIAL_RUNS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Guessing {
    runs: u32,
    used_keys: usize,
    /// Whether the next run does.
    pub uses_stand_ins: bool,
}

impl Guessing {
    /// A run has wanted more keys, after it had used so many that it was given.
    pub fn note_run(&mut self, used_keys: usize) {
        let has_paid = used_keys >= self.used_keys + GAINED_KEYS_MIN;
        (self.runs, self.used_keys) = (self.runs + 1, used_keys);
        let is_on_trial = self.runs - (1 << self.runs.ilog2()) < TRIAL_RUNS;
        self.uses_stand_ins = self.runs > 1 && (has_paid || is_on_trial);
    }
}
