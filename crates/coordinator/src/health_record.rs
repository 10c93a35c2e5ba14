//! How a server has fared in the last minute, by what its heartbeats have said.

use huddle_base::Time;
use huddle_wire::coordination::Health;

/// A server is judged by this many seconds. Guessed: longer than a restarted one takes to catch up beside a flood.
const WINDOW_SECONDS: u32 = 60;
/// It is slow if it was in so many of them, and in each of the window's parts. Guessed: a cell needn't be written in
/// every second.
const SLOW_SECONDS_MIN: u32 = 24;
const PARTS: u32 = 6;
/// Its peers must have been sound in so many. Guessed: that allows for a change of leader.
const SOUND_SECONDS_MIN: u32 = 54;

/// How one process has fared in each of the last seconds, with the latest in the lowest bit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    second: u64,
    slow: u64,
    sound: u64,
}

impl Record {
    /// Call it with each heartbeat. A second without one counts as the next that has one.
    pub fn note(&mut self, now: Time, health: Option<Health>) {
        let second = now.micros / 1_000_000;
        let is_first = self.second == 0;
        let passed = second - std::mem::replace(&mut self.second, second);
        let passed = if is_first { 1 } else { passed.min(WINDOW_SECONDS.into()) };
        let add = |bits: u64, state| {
            let latest = if health == Some(state) { (1 << passed) - 1 } else { 0 };
            (bits << passed | latest) & ((1 << WINDOW_SECONDS) - 1)
        };
        (self.slow, self.sound) = (add(self.slow, Health::Slow), add(self.sound, Health::Sound));
        if health == Some(Health::Slow) {
            (self.slow, self.sound) = (self.slow | 1, self.sound & !1);
        }
    }

    pub fn is_slow(self) -> bool {
        let part_seconds = WINDOW_SECONDS / PARTS;
        let was_slow_in =
            |part| self.slow >> (part * part_seconds) & ((1 << part_seconds) - 1) != 0;
        self.is_often_slow() && (0..PARTS).all(was_slow_in)
    }

    pub fn is_often_slow(self) -> bool {
        self.slow.count_ones() >= SLOW_SECONDS_MIN
    }

    pub fn is_sound(self) -> bool {
        self.sound.count_ones() >= SOUND_SECONDS_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A heartbeat in each second, with a letter for each: sound, slow (`x`) or full.
    fn record(seconds: &str) -> Record {
        let mut record = Record::default();
        for (second, letter) in (100..).zip(seconds.chars()) {
            let health = match letter {
                's' => Health::Sound,
                'x' => Health::Slow,
                _ => Health::Full,
            };
            record.note(Time { micros: second * 1_000_000 }, Some(health));
        }
        record
    }

    #[test]
    fn only_a_server_that_is_slow_all_through_the_minute_is_slow() {
        assert!(record(&"xs".repeat(30)).is_slow());
        assert!(!record(&"x".repeat(45)).is_slow());
        assert!(!record(&("x".repeat(100) + &"s".repeat(10))).is_slow());
        assert!(!record(&"xss".repeat(20)).is_slow());
        assert!(!record(&"f".repeat(60)).is_slow());
    }

    #[test]
    fn a_sound_one_has_seldom_been_anything_else() {
        assert!(record(&"sssssssssf".repeat(6)).is_sound());
        assert!(!record(&"ssssf".repeat(12)).is_sound());
        assert!(!record(&"s".repeat(50)).is_sound());
    }
}
