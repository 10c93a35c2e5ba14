//! Which runs of an attempt use stand-ins for the keys that they lack.
//!
//! A stand-in can send a script round in circles, or to keys that it doesn't need. So they are tried only once
//! two runs have wanted keys, and ever more seldom unless they pay.

/// Stand-ins are paying if a trial asks for so many keys at once, and each later run uses so many more. Guessed.
const GAINED_KEYS_MIN: usize = 8;
/// After so many runs, guesses have shown to find too little. Guessed: two trials come first.
const RUNS_BEFORE_SCOUTING: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Guessing {
    runs: u32,
    used_keys: usize,
    /// Whether the next run does.
    pub uses_stand_ins: bool,
}

impl Guessing {
    pub fn may_scout(&self) -> bool {
        self.runs >= RUNS_BEFORE_SCOUTING && !self.uses_stand_ins
    }

    /// A run has used so many keys that it was given, and lacked so many.
    pub fn note_run(&mut self, used_keys: usize, lacked_keys: usize) {
        let was_trial = self.runs.is_power_of_two();
        let gained_keys =
            used_keys.saturating_sub(self.used_keys).max(if was_trial { lacked_keys } else { 0 });
        let is_paying = self.uses_stand_ins && gained_keys >= GAINED_KEYS_MIN;
        (self.runs, self.used_keys) = (self.runs + 1, used_keys);
        self.uses_stand_ins = is_paying || self.runs > 1 && self.runs.is_power_of_two();
    }
}
